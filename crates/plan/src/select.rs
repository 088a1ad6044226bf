//! The queries that can be planned: those whose operators come in one fixed order over one table.

use std::rc::Rc;

use bind::algebra::Relation as Operator;
use schema::Table;
use value::{Aggregate, Expr, SortKey, SqlError};

pub enum Relation {
    Table(Rc<Table>),
    View(system::Relation),
}

pub struct Grouping {
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
    pub having: Option<Expr>,
}

#[derive(Default)]
pub struct Select {
    pub from: Option<Relation>,
    pub filter: Option<Expr>,
    pub grouping: Option<Grouping>,
    pub outputs: Vec<Expr>,
    pub distinct: bool,
    pub order: Vec<SortKey>,
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
    pub width: usize,
}

impl Select {
    pub fn of(mut rest: Operator) -> Result<Self, SqlError> {
        let columns = |width| (0..width).map(Expr::Column).collect::<Vec<_>>();
        let mut select = Self {
            width: rest.width(),
            ..Self::default()
        };
        rest = match rest {
            Operator::Project { input, outputs }
                if outputs == columns(select.width)
                    && matches!(*input, Operator::Limit(_) | Operator::Sort { .. }) =>
            {
                *input
            }
            other => other,
        };
        rest = match rest {
            Operator::Limit(limit) if limit.ties.is_none() => {
                (select.offset, select.limit) = (limit.offset, limit.count);
                limit.input
            }
            other => other,
        };
        if let Operator::Sort { input, keys } = rest {
            (rest, select.order) = (*input, keys);
        }
        rest = match rest {
            Operator::Distinct { input, on }
                if on.len() == input.width() && !matches!(*input, Operator::Sort { .. }) =>
            {
                select.distinct = true;
                *input
            }
            other => other,
        };
        select.outputs = columns(rest.width());
        if let Operator::Project { input, outputs } = rest {
            (rest, select.outputs) = (*input, outputs);
        }
        if let Operator::Filter { input, condition } = rest {
            (rest, select.filter) = (*input, Some(condition));
        }
        if let Operator::Aggregate {
            input,
            keys,
            aggregates,
        } = rest
        {
            let having = select.filter.take();
            (rest, select.grouping) = (
                *input,
                Some(Grouping {
                    keys,
                    aggregates,
                    having,
                }),
            );
            if let Operator::Filter { input, condition } = rest {
                (rest, select.filter) = (*input, Some(condition));
            }
        }
        select.from = match rest {
            Operator::Scan(table) => Some(Relation::Table(table)),
            Operator::System(view) => Some(Relation::View(view)),
            Operator::Values(rows) if rows == [Vec::new()] => None,
            _ => return Err(SqlError::unsupported("a query of this form")),
        };
        Ok(select)
    }
}
