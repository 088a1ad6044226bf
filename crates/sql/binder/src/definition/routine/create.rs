//! CREATE FUNCTION and CREATE PROCEDURE, but for their bodies.

use catalog::{Body, Column, Parameter, ParameterMode, Routine, RoutineKind, RoutineType, Traits};
use parser::ast::QualifiedName;
use parser::ast::definition::{CreateRoutine, ParameterDefinition, RoutineBody};
use pg_catalog::Mirror;
use types::signature::Pattern;
use types::{SqlError, SqlState};

use super::invalid;
use crate::Bound;
use crate::definition::editor::Editor;
use crate::definition::refuse;

/// PostgreSQL's limit.
const MAX_INPUTS: usize = 100;
const MAX_PARAMETERS: usize = 1664;

impl Editor<'_> {
    pub(super) fn create_routine(&mut self, create: &CreateRoutine) -> Bound<()> {
        let body = match &create.body {
            RoutineBody::PlPgSql(text) => Body::PlPgSql(text.clone()),
            RoutineBody::Sql(text) => Body::Sql(text.clone()),
            RoutineBody::Standard(text) => Body::Standard {
                text: text.clone(),
                search_path: self.names.schemas().map(|it| it.oid).collect(),
                mentions: Vec::new(),
                bindings: None,
            },
        };
        let mut routine = self.new_routine(create.kind, &create.name, &create.parameters, body)?;
        let declared = create
            .returns
            .as_ref()
            .map(|it| self.parameter_type(it))
            .transpose()?;
        (routine.returns, routine.returns_set) =
            (self.result_type(&routine, declared)?, create.returns_set);
        check_pseudo_types(&routine)?;
        if routine.returns == RoutineType::EventTrigger {
            self.names
                .require_version(base::ClusterVersion::V8, "an event trigger")?;
        }
        self.configure_routine(&mut routine, &create.options)?;
        let routine = self.put_routine(routine, create.or_replace)?;
        self.redefined.insert(routine.oid);
        // The body may call the routine itself.
        if routine.standard_text().is_some() {
            self.put(self.with_bound_body(&routine)?);
        } else if create.checks_body {
            self.check_quoted_body(&routine)?;
        }
        self.renew_omitted_arguments(&routine)
    }

    /// One that returns nothing so far.
    pub(super) fn new_routine(
        &mut self,
        kind: RoutineKind,
        name: &QualifiedName,
        parameters: &[ParameterDefinition],
        body: Body,
    ) -> Bound<Routine> {
        if parameters.len() > MAX_PARAMETERS
            || parameters.iter().filter(|it| it.mode.is_input()).count() > MAX_INPUTS
        {
            return refuse(
                SqlState::TOO_MANY_ARGUMENTS,
                format!("functions cannot have more than {MAX_INPUTS} arguments"),
            );
        }
        let schema = self.home_of(name)?;
        let parameters = parameters
            .iter()
            .map(|it| self.parameter(it))
            .collect::<Bound<Vec<_>>>()?;
        (0..parameters.len())
            .try_for_each(|it| check_parameter(kind, &parameters[..it], &parameters[it]))?;
        Ok(Routine {
            oid: self.new_oid(),
            schema,
            name: name.name.clone(),
            owner: self.user(),
            acl: None,
            kind,
            parameters,
            returns: RoutineType::VOID,
            returns_set: false,
            body,
            traits: Traits::default(),
            comment: None,
        })
    }

    fn parameter(&self, written: &ParameterDefinition) -> Bound<Parameter> {
        let ty = self.parameter_type(&written.ty)?;
        let default = written.default.as_ref().map(|value| match ty.pattern() {
            Pattern::Exactly(plain) => {
                let column = Column {
                    modifier: ty.modifier(),
                    ..Column::new(&written.name, plain)
                };
                Ok((self.default(value, &column)?, Some(plain)))
            }
            _ => self
                .stored("DEFAULT expressions", None, |it| it.bind(value))
                .map(|it| (it.expr, it.ty)),
        });
        Ok(Parameter {
            name: written.name.clone(),
            mode: written.mode,
            ty,
            default: default.transpose()?,
        })
    }

    fn result_type(&self, routine: &Routine, declared: Option<RoutineType>) -> Bound<RoutineType> {
        let implied = if routine.returns_outputs() {
            Some(RoutineType::RECORD)
        } else {
            routine.outputs().next().map(|it| it.ty)
        };
        match (implied, declared) {
            (Some(implied), Some(declared)) if implied != declared => {
                let name = Mirror::new(self.names.clone()).routine_type_name(implied);
                invalid(format!(
                    "function result type must be {name} because of OUT parameters"
                ))
            }
            (Some(ty), _) | (_, Some(ty)) => Ok(ty),
            _ if routine.kind == RoutineKind::Procedure => Ok(RoutineType::VOID),
            _ => invalid("function result type must be specified"),
        }
    }

    /// Returns it as it has been put. One that takes another's place keeps that one's identity.
    pub(super) fn put_routine(&mut self, mut new: Routine, or_replace: bool) -> Bound<Routine> {
        match self
            .twin_of(&new, new.schema, &new.name)
            .filter(|_| or_replace)
        {
            None => self.check_routine_name(&new, new.schema, &new.name)?,
            Some(old) => {
                self.require_ownership(old.oid)?;
                if old.kind != new.kind {
                    return refuse(SqlState::WRONG_OBJECT_TYPE, "cannot change routine kind");
                }
                check_successor(&old, &new).map_err(|error| {
                    let name = Mirror::new(self.names.clone()).routine_name(&old);
                    error.with_hint(format!(
                        "Use DROP {} {name} first.",
                        old.kind.word().to_uppercase()
                    ))
                })?;
                (new.oid, new.owner, new.acl, new.comment) =
                    (old.oid, old.owner, old.acl.clone(), old.comment.clone());
            }
        }
        self.put(new.clone());
        Ok(new)
    }
}

