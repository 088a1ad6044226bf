//! Whatever is under way carries on, and no client sees an error.

use futures_util::future::join;
use node::Settings;
use protocol::Outcome;
use rpc::Method;
use simhost::Fate;

use super::name;
use crate::stage::{
    Alice, Bob, MILLISECOND, Passage, SECOND, divert, state, tap, tell, tell_catching, tell_with,
};

const TOTAL: &str = "SELECT sum(balance)::bigint, count(*) FROM accounts";

#[test]
fn a_transaction_with_locks_in_both_halves_reads_them_writes_again_and_commits() {
    tell_catching(
        &["serve-split-off-slots", "scan-split-off-rows"],
        async |bank| {
            let ([lower, upper], mut teller) = (bank.halves(), bank.teller().await);
            let mut old_reader = bank.repeatable_reader().await;
            teller.run("BEGIN").await.unwrap();
            teller.add(lower, -10).await.unwrap();
            teller.add(upper, 10).await.unwrap();
            let (_, child) = (bank.split_until(upper, (Method::Inherit, 0), Fate::Deliver)).await;

            // The map has yet to hear of it.
            teller.add(upper, 5).await.unwrap();
            assert!(bank.cluster.map().shard(child).is_none());
            assert_eq!(teller.run(TOTAL).await.unwrap().integers(), [[305, 3]]);
            teller.run("COMMIT").await.unwrap();
            assert_eq!(bank.balance(lower).await, 90);
            assert_eq!(bank.balance(upper).await, 115);
            assert_eq!(old_reader.run(TOTAL).await.unwrap().integers(), [[300, 3]]);
        },
    );
}

#[test]
fn a_write_that_waits_midway_changes_each_row_once() {
    for blocked in [0, 1] {
        tell(async |bank| {
            let (mut holder, mut waiter) = (bank.teller().await, bank.teller().await);
            let halves = bank.halves();
            holder.run("BEGIN").await.unwrap();
            holder.add(halves[blocked], 1000).await.unwrap();
            waiter.run("BEGIN").await.unwrap();
            let both = "UPDATE accounts SET balance = balance + 1 WHERE id IN (bob, carol)";
            let (written, _) = join(waiter.run(both), async {
                bank.split_off(halves[1]).await;
                holder.run("ROLLBACK").await.unwrap()
            })
            .await;
            written.unwrap();
            waiter.run("COMMIT").await.unwrap();
            assert_eq!(bank.balance(halves[0]).await, 101);
            assert_eq!(bank.balance(halves[1]).await, 101);
        });
    }
}

#[test]
fn the_half_that_an_unanswered_write_did_not_touch_still_makes_the_next() {
    tell_catching(&["skip-what-a-shard-left"], async |bank| {
        let ([lower, upper], mut teller) = (bank.halves(), bank.teller().await);
        teller.run("BEGIN").await.unwrap();
        teller.add(upper, 1).await.unwrap();
        let (cluster, answer) = (&bank.cluster, Passage::Answered(Method::Write));
        divert(cluster, &cluster.coordinators[0], answer, Fate::Lose);
        let (written, ()) = join(teller.add(lower, 1), async {
            bank.split_off(upper).await;
            cluster.network.release();
        })
        .await;
        written.unwrap();
        teller.add(upper, 1).await.unwrap();
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balance(lower).await, 101);
        assert_eq!(bank.balance(upper).await, 102);
    });
}

#[test]
fn the_half_that_an_unanswered_write_did_not_touch_may_as_well_be_asked_for_anything_else() {
    for (next, added) in [
        ("SELECT 1", 0),
        ("SELECT * FROM accounts", 0),
        ("SELECT * FROM accounts FOR UPDATE", 0),
        ("SAVEPOINT s; DELETE FROM accounts; ROLLBACK TO s", 0),
        ("UPDATE accounts SET balance = balance + 1", 1),
    ] {
        for touched in 0..2 {
            tell(async |bank| {
                let (halves, mut teller) = (bank.halves(), bank.teller().await);
                teller.run("BEGIN").await.unwrap();
                teller.add(halves[1 - touched], 1).await.unwrap();
                let (cluster, answer) = (&bank.cluster, Passage::Answered(Method::Write));
                divert(cluster, &cluster.coordinators[0], answer, Fate::Lose);
                let (written, ()) = join(teller.add(halves[touched], 1), async {
                    bank.split_off(halves[1]).await;
                    cluster.network.release();
                })
                .await;
                written.unwrap();
                teller.run(next).await.expect(next);
                teller.run("COMMIT").await.expect(next);
                for half in halves {
                    assert_eq!(bank.balance(half).await, 101 + added, "{next}");
                }
            });
        }
    }
}

