//! No sequence gives a number again, whatever was done to it in a span that a recovery discards.

use std::collections::BTreeMap;

use node::Loss;

use crate::cluster::{Cluster, Recover, integers, tell_catching};
use crate::last_copy::add_to_every_row;
use crate::whole_books::{fill_two_shards, leave_the_third_behind, lose_the_other_two};

/// Enough that some lie at each shard.
const COPIES: usize = 8;

/// Each case has options, what is kept, what is discarded, and the number that comes next.
async fn check(cluster: &Cluster<'_>, cases: &[(&str, &str, &str, i64)]) {
    let [lost, _] = fill_two_shards(cluster).await;
    let names = |case| (0..COPIES).map(move |copy| format!("s_{case}_{copy}"));
    let mut session = cluster.connect().await;
    for (case, (options, kept, ..)) in cases.iter().enumerate() {
        for name in names(case) {
            for sql in [&format!("CREATE SEQUENCE $ {options}"), *kept] {
                session.query(&sql.replace('$', &name)).await.unwrap();
            }
        }
    }
    leave_the_third_behind(cluster, &lost).await;
    let mut given = BTreeMap::new();
    for (case, (_, _, discarded, _)) in cases.iter().enumerate() {
        for name in names(case) {
            let reply = session.query(&discarded.replace('$', &name)).await.unwrap();
            let numbers = reply.rows.iter().flatten().flatten();
            let furthest = numbers.map(|it| it.parse::<i64>().unwrap().abs()).max();
            given.insert(name, furthest.unwrap_or(0));
        }
    }
    add_to_every_row(cluster).await;
    lose_the_other_two(cluster, &lost);
    cluster.settled().await;
    let plan = cluster.admin().go_back(|_| true).await.unwrap();
    assert!(matches!(plan.loss, Some(Loss::After(_))));
    let mut session = cluster.connect().await;
    for (case, &(_, _, discarded, expected)) in cases.iter().enumerate() {
        for name in names(case) {
            let [next] = integers(&mut session, &format!("SELECT nextval('{name}')")).await;
            // A draw that a split overtakes is made again, so more may have been given than the case counts on.
            let expected = expected.signum() * expected.abs().max(given[&name] + 1);
            // Those at the shard that was behind leap as well.
            let is_right = next == expected || next.abs() > expected.abs().max(1 << 24);
            assert!(is_right, "{name} gave {next} after {discarded}");
        }
    }
}

const DRAW: &str = "SELECT nextval('$'), nextval('$')";

#[test]
fn a_counter_that_comes_back_passes_those_that_had_replaced_it() {
    tell_catching(&["roll-back-to-an-earlier-counter"], async |cluster| {
        let altered = "ALTER SEQUENCE $ CYCLE; SELECT nextval('$')";
        let turned = "ALTER SEQUENCE $ INCREMENT -1 RESTART 50; SELECT nextval('$'), nextval('$')";
        let twice = "ALTER SEQUENCE $ RESTART 70; SELECT nextval('$'); ALTER SEQUENCE $ RESTART";
        let restarted = "SELECT setval('$', 900); ALTER SEQUENCE $ RESTART";
        let cases = [
            ("", DRAW, altered, 4),
            ("", "SELECT 1", altered, 2),
            ("INCREMENT -1", DRAW, altered, -4),
            ("", DRAW, turned, 51),
            ("", DRAW, twice, 71),
            ("", restarted, DRAW, 3),
        ];
        check(cluster, &cases).await;
    });
}

#[test]
fn a_counter_that_was_set_back_passes_where_it_had_been() {
    tell_catching(&["forget-where-a-jump-began"], async |cluster| {
        let far = "SELECT setval('$', 90000000)";
        let cases = [
            ("", DRAW, "SELECT setval('$', 1, false)", 3),
            (
                "",
                DRAW,
                "SELECT setval('$', 40), nextval('$'), setval('$', 9), setval('$', 1)",
                42,
            ),
            ("", far, "SELECT setval('$', 1)", 90_000_001),
            ("", "SELECT setval('$', 900), setval('$', 5)", DRAW, 8),
        ];
        check(cluster, &cases).await;
    });
}
