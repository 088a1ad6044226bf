//! From the algebra to a [`Tree`].

use std::rc::Rc;

use binder::algebra::{self, Relation, SetCall, SetOperator};
use types::{Duplicates, Expr, Operation, Service, SortKey};

use super::pull_up::computing;
use super::{
    Grouping, Limit, Lock, Member, Ordered, ProjectSet, Region, Scan, Shaped, Tree, Window,
};
use crate::expr::{Id, Ids, columns_of, conjuncts, renumber, rewrite};
use crate::{JoinKind, Planned, Planner};

impl Shaped {
    /// An expression that reads its row by position, as one that reads it by id.
    pub fn name(&self, expr: &Expr) -> Expr {
        renumber(expr, |position| self.columns[position])
    }

    pub(super) fn name_aggregate(&self, aggregate: &types::Aggregate) -> types::Aggregate {
        let mut named = aggregate.clone();
        (named.arguments.iter_mut().chain(&mut named.filter)).for_each(|it| *it = self.name(it));
        named
    }

    fn name_conditions<'a>(&self, condition: impl IntoIterator<Item = &'a Expr>) -> Vec<Expr> {
        let conditions = condition.into_iter().flat_map(conjuncts);
        conditions.map(|it| self.name(it)).collect()
    }

    fn ids(&self, positions: &[usize]) -> Vec<Id> {
        positions.iter().map(|&it| self.columns[it]).collect()
    }

    fn order(&self, keys: &[SortKey]) -> Vec<Ordered> {
        let ordered = |key: &SortKey| Ordered {
            by: Expr::Column(self.columns[key.column]),
            direction: key.direction,
            nulls: key.nulls,
        };
        keys.iter().map(ordered).collect()
    }

    /// The same columns, and any that are `added`, from a tree that is made over this one's.
    fn under(&self, added: &[Id], over: impl FnOnce(Rc<Tree>) -> Tree) -> Self {
        Self::new(over(self.tree.clone()), [&self.columns, added].concat())
    }
}

impl Planner {
    pub(crate) fn lower(&mut self, relation: &Relation) -> Planned<Shaped> {
        let shaped = self.lower_part(relation)?;
        Ok(self.with_columns_pulled_up(shaped))
    }

    /// For a reader that sees to [pulling up](super::pull_up) its columns.
    pub(super) fn lower_part(&mut self, relation: &Relation) -> Planned<Shaped> {
        self.descend(|planner| match relation {
            Relation::Scan(_)
            | Relation::System(_)
            | Relation::Values(_)
            | Relation::CommonTable { .. }
            | Relation::WorkingTable { .. } => Ok(planner.lower_leaf(relation)),
            Relation::Filter { input, condition } => {
                let input = planner.lower_for(input, || columns_of([condition]))?;
                let conditions = input.name_conditions([condition]);
                planner.filtered(input, conditions)
            }
            Relation::Project { input, outputs } => {
                planner.lower_project(input, outputs, &Ids::new())
            }
            Relation::ProjectSet(set) => planner.lower_project_set(set),
            Relation::Join(join) => planner.lower_join(join),
            Relation::Aggregate {
                input,
                keys,
                aggregates,
            } => planner.lower_grouping(input, keys, aggregates),
            Relation::Window(window) => planner.lower_window(window),
            Relation::Distinct { input, on } => planner.lower(input).map(|shaped| {
                let on = shaped.ids(on);
                shaped.under(&[], |input| Tree::Distinct { input, on })
            }),
            Relation::Sort { input, keys } => planner
                .lower_for(input, || keys.iter().take(1).map(|it| it.column).collect())
                .map(|shaped| {
                    let shaped = planner.with_columns_pulled_up(shaped);
                    let order = shaped.order(keys);
                    shaped.under(&[], |input| Tree::Sort { input, order })
                }),
            Relation::Limit(limit) => planner.lower_limit(limit),
            Relation::SetOperation(operation) => planner.lower_set_operation(operation),
            Relation::Recursive(recursive) => planner.lower_recursive(recursive),
            Relation::Lock(lock) => planner.lower_lock(lock),
        })
    }

