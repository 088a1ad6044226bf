//! A rule that says `DO INSTEAD NOTHING`, which is the only kind that there is here.

use serde::{Deserialize, Serialize};
use types::Expr;

use crate::{Firing, Oid, Table, TriggerEvent};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RewriteRule {
    pub oid: Oid,
    pub name: String,
    pub event: TriggerEvent,
    /// `WHERE`, which reads columns as a [trigger's](crate::Trigger::condition) does.
    pub condition: Option<Expr>,
    pub firing: Firing,
    pub comment: Option<String>,
}

impl RewriteRule {
    /// The positions of the columns that it names.
    pub fn columns_used(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        if let Some(condition) = &self.condition {
            condition.each_column(&mut |it| columns.push(it / 2));
        }
        columns
    }
}

impl Table {
    /// The `WHEN` of each of its triggers, and the `WHERE` of each of its rules.
    pub fn conditions(&self) -> impl Iterator<Item = &Expr> {
        let of_triggers = self.triggers.iter().flat_map(|it| &it.condition);
        of_triggers.chain(self.rewrite_rules.iter().flat_map(|it| &it.condition))
    }

    /// Those that are in force for `event`.
    pub fn rules_on(
        &self,
        event: TriggerEvent,
        role: crate::ReplicationRole,
    ) -> impl Iterator<Item = &RewriteRule> {
        self.rewrite_rules
            .iter()
            .filter(move |it| it.event == event && it.firing.is_on(role))
    }
}
