//! MERGE.

use catalog::Privileges;
use parser::ast::{self, JoinKind, MergeAction, MergeClause};
use types::{Expr, Operation, SqlError, Value};

use super::change::check_not_lateral;
use super::insert::{check_width, complete, takes_value};
use super::subject::{Subject, Verb};
use super::{Described, WriteKind};
use crate::Bound;
use crate::algebra::Relation;
use crate::relation::Named;
use crate::scope::{Clause, Scope, syntax_error};

/// Its expressions read a row of the table, or else nulls, followed by a row of the source.
#[derive(Clone)]
pub struct Merging {
    /// What the join asks of such a row.
    pub condition: Expr,
    /// The place of the deed for such a row, or null if there is none.
    pub choice: Expr,
    pub deeds: Vec<Deed>,
}

#[derive(Clone)]
pub enum Deed {
    /// With a value for each stored column.
    Insert(Vec<Expr>),
    /// Columns, and a value for each.
    Update(Vec<usize>, Vec<Expr>),
    Delete,
}

impl Scope<'_> {
    pub fn merge_into(&mut self, merge: &ast::Merge) -> Bound<Described> {
        self.with(&merge.with, |scope| {
            let found = scope.relation_named(&merge.table.name)?;
            if matches!(found, Named::Table(it) if it.materialized.is_some()) {
                return Err(SqlError::unsupported("MERGE into a materialized view"));
            }
            let subject = scope.subject(&merge.table.name, Verb::Merge)?;
            if subject.is_view() {
                return Err(SqlError::unsupported("MERGE into a view"));
            }
            let own_rows = scope.add_subject(&subject, merge.table.alias.as_deref());
            let mut rows = scope.join_from(own_rows, std::slice::from_ref(&merge.source))?;
            check_not_lateral(&rows, &subject.table)?;
            scope.enter(Clause::Plain("JOIN conditions"));
            let condition = scope.condition("JOIN/ON", &merge.condition)?;
            let Relation::Join(join) = &mut rows else {
                return Err(SqlError::internal("the source of a MERGE is not joined"));
            };
            join.condition = Some(condition.clone());
            if merge.clauses.iter().any(|clause| !clause.is_matched) {
                join.kind = JoinKind::Right;
            }
            let (choice, deeds) = scope.deeds(&merge.clauses, &subject)?;
            let merging = Merging {
                condition,
                choice,
                deeds,
            };
            super::rules::obey(
                scope.returning(subject.table, WriteKind::Merge(rows, merging), &[])?,
                &merge.with,
                scope.resolver.replication_role(),
            )
        })
    }

    fn deeds(&mut self, clauses: &[MergeClause], subject: &Subject) -> Bound<(Expr, Vec<Deed>)> {
        let unmatched = Expr::Apply(Operation::IsNull, vec![Expr::Column(subject.table.key[0])]);
        let matched = Expr::Apply(Operation::Not, vec![unmatched.clone()]);
        let (mut arms, mut deeds, mut is_exhausted) = (Vec::new(), Vec::new(), [false; 2]);
        for clause in clauses {
            let is_exhausted = &mut is_exhausted[usize::from(clause.is_matched)];
            if std::mem::replace(is_exhausted, clause.condition.is_none()) {
                let message = "unreachable WHEN clause specified after unconditional WHEN clause";
                return Err(syntax_error(message));
            }
            let (condition, deed) = self.hiding(usize::from(!clause.is_matched), |scope| {
                scope.enter(Clause::Plain("MERGE WHEN conditions"));
                let condition = clause
                    .condition
                    .iter()
                    .map(|it| scope.condition("WHEN", it));
                let condition = condition.collect::<Bound<Vec<_>>>()?;
                let deed = clause.action.as_ref().map(|it| scope.deed(it, subject));
                Bound::Ok((condition, deed.transpose()?))
            })?;
            if deed.is_none() {
                self.need_on(subject, Privileges::SELECT, &[]);
            }
            let side = if clause.is_matched {
                &matched
            } else {
                &unmatched
            };
            let place = deed.is_some().then_some(deeds.len() as i64);
            arms.push(Expr::Apply(
                Operation::And,
                [vec![side.clone()], condition].concat(),
            ));
            arms.push(Expr::Constant(place.into()));
            deeds.extend(deed);
        }
        arms.push(Expr::Constant(Value::Null));
        Ok((Expr::Apply(Operation::Case, arms), deeds))
    }

    fn deed(&mut self, action: &MergeAction, subject: &Subject) -> Bound<Deed> {
        match action {
            MergeAction::Insert {
                columns,
                overriding,
                values,
            } => {
                let (targets, mut filled) = (subject.columns(columns)?, Vec::new());
                check_width(columns, values.len(), &targets)?;
                self.need_on(subject, Privileges::INSERT, &targets[..values.len()]);
                self.enter(Clause::Plain("VALUES"));
                for (written, target) in values.iter().zip(targets) {
                    let column = &subject.table.columns[target];
                    let value = self.assigned(written, column)?;
                    if *written != ast::Expression::Default && takes_value(column, *overriding)? {
                        filled.push((target, value));
                    }
                }
                Ok(Deed::Insert(complete(&subject.table, filled)))
            }
            MergeAction::Update(written) => {
                let assignments = self.assignments(written, subject)?.into_iter();
                let (columns, values) = assignments.map(|it| (it.column, it.value)).unzip();
                Ok(Deed::Update(columns, values))
            }
            MergeAction::Delete => {
                self.need_on(subject, Privileges::DELETE, &[]);
                Ok(Deed::Delete)
            }
        }
    }
}
