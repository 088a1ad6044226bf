//! WITH: giving names to queries and writes, and reading them.

use std::rc::Rc;

use parser::ast::{self, Materialization, QualifiedName, WithBody};
use types::{Expr, Operation, Service, SqlError, SqlState};

use super::inline::Usage;
use super::recursion::WorkingRead;
use super::{Query, Surroundings};
use crate::algebra::{CommonTable, CommonTableBody, Relation};
use crate::scope::{Boundary, Capture, Level, Scope};
use crate::{Bound, ResultColumn};

pub struct WithEntry {
    pub name: String,
    /// New names for its leading columns.
    pub aliases: Vec<String>,
    pub state: State,
}

#[derive(Clone)]
pub enum State {
    /// In WITH RECURSIVE, a query is bound when its turn comes or another first names it.
    Waiting(Rc<ast::CommonTable>),
    /// It is being bound, and cannot name itself here.
    Begun,
    /// The right side of its UNION is being bound, and may read the round before.
    Stepping {
        id: usize,
        columns: Vec<ResultColumn>,
    },
    Bound(Rc<Defined>),
}

pub struct Defined {
    index: usize,
    /// `None` for a write without RETURNING.
    columns: Option<Vec<ResultColumn>>,
    /// For its slots, as the level that defines it writes them.
    arguments: Vec<Expr>,
    /// The recursive queries around it that it reads. If any, it must be run in place.
    working_reads: Vec<WorkingRead>,
}

