//! A transaction's pins as a whole: how they are logged, and what becomes of too many.
//!
//! A pin has no row to spill. So once they take too much memory, those in each table give way to
//! one *blanket* over the keys from the first to the last. A blanket keeps newcomers from the rows
//! whose [fingerprints](super::Fingerprints) it has, and disturbs nobody who is there already. It grants
//! nothing: its holder goes on pinning rows one by one.
//!
//! The log is told of blankets much sooner, to keep a prepare short. Only a leader that inherits the
//! prepared transaction goes by those, and only until it has heard the outcome.

use std::rc::Rc;

use base::{Key, KeySpan, Slot, TxnId};
use protocol::Mode;
use serde::{Deserialize, Serialize};

use super::{Fingerprints, Held, Locks, Shelves, Want};
use crate::participant::Participant;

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

/// The keys that one transaction has pinned, oldest first.
#[derive(Default)]
pub struct PinnedKeys {
    keys: Vec<Key>,
    key_bytes: usize,
}

impl PinnedKeys {
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    pub fn key_bytes(&self) -> usize {
        self.key_bytes
    }

    pub(super) fn push(&mut self, key: Key) {
        self.key_bytes += key.as_bytes().len();
        self.keys.push(key);
    }

    pub(super) fn remove(&mut self, place: usize) {
        self.key_bytes -= self.keys.remove(place).as_bytes().len();
    }
}

impl Pins {
    /// These pins, or blankets that cover them if their keys take more than `max_bytes`.
    pub fn within(mut self, max_bytes: usize) -> Self {
        let key_bytes: usize = self.rows.iter().map(|(key, _)| key.as_bytes().len()).sum();
        if key_bytes > max_bytes && !base::planted!("log-every-pin") {
            base::rare!("shard: a prepare logs blankets in place of its pins");
            self.blanket_rows();
        }
        self
    }

    fn blanket_rows(&mut self) {
        for (key, mode) in std::mem::take(&mut self.rows) {
            let place = self.blankets.iter().position(|it| it.mode == mode);
            let place = place.unwrap_or_else(|| {
                let spans = Vec::new();
                self.blankets.push(Blanket { mode, spans });
                self.blankets.len() - 1
            });
            crate::spill::widen(&mut self.blankets[place].spans, &key);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.blankets.is_empty()
    }

    pub fn retain(&mut self, is_kept: impl Fn(Slot) -> bool) {
        self.rows.retain(|(key, _)| is_kept(key.slot()));
    }
}

impl Locks {
    /// Leaves out those that its own additions make needless, once they cannot be taken back.
    pub fn pins(&self, participant: &Participant) -> Pins {
        let pinned = participant.holdings.pinned.borrow();
        let is_needed = |key: &&Key| {
            !participant.holdings.adds_to(key) || participant.holdings.has_open_addition(key)
        };
        let needed = pinned.keys.iter().filter(is_needed);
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

    /// The transactions of other sessions whose blankets keep `asker` from having the row in `mode`.
    pub fn blanketers(
        &self,
        asker: &Participant,
        key: &Key,
        mode: Mode,
        shelves: &dyn Shelves,
    ) -> Vec<TxnId> {
        let bars = |(holder, blanket): &&(TxnId, Blanket)| {
            let has_key = |it: &Fingerprints| it.include(*holder, blanket.mode, key, shelves);
            *holder != asker.txn
                && (!asker.is_companion(*holder) || base::planted!("wait-behind-ones-own-blanket"))
                && blanket.mode.conflicts_with(mode)
                && blanket.spans.iter().any(|it| it.contains(key.as_bytes()))
                && (self.fingerprints.get(holder)).is_none_or(has_key)
                && !base::planted!("ignore-a-blanket")
        };
        let barring = self.blankets.iter().filter(bars);
        barring.map(|(holder, _)| *holder).collect()
    }

    /// The strongest pin of `txn`'s on the row that has given way to a blanket.
    pub fn blanketed_pin(&self, txn: TxnId, key: &Key, shelves: &dyn Shelves) -> Option<Mode> {
        let fingerprints = self.fingerprints.get(&txn)?;
        (Mode::ALL.into_iter()).rfind(|mode| fingerprints.include(txn, *mode, key, shelves))
    }

    /// Takes the row from under its blankets, if they hold more of it than `most`.
    pub fn uncover(
        &mut self,
        participant: &Rc<Participant>,
        key: &Key,
        most: Option<Mode>,
        shelves: &dyn Shelves,
    ) {
        let Some(fingerprints) = self.fingerprints.get_mut(&participant.txn) else {
            return;
        };
        let mut was_covered = false;
        for mode in Mode::ALL.into_iter().filter(|mode| Some(*mode) > most) {
            if fingerprints.include(participant.txn, mode, key, shelves) {
                fingerprints.remove(mode, key);
                was_covered = true;
            }
        }
        if let Some(mode) = most.filter(|_| was_covered) {
            // A pin that was made stronger before it gave way left no fingerprint of its own.
            self.seize(participant, key, Want::Pin(mode));
        }
    }

    pub fn blanketed_by(&self, txn: TxnId) -> impl Iterator<Item = &KeySpan> {
        let own = self.blankets.iter().filter(move |it| it.0 == txn);
        own.flat_map(|(_, blanket)| &blanket.spans)
    }

    pub fn blanket_pins(&mut self, participant: &Rc<Participant>) {
        base::rare!("shard: pins give way to a blanket");
        let mut pins = self.pins(participant);
        let fingerprints = self.fingerprints.entry(participant.txn).or_default();
        (pins.rows.iter()).for_each(|(key, mode)| fingerprints.add(*mode, key));
        pins.blanket_rows();
        (self.blankets).retain(|(holder, _)| *holder != participant.txn);
        self.inherit_pins(participant, pins);
        self.release_pins(participant);
    }

    pub(super) fn release_pins(&mut self, participant: &Rc<Participant>) {
        let (pin, write) = (None, Some(Mode::Update));
        for key in participant.holdings.pinned.take().keys {
            self.amend(key, |it| it.holders.lower(participant, Held { pin, write }));
        }
    }

    pub(super) fn lift_blankets(&mut self, txn: TxnId) {
        self.fingerprints.remove(&txn);
        if self.blankets.iter().any(|(holder, _)| *holder == txn) {
            self.blankets.retain(|(holder, _)| *holder != txn);
            self.wake_behind(txn);
        }
    }
}
