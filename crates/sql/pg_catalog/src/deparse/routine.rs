//! The headings and the definitions of routines, and triggers.

use catalog::{
    Body, Deferral, Oid, Parameter, ParameterMode, Routine, RoutineKind, RoutineType, Stability,
    Table, Trigger, TriggerEvent,
};
use types::identifier::{self, quote};
use types::signature::Pattern;
use types::{Expr, Type, Value};

use super::{Layout, list};
use crate::Mirror;

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// What `LANGUAGE` calls that of `routine`.
pub fn language(routine: &Routine) -> &'static str {
    match routine.body {
        Body::PlPgSql(_) => "plpgsql",
        Body::Sql(_) | Body::Standard { .. } => "sql",
        Body::Aggregate(_) => "internal",
    }
}

impl Mirror {
    pub fn routine_type_name(&self, ty: RoutineType) -> String {
        match ty {
            RoutineType::Plain(ty, None) if ty.scalar() == Type::Bpchar => ty.to_string(),
            RoutineType::Plain(ty, modifier) => self.type_name(ty, modifier),
            RoutineType::Polymorphic(oid) => Pattern::pseudo_type_name(oid)
                .unwrap_or_default()
                .to_owned(),
            RoutineType::Cursor => "refcursor".to_owned(),
            RoutineType::EventTrigger => "event_trigger".to_owned(),
            RoutineType::Trigger => "trigger".to_owned(),
        }
    }

    pub(crate) fn routine_type_oid(&self, ty: RoutineType) -> Oid {
        match ty {
            RoutineType::Plain(ty, modifier) => self.catalog().type_oid(ty, modifier),
            RoutineType::Polymorphic(oid) => Oid(oid),
            RoutineType::Cursor => Oid(1790),
            RoutineType::EventTrigger => Oid(3838),
            RoutineType::Trigger => Oid(2279),
        }
    }

    pub(crate) fn is_routine_visible(&self, routine: &Routine) -> bool {
        self.namespace
            .routines(None, &routine.name)
            .iter()
            .any(|it| it.oid == routine.oid)
    }

    /// Whether the search path has a user's routine of this name before `pg_catalog`.
    pub(super) fn is_library_hidden(&self, name: &str) -> bool {
        let visible = self.namespace.routines(None, name);
        (visible.iter()).any(|it| self.namespace.precedes_library(it.schema))
    }

    /// With its schema, unless the search path leads to it.
    pub(crate) fn bare_routine_name(&self, routine: &Routine) -> String {
        match self.is_routine_visible(routine) {
            true => quote(&routine.name).into(),
            false => self.qualified(routine.schema, &routine.name),
        }
    }

    /// As a `regprocedure`.
    pub fn routine_name(&self, routine: &Routine) -> String {
        let types = Vec::from_iter(routine.inputs().map(|it| self.routine_type_name(it.ty)));
        format!("{}({})", self.bare_routine_name(routine), types.join(","))
    }

    pub(crate) fn parameter_default(&self, parameter: &Parameter) -> Option<String> {
        let (value, ty) = parameter.default.as_ref()?;
        let no_columns = Table::new(Oid(0), Oid(0), "", Oid(0), base::TableId(0));
        // A polymorphic parameter's literal has no type until a call gives it one.
        Some(match (value, ty) {
            (Expr::Constant(Value::Null), None) => "NULL".to_owned(),
            (Expr::Constant(Value::Text(text)), None) => literal(text),
            _ => self.spell_stored(
                &no_columns,
                value,
                (ty.unwrap_or(Type::Text), parameter.ty.modifier()),
            ),
        })
    }

    fn parameter(&self, routine: &Routine, it: &Parameter) -> String {
        let mode = match it.mode {
            ParameterMode::In if routine.kind == RoutineKind::Procedure => "IN ",
            ParameterMode::In | ParameterMode::Table => "",
            ParameterMode::Out => "OUT ",
            ParameterMode::InOut => "INOUT ",
            ParameterMode::Variadic => "VARIADIC ",
        };
        let name = if it.name.is_empty() {
            String::new()
        } else {
            format!("{} ", quote(&it.name))
        };
        format!("{mode}{name}{}", self.routine_type_name(it.ty))
    }

    pub(crate) fn routine_arguments(&self, routine: &Routine, with_defaults: bool) -> String {
        let listed = routine
            .parameters
            .iter()
            .filter(|it| it.mode != ParameterMode::Table);
        list(listed.map(
            |it| match self.parameter_default(it).filter(|_| with_defaults) {
                Some(default) => format!("{} DEFAULT {default}", self.parameter(routine, it)),
                None => self.parameter(routine, it),
            },
        ))
    }

    pub(crate) fn routine_result(&self, routine: &Routine) -> Option<String> {
        let columns = routine
            .parameters
            .iter()
            .filter(|it| it.mode == ParameterMode::Table);
        match list(columns.map(|it| self.parameter(routine, it))) {
            _ if routine.kind == RoutineKind::Procedure => None,
            columns if !columns.is_empty() => Some(format!("TABLE({columns})")),
            _ if routine.returns_set => {
                Some(format!("SETOF {}", self.routine_type_name(routine.returns)))
            }
            _ => Some(self.routine_type_name(routine.returns)),
        }
    }

