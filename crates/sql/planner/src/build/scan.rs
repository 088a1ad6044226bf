//! Reading one table: by its primary key, by one of its indexes, or by several for the arms of an OR.

use std::sync::Arc;

use base::TableId;
use catalog::Table;
use types::{Direction, Expr, Limit, Operation, Output, Padding, Selection};

use super::estimate::{KEY_COST, TABLE_ROWS};
use super::order::MAX_EFFORT;
use super::shape::place_among;
use super::spread::DELIVERY_COST;
use super::{Built, Demand, Estimate, Need, cheapest};
use crate::access::{KeyColumn, MAX_SPLITS};
use crate::expr::{
    Id, all_of, columns_of, conjuncts, disjuncts, fill_slots, fixed_column, place, renumber,
    suits_any_row,
};
use crate::tree::{Ordered, Repetition, Scan, Shaped, Tree};
use crate::{Access, Binding, Choice, Fetch, Node, Planner, Purpose, Read};

/// An OR with more arms than this is not read arm by arm.
const MAX_ARMS: usize = 16;

/// What the shards are to do for a scan.
#[derive(Clone)]
pub(super) struct Task<'a> {
    pub scan: &'a Scan,
    /// Of its table, if that has statistics.
    pub rows: Option<f64>,
    /// Its conditions are pure, and each reads a column.
    pub demand: Demand,
    pub hoisted: Vec<Binding>,
    pub guards: Vec<Expr>,
    /// Conditions that call immutable routines. They are met later, but an index may serve them too.
    pub calling: Vec<Expr>,
}

impl Task<'_> {
    /// The way is `then` if `proviso` holds, which must be pure. As in a read, nothing is called
    /// for it unless the guards hold.
    pub fn choice(&self, proviso: Expr, then: Node, otherwise: Node) -> Choice {
        let is_needed = |it: &&Binding| fill_slots(&proviso, std::slice::from_ref(it)) != proviso;
        let hoisted = Vec::from_iter(self.hoisted.iter().filter(is_needed).cloned());
        Choice {
            guard: all_of(self.guards.clone()).filter(|_| !hoisted.is_empty()),
            hoisted,
            condition: proviso,
            then,
            otherwise,
        }
    }
}

/// Rows or entries, as they are stored.
pub(super) struct Store {
    pub id: TableId,
    pub index: Option<usize>,
    pub layout: Vec<Id>,
    /// The columns by which they are in order.
    pub key: Vec<KeyColumn>,
    /// How many of those make a key, if none of them is null.
    pub naming: usize,
    /// How many of those it was declared with.
    pub declared: usize,
    /// Which of them picks the shard.
    pub placed_by: usize,
    pub entries: f64,
}

impl Planner {
    pub(super) fn scan(&mut self, scan: &Scan, mut demand: Demand) -> Built {
        if let Some(router) = self.catalog().router(&scan.table) {
            return self.scan_partitions(scan, &router, demand);
        }
        self.facts.note_scan(&scan.table, scan.first);
        let has_options =
            demand.conditions.iter().any(|it| disjuncts(it).len() > 1) || demand.order.len() > 1;
        if has_options
            || !(scan.table.indexes.is_empty()
                || demand.conditions.is_empty() && demand.order.is_empty())
        {
            self.facts.note_choice();
        }
        let is_fixed = |by: &Expr| {
            let mut fixed = demand.conditions.iter().filter_map(fixed_column);
            !by.reads_columns() || fixed.any(|(id, _)| *by == Expr::Column(id))
        };
        demand.order.retain(|it| !is_fixed(&it.by));
        let (task, rest) = self.task_for(scan, demand);
        let plain = self.best_path(&task);
        let mut paths = Vec::new();
        for or in rest.conditions.iter().take(MAX_SPLITS) {
            if let Some(found) = self.by_joined_arms(&task, or) {
                let mut rest = rest.clone();
                rest.conditions.retain(|it| it != or);
                paths.push(self.meet(found, rest));
            }
        }
        paths.push(self.meet(plain, rest.clone()));
        cheapest(paths, &rest.need)
    }

