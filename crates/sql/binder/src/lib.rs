//! Gives a statement its meaning: looks up names, agrees types and spells out casts.
//!
//! A query or a write becomes the [`algebra`], which says what to compute and nothing of how. A
//! [`definition`] becomes an edited copy of the catalog.
//!
//! Invariants:
//! - The rules and the errors are PostgreSQL's.
//! - Binding is synchronous, with the whole catalog at hand.
//! - A query or a write reaches the catalog only through the `resolver`, which records all it finds.
//!
//! This crate knows nothing of shards or transactions, and does no I/O.

pub mod algebra;
mod any_style;
mod between;
mod call;
mod coerce;
mod collation;
mod comparison;
mod composite;
pub mod definition;
mod description;
pub mod example;
mod explicit;
mod expression;
mod extension;
pub mod indexed;
mod input_checks;
mod inputs;
mod needs;
mod once;
mod query;
mod record;
mod relation;
mod resolver;
mod routine;
mod scope;
#[cfg(test)]
mod tests;
mod type_name;
#[cfg(test)]
mod upgrade_tests;
mod user_type;
mod write;

use std::collections::BTreeSet;
use std::rc::Rc;

use types::{Expr, SqlError, SqlState, Type};

pub use collation::Derivation;
pub use description::{Description, Preparation, ResultColumn, TimeLiterals};
pub use explicit::{explicit, rivals};
pub use expression::number;
pub use inputs::Inference;
pub use query::{ViewQuery, view_query};
pub use relation::upkeep;
pub use routine::{
    Environment, FieldModifiers, ValueType, VariableName, bind_in_body, conversion,
    declared_collation, declared_type, fields_of, inline_calls, read_templates, row_type_of,
    settle, support_call, with_renewed_calls,
};
pub use type_name::{named_type, parameter_type};
pub use write::{
    Choice, Deed, Insertion, Load, Merging, OnConflict, ProvisionalArbiter, Resolution, Write,
    WriteKind, assignment, constraints_to_set, no_arbiter, stored_in,
};

use algebra::{Nested, Relation};
use catalog::{Namespace, Permit};
use inputs::Inputs;
use parser::ast::{Execute, ExplainFormat, Statement};
use scope::{Clause, Scope};

type Bound<T> = Result<T, SqlError>;

#[derive(Clone)]
pub struct BoundStatement {
    pub description: Description,
    pub work: Work,
    /// Whether what it gives is an account of that work.
    pub is_explained: bool,
    pub nested: Nested,
    /// How many parameters it has in all: the client's, and then the slots.
    pub slots: usize,
    /// Whether it is one of a routine's statements.
    pub is_in_routine: bool,
    /// Whether that routine takes only its first row, as `SELECT .. INTO` does.
    pub gives_first_row: bool,
    /// Present if it is the query of a routine's loop or cursor.
    pub between_rows: Option<BetweenRows>,
    /// That of the session for which it was bound.
    pub replication_role: catalog::ReplicationRole,
    /// In a routine, the variable that each parameter stands for.
    pub variables: Vec<parser::ast::plpgsql::Slot>,
    /// In a routine, the variable that each use of one in its text names.
    pub variable_uses: Vec<parser::ast::plpgsql::Slot>,
    /// To be evaluated before it runs, for the errors of their domains.
    pub input_checks: Vec<Expr>,
    /// The indexes whose calls could give other results than the same calls in this statement.
    pub unsuited_indexes: BTreeSet<catalog::Oid>,
    /// Whether it may run. Whoever runs it must ask: binding refuses nothing for want of a privilege.
    pub permit: Rc<Permit>,
}

/// How a routine takes the rows of a query, between which it may do anything.
#[derive(Clone, Copy)]
pub struct BetweenRows {
    /// True if a row's error must not be raised until the routine asks for that row.
    pub defers_errors: bool,
}

#[derive(Clone)]
pub enum Work {
    Select(Relation),
    /// With the columns that it will give when it is fetched.
    Declare(Relation, Vec<ResultColumn>),
    Write(Write),
    Load(Load),
    /// Neither a query nor a write. Such a statement is bound only when it runs.
    Utility,
}

pub fn bind(
    statement: &Statement,
    names: &Namespace,
    declared: &[Option<Type>],
    inference: Inference,
) -> Bound<BoundStatement> {
    bind_statement(statement, names, Inputs::new(declared, inference), &|_| {})
}

/// Binds one of a routine's statements.
pub fn bind_in(
    statement: &Statement,
    names: &Namespace,
    environment: Environment,
) -> Bound<BoundStatement> {
    bind_statement(statement, names, Inputs::of_routine(environment), &|_| {})
}

/// `prepare` tells each scope whose text the statement is part of.
/// Binds the query that fills a materialized view.
pub fn bind_view(view: &std::rc::Rc<catalog::View>, names: &Namespace) -> Bound<BoundStatement> {
    bind_with(names, Inputs::new(&[], Inference::FirstUse), &|scope| {
        let query = scope.expand_view(view, &view.name)?;
        Ok((Work::Select(query.relation), Some(query.columns)))
    })
}

