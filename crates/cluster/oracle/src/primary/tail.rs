//! The rules by which a primary decides, over the committed records and those that it has only appended.

use base::{HashMap, Timestamp};

use crate::format::{PageNumber, Record};
use crate::pages::PageRecords;
use crate::protocol::{Commit, Proposal};
use crate::{Answer, CatalogEpoch, Outcome, Reads, Stamp, Ticket, Verdict};

/// Looks a ticket up among the committed records.
pub type Committed<'a> = &'a dyn Fn(Ticket) -> Option<Outcome>;

/// What this primary has appended to the log, and has not yet seen committed.
pub struct Tail {
    /// A page stays until all of its records are committed, so look among the committed ones first.
    pages: HashMap<PageNumber, TailPage>,
    watermark: Ticket,
    /// What was promised under an earlier ticket may have been lost since, with two of a shard's disks.
    void_below: Ticket,
}

#[derive(Default)]
struct TailPage {
    records: PageRecords,
    uncommitted: usize,
}

/// One step of the primary, in which nothing else is stamped or appended.
pub struct Step<'a> {
    pub tail: &'a mut Tail,
    pub committed: Committed<'a>,
    pub catalog: CatalogEpoch,
    /// In the order in which they must be logged.
    pub appended: Vec<(Ticket, Record)>,
}

impl Tail {
    pub fn new(void_below: Ticket) -> Self {
        Self {
            pages: HashMap::default(),
            watermark: Ticket::default(),
            void_below,
        }
    }

    /// Returns whether more tickets are void than before.
    pub fn void(&mut self, below: Ticket) -> bool {
        let is_higher = below > self.void_below;
        self.void_below = self.void_below.max(below);
        is_higher
    }

    /// Returns whether the watermark rose.
    pub fn forget(&mut self, watermark: Ticket) -> bool {
        let is_higher = watermark > self.watermark;
        self.watermark = self.watermark.max(watermark);
        is_higher
    }

    pub fn note_committed(&mut self, records: &[(Ticket, Record)]) {
        let page_of = |it: &(Ticket, Record)| PageNumber::locate(it.0).0;
        for run in records.chunk_by(|one, next| page_of(one) == page_of(next)) {
            let page = self
                .pages
                .get_mut(&page_of(&run[0]))
                .expect("it was appended");
            page.uncommitted -= run.len();
            if page.uncommitted == 0 {
                self.pages.remove(&page_of(&run[0]));
            }
        }
    }

    fn outcome(&self, ticket: Ticket) -> Option<Outcome> {
        let (number, place) = PageNumber::locate(ticket);
        Some(self.pages.get(&number)?.records.get(place)?.outcome())
    }

    /// Answers a reader whose snapshot is no later than this primary's last timestamp, so that every
    /// commit at or below it is already in the log. `None` while such a commit could yet be lost.
    pub fn answer(
        &self,
        committed: Committed,
        ticket: Ticket,
        snapshot: Timestamp,
    ) -> Option<Answer> {
        match committed(ticket) {
            Some(Outcome::Forgotten) if base::planted!("forgotten-is-undecided") => {}
            Some(outcome) => return Some(outcome.into()),
            None => {}
        }
        match self.outcome(ticket) {
            Some(outcome) if base::planted!("answer-from-the-oracles-tail") => Some(outcome.into()),
            Some(Outcome::Committed(timestamp))
                if timestamp <= snapshot && !base::planted!("seal-past-the-oracles-tail") =>
            {
                None
            }
            _ => Some(Answer::NotBySnapshot),
        }
    }
}

