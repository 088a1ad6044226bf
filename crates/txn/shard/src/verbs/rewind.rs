//! Takes back what a transaction has done here since a savepoint, and releases the locks.
//!
//! Each step bears repeating, and is struck from the undo log only once it is done, so another
//! leader can carry on from any point.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::{Key, Phase};
use bytes::Bytes;
use protocol::{Mode, Progress, Refusal, Rewind, Savepoint, WriteBasis};

use super::write::{ROWS_IN_A_TURN, find_or_enlist};
use crate::disk_room::IfFull;
use crate::leader::Leader;
use crate::locks::footprint::{SMALL_BYTES, row_cost};
use crate::locks::participant::{Participant, WriteStatus};
use crate::locks::undo_log::{UndoRecord, Way};
use crate::locks::{Held, Temper, Want};
use crate::mvcc::uncommitted::OwnVersion;
use crate::mvcc::versions::{RowWrite, Version};

pub async fn rewind(
    leader: Rc<Leader>,
    Rewind { caller, to }: Rewind,
) -> Result<Progress, Refusal> {
    if to == Savepoint::START {
        leader.leadership.confirm().await?;
    }
    // The number between is that of a write which may have been cut short, or may be yet to come.
    let step = if base::planted!("rewind-as-the-next-write") {
        1
    } else {
        2
    };
    let participant = find_or_enlist(&leader, caller, WriteBasis::Newest)
        .map_err(|lost| leader.refusals.recall(caller, step).unwrap_or(lost))?;
    let progress = participant.progress_after(caller, step);
    if !participant.begin(progress) {
        return participant.first_answer(progress).await.map(|_| progress);
    }
    leader.locks.borrow_mut().withdraw(&participant);
    leader.note_release_of_spill(participant.txn);
    participant.waiting.take_refusal();
    participant.changed.notify();
    if let Err(refusal) = go_back(&leader, &participant, to).await {
        (leader.refusals).note(caller, progress, &refusal, leader.node.host.now());
        (leader.locks.borrow_mut()).dismiss(&participant, refusal.clone());
        return Err(refusal);
    }
    leader.count_fingerprints(&participant);
    leader.locks.borrow().wake_behind(participant.txn);
    leader.retract_waits();
    participant.conclude(WriteStatus::Done);
    Ok(progress)
}

async fn go_back(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    to: Savepoint,
) -> Result<(), Refusal> {
    let way = participant.state().undo_log.way_to(to);
    match way {
        Way::LetGo => let_go(leader, participant).await,
        Way::Retrace => retrace(leader, participant, to).await,
    }
}

async fn let_go(leader: &Rc<Leader>, participant: &Rc<Participant>) -> Result<(), Refusal> {
    leader.locks.borrow_mut().release_all(participant);
    participant.footprint.clear();
    if leader.has_spilled(participant.txn) {
        base::rare!("shard: a rewind undoes all that was spilled");
        leader.await_spill(participant).await?;
        leader.unspill_all(participant).await?;
    }
    std::mem::take(&mut *participant.undo_log_mut());
    leader.count_notes(participant);
    Ok(())
}

async fn retrace(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    to: Savepoint,
) -> Result<(), Refusal> {
    // A spill may come before the undo records on those rows are reached, and needs a write for each.
    leader.locks.borrow_mut().release_unwritten(participant);
    loop {
        leader.count_notes(participant);
        leader.spill_if_large(participant).await?;
        let records = participant.state().undo_log.since(to, ROWS_IN_A_TURN);
        if records.is_empty() {
            if !leader.recall_undo_records(participant, to)? {
                break;
            }
            leader.node.host.give_way().await;
            participant.check_writing()?;
            continue;
        }
        leader.await_spill(participant).await?;
        let (mut count, mut unwritten) = (0, BTreeSet::new());
        for record in records {
            if matches!(record.version, OwnVersion::Unwritten)
                && leader.has_spilled(participant.txn)
            {
                unwritten.insert(record.key.clone());
            }
            restore(leader, participant, record).await?;
            count += 1;
            if leader.must_spill(participant) && !base::planted!("rewind-without-bound") {
                base::rare!("shard: a rewind stops to spill");
                break;
            }
        }
        leader.unspill(participant, unwritten).await?;
        participant.undo_log_mut().strike(count);
        // Not before the first step, or the very locks that were refused room would spill.
        leader.bound_row_locks(participant, IfFull::Proceed)?;
        leader
            .spill_fingerprints(participant, IfFull::Proceed)
            .await?;
        if count == ROWS_IN_A_TURN {
            leader.node.host.end_of_turn(Phase::Send).await;
        }
    }
    // Older records may have been read back with these, or by a write that then failed.
    leader.count_notes(participant);
    leader
        .spill_undo_records(participant, SMALL_BYTES, IfFull::Proceed)
        .await?;
    // The rows that it has put back are in memory again.
    if leader.must_leave_little(participant, WriteBasis::Newest) {
        Box::pin(leader.leave_little(participant, IfFull::Proceed)).await?;
    }
    Ok(())
}

