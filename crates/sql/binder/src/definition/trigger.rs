//! CREATE, ALTER, COMMENT ON and DROP TRIGGER, and enabling triggers.

use std::rc::Rc;

use base::ClusterVersion;
use catalog::{
    Catalog, Firing, Oid, Privileges, RoutineType, Source, Table, Trigger, TriggerEvent,
    TriggerLevel, TriggerTiming,
};
use parser::ast::Expression;
use parser::ast::definition::{
    CreateTrigger, RoutineName, TriggerAction, TriggerCommand, Triggers,
};
use parser::ast::plpgsql::Precedence;
use types::{Expr, Operation, SqlError, SqlState, Type};

use super::editor::Editor;
use super::partition::Reach;
use super::refuse;
use crate::inputs::Inputs;
use crate::relation::target_column;
use crate::scope::{Clause, Scope};
use crate::{Bound, Environment, VariableName};

pub const OLD: usize = 0;
pub const NEW: usize = 1;

impl Editor<'_> {
    pub fn run_on_trigger(
        &mut self,
        TriggerCommand {
            table,
            name,
            action,
        }: &TriggerCommand,
    ) -> Bound<()> {
        let table = self.table_or_facade_named(table);
        if let TriggerAction::Create(create) = action {
            return self.create_trigger(&*table?, name, create);
        }
        let found = table.and_then(|table| Ok((place_of(&table, name)?, table)));
        let Some((place, table)) =
            self.excuse(*action == TriggerAction::Drop { if_exists: true }, found)?
        else {
            return Ok(());
        };
        self.require_ownership(table.oid)?;
        let oid = table.triggers[place].oid;
        match action {
            TriggerAction::Rename(to) => self.rename_trigger(&table, place, to)?,
            TriggerAction::Comment(text) => {
                self.change_triggers(table.oid, |all| all[place].comment.clone_from(text));
            }
            _ if let Some(parent) = self.parent_behind(&table, oid) => {
                let original = format!("trigger {name} on table {}", parent.name);
                let message = format!(
                    "cannot drop trigger {name} on table {} because {original} requires it",
                    table.name
                );
                return Err(
                    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                        .with_hint(format!("You can drop {original} instead.")),
                );
            }
            _ => self.change_with_copies(&table, oid, |all, place| drop(all.remove(place))),
        }
        Ok(())
    }

    fn rename_trigger(&mut self, table: &Table, place: usize, to: &str) -> Bound<()> {
        let Trigger { oid, name, .. } = &table.triggers[place];
        if let Some(parent) = self.parent_behind(table, *oid) {
            let message = format!(
                "cannot rename trigger \"{name}\" on table \"{}\"",
                table.name
            );
            let hint = format!(
                "Rename the trigger on the partitioned table \"{}\" instead.",
                parent.name
            );
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(hint));
        }
        if name == to {
            return Ok(());
        }
        check_name(table, to)?;
        (self.catalog().copies_of(table, *oid).iter()).try_for_each(|it| check_name(it.0, to))?;
        self.change_with_copies(table, *oid, |all, place| all[place].name = to.to_owned());
        Ok(())
    }

    /// The parent whose trigger a partition's is a copy of. A stored catalog may have a copy that has
    /// outlived its original. That has no such parent, and so can be dropped.
    fn parent_behind(&self, table: &Table, trigger: Oid) -> Option<Rc<Table>> {
        let partition = table.partition.as_ref()?;
        let original = partition.original_of(trigger)?;
        Some(self.table(partition.parent)).filter(|it| it.trigger(original).is_some())
    }

    /// Changes a trigger and each copy of it. `change` is given a table's triggers, and its place among them.
    pub fn change_with_copies(
        &mut self,
        table: &Table,
        trigger: Oid,
        change: impl Fn(&mut Vec<Trigger>, usize),
    ) {
        let copies = self.catalog().copies_of(table, trigger).into_iter();
        for (table, oid) in Vec::from_iter(
            copies
                .map(|it| (it.0.oid, it.1))
                .chain([(table.oid, trigger)]),
        ) {
            self.change_triggers(table, |all| {
                if let Some(place) = all.iter().position(|it| it.oid == oid) {
                    change(all, place);
                }
            });
        }
    }

    fn change_triggers(&mut self, table: Oid, change: impl FnOnce(&mut Vec<Trigger>)) {
        self.change_table_or_facade(table, |table| {
            change(&mut table.triggers);
            table.triggers.sort_by(|a, b| a.name.cmp(&b.name));
        });
    }

    pub fn set_firing(
        &mut self,
        table: &Table,
        triggers: &Triggers,
        firing: Firing,
        reach: Reach,
    ) -> Bound<()> {
        if matches!(triggers, Triggers::All) {
            self.set_foreign_key_firing(table, firing, reach)?;
        }
        let places = match triggers {
            Triggers::Named(name) => place_of(table, name).map(|it| it..it + 1)?,
            Triggers::User | Triggers::All => 0..table.triggers.len(),
        };
        for place in places {
            match reach {
                Reach::Only => self.change_triggers(table.oid, |all| all[place].firing = firing),
                Reach::Partitions => {
                    self.change_with_copies(table, table.triggers[place].oid, |all, place| {
                        all[place].firing = firing
                    })
                }
            }
        }
        Ok(())
    }

    /// In PostgreSQL, system triggers on the child and on the parent keep a foreign key.
    fn set_foreign_key_firing(&mut self, table: &Table, firing: Firing, reach: Reach) -> Bound<()> {
        let catalog = self.catalog().clone();
        let partitions = match reach {
            Reach::Only => Vec::new(),
            Reach::Partitions => catalog.descendants(table.oid),
        };
        for table in partitions.into_iter().map(Rc::as_ref).chain([table]) {
            let own = table.foreign_keys().map(|(constraint, _)| constraint.oid);
            let referring = catalog
                .referrers_of_rows(table)
                .map(|(_, constraint, _)| constraint.oid);
            let keys = own.chain(referring).filter(|_| firing == Firing::Disabled);
            let disabled = Vec::from_iter(keys);
            if disabled == table.disabled_foreign_keys {
                continue;
            }
            if !self.rights().is_superuser() {
                let message = format!(
                    "permission denied: the foreign keys of \"{}\" are kept by system triggers",
                    table.name
                );
                return refuse(SqlState::INSUFFICIENT_PRIVILEGE, message);
            }
            (self.names).require_version(ClusterVersion::V8, "disabling a table's foreign keys")?;
            self.change_table_or_facade(table.oid, |it| it.disabled_foreign_keys = disabled);
        }
        Ok(())
    }

    fn create_trigger(&mut self, table: &Table, name: &str, create: &CreateTrigger) -> Bound<()> {
        self.require(Privileges::TRIGGER, table.oid)?;
        check_timing(&self.names, table, create)?;
        let function = self.find_routine(&RoutineName {
            kind: Some(catalog::RoutineKind::Function),
            name: create.function.clone(),
            parameters: Some(Vec::new()),
        })?;
        self.require(Privileges::EXECUTE, function.oid)?;
        if function.returns != RoutineType::Trigger {
            return invalid(format!(
                "function {} must return type trigger",
                create.function
            ));
        }
        if create.level == TriggerLevel::Row && create.events.contains(&TriggerEvent::Truncate) {
            return refuse(
                SqlState::FEATURE_NOT_SUPPORTED,
                "TRUNCATE FOR EACH ROW triggers are not supported",
            );
        }
        check_transition_tables(create)?;
        let old = table
            .triggers
            .iter()
            .find(|it| it.name == name && create.or_replace && self.is_replaceable(table, it));
        if old.is_none() {
            check_name(table, name)?;
        }
        let trigger = Trigger {
            oid: old.map_or_else(|| self.new_oid(), |it| it.oid),
            name: name.to_owned(),
            function: function.oid,
            arguments: create.arguments.clone(),
            timing: create.timing,
            level: create.level,
            events: create.events.clone(),
            columns: create
                .columns
                .iter()
                .map(|it| target_column(table, it))
                .collect::<Bound<_>>()?,
            condition: create
                .condition
                .as_ref()
                .map(|it| self.condition_on_rows(it, table, ("WHEN", "trigger WHEN conditions")))
                .transpose()?,
            transition_tables: create.transition_tables.clone(),
            deferral: create.deferral,
            firing: Firing::Origin,
            comment: old.and_then(|it| it.comment.clone()),
        };
        check_condition(&trigger, table)?;
        self.put_trigger(table, trigger, create)
    }

    fn put_trigger(
        &mut self,
        table: &Table,
        trigger: Trigger,
        create: &CreateTrigger,
    ) -> Bound<()> {
        let (oid, name) = (trigger.oid, &*trigger.name.clone());
        // If it replaces a row trigger, nothing would take the place of that one's copies.
        if trigger.level == TriggerLevel::Statement {
            self.change_with_copies(table, oid, |all, place| drop(all.remove(place)));
        }
        // It may replace a copy that has outlived its original.
        self.change_table_or_facade(table.oid, |it| {
            (it.partition.iter_mut()).for_each(|it| it.inherited.retain(|it| it.0 != oid));
        });
        self.change_triggers(table.oid, |all| {
            all.retain(|it| it.name != name);
            all.push(trigger);
        });
        if table.is_facade() {
            return Ok(());
        }
        self.make_way_in_partitions(table.oid, name, create)?;
        self.hand_down(table.oid, oid)
    }

    fn is_replaceable(&self, table: &Table, trigger: &Trigger) -> bool {
        trigger.deferral.is_none() && self.parent_behind(table, trigger.oid).is_none()
    }

    /// A row trigger is created on each partition too, which takes the same privilege there, and
    /// may replace one of that partition's own.
    fn make_way_in_partitions(
        &mut self,
        oid: Oid,
        name: &str,
        create: &CreateTrigger,
    ) -> Bound<()> {
        let (catalog, table) = (self.names.catalog.clone(), self.table(oid));
        for partition in catalog.descendants(oid) {
            check_no_transition_tables(&table)?;
            if create.level == TriggerLevel::Statement {
                break;
            }
            self.require(Privileges::TRIGGER, partition.oid)?;
            let is_replaced = |it: &&Trigger| {
                create.or_replace && it.name == name && self.is_replaceable(partition, it)
            };
            if let Some(own) = partition.triggers.iter().find(is_replaced) {
                self.change_with_copies(partition, own.oid, |all, place| drop(all.remove(place)));
            }
        }
        Ok(())
    }

    /// As [`Trigger::condition`] has it.
    pub fn condition_on_rows(
        &self,
        condition: &Expression,
        table: &Table,
        (keyword, place): (&'static str, &'static str),
    ) -> Bound<Expr> {
        let names = [("old", OLD), ("new", NEW)].map(|(name, slot)| VariableName {
            label: None,
            name: name.to_owned(),
            slot,
        });
        let mut inputs = Inputs::of_routine(Environment {
            names: names.into(),
            types: vec![Type::Composite(table.oid.of_row_type().0).into(); 2],
            precedence: Precedence::Variable,
            ..Environment::default()
        });
        let mut scope = Scope::new(&self.names, &mut inputs);
        let bound = scope
            .enter(Clause::Stored(place))
            .condition(keyword, condition)?;
        let positions = Vec::from_iter(table.visible_columns().map(|it| it.0));
        Ok(by_position(&bound, &inputs.variables, &positions))
    }
}

