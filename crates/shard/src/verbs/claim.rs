//! How a write comes by its row: by joining a tally, or by taking the lock when its turn comes.

use std::rc::Rc;

use base::Key;
use value::{Echo, Mutation, Reservation, Value};

use crate::leader::Leader;
use crate::locks::Wish;
use crate::participant::Participant;
use crate::protocol::{Change, Footing, OnConflict, Refusal};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfLocked {
    Wait(OnConflict),
    Refuse,
}

/// The change, if it only adds to its row and nobody needs to see the sum.
pub fn as_addition(footing: Footing, change: &Change) -> Option<(&Mutation, &[Value])> {
    match (footing, change) {
        (Footing::Blind, Change::Mutate(mutation, parameters))
            if mutation.echo == Echo::Nothing && mutation.is_additive() =>
        {
            Some((mutation, parameters))
        }
        _ => None,
    }
}

pub enum Claim {
    Added,
    Locked,
}

/// Makes `addition` beside others, if there is one and it can be; or else locks the row.
pub async fn claim(
    leader: &Leader,
    participant: &Rc<Participant>,
    key: &Key,
    addition: Option<(&Mutation, &[Value])>,
    if_locked: IfLocked,
) -> Result<Claim, Refusal> {
    if let Claim::Added = join_or_lock(leader, participant, key, addition, if_locked).await? {
        return Ok(Claim::Added);
    }
    if leader.spiller(key, participant.txn).is_some() {
        if if_locked == IfLocked::Refuse {
            return Err(Refusal::Busy);
        }
        leader.outwait_spiller(participant, key).await?;
    }
    if let Some((mutation, parameters)) = addition
        && let Some(tally) = leader.open_tally(key)
        && let Reservation::Granted(increment) = tally.judge(mutation, parameters)
    {
        (leader.locks.borrow_mut()).share(participant, tally, increment);
        return Ok(Claim::Added);
    }
    Ok(Claim::Locked)
}

/// Joins the row's tally, if it has one, or else takes its lock in memory.
async fn join_or_lock(
    leader: &Leader,
    participant: &Rc<Participant>,
    key: &Key,
    addition: Option<(&Mutation, &[Value])>,
    if_locked: IfLocked,
) -> Result<Claim, Refusal> {
    let try_add = || {
        let added = leader
            .locks
            .borrow_mut()
            .try_add(participant, key, addition?)?;
        Some(added.map(|()| Claim::Added))
    };
    if !leader.locks.borrow_mut().try_lock(participant, key) {
        if let Some(added) = try_add() {
            return Ok(added?);
        }
        let wish = match (if_locked, addition) {
            (IfLocked::Refuse, _) => return Err(Refusal::Busy),
            (_, Some(_)) => Wish::Add,
            (IfLocked::Wait(OnConflict::Rerun), None) => Wish::Lock,
            (IfLocked::Wait(OnConflict::Fail), None) => Wish::LockUnchanged,
        };
        leader.locks.borrow_mut().queue(participant, key, wish);
        let turn = || {
            let is_granted = participant.awaited.borrow().is_none();
            if is_granted {
                Some(Ok(Claim::Locked))
            } else {
                try_add()
            }
        };
        return Ok(participant.while_writing(turn).await??);
    }
    Ok(Claim::Locked)
}
