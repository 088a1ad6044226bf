//! A leader's marks: promises that it keeps only in memory, while the oracle's record carries their rows.
//!
//! Marked rows count as prepared. Readers ask the oracle about them, and so does whatever resolves a
//! timestamp. They reach the log only once they have committed, in a command that nobody waits for.
//!
//! A transaction that comes a statement at a time is marked after each write, and commits without telling
//! its shards first. So a mark that still seems to be running may have committed, and its client may know.
//! Only the coordinator's word or the oracle's record removes one.

use std::rc::Rc;

use base::{Key, Timestamp, TxnId, codec};
use bytes::Bytes;
use oracle::{Carried, Ticket};
use protocol::{Effect, MAX_MARKED_ROWS, Mark, Mode, Refusal};
use smallvec::SmallVec;

use super::Leader;
use crate::locks::Adder;
use crate::locks::participant::{Participant, Stage};
use crate::machine::carried::CarriedRows;
use crate::verbs;

/// The rows of one mark take at most this part of the most that a decision may carry.
const MARKS_TO_A_DECISION: usize = 4;

impl Leader {
    /// Puts a participant that has just made its changes in `stage`, which is a mark, and returns the
    /// promise. `None` if it must prepare instead. Its ticket must have been [admitted](Self::admit_ticket).
    pub fn mark(self: &Rc<Self>, participant: &Rc<Participant>, stage: Stage) -> Option<Mark> {
        let (txn, ticket) = (participant.txn, stage.mark().expect("it is a mark"));
        self.carrying.note_use(ticket.0);
        let is_running = stage.is_running();
        let is_marked = participant.stage().mark() == Some(ticket);
        let may_mark = self.may_mark()
            && (is_marked || matches!(participant.stage(), Stage::Writing))
            && (!self.has_spilled(txn) || base::planted!("mark-a-spill"))
            && self.check_cutoff(txn).is_ok()
            && self.check_ticket(ticket).is_ok();
        may_mark.then_some(())?;
        let rows = self.rows_to_carry(participant)?;
        if !is_marked {
            participant.enter(stage);
        }
        let tenure = self.tenure();
        Some(Mark {
            latest_seen: verbs::latest_seen(self),
            carried: Carried { tenure, rows },
            watchers: match base::planted!("mark-without-watchers") {
                true => Vec::new(),
                false => verbs::watchers(self, participant, ticket),
            },
            is_awaited: is_running && self.is_awaited(participant),
        })
    }

    fn is_awaited(&self, participant: &Participant) -> bool {
        let (locks, keys) = (self.locks.borrow(), participant.holdings.keys());
        (keys.iter()).any(|key| locks.get(key).is_some_and(|lock| lock.queue.len() > 0))
    }

    /// Whether the participant may be marked under `ticket`, which the lease must cover. A late copy of a
    /// first write may not: its ticket may have committed, and readers would see the write made twice.
    pub fn admit_ticket(&self, participant: &Participant, ticket: Ticket) -> bool {
        participant.marked_under() == Some(ticket)
            || self.arrivals.borrow_mut().is_first(TxnId(ticket.0))
            || base::planted!("mark-a-late-copy")
    }

    /// `None` if they are too many or too large, or if an addition is still open.
    fn rows_to_carry(&self, participant: &Participant) -> Option<Bytes> {
        let (locks, txn) = (self.locks.borrow(), participant.txn);
        let (keys, additions) = (
            participant.holdings.keys(),
            participant.holdings.additions(),
        );
        let is_fit = keys.len() + additions.len() <= MAX_MARKED_ROWS
            && participant.footprint.is_small()
            && additions.iter().all(|it| it.adder == Adder::Committing);
        is_fit.then_some(())?;
        let written = keys.iter().map(|key| {
            let write = locks.write(txn, key).expect("a writer has a write");
            (key, Effect::Replace(write.row.as_ref()))
        });
        let added = (additions.iter()).map(|it| (&it.key, Effect::Add(locks.increment(it))));
        let changes: SmallVec<[_; 4]> = written.chain(added).collect();
        if changes.is_empty() {
            return Some(Bytes::new());
        }
        let changes = &changes[..];
        let rows = codec::encode(&CarriedRows { txn, changes });
        let max_bytes = self.node.oracle.max_carried_bytes() / MARKS_TO_A_DECISION;
        (rows.len() <= max_bytes).then(|| rows.into())
    }

