//! Whatever bytes arrive, the outcome is an answer or an error.

use base::{Key, Slot, TableId, codec};
use proptest::prelude::*;
use value::time::Style;
use value::wire::{self, Format};
use value::{Expr, Merger, Operation, Selector, SqlState, Type, Value, key, row};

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
