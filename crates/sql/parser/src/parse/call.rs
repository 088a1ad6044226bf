//! Calls of functions, and the names of types.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::expression::{expression, optional, required};
use super::{Parsed, node, refuse, select, syntax_error, window};
use crate::ast::{Call, CallArguments, Expression, Literal, QualifiedName, TypeName};

pub fn call(function: pg::FuncCall) -> Parsed<Expression> {
    let pg::FuncCall {
        funcname,
        args,
        agg_order,
        agg_filter,
        over,
        agg_within_group,
        agg_star,
        agg_distinct,
        func_variadic,
        funcformat: _,
        location: _,
    } = function;
    let (mut arguments, mut names) = (Vec::new(), Vec::new());
    for argument in args {
        arguments.push(match node::open(argument)? {
            NodeEnum::NamedArgExpr(named) => {
                names.push(named.name);
                required(named.arg)?
            }
            positional if names.is_empty() => expression(positional)?,
            _ => {
                return Err(syntax_error(
                    "positional argument cannot follow named argument",
                ));
            }
        });
    }
    Ok(Expression::Call(Box::new(Call {
        function: node::qualified_name(node::each(funcname, node::word)?)?,
        arguments: match (agg_star, agg_distinct) {
            (true, _) => CallArguments::Star,
            (false, true) => CallArguments::Distinct(arguments),
            (false, false) => CallArguments::All(arguments),
        },
        names,
        is_variadic: func_variadic,
        order: node::each(agg_order, select::order_by)?,
        within_group: agg_within_group,
        filter: optional(agg_filter)?.map(Box::new),
        over: over.map(|over| window::over(*over)).transpose()?,
    })))
}

/// A function that is a keyword, such as CURRENT_USER or CURRENT_TIMESTAMP(3).
pub fn keyword_function(function: &pg::SqlValueFunction) -> Expression {
    let keyword = function.op().as_str_name().trim_start_matches("SVFOP_");
    let digits =
        (function.typmod >= 0).then_some(Expression::Literal(Literal::Integer(function.typmod)));
    let name = keyword.trim_end_matches("_N").to_ascii_lowercase();
    let function = QualifiedName { schema: None, name };
    Expression::Call(Call::plain(function, Vec::from_iter(digits)).into())
}

pub fn type_name(name: Option<pg::TypeName>) -> Parsed<TypeName> {
    let pg::TypeName {
        names,
        type_oid: _,
        setof,
        pct_type,
        typmods,
        typemod: _,
        array_bounds,
        location: _,
    } = node::present(name)?;
    refuse([(setof, "SETOF"), (pct_type, "%TYPE")])?;
    let modifier = |node| match expression(node)? {
        Expression::Literal(Literal::Integer(modifier)) => Ok(modifier),
        _ => Err(syntax_error(
            "type modifiers must be simple constants or identifiers",
        )),
    };
    let QualifiedName { schema, name } = node::qualified_name(node::each(names, node::word)?)?;
    Ok(TypeName {
        schema,
        name,
        modifiers: node::each(typmods, modifier)?,
        // PostgreSQL, too, takes no notice of the bounds or of how many there are.
        is_array: !array_bounds.is_empty(),
    })
}