/// Has `expr` read each field by its column's position, which outlasts the dropping of others.
fn by_position(expr: &Expr, rows: &[usize], positions: &[usize]) -> Expr {
    match (expr, expr.operands()) {
        (Expr::Apply(Operation::Field(field), _), [Expr::Parameter(row)]) => {
            Expr::Column(2 * positions[*field] + rows[*row])
        }
        (Expr::Apply(operation, _), all) => Expr::Apply(
            *operation,
            all.iter()
                .map(|it| by_position(it, rows, positions))
                .collect(),
        ),
        (Expr::Parameter(row), _) => Expr::Parameter(rows[*row]),
        _ => expr.clone(),
    }
}

fn check_condition(trigger: &Trigger, table: &Table) -> Bound<()> {
    let has = |test: &dyn Fn(&Expr) -> bool| {
        trigger
            .condition
            .iter()
            .any(|it| crate::query::contains(it, &test))
    };
    let reads =
        |row| has(&|part| matches!(part, Expr::Column(it) | Expr::Parameter(it) if it % 2 == row));
    let is_generated = |part: &Expr| matches!(part, Expr::Column(it) if it % 2 == NEW && matches!(table.columns[it / 2].source, Source::Generated(_)));
    if trigger.level == TriggerLevel::Statement && (reads(OLD) || reads(NEW)) {
        invalid("statement trigger's WHEN condition cannot reference column values")
    } else if trigger.events.contains(&TriggerEvent::Insert) && reads(OLD) {
        invalid("INSERT trigger's WHEN condition cannot reference OLD values")
    } else if trigger.events.contains(&TriggerEvent::Delete) && reads(NEW) {
        invalid("DELETE trigger's WHEN condition cannot reference NEW values")
    } else if trigger.timing == TriggerTiming::Before && has(&is_generated) {
        invalid("BEFORE trigger's WHEN condition cannot reference NEW generated columns")
    } else {
        Ok(())
    }
}

