//! The parts of an operator, for whoever visits or rewrites a whole tree.

use types::{Aggregate, Expr, Operation};

use super::{CommonTableBody, FrameEdge, Nested, Relation, WindowCall, WindowFunction};

impl Nested {
    /// The root of each subquery, and then that of each common table or of its source.
    pub fn relations_mut(&mut self) -> impl Iterator<Item = &mut Relation> {
        let subqueries = self.subqueries.iter_mut().map(|it| &mut it.relation);
        let common_tables = self.common_tables.iter_mut().map(|it| match &mut it.body {
            CommonTableBody::Query(query) => query,
            CommonTableBody::Write(write) => write.source_mut(),
        });
        subqueries.chain(common_tables)
    }
}

impl Relation {
    pub fn inputs_mut(&mut self) -> Vec<&mut Relation> {
        match self {
            Self::Scan(_)
            | Self::System(_)
            | Self::Values(_)
            | Self::CommonTable { .. }
            | Self::WorkingTable { .. } => Vec::new(),
            Self::Filter { input, .. }
            | Self::Project { input, .. }
            | Self::Aggregate { input, .. }
            | Self::Distinct { input, .. }
            | Self::Sort { input, .. } => vec![input],
            Self::ProjectSet(set) => vec![&mut set.input],
            Self::Join(join) => vec![&mut join.left, &mut join.right],
            Self::Window(window) => vec![&mut window.input],
            Self::Limit(limit) => vec![&mut limit.input],
            Self::SetOperation(operation) => vec![&mut operation.left, &mut operation.right],
            Self::Recursive(recursive) => vec![&mut recursive.seed, &mut recursive.step],
            Self::Lock(lock) => vec![&mut lock.input],
        }
    }

    /// The expressions of this operator alone.
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        match self {
            Self::Scan(_)
            | Self::System(_)
            | Self::WorkingTable { .. }
            | Self::Distinct { .. }
            | Self::Sort { .. }
            | Self::SetOperation(_)
            | Self::Recursive(_) => Vec::new(),
            Self::Values(rows) => rows.iter_mut().flatten().collect(),
            Self::CommonTable { arguments, .. } => arguments.iter_mut().collect(),
            Self::Filter { condition, .. } => vec![condition],
            Self::Project { outputs, .. } => outputs.iter_mut().collect(),
            Self::ProjectSet(set) => (set.calls.iter_mut()).map(|call| &mut call.call).collect(),
            Self::Join(join) => (join.bindings.iter_mut().map(|(_, value)| value))
                .chain(&mut join.condition)
                .collect(),
            Self::Aggregate {
                keys, aggregates, ..
            } => (aggregates.iter_mut().flat_map(aggregate_exprs))
                .chain(keys)
                .collect(),
            Self::Window(window) => (window.calls.iter_mut())
                .flat_map(WindowCall::exprs_mut)
                .collect(),
            Self::Limit(limit) => limit.offset.iter_mut().chain(&mut limit.count).collect(),
            Self::Lock(lock) => lock.conditions.iter_mut().collect(),
        }
    }
}

pub(crate) fn aggregate_exprs(aggregate: &mut Aggregate) -> impl Iterator<Item = &mut Expr> {
    aggregate.arguments.iter_mut().chain(&mut aggregate.filter)
}

impl WindowCall {
    /// Its function's arguments, with an aggregate's filter.
    pub fn arguments(&self) -> impl Iterator<Item = &Expr> {
        use WindowFunction as Function;
        let (arguments, filter): (&[Expr], _) = match &self.function {
            Function::RowNumber
            | Function::Rank
            | Function::DenseRank
            | Function::PercentRank
            | Function::CumulativeDistribution => (&[], None),
            Function::Tile(expr) | Function::FirstValue(expr) | Function::LastValue(expr) => {
                (std::slice::from_ref(expr), None)
            }
            Function::Lag(exprs) | Function::Lead(exprs) => (exprs, None),
            Function::NthValue(exprs) => (exprs, None),
            Function::Aggregate(it) => (&it.arguments, it.filter.as_ref()),
        };
        arguments.iter().chain(filter)
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        use WindowFunction as Function;
        let mut exprs = match &mut self.function {
            Function::RowNumber
            | Function::Rank
            | Function::DenseRank
            | Function::PercentRank
            | Function::CumulativeDistribution => Vec::new(),
            Function::Tile(expr) | Function::FirstValue(expr) | Function::LastValue(expr) => {
                vec![expr]
            }
            Function::Lag(exprs) | Function::Lead(exprs) => exprs.iter_mut().collect(),
            Function::NthValue(exprs) => exprs.iter_mut().collect(),
            Function::Aggregate(aggregate) => aggregate_exprs(aggregate).collect(),
        };
        for edge in [&mut self.frame.start, &mut self.frame.end] {
            if let FrameEdge::Preceding(offset) | FrameEdge::Following(offset) = edge {
                exprs.push(&mut offset.amount);
                exprs.extend(&mut offset.key_at_edge);
            }
        }
        exprs
    }
}

impl crate::Work {
    /// Whether it has such an operator or such a call anywhere.
    pub fn has_any(
        &mut self,
        nested: &mut Nested,
        is_one: impl Fn(&Relation) -> bool,
        is_call: impl Fn(Operation) -> bool,
    ) -> bool {
        let mut unseen = Vec::from_iter(self.relation_mut());
        unseen.extend(nested.relations_mut());
        while let Some(relation) = unseen.pop() {
            if is_one(relation) || (relation.exprs_mut().iter()).any(|it| it.contains(&is_call)) {
                return true;
            }
            unseen.extend(relation.inputs_mut());
        }
        false
    }
}
