//! A shard stamps or drops a transaction's rows, and releases their locks.
//!
//! Until a lock is released, readers ask the oracle about its row, and are told the same outcome. The
//! locks go as soon as the outcome is proposed to the log, unless it concerns rows that were spilled.
//! An outcome is that of one ticket, and leaves alone whatever the transaction holds under another.
//!
//! Rows that were only [marked](crate::leader::marks) are logged here, in one command with their outcome.

use std::rc::Rc;

use base::prefetch::prefetch;
use base::{Timestamp, TxnId};
use multiraft::Appended;
use oracle::Ticket;
use protocol::{Finish, Mode, Outcome, Refusal};
use smallvec::SmallVec;

use super::holders::note_committed_writer;
use super::prepare::{log_additions, log_parts};
use crate::leader::Leader;
use crate::locks::participant::{Participant, Stage};
use crate::locks::{Addition, Keys};
use crate::machine::Command;
use crate::mvcc::part::PartId;
use crate::mvcc::versions::RowWrite;

/// So many finishes have their memory fetched together.
pub const PREFETCHED_TOGETHER: usize = 16;

/// A transaction whose outcome is on its way through the log.
#[must_use]
pub struct Finishing {
    entry: Appended,
    /// Its commit, and the keys at which that has left versions that the store lacks.
    unstored: Option<(Timestamp, Keys)>,
    /// A large transaction stays until the store has its rows, since they count towards the node's memory.
    /// A small one is dismissed at once, while it is still in the processor's cache.
    staying: Option<Rc<Participant>>,
    has_spilled: bool,
}

/// Asks the processor for all that these finishes will touch. Each loop reads what the one before has asked for.
pub fn prefetch_finishes(leader: &Leader, finishes: &[Finish]) {
    let locks = leader.locks.borrow();
    let participants: SmallVec<[_; PREFETCHED_TOGETHER]> = (finishes.iter())
        .filter_map(|it| locks.participant(it.txn))
        .inspect(|it| prefetch::<Participant>(it))
        .filter(|_| finishes.len() > 1)
        .collect();
    for participant in &participants {
        let keys = participant.holdings.keys();
        for key in keys.iter().take(PREFETCHED_TOGETHER) {
            locks.prefetch(key);
            leader.owners.prefetch(key);
        }
    }
    for participant in participants.iter().filter(|it| it.part().is_none()) {
        let keys = participant.holdings.keys();
        let writes = (keys.iter().take(PREFETCHED_TOGETHER))
            .filter_map(|key| locks.write(participant.txn, key));
        (writes.flat_map(RowWrite::rows)).for_each(prefetch);
    }
}

/// Returns what is left to do, if the outcome must be logged.
pub fn finish(leader: &Rc<Leader>, request: Finish) -> Option<Finishing> {
    let txn = request.txn;
    let participant = leader.locks.borrow().participant(txn).cloned();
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
    let mut carried = None;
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
                carried = log_carried(leader, &participant, ticket, at);
            }
        }
        Stage::Finishing { .. } | Stage::Gone(_) => return None,
    }
    if let Outcome::Committed(at) = outcome {
        leader.last_commit.update(|last| last.max(at));
        note_owned_rows(leader, &participant, at);
        note_committed_writer(leader, &participant, at);
    }
    for addition in participant.holdings.take_additions() {
        finish_addition(leader, txn, addition, outcome);
    }
    let has_spilled = leader.has_spilled(txn);
    leader.note_release_of_spill(txn);
    let log_outcome = |number| {
        (leader.leadership).submit_value(&Command::Finish(PartId { txn, number }, outcome))
    };
    let Some(entry) = participant.take_part().map(log_outcome).or(carried) else {
        dismiss(leader, &participant, has_spilled);
        return None;
    };
    leader.last_finish.replace(Some(entry.clone()));
    let is_early = !has_spilled && !base::planted!("release-once-finish-is-logged");
    let unstored = is_early
        .then(|| release_committed(leader, &participant, outcome))
        .flatten();
    let stays = !is_early || !participant.footprint.is_small();
    if !stays {
        dismiss(leader, &participant, has_spilled);
    } else if is_early {
        leader.locks.borrow_mut().release_all(&participant);
    }
    Some(Finishing {
        entry,
        unstored,
        staying: stays.then_some(participant),
        has_spilled,
    })
}

