//! An oracle settles the [`BootstrapRecord`] with the others, keeps it, and keeps it up to date.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, ClusterId, Host, NodeId, Signal};
use futures_util::FutureExt;
use futures_util::future::{join_all, select};
use placement::messages::{Setback, TIMEOUT};
use placement::{MapReplica, Membership, OracleMembership, Refusal, Reporter};
use rpc::{CallError, Links, Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use storage::Log;

use crate::StartError;
use crate::bootstrap_record::{
    BootstrapRecord, Stance, Step, bootstrap_record_of_a_survivor, next_step,
};
use crate::identity::Identity;

/// The pause between rounds of asking the other oracles.
const PAUSE: Duration = Duration::from_millis(100);
/// The same, once this one has started.
const GOSSIP_PAUSE: Duration = Duration::from_millis(500);
/// How long an oracle of an established cluster waits for another to confirm its bootstrap record.
const LONELY_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks an oracle where it stands.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AskStance {
    ToKnow,
    /// The asker will write a bootstrap record if nobody has one.
    ToFound,
    /// The asker, at this address, is to be asked in turn. One that has missed its admission does not know it.
    Gossip(Address),
}

impl Message for AskStance {
    const METHOD: Method = Method::BootstrapRecord;
}

impl Request for AskStance {
    type Reply = Stance;
}

/// Asks the first oracle to try, once, to write a bootstrap record.
#[derive(Serialize, Deserialize)]
pub(crate) struct Found;

impl Message for Found {
    const METHOD: Method = Method::Found;
}

/// Holds an oracle's bootstrap record, and shows it to whoever asks.
pub(crate) struct Notary {
    host: Host,
    log: Rc<dyn Log>,
    stance: RefCell<Stance>,
    /// Known once a bootstrap record is on the disk.
    id: Cell<Option<NodeId>>,
    kept: Signal,
    is_asked_to_found: Cell<bool>,
    /// The founder has been told where this oracle stands since it last began to ask the others.
    has_told_founder: Cell<bool>,
    /// The oracles that have asked to compare since this one last did.
    askers: RefCell<BTreeSet<Address>>,
    pub on_removal: Cell<Option<Box<dyn FnOnce()>>>,
}

impl Notary {
    pub fn serve(
        host: &Host,
        server: &Server,
        log: Rc<dyn Log>,
        stance: Stance,
        id: Option<NodeId>,
    ) -> Result<Rc<Self>, StartError> {
        if let Some(bootstrap_record) = &stance.bootstrap_record {
            check(bootstrap_record, &stance)?;
        }
        let is_founder = stance.may_found() && stance.oracles[0] == stance.profile.address;
        let notary = Rc::new(Self {
            host: host.clone(),
            log,
            stance: RefCell::new(stance),
            id: id.into(),
            kept: Signal::default(),
            is_asked_to_found: Cell::new(false),
            has_told_founder: Cell::new(false),
            askers: RefCell::default(),
            on_removal: Cell::default(),
        });
        let this = notary.clone();
        server.on_request(move |purpose: AskStance, responder| {
            match purpose {
                AskStance::ToKnow => {}
                AskStance::ToFound => this.has_told_founder.set(true),
                AskStance::Gossip(asker) => this.askers.borrow_mut().extend([asker]),
            }
            responder.reply(&this.stance.borrow());
        });
        let this = notary.clone();
        server.on_message(move |Found| this.is_asked_to_found.set(is_founder));
        Ok(notary)
    }

    /// Waits until this oracle has a bootstrap record on its disk that another oracle shares, or that
    /// no other is left to share.
    pub async fn settle(
        &self,
        links: &Links,
        reporter: &Reporter,
    ) -> Result<Membership, StartError> {
        let (mut heard, began) = (Vec::new(), self.host.now());
        loop {
            // To go on asking so would keep distant oracles from ever copying the record that it has written.
            let has_record = self.stance.borrow().bootstrap_record.is_some();
            let purpose = match self.is_asked_to_found.take() && !has_record {
                true => AskStance::ToFound,
                false => AskStance::ToKnow,
            };
            self.has_told_founder.set(false);
            let own = self.stance.borrow().clone();
            if let Some(bootstrap_record) = &own.bootstrap_record {
                reporter.note_cluster(bootstrap_record.cluster);
            }
            heard = ask(links, others(&own, &heard).iter(), purpose.clone()).await?;
            match next_step(&own, &heard) {
                Step::Proceed(bootstrap_record) => return self.keep(bootstrap_record).await,
                Step::Enrol(oracles) => {
                    match placement::enrol(links, reporter, None, oracles).await {
                        Ok(()) => tracing::info!("admitted as a spare oracle"),
                        Err(Some(Setback::Refused(refusal))) => return Err(refusal.into()),
                        Err(setback) => reporter.waiting(setback.unwrap_or(Setback::NotLeader)),
                    }
                }
                Step::Refuse(refusal) => return Err(refusal.into()),
                // The founder may have lost this bootstrap record with its disk, and be writing another on
                // this oracle's word that it has none.
                Step::Copy(_) if self.has_told_founder.get() => {}
                Step::Copy(bootstrap_record) => {
                    if bootstrap_record.established {
                        base::rare!("node: an empty oracle learns its cluster from the others");
                    }
                    check(&bootstrap_record, &own)?;
                    self.stance.borrow_mut().bootstrap_record = Some(bootstrap_record.clone());
                    return self.keep(bootstrap_record).await;
                }
                Step::MayFound(oracles) if purpose == AskStance::ToFound => {
                    let cluster = ClusterId(self.host.random());
                    tracing::info!(%cluster, "founding the cluster");
                    self.keep(BootstrapRecord::new(cluster, oracles)).await?;
                }
                Step::MayFound(_) => reporter.waiting(Setback::NotFounded),
                Step::Wait(obstacle) => match bootstrap_record_of_a_survivor(&own, &heard) {
                    Some(bootstrap_record) if self.host.now() - began > LONELY_TIMEOUT => {
                        return self.keep(bootstrap_record).await;
                    }
                    _ => reporter.waiting(obstacle),
                },
            }
            self.host.sleep(PAUSE).await;
        }
    }

    /// Has the map record this oracle's key, so that it can be barred if the oracle is removed.
    pub async fn show_key(self: Rc<Self>, links: Links, reporter: Reporter, own: Membership) {
        loop {
            let oracles = self
                .bootstrap_record_when(|_| true)
                .await
                .oracle_membership
                .addresses();
            match placement::enrol(&links, &reporter, Some(own), oracles).await {
                Ok(()) | Err(Some(Setback::Refused(_))) => return,
                Err(_) => self.host.sleep(PAUSE).await,
            }
        }
    }

    /// Follows this oracle's own replica of the map and the other oracles' bootstrap records, for ever.
    /// A spare has no replica, and one that has lost its seat is sent no more of the log.
    pub async fn keep_up(self: Rc<Self>, links: Links, map_replica: MapReplica) {
        loop {
            let known = self.bootstrap_record_when(|_| true).await;
            map_replica.note_oracle_membership(known.oracle_membership.clone());
            let from_map = pin!(learn_from_map(known.clone(), &map_replica).map(Ok));
            let from_others = pin!(self.learn_from_others(known.clone(), &links));
            let (bootstrap_record, _) = select(from_map, from_others).await.factor_first();
            let kept = match bootstrap_record {
                Ok(bootstrap_record) if bootstrap_record == known => continue,
                Ok(bootstrap_record) => self.keep(bootstrap_record).await,
                Err(refusal) => Err(refusal.into()),
            };
            if let Err(StartError::Refused(Refusal::Removed)) = kept
                && let Some(act) = self.on_removal.take()
            {
                act();
            }
            self.host.or_halt(kept);
        }
    }

    pub fn oracles(&self) -> Vec<Address> {
        let stance = self.stance.borrow();
        (stance.bootstrap_record.as_ref()).map_or(Vec::new(), |it| it.oracle_membership.addresses())
    }

    pub async fn bootstrap_record_when(
        &self,
        holds: impl Fn(&OracleMembership) -> bool,
    ) -> BootstrapRecord {
        let found = || {
            (self.stance.borrow().bootstrap_record.clone())
                .filter(|it| holds(&it.oracle_membership))
        };
        self.kept.wait_for(found).await
    }

    async fn learn_from_others(
        &self,
        mut bootstrap_record: BootstrapRecord,
        links: &Links,
    ) -> Result<BootstrapRecord, Refusal> {
        self.host.sleep(GOSSIP_PAUSE).await;
        let own = self.stance.borrow().profile.address.clone();
        let mut oracles = self.askers.take();
        oracles.retain(|_| !base::planted!("gossip-only-with-known-oracles"));
        oracles.extend(bootstrap_record.oracle_membership.addresses());
        let others = oracles.iter().filter(|it| **it != own);
        let stances = ask(links, others, AskStance::Gossip(own.clone())).await?;
        (stances.iter().flat_map(|it| &it.bootstrap_record))
            .for_each(|it| bootstrap_record.learn(it));
        Ok(bootstrap_record)
    }

    /// Fails if the bootstrap record says that this oracle has been removed.
    async fn keep(&self, bootstrap_record: BootstrapRecord) -> Result<Membership, StartError> {
        let own = self.stance.borrow().clone();
        let membership = Membership {
            cluster: bootstrap_record.cluster,
            node: bootstrap_record
                .oracle_membership
                .recognise(&own.profile, self.id.get())?,
        };
        let is_on_disk =
            self.id.get().is_some() && own.bootstrap_record.as_ref() == Some(&bootstrap_record);
        if !is_on_disk {
            let identity = Identity::new(&own.profile, membership, Some(bootstrap_record));
            identity.save(&*self.log).await?;
            self.id.set(Some(membership.node));
            self.stance.borrow_mut().bootstrap_record = identity.bootstrap_record;
            self.kept.notify();
        }
        Ok(membership)
    }
}

async fn learn_from_map(
    mut bootstrap_record: BootstrapRecord,
    map_replica: &MapReplica,
) -> BootstrapRecord {
    let known = (
        bootstrap_record.established,
        bootstrap_record.oracle_membership.version(),
    );
    let map =
        map_replica.map_when(|it| (it.is_established(), it.oracle_membership_version()) > known);
    let map = map.await;
    (
        bootstrap_record.established,
        bootstrap_record.oracle_membership,
    ) = (map.is_established(), map.oracle_membership());
    bootstrap_record
}

/// Whom to ask: those that `own` was told of, and those that any bootstrap record names.
fn others(own: &Stance, heard: &[Stance]) -> Vec<Address> {
    let bootstrap_records = heard
        .iter()
        .chain([own])
        .flat_map(|it| &it.bootstrap_record);
    let named = bootstrap_records.filter(|it| it.established);
    let mut others: Vec<_> = named
        .flat_map(|it| it.oracle_membership.addresses())
        .collect();
    others.extend_from_slice(&own.oracles);
    others.retain(|it| *it != own.profile.address);
    others.sort();
    others.dedup();
    others
}

/// The stances of those of `oracles` that answer. A removed oracle is told only that its key is barred.
pub(crate) async fn ask(
    links: &Links,
    oracles: impl Iterator<Item = &Address>,
    purpose: AskStance,
) -> Result<Vec<Stance>, Refusal> {
    let calls = oracles.map(|oracle| links.to(oracle).call(&purpose, TIMEOUT));
    let answers = join_all(calls).await;
    match (answers.iter()).any(|it| matches!(it, Err(CallError::Barred))) {
        true => Err(Refusal::Removed),
        false => Ok(answers.into_iter().flatten().collect()),
    }
}

/// Checks that `bootstrap_record` is one for this oracle as it was started. Once the cluster is established
/// its oracles may change, and only the latest oracle membership can say.
fn check(bootstrap_record: &BootstrapRecord, own: &Stance) -> Result<(), StartError> {
    if bootstrap_record.established {
        return Ok(());
    }
    let map = bootstrap_record.first_map();
    let oracles = map.oracles();
    if oracles != own.oracles {
        let oracles: Vec<_> = oracles.iter().map(Address::as_str).collect();
        return Err(StartError::OtherOracles(oracles.join(",")));
    }
    map.recognise(&own.profile)?;
    Ok(())
}
