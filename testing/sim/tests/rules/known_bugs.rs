//! Open bugs that `tests/known-bugs` cannot stage. Each story asserts the right behaviour, and is
//! expected to fail.

use node::Settings;
use protocol::Mode;

use crate::stage::*;

/// See journal/bugs/bx-lost-answer-at-a-handover.md.
#[test]
#[should_panic(expected = "the repeated write got Err(LocksLost)")]
fn a_handover_fails_no_transaction_whose_large_answer_was_lost() {
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(settings, &[], async |bank| {
        let locker = bank.begin().await;
        let lock = || locker.lock(Bob, Mode::Update);
        let (first, copy) = (lock(), lock());
        let _lost = locker.send(Bob, first).await;
        bank.sim.sleep(2 * SECOND).await;
        bank.hand_over(bank.group(Bob)).await;
        let answer = locker.send(Bob, copy).await;
        assert!(answer.is_ok(), "the repeated write got {answer:?}");
    });
}