    /// The ticket and the rows of each of its marks.
    pub fn marked_rows(&self) -> Vec<(Ticket, Bytes)> {
        let rows = |it: &Rc<Participant>| Some((it.stage().mark()?, self.rows_to_carry(it)?));
        self.locks
            .borrow()
            .participants()
            .filter_map(rows)
            .collect()
    }

    /// The oldest start and the oldest ticket among its marks. No cutoff may be logged above those, since
    /// followers see no mark, and would report that nothing so old can still be prepared.
    pub fn oldest_marks(&self) -> (Timestamp, Timestamp) {
        let (mut start, mut oldest) = (Timestamp(u64::MAX), Timestamp(u64::MAX));
        for participant in self.locks.borrow().participants() {
            if let Some(ticket) = participant.stage().mark()
                && !base::planted!("cut-off-past-a-mark")
            {
                (start, oldest) = (start.min(participant.txn.start()), oldest.min(ticket.0));
            }
        }
        (start, oldest)
    }

    /// Has the ticket of a slow transaction aborted, so that readers may ignore its rows again. It keeps
    /// its locks, and will prepare under another ticket.
    pub(super) async fn lift_mark(self: Rc<Self>, participant: Rc<Participant>, ticket: Ticket) {
        let question = async || self.node.oracle.abort(ticket).await;
        let outcome = match base::planted!("lift-a-mark-without-the-oracle") {
            true => Ok(oracle::Outcome::Aborted),
            false => self.ask_a_known_primary(question).await.map(|it| it.0),
        };
        match outcome {
            // The oracle may have gone on from a copy that lacks the commit, and the mark is evidence of that.
            _ if self.node.bulletin.is_fenced() => {}
            Ok(oracle::Outcome::Aborted | oracle::Outcome::Invalidated) => {
                base::rare!("shard: a slow transaction's mark is lifted");
                participant.unmark();
                participant.set_marked_under(None);
            }
            Ok(_) => self.settle_abandoned(participant.txn, ticket).await,
            Err(_) => {}
        }
    }

    /// Takes all of a running transaction's locks from it. Returns whether that is done already, which
    /// it is not if the oracle must first abort a mark.
    pub(super) fn evict(self: &Rc<Self>, holder: &Rc<Participant>) -> bool {
        if base::planted!("evict-a-mark-without-the-oracle") {
            holder.unmark();
        }
        match holder.stage().mark() {
            Some(ticket) => self.spawn(self.clone().settle_abandoned(holder.txn, ticket)),
            None => (self.locks.borrow_mut()).dismiss(holder, Refusal::LocksLost),
        }
        holder.stage().mark().is_none()
    }

    /// Finishes the marked holders of these rows that have committed. A lock that does not wait needs
    /// that, since its client may have been told of such a commit already.
    pub async fn settle_holders<'a>(
        self: &Rc<Self>,
        asker: TxnId,
        wanted: impl Iterator<Item = (&'a Key, Mode)>,
    ) -> Result<(), Refusal> {
        if !self.carrying.is_on() || base::planted!("take-a-mark-for-running") {
            return Ok(());
        }
        let (mut onlooker, mut holders) = (None, Vec::new());
        for (key, mode) in wanted {
            let onlooker =
                onlooker.get_or_insert_with(|| Box::new(Participant::onlooker(asker, asker)));
            holders.extend(self.locks.borrow().blockers(onlooker, key, mode));
        }
        holders.retain(|it| matches!(it.stage(), Stage::Marked { .. }));
        if holders.is_empty() {
            return Ok(());
        }
        holders.sort_by_key(|it| it.txn);
        holders.dedup_by_key(|it| it.txn);
        Box::pin(self.settle_marks(&holders)).await
    }

    /// Finishes those of these participants that are marked, and had committed before this call.
    pub async fn settle_marks(self: &Rc<Self>, marked: &[Rc<Participant>]) -> Result<(), Refusal> {
        let marks = marked
            .iter()
            .filter_map(|it| Some((it.txn, it.stage().mark()?)));
        let marks = Vec::from_iter(marks);
        if marks.is_empty() {
            return Ok(());
        }
        let now = self.node.oracle.now().await.or(Err(Refusal::AskAgain))?;
        let finishing = self.finish_the_committed(marks, now.timestamp).await;
        self.conclude_later(finishing.or(Err(Refusal::AskAgain))?);
        Ok(())
    }
}
