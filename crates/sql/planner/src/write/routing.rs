//! Which table stores each row of a write.
//!
//! A write finds, works out and returns its rows as the table that it names has them. Only what
//! becomes of one row goes by its [`Home`]: that table itself, or one of its partitions.

use std::borrow::Cow;
use std::rc::Rc;
use std::sync::Arc;

use base::Key;
use catalog::{Catalog, Index, IndexState, Leaf, Oid, Router, Table, TriggerEvent, repositioned};
use protocol::Change;
use types::{Action, Assignment, Expr, Mutation, SqlError, SqlState, Value, key};

use super::{Method, Mutate, Rewrite, Target, Upsert, Write};
use crate::{Firings, Reentry};

pub struct Routing {
    router: Rc<Router>,
    may_move_rows: bool,
    /// For each of the router's leaves, its target and its [arbiters](Home::arbiters).
    pub(super) partitions: Vec<(Target, Vec<Option<Index>>)>,
}

/// The table that stores a row.
#[derive(Clone, Copy)]
pub struct Home<'a> {
    pub target: &'a Target,
    /// Its own unique indexes that have a say in an upsert, in order. `None` is the primary key.
    pub arbiters: &'a [Option<Index>],
    /// Among the named table's partitions, in the order of their bounds.
    pub place: usize,
    /// `None` if it is the table that the write names.
    leaf: Option<&'a Leaf>,
}

impl<'a> Home<'a> {
    pub fn table(self) -> &'a Rc<Table> {
        &self.target.table
    }

    /// A row of the named table, as this one stores it.
    pub fn stored<'r>(self, row: impl Into<Cow<'r, [Value]>>) -> Cow<'r, [Value]> {
        match self.leaf {
            Some(leaf) => leaf.row_from_parent(&row.into()).into(),
            None => row.into(),
        }
    }

    /// One of its rows, as the named table has it.
    pub fn named(self, row: Vec<Value>) -> Vec<Value> {
        match self.leaf {
            Some(leaf) => leaf.row_for_parent(&row),
            None => row,
        }
    }

    /// Its own positions for these columns of the named table.
    pub fn columns(self, columns: &[usize]) -> Cow<'_, [usize]> {
        match self.leaf {
            Some(leaf) => columns_in(leaf, columns).into(),
            None => columns.into(),
        }
    }

    /// An expression that reads a row of the named table, for one of its own.
    pub fn expr(self, expr: &Expr) -> Cow<'_, Expr> {
        match self.leaf {
            Some(leaf) => Cow::Owned(expr_in(leaf, expr)),
            None => Cow::Borrowed(expr),
        }
    }

    /// Whether an update that makes this of one of its rows must find the row another partition.
    pub fn is_left_by(self, row: &[Value]) -> Result<bool, SqlError> {
        let partition = self.leaf.and_then(|it| it.table.partition.as_ref());
        partition.map_or(Ok(false), |it| Ok(!it.takes(row)?))
    }
}

