//! Draws the numbers of transactions that follow templates, and keeps them or gives them back.

use std::rc::Rc;
use std::time::Duration;

use catalog::Oid;
use coordinator::{
    AddedRows, Additions, CatalogEpoch, MAX_REFUSALS_OUTSIDE_WAVES, Timeouts, WriteSet,
    WriteSetCommit, WriteSetError,
};

use super::{Pipeline, Templated};
use crate::execute::{Tally, Unexpected};
use crate::forecast::{Forecast, Usage};
use crate::session::speculation::{MAX_BACKDATING_RETRIES, make_ready_to_draw_again};
use crate::track_record::TrackRecord;
use crate::{Failure, Prepared, Session};

/// How often one may draw again that has failed in a wave. Run in the ordinary way, it would hold the
/// crowded row for as long as a whole wave does.
const MAX_REDRAWS_IN_WAVES: u32 = 5;
/// About how long after a wave's commits a lock can be backdated on its rows again, within a region. A client that
/// did not wait so long would be refused for its own last wave, and so need one for each transaction.
const WAKE_OF_A_WAVE: Duration = Duration::from_millis(30);

/// The statement that has used a pipeline's first number.
pub(super) struct FirstDraw {
    track_record: Rc<TrackRecord>,
    /// How many rounds of changes had been gathered before it.
    rounds_before: usize,
}

/// Numbers that must be [drawn](Session::draw_for) before gathering can go on, or begin again.
pub struct WantedNumbers {
    tally: Tally,
    epoch: CatalogEpoch,
    added_rows: AddedRows,
    is_batch: bool,
    /// That of the statement whose forecast this is, if it is one.
    forecaster: Option<Rc<TrackRecord>>,
}

impl WantedNumbers {
    /// For numbers that were drawn, and turned out not to be those that their transaction needed.
    pub fn note_miss(&self) {
        (self.forecaster.iter()).for_each(|it| it.template_forecast.note_miss());
    }
}

/// How a pipeline stood before a statement was added to it.
pub(super) struct Earlier {
    had_numbers: bool,
    lacked_numbers: bool,
    rounds: usize,
}

impl Earlier {
    pub fn of(tally: &Tally, write_set: &WriteSet) -> Self {
        Self {
            had_numbers: !tally.is_empty(),
            lacked_numbers: tally.has_stand_ins(),
            rounds: write_set.rounds(),
        }
    }

    /// Sets `first_draw` if the statement with `track_record` has used the first number.
    pub fn note_first_draw(
        &self,
        tally: &Tally,
        track_record: &Rc<TrackRecord>,
        first_draw: &mut Option<FirstDraw>,
    ) {
        if !self.had_numbers && !tally.is_empty() {
            *first_draw = Some(FirstDraw {
                track_record: track_record.clone(),
                rounds_before: self.rounds,
            });
        }
    }

    /// Fails if the statement is the first to need a draw, and transactions that begin as this one does mostly waste theirs.
    pub fn check_worth_drawing(
        &self,
        tally: &Tally,
        write_set: &WriteSet,
        first: &TrackRecord,
    ) -> Result<(), Unexpected> {
        let is_first_draw = tally.has_stand_ins() && !self.lacked_numbers;
        let is_worth_a_try = || write_set.may_join_a_wave() || first.forecast.is_worth_a_try();
        Unexpected::unless(!is_first_draw || is_worth_a_try())
    }
}

impl Pipeline {
    /// Whether it must be gathered again, once its numbers have been [drawn](Session::draw_for).
    pub fn lacks_numbers(&self) -> bool {
        self.tally.has_stand_ins()
    }

    /// Whether it has been gathered with numbers that were drawn for it, and lacks none.
    pub fn has_its_numbers(&self) -> bool {
        !self.tally.is_empty() && !self.lacks_numbers()
    }

    pub fn into_wanted_numbers(self) -> WantedNumbers {
        let write_set = self.batch.into_write_set();
        WantedNumbers {
            tally: self.tally,
            epoch: write_set.catalog_epoch(),
            added_rows: write_set.added_rows(),
            is_batch: write_set.is_batch(),
            forecaster: None,
        }
    }
}

impl Session {
    /// The numbers that a lone `txn` is forecast to use, if `next` is its next statement and will use the first.
    pub fn forecast_numbers(&self, txn: &Templated, next: &Prepared) -> Option<WantedNumbers> {
        if self.redraws > 0 || !txn.tally.is_empty() {
            return None;
        }
        let counts = (next.track_record.template_forecast).counts_for(self.drawer());
        if counts.is_empty() {
            return None;
        }
        let (added_rows, first) = match &txn.gathered {
            Some((write_set, first)) => (write_set.rows_added_so_far(), first),
            None => (AddedRows::new(), &next.track_record),
        };
        if added_rows.is_empty() && first.forecast.is_resting() || !first.is_trusted() {
            return None;
        }
        let plan = self.plan_for_fast_path(next, txn.epoch)?;
        Some(WantedNumbers {
            tally: Tally::forecast(&counts, &plan.plan_context.catalog)?,
            epoch: txn.epoch,
            added_rows,
            is_batch: false,
            forecaster: Some(next.track_record.clone()),
        })
    }

    /// Its database and its role.
    fn drawer(&self) -> (Oid, Oid) {
        let state = &self.session_state;
        (state.database_oid, state.variables.actor().current)
    }

    /// Has the next transactions like this lone one draw as it did, unless they would not know their added rows by then.
    fn note_usage(&self, first: &FirstDraw, tally: &Tally, write_set: &WriteSet) {
        let forecast = &first.track_record.template_forecast;
        match write_set.adds_only_within(first.rounds_before) {
            true => forecast.note(Usage {
                drawer: self.drawer(),
                counts: tally.counts(),
            }),
            false => forecast.note_miss(),
        }
    }