    /// For a reader that needs the columns at some `positions` from every row.
    fn lower_for(
        &mut self,
        relation: &Relation,
        positions: impl FnOnce() -> Ids,
    ) -> Planned<Shaped> {
        match relation {
            Relation::Project { input, outputs } if self.may_spread => {
                self.descend(|planner| planner.lower_project(input, outputs, &positions()))
            }
            _ => self.lower_part(relation),
        }
    }

    fn lower_project(
        &mut self,
        input: &Relation,
        outputs: &[Expr],
        needed: &Ids,
    ) -> Planned<Shaped> {
        let input = self.lower_part(input)?;
        let output = |it| self.with_settings_read_here(input.name(it), &input.tree);
        let mut outputs = Vec::from_iter(outputs.iter().map(output));
        let needed = outputs
            .iter_mut()
            .enumerate()
            .filter(|it| needed.contains(&it.0));
        let input = self.decorrelate_all(input, needed.map(|it| it.1))?;
        Ok(self.computed(input, outputs))
    }

    fn lower_leaf(&mut self, relation: &Relation) -> Shaped {
        let (first, columns) = self.new_columns(relation.width());
        let tree = match relation.clone() {
            Relation::Scan(table) => Tree::Scan(Scan { table, first }),
            Relation::System(relation) => Tree::System { relation, first },
            Relation::Values(rows) => Tree::Values { rows, first },
            Relation::CommonTable {
                index, arguments, ..
            } => Tree::Common {
                index,
                arguments,
                first,
            },
            Relation::WorkingTable { id, .. } => Tree::Working {
                slot: self.working_slot(id),
                columns: columns.clone(),
            },
            _ => unreachable!("it has inputs"),
        };
        Shaped::new(tree, columns)
    }

    /// PostgreSQL merges a plain view or subquery into its reader, so a setting that it shows is read
    /// after any `set_config` to the left of that column.
    fn with_settings_read_here(&self, output: Expr, input: &Tree) -> Expr {
        let (timing, catalog) = (self.plan_context.timing, self.catalog());
        let is_setting = |it| {
            it == Operation::Service(Service::ChangingVariable) || timing.sees_changes(it, catalog)
        };
        rewrite(&output, &mut |part| match part {
            Expr::Column(id) => definition_in(input, *id)
                .filter(|it| it.contains(&is_setting) && !self.must_run(it))
                .cloned(),
            _ => None,
        })
    }

    /// A tree whose columns are the values of these expressions.
    pub(crate) fn computed(&mut self, input: Rc<Tree>, outputs: Vec<Expr>) -> Shaped {
        let mut added = Vec::new();
        let column = |output| match output {
            Expr::Column(id) => id,
            other => {
                let id = self.new_column();
                self.facts.define_column(id, &other);
                added.push((id, other));
                id
            }
        };
        let columns = outputs.into_iter().map(column).collect();
        let tree = computing(input, added);
        Shaped { tree, columns }
    }

    pub(crate) fn filtered(&mut self, input: Shaped, conditions: Vec<Expr>) -> Planned<Shaped> {
        let (columns, mut region) = (input.columns.clone(), self.region_of(input));
        for condition in conditions {
            match self.unnest(&condition)? {
                Some(member) => region.members.push(member),
                None => {
                    let condition = self.decorrelate(condition, &mut region.members)?;
                    region.conditions.push(condition);
                }
            }
        }
        Ok(Shaped::new(Tree::Region(region), columns))
    }

    /// A volatile condition must see just the rows that it was written for, so its region is closed.
    pub(super) fn region_of(&self, shaped: Shaped) -> Region {
        match &*shaped.tree {
            Tree::Region(region) if !region.conditions.iter().any(|it| self.is_volatile(it)) => {
                region.clone()
            }
            _ => Region {
                members: vec![Member::inner(shaped)],
                conditions: Vec::new(),
            },
        }
    }