impl Write {
    /// The table that it names, which stores its rows unless it is partitioned.
    pub fn named_home(&self) -> Home<'_> {
        Home {
            target: &self.target,
            arbiters: self.upsert().map_or(&[], |it| &it.arbiters),
            place: 0,
            leaf: None,
        }
    }

    /// The tables that store its rows.
    pub(crate) fn stores(&self) -> impl Iterator<Item = &Target> {
        let partitions = self.routing.iter().flat_map(|it| &it.partitions);
        let own = self.routing.is_none().then_some(&self.target);
        partitions.map(|(target, _)| target).chain(own)
    }

    /// Turns a change that `mutate` has made for a key of the named table into one for the partition that
    /// would have that row. `None` if no partition would.
    pub fn in_partition(
        &self,
        mutate: &Mutate,
        (key, change): (&Key, &Change),
    ) -> Option<(Home<'_>, Key, Change)> {
        let (table, Change::Mutate(_, parameters)) = (&self.target.table, change) else {
            unreachable!("it is a mutation's");
        };
        let mut row = vec![Value::Null; table.columns.len()];
        for (&column, value) in table.key.iter().zip(key::decode(key).ok()?) {
            row[column] = value;
        }
        let home = self.home_of(&row).ok()?;
        let key = Key::new(home.table().id, key.primary_key(), key.slot());
        let mutation = mutate.in_partitions[home.place].clone();
        Some((home, key, Change::Mutate(mutation, parameters.clone())))
    }

    /// A mutation of the named table's rows, for each of its partitions if it has any. `None` unless a row's
    /// key tells its partition, and the shards can change it there by themselves.
    pub(super) fn in_each_partition(&self, mutation: &Mutation) -> Option<Vec<Arc<Mutation>>> {
        let Some(routing) = &self.routing else {
            return Some(Vec::new());
        };
        let (router, key) = (&routing.router, &self.target.table.key);
        (router.locating.iter().all(|it| key.contains(it))).then_some(())?;
        let adapt = |(leaf, (target, _)): (&Leaf, &(Target, _))| {
            (columns_in(leaf, key) == leaf.table.key).then_some(())?;
            mutation_in(leaf, target, mutation).map(Arc::new)
        };
        let partitions = router.leaves.iter().zip(&routing.partitions);
        partitions.map(adapt).collect()
    }

    /// Where a row of the named table is, or belongs.
    pub fn home_of(&self, row: &[Value]) -> Result<Home<'_>, SqlError> {
        let Some(routing) = &self.routing else {
            return Ok(self.named_home());
        };
        let place = routing.router.route(row)?;
        let (target, arbiters) = &routing.partitions[place];
        Ok(Home {
            target,
            arbiters,
            place,
            leaf: Some(&routing.router.leaves[place]),
        })
    }

    /// The same for a new row. If the named table is a partition too, that must take it.
    pub fn home_for_new(&self, row: &[Value]) -> Result<Home<'_>, SqlError> {
        let table = &self.target.table;
        if let (Some(_), Some(partition)) = (&self.routing, &table.partition)
            && !partition.takes(row)?
        {
            let message = format!(
                "new row for relation \"{}\" violates partition constraint",
                table.name
            );
            return Err(SqlError::new(SqlState::CHECK_VIOLATION, message).with_table(&table.name));
        }
        self.home_of(row)
    }

    /// The key under which a row of the named table is stored.
    pub fn key_of(&self, row: &[Value]) -> Result<Key, SqlError> {
        let home = self.home_of(row)?;
        Ok(home.table().key_of(&home.stored(row)))
    }

    /// Whether it is an UPDATE that may take a row from one partition to another.
    pub fn may_move_rows(&self) -> bool {
        self.routing.as_ref().is_some_and(|it| it.may_move_rows)
    }

    fn upsert(&self) -> Option<&Upsert> {
        match &self.method {
            Method::Insert(insert) => insert.upsert.as_deref(),
            _ => None,
        }
    }

    /// Gives it its routing, if its table is partitioned.
    pub(super) fn route(&mut self, events: &Firings, reentry: &mut Reentry, catalog: &Rc<Catalog>) {
        let Some(router) = catalog.router(&self.target.table) else {
            return;
        };
        let mut firings = events.clone();
        let is_update = matches!(
            self.method,
            Method::Rewrite(Rewrite {
                assigned: Some(_),
                ..
            })
        );
        if is_update {
            // A row that moves is deleted from one partition, and inserted in another.
            (firings.events).extend([TriggerEvent::Delete, TriggerEvent::Insert]);
        }
        let partition = |leaf: &Leaf| {
            firings.assigned = columns_in(leaf, &events.assigned);
            reentry.add_rows(&leaf.table, &firings, catalog);
            let arbiters =
                (self.upsert()).map(|it| it.arbiters_in(leaf, &self.target.table, catalog));
            (
                Target::new(&leaf.table, catalog, false, events.role),
                arbiters.unwrap_or_default(),
            )
        };
        let partitions = router.leaves.iter().map(partition).collect();
        let assigns_a_key = events
            .assigned
            .iter()
            .any(|it| router.locating.contains(it));
        self.routing = Some(Box::new(Routing {
            may_move_rows: is_update && (assigns_a_key || reentry.happens),
            router,
            partitions,
        }));
    }
}

impl Upsert {
    fn arbiters_in(&self, leaf: &Leaf, parent: &Table, catalog: &Catalog) -> Vec<Option<Index>> {
        let named = Vec::from_iter(
            self.arbiters
                .iter()
                .filter_map(|it| Some(it.as_ref().or(parent.primary_index.as_ref())?.oid)),
        );
        let has_say = |it: &&Index| {
            (self.is_for_any_index && it.is_unique() && it.state >= IndexState::WriteOnly)
                || descends(catalog, &leaf.table, it.oid, &named)
        };
        (leaf.table.all_indexes().filter(has_say))
            .map(|it| (it.id != leaf.table.id).then(|| it.clone()))
            .collect()
    }
}

/// Whether a partition has `index` from one of `originals`, by way of however many levels.
fn descends(catalog: &Catalog, table: &Table, index: Oid, originals: &[Oid]) -> bool {
    let above = table
        .partition
        .as_ref()
        .and_then(|it| catalog.table(it.parent).zip(it.original_of(index)));
    above.is_some_and(|(parent, original)| {
        originals.contains(&original) || descends(catalog, parent, original, originals)
    })
}

fn columns_in(leaf: &Leaf, columns: &[usize]) -> Vec<usize> {
    columns.iter().filter_map(|at| leaf.places[*at]).collect()
}

fn expr_in(leaf: &Leaf, expr: &Expr) -> Expr {
    repositioned(expr, &|column| leaf.places[column])
}

/// `None` if more than the row itself must change, as for an index or a check that only this partition has.
fn mutation_in(leaf: &Leaf, target: &Target, mutation: &Mutation) -> Option<Mutation> {
    let assign = |it: &Assignment| {
        let (column, value) = (leaf.places[it.column]?, expr_in(leaf, &it.value));
        let is_local = !target.minds(column) && !target.is_structural(column);
        is_local.then_some(Assignment {
            column,
            value,
            target: it.target,
        })
    };
    let action = match &mutation.action {
        Action::Update { assignments, .. } if leaf.table.row_rules.are_pure() => Action::Update {
            assignments: assignments.iter().map(assign).collect::<Option<_>>()?,
            constraints: leaf.table.row_rules.clone(),
        },
        Action::Delete if !target.minds_deletion() => Action::Delete,
        Action::Update { .. } | Action::Delete => return None,
    };
    Some(Mutation {
        padding: leaf.table.padding.clone(),
        filter: mutation.filter.as_ref().map(|it| expr_in(leaf, it)),
        action,
        echo: mutation.echo,
        reservable: target.reservable_columns(),
    })
}