/// Only a view has INSTEAD OF triggers, and they are its only ones for rows.
fn check_timing(names: &catalog::Namespace, table: &Table, create: &CreateTrigger) -> Bound<()> {
    let (is_instead, is_for_rows) = (
        create.timing == TriggerTiming::InsteadOf,
        create.level == TriggerLevel::Row,
    );
    let wrong = |kind, what| {
        refuse(
            SqlState::WRONG_OBJECT_TYPE,
            format!("\"{}\" is a {kind}, and cannot have {what}", table.name),
        )
    };
    match table.is_facade() {
        false if is_instead => wrong("table", "INSTEAD OF triggers"),
        true if is_for_rows && !is_instead => wrong("view", "row-level BEFORE or AFTER triggers"),
        true if create.events.contains(&TriggerEvent::Truncate) => {
            wrong("view", "TRUNCATE triggers")
        }
        true if create.transition_tables != [None, None] => {
            wrong("view", "triggers with transition tables")
        }
        true if is_instead
            && (!is_for_rows || create.condition.is_some() || !create.columns.is_empty()) =>
        {
            let message =
                "INSTEAD OF triggers must be FOR EACH ROW, with no WHEN condition or column list";
            refuse(SqlState::FEATURE_NOT_SUPPORTED, message)
        }
        true => names.require_version(ClusterVersion::V8, "a trigger on a view"),
        false => Ok(()),
    }
}