    fn lower_join(&mut self, join: &algebra::Join) -> Planned<Shaped> {
        let left = self.lower_part(&join.left)?;
        let bindings = (join.bindings.iter()).map(|(slot, value)| (*slot, left.name(value)));
        let bindings: Vec<_> = bindings.collect();
        if let Some(joined) = self.decorrelate_lateral(&left, join, &bindings)? {
            return Ok(joined);
        }
        let (right, mut both) = (self.lower_part(&join.right)?, left.clone());
        both.columns.extend(&right.columns);
        let conditions = both.name_conditions(&join.condition);
        let (first, second, kind) = match join.kind {
            algebra::JoinKind::Inner => (left, right, JoinKind::Inner),
            algebra::JoinKind::Left => (left, right, JoinKind::Left),
            algebra::JoinKind::Right => (right, left, JoinKind::Left),
            algebra::JoinKind::Full => {
                let sides = [left, right];
                return Ok(Shaped::new(
                    Tree::FullJoin { sides, conditions },
                    both.columns,
                ));
            }
        };
        let mut region = self.region_of(first);
        let mut added = match kind == JoinKind::Inner && bindings.is_empty() {
            true => self.region_of(second),
            false => Region {
                members: vec![Member {
                    kind,
                    bindings,
                    ..Member::inner(second)
                }],
                conditions: Vec::new(),
            },
        };
        match kind {
            JoinKind::Inner => added.conditions.extend(conditions),
            _ => added.members[0].on = conditions,
        }
        region.members.extend(added.members);
        region.conditions.extend(added.conditions);
        Ok(Shaped::new(Tree::Region(region), both.columns))
    }

    fn lower_project_set(&mut self, set: &algebra::ProjectSet) -> Planned<Shaped> {
        let shaped = self.lower(&set.input)?;
        let named = |call: &SetCall| SetCall {
            call: shaped.name(&call.call),
            ..*call
        };
        let width: usize = set.calls.iter().map(|call| call.width).sum();
        let (_, added) = self.new_columns(width + usize::from(set.ordinality));
        Ok(shaped.under(&added, |input| {
            Tree::ProjectSet(ProjectSet {
                input,
                calls: set.calls.iter().map(named).collect(),
                ordinality: set.ordinality,
                added: added.clone(),
            })
        }))
    }

    fn lower_grouping(
        &mut self,
        input: &Relation,
        keys: &[Expr],
        aggregates: &[types::Aggregate],
    ) -> Planned<Shaped> {
        let unfiltered = aggregates.iter().filter(|it| it.filter.is_none());
        let input = self.lower_for(input, || {
            columns_of(unfiltered.flat_map(|it| &it.arguments).chain(keys))
        })?;
        let keys = keys.iter().map(|it| input.name(it)).collect();
        let mut aggregates = Vec::from_iter(aggregates.iter().map(|it| input.name_aggregate(it)));
        let unfiltered = aggregates
            .iter_mut()
            .filter(|it| it.filter.is_none() && it.is_compact());
        let input = self.decorrelate_all(input, unfiltered.flat_map(|it| &mut it.arguments))?;
        let grouping = self.new_grouping(input, keys, aggregates);
        Ok(self.pull_up_into(grouping).shaped())
    }

    pub(crate) fn new_grouping(
        &mut self,
        input: Rc<Tree>,
        keys: Vec<Expr>,
        aggregates: Vec<types::Aggregate>,
    ) -> Grouping {
        let (first, _) = self.new_columns(keys.len() + aggregates.len());
        (first..)
            .zip(&keys)
            .for_each(|(id, key)| self.facts.define_column(id, key));
        Grouping {
            input,
            keys,
            aggregates,
            first,
            is_a_step: false,
        }
    }

    fn lower_window(&mut self, window: &algebra::Window) -> Planned<Shaped> {
        let shaped = self.lower(&window.input)?;
        let (first, added) = self.new_columns(window.calls.len());
        let mut calls = window.calls.clone();
        (calls.iter_mut().flat_map(|call| call.exprs_mut())).for_each(|it| *it = shaped.name(it));
        Ok(shaped.under(&added, |input| {
            Tree::Window(Window {
                input,
                partition: shaped.ids(&window.partition),
                order: shaped.order(&window.order),
                tie_breakers: Vec::new(),
                calls,
                first,
            })
        }))
    }