/// Logs the rows of a commit that the oracle may be carrying, and that no successor need replay it.
/// Even one that has since prepared may be carried, by a late copy of its first request to commit.
/// Returns the entry that makes versions of its writes, unless it has none or a part holds them.
fn log_carried(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    ticket: Ticket,
    at: Timestamp,
) -> Option<Appended> {
    leader.carrying.note_use(at);
    match leader.has_spilled(participant.txn) {
        true => log_parts(leader, participant, ticket, None),
        false => log_additions(leader, participant, ticket),
    };
    let (locks, keys) = (leader.locks.borrow(), participant.holdings.keys());
    let unlogged = match participant.part() {
        Some(_) => &[],
        None if base::planted!("log-a-carried-commit-but-for-a-row") => &keys[..keys.len().min(1)],
        None => &keys[..],
    };
    let writes: SmallVec<[_; 8]> = locks.writes(participant.txn, unlogged);
    if writes.is_empty() && participant.next_part() == 0 {
        return None;
    }
    let entry = (leader.leadership).submit_value(&(Command::Carried(at), &writes[..]));
    (!writes.is_empty()).then_some(entry)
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

    pub async fn conclude(self, leader: &Rc<Leader>) {
        if self.entry().committed().await.is_ok() {
            self.note_applied(leader);
        }
    }

    /// The same for some that share one entry.
    pub async fn conclude_together(all: Vec<Self>, leader: &Rc<Leader>) {
        let entry = all.first().expect("a list has a waiter").entry();
        if entry.committed().await.is_err() {
            return;
        }
        let mut rest = all.into_iter();
        while rest.len() > 0 {
            let next = rest.as_slice().iter().take(PREFETCHED_TOGETHER);
            let keys = next.filter_map(|it| it.unstored.as_ref());
            (keys.flat_map(|it| it.1.iter().take(PREFETCHED_TOGETHER)))
                .for_each(|key| leader.locks.borrow().prefetch(key));
            (rest.by_ref().take(PREFETCHED_TOGETHER)).for_each(|it| it.note_applied(leader));
        }
    }

    fn note_applied(self, leader: &Rc<Leader>) {
        if let Some((at, keys)) = self.unstored {
            let mut locks = leader.locks.borrow_mut();
            keys.into_iter().for_each(|key| locks.note_stored(key, at));
        }
        if let Some(participant) = self.staying {
            dismiss(leader, &participant, self.has_spilled);
        }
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

/// Releases the rows that it has committed, and returns their keys, at which it leaves unstored versions.
fn release_committed(
    leader: &Leader,
    participant: &Rc<Participant>,
    outcome: Outcome,
) -> Option<(Timestamp, Keys)> {
    let Outcome::Committed(at) = outcome else {
        return None;
    };
    Some((
        at,
        (leader.locks.borrow_mut()).release_committed(participant, at),
    ))
}

fn finish_addition(leader: &Leader, txn: TxnId, addition: Addition, outcome: Outcome) {
    let mut locks = leader.locks.borrow_mut();
    let mut is_shown =
        |at| locks.was_reopened_past(&addition, at) && leader.has_folded(&addition.key, at);
    match (addition.part.map(|number| PartId { txn, number }), outcome) {
        (Some(part), Outcome::Committed(at)) if !is_shown(at) => locks.commit(addition, part, at),
        (Some(part), _) => {
            // Whatever is logged for this row next comes after this, so there is no need to wait.
            drop(leader.log(&Command::Finish(part, outcome)));
            locks.cancel(addition);
        }
        (None, _) => locks.cancel(addition),
    }
}
