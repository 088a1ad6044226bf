//! Settles prepared rows by asking the oracle about their writers, many to a message.

use base::{HashMap, Timestamp};
use bytes::Bytes;
use oracle::{Answer, Ticket};
use protocol::InDoubtRow;

use crate::{Interruption, TxnError};

/// Only a deposed leader shows the same forgotten writer twice.
const MAX_REREADS: usize = 3;

/// Repeats a read if the oracle has forgotten a writer that it met. That says nothing of how the writer
/// ended, only that its rows have been finished since.
pub async fn rereading<T, Read>(read: impl Fn() -> Read) -> Result<T, TxnError>
where
    Read: Future<Output = Result<T, TxnError>>,
{
    let mut rereads = 0;
    loop {
        match read().await {
            Err(TxnError::Interrupted(Interruption::Forgotten)) if rereads < MAX_REREADS => {
                rereads += 1;
            }
            outcome => return outcome,
        }
    }
}

/// Whether one snapshot sees each of some writers. The oracle's answer holds for that snapshot for ever.
#[derive(Default)]
pub struct Verdicts {
    /// The commit timestamp of each that it sees.
    seen: HashMap<Ticket, Option<Timestamp>>,
}

impl Verdicts {
    /// The verdicts on just the writers of `in_doubt`. The oracle is asked for those not among these.
    pub async fn on(
        &self,
        in_doubt: impl Iterator<Item = &InDoubtRow>,
        oracle: &oracle::Client,
        snapshot: Timestamp,
    ) -> Result<Self, TxnError> {
        let (mut seen, mut unknown) = (HashMap::default(), Vec::new());
        for edit in in_doubt.flat_map(|doubt| &doubt.edits) {
            let known = self.seen.get(&edit.ticket).copied();
            if seen.insert(edit.ticket, known.flatten()).is_none() && known.is_none() {
                unknown.push(edit.ticket);
            }
        }
        if !unknown.is_empty() {
            while base::planted!("wait-for-the-coordinator")
                && (oracle.ask(&unknown, snapshot).await?).contains(&Answer::NotBySnapshot)
            {
            }
            for (ticket, answer) in unknown.iter().zip(oracle.ask(&unknown, snapshot).await?) {
                seen.insert(*ticket, seen_at(answer, snapshot)?);
            }
        }
        Ok(Self { seen })
    }

    pub fn settle(&self, doubt: InDoubtRow) -> Result<Option<Bytes>, TxnError> {
        Ok(doubt.settle(|ticket| self.seen[&ticket])?)
    }
}

fn seen_at(answer: Answer, snapshot: Timestamp) -> Result<Option<Timestamp>, TxnError> {
    match answer {
        Answer::Committed(at) => Ok((at <= snapshot).then_some(at)),
        Answer::Aborted | Answer::NotBySnapshot => Ok(None),
        Answer::Forgotten if base::planted!("take-forgotten-for-aborted") => Ok(None),
        Answer::Forgotten => {
            base::rare!("txn: a reader finds that a writer is forgotten");
            Err(TxnError::Interrupted(Interruption::Forgotten))
        }
    }
}
