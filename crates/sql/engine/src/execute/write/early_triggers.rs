//! Fires AFTER triggers among the actions of foreign keys, where a trigger's name puts it before them.
//!
//! In PostgreSQL a foreign key is a trigger whose name begins with `RI_`, and a row's triggers fire by name.
//! So a trigger named `"Archive"` sees the children that a cascade is about to delete, and can insert the
//! parent that a check is about to look for. This order costs one statement for each parent, so a queue
//! with no such trigger has all of its actions run first, in bulk.

use std::collections::VecDeque;
use std::mem;

use super::cascade::is_chain;
use super::references::Keeping;
use crate::Failure;
use crate::execute::Context;
use crate::execute::firing_list::FiringList;

impl Context<'_> {
    pub(super) fn has_references_to_keep(&self) -> bool {
        let queue = self.run.after_statement.borrow();
        !queue.departures.is_empty() || !queue.doubtful.is_empty()
    }

    pub(super) fn take_early_firings(&self) -> Option<(u64, FiringList)> {
        self.run.triggers.borrow_mut().take_if_any_is_early()
    }

    /// Fires each of `firings` after the actions that have earlier places. What those actions lead to has
    /// later places than any of these, and is left in the queues.
    pub(super) async fn fire_among_actions(
        &self,
        (last_early, firings): (u64, FiringList),
        keeping: &mut Keeping,
    ) -> Result<(), Failure> {
        let mut departures = mem::take(&mut self.run.after_statement.borrow_mut().departures);
        departures.sort_by_key(|it| it.place);
        let must_move_at_once = is_chain(&departures);
        let mut departures = VecDeque::from(departures);
        let mut firings = self.defer_firings(firings).await?.into_reader();
        while let Some((place, firing)) = firings.next(self).await? {
            let due = match departures.partition_point(|it| it.place < Some(place)) {
                1.. if must_move_at_once => departures.len(),
                due => due,
            };
            if due > 0 {
                let due = departures.drain(..due).collect();
                self.see_to(due, keeping).await?;
            }
            let has_actions_left =
                !departures.is_empty() || !self.run.after_statement.borrow().departures.is_empty();
            if place > last_early && !has_actions_left {
                self.check_doubtful(keeping).await?;
            }
            let next_ending = || self.run.triggers.borrow_mut().next_ending_before(place);
            while let Some(ending) = next_ending() {
                self.fire(&ending).await?;
            }
            self.run.triggers.borrow_mut().pass(place);
            self.fire(&firing).await?;
        }
        match departures.is_empty() {
            true => Ok(()),
            false => self.see_to(departures.into(), keeping).await,
        }
    }
}
