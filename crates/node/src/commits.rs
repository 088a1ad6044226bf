//! Keeps on a node's disk what it knows of how far the shards had got.
//!
//! Such a note is all that shows two old or wiped disks for what they are. An oracle keeps one of every
//! shard, and a data node those that it was given when it joined, since the oracles may lose theirs.
//! An earlier version passes over the record, as it does any that is not a shard's.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, ShardId, Term, codec};
use multiraft::Replicas;
use placement::Keeper;
use placement::messages::Commits;
use storage::{DiskError, Durability, Log, LogChange};

/// The pause between looks at whether the record should change.
const REVIEW_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct SavedCommits {
    log: Rc<dyn Log>,
    commits: RefCell<Commits>,
}

impl SavedCommits {
    pub fn load(log: Rc<dyn Log>) -> Result<Self, DiskError> {
        let damaged = |error| DiskError(format!("the note of the shards' commits holds {error}"));
        let commits = match log.recover(GroupId::COMMITS)?.record {
            Some(record) if !base::planted!("forget-why-a-shard-waits") => {
                codec::decode(&record).map_err(damaged)?
            }
            _ => Commits::new(),
        };
        let commits = RefCell::new(commits);
        Ok(Self { log, commits })
    }

    pub fn of(&self, shard: ShardId) -> Option<(Term, u64)> {
        self.commits.borrow().get(&shard).copied()
    }

    /// Keeps the later entry of each shard.
    pub async fn raise_to(&self, told: Commits) -> Result<(), DiskError> {
        let mut commits = self.all();
        for (shard, entry) in told {
            let known = commits.entry(shard).or_insert(entry);
            *known = entry.max(*known);
        }
        self.replace(commits).await
    }

    /// Drops each shard's note once its replica plays its full part, or has been discarded.
    pub async fn drop_as_replicas_recover(self: Rc<Self>, host: Host, replicas: Replicas) {
        while !self.commits.borrow().is_empty() && !base::planted!("keep-a-spent-note") {
            host.sleep(REVIEW_PAUSE).await;
            let mut waiting = replicas.statuses();
            waiting.retain(|it| it.waiting.is_some());
            let mut commits = self.all();
            commits.retain(|shard, _| waiting.iter().any(|it| it.group.shard() == Some(*shard)));
            host.or_halt(self.replace(commits).await);
        }
    }

    pub fn all(&self) -> Commits {
        self.commits.borrow().clone()
    }

    /// Saves what an oracle's `keeper`, whose replica is open, hears from now on.
    pub async fn follow(self, host: Host, keeper: Keeper, replicas: Replicas) {
        while let Some(commits) = keeper.next_progress(&replicas).await {
            if !base::planted!("note-commits-only-in-memory") {
                host.or_halt(self.replace(commits).await);
            }
        }
    }

    async fn replace(&self, commits: Commits) -> Result<(), DiskError> {
        if commits == *self.commits.borrow() {
            return Ok(());
        }
        let record = LogChange::SetRecord(codec::encode(&commits).into());
        self.commits.replace(commits);
        let changes = vec![(GroupId::COMMITS, record)];
        self.log.write(changes, Durability::Synced).await
    }
}
