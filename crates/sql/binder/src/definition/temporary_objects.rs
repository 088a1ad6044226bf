//! One session's temporary objects, apart from any catalog.
//!
//! Other sessions cannot see them, and so may drop or change what they rest on. An object is then left
//! out, with all that depends on it, so that the references of every catalog stay whole.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Catalog, Column, Form, Object, Oid};

use super::dependency::{Part, Piece, dependencies};

pub struct TemporaryObjects(Vec<Temporary>);

struct Temporary {
    object: Object,
    /// The other temporary objects that it cannot do without.
    peers: BTreeSet<Oid>,
    /// The parts of permanent ones, each with its object as that was.
    grounds: BTreeMap<Part, Object>,
    /// The owners of the types of which it may have stored values.
    stored_types: BTreeSet<Oid>,
}

impl TemporaryObjects {
    /// Those that `catalog` has, unless that is at most an empty schema.
    pub fn of(catalog: &Catalog) -> Option<Self> {
        let all = Vec::from_iter(
            catalog
                .temporary_objects()
                .map(|it| Temporary::new(it, catalog)),
        );
        (all.len() > 1).then_some(Self(all))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Object> {
        self.0.iter().map(|it| &it.object)
    }

    /// Adds to `catalog` all that can stand in it.
    pub fn lay_over(&self, catalog: &mut Catalog) {
        let fallen = self.0.iter().filter(|it| !it.stands_in(catalog));
        let mut fallen = BTreeSet::from_iter(fallen.map(|it| it.object.oid()));
        while let Some(next) = (self.0.iter())
            .find(|it| !it.peers.is_disjoint(&fallen) && !fallen.contains(&it.object.oid()))
        {
            base::effort::progress(self.0.len());
            fallen.insert(next.object.oid());
        }
        for object in self.iter().filter(|it| !fallen.contains(&it.oid())) {
            catalog.put(object.clone());
        }
        // Another session may have altered a domain of theirs.
        for oid in self.iter().map(Object::oid) {
            if let Some(mut table) = catalog.table(oid).cloned() {
                catalog.settle_domains(&mut table);
                catalog.put(Object::Table(table));
            }
        }
    }
}

impl Temporary {
    fn new(object: &Object, catalog: &Catalog) -> Self {
        let columns = catalog
            .table(object.oid())
            .into_iter()
            .flat_map(|it| it.visible_columns());
        let stored_types = BTreeSet::from_iter(
            columns.flat_map(|(_, it)| catalog.types_within(it.ty, it.modifier)),
        );
        let needed = dependencies(catalog, object).into_iter().map(|it| it.on);
        let (peers, grounds): (Vec<_>, Vec<_>) = (needed
            .chain(stored_types.iter().copied().map(Part::whole)))
        .partition(|it| it.object.is_temporary());
        base::effort::progress(super::editor::effort_to_copy(object));
        Self {
            object: object.clone(),
            peers: peers.into_iter().map(|it| it.object).collect(),
            grounds: grounds
                .into_iter()
                .filter_map(|it| Some((it, catalog.object(it.object)?)))
                .collect(),
            stored_types,
        }
    }

    fn stands_in(&self, catalog: &Catalog) -> bool {
        let shape = |it: &Column| (it.ty, it.modifier, it.presence);
        self.grounds.iter().all(|(part, then)| {
            let is_stored = self.stored_types.contains(&part.object);
            match (then, catalog.object(part.object)) {
                (Object::Table(then), Some(Object::Table(now))) => match part.piece {
                    Piece::Column(at) => {
                        then.columns.get(at).map(shape) == now.columns.get(at).map(shape)
                    }
                    Piece::Index(oid) => now.index(oid).is_some(),
                    _ => {
                        !is_stored
                            || then
                                .columns
                                .iter()
                                .map(shape)
                                .eq(now.columns.iter().map(shape))
                    }
                },
                (Object::View(then), Some(Object::View(now))) => {
                    !is_stored || then.columns.len() == now.columns.len()
                }
                (Object::UserType(then), Some(Object::UserType(now))) => {
                    admits_all_of(&now.form, &then.form)
                        && then.labels.iter().all(|it| now.labels.contains(it))
                }
                (_, now) => now.is_some(),
            }
        })
    }
}

/// Whether the values that were stored under one form of a type are still values of it.
fn admits_all_of(now: &Form, then: &Form) -> bool {
    match (now, then) {
        // A constraint that is added meanwhile binds only new values, as if it were NOT VALID.
        (Form::Domain(now), Form::Domain(then)) => {
            (now.ty, now.modifier) == (then.ty, then.modifier)
        }
        _ => now == then,
    }
}
