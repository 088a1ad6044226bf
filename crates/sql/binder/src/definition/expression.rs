//! The expressions that definitions keep, and how they are bound.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Column, Oid, Privileges, Table, Use};
use parser::ast::{Expression, Query, TypeName};
use pg_catalog::Mirror;
use types::identifier::quote;
use types::{Expr, Modifier, Operation, Service, SqlError, SqlState, Type, Volatility};

use super::editor::Editor;
use super::refuse;
use crate::inputs::{Inference, Inputs};
use crate::scope::{Clause, Scope, Typed};
use crate::{Bound, ViewQuery, view_query};

impl Editor<'_> {
    pub fn type_named(&self, name: &TypeName) -> Bound<(Type, Option<Modifier>)> {
        crate::type_name::named_type(&self.names, name)
    }

    /// Binds the query of a view or of CREATE TABLE AS. What it reads is checked only when it runs,
    /// but its names are looked up now.
    pub fn query(&self, query: &Query) -> Bound<ViewQuery> {
        let query = view_query(query, &self.names)?;
        self.require_schemas(&query.needs).map(|()| query)
    }

    /// Requires USAGE on each schema in which a definition's text has looked up a name.
    pub fn require_schemas(&self, needs: &catalog::Needs) -> Bound<()> {
        self.require_schemas_of(self.user(), needs)
    }

    pub fn require_schemas_of(&self, role: Oid, needs: &catalog::Needs) -> Bound<()> {
        let rights = self.before().rights(role);
        for need in &needs.uses {
            if let Use::Object(schema, Privileges::USAGE, _) = need.what {
                rights.require(
                    Privileges::USAGE,
                    &self.object(schema),
                    catalog::Extent::Whole,
                )?;
            }
        }
        Ok(())
    }

    pub fn default(&self, value: &Expression, column: &Column) -> Bound<Expr> {
        self.stored("DEFAULT expressions", None, |it| {
            it.source_of(value, column)
        })
    }

    /// The default of a serial column.
    pub fn next_value(&self, sequence: Oid, column: &Column) -> Bound<Expr> {
        let sequence = self.sequence(sequence);
        let schema = self.catalog().schema(sequence.schema);
        let schema = quote(&schema.expect("references are whole").name);
        let name = quote_literal(&format!("{schema}.{}", quote(&sequence.name)));
        self.default(
            &parser::parse_expression(&format!("nextval({name})"))?,
            column,
        )
    }

    pub fn generated(&self, value: &Expression, table: &Table, at: usize) -> Bound<Expr> {
        let place = "column generation expressions";
        let value = self.stored(place, Some(table), |it| {
            it.source_of(value, &table.columns[at])
        })?;
        immutable(self.catalog(), value, "generation expression")
    }

    /// What `USING` makes of a row of `table`, for `column`.
    pub fn transformed(&self, value: &Expression, table: &Table, column: &Column) -> Bound<Expr> {
        self.stored(Clause::TRANSFORM, Some(table), |it| {
            Ok(it.assigned(value, column)?.unmarked())
        })
    }

    pub fn check(&self, condition: &Expression, table: &Table) -> Bound<Expr> {
        self.check_of(condition, Some(table), None)
    }

    /// That of a table, or else of a domain whose `VALUE` is `subject`.
    pub fn check_of(
        &self,
        condition: &Expression,
        table: Option<&Table>,
        subject: Option<Typed>,
    ) -> Bound<Expr> {
        let check = self.stored("check constraints", table, |it| {
            it.subject = subject;
            it.condition("CHECK", condition)
        })?;
        if check.contains(&|it| matches!(it, Operation::Service(it) if !is_fit_for_checks(it))) {
            let feature = "a CHECK that has effects, is random or asks the cluster";
            let hint = "A CHECK may read its row, the time, the session and the catalog.";
            return Err(SqlError::unsupported(feature).with_hint(hint));
        }
        Ok(check)
    }

    pub fn index_key(&self, value: &Expression, table: &Table) -> Bound<(Expr, Type)> {
        // A key is ordered by its bytes, so a collation at its root decides nothing.
        let mut value = value;
        while let Expression::Collate(inner, _) = value {
            self.stored("index expressions", Some(table), |it| it.bind(value))?;
            value = inner;
        }
        let (value, ty) = self.stored("index expressions", Some(table), |scope| {
            let value = scope.bind(value)?;
            scope.settle(value)
        })?;
        // The key's type says as much as a mark at its root would.
        let value = match value {
            Expr::Apply(Operation::Written(_), mut operands) => operands.remove(0),
            other => other,
        };
        Ok((immutable(self.catalog(), value, "index expression")?, ty))
    }

    /// What a key, as it was written, adds to the name of its index.
    pub fn written_key_name(&self, value: &Expression) -> Bound<String> {
        self.stored("index expressions", None, |scope| {
            Ok(match scope.default_name(value) {
                "?column?" => "expr".to_owned(),
                name => name.to_owned(),
            })
        })
    }

    pub fn predicate(&self, condition: &Expression, table: &Table) -> Bound<Expr> {
        let predicate = self.stored("index predicates", Some(table), |it| {
            it.condition("WHERE", condition)
        })?;
        immutable(self.catalog(), predicate, "index predicate")
    }

    /// The value of a column of an enum or of its arrays, with `label` spelled as it now is.
    pub fn relabelled(&self, table: &Table, at: usize, label: &str) -> Bound<Expr> {
        let column = &table.columns[at];
        let (name, label) = (quote(&column.name), quote_literal(label));
        let text = match column.ty {
            Type::Array(_) => format!("array_replace({name}, {label}, {label})"),
            _ => format!("CASE {name} WHEN {label} THEN {label} ELSE {name} END"),
        };
        self.transformed(&parser::parse_expression(&text)?, table, column)
    }

    /// An expression over `table`, of type `ty`, as it might have been written.
    pub fn respell(&self, expr: &Expr, table: &Table, ty: Type) -> Bound<Expression> {
        parser::parse_expression(&self.mirror().spell(table, expr, ty))
    }

    /// Likewise, without the casts that storing it in a column implied.
    pub fn respell_stored(
        &self,
        expr: &Expr,
        table: &Table,
        ty: catalog::FullType,
    ) -> Bound<Expression> {
        parser::parse_expression(&self.mirror().spell_stored(table, expr, ty))
    }

    fn mirror(&self) -> Mirror {
        Mirror::new(self.names.clone())
    }

    pub fn stored<T>(
        &self,
        place: &'static str,
        table: Option<&Table>,
        bind: impl FnOnce(&mut Scope<'_>) -> Bound<T>,
    ) -> Bound<T> {
        let mut inputs = Inputs::new(&[], Inference::FirstUse);
        let mut scope = Scope::new(&self.names, &mut inputs);
        scope.enter(Clause::Stored(place));
        if let Some(table) = table {
            scope.add_table(&Rc::new(table.clone()), None);
        }
        bind(&mut scope)
    }
}

