//! The leader spills the oldest notes of a [journal](crate::journal), and reads them back.
//!
//! A leader that hands over must log whatever is in memory within seconds, so notes spill while the
//! node holds much. A stored lot means nothing to a leader that lacks its name, and the store's sieve
//! drops it once its transaction is below the mark.

use base::codec;
use protocol::{Refusal, Savepoint};
use storage::Space;

use crate::journal::lot_key;
use crate::leader::Leader;
use crate::machine::Command;
use crate::participant::Participant;

impl Leader {
    /// Logs lots until no more than `kept_bytes` are left in memory, or the node has room. It may be
    /// dropped at any point.
    pub async fn spill_notes(
        &self,
        participant: &Participant,
        kept_bytes: usize,
    ) -> Result<(), Refusal> {
        while participant.journal.borrow().bytes() > kept_bytes
            && self.node.locked_bytes.get() > self.node.settings.max_unspilled_bytes
            && !base::planted!("keep-every-note-in-memory")
        {
            Box::pin(self.spill_lot(participant)).await?;
        }
        Ok(())
    }

    /// The journal stays as it is meanwhile, unless a later request overtakes this one.
    async fn spill_lot(&self, participant: &Participant) -> Result<(), Refusal> {
        let request = participant.writes.get();
        let (lot, command) = {
            let (journal, node) = (participant.journal.borrow(), &self.node);
            let (lot, notes) = journal.next_lot(node.host.random(), node.settings.lot_bytes);
            let head = Command::Notes(participant.txn, lot.name);
            (lot, codec::encode(&(head, notes)))
        };
        let room = self.enter_lane(command.len()).await;
        let remainder = self.send_ahead(command, &room).await?;
        self.leadership.propose(remainder.into_command()).await?;
        participant.check_writing()?;
        if participant.writes.get() != request {
            return Err(Refusal::NotLeader(None));
        }
        participant.journal.borrow_mut().note_stored(lot);
        self.count_notes(participant);
        Ok(())
    }

    /// Reads back the newest lot, if it has notes that were made since `savepoint`, and says whether it did.
    pub fn recall_notes(
        &self,
        participant: &Participant,
        savepoint: Savepoint,
    ) -> Result<bool, Refusal> {
        let mut journal = participant.journal.borrow_mut();
        let Some(lot) = journal.lot_since(savepoint) else {
            return Ok(false);
        };
        let (host, key) = (&self.node.host, lot_key(participant.txn, lot.name));
        let stored = host.or_halt(self.node.store.get(self.group(), Space::State, &key));
        // Below the mark the sieve may have dropped it.
        let stored = stored.ok_or(Refusal::TooOld)?;
        journal.recall(host.or_halt(codec::decode(&stored)), self.slots);
        Ok(true)
    }
}
