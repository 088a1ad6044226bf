//! A scan that runs again for each outer row, and that no key leads to those rows' partners.
//!
//! Read afresh each time it would cost the product of the two sizes. So after its first few runs it
//! reads once all that any run could want, and hashes that.

use types::Expr;

use super::{Built, Demand};
use crate::expr::{comparison, place, suits_any_row};
use crate::tree::Scan;
use crate::{Planner, Probe};

impl Planner {
    pub(super) fn scan_or_probe(&mut self, scan: &Scan, demand: Demand) -> Built {
        let direct = self.scan_by_options(scan, demand.clone());
        let (mut key, mut steady, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        for condition in &demand.conditions {
            match comparison(condition) {
                // One that may fail must meet only the rows that some run asks for.
                _ if !self.reads_slots(condition) => match suits_any_row(condition) {
                    true => steady.push(condition.clone()),
                    false => rest.push(condition.clone()),
                },
                Some((subject, types::Comparison::Equal, value)) if !self.reads_slots(subject) => {
                    key.push((subject, value));
                }
                _ => rest.push(condition.clone()),
            }
        }
        if key.is_empty() {
            return direct;
        }
        let (columns, conditions) = (demand.columns_read(), steady);
        let whole = self.scan(
            scan,
            Demand {
                conditions,
                ..Demand::of_columns(columns.clone())
            },
        );
        if direct.estimate.has_key_unlike(whole.estimate) || whole.estimate.rows <= 1.0 {
            return direct;
        }
        let direct = self.scan(
            scan,
            Demand {
                columns,
                ..demand.clone()
            },
        );
        let probe = Probe {
            key: key.iter().map(|(it, _)| place(it, &whole.layout)).collect(),
            values: key.iter().map(|&(_, it)| it.clone()).collect(),
            whole: whole.node,
            direct: self.arrange(direct.clone(), &whole.layout).node,
        };
        let built = self.built(probe, whole.layout, direct.estimate);
        self.meet(
            built,
            Demand {
                conditions: rest,
                ..demand
            },
        )
    }

    fn reads_slots(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Parameter(index) => *index >= self.clients_parameters,
            _ => expr.operands().iter().any(|it| self.reads_slots(it)),
        }
    }
}
