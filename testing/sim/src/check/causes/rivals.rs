//! The causes that other clients give: a write to the same row, a lock on it, a cycle of waits.

use std::collections::BTreeSet;
use std::ptr;
use std::time::Duration;

use super::Case;
use super::attempt::{Attempt, Level, Span, Step, overlap};
use super::footprint::Access;

impl<'a> Case<'a> {
    /// The other transactions that may have been at work during `span`.
    fn others(&self, span: Span) -> impl Iterator<Item = &'a Attempt<'a>> {
        let is_at_work = move |it: &&Attempt<'_>| {
            it.began() <= *span.end() && *span.start() <= self.run.settled(it)
        };
        let others = self.attempts.iter().filter(|it| !ptr::eq(*it, self.victim));
        others.filter(is_at_work)
    }

    /// Whether another transaction did something that the victim's level cannot overlook.
    pub(super) fn has_lost_a_race(&self) -> bool {
        let (victim, now) = (self.victim, self.failed.ended);
        let since = match victim.imports_its_snapshot() {
            true => Duration::ZERO,
            false => victim.began(),
        };
        let (ours, level) = (victim.steps_by(now), victim.level());
        let only_reads = ours.clone().all(|it| it.footprint.access == Access::Read);
        let defines = ours.clone().any(|it| it.footprint.access == Access::Define);
        let is_rival = |rival: &Attempt<'_>| {
            let may_have_committed_since = |since| {
                rival.commit().is_some_and(|commit| {
                    commit.sent < now && (rival.was_left_running() || commit.ended >= since)
                })
            };
            let may_have_won = may_have_committed_since(since);
            let clash = |ours: &Step<'_>, theirs: &Step<'_>| {
                let (our, their) = (ours.footprint.access, theirs.footprint.access);
                let matters = match level {
                    _ if their == Access::Define => true,
                    Level::ReadCommitted => false,
                    Level::RepeatableRead | Level::Unnamed => {
                        let is_behind_a_lock =
                            level == Level::Unnamed && ptr::eq(ours.exchange, self.failed);
                        let may_be_stale = level == Level::Unnamed
                            && victim.has_snapshot_before(ours.exchange)
                            && rival
                                .commit()
                                .is_some_and(|it| it.sent < ours.exchange.ended)
                            && self.failed_steps().any(Step::has_an_effect);
                        may_have_won
                            && their == Access::Write
                            && (our > Access::Read || defines || is_behind_a_lock || may_be_stale)
                    }
                    Level::Serializable => our.max(their) > Access::Read,
                };
                matters && ours.footprint.shares_a_row_with(&theirs.footprint)
            };
            (rival.steps_by(now)).any(|theirs| ours.clone().any(|ours| clash(ours, theirs)))
        };
        !only_reads && self.others(since..=now).any(is_rival)
    }

    /// How many others may have held or wanted a row that the failed statements wanted.
    pub(super) fn contenders(&self) -> usize {
        let wanted = self.failed_steps().filter(|it| self.victim.locks(it));
        let contends = |rival: &&Attempt<'_>| {
            let mut held = rival.steps_by(self.failed.ended);
            held.any(|held| {
                let is_wanted = |it: &Step<'_>| held.footprint.shares_a_row_with(&it.footprint);
                rival.locks(held) && wanted.clone().any(is_wanted)
            })
        };
        self.others(self.failed.span()).filter(contends).count()
    }

    /// How many others may have queued with the victim to remove a table's gate, which is one row. Every
    /// writer of the table tries that, once a definition has been left running and has abandoned its gate.
    pub(super) fn others_at_a_gate(&self) -> usize {
        let now = self.failed.ended;
        let queued_beside = |ours: &Step<'_>| {
            let is_alike = |step: &Step<'_>| step.footprint.shares_a_table_with(&ours.footprint);
            let defines = |it: &Step<'_>| it.footprint.access == Access::Define && is_alike(it);
            let has_gate = (self.attempts.iter())
                .filter(|it| it.was_left_running() && it.steps_by(now).any(defines))
                .any(|it| !self.was_gate_removed(it, ours));
            let writes = |rival: &&Attempt<'_>| {
                has_gate && (rival.steps_by(now)).any(|it| rival.locks(it) && is_alike(it))
            };
            self.others(self.failed.span()).filter(writes).count()
        };
        let wanted = self.failed_steps().filter(|it| self.victim.locks(it));
        wanted.map(queued_beside).max().unwrap_or(0)
    }

    /// Whether a writer of the same tables as `ours` had got past the gate of `definition` before the failed
    /// statements were sent. One that began after the definition had settled cannot commit without removing it.
    fn was_gate_removed(&self, definition: &Attempt<'_>, ours: &Step<'_>) -> bool {
        let between = self.run.settled(definition)..self.failed.sent;
        let writes_the_same = |it: &Step<'_>| {
            it.footprint.access == Access::Write
                && it.footprint.shares_a_table_with(&ours.footprint)
                && it.words.names_every_table_of(&ours.words)
        };
        self.attempts.iter().any(|writer| {
            between.contains(&writer.began())
                && between.contains(&writer.ended())
                && writer.has_certainly_committed()
                && writer.steps.iter().any(writes_the_same)
        })
    }

    /// How many others may have been running on the victim's coordinator.
    pub(super) fn neighbours(&self) -> usize {
        let coordinator = self.victim.conversation.coordinator;
        let others = self.others(self.failed.span());
        (others.filter(|it| it.conversation.coordinator == coordinator)).count()
    }

    fn failed_steps(&self) -> impl Iterator<Item = &'a Step<'a>> + Clone {
        let failed = self.failed;
        (self.victim.steps.iter()).filter(move |it| ptr::eq(it.exchange, failed))
    }

    /// Whether the victim may have waited for a transaction that, by way of any others, waited for it.
    pub(super) fn is_in_a_cycle(&self) -> bool {
        let waiters: Vec<_> = (self.others(self.failed.span()))
            .flat_map(|it| self.waiters_of(it))
            .collect();
        let is_on_cycle = |start: Waiter<'_>| {
            let (mut ahead, mut seen) = (vec![start], BTreeSet::new());
            while let Some(waiter) = ahead.pop() {
                if waiter.waits_for(start) {
                    return true;
                }
                let next = waiters.iter().enumerate();
                let next = next.filter(|(place, it)| waiter.waits_for(**it) && seen.insert(*place));
                ahead.extend(next.map(|(_, it)| *it));
            }
            false
        };
        self.waiters_of(self.victim).any(is_on_cycle)
    }

    /// Each statement of `attempt` that may have been waiting while the victim was.
    fn waiters_of(&self, attempt: &'a Attempt<'a>) -> impl Iterator<Item = Waiter<'a>> {
        let may_wait = move |place: &usize| {
            let (step, failed) = (&attempt.steps[*place], self.failed);
            let was_in_flight = match attempt.was_left_running() {
                true => step.exchange.sent < failed.ended,
                false => overlap(&step.exchange.span(), &failed.span()),
            };
            was_in_flight && (attempt.locks(step) || step.words.starts_with(&["commit"]))
        };
        let places = (0..attempt.steps.len()).filter(may_wait);
        places.map(move |place| Waiter { attempt, place })
    }
}

