//! A shard stamps or drops a transaction's rows, and releases their locks.
//!
//! Until a lock is released, readers ask the oracle about its row, and are told the same outcome. The
//! locks go as soon as the outcome is proposed to the log, unless it concerns rows that were spilled.
//! An outcome is that of one ticket, and leaves alone whatever the transaction holds under another.
//!
//! Rows that were only [marked](crate::leader::marks) are logged here, just ahead of their outcome.

use std::rc::Rc;

use base::prefetch::prefetch;
use base::{Timestamp, TxnId};
use multiraft::Appended;
use oracle::Ticket;
use protocol::{Finish, Mode, Outcome, Refusal};

use super::prepare::log_parts;
use crate::leader::Leader;
use crate::locks::participant::{Participant, Stage};
use crate::locks::{Addition, Keys};
use crate::machine::Command;
use crate::mvcc::part::PartId;

/// A transaction whose outcome is on its way through the log.
#[must_use]
pub struct Finishing {
    participant: Rc<Participant>,
    entry: Appended,
    /// Its commit, and the keys at which that has left versions that the store lacks.
    unstored: Option<(Timestamp, Keys)>,
    has_spilled: bool,
}

/// Returns what is left to do, if the outcome must be logged.
pub fn finish(leader: &Rc<Leader>, request: Finish) -> Option<Finishing> {
    let txn = request.txn;
    let participant = leader
        .locks
        .borrow()
        .participant(txn)
        .inspect(|it| prefetch::<Participant>(it))
        .cloned();
    let is_anothers = |ticket: Option<Ticket>| ticket.is_some_and(|it| !request.concerns(it));
    if !is_anothers(leader.watches.borrow().ticket_of(txn)) {
        leader.watches.borrow_mut().remove(txn);
    }
    // A transaction marks rows only under its first ticket, so the outcome of another shows that to be void.
    if let Some(participant) = &participant
        && is_anothers(participant.stage().mark())
    {
        participant.unmark();
    }
    if is_anothers(participant.as_ref().and_then(|it| it.stage().ticket())) {
        return None;
    }
    leader.finished.note(txn);
    leader.refusals.forget(txn);
    let participant = participant?;
    // The oracle's record has the rows of a mark, so nothing depends on how soon they are logged.
    let is_lazy = participant.stage().mark().is_some();
    (leader.leadership).lazily(is_lazy, || apply(leader, participant, request))
}

fn apply(leader: &Rc<Leader>, participant: Rc<Participant>, request: Finish) -> Option<Finishing> {
    let Finish {
        txn,
        ticket: _,
        outcome,
        recorded,
    } = request;
    match participant.stage() {
        Stage::Writing | Stage::Failed(_) => {}
        Stage::Preparing { ticket }
        | Stage::Prepared { ticket }
        | Stage::Marked { ticket }
        | Stage::Carried { ticket } => {
            participant.enter(Stage::Finishing { ticket });
            if let Some(recorded) = recorded {
                leader.log_oracle_position(recorded);
            }
            if let Outcome::Committed(at) = outcome
                && participant.marked_under().is_some()
            {
                log_carried(leader, &participant, ticket, at);
            }
        }
        Stage::Finishing { .. } | Stage::Gone(_) => return None,
    }
    if let Outcome::Committed(at) = outcome {
        leader.last_commit.update(|last| last.max(at));
        note_owned_rows(leader, &participant, at);
    }
    for addition in participant.holdings.take_additions() {
        finish_addition(leader, txn, addition, outcome);
    }
    let has_spilled = leader.has_spilled(txn);
    leader.note_release_of_spill(txn);
    let Some(number) = participant.take_part() else {
        dismiss(leader, &participant, has_spilled);
        return None;
    };
    let entry = (leader.leadership).submit_value(&Command::Finish(PartId { txn, number }, outcome));
    let is_early = !has_spilled && !base::planted!("release-once-finish-is-logged");
    let unstored = is_early
        .then(|| release(leader, &participant, outcome))
        .flatten();
    Some(Finishing {
        participant,
        entry,
        unstored,
        has_spilled,
    })
}

/// Logs the rows of a commit that the oracle may be carrying, and then that no successor need replay it.
/// Even one that has since prepared may be carried, by a late copy of its first request to commit.
fn log_carried(leader: &Rc<Leader>, participant: &Rc<Participant>, ticket: Ticket, at: Timestamp) {
    leader.carrying.note_use(at);
    log_parts(leader, participant, ticket, None);
    if participant.next_part() > 0 {
        drop(leader.log(&Command::Carried(at)));
    }
}

pub async fn finish_and_conclude(leader: &Rc<Leader>, request: Finish) {
    if let Some(finishing) = finish(leader, request) {
        finishing.conclude(leader).await;
    }
}

impl Finishing {
    pub fn entry(&self) -> Appended {
        self.entry.clone()
    }

    pub fn prefetch(&self, leader: &Leader) {
        prefetch(&*self.participant);
        for key in self.unstored.iter().filter_map(|it| it.1.first()) {
            leader.locks.borrow().prefetch(key);
        }
    }

    pub async fn conclude(self, leader: &Rc<Leader>) {
        if self.entry.committed().await.is_err() {
            return;
        }
        if let Some((at, keys)) = self.unstored {
            let mut locks = leader.locks.borrow_mut();
            keys.into_iter().for_each(|key| locks.note_stored(key, at));
        }
        dismiss(leader, &self.participant, self.has_spilled);
    }
}

fn dismiss(leader: &Rc<Leader>, participant: &Rc<Participant>, has_spilled: bool) {
    (leader.locks.borrow_mut()).dismiss(participant, Refusal::LocksLost);
    if has_spilled {
        leader.locks.borrow().wake_behind(participant.txn);
        leader.undo_orphans();
    }
}

fn note_owned_rows(leader: &Leader, participant: &Participant, at: Timestamp) {
    let (locks, txn) = (leader.locks.borrow(), participant.txn);
    // The log, a spill and a range lock do not say how each written row was locked.
    if txn.start() <= leader.lease.inherited {
        leader.owners.note_unknown(at);
    } else if leader.has_spilled(txn) || locks.fingerprints.contains_key(&txn) {
        for table in &participant.state().owned_tables {
            leader.owners.note_unknown_in(*table, at);
        }
    }
    for key in participant.holdings.keys().iter() {
        let held = locks.held(txn, key);
        if held.row_lock.max(held.write) == Some(Mode::Update) && locks.write(txn, key).is_some() {
            leader.owners.note(key, at);
        }
    }
}

/// Releases all of its locks, and returns the keys at which it leaves unstored versions.
fn release(
    leader: &Leader,
    participant: &Rc<Participant>,
    outcome: Outcome,
) -> Option<(Timestamp, Keys)> {
    let mut locks = leader.locks.borrow_mut();
    let unstored = match outcome {
        Outcome::Committed(at) => Some((at, locks.release_committed(participant, at))),
        Outcome::Aborted => None,
    };
    locks.release_all(participant);
    unstored
}

fn finish_addition(leader: &Leader, txn: TxnId, addition: Addition, outcome: Outcome) {
    let mut locks = leader.locks.borrow_mut();
    match (addition.part.map(|number| PartId { txn, number }), outcome) {
        (Some(part), Outcome::Committed(at)) if !locks.has_shown(&addition, at) => {
            locks.commit(addition, part, at)
        }
        (Some(part), _) => {
            // Whatever is logged for this row next comes after this, so there is no need to wait.
            drop(leader.log(&Command::Finish(part, outcome)));
            locks.cancel(addition);
        }
        (None, _) => locks.cancel(addition),
    }
}
