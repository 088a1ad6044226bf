//! What a shard does of its own accord.

use super::state::*;
use super::*;

impl<F: FnMut(Step, State)> Stepper<'_, F> {
    pub(super) fn shard(&mut self, shard: usize) {
        let (state, it) = (self.state, &self.state.shards[shard]);
        if it.tail[0].writer != 0 {
            self.step(Step::ShardCommits { shard }, |it| {
                let it = &mut it.shards[shard];
                it.durable.apply(std::mem::take(&mut it.tail[0]));
                it.tail.rotate_left(1);
            });
        }
        if it.leader.lock.holder != 0 && it.leader.row.prepared_by == 0 {
            let released = self.undated();
            self.step(Step::DropLock { shard }, |it| {
                let leader = &mut it.shards[shard].leader;
                (leader.lock, leader.released) = (Lock::default(), released);
            });
        }
        if it.leader.released == OPEN {
            self.step(Step::DateReleases { shard }, |it| {
                it.shards[shard].leader.released = it.primary.issue()
            });
        }
        if it.leader.watches != 0 && self.planted(Fault::SweepAWatch) {
            self.step(Step::DropWatches { shard }, |it| {
                it.shards[shard].leader.watches = 0
            });
        }
        for writer in 0..WRITERS {
            let record = state.primary.decisions[writer];
            for at in places(it.has_deposed) {
                // The final outcome, from the coordinator or by the sweeper's question.
                self.finish(writer, shard, at, state.truth[writer]);
                // Only a leader that has confirmed its term takes "forgotten" for an abort.
                let may_trust =
                    at == At::Current || self.planted(Fault::DeposedLeaderTrustsForgotten);
                if record == FORGOTTEN && may_trust || self.planted(Fault::SweepWithoutTheOracle) {
                    self.finish(writer, shard, at, ABORTED);
                }
                if is_commit(record) && self.planted(Fault::FinishOnAppend) {
                    self.finish(writer, shard, at, record);
                }
            }
        }
        if it.is_outlasting {
            self.step(Step::OraclePassesLease { shard }, |it| {
                (it.shards[shard].lease, it.shards[shard].is_outlasting) =
                    (it.primary.issued, false);
            });
        }
        if !it.has_changed && self.scenario.fragile & bit(shard) != 0 {
            self.change_leader(shard);
        }
    }

    /// What a leader notes of a release. That is nothing unless some writer backdates.
    fn undated(&self) -> Ts {
        let mut rounds = self.scenario.programs.iter().copied().flatten();
        OPEN * Ts::from(rounds.any(|it| it.contains(&Request::Backdate)))
    }

    /// The lock goes as the finish is proposed, before it is logged.
    pub(super) fn finish(&mut self, writer: usize, shard: usize, at: At, outcome: Ts) {
        let (it, me) = (&self.state.shards[shard], bit(writer));
        let leader = if at == At::Current {
            &it.leader
        } else {
            &it.deposed
        };
        if outcome == 0 || (leader.row.prepared_by | leader.watches) & me == 0 {
            return;
        }
        let command = Command {
            writer: me,
            value: 0,
            outcome,
        };
        self.step(
            Step::Finish {
                writer,
                shard,
                at,
                aborted: outcome == ABORTED,
            },
            |it| {
                let it = &mut it.shards[shard];
                if at == At::Deposed {
                    return it.deposed.row.apply(command);
                }
                it.leader.watches &= !me;
                if it.leader.row.prepared_by == me {
                    it.leader.lock = Lock::default();
                    it.propose(command);
                }
            },
        );
    }

    pub(super) fn change_leader(&mut self, shard: usize) {
        let released = match self.planted(Fault::ForgetAnEarlierLeadersReleases) {
            true => 0,
            false => self.undated(),
        };
        self.step(Step::Depose { shard }, |it| {
            let it = &mut it.shards[shard];
            let Leader {
                row,
                counters,
                arrived,
                ..
            } = it.leader;
            it.deposed = Leader {
                row,
                counters,
                ..Leader::default()
            };
            it.leader = Leader {
                row: it.durable,
                lock: Lock {
                    holder: it.durable.prepared_by,
                    ..Lock::default()
                },
                arrived,
                watches: 0,
                released,
                // It skips what the old leader had in reserve.
                counters: counters.map(|it| it + WRITERS as u8),
            };
            it.tail = Default::default();
            (it.has_changed, it.has_deposed, it.is_outlasting) = (true, true, true);
        });
        // The lease is cut short, though answers that are on their way still name the long one.
        // It is not cut below the deadline of a watch.
        let keeps_deadlines = !self.planted(Fault::ShortenALeaseBelowAWatch);
        if self.state.shards[shard].tail[0].writer == 0 {
            self.step(Step::HandOver { shard }, |it| {
                let it = &mut it.shards[shard];
                (it.has_changed, it.leader.released) = (true, released);
                it.is_outlasting = std::mem::take(&mut it.leader.watches) != 0 && keeps_deadlines;
            });
        }
    }
}
