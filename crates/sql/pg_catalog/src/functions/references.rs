//! `regclass` and its like: OIDs that are read and shown as names.

use catalog::Oid;
use types::identifier::{self, quote};
use types::{Label, SqlError, SqlState, Type, Value};

use crate::Mirror;
use crate::class::Class;
use crate::pg_catalog::routines;

const EFFORT_FOR_A_LOOKUP: usize = 2048;
/// For showing one OID of a list by its name.
pub(super) const EFFORT_FOR_A_NAME: usize = 256;

impl Mirror {
    /// The value of type `ty`, which may be an array's, that has this OID or this name.
    pub fn reference(&self, ty: Type, value: &Value) -> Result<Value, SqlError> {
        let number = match value {
            Value::Integer(number) | Value::Label(Label { number, .. }) => *number,
            Value::Text(text) => self.look_up(ty, text)?.0.into(),
            Value::Array(array) => {
                let element = |it: &Value| {
                    base::effort::progress(EFFORT_FOR_A_NAME);
                    self.reference(ty.scalar(), it)
                };
                return Ok(array.map(ty, element)?.into());
            }
            _ => return Ok(Value::Null),
        };
        Ok(self.label(ty, number).into())
    }

    /// What has no name is shown by its number.
    pub(crate) fn label(&self, ty: Type, number: i64) -> Label {
        let oid = Oid(number as u32);
        let name = match ty {
            _ if number == 0 => Some("-".to_owned()),
            Type::RegClass => self.class(oid).map(|class| self.class_name(class)),
            Type::RegType => self.format_type(oid, None),
            Type::RegNamespace => self.schema_name(oid).map(|name| quote(name).into()),
            Type::RegRole => self.role_name(oid).map(|name| quote(name).into()),
            Type::RegProcedure if let Some(it) = self.catalog().routine(oid) => {
                Some(self.routine_name(it))
            }
            Type::RegProc if let Some(it) = self.catalog().routine(oid) => {
                Some(match self.namespace.routines(None, &it.name).len() {
                    1 => self.bare_routine_name(it),
                    _ => self.qualified(it.schema, &it.name),
                })
            }
            Type::RegProcedure => routines::name(oid).map(|name| {
                let arguments = self.argument_names(oid).unwrap_or_default();
                format!("{}({})", quote(name), arguments.join(","))
            }),
            _ => routines::name(oid).map(|name| quote(name).into()),
        };
        let name = name.unwrap_or_else(|| number.to_string()).into();
        Label { number, name }
    }

    pub(super) fn look_up(&self, ty: Type, text: &str) -> Result<Oid, SqlError> {
        // One cast of an array may look up a million names.
        base::effort::progress(EFFORT_FOR_A_LOOKUP + text.len());
        match text.parse() {
            Ok(number) => return Ok(Oid(number)),
            Err(_) if text == "-" => return Ok(Oid(0)),
            Err(_) => {}
        }
        match ty {
            Type::RegClass => Ok(self.class_written(text)?.oid()),
            Type::RegType => self.type_written(text),
            Type::RegNamespace => self.schema_called(&self.name_written(text)?.1),
            Type::RegRole => self.role_called(&self.name_written(text)?.1),
            Type::RegProcedure => self.routine_written(text),
            _ => match self.routines_written(text)?[..] {
                [only] => Ok(only),
                [] => Err(absent(SqlState::UNDEFINED_FUNCTION, "function", text)),
                _ => {
                    let message = format!("more than one function named \"{text}\"");
                    Err(SqlError::new(SqlState::AMBIGUOUS_FUNCTION, message))
                }
            },
        }
    }

