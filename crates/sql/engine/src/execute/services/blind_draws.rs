//! The numbers that a blind transaction draws, before it holds any lock.
//!
//! Each time that it uses a number, the locks that it has gathered are *backdated* to before the draw,
//! and its commit fails unless they could have been held from then. Its commit also confirms the
//! sequences' definitions, since it succeeds only in the epoch that was planned for.
//!
//! So it does not matter how early a number is drawn. The first `nextval` draws all that the
//! transaction is [forecast](Forecast) to need, in one round trip. Numbers that turn out to be unneeded are
//! given back, so that a lone client sees the same ones as in PostgreSQL.

use std::rc::Rc;
use std::time::Duration;

use base::{Host, Timestamp};
use catalog::{Oid, Sequence};
use catalog_store::counter;
use coordinator::{
    Additions, CatalogEpoch, Coordinator, Dating, Drawn, Pass, Rank, Receipt, WriteSetError,
};
use futures_util::future::join_all;
use smallvec::{SmallVec, smallvec};
use types::sequence::{Position, Run};

use super::sequence::exhausted;
use super::tally::is_ordered;
use super::{Services, Tally};
use crate::forecast::{Forecast, Usage};
use crate::{Failure, SessionState};

/// No statement waits longer for numbers to be given back. They are then skipped.
const GIVE_BACK_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub struct BlindDraws {
    /// Is lent to it while a statement follows its template.
    pub(super) tally: Option<Tally>,
    stocks: SmallVec<[Stock; 2]>,
    /// A timestamp that was issued before its first draw.
    since: Timestamp,
    /// Present if a template has drawn them all: an epoch that had begun before that.
    epoch: Option<CatalogEpoch>,
    /// Present if a template has drawn them all in a wave.
    rank: Option<Rank>,
    /// Its place among the thread's numbered transactions, which it gives up with its numbers.
    pass: Option<Rc<Pass>>,
    /// That of the first statement that draws, or else of the running one.
    forecast: Option<Rc<Forecast>>,
    /// The database and the role of that statement.
    drawer: Option<(Oid, Oid)>,
}

/// What has been drawn from one sequence.
#[derive(Clone)]
struct Stock {
    sequence: Rc<Sequence>,
    unused: Run,
    used: u64,
    /// Where the sequence would stand, had only those that are used been drawn.
    end_of_used: Option<Position>,
    receipt: Option<Receipt>,
}

impl BlindDraws {
    pub fn is_empty(&self) -> bool {
        self.stocks.is_empty()
    }

    /// For each statement that is about to be run blind.
    pub fn expect(&mut self, forecast: &Rc<Forecast>) {
        if self.is_empty() {
            self.answer_to(forecast);
        }
    }

    /// Has `forecast` told what comes of its numbers.
    pub fn answer_to(&mut self, forecast: &Rc<Forecast>) {
        self.forecast = Some(forecast.clone());
    }

    pub fn rank(&self) -> Option<Rank> {
        self.rank
    }

    /// Lets the next numbered transaction in, once its commit has failed with `error` or has succeeded.
    pub fn note_outcome(&mut self, error: Option<&WriteSetError>) {
        if let Some(pass) = self.pass.take().and_then(Rc::into_inner)
            && matches!(error, None | Some(WriteSetError::Overtaken))
        {
            pass.end(error.is_some());
        }
    }

    pub fn forecast(&self) -> Option<&Forecast> {
        self.forecast.as_deref().filter(|_| !self.is_empty())
    }

    /// Whether it has just the numbers that a draw which was planned in `epoch` would have given `tally`.
    /// They were drawn after that epoch began, and a commit shows that it had not ended.
    pub fn suit(&self, tally: &Tally, epoch: CatalogEpoch) -> bool {
        let is_redefined = |stock: &Stock| {
            (tally.sequences()).any(|it| it.oid == stock.sequence.oid && *it != stock.sequence)
                && !base::planted!("keep-numbers-of-a-redefined-sequence")
        };
        self.epoch == Some(epoch) && !self.stocks.iter().any(is_redefined)
    }