    fn lower_limit(&mut self, limit: &algebra::Limit) -> Planned<Shaped> {
        let shaped = self.lower(&limit.input)?;
        let varies = |&id: &Id| definition_in(&shaped.tree, id).is_none_or(Expr::reads_columns);
        Ok(shaped.under(&[], |input| {
            Tree::Limit(Limit {
                input,
                offset: limit.offset.clone(),
                count: limit.count.clone(),
                ties: limit.ties.as_ref().map(|ties| shaped.ids(ties)),
                shows_rows: shaped.columns.iter().any(varies),
                is_repeated: limit.is_repeated,
            })
        }))
    }

    fn lower_set_operation(&mut self, operation: &algebra::SetOperation) -> Planned<Shaped> {
        let (operator, duplicates) = (operation.operator, operation.duplicates);
        if operator != SetOperator::Union {
            let sides = [self.lower(&operation.left)?, self.lower(&operation.right)?];
            let columns = sides[0].columns.clone();
            let tally = Tree::Tally {
                operator,
                duplicates,
                sides,
            };
            return Ok(Shaped::new(tally, columns));
        }
        let (mut sides, mut unseen) = (Vec::new(), vec![&operation.right, &operation.left]);
        while let Some(side) = unseen.pop() {
            match side {
                Relation::SetOperation(inner)
                    if inner.operator == operator
                        && (duplicates == Duplicates::Drop || inner.duplicates == duplicates) =>
                {
                    unseen.extend([&inner.right, &inner.left]);
                }
                _ => sides.push(self.lower(side)?),
            }
        }
        let (first, on) = self.new_columns(sides[0].columns.len());
        let all = Shaped::new(Tree::Append { sides, first }, on.clone());
        Ok(match duplicates {
            Duplicates::Keep => all,
            Duplicates::Drop => all.under(&[], |input| Tree::Distinct { input, on }),
        })
    }

    fn lower_recursive(&mut self, recursive: &algebra::Recursive) -> Planned<Shaped> {
        let seed = self.lower(&recursive.seed)?;
        let (_, columns) = self.new_columns(seed.columns.len());
        let tree = Tree::Recursive {
            slot: self.working_slot(recursive.id),
            duplicates: recursive.duplicates,
            sides: [seed, self.lower(&recursive.step)?],
            columns: columns.clone(),
        };
        Ok(Shaped::new(tree, columns))
    }

    fn lower_lock(&mut self, lock: &algebra::Lock) -> Planned<Shaped> {
        let shaped = self.lower(&lock.input)?;
        let with_columns = |target: &algebra::LockTarget| {
            let columns = &shaped.columns[target.first_column..][..target.table.columns.len()];
            (target.clone(), columns.to_vec())
        };
        Ok(shaped.under(&[], |input| {
            Tree::Lock(Lock {
                input,
                targets: lock.targets.iter().map(with_columns).collect(),
                conditions: shaped.name_conditions(&lock.conditions),
                is_ordered: lock.is_ordered,
            })
        }))
    }
}

impl Grouping {
    pub(crate) fn shaped(self) -> Shaped {
        let columns = (self.first..).take(self.keys.len() + self.aggregates.len());
        Shaped::new(Tree::Grouping(self), columns.collect())
    }

    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let each =
            (self.aggregates.iter_mut()).map(|it| it.arguments.iter_mut().chain(&mut it.filter));
        self.keys.iter_mut().chain(each.flatten())
    }
}

/// How `tree` computes a column, if only filters and inner joins come after that.
fn definition_in(tree: &Tree, id: Id) -> Option<&Expr> {
    match tree {
        Tree::Compute { input, added } => match added.iter().find(|(it, _)| *it == id) {
            Some((_, definition)) => Some(definition),
            None => definition_in(input, id),
        },
        Tree::Region(region) => (region.members.iter())
            .filter(|it| it.kind == JoinKind::Inner && it.bindings.is_empty())
            .find(|it| it.shaped.columns.contains(&id))
            .and_then(|it| definition_in(&it.shaped.tree, id)),
        _ => None,
    }
}
