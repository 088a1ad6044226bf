//! GROUP BY: turning expressions over rows into expressions over groups.

use syntax::ast::{self, ColumnName, Expression, GroupItem};
use value::{Aggregate, Expr, Operation, SqlError, SqlState, Value};

use super::budget::too_complex;
use super::order::{check_ordered, output_named};
use super::rewrite::{columns_of, contains, place};
use super::sets::expand_sets;
use super::{Deferred, Outputs};
use crate::Bound;
use crate::algebra::{Join, JoinKind, Relation};
use crate::expression::identical;
use crate::scope::{Clause, Scope};

/// PostgreSQL's limit.
const MAX_SETS: usize = 4096;

/// Each is a list of positions among the keys.
type Sets = Vec<Vec<usize>>;

pub struct Groups {
    keys: Vec<Expr>,
    /// A plain GROUP BY has one, with every key.
    sets: Sets,
}

/// Where things are in the row that grouping makes.
struct Layout<'a> {
    keys: &'a [Expr],
    /// What each deferred call has become, unless it is a window function.
    calls: Vec<Option<Expr>>,
}

impl Groups {
    /// All rows in one group.
    pub fn whole() -> Self {
        Self {
            keys: Vec::new(),
            sets: vec![Vec::new()],
        }
    }
}

