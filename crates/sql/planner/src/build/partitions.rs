//! Reading a partitioned table: each partition in turn, unless its bound contradicts the conditions.
//!
//! A plan holds no parameter's value. So pruning gives each partition a *guard*, an expression over
//! the parameters without which it is not read. One whose guard is false outright is left out.

use catalog::{Leaf, Router, repositioned};
use types::{Comparison, Expr, Operation, Test, Value};

use super::{Built, Demand, Estimate, Need};
use crate::expr::{Id, all_of, compare, comparison, not_null_subject, place, renumber};
use crate::node::{Project, Purpose};
use crate::planner::Planner;
use crate::tree::Scan;

impl Planner {
    pub(super) fn scan_partitions(
        &mut self,
        scan: &Scan,
        router: &Router,
        mut demand: Demand,
    ) -> Built {
        let read = (scan.table.oid, self.purpose_of(scan));
        if !self.plan_context.partitioned.contains(&read) {
            self.plan_context.partitioned.push(read);
        }
        let conditions = std::mem::take(&mut demand.conditions);
        let layout = Vec::from_iter(demand.columns_read());
        // The first few of all are among the first few of each.
        let (order, need) = match &demand.need {
            Need::AtMost(..) => (demand.order.clone(), demand.need.clone()),
            need if demand.order.is_empty() => (Vec::new(), need.clone()),
            _ => (Vec::new(), Need::All),
        };
        let each = Demand {
            columns: demand.columns_read(),
            conditions,
            order,
            need,
        };
        let sides = Vec::from_iter(
            router
                .leaves
                .iter()
                .filter_map(|it| self.scan_partition(scan, it, &each)),
        );
        // Without statistics, the whole is taken to be as large as any other table.
        let estimate = sides.first().map_or(Estimate::FEW, |it| it.estimate);
        let built = self.concatenate(sides, layout);
        let estimate = if self.facts.are_known() {
            built.estimate
        } else {
            estimate
        };
        self.meet(Built { estimate, ..built }, demand)
    }

    fn scan_partition(&mut self, parent: &Scan, leaf: &Leaf, demand: &Demand) -> Option<Built> {
        let scan = Scan {
            first: self.new_columns(leaf.table.columns.len()).0,
            table: leaf.table.clone(),
        };
        let own_id = |id: Id| Some(scan.first + leaf.places[id - parent.first]?);
        let own = |expr: &Expr| repositioned(expr, &own_id);
        let mut conditions = Vec::from_iter(demand.conditions.iter().map(own));
        let bound = leaf.table.partition.iter().flat_map(|it| &it.conditions);
        let guards = Vec::from_iter(
            bound.filter_map(|it| guard(&renumber(it, |at| scan.first + at), &conditions)),
        );
        for guard in guards {
            match guard.evaluate_alone(&[]) {
                Ok(Value::Boolean(true)) => {}
                Ok(_) => return None,
                Err(_) => conditions.push(guard),
            }
        }
        if self.purpose_of(parent) == Purpose::Lock {
            self.locked_scans.insert(scan.first);
        }
        let below = Demand {
            columns: demand.columns.iter().filter_map(|it| own_id(*it)).collect(),
            conditions,
            order: demand.order.iter().map(|it| it.with(own(&it.by))).collect(),
            need: demand.need.clone(),
        };
        base::effort::progress(super::EFFORT_FOR_A_NODE);
        let built = self.scan(&scan, below);
        let built = self.cut(built, &demand.need);
        if let Some(ids) = demand
            .columns
            .iter()
            .map(|it| own_id(*it))
            .collect::<Option<Vec<_>>>()
        {
            return Some(self.arrange(built, &ids));
        }
        let outputs = demand
            .columns
            .iter()
            .map(|it| place(&own(&Expr::Column(*it)), &built.layout))
            .collect();
        Some(self.built(
            Project {
                input: built.node,
                outputs,
            },
            Vec::from_iter(demand.columns.clone()),
            built.estimate,
        ))
    }
}

/// What must hold for some row to meet both `bound` and `conditions`. `None` if nothing is known.
fn guard(bound: &Expr, conditions: &[Expr]) -> Option<Expr> {
    through_connectives(bound, &|test| {
        let each = conditions
            .iter()
            .filter_map(|it| through_connectives(it, &|it| may_both_hold(test, it)));
        all_of(each.chain(with_all_keys_fixed(test, conditions)).collect())
    })
}

