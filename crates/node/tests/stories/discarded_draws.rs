//! No sequence gives a number again, whatever was done to it in a span that a recovery discards.

use std::cell::Cell;

use base::ShardId;
use futures_util::future::join;
use node::{Later, Loss};

use crate::cluster::{Cluster, Recover, integers, tell_catching};
use crate::cold_copies::{fill_one_shard, split};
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
    for (case, (_, _, discarded, _)) in cases.iter().enumerate() {
        for name in names(case) {
            session.query(&discarded.replace('$', &name)).await.unwrap();
        }
    }
    add_to_every_row(cluster).await;
    lose_the_other_two(cluster, &lost);
    cluster.settled().await;
    let plan = cluster.admin().go_back(|_| true).await.unwrap();
    assert!(matches!(plan.loss, Some(Loss::After(_))));
    let mut session = cluster.connect().await;
    for (case, &(_, _, discarded, expected)) in cases.iter().enumerate() {
        let mut numbers = Vec::new();
        for name in names(case) {
            numbers.extend(integers::<1>(&mut session, &format!("SELECT nextval('{name}')")).await);
        }
        // Those at the shard that was behind leap as well.
        let is_right = |it: &i64| *it == expected || it.abs() > expected.abs().max(1 << 24);
        assert!(
            numbers.iter().all(is_right),
            "{numbers:?} after {discarded}"
        );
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

#[test]
fn a_counter_passes_what_a_successor_gave_before_it_wrapped() {
    tell_catching(&["miss-a-successors-wrap"], async |cluster| {
        let wrap = |options| format!("ALTER SEQUENCE $ {options} CYCLE; {DRAW}; {DRAW}");
        let [up, down, turned] = ["MAXVALUE 5", "MINVALUE -5", "INCREMENT -1 MAXVALUE 9"].map(wrap);
        let cases = [
            ("", DRAW, &*up, 6),
            ("INCREMENT -1", DRAW, &down, -6),
            ("", DRAW, &turned, 10),
        ];
        check(cluster, &cases).await;
    });
}

/// Each sequence gives more numbers in the lost span than a leap skips.
async fn check_short_sequences(
    cluster: &Cluster<'_>,
    later: Later<'_>,
    side: usize,
    cases: &[&str],
) {
    let lost = &fill_two_shards(cluster).await[side];
    let mut session = cluster.connect().await;
    let names = Vec::from_iter((0..cases.len() * COPIES).map(|it| format!("s_{it}")));
    for name in &names {
        let create = format!("CREATE SEQUENCE {name} MAXVALUE 1000");
        session.query(&create).await.unwrap();
    }
    leave_the_third_behind(cluster, lost).await;
    for (number, name) in names.iter().enumerate() {
        let draw = "SELECT max(nextval('$')) FROM generate_series(1, 500)";
        let sql = cases[number / COPIES]
            .replace("DRAW", draw)
            .replace('$', name);
        session.query(&sql).await.unwrap();
    }
    add_to_every_row(cluster).await;
    lose_the_other_two(cluster, lost);
    cluster.settled().await;
    cluster.admin().recover(later, |_| true).await.unwrap();
    let mut session = cluster.connect().await;
    for name in &names {
        let [next] = integers(&mut session, &format!("SELECT nextval('{name}')")).await;
        assert!(next > 500, "{name} gave {next} again");
    }
}

#[test]
fn a_copy_that_missed_a_successor_or_a_jump_passes_what_the_oracle_has_of_it() {
    tell_catching(&["miss-a-lost-successor"], async |cluster| {
        let cases = [
            "ALTER SEQUENCE $ MAXVALUE 2000; DRAW",
            "ALTER SEQUENCE $ MAXVALUE 500 CYCLE; DRAW; SELECT nextval('$')",
            "DRAW; SELECT setval('$', 1)",
        ];
        check_short_sequences(cluster, Later::Discard(&mut Vec::new()), 0, &cases).await;
    });
}

#[test]
fn so_does_a_sound_shard_if_a_definition_is_lost_and_nothing_is_rolled_back() {
    tell_catching(&["miss-a-lost-successor"], async |cluster| {
        let cases = ["ALTER SEQUENCE $ MAXVALUE 2000; DRAW"];
        let side = cluster.sim.random().pick(&[0, 1]);
        check_short_sequences(cluster, Later::Keep(&mut Vec::new()), side, &cases).await;
    });
}

#[test]
fn a_split_amid_a_draw_skips_no_number() {
    tell_catching(&["leave-amid-a-draw"], async |cluster| {
        let (_, others) = fill_one_shard(cluster).await;
        let (mut session, has_split) = (cluster.connect().await, Cell::new(false));
        session.query("CREATE SEQUENCE s").await.unwrap();
        let drawing = async {
            // The first draw after a jump has no reserve, and so waits for the log.
            let draw = "SELECT setval('s', 1), nextval('s')";
            while !has_split.get() {
                assert_eq!(integers(&mut session, draw).await, [1, 2]);
            }
        };
        let splitting = async {
            split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
            has_split.set(true);
        };
        join(drawing, splitting).await;
    });
}
