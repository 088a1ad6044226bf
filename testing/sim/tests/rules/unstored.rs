//! Locks go when an outcome arrives, and nobody can tell that the store has yet to hear of it.

use base::{Timestamp, TxnId};
use protocol::{Outcome, Refusal, Rows, Verify};

use crate::stage::{Bank, Bob, MILLISECOND, SECOND, tell, tell_catching};

/// Commits a transfer of 10 to Bob, whose shard hears of it and takes a second to log that.
async fn leave_unstored(bank: &Bank<'_>) -> Timestamp {
    let transfer = bank.prepared_transfer().await;
    let at = transfer.commit().await;
    bank.slow_down_disks(SECOND / 4);
    transfer.finish(Outcome::Committed(at)).await;
    assert_eq!(bank.history(Bob).len(), 1);
    at
}

#[test]
fn the_next_writer_and_readers_have_the_new_version_before_the_store_does() {
    let bugs = [
        "release-once-finish-is-logged",
        "release-without-the-new-version",
    ];
    tell_catching(&bugs, async |bank| {
        let mut earlier = bank.repeatable_reader().await;
        leave_unstored(bank).await;
        let next = bank.begin().await;
        bank.promptly(next.add(Bob, 1)).await.unwrap();
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(earlier.balances().await, [100, 100]);
        assert_eq!(bank.history(Bob).len(), 1);

        next.prepare(Bob).await.unwrap();
        bank.slow_down_disks(MILLISECOND);
        next.finish(Outcome::Committed(next.commit().await)).await;
        bank.settled().await;
        let balances = bank.history(Bob).into_iter().map(|(_, balance)| balance);
        assert_eq!(Vec::from_iter(balances), [100, 110, 111]);
    });
}

#[test]
fn an_unstored_version_is_a_conflict_for_an_older_writer_and_an_older_read() {
    let bugs = [
        "release-without-the-new-version",
        "verify-only-what-is-stored",
    ];
    tell_catching(&bugs, async |bank| {
        let older = bank.begin().await;
        leave_unstored(bank).await;
        let check = Verify {
            txn: TxnId(older.snapshot()),
            snapshot: older.snapshot(),
            commit: bank.now().await,
            columns: types::ColumnSet::ALL,
            rows: Rows::Keys(vec![bank.key(Bob)]),
        };
        let verdict = bank.call(Bob, check).await;
        assert!(matches!(verdict, Err(Refusal::Conflict(_))));
        assert!(matches!(older.add(Bob, 1).await, Err(Refusal::Conflict(_))));
    });
}

#[test]
fn a_leader_that_dies_with_an_unstored_version_loses_only_the_next_writer() {
    tell(async |bank| {
        leave_unstored(bank).await;
        let next = bank.begin().await;
        next.add(Bob, 1).await.unwrap();
        bank.slow_down_disks(MILLISECOND);
        bank.kill_leader(Bob).await;
        assert!(matches!(next.prepare(Bob).await, Err(Refusal::LocksLost)));
        assert_eq!(bank.balances().await, [90, 110]);
    });
}
