//! Hands each request to its shard's leader, or says where else to take it.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use base::waiting::Observer;
use base::{Address, LocalFuture, ShardId, Slot, SlotRange};
use multiraft::Deposed;
use protocol::{
    Finish, FinishV7, Finishes, Outcome, Prepared, Promise, Refusal, Route, ToShard, Verb,
};
use rpc::{Method, Responder, Server};
use serde::Serialize;

use crate::fused_batch::FusedBatch;
use crate::leader::{Leader, migration};
use crate::replica::{LeaderTerm, Replica};
use crate::verbs::{Finishing, Preparing, Promising};
use crate::waiters::EntryWaiters;
use crate::{Shards, split, verbs};

/// How long a request is held by a replica that is elected and, because of a split, not serving.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// How many of an entry's waiters lie between the one that is served and the one that is prefetched.
const PREFETCH_AHEAD: usize = 1;

/// A prepare that is on its way through the log, with the rest of its request's answer.
type Unacknowledged<Rest, Answer> = (Rest, Preparing, Responder<Result<Answer, Refusal>>);

impl Shards {
    pub(crate) fn listen(&self, server: &Server) {
        self.serve(server, verbs::read);
        self.serve(server, verbs::read_newest);
        self.serve(server, verbs::scan);
        self.serve(server, verbs::scan_newest);
        self.serve(server, verbs::export);
        self.serve(server, migration::recall);
        self.serve(server, verbs::write);
        self.serve(server, verbs::marked_write);
        self.serve(server, verbs::test_locks);
        self.serve(server, crate::leader::spill::load);
        self.serve(server, crate::leader::allotments::allot);
        self.serve(server, crate::leader::precedence::precede);
        self.serve(server, crate::leader::continuity::meet);
        self.serve(server, verbs::rewind);
        self.serve(server, verbs::attest);
        server.on_costly_request(self.preparer(verbs::prepare, |(), prepared| prepared));
        let serve_fused = self.preparer(verbs::fused, |written, prepared| (written, prepared));
        let fused = FusedBatch::start(&self.node.host, self.node.store.clone(), serve_fused);
        let serve_marked = self.preparer(verbs::marked_fused, |(written, progress), prepared| {
            (written, progress, Promise::Logged(prepared))
        });
        let marked = FusedBatch::start(&self.node.host, self.node.store.clone(), serve_marked);
        let batches = (fused.clone(), marked.clone());
        self.heed_finishes(server, move || {
            batches.0.serve_all();
            batches.1.serve_all();
        });
        server.on_costly_request(move |request, responder| marked.push(request, responder));
        server.on_costly_request(move |request, responder| fused.push(request, responder));
        self.serve(server, verbs::verify);
        self.serve(server, verbs::watch);
        self.serve(server, verbs::renew_watch);
        self.serve(server, verbs::keep_alive);
        self.serve(server, verbs::holders);
        self.serve(server, verbs::open_writers);
        self.serve(server, verbs::advance);
        self.serve(server, verbs::retrace);
        self.serve_children(server, split::receive);
        self.serve_children(server, split::inherit);
        self.serve_children(server, split::muster);
        self.serve_children(server, crate::inspection::answer);
        self.serve_children(server, crate::surveys::answer);
    }

    fn serve<V: Verb + Send, Work>(&self, server: &Server, work: fn(Rc<Leader>, V) -> Work)
    where
        Work: Future<Output = Result<V::Answer, Refusal>> + 'static,
    {
        let shards = self.clone();
        server.on_costly_request(move |ToShard { route, verb }, responder| {
            let (host, shards) = (&shards.node.host, shards.clone());
            if V::wants_receipt(&verb, host.limits()) {
                responder.say_waiting();
            }
            host.start(async move {
                if !V::IS_CANCELLABLE {
                    let answer = pin!(shards.answer(route, verb, work));
                    let answer = match V::WAITS_FOR_LOCKS {
                        true => {
                            (Observer::default().watch(answer, || responder.say_waiting())).await
                        }
                        false => answer.await,
                    };
                    return responder.reply(&answer);
                }
                let answer = base::boxed(|| shards.answer(route, verb, work));
                let answer = responder.unless_cancelled(answer);
                if let Some(answer) = answer.await {
                    responder.reply(&answer);
                }
            });
        });
    }

