//! A transaction's pins as a whole: how they are logged, and what becomes of too many.
//!
//! A pin has no row to spill. So once they take too much memory, those in each table give way to
//! one *blanket* over the keys from the first to the last. A blanket keeps out newcomers, even from
//! rows that were never pinned once its fingerprints are lost, and disturbs nobody who is there
//! already. It grants nothing: its holder goes on pinning rows one by one.

use std::rc::Rc;

use base::{Key, KeySpan, Slot, TxnId};
use serde::{Deserialize, Serialize};

use super::{Held, Locks, Want};
use crate::participant::Participant;
use crate::protocol::Mode;

#[derive(Clone, Serialize, Deserialize)]
pub struct Blanket {
    mode: Mode,
    /// One for each table.
    spans: Vec<KeySpan>,
}

/// All of one transaction's, for the log or for a bequest.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pins {
    rows: Vec<(Key, Mode)>,
    blankets: Vec<Blanket>,
}

impl Pins {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.blankets.is_empty()
    }

    pub fn retain(&mut self, is_kept: impl Fn(Slot) -> bool) {
        self.rows.retain(|(key, _)| is_kept(key.slot()));
    }
}

impl Locks {
    /// Leaves out those that its own additions make needless.
    pub fn pins(&self, participant: &Participant) -> Pins {
        let pinned = participant.pinned.borrow();
        let needed = pinned.iter().filter(|key| !participant.adds_to(key));
        let with_mode = |key: &Key| Some((key.clone(), self.held(participant.txn, key).pin?));
        let own = self.blankets.iter().filter(|it| it.0 == participant.txn);
        Pins {
            rows: needed.filter_map(with_mode).collect(),
            blankets: own.map(|(_, blanket)| blanket.clone()).collect(),
        }
    }

    /// Puts back what it held under an earlier leader.
    pub fn inherit_pins(&mut self, participant: &Rc<Participant>, pins: Pins) {
        for (key, mode) in pins.rows {
            self.seize(participant, &key, Want::Pin(mode));
        }
        let blankets = pins.blankets.into_iter();
        (self.blankets).extend(blankets.map(|blanket| (participant.txn, blanket)));
    }

    /// A transaction of another session whose blanket keeps `asker` from having the row in `mode`.
    pub fn blanketer(&self, asker: &Participant, key: &Key, mode: Mode) -> Option<TxnId> {
        let bars = |(holder, blanket): &&(TxnId, Blanket)| {
            *holder != asker.txn
                && (!asker.is_companion(*holder) || base::planted!("wait-behind-ones-own-blanket"))
                && blanket.mode.conflicts_with(mode)
                && blanket.spans.iter().any(|it| it.contains(key.as_bytes()))
                && self.fingerprints.include(*holder, blanket.mode, key) != Some(false)
                && !base::planted!("ignore-a-blanket")
        };
        self.blankets.iter().find(bars).map(|(holder, _)| *holder)
    }

    /// Whether a blanket of `holder`'s bars `mode` at `key` without knowing that it was pinned.
    pub fn bars_by_range(&self, holder: TxnId, key: &Key, mode: Mode) -> bool {
        let own = self.blankets.iter().filter(|it| it.0 == holder);
        own.map(|(_, blanket)| blanket).any(|blanket| {
            blanket.mode.conflicts_with(mode)
                && blanket.spans.iter().any(|it| it.contains(key.as_bytes()))
                && self
                    .fingerprints
                    .include(holder, blanket.mode, key)
                    .is_none()
        })
    }

    fn take_fingerprints(&mut self, participant: &Participant) {
        let txn = participant.txn;
        for mode in Mode::ALL {
            if !(self.blankets.iter()).any(|it| it.0 == txn && it.1.mode == mode) {
                self.fingerprints.begin(txn, mode);
            }
        }
        for (key, mode) in self.pins(participant).rows {
            self.fingerprints.add(txn, mode, &key);
        }
    }

    pub fn blanketed_by(&self, txn: TxnId) -> impl Iterator<Item = &KeySpan> {
        let own = self.blankets.iter().filter(move |it| it.0 == txn);
        own.flat_map(|(_, blanket)| &blanket.spans)
    }

    pub fn blanket_pins(&mut self, participant: &Rc<Participant>) {
        base::rare!("shard: pins give way to a blanket");
        self.take_fingerprints(participant);
        let txn = participant.txn;
        for (key, mode) in self.pins(participant).rows {
            let is_alike = |it: &(TxnId, Blanket)| it.0 == txn && it.1.mode == mode;
            let place = self.blankets.iter().position(is_alike).unwrap_or_else(|| {
                let spans = Vec::new();
                self.blankets.push((txn, Blanket { mode, spans }));
                self.blankets.len() - 1
            });
            crate::spill::widen(&mut self.blankets[place].1.spans, &key);
        }
        self.release_pins(participant);
    }

    pub(super) fn release_pins(&mut self, participant: &Rc<Participant>) {
        let (pin, write) = (None, Some(Mode::Update));
        for key in participant.pinned.take() {
            self.amend(key, |it| it.holders.lower(participant, Held { pin, write }));
        }
    }

    pub(super) fn lift_blankets(&mut self, txn: TxnId) {
        self.fingerprints.forget(txn);
        if self.blankets.iter().any(|(holder, _)| *holder == txn) {
            self.blankets.retain(|(holder, _)| *holder != txn);
            self.wake_behind(txn);
        }
    }
}
