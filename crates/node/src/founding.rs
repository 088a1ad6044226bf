//! An oracle settles the [`Charter`] with the others, keeps it, and keeps it up to date.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, ClusterId, Host, NodeId, Signal};
use futures_util::FutureExt;
use futures_util::future::{join_all, select};
use placement::messages::{PATIENCE, Setback};
use placement::{Council, Keeper, Membership, Refusal, Reporter};
use rpc::{CallError, Links, Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use storage::Log;

use crate::StartError;
use crate::charter::{Charter, Stance, Step, charter_of_a_survivor, next_step};
use crate::identity::Identity;

/// The pause between rounds of asking the other oracles.
const PAUSE: Duration = Duration::from_millis(100);
/// The same, once this one has started.
const GOSSIP_PAUSE: Duration = Duration::from_millis(500);
/// How long an oracle of an established cluster waits for another to confirm its charter.
const LONELY_PATIENCE: Duration = Duration::from_secs(5);

/// Asks an oracle where it stands.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AskStance {
    ToKnow,
    /// The asker will write a charter if nobody has one.
    ToFound,
}

impl Message for AskStance {
    const METHOD: Method = Method::Charter;
}

impl Request for AskStance {
    type Reply = Stance;
}

/// Asks the first oracle to try, once, to write a charter.
#[derive(Serialize, Deserialize)]
pub(crate) struct Found;

impl Message for Found {
    const METHOD: Method = Method::Found;
}

