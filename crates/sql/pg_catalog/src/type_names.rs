//! The types that the catalogs list, and their names.
//!
//! Each user type, table and view makes two: its own, and that of its arrays.

use catalog::{FullType, Object, Oid};
use types::identifier::quote;
use types::{Modifier, Type};

use crate::Mirror;
use crate::relation::PG_CATALOG;

/// A longer name is cut short.
const MAX_NAME_BYTES: usize = 63;

impl Mirror {
    pub(crate) fn types(&self) -> impl Iterator<Item = FullType> {
        let made = self.catalog().objects().filter_map(Object::own_type);
        let scalars = Type::ALL
            .into_iter()
            .filter(|it| *it != Type::Citext)
            .map(|it| (it, None))
            .chain(made);
        scalars.flat_map(|it| [it].into_iter().chain(array_of(it)))
    }

    /// Without its domain, if it has one.
    pub(crate) fn type_of(&self, oid: Oid) -> Option<Type> {
        Some(self.catalog().type_with_oid(oid)?.0)
    }

    pub(crate) fn type_oid(&self, (ty, modifier): FullType) -> Oid {
        self.catalog().type_oid(ty, modifier)
    }

    /// The object that makes a type or its elements, unless that is built in.
    pub(crate) fn maker_of(&self, (ty, modifier): FullType) -> Option<Object> {
        self.catalog()
            .object(self.catalog().type_owner(ty, modifier)?)
    }

    /// The domain that a type is. An array of one is none.
    pub(crate) fn as_domain(&self, (ty, modifier): FullType) -> Option<&catalog::Domain> {
        Some(self.catalog().domain_of(ty, modifier)?.1).filter(|it| it.ty == ty)
    }

    /// A domain over an array is none.
    pub(crate) fn is_array(&self, ty: FullType) -> bool {
        matches!(ty.0, Type::Array(_)) && self.as_domain(ty).is_none()
    }

    /// By the name that `pg_type` has for it.
    pub(crate) fn type_named(&self, schema: Option<&str>, name: &str) -> Option<FullType> {
        self.find(schema, |schema| {
            if schema == PG_CATALOG {
                return Some((Type::built_in(name)?, None));
            }
            let made = |name| self.catalog().type_in(schema, name)?.own_type();
            let stems = (1..=name.len()).map_while(|length| {
                let (prefix, stem) = name.split_at_checked(length)?;
                prefix.ends_with('_').then_some(stem)
            });
            let mut arrays = stems.filter_map(made).filter_map(array_of);
            made(name).or_else(|| arrays.find(|it| self.catalog_name(*it) == name))
        })
    }

    pub(crate) fn type_schema(&self, ty: FullType) -> Oid {
        self.maker_of(ty)
            .and_then(|it| it.schema())
            .unwrap_or(PG_CATALOG)
    }

    /// Its name in `pg_type`. That of an array has as many underscores before it as make it free.
    pub(crate) fn catalog_name(&self, ty: FullType) -> String {
        let (maker, schema) = (self.maker_of(ty), self.type_schema(ty));
        let name = maker.as_ref().map_or(ty.0.catalog_name(), Object::name);
        if !self.is_array(ty) {
            return name.to_owned();
        }
        let stem = name.trim_start_matches('_');
        let spell = |underscores| "_".repeat(underscores) + stem;
        let is_taken = |underscores| {
            self.catalog()
                .type_in(schema, &spell(underscores))
                .is_some()
        };
        let mut chosen = 0;
        // The arrays of `t` and of `_t` want the same names, and that of `t` chooses first.
        for own in (0..=name.len() - stem.len()).filter(|&it| is_taken(it)) {
            chosen = chosen.max(own) + 1;
            while is_taken(chosen) {
                chosen += 1;
            }
        }
        let mut name = spell(chosen.max(1));
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        name
    }

    pub(crate) fn is_type_visible(&self, ty: FullType) -> bool {
        let found = self.type_named(None, &self.catalog_name(ty));
        found.is_some_and(|it| self.type_oid(it) == self.type_oid(ty))
    }

    /// A type as SQL writes it, such as `character varying(80)[]`.
    pub fn type_name(&self, ty: Type, modifier: Option<Modifier>) -> String {
        let Some(maker) = self.maker_of((ty, modifier)) else {
            return ty.display(modifier);
        };
        let name = match maker.own_type().is_some_and(|it| self.is_type_visible(it)) {
            true => quote(maker.name()).into(),
            false => self.qualified(self.type_schema((ty, modifier)), maker.name()),
        };
        name + if self.is_array((ty, modifier)) {
            "[]"
        } else {
            ""
        }
    }
}

pub fn array_of((ty, domain): FullType) -> Option<FullType> {
    Some((ty.array().filter(|it| *it != ty)?, domain))
}
