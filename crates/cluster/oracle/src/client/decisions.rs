//! The client's calls on the log of decisions.
//!
//! Decisions, questions and timestamps gather in separate batches, which share a frame when they
//! leave together. So no snapshot or question waits for the sync of an unrelated decision.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Instant, Timestamp};
use futures_lite::future::or;
use futures_util::TryFutureExt;
use futures_util::future::Either::{Left, Right};
use multiraft::Position;
use rpc::{CallError, Link};

use super::batches::{Batch, Gathered, Route};
use super::regions::first_of;
use super::{CALL_TIMEOUT, Client, MAX_TIMESTAMPS_IN_A_BATCH, State};
use crate::carried::MAX_PART_OVERHEAD_BYTES;
use crate::format::MAX_ITEM_BYTES;
use crate::protocol::{
    Ask, AwaitReceipt, Cargo, Commit, Conflicts, Decide, DecideCarrying, DecideSpaced, Decided,
    Grant, Part, Progress, Proposal, Refusal, Reply, Summarize,
};
use crate::{
    Answer, Carried, Decision, NoTicket, Outcome, Recorded, Tenure, Ticket, Unavailable, Verdict,
};

/// All that a batch has for the oracle's log.
#[derive(Default)]
pub struct Appends {
    proposals: Vec<Proposal>,
    /// Those of the proposals, as far as the last that has one.
    gaps: Vec<u32>,
    /// How many rivals and watchers the proposals name.
    conflicts: usize,
    positions: BTreeMap<GroupId, Position>,
    watermark: Ticket,
    cargo: Cargo,
    logged: Vec<(Tenure, Timestamp)>,
    /// How many spare timestamps the threads that have forwarded these want.
    spares: u32,
}

/// The outcome of [`Appends`].
pub struct Appended {
    /// One for each proposal.
    verdicts: Vec<Verdict>,
    spares: Grant,
    /// A committed entry, at or after the record of each verdict.
    position: Position,
}

impl Gathered for Appends {
    /// As many as a group has entries in flight.
    const MAX_IN_FLIGHT: usize = 4;
    /// A batch that waits out a sync at the gateway waits for another at the oracles, so they leave more often than that.
    const AT_A_GATEWAY: (usize, Duration) = (8, Duration::from_micros(200));
    type Reply = Appended;
}

impl Gathered for Ask {
    const MAX_IN_FLIGHT: usize = 4;
    type Reply = Vec<Option<Answer>>;
}

impl Appends {
    /// Returns the place of the verdict in the reply.
    fn propose(&mut self, ticket: Ticket, commit: Option<Commit>) -> usize {
        self.proposals.push(Proposal { ticket, commit });
        self.proposals.len() - 1
    }

    /// Gives the next proposal these rows.
    fn carry(&mut self, carried: &[Carried]) {
        for Carried { tenure, rows } in carried {
            if !base::planted!("carry-without-a-position") {
                self.report(&[(tenure.shard, tenure.position)]);
            }
            self.cargo.rows.extend_from_slice(rows);
            self.cargo.parts.push(Part {
                proposal: self.proposals.len() as u32,
                tenure: *tenure,
                bytes: rows.len() as u32,
            });
        }
    }

    pub fn report_logged(&mut self, tenure: Tenure, resolved: Timestamp) {
        self.logged.push((tenure, resolved));
    }

    /// Adds a batch that has been forwarded, after its own proposals.
    fn join(&mut self, other: Self) {
        let Self {
            proposals,
            gaps,
            conflicts,
            positions,
            watermark,
            cargo,
            logged,
            spares,
        } = other;
        let earlier = self.proposals.len();
        if !gaps.is_empty() {
            self.gaps.resize(earlier, 0);
            self.gaps.extend(gaps);
        }
        self.proposals.extend(proposals);
        self.conflicts += conflicts;
        positions.into_iter().for_each(|it| self.report(&[it]));
        self.watermark = self.watermark.max(watermark);
        self.cargo.rows.extend(cargo.rows);
        for mut part in cargo.parts {
            if !base::planted!("carry-forwarded-rows-for-another-thread") {
                part.proposal += earlier as u32;
            }
            self.cargo.parts.push(part);
        }
        self.logged.extend(logged);
        self.spares += spares;
    }

    /// How many tickets it names.
    fn items(&self) -> usize {
        self.proposals.len() + self.conflicts
    }

    fn carried_bytes(&self) -> usize {
        self.cargo.size() + self.logged.len() * MAX_PART_OVERHEAD_BYTES
    }

    fn report(&mut self, positions: &[(GroupId, Position)]) {
        for &(shard, position) in positions {
            let highest = self.positions.entry(shard).or_default();
            *highest = position.max(*highest);
        }
    }
}

