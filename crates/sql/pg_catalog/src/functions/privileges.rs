//! `has_table_privilege` and its like, and how access control lists are shown.

use base::effort::progress;
use catalog::{Acl, Extent, Grant, Oid, Privileges, Protection, Rights, Role, Securable};
use types::{Array, Guarded, SqlError, SqlState, Type, Value};

use super::references::absent;
use crate::Mirror;
use crate::cell::Cell;
use crate::class::Class;
use crate::pg_catalog::routines;

/// For reading one word of a list of privileges, or one grant.
const EFFORT_FOR_AN_ITEM: usize = 1 << 10;
/// `aclexplode` gives at most this many rows.
const MAX_ACL_LINES: usize = 1 << 19;

/// Some privileges, and those of them that may be granted.
type Held = (Privileges, Privileges);

impl Mirror {
    /// The operands are a role, unless the current one is meant; the object, and perhaps a column;
    /// and a list of privileges, of which any will do. `None` if an OID names nothing.
    pub(super) fn has_privilege(
        &self,
        guarded: Guarded,
        operands: &[Value],
    ) -> Result<Option<bool>, SqlError> {
        let (role, object, column, wanted) = match (guarded, operands) {
            (Guarded::Column, [role @ .., object, column, Value::Text(wanted)]) => {
                (role, object, Some(column), wanted)
            }
            (_, [role @ .., object, Value::Text(wanted)]) => (role, object, None, wanted),
            _ => return Ok(None),
        };
        let rights = match role {
            [Value::Text(name)] if &**name == "public" && guarded != Guarded::Role => {
                self.catalog().rights(Role::PUBLIC)
            }
            [role] => self.catalog().rights(self.oid_of(Guarded::Role, role)?),
            _ => self.rights(),
        };
        let oid = self.oid_of(guarded, object)?;
        let wanted = wanted.split(',').map(|it| it.trim().to_ascii_uppercase());
        let wanted = wanted.inspect(|_| progress(EFFORT_FOR_AN_ITEM));
        let answer = |word: String| match guarded {
            Guarded::Role => has_role(&rights, oid, &word).map(Some),
            _ => {
                let (privilege, option) = privilege_named(&word, securable(guarded))?;
                let held = self.held(&rights, guarded, oid, column)?;
                Ok(held.map(|held| held.0.intersects(privilege) || held.1.intersects(option)))
            }
        };
        let answers = wanted.map(answer).collect::<Result<Vec<_>, _>>()?;
        Ok(answers.into_iter().max().flatten())
    }

    fn oid_of(&self, guarded: Guarded, operand: &Value) -> Result<Oid, SqlError> {
        let Value::Text(name) = operand else {
            return Ok(Oid(operand.as_integer().unwrap_or(0) as u32));
        };
        match guarded {
            Guarded::Database => {
                let found = self
                    .catalog()
                    .cluster()
                    .database_named(name)
                    .map(|it| it.oid);
                found.ok_or_else(|| absent(SqlState::INVALID_CATALOG_NAME, "database", name))
            }
            Guarded::Role => self.role_called(name),
            Guarded::Schema => self.schema_called(name),
            Guarded::Type => self.look_up(Type::RegType, name),
            Guarded::Function => self.look_up(Type::RegProcedure, name),
            _ => self.look_up(Type::RegClass, name),
        }
    }

