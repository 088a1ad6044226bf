//! Each test doctors an honest database in one way, and expects to be found out.

use super::*;
use crate::quillpay::traffic::Traffic;
use crate::quillpay::{Mix, Skew};

const TRAFFIC: Traffic = Traffic {
    bank: Bank { id: 7, accounts: 5 },
    run: 1,
    skew: Skew::Hot,
    mix: Mix::of(&[Style::Pipelined]),
};
const ACKNOWLEDGED: u64 = 0;
const DECLINED: u64 = 1;
const UNKNOWN: u64 = 2;
const ABANDONED: u64 = 3;
const NEVER_SENT: u64 = 4;

fn ledger(sequences: &[u64]) -> Vec<Posting> {
    sequences.iter().map(|&it| TRAFFIC.posting(it)).collect()
}

/// Accounts that agree with `ledger`.
fn accounts(ledger: &[Posting]) -> Vec<(i64, i64)> {
    let change = |id, posting: &Posting| match *posting {
        Posting::Transfer { payer, amount, .. } if payer == id => -amount,
        Posting::Transfer { payee, amount, .. } if payee == id => amount,
        Posting::Cash { account, .. } if account == id => posting.amount(),
        _ => 0,
    };
    let balance = |id| OPENING_BALANCE + ledger.iter().map(|it| change(id, it)).sum::<i64>();
    (1..=5).map(|id| (id, balance(id))).collect()
}

fn reconcile(ledger: &[Posting], accounts: &[(i64, i64)]) -> Reconciliation {
    use Outcome::*;
    let records = [Record {
        traffic: TRAFFIC,
        outcomes: vec![Acknowledged, Declined, Unknown, Abandoned],
        shown: Vec::new(),
    }];
    let mut reconciler = Reconciler::new(TRAFFIC.bank, &records);
    ledger.iter().for_each(|&it| reconciler.posting(it));
    for &(id, balance) in accounts {
        reconciler.account(id, balance);
    }
    reconciler.finish()
}

/// Reconciles a database whose accounts agree with its ledger, so only the record can object.
fn reconcile_ledger(ledger: &[Posting]) -> Reconciliation {
    reconcile(ledger, &accounts(ledger))
}

fn transfer(sequence: u64, payer: i64, payee: i64, amount: i64) -> Posting {
    Posting::Transfer {
        id: TRAFFIC.posting(sequence).id(),
        payer,
        payee,
        amount,
    }
}

#[track_caller]
fn assert_caught(found: Reconciliation, complaint: &str) {
    assert!(!found.right);
    assert!(found.to_string().contains(complaint), "{found}");
}

#[test]
fn an_unknown_outcome_may_have_gone_either_way() {
    assert!(reconcile_ledger(&ledger(&[ACKNOWLEDGED])).right);
    assert!(reconcile_ledger(&ledger(&[ACKNOWLEDGED, UNKNOWN])).right);
}

#[test]
fn a_declined_posting_may_leave_a_void_row() {
    let ledger = [TRAFFIC.posting(ACKNOWLEDGED), transfer(DECLINED, 0, 0, 0)];
    assert!(reconcile_ledger(&ledger).right);
}

#[test]
fn an_acknowledged_posting_lost_without_trace_is_caught() {
    assert_caught(reconcile_ledger(&[]), "was acknowledged, but is missing");
    let voided = [transfer(ACKNOWLEDGED, 0, 0, 0)];
    assert_caught(reconcile_ledger(&voided), "is missing");
}

#[test]
fn an_altered_posting_is_caught() {
    let altered = [transfer(ACKNOWLEDGED, 1, 2, 777)];
    assert_caught(reconcile_ledger(&altered), "what was sent is");
}

#[test]
fn a_posting_that_should_be_absent_is_caught() {
    for (sequence, complaint) in [
        (DECLINED, "it was declined"),
        (ABANDONED, "no attempt at it committed"),
        (NEVER_SENT, "it was never sent"),
        (ACKNOWLEDGED, "not only once"),
    ] {
        let ledger = ledger(&[ACKNOWLEDGED, sequence]);
        assert_caught(reconcile_ledger(&ledger), complaint);
    }
}

#[test]
fn money_moved_without_a_posting_is_caught_though_the_total_is_right() {
    let ledger = ledger(&[ACKNOWLEDGED]);
    let mut accounts = accounts(&ledger);
    accounts[0].1 -= 1;
    accounts[1].1 += 1;
    assert_caught(reconcile(&ledger, &accounts), "account 2 holds");
}

#[test]
fn a_missing_repeated_or_invented_account_is_caught() {
    let ledger = ledger(&[ACKNOWLEDGED]);
    let honest = accounts(&ledger);
    assert_caught(reconcile(&ledger, &honest[1..]), "account 1 is missing");
    for (extra, complaint) in [(honest[0], "twice"), ((6, 0), "never opened")] {
        let doctored = [&honest[..], &[extra]].concat();
        assert_caught(reconcile(&ledger, &doctored), complaint);
    }
}

/// Reconciles one acknowledged transfer in the `ledger` style, and one that was declined.
fn reconcile_entries(entries: &[(u64, (i64, i64))], shown: &[Shown]) -> Reconciliation {
    let records = [record_with_entries(shown)];
    let (mut reconciler, ledger) = (
        Reconciler::new(TRAFFIC.bank, &records),
        ledger(&[ACKNOWLEDGED]),
    );
    reconciler.posting(ledger[0]);
    for &(sequence, (account, amount)) in entries {
        reconciler.entry(TRAFFIC.posting(sequence).id(), account, amount);
    }
    for (id, balance) in accounts(&ledger) {
        reconciler.account(id, balance);
    }
    reconciler.finish()
}

fn record_with_entries(shown: &[Shown]) -> Record {
    let mix = Mix::of(&[Style::Ledger]);
    Record {
        traffic: Traffic { mix, ..TRAFFIC },
        outcomes: vec![Outcome::Acknowledged, Outcome::Declined],
        shown: shown.to_vec(),
    }
}

fn entries(sequence: u64) -> [(u64, (i64, i64)); 2] {
    let entries = entries_of(&record_with_entries(&[]), sequence);
    entries.unwrap().map(|entry| (sequence, entry))
}

#[test]
fn a_missing_repeated_altered_or_orphaned_entry_is_caught() {
    let honest @ [debit, (_, (payee, amount))] = entries(ACKNOWLEDGED);
    assert!(reconcile_entries(&honest, &[]).right);
    for (doctored, complaint) in [
        (vec![], "lacks an entry"),
        (vec![debit], "the entries add up to"),
        ([honest, honest].concat(), "not only once"),
        (
            vec![debit, (ACKNOWLEDGED, (payee + 1, amount))],
            "no such entry",
        ),
        ([honest, entries(DECLINED)].concat(), "is not in the ledger"),
    ] {
        assert_caught(reconcile_entries(&doctored, &[]), complaint);
    }
}

#[test]
fn a_returned_balance_that_no_order_of_the_ledger_gives_is_caught() {
    let honest = entries(ACKNOWLEDGED);
    for (_, (account, change)) in honest {
        for error in [-1, 0, 1] {
            let balance = OPENING_BALANCE + change + error;
            let found = reconcile_entries(
                &honest,
                &[Shown {
                    account,
                    change,
                    balance,
                }],
            );
            assert_eq!(found.right, error == 0, "{found}");
        }
    }
}
