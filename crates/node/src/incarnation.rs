//! Keeps an oracle or a data node in its cluster's latest [`Incarnation`].
//!
//! `ledgerline recover` tells the nodes that it reaches. Any other finds itself refused by a peer of a
//! later generation, and fetches the incarnation from those that have it.
//!
//! A node saves an incarnation before it acts on it. It enters a fenced one where it stands. For any
//! other it restarts, so that nothing which it remembers of the discarded past can outlive that.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, Generation, GroupId, Host, codec};
use futures_util::future::join_all;
use placement::messages::{AskIncarnation, Reincarnate, TIMEOUT};
use placement::{Bulletin, Incarnation, Membership, Refusal};
use rpc::{Links, Server};
use storage::{DiskError, Durability, Log, LogChange};

use crate::StartError;

/// The pause between looks at whether a peer has spoken in a later generation.
const PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct SavedIncarnation {
    host: Host,
    links: Links,
    log: Rc<dyn Log>,
    bulletin: Bulletin,
    /// The latest whose write has begun.
    latest: Cell<Generation>,
    /// Unknown until the node has joined.
    membership: Cell<Option<Membership>>,
    has_replicas: Cell<bool>,
}

impl SavedIncarnation {
    /// Enters the incarnation that is on the disk, and answers for it from now on.
    pub fn load(
        host: &Host,
        links: &Links,
        server: &Server,
        log: Rc<dyn Log>,
        bulletin: &Bulletin,
    ) -> Result<Rc<Self>, DiskError> {
        let record = log.recover(GroupId::INCARNATION)?.record;
        let this = Rc::new(Self {
            host: host.clone(),
            links: links.clone(),
            log,
            bulletin: bulletin.clone(),
            latest: Cell::default(),
            membership: Cell::default(),
            has_replicas: Cell::default(),
        });
        if let Some(record) = record {
            let damaged = |error| DiskError(format!("the cluster's incarnation holds {error}"));
            this.enter(codec::decode(&record).map_err(damaged)?);
        }
        let bulletin = bulletin.clone();
        server
            .on_request(move |AskIncarnation, responder| responder.reply(&bulletin.incarnation()));
        let saved = this.clone();
        server.serve(move |Reincarnate(next)| {
            let saved = saved.clone();
            async move { saved.host.or_halt(saved.adopt(next).await) }
        });
        Ok(this)
    }

    /// Catches up with the `peers` now, if one was heard to be ahead, and whenever one is again.
    pub async fn follow(
        self: &Rc<Self>,
        membership: Membership,
        peers: impl Fn() -> Vec<Address> + 'static,
    ) -> Result<(), StartError> {
        self.membership.set(Some(membership));
        self.catch_up(&peers).await?;
        let this = self.clone();
        self.host.spawn(async move {
            loop {
                this.host.sleep(PAUSE).await;
                this.host.or_halt(this.catch_up(&peers).await);
            }
        });
        Ok(())
    }

    /// Says that the node is about to open its replicas, and so to have something to forget.
    pub fn note_replicas(&self) {
        self.has_replicas.set(true);
    }

    async fn catch_up(&self, peers: &impl Fn() -> Vec<Address>) -> Result<(), StartError> {
        if !self.links.generation().take_news() {
            return Ok(());
        }
        let ask = |peer: &Address| self.links.to(peer).call(&AskIncarnation, TIMEOUT);
        let answers = join_all(peers().iter().map(ask)).await;
        let found = answers.into_iter().flatten().flatten();
        let ours = found.filter(|it| self.member_of(it).is_some());
        if let Some(latest) = ours.max_by_key(|it| it.generation) {
            base::rare!("node: a latecomer fetches its cluster's incarnation");
            self.adopt(latest).await?;
        }
        Ok(())
    }

    fn member_of(&self, incarnation: &Incarnation) -> Option<Membership> {
        (self.membership.get()).filter(|it| it.cluster == incarnation.cluster)
    }

    /// Returns whether the node is now in that incarnation, or a later one.
    async fn adopt(&self, next: Incarnation) -> Result<bool, StartError> {
        let (Some(member), generation) = (self.member_of(&next), next.generation) else {
            return Ok(false);
        };
        if generation > self.latest.get() {
            if next.evicted.contains(&member.node) {
                return Err(Refusal::Evicted.into());
            }
            self.latest.set(generation);
            let record = LogChange::SetRecord(codec::encode(&next).into());
            let changes = vec![(GroupId::INCARNATION, record)];
            self.log.write(changes, Durability::Synced).await?;
            if self.latest.get() == generation {
                self.enter(next);
            }
        }
        Ok(self.links.generation().get() >= generation)
    }

    fn enter(&self, saved: Incarnation) {
        let generation = saved.generation;
        if generation.is_fenced() {
            tracing::warn!(%generation, "`ledgerline recover` has stopped the cluster");
        } else if self.has_replicas.get() {
            tracing::warn!(%generation, "restarting, since `ledgerline recover` has finished");
            self.host.restart();
        }
        self.latest.set(generation);
        self.bulletin.post(saved);
        self.links.generation().enter(generation);
    }
}
