//! The things that are stored, and changed, as a whole.

use std::any::Any;
use std::fmt;
use std::rc::{Rc, Weak};

use base::TableId;
use serde::{Deserialize, Serialize};
use types::Type;

use crate::{
    Acl, Database, DefaultAcl, EventTrigger, Extension, Grant, Privileges, Publication, Role,
    Routine, Sequence, Setting, Table, UserType, View,
};

/// Names an object for life. No two in a cluster share one, but for each database's `public`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Oid(pub u32);

impl Oid {
    /// Those below are PostgreSQL's, for what is built in.
    pub const FIRST_FREE: Self = Self(Type::FIRST_FREE_OID);
    /// How far apart they are allotted. Those between name what comes with an object, such as the
    /// type of its arrays or of its rows.
    pub const STEP: u32 = Type::OIDS_OF_AN_OBJECT;
    pub const PUBLIC_SCHEMA: Self = Self(2200);

    /// That of the type of the rows of the table or view that has this one. That of their arrays is
    /// the next.
    pub fn of_row_type(self) -> Self {
        Self(self.0 + 2)
    }

    /// That under which the gate is kept for the readers of the table or view that has this one.
    pub fn of_readers_gate(self) -> Self {
        Self(self.0 + 1)
    }

    /// The table or view whose readers' gate is kept under this one, if any is.
    pub fn behind_readers_gate(self) -> Option<Self> {
        (self.0 % Self::STEP == 1).then(|| Self(self.0 - 1))
    }

    /// The type that has this OID, if it is a type's. Whether there is such a type is not checked.
    pub fn as_type(self) -> Option<Type> {
        match self < Self::FIRST_FREE {
            true => Type::from_oid(self.0),
            false => Some(Type::made(self.0)),
        }
    }
}

impl fmt::Display for Oid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    pub comment: Option<String>,
}

impl Schema {
    /// The one that every database starts with.
    pub fn public() -> Self {
        let owner = Role::DATABASE_OWNER;
        let grants = [
            Grant::new(owner, owner, Privileges::USAGE | Privileges::CREATE),
            Grant::new(Role::PUBLIC, owner, Privileges::USAGE),
        ];
        Self {
            oid: Oid::PUBLIC_SCHEMA,
            name: "public".to_owned(),
            owner,
            acl: Some(Acl::from_iter(grants)),
            comment: Some("standard public schema".to_owned()),
        }
    }
}

/// Indexes and constraints are parts of their table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Database(Rc<Database>),
    Role(Rc<Role>),
    Setting(Rc<Setting>),
    DefaultAcl(Rc<DefaultAcl>),
    Schema(Rc<Schema>),
    Table(Rc<Table>),
    View(Rc<View>),
    Sequence(Rc<Sequence>),
    Routine(Rc<Routine>),
    Extension(Rc<Extension>),
    #[serde(rename = "Enum")]
    UserType(Rc<UserType>),
    Publication(Rc<Publication>),
    EventTrigger(Rc<EventTrigger>),
}

impl Object {
    pub fn oid(&self) -> Oid {
        match self {
            Self::Database(database) => database.oid,
            Self::Role(role) => role.oid,
            Self::Setting(setting) => setting.oid,
            Self::DefaultAcl(default) => default.oid,
            Self::Schema(schema) => schema.oid,
            Self::Extension(extension) => extension.oid,
            Self::Publication(publication) => publication.oid,
            Self::EventTrigger(trigger) => trigger.oid,
            Self::Table(table) => table.oid,
            Self::View(view) => view.oid,
            Self::Sequence(sequence) => sequence.oid,
            Self::Routine(routine) => routine.oid,
            Self::UserType(user_type) => user_type.oid,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Database(database) => &database.name,
            Self::Role(role) => &role.name,
            Self::Setting(setting) => &setting.name,
            Self::DefaultAcl(_) => "",
            Self::Schema(schema) => &schema.name,
            Self::Extension(extension) => &extension.name,
            Self::Publication(publication) => &publication.name,
            Self::EventTrigger(trigger) => &trigger.name,
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
            Self::Sequence(sequence) => &sequence.name,
            Self::Routine(routine) => &routine.name,
            Self::UserType(user_type) => &user_type.name,
        }
    }

    /// The same for two only if they share their memory.
    pub fn address(&self) -> usize {
        self.watch().as_ptr().addr()
    }

    /// Tells whether anything still keeps this version in memory.
    pub fn watch(&self) -> Weak<dyn Any> {
        match self {
            Self::Database(it) => Rc::<Database>::downgrade(it),
            Self::Role(it) => Rc::<Role>::downgrade(it),
            Self::Setting(it) => Rc::<Setting>::downgrade(it),
            Self::DefaultAcl(it) => Rc::<DefaultAcl>::downgrade(it),
            Self::Schema(it) => Rc::<Schema>::downgrade(it),
            Self::Extension(it) => Rc::<Extension>::downgrade(it),
            Self::Publication(it) => Rc::<Publication>::downgrade(it),
            Self::Table(it) => Rc::<Table>::downgrade(it),
            Self::View(it) => Rc::<View>::downgrade(it),
            Self::Sequence(it) => Rc::<Sequence>::downgrade(it),
            Self::Routine(it) => Rc::<Routine>::downgrade(it),
            Self::UserType(it) => Rc::<UserType>::downgrade(it),
            Self::EventTrigger(it) => Rc::<EventTrigger>::downgrade(it),
        }
    }

    /// The schema that it is in, if any.
    pub fn schema(&self) -> Option<Oid> {
        match self {
            Self::Database(_) | Self::Role(_) | Self::Setting(_) | Self::Schema(_) => None,
            Self::DefaultAcl(default) => default.schema,
            Self::Extension(extension) => extension.schema,
            Self::Publication(_) => None,
            Self::EventTrigger(_) => None,
            Self::Table(table) => Some(table.schema),
            Self::View(view) => Some(view.schema),
            Self::Sequence(sequence) => Some(sequence.schema),
            Self::Routine(routine) => Some(routine.schema),
            Self::UserType(user_type) => Some(user_type.schema),
        }
    }

    /// Wherever it keeps rows.
    pub fn storage(&self) -> Vec<TableId> {
        match self {
            Self::Table(table) => {
                let indexes = table.indexes.iter().map(|index| index.id);
                indexes.chain([table.id]).collect()
            }
            Self::Sequence(sequence) => vec![sequence.id],
            _ => Vec::new(),
        }
    }
}

impl From<Table> for Object {
    fn from(mut table: Table) -> Self {
        table.derive();
        Self::Table(table.into())
    }
}

macro_rules! wrap {
    ($($kind:ident),*) => {$(
        impl From<$kind> for Object {
            fn from(it: $kind) -> Self {
                Self::$kind(it.into())
            }
        }
    )*};
}

wrap!(
    Routine,
    Database,
    DefaultAcl,
    Extension,
    EventTrigger,
    Role,
    Setting,
    Schema,
    View,
    Sequence,
    UserType,
    Publication
);
