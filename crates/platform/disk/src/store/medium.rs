//! The store's folder as a [`Medium`].
//!
//! To clear a group is not enough to be rid of a damaged file, since compaction would still read it.
//! RocksDB can drop a file unread below level 0, where nearly all of a large store lies, and a file has
//! the keys of few groups. Damage anywhere else costs the whole store.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io, thread};

use base::GroupId;
use rocksdb::{LiveFile, properties};
use storage::{Account, Compactions, Damage, DiskError, DiskSpace, Medium, Space};

use super::backlog::Backlog;
use super::database::Database;
use super::key::Family;
use crate::failure::failure;
use crate::folder::sync;

#[derive(Clone)]
pub struct StoreFolder {
    pub(super) database: Arc<Database>,
    pub(super) backlog: Arc<Backlog>,
    pub(super) account: Account,
}

fn aside(store: &Path) -> PathBuf {
    store.with_extension("damaged")
}

/// Fails if another is there already.
pub fn set_aside(store: &Path) -> io::Result<()> {
    fs::rename(store, aside(store))?;
    sync(store.parent().expect("a store is within a node's folder"))
}

impl StoreFolder {
    fn pause_compaction(&self, is_paused: bool) -> Result<(), DiskError> {
        (self.database).pause_compactions(Space::REPLICATED.map(Family::Space), is_paused)
    }

    fn damaged_file(&self) -> Option<LiveFile> {
        let (error, files) = (
            self.database.damage.text()?,
            self.database.rocks.live_files().ok()?,
        );
        files.into_iter().find(|it| error.contains(&it.name))
    }
}

impl Medium for StoreFolder {
    fn compactions(&self) -> Compactions {
        let of_spaces = |name: &properties::PropName| {
            Space::ALL.map(|it| self.database.property(it, name).unwrap_or(0))
        };
        let signs = [
            properties::COMPACTION_PENDING,
            properties::NUM_RUNNING_COMPACTIONS,
        ];
        let (debts, fresh_files) = (
            properties::ESTIMATE_PENDING_COMPACTION_BYTES,
            properties::num_files_at_level(0),
        );
        Compactions {
            is_behind: signs.into_iter().flat_map(of_spaces).any(|it| it > 0),
            debt_bytes: of_spaces(debts).iter().sum(),
            fresh_files: of_spaces(&fresh_files).into_iter().fold(0, u64::max),
            flushes_stalled: self.database.flushes_stalled(),
            writes_stalled: self.backlog.pressure.stalled(),
        }
    }

    fn account(&self) -> &Account {
        &self.account
    }

    fn space_once_flushed(&self) -> Option<DiskSpace> {
        // Asked first, so that a flush which ends meanwhile is counted twice rather than not at all.
        let unflushed_bytes = self.backlog.pressure.unflushed_bytes() as u64;
        let found = rustix::fs::statvfs(self.database.path()).ok()?;
        Some(DiskSpace {
            free_bytes: (found.f_bavail.saturating_mul(found.f_frsize))
                .saturating_sub(unflushed_bytes),
            total_bytes: found.f_blocks.saturating_mul(found.f_frsize),
        })
    }

    fn damage(&self) -> Option<Damage> {
        self.database.damage.text()?;
        let groups = self.damaged_file().and_then(|it| groups_in(&it));
        Some(groups.map_or(Damage::Everything, Damage::Groups))
    }

    fn isolate_damage(&self) -> Result<(), DiskError> {
        self.pause_compaction(true)
    }

    fn drop_damaged_file(&self) -> Result<(), DiskError> {
        let database = &self.database;
        if let Some(file) = self.damaged_file()
            && let Some(family) = database.rocks.cf_handle(&file.column_family_name)
            && let (Some(first), Some(last)) = (file.start_key, file.end_key)
        {
            database.checked(database.rocks.delete_file_in_range_cf(family, first, last))?;
        }
        match self.damaged_file() {
            Some(_) => Err(failure(database.path(), "a damaged file is in use")),
            None => Ok(()),
        }
    }

    fn forget_damage(&self) -> Result<(), DiskError> {
        self.pause_compaction(false)?;
        (self.database.damage.clear()).map_err(|error| failure(self.database.path(), error))
    }

    fn set_aside(&self) -> Result<(), DiskError> {
        let store = self.database.path();
        let _there_is_seldom_one = fs::remove_dir_all(aside(store));
        set_aside(store).map_err(|error| failure(store, error))
    }

    fn has_set_aside(&self) -> bool {
        aside(self.database.path()).exists()
    }

    fn drop_set_aside(&self) {
        let path = aside(self.database.path());
        let remove = move || {
            if let Err(error) = fs::remove_dir_all(&path) {
                tracing::warn!(%error, "cannot remove {}", path.display());
            }
        };
        let _or_else_at_the_next_boot = thread::Builder::new().name("remover".into()).spawn(remove);
    }
}

/// `None` unless the file can be dropped with those shards' replicated spaces.
fn groups_in(file: &LiveFile) -> Option<RangeInclusive<GroupId>> {
    let mut names = Space::REPLICATED.iter().map(|it| Family::Space(*it).name());
    (file.level > 0 && names.any(|it| it == file.column_family_name)).then_some(())?;
    let group =
        |key: &Option<Vec<u8>>| Some(GroupId(u32::from_be_bytes(*key.as_ref()?.first_chunk()?)));
    let (first, last) = (group(&file.start_key)?, group(&file.end_key)?);
    first.shard().map(|_| first..=last)
}
