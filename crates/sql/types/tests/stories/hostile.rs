//! Whatever bytes arrive, the outcome is an answer or an error.

use base::{Key, Slot, TableId, codec};
use proptest::prelude::*;
use types::signature::{self, Pattern};
use types::time::Style;
use types::wire::{self, Format};
use types::{Expr, Field, Merger, Operation, Selector, SqlState, Type, Value, key, row};

use crate::{BALANCE, OWNER, account, audit, constant, credit, numeric};

fn nested(depth: usize) -> Expr {
    (1..depth).fold(constant(true), |inner, _| {
        Expr::Apply(Operation::And, vec![inner])
    })
}

#[test]
fn the_deepest_expression_travels_and_a_deeper_one_is_refused() {
    let ship = |expr: Expr| codec::decode::<Expr>(&codec::encode(&expr));
    let deepest = ship(nested(Expr::MAX_DEPTH)).unwrap();
    assert_eq!(deepest.depth(), Expr::MAX_DEPTH);
    assert_eq!(deepest.evaluate_alone(&[]), Ok(true.into()));
    assert!(ship(nested(Expr::MAX_DEPTH + 1)).is_err());
}

#[test]
fn an_ill_typed_expression_or_a_short_row_is_an_internal_error() {
    let row = account(1, "alice", 100);
    let ill_typed = Expr::Apply(Operation::Greatest, vec![OWNER, BALANCE]);
    for (expr, row) in [
        (ill_typed, &row[..]),
        (BALANCE, &row[..4]),
        (Expr::Column(usize::MAX), &row[..]),
        (Expr::Parameter(0), &row[..]),
    ] {
        assert_eq!(
            expr.evaluate(row, &[]).unwrap_err().state,
            SqlState::INTERNAL_ERROR
        );
    }
}

#[test]
fn every_operation_survives_every_kind_of_operand() {
    let values = [
        Value::Null,
        true.into(),
        i64::MIN.into(),
        i64::MAX.into(),
        numeric("-1.5"),
        "é%".into(),
    ];
    let mut operand_lists = vec![Vec::new()];
    for shorter in 0..1 + values.len() + values.len().pow(2) {
        for value in &values {
            operand_lists.push([&operand_lists[shorter][..], &[constant(value.clone())]].concat());
        }
    }
    let encodings = (0..32).flat_map(|a| (0..64).flat_map(move |b| (0..8).map(move |c| [a, b, c])));
    let mut operations: Vec<Operation> = encodings.flat_map(|it| codec::decode(&it)).collect();
    operations.dedup();
    for operation in operations {
        for operands in &operand_lists {
            let _ = Expr::Apply(operation, operands.clone()).evaluate_alone(&[]);
        }
    }
}

/// Awkward values that a parameter might be given.
fn extremes(pattern: Pattern) -> Vec<Value> {
    let texts = [
        "",
        "é%\\",
        "0",
        "-1",
        "2147483647",
        "-2147483648",
        "-9223372036854775808",
        "1e-40",
        "NaN",
        "-Infinity",
        "t",
        "{}",
        "{-1,NULL}",
        "[2147483645:2147483645][1:2]={{1,2}}",
        "2000-01-01",
    ];
    let types = match pattern {
        Pattern::Exactly(ty) => vec![ty],
        _ => vec![Type::BigInt, Type::BigInt.array().unwrap()],
    };
    let values = types
        .into_iter()
        .flat_map(|ty| texts.map(|text| wire::parse(ty, text)));
    values.flatten().chain([Value::Null]).collect()
}

#[test]
fn every_function_survives_awkward_arguments() {
    const TRIES: usize = 150;
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    for function in crate::locales::every_function() {
        let declaration = function.declaration();
        let choices: Vec<_> = declaration
            .parameters
            .iter()
            .map(|it| extremes(it.pattern))
            .collect();
        let types: Vec<_> = (declaration.parameters.iter())
            .map(|it| match it.pattern {
                Pattern::Exactly(ty) => Some(ty),
                Pattern::AnyArray | Pattern::AnyCompatibleArray => Type::BigInt.array(),
                _ => Some(Type::BigInt),
            })
            .collect();
        let Ok(signature) = signature::function(function.name(), &types) else {
            continue;
        };
        let extra = signature
            .extra
            .iter()
            .map(|it| it.evaluate_alone(&[]).unwrap_or("UTC".into()));
        for _ in 0..TRIES {
            let arguments = choices
                .iter()
                .map(|it| it[runner.rng().next_u32() as usize % it.len()].clone());
            let operands: Vec<_> = arguments.chain(extra.clone()).collect();
            if function.returns_set() {
                _ = function
                    .rows(signature.returns, &operands)
                    .map(|rows| rows.take(3).count());
            } else {
                _ = Expr::Apply(
                    signature.callee,
                    operands.into_iter().map(Expr::Constant).collect(),
                )
                .evaluate_alone(&[]);
            }
        }
    }
}

#[test]
fn records_cannot_be_nested_until_their_text_is_huge() {
    let wrap = |inner: Expr, _| Expr::record([(Field::unnamed(0, Type::Record), inner)]);
    let nested = |depth, text: String| (0..depth).fold(constant(text), wrap).evaluate_alone(&[]);
    assert!(nested(8, "\"".into()).is_ok());
    assert_eq!(
        nested(40, "\"".into()).unwrap_err().state,
        SqlState::STATEMENT_TOO_COMPLEX
    );
    assert_eq!(
        nested(12, "\"".repeat(1 << 20)).unwrap_err().state,
        SqlState::PROGRAM_LIMIT_EXCEEDED
    );
}

/// Mostly small bytes, which are the ones that mean something as tags and lengths.
fn noise() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(
        prop_oneof![3 => 0..4_u8, 2 => 0..0x41_u8, 1 => any::<u8>()],
        0..24,
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn noise_never_causes_a_panic(bytes in noise()) {
        let _ = row::decode(&bytes);
        let _ = key::decode(&Key::new(TableId(1), &bytes, Slot(0)));
        let _ = credit().apply(&bytes, &[1.into()]);
        let _ = Selector::new(&audit(), &[]).feed(&bytes);
        for ty in Type::ALL.into_iter().flat_map(|ty| [ty, ty.array().unwrap_or(ty)]) {
            let _ = [Format::Text, Format::Binary].map(|format| wire::read(ty, format, &bytes, &Style::default()));
        }
        if let Ok(expr) = codec::decode::<Expr>(&bytes) {
            let _ = expr.evaluate_alone(&[]);
        }
        if let Ok(selected) = codec::decode(&bytes) {
            let audit = audit();
            let mut merger = Merger::new(&audit, &[]);
            let _ = merger.absorb(selected).and_then(|()| merger.finish());
        }
    }
}
