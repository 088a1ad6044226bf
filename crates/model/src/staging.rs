//! A commit in one durable round: the timestamp goes with the prepares, and each shard may accept it.
//!
//! Once both have, the client is told, and the decision is logged afterwards. Until then the home
//! must ask the other shard, its *witness*, before it answers a reader or takes the writer for dead.
//! A coordinator that has told its client nothing may still ask the home for any outcome.

use crate::reader::Leader;
use crate::shard::Shard;
use crate::writer::{Phase, Progress, Step};
use crate::{BOTH, Outcome, Protocol, Rule, World};

/// Which leader of the home asks which leader of the witness.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Inquiry {
    home: Leader,
    witness: Leader,
}

impl Protocol {
    /// What a shard answers as `writer` prepares there.
    pub(crate) fn vote(&self, world: &mut World, writer: usize, number: usize) -> Progress {
        let (shard, is_home) = (&mut world.shards[number], number == writer);
        shard.accepted[writer] = world.writers[writer].staged.is_some_and(|at| {
            let is_noted = is_home && (at <= shard.note || shard.deciding.is_some());
            (at > shard.floor || !self.keeps(Rule::AcceptanceIsAboveTheFloor))
                && !(is_noted && self.keeps(Rule::AcceptanceIsAboveTheNote))
        });
        match shard.accepted[writer] {
            true => Progress::Accepted,
            false => Progress::Prepared,
        }
    }

    /// What a running writer can do because it has staged.
    pub(crate) fn staged_steps(
        &self,
        world: &World,
        writer: usize,
        progress: [Progress; 2],
        mut offer: impl FnMut(Step),
    ) {
        let (Some(at), home) = (world.writers[writer].staged, &world.shards[writer]) else {
            return;
        };
        if progress == [Progress::Accepted; 2] {
            offer(Step::Acknowledge(at));
        }
        if !self.may_abort_alone(world, writer, progress) {
            match home.decision {
                Some(outcome) if !home.is_forgotten => offer(Step::End(outcome)),
                None if self.may_decide(home) => offer(Step::Withdraw),
                _ => {}
            }
        }
    }

    /// Whether a running writer may tell its shards to abort, without its home's word.
    pub(crate) fn may_abort_alone(
        &self,
        world: &World,
        writer: usize,
        progress: [Progress; 2],
    ) -> bool {
        // A blind write that is refused cannot arrive again.
        let is_refused = self.is_blind(writer) && progress.contains(&Progress::Untouched);
        world.writers[writer].staged.is_none()
            || is_refused
            || !self.keeps(Rule::StagedAbortsGoToTheHome)
    }

    /// Whether `home` may log the abort that `asker` wants for a writer that it takes for dead.
    pub(crate) fn may_abandon(&self, writer: usize, asker: &Shard, home: &Shard) -> bool {
        !(asker.accepted[writer] && home.accepted[writer])
            || home.is_void
            || !self.keeps(Rule::CleanUpRecoversStagedCommits)
    }

    /// Whether `home` must hear from the witness before it answers the reader.
    pub(crate) fn must_recover(&self, world: &World, writer: usize, home: &Shard) -> bool {
        is_unresolved(writer, home)
            && world.writers[writer].staged <= world.reader.snapshot
            && self.keeps(Rule::QuestionsRecoverStagedCommits)
    }

    pub(crate) fn inquiries(&self, world: &World, writer: usize, mut offer: impl FnMut(Inquiry)) {
        let mut offer = |home, witness| offer(Inquiry { home, witness });
        let home = &world.shards[writer];
        if is_unresolved(writer, home) && home.deciding.is_none() {
            offer(Leader::Present, Leader::Present);
            if self.may_deny_as_deposed(world, writer) {
                offer(Leader::Present, Leader::Deposed);
            }
        }
        let deposed_home = world.deposed.as_ref().filter(|it| it.number == writer);
        if deposed_home.is_some_and(|it| is_unresolved(writer, &it.shard))
            && !world.shards[1 - writer].accepted[writer]
            && !self.keeps(Rule::OnlyAPresentHomeBelievesADenial)
        {
            offer(Leader::Deposed, Leader::Present);
        }
    }

    pub(crate) fn inquire(&self, world: &mut World, writer: usize, inquiry: Inquiry) {
        let at = world.writers[writer].staged.expect("its home has accepted");
        let witness = inquiry.witness.of(world, 1 - writer);
        if witness.accepted[writer] {
            world.shards[writer].deciding = Some(Outcome::Committed(at));
            return;
        }
        if self.keeps(Rule::DenialsRaiseTheFloor) {
            witness.floor = witness.floor.max(at);
        }
        inquiry.home.of(world, writer).is_void = true;
    }

    /// The writer whose commit the deposed leader, its home, may finish on its successor's word.
    pub(crate) fn deposed_finish(&self, world: &World) -> Option<usize> {
        let (writer, home) = world.deposed.as_ref().map(|it| (it.number, &it.shard))?;
        let is_committed = matches!(world.decision(writer), Some(Outcome::Committed(_)));
        let is_allowed = !self.keeps(Rule::HomesFinishOnlyWhatTheyHaveDecided);
        (is_allowed && is_committed && is_unresolved(writer, home)).then_some(writer)
    }

    /// Whether the deposed leader might yet deny something to a home.
    pub(crate) fn may_inquire_of_deposed(&self, world: &World) -> bool {
        BOTH.into_iter().any(|writer| {
            let is_over = matches!(world.writers[writer].phase, Phase::Ended(_))
                || world.decision(writer).is_some();
            self.stages[writer] && !is_over && self.may_deny_as_deposed(world, writer)
        })
    }

    fn may_deny_as_deposed(&self, world: &World, writer: usize) -> bool {
        let at = world.writers[writer].staged.unwrap_or(world.time + 1);
        world.deposed.as_ref().is_some_and(|deposed| {
            deposed.number != writer
                && !deposed.shard.accepted[writer]
                && (at <= deposed.lease || !self.keeps(Rule::DenialsStayWithinTheLease))
        })
    }
}

fn is_unresolved(writer: usize, home: &Shard) -> bool {
    home.accepted[writer] && home.decision.is_none() && !home.is_void
}