    pub async fn draw_for(&self, wanted: &mut WantedNumbers) -> Result<(), Failure> {
        let state = &self.session_state;
        if !state.blind_draws.borrow().is_empty() {
            self.give_back_numbers().await;
        }
        let additions = match self.may_wait_for_waves() {
            true => Additions {
                rows: std::mem::take(&mut wanted.added_rows),
                is_batch: wanted.is_batch,
                refusals: self.redraws,
            },
            false => Additions::default(),
        };
        let coordinator = self.engine.coordinator();
        (state.draw_for((&wanted.tally, wanted.epoch), additions, coordinator)).await
    }

    /// Whether the epoch has changed since the numbers were found to be wanted.
    pub fn is_outdated(&self, wanted: &WantedNumbers) -> bool {
        wanted.epoch != self.engine.coordinator().likely_catalog()
    }

    /// Whether `pipeline` may commit with the numbers that were drawn for `wanted`. Its commit must confirm the
    /// definitions under which it drew.
    pub fn has_numbers_for(&self, pipeline: &Pipeline, wanted: &WantedNumbers) -> bool {
        let (epoch, draws) = (
            pipeline.catalog_epoch(),
            self.session_state.blind_draws.borrow(),
        );
        !pipeline.lacks_numbers()
            && (epoch == wanted.epoch
                || draws.suit(&pipeline.tally, epoch)
                || base::planted!("gather-again-in-another-epoch"))
    }

    /// To wait for a wave is to wait for a lock.
    fn may_wait_for_waves(&self) -> bool {
        self.session_state.variables.timeouts().lock.is_none()
    }

    /// Gives back the numbers of a pipeline that has left no trace.
    pub async fn give_back_numbers(&self) {
        let draws = self.session_state.blind_draws.take();
        draws
            .keep_none(self.engine.host(), self.engine.coordinator())
            .await;
    }

    /// Keeps a pipeline's numbers or gives them back. Returns whether it should draw again.
    async fn settle_numbers(
        &mut self,
        forecast: &Rc<Forecast>,
        error: Option<&WriteSetError>,
        (is_batch, may_join_a_wave): (bool, bool),
    ) -> bool {
        let (engine, state) = (&self.engine, &self.session_state);
        let redraws = std::mem::take(&mut self.redraws);
        state.blind_draws.borrow_mut().answer_to(forecast);
        state.blind_draws.borrow_mut().note_outcome(error);
        let rank = state.blind_draws.borrow().rank();
        let is_alone = rank.is_some_and(|it| it.is_alone);
        let follows_its_own_wave = std::mem::replace(&mut self.was_alone_in_a_wave, is_alone);
        let goes_to_a_wave = may_join_a_wave
            && self.may_wait_for_waves()
            && (redraws + 1 >= MAX_REFUSALS_OUTSIDE_WAVES || rank.is_some());
        let max_redraws = match &*state.blind_draws.borrow() {
            draws if draws.rank().is_some() => MAX_REDRAWS_IN_WAVES,
            draws if draws.is_bleak() && !may_join_a_wave => 0,
            _ => MAX_BACKDATING_RETRIES,
        };
        match error {
            None | Some(WriteSetError::OutcomeUnknown(_)) => {
                state
                    .blind_draws
                    .take()
                    .keep_used(engine.host(), engine.coordinator())
                    .await;
            }
            Some(_) if is_batch => self.give_back_numbers().await,
            // It need not pause, since the wave's proxy will wait for its rival.
            Some(WriteSetError::Overtaken) if redraws < max_redraws && goes_to_a_wave => {
                self.give_back_numbers().await;
                self.redraws = redraws + 1;
            }
            Some(WriteSetError::Overtaken) if redraws < max_redraws => {
                if follows_its_own_wave && !base::planted!("stay-in-waves-alone") {
                    let crossings = 2 * engine.coordinator().crossing_time();
                    engine.host().sleep(WAKE_OF_A_WAVE + crossings).await;
                }
                let is_ready = Box::pin(make_ready_to_draw_again(engine, state)).await;
                self.redraws = if is_ready || may_join_a_wave {
                    redraws + 1
                } else {
                    0
                };
            }
            // The plain path gives them back.
            Some(_) => {}
        }
        self.redraws > 0
    }

    /// Commits `write_set`, and settles its numbers. `None` if it has left no trace, and is to draw again.
    pub(super) async fn commit_with_numbers(
        &mut self,
        (mut write_set, timeouts): (WriteSet, Timeouts),
        (tally, first_draw): (&Tally, Option<&FirstDraw>),
        forecast: &Rc<Forecast>,
    ) -> Option<Result<WriteSetCommit, WriteSetError>> {
        assert!(!tally.has_stand_ins(), "its numbers have been drawn");
        write_set.set_rank(self.session_state.blind_draws.borrow().rank());
        let kind = (write_set.is_batch(), write_set.may_join_a_wave());
        if let Some(first) = first_draw.filter(|_| !write_set.is_batch()) {
            self.note_usage(first, tally, &write_set);
        }
        let (coordinator, epoch) = (self.engine.coordinator(), write_set.catalog_epoch());
        let outcome = coordinator.commit_write_set(write_set, timeouts).await;
        if matches!(outcome, Ok(_) | Err(WriteSetError::OutcomeUnknown(_))) {
            tally.charge_to(&self.session_state, epoch);
        }
        let has_drawn = !self.session_state.blind_draws.borrow().is_empty();
        let draws_again = has_drawn
            && Box::pin(self.settle_numbers(forecast, outcome.as_ref().err(), kind)).await;
        (!draws_again).then_some(outcome)
    }
}
