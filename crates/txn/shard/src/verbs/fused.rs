//! Locks, changes and prepares a blind transaction's rows, all for one message.

use std::ops::ControlFlow;
use std::rc::Rc;

use oracle::Ticket;
use protocol::{
    Caller, Fused, MarkedFused, OnConflict, Prepare, Principals, Progress, Promise, Refusal, Write,
    WriteBasis, Written,
};

use super::patience::{Patience, outwait_elders};
use super::prepare::{Promising, propose};
use super::write::{IfLocked, write_rows};
use crate::leader::Leader;
use crate::locks::participant::Stage;

pub async fn fused(leader: Rc<Leader>, request: Fused) -> Promising<Fused, Vec<Written>> {
    let (written, prepare) = change_rows(&leader, request).await?;
    let preparing = propose(leader, prepare).await?;
    Ok(ControlFlow::Continue((written, preparing)))
}

/// Marks the rows and answers at once, if it may. Its transaction arrives only once, and so does its ticket.
pub async fn marked_fused(
    leader: Rc<Leader>,
    MarkedFused(request): MarkedFused,
) -> Promising<MarkedFused, (Vec<Written>, Progress)> {
    let (written, prepare) = change_rows(&leader, request).await?;
    let Prepare {
        txn,
        ticket,
        progress,
    } = prepare;
    let participant = leader.resume(txn, progress)?;
    leader.locks.borrow_mut().prepare_additions(&participant);
    if let Some(mark) = leader.mark(&participant, Stage::Carried { ticket }) {
        return Ok(ControlFlow::Break((
            written,
            progress,
            Promise::Carried(mark),
        )));
    }
    let preparing = propose(leader, prepare).await?;
    Ok(ControlFlow::Continue(((written, progress), preparing)))
}

/// Returns what it has made of each change, and the prepare that is to follow.
async fn change_rows(
    leader: &Rc<Leader>,
    Fused {
        txn,
        seniority,
        changes,
        backdated,
        is_batch,
    }: Fused,
) -> Result<(Vec<Written>, Prepare), Refusal> {
    leader.fetch_for(txn, &changes).await?;
    // A lone one's backdated locks would be refused once an elder had committed.
    if is_batch || backdated.is_none() {
        let patience = if is_batch {
            Patience::Lasting
        } else {
            Patience::Brief
        };
        outwait_elders(leader, (txn, seniority), patience, &changes).await?;
    }
    let write = Write {
        caller: Caller {
            txn,
            snapshot: txn.start(),
            progress: None,
        },
        write_basis: WriteBasis::Blind,
        predecessor: None,
        seniority,
        retry_age: None,
        only_reports: false,
        search: None,
        on_conflict: OnConflict::Fail,
        may_wait: false,
        lock_timeout: None,
        savepoints: None,
        views: None,
        companions: backdated.and_then(|it| it.proxy).map(|it| [it].into()),
        principals: Principals::default(),
        evictable: None,
        changes,
    };
    let earlier = leader.locks.borrow().participant(txn).cloned();
    let (progress, written) = match earlier.filter(|earlier| earlier.has_completed(1)) {
        // An earlier copy has made the changes, perhaps at the leader that handed over to this one.
        Some(earlier) => {
            let (lock_incarnation, writes) = (earlier.state().lock_incarnation, 1);
            let written = earlier.state().last_write.written()?;
            (
                Progress {
                    lock_incarnation,
                    writes,
                },
                written,
            )
        }
        None => {
            let wrote = write_rows(leader, write, IfLocked::Refuse, backdated, is_batch).await?;
            (wrote.progress, wrote.written)
        }
    };
    let request = Prepare {
        txn,
        ticket: Ticket(txn.start()),
        progress,
    };
    Ok((written, request))
}
