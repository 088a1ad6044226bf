//! Where an oracle's requests come in.

use std::cell::RefCell;
use std::future::ready;
use std::rc::Rc;

use base::{GroupId, Host};
use multiraft::{Deposed, GroupSpec, Replicas};
use rpc::{Links, Request, Server};
use storage::Store;

use crate::Settings;
use crate::machine::{Applied, Machine};
use crate::primary::Primary;
use crate::protocol::{
    Ask, AwaitReceipt, ChangeCatalog, Decide, Grant, LatestDraw, LeapCatalog, NotPrimary, Second,
    Summarize, Timestamps, UnconfirmedTimestamps, WallClock,
};
use crate::receipts::Receipts;

/// Runs this node's replica of the oracle, and answers clients whenever it is the primary.
pub fn serve(
    host: &Host,
    replicas: &Replicas,
    store: Rc<dyn Store>,
    links: &Links,
    server: &Server,
    group: GroupSpec,
    settings: Settings,
) {
    let door = Rc::new(Door {
        replicas: replicas.clone(),
        applied: Rc::new(Applied::new(host, store, settings)),
        primary: Rc::default(),
    });
    door.admit(server, async |door, it, Timestamps { count }| {
        let first = it.issuer.timestamps(count).await?;
        let is_full = door.applied.is_full();
        Ok(Grant { first, is_full })
    });
    door.admit(server, async |door, it, UnconfirmedTimestamps { count }| {
        let first = it.issuer.unconfirmed_timestamps(count).await?;
        let is_full = door.applied.is_full();
        let claim = door.replicas.claim(GroupId::ORACLE).ok_or(Deposed)?;
        Ok((Grant { first, is_full }, claim))
    });
    door.admit(server, async |_, it, ChangeCatalog| {
        it.issuer.change_catalog().await
    });
    door.admit(server, async |_, it, LeapCatalog| {
        it.issuer.leap_catalog().await
    });
    door.admit(server, async |door, it, request: Decide| {
        let claim = || door.replicas.claim(GroupId::ORACLE);
        it.decider.decide(request, claim).await
    });
    door.admit(server, async |_, it, request: Ask| {
        it.decider.ask(request).await
    });
    door.admit(server, async |_, it, Summarize| it.decider.recorded().await);
    door.admit(server, async |_, it, request: LatestDraw| {
        it.decider.latest_draw(request).await
    });
    let (standby, clock) = (replicas.clone(), host.clone());
    server.serve(move |Second| ready(standby.confirmation(GroupId::ORACLE)));
    server.on_request(move |WallClock, responder| responder.reply(&clock.wall_clock()));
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
}

/// While the lead changes hands requests wait here, so that a client is sent on only once, and to an
/// oracle that is ready for it.
struct Door {
    replicas: Replicas,
    applied: Rc<Applied>,
    primary: Rc<RefCell<Option<Primary>>>,
}

impl Door {
    /// Has the primary answer each `R`.
    fn admit<R: Request<Reply = Result<T, NotPrimary>>, T: 'static>(
        self: &Rc<Self>,
        server: &Server,
        work: impl AsyncFn(&Self, Primary, R) -> Result<T, Deposed> + Copy + 'static,
    ) {
        let door = self.clone();
        server.serve(move |request| {
            let door = door.clone();
            async move {
                match work(&door, door.enter().await?, request).await {
                    Ok(answer) => Ok(answer),
                    Err(Deposed) => Err(door.await_primary().await),
                }
            }
        });
    }

    async fn enter(&self) -> Result<Primary, NotPrimary> {
        let primary = || self.primary.borrow().clone();
        match primary() {
            Some(primary) => Ok(primary),
            None => {
                let elsewhere = self.await_primary().await;
                primary().ok_or(elsewhere)
            }
        }
    }

    async fn await_primary(&self) -> NotPrimary {
        let leader = Box::pin(self.replicas.await_leader(GroupId::ORACLE)).await;
        NotPrimary(leader.map(|member| member.address))
    }
}