impl Scope<'_> {
    /// Binds a default or a generation expression. A cast at its root is marked, so that it is not
    /// taken for the one that storing the value implies.
    fn source_of(&mut self, value: &Expression, column: &Column) -> Bound<Expr> {
        let mut typed = self.bind_as(value, column.ty, types::signature::Coercion::Assignment)?;
        if let Expr::Apply(Operation::Cast(ty), _) = typed.expr {
            typed.expr = Expr::Apply(Operation::Written(ty), vec![typed.expr]);
        }
        let source = self.assign(typed, column)?;
        // A dump has these before its rows, and indexes after them, whatever depends on what.
        if self.resolver.names_an_index(&source) {
            let feature = "a default or a generated column that names an index as a regclass";
            let hint = "No dump could restore it. In a default, use to_regclass('name').";
            return Err(SqlError::unsupported(feature).with_hint(hint));
        }
        Ok(source)
    }
}

/// Whether it is answered at once and changes nothing, or is a user's function.
fn is_fit_for_checks(service: Service) -> bool {
    use Service::*;
    matches!(
        service,
        TimeZone
            | Now
            | StatementTime
            | ClockTime
            | User
            | SessionUser
            | Database
            | Variable
            | Reference(_)
            | Catalog(_)
            | Routine(_)
    )
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn immutable(catalog: &catalog::Catalog, expr: Expr, what: &str) -> Bound<Expr> {
    if !catalog.is_immutable(&expr) {
        let message = format!("functions in {what} must be marked IMMUTABLE");
        return refuse(SqlState::INVALID_OBJECT_DEFINITION, message);
    }
    Ok(expr)
}

pub fn is_volatile(expr: &Expr) -> bool {
    expr.contains(
        &|it| matches!(it, Operation::Service(it) if it.volatility() == Volatility::Volatile),
    )
}

pub fn columns_read(expr: &Expr) -> BTreeSet<usize> {
    match expr {
        Expr::Column(column) => BTreeSet::from([*column]),
        _ => expr.operands().iter().flat_map(columns_read).collect(),
    }
}

pub fn renumbered(expr: &Expr, place: &impl Fn(usize) -> usize) -> Expr {
    match expr {
        Expr::Column(column) => Expr::Column(place(*column)),
        Expr::Apply(operation, operands) => Expr::Apply(
            *operation,
            operands.iter().map(|it| renumbered(it, place)).collect(),
        ),
        other => other.clone(),
    }
}
