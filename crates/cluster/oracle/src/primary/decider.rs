//! The primary's part in commits: it logs decisions, answers readers, and deletes forgotten pages.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, Signal, Timestamp, codec};
use futures_lite::future::or;
use multiraft::{Appended, Deposed, Leadership, LeadershipClaim, Position};

use super::Issuer;
use super::tail::{Step, Tail};
use crate::draws::{Draw, MAX_DRAW_BYTES};
use crate::format::{Command, MAX_ITEM_BYTES, Record, Records};
use crate::machine::Applied;
use crate::protocol::{
    Answers, Ask, Decide, DecideSpaced, Decided, LatestDraw, Progress, Proposal,
};
use crate::receipts::Receipts;
use crate::{Recorded, Stamp, Ticket, Verdict};

/// The rest between two deletions of pages.
const DELETION_PAUSE: Duration = Duration::from_millis(50);

pub struct Decider {
    host: Host,
    leadership: Leadership,
    issuer: Rc<Issuer>,
    applied: Rc<Applied>,
    receipts: Rc<Receipts>,
    tail: RefCell<Tail>,
    tail_shrank: Signal,
    watermark_rose: Signal,
}

impl Decider {
    pub fn new(
        host: &Host,
        leadership: Leadership,
        issuer: Rc<Issuer>,
        applied: Rc<Applied>,
        receipts: Rc<Receipts>,
    ) -> Self {
        Self {
            host: host.clone(),
            leadership,
            issuer,
            applied,
            receipts,
            tail: RefCell::default(),
            tail_shrank: Signal::default(),
            watermark_rose: Signal::default(),
        }
    }

    /// The reply names an entry that was appended after the request came. Once that is committed, so
    /// is every record that the reply speaks of, and this primary had no successor when it was asked.
    pub async fn decide(
        self: Rc<Self>,
        DecideSpaced { decide, gaps }: DecideSpaced,
        claim: impl FnOnce() -> Option<LeadershipClaim>,
    ) -> Result<Decided, Deposed> {
        let Decide {
            proposals,
            positions,
            watermark,
            spares,
            receipt,
            seen: _,
        } = decide;
        let changes_catalog =
            |it: &&Proposal| it.commit.as_ref().is_some_and(|it| it.changes_catalog);
        let epochs = proposals.iter().filter(changes_catalog).count() as u64;
        if epochs > 0 {
            self.issuer.log_epochs(epochs).await?;
        }
        let count = steps(&gaps).take(proposals.len()).sum::<u64>();
        let first = self.issuer.issue(count + u64::from(spares)).await?;

        // Nothing may be awaited between taking the timestamps and appending their records.
        let (verdicts, records) = self.stamp(&proposals, &gaps, first);
        let spares = Stamp::new(Timestamp(first.0 + count), self.issuer.catalog());
        let spares = self.applied.grant(spares);
        self.log(positions, &records, watermark.min(Ticket(first)));
        let entry = self
            .leadership
            .submit(codec::encode(&Command::Receipt(receipt)));
        let has_watermark = watermark > Ticket::default();
        (self.host).spawn(self.clone().await_commit(
            entry.clone(),
            receipt,
            records,
            has_watermark,
        ));

        let committed = async { Ok((entry.clone().committed().await?, None)) };
        let synced = async { Ok((entry.clone().synced().await, Some(claim().ok_or(Deposed)?))) };
        let (position, claim) = or(committed, synced).await?;
        Ok(Decided {
            verdicts,
            spares,
            position,
            claim,
        })
    }

    async fn await_commit(
        self: Rc<Self>,
        entry: Appended,
        receipt: u64,
        records: Vec<(Ticket, Record)>,
        has_watermark: bool,
    ) {
        let Ok(position) = entry.committed().await else {
            return;
        };
        self.receipts.answer(receipt, Progress::Committed(position));
        self.tail.borrow_mut().note_committed(&records);
        self.tail_shrank.notify();
        if has_watermark {
            self.watermark_rose.notify();
        }
    }

    fn stamp(
        &self,
        proposals: &[Proposal],
        gaps: &[u32],
        first: Timestamp,
    ) -> (Vec<Verdict>, Vec<(Ticket, Record)>) {
        let mut step = Step {
            tail: &mut self.tail.borrow_mut(),
            committed: &|ticket| self.applied.outcome(ticket),
            catalog: self.issuer.catalog(),
            appended: Vec::with_capacity(proposals.len()),
        };
        let timestamps = steps(gaps).scan(first.0 - 1, |last, step| {
            *last += step;
            Some(Timestamp(*last))
        });
        let stamped = proposals.iter().zip(timestamps);
        let verdicts = stamped.map(|(it, timestamp)| step.decide(it, timestamp));
        let verdicts = verdicts.collect();
        self.issuer.publish(step.catalog);
        (verdicts, step.appended)
    }

