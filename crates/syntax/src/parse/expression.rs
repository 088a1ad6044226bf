//! Expressions, and the names of types.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use value::{SqlError, SqlState};

use super::{Parsed, node, refuse, select, syntax_error, window};
use crate::ast::{
    Call, CallArguments, Case, ColumnName, Expression, Literal, QualifiedName, TypeName,
};

/// The protocol counts a statement's parameters in sixteen bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

pub fn optional(node: Option<Box<pg::Node>>) -> Parsed<Option<Expression>> {
    node.map(|node| expression(node::open(*node)?)).transpose()
}

fn required(node: Option<Box<pg::Node>>) -> Parsed<Expression> {
    expression(node::required(node)?)
}

pub fn expression(node: NodeEnum) -> Parsed<Expression> {
    match node {
        NodeEnum::AConst(constant) => literal(constant).map(Expression::Literal),
        NodeEnum::ParamRef(pg::ParamRef {
            number,
            location: _,
        }) => parameter(number),
        NodeEnum::ColumnRef(pg::ColumnRef {
            fields,
            location: _,
        }) => column(fields),
        NodeEnum::SubLink(link) => select::subquery(*link),
        NodeEnum::GroupingFunc(grouping) => select::grouping(*grouping),
        NodeEnum::SetToDefault(_) => Ok(Expression::Default),
        NodeEnum::AExpr(operation) => operator(*operation),
        NodeEnum::BoolExpr(logic) => connective(*logic),
        NodeEnum::NullTest(test) => null_test(*test),
        NodeEnum::BooleanTest(test) => truth_test(*test),
        NodeEnum::CaseExpr(choice) => case(*choice),
        NodeEnum::FuncCall(function) => call(*function),
        NodeEnum::SqlvalueFunction(function) => keyword_function(function.op()),
        NodeEnum::TypeCast(cast) => {
            let pg::TypeCast {
                arg,
                type_name: target,
                location: _,
            } = *cast;
            Ok(Expression::Cast(
                Box::new(required(arg)?),
                type_name(target)?,
            ))
        }
        NodeEnum::CoalesceExpr(coalesce) => {
            let pg::CoalesceExpr {
                xpr: _,
                coalescetype: _,
                coalescecollid: _,
                args,
                location: _,
            } = *coalesce;
            node::each(args, expression).map(Expression::Coalesce)
        }
        NodeEnum::MinMaxExpr(extreme) => {
            let build = match extreme.op() {
                pg::MinMaxOp::IsGreatest => Expression::Greatest,
                pg::MinMaxOp::IsLeast | pg::MinMaxOp::Undefined => Expression::Least,
            };
            let pg::MinMaxExpr {
                xpr: _,
                minmaxtype: _,
                minmaxcollid: _,
                inputcollid: _,
                op: _,
                args,
                location: _,
            } = *extreme;
            node::each(args, expression).map(build)
        }
        other => Err(node::unsupported(&other)),
    }
}

fn literal(
    pg::AConst {
        isnull: _,
        location: _,
        val,
    }: pg::AConst,
) -> Parsed<Literal> {
    use pg::a_const::Val;
    match val {
        None => Ok(Literal::Null),
        Some(Val::Boolval(boolean)) => Ok(Literal::Boolean(boolean.boolval)),
        Some(Val::Ival(integer)) => Ok(Literal::Integer(integer.ival)),
        Some(Val::Fval(number)) => Ok(Literal::Number(number.fval)),
        Some(Val::Sval(string)) => Ok(Literal::String(string.sval)),
        Some(Val::Bsval(_)) => Err(SqlError::unsupported("a bit string")),
    }
}

fn parameter(number: i32) -> Parsed<Expression> {
    match usize::try_from(number) {
        Ok(number @ 1..=MAX_PARAMETERS) => Ok(Expression::Parameter(number - 1)),
        _ => Err(SqlError::new(
            SqlState::UNDEFINED_PARAMETER,
            format!("there is no parameter ${number}"),
        )),
    }
}

fn column(mut fields: Vec<pg::Node>) -> Parsed<Expression> {
    if fields.len() > 1 && fields.pop_if(select::is_star).is_some() {
        return node::qualified_name(node::each(fields, node::word)?).map(Expression::WholeRow);
    }
    let mut words = node::each(fields, node::word)?;
    let name = node::present(words.pop())?;
    let table = (!words.is_empty())
        .then(|| node::qualified_name(words))
        .transpose()?;
    Ok(Expression::Column(ColumnName { table, name }))
}

fn negated(expression: Expression) -> Expression {
    Expression::Not(Box::new(expression))
}

fn operator(operation: pg::AExpr) -> Parsed<Expression> {
    use pg::AExprKind as Kind;
    let kind = operation.kind();
    let pg::AExpr {
        kind: _,
        name,
        lexpr,
        rexpr,
        rexpr_list_start: _,
        rexpr_list_end: _,
        location: _,
    } = operation;
    let name = built_in(name)?;
    let mut operands = Vec::from_iter(optional(lexpr)?);
    match node::required(rexpr)? {
        NodeEnum::List(list) => operands.extend(node::each(list.items, expression)?),
        right => operands.push(expression(right)?),
    }
    Ok(match kind {
        Kind::AexprOp | Kind::AexprLike | Kind::AexprIlike => Expression::Operator(name, operands),
        Kind::AexprDistinct => Expression::IsDistinct(exactly(operands)?),
        Kind::AexprNotDistinct => negated(Expression::IsDistinct(exactly(operands)?)),
        Kind::AexprNullif => Expression::NullIf(exactly(operands)?),
        Kind::AexprBetween => Expression::Between(exactly(operands)?),
        Kind::AexprNotBetween => negated(Expression::Between(exactly(operands)?)),
        Kind::AexprBetweenSym => Expression::BetweenEither(exactly(operands)?),
        Kind::AexprNotBetweenSym => negated(Expression::BetweenEither(exactly(operands)?)),
        Kind::AexprIn => {
            let test = Expression::In(Box::new(operands.remove(0)), operands);
            if name == "=" { test } else { negated(test) }
        }
        Kind::AexprSimilar => return Err(SqlError::unsupported("SIMILAR TO")),
        Kind::AexprOpAny | Kind::AexprOpAll | Kind::Undefined => {
            return Err(SqlError::unsupported("ANY or ALL over an array"));
        }
    })
}