    fn held(
        &self,
        rights: &Rights<'_>,
        guarded: Guarded,
        oid: Oid,
        column: Option<&Value>,
    ) -> Result<Option<Held>, SqlError> {
        let kind = securable(guarded);
        let of_built_in = |anyones: Privileges| {
            let all = if rights.is_superuser() {
                kind.privileges()
            } else {
                Privileges::empty()
            };
            (all | anyones, all)
        };
        let made = |oid| {
            self.catalog()
                .object(oid)
                .and_then(|it| Some(rights.held(it.protection().filter(|it| it.kind == kind)?)))
        };
        let class = match (guarded, self.class(oid)) {
            (Guarded::Database | Guarded::Role, _) => return Ok(made(oid)),
            (Guarded::Schema, _) => {
                return Ok(made(oid).or(self
                    .schema_name(oid)
                    .map(|_| of_built_in(Privileges::USAGE))));
            }
            (Guarded::Type, _) => {
                return Ok(self.type_of(oid).map(|_| {
                    let named = self
                        .catalog()
                        .object_behind(oid)
                        .and_then(|it| self.catalog().user_type(it));
                    named
                        .and_then(|it| made(it.oid))
                        .unwrap_or(of_built_in(Privileges::USAGE))
                }));
            }
            (Guarded::Function, _) => {
                return Ok(
                    made(oid).or(routines::name(oid).map(|_| of_built_in(Privileges::EXECUTE)))
                );
            }
            (_, None) => return Ok(None),
            (Guarded::Sequence, Some(class)) if class.kind() != 'S' => {
                let message = format!("\"{}\" is not a sequence", class.name());
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            (_, Some(class)) => class,
        };
        let extent = match column {
            Some(column) => column_extent(class, column)?,
            None if guarded == Guarded::AnyColumn => Some(Extent::AnyColumn),
            None => Some(Extent::Whole),
        };
        Ok(extent.map(|extent| self.held_on(rights, class, extent)))
    }

    /// What `rights` allow on some part of a class. An index has only what its owner has by default.
    pub(crate) fn held_on(&self, rights: &Rights<'_>, class: Class<'_>, extent: Extent) -> Held {
        let (kind, owner, acl) = (Securable::Table, class.owner(), None);
        match (class, self.catalog().object(class.oid())) {
            (Class::BuiltIn(relation), _) if !rights.is_superuser() => {
                let is_open = relation
                    .reserved_for()
                    .is_none_or(|all| rights.acts_as_any(all));
                (
                    if is_open {
                        Privileges::SELECT
                    } else {
                        Privileges::empty()
                    },
                    Privileges::empty(),
                )
            }
            (_, Some(object)) => rights.held_on(&object, extent),
            (_, None) => rights.held(Protection { kind, owner, acl }),
        }
    }

    /// A list as the catalogs show it.
    pub(crate) fn acl_items(&self, acl: Option<&Acl>) -> Option<Vec<String>> {
        Some(self.catalog().cluster().show_acl(acl?))
    }

    /// For each privilege in a list of `aclitem`s: its grantor, grantee, name and grant option.
    pub(super) fn acl_lines(&self, items: Option<&Value>) -> Result<Value, SqlError> {
        let items = items
            .and_then(Value::as_array)
            .map_or(&[][..], |it| it.elements());
        let mut lines = Vec::new();
        for item in items.iter().filter_map(Value::as_text) {
            progress(EFFORT_FOR_AN_ITEM + item.len());
            let Grant {
                grantor,
                grantee,
                privileges,
                options,
            } = self.catalog().cluster().read_grant(item).ok_or_else(|| {
                let message = format!("\"{item}\" is not a grant between roles that exist");
                SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
            })?;
            lines.extend(privileges.iter_names().map(|(name, it)| {
                Value::from(format!(
                    "{grantor} {grantee} {name} {}",
                    options.contains(it)
                ))
            }));
            if lines.len() > MAX_ACL_LINES {
                let message =
                    format!("a list of grants may hold at most {MAX_ACL_LINES} privileges");
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
        }
        Ok(Array::list(Type::Text, lines)?.into())
    }

    /// The privileges that PostgreSQL's catalogs mean by null, for an object of this kind.
    pub(super) fn default_privileges(&self, kind: &str, owner: Oid) -> Option<Value> {
        let kind = match kind {
            "c" => Securable::Column,
            "r" => Securable::Table,
            "s" => Securable::Sequence,
            "d" => Securable::Database,
            "n" => Securable::Schema,
            "f" => Securable::Function,
            "l" | "T" => Securable::Type,
            _ => return None,
        };
        Some(
            self.acl_items(Some(&kind.default_acl(owner)))
                .value(Type::Text.array()?),
        )
    }
}

fn securable(guarded: Guarded) -> Securable {
    match guarded {
        Guarded::Database | Guarded::Role => Securable::Database,
        Guarded::Schema => Securable::Schema,
        Guarded::Table => Securable::Table,
        Guarded::Column | Guarded::AnyColumn => Securable::Column,
        Guarded::Sequence => Securable::Sequence,
        Guarded::Type => Securable::Type,
        Guarded::Function => Securable::Function,
    }
}

/// The privilege that `word` asks about, or else the grant option.
fn privilege_named(word: &str, kind: Securable) -> Result<Held, SqlError> {
    let option = word.strip_suffix(" WITH GRANT OPTION");
    match Privileges::named(option.unwrap_or(word)).filter(|it| kind.privileges().contains(*it)) {
        Some(privilege) if option.is_some() => Ok((Privileges::empty(), privilege)),
        Some(privilege) => Ok((privilege, Privileges::empty())),
        None => Err(unrecognized(word)),
    }
}

fn has_role(rights: &Rights<'_>, role: Oid, word: &str) -> Result<bool, SqlError> {
    match word.split_once(" WITH ") {
        None if word == "USAGE" => Ok(rights.acts_as(role)),
        None if word == "MEMBER" => Ok(rights.is_member_of(role)),
        Some(("USAGE" | "MEMBER", "ADMIN OPTION" | "GRANT OPTION")) => Ok(rights.is_admin_of(role)),
        _ => Err(unrecognized(word)),
    }
}

fn unrecognized(word: &str) -> SqlError {
    SqlError::invalid_parameter(format!("unrecognized privilege type: \"{word}\""))
}

/// The column that is named or numbered. `None` if a number means none.
fn column_extent(class: Class<'_>, column: &Value) -> Result<Option<Extent>, SqlError> {
    let mut attributes = class.attributes().into_iter().filter(|it| !it.is_dropped());
    let found =
        attributes.find(|it| [(&*it.name).into(), i64::from(it.number).into()].contains(column));
    match (found, column) {
        (None, Value::Text(name)) => Err(absent(SqlState::UNDEFINED_COLUMN, "column", name)),
        (found, _) => Ok(found.map(|it| Extent::Column(it.number))),
    }
}
