//! The parts of each role, in the order in which they start.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{GroupId, Host, NodeId};
use multiraft::{Commons, GroupSpec, ReplicaStatus, Replicas};
use placement::{ClusterMap, Holdings, MapReplica, Membership, Reporter, Role};
use rpc::{Links, Server, Switch};
use shard::{AskSetAside, AskSetAsideDiscards, NoteListed, SetAside};
use storage::{Disk, DiskError};

use crate::bootstrap_record::{BootstrapRecord, Stance};
use crate::cores::{Cores, Parts};
use crate::follower::Follower;
use crate::format_mark::Marker;
use crate::founding::Notary;
use crate::histories;
use crate::holdings::DataHoldings;
use crate::identity::{Identity, claim_store};
use crate::incarnation::SavedIncarnation;
use crate::old_copies::OldCopies;
use crate::oracle_membership::Word;
use crate::positions::{AskFork, SavedPositions, Witnessed, find_fork, report_reliance};
use crate::quarantine::Quarantine;
use crate::register::{Keepers, Register};
use crate::repair::Repairer;
use crate::saved_map::SavedMap;
use crate::{Config, Front, StartError, cutoff, oracle_membership, stop};

/// A running node. It runs for as long as its host does, whether or not this is kept.
#[derive(Clone)]
pub struct Node {
    host: Host,
    links: Links,
    /// An oracle's.
    replicas: Option<Replicas>,
    map_replica: Option<MapReplica>,
    cores: Option<Cores>,
    id: NodeId,
    reporter: Reporter,
    placement: Option<placement::Client>,
    front: Option<Front>,
    notary: Option<Rc<Notary>>,
    /// Filled once an oracle has opened its replica.
    oracle: Rc<OnceCell<oracle::Gauge>>,
    is_winding_down: Rc<Cell<bool>>,
}

impl Node {
    pub fn id(&self) -> NodeId {
        self.id
    }

    /// What an oracle holds of carried rows, and has counted of their commits.
    pub fn carried(&self) -> Option<oracle::CarriedStatistics> {
        self.oracle.get().map(oracle::Gauge::carried)
    }

    /// What serves clients on a coordinator's first thread.
    pub fn sql(&self) -> Option<pgwire::Service> {
        self.front().map(|front| front.service().clone())
    }

    /// What serves a coordinator's clients. The caller accepts their connections.
    pub fn front(&self) -> Option<&Front> {
        self.front.as_ref()
    }

    /// The newest version that a data node or coordinator has seen.
    pub fn map(&self) -> Option<Rc<ClusterMap>> {
        self.placement.as_ref().map(placement::Client::map)
    }

    /// Lets another thread follow that map.
    pub fn map_feed(&self) -> Option<placement::Feed> {
        Some(placement::Feed::open(&self.host, self.placement.as_ref()?))
    }

    /// Has an oracle `act` just before it halts, should it hear that it has been removed.
    pub fn on_removal_of_oracle(&self, act: impl FnOnce() + 'static) {
        if let Some(notary) = &self.notary {
            notary.on_removal.set(Some(Box::new(act)));
        }
    }

    /// Winds down, and meanwhile leaves the shards fit for a cold copy. The caller then ends the process.
    pub async fn stop(&self) {
        let resolving = async {
            let own = (&self.host, &self.links);
            if let Some(map) = self.map_replica.as_ref().and_then(MapReplica::applied_map) {
                stop::resolve_last_commits(own, &map, |_| true).await;
            } else if let Some(map) = self.map().filter(|_| self.cores.is_some()) {
                stop::resolve_last_commits(own, &map, |it| it.is_held_by(self.id)).await;
            }
        };
        futures_util::future::join(resolving, self.wind_down()).await;
    }

    /// Passes on the node's work, for a bounded time.
    pub async fn wind_down(&self) {
        self.is_winding_down.set(true);
        if let Some(replicas) = &self.replicas {
            stop::hand_over(&self.host, replicas).await;
        }
        if let Some(cores) = &self.cores {
            stop::hand_over_all(cores).await;
        }
        if let Some(front) = &self.front {
            stop::dismiss_clients(&self.host, front.service()).await;
        }
    }

    /// Whether it is about to stop or to restart, though it still serves.
    pub fn is_winding_down(&self) -> bool {
        self.is_winding_down.get()
    }

    /// What speaks for it to the oracles and to operators.
    pub fn reporter(&self) -> &Reporter {
        &self.reporter
    }

