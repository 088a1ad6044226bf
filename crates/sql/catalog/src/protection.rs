//! The owner and the access control lists of an object, whatever its kind.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::rc::Rc;

use crate::{Acl, Object, Oid, Securable};

/// Who owns an object, and who may use it as a whole.
#[derive(Clone, Copy)]
pub struct Protection<'a> {
    pub kind: Securable,
    pub owner: Oid,
    /// `None` stands for the default of its kind.
    pub acl: Option<&'a Acl>,
}

impl<'a> Protection<'a> {
    pub fn effective_acl(self) -> Cow<'a, Acl> {
        let default = || Cow::Owned(self.kind.default_acl(self.owner));
        self.acl.map_or_else(default, Cow::Borrowed)
    }
}

impl Object {
    /// `None` for the kinds of object that nobody owns.
    pub fn protection(&self) -> Option<Protection<'_>> {
        let (kind, owner, acl) = match self {
            Self::Database(it) => (Securable::Database, it.owner, &it.acl),
            Self::Schema(it) => (Securable::Schema, it.owner, &it.acl),
            // Like a database, each is of a kind that no default privileges apply to.
            Self::Extension(it) => (Securable::Database, it.owner, &it.acl),
            Self::Publication(it) => (Securable::Database, it.owner, &it.acl),
            Self::EventTrigger(it) => (Securable::Database, it.owner, &it.acl),
            Self::Table(it) => (Securable::Table, it.owner, &it.acl),
            Self::View(it) => (Securable::Table, it.owner, &it.acl),
            Self::Sequence(it) => (Securable::Sequence, it.owner, &it.acl),
            Self::Routine(it) => (Securable::Function, it.owner, &it.acl),
            Self::UserType(it) => (Securable::Type, it.owner, &it.acl),
            Self::Role(_) | Self::Setting(_) | Self::DefaultAcl(_) => return None,
        };
        let acl = acl.as_ref();
        Some(Protection { kind, owner, acl })
    }

    /// The owner and the list that [`protection`](Self::protection) shows.
    pub fn protection_mut(&mut self) -> Option<(&mut Oid, &mut Option<Acl>)> {
        macro_rules! fields {
            ($object:ident) => {{
                let object = Rc::make_mut($object);
                Some((&mut object.owner, &mut object.acl))
            }};
        }
        match self {
            Self::Database(it) => fields!(it),
            Self::Schema(it) => fields!(it),
            Self::Extension(it) => fields!(it),
            Self::Publication(it) => fields!(it),
            Self::EventTrigger(it) => fields!(it),
            Self::Table(it) => fields!(it),
            Self::View(it) => fields!(it),
            Self::Sequence(it) => fields!(it),
            Self::Routine(it) => fields!(it),
            Self::UserType(it) => fields!(it),
            Self::Role(_) | Self::Setting(_) | Self::DefaultAcl(_) => None,
        }
    }

    pub fn owner(&self) -> Option<Oid> {
        self.protection().map(|it| it.owner)
    }

    /// The number, name and list of each visible column of a table or a view.
    pub fn column_acls(&self) -> Vec<(i16, &str, &Acl)> {
        match self {
            Self::Table(table) => (table.visible_columns())
                .map(|(_, it)| (it.number, &*it.name, &it.acl))
                .collect(),
            Self::View(view) => (view.columns.iter().zip(1..))
                .map(|(it, number)| (number, &*it.name, &it.acl))
                .collect(),
            _ => Vec::new(),
        }
    }

    /// The list of each of those columns, with its number.
    pub fn column_acls_mut(&mut self) -> Vec<(i16, &mut Acl)> {
        match self {
            Self::Table(table) => (Rc::make_mut(table).columns.iter_mut())
                .filter(|it| it.is_visible())
                .map(|it| (it.number, &mut it.acl))
                .collect(),
            Self::View(view) => (Rc::make_mut(view).columns.iter_mut().zip(1..))
                .map(|(it, number)| (number, &mut it.acl))
                .collect(),
            _ => Vec::new(),
        }
    }

    /// The roles that it names, none of which may be dropped before it is.
    pub fn roles(&self) -> BTreeSet<Oid> {
        match self {
            Self::Role(role) => role.member_of.iter().map(|it| it.group).collect(),
            Self::Setting(setting) => setting.role.into_iter().collect(),
            Self::DefaultAcl(it) => it.acl.roles().chain([it.role]).collect(),
            _ => {
                let columns = self.column_acls().into_iter().map(|(.., acl)| acl);
                let acls = columns.chain(self.protection().and_then(|it| it.acl));
                acls.flat_map(Acl::roles).chain(self.owner()).collect()
            }
        }
    }

    /// What an error calls its kind.
    pub fn kind_word(&self) -> &'static str {
        match self {
            Self::Database(_) => "database",
            Self::Role(_) => "role",
            Self::Setting(_) => "setting",
            Self::DefaultAcl(_) => "default privileges",
            Self::Schema(_) => "schema",
            Self::Extension(_) => "extension",
            Self::Publication(_) => "publication",
            Self::Table(it) if it.materialized.is_some() => "materialized view",
            Self::EventTrigger(_) => "event trigger",
            Self::Table(_) => "table",
            Self::View(_) => "view",
            Self::Sequence(_) => "sequence",
            Self::Routine(it) => it.kind.word(),
            Self::UserType(_) => "type",
        }
    }
}
