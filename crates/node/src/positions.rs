//! Shows old or wiped disks for what they are, by the positions that another group has recorded.
//!
//! The restart rule alone cannot: if two of three copies have forgotten a commit, the best log that is
//! left looks whole. But the oracle logs each shard's position with every decision, and a shard logs the
//! oracle's with every finish. So a group that restarts asks the other side how far it must reach.
//!
//! A data node opens no shard until the map has a leader. So it reads their logs for what they know of the
//! oracles, and reports that from the moment that it starts.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, Timestamp, codec};
use multiraft::GroupSpec;
use oracle::{Recorded, Reliance, Ticket};
use placement::{OracleCommits, Reporter};
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};
use storage::{Disk, DiskError, Durability, Log, LogChange};

/// The pause between looks at whether the record should change.
const REVIEW_PAUSE: Duration = Duration::from_millis(250);
/// How long a node that starts waits for the oracle, before it says so.
const TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) const ORACLES_ARE_BEHIND: &str = "its shards have commits that the oracles have lost, since two oracles \
    went on from old folders while it was away; run `ledgerline recover`";

/// Asks a data node that waits for that reason for the last moment which both histories share. The reply
/// is zero if that cannot be told, and `None` if the oracles did not answer it.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskFork;

impl Message for AskFork {
    const METHOD: Method = Method::AskFork;
}

impl Request for AskFork {
    type Reply = Option<Timestamp>;
}

/// Answers [`AskFork`], for a node whose shards rely on the oracles so.
pub(crate) async fn find_fork(
    host: &Host,
    (oracle, window): (&oracle::Client, Duration),
    disk: &Disk,
    shards: &BTreeMap<GroupId, Reliance>,
) -> Option<Timestamp> {
    let mut forks = Vec::new();
    // These are read at once, since the node may stop waiting and erase a copy.
    let met = Vec::from_iter(
        shards
            .keys()
            .map(|it| host.or_halt(shard::primaries_met(disk, *it))),
    );
    for (reliance, met) in shards.values().zip(met) {
        if oracle.continuation(&[*reliance]).await.ok()?.is_none() {
            forks.push(oracle.last_moment_shared(&met, window).await.ok()?);
        }
    }
    forks.into_iter().min()
}

/// Reports how far the oracle's log must reach, to hold every decision that the shards on `disk` acted on.
pub(crate) fn report_reliance(
    disk: &Disk,
    reporter: &Reporter,
) -> Result<BTreeMap<GroupId, Reliance>, DiskError> {
    let reliance = match base::planted!("forget-how-far-the-oracles-had-got") {
        true => BTreeMap::new(),
        false => shard::reliance_of(disk)?,
    };
    let position = reliance.values().filter_map(|it| it.position).max();
    let (oracle, map) = (position.map(|it| (it.term, it.index)), None);
    reporter.note_oracle_commits(OracleCommits { oracle, map });
    reporter.note_resolved_in_logs(shard::resolved_in_logs(disk)?);
    Ok(reliance)
}

/// Whether a forced recovery is under way that brings the oracle back from its last copy.
pub(crate) fn is_oracle_given_up(reporter: &Reporter) -> bool {
    let incarnation = reporter.bulletin().incarnation();
    incarnation.is_some_and(|it| it.last_copies.contains_key(&GroupId::ORACLE))
}

/// What a data node that starts has learnt of how far its shards had got.
pub(crate) enum Witnessed {
    UpTo(Box<Recorded>),
    /// The oracle is lost, and the recovery that will bring it back needs the shards first. It has the
    /// operator's word that no disk is old. A disk that is empty may have held anything.
    Nothing {
        is_empty: bool,
        /// Before that recovery, it found that the oracles have lost its shards' commits.
        has_dissented: bool,
    },
}

