//! Whatever a function is given, it pays for its work, and can be stopped in the middle of it.

use base::effort::{BUDGET, Effort, Fault, SLICE, within};
use proptest::prelude::*;
use types::signature::{self, Pattern};
use types::{Action, Assignment, Expr, SqlError, Type, Value, row, wire};

use crate::numeric;

fn call(name: &str, operands: &[(Type, Value)]) -> Result<Value, SqlError> {
    let types = Vec::from_iter(operands.iter().map(|(ty, _)| Some(*ty)));
    let callee = match name.starts_with(char::is_alphabetic) {
        true => signature::function(name, &types)?.callee,
        false => signature::operator(name, &types)?.callee,
    };
    let operands = operands.iter().map(|(_, it)| Expr::Constant(it.clone()));
    Expr::Apply(callee, operands.collect()).evaluate_alone(&[])
}

fn on_texts(name: &str, texts: &[&str]) -> Result<Value, SqlError> {
    call(
        name,
        &Vec::from_iter(texts.iter().map(|it| (Type::Text, (*it).into()))),
    )
}

fn on_numerics(name: &str, numbers: &[&str]) -> Result<Value, SqlError> {
    call(
        name,
        &Vec::from_iter(numbers.iter().map(|it| (Type::Numeric, numeric(it)))),
    )
}

/// The answers are PostgreSQL's.
#[test]
fn a_huge_logarithm() {
    for (name, operands, answer) in [
        ("ln", &["2e70000"][..], "161181.64965676376"),
        ("ln", &["9.9e131071"], "301804.42325857970"),
        ("log", &["2e70000"], "70000.30102999566"),
        ("log", &["1e70000", "1e131071"], "1.8724428571428571"),
        ("power", &["2e70000", "0.0001"], "10000693.1712037657"),
    ] {
        let found = on_numerics(name, operands).unwrap();
        assert_eq!(found.to_string(), answer, "{name}{operands:?}");
    }
}

#[test]
fn small_operands_that_cost_much_are_stopped_within_a_slice() {
    let (run, digits) = ("a".repeat(20_000), "7".repeat(4000));
    let noise: String = (0..20_000_u32)
        .map(|it| ['a', 'b'][(it * it % 7919 % 2) as usize])
        .collect();
    let list = |part: &str| wire::parse(Type::Jsonb, &format!("[{}[0]]", part.repeat(300)));
    let lists = [list("[1],").unwrap(), list("[0],").unwrap()].map(|it| (Type::Jsonb, it));
    let fraction = format!("2.{}", &digits[..1000]);
    let works: [&dyn Fn() -> Result<Value, SqlError>; _] = [
        &|| on_texts("~", &[&run, "(a{1,255}){1,30}b(?=x)"]),
        &|| on_texts("~", &[&run, r"(a*)(a*)\1\2b"]),
        &|| on_texts("~", &[&run, "(?=a*b)"]),
        &|| on_texts("~", &[&noise, "a[ab]{40}c"]),
        &|| on_texts("regexp_count", &[&run, "a|a*b"]),
        &|| on_texts("~~", &[&run, &format!("%{}b", &run[..5000])]),
        &|| call("@>", &lists),
        &|| on_numerics("ln", &[&fraction]),
        &|| on_numerics("exp", &["5999"]),
        &|| on_numerics("power", &["7", "100000"]),
        &|| on_numerics("gcd", &["1e100000", &digits]),
        &|| call("factorial", &[(Type::BigInt, 32_000.into())]),
        &|| {
            call(
                "repeat",
                &[(Type::Text, "x".into()), (Type::Integer, 16_000_000.into())],
            )
        },
    ];
    for (number, work) in works.into_iter().enumerate() {
        let effort = Effort::from_now();
        assert_eq!(
            within(SLICE, work).err(),
            Some(Fault::TooCostly),
            "{number}"
        );
        assert!(effort.spent() <= SLICE);
    }
}

#[test]
fn a_mutation_pays_for_the_width_of_its_row() {
    let assign = |column| Assignment {
        column,
        value: Expr::Column(1499),
        target: (Type::Integer, None),
    };
    let mut mutation = crate::credit();
    if let Action::Update { assignments, .. } = &mut mutation.action {
        *assignments = (0..1500).map(assign).collect();
    }
    let row = row::encode(&vec![Value::from(1); 1500]);
    let outcome = within(SLICE, || mutation.apply(&row, &[]));
    assert_eq!(outcome.err(), Some(Fault::TooCostly));
}

#[test]
fn lookaround_and_back_references_take_polynomial_effort() {
    let run = "a".repeat(60);
    for pattern in ["^(a*)*(?=b)", r"^(a*)*\1b", "^(a|aa)+(?<!a)"] {
        let found = within(BUDGET / 100, || on_texts("~", &[&run, pattern]));
        assert_eq!(found, Ok(Ok(false.into())), "{pattern}");
    }
}

