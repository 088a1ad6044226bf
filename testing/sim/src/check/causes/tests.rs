//! Each cause is accepted, and its nearest miss is not.

use super::*;
use crate::client::Answer;

const CONFLICT: &str = "40001 could not serialize access due to concurrent update";
const OUTAGE: &str = "40001 a shard has no leader that this coordinator can reach";

/// When it was sent and answered, in seconds; the SQL; and the error, if any.
type Line<'a> = (u64, u64, &'a str, &'a str);

fn conversation(lines: &[Line<'_>]) -> Conversation {
    let mut is_open = false;
    let exchange = |&(sent, ended, sql, error): &Line<'_>| {
        is_open = (is_open || sql.starts_with("BEGIN")) && !sql.ends_with("COMMIT");
        let failure = error.split_once(' ').map(|(state, message)| Failure::Sql {
            state: state.into(),
            message: message.into(),
        });
        Exchange {
            sql: sql.into(),
            sent: Duration::from_secs(sent),
            ended: Duration::from_secs(ended),
            answer: Some(Answer {
                succeeded: sql.split(';').count() - usize::from(failure.is_some()),
                failure,
                leaves_block_open: is_open,
            }),
        }
    };
    Conversation {
        coordinator: 0,
        life: 1,
        cancelled: None,
        exchanges: lines.iter().map(exchange).collect(),
    }
}

fn calm() -> Circumstances {
    Circumstances {
        disturbances: Vec::new(),
        coordinators: vec![("ours".into(), vec![]), ("other".into(), vec![])],
        settings: Settings::default(),
        limits: Default::default(),
        may_overload: false,
    }
}