    /// The handler of a request that ends in a promise. It runs in place until it has proposed
    /// any prepare, and then waits with the others of its entry.
    fn preparer<V: Verb + Send, Rest: 'static, Work>(
        &self,
        propose: fn(Rc<Leader>, V) -> Work,
        answer_of: fn(Rest, Prepared) -> V::Answer,
    ) -> impl Fn(ToShard<V>, Responder<Result<V::Answer, Refusal>>) + use<V, Rest, Work>
    where
        Work: Future<Output = Promising<V, Rest>> + 'static,
    {
        let service = Rc::new((self.clone(), EntryWaiters::default()));
        move |ToShard { route, verb }, responder| {
            let (host, service) = (&service.0.node.host, service.clone());
            // Otherwise the last requests of a long frame would each give way, for one turn apiece.
            base::effort::start_slice();
            host.start(async move {
                let (shards, waiters) = &*service;
                let (rest, preparing) = match shards.answer(route, verb, propose).await {
                    Ok(ControlFlow::Continue(proposed)) => proposed,
                    Ok(ControlFlow::Break(answer)) => return responder.reply(&Ok(answer)),
                    Err(refusal) => return responder.reply(&Err(refusal)),
                };
                let (leader, service) = (preparing.leader().clone(), service.clone());
                let resume =
                    async move |leader, all| service.0.acknowledge(leader, all, answer_of).await;
                match preparing.only_wait() {
                    Some(entry) => {
                        waiters.add((&leader, entry), (rest, preparing, responder), resume)
                    }
                    None => Box::pin(resume(leader, vec![(rest, preparing, responder)])).await,
                }
            });
        }
    }

    async fn acknowledge<Rest, Answer: Serialize>(
        &self,
        leader: Rc<Leader>,
        waiters: Vec<Unacknowledged<Rest, Answer>>,
        answer_of: fn(Rest, Prepared) -> Answer,
    ) {
        let mut waiters = waiters.into_iter();
        while let Some((rest, preparing, responder)) = waiters.next() {
            waiters
                .as_slice()
                .get(PREFETCH_AHEAD)
                .inspect(|it| it.1.prefetch());
            let Ok(prepared) = leader.within_term(pin!(preparing.acknowledge())).await else {
                let refusal = Err(self.redirection(leader.shard).await);
                responder.reply(&refusal);
                return waiters.for_each(|(.., responder)| responder.reply(&refusal));
            };
            responder.reply(&prepared.map(|prepared| answer_of(rest, prepared)));
        }
    }

    pub(crate) async fn answer<V: Verb, T, Work>(
        &self,
        route: Route,
        verb: V,
        work: fn(Rc<Leader>, V) -> Work,
    ) -> Result<T, Refusal>
    where
        Work: Future<Output = Result<T, Refusal>> + 'static,
    {
        use Method::{Fused, MarkedFused, MarkedWrite, Prepare, Write};
        if matches!(
            V::METHOD,
            Write | MarkedWrite | Fused | MarkedFused | Prepare
        ) && let Some(wait) = self.replica(route.shard).and_then(|it| it.wait_for_split())
        {
            wait.await;
        }
        let leader = (self.find_leader(route.shard).await).map_err(Refusal::NotLeader)?;
        leader.check_route(route)?;
        if !leader.migration.is_over() && V::METHOD != Method::Recall {
            let migrated = self
                .node
                .host
                .timeout(HOLD_TIMEOUT, leader.migration.await_end());
            Box::pin(migrated).await.or(Err(Refusal::AskAgain))?;
        }
        leader.meter.count();
        match leader.within_term(pin!(work(leader.clone(), verb))).await {
            Ok(answer) => answer,
            Err(Deposed) => Err(self.redirection(route.shard).await),
        }
    }

    /// The answer to a request whose leader has ended under it.
    async fn redirection(&self, shard: ShardId) -> Refusal {
        match self.find_leader(shard).await {
            Ok(_) => Refusal::AskAgain,
            Err(hint) => Refusal::NotLeader(hint),
        }
    }

    /// Nobody waits for these, so their senders cannot be redirected. They are passed on.
    fn heed_finishes(&self, server: &Server, serve_batches: impl Fn() + Clone + 'static) {
        let (shards, waiters) = (self.clone(), Rc::new(EntryWaiters::default()));
        let heed = move |ToShard { route, verb }| {
            let Finishes(finishes) = verb;
            let has_an_abort = finishes.iter().any(|it| it.outcome == Outcome::Aborted);
            if has_an_abort && !base::planted!("abort-ahead-of-a-batch") {
                // Were it to overtake its prepare, the rows would stay locked until they were settled.
                serve_batches();
            }
            if let Some(leader) = shards.leader(route.shard) {
                return leader.heed_finishes(route, &finishes, &waiters);
            }
            let (host, shards, waiters) = (&shards.node.host, shards.clone(), waiters.clone());
            host.start(async move {
                match shards.find_leader(route.shard).await {
                    Ok(leader) => leader.heed_finishes(route, &finishes, &waiters),
                    Err(Some(other)) => {
                        (shards.node.router).forward_finishes(&other, route, finishes)
                    }
                    Err(None) => {}
                }
            });
        };
        server.on_message(heed.clone());
        server.on_message(move |ToShard::<FinishV7> { route, verb }| {
            let verb = Finishes(vec![verb.into()]);
            heed(ToShard { route, verb })
        });
    }

    /// Like `serve`, for what a parent sends to a child, which has no leader of its own yet.
    fn serve_children<V: Verb, Work>(
        &self,
        server: &Server,
        work: fn(Rc<Replica>, Rc<LeaderTerm>, V) -> Work,
    ) where
        Work: Future<Output = Result<V::Answer, Refusal>> + 'static,
    {
        let shards = self.clone();
        server.on_request(move |ToShard { route, verb }, responder| {
            let (host, shards) = (&shards.node.host, shards.clone());
            host.spawn(async move {
                let hint = shards.node.replicas.await_leader(route.shard.into()).await;
                let replica = shards.replica(route.shard);
                let Some((leader_term, replica)) =
                    replica.and_then(|it| Some((it.leader_term()?, it)))
                else {
                    return responder.reply(&Err(Refusal::NotLeader(hint.map(|it| it.address))));
                };
                let work = work(replica.clone(), leader_term.clone(), verb);
                let answer = replica.within(&leader_term, work).await;
                responder.reply(&answer.unwrap_or_else(|deposed| Err(deposed.into())));
            });
        });
    }

    /// The leader here, even if it is only about to serve; or else where it most likely is.
    async fn find_leader(&self, shard: ShardId) -> Result<Rc<Leader>, Option<Address>> {
        if let Some(leader) = self.leader(shard) {
            return Ok(leader);
        }
        let hint = self.await_leader(shard).await;
        self.leader(shard).ok_or(hint)
    }

    fn leader(&self, shard: ShardId) -> Option<Rc<Leader>> {
        self.replica(shard)?.leader()
    }

    /// Boxed, so that it does not swell the task of every request.
    fn await_leader(&self, shard: ShardId) -> LocalFuture<'_, Option<Address>> {
        Box::pin(async move {
            let node = &self.node;
            let hint = node.replicas.await_leader(shard.into()).await;
            if let Some(replica) = self.replica(shard) {
                let _either_way = node
                    .host
                    .timeout(HOLD_TIMEOUT, replica.await_service())
                    .await;
            }
            hint.map(|member| member.address)
        })
    }
}

