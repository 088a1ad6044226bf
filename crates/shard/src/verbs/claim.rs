//! Locks and reads the rows of a group, whose coordinator then works out what becomes of them.
//!
//! A group takes its locks in no order that the application chose, so it must make no deadlock. It
//! does without a row that it cannot soon have.

use std::rc::Rc;
use std::time::Duration;

use base::Key;

use crate::leader::Leader;
use crate::participant::Participant;
use crate::protocol::{Claim, Claimed, Progress, Refusal, WaitsFor};
use crate::versions::RowWrite;

/// Shorter than a sweep, so that the deadlock detector never hears of a group.
const MOMENT: Duration = Duration::from_millis(20);
/// Once it has read this much, a claim takes no more rows.
const MAX_CLAIM_BYTES: usize = 1 << 20;

pub async fn claim(
    leader: Rc<Leader>,
    request: Claim,
) -> Result<(Progress, Vec<Claimed>), Refusal> {
    let Claim {
        txn,
        keys,
        waits_for,
    } = request;
    if !leader.arrivals.borrow_mut().is_first(txn) {
        base::rare!("shard: a group may have been here before");
        return Err(Refusal::LocksLost);
    }
    let participant = leader.locks.borrow_mut().enlist(txn);
    leader.lease_for(txn.start()).await;
    participant.check_writing()?;
    // The free rows first, before anybody else takes them.
    for key in &keys {
        let mut locks = leader.locks.borrow_mut();
        if locks.is_free(key) {
            locks.acquire(&participant, key);
        }
    }

    let (mut claimed, mut read_bytes) = (Vec::with_capacity(keys.len()), 0);
    let mut has_given_up = false;
    for key in &keys {
        let is_hopeless = has_given_up && {
            let locks = leader.locks.borrow();
            locks.holder(key) != Some(txn) && locks.is_held_by_writing(key)
        };
        if is_hopeless
            || read_bytes >= MAX_CLAIM_BYTES
            || !lock(&leader, &participant, key, waits_for).await?
        {
            base::rare!("shard: a group does without a row");
            has_given_up = true;
            claimed.push(Claimed::Busy);
            continue;
        }
        let replaces = leader.node.host.or_halt(leader.versions().latest(key));
        let row = replaces.as_ref().and_then(|latest| latest.row.clone());
        read_bytes += row.as_ref().map_or(0, |row| row.len());
        (leader.locks.borrow_mut()).set_write(key, RowWrite::new(row.clone(), replaces));
        claimed.push(Claimed::Row(row));
    }
    participant.writes.set(1);
    participant.last_written.replace(Some(Vec::new()));
    let progress = Progress {
        term: leader.term(),
        writes: 1,
    };
    Ok((progress, claimed))
}

/// Whether it got the lock.
async fn lock(
    leader: &Leader,
    participant: &Rc<Participant>,
    key: &Key,
    waits_for: WaitsFor,
) -> Result<bool, Refusal> {
    if leader.locks.borrow_mut().acquire(participant, key) {
        return Ok(true);
    }
    let is_granted = || participant.awaited.borrow().is_none().then_some(());
    loop {
        participant.waiting_sweeps.set(0);
        let granted = participant.while_writing(is_granted);
        if let Ok(granted) = leader.node.host.timeout(MOMENT, granted).await {
            return granted.map(|()| true);
        }
        let mut locks = leader.locks.borrow_mut();
        if waits_for == WaitsFor::Prepared
            && is_granted().is_none()
            && locks.is_held_by_writing(key)
        {
            locks.leave_queue(participant);
            return Ok(false);
        }
    }
}
