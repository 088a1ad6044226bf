//! Tells shards which of their large answers have arrived, so that they can drop them.
//!
//! A shard keeps its answer to a transaction's latest write, in case that was lost, and a leader that
//! hands over must log all that it keeps. Acknowledgements ride on keep-alives, which may be lost
//! too, so each is repeated until the transaction ends or has another large answer from there.

use base::{HashMap, SlotRange, TxnId};
use protocol::{Progress, Written, Wrote};

/// An answer with rows no larger than this costs a shard less to keep than to be told of.
const SMALL_ANSWER_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Acks(HashMap<TxnId, Vec<(SlotRange, Progress)>>);

impl Acks {
    /// `txn` must never send this write again.
    pub fn note(&mut self, txn: TxnId, slots: SlotRange, wrote: &Wrote) {
        let rows = wrote.written.iter().filter_map(Written::row);
        if rows.map(|row| row.len()).sum::<usize>() > SMALL_ANSWER_BYTES {
            let acks = self.0.entry(txn).or_default();
            acks.retain(|(earlier, _)| *earlier != slots);
            acks.push((slots, wrote.progress));
        }
    }

    /// The last of `txn`'s writes at `slots` whose large answer has arrived.
    pub fn of(&self, txn: TxnId, slots: SlotRange) -> Option<Progress> {
        let mut acks = self.0.get(&txn)?.iter();
        acks.rfind(|it| it.0.contains(slots.first)).map(|it| it.1)
    }

    pub fn retain(&mut self, is_running: impl Fn(&TxnId) -> bool) {
        self.0.retain(|txn, _| is_running(txn));
    }
}
