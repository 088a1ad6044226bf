//! The tables of operators, functions and aggregates, by name.

use super::Signature;
use crate::Type::{BigInt, Boolean, Integer, Numeric, SmallInt, Text};
use crate::{AggregateFunction, Arithmetic, Comparison, Function, Operation, Type};

const INTEGERS: &[Type] = &[SmallInt, Integer, BigInt];
/// Each holds every value of those before it.
pub(super) const NUMBERS: &[Type] = &[SmallInt, Integer, BigInt, Numeric];

/// Well-known functions of PostgreSQL's that we lack. They are refused as unsupported, where a
/// misspelling does not exist.
const MISSING_FUNCTIONS: &str = "
    age array_agg array_length array_to_string ascii bit_and bit_length bit_or bit_xor bool cbrt
    chr clock_timestamp concat_ws cos current_schemas current_setting currval date_part
    date_trunc decode dense_rank encode exp extract factorial format format_type gcd
    gen_random_uuid generate_series initcap int2 int4 int8 json_agg json_build_object jsonb_agg
    jsonb_build_object lag lcm lead ln log log10 lpad md5 min_scale nextval now num_nonnulls
    num_nulls overlay pi pow power quote_ident quote_literal random rank regexp_match
    regexp_matches regexp_replace row_number rpad set_config setval sha256 similar_to_escape sin
    split_part sqrt stddev stddev_pop stddev_samp string_agg string_to_array tan text to_char
    to_date to_hex to_json to_jsonb to_number to_regclass to_timestamp translate trim_scale
    txid_current unnest var_pop var_samp variance width_bucket";

pub(super) fn is_missing_function(name: &str, arguments: &[Option<Type>]) -> bool {
    match (name, arguments) {
        // PostgreSQL would pick the overload for double precision.
        ("abs", [None]) => true,
        ("round" | "trunc" | "ceil" | "ceiling" | "floor" | "sign", [argument]) => {
            argument.is_none_or(Type::is_integer)
        }
        // These take a regular expression.
        ("substring", [_, rest @ ..]) if !rest.is_empty() => {
            rest.iter().all(|ty| ty.is_none_or(|ty| ty == Text))
        }
        _ => name.starts_with("pg_") || MISSING_FUNCTIONS.split_whitespace().any(|it| it == name),
    }
}

pub(super) fn is_missing_operator(name: &str, arguments: &[Option<Type>]) -> bool {
    matches!(
        (name, arguments),
        ("^" | "~" | "~*" | "!~" | "!~*" | "^@" | "@@", [_, _])
            | ("|/" | "||/", [_])
            | ("+" | "@", [None])
    )
}

pub(super) fn operator(name: &str) -> Vec<Signature<Operation>> {
    let like = |function| vec![call(function, &[Text, Text], Boolean)];
    match name {
        "=" => comparison(Comparison::Equal),
        "<>" => comparison(Comparison::NotEqual),
        "<" => comparison(Comparison::Less),
        "<=" => comparison(Comparison::LessOrEqual),
        ">" => comparison(Comparison::Greater),
        ">=" => comparison(Comparison::GreaterOrEqual),
        "+" => [
            infix(Arithmetic::Add, NUMBERS),
            unary(Function::Identity, NUMBERS),
        ]
        .concat(),
        "-" => [
            infix(Arithmetic::Subtract, NUMBERS),
            unary(Function::Negate, NUMBERS),
        ]
        .concat(),
        "*" => infix(Arithmetic::Multiply, NUMBERS),
        "/" => infix(Arithmetic::Divide, NUMBERS),
        "%" => infix(Arithmetic::Remainder, NUMBERS),
        "@" => unary(Function::Abs, NUMBERS),
        "&" => infix(Arithmetic::BitAnd, INTEGERS),
        "|" => infix(Arithmetic::BitOr, INTEGERS),
        "#" => infix(Arithmetic::BitXor, INTEGERS),
        "~" => unary(Function::BitNot, INTEGERS),
        "<<" => shift(Arithmetic::ShiftLeft),
        ">>" => shift(Arithmetic::ShiftRight),
        "~~" => like(Function::Like),
        "!~~" => like(Function::NotLike),
        "~~*" => like(Function::LikeIgnoringCase),
        "!~~*" => like(Function::NotLikeIgnoringCase),
        _ => Vec::new(),
    }
}