fn exactly<const N: usize>(operands: Vec<Expression>) -> Parsed<Box<[Expression; N]>> {
    node::present(operands.try_into().ok())
}

/// The name of an operator or a type, all of which live in `pg_catalog`.
pub fn built_in(words: Vec<pg::Node>) -> Parsed<String> {
    let name = node::qualified_name(node::each(words, node::word)?)?;
    match name.schema.as_deref() {
        None | Some("pg_catalog") => Ok(name.name),
        Some(_) => Err(SqlError::unsupported(format!(
            "the user-defined type or operator {name}"
        ))),
    }
}

fn connective(logic: pg::BoolExpr) -> Parsed<Expression> {
    let kind = logic.boolop();
    let pg::BoolExpr {
        xpr: _,
        boolop: _,
        args,
        location: _,
    } = logic;
    let mut operands = node::each(args, expression)?;
    match kind {
        pg::BoolExprType::AndExpr => Ok(Expression::And(operands)),
        pg::BoolExprType::OrExpr => Ok(Expression::Or(operands)),
        pg::BoolExprType::NotExpr | pg::BoolExprType::Undefined => {
            node::present(operands.pop()).map(negated)
        }
    }
}

fn null_test(test: pg::NullTest) -> Parsed<Expression> {
    let kind = test.nulltesttype();
    let pg::NullTest {
        xpr: _,
        arg,
        nulltesttype: _,
        argisrow: _,
        location: _,
    } = test;
    let test = Expression::IsNull(Box::new(required(arg)?));
    Ok(if kind == pg::NullTestType::IsNull {
        test
    } else {
        negated(test)
    })
}

fn truth_test(test: pg::BooleanTest) -> Parsed<Expression> {
    use pg::BoolTestType as Kind;
    let kind = test.booltesttype();
    let pg::BooleanTest {
        xpr: _,
        arg,
        booltesttype: _,
        location: _,
    } = test;
    let subject = Box::new(required(arg)?);
    Ok(match kind {
        Kind::IsTrue => Expression::IsTruth(subject, Some(true)),
        Kind::IsNotTrue => negated(Expression::IsTruth(subject, Some(true))),
        Kind::IsFalse => Expression::IsTruth(subject, Some(false)),
        Kind::IsNotFalse => negated(Expression::IsTruth(subject, Some(false))),
        Kind::IsUnknown => Expression::IsTruth(subject, None),
        Kind::IsNotUnknown | Kind::Undefined => negated(Expression::IsTruth(subject, None)),
    })
}

fn case(choice: pg::CaseExpr) -> Parsed<Expression> {
    let pg::CaseExpr {
        xpr: _,
        casetype: _,
        casecollid: _,
        arg,
        args,
        defresult,
        location: _,
    } = choice;
    let arm = |node| match node {
        NodeEnum::CaseWhen(arm) => {
            let pg::CaseWhen {
                xpr: _,
                expr,
                result,
                location: _,
            } = *arm;
            Ok((required(expr)?, required(result)?))
        }
        other => Err(node::unsupported(&other)),
    };
    Ok(Expression::Case(Box::new(Case {
        subject: optional(arg)?,
        arms: node::each(args, arm)?,
        otherwise: optional(defresult)?,
    })))
}

fn call(function: pg::FuncCall) -> Parsed<Expression> {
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
    refuse([
        (agg_within_group, "WITHIN GROUP"),
        (!agg_order.is_empty(), "ORDER BY inside an aggregate"),
        (func_variadic, "VARIADIC"),
    ])?;
    let arguments = node::each(args, expression)?;
    Ok(Expression::Call(Call {
        function: node::qualified_name(node::each(funcname, node::word)?)?,
        arguments: match (agg_star, agg_distinct) {
            (true, _) => CallArguments::Star,
            (false, true) => CallArguments::Distinct(arguments),
            (false, false) => CallArguments::All(arguments),
        },
        filter: optional(agg_filter)?.map(Box::new),
        over: over.map(|over| window::over(*over)).transpose()?,
    }))
}

/// A function written without parentheses, such as CURRENT_USER.
fn keyword_function(function: pg::SqlValueFunctionOp) -> Parsed<Expression> {
    let keyword = function
        .as_str_name()
        .trim_start_matches("SVFOP_")
        .trim_end_matches("_N");
    Ok(Expression::Call(Call {
        function: QualifiedName {
            schema: None,
            name: keyword.to_ascii_lowercase(),
        },
        arguments: CallArguments::All(Vec::new()),
        filter: None,
        over: None,
    }))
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
    refuse([
        (setof, "SETOF"),
        (pct_type, "%TYPE"),
        (!array_bounds.is_empty(), "an array"),
    ])?;
    let modifier = |node| match expression(node)? {
        Expression::Literal(Literal::Integer(modifier)) => Ok(modifier),
        _ => Err(syntax_error(
            "type modifiers must be simple constants or identifiers",
        )),
    };
    Ok(TypeName {
        name: built_in(names)?,
        modifiers: node::each(typmods, modifier)?,
    })
}
