//! What is checked of a body when its routine is made: the syntax of PL/pgSQL, and the meaning of SQL.

use catalog::{Body, Namespace, Routine, RoutineType};
use parser::ast::plpgsql::Heading;
use pg_catalog::Mirror;
use types::signature::{self, Coercion, Pattern};
use types::{SqlError, SqlState, Type};

use super::invalid;

use crate::definition::editor::Editor;
use crate::definition::expression::quote_literal;
use crate::routine::{BoundBody, bind_body, inputs_of};
use crate::{Bound, ResultColumn, bind_statement, fields_of};

impl Editor<'_> {
    pub(super) fn check_quoted_body(&self, routine: &Routine) -> Bound<()> {
        let names = self.names_inside(routine);
        let statements = match &routine.body {
            Body::PlPgSql(text) => return check_plpgsql(text, routine, &names),
            Body::Sql(text) => parser::parse_stored(text)?,
            Body::Standard { .. } | Body::Aggregate(_) => unreachable!("it is not quoted"),
        };
        if routine.is_polymorphic() {
            return Ok(());
        }
        let mut columns = None;
        for statement in &statements {
            let bound = bind_statement(statement, &names, inputs_of(routine), &|_| {})?;
            columns = bound.description.columns;
        }
        self.check_result(routine, columns)
    }

    /// A routine that has a standard body, as it is to be stored.
    pub(super) fn with_bound_body(&self, routine: &Routine) -> Bound<Routine> {
        if routine.is_polymorphic() {
            return invalid(
                "SQL function with unquoted function body cannot have polymorphic arguments",
            );
        }
        let mut body = self.with_times_apart(self.first_binding(routine)?)?;
        self.require_schemas(&body.needs)?;
        self.check_result(routine, body.columns)?;
        if let Body::Standard { text, .. } = &mut body.routine.body {
            *text = body.wording.settle_literals(text, &self.names.zone)?;
        }
        Ok(body.routine)
    }

    /// As in PostgreSQL, a new routine is no rival to the overloads that its body calls. It calls itself
    /// only if none of those will do, or in a dump, whose calls are spelled to tell them apart.
    fn first_binding(&self, routine: &Routine) -> Bound<BoundBody> {
        if self.given.vintage == types::Vintage::New && self.before().routine(routine.oid).is_none()
        {
            let mut without = self.names.clone();
            std::rc::Rc::make_mut(&mut without.catalog).remove(routine.oid);
            if let Ok(body) = bind_body(routine, &without, None) {
                return Ok(body);
            }
        }
        bind_body(routine, &self.names, None)
    }

    /// Puts a blank after each literal that is read as a time, if its text is also read as something else.
    /// Which those are shows only when the body is bound with that blank.
    fn with_times_apart(&self, mut body: BoundBody) -> Bound<BoundBody> {
        let literals = parser::quoted_literals(body.routine.standard_text().unwrap_or_default())?;
        for (span, quoted) in literals.into_iter().rev() {
            if !body.wording.is_torn(&quoted, &self.names.zone) {
                continue;
            }
            let (mut trial, apart) = (body.routine.clone(), quoted + " ");
            if let Body::Standard { text, .. } = &mut trial.body {
                text.replace_range(span, &quote_literal(&apart));
            }
            let trial = self.first_binding(&trial).ok();
            body = trial
                .filter(|it| it.wording.is_fleeting(&apart))
                .unwrap_or(body);
        }
        Ok(body)
    }

    /// A quoted body is checked on its routine's own search path, if it sets one.
    fn names_inside(&self, routine: &Routine) -> Namespace {
        let (mut names, mut settings) = (self.names.clone(), routine.traits.settings.iter());
        if let Some((_, path)) = settings.find(|it| it.0 == "search_path") {
            let path = types::identifier::split(path, ',').into_iter().flatten();
            let user = self.catalog().cluster().role_name(self.user());
            names.path = pg_catalog::path_for_user(path, &user).into();
        }
        names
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

fn check_plpgsql(text: &str, routine: &Routine, names: &Namespace) -> Bound<()> {
    use parser::ast::plpgsql::DeclaredType::{Given, Like, Named, RowOf};
    let program = parser::parse_plpgsql(text, &Heading::of(routine))?;
    program
        .variables
        .iter()
        .try_for_each(|variable| match &variable.ty {
            Named(written) => crate::declared_type(names, written).map(drop),
            RowOf(relation) => crate::row_type_of(names, relation).map(drop),
            Given | Like(..) => Ok(()),
        })
}