    pub(crate) fn class_written(&self, text: &str) -> Result<Class<'_>, SqlError> {
        let (schema, name) = self.name_written(text)?;
        self.class_named(schema.as_deref(), &name).ok_or_else(|| {
            let name = Vec::from_iter(schema.into_iter().chain([name])).join(".");
            absent(SqlState::UNDEFINED_TABLE, "relation", &name)
        })
    }

    /// Every overload of a name: the library's, and then the users'.
    fn routines_written(&self, text: &str) -> Result<Vec<Oid>, SqlError> {
        let (schema, name) = self.name_written(text)?;
        let mut all = routines::named(&name);
        all.retain(|_| schema.as_deref().is_none_or(|it| it == "pg_catalog"));
        all.extend(
            self.namespace
                .routines(schema.as_deref(), &name)
                .iter()
                .map(|it| it.oid),
        );
        Ok(all)
    }

    /// The routine that is written as `name(type, ...)`.
    fn routine_written(&self, text: &str) -> Result<Oid, SqlError> {
        let parts = (text.trim_end().strip_suffix(')')).and_then(|it| it.split_once('('));
        let (name, arguments) = parts.ok_or_else(|| {
            let message = "expected a function's name and its argument types in parentheses";
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })?;
        // Only pseudo-types cannot be looked up, and each of those has one spelling.
        let spelling = |written: &str| match self.type_written(written) {
            Ok(ty) => self.format_type(ty, None).unwrap_or_default(),
            Err(_) => written.to_owned(),
        };
        let arguments = arguments.trim().split_terminator(',');
        let wanted: Vec<_> = arguments.map(str::trim).map(spelling).collect();
        let mut overloads = self.routines_written(name)?.into_iter();
        let found = overloads.find(|it| self.argument_names(*it).is_none_or(|it| it == wanted));
        found.ok_or_else(|| absent(SqlState::UNDEFINED_FUNCTION, "function", text))
    }

    /// `None` for the routine of a type's format, which has only a name.
    fn argument_names(&self, routine: Oid) -> Option<Vec<String>> {
        if let Some(routine) = self.catalog().routine(routine) {
            return Some(
                routine
                    .inputs()
                    .map(|it| self.routine_type_name(it.ty))
                    .collect(),
            );
        }
        let types = routines::argument_types(routines::function(routine)?).into_iter();
        types.map(|ty| self.format_type(Oid(ty), None)).collect()
    }

    fn type_written(&self, text: &str) -> Result<Oid, SqlError> {
        let written = parser::parse_type_name(text)?;
        let (schema, name) = (written.schema.as_deref(), &written.name);
        let oid = self.type_named(schema, name).and_then(|(ty, domain)| {
            Some(self.type_oid((if written.is_array { ty.array()? } else { ty }, domain)))
        });
        oid.ok_or_else(|| absent(SqlState::UNDEFINED_OBJECT, "type", text))
    }

    pub(super) fn role_called(&self, name: &str) -> Result<Oid, SqlError> {
        let found = self.catalog().cluster().role_named(name).map(|it| it.oid);
        found.ok_or_else(|| absent(SqlState::UNDEFINED_OBJECT, "role", name))
    }

    pub(super) fn schema_called(&self, name: &str) -> Result<Oid, SqlError> {
        (self.schema_named(name))
            .ok_or_else(|| absent(SqlState::INVALID_SCHEMA_NAME, "schema", name))
    }

    /// A name, and that of its schema, which exists and may be used.
    fn name_written(&self, text: &str) -> Result<(Option<String>, String), SqlError> {
        let invalid = || SqlError::new(SqlState::INVALID_NAME, "invalid name syntax");
        let mut parts = identifier::split(text, '.').ok_or_else(invalid)?;
        let (name, schema) = (parts.pop().ok_or_else(invalid)?, parts.pop());
        if !parts
            .iter()
            .eq(self.database().filter(|_| !parts.is_empty()))
        {
            return Err(SqlError::unsupported("a reference to another database"));
        }
        if let Some(schema) = &schema
            && !self.may_search(self.schema_called(schema)?)
        {
            return Err(catalog::denied_for("schema", schema));
        }
        Ok((schema, name))
    }
}

pub(super) fn absent(state: SqlState, kind: &str, name: &str) -> SqlError {
    SqlError::new(state, format!("{kind} \"{name}\" does not exist"))
}