impl Scope<'_> {
    /// Binds something that can read the queries of `with`. This level must have no items yet.
    pub fn with<T>(
        &mut self,
        with: &ast::With,
        bind: impl FnOnce(&mut Self) -> Bound<T>,
    ) -> Bound<T> {
        self.budget.spend(with.tables.len())?;
        for (index, table) in with.tables.iter().enumerate() {
            if with.tables[..index].iter().any(|it| it.name == table.name) {
                let message = format!(
                    "WITH query name \"{}\" specified more than once",
                    table.name
                );
                return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
            }
        }
        let entry = |table: &ast::CommonTable, state| WithEntry {
            name: table.name.clone(),
            aliases: table.columns.clone(),
            state,
        };
        if with.recursive {
            let waiting = |it: &ast::CommonTable| entry(it, State::Waiting(it.clone().into()));
            self.level_mut().with = with.tables.iter().map(waiting).collect();
            (0..with.tables.len()).try_for_each(|index| self.define_waiting(index))?;
        } else {
            for table in &with.tables {
                let state = self.define(table, None)?;
                self.level_mut().with.push(entry(table, state));
            }
        }
        bind(self)
    }

    fn define_waiting(&mut self, index: usize) -> Bound<()> {
        if let State::Waiting(table) = self.level().with[index].state.clone() {
            self.level_mut().with[index].state = State::Begun;
            let before = self.level_mut().defining.replace(index);
            let state = self.deeper(|it| it.define(&table, Some((it.levels.len() - 1, index))))?;
            self.level_mut().with[index].state = state;
            self.level_mut().defining = before;
        }
        Ok(())
    }

    fn define(&mut self, table: &ast::CommonTable, entry: Option<(usize, usize)>) -> Bound<State> {
        let reads = self.working_reads.len();
        let is_outermost = self.levels.len() == 1 && self.views.allow_writes();
        let ((body, mut columns), captures) = self.descend(Boundary::Closed, |scope| {
            scope.with_body(&table.body, entry, is_outermost)
        })?;
        if let Some(columns) = &mut columns {
            rename(&table.name, columns, &table.columns)?;
        }
        let captures = captures
            .into_iter()
            .map(|Capture { slot, value }| (slot, value));
        let ((slots, arguments), name) = (captures.unzip(), table.name.clone());
        let common = CommonTable { name, body, slots };
        let (index, arguments) = self.add_common_table(common, arguments, table.materialization)?;
        Ok(State::Bound(Rc::new(Defined {
            index,
            columns,
            arguments,
            working_reads: self.working_reads.split_off(reads),
        })))
    }

    /// Returns its index, and the arguments with which to read it.
    pub(super) fn add_common_table(
        &mut self,
        mut table: CommonTable,
        mut arguments: Vec<Expr>,
        materialization: Materialization,
    ) -> Bound<(usize, Vec<Expr>)> {
        let (height, has_effects) = match &mut table.body {
            CommonTableBody::Query(query) => {
                (self.budget.height(query)?, self.must_run_apart(query))
            }
            CommonTableBody::Write(_) => (self.budget.tallest + 1, true),
        };
        self.budget.common_table_heights.push(height);
        if has_effects {
            for run in self.name_of_run(&arguments) {
                table.slots.push(self.inputs.slot());
                arguments.push(run);
            }
        }
        self.usages.push(Usage {
            reads: 0,
            has_effects,
            materialization,
        });
        self.nested.common_tables.push(table);
        Ok((self.usages.len() - 1, arguments))
    }

    /// Values that are drawn anew for each outer row from which any of `arguments` comes. The rows of
    /// a WITH query are kept by its arguments, and one with effects must run again even for equal ones.
    fn name_of_run(&mut self, arguments: &[Expr]) -> Vec<Expr> {
        let (depth, columns) = self.nearest_columns(arguments).unwrap_or_default();
        // Its operand has each drawn where that is read, which may be at different joins.
        let draw = |value| Expr::Apply(Operation::Service(Service::RowKey), vec![value]);
        let draws = columns.into_iter().map(draw);
        draws.map(|it| self.carry(depth - 1, it)).collect()
    }

    /// The innermost columns from which any of `arguments` comes, and the level that captures them.
    pub(super) fn nearest_columns(&self, arguments: &[Expr]) -> Option<(usize, Vec<Expr>)> {
        let mut wanted = arguments.to_vec();
        for depth in (1..self.levels.len()).rev() {
            let captures = self.levels[depth].captures.iter();
            let read = captures.filter(|it| wanted.contains(&Expr::Parameter(it.slot)));
            let (columns, further): (Vec<_>, Vec<_>) =
                (read.map(|it| it.value.clone())).partition(Expr::reads_columns);
            if !columns.is_empty() {
                return Some((depth, columns));
            }
            wanted.extend(further);
        }
        None
    }

    fn with_body(
        &mut self,
        body: &WithBody,
        defines: Option<(usize, usize)>,
        is_outermost: bool,
    ) -> Bound<(CommonTableBody, Option<Vec<ResultColumn>>)> {
        let (write, columns) = match body {
            WithBody::Query(query) => {
                let locking = Vec::new();
                let query = self.settled(query, Surroundings { locking, defines })?;
                return Ok((CommonTableBody::Query(query.relation), Some(query.columns)));
            }
            _ if !is_outermost => {
                let message =
                    "WITH clause containing a data-modifying statement must be at the top level";
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
            WithBody::Insert(insert) => self.insert(insert)?,
            WithBody::Update(update) => self.update(update)?,
            WithBody::Delete(delete) => self.delete(delete)?,
        };
        Ok((CommonTableBody::Write(Box::new(write)), columns))
    }

    /// The rows of the WITH query that `name` means, if it means one.
    pub(super) fn with_query(&mut self, name: &QualifiedName) -> Bound<Option<Query>> {
        let in_level = |(depth, level): (usize, &Level)| {
            Some((
                depth,
                level.with.iter().position(|it| it.name == name.name)?,
            ))
        };
        let found = self.levels.iter().enumerate().rev().find_map(in_level);
        let Some((depth, index)) = found.filter(|_| name.schema.is_none()) else {
            return Ok(None);
        };
        self.at_level(depth, |scope| scope.define_waiting(index))?;
        match self.levels[depth].with[index].state.clone() {
            State::Bound(defined) => self.read_defined(&name.name, depth, &defined).map(Some),
            _ => self.read_working_table(depth, index).map(Some),
        }
    }

    fn read_defined(&mut self, name: &str, depth: usize, defined: &Defined) -> Bound<Query> {
        let Some(columns) = defined.columns.clone() else {
            let message = format!("WITH query \"{name}\" does not have a RETURNING clause");
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        };
        let arguments = defined.arguments.iter();
        let mut relation = Relation::CommonTable {
            index: defined.index,
            arguments: arguments.map(|it| self.carry(depth, it.clone())).collect(),
            width: columns.len(),
        };
        let usage = &mut self.usages[defined.index];
        let is_unshared = usage.materialization == Materialization::Never && !usage.has_effects;
        if is_unshared || !defined.working_reads.is_empty() {
            self.copy_in_place(&mut relation)?;
            self.working_reads
                .extend(defined.working_reads.iter().map(WorkingRead::indirect));
        } else {
            usage.reads += 1;
        }
        Ok(Query { relation, columns })
    }
}

pub fn rename(name: &str, columns: &mut [ResultColumn], aliases: &[String]) -> Bound<()> {
    let (available, specified) = (columns.len(), aliases.len());
    if specified > available {
        let message = format!(
            "WITH query \"{name}\" has {available} columns available but {specified} columns specified"
        );
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    for (column, alias) in columns.iter_mut().zip(aliases) {
        column.name.clone_from(alias);
    }
    Ok(())
}