    /// Whether it avoids leading, being slow or cut off.
    pub fn is_sick(&self) -> bool {
        self.reporter
            .commons()
            .and_then(Commons::sickness)
            .is_some()
    }

    pub fn replica_statuses(&self) -> Vec<ReplicaStatus> {
        self.reporter
            .commons()
            .map_or(Vec::new(), Commons::statuses)
    }
}

/// Starts a node, and returns once it has joined its cluster and is serving. Before `init`, or
/// while the oracles are away, it waits. A coordinator needs no disk.
pub async fn start(host: &Host, config: Config, disk: Option<Disk>) -> Result<Node, StartError> {
    config.check()?;
    let profile = config.profile();
    let identity = match &disk {
        Some(disk) => Identity::load(&*disk.log, &profile)?,
        None => None,
    };
    let links = Links::new(host);
    let listening = match config.role == Role::Data && config.settings.threads.get() > 1 {
        true => Switch::listen(&links, &config.listen).map(|(switch, it)| (Some(switch), it)),
        false => Server::listen(&links, &config.listen).map(|it| (None, it)),
    };
    let (switch, server) = listening.map_err(|error| {
        let address = config.listen.clone();
        StartError::Listen { address, error }
    })?;
    let assembly = Assembly {
        host: host.clone(),
        reporter: Reporter::serve(
            host,
            &server,
            &links,
            profile,
            config.settings.placement.versions,
            config.settings.threads.get(),
        ),
        config,
        links,
        server,
        switch,
    };
    let repairer = assembly.look_after(disk.as_ref()).await?;
    let node = match (assembly.config.role, disk) {
        (Role::Oracle, Some(disk)) => {
            let window = assembly.config.settings.oracle.window;
            histories::serve_for_oracle(&assembly.server, &disk, window)?;
            assembly.oracle(disk, identity).await
        }
        (Role::Data, Some(disk)) => assembly.data(disk, identity).await,
        (Role::Coordinator, _) => assembly.coordinator().await,
        (role, None) => Err(StartError::NoDisk(role)),
    }?;
    if let Some(repairer) = repairer {
        host.spawn(repairer.watch(node.clone()));
    }
    Ok(node)
}

/// What every role has.
#[derive(Clone)]
struct Assembly {
    host: Host,
    config: Config,
    links: Links,
    server: Server,
    switch: Option<Switch>,
    reporter: Reporter,
}

impl Assembly {
    /// Has the state of the disk reported, and drops whatever is known to be damaged.
    async fn look_after(&self, disk: Option<&Disk>) -> Result<Option<Repairer>, DiskError> {
        let disk = disk.filter(|_| self.config.role != Role::Coordinator);
        let Some((disk, medium)) = disk.map(|it| (it.clone(), it.store.medium())) else {
            return Ok(None);
        };
        self.reporter.watch(medium.clone());
        let repairer = Repairer::new(&self.host, &self.links, self.config.profile(), disk, medium);
        repairer.drop_the_damaged().await?;
        Ok(Some(repairer))
    }

    async fn oracle(self, disk: Disk, identity: Option<Identity>) -> Result<Node, StartError> {
        let Self {
            host,
            config,
            links,
            server,
            reporter,
            ..
        } = &self;
        let marker = Marker::serve(host, &self.server, reporter, disk.format.clone())?;
        let incarnation = self.incarnation(&disk)?;
        let register = self.register(&disk, false)?;
        let notary = self.notary(&disk, identity)?;
        let map_replica = MapReplica::serve(host, links, server, reporter, config.oracles());
        let maps = map_replica.clone();
        marker.follow(async move |known| maps.map_when(|it| it.cluster_version() > known).await);
        let membership @ Membership { cluster, node: id } = notary.settle(links, reporter).await?;
        claim_store(&*disk.store, membership)?;
        links.set_cluster(cluster);
        reporter.note_cluster(cluster);
        let (own_notary, own_map_replica) = (notary.clone(), map_replica.clone());
        let peers = move || [own_notary.oracles(), own_map_replica.witnesses()].concat();
        incarnation.follow(membership, peers).await?;
        incarnation.note_replicas();
        host.spawn(notary.clone().keep_up(links.clone(), map_replica.clone()));
        if host.network().has_key() {
            host.spawn((notary.clone()).show_key(links.clone(), reporter.clone(), membership));
        }

        let has_history = |group| oracle_membership::has_history(&disk, group);
        let may_be_wiped = !has_history(GroupId::ORACLE)? && !has_history(GroupId::MAP)?;
        let store = disk.store.clone();
        let replicas = self.replicas(id, disk);
        let keepers = || Keepers::DataNodes(notary.clone());
        host.spawn(register.clone().catch_up(keepers()));
        host.spawn(register.run(replicas.commons().clone(), keepers()));
        let node = Node {
            notary: Some(notary.clone()),
            replicas: Some(replicas.clone()),
            map_replica: Some(map_replica.clone()),
            ..self.clone().started(id, Some(Rc::new(replicas.clone())))
        };
        let gauge = node.oracle.clone();
        self.host.clone().spawn(async move {
            let bootstrap_record = notary.bootstrap_record_when(|it| it.is_holder(id)).await;
            let is_newcomer = bootstrap_record
                .oracle_membership
                .newcomers()
                .any(|it| it.id == id);
            let word = match may_be_wiped && bootstrap_record.established && !is_newcomer {
                true => Word::recall(&self.host, &self.links, &bootstrap_record).await,
                false if may_be_wiped || !bootstrap_record.established => Word::default(),
                false => Word::awaited(),
            };
            gauge.get_or_init(|| {
                self.take_seat(&bootstrap_record, word, &replicas, store, &map_replica)
            });
            oracle_membership::follow(id, notary, replicas).await;
        });
        Ok(node)
    }