/// The answers are PostgreSQL's.
#[test]
fn lookaround_and_back_references_match_as_in_postgresql() {
    for (text, pattern, answer) in [
        ("éaéaéa", r"^(é.)\1{2}$", true),
        ("éaéa", r"^(é.)\1{2}$", false),
        ("aA", r"(?i)(a)\1", true),
        ("b", r"(a)?b\1?", false),
        ("xaab", "(?<=^xa+)b", true),
        ("ab", "a(?!b(?<=ab))", false),
    ] {
        assert_eq!(
            on_texts("~", &[text, pattern]),
            Ok(answer.into()),
            "{pattern}"
        );
    }
}

/// The largest and the most tedious values that a parameter might be given.
fn giants(ty: Type) -> Vec<Value> {
    let list =
        |open: &str, part: &str, close: &str| [open, &part.repeat(2000), "1", close].concat();
    let texts = [
        "2".to_owned(),
        "-1".into(),
        "0.5".into(),
        "32177".into(),
        "100000".into(),
        "2147483647".into(),
        "-2147483648".into(),
        "1e308".into(),
        "1e70000".into(),
        "-9.9e131071".into(),
        "1e-16383".into(),
        format!("1.{}1", "0".repeat(16_000)),
        "9".repeat(4000),
        "a".repeat(70_000),
        "(.)".repeat(1000),
        "%1$70000s".repeat(9),
        "HH24 Month ".repeat(300),
        "294276-12-31 23:59:59".into(),
        "178000000 years".into(),
        list("{", "1,", "}"),
        list("[", "[1],", "]"),
        ["[".repeat(200), "]".repeat(200)].concat(),
    ];
    let parse = |text: &String| within(BUDGET, || wire::parse(ty, text).ok()).unwrap();
    texts
        .iter()
        .filter_map(parse)
        .chain([Value::Null])
        .collect()
}

#[test]
fn every_function_survives_giant_arguments() {
    const TRIES: usize = 100;
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let mut choices = base::HashMap::default();
    for function in crate::locales::every_function() {
        let type_of = |pattern| match pattern {
            Pattern::Exactly(ty) => Some(ty),
            Pattern::AnyArray | Pattern::AnyCompatibleArray => Type::Numeric.array(),
            _ => Some(Type::Numeric),
        };
        let parameters = function.declaration().parameters.iter();
        let types = Vec::from_iter(parameters.map(|it| type_of(it.pattern)));
        let found = match function.is_operator() {
            true => signature::operator(function.name(), &types),
            false => signature::function(function.name(), &types),
        };
        let Ok(signature) = found else {
            continue;
        };
        let extra = signature.extra.iter();
        let extra = Vec::from_iter(extra.map(|it| it.evaluate_alone(&[]).unwrap_or("UTC".into())));
        for _ in 0..TRIES {
            let mut operands = Vec::from_iter(types.iter().flatten().map(|ty| {
                let giants: &Vec<_> = choices.entry(*ty).or_insert_with(|| giants(*ty));
                giants[runner.rng().next_u32() as usize % giants.len()].clone()
            }));
            operands.extend_from_slice(&extra);
            let outcome = within(16 * SLICE, || match function.returns_set() {
                true => {
                    (function.rows(signature.returns, &operands)).map(|it| _ = it.take(3).count())
                }
                false => {
                    let operands = operands.iter().cloned().map(Expr::Constant).collect();
                    Expr::Apply(signature.callee, operands)
                        .evaluate_alone(&[])
                        .map(drop)
                }
            });
            assert!(
                !matches!(outcome, Err(Fault::Bug(_))),
                "{function:?}: {outcome:?}"
            );
        }
    }
}

#[test]
fn a_long_number_is_read_in_halves_and_loses_no_digit() {
    let digits = format!("{}{}7", "12345".repeat(2001), "0".repeat(9000));
    assert_eq!(numeric(&digits).to_string(), digits);
}

#[test]
fn a_jsonb_of_an_unknown_version_is_the_clients_mistake() {
    let error = wire::read(
        Type::Jsonb,
        wire::Format::Binary,
        b"\x02{}",
        &Default::default(),
    )
    .unwrap_err();
    assert_eq!(error.state, types::SqlState::INVALID_BINARY_REPRESENTATION);
}

/// A parameter that is only digits is read by a shortcut, which a literal does not take.
#[test]
fn an_integer_parameter_is_read_as_the_same_literal_is() {
    let edges = [0, 9, 1 << 15, 1 << 31, 1 << 63, 1 << 64, 10_i128.pow(19)];
    let numbers = edges.into_iter().flat_map(|it| it - 1..=it + 1);
    let spell = |it| ["", "-", "+", "--", "0", " "].map(|prefix| format!("{prefix}{it}"));
    let odd = ["", "-", "1 ", "1x", "1.0", "1_0", "\u{661}"].map(String::from);
    for text in numbers.flat_map(spell).chain(odd) {
        for ty in [Type::SmallInt, Type::Integer, Type::BigInt, Type::Oid] {
            let read = wire::read(ty, wire::Format::Text, text.as_bytes(), &Default::default());
            assert_eq!(read, wire::parse(ty, &text), "{text:?} as {ty}");
        }
    }
}