    /// Whether drawing again is unlikely to help.
    pub fn is_bleak(&self) -> bool {
        self.forecast().is_none_or(Forecast::is_bleak)
    }

    pub(super) fn is_worth_backdating(&self) -> bool {
        self.forecast.iter().all(|it| it.is_worth_a_try())
    }

    /// Notes a timestamp that has been issued. The later it is, the fewer rivals can be in the way.
    pub fn note_issued(&mut self, timestamp: Timestamp) {
        if self.is_empty() {
            self.since = self.since.max(timestamp);
        }
    }

    /// From when its locks must count as held, if it has any number whose order means something.
    pub fn since(&self) -> Option<Timestamp> {
        (self.stocks.iter().any(|it| is_ordered(&it.sequence))).then_some(self.since)
    }

    /// For a transaction that may have committed.
    pub async fn keep_used(self, host: &Host, coordinator: &Coordinator) {
        self.forecast().inspect(|it| it.note_success());
        if let (Some(forecast), Some(drawer)) = (self.forecast(), self.drawer) {
            let used = (self.stocks.iter()).filter(|it| it.used > 0 && is_ordered(&it.sequence));
            let counts = used.map(|it| (it.sequence.oid, it.used)).collect();
            forecast.note(Usage { drawer, counts });
        }
        let surplus = |it: &Stock| {
            let receipt = it.receipt.filter(|_| it.unused.count_left() > 0)?;
            let before = it.end_of_used.unwrap_or(receipt.before);
            Some(Receipt { before, ..receipt })
        };
        self.give_back(host, coordinator, surplus).await;
    }

    /// For one that has left no trace, and whose client has been shown none of its numbers.
    pub async fn keep_none(self, host: &Host, coordinator: &Coordinator) {
        self.rank.inspect(|it| coordinator.leave_wave(*it));
        self.give_back(host, coordinator, |it| it.receipt).await;
    }

    async fn give_back(
        &self,
        host: &Host,
        coordinator: &Coordinator,
        receipt: impl Fn(&Stock) -> Option<Receipt>,
    ) {
        let due = self.stocks.iter().filter_map(|stock| {
            let (receipt, counter) = (receipt(stock)?, counter(&stock.sequence));
            Some(async move { coordinator.give_back(&counter, receipt).await })
        });
        let due = Vec::from_iter(due);
        if !due.is_empty() {
            base::rare!("sql: a blind transaction gives numbers back");
            let _or_skipped = Box::pin(host.timeout(GIVE_BACK_TIMEOUT, join_all(due))).await;
        }
    }

    /// Uses at most `wanted` of the numbers that it has of `sequence`, if it has any.
    pub(super) fn take(&mut self, sequence: &Sequence, wanted: u64) -> Option<Run> {
        let stock = self.stock_of(sequence)?;
        let run = Some(stock.unused.split_off(wanted)).filter(|it| it.count_left() > 0)?;
        stock.used = stock.used.saturating_add(run.count_left());
        stock.end_of_used = Some(run.end());
        Some(run)
    }

    fn add(&mut self, sequence: &Rc<Sequence>, unused: Run, receipt: Option<Receipt>) {
        let Some(stock) = self.stock_of(sequence) else {
            return self.stocks.push(Stock {
                sequence: sequence.clone(),
                unused,
                used: 0,
                end_of_used: None,
                receipt,
            });
        };
        assert_eq!(stock.unused.count_left(), 0, "numbers are used in order");
        stock.unused = unused;
        stock.receipt = receipt.map(|later| stock.receipt.map_or(later, |it| it.then(later)));
    }

    pub(super) fn unused(&mut self, sequence: &Sequence) -> Option<Run> {
        self.stock_of(sequence).map(|it| it.unused)
    }

    fn stock_of(&mut self, sequence: &Sequence) -> Option<&mut Stock> {
        (self.stocks.iter_mut()).find(|it| it.sequence.oid == sequence.oid)
    }
}

