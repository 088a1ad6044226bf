//! A leader passes its [`HandoverState`] to the next, which carries on with it.
//!
//! A leader that hands over stops in one instant, and logs its handover state behind all that it has
//! proposed. The successor inherits the logged parts, as after any election, and lays the handover state
//! over them. What the handover state leaves out is treated as if the leader had died. So a transaction
//! that was already finishing needs no mention: the oracle is asked again.
//!
//! Nobody's place in a queue is kept. A write that was waiting is sent again, and goes on from the
//! row at which it stopped.

use std::rc::Rc;

use base::{TxnId, codec};

use super::Leader;
use crate::locks::footprint::row_cost;
use crate::locks::participant::{Participant, Stage, TxnState};
use crate::locks::{Adder, Fingerprints, HandedLocks, Locks};
use crate::machine::Command;
use crate::machine::handover_state::HandoverState;
use crate::verbs;

/// Nobody serves until every piece is logged, so no setting may make them tiny.
const MIN_PIECE_BYTES: usize = 64;

impl Leader {
    /// Ends this leader's service, and leaves its successor what it needs to carry on unnoticed.
    pub fn log_handover_state(&self) {
        self.give_back_reserves();
        let handover_state = codec::encode(&self.handover_state());
        let piece_bytes = self.node.settings.spill_bytes.max(MIN_PIECE_BYTES);
        for (number, piece) in handover_state.chunks(piece_bytes).enumerate() {
            let offset = number * piece_bytes;
            let mut command = codec::encode(&Command::HandOver { offset });
            command.extend_from_slice(piece);
            drop(self.leadership.propose(command));
        }
        drop(self.log(&Command::Retire {
            term: self.term(),
            served: self.promised(),
            handover_state_bytes: handover_state.len(),
        }));
        self.end();
    }

    /// All that is in memory now, and neither logged nor proposed. The node's bound on locked rows
    /// bounds this too.
    pub fn handover_state(&self) -> HandoverState {
        let locks = self.locks.borrow();
        let mut participants: Vec<_> = locks.participants().collect();
        participants.sort_by_key(|it| it.txn);
        let described = (participants.iter())
            .filter_map(|it| Some((it.txn, it.hand_over()?, locks.hand_over(it))));
        HandoverState {
            participants: described.collect(),
            arrivals: self.arrivals.borrow().latest(),
        }
    }

    /// About how large a handover state that is made now would be, at most.
    pub fn handover_state_bytes(&self) -> usize {
        let locks = self.locks.borrow();
        locks.participants().map(|it| held_bytes(it, &locks)).sum()
    }

    /// Takes up a handover state. The logged parts must be inherited already, and nothing served since.
    pub fn restore(self: &Rc<Self>, handover_state: HandoverState) {
        self.arrivals.replace(handover_state.arrivals);
        for (txn, state, locks) in handover_state.participants {
            base::rare!("shard: a new leader carries on with a transaction");
            let participant = self.take_up(txn, state, locks);
            if let Stage::Preparing { ticket } = participant.stage() {
                let leader = self.clone();
                self.spawn(async move {
                    if let Ok(Some(entry)) = verbs::log_changes(&leader, &participant, ticket) {
                        let _aborted = verbs::await_logged(entry, &participant, ticket).await;
                    }
                });
            }
        }
    }

    fn take_up(&self, txn: TxnId, state: TxnState, locks: HandedLocks) -> Rc<Participant> {
        let participant = self.locks.borrow_mut().enlist(txn);
        participant.take_up(state);
        let row_bytes = locks.writes().map(|(key, write)| row_cost(key, write));
        participant
            .footprint
            .grow(&self.node.footprint, row_bytes.sum());
        (self.locks.borrow_mut()).take_up(&participant, locks, |key| self.reopen_escrow(key));
        self.count_notes(&participant);
        self.count_fingerprints(&participant);
        participant
    }
}

/// About how much a participant adds to a handover state, at most.
fn held_bytes(participant: &Participant, locks: &Locks) -> usize {
    let echoed_bytes = participant.state().last_write.echoed_bytes();
    let fingerprints = locks.fingerprints.get(&participant.txn);
    let hashed_bytes = fingerprints.map_or(0, Fingerprints::size_bytes);
    let additions = participant.holdings.additions();
    let open = additions.iter().filter(|it| it.adder != Adder::Committing);
    let added = open.map(|it| it.key.as_bytes().len() + locks.increment(it).size_bytes());
    participant.footprint.bytes()
        + added.sum::<usize>()
        + participant.notes_footprint.bytes()
        + echoed_bytes
        + hashed_bytes
}