impl Appended {
    fn verdict(&self, place: usize) -> Result<Verdict, Unavailable> {
        self.verdicts.get(place).copied().ok_or(Unavailable)
    }
}

/// Each call that returns a future is made at once, whether or not the future is polled.
impl Client {
    /// A ticket, if one is at hand.
    pub fn spare_ticket(&self) -> Option<Ticket> {
        let (now, latest) = (self.0.host.now(), self.0.links.generation().get());
        self.0.spares.borrow_mut().ticket(now, latest)
    }

    /// A ticket that nobody else has. Under load it costs no round trip.
    pub async fn ticket(&self) -> Result<Ticket, NoTicket> {
        if let Some(ticket) = self.spare_ticket() {
            return Ok(ticket);
        }
        let stamp = self.now().await?;
        if self.0.spares.borrow().is_full() {
            return Err(NoTicket::Full);
        }
        Ok(self.spare_ticket().unwrap_or(Ticket(stamp.timestamp)))
    }

    /// Asks for a commit. After an error, the transaction may or may not commit.
    pub fn decide(
        &self,
        decision: Decision,
    ) -> impl Future<Output = Result<Verdict, Unavailable>> + use<> {
        self.decide_borrowed(&decision)
    }

    /// The same, for a caller that keeps the decision in case it must ask again.
    pub fn decide_borrowed(
        &self,
        decision: &Decision,
    ) -> impl Future<Output = Result<Verdict, Unavailable>> + use<> {
        let &Decision {
            ticket,
            planned,
            changes_catalog,
            above,
            gap,
            ref reads,
            ref watchers,
            ref proxies,
            ref positions,
            ref carried,
        } = decision;
        let bytes = carried.iter().map(|it| it.rows.len()).sum::<usize>();
        if bytes.max(carried.len() * MAX_PART_OVERHEAD_BYTES) > self.max_carried_bytes() {
            return Left(std::future::ready(Ok(Verdict::Declined)));
        }
        let named = watchers.len() + proxies.len() + reads.as_ref().map_or(0, |it| it.rivals.len());
        let has_conflicts = reads.is_some() || named > 0;
        let conflicts = has_conflicts.then(|| {
            Box::new(Conflicts {
                reads: reads.clone(),
                watchers: watchers.clone(),
                proxies: proxies.clone(),
            })
        });
        let clearance = above.0.saturating_sub(ticket.0.0);
        let commit = Commit {
            planned,
            changes_catalog,
            clearance,
            conflicts,
        };
        let batch = self.appends();
        let place = batch.add(|it| {
            it.conflicts += named;
            it.report(positions);
            it.carry(carried);
            if gap > 0 {
                it.gaps.resize(it.proposals.len(), 0);
                it.gaps.push(gap);
            }
            it.propose(ticket, Some(commit))
        });
        Right(async move { batch.reply().await?.verdict(place) })
    }

    /// Asks for an abort, and returns the outcome that stands.
    pub fn abort(
        &self,
        ticket: Ticket,
    ) -> impl Future<Output = Result<Outcome, Unavailable>> + use<> {
        let batch = self.appends();
        let place = batch.add(|it| it.propose(ticket, None));
        async move {
            match batch.reply().await?.verdict(place)? {
                Verdict::Decided(outcome) => Ok(outcome),
                _ => Err(Unavailable),
            }
        }
    }

    /// Records that shards have committed these entries.
    pub fn report(
        &self,
        positions: &[(GroupId, Position)],
    ) -> impl Future<Output = Result<(), Unavailable>> + use<> {
        let batch = self.appends();
        batch.add(|it| it.report(positions));
        async move { batch.reply().await.map(drop) }
    }

    /// Raises the watermark. No ticket below it may be prepared at any shard, now or later.
    pub fn forget(
        &self,
        watermark: Ticket,
    ) -> impl Future<Output = Result<(), Unavailable>> + use<> {
        let batch = self.appends();
        batch.add(|it| it.watermark = it.watermark.max(watermark));
        async move { batch.reply().await.map(drop) }
    }