impl Witnessed {
    pub async fn ask(
        host: &Host,
        oracle: &oracle::Client,
        reporter: &Reporter,
        log: &dyn Log,
        reliance: &[Reliance],
    ) -> Self {
        let mut has_dissented = false;
        while !base::planted!("start-without-the-oracles-record") {
            if is_oracle_given_up(reporter) {
                let is_empty = log.groups().iter().all(|it| it.shard().is_none());
                let is_empty = is_empty && !base::planted!("refill-with-no-witness");
                return Self::Nothing {
                    is_empty,
                    has_dissented,
                };
            }
            let reliance =
                Some(reliance).filter(|_| !base::planted!("join-oracles-that-are-behind"));
            match (host.timeout(TIMEOUT, oracle.continuation(reliance.unwrap_or_default()))).await {
                Ok(Ok(None)) => {
                    has_dissented = true;
                    reporter.waiting(ORACLES_ARE_BEHIND);
                    host.sleep(TIMEOUT).await;
                }
                Ok(Ok(Some(it))) => return Self::UpTo(it.recorded.into()),
                _ => {
                    reporter.waiting("the oracle has no primary, to say how far the shards had got")
                }
            }
        }
        Self::Nothing {
            is_empty: false,
            has_dissented,
        }
    }

    pub fn has_dissented(&self) -> bool {
        matches!(
            self,
            Self::Nothing {
                has_dissented: true,
                ..
            }
        )
    }

    /// The shards on `disk` that have prepared under a ticket which the oracles never issued, each with one
    /// such. The lost history may have committed it, though no finish shows a fork.
    pub fn lost_tickets(&self, disk: &Disk) -> Result<BTreeMap<GroupId, Ticket>, DiskError> {
        let Self::UpTo(recorded) = self else {
            return Ok(BTreeMap::new());
        };
        let is_lost = |&Ticket(issued): &Ticket| {
            let reliance = Reliance {
                issued,
                ..Reliance::default()
            };
            recorded.has_lost(reliance) && !base::planted!("overlook-a-lost-ticket")
        };
        let mut lost = BTreeMap::new();
        for group in (disk.log.groups().into_iter()).filter(|it| it.shard().is_some()) {
            let mut tickets = shard::tickets_in_doubt(disk, group)?.into_iter();
            lost.extend(tickets.rfind(is_lost).map(|it| (group, it)));
        }
        Ok(lost)
    }

    /// A replica that awaits word is given none. It takes its part once the recovery restarts the node.
    pub fn inform(&self, spec: GroupSpec) -> GroupSpec {
        match self {
            Self::UpTo(recorded) => GroupSpec {
                committed: recorded.shards.get(&spec.id).map(|it| (it.term, it.index)),
                ..spec
            },
            Self::Nothing { is_empty, .. } => GroupSpec {
                awaits_word: *is_empty,
                ..spec
            },
        }
    }
}

/// A data node's record of how far the map's group had got. Earlier formats put the oracle's here too.
pub(crate) struct SavedPositions {
    log: Rc<dyn Log>,
    saved: OracleCommits,
}

impl SavedPositions {
    pub fn load(log: Rc<dyn Log>, reporter: &Reporter) -> Result<Self, DiskError> {
        let damaged = |error| {
            DiskError(format!(
                "the record of the oracles' positions holds {error}"
            ))
        };
        let saved = match log.recover(GroupId::POSITIONS)?.record {
            Some(record) if !base::planted!("forget-how-far-the-oracles-had-got") => {
                codec::decode(&record).map_err(damaged)?
            }
            _ => OracleCommits::default(),
        };
        reporter.note_oracle_commits(saved);
        Ok(Self { log, saved })
    }

    pub async fn keep_up(mut self, host: Host, reporter: Reporter) {
        loop {
            host.sleep(REVIEW_PAUSE).await;
            let map = reporter.map_position();
            if map > self.saved.map {
                self.saved.map = map;
                let record = LogChange::SetRecord(codec::encode(&self.saved).into());
                let changes = vec![(GroupId::POSITIONS, record)];
                host.or_halt(self.log.write(changes, Durability::Synced).await);
            }
        }
    }
}
