//! GROUP BY: turning expressions over rows into expressions over groups.

use parser::ast::{self, ColumnName, Expression, GroupItem};
use types::{Expr, Operation, SqlError, SqlState, Type, Value};

use super::groups::{Groups, Sets, check_count, product};
use super::order::{check_ordered, output_named};
use super::output::check_width;
use super::rewrite::{contains, place};
use super::sets::holds_set;
use super::{Deferred, Outputs};
use crate::Bound;
use crate::algebra::Relation;
use crate::scope::{Clause, Scope};

/// The different keys that a GROUP BY names.
#[derive(Default)]
struct Keys {
    exprs: Vec<Expr>,
    types: Vec<Type>,
    outputs: Vec<Option<usize>>,
    /// Whether two became one, because a cast that changes no value leaves no trace.
    is_conflated: bool,
}

struct Key {
    expr: Expr,
    ty: Type,
    /// See [`Groups::outputs`].
    output: Option<usize>,
}

impl Keys {
    fn add(&mut self, Key { expr, ty, output }: Key) -> Bound<usize> {
        check_ordered(ty)?;
        let mut known = self.exprs.iter().zip(&self.outputs);
        if let Some(position) = known.position(|it| *it.0 == expr && *it.1 == output) {
            self.is_conflated |= self.types[position] != ty;
            return Ok(position);
        }
        let mut known = self.exprs.iter().zip(&self.types);
        self.is_conflated |= known.any(|it| *it.0 == expr && *it.1 != ty);
        self.exprs.push(expr);
        self.types.push(ty);
        self.outputs.push(output);
        check_width(self.exprs.len()).map(|()| self.exprs.len() - 1)
    }
}

/// What computes a deferred call.
enum Place {
    Aggregate(usize),
    Mask(usize),
    /// A window function.
    Later,
}

/// Where things are in the row that grouping makes.
struct Layout<'a> {
    keys: &'a [Expr],
    /// What each deferred call has become, unless it is a window function.
    calls: Vec<Option<Expr>>,
}

