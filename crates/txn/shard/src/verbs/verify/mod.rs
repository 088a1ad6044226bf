//! Checks that rows which a transaction has read are the same at a later timestamp.
//!
//! This is a read at that timestamp. So a writer that has yet to prepare will commit above it, and
//! one that has prepared is met here, as a *rival*, about which the oracle is asked.

mod columns;
mod judge;

use std::rc::Rc;

use base::{Direction, Key, KeySpan, SlotRange, Timestamp, TxnId};
use oracle::{Answer, Ticket};
use protocol::{Caller, Refusal, Rows, Verify};
use types::ColumnSet;

use self::judge::{Finding, Judge, Rivals};
use crate::leader::Leader;
use crate::mvcc::versions::Versions;

pub async fn verify(leader: Rc<Leader>, request: Verify) -> Result<Option<Vec<u8>>, Refusal> {
    let Verify {
        txn,
        snapshot,
        commit,
        columns,
        rows,
    } = request;
    if !base::planted!("verify-without-reading-at-the-commit") {
        leader.lease_for(commit).await;
    }
    let (rivals, rest) = check_rows(&leader, txn, [snapshot, commit], (rows, columns)).await?;
    let tickets = Vec::from_iter(rivals.keys().copied());
    let commits = commits_between(&leader, &tickets, [snapshot, commit]).await?;
    match (rivals.into_values().zip(commits)).find(|(_, commit)| commit.is_some()) {
        Some((key, _)) => Err(Refusal::Conflict(key)),
        None => Ok(rest),
    }
}

/// Fails if any of a page of `rows` is known here to have changed since `earlier`. Returns those who
/// may yet prove to have changed one by `later`, and the key with which the next page starts.
pub(super) async fn check_rows(
    leader: &Leader,
    txn: TxnId,
    [earlier, later]: [Timestamp; 2],
    (rows, columns): (Rows, ColumnSet),
) -> Result<(Rivals, Option<Vec<u8>>), Refusal> {
    let at = |snapshot| Caller {
        txn,
        snapshot,
        progress: None,
    };
    let reader = at(later);
    let judge = Judge::new(
        reader,
        leader.visibility(at(earlier)),
        leader.visibility(reader),
        columns,
    );
    let (mut rivals, rest) = match rows {
        Rows::Keys(keys) => (check_keys(leader, judge, keys)?, None),
        Rows::Span(slots, span) => check_page(leader, judge, slots, span).await?,
    };
    rivals.retain(|_, _| !base::planted!("verify-past-a-prepared-row"));
    // Below the horizon, a deletion may have left no trace.
    leader.check_horizon(earlier)?;
    Ok((rivals, rest))
}

/// When each of `rivals` committed, if that was after one time and no later than another.
async fn commits_between(
    leader: &Leader,
    rivals: &[Ticket],
    [after, through]: [Timestamp; 2],
) -> Result<Vec<Option<Timestamp>>, Refusal> {
    let commit = |answer| match answer {
        Answer::Committed(at) => Ok((after < at && at <= through).then_some(at)),
        Answer::Aborted | Answer::NotBySnapshot => Ok(None),
        // Its rows have been finished since they were looked at.
        Answer::Forgotten => Err(Refusal::AskAgain),
    };
    let answers = leader.ask(rivals, through).await;
    let answers = answers.or(Err(Refusal::AskAgain))?;
    answers.into_iter().map(commit).collect()
}

fn check_keys(leader: &Leader, mut judge: Judge, keys: Vec<Key>) -> Result<Rivals, Refusal> {
    let (locks, versions, host) = (leader.locks.borrow(), leader.versions(), &leader.node.host);
    for key in keys {
        if judge.passes_over(leader, &key) {
            continue;
        }
        if let Some(latest) = host.or_halt(versions.latest(&key))
            && host.or_halt(judge.has_changed(versions, key.as_bytes(), latest.committed))
        {
            return Err(Refusal::Conflict(key));
        }
        if let Some(lock) = locks.get(&key) {
            judge.pass_lock(&key, lock)?;
        }
    }
    Ok(judge.rivals)
}

/// Returns the rivals in the first page of a span, and the key with which the next page starts.
async fn check_page(
    leader: &Leader,
    mut judge: Judge,
    slots: SlotRange,
    mut span: KeySpan,
) -> Result<(Rivals, Option<Vec<u8>>), Refusal> {
    if span.is_empty() {
        return Ok(Default::default());
    }
    let (locked, cut) = locked_keys(leader, slots, &span);
    for key in &locked {
        if judge.passes_over(leader, key) {
            continue;
        }
        judge.pass_lock(key, leader.locks.borrow().get(key).expect("it is locked"))?;
    }
    if let Some(cut) = &cut {
        (span, _) = span.cut_before(cut, Direction::Ascending);
    }
    let (judge, finding) = scan(leader, judge, slots, span).await?;
    match finding {
        Finding::Unchanged => Ok((judge.rivals, cut)),
        Finding::UnchangedBefore(key) => Ok((judge.rivals, Some(key))),
        Finding::Changed(key) => Err(Refusal::Conflict(key)),
    }
}

/// Looks through a page of stored versions, off the serving thread.
async fn scan(
    leader: &Leader,
    mut judge: Judge,
    slots: SlotRange,
    span: KeySpan,
) -> Result<(Judge, Finding), Refusal> {
    let (frozen, group) = (leader.node.store.freeze(leader.group()), leader.group());
    let (held, most) = (leader.slots, leader.node.settings.page_rows.max(1));
    let oldest_spiller = leader.spills.borrow().open().next();
    let walk = move || {
        let is_read = |slot| held.contains(slot) && slots.contains(slot);
        let store = &*frozen;
        let finding = judge.pass_versions(Versions { store, group }, &span, most, is_read);
        (judge, finding)
    };
    let (judge, finding) = leader.node.host.offload(walk).await;
    if oldest_spiller.is_some_and(|txn| leader.may_have_sifted(txn)) {
        return Err(Refusal::AskAgain);
    }
    Ok((judge, leader.node.host.or_halt(finding)))
}

/// A page of the keys that are locked in a span, and the key with which the next page starts.
fn locked_keys(leader: &Leader, slots: SlotRange, span: &KeySpan) -> (Vec<Key>, Option<Vec<u8>>) {
    let locks = leader.locks.borrow();
    let mut keys = locks.within(span).map(|(key, _)| key);
    let page = keys.by_ref().take(leader.node.settings.page_locks);
    let page = page.filter(|key| slots.contains(key.slot())).cloned();
    (page.collect(), keys.next().map(|it| it.as_bytes().to_vec()))
}