fn check_parameter(kind: RoutineKind, earlier: &[Parameter], it: &Parameter) -> Bound<()> {
    let is_passed = it.mode.is_input() || kind == RoutineKind::Procedure;
    let clashes = |other: &Parameter| {
        !it.name.is_empty()
            && other.name == it.name
            && (other.mode.is_input() && it.mode.is_input()
                || other.mode.is_output() && it.mode.is_output())
    };
    let is_array = match it.ty.pattern() {
        Pattern::Exactly(ty) => ty.scalar() != ty,
        other => matches!(other, Pattern::AnyArray | Pattern::AnyCompatibleArray),
    };
    if earlier.iter().any(clashes) {
        invalid(format!(
            "parameter name \"{}\" used more than once",
            it.name
        ))
    } else if is_passed && earlier.iter().any(|it| it.mode == ParameterMode::Variadic) {
        invalid("VARIADIC parameter must be the last input parameter")
    } else if it.mode == ParameterMode::Variadic && !is_array {
        invalid("VARIADIC parameter must be an array")
    } else if it.default.is_some() && !it.mode.is_input() {
        invalid("only input parameters can have default values")
    } else if is_passed && it.default.is_none() && earlier.iter().any(|it| it.default.is_some()) {
        invalid("input parameters after one with a default value must also have defaults")
    } else {
        Ok(())
    }
}

pub(super) fn check_pseudo_types(routine: &Routine) -> Bound<()> {
    let is_trigger = routine.returns.is_trigger();
    if !routine.is_polymorphic()
        && routine
            .types()
            .any(|it| matches!(it, RoutineType::Polymorphic(_)))
    {
        invalid("cannot determine result data type")
    } else if routine.parameters.iter().any(|it| it.ty.is_trigger()) {
        Err(SqlError::unsupported("a parameter of type trigger"))
    } else if is_trigger && !matches!(routine.body, Body::PlPgSql(_)) {
        invalid("SQL functions cannot return type trigger")
    } else if is_trigger && (routine.returns_set || !routine.parameters.is_empty()) {
        invalid("trigger functions cannot have declared arguments")
    } else {
        Ok(())
    }
}

/// Whatever calls `old` must be able to call `new`.
fn check_successor(old: &Routine, new: &Routine) -> Bound<()> {
    let result = |it: &Routine| {
        let columns = it.output_names().zip(it.outputs().map(|it| it.ty));
        (
            it.returns,
            it.returns_set,
            Vec::from_iter(columns.filter(|_| it.returns_outputs())),
        )
    };
    if result(old) != result(new) {
        return invalid("cannot change return type of existing function");
    }
    for (was, is) in old.inputs().zip(new.inputs()) {
        if !was.name.is_empty() && was.name != is.name {
            return invalid(format!(
                "cannot change name of input parameter \"{}\"",
                was.name
            ));
        }
        if was.default.is_some() && is.default.is_none() {
            return invalid("cannot remove parameter defaults from existing function");
        }
        if let (Some((_, was)), Some((_, is))) = (&was.default, &is.default)
            && was != is
        {
            return invalid("cannot change data type of existing parameter default value");
        }
    }
    Ok(())
}