/// The coordinator hears first of the split, and asks both shards again.
#[test]
fn a_write_that_one_shard_refuses_as_another_splits_fails_for_its_true_reason() {
    tell_catching(&["forget-why-a-request-was-refused"], async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let deletion = "DELETE FROM accounts WHERE id = bob";
        teller.run(deletion).await.unwrap();
        teller.run("BEGIN").await.unwrap();
        teller.add(Alice, 1).await.unwrap();
        (bank.split_until(Bob, (Method::Inherit, 0), Fate::Deliver)).await;

        let (refuser, coordinator) = (bank.leader(Alice), cluster.coordinators[0].clone());
        cluster.network.intercept(move |frame| {
            match frame.from == refuser.name() && frame.to == coordinator.name() {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
        let insert = teller.run("INSERT INTO accounts VALUES (alice, 0), (bob, 0)");
        let insert = bank.stalled(20 * MILLISECOND, insert).await;
        cluster.network.release();
        assert_eq!(state(insert.await), "23505");
    });
}

#[test]
fn a_prepared_part_that_straddles_the_cut_commits_in_both_halves() {
    tell_catching(&["split-without-prepared-rows"], async |bank| {
        let ([lower, upper], transfer) = (bank.halves(), bank.begin().await);
        let write = transfer.write(&[(lower, -10), (upper, 10)]);
        transfer.send(Bob, write).await.unwrap();
        transfer.prepare(Bob).await.unwrap();
        let whole = bank.route(Bob);
        bank.split_off(upper).await;
        assert_eq!(bank.balance(upper).await, 100);

        let at = transfer.commit().await;
        assert_eq!(bank.balance(upper).await, 110);
        // Its coordinator knows nothing of the child, and is not waited for.
        transfer.finish_by(whole, Outcome::Committed(at)).await;
        assert_eq!(bank.history(lower).last(), Some(&(at, 90)));
        assert_eq!(bank.history(upper).last(), Some(&(at, 110)));
    });
}

#[test]
fn a_child_folds_the_additions_that_it_inherits_in_order() {
    tell(async |bank| {
        let first = bank.prepared_addition(1).await.unwrap();
        let second = bank.prepared_addition(20).await.unwrap();
        let (first_at, second_at) = (first.commit().await, second.commit().await);
        second.finish(Outcome::Committed(second_at)).await;
        bank.split_off(Bob).await;
        assert_eq!(bank.balance(Bob).await, 121);

        first.finish(Outcome::Committed(first_at)).await;
        bank.settled().await;
        assert_eq!(bank.history(Bob)[1..], [(first_at, 101), (second_at, 121)]);
    });
}

#[test]
fn a_blind_write_that_arrived_at_the_parent_is_not_let_in_again_at_the_child() {
    tell_catching(&["admit-a-blind-write-twice"], async |bank| {
        let addition = bank.prepared_addition(1).await.unwrap();
        addition
            .finish(Outcome::Committed(addition.commit().await))
            .await;
        bank.split_off(Bob).await;
        bank.call(Bob, addition.fused(Bob, 1)).await.unwrap_err();
    });
}

#[test]
fn a_commit_that_neither_half_was_told_of_is_seen_whole() {
    crate::stage::tell_between_resolves(&["split-without-prepared-rows"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let at = transfer.commit().await;
        bank.split_off(Alice).await;
        assert_eq!(bank.balances().await, [90, 110]);
        let late_abort = transfer.abort().await;
        assert_eq!(late_abort, Outcome::Committed(at));
    });
}

#[test]
fn what_the_parent_told_a_reader_binds_the_child() {
    tell_catching(&["split-without-the-lease"], async |bank| {
        // As a reader would whose oracle is ahead of the writer's.
        let mut read = bank.begin().await.read(Alice);
        let snapshot = read.caller.snapshot + 5 * SECOND;
        read.caller.snapshot = snapshot;
        bank.call(Alice, read).await.unwrap();
        bank.split_off(Alice).await;
        assert!(bank.prepared_transfer().await.commit().await > snapshot);
    });
}

#[test]
fn a_scan_that_has_begun_has_each_row_once() {
    let rows = Vec::from_iter((1001..=1100).map(|id| format!("({id}, 1)")));
    let many = format!("INSERT INTO accounts VALUES {}", rows.join(", "));
    let last = "SELECT id FROM accounts ORDER BY id DESC LIMIT 40";
    for query in [TOTAL, last, "SELECT id FROM accounts ORDER BY id"] {
        let mut settings = Settings::default();
        settings.shard.page_rows = 4;
        tell_with(settings, &[], async |bank| {
            let (mut teller, mut pages) = (bank.teller().await, 0);
            teller.run(&many).await.unwrap();
            bank.settled().await;
            let expected = teller.run(query).await.unwrap();
            tap(
                &bank.cluster,
                &bank.cluster.coordinators[0],
                move |passages| {
                    let is_page = passages.contains(&Passage::Sent(Method::Scan));
                    pages += usize::from(is_page);
                    if is_page && pages > 9 {
                        Fate::Hold
                    } else {
                        Fate::Deliver
                    }
                },
            );
            let (found, ()) = join(teller.run(query), async {
                bank.split_off(bank.halves()[1]).await;
                assert!(bank.cluster.network.frames_held() > 0);
                bank.cluster.network.release();
            })
            .await;
            assert_eq!(found.unwrap(), expected);
        });
    }
}

#[test]
fn cursors_go_on_after_an_idle_minute_a_split_and_a_handover() {
    let mut settings = Settings::default();
    settings.shard.page_rows = 4;
    tell_with(settings, &[], async |bank| {
        let rows = Vec::from_iter((1001..=1100).map(|id| format!("({id}, 1)")));
        let many = format!("INSERT INTO accounts VALUES {}", rows.join(", "));
        let (mut teller, query) = (
            bank.teller().await,
            "SELECT id FROM accounts WHERE id > 1000",
        );
        teller.run(&many).await.unwrap();
        let declare =
            format!("DECLARE a CURSOR FOR {query} ORDER BY id; DECLARE b CURSOR FOR {query}");
        teller.run(&format!("BEGIN; {declare}")).await.unwrap();
        let (mut sorted, mut unsorted) = (Vec::new(), Vec::new());
        let mut fetch = async |count| {
            for (cursor, ids) in [("a", &mut sorted), ("b", &mut unsorted)] {
                let rows = teller.run(&format!("FETCH {count} {cursor}")).await;
                ids.extend(rows.unwrap().integers().concat());
            }
        };
        fetch(10).await;
        bank.teller()
            .await
            .run("DELETE FROM accounts WHERE id > 1000")
            .await
            .unwrap();
        bank.split_off(bank.halves()[1]).await;
        fetch(10).await;
        bank.hand_over(bank.group(Alice)).await;
        bank.sim.sleep(60 * SECOND).await;
        fetch(1000).await;
        unsorted.sort_unstable();
        assert_eq!(sorted, Vec::from_iter(1001..=1100));
        assert_eq!(unsorted, sorted);
    });
}

#[test]
fn a_transaction_that_has_spilled_commits_or_is_undone_in_both_halves() {
    for (ending, balance) in [("COMMIT", 101), ("ROLLBACK", 100)] {
        let mut settings = Settings::default();
        settings.shard.spill_bytes = 1;
        tell_with(settings, &[], async |bank| {
            let (halves, mut teller) = (bank.halves(), bank.teller().await);
            let all = "BEGIN; UPDATE accounts SET balance = balance + 1";
            teller.run(all).await.unwrap();
            bank.split_off(halves[1]).await;
            assert_eq!(bank.balance(halves[1]).await, 100);
            teller.run(ending).await.unwrap();
            bank.settled().await;
            for account in halves {
                assert_eq!(bank.balance(account).await, balance, "{}", name(account));
            }
        });
    }
}

#[test]
fn writers_pause_for_a_few_rounds_and_not_for_a_lease() {
    tell(async |bank| {
        let ([lower, upper], mut teller) = (bank.halves(), bank.teller().await);
        let child = bank.order_split(upper).await;
        let (mut longest, mut transfers) = (MILLISECOND, 0);
        while bank.cluster.map().shard(child).is_none() {
            let (began, amount) = (bank.sim.now(), 1 - transfers % 2 * 2);
            let additions = [(lower, -amount), (upper, amount)];
            teller.transfer(&additions).await.unwrap();
            longest = longest.max(bank.sim.now() - began);
            transfers += 1;
        }
        println!("the longest of {transfers} transfers took {longest:?}");
        assert!(longest < 30 * MILLISECOND);
        assert_eq!(bank.balance(upper).await, 100 + transfers % 2);
    });
}
