//! At the default level, nothing that a statement learns from the system catalogs is older than a lock.
//!
//! As with tables, only what it has read counts. So it notes each lookup, and if definitions have changed
//! by its fence, it makes each again in the catalog of that moment.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use catalog::Catalog;
use pg_catalog::{Rows, Source};
use planner::System;
use types::{Service, Value, row};

use super::{Context, Row, Services};
use crate::Failure;

/// A statement whose lookups take more memory than this is taken to have read every definition.
const MAX_BYTES: usize = 64 << 10;

pub enum Lookup {
    /// The rows that have this key.
    Rows(Rc<System>, Row),
    Call(Service, Row),
}

#[derive(Default)]
pub struct CatalogReads {
    lookups: RefCell<Vec<Lookup>>,
    bytes: Cell<usize>,
}

impl CatalogReads {
    pub fn note_call(&self, service: Service, operands: &[Value]) {
        if matches!(service, Service::Catalog(_) | Service::Reference(_)) {
            self.note(|| Lookup::Call(service, operands.to_vec()));
        }
    }

    pub fn note(&self, lookup: impl FnOnce() -> Lookup) {
        if self.bytes.get() <= MAX_BYTES {
            let lookup = lookup();
            let (Lookup::Rows(_, values) | Lookup::Call(_, values)) = &lookup;
            (self.bytes).update(|it| it + size_of::<Lookup>() + row::held_bytes(values));
            self.lookups.borrow_mut().push(lookup);
        }
    }
}

/// Those of a system relation's `rows` that have `key`.
pub(super) fn rows_with_key<'r>(rows: &'r Rows, system: &System, key: &[Value]) -> Vec<&'r Row> {
    let keyed = system.key_columns.iter().zip(key);
    let having = (keyed.clone()).map(|(&column, value)| rows.having(column, value));
    let mut found: Vec<&Row> = match having.min_by_key(|places| places.len()) {
        Some(places) => places.iter().map(|&place| &rows.all()[place]).collect(),
        None => rows.all().iter().collect(),
    };
    found.retain(|row| keyed.clone().all(|(&column, value)| row[column] == *value));
    found
}

impl Context<'_> {
    /// Fails unless its lookups so far would have had the same answers in `now`.
    pub(super) fn check_catalog_reads(&self, now: &Rc<Catalog>) -> Result<(), Failure> {
        let (reads, then) = (&self.run.kept.catalog_reads, &self.run.catalog);
        if reads.bytes.get() > MAX_BYTES {
            return Err(Failure::concurrent_definition(None));
        }
        let mirror = |catalog| {
            Services {
                catalog,
                ..self.services()
            }
            .mirror()
        };
        let listed = self.session_state.draft.borrow().listed(then)?;
        let (listed, then, now) = (mirror(&listed), mirror(then), mirror(now));
        let holds = |lookup: &Lookup| match lookup {
            Lookup::Call(service, operands) => {
                let [then, now] = [&then, &now].map(|it| match *service {
                    Service::Reference(ty) => {
                        it.reference(ty, operands.first().unwrap_or(&Value::Null))
                    }
                    Service::Catalog(inquiry) => it.answer(inquiry, operands),
                    _ => unreachable!("{service:?} looks up no definition"),
                });
                self.breathe(1);
                then.map_err(|it| it.state) == now.map_err(|it| it.state)
            }
            Lookup::Rows(system, key) => {
                let Source::Catalog(compute) = system.relation.source() else {
                    return false;
                };
                let rows = [&listed, &now].map(|it| it.rows(system.relation, compute));
                let [then, now] = rows.each_ref().map(|it| rows_with_key(it, system, key));
                self.breathe(1 + then.len());
                let are_alike =
                    |(a, b): (&&Row, &&Row)| system.columns.iter().all(|&it| a[it] == b[it]);
                then.len() == now.len() && then.iter().zip(&now).all(are_alike)
            }
        };
        match reads.lookups.take().iter().all(holds) {
            true => Ok(()),
            false => Err(Failure::concurrent_definition(None)),
        }
    }
}
