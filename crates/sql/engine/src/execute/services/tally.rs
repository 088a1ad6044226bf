//! `nextval` for templates, which never wait.
//!
//! A call gets a number that its session has cached, or that has been drawn for its transaction. If
//! there is none it gets a stand-in, and is only counted. Then just so many numbers are drawn, and the
//! transaction is gathered again. Most transactions are spared that, since their numbers are
//! [forecast](Tally::forecast), and drawn just before the first call.
//!
//! The session itself remembers no number, and gives up none that it has cached, until the commit.

use std::cell::RefCell;
use std::rc::Rc;

use base::Timestamp;
use catalog::{Catalog, Oid, Privileges, Sequence};
use coordinator::CatalogEpoch;
use smallvec::SmallVec;
use types::sequence::Run;
use types::{SqlError, Value};

use super::{BlindDraws, Services, unanswered};
use crate::SessionState;
use crate::forecast::Counts;

/// The numbers that some templated transactions have used.
#[derive(Clone, Default)]
pub struct Tally {
    counts: SmallVec<[(Rc<Sequence>, u64); 2]>,
    /// The sequence of the last.
    last: Option<Oid>,
    has_stand_ins: bool,
    /// Whether any [ordered](is_ordered) one has been used since the locks were last backdated.
    has_grown: bool,
}

/// Whether a sequence's numbers have one order among all sessions, and so must follow their locks.
pub(super) fn is_ordered(sequence: &Sequence) -> bool {
    sequence.cache == 1
}

impl Tally {
    /// That of a transaction which is expected to use `counts`. `None` if templates cannot draw those now.
    pub fn forecast(counts: &Counts, catalog: &Catalog) -> Option<Self> {
        let counts = counts.iter().map(|&(oid, count)| {
            let sequence = catalog
                .sequence(oid)
                .filter(|_| catalog.gate(oid).is_none());
            Some((sequence?.clone(), count))
        });
        Some(Self {
            counts: counts.collect::<Option<_>>()?,
            ..Self::default()
        })
        .filter(Self::has_ordered_numbers)
    }

    pub fn counts(&self) -> Counts {
        (self.counts.iter().map(|(it, count)| (it.oid, *count))).collect()
    }

    pub(super) fn sequences(&self) -> impl Iterator<Item = &Rc<Sequence>> {
        self.counts.iter().map(|it| &it.0)
    }

    pub fn has_ordered_numbers(&self) -> bool {
        self.counts.iter().any(|it| is_ordered(&it.0))
    }

    /// How many numbers must be drawn from each sequence, beyond those that the session has cached.
    pub(super) fn shortfall(
        &self,
        session_state: &SessionState,
        epoch: CatalogEpoch,
    ) -> SmallVec<[(&Rc<Sequence>, u64); 2]> {
        let sequences = session_state.sequences.borrow();
        let wants = self.counts.iter().map(|(sequence, count)| {
            let cached = sequences.cached(sequence, epoch).map_or(0, Run::count_left);
            (
                sequence,
                in_whole_caches(sequence, count.saturating_sub(cached)),
            )
        });
        wants.filter(|it| it.1 > 0).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn has_stand_ins(&self) -> bool {
        self.has_stand_ins
    }

    /// Has it count the calls that `work` makes, even if that unwinds.
    pub fn lend<T>(&mut self, draws: &RefCell<BlindDraws>, work: impl FnOnce() -> T) -> T {
        struct Loan<'a>(&'a mut Tally, &'a RefCell<BlindDraws>);
        impl Drop for Loan<'_> {
            fn drop(&mut self) {
                *self.0 = self.1.borrow_mut().tally.take().unwrap_or_default();
            }
        }
        draws.borrow_mut().tally = Some(std::mem::take(self));
        let _loan = Loan(self, draws);
        work()
    }

    /// Counts a call, and returns how many of that sequence came before it.
    fn count(&mut self, sequence: &Rc<Sequence>) -> u64 {
        self.last = Some(sequence.oid);
        self.has_grown |= is_ordered(sequence);
        match self.counts.iter_mut().find(|it| it.0.oid == sequence.oid) {
            Some((_, count)) => std::mem::replace(count, *count + 1),
            None => {
                self.counts.push((sequence.clone(), 1));
                0
            }
        }
    }

    /// Leaves the session as if it had made these calls itself, in `epoch`.
    pub fn charge_to(&self, session_state: &SessionState, epoch: CatalogEpoch) {
        assert!(!self.has_stand_ins, "a stand-in is never used");
        for (sequence, count) in &self.counts {
            let sequences = &mut *session_state.sequences.borrow_mut();
            let cached = sequences.cached(sequence, epoch);
            let (mut run, used) = match cached {
                Some(run) if run.count_left() >= *count => (run, *count),
                _ => {
                    let lacking = count - cached.map_or(0, Run::count_left);
                    let draws = &mut *session_state.blind_draws.borrow_mut();
                    let drawn = draws.take(sequence, in_whole_caches(sequence, lacking));
                    (drawn.expect("they were drawn"), lacking)
                }
            };
            let current = run.number_after(used - 1).expect("it has so many");
            run.split_off(used);
            let sequences = Rc::make_mut(sequences);
            sequences.note(sequence.oid, current, self.last);
            if !base::planted!("use-a-cached-number-twice") || cached.is_none() {
                sequences.cache(sequence, epoch, run);
            }
        }
    }
}

/// As in PostgreSQL, a session takes a sequence's numbers `CACHE` at a time.
fn in_whole_caches(sequence: &Sequence, count: u64) -> u64 {
    count.next_multiple_of(sequence.cache.unsigned_abs())
}

impl Services<'_> {
    pub(super) fn next_value_of_a_template(&self, operands: &[Value]) -> Result<Value, SqlError> {
        let sequence = self
            .sequence(operands)?
            .filter(|it| self.catalog.gate(it.oid).is_none())
            .ok_or_else(unanswered)?;
        // An identity column's call has a second operand, and needs no privilege.
        if operands.len() == 1 {
            self.require(Privileges::USAGE | Privileges::UPDATE, sequence.oid)?;
        }
        let draws = &mut *self.session_state.blind_draws.borrow_mut();
        let unused = draws.unused(sequence);
        let tally = draws.tally.as_mut().ok_or_else(unanswered)?;
        let earlier = tally.count(sequence);
        let epoch = self.executor.coordinator.likely_catalog();
        let cached = self
            .session_state
            .sequences
            .borrow()
            .cached(sequence, epoch);
        let number = match earlier.checked_sub(cached.map_or(0, Run::count_left)) {
            None => cached.and_then(|it| it.number_after(earlier)),
            Some(beyond) => unused.and_then(|it| it.number_after(beyond)),
        };
        tally.has_stand_ins |= number.is_none();
        let stand_in = || {
            let (position, _) = sequence
                .progression()
                .look_ahead(sequence.origin, earlier + 1);
            let [number, _] = position.values();
            number
        };
        Ok(number.map_or_else(stand_in, Value::from))
    }

    /// To when a template must backdate its locks, if it has used a number since it last asked.
    pub fn take_date_of_draws(&self) -> Option<Timestamp> {
        let draws = &mut *self.session_state.blind_draws.borrow_mut();
        std::mem::take(&mut draws.tally.as_mut()?.has_grown)
            .then(|| draws.since().unwrap_or_default())
    }
}
