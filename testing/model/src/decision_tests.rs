//! The small scenarios of the models of the oracle's log, and every planted fault.

use crate::commit;
use crate::row::Row;
use crate::search::{Model, Report, exhaust, shortest};
use crate::standby::Standby;

const TABLE_BITS: u32 = 22;

fn assert_sound(models: Vec<(String, impl Model)>) {
    for (name, model) in models {
        let report = depth_first(&model);
        println!("{name}: {} states", report.states);
        assert_eq!(report.violation, None, "{name}");
    }
}

fn depth_first(model: &impl Model) -> Report {
    exhaust(model, TABLE_BITS, 1)
}

fn assert_caught<M>(models: Vec<(String, M)>, search: fn(&M) -> Report) {
    for (name, model) in models {
        let report = search(&model);
        println!("{name}: {} states: {:?}", report.states, report.violation);
        assert!(report.violation.is_some(), "{name} went unnoticed");
    }
}

#[test]
fn commits_keep_every_promise() {
    assert_sound(commit::small());
}

#[test]
fn without_any_one_rule_a_commit_goes_wrong() {
    assert_caught(commit::faulty(), depth_first);
}

#[test]
fn a_row_keeps_every_promise_through_additions_spills_handovers_and_splits() {
    assert_sound(Row::sound());
}

#[test]
fn without_any_one_rule_a_row_goes_wrong() {
    assert_caught(Row::faulty(), depth_first);
}

#[test]
fn a_decision_that_a_primary_and_a_standby_have_synced_is_kept() {
    assert_sound(vec![("standby".into(), Standby::SMALL)]);
}

#[test]
fn without_any_one_rule_a_standby_misleads() {
    assert_caught(Standby::faulty(), shortest);
}

#[test]
fn both_searches_count_the_same_states() {
    let (_, model) = commit::small()[0];
    assert_eq!(
        exhaust(&model, TABLE_BITS, 2).states,
        shortest(&model).states
    );
}
