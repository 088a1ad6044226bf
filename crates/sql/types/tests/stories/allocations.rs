//! An audit and a transfer run these paths for every row, so their allocations are counted.

use allocation_counter::measure;
use base::TableId;
use types::{Selector, key};

use crate::{account, audit, credit};

#[test]
fn an_audit_allocates_nothing_after_its_first_row() {
    let (audit, row) = (audit(), account(1, "alice", i64::MAX));
    let mut selector = Selector::new(&audit, &[]);
    selector.feed(&row).unwrap();
    assert_eq!(measure(|| selector.feed(&row).unwrap()).count_total, 0);
}

#[test]
fn a_credit_allocates_only_the_new_row() {
    let (credit, row) = (credit(), account(1, "alice", 100));
    let allocations = measure(|| drop(credit.apply(&row, &[5.into()]).unwrap()));
    assert_eq!(allocations.count_total, 1);
}

#[test]
fn an_integer_key_allocates_nothing() {
    let allocations = measure(|| drop(key::encode(TableId(1), &[i64::MAX.into()])));
    assert_eq!(allocations.count_total, 0);
}
