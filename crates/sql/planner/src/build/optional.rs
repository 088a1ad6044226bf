//! Filters that a parameter switches off, as in `$1 IS NULL OR payer = $1`.

use types::{Expr, Operation};

use super::{Built, Demand};
use crate::expr::{all_of, conjuncts, disjuncts};
use crate::tree::Scan;
use crate::{Choice, Planner};

impl Planner {
    /// Plans for the filters that this run has, and checks as it runs that they are the same.
    pub(super) fn scan_by_options(&mut self, scan: &Scan, demand: Demand) -> Built {
        let (mut provisos, mut conditions) = (Vec::new(), Vec::new());
        for condition in &demand.conditions {
            let (arms, switches): (Vec<_>, Vec<_>) = disjuncts(condition)
                .into_iter()
                .partition(|it| it.reads_columns());
            let any_of =
                |all: &[&Expr]| Expr::Apply(Operation::Or, all.iter().copied().cloned().collect());
            let is_off = Expr::Apply(Operation::IsTrue, vec![any_of(&switches)]);
            let is_optional = !arms.is_empty() && !switches.is_empty() && is_off.is_pure();
            match is_optional.then(|| self.facts.truth(&is_off)).flatten() {
                None => conditions.push(condition.clone()),
                Some(true) => provisos.push(is_off),
                Some(false) => {
                    provisos.push(Expr::Apply(Operation::Not, vec![is_off]));
                    match arms[..] {
                        [only] => conditions.extend(conjuncts(only).into_iter().cloned()),
                        _ => conditions.push(any_of(&arms)),
                    }
                }
            }
        }
        let Some(condition) = all_of(provisos) else {
            return self.scan_in_order(scan, demand);
        };
        let layout = Vec::from_iter(demand.columns.clone());
        let then = self.scan_in_order(
            scan,
            Demand {
                conditions,
                ..demand.clone()
            },
        );
        let (estimate, otherwise) = (then.estimate, self.scan(scan, demand));
        let choice = Choice {
            guard: None,
            hoisted: Vec::new(),
            condition,
            then: self.arrange(then, &layout).node,
            otherwise: self.arrange(otherwise, &layout).node,
        };
        self.built(choice, layout, estimate)
    }
}