    /// Says what a reader at `snapshot` is to make of each ticket. It fails if the oracle has issued
    /// nothing as late as `snapshot`.
    pub fn ask(
        &self,
        tickets: &[Ticket],
        snapshot: Timestamp,
    ) -> impl Future<Output = Result<Vec<Answer>, Unavailable>> + use<> {
        let most = self.most_items();
        let parts = Vec::from_iter(tickets.chunks(most).map(|tickets| {
            let sender = || {
                let state = self.0.clone();
                (Route::Direct, async move |request| state.ask(request).await)
            };
            let is_full = |it: &Ask| it.0.len() + tickets.len() > most;
            let batch = self.0.questions.open(&self.0.host, is_full, sender);
            let places = batch.add(|Ask(questions)| {
                questions.extend(tickets.iter().map(|&ticket| (ticket, snapshot)));
                questions.len() - tickets.len()..questions.len()
            });
            (batch, places)
        }));
        async move {
            let mut answers = Vec::new();
            for (batch, places) in parts {
                for answer in batch.reply().await?.get(places).ok_or(Unavailable)? {
                    answers.push(answer.ok_or(Unavailable)?);
                }
            }
            Ok(answers)
        }
    }

    /// Records `news` of a sequence, and with it that position of its shard. Returns its latest state.
    pub async fn latest_draw(
        &self,
        sequence: &base::Key,
        news: Option<crate::Draw>,
    ) -> Result<Option<crate::Draw>, Unavailable> {
        let request = crate::protocol::LatestDraw(sequence.clone(), news);
        let ask = async |primary: &Link| primary.call(&request, CALL_TIMEOUT).await;
        Ok(self.0.ask_primary(ask).await?.0)
    }

    /// The latest state of `counter`, and of the others that its sequence has had.
    pub async fn draws_of_sequence(
        &self,
        counter: &base::Key,
    ) -> Result<Vec<(base::Key, crate::Draw)>, Unavailable> {
        let request = crate::protocol::DrawsOfSequence(counter.clone());
        let ask = async |primary: &Link| primary.call(&request, CALL_TIMEOUT).await;
        Ok(self.0.ask_primary(ask).await?.0)
    }

    /// Takes in all that was acknowledged, to anyone, before this call.
    pub async fn recorded(&self) -> Result<Recorded, Unavailable> {
        let ask = async |primary: &Link| primary.call(&Summarize, CALL_TIMEOUT).await;
        let (recorded, _) = self.0.ask_primary(ask).await?;
        self.0.note_position(recorded.oracle);
        Ok(recorded)
    }

    /// Has the oracle commit no more tickets below this one. What is then recorded covers all that it has.
    pub async fn void_tickets(&self, below: Ticket) -> Result<Recorded, Unavailable> {
        let request = crate::protocol::VoidTickets(below);
        let ask = async |primary: &Link| primary.call(&request, CALL_TIMEOUT).await;
        Ok(self.0.ask_primary(ask).await?.0)
    }

    /// A committed entry of the oracle's log, at or after every record of which this client has been told.
    pub fn position(&self) -> Position {
        self.0.position.get()
    }

    pub(super) fn appends(&self) -> Rc<Batch<Appends>> {
        self.appends_with_room(0, 0)
    }

    /// Adds a batch that has been forwarded to this client's own, and returns its part of the outcome.
    pub(super) fn join_appends(
        &self,
        other: Appends,
    ) -> impl Future<Output = Result<Appended, Unavailable>> + use<> {
        let batch = self.appends_with_room(other.items(), other.carried_bytes());
        let (places, earlier_spares) = batch.add(|it| {
            let (earlier, earlier_spares) = (it.proposals.len(), it.spares);
            it.join(other);
            (earlier..it.proposals.len(), earlier_spares)
        });
        async move {
            let all = batch.reply().await?;
            Ok(Appended {
                verdicts: all.verdicts.get(places).ok_or(Unavailable)?.to_vec(),
                spares: all.spares.after(earlier_spares),
                position: all.position,
            })
        }
    }

    fn appends_with_room(&self, items: usize, carried_bytes: usize) -> Rc<Batch<Appends>> {
        let sender = || {
            let (state, route) = (self.0.clone(), self.0.route());
            let send = async move |appends| state.append(appends, route).await;
            (route, send)
        };
        let is_full = |it: &Appends| {
            it.items() + items >= self.most_items()
                || it.carried_bytes() + carried_bytes >= self.0.host.limits().piece_bytes
                || it.spares >= MAX_TIMESTAMPS_IN_A_BATCH
        };
        self.0.appends.open(&self.0.host, is_full, sender)
    }

    /// How many tickets one request should name.
    fn most_items(&self) -> usize {
        (self.0.host.limits().piece_bytes / MAX_ITEM_BYTES).max(1)
    }
}

