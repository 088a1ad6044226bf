//! Expressions.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::{SqlError, SqlState};

pub use super::call::type_name;
use super::{Parsed, call, composite, nesting, node, select};
use crate::ast::{Case, ColumnName, Expression, Literal, Quantifier};

/// The protocol counts a statement's parameters in sixteen bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

pub fn optional(node: Option<Box<pg::Node>>) -> Parsed<Option<Expression>> {
    node.map(|node| expression(node::open(*node)?)).transpose()
}

pub fn required(node: Option<Box<pg::Node>>) -> Parsed<Expression> {
    expression(node::required(node)?)
}

pub fn expression(node: NodeEnum) -> Parsed<Expression> {
    let _level = nesting::descend(1)?;
    match node {
        NodeEnum::AConst(constant) => literal(constant).map(Expression::Literal),
        NodeEnum::ParamRef(pg::ParamRef {
            number,
            location: _,
        }) => parameter(number),
        NodeEnum::ColumnRef(reference) => column(reference),
        NodeEnum::SubLink(link) => select::subquery(*link),
        NodeEnum::GroupingFunc(grouping) => select::grouping(*grouping),
        NodeEnum::SetToDefault(_) => Ok(Expression::Default),
        NodeEnum::AExpr(operation) => operator(*operation),
        NodeEnum::BoolExpr(logic) => connective(*logic),
        NodeEnum::NullTest(test) => null_test(*test),
        NodeEnum::BooleanTest(test) => truth_test(*test),
        NodeEnum::CaseExpr(choice) => case(*choice),
        NodeEnum::FuncCall(function) => call::call(*function),
        NodeEnum::SqlvalueFunction(function) => Ok(call::keyword_function(&function)),
        NodeEnum::AArrayExpr(array) => composite::array(array),
        NodeEnum::RowExpr(row) => composite::row(*row),
        NodeEnum::AIndirection(steps) => composite::indirection(*steps),
        NodeEnum::CollateClause(clause) => collate(*clause),
        NodeEnum::TypeCast(it) => cast(*it),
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
        NodeEnum::MinMaxExpr(it) => extreme(*it),
        other => Err(node::unsupported(&other)),
    }
}

fn cast(
    pg::TypeCast {
        arg,
        type_name: target,
        location: _,
    }: pg::TypeCast,
) -> Parsed<Expression> {
    Ok(Expression::Cast(
        Box::new(required(arg)?),
        Box::new(type_name(target)?),
    ))
}

fn collate(
    pg::CollateClause {
        arg,
        collname,
        location: _,
    }: pg::CollateClause,
) -> Parsed<Expression> {
    Ok(Expression::Collate(
        Box::new(required(arg)?),
        built_in(collname)?,
    ))
}

fn extreme(extreme: pg::MinMaxExpr) -> Parsed<Expression> {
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
    } = extreme;
    node::each(args, expression).map(build)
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
        Some(Val::Bsval(bits)) => Ok(Literal::Bits(bits.bsval)),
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

fn column(
    pg::ColumnRef {
        mut fields,
        location,
    }: pg::ColumnRef,
) -> Parsed<Expression> {
    if fields.len() > 1 && fields.pop_if(select::is_star).is_some() {
        let table = node::qualified_name(node::each(fields, node::word)?)?;
        return Ok(Expression::WholeRow(table, select::location(location)));
    }
    let mut words = node::each(fields, node::word)?;
    let name = node::present(words.pop())?;
    let table = (!words.is_empty())
        .then(|| node::qualified_name(words))
        .transpose()?;
    let location = select::location(location);
    Ok(Expression::Column(ColumnName {
        table,
        name,
        location,
    }))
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
    let name = operator_name(name)?;
    let mut operands = Vec::from_iter(optional(lexpr)?);
    match node::required(rexpr)? {
        NodeEnum::List(list) => operands.extend(node::each(list.items, expression)?),
        right => operands.push(expression(right)?),
    }
    Ok(match kind {
        Kind::AexprOp
        | Kind::AexprLike
        | Kind::AexprIlike
        | Kind::AexprSimilar
        | Kind::Undefined => Expression::Operator(name, operands),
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
        Kind::AexprOpAny => Expression::Quantified(name, Quantifier::Any, exactly(operands)?),
        Kind::AexprOpAll => Expression::Quantified(name, Quantifier::All, exactly(operands)?),
    })
}

/// An extension's operators are in its schema.
pub fn operator_name(words: Vec<pg::Node>) -> Parsed<String> {
    let name = node::qualified_name(node::each(words, node::word)?)?;
    Ok(match name.schema.as_deref() {
        None | Some("pg_catalog") => name.name,
        Some(schema) => format!("{schema}.{}", name.name),
    })
}

fn exactly<const N: usize>(operands: Vec<Expression>) -> Parsed<Box<[Expression; N]>> {
    node::present(operands.try_into().ok())
}

/// The name of an operator or a collation, all of which live in `pg_catalog`.
pub fn built_in(words: Vec<pg::Node>) -> Parsed<String> {
    let name = node::qualified_name(node::each(words, node::word)?)?;
    match name.schema.as_deref() {
        None | Some("pg_catalog") => Ok(name.name),
        Some(_) => Err(SqlError::unsupported(format!(
            "the user-defined operator or collation {name}"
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
    let subject = Box::new(required(arg)?);
    Ok(match kind {
        pg::NullTestType::IsNull => Expression::IsNull(subject),
        _ => Expression::IsNotNull(subject),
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
