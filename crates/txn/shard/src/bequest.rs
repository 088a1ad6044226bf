//! What a leader holds only in memory, in a form that another leader can carry on with.
//!
//! A leader that hands over stops in one instant, and logs its bequest behind all that it has
//! proposed. The successor inherits the logged parts, as after any election, and lays the bequest
//! over them. What the bequest leaves out is treated as if the leader had died. So a transaction
//! that was already finishing needs no mention: the oracle is asked again.
//!
//! Nobody's place in a queue is kept. A write that was waiting is sent again, and goes on from the
//! row at which it stopped.

use std::rc::Rc;

use base::{Key, Slot, TxnId, codec};
use protocol::{Mode, Principals, Stay};
use serde::{Deserialize, Serialize};
use types::Increment;

use crate::arrivals::Arrivals;
use crate::footprint::row_cost;
use crate::journal::Journal;
use crate::leader::Leader;
use crate::locks::{Adder, Fingerprints, HandedFingerprints, Locks, Pins, Want};
use crate::machine::Command;
use crate::own_history::OwnHistory;
use crate::participant::{LastWrite, Participant, Stage};
use crate::verbs;
use crate::versions::RowWrite;

#[derive(Clone, Serialize, Deserialize)]
pub struct Bequest {
    participants: Vec<Bequeathed>,
    arrivals: Arrivals,
}

/// A [`Participant`], less what it has in the log.
#[derive(Clone, Serialize, Deserialize)]
struct Bequeathed {
    txn: TxnId,
    stay: Stay,
    stage: Stage,
    party: Party,
    seniority: TxnId,
    writes: u32,
    last_write: LastWrite,
    /// A lock with no write is one that a failed transaction keeps for its rerun.
    locks: Vec<(Key, Mode, Option<RowWrite>)>,
    pins: Pins,
    fingerprints: HandedFingerprints,
    journal: Journal,
    history: OwnHistory,
    additions: Vec<(Key, Increment, Adder)>,
}

/// Whose the locks are.
#[derive(Clone, Serialize, Deserialize)]
enum Party {
    Unnamed,
    Standing,
    Named(Principals),
}

impl Leader {
    /// Ends this leader's service, and leaves its successor what it needs to carry on unnoticed.
    pub fn bequeath(&self) {
        self.give_back_reserves();
        let bequest = codec::encode(&self.bequest());
        let piece_bytes = self.node.settings.spill_bytes;
        for (number, piece) in bequest.chunks(piece_bytes).enumerate() {
            let offset = number * piece_bytes;
            let mut command = codec::encode(&Command::HandOver { offset });
            command.extend_from_slice(piece);
            drop(self.leadership.propose(command));
        }
        drop(self.log(&Command::Retire {
            term: self.term(),
            served: self.promised(),
            bequest_bytes: bequest.len(),
        }));
        self.end();
    }

    /// All that is in memory now, and neither logged nor proposed. The node's bound on locked rows
    /// bounds this too.
    pub fn bequest(&self) -> Bequest {
        let locks = self.locks.borrow();
        let mut participants: Vec<_> = locks.participants().collect();
        participants.sort_by_key(|it| it.txn);
        let described = participants.iter().filter_map(|it| describe(it, &locks));
        Bequest {
            participants: described.collect(),
            arrivals: self.arrivals.borrow().latest(),
        }
    }

    /// About how large a bequest that is made now would be, at most.
    pub fn bequest_bytes(&self) -> usize {
        let locks = self.locks.borrow();
        locks.participants().map(|it| held_bytes(it, &locks)).sum()
    }

    /// Takes up a bequest. The logged parts must be inherited already, and nothing served since.
    pub fn honour(self: &Rc<Self>, bequest: Bequest) {
        self.arrivals.replace(bequest.arrivals);
        for bequeathed in bequest.participants {
            base::rare!("shard: a new leader carries on with a transaction");
            let participant = self.restore(bequeathed);
            if let Stage::Preparing { ticket } = participant.stage() {
                let leader = self.clone();
                self.spawn(async move {
                    let _aborted = verbs::log_changes(&leader, &participant, ticket).await;
                });
            }
        }
    }

