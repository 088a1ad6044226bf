//! Locks, changes and prepares a blind transaction's rows, all for one message.

use std::rc::Rc;

use oracle::Ticket;
use protocol::{
    Caller, Fused, OnConflict, Prepare, Principals, Progress, Refusal, Write, WriteBasis, Written,
};

use super::patience::{Patience, outwait_elders};
use super::prepare::{Preparing, prepare};
use super::write::{IfLocked, write_rows};
use crate::leader::Leader;

pub async fn fused(
    leader: Rc<Leader>,
    Fused {
        txn,
        seniority,
        changes,
        backdated,
        is_batch,
    }: Fused,
) -> Result<(Vec<Written>, Preparing), Refusal> {
    leader.fetch_for(txn, &changes).await?;
    // A lone one's backdated locks would be refused once an elder had committed.
    if is_batch || backdated.is_none() {
        let patience = if is_batch {
            Patience::Lasting
        } else {
            Patience::Brief
        };
        outwait_elders(&leader, (txn, seniority), patience, &changes).await?;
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
            let wrote = write_rows(&leader, write, IfLocked::Refuse, backdated, is_batch).await?;
            (wrote.progress, wrote.written)
        }
    };
    let request = Prepare {
        txn,
        ticket: Ticket(txn.start()),
        progress,
    };
    let ((), preparing) = prepare(leader, request).await?;
    Ok((written, preparing))
}