    /// Seeks what `word` lacks once the replicas are open.
    fn take_seat(
        &self,
        bootstrap_record: &BootstrapRecord,
        word: Word,
        replicas: &Replicas,
        store: Rc<dyn storage::Store>,
        map_replica: &MapReplica,
    ) -> oracle::Gauge {
        let (host, server, settings) = (&self.host, &self.server, self.config.settings.clone());
        let (awaits_word, commits) = (word.lacks.is_some(), word.commits);
        let group = |id, committed| GroupSpec {
            committed,
            awaits_word,
            ..bootstrap_record
                .oracle_membership
                .group(id, bootstrap_record.founding())
        };
        let gauge = oracle::serve(
            host,
            replicas,
            store,
            &self.links,
            server,
            group(GroupId::ORACLE, commits.oracle),
            settings.oracle,
        );
        let own_map = map_replica.clone();
        gauge.follow_cluster_version(move || {
            (own_map.applied_map()).map_or(base::ClusterVersion::FIRST, |map| map.cluster_version())
        });
        shard::serve_deadlock_detector(host, server);
        coordinator::serve_lock_directory(host, server);
        shard::gc::serve_safe_point_service(host, server, settings.history);
        map_replica.open(
            replicas,
            group(GroupId::MAP, commits.map),
            bootstrap_record.first_map(),
            settings.placement,
        );
        if let Some(witnesses) = word.lacks {
            let (links, bootstrap_record) = (self.links.clone(), bootstrap_record.clone());
            host.spawn(oracle_membership::tell_commits(
                witnesses,
                host.clone(),
                links,
                bootstrap_record,
                replicas.clone(),
            ));
        }
        gauge
    }

    /// Meanwhile, tells `recover` where its shards' history parts from the oracles', if it does.
    async fn await_witness(
        &self,
        oracle: &oracle::Client,
        disk: &Disk,
        shards: BTreeMap<GroupId, oracle::Reliance>,
    ) -> Witnessed {
        let reliance = Vec::from_iter(shards.values().copied());
        let unopened = Rc::new((self.host.clone(), oracle.clone(), disk.clone(), shards));
        let (weak, window) = (Rc::downgrade(&unopened), self.config.settings.oracle.window);
        self.server.serve(move |AskFork| {
            let unopened = weak.upgrade();
            async move {
                let (host, oracle, disk, shards) = &*unopened?;
                find_fork(host, (oracle, window), disk, shards).await
            }
        });
        Witnessed::ask(&self.host, oracle, &self.reporter, &*disk.log, &reliance).await
    }

    fn attend_to_oracle(&self, oracle: oracle::Client, cores: &Cores) {
        let (host, reporter, commons) =
            (&self.host, self.reporter.clone(), cores.commons().clone());
        host.spawn(cutoff::watch(host.clone(), oracle.clone(), cores.clone()));
        host.spawn(crate::void_tickets::answer_inquiry(
            host.clone(),
            oracle,
            reporter,
            commons,
        ));
    }

    fn discard_once_served(
        &self,
        old_copies: &OldCopies,
        placement: &placement::Client,
        cores: &Cores,
    ) {
        if !old_copies.reports().is_empty() {
            let (host, links) = (self.host.clone(), self.links.clone());
            let discarding = (old_copies.clone()).discard_once_served(
                host,
                links,
                placement.clone(),
                cores.clone(),
            );
            self.host.spawn(discarding);
        }
    }