    /// Divides a demand into what the shards are to do, and what is then left to the coordinator.
    fn task_for<'s>(&mut self, scan: &'s Scan, mut demand: Demand) -> (Task<'s>, Demand) {
        let (mut hoisted, mut guards, mut calling) = (Vec::new(), Vec::new(), Vec::new());
        let indexes_calls = scan.table.computes_by_routines();
        guards.extend(demand.conditions.extract_if(.., |it| !it.reads_columns()));
        let must_wait = |it: &Expr| self.is_timed(it) && !scan.may_search_by(it);
        let timed = Vec::from_iter(demand.conditions.iter().filter(|it| must_wait(it)).cloned());
        for condition in demand
            .conditions
            .iter_mut()
            .filter(|it| !timed.contains(it))
        {
            let (mut shipped, mut bindings) = (condition.clone(), Vec::new());
            self.hoist_for_search(&mut shipped, &mut bindings);
            if shipped.is_pure() {
                *condition = shipped;
            } else if indexes_calls && self.catalog().is_immutable(&shipped) {
                calling.push(shipped);
            } else {
                continue;
            }
            bindings.retain(|it| !hoisted.contains(it));
            hoisted.extend(bindings);
        }
        let (demand, rest) =
            demand.split(|it| (it.is_pure() && !timed.contains(it)).then(|| it.clone()));
        let task = Task {
            scan,
            rows: self.facts.rows_of(&scan.table),
            demand,
            hoisted,
            guards,
            calling,
        };
        (task, rest)
    }

    /// For an OR that has subqueries, as `payer IN (..) OR payee IN (..)` does. Each arm may become a join.
    fn by_joined_arms(&mut self, task: &Task<'_>, or: &Expr) -> Option<Built> {
        let (rows, arms, key) = (task.rows?, disjuncts(or), task.scan.key());
        let is_flat = |arm: &&Expr| conjuncts(arm).iter().all(|it| disjuncts(it).len() == 1);
        let suits = self.may_spread
            && self.effort <= MAX_EFFORT
            && (2..=MAX_ARMS).contains(&arms.len())
            && arms.iter().all(is_flat)
            && suits_any_row(or)
            && or.contains(&|it| matches!(it, Operation::Subquery(_)));
        let all = suits.then(|| Shaped::new(Tree::Scan(task.scan.clone()), task.store().layout))?;
        let mut sides = Vec::new();
        for arm in arms {
            let conditions = conjuncts(arm).into_iter().chain(&task.guards).cloned();
            let joined = self.filtered(all.clone(), conditions.collect());
            // The scan itself may be run again.
            let joined = self.with_ties_broken(joined.ok()?, Repetition::Correlated);
            sides.push(self.whole(&Shaped {
                columns: key.clone(),
                ..joined
            }));
        }
        let keys = self.concatenate(sides, key.clone());
        self.facts.note_share(or, keys.estimate.rows / rows);
        let keys = self.deduplicate(keys, &key);
        Some(self.fetch(task, keys, task.demand.clone()))
    }

    pub(super) fn purpose_of(&self, scan: &Scan) -> Purpose {
        let columns = scan.first..scan.first + scan.table.columns.len();
        (self.locked_scans.range(columns).next()).map_or(Purpose::Read, |_| Purpose::Lock)
    }

    fn best_path(&mut self, task: &Task<'_>) -> Built {
        let (table, need, rows) = (&task.scan.table, &task.demand.need, task.store());
        let (mut paths, mut conditional) = (
            vec![self.read(task, &rows, task.demand.clone())],
            Vec::new(),
        );
        // Rows that are named are read by name, whatever else the statistics say. Locks depend on that.
        if task.rows.is_some() && names_its_rows(task, &rows) {
            return paths.remove(0);
        }
        let suits =
            |it: &catalog::Index| it.is_readable() && !self.unsuited_indexes.contains(&it.oid);
        let readable = (0..table.indexes.len()).filter(|&it| suits(&table.indexes[it]));
        let (inverted, ordered): (Vec<_>, Vec<_>) =
            readable.partition(|&it| table.indexes[it].is_inverted());
        for index in ordered {
            match self
                .by_index(task, index)
                .map(|(built, provisos)| (built, all_of(provisos)))
            {
                Some((built, None)) => paths.push(built),
                Some((built, Some(proviso))) => conditional.push((built, proviso)),
                None => {}
            }
        }
        if !table.indexes.is_empty() {
            let ors = task
                .demand
                .conditions
                .iter()
                .filter(|it| (2..=MAX_ARMS).contains(&disjuncts(it).len()));
            for or in ors.take(MAX_SPLITS) {
                paths.push(self.by_arms(task, &disjuncts(or)));
                paths.extend(self.by_ordered_arms(task, or));
            }
        }
        let mut best = cheapest(paths, need);
        let (to_beat, layout) = (
            best.estimate.price(need),
            Vec::from_iter(task.demand.columns.clone()),
        );
        conditional.retain(|(it, proviso)| {
            it.estimate.price(need) < to_beat
                && proviso.is_pure()
                && self.facts.truth(&fill_slots(proviso, &task.hoisted)) != Some(false)
        });
        conditional
            .sort_by(|(a, _), (b, _)| b.estimate.price(need).total_cmp(&a.estimate.price(need)));
        for (built, proviso) in conditional {
            let estimate = built.estimate;
            let then = self.arrange(built, &layout).node;
            let choice = task.choice(proviso, then, self.arrange(best, &layout).node);
            best = self.built(choice, layout.clone(), estimate);
        }
        inverted
            .into_iter()
            .fold(best, |best, it| self.or_by_inverted_index(task, it, best))
    }

    /// Finds the keys for each arm of an OR by whatever suits that arm, and then fetches the rows.
    fn by_arms(&mut self, task: &Task<'_>, arms: &[&Expr]) -> Built {
        let key = task.scan.key();
        let keys_for = |arm: &&Expr| {
            let conditions = conjuncts(arm)
                .into_iter()
                .map(|it| fill_slots(it, &task.hoisted));
            let demand = Demand {
                conditions: conditions.chain(task.guards.clone()).collect(),
                ..Demand::of_columns(key.iter().copied().collect())
            };
            let keys = self.scan(task.scan, demand);
            self.arrange(keys, &key)
        };
        let sides = arms.iter().map(keys_for).collect();
        let keys = self.concatenate(sides, key.clone());
        let estimate = keys.estimate;
        let keys = self.deduplicate(keys, &key);
        let built = self.fetch(task, Built { estimate, ..keys }, task.demand.clone());
        // The OR is tested again, but drops no more rows.
        let rows = task
            .rows
            .map(|all| all * self.facts.share(&task.demand.conditions));
        let estimate = Estimate {
            rows: rows.unwrap_or(0.0).max(built.estimate.rows),
            ..built.estimate
        };
        self.estimated(built, estimate)
    }

    /// Likewise, for the first few rows in some order. They are among the first few of each arm.
    fn by_ordered_arms(&mut self, task: &Task<'_>, or: &Expr) -> Option<Built> {
        let (
            key,
            Demand {
                conditions,
                order,
                need,
                ..
            },
        ) = (task.scan.key(), &task.demand);
        let others = Vec::from_iter(conditions.iter().filter(|it| *it != or));
        let arms = Vec::from_iter(
            disjuncts(or)
                .into_iter()
                .map(|arm| [conjuncts(arm), others.clone()].concat()),
        );
        if task.rows.is_none()
            || need.count().is_none()
            || arms.iter().flatten().any(|it| disjuncts(it).len() > 1)
        {
            return None;
        }
        let columns = &columns_of(order.iter().map(|it| &it.by)) | &key.iter().copied().collect();
        let (layout, mut sides) = (Vec::from_iter(columns.clone()), Vec::new());
        for arm in arms {
            let conditions = arm.into_iter().map(|it| fill_slots(it, &task.hoisted));
            let conditions = conditions.chain(task.guards.clone()).collect();
            let side = self.scan(
                task.scan,
                Demand {
                    columns: columns.clone(),
                    conditions,
                    ..task.demand.clone()
                },
            );
            let side = self.arrange(side, &layout);
            sides.push(self.cut(side, need));
        }
        let keys = self.concatenate(sides, layout);
        let keys = self.deduplicate(keys, &key);
        let keys = self.sort(keys, order, need);
        Some(self.fetch(task, keys, Demand::of_columns(task.demand.columns.clone())))
    }

    /// The table's rows for the keys that `input` has, as they are demanded.
    pub(super) fn fetch(&mut self, task: &Task<'_>, input: Built, mut demand: Demand) -> Built {
        let Scan { table, first } = task.scan;
        let stored: Vec<_> = (*first..first + table.columns.len()).collect();
        let conditions = std::mem::take(&mut demand.conditions);
        let layout = Vec::from_iter(demand.columns_read());
        let input = self.arrange(input, &task.scan.key());
        let output = Output::Rows {
            columns: layout.iter().map(|id| Expr::Column(id - first)).collect(),
            order: Vec::new(),
            limit: None,
        };
        self.note_read(table.id);
        let fetch = Fetch {
            input: input.node,
            table: table.clone(),
            hoisted: task.hoisted.clone(),
            selection: selection(table.padding.clone(), &conditions, &stored, output),
            purpose: self.purpose_of(task.scan),
        };
        let estimate = match task.rows {
            Some(_) => input.estimate.after_a_round_trip(),
            None => input.estimate,
        };
        let estimate = self.filtered_estimate(estimate.looking_up(KEY_COST), &conditions);
        let built = self.built(fetch, layout, estimate);
        self.meet(built, demand)
    }

    fn note_read(&mut self, store: base::TableId) {
        if !self.plan_context.read.contains(&store) {
            self.plan_context.read.push(store);
        }
    }

    /// Meets a demand from the rows of one store.
    pub(super) fn read(&mut self, task: &Task<'_>, store: &Store, mut demand: Demand) -> Built {
        let mut conditions = std::mem::take(&mut demand.conditions);
        let all_conditions = task.rows.map(|_| conditions.clone());
        let access = store.access(&task.scan.table, &mut conditions);
        if access.names_whole_keys() && (0..store.naming).all(|it| access.has_one_value(it)) {
            demand.order.clear();
        }
        let overall = store.direction(&demand.order, |it| access.has_one_value(it));
        let direction = overall.or_else(|| store.direction_in_each_span(&access, &demand));
        let takes_first = direction.is_some() || demand.order.is_empty();
        let limit = (demand.need.count()).map(if takes_first {
            Limit::First
        } else {
            Limit::Top
        });
        let layout = Vec::from_iter(match overall {
            Some(_) => demand.columns.clone(),
            None => demand.columns_read(),
        });
        let stored = |&id: &Id| place(&Expr::Column(id), &store.layout);
        let mut columns = layout.iter().map(stored).collect();
        let order = (demand.order.iter())
            .filter(|_| direction.is_some() || limit.is_some())
            .map(|it| it.at(place_among(place(&it.by, &store.layout), &mut columns)))
            .collect();
        let mut estimate = match &all_conditions {
            Some(all) => self.reading(&access, store, [all, &conditions]),
            None => Estimate::reading(&access, store, &conditions),
        };
        if overall.is_none() && !demand.order.is_empty() && limit.is_some() {
            estimate = task.cut_at_shards(estimate, &demand.need, direction);
        }
        let table = &task.scan.table;
        let padding = store.padding(table);
        let output = Output::Rows {
            columns,
            order,
            limit,
        };
        let read = Read {
            table: table.clone(),
            index: store.index,
            hoisted: task.hoisted.clone(),
            guard: all_of(task.guards.clone()),
            access,
            selection: selection(padding, &conditions, &store.layout, output),
            sides: Vec::new(),
            direction,
            width: layout.len(),
            lock: None,
            locks_for_write: false,
            purpose: self.purpose_of(task.scan),
        };
        self.note_read(store.id);
        let built = self.built(read, layout, estimate);
        match overall {
            Some(_) => built,
            None => self.sort(built, &demand.order, &demand.need),
        }
    }
}

