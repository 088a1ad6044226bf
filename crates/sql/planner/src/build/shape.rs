//! Filtering, projecting and sorting what has been built. A projection joins the read beneath it.

use std::sync::Arc;

use types::{Expr, Operation, Output, Selection, SortKey};

use super::spread::{DELIVERY_COST, SPREAD_ROW_COST, all_rows};
use super::{Built, Estimate, Need};
use crate::expr::{Id, all_of, place, place_of, substitute};
use crate::tree::Ordered;
use crate::{Fetch, Filter, Operator, Planner, Project, Read, Sort};

impl Planner {
    pub(super) fn filter(&mut self, input: Built, conditions: &[Expr]) -> Built {
        let Some(condition) = all_of(
            conditions
                .iter()
                .map(|it| place(it, &input.layout))
                .collect(),
        ) else {
            return input;
        };
        if let Some(built) = self.filter_in_place(&input, conditions) {
            return built;
        }
        let estimate = self.filtered_estimate(input.estimate.costing(1.0), conditions);
        let filter = Filter {
            input: input.node,
            condition,
        };
        self.built(filter, input.layout, estimate)
    }

    fn filter_in_place(&mut self, input: &Built, conditions: &[Expr]) -> Option<Built> {
        let mut open = self.open(input)?;
        let added = conditions
            .iter()
            .map(|it| self.within(&mut open, it))
            .collect::<Option<Vec<_>>>()?;
        let last = open
            .selection
            .joins
            .last_mut()
            .map_or(&mut open.selection.filter, |it| &mut it.after);
        let earlier = last
            .take()
            .map(|it| Expr::Apply(Operation::IsTrue, vec![it]));
        *last = all_of(earlier.into_iter().chain(added).collect());
        let estimate = self.filtered_estimate(
            input.estimate.in_place().costing(SPREAD_ROW_COST),
            conditions,
        );
        let output = all_rows(open.columns.clone());
        Some(self.close(
            open,
            output,
            input.layout.clone(),
            estimate.costing(DELIVERY_COST),
        ))
    }

    /// Gives it exactly these columns, in this order.
    pub(super) fn arrange(&mut self, input: Built, columns: &[Id]) -> Built {
        self.project(input, columns.iter().map(|&id| (id, Expr::Column(id))))
    }

    pub(super) fn project(
        &mut self,
        input: Built,
        outputs: impl IntoIterator<Item = (Id, Expr)>,
    ) -> Built {
        let outputs = Vec::from_iter(outputs);
        if let Some(mut open) = self.open(&input)
            && let Some(columns) = outputs
                .iter()
                .map(|it| self.within(&mut open, &it.1))
                .collect()
        {
            return self.close(
                open,
                all_rows(columns),
                outputs.iter().map(|it| it.0).collect(),
                input.estimate,
            );
        }
        let placed = (outputs.into_iter()).map(|(id, it)| (id, place(&it, &input.layout)));
        let (layout, outputs): (Vec<_>, Vec<_>) = placed.unzip();
        if (outputs.iter().cloned()).eq((0..input.layout.len()).map(Expr::Column)) {
            return Built { layout, ..input };
        }
        let is_timed = outputs.iter().any(|it| self.is_timed(it));
        let operator = (self.absorb(&input.node.operator, &outputs)).filter(|_| !is_timed);
        let input_node = input.node;
        let operator = operator.unwrap_or_else(|| {
            let input = input_node;
            Project { input, outputs }.into()
        });
        self.built(operator, layout, input.estimate)
    }

    /// The operator, changed to give these outputs of its rows instead, if it can be.
    fn absorb(&self, operator: &Operator, outputs: &[Expr]) -> Option<Operator> {
        Some(match operator {
            Operator::Read(read) => Operator::from(Read {
                selection: reselect(&read.selection, outputs)?,
                width: outputs.len(),
                ..Read::clone(read)
            }),
            Operator::Fetch(fetch) => Operator::from(Fetch {
                selection: reselect(&fetch.selection, outputs)?,
                ..Fetch::clone(fetch)
            }),
            Operator::Project(project) => {
                let picks = outputs.iter().map(|it| match it {
                    Expr::Column(place) => project.outputs.get(*place).cloned(),
                    _ => None,
                });
                let times_picked = |place| {
                    outputs
                        .iter()
                        .filter(|it| **it == Expr::Column(place))
                        .count()
                };
                let keeps_calls = (project.outputs.iter().enumerate())
                    .all(|(place, it)| it.is_pure() || times_picked(place) == 1);
                Operator::from(Project {
                    input: project.input.clone(),
                    outputs: picks.collect::<Option<_>>().filter(|_| keeps_calls)?,
                })
            }
            _ => return None,
        })
    }