impl Step<'_> {
    /// `timestamp` is above all that were issued before, and nobody else has it.
    /// `admit_rows` is called only if nothing else stands in the way of a commit.
    pub fn decide(
        &mut self,
        proposal: &Proposal,
        timestamp: Timestamp,
        admit_rows: impl FnOnce() -> bool,
    ) -> Verdict {
        match self.outcome(proposal.ticket) {
            Some(Outcome::Forgotten) if base::planted!("commit-a-forgotten-ticket") => {}
            Some(_) if base::planted!("last-decision-wins") => {}
            Some(first) => return Verdict::Decided(first),
            None => {}
        }
        let record = match &proposal.commit {
            Some(commit) => match self.judge(proposal.ticket, commit, timestamp, admit_rows) {
                Ok(record) => record,
                Err(refusal) => return refusal,
            },
            None => Record::ABORT,
        };
        self.append(proposal.ticket, record);
        Verdict::Decided(record.outcome())
    }

    /// The record that `ticket` is to get. A commit's other effects happen here.
    fn judge(
        &mut self,
        ticket: Ticket,
        commit: &Commit,
        timestamp: Timestamp,
        admit_rows: impl FnOnce() -> bool,
    ) -> Result<Record, Verdict> {
        if timestamp.0 <= ticket.0.0.saturating_add(commit.clearance)
            && !base::planted!("commit-below-a-later-version")
        {
            return Ok(Record::ABORT);
        }
        let conflicts = commit.conflicts.as_deref();
        let mut proxies = conflicts.iter().flat_map(|it| &it.proxies);
        let is_void = |it: &Ticket| *it < self.tail.void_below;
        if (is_void(&ticket) || proxies.clone().any(is_void))
            && !base::planted!("commit-a-void-ticket")
        {
            tracing::debug!(?ticket, "a void ticket is aborted");
            return Ok(Record::ABORT);
        }
        if proxies.any(|it| self.outcome(*it).is_some()) && !base::planted!("outlive-a-proxy") {
            return Ok(Record::ABORT);
        }
        if let Some(reads) = conflicts.and_then(|it| it.reads.as_ref()) {
            if self.has_rival_won(reads) {
                return Ok(Record::INVALIDATED);
            }
            if timestamp > reads.deadline && !base::planted!("ignore-the-deadline") {
                return Err(Verdict::PastDeadline);
            }
        }
        if commit.planned.is_some_and(|it| it != self.catalog)
            && !base::planted!("ignore-the-epoch")
        {
            return Err(Verdict::OtherEpoch(Stamp::new(timestamp, self.catalog)));
        }
        if !admit_rows() {
            base::rare!("oracle: a commit's rows are declined");
            return Err(Verdict::Declined);
        }
        for &watcher in conflicts.iter().flat_map(|it| &it.watchers) {
            if watcher != ticket
                && self.outcome(watcher).is_none()
                && !base::planted!("ignore-watchers")
            {
                self.append(watcher, Record::INVALIDATED);
            }
        }
        if commit.changes_catalog && !base::planted!("schema-change-keeps-epoch") {
            self.catalog.0 += 1;
        }
        Ok(Record::commit(timestamp))
    }

    fn has_rival_won(&self, reads: &Reads) -> bool {
        let has_won = |rival: &Ticket| match self.outcome(*rival) {
            Some(Outcome::Committed(timestamp)) => timestamp > reads.snapshot,
            Some(Outcome::Forgotten) => true,
            Some(Outcome::Aborted | Outcome::Invalidated) | None => false,
        };
        reads.rivals.iter().any(has_won) && !base::planted!("ignore-rivals")
    }

    /// What stands once all that has been appended commits.
    fn outcome(&self, ticket: Ticket) -> Option<Outcome> {
        let appended = || self.tail.outcome(ticket);
        let forgotten = (ticket < self.tail.watermark).then_some(Outcome::Forgotten);
        (self.committed)(ticket).or_else(appended).or(forgotten)
    }

    fn append(&mut self, ticket: Ticket, record: Record) {
        let (number, place) = PageNumber::locate(ticket);
        let page = self.tail.pages.entry(number).or_default();
        page.records.insert(place, record);
        page.uncommitted += 1;
        self.appended.push((ticket, record));
    }
}
