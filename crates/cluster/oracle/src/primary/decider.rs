//! The primary's part in commits: it logs decisions, answers readers, and deletes forgotten pages.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{Generation, GroupId, Host, Signal, Timestamp, codec};
use futures_lite::future::or;
use multiraft::{Appended, Deposed, Leadership, LeadershipClaim, Position};

use super::Issuer;
use super::carrier::{Carrier, Loading};
use super::tail::{Step, Tail};
use crate::carried::MAX_PART_OVERHEAD_BYTES;
use crate::draws::{Draw, MAX_DRAW_BYTES};
use crate::format::{Command, MAX_ITEM_BYTES, Record};
use crate::machine::Applied;
use crate::protocol::{
    Answers, Ask, CarriedPage, Decide, DecideCarrying, DecideSpaced, Decided, LatestDraw, Progress,
    Proposal, ReadCarried, Share,
};
use crate::receipts::Receipts;
use crate::{Recorded, Stamp, Tenure, Ticket, Verdict};

/// The rest between two deletions of pages.
const DELETION_PAUSE: Duration = Duration::from_millis(50);

pub struct Decider {
    host: Host,
    leadership: Leadership,
    issuer: Rc<Issuer>,
    applied: Rc<Applied>,
    receipts: Rc<Receipts>,
    tail: RefCell<Tail>,
    carrier: RefCell<Carrier>,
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
        let (tenures, is_filling) = (
            applied.held().tenures().clone(),
            applied.disks.is_any_filling(),
        );
        let carrier = Carrier::new(tenures, applied.settings(), host.now(), is_filling);
        Self {
            carrier: carrier.into(),
            tail: Tail::new(applied.void_below()).into(),
            host: host.clone(),
            leadership,
            issuer,
            applied,
            receipts,
            tail_shrank: Signal::default(),
            watermark_rose: Signal::default(),
        }
    }

    /// The reply names an entry that was appended after the request came. Once that is committed, so
    /// is every record that the reply speaks of, and this primary had no successor when it was asked.
    pub async fn decide(
        self: Rc<Self>,
        request: DecideCarrying,
        claim: impl FnOnce() -> Option<LeadershipClaim>,
    ) -> Result<(Decided, Share), Deposed> {
        let DecideCarrying {
            spaced: DecideSpaced { decide, gaps },
            cargo,
            logged,
        } = request;
        let Decide {
            mut proposals,
            positions,
            watermark,
            spares,
            receipt,
            seen: _,
        } = decide;
        // No client sends such rows. To commit without them would lose them.
        let cargo = match cargo.is_sound(self.host.limits()) {
            true => cargo,
            false => {
                proposals.clear();
                Default::default()
            }
        };
        let changes_catalog =
            |it: &&Proposal| it.commit.as_ref().is_some_and(|it| it.changes_catalog);
        let epochs = proposals.iter().filter(changes_catalog).count() as u64;
        if epochs > 0 {
            self.issuer.log_epochs(epochs).await?;
        }
        let count = steps(&gaps).take(proposals.len()).sum::<u64>();
        let first = self.issuer.issue(count + u64::from(spares)).await?;

        // Nothing may be awaited between taking the timestamps and appending their records.
        let mut loading = Loading::new(&cargo);
        let (verdicts, records) = self.stamp(&proposals, &gaps, first, &mut loading);
        let spares = Stamp::new(Timestamp(first.0 + count), self.issuer.catalog());
        let spares = self.applied.grant(spares);
        self.log(positions, &records, &loading, watermark.min(Ticket(first)));
        self.log_reports(logged);
        let entry = self
            .leadership
            .submit(codec::encode(&Command::Receipt(receipt)));
        let has_watermark = watermark > Ticket::default();
        (self.host).spawn(self.clone().await_commit(
            entry.clone(),
            receipt,
            records,
            loading.admitted_bytes,
            has_watermark,
        ));

        let committed = async { Ok((entry.clone().committed().await?, None)) };
        let synced = async { Ok((entry.clone().synced().await, Some(claim().ok_or(Deposed)?))) };
        let (position, claim) = or(committed, synced).await?;
        let decided = Decided {
            verdicts,
            spares,
            position,
            claim,
        };
        let held_bytes = self.applied.held().bytes();
        Ok((decided, self.carrier.borrow().budget.share(held_bytes)))
    }

    async fn await_commit(
        self: Rc<Self>,
        entry: Appended,
        receipt: u64,
        records: Vec<(Ticket, Record)>,
        carried_bytes: u64,
        has_watermark: bool,
    ) {
        let appended = self.host.now();
        let Ok(position) = entry.committed().await else {
            return;
        };
        self.receipts.answer(receipt, Progress::Committed(position));
        self.tail.borrow_mut().note_committed(&records);
        (self.carrier.borrow_mut().budget)
            .note_committed(carried_bytes, self.host.now() - appended);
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
        loading: &mut Loading,
    ) -> (Vec<Verdict>, Vec<(Ticket, Record)>) {
        let (carrier, held_bytes) = (&mut *self.carrier.borrow_mut(), self.applied.held().bytes());
        let is_disk_filling = || self.applied.disks.is_any_filling();
        (carrier.budget).note_decisions(proposals.len(), self.host.now(), is_disk_filling);
        let statistics = &mut *self.applied.statistics();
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
        let stamped = proposals.iter().zip(timestamps).enumerate();
        let verdicts = stamped.map(|(place, (proposal, timestamp))| {
            let (offer, mut is_admitted) = (loading.offer_of(place), false);
            let verdict = step.decide(proposal, timestamp, || {
                is_admitted = carrier.admit(offer, held_bytes, statistics);
                is_admitted
            });
            if is_admitted {
                loading.accept(offer, step.appended.len() - 1);
            }
            verdict
        });
        let verdicts = verdicts.collect();
        self.issuer.publish(step.catalog);
        (verdicts, step.appended)
    }

    /// Any prefix of these commands may be all that survives, so a commit follows what it relies on.
    fn log(
        &self,
        mut positions: Vec<(GroupId, Position)>,
        records: &[(Ticket, Record)],
        loading: &Loading,
        watermark: Ticket,
    ) {
        let propose = |command| drop(self.leadership.propose(codec::encode(&command)));
        let most = (self.host.limits().piece_bytes / MAX_ITEM_BYTES).max(1);
        positions.retain(|&(shard, position)| self.applied.positions().is_news(shard, position));
        (positions.chunks(most)).for_each(|it| propose(Command::Report(it.to_vec())));
        for (first, records) in (0..).step_by(most).zip(records.chunks(most)) {
            drop(self.leadership.propose(loading.command(first, records)));
        }
        if self.tail.borrow_mut().forget(watermark) {
            propose(Command::Forget(watermark));
        }
    }

    /// A report that would drop no rows is not logged, so an idle shard's position does not rise.
    fn log_reports(&self, mut logged: Vec<(Tenure, Timestamp)>) {
        logged.retain(|&(tenure, resolved)| self.applied.held().awaits(tenure.slots, resolved));
        let most = self.host.limits().piece_bytes / MAX_PART_OVERHEAD_BYTES;
        for reports in logged.chunks(most.max(1)) {
            let command = Command::Logged(reports.to_vec());
            drop(self.leadership.propose(codec::encode(&command)));
        }
    }

    /// Answers once an entry that was appended after the request came is committed. Every commit that
    /// an earlier leader's promise will ever have is then among the rows held, or has been logged.
    pub async fn read_carried(
        &self,
        request: ReadCarried,
        generation: Generation,
    ) -> Result<Option<CarriedPage>, Deposed> {
        let ReadCarried {
            slots,
            leader,
            after,
        } = request;
        let tenure = leader.map(|(shard, position)| Tenure {
            shard,
            position,
            slots,
        });
        tenure.inspect(|it| self.carrier.borrow_mut().tenures.take_over(generation, *it));
        let command = tenure.map_or(Command::Receipt(0), |it| Command::TakeOver(generation, it));
        let entry = self.leadership.append(codec::encode(&command));
        let position = match base::planted!("answer-a-takeover-before-it-commits") {
            true => self.leadership.applied(),
            false => entry.await?.max(self.leadership.applied()),
        };
        // A successor's snapshot may have replaced the rows, and this term's tenures be out of date.
        if !self.leadership.is_current() {
            return Err(Deposed);
        }
        let is_current = |it| self.carrier.borrow().tenures.is_current(it);
        if !tenure.is_none_or(is_current) && !base::planted!("answer-a-superseded-takeover") {
            base::rare!("oracle: a takeover has been superseded");
            return Ok(None);
        }
        let page = (self.applied.held()).page(slots, after, self.host.limits().piece_bytes);
        let (commits, has_more) = self.host.or_halt(page);
        Ok(Some(CarriedPage {
            commits,
            has_more,
            position,
        }))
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

    /// Has no more tickets below this one commit, here or under a successor that has a later entry of this term.
    pub fn void_tickets(&self, below: Ticket) {
        // It may come from a history that these oracles have lost, and lie far ahead.
        let below = below.min(Ticket(self.issuer.issued()));
        if self.tail.borrow_mut().void(below) {
            let command = codec::encode(&Command::Void(below));
            drop(self.leadership.propose(command));
        }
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
