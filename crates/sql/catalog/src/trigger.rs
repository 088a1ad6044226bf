//! A trigger, which is part of its table.

use serde::{Deserialize, Serialize};
use types::Expr;

use crate::{Deferral, Oid, Table};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trigger {
    pub oid: Oid,
    pub name: String,
    pub function: Oid,
    pub arguments: Vec<String>,
    pub timing: TriggerTiming,
    pub level: TriggerLevel,
    pub events: Vec<TriggerEvent>,
    /// The positions that `UPDATE OF` names. With none, any update fires it.
    pub columns: Vec<usize>,
    /// `WHEN`. It reads position `p` of the old row as column `2p`, and of the new row as `2p + 1`.
    /// The two whole rows are its parameters.
    pub condition: Option<Expr>,
    /// What its function calls the transition tables: the old one, and the new.
    pub transition_tables: [Option<String>; 2],
    /// Present if it is a constraint trigger.
    pub deferral: Option<Deferral>,
    pub firing: Firing,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TriggerTiming {
    Before,
    After,
    InsteadOf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TriggerLevel {
    Row,
    Statement,
}

/// In the order in which PostgreSQL prints them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TriggerEvent {
    Insert,
    Delete,
    Update,
    Truncate,
}

/// A session's `session_replication_role`. A replica applies changes whose triggers and foreign keys
/// have already had their effects elsewhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReplicationRole {
    #[default]
    Origin,
    Replica,
}

/// For which [`ReplicationRole`] a trigger fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Firing {
    Origin,
    Disabled,
    Replica,
    Always,
}

impl Firing {
    pub fn is_on(self, role: ReplicationRole) -> bool {
        match self {
            Self::Origin => role == ReplicationRole::Origin,
            Self::Replica => role == ReplicationRole::Replica,
            Self::Always => true,
            Self::Disabled => false,
        }
    }

    /// As PostgreSQL's catalogs show it.
    pub fn letter(self) -> char {
        match self {
            Self::Origin => 'O',
            Self::Disabled => 'D',
            Self::Replica => 'R',
            Self::Always => 'A',
        }
    }
}

impl TriggerTiming {
    pub fn word(self) -> &'static str {
        match self {
            Self::Before => "BEFORE",
            Self::After => "AFTER",
            Self::InsteadOf => "INSTEAD OF",
        }
    }
}

impl TriggerLevel {
    pub fn word(self) -> &'static str {
        match self {
            Self::Row => "ROW",
            Self::Statement => "STATEMENT",
        }
    }
}

impl TriggerEvent {
    pub const ALL: [Self; 4] = [Self::Insert, Self::Delete, Self::Update, Self::Truncate];

    pub fn word(self) -> &'static str {
        match self {
            Self::Insert => "INSERT",
            Self::Delete => "DELETE",
            Self::Update => "UPDATE",
            Self::Truncate => "TRUNCATE",
        }
    }

    /// Its bit in PostgreSQL's `tgtype`.
    pub fn bit(self) -> i16 {
        4 << self as i16
    }
}

impl Trigger {
    /// The positions of the columns that it names.
    pub fn columns_used(&self) -> Vec<usize> {
        let mut columns = self.columns.clone();
        if let Some(condition) = &self.condition {
            condition.each_column(&mut |it| columns.push(it / 2));
        }
        columns
    }
}

impl Table {
    /// Those that `event` fires, in order. An update goes by the columns that it has `assigned`.
    pub fn triggers_on(
        &self,
        event: TriggerEvent,
        assigned: &[usize],
        role: ReplicationRole,
    ) -> impl Iterator<Item = &Trigger> {
        let changes =
            |column: &usize| assigned.contains(column) || self.is_regenerated(*column, assigned);
        self.triggers.iter().filter(move |it| {
            let is_aimed = event == TriggerEvent::Update && !it.columns.is_empty();
            it.firing.is_on(role)
                && it.events.contains(&event)
                && (!is_aimed || it.columns.iter().any(changes))
        })
    }

    /// Whether an update of the `assigned` columns works out the generated `column` again. As in
    /// PostgreSQL, it always does if the table has any trigger that could change the row.
    pub fn is_regenerated(&self, column: usize, assigned: &[usize]) -> bool {
        let mut is_updated = false;
        if let crate::Source::Generated(value) = &self.columns[column].source {
            value.each_column(&mut |it| is_updated |= assigned.contains(&it));
            is_updated |= self.triggers.iter().any(|it| {
                (it.timing, it.level) == (TriggerTiming::Before, TriggerLevel::Row)
                    && it.events.contains(&TriggerEvent::Update)
            });
        }
        is_updated
    }

    /// Whether a write to this table sees to a foreign key of which it is the child or the parent.
    pub fn enforces(&self, foreign_key: Oid, role: ReplicationRole) -> bool {
        role == ReplicationRole::Origin && !self.disabled_foreign_keys.contains(&foreign_key)
    }

    pub fn trigger(&self, oid: Oid) -> Option<&Trigger> {
        self.triggers.iter().find(|it| it.oid == oid)
    }
}
