//! Where an oracle's requests come in.

use std::cell::RefCell;
use std::future::ready;
use std::rc::Rc;

use base::{ClusterVersion, GroupId, Host};
use multiraft::{Deposed, GroupSpec, Replicas};
use rpc::{Links, Request, Server};
use storage::Store;

use crate::disks::Disks;
use crate::lineage::TermId;
use crate::machine::{Applied, Machine};
use crate::primary::Primary;
use crate::protocol::{
    Ask, AskCalendar, AwaitReceipt, ChangeCatalog, Decide, DecideCarrying, DecideSpaced, Decided,
    DrawsOfSequence, IsDiskFilling, LatestDraw, LeapCatalog, LeapPast, Overtake, ReadCarried,
    Refusal, Second, Share, Summarize, Timestamps, UnconfirmedTimestamps, VoidTickets, WallClock,
};
use crate::receipts::Receipts;
use crate::{CarriedStatistics, Settings};

/// Runs this node's replica of the oracle, and answers clients whenever it is the primary.
pub fn serve(
    host: &Host,
    replicas: &Replicas,
    store: Rc<dyn Store>,
    links: &Links,
    server: &Server,
    group: GroupSpec,
    settings: Settings,
) -> Gauge {
    let disks = Rc::new(Disks::new(host, links, replicas, store.medium()));
    let door = Rc::new(Door {
        replicas: replicas.clone(),
        links: links.clone(),
        applied: Rc::new(Applied::new(host, store, disks.clone(), settings)),
        primary: Rc::default(),
    });
    door.open(server);
    let (standby, clock) = (replicas.clone(), host.clone());
    server.serve(move |Second| ready(standby.confirmation(GroupId::ORACLE)));
    server.on_request(move |WallClock, responder| responder.reply(&clock.wall_clock()));
    server.on_request(move |IsDiskFilling, responder| responder.reply(&disks.is_own_filling()));
    let applied = door.applied.clone();
    server.on_request(move |AskCalendar(first), responder| {
        responder.reply(&applied.calendar().since(first));
    });
    let receipts = Rc::new(Receipts::default());
    let awaited = receipts.clone();
    server.on_request(move |AwaitReceipt(receipt), responder| awaited.ask(receipt, responder));
    let machine = Machine::new(
        host,
        replicas,
        links,
        door.applied.clone(),
        receipts,
        door.primary.clone(),
    );
    replicas.open(group, Box::new(machine));
    Gauge(door.applied.clone())
}

/// Reads what this node's oracle has counted.
#[derive(Clone)]
pub struct Gauge(Rc<Applied>);

impl Gauge {
    /// Tells the oracle how to find the cluster version in force. Until then it logs nothing that waits for one.
    pub fn follow_cluster_version(&self, version: impl Fn() -> ClusterVersion + 'static) {
        let is_first = self.0.cluster_version.set(Box::new(version)).is_ok();
        assert!(is_first, "it is set once");
    }

    pub fn carried(&self) -> CarriedStatistics {
        CarriedStatistics {
            held_bytes: self.0.held().bytes(),
            ..*self.0.statistics()
        }
    }
}

/// While the lead changes hands requests wait here, so that a client is sent on only once, and to an
/// oracle that is ready for it.
struct Door {
    links: Links,
    replicas: Replicas,
    applied: Rc<Applied>,
    primary: Rc<RefCell<Option<Primary>>>,
}

