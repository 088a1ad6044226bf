//! Locks rows and works out what becomes of them. Nothing is logged until the prepare.
//!
//! A late copy of a request cannot commit a finished transaction twice. Its own versions are by
//! then newer than its snapshot, so the copy fails on a conflict. A blind transaction has no such
//! safeguard, so it may arrive only once.

use std::rc::Rc;

use base::{Key, Timestamp};
use bytes::Bytes;
use value::Echo;

use crate::leader::Leader;
use crate::participant::Participant;
use crate::protocol::{Caller, Change, Footing, Progress, Refusal, Write, Written, check_reply};
use crate::versions::{RowWrite, Version};

/// About what a lock costs in memory, beyond its key and its rows.
const LOCK_BYTES: usize = 256;

pub async fn write(
    leader: Rc<Leader>,
    request: Write,
) -> Result<(Progress, Vec<Written>), Refusal> {
    write_rows(&leader, request, IfLocked::Wait).await
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfLocked {
    Wait,
    Refuse,
}

pub async fn write_rows(
    leader: &Rc<Leader>,
    request: Write,
    if_locked: IfLocked,
) -> Result<(Progress, Vec<Written>), Refusal> {
    let caller = request.caller;
    let participant = find_or_enlist(leader, caller, request.footing)?;
    participant.check_writing()?;
    let earlier_writes = caller.progress.map_or(0, |progress| progress.writes);
    let progress = Progress {
        term: leader.term(),
        writes: earlier_writes.saturating_add(1),
    };
    let is_copy = participant.writes.get() > earlier_writes;
    if is_copy && !base::planted!("repeat-a-repeated-write") {
        base::rare!("shard: a write arrives twice");
        return Ok((progress, first_answer(&participant, progress).await?));
    }

    participant.writes.set(progress.writes);
    participant.last_written.take();
    match change_rows(leader, &participant, request, if_locked).await {
        Ok(written) => {
            participant.last_written.replace(Some(written.clone()));
            participant.changed.notify();
            Ok((progress, written))
        }
        Err(refusal) => {
            (leader.locks.borrow_mut()).dismiss(&participant, refusal.clone());
            Err(refusal)
        }
    }
}

fn find_or_enlist(
    leader: &Leader,
    Caller { txn, progress }: Caller,
    footing: Footing,
) -> Result<Rc<Participant>, Refusal> {
    if let Some(progress) = progress {
        return leader.resume(txn, progress);
    }
    let mut locks = leader.locks.borrow_mut();
    if footing == Footing::Latest
        && locks.participant(txn).is_none()
        && !leader.arrivals.borrow_mut().is_first(txn)
        && !base::planted!("admit-a-blind-write-twice")
    {
        base::rare!("shard: a blind transaction may have been here before");
        return Err(Refusal::LocksLost);
    }
    Ok(locks.enlist(txn))
}

/// What the first copy of a request answered, or will. Only the newest copy waits for that.
async fn first_answer(participant: &Participant, copy: Progress) -> Result<Vec<Written>, Refusal> {
    participant.copies.update(|copies| copies + 1);
    participant.changed.notify();
    let copies = participant.copies.get();
    let answer = || {
        if participant.writes.get() > copy.writes || participant.copies.get() > copies {
            // Whoever still wants this answer will ask again.
            return Some(Err(Refusal::NotLeader(None)));
        }
        participant.last_written.borrow().clone().map(Ok)
    };
    participant.while_writing(answer).await?
}

async fn change_rows(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    Write {
        footing, changes, ..
    }: Write,
    if_locked: IfLocked,
) -> Result<Vec<Written>, Refusal> {
    leader.lease_for(participant.txn.start()).await;
    participant.check_writing()?;
    let mut written = Vec::with_capacity(changes.len());
    let mut echoed_bytes = 0;
    for (key, change) in changes {
        if if_locked == IfLocked::Refuse && !leader.locks.borrow().is_free(&key) {
            return Err(Refusal::Busy(key));
        }
        if !leader.locks.borrow_mut().acquire(participant, &key) {
            let is_granted = || participant.awaited.borrow().is_none().then_some(());
            participant.while_writing(is_granted).await?;
        }
        written.push(change_row(leader, participant, footing, &key, change)?);
        if let Some(Written::Updated(row) | Written::Deleted(row)) = written.last() {
            echoed_bytes += row.len();
            check_reply(echoed_bytes)?;
        }
    }
    Ok(written)
}

/// Changes a row whose lock the participant holds.
fn change_row(
    leader: &Leader,
    participant: &Participant,
    footing: Footing,
    key: &Key,
    change: Change,
) -> Result<Written, Refusal> {
    let snapshot = participant.txn.start();
    let own = leader.locks.borrow().write(key).cloned();
    let is_first_touch = own.is_none();
    let RowWrite { last, replaces, .. } = own.unwrap_or_else(|| {
        let replaces = leader.node.host.or_halt(leader.versions().latest(key));
        let row = replaces.as_ref().and_then(|latest| latest.row.clone());
        RowWrite::new(row, replaces)
    });
    let row = last.row;
    let is_stale = footing == Footing::Snapshot && is_newer(replaces.as_ref(), snapshot);

    let (row, written) = match change {
        Change::Insert(_) if row.is_some() => return Err(Refusal::Duplicate(key.clone())),
        Change::Insert(_) if is_stale => return Err(Refusal::Conflict(key.clone())),
        Change::Insert(new) => (Some(new), Written::Inserted),
        Change::Mutate(mutation, parameters) => {
            let seen = if is_stale {
                row_at(leader, key, snapshot)
            } else {
                row
            };
            let old = match seen {
                Some(old) if mutation.matches(&old, &parameters)? => old,
                _ if footing == Footing::Latest => return Err(Refusal::Unmatched),
                _ => {
                    if is_first_touch {
                        leader.locks.borrow_mut().release_newest(participant);
                    }
                    return Ok(Written::Unmatched);
                }
            };
            if is_stale && !base::planted!("ignore-write-conflict") {
                return Err(Refusal::Conflict(key.clone()));
            }
            match (mutation.apply(&old, &parameters)?, mutation.echo) {
                (new, Echo::Nothing) => (new, Written::Mutated),
                (Some(new), Echo::Row) => (Some(new.clone()), Written::Updated(new)),
                (None, Echo::Row) => (None, Written::Deleted(old)),
            }
        }
    };

    let write = RowWrite::new(row, replaces);
    if is_first_touch {
        (participant.size_bytes).update(|bytes| bytes + row_cost(key, &write));
    }
    if participant.size_bytes.get() > leader.node.settings.max_transaction_bytes {
        return Err(Refusal::TooLarge);
    }
    leader.locks.borrow_mut().set_write(key, write);
    Ok(written)
}

fn is_newer(version: Option<&Version>, snapshot: Timestamp) -> bool {
    version.is_some_and(|version| version.committed > snapshot)
}

fn row_at(leader: &Leader, key: &Key, snapshot: Timestamp) -> Option<Bytes> {
    let row = leader.versions().earlier_row(key.as_bytes(), snapshot);
    leader.node.host.or_halt(row)
}

/// About how much memory a locked and changed row takes.
pub fn row_cost(key: &Key, write: &RowWrite) -> usize {
    LOCK_BYTES + key.as_bytes().len() + write.size_bytes()
}
