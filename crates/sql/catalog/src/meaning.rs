//! Whether a statement that was bound in one catalog would mean the same in a later one.
//!
//! PostgreSQL locks whatever a statement uses, so that it cannot change until the transaction ends.
//! Here readers lock nothing, and this comparison stands in for those locks.

use std::rc::Rc;

use base::TableId;

use crate::{Acl, Catalog, Object, Oid, SearchPath, UserType, Version, View};

/// All that the comparison needs of the earlier catalog, which can then be dropped.
#[derive(Debug)]
pub struct Meaning {
    /// As [`Object::kind_word`] gives it.
    pub kind: &'static str,
    pub name: String,
    schema_name: Option<String>,
    path: SearchPath,
    hider: Option<Oid>,
    substance: Substance,
}

/// How much of an object a statement relies on. The least comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    /// Only that its name leads to it, as for a `regclass`. PostgreSQL takes no lock for that.
    Name,
    Definition,
}

#[derive(Debug)]
enum Substance {
    Unread,
    Table(Version),
    View(Rc<View>),
    Sequence(TableId),
    /// With the number of routines that have its name, since a new one may suit a call better.
    Routine(Rc<crate::Routine>, usize),
    UserType(Rc<UserType>),
    /// Only its name matters to a statement.
    Nominal,
}

impl Meaning {
    pub fn depth(&self) -> Depth {
        match self.substance {
            Substance::Unread => Depth::Name,
            _ => Depth::Definition,
        }
    }

    /// Whether it keeps the object's whole definition.
    pub fn is_whole(&self) -> bool {
        matches!(
            self.substance,
            Substance::View(_) | Substance::Routine(..) | Substance::UserType(_)
        )
    }
}

impl Catalog {
    /// Whether the two have the same definitions, the cluster's roles and databases among them.
    pub fn is_like(&self, other: &Self) -> bool {
        self.objects().eq(other.objects()) && self.cluster() == other.cluster()
    }

    pub fn meaning_of(&self, oid: Oid, depth: Depth, path: &SearchPath) -> Option<Meaning> {
        let object = self.object(oid)?;
        Some(Meaning {
            kind: object.kind_word(),
            name: object.name().to_owned(),
            schema_name: self.schema_name_of(&object).map(str::to_owned),
            hider: self.hider_of(&object, path),
            path: path.clone(),
            substance: match object {
                _ if depth == Depth::Name => Substance::Unread,
                Object::Table(table) => Substance::Table(table.version),
                Object::View(view) => Substance::View(view),
                Object::Routine(it) => {
                    let overloads = self.overloads_of(&it, path);
                    Substance::Routine(it, overloads)
                }
                Object::Sequence(sequence) => Substance::Sequence(sequence.id),
                Object::UserType(user_type) => Substance::UserType(user_type),
                Object::Database(_)
                | Object::Role(_)
                | Object::Setting(_)
                | Object::DefaultAcl(_)
                | Object::Extension(_)
                | Object::EventTrigger(_)
                | Object::Publication(_)
                | Object::Schema(_) => Substance::Nominal,
            },
        })
    }

    /// Whether the object `oid` is found by the same name as `earlier`, and is the same to one
    /// who reads it. That holds too if it is in neither catalog, as a transaction's own new table is not.
    pub fn keeps_meaning(&self, earlier: Option<&Meaning>, oid: Oid) -> bool {
        let (then, now) = match (earlier, self.object(oid)) {
            // Nobody else can have changed it.
            _ if oid.is_temporary() => return true,
            (Some(then), Some(now)) => (then, now),
            (then, now) => return then.is_none() && now.is_none(),
        };
        let is_alike = match (&then.substance, &now) {
            (Substance::Table(version), Object::Table(now)) => now.oldest_reader <= *version,
            (Substance::View(then), Object::View(now)) => now.is_like(then),
            (Substance::Sequence(id), Object::Sequence(now)) => now.id == *id,
            (Substance::UserType(then), Object::UserType(now)) => {
                then.form == now.form && then.labels.iter().all(|label| now.labels.contains(label))
            }
            (Substance::Routine(was, overloads), Object::Routine(now)) => {
                now.is_like(was) && self.overloads_of(now, &then.path) == *overloads
            }
            (Substance::Unread | Substance::Nominal, _) => true,
            (
                Substance::Table(_)
                | Substance::View(_)
                | Substance::Sequence(_)
                | Substance::Routine(..)
                | Substance::UserType(_),
                _,
            ) => false,
        };
        is_alike
            && now.name() == then.name
            && self.schema_name_of(&now) == then.schema_name.as_deref()
            && self.hider_of(&now, &then.path) == then.hider
    }

    /// Whether, besides that, it has gained no column.
    pub fn keeps_shape(&self, earlier: &Meaning, oid: Oid) -> bool {
        let has_grown = match (&earlier.substance, self.table(oid)) {
            (Substance::Table(version), Some(now)) => !now.admits(*version),
            _ => false,
        };
        !has_grown && self.keeps_meaning(Some(earlier), oid)
    }

    fn overloads_of(&self, routine: &crate::Routine, path: &SearchPath) -> usize {
        let is_on_path = |oid| {
            self.schema(oid)
                .is_some_and(|it| !it.oid.is_temporary() && path.names().contains(&it.name))
        };
        let all = self.routines_named(&routine.name);
        all.filter(|it| it.schema == routine.schema || is_on_path(it.schema))
            .count()
    }

    fn schema_name_of(&self, object: &Object) -> Option<&str> {
        Some(&self.schema(object.schema()?)?.name)
    }

    /// The namesake of `object` that `path` would lead to first, if the path leads to both.
    fn hider_of(&self, object: &Object, path: &SearchPath) -> Option<Oid> {
        let (own, names) = (self.schema_name_of(object)?, path.names());
        let ahead = &names[..names.iter().position(|it| it == own)?];
        let schemas = ahead.iter().filter_map(|it| self.schema_named(it));
        let mut schemas = schemas.filter(|it| !it.oid.is_temporary());
        schemas.find_map(|schema| match object {
            Object::UserType(it) => Some(self.type_in(schema.oid, &it.name)?.oid()),
            _ => Some(self.relation_in(schema.oid, object.name())?.oid()),
        })
    }
}

impl View {
    /// Whether the two differ at most in their comments, and in who may use them.
    pub fn is_like(&self, other: &Self) -> bool {
        let essence = |view: &Self| {
            let mut view = view.clone();
            (view.owner, view.acl, view.comment) = (Oid(0), None, None);
            for column in &mut view.columns {
                (column.acl, column.comment) = (Acl::default(), None);
            }
            view
        };
        std::ptr::eq(self, other) || essence(self) == essence(other)
    }
}