    async fn data(self, mut disk: Disk, identity: Option<Identity>) -> Result<Node, StartError> {
        let Self {
            host,
            links,
            reporter,
            ..
        } = &self;
        let marker = Marker::serve(host, &self.server, reporter, disk.format.clone())?;
        let incarnation = self.incarnation(&disk)?;
        let register = self.register(&disk, identity.is_none())?;
        let set_aside = self.set_aside(&disk)?;
        let quarantine = Quarantine::serve(host, &self.server, reporter, &disk)?;
        let window = self.config.settings.oracle.window;
        let opened = histories::serve_for_shards(&self.server, disk.clone(), window);
        let reliance = report_reliance(&disk, reporter)?;
        let saved_positions = SavedPositions::load(disk.log.clone(), reporter)?;
        let (placement, mut saved) = self.join_with(&disk, identity, &incarnation).await?;
        host.spawn(
            register
                .clone()
                .catch_up(Keepers::Oracles(placement.clone())),
        );
        let maps = placement.clone();
        marker.follow(async move |known| maps.map_when(|it| it.cluster_version() > known).await);
        let oracle = oracle_membership::oracle_client(host, links, &placement);
        let witnessed = self.await_witness(&oracle, &disk, reliance).await;
        (quarantine.pass(host, &placement, &mut saved, &set_aside, &witnessed)).await?;
        histories::save_successions(&*disk.log, &witnessed, &placement.map()).await?;
        self.review(&set_aside)?;
        host.spawn(saved_positions.keep_up(host.clone(), reporter.clone()));

        let id = placement.membership().node;
        disk.store = rowcache::over(host, disk.store, self.config.settings.rows.clone());
        opened.get_or_init(|| disk.clone());
        incarnation.note_replicas();
        let on_disk = multiraft::groups_on_disk(&disk)?.into_iter();
        let on_disk = Vec::from_iter(on_disk.filter_map(GroupId::shard));
        let cores = self.cores(disk, placement.clone());
        host.spawn(register.run(cores.commons().clone(), Keepers::Oracles(placement.clone())));
        self.attend_to_oracle(oracle, &cores);
        let old_copies = OldCopies::find(&on_disk, &saved.get(), id);
        Follower::start(
            host,
            placement.clone(),
            saved,
            witnessed,
            cores.clone(),
            &on_disk,
            old_copies.clone(),
        );
        self.discard_once_served(&old_copies, &placement, &cores);
        Ok(Node {
            placement: Some(placement),
            cores: Some(cores.clone()),
            ..self.started(id, Some(Rc::new(DataHoldings { cores, old_copies })))
        })
    }

    fn cores(&self, disk: Disk, placement: placement::Client) -> Cores {
        let Self {
            host,
            config,
            links,
            server,
            switch,
            reporter,
        } = self.clone();
        let settings = config.settings;
        let parts = Parts {
            commons: Commons::start(&host, &links, &server, disk.log.clone(), &settings.replica),
            bulletin: reporter.bulletin().clone(),
            host,
            switch,
            disk,
            placement,
            settings,
        };
        Cores::start(parts, &links, &server)
    }

    /// Joins as a data node, saves the cluster's incarnation, and waits for a map that has shards.
    async fn join_with(
        &self,
        disk: &Disk,
        identity: Option<Identity>,
        incarnation: &Rc<SavedIncarnation>,
    ) -> Result<(placement::Client, SavedMap), StartError> {
        let placement = self.join(identity.as_ref()).await?;
        let membership = placement.membership();
        claim_store(&*disk.store, membership)?;
        let map = placement.clone();
        let peers = move || [map.map().oracles(), map.map().witnesses()].concat();
        incarnation.follow(membership, peers).await?;
        let identity =
            identity.unwrap_or_else(|| Identity::new(self.reporter.profile(), membership, None));
        let mut saved = SavedMap::new(disk.log.clone(), identity, self.reporter.clone());
        saved.join(placement.map()).await?;
        self.await_map(&placement, |map| !map.shards().is_empty())
            .await;
        saved.join(placement.map()).await?;
        Ok((placement, saved))
    }

