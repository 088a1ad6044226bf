//! Making arrays and rows, and taking them apart.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::expression::{expression, optional, required};
use super::{Parsed, nesting, node};
use crate::ast::{Expression, Subscript};

pub fn array(array: pg::AArrayExpr) -> Parsed<Expression> {
    let pg::AArrayExpr {
        elements,
        list_start: _,
        list_end: _,
        location: _,
    } = array;
    node::each(elements, expression).map(Expression::Array)
}

pub fn row(row: pg::RowExpr) -> Parsed<Expression> {
    let pg::RowExpr {
        xpr: _,
        args,
        row_typeid: _,
        row_format: _,
        colnames: _,
        location: _,
    } = row;
    node::each(args, expression).map(Expression::Row)
}

/// Subscripts that follow one another are those of one array.
pub fn indirection(pg::AIndirection { arg, indirection }: pg::AIndirection) -> Parsed<Expression> {
    let _levels = nesting::descend(indirection.len())?;
    let (mut value, mut subscripts) = (required(arg)?, Vec::new());
    let subscripted = |value, subscripts: Vec<_>| match subscripts.is_empty() {
        true => value,
        false => Expression::Subscript(Box::new(value), subscripts),
    };
    for step in indirection {
        let field = match node::open(step)? {
            NodeEnum::AIndices(indices) => {
                subscripts.push(subscript(*indices)?);
                continue;
            }
            NodeEnum::AStar(_) => None,
            name => Some(node::word(name)?),
        };
        value = Expression::Field(
            Box::new(subscripted(value, std::mem::take(&mut subscripts))),
            field,
        );
    }
    Ok(subscripted(value, subscripts))
}

pub fn subscript(
    pg::AIndices {
        is_slice,
        lidx,
        uidx,
    }: pg::AIndices,
) -> Parsed<Subscript> {
    Ok(match is_slice {
        true => Subscript::Slice(optional(lidx)?, optional(uidx)?),
        false => Subscript::One(required(uidx)?),
    })
}