/// Puts one row back as it was, but for what has been spilled of a row that was not written then.
async fn restore(
    leader: &Leader,
    participant: &Rc<Participant>,
    UndoRecord {
        key, held, version, ..
    }: UndoRecord,
) -> Result<(), Refusal> {
    if !base::planted!("rewind-no-addition") {
        (leader.locks.borrow_mut()).keep_additions(participant, &key, version.additions());
    }
    (leader.locks.borrow_mut()).uncover(participant, &key, held.row_lock, leader);
    let own = leader.locks.borrow().write(participant.txn, &key).cloned();
    // An earlier leader may have acted on this record and on an older one, and so released the row.
    let is_still_held = own.is_some() || leader.spilled_by(participant.txn, &key).is_some();
    let was_written = !matches!(version, OwnVersion::Unwritten);
    if was_written && is_still_held && !base::planted!("keep-a-write-over-ones-own") {
        let held_bytes = own.as_ref().map_or(0, |own| row_cost(&key, own));
        if own.is_none() {
            retake(leader, participant, &key).await?;
        }
        let replaces = own.map_or_else(|| leader.latest(&key), |own| own.replaces);
        let row = row_of(version, leader, &key, replaces.clone())?;
        let write = RowWrite { row, replaces };
        let growth_bytes = row_cost(&key, &write).saturating_sub(held_bytes);
        participant
            .footprint
            .grow(&leader.node.footprint, growth_bytes);
        // Its mode stays high enough for the write, whatever was noted.
        let mut locks = leader.locks.borrow_mut();
        let most = held.write.max(Some(write.mode()));
        locks.set_write(&key, write);
        locks.lower(
            participant,
            &key,
            Held {
                write: most,
                ..held
            },
        );
    } else {
        leader.locks.borrow_mut().lower(participant, &key, held);
    }
    Ok(())
}

/// The row that `version` comes to, given the version that the transaction's write replaces.
/// Additions that have since become a write stay one, since the row has been held ever since.
fn row_of(
    version: OwnVersion,
    leader: &Leader,
    key: &Key,
    replaces: Option<Version>,
) -> Result<Option<Bytes>, Refusal> {
    let committed = || replaces.and_then(|it| leader.beneath_spill(key, it)?.row);
    Ok(match version {
        OwnVersion::Written(row) => row,
        OwnVersion::Added(_, sum) if !base::planted!("rewind-past-an-addition") => {
            Some(sum.add_to(&committed().ok_or(Refusal::LocksLost)?)?)
        }
        OwnVersion::Added(..) | OwnVersion::Unwritten => committed(),
    })
}

/// Becomes the writer of a row that it has spilled. Others hold that only for an instant.
async fn retake(leader: &Leader, spiller: &Rc<Participant>, key: &Key) -> Result<(), Refusal> {
    base::rare!("shard: a rewind writes a spilled row again");
    let (locks, want) = (&leader.locks, Want::Write(Mode::NoKeyUpdate));
    let taken = (locks.borrow_mut()).try_take(spiller, key, want, Temper::Impatient);
    if taken.is_none() {
        (locks.borrow_mut()).queue(spiller, key, want, Temper::Impatient);
    }
    let turn = || (!spiller.waiting.is_queued()).then_some(());
    spiller.while_writing(turn).await?;
    spiller.waiting.take_refusal().map_or(Ok(()), Err)
}
