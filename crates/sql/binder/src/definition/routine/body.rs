//! What is checked of a body when its routine is made: the syntax of PL/pgSQL, and the meaning of SQL.

use std::collections::BTreeSet;

use catalog::{Body, Oid, Routine, RoutineType};
use parser::ast::plpgsql::Heading;
use pg_catalog::Mirror;
use types::signature::{self, Coercion, Pattern};
use types::{SqlError, SqlState, Type};

use super::invalid;
use crate::definition::editor::Editor;
use crate::{Bound, Environment, Inputs, ResultColumn, ValueType, Work, bind_statement, fields_of};

impl Editor<'_> {
    /// Returns the objects that it has found the body to name.
    pub(super) fn check_body(&self, routine: &Routine) -> Bound<BTreeSet<Oid>> {
        let (statements, is_standard) = match &routine.body {
            Body::PlPgSql(text) => {
                return self.check_plpgsql(text, routine).map(|()| BTreeSet::new());
            }
            Body::Sql(text) => (parser::parse_stored(text)?, false),
            Body::Standard { text, .. } => (parser::parse_standard_body(text)?, true),
            Body::Aggregate(_) => unreachable!("an aggregate has no text"),
        };
        let (mut found, mut columns) = (BTreeSet::new(), None);
        match (routine.is_polymorphic(), is_standard) {
            (true, true) => {
                return invalid(
                    "SQL function with unquoted function body cannot have polymorphic arguments",
                );
            }
            (true, false) => return Ok(found),
            (false, _) => {}
        }
        for statement in &statements {
            let types = routine
                .inputs()
                .map(|it| ValueType::new(plain(it.ty), it.ty.modifier()));
            let mut inputs = Inputs::of_routine(Environment::of_inputs(routine, types.collect()));
            inputs.is_kept_as_text = is_standard;
            let bound = bind_statement(statement, &self.names, inputs)?;
            if is_standard && matches!(bound.work, Work::Utility) {
                return Err(SqlError::unsupported(
                    "a utility statement in an unquoted function body",
                ));
            }
            found.extend(bound.permit.needs().resolved.keys());
            columns = bound.description.columns;
        }
        self.check_result(routine, columns).map(|()| found)
    }

    fn check_plpgsql(&self, text: &str, routine: &Routine) -> Bound<()> {
        use parser::ast::plpgsql::DeclaredType::{Given, Like, Named, RowOf};
        let program = parser::parse_plpgsql(text, &Heading::of(routine))?;
        program
            .variables
            .iter()
            .try_for_each(|variable| match &variable.ty {
                Named(written) => crate::declared_type(&self.names, written).map(drop),
                RowOf(relation) => crate::row_type_of(&self.names, relation).map(drop),
                Given | Like(..) => Ok(()),
            })
    }

    fn check_result(&self, routine: &Routine, columns: Option<Vec<ResultColumn>>) -> Bound<()> {
        let returns = plain(routine.returns);
        let fits = |(from, to): (&ResultColumn, Type)| {
            signature::coercion(from.ty, to).is_some_and(|it| it <= Coercion::Assignment)
        };
        let fields: Option<Vec<_>> = match routine.returns_outputs() {
            true => Some(routine.outputs().map(|it| plain(it.ty)).collect()),
            false => {
                fields_of(self.catalog(), returns).map(|all| all.iter().map(|it| it.1.ty).collect())
            }
        };
        let detail = match (columns.as_deref(), fields) {
            _ if returns == Type::Void => return Ok(()),
            (None, _) => {
                "Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING."
            }
            (Some([only]), _) if fits((only, returns)) => return Ok(()),
            (Some(_), None) if returns == Type::Record => return Ok(()),
            (Some(all), Some(fields))
                if all.len() == fields.len()
                    && all.iter().zip(fields.iter().copied()).all(fits) =>
            {
                return Ok(());
            }
            (Some(_), _) => "Final statement returns other columns, or other types.",
        };
        let name = Mirror::new(self.names.clone()).routine_type_name(routine.returns);
        let message = format!("return type mismatch in function declared to return {name}");
        Err(SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message).with_detail(detail))
    }
}

fn plain(ty: RoutineType) -> Type {
    match ty.pattern() {
        Pattern::Exactly(ty) => ty,
        _ => unreachable!("a polymorphic body is not bound"),
    }
}
