//! One session's temporary objects, apart from any catalog, and the permanent objects that they rest on.
//!
//! Other sessions cannot see them, and go on changing the catalog. Three rules keep the two in step:
//! - A change that would need their rows checked or rewritten, or their texts rewritten, is refused. The session has published
//!   its [`Ground`]s, by which any other can tell.
//! - A drop that cascades is allowed. Whatever depended on the dropped part is left out, as if the cascade
//!   had reached it. But it is refused if it would take a table's key, and with that all of its rows.
//! - Any other change is harmless. The [copies](super::copies) in their expressions are brought up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::{Catalog, Column, Namespace, Object, Oid, Table};
use serde::{Deserialize, Serialize};
use types::{SqlError, SqlState};

use super::composite::row_types_in;
use super::dependency::{Part, Piece, dependencies};
use super::editor::{Editor, effort_to_copy};
use super::{Alteration, Circumstances};

pub struct TemporaryObjects {
    objects: Vec<Object>,
    /// The parts of these that depend on each part, whether that is temporary or permanent.
    dependents: BTreeMap<Ground, BTreeSet<Part>>,
    /// Each permanent object that they rest on, as it was when they were last changed.
    permanent: BTreeMap<Oid, Object>,
}

/// A part of an object, and how much of it a temporary object relies on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ground {
    part: Part,
    /// Whether values of the object's type are stored, or read as whole rows.
    is_stored: bool,
    /// Whether a view's text may spell the object's name.
    is_spelled: bool,
    /// Whether a table would go with it, since a column that the table cannot be read without depends on it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    bears_a_table: bool,
}

/// What a change has done to a [`Ground`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Kept,
    /// What rests on it would have to be rewritten.
    Changed,
    Dropped,
}

