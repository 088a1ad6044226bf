//! A shard logs a transaction's writes, and gives up its own say in how it ends.
//!
//! Only the leader that took the locks acknowledges, or one that they were handed over to. One that
//! finds only a prepare in its log refuses, and the coordinator, which has told its client nothing,
//! aborts.

use std::ops::ControlFlow;
use std::rc::Rc;

use base::{Key, Timestamp, TxnId};
use multiraft::Appended;
use oracle::Ticket;
use protocol::{Prepare, Prepared, Refusal, Room, Verb};

use crate::leader::Leader;
use crate::locks::RowLocks;
use crate::locks::participant::{Participant, Stage};
use crate::machine::{Changes, Command, Part};
use crate::mvcc::part::PartId;
use crate::mvcc::versions::RowWrite;

/// A prepare that has been proposed, by this request or by an earlier copy.
pub struct Preparing {
    leader: Rc<Leader>,
    participant: Rc<Participant>,
    ticket: Ticket,
    /// That of the last part which this request has proposed.
    entry: Option<Appended>,
    room: Option<Box<Room>>,
}

/// How far a request for a promise has got: to its whole answer, or to a prepare and the rest of that.
pub type Promising<V, Rest> = Result<ControlFlow<<V as Verb>::Answer, (Rest, Preparing)>, Refusal>;

/// A plain prepare has nothing else to tell its caller.
pub async fn prepare(leader: Rc<Leader>, request: Prepare) -> Promising<Prepare, ()> {
    Ok(ControlFlow::Continue(((), propose(leader, request).await?)))
}

/// Returns once it has proposed.
pub(super) async fn propose(leader: Rc<Leader>, request: Prepare) -> Result<Preparing, Refusal> {
    let Prepare {
        txn,
        ticket,
        progress,
    } = request;
    let room = match large_footprint(&leader, txn) {
        Some(bytes) => {
            let node = &leader.node;
            Some(
                Box::pin(node.prepare_lane.enter_for(&*node.store, bytes))
                    .await
                    .into(),
            )
        }
        None => None,
    };
    let participant = match leader.resume(txn, progress) {
        Err(_) if base::planted!("prepare-without-locks") => {
            let stranger = Participant::onlooker(txn, txn);
            stranger.inherit(Stage::Prepared { ticket });
            stranger.into()
        }
        resumed => resumed?,
    };
    // A coordinator takes a new ticket only if it has never asked to commit the one that it had marked.
    if participant.stage().mark().is_some_and(|it| it != ticket) {
        participant.unmark();
    }
    // What is logged here would follow the other ticket's outcome.
    if participant.stage().ticket().is_some_and(|it| it != ticket)
        && !base::planted!("promise-for-another-ticket")
    {
        return Err(Refusal::LocksLost);
    }
    let mut entry = None;
    if let Stage::Writing | Stage::Marked { .. } | Stage::Carried { .. } = participant.stage() {
        leader.check_cutoff(txn)?;
        leader.check_ticket(ticket)?;
        participant.set_marked_under(participant.marked_under().filter(|it| *it == ticket));
        participant.enter(Stage::Preparing { ticket });
        entry = log_changes(&leader, &participant, ticket)?;
    }
    Ok(Preparing {
        leader,
        participant,
        ticket,
        entry,
        room,
    })
}

impl Preparing {
    pub fn leader(&self) -> &Rc<Leader> {
        &self.leader
    }

    /// Its entry, if it waits for nothing that the other prepares in that do not, and holds up nobody.
    pub fn only_wait(&self) -> Option<Appended> {
        self.entry.clone().filter(|_| self.room.is_none())
    }

    pub fn prefetch(&self) {
        self.participant.prefetch_stage();
    }

    pub async fn acknowledge(self) -> Result<Prepared, Refusal> {
        let Self {
            leader,
            participant,
            ticket,
            entry,
            room,
        } = self;
        if let Some(entry) = entry {
            await_logged(entry, &participant, ticket).await?;
        }
        drop(room);
        // A deposed leader may still pass over these rows, or watch them, anywhere within its lease.
        leader.lease.outlast_earlier_leaders().await;
        let verdict = || match participant.stage() {
            Stage::Preparing { .. } => None,
            Stage::Prepared { .. } => Some(Ok(())),
            _ => Some(Err(Refusal::LocksLost)),
        };
        participant.changed.wait_for(verdict).await?;
        Ok(prepared(&leader, watchers(&leader, &participant, ticket)))
    }
}

/// See [`Prepared::latest_seen`].
pub fn latest_seen(leader: &Leader) -> Timestamp {
    let served = match base::planted!("ignore-earlier-lease") {
        true => Timestamp::ZERO,
        false => leader.lease.served(),
    };
    leader.last_commit.get().max(served)
}