impl Scope<'_> {
    pub(super) fn group_by(
        &mut self,
        select: &ast::Select,
        outputs: &mut Outputs,
    ) -> Bound<Option<Groups>> {
        self.enter(Clause::Sets("GROUP BY"));
        let Groups { mut keys, mut sets } = Groups::whole();
        for item in &select.group_by {
            let choices = self.sets_of(item, &mut keys, outputs)?;
            sets = product(&sets, &choices)?;
        }
        if select.distinct_groupings {
            sets.sort();
            sets.dedup();
        }
        Ok((!select.group_by.is_empty()).then_some(Groups { keys, sets }))
    }

    fn sets_of(
        &mut self,
        item: &GroupItem,
        keys: &mut Vec<Expr>,
        outputs: &mut Outputs,
    ) -> Bound<Sets> {
        let parts = match item {
            GroupItem::Keys(written) => {
                let set = (written.iter()).map(|it| Ok(place(keys, self.group_key(it, outputs)?)));
                return Ok(vec![set.collect::<Bound<_>>()?]);
            }
            GroupItem::Rollup(parts) | GroupItem::Cube(parts) | GroupItem::Sets(parts) => parts,
        };
        let mut sets = Vec::new();
        for part in parts {
            sets.extend(self.sets_of(part, keys, outputs)?);
            check_count(sets.len())?;
        }
        match item {
            GroupItem::Rollup(_) => {
                let prefixes = (0..=sets.len()).rev().map(|count| sets[..count].concat());
                Ok(prefixes.collect())
            }
            GroupItem::Cube(_) => sets.into_iter().try_fold(vec![Vec::new()], |cube, set| {
                product(&cube, &[set, Vec::new()])
            }),
            GroupItem::Sets(_) | GroupItem::Keys(_) => Ok(sets),
        }
    }

    /// Unlike ORDER BY, GROUP BY prefers a column of FROM to an output of the same name.
    fn group_key(&mut self, key: &Expression, outputs: &mut Outputs) -> Bound<Expr> {
        let in_from = match key {
            Expression::Column(ColumnName { table: None, name }) => {
                self.unqualified(self.levels.len() - 1, name)?.is_some()
            }
            _ => false,
        };
        if !in_from && let Some(position) = output_named("GROUP BY", key, outputs)? {
            self.settle_output(outputs, position)?;
            self.forbid_deferred(&outputs.exprs[position])?;
            check_ordered(outputs.columns[position].ty)?;
            return Ok(outputs.exprs[position].clone());
        }
        let typed = self.bind(key)?;
        let (expr, ty) = self.settle(typed)?;
        self.forbid_deferred(&expr)?;
        check_ordered(ty).map(|()| expr)
    }

    fn forbid_deferred(&self, key: &Expr) -> Bound<()> {
        let call = |part: &Expr| Deferred::index(part).map(|it| &self.level().deferred[it]);
        let is_window = |call: &Deferred| matches!(call, Deferred::Window(_));
        let (state, calls) = if contains(key, &|it| call(it).is_some_and(|it| !is_window(it))) {
            (SqlState::GROUPING_ERROR, "aggregate")
        } else if contains(key, &|it| call(it).is_some()) {
            (SqlState::WINDOWING_ERROR, "window")
        } else {
            return Ok(());
        };
        let message = format!("{calls} functions are not allowed in GROUP BY");
        Err(SqlError::new(state, message))
    }

    /// Groups `input`, and rewrites `readers` and the level's window functions to read the groups.
    pub(super) fn group(
        &mut self,
        input: Relation,
        mut groups: Groups,
        mut having: Option<Expr>,
        readers: Vec<&mut Expr>,
    ) -> Bound<Relation> {
        let mut deferred = std::mem::take(&mut self.level_mut().deferred);
        let (mut aggregates, mut masks, mut windowed) = (Vec::new(), Vec::new(), Vec::new());
        let mut places = Vec::new();
        for call in &mut deferred {
            places.push(match call {
                Deferred::Aggregate(aggregate) => {
                    aggregates.push(aggregate.clone());
                    Some(Ok(aggregates.len() - 1))
                }
                Deferred::Grouping(keys) => {
                    masks.push(groups.masks(keys)?);
                    Some(Err(masks.len() - 1))
                }
                Deferred::Window(_) => {
                    windowed.extend(call.exprs_mut());
                    None
                }
            });
        }
        let mut readers: Vec<&mut Expr> = readers.into_iter().chain(windowed).collect();
        readers.extend(&mut having);
        self.add_dependents(&mut groups, &readers);

        let keys = groups.keys.clone();
        let count = aggregates.len();
        let relation = groups.aggregate(input, aggregates, &masks)?;
        let first = relation.width() - count;
        let column = |place| match place {
            Ok(aggregate) => Expr::Column(first + aggregate),
            Err(mask) => Expr::Column(keys.len() + mask),
        };
        let calls = places.into_iter().map(|it| it.map(column)).collect();
        let layout = Layout { keys: &keys, calls };
        for reader in readers {
            self.regroup(reader, &layout)?;
        }
        self.level_mut().deferred = deferred;
        Ok(relation.filter(having))
    }

    /// Where every group has one row of a table, its columns are as good as keys.
    fn add_dependents(&self, groups: &mut Groups, readers: &[&mut Expr]) {
        for placed in &self.level().tables {
            let column = |position: usize| Expr::Column(placed.first_column + position);
            let in_every_set = |&position: &usize| {
                let key = groups.keys.iter().position(|it| *it == column(position));
                key.is_some_and(|key| groups.sets.iter().all(|set| set.contains(&key)))
            };
            let table = &placed.table;
            if table.primary_index.is_none() || !table.key.iter().all(in_every_set) {
                continue;
            }
            for column in (0..table.columns.len()).map(column) {
                if (readers.iter()).any(|it| contains(it, &|part| *part == column))
                    && !groups.keys.contains(&column)
                {
                    let key = place(&mut groups.keys, column);
                    groups.sets.iter_mut().for_each(|set| set.push(key));
                }
            }
        }
    }

    fn regroup(&self, expr: &mut Expr, layout: &Layout<'_>) -> Bound<()> {
        if let Some(key) = layout.keys.iter().position(|key| identical(key, expr)) {
            *expr = Expr::Column(key);
        } else if let Some(index) = Deferred::index(expr) {
            if let Some(column) = &layout.calls[index] {
                expr.clone_from(column);
            }
        } else if let Expr::Apply(_, operands) = expr {
            for operand in operands {
                self.regroup(operand, layout)?;
            }
        } else if let Expr::Column(_) = expr {
            return Err(self.ungrouped(expr));
        }
        Ok(())
    }

    fn ungrouped(&self, column: &Expr) -> SqlError {
        let name = self.level().items.iter().find_map(|item| {
            let found = item.columns.iter().find(|it| it.value == *column)?;
            Some(format!(
                "{}.{}",
                item.name.as_ref()?,
                found.description.name
            ))
        });
        let message = format!(
            "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
            name.as_deref().unwrap_or("*")
        );
        SqlError::new(SqlState::GROUPING_ERROR, message)
    }
}

