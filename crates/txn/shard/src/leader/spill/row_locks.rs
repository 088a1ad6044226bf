//! The leader spills the [fingerprints](crate::locks::Fingerprints) of a transaction's row locks, and
//! looks them up.

use std::rc::Rc;

use base::codec;
use protocol::Refusal;
use storage::Space;

use crate::disk_room::IfFull;
use crate::leader::Leader;
use crate::locks::participant::Participant;
use crate::locks::{Shelf, Shelves};
use crate::machine::Command;

/// Fingerprints spill at this fraction of the size at which rows do, which makes about as many keys.
const LOTS_IN_A_SPILL: usize = 16;
const MIN_LOT_BYTES: usize = 256;

impl Leader {
    pub fn count_fingerprints(&self, participant: &Participant) {
        let (locks, footprint) = (self.locks.borrow(), &participant.fingerprints_footprint);
        let fingerprints = locks.fingerprints.get(&participant.txn);
        footprint.clear();
        footprint.grow(
            &self.node.footprint,
            fingerprints.map_or(0, |it| it.size_bytes()),
        );
    }

    pub fn must_spill_fingerprints(&self, participant: &Participant) -> bool {
        let limit_bytes = (self.node.settings.spill_bytes / LOTS_IN_A_SPILL).max(1);
        (participant.fingerprints_footprint).is_too_large(&self.node.footprint, limit_bytes)
    }

    /// Logs lots until few are left in memory. It may be dropped at any point.
    pub async fn spill_fingerprints(
        &self,
        participant: &Rc<Participant>,
        if_full: IfFull,
    ) -> Result<(), Refusal> {
        let (txn, node) = (participant.txn, &self.node);
        let lot_bytes = (node.settings.spill_bytes / LOTS_IN_A_SPILL).max(MIN_LOT_BYTES);
        self.count_fingerprints(participant);
        while self.must_spill_fingerprints(participant) {
            let _room = node.bulk_lane.enter(lot_bytes).await;
            participant.check_writing()?;
            node.check_disks(if_full)?;
            let lot = (self.locks.borrow_mut().fingerprints.get_mut(&txn))
                .and_then(|it| it.next_lot(txn, lot_bytes, node.host.random()));
            if let Some(lot) = lot {
                base::rare!("shard: the fingerprints of row locks spill");
                let command = codec::encode(&(Command::Fingerprints, &lot));
                self.leadership.propose(command).await?;
                participant.check_writing()?;
                if let Some(fingerprints) = self.locks.borrow_mut().fingerprints.get_mut(&txn) {
                    fingerprints.note_stored(&lot);
                }
            }
            self.count_fingerprints(participant);
        }
        Ok(())
    }
}

impl Shelves for Leader {
    fn have(&self, shelf: Shelf, hash: u64) -> bool {
        let stored = (self.node.store).get(self.group(), Space::State, &shelf.key(hash));
        // Below the watermark the compaction filter may have dropped it. Its holder is then about to be
        // dismissed.
        self.node.host.or_halt(stored).is_some() || shelf.txn.start() < self.bounds.get().watermark
    }
}
