//! How a split divides the replicated state, and how a child builds its own from parcels.

use std::collections::BTreeMap;
use std::mem;

use base::codec::{self, Malformed};
use base::{Key, SlotRange, TableId, Timestamp};
use serde::{Deserialize, Serialize};
use storage::{Batch, Space};

use super::holding::{Cut, Step};
use super::parcel::{Item, Parcel};
use super::sizes::Sizes;
use super::{Changes, KeptPart, Part, PartBytes, Replicated};
use crate::mvcc::bounds::Bounds;
use crate::mvcc::part::PartId;

/// What a child takes over from its parent's memory, apart from prepared rows.
#[derive(Serialize, Deserialize)]
pub struct SplitState {
    lease: Timestamp,
    last_commit: Timestamp,
    bounds: Bounds,
    forced_recoveries: u32,
    sizes: Sizes,
    purging: BTreeMap<TableId, Timestamp>,
}

impl Replicated {
    /// Lists what the child of `slots` takes over, given that its rows take `bytes`.
    pub fn split_state_for(
        &self,
        slots: SlotRange,
        bytes: u64,
        mut list: impl FnMut(&Item<'_>),
    ) -> Result<(), Malformed> {
        // Every field is named, so that none can be added without a thought for children.
        let Self {
            lease,
            bounds,
            ticket_cutoff,
            oracle_position,
            met,
            straddling: _,
            has_inherited_meeting: _,
            resolved,
            carried,
            forced_recoveries,
            parts,
            group: _,
            last_commit,
            holding,
            purging,
            is_compaction_filter_stale: _,
            has_changed: _,
            stale: _,
            retained_rows: _,
            handover_state: _,
            retired: _,
            pieces: _,
            saved_pieces: _,
            // Their records are among the stored keys.
            spills: _,
            last_purged: _,
            tail: _,
            is_tail_wanted: _,
        } = self;
        let lease = match base::planted!("split-without-the-lease") {
            true => Timestamp::ZERO,
            false => *lease,
        };
        let bounds = *bounds;
        list(&Item::SplitState(SplitState {
            lease,
            bounds,
            last_commit: *last_commit,
            forced_recoveries: *forced_recoveries,
            sizes: holding.sizes.scaled_to(bytes),
            purging: purging.clone(),
        }));
        list(&Item::Tickets(*ticket_cutoff, *oracle_position));
        list(&Item::Resolved(*resolved));
        met.iter().for_each(|it| list(&Item::Met(Box::new(*it))));
        if let Some(carried) = carried
            && !base::planted!("split-without-carried-commits")
        {
            list(&Item::Carried(carried.clone()));
        }
        for (id, part) in parts {
            if let Some(share) = share(&part.bytes, slots)?
                && !base::planted!("split-without-prepared-rows")
            {
                base::rare!("shard: a child is handed prepared rows");
                list(&Item::Part(*id, &share));
            }
        }
        Ok(())
    }

    pub(super) fn apply_step(&mut self, step: Step, batch: &mut Batch) -> Result<(), Malformed> {
        let held = self.holding.slots();
        match step {
            Step::Found(slots) => self.holding.found(slots),
            Step::Pause(served) => self.lease = served,
            Step::SplitOffOutright(cut) => self.split_off(cut)?,
            Step::SplitOff(cut) => {
                if self.holding.without(&cut.child).is_some() {
                    self.retain_rows(&cut, batch)?;
                    self.split_off(cut)?;
                }
            }
            Step::Release(child) => self.release_retained_rows(child, batch),
            Step::Relinquish(child) => {
                if let Some(kept) = self.holding.relinquish(child) {
                    self.keep_only(kept)?;
                }
            }
            Step::CallOff(child) => {
                base::rare!("shard: a split is called off");
                self.holding.close(child);
            }
            Step::Receive(parcel) => self.receive(&parcel, batch)?,
            Step::Inherit(slots, handed) => match self.holding.inherit(slots, handed) {
                Some(kept) if kept != slots => self.keep_only(kept)?,
                _ => self.is_compaction_filter_stale = true,
            },
        }
        self.tail.take_if(|_| self.holding.slots() != held);
        Ok(())
    }

    fn split_off(&mut self, cut: Cut) -> Result<(), Malformed> {
        let kept = self.holding.split_off(cut.child, cut.handed, cut.bytes);
        kept.map_or(Ok(()), |kept| self.keep_only(kept))
    }

    fn keep_only(&mut self, kept: SlotRange) -> Result<(), Malformed> {
        for (id, part) in self.take_parts() {
            if let Some(share) = share(&part, kept)? {
                self.keep_part(id, &share);
            }
        }
        self.is_compaction_filter_stale = true;
        Ok(())
    }

    fn receive(
        &mut self,
        Parcel { from, items }: &Parcel,
        batch: &mut Batch,
    ) -> Result<(), Malformed> {
        if !self.holding.awaits(*from) {
            return Ok(());
        }
        let group = self.group;
        // Even if it seems empty: after a crash the store may show more than the state that it saved.
        if from.is_start() && !base::planted!("keep-an-earlier-attempt") {
            let before = mem::replace(self, Self::new(group));
            (self.forced_recoveries, self.holding.children) =
                (before.forced_recoveries, before.holding.children);
            (Space::REPLICATED.iter()).for_each(|space| batch.clear_space(group, *space));
            // A crash may keep that without the next save, and the log before it is not read again.
            if !base::planted!("forget-an-order-as-rows-arrive") {
                self.save(batch);
            }
        }
        self.holding.receive_up_to(from.next());
        let mut items = &items[..];
        while !items.is_empty() {
            match codec::take(&mut items)? {
                Item::Put(space, key, value) => {
                    batch.put(group, space, &[key], &[value]);
                    self.spills.borrow_mut().mirror(space, key, Some(value))?;
                }
                Item::Delete(space, key) => {
                    batch.delete(group, space, &[key]);
                    self.spills.borrow_mut().mirror(space, key, None)?;
                }
                Item::SplitState(split_state) => {
                    self.take_parts();
                    (self.lease, self.bounds) = (split_state.lease, split_state.bounds);
                    (self.forced_recoveries, self.holding.sizes) =
                        (split_state.forced_recoveries, split_state.sizes);
                    self.last_commit = split_state.last_commit;
                    for (table, dropped_by) in split_state.purging {
                        self.begin_purge(table, dropped_by, batch);
                    }
                    self.spills.borrow_mut().forget(self.bounds.horizon);
                }
                Item::Part(id, part) => self.keep_part(id, part),
                Item::Met(met) => (self.met, self.has_inherited_meeting) = (Some(*met), true),
                Item::Carried(carried) => self.carried = Some(carried),
                Item::Resolved(through) => self.resolved = through,
                Item::ForciblyRecovered(times) => self.forced_recoveries = times,
                Item::Tickets(cutoff, position) => {
                    (self.ticket_cutoff, self.oracle_position) = (cutoff, position);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn take_parts(&mut self) -> Vec<(PartId, PartBytes)> {
        let take = |(id, KeptPart { bytes, is_saved })| {
            if is_saved {
                self.stale.push(id);
            }
            (id, bytes)
        };
        mem::take(&mut self.parts).into_iter().map(take).collect()
    }
}

/// As much of a part as lies within `slots`, if any does.
fn share(part: &[u8], slots: SlotRange) -> Result<Option<Vec<u8>>, Malformed> {
    let mut part: Part = codec::decode(part)?;
    let is_within = |key: &Key| slots.contains(key.slot());
    let is_any = match &mut part.changes {
        Changes::Writes(writes) => {
            writes.retain(|(key, _)| is_within(key));
            !writes.is_empty()
        }
        Changes::Spilled => true,
        Changes::Addition(key, _) => is_within(key),
    };
    if let Some(row_locks) = &mut part.row_locks {
        row_locks.retain(|slot| slots.contains(slot));
    }
    let is_any = is_any
        || part
            .row_locks
            .as_ref()
            .is_some_and(|row_locks| !row_locks.is_empty());
    Ok(is_any.then(|| codec::encode(&part)))
}

#[cfg(test)]
mod tests {
    use base::{GroupId, ShardId, Slot, Term};
    use protocol::{Child, Route};

    use super::super::parcel::{Attempt, Position};
    use super::*;

    /// A crash keeps the batch of a child's first parcel, and not the save that would have followed.
    fn orders_left_by_a_crash() -> usize {
        let sim = simhost::Sim::new(0);
        let store = sim.machine("child").disk().store;
        let (mut state, mut batch) = (Replicated::new(GroupId(16)), Batch::default());
        let (shard, slots) = (ShardId(7), SlotRange::only(Slot(9)));
        let (route, replicas) = (Route { shard, slots }, Vec::new());
        state.holding.relinquish(Child { route, replicas });
        state.save(&mut batch);
        let (term, number) = (Term(1), 0);
        let (from, items) = (
            Position::start(Attempt { term, number }),
            Default::default(),
        );
        state.receive(&Parcel { from, items }, &mut batch).unwrap();
        store.write(&batch).unwrap();
        state.load(&*store).unwrap();
        state.holding.children.len()
    }

    #[test]
    fn an_order_to_relinquish_outlives_a_crash_as_the_rows_begin_to_arrive() {
        assert_eq!(orders_left_by_a_crash(), 1);
        base::probe::plant(Some("forget-an-order-as-rows-arrive"));
        assert_eq!(orders_left_by_a_crash(), 0);
    }
}
