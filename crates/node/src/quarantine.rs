//! Keeps a data node's replicas closed while they may have diverged from the cluster's, until
//! `ledgerline recover` says what becomes of each.
//!
//! If the oracles go on from old disks, a node that was away may have a *lost history*: entries that
//! conflict with those which the shards have logged since, under the same terms. Such a replica could win
//! an election, or be taken for up to date. A node cannot tell which of the two logs should stand, since
//! a holder that is silent may yet return. So it decides nothing, and has no timer:
//!
//! 1. As it starts, it finds that the oracles lack a commit, a ticket or a version of the map that it has.
//!    It is then a *suspect*, and waits. If the oracles have no primary to ask, `recover` finds that out for it.
//! 2. `recover` sends it [`Detain`], and it saves a mark. From then on it stays a suspect across restarts,
//!    though the recovery erases the oracles' evidence.
//! 3. `recover` sends it [`Release`], which names the shards that go on from the suspects' replicas. It sets
//!    every other replica aside, erases it so that it is rebuilt, and only then removes the mark.
//!
//! The model is in `testing/model/src/set_aside.rs`.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use base::{BootId, GroupId, Host, ShardId, Signal, Timestamp, codec};
use placement::Reporter;
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use shard::{CopyName, SetAside};
use storage::{Disk, DiskError, Durability, LogChange};

use crate::StartError;
use crate::positions::Witnessed;
use crate::saved_map::SavedMap;

pub(crate) const AWAITS_A_CHOICE: &str = "its replicas may have commits that the oracles have lost, and stay \
    closed until an operator decides; run `ledgerline recover`";

pub(crate) const SETTING_ASIDE: &str =
    "it is setting aside any copies from a history that the oracles have lost";

/// Stands for the moment at which two histories parted, if they differ only in their maps.
const NO_LOST_COMMIT: Timestamp = Timestamp(u64::MAX);

/// Tells a suspect to save its mark. The reply says whether this `boot` has done so, or needs none.
#[derive(Serialize, Deserialize)]
pub(crate) struct Detain {
    pub boot: BootId,
    /// The last moment that both histories share, if the recovery knows of one.
    pub parted: Option<Timestamp>,
}

impl Message for Detain {
    const METHOD: Method = Method::Detain;
}

impl Request for Detain {
    type Reply = bool;
}

/// Tells a suspect what becomes of its replicas. The reply says whether this `boot` will act on it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Release {
    pub boot: BootId,
    /// The version of the map by which the choice was made.
    pub map_version: u64,
    /// The shards that go on from the suspects' replicas.
    pub chosen: BTreeSet<ShardId>,
}

impl Message for Release {
    const METHOD: Method = Method::Release;
}

impl Request for Release {
    type Reply = bool;
}

pub(crate) struct Quarantine {
    disk: Disk,
    reporter: Reporter,
    /// When the histories parted. It is present from when the mark's write begins until it is removed.
    mark: Cell<Option<Timestamp>>,
    /// What the mark says if `recover` knows of no such moment.
    own_estimate: Cell<Timestamp>,
    /// The first choice that has reached this boot.
    release: OnceCell<Release>,
    is_released: Signal,
    /// The node is opening its replicas, so a mark can close them only by a restart.
    is_over: Cell<bool>,
    /// The shards that have prepared under a ticket which the oracles never issued. The lost history may
    /// have committed that transaction, so they are set aside to be listed, even if they are opened too.
    in_doubt: OnceCell<BTreeSet<GroupId>>,
}

impl Quarantine {
    /// Reads any mark that is on the `disk`, and answers `recover` from now on.
    pub fn serve(
        host: &Host,
        server: &Server,
        reporter: &Reporter,
        disk: &Disk,
    ) -> Result<Rc<Self>, DiskError> {
        let record = disk.log.recover(GroupId::SET_ASIDE)?.record;
        let record = record.filter(|_| !base::planted!("forget-a-quarantine"));
        let this = Rc::new(Self {
            disk: disk.clone(),
            reporter: reporter.clone(),
            mark: Cell::new(record.map(|it| codec::decode(&it)).transpose()?),
            own_estimate: Cell::new(NO_LOST_COMMIT),
            release: OnceCell::new(),
            is_released: Signal::default(),
            is_over: Cell::default(),
            in_doubt: OnceCell::new(),
        });
        let (host, own) = (host.clone(), this.clone());
        server.serve(move |order: Detain| {
            let (host, own) = (host.clone(), own.clone());
            async move { host.or_halt(own.save_mark(&host, order).await) }
        });
        let own = this.clone();
        server.on_request(move |order: Release, responder| responder.reply(&own.take(order)));
        Ok(this)
    }

