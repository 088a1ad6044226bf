//! Finds a row that breaks a new rule, if there is one.

use std::rc::Rc;

use catalog::{Column, Constraint, ForeignKey, Match, Oid, Rule, Table};
use catalog_store::TableRows;
use futures_util::{TryStreamExt, stream};
use planner::{End, Link, Reference};
use types::sequence::Position;
use types::{Expr, Operation, SqlError, SqlState, Value, row};

use crate::Failure;
use crate::execute::Context;

/// How many pages of children have their parents looked up at once.
const PAGES_AT_ONCE: usize = 4;

impl Context<'_> {
    pub(super) async fn validate_not_null(
        &self,
        table: &Table,
        column: usize,
    ) -> Result<(), Failure> {
        if !self
            .has_row(
                table,
                Expr::Apply(Operation::IsNull, vec![Expr::Column(column)]),
            )
            .await?
        {
            return Ok(());
        }
        let schema = table.schema.0;
        let (table, column) = (&table.name, &table.columns[column].name);
        let message = format!("column \"{column}\" of relation \"{table}\" contains null values");
        let error = SqlError::new(SqlState::NOT_NULL_VIOLATION, message);
        Err(error
            .in_schema(schema)
            .with_table(table)
            .with_column(column)
            .into())
    }

    /// Fails if the value that old rows are to have in `column` makes one too large to be restored. Most
    /// tables have room for it in every row's margin, and are not read.
    pub(super) async fn validate_added_column(
        &self,
        table: &Table,
        column: usize,
    ) -> Result<(), Failure> {
        let missing = |it: &Column| it.missing.clone().unwrap_or(Value::Null);
        let added = Vec::from_iter(table.visible_columns().map(|(_, it)| missing(it)));
        let reader = self.run.reader()?;
        if row::fits_margin(&row::encode(&added))
            && reader.get(&[table.oversize_mark()]).await? == [None]
        {
            return Ok(());
        }
        let mut rows = TableRows::any(reader, table, None);
        while let Some(rows) = rows.next().await? {
            for mut values in rows {
                values[column] = missing(&table.columns[column]);
                table.check_restorable(&values, types::Vintage::New)?;
                self.breathe(1);
            }
        }
        Ok(())
    }

    pub(super) async fn validate(&self, constraint: Oid) -> Result<(), Failure> {
        let (table, constraint) = self
            .run
            .catalog
            .constraint(constraint)
            .expect("it is the catalog's");
        match &constraint.rule {
            Rule::ForeignKey(_) => self.validate_foreign_key(table, constraint).await,
            Rule::Check(condition)
                if self
                    .has_row(
                        table,
                        Expr::Apply(Operation::IsFalse, vec![condition.clone()]),
                    )
                    .await? =>
            {
                let schema = table.schema.0;
                let (table, name) = (&table.name, &constraint.name);
                let message = format!(
                    "check constraint \"{name}\" of relation \"{table}\" is violated by some row"
                );
                let error = SqlError::new(SqlState::CHECK_VIOLATION, message);
                Err(error
                    .in_schema(schema)
                    .with_table(table)
                    .with_constraint(name)
                    .into())
            }
            _ => Ok(()),
        }
    }

    /// Works out `value` for every row, for the sake of the errors that it may raise.
    pub(super) async fn run_guards(&self, table: &Table, value: Expr) -> Result<(), Failure> {
        // No test for null is itself null, so no row comes back.
        let is_null = |it| Expr::Apply(Operation::IsNull, vec![it]);
        self.has_row(table, is_null(is_null(value))).await.map(drop)
    }

    pub(super) async fn validate_bound(&self, table: &Table) -> Result<(), Failure> {
        let belongs = Expr::Apply(
            Operation::And,
            table
                .partition
                .iter()
                .flat_map(|it| it.conditions.clone())
                .collect(),
        );
        if !self
            .has_row(table, Expr::Apply(Operation::Not, vec![belongs]))
            .await?
        {
            return Ok(());
        }
        let message = format!(
            "partition constraint of relation \"{}\" is violated by some row",
            table.name
        );
        Err(SqlError::new(SqlState::CHECK_VIOLATION, message)
            .with_table(&table.name)
            .into())
    }

    pub(super) async fn validate_position(&self, sequence: Oid) -> Result<(), Failure> {
        let sequence = self
            .run
            .catalog
            .sequence(sequence)
            .expect("it is the catalog's");
        let (Position::Before(at) | Position::After(at)) =
            self.executor.position_of(sequence).await?;
        let (min, max) = (sequence.min, sequence.max);
        if (min..=max).contains(&at) {
            return Ok(());
        }
        let message =
            format!("the sequence is at {at}, outside MINVALUE ({min}) to MAXVALUE ({max})");
        Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message).into())
    }

    async fn has_row(&self, table: &Table, filter: Expr) -> Result<bool, Failure> {
        let shipped =
            (filter.is_pure() && filter.depth() <= Expr::MAX_DEPTH).then(|| filter.clone());
        let mut rows = TableRows::any(self.run.reader()?, table, shipped);
        while let Some(rows) = rows.next().await? {
            if self.test(&filter, &rows, &[]).await?.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Both tables are read at one snapshot, and every later write is checked by its writer.
    async fn validate_foreign_key(
        &self,
        child: &Rc<Table>,
        constraint: &Constraint,
    ) -> Result<(), Failure> {
        let reference = Reference::new(child, constraint, &self.run.catalog);
        let judge = |link: &Link, has_parent: bool| (!has_parent).then(|| link.violation());
        self.look_up_parents(reference.expect("references are whole"), judge)
            .await
    }

    /// Fails if a child refers to a row of the partition to which `key` has been narrowed.
    pub(super) async fn validate_unreferenced(
        &self,
        constraint: Oid,
        mut key: ForeignKey,
    ) -> Result<(), Failure> {
        let catalog = &self.run.catalog;
        let (child, constraint) = catalog.constraint(constraint).expect("it is the catalog's");
        // A key that is partly null refers to nothing, and may have been there before its constraint.
        key.matching = Match::Simple;
        let reference =
            Reference::narrowed(child, constraint, key, catalog).expect("it is a foreign key");
        let (partition, name) = (&reference.parent.name, &constraint.name);
        let message = format!(
            "removing partition \"{partition}\" violates foreign key constraint \"{name}\""
        );
        let judge = |link: &Link, has_parent: bool| {
            has_parent.then(|| {
                let mut error = Link {
                    end: End::Parent,
                    ..link.clone()
                }
                .violation();
                error.message.clone_from(&message);
                error
            })
        };
        self.look_up_parents(reference, judge).await
    }

    /// Tells `judge` of each child's parent whether it exists, and fails with the first error that it gives.
    async fn look_up_parents(
        &self,
        reference: Reference,
        judge: impl Fn(&Link, bool) -> Option<SqlError>,
    ) -> Result<(), Failure> {
        let reference = Rc::new(reference);
        let is_null = |&column: &usize| Expr::Apply(Operation::IsNull, vec![Expr::Column(column)]);
        let is_blank = Expr::Apply(
            Operation::And,
            reference.key.columns.iter().map(is_null).collect(),
        );
        let reader = self.run.reader()?;
        let filter = Expr::Apply(Operation::Not, vec![is_blank]);
        let rows = TableRows::only(&reference.key.columns, reader, &reference.child, filter);
        let pages = stream::try_unfold(rows, async |mut rows| {
            Ok(rows.next().await?.map(|page| (page, rows)))
        });
        let check = async |rows: Vec<Vec<Value>>| {
            let links = rows
                .iter()
                .filter_map(|row| reference.link_from(row).transpose());
            let mut links = links.collect::<Result<Vec<_>, _>>()?;
            links.sort_by(|a, b| a.parent_key.cmp(&b.parent_key));
            links.dedup_by(|a, b| a.parent_key == b.parent_key);
            let keys: Vec<_> = links.iter().map(|it| it.parent_key.clone()).collect();
            self.breathe(rows.len());
            let mut parents = links.iter().zip(reader.get(&keys).await?);
            match parents.find_map(|(link, parent)| judge(link, parent.is_some())) {
                Some(error) => Err(error.into()),
                None => Ok(()),
            }
        };
        let checks = pages.map_ok(&check).try_buffered(PAGES_AT_ONCE);
        Box::pin(checks.try_collect()).await
    }
}
