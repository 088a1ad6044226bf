//! Rows and keys. The bytes spelled out here are on disks: a change to them loses data.

use std::ops::{Bound, RangeBounds};

use base::{Slot, TableId};
use proptest::prelude::*;
use value::{Columns, Value, key, row};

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
