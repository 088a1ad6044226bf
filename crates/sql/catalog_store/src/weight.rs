//! Bounds the memory that a database's definitions take.
//!
//! Every coordinator that serves the database holds all of them, and must load them to drop any. So a definition that
//! would take them past the bound is refused. One that drops, shrinks or revokes something never is.
//!
//! Nor may one role take all of that room from the others. What it owns may grow only to a multiple of what is then still
//! free, which is the dynamic threshold of Choudhury and Hahne. A superuser's statements are held to the bound alone.
//!
//! Databases, roles and settings count in every database, however little room that has left. So they have a fixed share too.

use std::collections::BTreeMap;
use std::rc::Rc;

use base::effort::memory;
use catalog::{Catalog, Object, Oid};
use coordinator::Change;
use imbl::{OrdMap, OrdSet};
use types::{SqlError, SqlState};

use super::Draft;

/// About what a part of a definition takes in memory, beyond its text.
const PART_BYTES: usize = 64;
/// How many times the room that is still free one role's definitions may take.
const MAX_SHARE_OF_FREE: usize = 7;
/// Databases, roles and settings together may take one part in this many of each database's room.
const PARTS_FOR_THE_CLUSTER: usize = 4;
const HINT: &str = "Drop what is not needed, or give every coordinator more --memory.";

/// The role against whose share an object counts. The cluster's roles and settings have one share together.
fn holder_of(object: &Object) -> Option<Oid> {
    match object {
        Object::DefaultAcl(it) => Some(it.role),
        _ => object.owner(),
    }
}

fn is_in_every_database(object: &Object) -> bool {
    matches!(
        object,
        Object::Database(_) | Object::Role(_) | Object::Setting(_)
    )
}

pub fn of_row(row: &[u8]) -> usize {
    row.len() + PART_BYTES * row.iter().filter(|byte| **byte == b'{').count()
}

/// What one transaction's changes add to the weight of the committed catalog.
#[derive(Clone, Default)]
pub struct Gain {
    weights: OrdMap<Oid, usize>,
    bytes: isize,
    /// The sum of `weights`.
    own_bytes: usize,
    /// That of every version that it has made.
    made_bytes: usize,
    /// The weights of the present versions that a warrant has too.
    warranted: OrdMap<Oid, usize>,
    /// That of the versions which it has replaced, and its warrants keep.
    replaced_bytes: usize,
    /// The holders whose shares it must keep to.
    charged: OrdSet<Option<Oid>>,
    /// Whether it must also keep to the share of what is in every database.
    charges_the_cluster: bool,
}

impl Gain {
    /// Takes in the change to one object's row, and says how much heavier it makes that.
    pub fn note(&mut self, committed: &Catalog, oid: Oid, change: &Change) -> isize {
        let new = match change {
            Change::Put(Some(row)) => of_row(row),
            _ => 0,
        };
        let old = self.weights.insert(oid, new);
        self.own_bytes = self.own_bytes + new - old.unwrap_or(0);
        let old = old.unwrap_or_else(|| committed.weight_of(oid));
        let growth_bytes = new.cast_signed() - old.cast_signed();
        self.bytes += growth_bytes;
        self.made_bytes += new;
        self.replaced_bytes += self.warranted.remove(&oid).unwrap_or(0);
        growth_bytes
    }

    /// Notes that a warrant keeps its definitions as they now are.
    pub fn note_warrant(&mut self) {
        self.warranted = self.weights.clone();
    }

    /// At most so much of its definitions was not yet there when it was `earlier`.
    pub fn bytes_apart_from(&self, earlier: Option<&Self>) -> usize {
        let made_before = earlier.map_or(0, |it| it.made_bytes);
        (self.made_bytes.saturating_sub(made_before)).min(self.own_bytes)
    }

    /// Notes that a role which is no superuser has made `object` heavier.
    pub fn charge(&mut self, object: &Object) {
        self.charged.insert(holder_of(object));
        self.charges_the_cluster |= is_in_every_database(object);
    }