fn prepared(leader: &Leader, watchers: Vec<Ticket>) -> Prepared {
    Prepared {
        latest_seen: latest_seen(leader),
        logged: (leader.group(), leader.leadership.applied()),
        watchers,
    }
}

/// The others who watch any row that `writer` has changed.
pub fn watchers(leader: &Leader, writer: &Participant, own: Ticket) -> Vec<Ticket> {
    let watches = leader.watches.borrow();
    if watches.is_empty() || base::planted!("tell-of-no-watcher") {
        return Vec::new();
    }
    let (keys, additions) = (writer.holdings.keys(), writer.holdings.additions());
    let keys = keys.iter().chain(additions.iter().map(|it| &it.key));
    let mut watchers = watches.watchers(keys, leader.spills.borrow().spans_of(writer.txn));
    watchers.retain(|ticket| *ticket != own);
    watchers
}

/// What `txn` has yet to log, if hundreds like it would keep a transfer waiting.
fn large_footprint(leader: &Leader, txn: TxnId) -> Option<usize> {
    let locks = leader.locks.borrow();
    let participant = locks.participant(txn)?;
    let is_large = !participant.footprint.is_small()
        && matches!(participant.stage(), Stage::Writing)
        && !base::planted!("prepare-large-transactions-at-once");
    is_large.then(|| participant.footprint.bytes())
}

/// Proposes what is not yet logged of its additions, its writes and its row locks. If that is nothing
/// it is prepared. Otherwise the last entry is to be [awaited](await_logged).
pub fn log_changes(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    ticket: Ticket,
) -> Result<Option<Appended>, Refusal> {
    check_preparing(participant)?;
    leader.locks.borrow_mut().prepare_additions(participant);
    let is_unlogged = participant.part().is_none();
    let row_locks = is_unlogged.then(|| leader.locks.borrow().row_locks(participant));
    let last = log_parts(leader, participant, ticket, row_locks);
    if last.is_none() {
        participant.enter(Stage::Prepared { ticket });
    }
    Ok(last)
}

/// Proposes `row_locks`, and what is not yet logged of its additions and writes. Returns the last entry.
pub(super) fn log_parts(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    ticket: Ticket,
    row_locks: Option<RowLocks>,
) -> Option<Appended> {
    let (txn, last) = (participant.txn, log_additions(leader, participant, ticket));
    if participant.part().is_some() {
        return last;
    }
    let row_locks =
        row_locks.filter(|it| !it.is_empty() && !base::planted!("prepare-without-row-locks"));
    let row_locks = row_locks.map(|it| it.within(leader.node.settings.spill_bytes).into());
    let has_spilled = leader.has_spilled(txn);
    if has_spilled {
        leader.spill(participant, None);
    }
    let (locks, keys) = (leader.locks.borrow(), participant.holdings.keys());
    let changes = match has_spilled {
        true => Changes::Spilled,
        false if keys.is_empty() && row_locks.is_none() => return last,
        false => Changes::Writes(locks.writes(txn, &keys)),
    };
    let number = participant.next_part();
    participant.note_part(number);
    let part = Part {
        ticket,
        changes,
        row_locks,
    };
    Some(log_part(leader, PartId { txn, number }, part))
}

/// Proposes a part for each of its additions that has none. Returns the last entry.
pub(super) fn log_additions(
    leader: &Leader,
    participant: &Participant,
    ticket: Ticket,
) -> Option<Appended> {
    let (txn, mut numbers, mut last) = (participant.txn, participant.next_part().., None);
    participant.holdings.log_additions(|addition| {
        let number = numbers.next().expect("parts are fewer than their numbers");
        let increment = leader.locks.borrow().increment(addition).clone();
        let part = Part {
            ticket,
            changes: Changes::Addition(addition.key.clone(), increment),
            row_locks: None,
        };
        last = Some(log_part(leader, PartId { txn, number }, part));
        number
    });
    last
}

fn log_part(leader: &Leader, id: PartId, part: Part<(&Key, &RowWrite)>) -> Appended {
    (leader.leadership).submit_value(&(Command::Prepare(id), part))
}

pub async fn await_logged(
    entry: Appended,
    participant: &Participant,
    ticket: Ticket,
) -> Result<(), Refusal> {
    entry.committed().await?;
    check_preparing(participant)?;
    participant.enter(Stage::Prepared { ticket });
    Ok(())
}

fn check_preparing(participant: &Participant) -> Result<(), Refusal> {
    if let Stage::Preparing { .. } = participant.stage() {
        return Ok(());
    }
    base::rare!("shard: a transaction is aborted while it prepares");
    Err(Refusal::LocksLost)
}
