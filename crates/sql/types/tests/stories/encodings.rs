//! Rows and keys. The bytes spelled out here are on disks: a change to them loses data.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::{Bound, RangeBounds};
use std::slice::from_ref;

use base::{Slot, TableId, codec};
use proptest::prelude::*;
use types::time::Style;
use types::wire::{self, Format};
use types::{Columns, Label, Type, Value, key, row};

use crate::numeric;

const TABLE: TableId = TableId(7);

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn rows_and_keys_keep_their_bytes() {
    let golden = [
        (Value::Null, "09", "fe"),
        (false.into(), "0a", "02"),
        (true.into(), "0b", "03"),
        (0.into(), "00", "20"),
        ((-1).into(), "0101", "1f"),
        (300.into(), "025802", "22012c"),
        ((-300).into(), "025702", "1dfed4"),
        (i64::MIN.into(), "08ffffffffffffffff", "178000000000000000"),
        (numeric("0.00"), "0c03000200", "31"),
        (numeric("12.50"), "0c04e2040200", "328000000231323500"),
        (numeric("-0.05"), "0c03fb0200", "3080000000caff"),
        ("aé".into(), "0d0361c3a9", "4062c4aa00"),
    ];
    for (value, in_row, in_key) in golden {
        let values = [value];
        assert_eq!(hex(&row::encode(&values)), in_row);
        assert_eq!(hex(key::encode(TABLE, &values).primary_key()), in_key);
    }
}

#[test]
fn rows_keep_their_slots() {
    let slots = [1.into(), 2.into(), "alice".into()].map(|value| key::slot(&value));
    assert_eq!(slots, [3_752_362_314, 1_495_697_748, 122_696_483].map(Slot));
}

#[test]
fn consecutive_ids_spread_evenly_over_the_slots() {
    let mut sixteenths = [0; 16];
    for id in 0..160_000 {
        sixteenths[key::slot(&id.into()).0 as usize >> 28] += 1;
    }
    assert!(
        sixteenths
            .iter()
            .all(|count| (9_500..10_500).contains(count)),
        "{sixteenths:?}"
    );
}

#[test]
fn equal_numerics_name_the_same_row() {
    let [short, long] = ["1.0", "1.00"].map(|text| key::encode(TABLE, &[numeric(text)]));
    assert_eq!(short, long);
}

#[test]
fn a_null_bound_admits_no_row() {
    let null = Bound::Included(&Value::Null);
    assert!(key::span(TABLE, &[], null, Bound::Unbounded).is_empty());
    assert!(key::span(TABLE, &[], Bound::Unbounded, null).is_empty());
}

/// For each type, texts of its values in their order. Those in one list are equal.
const LADDERS: &[(&str, &[&[&str]])] = &[
    (
        "float8",
        &[
            &["-inf"],
            &["-1e300"],
            &["-1e-300"],
            &["0", "-0"],
            &["0.1"],
            &["inf"],
            &["NaN", "-NaN"],
        ],
    ),
    ("float4", &[&["-1.5"], &["0", "-0"], &["1e-40"], &["NaN"]]),
    ("bpchar", &[&["", " "], &["a", "a  "], &["a b"], &["b"]]),
    (
        "bytea",
        &[
            &[""],
            &["\\x00"],
            &["\\x0000"],
            &["\\x0001"],
            &["\\x01"],
            &["\\x02"],
            &["\\xff"],
        ],
    ),
    (
        "uuid",
        &[
            &["00000000-0000-0000-0000-0000000000ff"],
            &["ff000000000000000000000000000000"],
        ],
    ),
    (
        "_numeric",
        &[
            &["{}"],
            &["[0:0]={1}"],
            &["{1}", "{1.0}"],
            &["{1,2}"],
            &["{{1,2}}"],
            &["{{1},{2}}"],
            &["{1,NULL}"],
            &["{2}"],
            &["{NULL}"],
        ],
    ),
    ("_text", &[&["{\"\"}"], &["{a}"], &["{a,\"\"}"], &["{ab}"]]),
];

#[test]
fn keys_and_hashes_agree_with_the_order_of_every_type() {
    let hash = |value: &Value| BuildHasherDefault::<DefaultHasher>::default().hash_one(value);
    for (name, ladder) in LADDERS {
        let ty = Type::from_catalog_name(name).unwrap();
        let rungs = ladder.iter().enumerate();
        let values = rungs.flat_map(|(rank, texts)| {
            texts
                .iter()
                .map(move |it| (rank, wire::parse(ty, it).unwrap()))
        });
        let values: Vec<_> = values.collect();
        // A column that follows must not upset the order.
        let key = |value: &Value| key::encode(TABLE, [value, &Value::Null]);
        for (rank, value) in &values {
            for (other_rank, other) in &values {
                assert_eq!(
                    value.cmp(other),
                    rank.cmp(other_rank),
                    "{value} and {other}"
                );
                assert_eq!(
                    key(value).cmp(&key(other)),
                    rank.cmp(other_rank),
                    "{value} and {other}"
                );
                assert_eq!(
                    hash(value) == hash(other),
                    rank == other_rank,
                    "{value} and {other}"
                );
            }
        }
    }
}

