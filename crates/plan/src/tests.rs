//! How little a statement reads. That its answers are right is shown against PostgreSQL.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use base::{Key, KeySpan};
use txn::Change;
use value::{Limit, Output, Value, key};

use crate::{Query, Reach, Root, Source, Write, plan};
use bind::example::{BOOKS, LOANS, bound};

/// The part of a query that the shards run.
fn on_shards(text: &str) -> Query {
    let Root::Query(mut query) = plan(bound(text).unwrap()).unwrap().root else {
        panic!("not a query")
    };
    while let Source::Query(input) = query.source {
        query = *input;
    }
    query
}

fn reach(text: &str) -> Reach {
    let Source::Table(access) = on_shards(text).source else {
        panic!("no table")
    };
    access.reach(&[]).unwrap()
}

fn write(text: &str) -> Write {
    let Root::Write(write) = plan(bound(text).unwrap()).unwrap().root else {
        panic!("not a write")
    };
    write
}

fn book(id: i64) -> Key {
    key::encode(BOOKS, [&id.into()])
}

#[test]
fn a_list_of_keys_is_read_once_each_and_in_order() {
    let keys = reach("SELECT * FROM books WHERE id IN (3, 1, 3.0, 2.5, NULL, 1e40) OR 2 = id");
    assert_eq!(keys, Reach::Keys(vec![book(1), book(2), book(3)]));
}

#[test]
fn fixing_the_first_column_keeps_a_scan_to_one_shard() {
    let reader = Value::from("ann");
    let slot = key::slot(&reader);
    let span = key::span(LOANS, &[reader], Excluded(&7.into()), Unbounded);
    let spans = reach("SELECT * FROM loans WHERE day > 7 AND reader = 'ann'");
    assert_eq!(spans, Reach::Spans(vec![(span, Some(slot))]));
}

#[test]
fn a_range_of_the_first_column_is_asked_of_every_shard() {
    let span = key::span(BOOKS, &[], Included(&1.into()), Included(&9.into()));
    let spans = reach("SELECT * FROM books WHERE id BETWEEN 1 AND 9");
    assert_eq!(spans, Reach::Spans(vec![(span, None)]));
}

#[test]
fn a_later_column_alone_narrows_nothing() {
    let spans = reach("SELECT * FROM loans WHERE day = 7");
    assert_eq!(spans, Reach::Spans(vec![(KeySpan::table(LOANS), None)]));
}

#[test]
fn shards_stop_early_only_if_key_order_is_the_order_wanted() {
    let stops_early = |text| {
        let output = &on_shards(text).selection.output;
        matches!(
            output,
            Output::Rows {
                limit: Some(Limit::First(_)),
                ..
            }
        )
    };
    assert!(stops_early("SELECT * FROM loans LIMIT 5"));
    assert!(stops_early(
        "SELECT * FROM loans ORDER BY reader, day LIMIT 5"
    ));
    assert!(stops_early(
        "SELECT * FROM loans WHERE reader = 'ann' ORDER BY day LIMIT 5"
    ));
    assert!(!stops_early("SELECT * FROM loans ORDER BY day LIMIT 5"));
    assert!(!stops_early(
        "SELECT * FROM loans ORDER BY reader, fine LIMIT 5"
    ));
    assert!(!stops_early(
        "SELECT * FROM loans ORDER BY reader DESC LIMIT 5"
    ));
}

#[test]
fn shards_filter_and_aggregate() {
    let query = on_shards("SELECT DISTINCT sum(fine) FROM loans WHERE fine > 0 GROUP BY day");
    assert!(query.selection.filter.is_some());
    assert!(
        matches!(&query.selection.output, Output::Groups { aggregates, .. } if aggregates.len() == 1)
    );
}

#[test]
fn an_update_by_key_is_known_without_reading_anything() {
    let update = write("UPDATE books SET pages = pages + $1 WHERE id = $2");
    assert!(update.search().is_none());
    let parameters: Arc<[Value]> = [10.into(), 7.into()].into();
    let changes = update.changes(&parameters, Vec::new()).unwrap();
    let [(key, Change::Mutate(mutation, _))] = &changes[..] else {
        panic!("{changes:?}")
    };
    assert_eq!((key, &mutation.filter), (&book(7), &None));
    assert!(
        write("UPDATE books SET pages = 1 WHERE title = ''")
            .search()
            .is_some()
    );
}
