//! A writer's coordinator, and what the shards do at its request.

use crate::shard::Hold;
use crate::{BOTH, Outcome, Protocol, Rule, Timestamp, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Writer {
    pub start: Timestamp,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Idle,
    /// With what it has been told by each shard, and its commit timestamp once it has one.
    Running([Progress; 2], Option<Timestamp>),
    /// It has this commit timestamp, and may have asked for the decision.
    Proposing(Timestamp),
    /// What its client and its shards are told.
    Ended(Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Progress {
    Untouched,
    Written,
    Prepared,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Begin,
    Write(usize),
    /// A late copy of a write and its prepare reach this shard.
    Repeat(usize),
    Prepare(usize),
    /// A blind writer's write and prepare, in one message.
    Fuse(usize),
    TakeCommitTimestamp,
    Propose(Timestamp),
    End(Outcome),
}

impl Writer {
    /// Whether it may yet ask its home for a decision.
    pub fn may_meet_note(&self) -> bool {
        !matches!(self.phase, Phase::Ended(_))
    }
}

impl Protocol {
    pub(crate) fn writer_steps(&self, world: &World, writer: usize, mut offer: impl FnMut(Step)) {
        match world.writers[writer].phase {
            Phase::Idle => {
                // Writers of one kind are mirror images, so it is enough that the first starts first.
                let is_mirrored = writer == 1 && self.footings[0] == self.footings[1];
                if !(is_mirrored && world.writers[0].phase == Phase::Idle) {
                    offer(Step::Begin);
                }
            }
            Phase::Running(progress, stamp) => {
                let is_due = progress == [Progress::Prepared; 2]
                    || !self.keeps(Rule::TimestampsFollowThePrepares);
                if stamp.is_none() && is_due {
                    offer(Step::TakeCommitTimestamp);
                }
                let next = |shard: usize| self.next_request(world, writer, shard, progress[shard]);
                BOTH.into_iter().filter_map(next).for_each(&mut offer);
            }
            // Its client is told that the outcome is unknown.
            Phase::Proposing(_) if world.shards[writer].is_forgotten => {}
            Phase::Proposing(at) => match world.decision(writer) {
                Some(outcome) => offer(Step::End(outcome)),
                None if self.may_decide(&world.shards[writer]) => offer(Step::Propose(at)),
                None => {}
            },
            Phase::Ended(Outcome::Committed(_)) => {
                let is_let_in = |shard: &usize| self.may_repeat(world, writer, *shard);
                BOTH.into_iter()
                    .filter(is_let_in)
                    .map(Step::Repeat)
                    .for_each(&mut offer);
            }
            Phase::Ended(Outcome::Aborted) => {}
        }
        // It may give up for any reason: a conflict, a lost lock, a deadlock, a shard out of reach.
        match world.writers[writer].phase {
            Phase::Running(..) => offer(Step::End(Outcome::Aborted)),
            Phase::Proposing(_) if !self.keeps(Rule::UnknownIsNotAborted) => {
                offer(Step::End(Outcome::Aborted));
            }
            _ => {}
        }
    }

    fn may_write(&self, world: &World, writer: usize, shard: usize) -> bool {
        let shard = &world.shards[shard];
        let is_shared = BOTH.iter().all(|it| self.is_blind(*it));
        let is_stale = !self.is_blind(writer) && shard.newest().0 > world.writers[writer].start;
        (is_shared || shard.holds[1 - writer] == Hold::Free)
            && !(is_stale && self.keeps(Rule::NewerVersionsConflict))
    }

    fn may_repeat(&self, world: &World, writer: usize, shard: usize) -> bool {
        let is_barred = self.is_blind(writer) && self.keeps(Rule::BlindWritersArriveOnce);
        let is_finished = world.shards[shard].holds[writer] == Hold::Free;
        let is_cut_off = world.shards[writer].is_forgotten;
        is_finished && !is_barred && !is_cut_off && self.may_write(world, writer, shard)
    }

    /// The writer's next request to a shard, if the shard would grant it now.
    fn next_request(
        &self,
        world: &World,
        writer: usize,
        number: usize,
        progress: Progress,
    ) -> Option<Step> {
        let shard = &world.shards[number];
        let may_write = self.may_write(world, writer, number);
        let may_prepare =
            shard.earlier_lease.is_none() || !self.keeps(Rule::PreparesOutlastEarlierLeases);
        let has_lock = matches!(shard.holds[writer], Hold::Locked(_))
            || !self.keeps(Rule::PreparesNeedTheirLocks);
        match progress {
            _ if world.shards[writer].is_forgotten => None,
            Progress::Untouched if self.is_blind(writer) => {
                (may_write && may_prepare).then_some(Step::Fuse(number))
            }
            Progress::Untouched => may_write.then_some(Step::Write(number)),
            Progress::Written => (has_lock && may_prepare).then_some(Step::Prepare(number)),
            Progress::Prepared => None,
        }
    }

    pub(crate) fn take_writer_step(&self, world: &mut World, writer: usize, step: Step) {
        let Writer {
            mut start,
            mut phase,
        } = world.writers[writer];
        match (step, &mut phase) {
            (Step::Begin, _) => {
                // A blind writer's name may be of any age, and the oldest leaves the most in doubt.
                start = if self.is_blind(writer) {
                    0
                } else {
                    world.timestamp()
                };
                phase = Phase::Running([Progress::Untouched; 2], None);
            }
            (Step::Write(shard), Phase::Running(progress, _)) => {
                progress[shard] = Progress::Written;
                self.lock(world, writer, shard);
            }
            (Step::Fuse(shard) | Step::Prepare(shard), Phase::Running(progress, _)) => {
                if step == Step::Fuse(shard) {
                    self.lock(world, writer, shard);
                }
                progress[shard] = Progress::Prepared;
                world.shards[shard].prepare(writer);
            }
            (Step::Repeat(shard), _) => {
                self.lock(world, writer, shard);
                world.shards[shard].prepare(writer);
            }
            (Step::TakeCommitTimestamp, Phase::Running(_, stamp)) => {
                *stamp = Some(world.timestamp())
            }
            (Step::Propose(at), _) => {
                let is_too_low = at <= world.shards[writer].note;
                let at = if is_too_low { world.timestamp() } else { at };
                world.shards[writer].deciding = Some(Outcome::Committed(at));
            }
            (Step::End(outcome), _) => phase = Phase::Ended(outcome),
            (Step::Write(_) | Step::Fuse(_) | Step::Prepare(_) | Step::TakeCommitTimestamp, _) => {
                unreachable!("only a running writer writes")
            }
        }
        if let Phase::Running([Progress::Prepared, Progress::Prepared], Some(at)) = phase {
            phase = Phase::Proposing(at);
        }
        world.writers[writer] = Writer { start, phase };
    }

    fn lock(&self, world: &mut World, writer: usize, shard: usize) {
        let shard = &mut world.shards[shard];
        let replacement = (!self.is_blind(writer)).then(|| {
            let mut row = shard.row_at(world.writers[writer].start);
            row[writer] += 1;
            row
        });
        shard.holds[writer] = Hold::Locked(replacement);
    }
}