fn bind_statement(
    statement: &Statement,
    names: &Namespace,
    inputs: Inputs,
    prepare: &dyn Fn(&mut Scope<'_>),
) -> Bound<BoundStatement> {
    Ok(BoundStatement {
        is_explained: matches!(statement, Statement::Explain(_)),
        ..bind_with(names, inputs, &|scope| {
            prepare(scope);
            work(statement, scope)
        })?
    })
}

fn bind_with(
    names: &Namespace,
    mut inputs: Inputs,
    bind: &impl Fn(&mut Scope<'_>) -> Bound<(Work, Option<Vec<ResultColumn>>)>,
) -> Bound<BoundStatement> {
    inputs.are_checks_made = true;
    let mut scope = Scope::new(names, &mut inputs);
    let (mut work, mut columns) =
        bind(&mut scope).map_err(|it| type_name::name_types(names, it))?;
    (columns.iter_mut().flatten()).for_each(|it| it.note_domain_array(&names.catalog));
    let field_modifiers = match columns.as_deref() {
        Some([only]) => scope.field_modifiers(only),
        _ => None,
    };
    let needs = scope.take_needs();
    let nested = scope.finish(work.relation_mut());
    let (slots, time_literals) = (inputs.count(), inputs.time_literals);
    let is_in_routine = inputs.environment.is_some();
    let again = inputs.for_another_try();
    let variables = std::mem::take(&mut inputs.variables);
    let variable_uses = std::mem::take(&mut inputs.variable_uses);
    let input_checks = std::mem::take(&mut inputs.checks);
    let interval_fields = std::mem::take(&mut inputs.interval_fields);
    let parameters = inputs.finish()?;
    if let Some(inputs) = again {
        return bind_with(names, inputs, bind);
    }
    Ok(BoundStatement {
        description: Description {
            field_modifiers,
            parameters,
            interval_fields,
            columns,
            time_literals,
            preparation: None,
            is_beside_a_migration: false,
        },
        work,
        is_explained: false,
        is_in_routine,
        gives_first_row: false,
        between_rows: None,
        replication_role: names.replication_role,
        variables,
        variable_uses,
        input_checks,
        nested,
        slots,
        unsuited_indexes: indexed::unsuited_indexes(needs.objects(), names),
        permit: Permit::new(names.actor, needs, names.catalog.clone()).into(),
    })
}

/// The arguments of EXECUTE, converted to the types of the statement's parameters.
pub fn arguments(
    execute: &Execute,
    description: &Description,
    names: &Namespace,
) -> Bound<Vec<Expr>> {
    let (Execute { name, arguments }, types) = (execute, &description.parameters);
    if arguments.len() != types.len() {
        let message = format!("wrong number of parameters for prepared statement \"{name}\"");
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    let mut inputs = Inputs::new(&[], Inference::FirstUse);
    let mut scope = Scope::new(names, &mut inputs);
    let scope = scope.enter(Clause::Plain("EXECUTE parameter"));
    let pairs = arguments.iter().zip(types).enumerate();
    let bound = pairs.map(|(index, (argument, &ty))| {
        match (argument, scope.resolver.domain_declared_as(ty)) {
            (parser::ast::Expression::Literal(parser::ast::Literal::String(text)), _)
                if description.interval_fields.contains_key(&index) =>
            {
                let (format, style) = (types::wire::Format::Text, scope.resolver.style());
                (description.read_parameter(index, format, text.as_bytes(), &style))
                    .map(Expr::Constant)
            }
            (_, Some((sent, (base, _)))) => {
                Ok(scope.argument("EXECUTE", argument, base)?.cast(base, sent))
            }
            (_, None) => scope.argument("EXECUTE", argument, ty),
        }
    });
    let bound = bound.collect::<Bound<_>>()?;
    if inputs.has_parameters() {
        return Err(SqlError::unsupported(
            "a parameter in the arguments of EXECUTE",
        ));
    }
    Ok(bound)
}

impl Work {
    pub fn relation_mut(&mut self) -> Option<&mut Relation> {
        match self {
            Self::Select(relation) | Self::Declare(relation, _) => Some(relation),
            Self::Write(write) => Some(write.source_mut()),
            Self::Load(_) | Self::Utility => None,
        }
    }
}

fn work(statement: &Statement, scope: &mut Scope<'_>) -> Bound<(Work, Option<Vec<ResultColumn>>)> {
    let query = |query: query::Query| (Work::Select(query.relation), Some(query.columns));
    let write = |(write, columns)| (Work::Write(write), columns);
    match statement {
        Statement::Select(select) => scope.query_here(select).map(query),
        Statement::CopyOut(copy) => scope.copy_out(copy).map(query),
        Statement::Declare(declare) => (scope.query(&declare.query))
            .map(|query| (Work::Declare(query.relation, query.columns), None)),
        Statement::Explain(explain) => {
            let ty = match explain.format {
                ExplainFormat::Text => Type::Text,
                ExplainFormat::Json => Type::Json,
            };
            let columns = vec![ResultColumn::new("QUERY PLAN", ty)];
            Ok((work(&explain.subject, scope)?.0, Some(columns)))
        }
        Statement::Insert(insert) => scope.insert(insert).map(write),
        Statement::Update(update) => scope.update(update).map(write),
        Statement::Merge(merge) => scope.merge_into(merge).map(write),
        Statement::Delete(delete) => scope.delete(delete).map(write),
        Statement::CopyIn(copy) => scope.load(copy).map(|load| (Work::Load(load), None)),
        Statement::Call(call) => scope.procedure_call(call),
        Statement::Do(_)
        | Statement::Session(_)
        | Statement::Cursor(_)
        | Statement::Prepare(_)
        | Statement::Execute(_)
        | Statement::SetConstraints(_)
        | Statement::Notify { .. }
        | Statement::Definition(_)
        | Statement::Vacuum(_)
        | Statement::Analyze(_) => Ok((Work::Utility, None)),
    }
}
