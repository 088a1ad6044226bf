//! The oracle decides, commits, forgets and fails over.

use super::state::*;
use super::*;

impl<F: FnMut(Step, State)> Stepper<'_, F> {
    /// The primary checks the conditions, stamps and appends, all in one step.
    /// What a deposed primary appends never commits, so that is a lost request.
    pub(super) fn decide(&mut self, client: usize, reply: u8) {
        let (state, request, at) = (self.state, Request::Commit, At::Current);
        let (primary, fault) = (&state.primary, self.scenario.fault);
        let known = match fault {
            Fault::TellTheClientOnAppend => primary.decisions[client],
            _ => primary.committed(client),
        };
        if reply != 0 && known != 0 && known != FORGOTTEN {
            self.step(
                Step::Answer {
                    client,
                    request,
                    at,
                },
                |it| {
                    if known != it.truth[client] {
                        it.broken = Broken::ToldTooSoon;
                    } else if is_commit(known) {
                        show_number(it, client);
                    }
                },
            );
        }
        self.stamp_and_append(client);
    }

    fn stamp_and_append(&mut self, client: usize) {
        let (state, request, at, other) = (self.state, Request::Commit, At::Current, 1 - client);
        let (me, primary, fault) = (&state.clients[client], &state.primary, self.scenario.fault);
        let is_open = match primary.decisions[client] {
            0 => true,
            FORGOTTEN => fault == Fault::CommitAForgottenTicket,
            _ => fault == Fault::LastDecisionWins && !primary.is_pending(client),
        };
        if !is_open
            || primary.epoch != me.epoch && fault != Fault::IgnoreTheEpoch
            || primary.issued >= state.least_lease(me.deadline) && fault != Fault::IgnoreTheDeadline
        {
            return;
        }
        let has_rival_won = me.rivals != 0
            && match primary.decisions[other] {
                FORGOTTEN => fault != Fault::IgnoreAForgottenRival,
                outcome => is_commit(outcome) && fault != Fault::IgnoreRivals,
            };
        let mut rounds = self.scenario.programs[client].iter();
        let has_proxy = rounds.any(|it| it.contains(&Request::UseProxy));
        let has_lost_proxy =
            has_proxy && primary.decisions[other] != 0 && fault != Fault::OutliveTheProxy;
        self.step(
            Step::Deliver {
                client,
                request,
                at,
            },
            |it| {
                if has_rival_won || has_lost_proxy {
                    return it.primary.append(client, ABORTED);
                }
                if has_proxy && it.shards[0].leader.lock.holder != bit(other) {
                    it.broken = Broken::Orphaned;
                }
                if me.watchers != 0
                    && primary.decisions[other] == 0
                    && fault != Fault::IgnoreWatchers
                {
                    it.primary.append(other, ABORTED);
                }
                let stamp = if fault == Fault::StampApartFromTheRecord {
                    me.snapshot
                } else {
                    it.primary.issue()
                };
                it.primary.append(client, stamp);
            },
        );
    }

    pub(super) fn oracle(&mut self) {
        let (state, scenario, primary) = (self.state, self.scenario, &self.state.primary);
        if primary.tail[0] != 0 {
            self.step(Step::OracleCommits, |it| {
                let writer = std::mem::take(&mut it.primary.tail[0]).ilog2() as usize;
                it.primary.tail.rotate_left(1);
                it.make_final(writer, primary.decisions[writer]);
            });
        }
        for writer in 0..WRITERS {
            let mut sent = self.sent(writer).iter().copied().flatten();
            if !sent.any(|it| matches!(it, Request::Prepare(_) | Request::Fused(_))) {
                continue;
            }
            let record = primary.decisions[writer];
            if record == 0 && state.truth[writer] == 0 {
                self.step(Step::SweeperAsksForAbort { writer }, |it| {
                    it.primary.append(writer, ABORTED)
                });
            }
            // This forgets sooner than the watermark would, which also waits for undecided prepares.
            let is_finished = |it: &Shard| match scenario.fault {
                Fault::ForgetBeforeTheFinishIsLogged => it.leader.row.prepared_by != bit(writer),
                _ => it.durable.prepared_by != bit(writer),
            };
            let is_done = !is_commit(record) || state.shards.iter().all(is_finished);
            if scenario.forgets && record != FORGOTTEN && !primary.is_pending(writer) && is_done {
                self.step(Step::Forget { writer }, |it| {
                    it.primary.decisions[writer] = FORGOTTEN
                });
            }
        }
        self.fail_over_or_alter();
    }

    fn fail_over_or_alter(&mut self) {
        let (state, scenario, primary) = (self.state, self.scenario, &self.state.primary);
        if scenario.oracle_fails && !state.has_failed_over {
            self.step(Step::OracleFailsOver, |it| {
                let decisions = [0, 1].map(|writer| primary.committed(writer));
                let issued = match scenario.fault {
                    Fault::ForgetTheCeiling => decisions
                        .into_iter()
                        .filter(|it| is_commit(*it))
                        .fold(0, Ord::max),
                    _ => CEILING,
                };
                it.primary = Primary {
                    issued,
                    decisions,
                    tail: [0; WRITERS],
                    ..*primary
                };
                it.deposed = Primary {
                    issued: primary.issued,
                    epoch: primary.epoch,
                    ..Primary::default()
                };
                it.has_failed_over = true;
            });
        }
        // ALTER SEQUENCE: a new epoch, and a copy of the counter.
        if scenario.alters && primary.epoch == 0 && !state.shards[SEQUENCE].is_outlasting {
            self.step(Step::AlterSchema, |it| {
                (it.primary.epoch, it.altered_at) = (1, it.primary.issue());
                let counters = &mut it.shards[SEQUENCE].leader.counters;
                counters[1] = counters[0];
            });
        }
    }
}
