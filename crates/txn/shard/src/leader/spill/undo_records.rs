//! The leader spills a transaction's [undo log](crate::locks::undo_log) and its [history](crate::locks::own_history),
//! and reads them back.
//!
//! They spill at the size at which rows do. They spill sooner while the node holds much, since a
//! leader that hands over must log whatever is in memory within seconds. In the last of the disks'
//! reserve they spill later, at the size at which row locks escalate, so that locking goes on.
//!
//! What is stored means nothing to a leader that lacks the transaction, and the store's compaction
//! filter drops it once that is below the watermark.

use base::codec;
use protocol::{Caller, Refusal, Savepoint};
use storage::Space;

use crate::disk_room::IfFull;
use crate::leader::Leader;
use crate::locks::own_history::ReadView;
use crate::locks::participant::Participant;
use crate::locks::undo_log::lot_key;
use crate::machine::Command;

impl Leader {
    /// Logs lots until less than a spill is left in memory, and no more than `kept_bytes` unless the
    /// node has room. It may be dropped at any point.
    pub async fn spill_undo_records(
        &self,
        participant: &Participant,
        kept_bytes: usize,
        if_full: IfFull,
    ) -> Result<(), Refusal> {
        let (node, settings) = (&self.node, &self.node.settings);
        let limit_bytes = || match node.are_disks_exhausted() {
            true => settings.spill_bytes.max(settings.max_note_bytes),
            false => settings.spill_bytes,
        };
        let is_too_much = |bytes| {
            bytes >= settings.spill_bytes && bytes >= limit_bytes()
                || bytes > kept_bytes
                    && node.footprint.locked_bytes() > settings.max_unspilled_bytes
        };
        while is_too_much(participant.undo_bytes())
            && !base::planted!("keep-every-undo-record-in-memory")
        {
            node.check_disks(if_full)?;
            if participant.state().undo_log.bytes() >= participant.state().history.bytes() {
                Box::pin(self.spill_undo_log(participant)).await?;
            } else {
                Box::pin(self.spill_history(participant)).await?;
            }
            self.count_notes(participant);
        }
        Ok(())
    }

    async fn spill_undo_log(&self, participant: &Participant) -> Result<(), Refusal> {
        base::rare!("shard: an undo log spills");
        let (lot, command) = {
            let (undo_log, node) = (&participant.state().undo_log, &self.node);
            let (lot, stored) = undo_log.next_lot(node.host.random(), node.settings.spill_bytes);
            let head = Command::Notes(participant.txn, lot.name);
            (lot, codec::encode(&(head, stored)))
        };
        self.log_lot(participant, command).await?;
        participant.undo_log_mut().note_stored(lot);
        Ok(())
    }

    async fn spill_history(&self, participant: &Participant) -> Result<(), Refusal> {
        base::rare!("shard: the versions that cursors read spill");
        let lot = participant
            .state()
            .history
            .next_lot(self.node.settings.spill_bytes);
        let command = codec::encode(&(Command::OwnVersions(participant.txn), &lot));
        self.log_lot(participant, command).await?;
        participant.history_mut().note_stored(&lot);
        Ok(())
    }

    /// Fails if a later request has overtaken this one, and so may have changed what is in memory.
    async fn log_lot(&self, participant: &Participant, command: Vec<u8>) -> Result<(), Refusal> {
        let request = participant.writes();
        let room = self.enter_lane(command.len()).await;
        let remainder = self.send_ahead(command, &room).await?;
        self.leadership.propose(remainder.into_command()).await?;
        participant.check_writing()?;
        match participant.writes() == request {
            true => Ok(()),
            false => Err(Refusal::NotLeader(None)),
        }
    }

    /// How `reader` sees its own rows, if it has overwritten some that a cursor reads. The store's
    /// part of that is sound only until the transaction is below the cutoff.
    pub fn read_view(&self, reader: Caller) -> Option<ReadView> {
        let (writes, locks) = (reader.progress?.writes, self.locks.borrow());
        let history = &locks.participant(reader.txn)?.state().history;
        let view = history.view_after(reader.txn, writes);
        view.filter(|_| !base::planted!("show-a-cursor-later-writes"))
    }

    /// Reads back the newest lot, if it has records that were made since `savepoint`, and says whether
    /// it did.
    pub fn recall_undo_records(
        &self,
        participant: &Participant,
        savepoint: Savepoint,
    ) -> Result<bool, Refusal> {
        let mut undo_log = participant.undo_log_mut();
        let Some(lot) = undo_log.lot_since(savepoint) else {
            return Ok(false);
        };
        let (host, key) = (&self.node.host, lot_key(participant.txn, lot.name));
        let stored = host.or_halt(self.node.store.get(self.group(), Space::State, &key));
        // Below the watermark the compaction filter may have dropped it.
        let stored = stored.ok_or(Refusal::TooOld)?;
        undo_log.recall(host.or_halt(codec::decode(&stored)), self.slots);
        Ok(true)
    }
}
