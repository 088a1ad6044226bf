//! Looks into the members' stores, behind their backs.

use std::collections::BTreeSet;

use base::{GroupId, Key, TableId};
use shard::inspect::{self, Record};
use storage::{Space, View};

use super::{Cluster, Member};

const READABLE: &str = "an inspected store can be read";

impl Cluster {
    /// Says why not, unless every replica has caught up, each group's replicas hold the very same
    /// bytes but for what compaction filters have taken, and no row is left prepared.
    pub fn check_settled(&self) -> Result<(), String> {
        if self.is_replacing_oracle.get() {
            return Err("an oracle is still being replaced".into());
        }
        if let Some(member) = self.members().find(|member| !member.has_caught_up()) {
            return Err(format!("{} has not caught up", member.name()));
        }
        let sifted = self.sifted();
        self.check_slots()?;
        self.check_only_garbage_was_taken(&sifted)?;
        self.check_nothing_is_left_behind()?;
        for group in self.groups() {
            self.compare_replicas(group, |it| sifted.contains(it))?;
            let store = self.holders(group)[0].drive().inspect();
            if group.shard().is_some() && inspect::has_prepared(&*store, group).expect(READABLE) {
                return Err(format!("group {group} still has prepared rows"));
            }
        }
        Ok(())
    }

    /// The stores have every commit only once the oracles have been let drop all the rows that they carried.
    pub(crate) fn check_nothing_is_carried(&self) -> Result<(), String> {
        for oracle in self.living_oracles() {
            let carried = oracle.node().and_then(|it| it.carried());
            if let Some(bytes @ 1..) = carried.map(|it| it.held_bytes) {
                return Err(format!(
                    "{} still carries {bytes} bytes of rows",
                    oracle.name()
                ));
            }
        }
        Ok(())
    }

    /// Compares the replicas of one group that has merely paused. Each replica purges dropped tables in its own time.
    pub(crate) fn check_copies(&self, group: GroupId) -> Result<(), String> {
        self.holders(group)
            .iter()
            .for_each(|it| it.drive().compact());
        let sifted = self.sifted();
        self.compare_replicas(group, |it| {
            sifted.contains(it) || inspect::is_of_a_dropped_table(it)
        })
    }

    fn compare_replicas(
        &self,
        group: GroupId,
        may_differ: impl Fn(&Record) -> bool,
    ) -> Result<(), String> {
        let holders = self.holders(group);
        let applied = |member: &Member| member.replica(group).map(|it| it.applied);
        if holders.iter().any(|it| applied(it) != applied(&holders[0])) {
            return Err(format!("a replica of group {group} lags"));
        }
        let compared = |member: &Member| {
            let records = contents(&*member.drive().inspect(), group).into_iter();
            Vec::from_iter(records.filter(|it| !may_differ(it)))
        };
        let first = compared(&holders[0]);
        match holders[1..].iter().all(|it| compared(it) == first) {
            true => Ok(()),
            false => Err(format!("the replicas of group {group} differ")),
        }
    }

    /// Says why not, unless every replica's compaction filter drops all of its history, and no table
    /// tombstone is left.
    pub fn check_reclaimed(&self) -> Result<(), String> {
        for group in self.groups().filter(|it| it.shard().is_some()) {
            for holder in self.holders(group) {
                let (store, compaction_filter) = (
                    holder.drive().inspect(),
                    holder.drive().compaction_filter(group),
                );
                let is_kept = |(space, key, value): &Record| {
                    compaction_filter
                        .as_ref()
                        .is_none_or(|it| !it.drops(*space, key, value))
                };
                let mut records = contents(&*store, group).into_iter();
                let is_overdue = |it: &Record| {
                    inspect::is_history(it) && is_kept(it) || inspect::is_of_a_dropped_table(it)
                };
                if let Some(kept) = records.find(is_overdue) {
                    return Err(format!("{} keeps {kept:?} of group {group}", holder.name()));
                }
            }
        }
        Ok(())
    }

    /// Replicas may differ by what any compaction filter has taken, so that must be history, or a
    /// dropped table's.
    fn check_only_garbage_was_taken(&self, sifted: &BTreeSet<Record>) -> Result<(), String> {
        let table_tombstones = self.table_tombstones_ever_written();
        let is_dropped = |(space, key, _): &Record| {
            let table_tombstone =
                Key::from_bytes(key).map(|key| protocol::gc::table_tombstone_key(key.table()));
            *space == Space::Latest
                && table_tombstone
                    .is_some_and(|table_tombstone| table_tombstones.contains(&table_tombstone))
        };
        match (sifted.iter()).find(|it| !inspect::is_history(it) && !is_dropped(it)) {
            Some(live) => Err(format!(
                "a compaction filter took {live:?}, which is not garbage"
            )),
            None => Ok(()),
        }
    }

    fn table_tombstones_ever_written(&self) -> BTreeSet<Key> {
        let keys = self.versions().into_iter().map(|(key, _)| key);
        keys.filter(|it| it.table() == TableId::TABLE_TOMBSTONES)
            .collect()
    }

    pub fn has_table_tombstone(&self, table: TableId) -> bool {
        let key = protocol::gc::table_tombstone_key(table);
        let group = self.map().shard_for(key.slot()).id.into();
        let store = self.holders(group)[0].drive().inspect();
        let store = &*store;
        let table_tombstone = shard::Versions { store, group }.latest(&key);
        table_tombstone
            .expect(READABLE)
            .is_some_and(|it| it.row.is_some())
    }

    /// No split is under way, and each replica's own store gives it the slots that the map does.
    fn check_slots(&self) -> Result<(), String> {
        let map = self.map();
        if let Some(split) = map.splits().first() {
            return Err(format!("shard {} is splitting", split.parent));
        }
        for shard in map.shards() {
            for holder in self.holders(shard.id.into()) {
                let slots = inspect::slots(&*holder.drive().inspect(), shard.id.into());
                if slots.expect(READABLE) != Some(shard.slots) {
                    let name = holder.name();
                    return Err(format!("{name} has other slots of shard {}", shard.id));
                }
            }
        }
        Ok(())
    }

    /// A node keeps nothing of a shard that has moved away, nor of a child that was given up.
    fn check_nothing_is_left_behind(&self) -> Result<(), String> {
        for group in self.map().shard_ids().map(GroupId::from) {
            let holders = self.holders(group);
            let is_outsider = |it: &&Member| holders.iter().all(|held| held.name() != it.name());
            for member in self.living_data_nodes().filter(is_outsider) {
                let is_empty = contents(&*member.drive().inspect(), group).is_empty();
                if member.replica(group).is_some() || !is_empty {
                    return Err(format!("{} still has group {group}", member.name()));
                }
            }
        }
        Ok(())
    }

    /// Every committed version of every row, according to one replica of each shard and to what
    /// compaction filters have taken.
    pub fn versions(&self) -> Vec<(Key, shard::Version)> {
        let of_shard = |group| contents(&*self.holders(group)[0].drive().inspect(), group);
        let groups = self.groups().filter(|group| group.shard().is_some());
        let mut records = self.sifted();
        records.extend(groups.flat_map(of_shard));
        inspect::versions_among(&Vec::from_iter(records)).expect(READABLE)
    }

    fn sifted(&self) -> BTreeSet<Record> {
        let drives = self.data_nodes.iter().map(|member| member.drive());
        drives.flat_map(|drive| drive.sifted()).collect()
    }
}

fn contents(store: &dyn View, group: GroupId) -> Vec<Record> {
    inspect::records(store, group).expect(READABLE)
}
