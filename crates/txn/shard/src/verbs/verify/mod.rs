//! Checks that rows which a transaction has read are the same at a later timestamp.
//!
//! This is a read at that timestamp. So a writer that has yet to prepare will commit above it, and
//! one that has prepared is met here, as a *rival*.
//!
//! Asking a rival's home about it pushes its commit later. Two that pushed each other could both
//! fail, for ever. So only the older pushes, and the younger waits for it, as in wound-wait.

mod checked;
mod columns;
mod commits;
mod judge;

use std::rc::Rc;

use base::{Direction, Key, KeySpan, Slot, SlotRange, Timestamp, TxnId};
use futures_util::future::try_join_all;
use protocol::{Ask, Caller, IfOlder, Refusal, Rows, Verify};

use self::checked::CheckedSpan;
pub use self::checked::CheckedSpans;
pub use self::commits::commits;
use self::judge::{Finding, Judge, Rivals};
use crate::leader::Leader;
use crate::participant::Stage;
use crate::versions::Versions;

/// A scan is worth remembering once it has passed this fraction of a page.
const LONG_SCANS_IN_A_PAGE: usize = 64;

pub async fn verify(leader: Rc<Leader>, request: Verify) -> Result<Option<Vec<u8>>, Refusal> {
    let at = |snapshot| Caller {
        txn: request.txn,
        snapshot,
        progress: None,
    };
    let (earlier, reader) = (at(request.snapshot), at(request.commit));
    if !base::planted!("verify-without-reading-at-the-commit") {
        leader.admit(reader).await?;
    }
    let judge = || {
        Judge::new(
            reader,
            leader.sight(earlier),
            leader.sight(reader),
            request.columns,
        )
    };
    let (mut rivals, rest) = match request.rows {
        Rows::Keys(keys) => (check_keys(&leader, judge(), keys)?, None),
        Rows::Span(slots, span) => check_page(&leader, judge(), slots, span).await?,
    };
    rivals.retain(|_, _| !base::planted!("verify-past-a-prepared-row"));
    let younger = match base::planted!("yield-to-every-rival") {
        true => Rivals::new(),
        false => rivals.split_off(&request.txn),
    };
    let outwait = async |(rival, (_, key))| {
        if request.if_older == IfOlder::Fail || base::planted!("yield-to-every-rival") {
            return Err(Refusal::Conflict(key));
        }
        await_end(&leader, rival).await;
        check_keys(&leader, judge(), vec![key]).map(drop)
    };
    try_join_all(rivals.into_iter().map(outwait)).await?;
    // Below the horizon, a deletion may have left no trace.
    leader.check_horizon(request.snapshot)?;
    let push = |rival| push_above(&leader, request.commit, rival);
    try_join_all(younger.into_iter().map(push)).await?;
    Ok(rest)
}

async fn await_end(leader: &Leader, rival: TxnId) {
    base::rare!("shard: a check of reads waits for an older rival");
    let participant = leader.locks.borrow().participant(rival).cloned();
    if let Some(participant) = participant {
        let has_ended = || matches!(participant.stage(), Stage::Gone(_));
        participant.changed.wait_until(has_ended).await;
    }
}

/// Binds a rival to commit above `snapshot`, and fails if it is too late for that.
async fn push_above(
    leader: &Leader,
    snapshot: Timestamp,
    (rival, (home, key)): (TxnId, (Slot, Key)),
) -> Result<(), Refusal> {
    let writers = vec![rival];
    match (leader.node.router.call_at(home, Ask { snapshot, writers })).await {
        Ok(is_visible) if is_visible == [false] => Ok(()),
        _ => Err(Refusal::Conflict(key)),
    }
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
    let checked = leader.checked_span(&judge, slots, &span);
    let (locked, cut) = locked_keys(leader, slots, &span);
    let scanned_before = checked.scanned_before();
    if scanned_before > span.start && !base::planted!("scan-a-checked-span-again") {
        base::rare!("shard: a span is checked again without a scan");
        let rivals = check_keys(leader, judge, [locked, checked.released()].concat())?;
        let rest = cut.into_iter().fold(scanned_before, Ord::min);
        return Ok((rivals, (rest < span.end).then_some(rest)));
    }
    for key in &locked {
        if judge.passes_over(leader, key) {
            continue;
        }
        judge.pass_lock(key, leader.locks.borrow().get(key).expect("it is locked"))?;
    }
    if let Some(cut) = &cut {
        (span, _) = span.cut_before(cut, Direction::Ascending);
    }
    let (end, page_rows) = (span.end.clone(), leader.node.settings.page_rows);
    let (judge, finding) = scan(leader, judge, slots, span).await?;
    let (rows, rest) = match finding {
        Finding::Unchanged(rows) => (rows, cut),
        Finding::UnchangedBefore(key) => (page_rows, Some(key)),
        Finding::Changed(key) => return Err(Refusal::Conflict(key)),
    };
    // A spill commits without releasing a lock, so nothing would tell of it.
    if !judge.has_met_a_spill
        && judge.columns == types::ColumnSet::ALL
        && (rest.is_some() || rows > page_rows / LONG_SCANS_IN_A_PAGE)
    {
        checked.note_scanned_before(rest.as_ref().unwrap_or(&end));
        (leader.checked_spans).remember(checked, leader.node.host.now());
    }
    Ok((judge.rivals, rest))
}

/// Looks through a page of stored versions, off the serving thread.
async fn scan(
    leader: &Leader,
    mut judge: Judge,
    slots: SlotRange,
    span: KeySpan,
) -> Result<(Judge, Finding), Refusal> {
    let (frozen, group) = (leader.node.store.freeze(), leader.group());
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

impl Leader {
    /// What is known of a span, with a watch on its locks from now on if nothing is.
    fn checked_span(&self, judge: &Judge, slots: SlotRange, span: &KeySpan) -> Rc<CheckedSpan> {
        let unchecked = CheckedSpan::new(judge.reader.txn, judge.earlier.snapshot, slots, span);
        self.checked_spans.find(&unchecked).unwrap_or_else(|| {
            let unchecked = Rc::new(unchecked);
            self.locks.borrow_mut().watch(unchecked.clone());
            unchecked
        })
    }
}
