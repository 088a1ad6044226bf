//! Locks rows and works out what becomes of them. Nothing is logged until the prepare, unless
//! there is too much to hold.
//!
//! A late copy of a request cannot commit a finished transaction twice. Its own versions are by
//! then newer than its snapshot, so the copy fails on a conflict. A blind transaction has no such
//! safeguard, so it may arrive only once.

use std::rc::Rc;

use base::{Key, Phase, Timestamp, TxnId};
use bytes::Bytes;
use futures_lite::future::or;
use value::Echo;

use crate::footprint::row_cost;
use crate::leader::Leader;
use crate::participant::{Course, Participant, Stage};
use crate::protocol::{
    Caller, Change, Footing, OnConflict, Progress, Refusal, Write, Written, check_reply,
};
use crate::verbs::claim::{Claim, IfLocked, as_addition, claim};
use crate::versions::{RowWrite, Version};

/// A large request lets the node's other work go on after this many rows.
const ROWS_IN_A_TURN: usize = 256;

pub async fn write(
    leader: Rc<Leader>,
    request: Write,
) -> Result<(Progress, Vec<Written>), Refusal> {
    let if_locked = IfLocked::Wait(request.on_conflict);
    write_rows(&leader, request, if_locked).await
}

pub async fn write_rows(
    leader: &Rc<Leader>,
    request: Write,
    if_locked: IfLocked,
) -> Result<(Progress, Vec<Written>), Refusal> {
    let caller = request.caller;
    let participant = find_or_enlist(leader, caller, request.footing)?;
    participant.check_writing()?;
    participant.seniority.set(request.seniority);
    let earlier_writes = caller.progress.map_or(0, |progress| progress.writes);
    let progress = Progress {
        term: participant.term.get(),
        writes: earlier_writes.saturating_add(1),
    };
    if participant.writes.get() == progress.writes
        && participant.last_write.borrow().course == Course::Interrupted
    {
        base::rare!("shard: a write goes on where an earlier leader left it");
    } else if participant.writes.get() > earlier_writes
        && !base::planted!("repeat-a-repeated-write")
    {
        base::rare!("shard: a write arrives twice");
        return Ok((progress, first_answer(&participant, progress).await?));
    } else {
        participant.writes.set(progress.writes);
        participant.last_write.borrow_mut().rows.clear();
    }

    participant.last_write.borrow_mut().course = Course::Running;
    match change_rows(leader, &participant, request, if_locked).await {
        Ok(()) => {
            participant.changed.notify();
            let mut last_write = participant.last_write.borrow_mut();
            last_write.course = Course::Done;
            Ok((progress, last_write.answer().expect("it is done")))
        }
        Err(conflict @ Refusal::Conflict(_))
            if if_locked == IfLocked::Wait(OnConflict::Rerun)
                && !leader.has_spilled(caller.txn) =>
        {
            participant.enter(Stage::Failed(conflict.clone()));
            Err(conflict)
        }
        Err(refusal) => {
            (leader.locks.borrow_mut()).dismiss(&participant, refusal.clone());
            Err(refusal)
        }
    }
}

fn find_or_enlist(
    leader: &Leader,
    Caller { txn, progress, .. }: Caller,
    footing: Footing,
) -> Result<Rc<Participant>, Refusal> {
    if let Some(progress) = progress {
        return leader.resume(txn, progress);
    }
    let mut locks = leader.locks.borrow_mut();
    if leader.has_spilled(txn) && locks.participant(txn).is_none() {
        base::rare!("shard: a transaction comes back while its spilled rows are being undone");
        return Err(Refusal::LocksLost);
    }
    if footing == Footing::Blind
        && locks.participant(txn).is_none()
        && !leader.arrivals.borrow_mut().is_first(txn)
        && !base::planted!("admit-a-blind-write-twice")
    {
        base::rare!("shard: a blind transaction may have been here before");
        return Err(Refusal::LocksLost);
    }
    Ok(locks.enlist(txn, leader.term()))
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
        participant.last_write.borrow().answer().map(Ok)
    };
    participant.while_writing(answer).await?
}

async fn change_rows(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    Write {
        caller,
        footing,
        predecessor,
        changes,
        ..
    }: Write,
    if_locked: IfLocked,
) -> Result<(), Refusal> {
    // A fused write tells nothing of a row unless it keeps it locked. Any other may be a read.
    if if_locked != IfLocked::Refuse {
        leader.raise_floor(participant.txn.start());
    }
    leader.lease_for(participant.txn.start()).await;
    let mut preview = leader.preview(&changes).await;
    participant.check_writing()?;
    if base::planted!("restart-an-interrupted-write") {
        participant.last_write.borrow_mut().rows.clear();
    }
    let done = participant.last_write.borrow().rows.len();
    let mut echoed_bytes = 0;
    for (place, (key, change)) in changes.into_iter().enumerate().skip(done) {
        leader.come_back_to(participant, &key).await?;
        if let Some(predecessor) = predecessor {
            succeed(leader, participant, predecessor, &key);
        }
        let addition = as_addition(footing, &change);
        let claiming = claim(leader, participant, &key, addition, if_locked);
        let losing = async {
            let gives_up = if_locked == IfLocked::Wait(OnConflict::Fail);
            let has_lost = || gives_up && has_lost(leader, caller, &key, &change);
            participant.changed.wait_until(has_lost).await;
            base::rare!("shard: a waiter gives up a race that it has lost");
            Err(Refusal::Conflict(key.clone()))
        };
        let outcome = match or(claiming, losing).await? {
            Claim::Added => Written::Mutated,
            Claim::Locked => change_row(
                leader,
                participant,
                (footing, caller.snapshot),
                (&key, preview.take(place)),
                change,
            )?,
        };
        if let Written::Updated(row) | Written::Deleted(row) = &outcome {
            echoed_bytes += row.len();
            check_reply(echoed_bytes)?;
        }
        (participant.last_write.borrow_mut().rows).push((key.slot(), outcome));
        leader.make_room(participant, footing).await?;
        if (place + 1) % ROWS_IN_A_TURN == 0 {
            leader.node.host.end_of_turn(Phase::Send).await;
            participant.check_writing()?;
        }
    }
    Ok(())
}