    async fn save_mark(
        &self,
        host: &Host,
        Detain { boot, parted }: Detain,
    ) -> Result<bool, DiskError> {
        if boot != self.reporter.boot() {
            return Ok(false);
        }
        if self.release.get().is_none() {
            // An earlier mark stands, since the names of the copies that are set aside follow from it.
            let moment = (self.mark.get().or(parted)).unwrap_or(self.own_estimate.get());
            self.mark.set(Some(moment));
            self.write(LogChange::SetRecord(codec::encode(&moment).into()))
                .await?;
            if self.is_over.get() && self.release.get().is_none() {
                tracing::warn!(
                    "restarting, since `ledgerline recover` has found that its replicas have diverged"
                );
                host.restart();
            }
        }
        Ok(true)
    }

    fn take(&self, order: Release) -> bool {
        let is_expected = order.boot == self.reporter.boot() && self.mark.get().is_some();
        let is_taken = is_expected && self.release.set(order).is_ok();
        self.is_released.notify();
        is_taken
    }

    /// Saves the oracles' map, and returns once the replicas may be opened. A suspect first waits for
    /// `recover`, for as long as that takes, and does as it is told.
    pub async fn pass(
        &self,
        host: &Host,
        placement: &placement::Client,
        saved: &mut SavedMap,
        set_aside: &SetAside,
        witnessed: &Witnessed,
    ) -> Result<(), StartError> {
        let has_lost_commits = self.weigh(witnessed, set_aside)?;
        saved.await_merge(host, placement).await;
        set_aside.drop_unfinished().await?;
        let is_suspect = has_lost_commits
            || placement.map().has_merged(&saved.get())
            || self.mark.get().is_some();
        if is_suspect && !base::planted!("open-a-lost-historys-copy") {
            self.reporter.waiting(AWAITS_A_CHOICE);
            let release = self.is_released.wait_for(|| self.release.get()).await;
            self.reporter.waiting(SETTING_ASIDE);
            let map = placement.map_when(|it| it.version() >= release.map_version);
            let map = map.await;
            self.make_way(&release.chosen, &map, saved, set_aside)
                .await?;
            saved.advance(map).await?;
        }
        self.is_over.set(true);
        if self.mark.take().is_some() {
            self.write(LogChange::Remove).await?;
        }
        saved.catch_up(placement).await
    }

    /// Returns whether the oracles have shown that this node may have commits which they have lost.
    fn weigh(&self, witnessed: &Witnessed, set_aside: &SetAside) -> Result<bool, DiskError> {
        let (mut in_doubt, mut estimate) = (BTreeSet::new(), None);
        for (group, ticket) in witnessed.lost_tickets(&self.disk)? {
            // A replica that `recover` has chosen may not have aborted that transaction yet.
            if self.mark.get().is_some() || !set_aside.has_copy_from(group, ticket.0)? {
                in_doubt.insert(group);
                estimate = estimate.max(Some(ticket.0));
            }
        }
        self.in_doubt.get_or_init(|| in_doubt);
        // The oracles that could have said when the histories parted may have been lost since.
        let estimate = estimate.or(witnessed.has_dissented().then_some(Timestamp::ZERO));
        self.own_estimate.set(estimate.unwrap_or(NO_LOST_COMMIT));
        Ok(estimate.is_some())
    }

    /// Sets aside every replica but those of the `chosen` shards, and erases those that the map lists.
    /// The others are left for `old_copies` to discard.
    async fn make_way(
        &self,
        chosen: &BTreeSet<ShardId>,
        map: &placement::ClusterMap,
        saved: &SavedMap,
        set_aside: &SetAside,
    ) -> Result<(), DiskError> {
        let mark = self.mark.get().expect("only a marked node is released");
        let history = saved.get().version() ^ mark.0;
        let parted = Some(mark).filter(|it| *it != NO_LOST_COMMIT);
        let on_disk = BTreeSet::from_iter(multiraft::groups_on_disk(&self.disk)?);
        let on_disk = Vec::from_iter(on_disk.into_iter().filter_map(GroupId::shard));
        for &shard in &on_disk {
            let group = shard.into();
            let is_held = (map.group_of(shard)).is_some_and(|it| it.is_held_by(saved.node()));
            let is_in_doubt = self.in_doubt.get().is_some_and(|it| it.contains(&group));
            let is_opened = is_held && chosen.contains(&shard);
            if (!is_opened || is_in_doubt) && !base::planted!("erase-a-lost-historys-copy") {
                set_aside.keep(CopyName { history, group }, parted).await?;
            }
        }
        for shard in on_disk {
            if map.group_of(shard).is_some() && !chosen.contains(&shard) {
                multiraft::erase(&self.disk, shard.into()).await?;
            }
        }
        Ok(())
    }

    async fn write(&self, change: LogChange) -> Result<(), DiskError> {
        let changes = vec![(GroupId::SET_ASIDE, change)];
        self.disk.log.write(changes, Durability::Synced).await
    }
}