impl Task<'_> {
    /// Of a read whose spans each give only what is needed. With a `direction`, they read no more either.
    fn cut_at_shards(&self, all: Estimate, need: &Need, direction: Option<Direction>) -> Estimate {
        let limited = all.limited(need);
        let cost = match (self.rows, direction) {
            (None, _) => all.cost,
            (Some(_), Some(_)) => limited.cost,
            (Some(_), None) => all.cost - DELIVERY_COST * (all.rows - limited.rows),
        };
        Estimate { cost, ..limited }
    }

    /// That of the table's rows.
    pub(super) fn store(&self) -> Store {
        let (table, first) = (&self.scan.table, self.scan.first);
        Store {
            id: table.id,
            index: None,
            layout: (first..first + table.columns.len()).collect(),
            key: KeyColumn::of_table(table, first).collect(),
            naming: table.key.len(),
            declared: table.key.len(),
            placed_by: 0,
            entries: self.rows.unwrap_or(TABLE_ROWS),
        }
    }
}

impl Scan {
    pub(crate) fn key(&self) -> Vec<Id> {
        self.table.key.iter().map(|it| self.first + it).collect()
    }

    /// Whether `value` is in the table's primary key, or among the keys of one of its indexes.
    pub(super) fn is_indexed(&self, value: &Expr) -> bool {
        let mut keys = self.table.indexes.iter().flat_map(|it| &it.keys);
        matches!(value, Expr::Column(id) if self.key().contains(id))
            || keys.any(|key| renumber(&key.value, |column| self.first + column) == *value)
    }