    /// Adds a column for each of these expressions, and has the expression read that instead.
    pub(super) fn precompute<'a>(
        &mut self,
        input: Built,
        exprs: impl IntoIterator<Item = &'a mut Expr>,
    ) -> Built {
        let mut outputs: Vec<_> = (input.layout.iter().map(|&id| (id, Expr::Column(id)))).collect();
        for expr in exprs {
            let id = self.new_column();
            outputs.push((id, std::mem::replace(expr, Expr::Column(id))));
        }
        self.project(input, outputs)
    }

    pub(super) fn sort(&mut self, input: Built, order: &[Ordered], need: &Need) -> Built {
        if order.is_empty() {
            return input;
        }
        let mut order = order.to_vec();
        let keys = order.iter_mut().map(|it| &mut it.by);
        let input = self.precompute(input, keys.filter(|it| !matches!(it, Expr::Column(_))));
        let input = self.shortlist(&input, &order, need).unwrap_or(input);
        let output = Output::Rows {
            columns: Vec::new(),
            order: sort_keys(&order, &input.layout),
            limit: need.count().map(types::Limit::Top),
        };
        let sort = Sort {
            presorted: 0,
            input: input.node,
            selection: unfiltered(output),
        };
        self.built(sort, input.layout, input.estimate.costing(1.0).gathered())
    }

    /// Has each page or part give only its own first few rows.
    fn shortlist(&self, input: &Built, order: &[Ordered], need: &Need) -> Option<Built> {
        let open = self.open(input)?;
        let output = Output::Rows {
            columns: open.columns.clone(),
            order: sort_keys(order, &input.layout),
            limit: Some(types::Limit::Top(need.count()?)),
        };
        let rows = input.estimate.rows.min(need.rows() * self.shards());
        let estimate = Estimate {
            rows,
            ..input.estimate.in_place()
        }
        .costing(DELIVERY_COST);
        Some(self.close(open, output, input.layout.clone(), estimate))
    }
}

impl Need {
    pub(super) fn count(&self) -> Option<Expr> {
        match self {
            Self::AtMost(count, _) => Some(count.clone()),
            Self::All | Self::Few(_) => None,
        }
    }
}

/// Of an order by plain columns.
pub(super) fn sort_keys(order: &[Ordered], layout: &[Id]) -> Vec<SortKey> {
    let key = |ordered: &Ordered| match ordered.by {
        Expr::Column(id) => ordered.at(place_of(id, layout)),
        _ => unreachable!("it has been precomputed"),
    };
    order.iter().map(key).collect()
}

impl Ordered {
    pub(crate) fn at(&self, column: usize) -> SortKey {
        SortKey {
            column,
            direction: self.direction,
            nulls: self.nulls,
        }
    }
}

/// A selection for the coordinator to run over whole rows.
pub(super) fn unfiltered(output: Output) -> Arc<Selection> {
    Selection::of(output).into()
}

/// Where `expr` is among the columns, to which it is added if it is not there yet.
pub(super) fn place_among(expr: Expr, columns: &mut Vec<Expr>) -> usize {
    let is_same = |it: &Expr| matches!(it, Expr::Column(_)) && *it == expr;
    columns.iter().position(is_same).unwrap_or_else(|| {
        columns.push(expr);
        columns.len() - 1
    })
}

/// A selection that gives these outputs of another's rows, and after them whatever it sorts by.
fn reselect(selection: &Selection, outputs: &[Expr]) -> Option<Arc<Selection>> {
    let Output::Rows {
        columns: before,
        order,
        limit,
    } = &selection.output
    else {
        return None;
    };
    let composed =
        (outputs.iter()).map(|it| substitute(it, |at| before.get(at)).filter(Expr::is_pure));
    let mut columns = composed.collect::<Option<Vec<_>>>()?;
    let moved = |key: &SortKey| SortKey {
        column: place_among(before[key.column].clone(), &mut columns),
        ..*key
    };
    let order = order.iter().map(moved).collect();
    Some(Arc::new(Selection {
        output: Output::Rows {
            columns,
            order,
            limit: limit.clone(),
        },
        ..selection.clone()
    }))
}