/// Keeps a rerun from waiting for its own earlier runs, which no deadlock detector would see.
fn succeed(leader: &Leader, rerun: &Rc<Participant>, predecessor: TxnId, key: &Key) {
    let mut locks = leader.locks.borrow_mut();
    if let Some(waiting) = locks.participant(predecessor)
        && waiting.awaited.borrow().is_some()
        && waiting.check_writing().is_ok()
    {
        waiting.enter(Stage::Failed(Refusal::LocksLost));
    }
    let is_earlier_run = |holder: &&Rc<Participant>| {
        holder.txn == predecessor || holder.txn < rerun.txn && holder.seniority == rerun.seniority
    };
    let holder = locks.holder(key).and_then(|txn| locks.participant(txn));
    let earlier = holder.filter(is_earlier_run).map(|holder| holder.txn);
    if let Some(earlier) = earlier.filter(|txn| !leader.has_spilled(*txn)) {
        locks.take_over(key, earlier, rerun);
    }
}

/// Whether `change` is certain to meet a conflict once it has the lock.
fn has_lost(leader: &Leader, caller: Caller, key: &Key, change: &Change) -> bool {
    let Change::Mutate(mutation, parameters) = change else {
        return false;
    };
    let latest = leader.node.host.or_halt(leader.versions().latest(key));
    // A spilled version may yet be undone.
    let is_newer =
        |it: &Version| it.committed > caller.snapshot && !leader.has_spilled(TxnId(it.committed));
    latest.as_ref().is_some_and(is_newer)
        && leader.check_horizon(caller.snapshot).is_ok()
        && row_at(leader, (caller.txn, caller.snapshot), key, latest)
            .is_some_and(|seen| mutation.matches(&seen, parameters).unwrap_or(false))
}

/// Changes a row whose lock the participant holds.
fn change_row(
    leader: &Leader,
    participant: &Rc<Participant>,
    (footing, snapshot): (Footing, Timestamp),
    (key, previewed): (&Key, Option<Option<Version>>),
    change: Change,
) -> Result<Written, Refusal> {
    // For each row, since it may have waited long for this one.
    leader.check_horizon(snapshot)?;
    let own = leader.locks.borrow().write(key).cloned();
    let is_first_touch = own.is_none();
    let held_bytes = own.as_ref().map_or(0, |own| row_cost(key, own));
    let RowWrite { row, replaces } = own.unwrap_or_else(|| {
        let look_up = || leader.node.host.or_halt(leader.versions().latest(key));
        let replaces = previewed.unwrap_or_else(look_up);
        let row = replaces.as_ref().and_then(|latest| latest.row.clone());
        RowWrite { row, replaces }
    });
    let is_newer = |old: &Version| {
        let committed = leader.spills.borrow().commit_of(old.committed);
        committed > snapshot && committed != participant.txn.start()
    };
    let is_stale = footing == Footing::Snapshot && replaces.as_ref().is_some_and(is_newer);

    let (row, written) = match change {
        Change::Insert(_) if row.is_some() => return Err(Refusal::Duplicate(key.clone())),
        Change::Insert(_) if is_stale => return Err(Refusal::Conflict(key.clone())),
        Change::Insert(new) => (Some(new), Written::Inserted),
        Change::Put(new) => (new, Written::Mutated),
        Change::InsertOrFind(..) | Change::Lock(_) => {
            let code = value::SqlState::FEATURE_NOT_SUPPORTED;
            return Err(value::SqlError::new(code, "row locks are not supported").into());
        }
        Change::Mutate(mutation, parameters) => {
            let seen = if is_stale {
                row_at(leader, (participant.txn, snapshot), key, replaces.clone())
            } else {
                row
            };
            let old = match seen {
                Some(old) if mutation.matches(&old, &parameters)? => old,
                _ if footing == Footing::Blind => return Err(Refusal::Unmatched),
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

    let write = RowWrite { row, replaces };
    let growth_bytes = row_cost(key, &write).saturating_sub(held_bytes);
    participant.footprint.grow(&leader.node, growth_bytes);
    leader.locks.borrow_mut().set_write(participant, key, write);
    Ok(written)
}

fn row_at(
    leader: &Leader,
    (txn, snapshot): (TxnId, Timestamp),
    key: &Key,
    latest: Option<Version>,
) -> Option<Bytes> {
    let sight = leader.sight(Caller {
        txn,
        snapshot,
        progress: None,
    });
    let row = leader.versions().row_in_sight(key, latest, &sight);
    leader.node.host.or_halt(row).map(|(_, row)| row)
}
