//! A shard logs a transaction's writes, and gives up its own say in how it ends.
//!
//! Only the leader that took the locks acknowledges, or one that they were bequeathed to. One that
//! finds only a prepare in its log refuses, and the coordinator, which has asked for no decision yet,
//! aborts.

use std::rc::Rc;

use base::{Key, Slot, codec};

use super::write::put_rows;
use crate::leader::Leader;
use crate::machine::{Changes, Command, Part, PartId};
use crate::participant::{Participant, Stage};
use crate::protocol::{Caller, Floor, Prepare, Refusal};
use crate::versions::RowWrite;

pub async fn prepare(leader: Rc<Leader>, request: Prepare) -> Result<Floor, Refusal> {
    let participant = match leader.resume(request.txn, request.progress) {
        Err(_) if base::planted!("prepare-without-locks") => return Ok(Floor::default()),
        resumed => resumed?,
    };
    if !request.buffered.is_empty() && !base::planted!("prepare-without-buffered-rows") {
        let caller = Caller {
            txn: request.txn,
            snapshot: request.txn.start(),
            progress: Some(request.progress),
        };
        Box::pin(put_rows(&leader, &participant, caller, request.buffered)).await?;
    }
    // Later readers will meet its rows, and later commits queue behind them.
    let floor = leader.floor_of(&participant);
    if let Stage::Writing = participant.stage() {
        leader.check_cutoff(request.txn)?;
        participant.enter(Stage::Preparing { home: request.home });
        log_changes(&leader, &participant, request.home).await?;
    }
    let floor = floor.max(Floor(leader.lease.outlast_earlier_leaders().await));
    let verdict = || match participant.stage() {
        Stage::Preparing { .. } => None,
        Stage::Prepared { .. } => Some(Ok(floor)),
        _ => Some(Err(Refusal::LocksLost)),
    };
    participant.changed.wait_for(verdict).await
}

/// Logs what is not yet logged of its additions, its writes and its pins.
pub async fn log_changes(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    home: Slot,
) -> Result<(), Refusal> {
    check_preparing(participant)?;
    leader.locks.borrow_mut().prepare_additions(participant);
    let (txn, mut numbers) = (participant.txn, participant.next_part()..);
    let mut last = None;
    let mut log_part = |changes: Changes<(&Key, &RowWrite)>, pins| {
        let number = numbers.next().expect("parts are fewer than their numbers");
        let mut command = codec::encode(&Command::Prepare(PartId { txn, number }));
        codec::encode_into(
            &Part {
                home,
                changes,
                pins,
            },
            &mut command,
        );
        last = Some(leader.leadership.propose(command));
        Some(number)
    };
    for addition in (participant.additions.borrow_mut().iter_mut()).filter(|it| it.part.is_none()) {
        let increment = leader.locks.borrow().increment(addition).clone();
        addition.part = log_part(Changes::Addition(addition.key.clone(), increment), None);
    }
    if participant.part.get().is_none() {
        let pins = leader.locks.borrow().pins(participant);
        let has_pins = !pins.is_empty() && !base::planted!("prepare-without-pins");
        let pins = has_pins.then(|| pins.within(leader.node.settings.spill_bytes).into());
        if leader.has_spilled(txn) {
            leader.spill(participant, None);
            participant.part.set(log_part(Changes::Spilled, pins));
        } else if has_pins || !participant.keys.borrow().is_empty() {
            let (locks, keys) = (leader.locks.borrow(), participant.keys.borrow());
            (participant.part).set(log_part(Changes::Writes(locks.writes(txn, &keys)), pins));
        }
    }
    if let Some(logged) = last {
        logged.await?;
    }
    check_preparing(participant)?;
    participant.enter(Stage::Prepared { home });
    Ok(())
}

fn check_preparing(participant: &Participant) -> Result<(), Refusal> {
    if let Stage::Preparing { .. } = participant.stage() {
        return Ok(());
    }
    base::rare!("shard: a transaction is aborted while it prepares");
    Err(Refusal::LocksLost)
}
