//! Blind transactions add to one row side by side, and it is as if they had taken turns.

use futures_lite::future::{or, zip};
use futures_util::future::join_all;
use node::Settings;
use protocol::Outcome::{Aborted, Committed};
use protocol::Refusal;
use rpc::Method;
use sim::{Protocol, Request};
use simhost::Fate;
use types::SqlState;

use crate::stage::{
    Bank, Bob, LEASE, MILLISECOND, Passage, Puppet, SECOND, divert, state, tell, tell_catching,
    tell_with,
};

/// Bob's versions since his first.
fn later_versions(bank: &Bank) -> Vec<(base::Timestamp, i64)> {
    bank.history(Bob).split_off(1)
}

async fn prepared_additions<'a>(bank: &'a Bank<'_>) -> [Puppet<'a>; 3] {
    let prepare = async |amount| bank.prepared_addition(amount).await.unwrap();
    [prepare(1).await, prepare(20).await, prepare(300).await]
}

fn is_busy(answer: Result<Puppet, Refusal>) -> bool {
    matches!(answer, Err(Refusal::Busy))
}

#[test]
fn additions_are_folded_in_timestamp_order_whatever_the_order_of_their_news() {
    for news in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        let is_in_commit_order = news == [1, 2, 0];
        let bugs = ["fold-out-of-order"].repeat(usize::from(!is_in_commit_order));
        crate::stage::tell_between_resolves(&bugs, async |bank| {
            let additions = prepared_additions(bank).await;
            let mut at = [base::Timestamp::ZERO; 3];
            let mut readers = Vec::new();
            for (place, balance) in [(1, 120), (2, 420), (0, 421)] {
                at[place] = additions[place].commit().await;
                readers.push((bank.repeatable_reader().await, balance));
            }
            for place in news {
                additions[place].finish(Committed(at[place])).await;
                for (reader, balance) in &mut readers {
                    assert_eq!(reader.balances().await, [100, *balance]);
                }
            }
            let expected = [(at[1], 120), (at[2], 420), (at[0], 421)];
            assert_eq!(later_versions(bank), expected);
        });
    }
}

#[test]
fn an_addition_that_arrives_after_the_news_of_a_commit_does_not_hold_up_its_fold() {
    crate::stage::tell_between_resolves(&[], async |bank| {
        let [first, second, aborted] = prepared_additions(bank).await;
        let at = [first.commit().await, second.commit().await];
        first.finish(Committed(at[0])).await;
        second.finish(Committed(at[1])).await;
        let _latecomer = bank.prepared_addition(4000).await.unwrap();
        assert_eq!(later_versions(bank), []);
        aborted.finish(Aborted).await;
        assert_eq!(later_versions(bank), [(at[0], 101), (at[1], 121)]);
    });
}

#[test]
fn a_debit_never_counts_on_an_unfinished_credit() {
    tell(async |bank| {
        let credit = bank.prepared_addition(50).await.unwrap();
        assert!(is_busy(bank.prepared_addition(-120).await));
        let debit = bank.prepared_addition(-60).await.unwrap();
        assert!(is_busy(bank.prepared_addition(-60).await));
        debit.finish(Aborted).await;
        credit.finish(Committed(credit.commit().await)).await;
        bank.prepared_addition(-120).await.unwrap();
    });
}

#[test]
fn two_debits_cannot_spend_the_same_money() {
    tell_catching(&["ignore-other-reservations"], async |bank| {
        let first = bank.prepared_addition(-60).await.unwrap();
        assert!(is_busy(bank.prepared_addition(-60).await));
        first.finish(Aborted).await;
        bank.prepared_addition(-60).await.unwrap();
    });
}

#[test]
fn a_debit_is_refused_early_only_if_no_outcome_could_save_it() {
    tell(async |bank| {
        let credit = bank.prepared_addition(50).await.unwrap();
        let hopeless = bank.prepared_addition(-151).await.err();
        assert!(
            matches!(hopeless, Some(Refusal::Sql(it)) if it.state == SqlState::CHECK_VIOLATION)
        );

        let mut teller = bank.teller().await;
        let meanwhile = async {
            bank.sim.sleep(50 * MILLISECOND).await;
            credit.finish(Committed(credit.commit().await)).await;
        };
        zip(teller.add(Bob, -150), meanwhile).await.0.unwrap();
        assert_eq!(bank.balances().await, [100, 0]);
    });
}

#[test]
fn a_debit_is_not_declined_while_an_acknowledged_credit_is_unfolded() {
    tell_catching(&["decline-too-soon"], async |bank| {
        let [credit, others @ ..] = prepared_additions(bank).await;
        let at = credit.commit().await;
        let mut teller = bank.teller().await;
        let meanwhile = async {
            // Each piece of news has the debit judged again.
            for other in others {
                bank.sim.sleep(20 * MILLISECOND).await;
                other.finish(Aborted).await;
            }
            credit.finish(Committed(at)).await;
        };
        zip(teller.transfer(&[(Bob, -101)]), meanwhile)
            .await
            .0
            .unwrap();
        assert_eq!(bank.balances().await, [100, 0]);
    });
}