fn check_transition_tables(create: &CreateTrigger) -> Bound<()> {
    let unsupported = |message| refuse(SqlState::FEATURE_NOT_SUPPORTED, message);
    match (&create.transition_tables, &create.events[..]) {
        ([None, None], _) => Ok(()),
        _ if create.timing == TriggerTiming::Before => {
            invalid("transition table name can only be specified for an AFTER trigger")
        }
        (_, [_, _, ..]) => unsupported(
            "transition tables cannot be specified for triggers with more than one event",
        ),
        (_, [TriggerEvent::Truncate]) => {
            unsupported("TRUNCATE triggers with transition tables are not supported")
        }
        _ if !create.columns.is_empty() => {
            unsupported("transition tables cannot be specified for triggers with column lists")
        }
        ([Some(_), _], [TriggerEvent::Insert]) => {
            invalid("OLD TABLE can only be specified for a DELETE or UPDATE trigger")
        }
        ([_, Some(_)], [TriggerEvent::Delete]) => {
            invalid("NEW TABLE can only be specified for an INSERT or UPDATE trigger")
        }
        ([old, new], _) if old == new => {
            invalid("OLD TABLE name and NEW TABLE name cannot be the same")
        }
        _ => Ok(()),
    }
}

/// For a table that has a partition, or is about to.
pub fn check_no_transition_tables(parent: &Table) -> Bound<()> {
    match (parent.triggers.iter()).all(|it| it.transition_tables == [None, None]) {
        true => Ok(()),
        false => Err(SqlError::unsupported(
            "a transition table of a partitioned table",
        )),
    }
}

/// Refuses to give a column another type while a trigger names it.
pub fn check_retypable(table: &Table, column: usize) -> Bound<()> {
    match table
        .triggers
        .iter()
        .any(|it| it.columns_used().contains(&column))
    {
        true => refuse(
            SqlState::FEATURE_NOT_SUPPORTED,
            "cannot alter type of a column used in a trigger definition",
        ),
        false => Ok(()),
    }
}

/// The whole objects that a trigger cannot do without, apart from its table.
pub fn objects_used(catalog: &Catalog, table: &Table, trigger: &Trigger) -> Vec<Oid> {
    let mentioned = trigger.condition.iter().flat_map(|it| catalog.mentions(it));
    mentioned
        .filter(|it| *it != table.oid)
        .chain([trigger.function])
        .collect()
}

fn place_of(table: &Table, name: &str) -> Bound<usize> {
    table
        .triggers
        .iter()
        .position(|it| it.name == name)
        .ok_or_else(|| {
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!(
                    "trigger \"{name}\" for table \"{}\" does not exist",
                    table.name
                ),
            )
        })
}

pub fn check_name(table: &Table, name: &str) -> Bound<()> {
    match place_of(table, name) {
        Ok(_) => refuse(
            SqlState::DUPLICATE_OBJECT,
            format!(
                "trigger \"{name}\" for relation \"{}\" already exists",
                table.name
            ),
        ),
        Err(_) => Ok(()),
    }
}

fn invalid(message: impl Into<String>) -> Bound<()> {
    refuse(SqlState::INVALID_OBJECT_DEFINITION, message)
}
