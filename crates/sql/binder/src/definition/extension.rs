//! CREATE EXTENSION, and the operator classes of inverted indexes, most of which come with one.

use catalog::{AvailableExtension, Extension, Index, IndexKey, IndexMethod, Privileges};
use parser::ast::definition::CreateExtension;
use types::{Direction, Locale, Nulls, SqlError, SqlState, Type};

use super::editor::Editor;
use super::refuse;
use crate::Bound;

impl Editor<'_> {
    pub fn create_extension(&mut self, create: &CreateExtension) -> Bound<()> {
        let name = &*create.name;
        let Some(available) = AvailableExtension::named(name) else {
            let all = Vec::from_iter(AvailableExtension::ALL.iter().map(|it| it.name)).join(", ");
            return Err(SqlError::unsupported(format!("the extension \"{name}\""))
                .with_hint(format!("The extensions are {all}.")));
        };
        if name == AvailableExtension::PLPGSQL.name
            || self.catalog().extension_named(name).is_some()
        {
            let exists = refuse::<()>(
                SqlState::DUPLICATE_OBJECT,
                format!("extension \"{name}\" already exists"),
            );
            return self.excuse(create.if_not_exists, exists).map(drop);
        }
        if let Some(version) = create
            .version
            .as_ref()
            .filter(|it| *it != available.version)
        {
            return Err(SqlError::unsupported(format!(
                "version \"{version}\" of extension \"{name}\""
            )));
        }
        match name {
            "pg_stat_statements" => self.require_superuser("create this extension")?,
            _ => self.require(Privileges::CREATE, self.catalog().database())?,
        }
        let schema = match (create.schema.as_deref(), self.names.schemas().next()) {
            (Some("pg_catalog"), _) => None,
            (Some(schema), _) => Some(self.schema_named(schema)?),
            (None, Some(first)) => Some(first.oid),
            (None, None) => {
                return refuse(
                    SqlState::INVALID_SCHEMA_NAME,
                    "no schema has been selected to create in",
                );
            }
        };
        // Its values are compared by shards, which know of no database.
        if name == "citext" && (schema.is_none() || self.catalog().locale() != Locale::Utf8) {
            return Err(SqlError::unsupported(
                "citext in pg_catalog, or in a database whose locale is not C.UTF-8,",
            ));
        }
        let (oid, comment) = (self.new_oid(), Some(available.comment.to_owned()));
        self.put(Extension {
            oid,
            schema,
            name: name.to_owned(),
            owner: self.user(),
            acl: None,
            comment,
        });
        Ok(())
    }

    /// Checks that each key of an inverted index has an operator class that takes it, and forgets
    /// the names of those that are the default.
    pub fn settle_classes(&self, index: &mut Index) -> Bound<()> {
        let method = if index.method == IndexMethod::Gin {
            "gin"
        } else {
            "gist"
        };
        let is_ordered =
            |key: &IndexKey| (key.direction, key.nulls) != (Direction::Ascending, Nulls::Last);
        if index.is_unique() || !index.included.is_empty() || index.keys.iter().any(is_ordered) {
            return Err(SqlError::unsupported(format!(
                "a {method} index that is unique, is ordered or includes columns"
            )));
        }
        index
            .keys
            .iter_mut()
            .try_for_each(|key| self.settle_class(method, key))
    }

    fn settle_class(&self, method: &str, key: &mut IndexKey) -> Bound<()> {
        let has = |extension| self.catalog().extension_named(extension).is_some();
        let (ty, operator_class) = (&key.ty, &mut key.operator_class);
        let default = match *ty {
            Type::Jsonb => Some("jsonb"),
            Type::TsVector => Some("tsvector"),
            Type::Array(_) if ty.is_ordered() => Some("array"),
            Type::Enum(_) if has("btree_gin") => Some("enum"),
            _ => (has("btree_gin") && ty.is_ordered() && !ty.is_row() && *ty != Type::Citext)
                .then(|| ty.catalog_name()),
        };
        let class = operator_class.as_deref();
        let fits = match (method, class) {
            ("gin", Some("gin_trgm_ops")) | ("gist", Some("gist_trgm_ops")) if has("pg_trgm") => {
                matches!(ty, Type::Text | Type::Varchar | Type::Citext)
            }
            ("gist", _) if class != Some("gist_trgm_ops") && *ty != Type::TsVector => {
                return Err(SqlError::unsupported(
                    "a gist index on anything but trigrams or a tsvector",
                ));
            }
            (_, None) if default.is_none() => {
                let message = format!(
                    "data type {ty} has no default operator class for access method \"{method}\""
                );
                return refuse(SqlState::UNDEFINED_OBJECT, message);
            }
            _ if class.is_none_or(|it| default.is_some() && it.strip_suffix("_ops") == default) => {
                *operator_class = None;
                return Ok(());
            }
            (_, Some("jsonb_path_ops")) => *ty == Type::Jsonb,
            (_, Some("jsonb_ops" | "array_ops")) => false,
            _ => {
                let message = format!(
                    "operator class \"{}\" does not exist for access method \"{method}\"",
                    class.unwrap_or_default()
                );
                return refuse(SqlState::UNDEFINED_OBJECT, message);
            }
        };
        if !fits {
            let message = format!(
                "operator class \"{}\" does not accept data type {ty}",
                class.unwrap_or_default()
            );
            return refuse(SqlState::DATATYPE_MISMATCH, message);
        }
        Ok(())
    }
}