impl Leader {
    /// A request is dealt for a whole route, so it is good only for a leader with just those slots.
    fn check_route(&self, Route { slots, .. }: Route) -> Result<(), Refusal> {
        match slots.last.cmp(&self.slots.last) {
            Ordering::Equal => Ok(()),
            Ordering::Greater if base::planted!("serve-split-off-slots") => Ok(()),
            Ordering::Greater => Err(Refusal::SplitOff(self.children.clone())),
            // The caller knows of a split that this leader does not, which a successor has made.
            Ordering::Less => Err(Refusal::NotLeader(None)),
        }
    }

    fn heed_finishes(
        self: &Rc<Self>,
        route: Route,
        finishes: &[Finish],
        waiters: &EntryWaiters<Finishing>,
    ) {
        self.pass_to_children(route, finishes);
        // A recovery lists marks apart from the log, so behind its fence none may pass from one to the other.
        let is_frozen = self.carrying.is_on() && self.node.bulletin.is_fenced();
        if !self.is_in_term() || is_frozen || self.carrying.is_behind() {
            return;
        }
        let conclude = async |leader: Rc<Self>, all| {
            let concluding = pin!(Finishing::conclude_together(all, &leader));
            let _deposed = leader.within_term(concluding).await;
        };
        for finishes in finishes.chunks(verbs::PREFETCHED_TOGETHER) {
            verbs::prefetch_finishes(self, finishes);
            for &finish in finishes {
                if !self.refers_to_the_oracle(finish)
                    && let Some(finishing) = verbs::finish(self, finish)
                {
                    waiters.add((self, finishing.entry()), finishing, conclude);
                }
            }
        }
    }

    fn pass_to_children(&self, route: Route, finishes: &[Finish]) {
        if route.slots.last > self.slots.last {
            base::rare!("shard: a finish is passed on to a child");
            let (first, last) = (Slot(self.slots.last.0 + 1), route.slots.last);
            let router = &self.node.router;
            router.learn(&self.children);
            for route in router.routes(SlotRange { first, last }) {
                finishes
                    .iter()
                    .for_each(|it| router.send_finish(route, *it));
            }
        }
    }
}