impl State {
    async fn append(&self, mut appends: Appends, route: Route) -> Result<Appended, Unavailable> {
        let (sent, spares) = (Cell::new(self.host.now()), self.wanted_spares(route));
        let others_spares = appends.spares;
        appends.spares += spares.count();
        let appended = match route {
            Route::Forwarded => self.forward_appends(appends).await?,
            _ => Box::pin(self.send_appends(appends, &sent)).await?,
        };
        let own_spares = appended.spares.after(others_spares);
        self.note_position(appended.position);
        self.links.note_oracle_time(own_spares.first.timestamp);
        self.note_term(own_spares.first.generation, own_spares);
        (self.spares.borrow_mut()).refill(own_spares, spares, sent.get());
        Ok(appended)
    }

    /// Sets `sent` to the time of each attempt.
    async fn send_appends(
        &self,
        appends: Appends,
        sent: &Cell<Instant>,
    ) -> Result<Appended, Unavailable> {
        let decide = Decide {
            proposals: appends.proposals,
            positions: Vec::from_iter(appends.positions),
            watermark: appends.watermark,
            spares: appends.spares,
            receipt: 0,
            seen: self.seen(),
        };
        let gaps = appends.gaps;
        let request = RefCell::new(DecideCarrying {
            spaced: DecideSpaced { decide, gaps },
            cargo: appends.cargo,
            logged: appends.logged,
        });
        let ask = async |primary: &Link| {
            sent.set(self.host.now());
            self.decide(primary, &request).await
        };
        let (mut decided, generation) = self.ask_primary(ask).await?;
        decided.spares.first.generation = generation;
        for verdict in &mut decided.verdicts {
            if let Verdict::OtherEpoch(stamp) = verdict {
                stamp.generation = generation;
            }
        }
        Ok(Appended {
            verdicts: decided.verdicts,
            spares: decided.spares,
            position: decided.position,
        })
    }

    /// The syncs of the primary and one standby commit the entry, and the client hears of both in
    /// three hops. The primary's word that it is committed takes four, and needs no particular standby.
    async fn decide(
        &self,
        primary: &Link,
        request: &RefCell<DecideCarrying>,
    ) -> Result<Reply<Decided>, CallError> {
        let (receipt, turn) = (self.host.random(), self.witness.get());
        request.borrow_mut().spaced.decide.receipt = receipt;
        let decided = match &*request.borrow() {
            carrying if self.needs_cargo(carrying) => {
                let note_share = |(decided, share)| {
                    self.share.set(Some(share));
                    decided
                };
                Left((primary.call(carrying, CALL_TIMEOUT)).map_ok(move |it| it.map(note_share)))
            }
            DecideCarrying { spaced, .. } => Right(match spaced.gaps.is_empty() {
                true => Left(primary.call(&spaced.decide, CALL_TIMEOUT)),
                false => Right(primary.call(spaced, CALL_TIMEOUT)),
            }),
        };
        let progress_at = |oracle: &Link| oracle.call(&AwaitReceipt(receipt), CALL_TIMEOUT);
        let committed = progress_at(primary);
        let synced = Vec::from_iter(self.standbys_beside(primary, turn).iter().map(progress_at));
        let decided = match decided.await? {
            Ok(decided) => decided,
            elsewhere => return Ok(elsewhere),
        };
        let entry = decided.position;
        let Some(claim) =
            (decided.claim.as_ref()).filter(|_| !base::planted!("trust-the-primarys-sync-alone"))
        else {
            return Ok(Ok(decided));
        };
        let by_standby = async {
            let witnessed = synced
                .into_iter()
                .map(async |progress| match progress.await {
                    Ok(Progress::Synced(witness)) => claim.commits(entry, witness).then_some(()),
                    _ => None,
                });
            match first_of(witnessed).await {
                Some(()) => Ok(true),
                None => pending().await,
            }
        };
        let by_primary = async {
            let progress = committed.await;
            self.witness.set(turn + 1);
            Ok(matches!(progress?, Progress::Committed(it) if it.covers(entry)))
        };
        let is_committed: Result<bool, CallError> = or(by_standby, by_primary).await;
        Ok(is_committed?
            .then_some(decided)
            .ok_or(Refusal::NotPrimary(None)))
    }

    /// Whether a request has rows or reports, or this client wants to hear the budget.
    fn needs_cargo(&self, request: &DecideCarrying) -> bool {
        !request.cargo.parts.is_empty() || !request.logged.is_empty() || self.share.get().is_some()
    }

    async fn ask(&self, request: Ask) -> Result<Vec<Option<Answer>>, Unavailable> {
        let ask = async |primary: &Link| primary.call(&request, CALL_TIMEOUT).await;
        let (reply, _) = self.ask_primary(ask).await?;
        self.note_position(reply.position);
        Ok(reply.answers)
    }

    pub(super) fn note_position(&self, position: Position) {
        self.position.update(|it| it.max(position));
    }
}
