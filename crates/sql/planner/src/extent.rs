//! The relations on which one run of a plan rests.
//!
//! A plan that inserts through a parent can write any partition. If it lists its rows, their partitions
//! can be told from its parameters, and that run has nothing to do with the others.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Oid, Table};
use types::{Expr, Operation, Service, Value};

use crate::{Given, Insert, Method, Plan, Root};

pub struct Extent<'a> {
    pub plan: &'a Plan,
    /// The partitions that the plan could write, and this run will not touch.
    spared: BTreeSet<Oid>,
}

/// What a run knows before it begins.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub parameters: &'a [Value],
    /// What `now()` gives.
    pub now: types::time::Timestamp,
}

impl Plan {
    /// That of all its runs together.
    pub fn whole_extent(&self) -> Extent<'_> {
        Extent {
            plan: self,
            spared: BTreeSet::new(),
        }
    }

    /// What none of its runs can do without.
    pub fn least_extent(&self) -> Extent<'_> {
        self.extent_by(None).unwrap_or_else(|| self.whole_extent())
    }

    pub fn extent(&self, inputs: Inputs<'_>) -> Extent<'_> {
        self.extent_by(Some(inputs))
            .unwrap_or_else(|| self.whole_extent())
    }

    /// `None` if its partitions cannot be told. With no `inputs`, it is as if it had no rows.
    fn extent_by(&self, inputs: Option<Inputs<'_>>) -> Option<Extent<'_>> {
        let (Root::Write(write), context) = (&self.root, &self.plan_context) else {
            return None;
        };
        let Method::Insert(Insert {
            given: Given::Listed(rows),
            completion,
            ..
        }) = &write.method
        else {
            return None;
        };
        // A routine or a trigger might come to a spared partition when it is too late to plan again.
        let is_alone = context.subqueries.is_empty()
            && context.common_tables.is_empty()
            && !context.reentry.happens;
        let key_columns = write.routing.as_ref().filter(|_| is_alone)?.key_columns();
        let (catalog, named) = (&context.catalog, &write.target.table);
        let mut spared =
            BTreeSet::from_iter(catalog.descendants(named.oid).iter().map(|it| it.oid));
        for (given, inputs) in rows.iter().map_while(|it| Some((it, inputs?))) {
            let mut row = vec![Value::Null; named.columns.len()];
            for &at in &key_columns {
                let expr = completion.as_ref().unwrap_or(given).get(at)?;
                row[at] = inputs.put_into(expr, given)?.evaluate_alone(&[]).ok()?;
            }
            let home = write.home_of(&row).ok()?;
            if !spared.contains(&home.table().oid) {
                continue;
            }
            // A foreign key may lead to any of the others.
            let is_kin = |it: &Rc<Table>| it.root() == named.root() && it.oid != home.table().oid;
            if write.reach_of(home.target, catalog).iter().any(is_kin) {
                return None;
            }
            let mut reached = Some(home.table());
            while let Some(table) = reached.filter(|it| spared.remove(&it.oid)) {
                reached = catalog.table(table.partition.as_ref()?.parent);
            }
            if base::planted!("admit-only-the-first-rows-partition") {
                break;
            }
        }
        Some(Extent { plan: self, spared })
    }
}

impl Inputs<'_> {
    /// `expr`, which reads the row `given`, in terms of constants. `None` if only its run can tell its value.
    fn put_into(self, expr: &Expr, given: &[Expr]) -> Option<Expr> {
        Some(match expr {
            Expr::Constant(_) => expr.clone(),
            Expr::Column(at) => return self.put_into(given.get(*at)?, &[]),
            Expr::Parameter(at) => Expr::Constant(self.parameters.get(*at)?.clone()),
            Expr::Apply(Operation::Service(Service::Now), _) => {
                Expr::Constant(Value::TimestampTz(self.now))
            }
            Expr::Apply(Operation::Service(_) | Operation::Subquery(_), _) => return None,
            Expr::Apply(operation, operands) => {
                let operands = operands.iter().map(|it| self.put_into(it, given));
                Expr::Apply(*operation, operands.collect::<Option<_>>()?)
            }
        })
    }
}

impl<'a> Extent<'a> {
    pub fn spares(&self, oid: Oid) -> bool {
        self.spared.contains(&oid)
    }

    /// See [`Plan::written`].
    pub fn written(&self) -> impl Iterator<Item = &'a Rc<Table>> {
        self.plan.written.iter().filter(|it| !self.spares(it.oid))
    }

    /// See [`Plan::used`].
    pub fn used(&self) -> impl Iterator<Item = Oid> {
        self.plan
            .used
            .iter()
            .copied()
            .filter(|it| !self.spares(*it))
    }
}
