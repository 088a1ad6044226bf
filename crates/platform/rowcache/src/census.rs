//! Keeps a filter of all the keys that one group has in one table, if absent keys are often sought.
//!
//! A *survey* fills a new filter by reading the table, a step at a time, while writes add their keys
//! too. Lookups pay for the steps, so a table is never read at a cost far beyond theirs. Once the
//! table has outgrown its filter, another survey makes one twice as large.

use std::sync::Arc;

use base::TableId;

use crate::Bound;
use crate::budget::Budget;
use crate::filter::Filter;

/// How many rows a survey may read for a lookup that the store had to answer,
const ROWS_FOR_A_MISS: usize = 256;
/// and for one that a crowded filter answered.
const ROWS_FOR_A_CROWDED_HIT: usize = 16;
/// A filter with this many times its capacity is of no more use.
const MAX_CROWDING: usize = 3;
/// A census is given up after this many rounds of garbage collection without a lookup.
const MAX_IDLE_ROUNDS: u32 = 60;

#[derive(Default)]
pub struct Census {
    /// It has every key.
    filter: Option<Arc<Filter>>,
    survey: Option<Survey>,
    /// How many the last survey found, and about how many have been added to its filter since.
    keys: usize,
    /// How many rows have been paid for.
    credit: usize,
    idle_rounds: u32,
}

struct Survey {
    filter: Arc<Filter>,
    next: Bound,
    keys: usize,
}

pub enum Step {
    /// Make an empty filter of this capacity.
    Begin(usize),
    /// Add some keys to it, from this one on.
    Read(Arc<Filter>, Bound),
}

impl Census {
    pub fn rules_out(&self, key: &[u8]) -> bool {
        self.filter.as_ref().is_some_and(|it| !it.may_have(key))
    }

    pub fn prefetch(&self, key: &[u8]) {
        self.filter.iter().for_each(|it| it.prefetch(key));
    }

    pub fn note_hit(&mut self) {
        self.idle_rounds = 0;
        self.credit += ROWS_FOR_A_CROWDED_HIT * usize::from(self.wants_a_filter());
    }

    pub fn note_miss(&mut self) {
        self.idle_rounds = 0;
        self.credit += ROWS_FOR_A_MISS * usize::from(self.wants_a_filter());
    }

    /// Says whether it is still worth keeping.
    pub fn note_round(&mut self) -> bool {
        self.idle_rounds += 1;
        self.idle_rounds < MAX_IDLE_ROUNDS
    }

    pub fn add(&mut self, key: &[u8]) {
        if let Some(survey) = &mut self.survey
            && !base::planted!("survey-misses-later-writes")
        {
            // The survey will itself count a key that lies ahead.
            survey.keys += usize::from(survey.filter.add(key) && key < &survey.next[..]);
        }
        self.keys += usize::from(self.filter.as_ref().is_some_and(|it| it.add(key)));
        self.drop_useless_filter();
    }

    fn drop_useless_filter(&mut self) {
        (self.filter).take_if(|it| self.keys > MAX_CROWDING * it.capacity());
    }

    fn wants_a_filter(&self) -> bool {
        self.filter
            .as_ref()
            .is_none_or(|it| self.keys > it.capacity())
    }

    pub fn due_step(&self, budget: &Budget) -> Option<Step> {
        if self.credit < budget.settings.extent_rows {
            return None;
        } else if let Some(Survey { filter, next, .. }) = &self.survey {
            return Some(Step::Read(filter.clone(), next.clone()));
        }
        let wanted = budget.settings.extent_rows.max(2 * self.keys);
        let capacity = wanted.min(Filter::capacity_of(budget.room_for_a_filter()));
        let present = self.filter.as_ref().map_or(0, |it| it.capacity());
        (2 * capacity > self.keys.max(3 * present)).then_some(Step::Begin(capacity))
    }

    pub fn begin_survey(&mut self, table: TableId, filter: Arc<Filter>) {
        let (next, keys) = (Bound::from_slice(&table.0.to_be_bytes()), 0);
        self.survey = Some(Survey { filter, next, keys });
    }

    /// Notes that a step has added so many `keys` to `filter`, and where it stopped unless the table ended.
    /// Returns a filter that is replaced, which may take long to free.
    pub fn end_step(
        &mut self,
        filter: &Arc<Filter>,
        keys: usize,
        next: Option<Bound>,
    ) -> Option<Arc<Filter>> {
        let survey = (self.survey.as_mut()).filter(|it| Arc::ptr_eq(&it.filter, filter))?;
        survey.keys += keys;
        if let Some(next) = next {
            survey.next = next;
            return None;
        }
        base::rare!("rowcache: a survey has read a whole table");
        (self.keys, self.credit) = (survey.keys, 0);
        let replaced = std::mem::replace(&mut self.filter, self.survey.take().map(|it| it.filter));
        self.drop_useless_filter();
        replaced
    }

    pub fn pay_for_step(&mut self, budget: &Budget) {
        if self.survey.is_some() {
            self.credit -= budget.settings.extent_rows;
        }
    }
}
