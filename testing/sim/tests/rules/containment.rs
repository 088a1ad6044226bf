//! A statement can fail itself, but cannot stop a node or hold up those who want none of its rows.
//!
//! These stories count effort, and delay offloaded work, so none depends on the machine's speed.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::effort::{Effort, SLICE};
use base::probe;
use futures_lite::future::or;
use rpc::{Label, Method};
use simhost::Fate;

use crate::stage::{Alice, Bob, Carol, MILLISECOND, SECOND, state, tap, tell, tell_catching};

/// True, at the price of some tens of slices for each row.
const COSTLY: &str = "length(repeat('x', 2000000 + balance::int)) > 0";

#[test]
fn a_bug_in_a_function_fails_its_statement_and_no_node() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        probe::plant(Some("panic-in-a-function"));
        for statement in [
            "SELECT abs(g) FROM generate_series(1, 3) g",
            "SELECT count(*) FROM accounts WHERE abs(balance) > 0",
            "UPDATE accounts SET balance = abs(balance) WHERE id = bob",
            "INSERT INTO accounts VALUES (0, abs(-5))",
            "CREATE INDEX ON accounts (abs(balance))",
        ] {
            assert_eq!(state(teller.run(statement).await), "XX000", "{statement}");
        }
        probe::plant(None);
        teller.transfer(&[(Alice, -1), (Bob, 1)]).await.unwrap();
        assert_eq!(bank.balances().await, [99, 101]);
    });
}

#[test]
fn a_costly_update_holds_up_nobody_else() {
    tell_catching(&["mutate-in-place-at-any-cost"], async |bank| {
        let (mut costly, mut bystander) = (bank.teller().await, bank.teller().await);
        bank.leader(Bob).delay_offloaded_work(3 * SECOND);
        let update = format!("UPDATE accounts SET balance = 7 WHERE id = bob AND {COSTLY}");
        let update = bank.stalled(SECOND, costly.run(&update)).await;
        bank.promptly(bystander.add(Carol, 1)).await.unwrap();
        let rival = bank.stalled(SECOND, bystander.add(Bob, 1)).await;
        bank.leader(Bob).delay_offloaded_work(Duration::ZERO);
        update.await.unwrap();
        rival.await.unwrap();
        assert_eq!(bank.balances().await, [100, 8]);
    });
}

#[test]
fn cancelled_scans_and_updates_stop_at_the_shards() {
    let scan = format!("SELECT count(*) FROM accounts WHERE {COSTLY}");
    let update = format!("UPDATE accounts SET balance = 7 WHERE id = bob AND {COSTLY}");
    let under_a_savepoint = format!("BEGIN; SAVEPOINT s; {update}");
    // A scan is given time to prove costly, so that it is waiting for its second run.
    for (statement, timeout) in [(scan, 1200), (update, 200), (under_a_savepoint, 200)] {
        tell_catching(&["finish-unwanted-jobs"], async |bank| {
            let (mut teller, leaders) =
                (bank.teller().await, [Alice, Bob].map(|it| bank.leader(it)));
            leaders
                .iter()
                .for_each(|it| it.delay_offloaded_work(SECOND));
            let set = format!("SET statement_timeout = {timeout}");
            teller.run(&set).await.unwrap();
            assert_eq!(state(teller.run(&statement).await), "57014");
            let effort = Effort::from_now();
            bank.sim.sleep(3 * SECOND).await;
            assert!(effort.spent() < SLICE, "the shards worked on");
            leaders
                .iter()
                .for_each(|it| it.delay_offloaded_work(Duration::ZERO));
            let mut other = bank.teller().await;
            bank.within(SECOND, other.add(Bob, 1)).await.unwrap();
        });
    }
}

#[test]
fn a_costly_expression_at_a_coordinator_runs_on_another_thread() {
    tell(async |bank| {
        let (mut costly, mut bystander) = (bank.teller().await, bank.teller().await);
        bank.cluster.coordinators[0].delay_offloaded_work(SECOND);
        let query = costly.run("SELECT length(repeat('x', 2000000))");
        let query = bank.stalled(100 * MILLISECOND, query).await;
        let transfer = bystander.transfer(&[(Alice, -1), (Bob, 1)]);
        bank.promptly(transfer).await.unwrap();
        assert_eq!(query.await.unwrap().integers(), [[2_000_000]]);
    });
}