    async fn coordinator(self) -> Result<Node, StartError> {
        let Self { host, links, .. } = &self;
        let settings = self.config.settings.clone();
        links.generation().follow_hearsay();
        let placement = self.join(None).await?;
        self.await_map(&placement, ClusterMap::is_established).await;

        let id = placement.membership().node;
        let front = Some(Front::start(
            host,
            links,
            &self.server,
            placement.clone(),
            settings,
        ));
        Ok(Node {
            front,
            placement: Some(placement),
            ..self.started(id, None)
        })
    }

    async fn join(&self, identity: Option<&Identity>) -> Result<placement::Client, StartError> {
        let Self {
            host,
            config,
            links,
            server,
            reporter,
            ..
        } = self;
        let saved = identity.and_then(|it| it.map.clone());
        let saved = saved.filter(|_| !base::planted!("start-without-the-saved-map"));
        let mut seeds = saved.as_ref().map_or(Vec::new(), |map| map.oracles());
        if let Some(saved) = saved {
            reporter.offer_map(move || saved.clone());
        }
        seeds.retain(|it| !config.join.contains(it));
        seeds.extend_from_slice(&config.join);
        let known = identity.map(|it| it.membership);
        Ok(placement::Client::join(host, links, server, reporter, &seeds, known).await?)
    }

    fn incarnation(&self, disk: &Disk) -> Result<Rc<SavedIncarnation>, DiskError> {
        let (log, bulletin) = (disk.log.clone(), self.reporter.bulletin());
        SavedIncarnation::load(&self.host, &self.links, &self.server, log, bulletin)
    }

    /// Answers `recover` for the copies that are set aside. The saved incarnation must have been entered.
    fn set_aside(&self, disk: &Disk) -> Result<Rc<SetAside>, DiskError> {
        let copies = Rc::new(SetAside::new(&self.host, disk, &self.config.settings.shard));
        self.review(&copies)?;
        let (host, own) = (self.host.clone(), copies.clone());
        (self.server).on_request(move |AskSetAside, responder| {
            responder.reply(&host.or_halt(own.unlisted()))
        });
        let own = (self.host.clone(), self.links.clone(), copies.clone());
        self.server.serve(move |request: AskSetAsideDiscards| {
            let (host, links, copies) = own.clone();
            async move { host.or_halt(copies.discards(request, links.generation().get()).await) }
        });
        let own = (self.host.clone(), self.links.clone(), copies.clone());
        self.server.serve(move |NoteListed(name)| {
            let (host, links, copies) = own.clone();
            async move { host.or_halt(copies.note_listed(name, links.generation().get()).await) }
        });
        Ok(copies)
    }

    /// Has `status` tell of the copies that no finished recovery has listed.
    fn review(&self, copies: &SetAside) -> Result<(), DiskError> {
        copies.start_in(self.links.generation().get())?;
        let has_any = !copies.unlisted()?.is_empty();
        self.reporter.bulletin().warn_of_unlisted_copies(has_any);
        Ok(())
    }

    fn notary(&self, disk: &Disk, identity: Option<Identity>) -> Result<Rc<Notary>, StartError> {
        let known = identity.as_ref().map(|it| it.membership.node);
        let stance = Stance {
            profile: self.config.profile(),
            oracles: self.config.oracles(),
            bootstrap_record: identity.and_then(|identity| identity.bootstrap_record),
        };
        let log = disk.log.clone();
        Notary::serve(&self.host, &self.server, log, stance, known)
    }

    fn register(&self, disk: &Disk, is_new: bool) -> Result<Rc<Register>, DiskError> {
        let log = disk.log.clone();
        Register::serve(
            &self.host,
            &self.links,
            &self.server,
            &self.reporter,
            log,
            is_new,
        )
    }

    async fn await_map(&self, placement: &placement::Client, is_ready: fn(&ClusterMap) -> bool) {
        if !is_ready(&placement.map()) {
            self.reporter.waiting("`ledgerline init` has yet to finish");
        }
        placement.map_when(is_ready).await;
    }

    fn replicas(&self, id: NodeId, disk: Disk) -> Replicas {
        let settings = self.config.settings.replica.clone();
        Replicas::start(&self.host, id, disk, &self.links, &self.server, settings)
    }

    fn started(self, id: NodeId, holdings: Option<Rc<dyn Holdings>>) -> Node {
        self.reporter.started(holdings);
        Node {
            host: self.host,
            links: self.links.clone(),
            replicas: None,
            map_replica: None,
            cores: None,
            id,
            reporter: self.reporter,
            placement: None,
            front: None,
            notary: None,
            oracle: Rc::default(),
            is_winding_down: Rc::default(),
        }
    }
}
