//! The anomaly search by itself, on histories that carry no timestamps.

use super::*;

/// What the search says of transactions that all ran at the same time.
fn anomalies(transactions: &[&[Step]], last_a: &[i64], last_b: &[i64]) -> String {
    let all = transactions
        .iter()
        .map(|steps| committed(seconds(1, 2), steps));
    describe(&history(all.collect(), last_a, last_b))
}

fn describe(record: &Record) -> String {
    let violations = isolation::check(record).into_iter();
    violations.map(|violation| violation.what + "\n").collect()
}

#[test]
fn write_skew_is_allowed() {
    let first = [read(A, &[]), append(B, 1)];
    let second = [read(B, &[]), append(A, 2)];
    assert_eq!(anomalies(&[&first, &second], &[2], &[1]), "");
}

#[test]
fn interleaved_writes_are_found() {
    let first = [append(A, 1), append(B, 1)];
    let second = [append(A, 2), append(B, 2)];
    assert!(anomalies(&[&first, &second], &[1, 2], &[2, 1]).contains("G0"));
}

#[test]
fn a_read_of_a_refused_write_is_found() {
    let mut refused = committed(seconds(1, 2), &[append(A, 1)]);
    refused.ending = Ending::Refused;
    let reader = committed(seconds(1, 2), &[read(A, &[1])]);
    assert!(describe(&history(vec![refused, reader], &[], &[])).contains("G1a"));
}

#[test]
fn a_read_from_the_middle_of_a_transaction_is_found() {
    let writer = [append(A, 1), append(A, 2)];
    assert!(anomalies(&[&writer, &[read(A, &[1])]], &[1, 2], &[]).contains("G1b"));
}

#[test]
fn transactions_that_saw_each_other_are_found() {
    let first = [append(A, 1), read(B, &[2])];
    let second = [append(B, 2), read(A, &[1])];
    assert!(anomalies(&[&first, &second], &[1], &[2]).contains("G1c"));
}

#[test]
fn a_read_of_half_a_transaction_is_found() {
    let writer = [append(A, 1), append(B, 2)];
    let reader = [read(A, &[1]), read(B, &[])];
    assert!(anomalies(&[&writer, &reader], &[1], &[2]).contains("G-single"));
}

#[test]
fn a_lost_update_is_found() {
    let first = [read(A, &[]), append(A, 1)];
    let second = [read(A, &[]), append(A, 2)];
    assert!(anomalies(&[&first, &second], &[1, 2], &[]).contains("lost-update"));
}

#[test]
fn a_long_fork_is_found() {
    let left = [read(A, &[1]), read(B, &[])];
    let right = [read(A, &[]), read(B, &[2])];
    let all: [&[Step]; 4] = [&[append(A, 1)], &[append(B, 2)], &left, &right];
    assert!(anomalies(&all, &[1], &[2]).contains("G-nonadjacent"));
}

#[test]
fn a_transaction_that_misses_its_own_write_is_found() {
    assert!(anomalies(&[&[append(A, 1), read(A, &[])]], &[1], &[]).contains("internal"));
}

#[test]
fn an_append_applied_twice_is_found() {
    assert!(anomalies(&[&[append(A, 1)]], &[1, 1], &[]).contains("duplicate"));
}

#[test]
fn two_orders_of_one_list_are_found() {
    let all: [&[Step]; 3] = [&[append(A, 1)], &[append(A, 2)], &[read(A, &[2])]];
    assert!(anomalies(&all, &[1, 2], &[]).contains("incompatible-order"));
}

#[test]
fn a_stale_read_is_found_only_if_it_began_after_the_write_was_acknowledged() {
    let reading = |span| {
        let writer = committed(seconds(1, 2), &[append(A, 1)]);
        describe(&history(
            vec![writer, committed(span, &[read(A, &[])])],
            &[1],
            &[],
        ))
    };
    assert!(reading(seconds(3, 4)).contains("realtime"));
    assert_eq!(reading(seconds(2, 4)), "");
}
