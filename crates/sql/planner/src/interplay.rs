//! Tells whether one step of a statement can see what an earlier step does to a sequence or a
//! setting, as `RETURNING currval(..)` sees a serial default.
//!
//! PostgreSQL takes each row through all the steps before it starts on the next. Here rows go in
//! batches, which shows only in such a statement. So that one is run a row at a time.

use std::collections::BTreeSet;

use base::HashMap;
use binder::Deed;
use types::{Expr, Operation, Service, Value};

use crate::{CommonBody, Given, Method, Node, Operator, PlanContext, Root, Write};

/// What a call does, as far as another call could tell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    /// Of the sequence with this OID, if that is known.
    Moves(Option<i64>),
    Recalls(Option<i64>),
    SetsVariable,
    ReadsVariable,
}

type Effects = BTreeSet<Effect>;

impl Effect {
    fn of(service: Service, operands: &[Expr]) -> Option<Self> {
        let sequence = match operands.first() {
            Some(Expr::Constant(Value::Label(label))) => Some(label.number),
            Some(Expr::Constant(Value::Integer(oid))) => Some(*oid),
            _ => None,
        };
        match service {
            Service::NextValue | Service::SetValue => Some(Self::Moves(sequence)),
            Service::CurrentValue | Service::LastValue => Some(Self::Recalls(sequence)),
            Service::SetVariable => Some(Self::SetsVariable),
            Service::ChangingVariable => Some(Self::ReadsVariable),
            _ => None,
        }
    }

    fn is_seen_by(self, other: Self) -> bool {
        match (self, other) {
            (Self::Moves(a), Self::Moves(b) | Self::Recalls(b)) => {
                a == b || a.is_none() || b.is_none()
            }
            (Self::SetsVariable, Self::ReadsVariable) => true,
            _ => false,
        }
    }
}

/// Whether `set_config` with these may change how times are shown, which any later step could see,
/// and so could the client.
fn may_restyle(operands: &[Expr]) -> bool {
    let Some(Expr::Constant(Value::Text(name))) = operands.first() else {
        return true;
    };
    (["TimeZone", "IntervalStyle"].iter()).any(|it| it.eq_ignore_ascii_case(name))
}

/// Notes in `plan_context` whether it must go row by row, and whether it may restyle.
pub fn survey(root: &Root, plan_context: &mut PlanContext) {
    let mut survey = Survey {
        plan_context,
        known: HashMap::default(),
        has_interplay: false,
        may_restyle: false,
    };
    for table in &plan_context.common_tables {
        if let CommonBody::Write(write) = &table.body {
            survey.write(write);
        }
    }
    match root {
        Root::Query(node) | Root::Declare(node, _) => drop(survey.node(node)),
        Root::Write(write) => survey.write(write),
        Root::Load(_) | Root::Explain(_) | Root::Utility => {}
    }
    (plan_context.goes_row_by_row, plan_context.may_restyle) = (
        plan_context.goes_row_by_row
            || survey.has_interplay
            || plan_context.timing.session_may_change
            || survey.may_restyle
            || plan_context.reentry.is_between_rows,
        survey.may_restyle || plan_context.reentry.has_effects,
    );
}

struct Survey<'a> {
    plan_context: &'a PlanContext,
    /// By the identity of a node, its effects and those of all below it.
    known: HashMap<usize, Effects>,
    has_interplay: bool,
    may_restyle: bool,
}

impl Survey<'_> {
    fn write(&mut self, write: &Write) {
        let mut so_far = Effects::new();
        match &write.method {
            Method::Insert(insert) => {
                match &insert.given {
                    Given::Listed(rows) => self.step(rows.iter().flatten(), &mut so_far),
                    Given::Found(query) => so_far = self.node(query),
                }
                self.step(insert.completion.iter().flatten(), &mut so_far);
                for resolution in insert.upsert.iter().flat_map(|it| &it.resolution) {
                    self.step(&resolution.filter, &mut so_far);
                    self.step(&resolution.values, &mut so_far);
                }
            }
            Method::Mutate(_) => {}
            Method::Rewrite(rewrite) => so_far = self.node(&rewrite.rows),
            Method::Merge(rows, merging) => {
                so_far = self.node(rows);
                self.step([&merging.choice], &mut so_far);
                for deed in &merging.deeds {
                    if let Deed::Insert(values) | Deed::Update(_, values) = deed {
                        self.step(values, &mut so_far);
                    }
                }
            }
        }
        self.step(write.returning.iter().flat_map(|it| &**it), &mut so_far);
    }

    fn node(&mut self, node: &Node) -> Effects {
        if !node.has_effects {
            return Effects::new();
        }
        if let Some(known) = self.known.get(&node.identity()) {
            return known.clone();
        }
        let (plan_context, mut inputs) = (self.plan_context, node.operator.inputs());
        if let Operator::CommonRows(rows) = &node.operator
            && let CommonBody::Query(query) = &plan_context.common_tables[rows.index].body
        {
            inputs.push(query);
        }
        let mut so_far = inputs.into_iter().flat_map(|it| self.node(it)).collect();
        self.step(node.operator.exprs(), &mut so_far);
        self.known.insert(node.identity(), so_far.clone());
        so_far
    }

    /// Adds the effects of expressions that are evaluated together to those of the earlier steps.
    fn step<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, earlier: &mut Effects) {
        let (plan_context, mut own) = (self.plan_context, Effects::new());
        let mut unseen = Vec::from_iter(exprs);
        while let Some(expr) = unseen.pop() {
            unseen.extend(expr.operands());
            match expr {
                Expr::Apply(Operation::Service(service), operands) => {
                    own.extend(Effect::of(*service, operands));
                    self.may_restyle |= *service == Service::SetVariable && may_restyle(operands);
                }
                Expr::Apply(Operation::Subquery(index), _) => {
                    let subquery = &plan_context.subqueries[*index];
                    let effects = self.node(&subquery.node);
                    // One that is not correlated runs just once, however the rows come.
                    own.extend(effects.into_iter().filter(|_| !subquery.slots.is_empty()));
                }
                _ => {}
            }
        }
        let meets = |a: &Effect| (earlier.iter()).any(|b| a.is_seen_by(*b) || b.is_seen_by(*a));
        self.has_interplay |= own.iter().any(meets);
        earlier.extend(own);
    }
}