impl Groups {
    /// The value of `GROUPING(arguments)` in each set.
    fn masks(&self, arguments: &[Expr]) -> Bound<Vec<i64>> {
        let key = |argument| self.keys.iter().position(|key| identical(key, argument));
        let Some(keys) = arguments.iter().map(key).collect::<Option<Vec<_>>>() else {
            let message =
                "arguments to GROUPING must be grouping expressions of the associated query level";
            return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
        };
        let mask = |set: &Vec<usize>| {
            (keys.iter()).fold(0, |mask, key| mask << 1 | i64::from(!set.contains(key)))
        };
        Ok(self.sets.iter().map(mask).collect())
    }

    /// Its row has the keys, then the masks, and ends with the aggregates.
    fn aggregate(
        mut self,
        input: Relation,
        mut aggregates: Vec<Aggregate>,
        masks: &[Vec<i64>],
    ) -> Bound<Relation> {
        let mut input = expand_sets(input, &mut self.keys)?;
        if self.sets.len() > 1 || !masks.is_empty() {
            input = self.repeat_for_each_set(input, &mut aggregates, masks);
        }
        Ok(Relation::Aggregate {
            input: Box::new(input),
            keys: self.keys,
            aggregates,
        })
    }

    /// Joins each row to a row for each set, which says which keys count. An outer join, because
    /// the empty set has its group even if there are no rows.
    fn repeat_for_each_set(
        &mut self,
        input: Relation,
        aggregates: &mut [Aggregate],
        masks: &[Vec<i64>],
    ) -> Relation {
        let describe = |(number, set): (usize, &Vec<usize>)| {
            let flags = (0..self.keys.len()).map(|key| Value::from(set.contains(&key)));
            let masks = masks.iter().map(|masks| masks[number].into());
            let last = [(number as i64).into(), set.is_empty().into()];
            flags.chain(masks).chain(last).map(Expr::Constant).collect()
        };
        let sets = Relation::Values(self.sets.iter().enumerate().map(describe).collect());
        let mut columns = (input.width()..).map(Expr::Column);
        let mut next = || columns.next().expect("they never end");
        let is_row = next();
        for key in &mut self.keys {
            let arms = vec![next(), key.clone(), Expr::Constant(Value::Null)];
            *key = Expr::Apply(Operation::Case, arms);
        }
        self.keys.extend((0..=masks.len()).map(|_| next()));
        let is_empty_set = next();
        for aggregate in aggregates {
            let conditions = [is_row.clone()].into_iter().chain(aggregate.filter.take());
            aggregate.filter = Expr::all(conditions.collect());
        }
        let mut row = columns_of(&input);
        row.push(Expr::Constant(true.into()));
        let join = Relation::Join(Box::new(Join {
            kind: JoinKind::Right,
            left: input.project(row),
            right: sets,
            condition: None,
            bindings: Vec::new(),
        }));
        join.filter(Some(Expr::Apply(Operation::Or, vec![is_row, is_empty_set])))
    }
}

/// Each of `sets` joined with each of `choices`.
fn product(sets: &[Vec<usize>], choices: &[Vec<usize>]) -> Bound<Sets> {
    check_count(sets.len() * choices.len())?;
    let pairs = (sets.iter()).flat_map(|set| choices.iter().map(move |choice| (set, choice)));
    let union = |(set, choice): (&Vec<usize>, &Vec<usize>)| {
        let mut union = [&set[..], choice].concat();
        union.sort_unstable();
        union.dedup();
        union
    };
    Ok(pairs.map(union).collect())
}

fn check_count(sets: usize) -> Bound<()> {
    if sets > MAX_SETS {
        return Err(too_complex(&format!(
            "too many grouping sets present (maximum {MAX_SETS})"
        )));
    }
    Ok(())
}