/// Holds an oracle's charter, and shows it to whoever asks.
pub(crate) struct Notary {
    host: Host,
    log: Rc<dyn Log>,
    stance: RefCell<Stance>,
    /// Known once a charter is on the disk.
    id: Cell<Option<NodeId>>,
    kept: Signal,
    is_asked_to_found: Cell<bool>,
    /// The founder has been told where this oracle stands since it last began to ask the others.
    has_told_founder: Cell<bool>,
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
        if let Some(charter) = &stance.charter {
            check(charter, &stance)?;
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
            on_removal: Cell::default(),
        });
        let this = notary.clone();
        server.on_request(move |purpose: AskStance, responder| {
            if purpose == AskStance::ToFound {
                this.has_told_founder.set(true);
            }
            responder.reply(&this.stance.borrow());
        });
        let this = notary.clone();
        server.on_message(move |Found| this.is_asked_to_found.set(is_founder));
        Ok(notary)
    }

    /// Waits until this oracle has a charter on its disk that another oracle shares, or that no other
    /// is left to share.
    pub async fn settle(
        &self,
        links: &Links,
        reporter: &Reporter,
    ) -> Result<Membership, StartError> {
        let (mut heard, began) = (Vec::new(), self.host.now());
        loop {
            let purpose = match self.is_asked_to_found.take() {
                true => AskStance::ToFound,
                false => AskStance::ToKnow,
            };
            self.has_told_founder.set(false);
            let own = self.stance.borrow().clone();
            if let Some(charter) = &own.charter {
                reporter.note_cluster(charter.cluster);
            }
            heard = ask(links, others(&own, &heard).iter(), purpose).await?;
            match next_step(&own, &heard) {
                Step::Proceed(charter) => return self.keep(charter).await,
                Step::Enrol(oracles) => {
                    match placement::enrol(links, reporter, None, oracles).await {
                        Ok(()) => tracing::info!("admitted as a spare oracle"),
                        Err(Some(Setback::Refused(refusal))) => return Err(refusal.into()),
                        Err(setback) => reporter.waiting(setback.unwrap_or(Setback::NotLeader)),
                    }
                }
                Step::Refuse(refusal) => return Err(refusal.into()),
                // The founder may have lost this charter with its disk, and be writing another on
                // this oracle's word that it has none.
                Step::Copy(_) if self.has_told_founder.get() => {}
                Step::Copy(charter) => {
                    if charter.established {
                        base::rare!("node: an empty oracle learns its cluster from the others");
                    }
                    check(&charter, &own)?;
                    self.stance.borrow_mut().charter = Some(charter.clone());
                    return self.keep(charter).await;
                }
                Step::MayFound(oracles) if purpose == AskStance::ToFound => {
                    let cluster = ClusterId(self.host.random());
                    tracing::info!(%cluster, "founding the cluster");
                    self.keep(Charter::new(cluster, oracles)).await?;
                }
                Step::MayFound(_) => reporter.waiting(Setback::NotFounded),
                Step::Wait(obstacle) => match charter_of_a_survivor(&own, &heard) {
                    Some(charter) if self.host.now() - began > LONELY_PATIENCE => {
                        return self.keep(charter).await;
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
            let oracles = self.charter_when(|_| true).await.council.addresses();
            match placement::enrol(&links, &reporter, Some(own), oracles).await {
                Ok(()) | Err(Some(Setback::Refused(_))) => return,
                Err(_) => self.host.sleep(PAUSE).await,
            }
        }
    }

    /// Follows this oracle's own replica of the map and the other oracles' charters, for ever.
    /// A spare has no replica, and one that has lost its seat is sent no more of the log.
    pub async fn keep_up(self: Rc<Self>, links: Links, keeper: Keeper) {
        loop {
            let known = self.charter_when(|_| true).await;
            keeper.note_council(known.council.clone());
            let from_map = pin!(learn_from_map(known.clone(), &keeper).map(Ok));
            let from_others = pin!(self.learn_from_others(known.clone(), &links));
            let (charter, _) = select(from_map, from_others).await.factor_first();
            let kept = match charter {
                Ok(charter) if charter == known => continue,
                Ok(charter) => self.keep(charter).await,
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
        (stance.charter.as_ref()).map_or(Vec::new(), |it| it.council.addresses())
    }

    pub async fn charter_when(&self, holds: impl Fn(&Council) -> bool) -> Charter {
        let found = || (self.stance.borrow().charter.clone()).filter(|it| holds(&it.council));
        self.kept.wait_for(found).await
    }

    async fn learn_from_others(
        &self,
        mut charter: Charter,
        links: &Links,
    ) -> Result<Charter, Refusal> {
        self.host.sleep(GOSSIP_PAUSE).await;
        let own = self.stance.borrow().profile.address.clone();
        let oracles = charter.council.addresses();
        let others = oracles.iter().filter(|it| **it != own);
        let stances = ask(links, others, AskStance::ToKnow).await?;
        (stances.iter().flat_map(|it| &it.charter)).for_each(|it| charter.learn(it));
        Ok(charter)
    }

    /// Fails if the charter says that this oracle has been removed.
    async fn keep(&self, charter: Charter) -> Result<Membership, StartError> {
        let own = self.stance.borrow().clone();
        let membership = Membership {
            cluster: charter.cluster,
            node: charter.council.recognise(&own.profile, self.id.get())?,
        };
        let is_on_disk = self.id.get().is_some() && own.charter.as_ref() == Some(&charter);
        if !is_on_disk {
            let identity = Identity::new(&own.profile, membership, Some(charter));
            identity.save(&*self.log).await?;
            self.id.set(Some(membership.node));
            self.stance.borrow_mut().charter = identity.charter;
            self.kept.notify();
        }
        Ok(membership)
    }
}

async fn learn_from_map(mut charter: Charter, keeper: &Keeper) -> Charter {
    let known = (charter.established, charter.council.version());
    let map = keeper.map_when(|it| (it.is_established(), it.council_version()) > known);
    let map = map.await;
    (charter.established, charter.council) = (map.is_established(), map.council());
    charter
}

/// Whom to ask: those that `own` was told of, and those that any charter names.
fn others(own: &Stance, heard: &[Stance]) -> Vec<Address> {
    let charters = heard.iter().chain([own]).flat_map(|it| &it.charter);
    let named = charters.filter(|it| it.established);
    let mut others: Vec<_> = named.flat_map(|it| it.council.addresses()).collect();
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
    let calls = oracles.map(|oracle| links.to(oracle).call(&purpose, PATIENCE));
    let answers = join_all(calls).await;
    match (answers.iter()).any(|it| matches!(it, Err(CallError::Barred))) {
        true => Err(Refusal::Removed),
        false => Ok(answers.into_iter().flatten().collect()),
    }
}

/// Checks that `charter` is one for this oracle as it was started. Once the cluster is established
/// its oracles may change, and only the latest council can say.
fn check(charter: &Charter, own: &Stance) -> Result<(), StartError> {
    if charter.established {
        return Ok(());
    }
    let map = charter.first_map();
    let oracles = map.oracles();
    if oracles != own.oracles {
        let oracles: Vec<_> = oracles.iter().map(Address::as_str).collect();
        return Err(StartError::OtherOracles(oracles.join(",")));
    }
    map.recognise(&own.profile)?;
    Ok(())
}