    /// `outcome` gives the committed catalog with the transaction's changes.
    fn check_shares(
        &self,
        committed: &Catalog,
        outcome: impl FnOnce() -> Rc<Catalog>,
        max_bytes: usize,
    ) -> Result<(), SqlError> {
        let all_bytes = committed.weight_bytes().saturating_add_signed(self.bytes);
        let share_bytes = max_bytes
            .saturating_sub(all_bytes)
            .saturating_mul(MAX_SHARE_OF_FREE);
        let max_cluster_bytes = match self.charges_the_cluster {
            true => max_bytes / PARTS_FOR_THE_CLUSTER,
            false => usize::MAX,
        };
        if self.charged.is_empty()
            || self.bytes <= 0 && !self.charges_the_cluster
            || all_bytes <= share_bytes.min(max_cluster_bytes)
        {
            return Ok(());
        }
        let mut cluster_bytes = 0;
        let (outcome, mut held) = (outcome(), BTreeMap::<_, usize>::new());
        let others = (committed.weights()).filter(|(oid, _)| !self.weights.contains_key(oid));
        for (oid, bytes) in others.chain(self.weights.iter().map(|(oid, it)| (*oid, *it))) {
            if let Some(object) = outcome.object(oid) {
                *held.entry(holder_of(&object)).or_default() += bytes;
                cluster_bytes += if is_in_every_database(&object) {
                    bytes
                } else {
                    0
                };
            }
        }
        if cluster_bytes > max_cluster_bytes {
            let message = format!(
                "databases, roles and settings may take at most {max_cluster_bytes} bytes together, \
                 unless a superuser adds to them"
            );
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(HINT));
        }
        let is_within = |holder| held.get(holder).is_none_or(|it| *it <= share_bytes);
        if self.bytes <= 0 || self.charged.iter().all(is_within) {
            return Ok(());
        }
        let message = format!(
            "one role's definitions may take at most {MAX_SHARE_OF_FREE} times the room that its database has left"
        );
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(HINT))
    }

    pub fn check(&self, committed: &Catalog, max_bytes: usize) -> Result<(), SqlError> {
        // Many transactions may each be within the bound.
        memory::afford(self.bytes.max(0).cast_unsigned())?;
        if committed.weight_bytes().saturating_add_signed(self.bytes) <= max_bytes {
            return Ok(());
        }
        let message = format!("a database's definitions may take at most {max_bytes} bytes");
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(HINT))
    }
}

impl Draft {
    /// About how much memory it keeps in the views and enums that it has used, and its warrants in
    /// definitions that it has since replaced.
    pub fn kept_bytes(&self) -> usize {
        self.premises.used_bytes() + (self.own.as_ref()).map_or(0, |own| own.gain.replaced_bytes)
    }

    /// About how much memory `seen`, which its statements now see, does not share with `earlier`.
    pub fn unshared_bytes(&self, seen: &Catalog, earlier: &Catalog) -> usize {
        if std::ptr::eq(seen, earlier) {
            return 0;
        }
        let own = self.own.as_ref().map(|own| &own.gain.weights);
        let others = (seen.weights()).filter(|(oid, _)| own.is_none_or(|it| !it.contains_key(oid)));
        let own = own.into_iter().flatten().map(|(oid, bytes)| (*oid, *bytes));
        let address = |catalog: &Catalog, oid| catalog.object(oid).map(|it| it.address());
        let differs = |(oid, _): &(Oid, usize)| address(seen, *oid) != address(earlier, *oid);
        others.chain(own).filter(differs).map(|it| it.1).sum()
    }

    /// Fails if, on top of `committed`, it would take some role past its share.
    pub(super) fn check_shares(
        &self,
        committed: &Rc<Catalog>,
        max_bytes: usize,
    ) -> Result<(), SqlError> {
        let mut gains = self.own.iter().map(|own| &own.gain);
        gains.try_for_each(|it| it.check_shares(committed, || self.over(committed), max_bytes))
    }
}

#[cfg(test)]
mod tests {
    use catalog::Setting;

    use super::*;

    /// Whether an ordinary role may store a setting of `bytes`, where a database has room for 4,000.
    fn may_store(bytes: usize) -> bool {
        let setting = Object::Setting(Rc::new(Setting {
            oid: Oid::FIRST_FREE,
            database: None,
            role: None,
            name: "app.note".to_owned(),
            value: String::new(),
            is_by_superuser: false,
        }));
        let (committed, mut gain) = (Catalog::new(catalog::Database::LEDGERLINE), Gain::default());
        let row = Change::Put(Some(vec![b' '; bytes].into()));
        gain.note(&committed, setting.oid(), &row);
        gain.charge(&setting);
        let mut outcome = committed.clone();
        outcome.put(setting);
        gain.check_shares(&committed, || outcome.into(), 4000)
            .is_ok()
    }

    #[test]
    fn what_counts_in_every_database_takes_at_most_a_quarter_of_its_room() {
        assert!(may_store(1000));
        assert!(!may_store(1001));
    }
}