pub(super) fn function(name: &str) -> Vec<Signature<Operation>> {
    let one = |function, parameters: &[Type], returns| vec![call(function, parameters, returns)];
    let last_optional = |function, parameters: &[Type], returns| {
        let fewer = &parameters[..parameters.len() - 1];
        vec![
            call(function, fewer, returns),
            call(function, parameters, returns),
        ]
    };
    match name {
        "abs" => unary(Function::Abs, NUMBERS),
        "mod" => infix(Arithmetic::Remainder, NUMBERS),
        "div" => one(Function::Quotient, &[Numeric, Numeric], Numeric),
        "sign" => unary(Function::Sign, &[Numeric]),
        "ceil" | "ceiling" => unary(Function::Ceiling, &[Numeric]),
        "floor" => unary(Function::Floor, &[Numeric]),
        "round" => last_optional(Function::Round, &[Numeric, Integer], Numeric),
        "trunc" => last_optional(Function::Truncate, &[Numeric, Integer], Numeric),
        "scale" => one(Function::Scale, &[Numeric], Integer),
        "length" | "char_length" | "character_length" => one(Function::Length, &[Text], Integer),
        "octet_length" => one(Function::OctetLength, &[Text], Integer),
        "lower" => unary(Function::Lower, &[Text]),
        "upper" => unary(Function::Upper, &[Text]),
        "reverse" => unary(Function::Reverse, &[Text]),
        "substr" | "substring" => {
            last_optional(Function::Substring, &[Text, Integer, Integer], Text)
        }
        "btrim" => last_optional(Function::Trim, &[Text, Text], Text),
        "ltrim" => last_optional(Function::TrimStart, &[Text, Text], Text),
        "rtrim" => last_optional(Function::TrimEnd, &[Text, Text], Text),
        "replace" => one(Function::Replace, &[Text, Text, Text], Text),
        "position" | "strpos" => one(Function::Position, &[Text, Text], Integer),
        "starts_with" => one(Function::StartsWith, &[Text, Text], Boolean),
        "left" => one(Function::Left, &[Text, Integer], Text),
        "right" => one(Function::Right, &[Text, Integer], Text),
        "repeat" => one(Function::Repeat, &[Text, Integer], Text),
        "like_escape" => one(Function::LikeEscape, &[Text, Text], Text),
        _ => Vec::new(),
    }
}

pub(super) fn aggregate(name: &str) -> Vec<Signature<AggregateFunction>> {
    use AggregateFunction::{Average, Count, Max, Min, SumAsBigInt, SumAsNumeric};
    let returning =
        |callee, types: &[Type], returns| each(types, |ty| signature(callee, &[ty], returns));
    let picking = |callee, types: &[Type]| each(types, |ty| signature(callee, &[ty], ty));
    let ordered = [NUMBERS, &[Text]].concat();
    match name {
        "count" => [
            vec![signature(Count, &[], BigInt)],
            returning(Count, &Type::ALL, BigInt),
        ]
        .concat(),
        "sum" => [
            returning(SumAsBigInt, &[SmallInt, Integer], BigInt),
            returning(SumAsNumeric, &[BigInt, Numeric], Numeric),
        ]
        .concat(),
        "avg" => returning(Average, NUMBERS, Numeric),
        "min" => picking(Min, &ordered),
        "max" => picking(Max, &ordered),
        "bool_and" | "every" => picking(Min, &[Boolean]),
        "bool_or" => picking(Max, &[Boolean]),
        _ => Vec::new(),
    }
}

fn signature<Callee>(callee: Callee, parameters: &[Type], returns: Type) -> Signature<Callee> {
    Signature {
        callee,
        parameters: parameters.to_vec(),
        returns,
    }
}

fn each<Callee>(
    types: &[Type],
    overload: impl Fn(Type) -> Signature<Callee>,
) -> Vec<Signature<Callee>> {
    types.iter().copied().map(overload).collect()
}

fn call(function: Function, parameters: &[Type], returns: Type) -> Signature<Operation> {
    signature(Operation::Function(function, returns), parameters, returns)
}

fn unary(function: Function, types: &[Type]) -> Vec<Signature<Operation>> {
    each(types, |ty| call(function, &[ty], ty))
}

fn infix(arithmetic: Arithmetic, types: &[Type]) -> Vec<Signature<Operation>> {
    each(types, |ty| {
        signature(Operation::Arithmetic(arithmetic, ty), &[ty, ty], ty)
    })
}

fn shift(arithmetic: Arithmetic) -> Vec<Signature<Operation>> {
    each(INTEGERS, |ty| {
        signature(Operation::Arithmetic(arithmetic, ty), &[ty, Integer], ty)
    })
}

fn comparison(comparison: Comparison) -> Vec<Signature<Operation>> {
    each(&Type::ALL, |ty| {
        signature(Operation::Compare(comparison), &[ty, ty], Boolean)
    })
}
