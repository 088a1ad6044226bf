//! Puts to this crate the questions in `answers.tsv`, and expects what PostgreSQL 15 answered.
//!
//! `record.py` made that file. To search harder, have it write a longer one.

use base::codec;
use types::signature::{self, Signature};
use types::time::Style;
use types::wire::{self, Format};
use types::{
    Aggregate, Duplicates, Expr, Locale, Merger, Modifier, Operation, Output, Selection, Selector,
    SqlError, SqlState, Type, Value, row,
};

type Answer = Result<(Type, Value), SqlError>;

#[test]
fn every_recorded_question_gets_the_answer_that_postgresql_gave() {
    let mut differences = Vec::new();
    for line in include_str!("answers.tsv").lines() {
        let fields: Vec<_> = line.split('\t').collect();
        let [kind, name, arguments @ .., theirs] = fields.as_slice() else {
            panic!("malformed line: {line}");
        };
        let arguments: Vec<_> = arguments.iter().map(|it| Argument::parse(it)).collect();
        let ours = show(ask(kind, name, &arguments));
        if ours != *theirs {
            differences.push(format!("{line}\n    we say {ours}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

struct Argument<'a> {
    ty: Option<Type>,
    text: Option<&'a str>,
}

impl<'a> Argument<'a> {
    fn parse(field: &'a str) -> Self {
        let mut parts = field.splitn(2, ':');
        Self {
            ty: parts.next().and_then(type_named),
            text: parts.next(),
        }
    }

    fn value(&self, ty: Type) -> Result<Value, SqlError> {
        self.text
            .map_or(Ok(Value::Null), |text| wire::parse(ty, text))
    }

    fn cast(&self, to: Type) -> Result<Expr, SqlError> {
        let from = self.ty.unwrap_or(to);
        if signature::coercion(from, to).is_none() {
            let message = format!("cannot cast type {from} to {to}");
            return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
        }
        Ok(Expr::Constant(self.value(from)?).cast(from, to))
    }
}

fn type_named(name: &str) -> Option<Type> {
    Type::ALL.into_iter().find(|ty| ty.to_string() == name)
}

fn show(answer: Answer) -> String {
    match answer {
        Ok((ty, Value::Null)) => ty.to_string(),
        Ok((ty, value)) => format!("{ty}:{value}"),
        Err(error) => {
            let (code, detail) = (error.state.code(), error.detail.as_deref().unwrap_or(""));
            format!("{code} {} {detail}", error.message)
                .trim_end()
                .to_owned()
        }
    }
}

/// The answers were recorded without extensions. It is the binder that keeps those out of sight.
fn built_in_operator(
    name: &str,
    operands: &[Option<Type>],
) -> Result<Signature<Operation>, SqlError> {
    let found = signature::operator(name, operands)?;
    let shown = |at: usize| operands[at].map_or("unknown".to_owned(), |it| it.to_string());
    match found.function.declaration().extension {
        None => Ok(found),
        Some(_) => Err(SqlError::new(
            SqlState::UNDEFINED_FUNCTION,
            format!("operator does not exist: {} {name} {}", shown(0), shown(1)),
        )),
    }
}

fn ask(kind: &str, name: &str, arguments: &[Argument]) -> Answer {
    let types: Vec<_> = arguments.iter().map(|argument| argument.ty).collect();
    match kind {
        "operator" => apply(built_in_operator(name, &types)?, arguments),
        "function" => apply(signature::function(name, &types)?, arguments),
        "form" => form(name, &types, arguments),
        "aggregate" => aggregate(name, Duplicates::Keep, arguments),
        "distinct" => aggregate(name, Duplicates::Drop, arguments),
        "binary" => binary(&arguments[0]),
        "cast" => {
            let to = type_named(name).unwrap();
            evaluate(to, &arguments[0].cast(to)?)
        }
        "fit" => {
            let (digits, scale) = name.split_once(',').unwrap();
            let numbers = [digits, scale].map(|it| it.parse().unwrap());
            let modifier = Modifier::new(Type::Numeric, &numbers)?.unwrap();
            let operand = arguments[0].cast(Type::Numeric)?;
            evaluate(
                Type::Numeric,
                &Expr::Apply(Operation::Fit(Type::Numeric, modifier), vec![operand]),
            )
        }
        _ => panic!("unknown kind of question: {kind}"),
    }
}

fn form(name: &str, types: &[Option<Type>], arguments: &[Argument]) -> Answer {
    let common = signature::common_type(&name.to_uppercase(), types)?;
    let (callee, returns) = match name {
        "coalesce" => (Operation::Coalesce, common),
        "greatest" => (Operation::Greatest, common),
        "least" => (Operation::Least, common),
        "nullif" => (Operation::NullIf, common),
        "distinct" => (Operation::IsDistinctFrom, Type::Boolean),
        "in" => (Operation::In, Type::Boolean),
        "and" => (Operation::And, Type::Boolean),
        "or" => (Operation::Or, Type::Boolean),
        _ => panic!("unknown form: {name}"),
    };
    let operands = arguments.iter().map(|argument| argument.cast(common));
    evaluate(
        returns,
        &Expr::Apply(callee, operands.collect::<Result<_, _>>()?),
    )
}

fn apply(signature: Signature<Operation>, arguments: &[Argument]) -> Answer {
    let pairs = arguments.iter().zip(signature.parameters);
    let operands = pairs.map(|(argument, ty)| argument.cast(ty));
    let callee = match signature.callee {
        Operation::Function(function, ty) => {
            Operation::Function(function.in_locale(Locale::Utf8), ty)
        }
        other => other,
    };
    let expr = Expr::Apply(callee, operands.collect::<Result<_, _>>()?);
    evaluate(signature.returns, &expr)
}

/// Evaluates `expr` as a shard would: after a trip through the network.
fn evaluate(ty: Type, expr: &Expr) -> Answer {
    let shipped: Expr = codec::decode(&codec::encode(expr)).unwrap();
    Ok((ty, shipped.evaluate_alone(&[])?))
}

/// Gives each value a shard of its own.
fn aggregate(name: &str, duplicates: Duplicates, arguments: &[Argument]) -> Answer {
    let signature = signature::aggregate(name, &[arguments[0].ty])?;
    let aggregate = Aggregate {
        function: signature.callee,
        arguments: vec![Expr::Column(0)],
        order: Vec::new(),
        duplicates,
        filter: None,
    };
    let selection = Selection {
        joins: Vec::new(),
        packing: None,
        padding: types::Padding::default(),
        filter: None,
        output: Output::Groups {
            keys: Vec::new(),
            aggregates: vec![aggregate],
        },
    };
    let mut merger = Merger::new(&selection, &[]);
    for argument in arguments {
        let mut selector = Selector::new(&selection, &[]);
        selector.feed(&row::encode(&[argument.value(signature.parameters[0])?]))?;
        merger.absorb(codec::decode(&codec::encode(&selector.finish())).unwrap())?;
    }
    Ok((signature.returns, merger.finish()?[0][0].clone()))
}

/// The binary format in hexadecimal, having checked that it reads back.
fn binary(argument: &Argument) -> Answer {
    let ty = argument.ty.unwrap();
    let value = argument.value(ty)?;
    if value.is_null() {
        return Ok((Type::Text, value));
    }
    let mut bytes = Vec::new();
    wire::write(&value, ty, Format::Binary, &Style::default(), &mut bytes);
    assert_eq!(
        wire::read(ty, Format::Binary, &bytes, &Style::default())?.to_string(),
        value.to_string()
    );
    let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    Ok((Type::Text, hex.into()))
}