    /// Any prefix of these commands may be all that survives, so a commit follows what it relies on.
    fn log(
        &self,
        mut positions: Vec<(GroupId, Position)>,
        records: &[(Ticket, Record)],
        watermark: Ticket,
    ) {
        let propose = |command| drop(self.leadership.propose(codec::encode(&command)));
        let most = (self.host.limits().piece_bytes / MAX_ITEM_BYTES).max(1);
        positions.retain(|&(shard, position)| self.applied.positions().is_news(shard, position));
        (positions.chunks(most)).for_each(|it| propose(Command::Report(it.to_vec())));
        (records.chunks(most)).for_each(|it| propose(Command::Decide(Records::new(it))));
        if self.tail.borrow_mut().forget(watermark) {
            propose(Command::Forget(watermark));
        }
    }

    /// Needs no confirmation of the term: a successor stamps above all that this primary has issued.
    pub async fn ask(self: Rc<Self>, Ask(questions): Ask) -> Result<Answers, Deposed> {
        let is_sealed =
            |snapshot| snapshot <= self.issuer.issued() || base::planted!("answer-past-the-seal");
        if !questions.iter().all(|&(_, snapshot)| is_sealed(snapshot)) {
            // Only a successor can have issued it, if anybody has.
            self.leadership.confirm().await?;
        }
        let committed = |ticket| self.applied.outcome(ticket);
        let mut answers = Vec::with_capacity(questions.len());
        let answered = self.tail_shrank.wait_for(|| {
            for &(ticket, snapshot) in &questions[answers.len()..] {
                answers.push(match is_sealed(snapshot) {
                    true => Some(self.tail.borrow().answer(&committed, ticket, snapshot)?),
                    false => None,
                });
            }
            Some(Ok(()))
        });
        or(self.deposed(), answered).await?;
        let position = self.leadership.applied();
        Ok(Answers { answers, position })
    }

    pub async fn latest_draw(
        &self,
        LatestDraw(sequence, news): LatestDraw,
    ) -> Result<Option<Draw>, Deposed> {
        let is_sound = |it: &Draw| it.row.len() + sequence.as_bytes().len() <= MAX_DRAW_BYTES;
        let news = news
            .filter(is_sound)
            .map(|it| Command::Draw(sequence.clone(), it));
        let command = codec::encode(&news.unwrap_or(Command::Receipt(0)));
        self.leadership.propose(command).await?;
        Ok(self.applied.draws().of(&sequence))
    }

    pub async fn draws_of_sequence(
        &self,
        counter: &base::Key,
    ) -> Result<Vec<(base::Key, Draw)>, Deposed> {
        (self.leadership.propose(codec::encode(&Command::Receipt(0)))).await?;
        Ok(self.applied.draws().of_sequence(counter))
    }

    pub async fn recorded(self: Rc<Self>) -> Result<Recorded, Deposed> {
        let barrier = self.leadership.append(codec::encode(&Command::Receipt(0)));
        let (oracle, pages) = (barrier.await?, self.applied.pages());
        Ok(Recorded {
            shards: self.applied.positions().all(),
            watermark: pages.watermark(),
            oracle: oracle.max(self.leadership.applied()),
            bytes: pages.stored_bytes(),
            successions: self.applied.successions().all(),
        })
    }

    /// Runs for as long as this is the primary.
    pub async fn delete_forgotten_pages(self: Rc<Self>) {
        let deleting = async {
            loop {
                let end = (self
                    .watermark_rose
                    .wait_for(|| self.applied.next_deletion()))
                .await;
                let command = codec::encode(&Command::DeletePages(end));
                self.leadership.propose(command).await?;
                self.host.sleep(DELETION_PAUSE).await;
            }
        };
        let _deposed = or(self.deposed(), deleting).await;
    }

    /// Polled before any lookup, since a successor's snapshot may be replacing the store.
    async fn deposed(&self) -> Result<(), Deposed> {
        self.leadership.ended().await;
        Err(Deposed)
    }
}

/// How far each proposal's timestamp is above the one before.
fn steps(gaps: &[u32]) -> impl Iterator<Item = u64> {
    let gaps = gaps
        .iter()
        .filter(|_| !base::planted!("leave-no-gap-for-changes"));
    gaps.map(|it| u64::from(*it) + 1)
        .chain(std::iter::repeat(1))
}