#[test]
fn a_query_that_never_waits_can_be_cancelled_and_lets_transfers_pass() {
    tell(async |bank| {
        let (mut endless, mut bystander) = (bank.teller().await, bank.teller().await);
        endless.run("SET statement_timeout = 20").await.unwrap();
        let query = endless.run("SELECT count(*) FROM generate_series(1, 1e18::bigint)");
        let query = bank.stalled(MILLISECOND, query).await;
        let transfer = bystander.transfer(&[(Alice, -1), (Bob, 1)]);
        bank.promptly(transfer).await.unwrap();
        assert_eq!(state(query.await), "57014");
    });
}

#[test]
fn a_statement_that_kills_its_leaders_is_not_sent_to_them_all() {
    tell_catching(&["resend-to-every-leader"], async |bank| {
        let (mut teller, victims) = (bank.teller().await, Rc::new(RefCell::new(Vec::new())));
        let (group, doomed) = (bank.group(Bob), victims.clone());
        let cluster = bank.cluster.clone();
        bank.cluster.network.intercept(move |frame| {
            let is_write = |it| matches!(it, Label::Request(Method::Write, _));
            let leader = cluster.leader(group).filter(|it| it.name() == frame.to);
            match leader.filter(|_| rpc::labels(frame.bytes).any(is_write)) {
                Some(leader) => {
                    doomed.borrow_mut().push(leader);
                    Fate::Lose
                }
                None => Fate::Deliver,
            }
        });
        let killing = async {
            for count in 0..3 {
                bank.sim.wait_until(|| victims.borrow().len() > count).await;
                let victim = victims.borrow()[count].clone();
                victim.crash();
                bank.sim.sleep(2 * SECOND).await;
                victim.start();
            }
            panic!("it was sent to a third leader");
        };
        let update = teller.run("UPDATE accounts SET balance = 0 WHERE id = bob RETURNING id");
        assert_eq!(state(or(update, killing).await), "40001");
    });
}

#[test]
fn connections_left_from_before_a_power_cut_are_not_taken_for_deaths() {
    tell_catching(&["take-a-stale-link-for-a-death"], async |bank| {
        let (mut teller, nodes) = (bank.teller().await, &bank.cluster.data_nodes);
        teller.run("UPDATE accounts SET balance = 0").await.unwrap();
        bank.settled().await;
        bank.sim.sleep(5 * SECOND).await;
        nodes.iter().for_each(|node| node.cut_power());
        nodes.iter().for_each(|node| node.start());
        bank.sim.sleep(10 * SECOND).await;
        teller.run("BEGIN; SELECT 1").await.unwrap();
        teller.add(Bob, 1).await.unwrap();
    });
}

#[test]
fn a_build_that_kills_its_coordinators_is_abandoned() {
    tell_catching(&["adopt-for-ever"], async |bank| {
        let coordinators = &bank.cluster.coordinators;
        let mut owner = bank.teller().await;
        // No coordinator lives long enough to work out one entry of the index.
        (coordinators.iter()).for_each(|it| it.delay_offloaded_work(60 * SECOND));
        let build = "CREATE INDEX ON accounts (length(repeat('x', 2000000 + balance::int)))";
        let _never_answered = bank.stalled(SECOND, owner.run(build)).await;
        for _ in 0..5 {
            coordinators.iter().for_each(|it| it.crash());
            coordinators.iter().for_each(|it| it.start());
            bank.sim.sleep(8 * SECOND).await;
        }
        let unfinished = "SELECT count(*) FROM pg_index WHERE NOT indisvalid";
        let unfinished = bank.teller().await.run(unfinished).await.unwrap();
        assert_eq!(unfinished.integers(), [[0]]);
    });
}

#[test]
fn costly_work_takes_its_own_clients_time_and_nobody_elses() {
    let select = "SELECT length(repeat('x', 8000000))";
    let update =
        "UPDATE accounts SET balance = length(repeat('x', 8000000 + balance::int)) WHERE id = bob";
    for (bug, costly) in [
        ("compute-on-the-serving-thread", select),
        ("mutate-in-place-at-any-cost", update),
    ] {
        tell_catching(&[bug], async |bank| {
            bank.sim.set_computing(simhost::Computing {
                unit_of_effort: Duration::from_nanos(1),
                ..Default::default()
            });
            let (mut teller, mut bystander) = (bank.teller().await, bank.teller().await);
            let costly = bank.stalled(10 * MILLISECOND, teller.run(costly)).await;
            bank.promptly(bystander.add(Carol, 1)).await.unwrap();
            bank.stalled(30 * MILLISECOND, costly).await.await.unwrap();
        });
    }
}