impl Door {
    /// Serves the requests that only the primary answers.
    fn open(self: &Rc<Self>, server: &Server) {
        self.admit(server, async |door, it, request: Timestamps| {
            door.check_lineage(&it, request.seen).await?;
            let first = it.issuer.timestamps(request.count).await?;
            Ok(door.applied.grant(first))
        });
        self.admit(server, async |door, it, request: UnconfirmedTimestamps| {
            door.check_lineage(&it, request.seen).await?;
            let first = it.issuer.unconfirmed_timestamps(request.count).await?;
            let claim = door.replicas.claim(GroupId::ORACLE).ok_or(Deposed)?;
            Ok((door.applied.grant(first), claim))
        });
        self.admit(server, async |_, it, ChangeCatalog| {
            Ok(it.issuer.change_catalog().await?)
        });
        self.admit(server, async |_, it, LeapCatalog| {
            Ok(it.issuer.leap_catalog().await?)
        });
        self.admit(server, async |_, it, LeapPast(target)| {
            Ok(it.issuer.leap_past(target).await?)
        });
        self.admit(server, async |_, it, Overtake(target)| {
            Ok(it.issuer.overtake(target).await?)
        });
        self.admit(server, async |door, it, decide: Decide| {
            let gaps = Vec::new();
            door.decide_without_rows(it, DecideSpaced { decide, gaps })
                .await
        });
        self.admit(server, async |door, it, request| {
            door.decide_without_rows(it, request).await
        });
        self.admit(server, async |door, it, request| {
            if door.applied.settings().carried_bytes_per_second > 0 {
                door.applied.disks.ask_others();
            }
            door.decide(it, request).await
        });
        self.admit(server, async |door, it, request: ReadCarried| {
            let generation = door.links.generation().get();
            Ok(it.decider.read_carried(request, generation).await?)
        });
        self.admit(server, async |_, it, request: Ask| {
            Ok(it.decider.ask(request).await?)
        });
        self.admit(server, async |_, it, Summarize| {
            Ok(it.decider.recorded().await?)
        });
        self.admit(server, async |_, it, VoidTickets(below)| {
            it.decider.void_tickets(below);
            Ok(it.decider.recorded().await?)
        });
        self.admit(server, async |_, it, request: LatestDraw| {
            Ok(it.decider.latest_draw(request).await?)
        });
        self.admit(server, async |_, it, DrawsOfSequence(counter)| {
            Ok(it.decider.draws_of_sequence(&counter).await?)
        });
    }

    /// Has the primary answer each `R`.
    fn admit<R: Request<Reply = Result<T, Refusal>>, T: 'static>(
        self: &Rc<Self>,
        server: &Server,
        work: impl AsyncFn(&Self, Primary, R) -> Result<T, Refusal> + Copy + 'static,
    ) {
        let door = self.clone();
        server.serve(move |request| {
            let door = door.clone();
            async move {
                match work(&door, door.enter().await?, request).await {
                    Err(Refusal::NotPrimary(_)) => Err(door.await_primary().await),
                    answer => answer,
                }
            }
        });
    }

    async fn decide_without_rows(
        &self,
        primary: Primary,
        spaced: DecideSpaced,
    ) -> Result<Decided, Refusal> {
        let (cargo, logged) = Default::default();
        let request = DecideCarrying {
            spaced,
            cargo,
            logged,
        };
        Ok(self.decide(primary, request).await?.0)
    }

    async fn decide(
        &self,
        primary: Primary,
        request: DecideCarrying,
    ) -> Result<(Decided, Share), Refusal> {
        self.check_lineage(&primary, request.spaced.decide.seen)
            .await?;
        let claim = || self.replicas.claim(GroupId::ORACLE);
        Ok(primary.decider.decide(request, claim).await?)
    }

    async fn check_lineage(&self, primary: &Primary, seen: Option<TermId>) -> Result<(), Refusal> {
        if seen.is_none_or(|term| self.applied.lineage().has(term))
            || base::planted!("serve-an-undone-term")
        {
            return Ok(());
        }
        // The term may be a successor's, unless a majority still follows this primary.
        primary.issuer.clone().timestamps(1).await?;
        Err(Refusal::Undone)
    }

    async fn enter(&self) -> Result<Primary, Refusal> {
        let primary = || self.primary.borrow().clone();
        match primary() {
            Some(primary) => Ok(primary),
            None => {
                let elsewhere = self.await_primary().await;
                primary().ok_or(elsewhere)
            }
        }
    }

    async fn await_primary(&self) -> Refusal {
        let leader = Box::pin(self.replicas.await_leader(GroupId::ORACLE)).await;
        Refusal::NotPrimary(leader.map(|member| member.address))
    }
}

impl From<Deposed> for Refusal {
    fn from(_: Deposed) -> Self {
        Self::NotPrimary(None)
    }
}
