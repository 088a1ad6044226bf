//! What each request does where it arrives, and what its answer tells the coordinator.

use super::state::*;
use super::*;

impl<F: FnMut(Step, State)> Stepper<'_, F> {
    /// Each leader that may answer, with its shard's bit if it is the first leader, and its lease.
    pub(super) fn leaders(
        &self,
        shard: usize,
    ) -> impl Iterator<Item = (At, Leader, u8, Ts)> + use<F> {
        let it = self.state.shards[shard];
        let first = self.scenario.fragile & bit(shard);
        places(it.has_deposed).map(move |at| match at {
            At::Deposed => (at, it.deposed, first, it.lease),
            _ => (at, it.leader, if it.has_changed { 0 } else { first }, OPEN),
        })
    }

    pub(super) fn stamp(&mut self, client: usize, request: Request, reply: u8) {
        let me = &self.state.clients[client];
        let is_seconded = me.is_seconded
            || request == Request::Backdate
            || self.planted(Fault::TrustAnUnsecondedPrimary);
        for at in places(self.state.has_failed_over && is_seconded) {
            let primary = if at == At::Current {
                &self.state.primary
            } else {
                &self.state.deposed
            };
            if request == Request::Proof && primary.epoch != me.epoch {
                continue;
            }
            self.step(
                Step::Answer {
                    client,
                    request,
                    at,
                },
                |it| {
                    let stamp = it.primary_at(at).issue();
                    if stamp <= me.must_follow {
                        it.broken = Broken::Backwards;
                    }
                    let me = &mut it.clients[client];
                    (me.answered, me.is_seconded) = (me.answered | reply, false);
                    match request {
                        Request::Proof => me.proof = stamp,
                        Request::Backdate => me.since = stamp,
                        _ => (me.snapshot, me.epoch, me.must_follow) = (stamp, primary.epoch, 0),
                    }
                },
            );
        }
    }

    pub(super) fn read(&mut self, client: usize, request: Request, shard: usize, reply: u8) {
        let Client {
            snapshot, in_doubt, ..
        } = self.state.clients[client];
        // Reads change nothing, so it is enough to follow one doubt at a time.
        if in_doubt.iter().any(|it| it.writer != 0) {
            return;
        }
        for (at, Leader { row, .. }, first, lease) in self.leaders(shard) {
            let step = Step::Answer {
                client,
                request,
                at,
            };
            if request == Request::Peek(shard) {
                if row.prepared_by == 0 || self.planted(Fault::PeekPastAPreparedRow) {
                    self.step(step, |it| {
                        find(&mut it.clients[client], &row, first);
                        it.clients[client].answered |= reply;
                    });
                }
            } else if snapshot <= lease || self.planted(Fault::ReadPastTheLease) {
                let is_certain = row.prepared_by == 0 || self.planted(Fault::SkipAPreparedRow);
                self.step(step, |it| {
                    let (me, old) = (&mut it.clients[client], row.as_of(snapshot));
                    me.answered |= reply;
                    match is_certain {
                        true => me.read[shard] = old,
                        false => {
                            me.in_doubt[shard] = InDoubtRow {
                                writer: row.prepared_by,
                                old,
                                new: row.prepared,
                            }
                        }
                    }
                });
            }
        }
    }

    /// Any copy of the oracle's log answers from its committed records, up to its seal.
    pub(super) fn ask(&mut self, client: usize, shard: usize) {
        let (state, me) = (self.state, &self.state.clients[client]);
        let writer = me.in_doubt[shard].writer.ilog2() as usize;
        for at in places(state.has_failed_over) {
            let primary = if at == At::Current {
                state.primary
            } else {
                state.deposed_primary()
            };
            let (record, seal) = match self.scenario.fault {
                Fault::AnswerFromTheTail => (primary.decisions[writer], primary.issued),
                Fault::SealPastTheTail => (primary.committed(writer), primary.issued),
                Fault::DeposedPrimaryAnswers if primary.tail[0] == 0 => {
                    (primary.committed(writer), OPEN)
                }
                _ => (primary.committed(writer), primary.seal_for(writer)),
            };
            self.settle(client, shard, at, record, seal);
        }
        // A standby or a proxy has some prefix of the log, and is sealed at the last commit in it.
        for last in [0, state.truth[0], state.truth[1]]
            .into_iter()
            .filter(|it| *it < FORGOTTEN)
        {
            let record = if state.truth[writer] <= last {
                state.truth[writer]
            } else {
                0
            };
            let seal = if self.planted(Fault::LaggingCopyAnswers) {
                OPEN
            } else {
                last
            };
            self.settle(client, shard, At::Standby, record, seal);
        }
    }

    pub(super) fn settle(&mut self, client: usize, shard: usize, at: At, record: Ts, seal: Ts) {
        let me = &self.state.clients[client];
        if record == 0 && me.snapshot > seal {
            return;
        }
        let must_reread = record == FORGOTTEN && !self.planted(Fault::ForgottenMeansAborted);
        let requests = self.scenario.programs[client][usize::from(me.round)];
        let place = requests
            .iter()
            .position(|it| *it == Request::Read(shard))
            .expect("it was read");
        self.step(Step::Ask { client, at }, |it| {
            let me = &mut it.clients[client];
            let InDoubtRow { old, new, .. } = std::mem::take(&mut me.in_doubt[shard]);
            if must_reread {
                me.answered &= !bit(place);
            } else {
                me.read[shard] = if (1..=me.snapshot).contains(&record) {
                    new
                } else {
                    old
                };
            }
        });
    }

    /// The lock that a leader would hold after the client's `nth` write, if it would grant that.
    fn lock_after(
        &self,
        client: usize,
        request: Request,
        nth: u8,
        (at, Leader { row, lock, .. }, lease): (At, Leader, Ts),
    ) -> Option<Lock> {
        let (me, holder) = (&self.state.clients[client], bit(client));
        let write_basis = if matches!(request, Request::Set(_)) {
            me.snapshot
        } else {
            OPEN
        };
        let has_lost =
            row.last_commit() > write_basis && !self.planted(Fault::IgnoreAWriteConflict);
        // A deposed leader's locks bind nobody, so it is taken to grant all that are not prepared.
        let is_free = if at == At::Current {
            lock.holder == 0
        } else {
            row.prepared_by == 0
        };
        let after = if lock.holder == holder && lock.writes == nth {
            lock
        } else if lock.holder == holder && lock.writes + 1 == nth && lock.is_named {
            Lock {
                value: lock.value + amount(client),
                writes: nth,
                ..lock
            }
        } else if is_free && nth == 1 && !has_lost && me.snapshot <= lease {
            Lock {
                holder,
                value: row.as_of(write_basis) + amount(client),
                writes: 1,
                is_named: false,
            }
        } else {
            return None;
        };
        Some(after)
    }

    pub(super) fn write(
        &mut self,
        client: usize,
        request: Request,
        shard: usize,
        nth: u8,
        reply: u8,
    ) {
        let is_shown = self
            .sent(client)
            .last()
            .is_some_and(|it| it.contains(&Request::Show));
        for (at, leader, first, lease) in self.leaders(shard) {
            let Leader { row, lock, .. } = leader;
            let Some(after) = self.lock_after(client, request, nth, (at, leader, lease)) else {
                continue;
            };
            if at == At::Current && after != lock {
                self.step(
                    Step::Deliver {
                        client,
                        request,
                        at,
                    },
                    |it| it.shards[shard].leader.lock = after,
                );
            }
            if reply != 0 {
                self.step(
                    Step::Answer {
                        client,
                        request,
                        at,
                    },
                    |it| {
                        if at == At::Current {
                            it.shards[shard].leader.lock = Lock {
                                is_named: true,
                                ..after
                            };
                        }
                        it.clients[client].answered |= reply;
                        if is_shown {
                            find(&mut it.clients[client], &row, first);
                        }
                    },
                );
            }
        }
    }

    fn may_backdate(&self, client: usize, shard: usize) -> bool {
        let since = self.state.clients[client].since;
        let Leader { row, released, .. } = self.state.shards[shard].leader;
        since == 0
            || (row.last_commit() <= since || self.planted(Fault::BackdateOverACommit))
                && (released <= since || self.planted(Fault::BackdateOverARelease))
    }

    /// A holder may write again after it has prepared, and must then prepare again.
    pub(super) fn prepare(
        &mut self,
        client: usize,
        request: Request,
        shard: usize,
        nth: u8,
        reply: u8,
    ) {
        let (it, writer, at) = (&self.state.shards[shard], bit(client), At::Current);
        let Leader {
            row,
            mut lock,
            arrived,
            watches,
            ..
        } = it.leader;
        let is_new = arrived & writer == 0 || self.planted(Fault::AdmitAFusedWriteTwice);
        let is_fused = request == Request::Fused(shard);
        let is_new = is_new && self.may_backdate(client, shard);
        if is_fused && is_new && lock.holder == 0 && it.tail[4].writer == 0 {
            lock = Lock {
                holder: writer,
                value: row.as_of(OPEN) + amount(client),
                writes: 1,
                is_named: true,
            };
        }
        let holds = lock.holder == writer && lock.is_named && lock.writes == nth;
        if holds && (row.prepared_by, row.prepared) != (writer, lock.value) {
            return self.step(
                Step::Deliver {
                    client,
                    request,
                    at,
                },
                |it| {
                    let it = &mut it.shards[shard];
                    it.leader.lock = lock;
                    it.leader.arrived |= if is_fused { writer } else { 0 };
                    it.propose(Command {
                        writer,
                        value: lock.value,
                        outcome: 0,
                    });
                },
            );
        }
        let is_logged = it.tail.iter().all(|command| command.writer != writer);
        if reply != 0
            && (holds || self.planted(Fault::AckAPrepareWithoutItsLock))
            && (is_logged || self.planted(Fault::AckAnUnloggedPrepare))
            && (!it.is_outlasting || self.planted(Fault::AckWithinAnEarlierLease))
        {
            self.step(
                Step::Answer {
                    client,
                    request,
                    at,
                },
                |it| {
                    it.clients[client].answered |= reply;
                    it.clients[client].watchers |= watches & !writer;
                },
            );
        }
    }

    /// Checks a read, leaves a watch, and answers with the prepared rivals and the lease.
    pub(super) fn watch(&mut self, client: usize, shard: usize, reply: u8) {
        let (request, snapshot) = (Request::Watch(shard), self.state.clients[client].snapshot);
        for (at, leader, first, lease) in self.leaders(shard) {
            if leader.row.last_commit() > snapshot || snapshot > lease {
                continue;
            }
            let watch = if at == At::Current { bit(client) } else { 0 };
            if watch & !leader.watches != 0 {
                self.step(
                    Step::Deliver {
                        client,
                        request,
                        at,
                    },
                    |it| it.shards[shard].leader.watches |= watch,
                );
            }
            if reply != 0 {
                self.step(
                    Step::Answer {
                        client,
                        request,
                        at,
                    },
                    |it| {
                        it.shards[shard].leader.watches |= watch;
                        let me = &mut it.clients[client];
                        me.answered |= reply;
                        me.rivals |= leader.row.prepared_by & !bit(client);
                        me.deadline |= first;
                    },
                );
            }
        }
    }

    pub(super) fn use_proxy(&mut self, client: usize, reply: u8) {
        let (request, at) = (Request::UseProxy, At::Current);
        if self.state.clients[1 - client].round > 0 {
            self.step(
                Step::Answer {
                    client,
                    request,
                    at,
                },
                |it| it.clients[client].answered |= reply,
            );
        }
    }

    pub(super) fn draw(&mut self, client: usize, reply: u8) {
        let epoch = usize::from(self.state.clients[client].epoch);
        for (at, _, first, _) in self.leaders(SEQUENCE) {
            if at == At::Deposed || !self.state.shards[SEQUENCE].is_outlasting {
                self.step(
                    Step::Answer {
                        client,
                        request: Request::Draw,
                        at,
                    },
                    |it| {
                        it.leader_at(SEQUENCE, at).counters[epoch] += 1;
                        it.clients[client].number = it.leader_at(SEQUENCE, at).counters[epoch];
                        it.clients[client].to_prove |= first;
                        it.clients[client].answered |= reply;
                    },
                );
            }
        }
    }
}
