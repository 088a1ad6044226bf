//! What a client is told of a statement before it runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use catalog::Oid;
use types::time::{self, Timestamp};
use types::wire::{self, Format};
use types::{Expr, Field, Modifier, SqlError, Type, Value};

use crate::collation::Derivation;
use crate::scope::Typed;

/// What a statement takes and what it gives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// Those of its only column, if that is a `record` whose fields are known.
    pub field_modifiers: Option<crate::FieldModifiers>,
    pub parameters: Vec<Type>,
    /// The base type of each parameter that a domain of intervals reads. Its fields say what a bare number counts.
    pub interval_fields: BTreeMap<usize, (Type, Modifier)>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<ResultColumn>>,
    pub time_literals: TimeLiterals,
    /// Only a session that keeps the statement under a name sets this, if its literals need it.
    pub preparation: Option<Preparation>,
    /// Whether a migration of one of its relations was under way, or may have been missed.
    /// PostgreSQL would have waited for that.
    pub is_beside_a_migration: bool,
}

/// What the meaning of a statement's literal dates and times depends on, at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeLiterals {
    Absolute,
    /// The session's time zone, and its order of day and month.
    Zoned,
    /// That and the clock, as for `'today'`.
    Relative,
}

/// The zone and the time in which a statement was prepared, and so in which its literals are read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Preparation {
    /// See [`time::Style::name`].
    pub style: Arc<str>,
    pub now: Timestamp,
}

impl TimeLiterals {
    pub(crate) fn of(ty: Type, text: &str) -> Self {
        match ty.scalar() {
            _ if time::needs_clock(ty, text) => Self::Relative,
            Type::TimestampTz | Type::Composite(_) => Self::Zoned,
            _ if time::needs_order(ty, text) => Self::Zoned,
            _ => Self::Absolute,
        }
    }
}

impl Description {
    /// Reads what was sent for a parameter. It may [pause](base::effort::pause).
    pub fn read_parameter(
        &self,
        index: usize,
        format: Format,
        bytes: &[u8],
        style: &time::Style,
    ) -> Result<Value, SqlError> {
        let sent = self.parameters[index];
        let Some(&(ty, fields)) = self.interval_fields.get(&index) else {
            return wire::read(sent, format, bytes, style);
        };
        let value = wire::read_for(ty, Some(fields), format, bytes, style)?;
        match ty == sent {
            true => Ok(value),
            // One that is declared as a domain is passed as text.
            false => wire::parse(sent, &value.to_string()),
        }
    }

    /// Whether a plan that is described as `shared`, for sessions in `style`, does what this says.
    pub fn is_met_by(&self, shared: &Self, style: impl FnOnce() -> Arc<str>) -> bool {
        let reads_alike = |it: &Preparation| {
            shared.time_literals != TimeLiterals::Relative && it.style == style()
        };
        (&self.parameters, &self.columns) == (&shared.parameters, &shared.columns)
            && self.preparation.as_ref().is_none_or(reads_alike)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: Type,
    pub modifier: Option<Modifier>,
    pub collation: Derivation,
    /// If it is simply a column of a table or a view: that relation, and the column's number.
    pub origin: Option<(Oid, i16)>,
    /// If it is a statement's own column and an array of a domain: that array's row in `pg_type`.
    pub domain_array: Option<Oid>,
}

impl ResultColumn {
    pub fn new(name: &str, ty: Type) -> Self {
        Self {
            name: name.to_owned(),
            ty,
            modifier: None,
            collation: Derivation::declared(ty, None),
            origin: None,
            domain_array: None,
        }
    }

    pub(crate) fn note_domain_array(&mut self, catalog: &catalog::Catalog) {
        let domain = catalog.domain_of(self.ty, self.lasting_modifier());
        self.domain_array = (domain.filter(|it| it.1.ty != self.ty))
            .map(|_| catalog.type_oid(self.ty, self.modifier));
    }

    /// As a row description gives it, where -1 is none.
    pub fn type_modifier(&self) -> i32 {
        self.lasting_modifier().map_or(-1, Modifier::number)
    }

    /// Its modifier, unless that is a record's, which means nothing outside its statement.
    pub fn lasting_modifier(&self) -> Option<Modifier> {
        self.modifier
            .filter(|it| !self.ty.scalar().is_row() || it.as_domain().is_some())
    }

    pub fn like(column: &catalog::Column) -> Self {
        Self {
            modifier: column.modifier,
            collation: Derivation::declared(column.ty, column.collation.as_deref()),
            ..Self::new(&column.name, column.ty)
        }
    }

    /// One that holds `value`. If that is of no type yet, it is taken for text.
    pub(crate) fn of(name: &str, value: &Typed) -> Self {
        let ty = value.ty.unwrap_or(Type::Text);
        Self {
            modifier: value.modifier,
            collation: value.collation.for_result(ty),
            ..Self::new(name, ty)
        }
    }

    pub(crate) fn field(&self) -> Field {
        let (name, ty) = (self.name.clone(), self.ty);
        Field { name, ty }
    }

    pub(crate) fn typed(&self, expr: Expr) -> Typed {
        Typed {
            modifier: self.modifier,
            collation: self.collation.implicit(),
            ..Typed::new(expr, self.ty)
        }
    }
}
