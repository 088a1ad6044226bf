//! A client and its coordinator go through their program, a round at a time.

use super::state::*;
use super::*;

impl<F: FnMut(Step, State)> Stepper<'_, F> {
    pub(super) fn client(&mut self, client: usize) {
        let (me, program) = (&self.state.clients[client], self.scenario.programs[client]);
        let round = usize::from(me.round);
        let mut is_waiting = false;
        for (number, requests) in self.sent(client).iter().enumerate() {
            for (place, &request) in requests.iter().enumerate() {
                let is_open = number == round && !me.has_given_up && request != Request::Show;
                let reply = if is_open {
                    bit(place) & !me.answered
                } else {
                    0
                };
                is_waiting |= reply != 0;
                self.deliver(client, request, &program[..=number], reply);
            }
        }
        if me.has_given_up || round == program.len() {
            return;
        }
        for shard in (0..SHARDS).filter(|&s| me.in_doubt[s].writer != 0) {
            is_waiting = true;
            self.ask(client, shard);
        }
        if !me.has_sent {
            self.step(Step::Send { client }, |it| send(it, client, program));
        } else if !is_waiting {
            self.end_round(client);
        }
        if self.planted(Fault::DecideBesideThePrepares)
            && client < WRITERS
            && round + 2 == program.len()
        {
            self.decide(client, 0);
        }
        // A refusal, a timeout or a cancel is an abort only until the decision is asked for.
        let has_asked = program[round].contains(&Request::Commit);
        if client < WRITERS
            && me.has_sent
            && self.state.truth[client] != ABORTED
            && (!has_asked || self.planted(Fault::RollBackAfterAsking))
        {
            self.step(Step::GiveUp { client }, |it| {
                let Client {
                    round,
                    snapshot,
                    read,
                    epoch,
                    ..
                } = *me;
                it.clients[client] = Client {
                    round,
                    snapshot,
                    read,
                    epoch,
                    has_sent: true,
                    has_given_up: true,
                    ..Client::default()
                };
                it.make_final(client, ABORTED);
            });
        }
    }

    /// Nothing is shown unless the proof has the planned epoch and is within the leases.
    pub(super) fn end_round(&mut self, client: usize) {
        let (me, scenario) = (&self.state.clients[client], self.scenario);
        let program = scenario.programs[client];
        let requests = program[usize::from(me.round)];
        if client >= WRITERS && matches!(requests[0], Request::Read(_)) {
            // An auditor goes on reading.
            return;
        }
        if me.proof > self.state.least_lease(me.to_prove) && !self.planted(Fault::SkipTheLeaseProof)
        {
            return;
        }
        self.step(Step::EndRound { client }, |it| {
            if requests.contains(&Request::Show) {
                show_number(it, client);
                if let Request::Add(shard) | Request::Peek(shard) = requests[0] {
                    let moments = [me.must_follow, it.truth[0], it.truth[1]];
                    let is_right = |&at: &Ts| {
                        (me.must_follow..FORGOTTEN).contains(&at)
                            && scenario.true_value(it, shard, at) == me.found
                    };
                    if !moments.iter().any(is_right) {
                        it.broken = Broken::StaleRow;
                    }
                    if scenario.fault == Fault::TakeTheProofForASnapshot && me.found_at <= me.proof
                    {
                        it.clients[client].snapshot = me.proof;
                        it.clients[client].read[shard] = me.found;
                    }
                }
            }
            let me = &mut it.clients[client];
            (me.round, me.has_sent, me.answered) = (me.round + 1, false, 0);
            (me.must_follow, me.proof, me.to_prove, me.found, me.found_at) = (0, 0, 0, 0, 0);
            if client >= WRITERS && usize::from(me.round) == program.len() {
                me.round = 0;
            }
            // When a round is sent matters only if it asks for a timestamp, or for the decision.
            let is_timed =
                |it: &Request| matches!(it, Request::Snapshot | Request::Proof | Request::Commit);
            if program
                .get(usize::from(me.round))
                .is_some_and(|next| !next.iter().any(is_timed))
            {
                me.has_sent = true;
            }
        });
    }

    /// `reply` is the request's place in its round, or 0 if nobody waits for its answer any more.
    pub(super) fn deliver(&mut self, client: usize, request: Request, so_far: Program, reply: u8) {
        match request {
            Request::Add(shard) | Request::Set(shard) => {
                self.write(client, request, shard, writes(so_far, shard), reply)
            }
            Request::Prepare(shard) | Request::Fused(shard) => {
                self.prepare(client, request, shard, writes(so_far, shard), reply)
            }
            Request::Watch(shard) => self.watch(client, shard, reply),
            Request::Commit => self.decide(client, reply),
            // A copy of any other changes nothing, or only leaves a gap.
            _ if reply == 0 => {}
            Request::Snapshot | Request::Proof | Request::Backdate => {
                self.stamp(client, request, reply)
            }
            Request::Read(shard) | Request::Peek(shard) => self.read(client, request, shard, reply),
            Request::Draw => self.draw(client, reply),
            Request::UseProxy => self.use_proxy(client, reply),
            Request::Show => {}
        }
    }
}