impl TemporaryObjects {
    /// Those that `catalog` has, unless that is at most an empty schema.
    pub fn of(catalog: &Catalog) -> Option<Self> {
        let objects = Vec::from_iter(catalog.temporary_objects().cloned());
        objects.get(1)?;
        let mut dependents = BTreeMap::<_, BTreeSet<_>>::new();
        for object in &objects {
            base::effort::progress(effort_to_copy(object));
            for (dependent, ground) in grounds_of(object, catalog) {
                dependents.entry(ground).or_default().insert(dependent);
            }
        }
        let owners = dependents.keys().map(|it| it.part.object);
        let permanent = (owners.filter(|it| !it.is_temporary()))
            .filter_map(|it| Some((it, catalog.object(it)?)))
            .filter(|(_, it)| !matches!(it, Object::Database(_)))
            .collect();
        Some(Self {
            objects,
            dependents,
            permanent,
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = &Object> {
        self.objects.iter()
    }

    /// The parts of permanent objects that other sessions must leave as they are.
    pub fn grounds(&self) -> impl Iterator<Item = Ground> {
        let all = self.dependents.keys().copied();
        all.filter(|it| self.permanent.contains_key(&it.part.object))
    }

    /// `catalog`, with all of them that can stand in it.
    pub fn laid_over(&self, mut catalog: Rc<Catalog>) -> Rc<Catalog> {
        let is_changed = |then: &&Object| catalog.object(then.oid()).as_ref() != Some(then);
        let changed = Vec::from_iter(self.permanent.values().filter(is_changed));
        for object in &self.objects {
            Rc::make_mut(&mut catalog).put(object.clone());
        }
        if changed.is_empty() {
            return catalog;
        }
        let fallen = self.fallen_in(&catalog);
        let names = Namespace {
            replication_role: catalog::ReplicationRole::Origin,
            catalog,
            path: Default::default(),
            actor: Default::default(),
            zone: types::time::Zone::UTC,
            dates: Default::default(),
            intervals: Default::default(),
            now: None,
            cluster_version: base::ClusterVersion::V8,
            vintage: types::Vintage::New,
        };
        // Nothing is bound, and nothing is made.
        let mut editor = Editor::new(Circumstances {
            names: &names,
            other_databases: &[],
            salt: Default::default(),
            first_free: Oid(0),
            first_temporary_storage: base::TableId(0),
            vintage: names.vintage,
            accept_setting: &|_, _| unreachable!("no setting is given"),
        });
        editor.spares_permanent = true;
        editor.follow_grounds(&fallen, &changed);
        editor.names.catalog
    }

    /// The parts that have lost a ground in `catalog`, and all that depend on those.
    fn fallen_in(&self, catalog: &Catalog) -> BTreeSet<Part> {
        let mut fallen = BTreeSet::new();
        loop {
            let count = fallen.len();
            for (ground, dependents) in &self.dependents {
                let Part { object, .. } = ground.part;
                let stands = match self.permanent.get(&object) {
                    Some(then) => ground.fate(then, catalog.object(object)) == Fate::Kept,
                    None => ground.outlives(&fallen),
                };
                if !stands {
                    fallen.extend(dependents.iter().map(|it| with_its_key(*it, catalog)));
                }
            }
            base::effort::progress(self.dependents.len());
            if fallen.len() == count {
                return fallen;
            }
        }
    }
}

impl Editor<'_> {
    /// Does to the temporary objects what other sessions' changes would have done, had they seen them.
    fn follow_grounds(&mut self, fallen: &BTreeSet<Part>, changed: &[&Object]) {
        // These can fail only where an expression would grow too deep, and it then stays as it was.
        for &part in fallen {
            let _kept_if_too_deep = self.remove_part(part);
        }
        let stored = self.names.catalog.clone();
        for copied in changed
            .iter()
            .filter(|it| matches!(it, Object::UserType(_) | Object::Routine(_)))
        {
            let _kept_if_too_deep = self.renew_copies_of(copied.oid());
        }
        // A new label changes no entry, so no index needs the new storage that it has been given.
        let tables = stored.temporary_objects().map(Object::oid);
        for old in tables.filter_map(|it| stored.table(it)) {
            self.change_table(old.oid, |_, table| {
                let indexes = table.indexes.iter_mut().zip(&old.indexes);
                indexes.for_each(|(new, old)| new.id = old.id);
            });
        }
    }
}

/// Each part of `object`, with each thing that it relies on.
fn grounds_of(object: &Object, catalog: &Catalog) -> Vec<(Part, Ground)> {
    let view = catalog.view(object.oid());
    let within = |(ty, modifier)| catalog.types_within(ty, modifier);
    let mut stored = BTreeSet::from_iter(row_types_in(object).into_iter().flat_map(within));
    stored.extend(
        view.iter()
            .flat_map(|it| it.rows.iter().flatten())
            .map(|it| it.owner),
    );
    let columns = catalog
        .table(object.oid())
        .into_iter()
        .flat_map(|it| it.visible_columns());
    stored.extend(columns.flat_map(|(_, it)| within((it.ty, it.modifier))));
    let ground = |part: Part| Ground {
        part,
        is_stored: part.piece == Piece::Whole && stored.contains(&part.object),
        is_spelled: view.is_some_and(|it| it.mentions.contains(&part.object)),
        bears_a_table: false,
    };
    let mut all = Vec::new();
    for it in dependencies(catalog, object) {
        all.push((it.of, ground(it.on)));
        let spelled = catalog
            .object(it.on.object)
            .filter(|_| ground(it.on).is_spelled);
        if let Some(schema) = spelled.and_then(|it| it.schema()) {
            let is_spelled = true;
            all.push((
                it.of,
                Ground {
                    is_spelled,
                    ..ground(Part::whole(schema))
                },
            ));
        }
        let is_type = ground(it.on).is_stored || catalog.user_type(it.on.object).is_some();
        let owner = catalog.object(it.on.object).filter(|_| is_type);
        let inner = owner
            .and_then(|it| it.own_type())
            .into_iter()
            .flat_map(within);
        all.extend(inner.map(|oid| (it.of, ground(Part::whole(oid)))));
    }
    for (dependent, ground) in &mut all {
        ground.bears_a_table = with_its_key(*dependent, catalog) != *dependent;
    }
    all
}

/// No table can be read without the columns of its key, so it goes with any of them.
fn with_its_key(part: Part, catalog: &Catalog) -> Part {
    let is_key = |table: &Rc<Table>| {
        let is_partitioned = table.partitioning.is_some() || table.partition.is_some();
        matches!(part.piece, Piece::Column(at) if table.key.contains(&at) || is_partitioned)
    };
    match catalog.table(part.object).is_some_and(is_key) {
        true => Part::whole(part.object),
        false => part,
    }
}

impl Ground {
    /// Fails if `alteration`, made to `before`, would harm another session's object that rests on it.
    pub fn check(self, before: &Catalog, alteration: &Alteration) -> Result<(), SqlError> {
        let oid = self.part.object;
        let Some(then) = before.object(oid) else {
            return Ok(());
        };
        // A cascade may have taken the part already, without its session having said so yet.
        if self.fate(&then, Some(then.clone())) != Fate::Kept {
            return Ok(());
        }
        let (after, now) = (&alteration.catalog, alteration.catalog.object(oid));
        let has_database = after.cluster().database(after.database()).is_some();
        let (state, verb) = match self.fate(&then, now.clone()) {
            Fate::Kept if self.is_stored && now.is_some_and(|now| is_stricter(&then, &now)) => {
                (SqlState::OBJECT_IN_USE, "alter")
            }
            Fate::Kept => return Ok(()),
            Fate::Dropped if alteration.cascades && self.bears_a_table && has_database => {
                (SqlState::OBJECT_IN_USE, "drop")
            }
            Fate::Dropped if alteration.cascades => return Ok(()),
            Fate::Dropped => (
                SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
                if self.part.piece == Piece::Whole {
                    "drop"
                } else {
                    "drop that part of"
                },
            ),
            Fate::Changed => (SqlState::OBJECT_IN_USE, "alter"),
        };
        let (kind, name) = (then.kind_word(), then.name());
        let message = format!(
            "cannot {verb} {kind} {name} because a temporary object of another session depends on it"
        );
        let hint = "Have that session drop it, or end that session. A drop with CASCADE is allowed, unless it would take a temporary table's key.";
        Err(SqlError::new(state, message).with_hint(hint))
    }

    /// For a ground that is itself temporary.
    fn outlives(self, fallen: &BTreeSet<Part>) -> bool {
        let whole = Part::whole(self.part.object);
        let mut own = fallen
            .range(whole..)
            .take_while(|it| it.object == whole.object);
        !own.any(|it| {
            [whole, self.part].contains(it)
                || self.is_stored && matches!(it.piece, Piece::Column(_))
        })
    }

    fn fate(self, then: &Object, now: Option<Object>) -> Fate {
        let Some(now) = now else {
            return Fate::Dropped;
        };
        let is_kept = match (then, &now) {
            (Object::Table(then), Object::Table(now)) => match self.part.piece {
                Piece::Column(at) if now.columns.get(at).is_none_or(|it| !it.is_visible()) => {
                    return Fate::Dropped;
                }
                Piece::Index(oid) if now.index(oid).is_none() => return Fate::Dropped,
                _ if self.is_stored => {
                    (then.columns.iter().map(field)).eq(now.columns.iter().map(field))
                }
                Piece::Column(at) => {
                    let shape = |it: &Table| it.columns.get(at).map(|it| (it.ty, it.modifier));
                    shape(then) == shape(now)
                }
                _ => true,
            },
            (Object::View(then), Object::View(now)) if self.is_stored => {
                (then.columns.iter().map(|it| &it.name)).eq(now.columns.iter().map(|it| &it.name))
            }
            (Object::UserType(then), Object::UserType(now)) => {
                let [old, new] =
                    [then, now].map(|it| it.attributes().unwrap_or_default().iter().map(field));
                (!self.is_stored || old.eq(new))
                    && then.labels.iter().all(|it| now.labels.contains(it))
            }
            _ => true,
        };
        let is_renamed = (then.name(), then.schema()) != (now.name(), now.schema());
        match is_kept && !(self.is_spelled && is_renamed) {
            true => Fate::Kept,
            false => Fate::Changed,
        }
    }
}

/// Whether a domain now vouches for something that it did not, which its stored values would have to be checked for.
fn is_stricter(then: &Object, now: &Object) -> bool {
    let (Object::UserType(then), Object::UserType(now)) = (then, now) else {
        return false;
    };
    then.domain().zip(now.domain()).is_some_and(|(then, now)| {
        let was_proven = |oid| (then.constraints.iter()).any(|it| it.oid == oid && it.is_validated);
        now.is_not_null && !then.is_not_null
            || (now.constraints.iter()).any(|it| it.is_validated && !was_proven(it.oid))
    })
}

/// All that a stored composite value knows of one of its fields.
fn field(column: &Column) -> impl PartialEq {
    (
        column.name.clone(),
        column.ty,
        column.modifier,
        column.is_visible(),
    )
}
