//! ALTER, COMMENT and DROP of functions, procedures and aggregates, and how those name them.

mod aggregate;
mod body;
mod create;
mod defaults;
mod indexes;
mod unbound;

use std::rc::Rc;

use catalog::{Oid, ParameterMode, Routine, RoutineKind, RoutineType, Traits};
use parser::ast::definition::{
    Action, Behavior, RoutineCommand, RoutineName, RoutineOption, TypeReference,
};
use pg_catalog::Mirror;
use types::{SqlError, SqlState};

use super::dependency::Part;
use super::editor::Editor;
use super::refuse;
use crate::{Bound, declared_type};

impl Editor<'_> {
    pub fn run_on_routine(&mut self, command: &RoutineCommand) -> Bound<()> {
        match command {
            RoutineCommand::Create(create) => self.create_routine(create),
            RoutineCommand::CreateAggregate(create) => self.create_aggregate(create),
            RoutineCommand::Configure(name, options) => {
                let mut routine = self.own_routine(name)?;
                self.configure_routine(&mut routine, options)?;
                self.put(routine);
                Ok(())
            }
            RoutineCommand::Comment(name, comment) => {
                self.put(Routine {
                    comment: comment.clone(),
                    ..self.own_routine(name)?
                });
                Ok(())
            }
            RoutineCommand::Alter(name, action) => match (self.own_routine(name)?.oid, action) {
                (oid, Action::Rename(name)) => self.relocate(oid, None, Some(name)),
                (oid, Action::SetSchema(schema)) => {
                    self.relocate(oid, Some(self.schema_named(schema)?), None)
                }
                (oid, Action::SetOwner(role)) => self.set_owner(oid, self.role(role)?),
                _ => unreachable!("the grammar has no other action on a routine"),
            },
            RoutineCommand::Drop {
                names,
                if_exists,
                behavior,
            } => self.drop_routines(names, *if_exists, *behavior),
        }
    }

    fn drop_routines(
        &mut self,
        names: &[RoutineName],
        if_exists: bool,
        behavior: Behavior,
    ) -> Bound<()> {
        let mut targets = Vec::new();
        for name in names {
            let found = self.find_routine(name);
            let Some(routine) = self.excuse(if_exists, found)? else {
                continue;
            };
            if self.require_ownership(routine.schema).is_err() {
                self.require_ownership(routine.oid)?;
            }
            targets.push(Part::whole(routine.oid));
        }
        self.drop_parts(&targets, behavior)
    }

    fn own_routine(&self, name: &RoutineName) -> Bound<Routine> {
        let routine = self.find_routine(name)?;
        self.require_ownership(routine.oid)
            .map(|()| Routine::clone(&routine))
    }

    /// As in PostgreSQL, a parameter keeps no length or precision.
    fn parameter_type(&self, written: &TypeReference) -> Bound<RoutineType> {
        Ok(match declared_type(&self.names, written)? {
            RoutineType::Plain(ty, modifier) => {
                RoutineType::Plain(ty, modifier.filter(|it| it.as_domain().is_some()))
            }
            pseudo => pseudo,
        })
    }

    pub fn find_routine(
        &self,
        RoutineName {
            kind,
            name,
            parameters,
        }: &RoutineName,
    ) -> Bound<Rc<Routine>> {
        name.schema
            .as_deref()
            .map(|it| self.usable_schema(it))
            .transpose()?;
        let (word, mirror) = (
            kind.map_or("routine", RoutineKind::word),
            Mirror::new(self.names.clone()),
        );
        let mut found = self.names.routines(name.schema.as_deref(), &name.name);
        let mut missing = format!("could not find a {word} named \"{name}\"");
        if let Some(parameters) = parameters {
            let inputs = parameters.iter().filter(|it| it.mode != ParameterMode::Out);
            let types = inputs
                .map(|it| self.parameter_type(&it.ty))
                .collect::<Bound<Vec<_>>>()?;
            let is_whole_list = |it: &Routine| {
                it.kind == RoutineKind::Procedure
                    && it.parameters.iter().map(|it| &it.ty).eq(&types)
            };
            found.retain(|it| it.signature() == types || is_whole_list(it));
            let types = Vec::from_iter(types.iter().map(|it| mirror.routine_type_name(*it)));
            missing = format!("{word} {name}({}) does not exist", types.join(", "));
        }
        match found[..] {
            [] => refuse(SqlState::UNDEFINED_FUNCTION, missing),
            [only] if kind.is_none_or(|it| it == only.kind) => Ok(only.clone()),
            [only] => refuse(
                SqlState::WRONG_OBJECT_TYPE,
                format!("{} is not a {word}", mirror.routine_name(only)),
            ),
            _ => Err(SqlError::new(
                SqlState::AMBIGUOUS_FUNCTION,
                format!("{word} name \"{name}\" is not unique"),
            )
            .with_hint(format!(
                "Specify the argument list to select the {word} unambiguously."
            ))),
        }
    }

    /// GRANT takes an aggregate for a function.
    pub fn routine_to_grant_on(&self, name: &RoutineName) -> Bound<Oid> {
        let any = self.find_routine(&RoutineName {
            kind: None,
            ..name.clone()
        });
        let aggregate = any.ok().filter(|it| {
            it.kind == RoutineKind::Aggregate && name.kind != Some(RoutineKind::Procedure)
        });
        aggregate
            .map_or_else(|| self.find_routine(name), Ok)
            .map(|it| it.oid)
    }

    /// The one in `schema` that a routine like this one could not share `name` with.
    fn twin_of(&self, routine: &Routine, schema: Oid, name: &str) -> Option<Rc<Routine>> {
        let mut all = self.catalog().routines_named(name);
        all.find(|it| it.schema == schema && it.signature() == routine.signature())
            .cloned()
    }

    pub fn check_routine_name(&self, routine: &Routine, schema: Oid, name: &str) -> Bound<()> {
        match self.twin_of(routine, schema, name) {
            None => Ok(()),
            Some(_) => refuse(
                SqlState::DUPLICATE_FUNCTION,
                format!("function \"{name}\" already exists with same argument types"),
            ),
        }
    }

    fn configure_routine(&self, routine: &mut Routine, options: &[RoutineOption]) -> Bound<()> {
        use RoutineOption::*;
        let Traits {
            stability,
            is_strict,
            is_security_definer,
            settings,
            is_leakproof,
            parallel,
            cost,
            rows,
        } = &mut routine.traits;
        for option in options {
            if let Set(name, _) | SetFromCurrent(name, _) | Reset(name) = option {
                catalog::Setting::check_setter(name, self.rights().is_superuser())?;
                self.check_setting_can_be_stored(name)?;
            }
            match option {
                SecurityDefiner(it) => *is_security_definer = *it,
                Set(name, _) | SetFromCurrent(name, _)
                    if ["role", "session_authorization"].contains(&&**name) =>
                {
                    return Err(SqlError::unsupported("SET ROLE on a routine")
                        .with_hint("Use SECURITY DEFINER."));
                }
                Set(name, values) => {
                    put_setting(settings, (self.given.accept_setting)(name, values)?)
                }
                SetFromCurrent(name, value) => put_setting(settings, (name.clone(), value.clone())),
                Reset(name) => settings.retain(|it| !it.0.eq_ignore_ascii_case(name)),
                ResetAll => settings.clear(),
                _ if routine.kind == RoutineKind::Procedure => {
                    return invalid("invalid attribute in procedure definition");
                }
                Stability(it) => *stability = *it,
                Strict(it) => *is_strict = *it,
                Leakproof(true) if !self.rights().is_superuser() => {
                    return Err(catalog::denied(
                        "only superuser can define a leakproof function",
                    ));
                }
                Leakproof(it) => *is_leakproof = *it,
                Parallel(it) => *parallel = Some(it.clone()).filter(|it| it != "unsafe"),
                Cost(it) => *cost = Some(*it),
                Rows(_) if !routine.returns_set => {
                    return Err(SqlError::invalid_parameter(
                        "ROWS is not applicable when function does not return a set",
                    ));
                }
                Rows(it) => *rows = Some(*it),
            }
        }
        Ok(())
    }
}

fn put_setting(settings: &mut Vec<(String, String)>, setting: (String, String)) {
    match settings.iter_mut().find(|it| it.0 == setting.0) {
        Some(old) => *old = setting,
        None => settings.push(setting),
    }
}

fn invalid<T>(message: impl Into<String>) -> Bound<T> {
    refuse(SqlState::INVALID_FUNCTION_DEFINITION, message)
}
