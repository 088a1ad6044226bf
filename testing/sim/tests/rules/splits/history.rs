//! History is reclaimed on both sides of a split, and neither side lets go of what the other needs.

use protocol::{Outcome, Refusal};

use crate::history::tell;
use crate::stage::{Alice, Bob, SECOND};

#[test]
fn a_child_has_its_parents_horizon_and_every_version_above_it() {
    tell(&["read-below-the-horizon"], async |bank| {
        let reader = bank.begin().await;
        bank.pay_bob().await;
        bank.pass_ages().await;
        let mut auditor = bank.repeatable_reader().await;
        auditor.balances().await;
        let _holder = bank.reader_at(reader.snapshot()).await;
        bank.pay_bob().await;

        // The first snapshot is held now, so the child's horizon cannot come from a safe-point service.
        bank.split_off(Alice).await;
        bank.pass_ages().await;
        assert_eq!(auditor.balances().await, [90, 110]);
        let too_late = bank.call(Alice, reader.read(Alice)).await;
        assert!(matches!(too_late, Err(Refusal::TooOld)));
    });
}

#[test]
fn a_prepared_row_that_goes_to_a_child_still_keeps_its_decision_at_the_home() {
    crate::history::tell_unresolved(&["forget-what-is-still-prepared"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let committed = Outcome::Committed(transfer.commit().await);
        transfer.tell_node(&bank.leader(Alice), Alice, committed);
        bank.split_off(Bob).await;
        bank.pass_ages().await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_parent_that_has_given_all_of_a_transactions_rows_away_needs_no_outcome_for_it() {
    crate::history::tell_unresolved(&["miss-the-outcome-of-no-rows"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let committed = Outcome::Committed(transfer.commit().await);
        bank.split_off(Bob).await;
        transfer.finish(committed).await;
        bank.pass_ages().await;
        let outcome = bank.oracle.abort(transfer.ticket()).await;
        assert_eq!(outcome, Ok(oracle::Outcome::Forgotten));
        transfer.fall_silent();
        bank.pass_ages().await;
        for node in &*bank.cluster.data_nodes {
            let link = bank.links.to(&node.address());
            let report = link.call(&placement::messages::AskReport, SECOND).await;
            assert!(!report.unwrap().shards.iter().any(|it| it.lacks_outcome));
        }
        assert_eq!(bank.balances().await, [90, 110]);
    });
}