#[test]
fn the_binders_own_functions_refuse_what_it_would_never_give_them() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        for statement in [
            "SELECT _json_field(1, 'a', true, true)",
            "SELECT enum_in(ARRAY[1], ARRAY[1], 'e')",
        ] {
            assert_eq!(state(teller.run(statement).await), "42883", "{statement}");
        }
    });
}

#[test]
fn a_long_view_is_parsed_off_the_thread_and_so_heeds_its_timeout() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let create = format!("CREATE VIEW v AS VALUES {}(0)", "(1), ".repeat(5000));
        teller.run(&create).await.unwrap();
        teller.run("SET statement_timeout = 500").await.unwrap();
        bank.cluster.coordinators[0].delay_offloaded_work(SECOND);
        assert_eq!(state(teller.run("SELECT count(*) FROM v").await), "57014");
    });
}

#[test]
fn a_short_text_that_the_grammar_inflates_is_parsed_off_the_thread() {
    tell(async |bank| {
        let (mut teller, mut bystander) = (bank.teller().await, bank.teller().await);
        bank.cluster.coordinators[0].delay_offloaded_work(SECOND);
        let (columns, values) = (", a".repeat(50), ", 1".repeat(50));
        let update = format!("UPDATE accounts SET (a{columns}) = (1{values})");
        let update = bank.stalled(SECOND, teller.run(&update)).await;
        let modest = "UPDATE accounts SET (balance) = ROW(7) WHERE id = bob";
        bank.promptly(bystander.run(modest)).await.unwrap();
        assert_eq!(state(update.await), "42703");
    });
}

#[test]
fn an_enums_labels_are_listed_once_however_often_a_statement_needs_them() {
    tell(async |bank| {
        let (mut teller, mut efforts) = (bank.teller().await, Vec::new());
        for (name, count) in [("few", 1), ("many", 1000)] {
            let labels = Vec::from_iter((0..count).map(|it| format!("'{it}'"))).join(", ");
            let create = format!("CREATE TYPE {name} AS ENUM ({labels})");
            teller.run(&create).await.unwrap();
            let calls = format!(", enum_first(NULL::{name})").repeat(1000);
            let effort = Effort::from_now();
            // A view is bound, and not evaluated.
            let view = format!("CREATE VIEW of_{name} AS SELECT ARRAY[NULL{calls}] IS NULL AS a");
            teller.run(&view).await.unwrap();
            efforts.push(effort.spent());
        }
        assert!(efforts[1] < efforts[0] + 16 * SLICE, "{efforts:?}");
    });
}

#[test]
fn a_cancel_or_a_timeout_stops_a_transaction_that_arrived_whole() {
    const TIMEOUT: Duration = Duration::from_millis(400);
    tell_catching(&["take-back-a-cancel"], async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let create = "CREATE TABLE tickets (id serial PRIMARY KEY)";
        let insert = "INSERT INTO tickets DEFAULT VALUES";
        for statement in [create, insert, insert] {
            teller.run(statement).await.unwrap();
        }

        // It waits for its number, before it has sent any write.
        tap(cluster, &cluster.coordinators[0], |_| Fate::Hold);
        let cancel = teller.client.canceller();
        let waiting = bank.stalled(10 * MILLISECOND, teller.run(insert)).await;
        cancel(cluster.dial(0).unwrap()).await;
        assert_eq!(state(bank.promptly(waiting).await), "57014");

        let set = format!("SET statement_timeout = {}", TIMEOUT.as_millis());
        teller.run(&set).await.unwrap();
        let stopped = bank.within(TIMEOUT + TIMEOUT / 2, teller.run(insert)).await;
        assert_eq!(state(stopped), "57014");

        cluster.network.release();
        teller.run("RESET statement_timeout").await.unwrap();
        let count = teller.run("SELECT count(*) FROM tickets").await;
        assert_eq!(count.unwrap().integers(), [[2]]);
    });
}

#[test]
fn a_whole_transaction_that_waits_for_a_row_heeds_a_cancel() {
    const WRITE: &str = "UPDATE accounts SET balance = 7 WHERE id = bob";
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller.run(WRITE).await.unwrap();
        let debit = "UPDATE accounts SET balance = balance - 1 WHERE id = bob";
        let mut holder = bank.holder(debit).await;
        let cancel = teller.client.canceller();
        let waiting = bank.stalled(100 * MILLISECOND, teller.run(WRITE)).await;
        cancel(bank.cluster.dial(0).unwrap()).await;
        assert_eq!(
            state(bank.within(100 * MILLISECOND, waiting).await),
            "57014"
        );
        holder.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [100, 6]);
    });
}