#[test]
fn every_type_comes_back_from_a_row_a_message_and_a_client_as_it_went() {
    for (name, ladder) in LADDERS {
        let (ty, style) = (Type::from_catalog_name(name).unwrap(), Style::default());
        for text in ladder.concat() {
            let value = wire::parse(ty, text).unwrap();
            let mut returned = row::decode(&row::encode(from_ref(&value))).unwrap();
            returned.push(codec::decode(&codec::encode(&value)).unwrap());
            for format in [Format::Text, Format::Binary] {
                let mut bytes = Vec::new();
                wire::write(&value, ty, format, &style, &mut bytes);
                returned.push(wire::read(ty, format, &bytes, &style).unwrap());
            }
            assert!(
                returned
                    .iter()
                    .all(|it| it.to_string() == value.to_string()),
                "{returned:?}"
            );
        }
    }
}

#[test]
fn an_enum_sorts_by_its_ranks_and_a_key_remembers_its_label() {
    let label = |number, name: &str| {
        [Value::Label(Label {
            number,
            name: name.into(),
        })]
    };
    let [low, high] = [label(1, "low"), label(2, "high")].map(|it| key::encode(TABLE, &it));
    assert!(low < high);
    assert_eq!(key::decode(&high).unwrap()[0].to_string(), "high");
}

#[test]
fn a_range_leaves_out_the_nulls_that_follow_it() {
    let null = key::encode(TABLE, &[Value::Null]);
    let from = |lower| key::span(TABLE, &[], lower, Bound::Unbounded).contains(null.as_bytes());
    assert!(from(Bound::Unbounded) && !from(Bound::Included(&Value::Integer(1))));
}

/// Three values of one type, often close to each other.
fn column() -> impl Strategy<Value = Vec<Value>> {
    let of = |values: BoxedStrategy<Value>| prop::collection::vec(values, 3);
    prop_oneof![
        of(any::<bool>().prop_map(Value::from).boxed()),
        of((any::<i64>(), 0..64)
            .prop_map(|(bits, shift)| Value::from(bits >> shift))
            .boxed()),
        of("-?[019]{1,3}\\.[019]{0,3}(e-?[0-9]{1,2})?"
            .prop_map(|it| numeric(&it))
            .boxed()),
        of("-?[0-9]{36,42}\\.[0-9]?"
            .prop_map(|it| numeric(&it))
            .boxed()),
        of("[\\x00ab\\u{10ffff}]{0,3}|.{100,200}"
            .prop_map(Value::from)
            .boxed()),
    ]
}

fn bound(kind: u8, value: &Value) -> Bound<&Value> {
    match kind {
        0 => Bound::Unbounded,
        1 => Bound::Included(value),
        _ => Bound::Excluded(value),
    }
}

proptest! {
    #[test]
    fn a_row_reads_back_whole_or_by_column(first in column(), second in column()) {
        let values = [first, vec![Value::Null], second].concat();
        let row = row::encode(&values);
        prop_assert_eq!(&row::decode(&row).unwrap(), &values);
        for (index, value) in values.iter().enumerate() {
            prop_assert_eq!(row.column(index).unwrap().to_string(), value.to_string());
        }
    }

    #[test]
    fn keys_sort_as_their_values_and_read_back(first in column(), second in column()) {
        let left = [first[0].clone(), second[0].clone()];
        let left_key = key::encode(TABLE, &left);
        prop_assert_eq!(key::decode(&left_key).unwrap(), &left);
        prop_assert_eq!(left_key.slot(), key::slot(&left[0]));
        for leading in first {
            let right = [leading, second[1].clone()];
            prop_assert_eq!(left_key.cmp(&key::encode(TABLE, &right)), left.cmp(&right));
        }
    }

    #[test]
    fn a_span_holds_exactly_the_keys_within_its_bounds(
        first in column(),
        second in column(),
        kinds in (0..3_u8, 0..3_u8),
    ) {
        let bounds = (bound(kinds.0, &second[0]), bound(kinds.1, &second[1]));
        let span = key::span(TABLE, &first[..1], bounds.0, bounds.1);
        for leading in &first {
            for next in &second {
                let key = key::encode(TABLE, [leading, next]);
                let is_within = *leading == first[0] && bounds.contains(next);
                prop_assert_eq!(span.contains(key.as_bytes()), is_within);
            }
        }
    }
}