/// Combines what `of_test` says of each simple test in `condition`.
fn through_connectives(condition: &Expr, of_test: &dyn Fn(&Expr) -> Option<Expr>) -> Option<Expr> {
    let each = condition
        .operands()
        .iter()
        .map(|it| through_connectives(it, of_test));
    match condition {
        Expr::Apply(Operation::And, _) => all_of(each.flatten().collect()),
        Expr::Apply(Operation::Or, _) => {
            Some(Expr::Apply(Operation::Or, each.collect::<Option<_>>()?))
        }
        Expr::Constant(_) => Some(condition.clone()),
        _ => of_test(condition),
    }
}

/// Reads a condition as `subject <comparison> ANY (values)`.
fn restriction(condition: &Expr) -> Option<(&Expr, Comparison, &[Expr])> {
    if let Expr::Apply(Operation::In, operands) = condition {
        let (subject, values) = operands.split_first()?;
        return (!values.iter().any(Expr::reads_columns)).then_some((
            subject,
            Comparison::Equal,
            values,
        ));
    }
    comparison(condition).map(|(subject, how, value)| (subject, how, std::slice::from_ref(value)))
}

/// The keys that one of a bound's tests reads.
fn keys_of(test: &Expr) -> &[Expr] {
    match test.operands() {
        [inner] if matches!(test, Expr::Apply(Operation::Not, _)) => keys_of(inner),
        [Expr::Apply(Operation::Function(it, _), hashed), _]
            if it.name() == "_partition_remainder" =>
        {
            &hashed[1..]
        }
        operands => &operands[..1],
    }
}

fn with_values(test: &Expr, values: &[&Expr]) -> Expr {
    let keys = keys_of(test);
    crate::expr::rewrite(test, &mut |part| {
        Some(values[keys.iter().position(|it| it == part)?].clone())
    })
}

fn with_all_keys_fixed(test: &Expr, conditions: &[Expr]) -> Option<Expr> {
    let value_of = |key: &Expr| {
        let mut all = conditions.iter().filter_map(comparison);
        all.find(|it| (it.0, it.1) == (key, Comparison::Equal))
            .map(|it| it.2)
    };
    let keys = Some(keys_of(test)).filter(|it| it.len() > 1)?;
    Some(with_values(
        test,
        &keys.iter().map(value_of).collect::<Option<Vec<_>>>()?,
    ))
}

fn may_both_hold(test: &Expr, condition: &Expr) -> Option<Expr> {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual};
    let [key] = keys_of(test) else { return None };
    match (condition, condition.operands()) {
        (Expr::Apply(Operation::IsNull, _), [subject]) if subject == key => {
            return Some(with_values(test, &[&Expr::Constant(Value::Null)]));
        }
        (Expr::Apply(Operation::Any(Test::Compare(Equal)), _), [subject, array])
            if subject == key && !array.reads_columns() =>
        {
            let (_, how, limits) = restriction(test).filter(|it| it.0 == key)?;
            let any = |limit: &Expr| {
                Expr::Apply(
                    Operation::Any(Test::Compare(crate::expr::mirrored(how))),
                    vec![limit.clone(), array.clone()],
                )
            };
            return Some(Expr::Apply(Operation::Or, limits.iter().map(any).collect()));
        }
        _ => {}
    }
    let (_, asked, values) =
        restriction(condition).filter(|it| it.0 == key && not_null_subject(test).is_none())?;
    if matches!(test, Expr::Apply(Operation::IsNull, _)) {
        return Some(Expr::Constant(false.into()));
    } else if asked == Equal {
        base::effort::progress(size_of_val(values) * test.node_count());
        return Some(Expr::Apply(
            Operation::Or,
            values.iter().map(|it| with_values(test, &[it])).collect(),
        ));
    }
    let (_, bounded, limit) = comparison(test).filter(|it| it.0 == key)?;
    let needed = match (asked, bounded) {
        (GreaterOrEqual, LessOrEqual) | (LessOrEqual, GreaterOrEqual) => bounded,
        (Greater | GreaterOrEqual, Less | LessOrEqual) => Less,
        (Less | LessOrEqual, Greater | GreaterOrEqual) => Greater,
        _ => return None,
    };
    Some(compare(values[0].clone(), needed, limit.clone()))
}
