//! One row, changed on its shard.

use types::{Action, Comparison, Constraints, Mutation, SqlState, Value};

use crate::{BALANCE, ID, account, assign, compare, constant, credit};

#[test]
fn a_credit_changes_only_the_balance() {
    let credited = credit().apply(&account(1, "alice", 100), &[900.into()]);
    assert_eq!(credited, Ok(Some(account(1, "alice", 1000))));
}

#[test]
fn an_overdraft_is_refused_in_the_words_of_postgresql() {
    let error = credit()
        .apply(&account(1, "alice", 100), &[(-101).into()])
        .unwrap_err();
    assert_eq!(
        error.to_string(),
        "23514: new row for relation \"accounts\" \
         violates check constraint \"accounts_balance_check\""
    );
    assert_eq!(
        error.detail.as_deref(),
        Some("Failing row contains (1, alice, -1).")
    );
    assert_eq!(error.constraint.as_deref(), Some("accounts_balance_check"));
}

#[test]
fn a_balance_never_wraps() {
    let error = credit()
        .apply(&account(1, "alice", i64::MAX), &[1.into()])
        .unwrap_err();
    assert_eq!(error.to_string(), "22003: bigint out of range");
}

#[test]
fn a_null_passes_a_check_but_not_not_null() {
    let (mut credit, alice) = (credit(), account(1, "alice", 100));
    let error = credit.apply(&alice, &[Value::Null]).unwrap_err();
    assert_eq!(error.state, SqlState::NOT_NULL_VIOLATION);
    assert_eq!(error.column.as_deref(), Some("balance"));

    if let Action::Update { constraints, .. } = &mut credit.action {
        constraints.not_null.clear();
    }
    assert_eq!(
        credit.apply(&alice, &[Value::Null]),
        Ok(Some(account(1, "alice", Value::Null)))
    );
}

#[test]
fn every_assignment_reads_the_old_row() {
    let assignments = [assign(0, BALANCE), assign(2, ID)];
    let action = Action::Update {
        assignments: assignments.into(),
        constraints: Constraints::default(),
    };
    let swap = Mutation {
        padding: types::Padding::default(),
        filter: None,
        action,
        echo: types::Echo::Nothing,
        reservable: Vec::new(),
    };
    assert_eq!(
        swap.apply(&account(1, "alice", 100), &[]),
        Ok(Some(account(100, "alice", 1)))
    );
}

#[test]
fn a_filter_that_is_null_matches_nothing() {
    let filter = Some(compare(BALANCE, Comparison::Equal, constant(0)));
    let delete = Mutation {
        padding: types::Padding::default(),
        filter,
        action: Action::Delete,
        echo: types::Echo::Nothing,
        reservable: Vec::new(),
    };
    assert_eq!(
        delete.matches(&account(1, "alice", Value::Null), &[]),
        Ok(false)
    );
    assert_eq!(delete.matches(&account(1, "alice", 0), &[]), Ok(true));
    assert_eq!(delete.apply(&account(1, "alice", 0), &[]), Ok(None));
}
