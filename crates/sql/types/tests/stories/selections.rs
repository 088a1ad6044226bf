//! Rows read on several shards, and merged.

use base::codec;
use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use types::{
    Aggregate, AggregateFunction, Comparison, Direction, Duplicates, Expr, Limit, Merger, Nulls,
    Output, Selection, Selector, SortKey, Value,
};

use crate::{BALANCE, OWNER, account, aggregate, audit, compare, constant, grouped, numeric};

fn run(selection: &Selection, parameters: &[Value], shards: &[Vec<Bytes>]) -> Vec<Vec<Value>> {
    let mut merger = Merger::new(selection, parameters);
    for rows in shards {
        let mut selector = Selector::new(selection, parameters);
        rows.iter().for_each(|row| selector.feed(row).unwrap());
        let shipped = codec::decode(&codec::encode(&selector.finish())).unwrap();
        merger.absorb(shipped).unwrap();
    }
    merger.finish().unwrap()
}

fn balances(order: Vec<SortKey>, limit: Limit) -> Selection {
    let output = Output::Rows {
        columns: vec![BALANCE],
        order,
        limit: Some(limit),
    };
    Selection {
        joins: Vec::new(),
        packing: None,
        padding: types::Padding::default(),
        filter: None,
        output,
    }
}

#[test]
fn an_audit_adds_up_beyond_64_bits() {
    let rich = account(1, "alice", i64::MAX);
    let answer = run(
        &audit(),
        &[],
        &[vec![rich.clone(); 2], Vec::new(), vec![rich]],
    );
    assert_eq!(answer, [[3.into(), numeric("27670116110564327421")]]);
}

#[test]
fn no_rows_make_one_total_but_no_groups() {
    assert_eq!(run(&audit(), &[], &[]), [[0.into(), Value::Null]]);
    assert!(run(&grouped(vec![OWNER], Vec::new()), &[], &[Vec::new()]).is_empty());
}

#[test]
fn groups_merge_alike_whichever_shard_answers_first() {
    let count = aggregate(AggregateFunction::Count, Some(BALANCE));
    let distinct = Aggregate {
        duplicates: Duplicates::Drop,
        ..count.clone()
    };
    let filter = Some(compare(BALANCE, Comparison::Greater, constant(5)));
    let filtered = Aggregate {
        filter,
        ..count.clone()
    };
    let selection = grouped(vec![OWNER], vec![count, distinct, filtered]);
    let mut shards = [
        vec![account(1, "bob", 5), account(2, "alice", Value::Null)],
        vec![account(3, "bob", 5), account(4, "bob", 9)],
    ];
    let expected: [[Value; 4]; 2] = [
        ["alice".into(), 0.into(), 0.into(), 0.into()],
        ["bob".into(), 3.into(), 2.into(), 1.into()],
    ];
    assert_eq!(run(&selection, &[], &shards), expected);
    shards.reverse();
    assert_eq!(run(&selection, &[], &shards), expected);
}

#[test]
fn a_scan_for_the_first_rows_stops_once_enough_pass_the_filter() {
    let mut selection = balances(Vec::new(), Limit::First(constant(2)));
    selection.filter = Some(compare(BALANCE, Comparison::Greater, constant(0)));
    let mut selector = Selector::new(&selection, &[]);
    for balance in [5, 0, 7] {
        assert!(!selector.is_satisfied());
        selector.feed(&account(1, "alice", balance)).unwrap();
    }
    assert!(selector.is_satisfied());
}

#[test]
fn memory_grows_with_groups_but_not_with_rows_that_miss_the_top() {
    let growth = |selection: Selection| {
        let mut selector = Selector::new(&selection, &[]);
        (0..1000).for_each(|id| selector.feed(&account(id, "alice", id)).unwrap());
        selector.size_bytes()
    };
    let order = vec![SortKey {
        column: 0,
        direction: Direction::Descending,
        nulls: Nulls::First,
    }];
    assert!(growth(balances(order, Limit::Top(constant(3)))) < 1000);
    assert!(growth(grouped(vec![BALANCE], Vec::new())) > 10_000);
}

proptest! {
    #[test]
    fn the_top_rows_are_those_that_a_full_sort_puts_first(
        shards in vec(vec(prop::option::of(0..20_i64), 0..30), 0..4),
        limit in prop::option::of(0..8_i64),
        direction in prop::sample::select(&[Direction::Ascending, Direction::Descending]),
        nulls in prop::sample::select(&[Nulls::First, Nulls::Last]),
    ) {
        let mut sorted = shards.concat();
        let sign = if direction == Direction::Ascending { 1 } else { -1 };
        let null_rank = if nulls == Nulls::First { i64::MIN } else { i64::MAX };
        sorted.sort_by_key(|balance| balance.map_or(null_rank, |balance| sign * balance));
        sorted.truncate(limit.map_or(usize::MAX, |limit| limit as usize));
        let expected: Vec<_> = sorted.into_iter().map(|it| vec![Value::from(it)]).collect();

        let order = vec![SortKey { column: 0, direction, nulls }];
        let selection = balances(order, Limit::Top(Expr::Parameter(0)));
        let encode = |shard: &Vec<_>| shard.iter().map(|it| account(1, "alice", *it)).collect();
        let shards: Vec<_> = shards.iter().map(encode).collect();
        prop_assert_eq!(run(&selection, &[limit.into()], &shards), expected);
    }
}
