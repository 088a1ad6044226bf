//! `nextval` for templates, which never wait.
//!
//! Their transactions are gathered twice. The first time, each call gets a stand-in and is counted. Then
//! just so many numbers are drawn, and the second time the calls get those. The session itself remembers
//! none of them until the commit.

use std::cell::RefCell;
use std::rc::Rc;

use base::Timestamp;
use catalog::{Oid, Privileges, Sequence};
use smallvec::SmallVec;
use types::{SqlError, Value};

use super::{BlindDraws, Services, unanswered};
use crate::SessionState;

/// The numbers that some templated transactions have used.
#[derive(Clone, Default)]
pub struct Tally {
    pub(super) counts: SmallVec<[(Rc<Sequence>, u64); 2]>,
    /// The sequence of the last.
    last: Option<Oid>,
    has_stand_ins: bool,
    /// Whether any has been used since the locks were last backdated.
    has_grown: bool,
}

impl Tally {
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
        (self.last, self.has_grown) = (Some(sequence.oid), true);
        match self.counts.iter_mut().find(|it| it.0.oid == sequence.oid) {
            Some((_, count)) => std::mem::replace(count, *count + 1),
            None => {
                self.counts.push((sequence.clone(), 1));
                0
            }
        }
    }

    /// Leaves the session as if it had made these calls itself.
    pub fn charge_to(&self, session_state: &SessionState) {
        assert!(!self.has_stand_ins, "a stand-in is never used");
        for (sequence, count) in &self.counts {
            let used = session_state
                .blind_draws
                .borrow_mut()
                .take(sequence, *count);
            let current = used.and_then(Iterator::last).expect("they were drawn");
            let sequences = &mut *session_state.sequences.borrow_mut();
            Rc::make_mut(sequences).note(sequence.oid, current, self.last);
        }
    }
}

impl Services<'_> {
    pub(super) fn next_value_of_a_template(&self, operands: &[Value]) -> Result<Value, SqlError> {
        let is_plain = |it: &&Rc<Sequence>| it.cache == 1 && self.catalog.gate(it.oid).is_none();
        let sequence = self
            .sequence(operands)?
            .filter(is_plain)
            .ok_or_else(unanswered)?;
        // An identity column's call has a second operand, and needs no privilege.
        if operands.len() == 1 {
            self.require(Privileges::USAGE | Privileges::UPDATE, sequence.oid)?;
        }
        let draws = &mut *self.session_state.blind_draws.borrow_mut();
        let unused = draws.unused(sequence);
        let tally = draws.tally.as_mut().ok_or_else(unanswered)?;
        let earlier = tally.count(sequence);
        let number = unused.and_then(|mut run| {
            run.split_off(earlier);
            run.next()
        });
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
