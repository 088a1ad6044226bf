//! The decisions that shards logged in folder formats 2 and 3, and the parts that name such a *home*.

use base::{GroupId, Slot, Timestamp, TxnId, codec};
use oracle::Ticket;
use protocol::Outcome;
use storage::{Batch, Space};

use crate::mvcc::prefixes::DECISION;

/// The home that a stored part names, if it names one. A slot and a ticket are both stored as a
/// varint in the same place, and no ticket that is as small as a slot may prepare.
pub fn home_of(ticket: Ticket) -> Option<Slot> {
    u32::try_from(ticket.0.0).ok().map(Slot)
}

/// Applies a decision that is still in a home's log. It is kept, and copied to children, until no
/// transaction that began so early is prepared anywhere.
pub fn store_decision(group: GroupId, txn: TxnId, outcome: Outcome, batch: &mut Batch) {
    let (key, outcome) = (decision_key(txn), codec::encode(&outcome));
    batch.put(group, Space::State, &[&key], &[&outcome]);
}

/// Whose decision a key of `Space::State` holds, if anyone's.
pub fn decision_of(key: &[u8]) -> Option<TxnId> {
    let start = key.strip_prefix(&[DECISION])?.try_into().ok()?;
    Some(TxnId(Timestamp(u64::from_be_bytes(start))))
}

pub fn decision_key(txn: TxnId) -> [u8; 9] {
    let mut key = [DECISION; 9];
    key[1..].copy_from_slice(&txn.start().0.to_be_bytes());
    key
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn every_stored_slot_reads_as_a_home_and_no_timestamp_since_1971_does() {
        for slot in [0, 127, 128, u32::MAX].map(Slot) {
            let ticket = codec::decode(&codec::encode(&slot)).unwrap();
            assert_eq!(home_of(ticket), Some(slot));
        }
        let year = Duration::from_secs(365 * 24 * 60 * 60);
        assert_eq!(home_of(Ticket(Timestamp::ZERO + year)), None);
    }
}