    pub(crate) fn routine_definition(&self, routine: &Routine) -> Option<String> {
        let (kind, traits) = (routine.kind.word(), &routine.traits);
        let (name, arguments) = (
            self.qualified(routine.schema, &routine.name),
            self.routine_arguments(routine, true),
        );
        let mut lines = vec![format!(
            "CREATE OR REPLACE {} {name}({arguments})",
            kind.to_uppercase()
        )];
        lines.extend(
            self.routine_result(routine)
                .map(|it| format!(" RETURNS {it}")),
        );
        lines.push(format!(" LANGUAGE {}", language(routine)));
        let word = |is_so: bool, word: &str| is_so.then(|| format!(" {word}"));
        let options = [
            word(traits.stability == Stability::Immutable, "IMMUTABLE"),
            word(traits.stability == Stability::Stable, "STABLE"),
            traits
                .parallel
                .as_ref()
                .map(|it| format!(" PARALLEL {}", it.to_uppercase())),
            word(traits.is_strict, "STRICT"),
            word(traits.is_security_definer, "SECURITY DEFINER"),
            word(traits.is_leakproof, "LEAKPROOF"),
            traits
                .cost
                .filter(|it| *it != 100.0)
                .map(|it| format!(" COST {it}")),
            traits
                .rows
                .filter(|it| *it != 1000.0)
                .map(|it| format!(" ROWS {it}")),
        ];
        lines.extend(
            Some(String::from_iter(options.into_iter().flatten())).filter(|it| !it.is_empty()),
        );
        for (name, value) in &traits.settings {
            let items = identifier::split(value, ',').filter(|_| name == "search_path");
            let value = items.map_or_else(
                || literal(value),
                |all| list(all.iter().map(|it| literal(it))),
            );
            lines.push(format!(" SET {} TO {value}", quote(name)));
        }
        lines.push(match &routine.body {
            Body::PlPgSql(text) | Body::Sql(text) => {
                let mut tag = format!("${kind}");
                while text.contains(&tag) {
                    tag.push('x');
                }
                format!("AS {tag}${text}{tag}$\n")
            }
            Body::Standard { .. } => self.standard_body(routine)? + "\n",
            Body::Aggregate(_) => return None,
        });
        Some(lines.join("\n"))
    }

    pub(crate) fn trigger_condition(
        &self,
        table: &Table,
        trigger: &Trigger,
        layout: Layout,
    ) -> Option<String> {
        Some(self.condition_on_rows(table, trigger.condition.as_ref()?, layout))
    }

    /// One that reads the old row and the new.
    pub(crate) fn condition_on_rows(
        &self,
        table: &Table,
        condition: &types::Expr,
        layout: Layout,
    ) -> String {
        let mut both = table.clone();
        both.columns = table
            .columns
            .iter()
            .flat_map(|it| [it.clone(), it.clone()])
            .collect();
        let mut printer = self.printer(&both, layout);
        printer.is_of_trigger = true;
        printer.whole(condition, Type::Boolean)
    }

    pub(crate) fn trigger_action(&self, trigger: &Trigger) -> String {
        let function = self
            .catalog()
            .routine(trigger.function)
            .map(|it| self.bare_routine_name(it));
        format!(
            "EXECUTE FUNCTION {}({})",
            function.unwrap_or_default(),
            list(trigger.arguments.iter().map(|it| literal(it)))
        )
    }

    pub(crate) fn trigger_definition(
        &self,
        table: &Table,
        trigger: &Trigger,
        layout: Layout,
    ) -> Option<String> {
        let events = trigger.events.iter().map(|event| {
            match list(
                trigger
                    .columns
                    .iter()
                    .map(|it| quote(&table.columns[*it].name)),
            ) {
                columns if *event == TriggerEvent::Update && !columns.is_empty() => {
                    format!("UPDATE OF {columns}")
                }
                _ => event.word().to_owned(),
            }
        });
        let relation = match layout {
            Layout::Exact => self.qualified(table.schema, &table.name),
            Layout::Pretty => self.class_name(self.class(table.oid)?),
        };
        let kind = if trigger.deferral.is_some() {
            "CONSTRAINT TRIGGER"
        } else {
            "TRIGGER"
        };
        let mut parts = vec![format!(
            "CREATE {kind} {} {} {} ON {relation}",
            quote(&trigger.name),
            trigger.timing.word(),
            Vec::from_iter(events).join(" OR ")
        )];
        parts.extend(trigger.deferral.map(|it| match it {
            Deferral::NotDeferrable => "NOT DEFERRABLE INITIALLY IMMEDIATE".to_owned(),
            Deferral::InitiallyImmediate => "DEFERRABLE INITIALLY IMMEDIATE".to_owned(),
            Deferral::InitiallyDeferred => "DEFERRABLE INITIALLY DEFERRED".to_owned(),
        }));
        parts.extend((trigger.transition_tables != [None, None]).then(|| "REFERENCING".to_owned()));
        for (which, name) in ["OLD", "NEW"].iter().zip(&trigger.transition_tables) {
            parts.extend(
                name.as_ref()
                    .map(|it| format!("{which} TABLE AS {}", quote(it))),
            );
        }
        parts.push(format!("FOR EACH {}", trigger.level.word()));
        parts.extend(
            self.trigger_condition(table, trigger, layout)
                .map(|it| format!("WHEN ({it})")),
        );
        parts.push(self.trigger_action(trigger));
        Some(parts.join(" "))
    }
}
