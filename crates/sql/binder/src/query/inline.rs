//! Running a WITH query in the place where it is read, so that it is planned with its reader.
//!
//! As in PostgreSQL, that is done if it has no effects and is read once, unless the statement says
//! otherwise.

use parser::ast::Materialization;
use types::{Expr, Operation, Service, Volatility};

use super::repeats::mark_repeated_choices;
use super::rewrite::{each_operator, replace};
use crate::Bound;
use crate::algebra::{CommonTable, CommonTableBody, Nested, Relation};
use crate::scope::Scope;

/// How a common table is used.
pub struct Usage {
    pub reads: usize,
    pub has_effects: bool,
    pub materialization: Materialization,
}

pub fn is_volatile(expr: &Expr) -> bool {
    expr.contains(&|operation| {
        matches!(operation, Operation::Service(it) if it.volatility() == Volatility::Volatile)
    })
}

impl Scope<'_> {
    /// Whether computing `expr` twice may differ from computing it once.
    pub fn has_effects(&self, expr: &Expr) -> bool {
        expr.contains(&|it| self.is_effect(it))
    }

    fn is_effect(&self, operation: Operation) -> bool {
        match operation {
            Operation::Service(it) => it.volatility() == Volatility::Volatile,
            Operation::Subquery(index) => self.nested.subqueries[index].has_effects,
            _ => false,
        }
    }

    pub(super) fn relation_has_effects(&self, relation: &mut Relation) -> bool {
        locks_or_calls(relation, &|it| self.is_effect(it))
    }

    /// Whether a WITH query has effects. Reading a setting is none, even beside `set_config`.
    pub(super) fn must_run_apart(&self, query: &mut Relation) -> bool {
        let setting = Operation::Service(Service::ChangingVariable);
        locks_or_calls(query, &|it| it != setting && self.is_effect(it))
    }

    /// Replaces a read of a common table by a copy of its query.
    pub(super) fn copy_in_place(&mut self, read: &mut Relation) -> Bound<()> {
        put_in_place(read, &self.nested.common_tables);
        let (mut operators, mut exprs) = (0, 0);
        each_operator(read, &mut |operator| {
            operators += 1;
            exprs += operator
                .exprs_mut()
                .into_iter()
                .map(|it| size(it))
                .sum::<usize>();
            if let Relation::CommonTable { index, .. } = operator {
                self.usages[*index].reads += 1;
            }
        });
        self.inputs.count_expressions(exprs)?;
        self.budget.spend(operators)
    }

    /// Ends the binding of a statement whose own rows come from `roots`.
    pub fn finish<'r>(self, roots: impl IntoIterator<Item = &'r mut Relation>) -> Nested {
        let Nested {
            mut subqueries,
            common_tables: mut tables,
            ..
        } = self.nested;
        let inline_all = |relation: &mut Relation, tables: &[CommonTable]| {
            each_operator(relation, &mut |operator| {
                if matches!(operator, Relation::CommonTable { index, .. } if self.usages[*index].is_inlined())
                {
                    put_in_place(operator, tables);
                }
            });
        };
        for index in 0..tables.len() {
            let (earlier, rest) = tables.split_at_mut(index);
            match (&mut rest[0].body, self.usages[index].reads) {
                (CommonTableBody::Query(query), 0) => *query = Relation::unit(),
                (CommonTableBody::Query(query), _) => inline_all(query, earlier),
                (CommonTableBody::Write(write), _) => inline_all(write.source_mut(), earlier),
            }
        }
        for subquery in &mut subqueries {
            inline_all(&mut subquery.relation, &tables);
        }
        let mut roots = Vec::from_iter(roots);
        roots.iter_mut().for_each(|root| inline_all(root, &tables));
        let mut nested = Nested {
            subqueries,
            common_tables: tables,
            ..Nested::default()
        };
        mark_repeated_choices(&mut roots, &mut nested);
        nested
    }
}

impl Usage {
    fn is_inlined(&self) -> bool {
        self.reads == 1 && !self.has_effects && self.materialization != Materialization::Always
    }
}

fn locks_or_calls(relation: &mut Relation, test: &impl Fn(Operation) -> bool) -> bool {
    let mut found = false;
    each_operator(relation, &mut |operator| {
        found |= matches!(operator, Relation::Lock(_))
            || operator.exprs_mut().iter().any(|it| it.contains(test));
    });
    found
}

fn put_in_place(read: &mut Relation, tables: &[CommonTable]) {
    let Relation::CommonTable {
        index, arguments, ..
    } = read
    else {
        return;
    };
    let CommonTable {
        body: CommonTableBody::Query(query),
        slots,
        ..
    } = &tables[*index]
    else {
        return;
    };
    let mut copy = query.clone();
    let mut argument = |part: &Expr| {
        let position = slots.iter().position(|&it| *part == Expr::Parameter(it))?;
        Some(arguments[position].clone())
    };
    each_operator(&mut copy, &mut |operator| {
        for expr in operator.exprs_mut() {
            replace(expr, &mut argument);
        }
    });
    *read = copy;
}

pub(super) fn size(expr: &Expr) -> usize {
    1 + expr.operands().iter().map(size).sum::<usize>()
}