#[test]
fn a_debit_that_cannot_be_judged_yet_holds_up_nobody_and_waits_for_no_latecomer() {
    tell(async |bank| {
        let credit = bank.prepared_addition(50).await.unwrap();
        let mut teller = bank.teller().await;
        let meanwhile = async {
            bank.sim.sleep(20 * MILLISECOND).await;
            let latecomer = bank.prepared_addition(50).await.unwrap();
            credit.finish(Aborted).await;
            (latecomer, bank.sim.now())
        };
        let (debit, (_latecomer, then)) = zip(teller.transfer(&[(Bob, -120)]), meanwhile).await;
        assert_eq!(state(debit), "23514");
        assert!(bank.sim.now() - then < 100 * MILLISECOND);
    });
}

#[test]
fn two_credits_cannot_overflow_together() {
    tell_catching(&["ignore-other-reservations"], async |bank| {
        let _first = bank.prepared_addition(i64::MAX - 200).await.unwrap();
        assert!(is_busy(bank.prepared_addition(101).await));
        bank.prepared_addition(100).await.unwrap();
    });
}

#[test]
fn a_new_leader_folds_the_additions_that_it_inherits_once_each() {
    tell(async |bank| {
        let [heard, unheard, undecided] = prepared_additions(bank).await;
        let at = [unheard.commit().await, heard.commit().await];
        heard.finish(Committed(at[1])).await;
        let old = bank.kill_leader(Bob).await;
        assert_eq!(bank.balances().await, [100, 121]);

        drop((heard, unheard, undecided));
        old.start();
        bank.settled().await;
        assert_eq!(later_versions(bank), [(at[0], 120), (at[1], 121)]);
    });
}

#[test]
fn an_undecided_addition_holds_up_no_later_commit_for_long() {
    crate::stage::tell_between_resolves(&["fold-only-when-told"], async |bank| {
        let unheard = bank.prepared_addition(300).await.unwrap();
        let stalled = bank.prepared_addition(1).await.unwrap();
        let heard = bank.prepared_addition(20).await.unwrap();
        let at = [unheard.commit().await, heard.commit().await];
        heard.finish(Committed(at[1])).await;
        bank.sim.sleep(500 * MILLISECOND).await;
        assert_eq!(later_versions(bank), [(at[0], 400), (at[1], 420)]);

        let last = stalled.commit().await;
        stalled.finish(Committed(last)).await;
        assert_eq!(later_versions(bank)[2], (last, 421));
    });
}

#[test]
fn an_inherited_debit_keeps_its_reservation() {
    crate::stage::tell_between_resolves(&["ignore-other-reservations"], async |bank| {
        let debit = bank.prepared_addition(-60).await.unwrap();
        debit.commit().await;
        bank.kill_leader(Bob).await;
        // The successor cannot learn the outcome, so the debit stays prepared.
        let question = Passage::Sent(Method::LogDecisions);
        divert(&bank.cluster, &bank.leader(Bob), question, Fate::Lose);
        bank.sim.sleep(LEASE).await;
        assert!(is_busy(bank.prepared_addition(-60).await));
        bank.prepared_addition(-40).await.unwrap();
    });
}

#[test]
fn a_waiting_writer_is_not_overtaken_by_later_additions() {
    tell(async |bank| {
        let credit = bank.prepared_addition(50).await.unwrap();
        let writer = bank.begin().await;
        let meanwhile = async {
            bank.sim.sleep(10 * MILLISECOND).await;
            assert!(is_busy(bank.prepared_addition(1).await));
            credit.finish(Aborted).await;
        };
        zip(writer.add(Bob, 1), meanwhile).await.0.unwrap();
    });
}

