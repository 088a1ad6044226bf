//! `PARTITION BY`, and the bounds of a partition.

use catalog::{PartitionBound, RangeEnd, Strategy};
use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use crate::ast::{ColumnName, Expression};
use crate::parse::expression::expression;
use crate::parse::{Parsed, node, refuse};

pub fn keys(specification: pg::PartitionSpec) -> Parsed<(Strategy, Vec<Expression>)> {
    let strategy = match specification.strategy() {
        pg::PartitionStrategy::List => Strategy::List,
        pg::PartitionStrategy::Hash => Strategy::Hash,
        _ => Strategy::Range,
    };
    Ok((strategy, node::each(specification.part_params, key)?))
}

fn key(node: NodeEnum) -> Parsed<Expression> {
    let NodeEnum::PartitionElem(element) = node else {
        return Err(node::unsupported(&node));
    };
    let pg::PartitionElem {
        name,
        expr,
        collation,
        opclass,
        location: _,
    } = *element;
    refuse([(
        !collation.is_empty() || !opclass.is_empty(),
        "a collation or an operator class in PARTITION BY",
    )])?;
    match expr {
        Some(expr) => expression(node::open(*expr)?),
        None => Ok(Expression::Column(ColumnName::new(None, name))),
    }
}

pub fn bound(specification: pg::PartitionBoundSpec) -> Parsed<PartitionBound<Expression>> {
    let pg::PartitionBoundSpec {
        strategy,
        is_default,
        modulus,
        remainder,
        listdatums,
        lowerdatums,
        upperdatums,
        location: _,
    } = specification;
    let end = |node| {
        Ok(match expression(node)? {
            Expression::Column(it) if it.table.is_none() && it.name == "minvalue" => RangeEnd::Min,
            Expression::Column(it) if it.table.is_none() && it.name == "maxvalue" => RangeEnd::Max,
            value => RangeEnd::At(value),
        })
    };
    Ok(match &*strategy {
        _ if is_default => PartitionBound::Default,
        "l" => PartitionBound::List(node::each(listdatums, expression)?),
        "h" => PartitionBound::Hash {
            modulus: modulus.into(),
            remainder: remainder.into(),
        },
        _ => PartitionBound::Range(node::each(lowerdatums, end)?, node::each(upperdatums, end)?),
    })
}
