//! Decides whether a transaction is worth trying blind, by how such tries have gone before.

use std::cell::Cell;
use std::rc::Rc;

use coordinator::Upserts;

use crate::forecast::Forecast;

/// How well the blind transactions that begin with one statement have predicted their answers. A
/// wrong prediction costs a round of the log, so one that is mostly wrong is seldom tried.
#[derive(Default)]
pub struct TrackRecord {
    doubt: Cell<u8>,
    /// How many tries are passed over after the next in which its routine needs a snapshot.
    rest: Cell<u8>,
    /// Rises as its routine runs blind, and falls as that is given up by templates. Those are tried only
    /// while it is positive, so never for an ordinary query.
    credit_for_templates: Cell<i8>,
    /// Each miss tries the other outcome, so that the commoner one is mostly expected.
    upserts: Cell<Upserts>,
    /// Whether the statement's latest plan could take the fast path. `None` until it has been run.
    pub has_blind_plans: Cell<Option<bool>>,
    pub forecast: Rc<Forecast>,
    /// The numbers of the lone transactions that follow templates, and whose first draw is this statement's.
    pub template_forecast: Forecast,
}

impl TrackRecord {
    const DOUBT_OF_A_MISS: u8 = 3;
    const MAX_DOUBT: u8 = 16;
    const MAX_REST: u8 = 127;
    const COST_OF_GIVING_UP: i8 = 8;
    const MAX_CREDIT: i8 = 32;

    pub fn upserts(&self) -> Upserts {
        self.upserts.get()
    }

    /// Whether the next would be worth a try. Asking this does not count as one.
    pub fn is_trusted(&self) -> bool {
        self.doubt.get() <= Self::MAX_DOUBT
    }

    pub fn is_worth_a_try(&self) -> bool {
        let is_trusted = self.is_trusted();
        self.note_try();
        is_trusted
    }

    pub fn note_try(&self) {
        self.doubt.update(|it| it.saturating_sub(1));
    }

    /// Whether a routine can be blind shows only as it runs. One that never can is seldom run twice.
    pub fn note_routine(&self, was_blind: bool) {
        if was_blind {
            self.earn_credit();
            return self.rest.update(|it| it / 2);
        }
        self.doubt.set(Self::MAX_DOUBT + self.rest.get());
        self.rest.update(|it| Self::MAX_REST.min(2 * it + 1));
    }

    /// Whether the statement is worth reading ahead as a call whose statements follow templates.
    pub fn may_call_by_templates(&self) -> bool {
        self.credit_for_templates.get() > 0
    }

    /// Passes on the outcome of such a call.
    pub fn note_templated_call<T, E>(&self, outcome: Result<T, E>) -> Result<T, E> {
        match outcome {
            Ok(_) => self.earn_credit(),
            Err(_) => (self.credit_for_templates).update(|it| it - Self::COST_OF_GIVING_UP),
        }
        outcome
    }

    fn earn_credit(&self) {
        (self.credit_for_templates).update(|it| Self::MAX_CREDIT.min(it + 1));
    }

    pub fn note_miss(&self) {
        let raised = self.doubt.get() + Self::DOUBT_OF_A_MISS;
        self.doubt
            .update(|it| raised.min(2 * Self::MAX_DOUBT).max(it));
        self.upserts.update(|it| match it {
            Upserts::Update => Upserts::Insert,
            Upserts::Insert => Upserts::Update,
        });
    }
}