    fn restore(&self, bequeathed: Bequeathed) -> Rc<Participant> {
        let mut locks = self.locks.borrow_mut();
        let participant = locks.enlist(bequeathed.txn);
        participant.stay.set(bequeathed.stay);
        match bequeathed.party {
            Party::Unnamed => {}
            Party::Standing => participant.is_standing.set(true),
            Party::Named(principals) => participant.principals.set(principals),
        }
        participant.seniority.set(bequeathed.seniority);
        participant.journal.replace(bequeathed.journal);
        participant.history.replace(bequeathed.history);
        participant.enter(bequeathed.stage);
        participant.writes.set(bequeathed.writes);
        participant.last_write.replace(bequeathed.last_write);
        participant.silent_sweeps.set(0);
        locks.inherit_pins(&participant, bequeathed.pins);
        if let Some(fingerprints) = bequeathed.fingerprints.take_up() {
            (participant.fingerprints_footprint).grow(&self.node, fingerprints.size_bytes());
            locks.fingerprints.insert(bequeathed.txn, fingerprints);
        }
        for (key, mode, write) in bequeathed.locks {
            locks.seize(&participant, &key, Want::Write(mode));
            if let Some(write) = write {
                (participant.footprint).grow(&self.node, row_cost(&key, &write));
                locks.set_write(&key, write);
            }
        }
        for addition in bequeathed.additions {
            let open = |key: &Key| self.reopen_tally(key);
            locks.inherit_addition(&participant, addition, open);
        }
        participant
    }
}

/// About how much a participant adds to a bequest, at most.
fn held_bytes(participant: &Participant, locks: &Locks) -> usize {
    let echoed_bytes = participant.last_write.borrow().echoed_bytes();
    let fingerprints = locks.fingerprints.get(&participant.txn);
    let hashed_bytes = fingerprints.map_or(0, Fingerprints::size_bytes);
    let additions = participant.additions.borrow();
    let open = additions.iter().filter(|it| it.adder != Adder::Committing);
    let added = open.map(|it| it.key.as_bytes().len() + locks.increment(it).size_bytes());
    participant.footprint.bytes()
        + added.sum::<usize>()
        + participant.notes_footprint.bytes()
        + echoed_bytes
        + hashed_bytes
}

fn describe(participant: &Participant, locks: &Locks) -> Option<Bequeathed> {
    let stage = match participant.stage() {
        // One that was inherited with no bequest may have parts missing.
        _ if participant.writes.get() == 0 => return None,
        Stage::Preparing { ticket } | Stage::Prepared { ticket } => Stage::Preparing { ticket },
        Stage::Finishing { .. } | Stage::Gone(_) => return None,
        stage @ (Stage::Writing | Stage::Failed(_)) => stage,
    };
    let (keys, additions) = (participant.keys.borrow(), participant.additions.borrow());
    let (txn, is_logged) = (participant.txn, participant.part.get().is_some());
    let describe_write = |key: &Key| {
        let mode = locks.held(txn, key).write?;
        Some((key.clone(), mode, locks.write(txn, key).cloned()))
    };
    let held = (keys.iter().filter(|_| !is_logged))
        .filter_map(describe_write)
        .filter(|(.., write)| write.is_some() || matches!(stage, Stage::Failed(_)));
    let has_pins = !is_logged && !base::planted!("bequeath-no-pins");
    let unlogged = additions.iter().filter(|it| it.part.is_none());
    let unlogged = unlogged.map(|it| (it.key.clone(), locks.increment(it).clone(), it.adder));
    let fingerprints = locks.fingerprints.get(&txn).filter(|_| has_pins);
    Some(Bequeathed {
        txn,
        stay: participant.stay.get(),
        party: match participant.principals.get() {
            _ if participant.is_standing.get() => Party::Standing,
            principals if principals == Principals::default() => Party::Unnamed,
            principals => Party::Named(principals),
        },
        seniority: participant.seniority.get(),
        writes: participant.writes.get(),
        last_write: participant.last_write.borrow().interrupted(),
        locks: held.collect(),
        pins: if has_pins {
            locks.pins(participant)
        } else {
            Pins::default()
        },
        fingerprints: HandedFingerprints::of(fingerprints.cloned()),
        journal: participant.journal.borrow().clone(),
        history: participant.history.borrow().clone(),
        additions: unlogged.collect(),
        stage,
    })
}

impl Bequest {
    /// Keeps only what concerns some of the slots. Every participant stays, with its progress.
    pub fn retain(&mut self, is_kept: impl Fn(Slot) -> bool) {
        for participant in &mut self.participants {
            participant.locks.retain(|(key, ..)| is_kept(key.slot()));
            participant.pins.retain(&is_kept);
            participant.journal.retain(&is_kept);
            participant.history.retain(&is_kept);
            participant
                .additions
                .retain(|(key, ..)| is_kept(key.slot()));
            (participant.last_write.rows).retain(|(slot, _)| is_kept(*slot));
        }
    }
}