impl SessionState {
    /// Holds `pg_snapshot_xmin` back until the numbers that it is about to draw have reached their shards.
    /// `snapshot` is its statement's, if that has one.
    pub(super) fn note_draw(&self, snapshot: Option<Timestamp>) {
        let issued = snapshot.max(self.last_commit.get());
        self.activity.note_draw(issued.unwrap_or_default());
    }

    /// Draws the numbers that `tally` has counted in `epoch`, and that the session has not cached.
    pub(crate) async fn draw_for(
        &self,
        (tally, epoch): (&Tally, CatalogEpoch),
        additions: Additions,
        coordinator: &Coordinator,
    ) -> Result<(), Failure> {
        self.note_draw(None);
        let shortfall = tally.shortfall(self, epoch);
        let wants = shortfall.iter().map(|(it, count)| (counter(it), *count));
        let (drawn, pass) = match tally.has_ordered_numbers() {
            true => coordinator.draw_in_turn(wants.collect(), additions).await?,
            false => {
                let drawing = coordinator.draw_each(wants.collect(), Dating::Recent, additions);
                (drawing.await?, None)
            }
        };
        self.blind_draws.replace_with(|earlier| BlindDraws {
            since: earlier.since,
            epoch: drawn.epoch,
            rank: drawn.rank,
            pass: pass.map(Rc::new),
            ..BlindDraws::default()
        });
        self.stock_up(shortfall.iter().map(|it| it.0), &drawn);
        Ok(())
    }

    fn stock_up<'s>(&self, sequences: impl Iterator<Item = &'s Rc<Sequence>>, drawn: &Drawn) {
        let own = &mut *self.blind_draws.borrow_mut();
        own.note_issued(drawn.since.max(self.last_commit.get().unwrap_or_default()));
        for (sequence, share) in sequences.zip(&drawn.shares) {
            (share.run).inspect(|run| own.add(sequence, *run, share.receipt));
        }
    }
}

impl Services<'_> {
    /// At least one and at most `wanted` numbers, for a speculative transaction.
    pub(super) async fn draw_blind(
        &self,
        sequence: &Rc<Sequence>,
        wanted: u64,
    ) -> Result<Run, Failure> {
        if self.catalog.gate(sequence.oid).is_some() {
            return Err(Failure::needs_snapshot());
        }
        let own = &self.session_state.blind_draws;
        loop {
            if let Some(run) = own.borrow_mut().take(sequence, wanted) {
                return Ok(run);
            }
            let wants = self.wants(sequence, wanted);
            let counters = wants.iter().map(|(it, count)| (counter(it), *count));
            let drawing = (self.executor.coordinator).draw_each(
                counters.collect(),
                Dating::Recent,
                Additions::default(),
            );
            let drawn = drawing.await?;
            self.session_state
                .stock_up(wants.iter().map(|it| it.0), &drawn);
            drawn.shares[0].run.ok_or_else(|| exhausted(sequence))?;
        }
    }

    /// What to draw now: that which is wanted, and the first time all else that is forecast.
    fn wants<'s>(
        &'s self,
        sequence: &'s Rc<Sequence>,
        wanted: u64,
    ) -> SmallVec<[(&'s Rc<Sequence>, u64); 2]> {
        let mut wants: SmallVec<_> = smallvec![(sequence, wanted)];
        let own = &mut *self.session_state.blind_draws.borrow_mut();
        let Some(forecast) = own.forecast.as_ref().filter(|_| own.is_empty()) else {
            return wants;
        };
        let drawer = (self.session_state.database_oid, self.current_role());
        own.drawer = Some(drawer);
        let is_plain = |it: &&Rc<Sequence>| is_ordered(it) && self.catalog.gate(it.oid).is_none();
        for (oid, count) in forecast.counts_for(drawer) {
            match self.catalog.sequence(oid).filter(is_plain) {
                Some(_) if oid == sequence.oid => wants[0].1 = wanted.max(count),
                other => wants.extend(other.map(|it| (it, count))),
            }
        }
        wants
    }
}