impl Scope<'_> {
    pub(super) fn group_by(
        &mut self,
        select: &ast::Select,
        outputs: &mut Outputs,
    ) -> Bound<Option<Groups>> {
        self.enter(Clause::Sets("GROUP BY"));
        let (mut keys, mut sets) = (Keys::default(), Groups::whole().sets);
        for item in &select.group_by {
            let choices = self.sets_of(item, &mut keys, outputs)?;
            sets = product(&sets, &choices)?;
            if sets.len() > 1 {
                self.inputs
                    .count_expressions(sets.len() * keys.exprs.len())?;
            }
        }
        if sets.len() > 1 && keys.is_conflated {
            return Err(SqlError::unsupported(
                "grouping sets of one value under two types",
            ));
        }
        let (keys, outputs) = (keys.exprs, keys.outputs);
        if select.distinct_groupings {
            sets.sort();
            sets.dedup();
        }
        Ok((!select.group_by.is_empty()).then_some(Groups {
            keys,
            sets,
            outputs,
        }))
    }

    fn sets_of(&mut self, item: &GroupItem, keys: &mut Keys, outputs: &mut Outputs) -> Bound<Sets> {
        let parts = match item {
            GroupItem::Keys(written) => {
                let mut set = Vec::new();
                for key in written {
                    set.push(keys.add(self.group_key(key, outputs)?)?);
                }
                return Ok(vec![set]);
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
                let mut prefixes = vec![Vec::new()];
                for set in sets {
                    prefixes.extend(product(&prefixes[prefixes.len() - 1..], &[set])?);
                }
                Ok(prefixes)
            }
            GroupItem::Cube(_) => sets.into_iter().try_fold(vec![Vec::new()], |cube, set| {
                product(&cube, &[set, Vec::new()])
            }),
            GroupItem::Sets(_) | GroupItem::Keys(_) => Ok(sets),
        }
    }

    /// Unlike ORDER BY, GROUP BY prefers a column of FROM to an output of the same name.
    fn group_key(&mut self, key: &Expression, outputs: &mut Outputs) -> Bound<Key> {
        let in_from = match key {
            Expression::Column(ColumnName {
                table: None, name, ..
            }) => self.unqualified(self.levels.len() - 1, name)?.is_some(),
            _ => false,
        };
        let (expr, ty, output) =
            if !in_from && let Some(position) = output_named("GROUP BY", key, outputs)? {
                self.settle_output(outputs, position)?;
                outputs.columns[position].collation.check_sortable()?;
                let ty = outputs.columns[position].ty;
                (outputs.exprs[position].clone(), ty, Some(position))
            } else {
                let typed = self.bind(key)?;
                typed.collation.check_sortable()?;
                let (expr, ty) = self.settle(typed)?;
                let position = outputs.exprs.iter().position(|it| *it == expr);
                (expr, ty, position)
            };
        self.forbid_deferred(&expr)?;
        let output = output.filter(|_| outputs.has_grouping_sets || self.has_effects(&expr));
        Ok(Key { expr, ty, output })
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
    /// The query's outputs are the first readers.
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
                    Place::Aggregate(aggregates.len() - 1)
                }
                Deferred::Grouping(keys) => {
                    masks.push(groups.masks(keys)?);
                    Place::Mask(masks.len() - 1)
                }
                Deferred::Window(_) => {
                    windowed.extend(call.exprs_mut());
                    Place::Later
                }
            });
        }
        let mut readers: Vec<&mut Expr> = readers.into_iter().chain(windowed).collect();
        readers.extend(&mut having);
        self.add_dependents(&mut groups, &readers);

        let (keys, outputs) = (groups.keys.clone(), groups.outputs.clone());
        let (count, percentiles) = (aggregates.len(), self.put_off_fractions(&mut aggregates)?);
        let relation = groups.aggregate(input, aggregates, &masks, |it| self.has_effects(it))?;
        let first = relation.width() - count;
        let relation = self.take_percentiles(relation, first, percentiles)?;
        let column = |place| match place {
            Place::Aggregate(index) => Some(Expr::Column(first + index)),
            Place::Mask(index) => Some(Expr::Column(keys.len() + index)),
            Place::Later => None,
        };
        let calls = places.into_iter().map(column).collect();
        let layout = Layout { keys: &keys, calls };
        for (position, reader) in readers.into_iter().enumerate() {
            match outputs.iter().position(|it| *it == Some(position)) {
                Some(key) => *reader = Expr::Column(key),
                None => self.regroup(reader, &layout)?,
            }
        }
        self.level_mut().deferred = deferred;
        Ok(relation.filter(having))
    }

    /// Where every group has one row of a table, its columns are as good as keys.
    fn add_dependents(&mut self, groups: &mut Groups, readers: &[&mut Expr]) {
        let mut relied_on = Vec::new();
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
            let items = self.level().items.iter();
            let own = items.filter(|it| it.name.as_ref() == Some(&placed.name));
            let oids = own.filter_map(|it| Some(it.hidden_column("tableoid")?.value));
            for column in (0..table.columns.len()).map(column).chain(oids) {
                if (readers.iter()).any(|it| contains(it, &|part| *part == column))
                    && !groups.keys.contains(&column)
                {
                    let key = place(&mut groups.keys, column);
                    groups.sets.iter_mut().for_each(|set| set.push(key));
                    relied_on.push(table.oid);
                }
            }
        }
        for table in relied_on {
            self.views.note_reliance_on_key(table);
        }
    }

    fn regroup(&self, expr: &mut Expr, layout: &Layout<'_>) -> Bound<()> {
        let key = layout.keys.iter().position(|key| key == expr);
        if let Some(key) = key.filter(|_| !self.is_constant(expr)) {
            *expr = Expr::Column(key);
        } else if let Some(index) = Deferred::index(expr) {
            if let Some(column) = &layout.calls[index] {
                expr.clone_from(column);
            }
        } else if self.is_table_oid(expr) {
            return Err(self.ungrouped(expr));
        } else if let Expr::Apply(_, operands) = expr {
            for operand in operands {
                self.regroup(operand, layout)?;
            }
        } else if let Expr::Column(_) = expr {
            return Err(self.ungrouped(expr));
        }
        Ok(())
    }

    fn is_table_oid(&self, expr: &Expr) -> bool {
        // The system's own relations have no keys here, by which PostgreSQL might allow it.
        let tables = self.level().items.iter().filter(|it| it.row_type.is_some());
        let mut oids = tables.filter_map(|it| it.hidden_column("tableoid"));
        matches!(expr, Expr::Apply(Operation::Coalesce, _)) && oids.any(|it| it.value == *expr)
    }

    /// A grouping set may put a null in place of a key that is a constant. That is no reason to do
    /// the same wherever else the query has an equal constant.
    fn is_constant(&self, expr: &Expr) -> bool {
        let varies = |part: &Expr| match part {
            // The column `tableoid` is bound as its value.
            Expr::Constant(Value::Integer(number)) => {
                (self.level().items.iter()).any(|it| it.oid.map(i64::from) == Some(*number))
            }
            // So is the whole row of a table with no columns.
            Expr::Apply(Operation::Record, parts) => parts.len() == 1,
            Expr::Parameter(index) => self.inputs.is_slot(*index),
            _ => matches!(part, Expr::Column(_)),
        };
        expr.is_pure() && !holds_set(expr) && !contains(expr, &varies)
    }

    fn ungrouped(&self, column: &Expr) -> SqlError {
        let name = self.level().items.iter().find_map(|item| {
            let oid = item.hidden_column("tableoid");
            let found = item
                .columns
                .iter()
                .chain(&oid)
                .find(|it| it.value == *column)?;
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