/// A transaction, supposed to be waiting at one of its statements.
#[derive(Clone, Copy)]
struct Waiter<'a> {
    attempt: &'a Attempt<'a>,
    place: usize,
}

impl Waiter<'_> {
    fn waits_for(self, holder: Self) -> bool {
        let is_held = |wanted: &Step<'_>| {
            let mut steps = holder.attempt.steps[..=holder.place].iter().enumerate();
            steps.any(|(place, held)| {
                (place < holder.place || held.footprint.has_several_rows())
                    && holder.attempt.locks(held)
                    && held.footprint.shares_a_row_with(&wanted.footprint)
            })
        };
        !ptr::eq(self.attempt, holder.attempt) && self.wants().any(is_held)
    }

    /// A commit may wait on behalf of any earlier statement, as for a deferred constraint.
    fn wants(&self) -> impl Iterator<Item = &Step<'_>> {
        let steps = &self.attempt.steps[..=self.place];
        let is_commit = steps[self.place].words.starts_with(&["commit"]);
        let wanted = &steps[if is_commit { 0 } else { self.place }..];
        let may_defer = move |it: &&Step<'_>| !is_commit || it.footprint.has_several_rows();
        (wanted.iter().filter(may_defer)).filter(|it| self.attempt.locks(it))
    }
}
