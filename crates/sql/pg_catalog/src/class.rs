//! What PostgreSQL calls a class: anything that has columns. Those it calls attributes.

use std::borrow::Cow;

use catalog::Relation::{Index, Sequence, Table, View};
use catalog::{Column, Oid, Presence, Role};
use types::{Modifier, Type};

use crate::{Relation, deparse};

#[derive(Clone, Copy)]
pub enum Class<'a> {
    Made(catalog::Relation<'a>),
    Composite(&'a catalog::UserType),
    BuiltIn(Relation),
}

pub struct Attribute<'a> {
    pub class: Class<'a>,
    pub name: Cow<'a, str>,
    pub number: i16,
    pub ty: Type,
    pub modifier: Option<Modifier>,
    /// Unless it is its type's own.
    pub collation: Option<&'a str>,
    pub comment: Option<&'a str>,
    /// If it is a table's.
    pub column: Option<&'a Column>,
}

impl<'a> Class<'a> {
    pub fn of_type(named: &'a catalog::UserType) -> Option<Self> {
        named.attributes().map(|_| Self::Composite(named))
    }

    pub fn oid(self) -> Oid {
        match self {
            Self::Composite(it) => it.oid,
            Self::Made(relation) => relation.oid(),
            Self::BuiltIn(relation) => Oid(relation.oid()),
        }
    }

    pub fn schema(self) -> Oid {
        match self {
            Self::Made(relation) => relation.schema(),
            Self::Composite(it) => it.schema,
            Self::BuiltIn(relation) => relation.schema.oid,
        }
    }

    pub fn name(self) -> &'a str {
        match self {
            Self::Made(relation) => relation.name(),
            Self::Composite(it) => &it.name,
            Self::BuiltIn(relation) => relation.name(),
        }
    }

    pub fn owner(self) -> Oid {
        match self {
            Self::Made(Table(table) | Index(table, _)) => table.owner,
            Self::Made(View(view)) => view.owner,
            Self::Made(Sequence(sequence)) => sequence.owner,
            Self::Composite(it) => it.owner,
            Self::BuiltIn(_) => Role::POSTGRES,
        }
    }

    /// Its `relacl`.
    pub fn acl(self) -> Option<&'a catalog::Acl> {
        match self {
            Self::Made(Table(table)) => table.acl.as_ref(),
            Self::Made(View(view)) => view.acl.as_ref(),
            Self::Made(Sequence(sequence)) => sequence.acl.as_ref(),
            Self::Made(Index(..)) | Self::Composite(_) | Self::BuiltIn(_) => None,
        }
    }

    /// Where its rows are, which changes when they are discarded or rewritten.
    pub fn storage(self) -> Option<Oid> {
        let id = match self {
            Self::Made(Table(table)) => table.id,
            Self::Made(Index(_, index)) => index.id,
            Self::Made(Sequence(sequence)) => sequence.id,
            Self::Made(View(_)) | Self::Composite(_) | Self::BuiltIn(_) => return None,
        };
        // A temporary one is known by its low bits.
        Some(Oid(id.0 as u32))
    }

    /// Its `relkind`.
    pub fn kind(self) -> char {
        match self {
            Self::BuiltIn(relation) if relation.is_view() => 'v',
            Self::Made(Table(_)) if self.is_partitioned() => 'p',
            _ if self.is_partitioned() => 'I',
            Self::Made(Table(it)) if it.materialized.is_some() => 'm',
            Self::Made(Table(_)) | Self::BuiltIn(_) => 'r',
            Self::Made(Index(..)) => 'i',
            Self::Made(View(_)) => 'v',
            Self::Made(Sequence(_)) => 'S',
            Self::Composite(_) => 'c',
        }
    }

    pub fn is_populated(self) -> bool {
        !self.table().is_some_and(|it| it.is_unpopulated())
    }

    pub fn has_rules(self) -> bool {
        matches!(self.kind(), 'v' | 'm')
            || self.table().is_some_and(|it| !it.rewrite_rules.is_empty())
    }

    pub fn comment(self) -> Option<&'a str> {
        match self {
            Self::Made(Table(table)) => table.comment.as_deref(),
            Self::Made(Index(_, index)) => index.comment.as_deref(),
            Self::Made(View(view)) => view.comment.as_deref(),
            Self::Made(Sequence(sequence)) => sequence.comment.as_deref(),
            Self::Composite(_) | Self::BuiltIn(_) => None,
        }
    }

    pub fn table(self) -> Option<&'a catalog::Table> {
        match self {
            Self::Made(Table(table)) => Some(table),
            _ => None,
        }
    }

    /// Dropped ones too, but not a hidden key.
    pub fn attributes(self) -> Vec<Attribute<'a>> {
        let plain = |((name, ty), number): ((&'a str, Type), i16)| Attribute {
            class: self,
            name: name.into(),
            number,
            ty,
            modifier: None,
            collation: None,
            comment: None,
            column: None,
        };
        match self {
            Self::Made(Table(table)) => (table.columns.iter().filter(|it| it.number > 0))
                .map(|column| self.attribute_for(column))
                .collect(),
            Self::Made(Index(table, index)) => (deparse::index_columns(table, index).zip(1..))
                .map(|((name, ty, modifier), number)| Attribute {
                    modifier,
                    ..plain(((name, ty), number))
                })
                .collect(),
            Self::Made(View(view)) => (view.columns.iter().zip(1..))
                .map(|(column, number)| Attribute {
                    modifier: column.modifier,
                    collation: column.collation.as_deref(),
                    comment: column.comment.as_deref(),
                    ..plain(((&column.name, column.ty), number))
                })
                .collect(),
            Self::Composite(it) => (it.attributes().into_iter().flatten())
                .map(|it| self.attribute_for(it))
                .collect(),
            Self::Made(Sequence(_)) => catalog::Sequence::COLUMNS
                .into_iter()
                .zip(1..)
                .map(plain)
                .collect(),
            Self::BuiltIn(relation) => (relation.columns().zip(1..))
                .map(|((name, ty), number)| plain(((name, ty), number)))
                .collect(),
        }
    }

    fn attribute_for(self, column: &'a Column) -> Attribute<'a> {
        Attribute {
            class: self,
            name: match column.presence {
                Presence::Dropped => format!("........pg.dropped.{}........", column.number).into(),
                _ => column.name.as_str().into(),
            },
            number: column.number,
            ty: column.ty,
            modifier: column.modifier,
            collation: column.collation.as_deref(),
            comment: column.comment.as_deref().filter(|_| column.is_visible()),
            column: Some(column),
        }
    }
}

impl<'a> Attribute<'a> {
    pub fn is_dropped(&self) -> bool {
        self.column.is_some_and(|column| !column.is_visible())
    }

    /// Its `attacl`.
    pub fn acl(&self) -> Option<&'a catalog::Acl> {
        let acl = match self.class {
            Class::Made(View(view)) => {
                &view
                    .columns
                    .get(usize::try_from(self.number - 1).ok()?)?
                    .acl
            }
            _ => &self.column?.acl,
        };
        (!acl.is_empty()).then_some(acl)
    }

    pub fn is_not_null(&self) -> bool {
        self.column
            .is_some_and(|it| it.is_visible() && it.is_not_null)
    }

    pub fn source(&self) -> &'a catalog::Source {
        let column = self.column.filter(|column| column.is_visible());
        column.map_or(&catalog::Source::Null, |column| &column.source)
    }
}