    /// Whether an index might find the rows that meet `condition`.
    fn may_search_by(&self, condition: &Expr) -> bool {
        match condition {
            Expr::Apply(Operation::And, parts) => parts.iter().any(|it| self.may_search_by(it)),
            Expr::Apply(Operation::Or, parts) => parts.iter().all(|it| self.may_search_by(it)),
            Expr::Apply(_, operands) => operands.iter().any(|it| self.is_indexed(it)),
            Expr::Column(_) | Expr::Constant(_) | Expr::Parameter(_) => false,
        }
    }
}

impl Store {
    /// Takes out of `conditions` those that the access sees to.
    fn access(&self, table: &Table, conditions: &mut Vec<Expr>) -> Access {
        let mut access = Access::over(self.id, &self.key[..self.naming], conditions);
        access.placed_by = self.placed_by;
        if let Some(place) = self.index {
            (access.stored_labels).clone_from(&table.indexes[place].stored_labels);
        }
        access
    }

    fn padding(&self, table: &Table) -> Padding {
        (self.index).map_or_else(
            || table.padding.clone(),
            |it| table.padding_of(&table.indexes[it]),
        )
    }

    /// Spans that are each in order can each stop at a limit, though their rows must then be sorted.
    fn direction_in_each_span(&self, access: &Access, demand: &Demand) -> Option<Direction> {
        let helps = demand.need.count().is_some() && !access.names_whole_keys();
        let is_fixed = |position| access.has_one_value_in_each_span(position);
        self.direction(&demand.order, is_fixed).filter(|_| helps)
    }

