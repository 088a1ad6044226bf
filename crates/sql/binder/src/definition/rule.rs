//! CREATE, ALTER, COMMENT ON and DROP RULE, and enabling rules.

use base::ClusterVersion;
use catalog::{Firing, RewriteRule, Source, Table, TriggerEvent};
use parser::ast::Expression;
use parser::ast::definition::{RuleAction, RuleCommand};
use types::{Expr, SqlError, SqlState};

use super::editor::Editor;
use super::refuse;
use super::trigger::{NEW, OLD};
use crate::Bound;
use crate::query::contains;

impl Editor<'_> {
    pub fn run_on_rule(
        &mut self,
        RuleCommand {
            table,
            name,
            action,
        }: &RuleCommand,
    ) -> Bound<()> {
        let is_excused = *action == RuleAction::Drop { if_exists: true };
        let found = self.table_or_facade_named(table);
        let Some(table) = self.excuse(is_excused, found)? else {
            return Ok(());
        };
        self.require_ownership(table.oid)?;
        let (mut rules, place) = (table.rewrite_rules.clone(), place_of(&table, name));
        match action {
            RuleAction::Create {
                event,
                condition,
                or_replace,
            } => {
                self.names.require_version(ClusterVersion::V8, "a rule")?;
                let old = match place {
                    Ok(place) if *or_replace => Some(rules.remove(place)),
                    _ => check_name(&table, name).map(|()| None)?,
                };
                rules.push(RewriteRule {
                    oid: old.as_ref().map_or_else(|| self.new_oid(), |it| it.oid),
                    name: name.clone(),
                    event: *event,
                    condition: condition
                        .as_ref()
                        .map(|it| self.rule_condition(it, &table, *event))
                        .transpose()?,
                    firing: old.as_ref().map_or(Firing::Origin, |it| it.firing),
                    comment: old.and_then(|it| it.comment),
                });
            }
            RuleAction::Rename(new) => {
                rules[place?].name = check_name(&table, new).map(|()| new.clone())?
            }
            RuleAction::Comment(text) => rules[place?].comment.clone_from(text),
            RuleAction::Drop { .. } => {
                drop(self.excuse(is_excused, place)?.map(|it| rules.remove(it)))
            }
        }
        self.change_table_or_facade(table.oid, |it| it.rewrite_rules = rules);
        Ok(())
    }

    pub fn set_rule_firing(&mut self, table: &Table, name: &str, firing: Firing) -> Bound<()> {
        let place = place_of(table, name)?;
        self.change_table(table.oid, |_, it| it.rewrite_rules[place].firing = firing);
        Ok(())
    }

    fn rule_condition(
        &self,
        written: &Expression,
        table: &Table,
        event: TriggerEvent,
    ) -> Bound<Expr> {
        let condition = self.condition_on_rows(written, table, ("WHERE", "rule conditions"))?;
        let reads = |row| {
            contains(
                &condition,
                &|it| matches!(it, Expr::Column(at) if at % 2 == row),
            )
        };
        let is_unknown = |part: &Expr| match part {
            Expr::Column(at) => {
                at % 2 == NEW && matches!(table.columns[at / 2].source, Source::Generated(_))
            }
            _ => matches!(part, Expr::Parameter(_)),
        };
        match event {
            _ if table.is_facade() => Err(SqlError::unsupported("a conditional rule on a view")),
            _ if contains(&condition, &is_unknown) => Err(SqlError::unsupported(
                "a whole row or a new generated column in a rule",
            )),
            TriggerEvent::Insert if reads(OLD) => {
                refuse(SqlState::UNDEFINED_TABLE, "ON INSERT rule cannot use OLD")
            }
            TriggerEvent::Delete if reads(NEW) => {
                refuse(SqlState::UNDEFINED_TABLE, "ON DELETE rule cannot use NEW")
            }
            _ => Ok(condition),
        }
    }
}

fn place_of(table: &Table, name: &str) -> Bound<usize> {
    table
        .rewrite_rules
        .iter()
        .position(|it| it.name == name)
        .ok_or_else(|| {
            let message = format!(
                "rule \"{name}\" for relation \"{}\" does not exist",
                table.name
            );
            SqlError::new(SqlState::UNDEFINED_OBJECT, message)
        })
}

fn check_name(table: &Table, name: &str) -> Bound<()> {
    if name == "_RETURN" {
        return refuse(
            SqlState::INVALID_OBJECT_DEFINITION,
            "only a view's query may be named \"_RETURN\"",
        );
    }
    if place_of(table, name).is_ok() {
        let message = format!(
            "rule \"{name}\" for relation \"{}\" already exists",
            table.name
        );
        return refuse(SqlState::DUPLICATE_OBJECT, message);
    }
    Ok(())
}