#[test]
fn an_addition_that_outwaits_its_timeout_still_shares_its_row() {
    tell(async |bank| {
        let (mut holder, mut teller) = (bank.teller().await, bank.teller().await);
        holder.run("BEGIN").await.unwrap();
        holder.add(Bob, 1).await.unwrap();
        let meanwhile = async {
            bank.sim.sleep(3 * SECOND / 2).await;
            let prepare = Passage::Sent(Method::Prepare);
            divert(
                &bank.cluster,
                &bank.cluster.coordinators[0],
                prepare,
                Fate::Hold,
            );
            holder.run("ROLLBACK").await.unwrap();
            bank.sim
                .wait_until(|| bank.cluster.network.frames_held() > 0)
                .await;
            bank.prepared_addition(1)
                .await
                .unwrap()
                .finish(Aborted)
                .await;
            bank.cluster.network.release();
        };
        zip(teller.transfer(&[(Bob, 10)]), meanwhile)
            .await
            .0
            .unwrap();
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

#[test]
fn an_interactive_writer_is_not_shut_out_by_a_stream_of_additions() {
    tell(async |bank| {
        let customer = async |_| {
            let mut teller = bank.teller().await;
            loop {
                teller.transfer(&[(Bob, 1)]).await.unwrap();
            }
        };
        let interactive = async {
            bank.sim.sleep(50 * MILLISECOND).await;
            let (mut teller, began) = (bank.teller().await, bank.sim.now());
            teller.run("BEGIN").await.unwrap();
            teller.add(Bob, -100).await.unwrap();
            teller.run("COMMIT").await.unwrap();
            assert!(bank.sim.now() - began < SECOND);
        };
        or(interactive, async {
            drop(join_all((0..8).map(customer)).await)
        })
        .await;
    });
}

/// Prepares one update of a value, and gives a second every chance to commit before it. Returns
/// the order in which they committed, and the value.
async fn overtake(bank: &Bank<'_>, column: &str, start: &str, values: [&str; 2]) -> String {
    let cluster = &bank.cluster;
    let mut clients = [
        cluster.connect(0).await.unwrap(),
        cluster.connect(1).await.unwrap(),
    ];
    let table = format!("CREATE TABLE t (id int PRIMARY KEY, n {column})");
    let setup = format!("{table}; INSERT INTO t VALUES (1, {start})");
    clients[0].execute(&setup).await.unwrap();
    let updates = values.map(|it| {
        [Request::from(&*format!(
            "UPDATE t SET n = {it} WHERE id = 1"
        ))]
    });
    // Nobody waits for a rollback. The first client makes the last, so its update comes after both.
    for (client, update) in clients.iter_mut().zip(&updates).rev() {
        client.execute("BEGIN").await.unwrap();
        client
            .send(update, Protocol::Prepared)
            .await
            .last()
            .unwrap();
        client.execute("ROLLBACK").await.unwrap();
    }

    let answer = Passage::Answered(Method::Fused);
    divert(cluster, &cluster.coordinators[0], answer, Fate::Hold);
    let [first, second] = &mut clients;
    let overtaking = async {
        bank.sim
            .wait_until(|| cluster.network.frames_held() > 0)
            .await;
        let release = async {
            bank.sim.sleep(50 * MILLISECOND).await;
            cluster.network.release();
        };
        zip(second.send(&updates[1], Protocol::Prepared), release)
            .await
            .0
    };
    let replies = zip(first.send(&updates[0], Protocol::Prepared), overtaking).await;
    replies.0.last().and(replies.1.last()).unwrap();

    let committed = "SELECT ledgerline.last_commit_timestamp()";
    let is_overtaken =
        first.integer(committed).await.unwrap() > second.integer(committed).await.unwrap();
    let value = first.execute("SELECT n FROM t").await.unwrap().rows[0][0].take();
    format!(
        "{} {}",
        if is_overtaken {
            "second, first:"
        } else {
            "first, second:"
        },
        value.unwrap()
    )
}

#[test]
fn an_addition_that_rounds_takes_its_turn() {
    tell(async |bank| {
        // In the other order, -4.00 + 0.005 rounds away from zero, to -4.00.
        let outcome = overtake(bank, "numeric(5, 2)", "1", ["n + 0.005", "n - 5"]).await;
        assert_eq!(outcome, "first, second: -3.99");
    });
}

#[test]
fn an_addition_with_a_cast_of_its_own_takes_its_turn() {
    tell(async |bank| {
        // In the other order, the cast fails.
        let outcome = overtake(bank, "bigint", "0", ["(n + 1)::smallint", "n + 50000"]).await;
        assert_eq!(outcome, "first, second: 50001");
    });
}

#[test]
fn additions_behind_one_that_is_undecided_fill_its_escrow_and_then_wait_for_the_row() {
    let mut settings = Settings::default();
    settings.shard.max_escrow_bytes = 2000;
    tell_with(settings, &["add-without-bound"], async |bank| {
        bank.lose_questions_of(Bob);
        let undecided = bank.prepared_addition(0).await.unwrap();
        let mut added = 0;
        while let Ok(addition) = bank.prepared_addition(1).await {
            addition.finish(Committed(addition.commit().await)).await;
            added += 1;
            assert!(added < 20, "the escrow has no bound");
        }
        assert!(added > 5);
        let mut teller = bank.teller().await;
        let transfer = teller.transfer(&[(Bob, 1000)]);
        let transfer = bank.stalled(100 * MILLISECOND, transfer).await;
        undecided.finish(Aborted).await;
        bank.promptly(transfer).await.unwrap();
        assert_eq!(bank.balances().await, [100, 1100 + added]);
    });
}