    /// The way to read it that gives rows in this order, if the columns that are `fixed` are so.
    fn direction(&self, order: &[Ordered], is_fixed: impl Fn(usize) -> bool) -> Option<Direction> {
        let direction = order.first()?.direction;
        let mut order = order.iter().peekable();
        for (position, column) in self.key.iter().enumerate() {
            let stored = Ordered::as_stored(Expr::Column(column.id), direction);
            let is_this = |it: &&Ordered| {
                (&it.by, it.direction) == (&stored.by, direction)
                    && (column.is_not_null || it.nulls == stored.nulls)
            };
            if order.next_if(is_this).is_none() && !is_fixed(position) {
                return order.peek().is_none().then_some(direction);
            }
        }
        // No two rows have the same key, so nothing further can reorder them.
        Some(direction)
    }
}

fn names_its_rows(task: &Task<'_>, rows: &Store) -> bool {
    Access::over(rows.id, &rows.key, &mut task.demand.conditions.clone()).names_whole_keys()
}

fn selection(
    padding: Padding,
    conditions: &[Expr],
    stored: &[Id],
    output: Output,
) -> Arc<Selection> {
    Arc::new(Selection {
        padding,
        filter: all_of(conditions.iter().map(|it| place(it, stored)).collect()),
        ..Selection::of(output)
    })
}
