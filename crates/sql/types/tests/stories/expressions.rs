//! Laziness, limits and input: what a list of questions and answers cannot show.

use base::effort;
use types::time::Style;
use types::wire::{self, Format};
use types::{Arithmetic, Expr, Function, Operation, SqlError, SqlState, Type, Value, signature};

use crate::{arithmetic, constant, numeric};

fn apply(operation: Operation, operands: Vec<Expr>) -> Result<Value, SqlError> {
    Expr::Apply(operation, operands).evaluate_alone(&[])
}

fn on_numerics(left: &str, arithmetic: Arithmetic, right: &str) -> Result<Value, SqlError> {
    let operands = vec![constant(numeric(left)), constant(numeric(right))];
    apply(Operation::Arithmetic(arithmetic, Type::Numeric), operands)
}

fn state<T: std::fmt::Debug>(outcome: Result<T, SqlError>) -> SqlState {
    outcome.unwrap_err().state
}

#[test]
fn a_guard_keeps_a_division_by_zero_from_being_evaluated() {
    let bad = || arithmetic(constant(1), Arithmetic::Divide, constant(0));
    let case = vec![
        constant(Value::Null),
        bad(),
        constant(true),
        constant(2),
        bad(),
    ];
    assert_eq!(apply(Operation::Case, case), Ok(2.into()));
    assert_eq!(
        apply(Operation::And, vec![constant(false), bad()]),
        Ok(false.into())
    );
    assert_eq!(
        apply(Operation::Or, vec![constant(true), bad()]),
        Ok(true.into())
    );
    assert_eq!(
        apply(Operation::Coalesce, vec![constant(2), bad()]),
        Ok(2.into())
    );
}

#[test]
fn null_is_neither_true_nor_false() {
    let of_null = |operation| apply(operation, vec![constant(Value::Null)]).unwrap();
    assert_eq!(of_null(Operation::IsTrue), false.into());
    assert_eq!(of_null(Operation::IsFalse), false.into());
    assert_eq!(of_null(Operation::IsNull), true.into());
    assert_eq!(of_null(Operation::Not), Value::Null);
}

#[test]
fn numerics_end_where_those_of_postgresql_do() {
    let overflow = SqlState::NUMERIC_VALUE_OUT_OF_RANGE;
    for text in [
        "1e131072",
        "1e-16384",
        "0e-20000",
        "0e1073741823",
        "1e1000000000",
    ] {
        assert_eq!(state(wire::parse(Type::Numeric, text)), overflow, "{text}");
    }
    assert_eq!(
        state(on_numerics("9e131071", Arithmetic::Add, "9e131071")),
        overflow
    );
    let length = |left, arithmetic, right| {
        on_numerics(left, arithmetic, right)
            .unwrap()
            .to_string()
            .len()
    };
    assert_eq!(length("1e131071", Arithmetic::Add, "1"), 131_072);
    assert_eq!(length("1e-10000", Arithmetic::Multiply, "1e-10000"), 16_385);
    assert_eq!(length("1", Arithmetic::Divide, "3e-5000"), 6001);
    assert_eq!(length("1e-5000", Arithmetic::Divide, "3"), 1002);
}

#[test]
fn a_short_query_cannot_build_huge_text_or_match_for_ever() {
    let call = |name, operands| {
        apply(
            Operation::Function(Function::named(name)[0], Type::Text),
            operands,
        )
    };
    let huge = call("repeat", vec![constant("ab"), constant(1 << 30)]);
    assert_eq!(state(huge), SqlState::PROGRAM_LIMIT_EXCEEDED);
    let (text, pattern) = ("a".repeat(1 << 20), format!("%{}b", "a".repeat(1 << 19)));
    let budgeted = |name, operands| effort::within(1 << 28, || call(name, operands))?;
    let slow = budgeted("~~", vec![constant(text), constant(pattern)]);
    assert_eq!(state(slow), SqlState::PROGRAM_LIMIT_EXCEEDED);
    let rescans = budgeted(
        "regexp_count",
        vec![constant("a".repeat(1 << 20)), constant("a|a.*b")],
    );
    assert_eq!(state(rescans), SqlState::PROGRAM_LIMIT_EXCEEDED);
}

#[test]
fn what_postgresql_has_and_we_lack_is_unsupported_rather_than_wrong() {
    let unsupported = SqlState::FEATURE_NOT_SUPPORTED;
    assert_eq!(
        state(signature::function("ts_headline", &[Some(Type::Text)])),
        unsupported
    );
    assert_eq!(state(signature::operator("*=", &[None, None])), unsupported);
    assert_eq!(
        state(signature::function("nwo", &[])),
        SqlState::UNDEFINED_FUNCTION
    );
}

#[test]
fn bad_bytes_from_a_client_are_named() {
    let message = |bytes| {
        wire::read(Type::Text, Format::Binary, bytes, &Style::default())
            .unwrap_err()
            .to_string()
    };
    let complaint = "22021: invalid byte sequence for encoding \"UTF8\":";
    assert_eq!(message(b"a\xc3\x28"), format!("{complaint} 0xc3 0x28"));
    assert_eq!(message(b"a\0b"), format!("{complaint} 0x00"));
    let integer = |bytes| {
        state(wire::read(
            Type::Integer,
            Format::Binary,
            bytes,
            &Style::default(),
        ))
    };
    assert_eq!(integer(&[0; 3]), SqlState::PROTOCOL_VIOLATION);
    assert_eq!(integer(&[0; 5]), SqlState::INVALID_BINARY_REPRESENTATION);
}

#[test]
fn the_empty_char_is_one_byte_in_binary_and_none_in_text() {
    let written = |format| {
        let mut bytes = Vec::new();
        wire::write(
            &"".into(),
            Type::Char,
            format,
            &Style::default(),
            &mut bytes,
        );
        bytes
    };
    assert_eq!(written(Format::Binary), [0]);
    assert_eq!(written(Format::Text), b"");
}