#[test]
fn it_heeds_that_at_once_whenever_it_comes() {
    const WRITE: &str = "UPDATE accounts SET balance = 7 WHERE id = bob";
    for delay_ms in [5, 20, 60, 110, 425] {
        tell(async |bank| {
            let mut teller = bank.teller().await;
            teller.run(WRITE).await.unwrap();
            let _holder = bank.holder(WRITE).await;
            let cancel = teller.client.canceller();
            let waiting = teller.run(WRITE);
            let waiting = bank.stalled(delay_ms * MILLISECOND, waiting).await;
            cancel(bank.cluster.dial(0).unwrap()).await;
            assert_eq!(state(bank.within(10 * MILLISECOND, waiting).await), "57014");
        });
    }
}

#[test]
fn a_statement_that_is_run_again_is_given_no_more_time() {
    tell(async |bank| {
        let debit = |name| format!("UPDATE accounts SET balance = balance - 1 WHERE id = {name}");
        let mut first = bank.holder(&debit("alice")).await;
        let _second = bank.holder(&debit("bob")).await;
        let mut teller = bank.teller().await;
        teller.run("SET statement_timeout = 1000").await.unwrap();
        let waiting = teller.run("UPDATE accounts SET balance = 0 WHERE balance > 0");
        let waiting = bank.stalled(800 * MILLISECOND, waiting).await;
        first.run("COMMIT").await.unwrap();
        assert_eq!(
            state(bank.within(300 * MILLISECOND, waiting).await),
            "57014"
        );
    });
}

#[test]
fn a_statement_is_given_no_more_time_when_another_fails_a_run_in_between() {
    tell_catching(&["time-only-the-last-failure"], async |bank| {
        let mut teller = bank.teller().await;
        let create = "CREATE TABLE pots (id int PRIMARY KEY, n int); \
                      INSERT INTO pots VALUES (1, 1), (2, 1), (3, 1)";
        teller.run(create).await.unwrap();
        let write = |id| format!("UPDATE pots SET n = 3 WHERE id = {id}");
        let mut first = bank.holder(&write(1)).await;
        let mut second = bank.holder(&write(2)).await;
        let _third = bank.holder(&write(3)).await;
        teller.run("SET statement_timeout = 2000").await.unwrap();

        // The first statement waits for pot 1, the second for pot 2, and then the first for pot 3.
        let both = "UPDATE pots SET n = 0 WHERE id = (SELECT n FROM pots WHERE id = 2) AND n > 0; \
                    UPDATE pots SET n = 0 WHERE id = 2 AND n > 0";
        let waiting = bank.stalled(1500 * MILLISECOND, teller.run(both)).await;
        first.run("COMMIT").await.unwrap();
        let waiting = bank.stalled(200 * MILLISECOND, waiting).await;
        second.run("COMMIT").await.unwrap();
        assert_eq!(state(bank.within(SECOND, waiting).await), "57014");
    });
}

#[test]
fn a_set_that_waits_for_the_oracle_heeds_a_cancel_and_a_timeout() {
    const TIMEOUT: Duration = Duration::from_millis(400);
    tell_catching(&["set-past-a-cancel"], async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let import = format!("SET TRANSACTION SNAPSHOT '{}'", bank.now().await);
        let set = format!("SET statement_timeout = {}", TIMEOUT.as_millis());
        teller.run(&set).await.unwrap();
        tap(cluster, &cluster.coordinators[0], |_| Fate::Hold);
        for statement in [&*import, "SET ROLE ledgerline"] {
            teller.run("BEGIN").await.unwrap();
            let cancel = teller.client.canceller();
            let waiting = bank.stalled(10 * MILLISECOND, teller.run(statement)).await;
            cancel(cluster.dial(0).unwrap()).await;
            assert_eq!(state(bank.promptly(waiting).await), "57014");

            teller.run("ROLLBACK; BEGIN").await.unwrap();
            let stopped = bank.within(TIMEOUT * 3 / 2, teller.run(statement)).await;
            assert_eq!(state(stopped), "57014");
            teller.run("ROLLBACK").await.unwrap();
        }
        cluster.network.release();
    });
}
