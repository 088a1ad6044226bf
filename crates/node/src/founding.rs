//! An oracle's first moments: it settles the [`Charter`] with the other two, and keeps it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Address, ClusterId, Host};
use futures_util::future::join_all;
use placement::messages::{PATIENCE, Setback};
use placement::{Membership, Reporter};
use rpc::{Links, Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use storage::Log;

use crate::StartError;
use crate::charter::{Charter, Stance, Step, next_step};
use crate::identity::Identity;

/// The pause between rounds of asking the other oracles.
const PAUSE: Duration = Duration::from_millis(100);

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
    is_asked_to_found: Cell<bool>,
    /// The founder has been told where this oracle stands since it last began to ask the others.
    has_told_founder: Cell<bool>,
}

impl Notary {
    pub fn serve(
        host: &Host,
        server: &Server,
        log: Rc<dyn Log>,
        stance: Stance,
    ) -> Result<Rc<Self>, StartError> {
        if let Some(charter) = &stance.charter {
            check(charter, &stance)?;
        }
        let is_founder = stance.oracles[0] == stance.profile.address;
        let notary = Rc::new(Self {
            host: host.clone(),
            log,
            stance: RefCell::new(stance),
            is_asked_to_found: Cell::new(false),
            has_told_founder: Cell::new(false),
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

    /// Waits until this oracle has a charter on its disk that another oracle shares.
    pub async fn settle(&self, links: &Links, reporter: &Reporter) -> Result<Charter, StartError> {
        loop {
            let purpose = match self.is_asked_to_found.take() {
                true => AskStance::ToFound,
                false => AskStance::ToKnow,
            };
            self.has_told_founder.set(false);
            let own = self.stance.borrow().clone();
            let others = own.oracles.iter().filter(|it| **it != own.profile.address);
            match next_step(&own, &ask(links, others, purpose).await) {
                Step::Proceed(charter) => return Ok(charter),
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
                    self.keep(&charter).await?;
                    return Ok(charter);
                }
                Step::MayFound(oracles) if purpose == AskStance::ToFound => {
                    let cluster = ClusterId(self.host.random());
                    tracing::info!(%cluster, "founding the cluster");
                    let established = false;
                    self.keep(&Charter {
                        cluster,
                        oracles,
                        established,
                    })
                    .await?;
                }
                Step::MayFound(_) => reporter.waiting(Setback::NotFounded),
                Step::Wait(obstacle) => reporter.waiting(obstacle),
            }
            self.host.sleep(PAUSE).await;
        }
    }

    /// Notes for good that the oracles' groups may never again start afresh.
    pub async fn note_established(&self, mut charter: Charter) {
        charter.established = true;
        if self.stance.borrow().charter.as_ref() != Some(&charter) {
            self.host.or_halt(self.keep(&charter).await);
        }
    }

    async fn keep(&self, charter: &Charter) -> Result<(), StartError> {
        let profile = self.stance.borrow().profile.clone();
        let membership = Membership {
            cluster: charter.cluster,
            node: charter.first_map().recognise(&profile)?,
        };
        let identity = Identity::new(&profile, membership, Some(charter.clone()));
        identity.save(&*self.log).await?;
        self.stance.borrow_mut().charter = identity.charter;
        Ok(())
    }
}

/// The stances of those of `oracles` that answer.
pub(crate) async fn ask(
    links: &Links,
    oracles: impl Iterator<Item = &Address>,
    purpose: AskStance,
) -> Vec<Stance> {
    let calls = oracles.map(|oracle| links.to(oracle).call(&purpose, PATIENCE));
    join_all(calls).await.into_iter().flatten().collect()
}

/// Checks that `charter` is one for this oracle as it was started.
fn check(charter: &Charter, own: &Stance) -> Result<(), StartError> {
    let map = charter.first_map();
    let oracles = map.oracles();
    if oracles != own.oracles {
        let oracles: Vec<_> = oracles.iter().map(Address::as_str).collect();
        return Err(StartError::OtherOracles(oracles.join(",")));
    }
    map.recognise(&own.profile)?;
    Ok(())
}
