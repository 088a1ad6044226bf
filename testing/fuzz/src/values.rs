//! The targets that need only what `value` makes public.

use std::sync::LazyLock;

use base::{Key, Slot, TableId, codec};
use types::time::{Style, Timestamp, Zone};
use types::wire::{self, Format};
use types::{Expr, Merger, Mutation, Selection, Selector, SqlState, Type, Value, key, row};

const TABLE: TableId = TableId(1);

/// A zone with summer time, and a clock, so that all the words of a date mean something.
static STYLE: LazyLock<Style> = LazyLock::new(|| Style {
    zone: Zone::named("CET-1CEST,M3.5.0,M10.5.0/3").expect("the zone is well formed"),
    now: Some(Timestamp::from_unix(Default::default())),
    ..Style::default()
});

pub fn text_parameter(input: &[u8]) {
    parameter(Format::Text, input);
}

pub fn binary_parameter(input: &[u8]) {
    parameter(Format::Binary, input);
}

/// Takes a byte that picks a type, or with its top bit an array of that, and then a value.
fn parameter(format: Format, input: &[u8]) {
    let [choice, bytes @ ..] = input else {
        return;
    };
    let listed = Type::ALL.get(usize::from(choice & 0x7f));
    let scalar = listed.copied().unwrap_or(Type::Enum(20_000));
    let ty = (scalar.array().filter(|_| choice & 0x80 != 0)).unwrap_or(scalar);
    match wire::read(ty, format, bytes, &STYLE) {
        Ok(value) => pass_on(&value, ty),
        // PostgreSQL too calls an unknown version of jsonb an internal error.
        Err(error) if error.message.starts_with("unsupported jsonb version") => {}
        Err(error) => assert_ne!(error.state, SqlState::INTERNAL_ERROR, "{error}"),
    }
}

/// A value that was accepted can be sent back, stored, made a key and shipped.
fn pass_on(value: &Value, ty: Type) {
    for format in [Format::Text, Format::Binary] {
        wire::write(value, ty, format, &STYLE, &mut Vec::new());
    }
    let values = std::slice::from_ref(value);
    assert_eq!(row::decode(&row::encode(values)).as_deref(), Ok(values));
    key::decode(&key::encode(TABLE, values)).expect("its key can be read");
    let shipped = codec::decode::<Value>(&codec::encode(value));
    assert_eq!(shipped.ok().as_ref(), Some(value));
}

/// Takes the bytes as a row and as a key, and uses the values that they hold.
pub fn row_and_key(input: &[u8]) {
    let key = Key::new(TABLE, input, Slot(0));
    for values in [row::decode(input), key::decode(&key)].iter().flatten() {
        drop((row::encode(values), key::encode(TABLE, values)));
        values.iter().for_each(|value| drop(value.to_string()));
    }
}

/// Takes a byte that picks a kind of program, as a coordinator ships it, and then the program.
pub fn program(input: &[u8]) {
    match input {
        [0, rest @ ..] => expression(rest),
        [1, rest @ ..] => mutation(rest),
        [2, rest @ ..] => selection(rest),
        _ => {}
    }
}

/// Takes a shipped expression and then a row, and evaluates the one on the other.
fn expression(mut input: &[u8]) {
    if let Ok(expr) = codec::take::<Expr>(&mut input) {
        drop(expr.evaluate(input, &parameters()));
    }
}

/// Takes a shipped [`Mutation`] and then a row, and applies the one to the other.
fn mutation(mut input: &[u8]) {
    if let Ok(mutation) = codec::take::<Mutation>(&mut input) {
        drop(mutation.matches(input, &parameters()));
        drop(mutation.apply(input, &parameters()));
    }
}

/// Takes a shipped [`Selection`], and then the rest both as a row and as a shard's answer.
fn selection(mut input: &[u8]) {
    let Ok(selection) = codec::take::<Selection>(&mut input) else {
        return;
    };
    let parameters = parameters();
    let mut selector = Selector::new(&selection, &parameters);
    let fed = selector.feed(input).and_then(|()| selector.feed(input));
    let answers = [
        fed.ok().map(|()| selector.finish()),
        codec::decode(input).ok(),
    ];
    let mut merger = Merger::new(&selection, &parameters);
    let merged = (answers.into_iter().flatten()).try_for_each(|answer| merger.absorb(answer));
    drop(merged.and_then(|()| merger.finish()));
}

fn parameters() -> [Value; 2] {
    [1.into(), "a".into()]
}
