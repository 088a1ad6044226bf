//! ALTER TABLE, for a table that may have partitions or be one.
//!
//! Each action goes all the way down the tree before the next begins, so a partition passes through
//! the very states that its parent does. Whether an action has changed the parent has no say in that.

use catalog::{Constraint, Deferral, Oid, Table};
use parser::ast::definition::{
    self as ast, Action, ColumnAction, ColumnDefinition, ConstraintKind,
};
use types::{SqlError, SqlState};

use crate::Bound;
use crate::definition::editor::Editor;
use crate::definition::expression::columns_read;
use crate::definition::refuse;

/// Whether a statement has said `ONLY`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Only,
    Partitions,
}

impl Reach {
    pub fn new(is_only: bool) -> Self {
        if is_only {
            Self::Only
        } else {
            Self::Partitions
        }
    }
}

impl Editor<'_> {
    /// For any action on a table's parts but ADD COLUMN.
    pub fn alter_with_partitions(&mut self, oid: Oid, action: &Action, reach: Reach) -> Bound<()> {
        let table = self.table(oid);
        match action {
            Action::Column(name, change) => {
                self.check_column_is_own(&table, name, change)?;
                self.alter_table(oid, action)?;
                let reached = self.reached_by_column(&table, name, change, reach)?;
                reached
                    .into_iter()
                    .try_for_each(|it| self.alter_table(it, action))
            }
            // The partitions' columns and constraints depend on their parent's, and so go with them.
            Action::DropColumn { name, .. } => {
                if table.position_of(name).is_some() {
                    refuse_if_inherited(table.partition.is_some(), "drop", "column", name)?;
                    self.all_partitions(oid, reach)?;
                }
                self.alter_table(oid, action)
            }
            Action::DropConstraint { name, .. } => {
                if let Some(it) = table.constraint_named(name) {
                    refuse_if_inherited(table.inherits(it.oid), "drop", "constraint", name)?;
                    self.check_copies_may_change(oid, it, reach)?;
                }
                self.alter_table(oid, action)
            }
            Action::AddConstraint(it) => self.add_constraint_with_partitions(&table, it, reach),
            Action::RenameConstraint(from, to) => {
                self.rename_constraint_with_copies(&table, from, to, reach)
            }
            Action::ValidateConstraint(name) => {
                self.alter_table(oid, action)?;
                if let Some(it) = table.constraint_named(name).filter(|it| !it.is_validated) {
                    self.check_copies_may_change(oid, it, reach)?;
                }
                self.alter_copies(&table, name, Action::ValidateConstraint)
            }
            Action::DeferConstraint(name, deferral) => {
                self.defer_constraint_with_copies(&table, name, *deferral)
            }
            Action::SetFiring(triggers, firing) => {
                self.set_firing(&table, triggers, *firing, reach)
            }
            // These concern the one table. They are listed, so that a new action must say which it is.
            Action::SetPersistence(_)
            | Action::SetReplicaIdentity(_)
            | Action::SetRuleFiring(..)
            | Action::SetOptions(_)
            | Action::ResetOptions(_)
            | Action::Rename(_)
            | Action::SetSchema(_)
            | Action::SetOwner(_)
            | Action::AddColumn { .. }
            | Action::Attach(..)
            | Action::Detach(_)
            | Action::Sequence(_)
            | Action::AddLabel { .. }
            | Action::RenameLabel(..) => self.alter_table(oid, action),
        }
    }

    pub fn add_column_with_partitions(
        &mut self,
        oid: Oid,
        definition: &ColumnDefinition,
        reach: Reach,
    ) -> Bound<()> {
        if self.table(oid).partition.is_some() {
            return refuse(
                SqlState::WRONG_OBJECT_TYPE,
                "cannot add column to a partition",
            );
        }
        self.add_column(oid, definition)?;
        let table = self.table(oid);
        (self.all_partitions(oid, reach)?.into_iter())
            .try_for_each(|it| self.inherit_last_column(&table, it))
    }

    /// A table's descendants, for an action that none of them can be spared. It takes owning them.
    fn all_partitions(&self, oid: Oid, reach: Reach) -> Bound<Vec<Oid>> {
        let all = self.catalog().descendants(oid);
        if reach == Reach::Only && !all.is_empty() {
            return Err(needs_partitions(SqlState::INVALID_TABLE_DEFINITION));
        }
        (all.iter()
            .map(|it| self.require_ownership(it.oid).map(|()| it.oid)))
        .collect()
    }

    /// The descendants to which an action on a column is applied too.
    fn reached_by_column(
        &self,
        table: &Table,
        name: &str,
        change: &ColumnAction,
        reach: Reach,
    ) -> Bound<Vec<Oid>> {
        use ColumnAction::*;
        let is_nullable = |it: &Table| {
            it.position_of(name)
                .is_some_and(|at| !it.columns[at].is_not_null)
        };
        let below = self.catalog().descendants(table.oid);
        match change {
            SetOptions(_)
            | ResetOptions(_)
            | AddIdentity(..)
            | SetIdentity(..)
            | DropIdentity { .. } => Ok(Vec::new()),
            SetDefault(_) if reach == Reach::Only => Ok(Vec::new()),
            SetNotNull if !below.iter().any(|it| is_nullable(it)) => Ok(Vec::new()),
            DropExpression { .. } if reach == Reach::Only && !below.is_empty() => {
                Err(needs_partitions(SqlState::FEATURE_NOT_SUPPORTED))
            }
            Rename(_)
            | SetType { .. }
            | SetDefault(_)
            | SetNotNull
            | DropNotNull
            | DropExpression { .. } => self.all_partitions(table.oid, reach),
        }
    }

    /// Refuses to make a column unlike its parent's, or to convert one by which rows are placed.
    fn check_column_is_own(&self, table: &Table, name: &str, change: &ColumnAction) -> Bound<()> {
        if let ColumnAction::SetType { .. } = change {
            let below = self
                .catalog()
                .descendants(table.oid)
                .into_iter()
                .map(|it| &**it);
            if let Some(it) = [table]
                .into_iter()
                .chain(below)
                .find(|it| is_in_partition_key(it, name))
            {
                return Err(super::in_partition_key(name, it));
            }
        }
        let parent = table.partition.as_ref().map(|it| self.table(it.parent));
        let Some(above) = parent
            .as_ref()
            .and_then(|it| Some(&it.columns[it.position_of(name)?]))
        else {
            return Ok(());
        };
        match change {
            ColumnAction::Rename(_) => refuse_if_inherited(true, "rename", "column", name),
            ColumnAction::SetType { .. } => refuse_if_inherited(true, "alter", "column", name),
            ColumnAction::DropExpression { .. } => {
                refuse_if_inherited(true, "drop generation expression from", "column", name)
            }
            ColumnAction::DropNotNull if above.is_not_null => {
                let message = format!("column \"{name}\" is marked NOT NULL in parent table");
                refuse(SqlState::INVALID_TABLE_DEFINITION, message)
            }
            _ => Ok(()),
        }
    }

    fn add_constraint_with_partitions(
        &mut self,
        table: &Table,
        constraint: &ast::Constraint,
        reach: Reach,
    ) -> Bound<()> {
        if table.partitioning.is_some() {
            self.check_partitions_can_take(table, constraint, reach)?;
        }
        self.add_constraint(table.oid, constraint)?;
        let table = self.table(table.oid);
        let added = table.constraints.last().expect("it has just been added");
        match reach {
            Reach::Only => Ok(()),
            Reach::Partitions => self.hand_down(table.oid, added.index().unwrap_or(added.oid)),
        }
    }

    /// Only a key may be left off them. It is then not valid until each has had its own attached.
    fn check_partitions_can_take(
        &self,
        table: &Table,
        constraint: &ast::Constraint,
        reach: Reach,
    ) -> Bound<()> {
        let name = &table.name;
        match &constraint.kind {
            ConstraintKind::Check(_) => self.all_partitions(table.oid, reach).map(drop),
            ConstraintKind::ForeignKey(_) if reach == Reach::Only => {
                let message =
                    format!("cannot use ONLY for foreign key on partitioned table \"{name}\"");
                refuse(SqlState::WRONG_OBJECT_TYPE, message)
            }
            ConstraintKind::PrimaryKey(key) | ConstraintKind::Unique(key)
                if key.index.is_some() =>
            {
                Err(SqlError::unsupported("USING INDEX on a partitioned table"))
            }
            ConstraintKind::PrimaryKey(key) => key.columns.iter().try_for_each(|it| {
                (self.reached_by_column(table, it, &ColumnAction::SetNotNull, reach)).map(drop)
            }),
            ConstraintKind::ForeignKey(_) | ConstraintKind::Unique(_) => Ok(()),
        }
    }

    fn rename_constraint_with_copies(
        &mut self,
        table: &Table,
        from: &str,
        to: &str,
        reach: Reach,
    ) -> Bound<()> {
        self.rename_constraint(table.oid, from, to)?;
        // Only a check has the same name throughout.
        let Some(check) = table
            .constraint_named(from)
            .filter(|it| it.condition().is_some())
        else {
            return Ok(());
        };
        refuse_if_inherited(table.inherits(check.oid), "rename", "constraint", from)?;
        self.check_copies_may_change(table.oid, check, reach)?;
        self.alter_copies(table, from, |own| {
            Action::RenameConstraint(own, to.to_owned())
        })
    }

    fn defer_constraint_with_copies(
        &mut self,
        table: &Table,
        name: &str,
        deferral: Deferral,
    ) -> Bound<()> {
        self.defer_constraint(table.oid, name, deferral)?;
        if table
            .constraint_named(name)
            .is_some_and(|it| table.inherits(it.oid))
        {
            let message = format!(
                "cannot alter constraint \"{name}\" on relation \"{}\"",
                table.name
            );
            return Err(
                SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint("You may alter the constraint it derives from, instead."),
            );
        }
        self.alter_copies(table, name, |own| Action::DeferConstraint(own, deferral))
    }

    /// The copies of a check count as the partitions' own business, unlike those of any key.
    fn check_copies_may_change(
        &self,
        table: Oid,
        constraint: &Constraint,
        reach: Reach,
    ) -> Bound<()> {
        match constraint.condition() {
            Some(_) => self.all_partitions(table, reach).map(drop),
            None => Ok(()),
        }
    }

    /// Applies `action` to each copy of one of a table's constraints, by that copy's own name.
    fn alter_copies(
        &mut self,
        table: &Table,
        name: &str,
        action: impl Fn(String) -> Action,
    ) -> Bound<()> {
        let catalog = self.names.catalog.clone();
        let original = table.constraint_named(name).expect("it has been altered");
        for (partition, copy) in catalog.copies_of(table, original.oid) {
            if let Some(copy) = partition.constraints.iter().find(|it| it.oid == copy) {
                self.alter_table(partition.oid, &action(copy.name.clone()))?;
            }
        }
        Ok(())
    }
}

fn is_in_partition_key(table: &Table, column: &str) -> bool {
    let keys = table.partitioning.iter().flat_map(|it| &it.keys);
    (keys.flat_map(|it| columns_read(&it.value))).any(|at| table.columns[at].name == column)
}

fn needs_partitions(state: SqlState) -> SqlError {
    SqlError::new(
        state,
        "this change must be made to the table's partitions too",
    )
    .with_hint("Do not specify the ONLY keyword.")
}

fn refuse_if_inherited(is_inherited: bool, deed: &str, kind: &str, name: &str) -> Bound<()> {
    match is_inherited {
        true => refuse(
            SqlState::INVALID_TABLE_DEFINITION,
            format!("cannot {deed} inherited {kind} \"{name}\""),
        ),
        false => Ok(()),
    }
}
