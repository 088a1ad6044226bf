//! Privileges. Every role has them all, on whatever exists.

use schema::Oid;
use value::{SqlError, SqlState, Type, Value};

use super::references::absent;
use crate::Mirror;
use crate::cell::Cell;

impl Mirror {
    /// The object is named last but one. It is what `ty` refers to, or else a database.
    pub(super) fn has_privilege(
        &self,
        ty: Option<Type>,
        operands: &[Value],
    ) -> Result<Value, SqlError> {
        let cluster = self.catalog().cluster();
        let exists = match (ty, operands) {
            (Some(Type::RegNamespace), [.., Value::Text(name), _]) => {
                self.schema_called(name).map(|_| true)?
            }
            (Some(ty), [.., Value::Text(name), _]) => self.look_up(ty, name).map(|_| true)?,
            (Some(ty), [.., Value::Integer(oid), _]) => {
                *self.label(ty, *oid).name != oid.to_string()
            }
            (None, [.., Value::Text(name), _]) if cluster.database_named(name).is_none() => {
                return Err(absent(SqlState::INVALID_CATALOG_NAME, "database", name));
            }
            (None, [.., Value::Integer(oid), _]) => cluster.database(Oid(*oid as u32)).is_some(),
            _ => true,
        };
        Ok(exists.then_some(true).into())
    }

    pub(super) fn has_column_privilege(&self, operands: &[Value]) -> Result<Value, SqlError> {
        let (class, column) = match operands {
            [.., Value::Text(name), column, _] => (Some(self.class_written(name)?), column),
            [.., Value::Integer(oid), column, _] => (self.class(Oid(*oid as u32)), column),
            _ => return Ok(Value::Null),
        };
        let mut attributes = class.into_iter().flat_map(|class| class.attributes());
        let exists = attributes.any(|it| {
            !it.is_dropped() && [(&*it.name).into(), i64::from(it.number).into()].contains(column)
        });
        match column {
            Value::Text(name) if class.is_some() && !exists => {
                Err(absent(SqlState::UNDEFINED_COLUMN, "column", name))
            }
            _ => Ok(exists.then_some(true).into()),
        }
    }

    /// The privileges that PostgreSQL's catalogs mean by null, for an object of this kind.
    pub(super) fn default_privileges(&self, kind: &str, owner: Oid) -> Option<Value> {
        let owner = value::identifier::quote(self.roles().get(&owner)?);
        let (anyones, owners) = match kind {
            "r" => ("", "arwdDxt"),
            "s" => ("", "rwU"),
            "d" => ("Tc", "CTc"),
            "n" => ("", "UC"),
            "f" => ("X", "X"),
            "l" | "T" => ("U", "U"),
            _ => return None,
        };
        let grants = [("", anyones), (&owner, owners)].into_iter();
        let grants = grants.filter(|(_, privileges)| !privileges.is_empty());
        let grants = grants.map(|(role, privileges)| format!("{role}={privileges}/{owner}"));
        Some(Vec::from_iter(grants).value(Type::Text.array()?))
    }
}
