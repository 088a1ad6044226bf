//! At the default level, nothing that a statement learns from the system catalogs is older than a lock.
//!
//! As with tables, only what it has read counts. So it notes each lookup, and if definitions have changed
//! by its fence, it makes each again in the catalog of that moment.
//!
//! Every call of a service and every read of a system relation comes here, whatever its plan foresaw.
//! Each kind must say whether it rests on definitions: see [`Service::reads_definitions`] and
//! [`pg_catalog::Relation::lists_definitions`]. One that cannot be made again minds every definition.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use catalog::Catalog;
use pg_catalog::{Mirror, Need, Observed, Rows, Source};
use planner::System;
use types::{Inquiry, Service, SqlError, Statistic, Value, row};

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
    pub fn is_empty(&self) -> bool {
        self.bytes.get() == 0
    }

    pub fn note_call(&self, service: Service, operands: &[Value]) {
        if service.reads_definitions() {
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
        let (reads, then) = (&self.run.kept.catalog_reads, self.services());
        if reads.bytes.get() > MAX_BYTES {
            return Err(Failure::concurrent_definition(None));
        }
        let now = Services {
            catalog: now,
            ..then
        };
        for lookup in reads.lookups.take() {
            self.breathe(1);
            let holds = match &lookup {
                Lookup::Call(service, operands) => {
                    is_answered_alike(*service, operands, [then, now])
                }
                Lookup::Rows(system, key) => self.has_same_rows(system, key, now)?,
            };
            if !holds {
                return Err(Failure::concurrent_definition(None));
            }
        }
        Ok(())
    }

    /// Fails if an enum whose labels are in its plan has others in `now`.
    pub(super) fn check_labels(&self, now: &Catalog) -> Result<(), Failure> {
        for &oid in &self.run.plan_context.labels.enums {
            let [was, is] = [&self.run.catalog, now].map(|it| Some(&it.user_type(oid)?.labels));
            if was != is {
                return Err(Failure::redefined(self.run.catalog.object(oid).as_ref()));
            }
        }
        Ok(())
    }

    fn has_same_rows(
        &self,
        system: &System,
        key: &[Value],
        now: Services<'_>,
    ) -> Result<bool, Failure> {
        let (relation, then) = (system.relation, self.services());
        let rows = match relation.source() {
            Source::Catalog(compute) => {
                let catalog = &self.session_state.draft.borrow().listed(then.catalog)?;
                [Services { catalog, ..then }, now].map(|it| it.mirror().rows(relation, compute))
            }
            Source::Rights(compute) => [
                then.memberships(relation, compute),
                now.mirror().rows(relation, compute),
            ],
            // The counts are of the present already, so both sides go without them.
            Source::Statistics(Need::Counts, compute) => [then, now]
                .map(|it| Rc::new(compute(&Observed::new(it.mirror(), it.catalog.clone())).into())),
            _ => return Ok(false),
        };
        let [then, now] = rows.each_ref().map(|it| rows_with_key(it, system, key));
        self.breathe(then.len());
        let are_alike = |(a, b): (&&Row, &&Row)| system.columns.iter().all(|&it| a[it] == b[it]);
        Ok(then.len() == now.len() && then.iter().zip(&now).all(are_alike))
    }
}

fn is_answered_alike(service: Service, operands: &[Value], both: [Services<'_>; 2]) -> bool {
    let ask = |it: &dyn Fn(&Mirror) -> Result<Value, SqlError>| both.map(|side| it(&side.mirror()));
    let answers = match service {
        Service::Reference(ty) => {
            ask(&|it| it.reference(ty, operands.first().unwrap_or(&Value::Null)))
        }
        Service::Catalog(inquiry @ Inquiry::Privilege(_)) => {
            let [then, now] = both;
            [
                then.has_right(inquiry, operands),
                now.mirror().answer(inquiry, operands),
            ]
        }
        Service::Catalog(inquiry) => ask(&|it| it.answer(inquiry, operands)),
        Service::User | Service::SessionUser => both.map(|it| Ok(it.user_name(service))),
        // The counts are of the present already, so only what is counted could differ.
        Service::Statistics(
            size @ (Statistic::RelationSize | Statistic::IndexesSize | Statistic::TotalSize),
        ) => {
            return are_alike(both.map(|it| it.stores_to_measure(size, operands)));
        }
        Service::Statistics(Statistic::DatabaseSize) => {
            return are_alike(both.map(|it| it.database_to_measure(&operands[0], it.catalog)));
        }
        _ => return false,
    };
    are_alike(answers)
}

fn are_alike<T: PartialEq>([then, now]: [Result<T, SqlError>; 2]) -> bool {
    then.map_err(|it| it.state) == now.map_err(|it| it.state)
}