fn passes_in(run: &Circumstances, clients: &[&[Line<'_>]]) -> bool {
    let conversations = Vec::from_iter(clients.iter().map(|it| conversation(it)));
    check_causes(&conversations, run).is_ok()
}

fn passes(clients: &[&[Line<'_>]]) -> bool {
    passes_in(&calm(), clients)
}

const ONE: &str = "UPDATE t SET n = 1 WHERE id = 1";
const TWO: &str = "UPDATE t SET n = 1 WHERE id = 2";

#[test]
fn a_read_has_a_conflict_only_behind_a_lock_and_where_no_level_was_named() {
    let read = (20, 21, "SELECT n FROM t WHERE id = 1", CONFLICT);
    let after = |begin, first, rival| {
        passes(&[
            &[(10, 11, begin, ""), (14, 15, first, ""), read],
            &[(12, 13, rival, "")],
        ])
    };
    let lock = "SELECT pg_advisory_xact_lock(7)";
    assert!(after("BEGIN", lock, ONE));
    assert!(!after("BEGIN", lock, TWO));
    assert!(!after("BEGIN", "SELECT 1", ONE));
    assert!(!after("BEGIN ISOLATION LEVEL REPEATABLE READ", lock, ONE));
}

#[test]
fn a_stale_read_excuses_a_later_writes_conflict_where_no_level_was_named() {
    let after = |begin, committed, last| {
        let read = (14, 15, "SELECT n FROM t WHERE id = 1", "");
        passes(&[
            &[(10, 11, begin, ""), read, (20, 21, last, CONFLICT)],
            &[(committed, committed + 1, ONE, "")],
        ])
    };
    assert!(after("BEGIN; SELECT 1", 12, TWO));
    assert!(!after("BEGIN; SELECT 1", 16, TWO), "it was fresh");
    assert!(!after("BEGIN", 12, TWO), "it took the snapshot");
    assert!(!after("BEGIN; SELECT 1", 12, "COMMIT"), "it was an audit");
    let named = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    assert!(!after(named, 12, TWO));
}

#[test]
fn a_conflict_needs_a_rival_that_may_have_committed_the_same_row_meanwhile() {
    let against =
        |begin, rival| passes(&[&[(10, 11, begin, ""), (20, 21, ONE, CONFLICT)], &[rival]]);
    assert!(against("BEGIN", (12, 13, ONE, "")));
    assert!(against("BEGIN", (12, 13, "DELETE FROM t WHERE n > 0", "")));
    assert!(!against("BEGIN", (12, 13, TWO, "")));
    assert!(!against("BEGIN", (12, 13, "DELETE FROM u", "")));
    assert!(!against("BEGIN", (12, 13, "SELECT * FROM t", "")));
    assert!(!against("BEGIN", (12, 13, ONE, "23514 check")));
    assert!(!against("BEGIN", (8, 9, ONE, "")));
    assert!(!against("BEGIN", (22, 23, ONE, "")));
    let read_committed = "BEGIN ISOLATION LEVEL READ COMMITTED";
    assert!(!against(read_committed, (12, 13, ONE, "")));
    assert!(against(
        read_committed,
        (20, 21, "ALTER TABLE t ADD m int", "")
    ));
}

#[test]
fn at_read_committed_a_key_that_changed_excuses_no_conflict_however_short_memory_is() {
    let begin = (10, 11, "BEGIN ISOLATION LEVEL READ COMMITTED", "");
    let victim = [begin, (20, 23, ONE, CONFLICT)];
    assert!(!passes(&[&victim, &[(21, 22, "UPDATE t SET id = 2", "")]]));
    let mut run = calm();
    run.settings.shard.max_note_bytes = 1;
    let against = |rival| passes_in(&run, &[&victim, &[rival]]);
    assert!(!against((21, 22, "UPDATE t SET id = 2", "")));
    assert!(!against((12, 13, "UPDATE t SET id = 2", "")));
    assert!(!against((21, 22, "UPDATE u SET id = 2", "")));
    assert!(!against((21, 22, "UPDATE t SET id = 2", "23505 duplicate")));
    assert!(!against((21, 22, "DELETE FROM t", "")));
}

#[test]
fn a_deadlock_needs_a_cycle() {
    let victim = [
        (1, 2, "BEGIN", ""),
        (3, 4, ONE, ""),
        (5, 8, TWO, "40P01 deadlock"),
    ];
    let against = |first, second, sent| {
        let rival = [
            (1, 2, "BEGIN", ""),
            (3, 4, first, ""),
            (sent, 9, second, ""),
        ];
        passes(&[&victim, &rival])
    };
    assert!(against(TWO, ONE, 6));
    assert!(!against(TWO, ONE, 9));
    assert!(!against(ONE, TWO, 6));
    assert!(!against(TWO, "SELECT * FROM t", 6));
}

#[test]
fn an_outage_needs_a_recent_fault_of_something_that_the_transaction_depends_on() {
    let after = |ailment, machine: &str, ended, error| {
        let mut run = calm();
        run.disturbances.push(Disturbance {
            ailment,
            machines: vec![machine.into()],
            began: Duration::ZERO,
            ended: Duration::from_secs(ended),
        });
        passes_in(&run, &[&[(10, 11, ONE, error)]])
    };
    for error in [OUTAGE, "40003 unknown", "08006 lock lost"] {
        assert!(after(Ailment::Down, "data", 9, error));
        assert!(after(Ailment::Paused, "ours", 11, error));
        assert!(!after(Ailment::Down, "data", 7, error));
        assert!(!after(Ailment::Down, "other", 11, error));
        assert!(!after(Ailment::ClockStep, "data", 11, error));
    }
    assert!(!after(Ailment::Down, "data", 11, CONFLICT));
}

#[test]
fn a_timeout_must_have_been_set_and_have_elapsed() {
    let under = |set| passes(&[&[(1, 2, set, ""), (3, 5, ONE, "57014 timeout")]]);
    assert!(under("SET statement_timeout = 2000"));
    assert!(!under("SET statement_timeout = 2001"));
    assert!(!under("SET statement_timeout = 0"));
    assert!(!under("SET lock_timeout = 1"));
}

#[test]
fn a_refusal_needs_a_cause() {
    let mut run = calm();
    run.settings.shard.max_crowd = 1;
    let refused =
        |run: &_, error, rival| passes_in(run, &[&[(1, 5, ONE, error)], &[(1, 5, rival, "")]]);
    assert!(!refused(&run, "53000 crowd", ONE) && !refused(&run, "57P01 stop", ONE));
    run.may_overload = true;
    assert!(refused(&run, "53000 crowd", ONE) && !refused(&run, "53000 crowd", TWO));
    assert!(!refused(&run, "57P01 stop", ONE));
    run.coordinators[0].1.push(1);
    assert!(refused(&run, "57P01 stop", ONE));
}

#[test]
fn an_abandoned_gate_excuses_a_crowd_only_until_a_writer_has_got_past_it() {
    let mut run = calm();
    (run.may_overload, run.settings.shard.max_crowd) = (true, 1);
    let is_excused = |is_abandoned: bool, writer: Line<'_>| {
        let mut definer = conversation(&[(1, 2, "ALTER TABLE t ADD m int", "")]);
        if is_abandoned {
            definer.exchanges[0].answer = None;
        }
        let lines = [writer, (20, 25, TWO, ""), (20, 25, ONE, "53000 crowd")];
        let mut conversations = Vec::from(lines.map(|it| conversation(&[it])));
        conversations.push(definer);
        check_causes(&conversations, &run).is_ok()
    };
    let elsewhere = (10, 11, "UPDATE u SET n = 1 WHERE id = 2", "");
    assert!(is_excused(true, elsewhere) && !is_excused(false, elsewhere));
    assert!(!is_excused(true, (10, 11, TWO, "")));
    assert!(is_excused(true, (3, 4, TWO, "")), "it may have come first");
    assert!(is_excused(true, (10, 21, TWO, "")), "it had not got past");
    assert!(is_excused(true, (10, 11, "SELECT n FROM t", "")));
}

#[test]
fn a_name_is_there_or_gone_only_if_someone_may_have_left_it_so() {
    let (add, drop) = ("ALTER TABLE t ADD extra int", "ALTER TABLE t DROP extra");
    let there = (10, 11, add, "42701 column \"extra\" exists");
    let gone = (10, 11, drop, "42703 column \"extra\" does not exist");
    let (added, dropped) = ((1, 2, add, ""), (3, 4, drop, ""));
    assert!(passes(&[&[added, there]]) && !passes(&[&[there]]));
    assert!(!passes(&[&[added, dropped, there]]));
    assert!(passes(&[&[added, dropped, there], &[(9, 12, add, "")]]));
    assert!(passes(&[&[gone]]) && passes(&[&[added, dropped, gone]]));
    assert!(!passes(&[&[added, gone]]));
}

#[test]
fn a_lack_of_memory_excuses_no_deadlock_of_transactions_that_share_no_row() {
    let (one, other) = ("DROP TABLE a", "DROP TABLE b");
    let clients: [&[_]; 2] = [&[(1, 5, one, "40P01 deadlock")], &[(1, 6, other, "")]];
    let mut run = calm();
    assert!(!passes_in(&run, &clients));
    run.settings.shard.max_note_bytes = 1;
    assert!(!passes_in(&run, &clients));
}
