//! Transactions that arrive whole and read nothing, and so are run without a snapshot.

use std::cell::RefCell;
use std::rc::Rc;

use futures_lite::future::zip;
use futures_util::future::join_all;
use protocol::{Outcome, Refusal};
use rpc::Method;
use sim::{Protocol, Request};
use simhost::Fate;

use crate::stage::{
    Alice, Bank, Bob, Carol, MILLISECOND, Passage, SECOND, Teller, divert, state, tap, tell,
    tell_catching,
};

/// Starts a record of what the first coordinator sends, and returns a way to count in it.
fn count_sent(bank: &Bank) -> impl Fn(Method) -> usize + use<> {
    let record = Rc::new(RefCell::new(Vec::new()));
    let pen = record.clone();
    tap(&bank.cluster, &bank.cluster.coordinators[0], move |seen| {
        pen.borrow_mut().extend_from_slice(seen);
        Fate::Deliver
    });
    move |method| {
        let record = record.borrow();
        record
            .iter()
            .filter(|it| **it == Passage::Sent(method))
            .count()
    }
}

#[test]
fn a_whole_transfer_is_one_message_to_each_shard_and_one_decision() {
    tell(async |bank| {
        let (mut teller, sent) = (bank.teller().await, count_sent(bank));
        teller.transfer(&[(Alice, -10), (Bob, 10)]).await.unwrap();
        let methods = [
            Method::Fused,
            Method::LogDecisions,
            Method::Write,
            Method::Prepare,
        ];
        assert_eq!(methods.map(sent), [2, 1, 0, 0]);
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn indexes_defaults_and_foreign_keys_leave_a_transfer_blind_and_beside_other_additions() {
    const SCHEMA: &str = "CREATE TABLE transfers (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), \
        token bigint UNIQUE, payer bigint REFERENCES accounts, payee bigint REFERENCES accounts, \
        at timestamptz DEFAULT now()); CREATE INDEX ON transfers (payee, at)";
    let transfer = |token, payee| {
        format!(
            "BEGIN; INSERT INTO transfers (token, payer, payee) VALUES ({token}, alice, {payee}); \
             UPDATE accounts SET balance = balance - 10 WHERE id = alice; \
             UPDATE accounts SET balance = balance + 10 WHERE id = bob; COMMIT"
        )
    };
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller.run(SCHEMA).await.unwrap();
        teller.run(&transfer(1, "bob")).await.unwrap();
        bank.settled().await;
        let (_rival, sent) = (bank.prepared_addition(1).await.unwrap(), count_sent(bank));
        bank.promptly(teller.run(&transfer(2, "bob")))
            .await
            .unwrap();
        let methods = [Method::LogDecisions, Method::Write, Method::Prepare];
        assert_eq!(methods.map(sent), [1, 0, 0]);
        assert_eq!(state(teller.run(&transfer(2, "bob")).await), "23505");
        teller.run("ROLLBACK").await.unwrap();
        assert_eq!(state(teller.run(&transfer(3, "0")).await), "23503");
        assert_eq!(bank.balances().await, [80, 120]);
    });
}

#[test]
fn errors_appear_as_if_the_statements_had_run_in_order() {
    const OVERDRAFT: i64 = -101;
    const OVERFLOW: i64 = i64::MAX;
    tell(async |bank| {
        let mut teller = bank.teller().await;
        for (amounts, ending, succeeded, expected) in [
            ([OVERDRAFT, OVERFLOW], "COMMIT", 0, "23514"),
            ([OVERFLOW, OVERDRAFT], "COMMIT", 0, "22003"),
            ([10, OVERDRAFT], "COMMIT", 1, "23514"),
            ([10, OVERDRAFT], "ROLLBACK", 1, "23514"),
            ([10, OVERDRAFT], "SELECT 1 / 0", 1, "23514"),
            ([10, OVERDRAFT], "no such statement", 1, "23514"),
            ([10, 10], "no such statement", 2, "42601"),
        ] {
            let additions = [(Alice, amounts[0]), (Bob, amounts[1])];
            let replies = teller.pipeline(&additions, ending).await;
            let tags = Vec::from_iter(replies.succeeded.iter().map(|it| it.tag.clone()));
            assert_eq!(tags, ["BEGIN", "UPDATE 1", "UPDATE 1"][..=succeeded]);
            assert_eq!(state(replies.last()), expected, "{amounts:?}, {ending}");
            assert_eq!(teller.run("COMMIT").await.unwrap().tag, "ROLLBACK");
        }
        assert_eq!(bank.balances().await, [100, 100]);
    });
}

#[test]
fn a_statement_that_finds_no_row_says_so() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller
            .run("DELETE FROM accounts WHERE id = carol")
            .await
            .unwrap();
        let replies = teller.pipeline(&[(Carol, -10), (Bob, 10)], "COMMIT").await;
        let tags = Vec::from_iter(replies.succeeded.iter().map(|it| &it.tag));
        assert_eq!(tags, ["BEGIN", "UPDATE 0", "UPDATE 1", "COMMIT"]);
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

#[test]
fn a_message_sent_to_all_shards_at_once_never_waits_for_a_lock() {
    tell(async |bank| {
        let _holder = bank.locked_transfer().await;
        let refusal = bank.prepared_addition(1).await.err();
        assert!(matches!(refusal, Some(Refusal::Busy)));
    });
}

#[test]
fn transactions_that_take_their_rows_in_one_order_never_deadlock() {
    tell(async |bank| {
        let ids = [Alice, Bob].map(|it| types::key::decode(&bank.key(it)).unwrap()[0].to_string());
        let set = |id| format!("UPDATE accounts SET balance = $1 WHERE id = {id}");
        let client = async |number: i64| {
            let mut db = bank.cluster.connect(number as usize % 2).await.unwrap();
            let requests = ids.each_ref().map(|id| Request::new(set(id), [number]));
            for _ in 0..20 {
                db.send(&requests, Protocol::Prepared).await.last().unwrap();
            }
        };
        base::probe::take_rare_counts();
        join_all((0..6).map(client)).await;
        let reached = base::probe::take_rare_counts();
        assert!(reached["txn: a blind transaction is run in order"] > 0);
        assert_eq!(reached["shard: a deadlock is broken"], 0);
        let [alice, bob] = bank.balances().await;
        assert_eq!(alice, bob);
    });
}

#[test]
fn a_late_copy_is_never_applied_twice_however_late_and_whoever_leads() {
    tell_catching(&["admit-a-blind-write-twice"], async |bank| {
        let credit = bank.prepared_addition(10).await.unwrap();
        credit
            .finish(Outcome::Committed(credit.commit().await))
            .await;
        let is_refused = async || {
            let answer = bank.call(Bob, credit.fused(Bob, 10)).await;
            matches!(answer, Err(Refusal::LocksLost))
        };
        assert!(is_refused().await);
        bank.sim.sleep(10 * SECOND).await;
        assert!(is_refused().await);
        bank.kill_leader(Bob).await;
        assert!(is_refused().await);
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

#[test]
fn a_transfer_whose_leader_dies_before_answering_is_applied_once() {
    tell(async |bank| {
        let cluster = &bank.cluster;
        let message = Passage::Answered(Method::Fused);
        divert(cluster, &cluster.coordinators[0], message, Fate::Hold);
        let kill = async {
            bank.sim
                .wait_until(|| cluster.network.frames_held() == 2)
                .await;
            bank.leader(Bob).crash();
            bank.sim.sleep(10 * MILLISECOND).await;
            cluster.network.release();
        };
        let mut teller = bank.teller().await;
        let transfer = teller.transfer(&[(Alice, -10), (Bob, 10)]);
        zip(transfer, kill).await.0.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn the_late_answers_to_one_transfer_do_not_commit_the_next() {
    tell_catching(&["heed-a-reply-to-an-earlier-flight"], async |bank| {
        let (cluster, coordinator) = (&bank.cluster, &bank.cluster.coordinators[0]);
        divert(
            cluster,
            coordinator,
            Passage::Answered(Method::Fused),
            Fate::Hold,
        );
        let meddle = async {
            (bank.sim.wait_until(|| cluster.network.frames_held() == 2)).await;
            // The first run times out, and no shard hears of the second.
            divert(
                cluster,
                coordinator,
                Passage::Sent(Method::Fused),
                Fate::Lose,
            );
            bank.sim.sleep(1200 * MILLISECOND).await;
            cluster.network.release();
        };
        let mut teller = bank.teller().await;
        let transfer = teller.transfer(&[(Alice, -10), (Bob, 10)]);
        zip(transfer, meddle).await.0.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

/// A client whose coordinator has not heard that the table was dropped and made anew.
async fn teller_of_a_replaced_table(bank: &Bank<'_>) -> Teller {
    let (mut teller, mut other) = (bank.teller().await, bank.reader().await);
    teller.transfer(&[(Alice, 0)]).await.unwrap();
    // Until its coordinator has been idle for a while, a change would tell that of itself.
    bank.sim.sleep(10 * SECOND).await;
    other.run("DROP TABLE accounts; COMMIT").await.unwrap();
    other.open_accounts().await;
    teller
}

#[test]
fn a_transaction_planned_on_a_stale_schema_does_not_commit() {
    tell_catching(&["trust-a-guessed-schema"], async |bank| {
        let mut teller = teller_of_a_replaced_table(bank).await;
        teller.transfer(&[(Alice, -10), (Bob, 10)]).await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn an_error_never_comes_from_a_stale_schema() {
    tell(async |bank| {
        let mut teller = teller_of_a_replaced_table(bank).await;
        let raise = "UPDATE accounts SET balance = 1100 WHERE id = alice; COMMIT";
        bank.reader().await.run(raise).await.unwrap();
        teller.transfer(&[(Alice, -500), (Bob, 500)]).await.unwrap();
        assert_eq!(bank.balances().await, [600, 600]);
    });
}

/// A transfer of `amount` that is recorded under `id`, and moves nothing if that has been used.
fn idempotent(id: i64, amount: i64) -> String {
    format!(
        "WITH request AS (INSERT INTO transfers VALUES ({id}) ON CONFLICT DO NOTHING RETURNING id), \
         debit AS (UPDATE accounts SET balance = balance - {amount} \
         WHERE id = alice AND balance >= {amount} AND EXISTS (SELECT FROM request) RETURNING id) \
         UPDATE accounts SET balance = balance + {amount} \
         WHERE id = bob AND EXISTS (SELECT FROM debit) RETURNING balance"
    )
}

#[test]
fn a_whole_transaction_returns_its_rows_and_heeds_a_repeated_id_or_a_guard() {
    tell_catching(&["take-a-repeat-for-new"], async |bank| {
        let mut teller = bank.teller().await;
        let table = "CREATE TABLE transfers (id int PRIMARY KEY)";
        teller.run(table).await.unwrap();
        let mut transfer = async |id, amount| {
            let reply = teller.run(&idempotent(id, amount)).await.unwrap();
            reply.integers().concat()
        };
        assert_eq!(transfer(1, 10).await, [110]);
        assert_eq!(transfer(2, 10).await, [120]);
        assert!(transfer(2, 10).await.is_empty());
        assert!(transfer(3, 500).await.is_empty());
        assert_eq!(transfer(4, 5).await, [125]);
        assert_eq!(bank.balances().await, [75, 125]);
    });
}

#[test]
fn a_returned_value_that_another_write_needs_is_never_made_up() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let copy = "WITH first AS (UPDATE accounts SET balance = balance + 1 WHERE id = alice \
                    RETURNING balance) UPDATE accounts \
                    SET balance = coalesce((SELECT * FROM first), 0) WHERE id = bob";
        for expected in [101, 102] {
            teller.run(copy).await.unwrap();
            assert_eq!(bank.balances().await, [expected; 2]);
        }
    });
}

#[test]
fn one_statement_changes_a_row_only_once() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let add = "UPDATE accounts SET balance = balance + 1 WHERE id = bob RETURNING 1";
        for _ in 0..2 {
            teller
                .run(&format!("WITH one AS ({add}) {add}"))
                .await
                .unwrap();
        }
        assert_eq!(bank.balances().await, [100, 102]);
    });
}

#[test]
fn an_abort_in_the_same_frame_as_its_prepare_leaves_no_lock() {
    tell_catching(&["abort-ahead-of-a-batch"], async |bank| {
        let (mut teller, blind) = (bank.teller().await, bank.begin_blind().await);
        let leader = bank.leader(Bob);
        teller.add(Bob, 1).await.unwrap();
        bank.settled().await;
        bank.call(Bob, bank.begin().await.read(Bob)).await.unwrap();
        let prepare = bank.call_node(&leader, Bob, blind.fused(Bob, 10));
        let abort = async { blind.tell_node(&leader, Bob, Outcome::Aborted) };
        zip(prepare, abort).await;
        let double = teller.run("UPDATE accounts SET balance = 2 * balance WHERE id = bob");
        bank.promptly(double).await.unwrap();
        assert_eq!(bank.balances().await, [100, 202]);
    });
}
