//! A write to a partitioned table finds its rows as any other does, and hands each to a write of
//! the partition that has it, or is to have it.

use std::rc::Rc;

use binder::Resolution;
use catalog::{Catalog, Leaf, Oid, Router, Table, TriggerLevel, repositioned};
use types::Expr;

use super::{Given, Insert, Method, Rewrite, Target, Upsert, Write};
use crate::{Firings, Reentry};

pub struct Routing {
    pub router: Rc<Router>,
    /// One for each of the router's leaves.
    pub writes: Vec<Write>,
}

impl Write {
    /// Gives it its routing, if its table is partitioned.
    pub(super) fn route(&mut self, events: &Firings, reentry: &mut Reentry, catalog: &Rc<Catalog>) {
        let Some(router) = catalog.router(&self.target.table) else {
            return;
        };
        let writes = router
            .leaves
            .iter()
            .map(|leaf| self.for_leaf(leaf, events, reentry, catalog))
            .collect();
        self.routing = Some(Box::new(Routing { router, writes }));
    }

    fn for_leaf(
        &self,
        leaf: &Leaf,
        events: &Firings,
        reentry: &mut Reentry,
        catalog: &Rc<Catalog>,
    ) -> Self {
        let table = with_row_triggers_alone(leaf.table.clone());
        let mut firings = Firings {
            events: events.events.clone(),
            assigned: columns_in(leaf, &events.assigned),
        };
        let (method, returning) = match &self.method {
            Method::Rewrite(Rewrite {
                rows,
                assigned,
                may_repeat,
            }) => {
                // A row that moves is deleted from one partition, and inserted in another.
                let moves = [catalog::TriggerEvent::Delete, catalog::TriggerEvent::Insert];
                firings.events.extend(assigned.iter().flat_map(|_| moves));
                let assigned = assigned.as_ref().map(|it| columns_in(leaf, it));
                (
                    Method::Rewrite(Rewrite {
                        rows: rows.clone(),
                        assigned,
                        may_repeat: *may_repeat,
                    }),
                    None,
                )
            }
            Method::Insert(insert) => {
                let upsert = insert
                    .upsert
                    .as_ref()
                    .map(|it| it.for_leaf(&self.target.table, leaf, catalog).into());
                let returning = self.returning.as_ref().filter(|_| upsert.is_some());
                let returning =
                    returning.map(|all| all.iter().map(|it| expr_in(leaf, it)).collect());
                (
                    Method::Insert(Insert {
                        given: Given::Listed(Vec::new()),
                        completion: None,
                        upsert,
                    }),
                    returning,
                )
            }
            Method::Mutate(_) | Method::Merge(..) => {
                unreachable!("no partitioned table is written so")
            }
        };
        reentry.add_table(&table, &firings, catalog);
        Self {
            target: Target::new(&table, catalog, false),
            method,
            routing: None,
            blind_method: None,
            returning,
            tag: self.tag,
            overlap: self.overlap,
            firings: firings.on(&table),
        }
    }
}

impl Upsert {
    fn for_leaf(&self, parent: &Table, leaf: &Leaf, catalog: &Rc<Catalog>) -> Self {
        let named = Vec::from_iter(
            self.arbiters
                .iter()
                .filter_map(|it| Some(it.as_ref().or(parent.primary_index.as_ref())?.oid)),
        );
        let has_say = |it: &&catalog::Index| {
            (self.is_for_any_index && it.is_unique() && it.state >= catalog::IndexState::WriteOnly)
                || descends(catalog, &leaf.table, it.oid, &named)
        };
        let arbiters = leaf.table.all_indexes().filter(has_say);
        let own = |it: &Expr| expr_in(leaf, it);
        Self {
            arbiters: arbiters
                .map(|it| (it.id != leaf.table.id).then(|| it.clone()))
                .collect(),
            is_for_any_index: self.is_for_any_index,
            resolution: self.resolution.as_ref().map(
                |Resolution {
                     view,
                     filter,
                     columns,
                     values,
                 }| Resolution {
                    view: view.as_ref().map(|(name, it)| (name.clone(), own(it))),
                    filter: filter.as_ref().map(own),
                    columns: columns_in(leaf, columns),
                    values: values.iter().map(own).collect(),
                },
            ),
        }
    }
}

/// Whether a partition has `index` from one of `originals`, by way of however many levels.
fn descends(catalog: &Rc<Catalog>, table: &Table, index: Oid, originals: &[Oid]) -> bool {
    let above = table
        .partition
        .as_ref()
        .and_then(|it| catalog.table(it.parent).zip(it.original_of(index)));
    above.is_some_and(|(parent, original)| {
        originals.contains(&original) || descends(catalog, parent, original, originals)
    })
}

/// Only the table that a statement names fires its statement triggers.
fn with_row_triggers_alone(mut table: Rc<Table>) -> Rc<Table> {
    if table
        .triggers
        .iter()
        .any(|it| it.level != TriggerLevel::Row)
    {
        Rc::make_mut(&mut table)
            .triggers
            .retain(|it| it.level == TriggerLevel::Row);
    }
    table
}

fn columns_in(leaf: &Leaf, columns: &[usize]) -> Vec<usize> {
    columns.iter().filter_map(|at| leaf.places[*at]).collect()
}

/// `expr` reads one of the parent's rows, or two of them side by side.
fn expr_in(leaf: &Leaf, expr: &Expr) -> Expr {
    let (width, own_width) = (leaf.places.len(), leaf.sources.len());
    repositioned(expr, &|at| {
        Some(at / width * own_width + leaf.places[at % width]?)
    })
}
