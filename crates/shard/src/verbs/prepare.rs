//! A shard logs a transaction's writes, and gives up its own say in how it ends.
//!
//! Only the leader that took the locks acknowledges, or one that they were bequeathed to. One that
//! finds only a prepare in its log refuses, and the coordinator, which has asked for no decision yet,
//! aborts.

use std::rc::Rc;

use base::{Slot, codec};

use crate::leader::Leader;
use crate::machine::{Changes, Command, Part, PartId};
use crate::participant::{LoggedPart, Participant, Stage};
use crate::protocol::{Prepare, Refusal};
use crate::verbs::write::row_cost;

pub async fn prepare(leader: Rc<Leader>, request: Prepare) -> Result<(), Refusal> {
    let participant = match leader.resume(request.txn, request.progress) {
        Err(_) if base::planted!("prepare-without-locks") => return Ok(()),
        resumed => resumed?,
    };
    if let Stage::Writing = participant.stage() {
        leader.check_cutoff(request.txn)?;
        participant.enter(Stage::Preparing { home: request.home });
        log_changes(&leader, &participant, request.home).await?;
    }
    leader.lease.outlast_earlier_leaders().await;
    let verdict = || match participant.stage() {
        Stage::Preparing { .. } => None,
        Stage::Prepared { .. } => Some(Ok(())),
        _ => Some(Err(Refusal::LocksLost)),
    };
    participant.changed.wait_for(verdict).await
}

/// Logs what is not yet logged: its additions, and its writes a part at a time. It stops if the
/// transaction is aborted meanwhile.
pub async fn log_changes(
    leader: &Leader,
    participant: &Participant,
    home: Slot,
) -> Result<(), Refusal> {
    check_preparing(participant)?;
    let (txn, mut numbers) = (participant.txn, participant.next_part()..);
    let mut next_part = || {
        let number = numbers.next().expect("parts are fewer than their numbers");
        (
            number,
            codec::encode(&Command::Prepare(PartId { txn, number })),
        )
    };
    let mut last_addition = None;
    for addition in (participant.additions.borrow_mut().iter_mut()).filter(|it| it.part.is_none()) {
        let (number, mut command) = next_part();
        addition.part = Some(number);
        let increment = leader.locks.borrow().increment(addition).clone();
        let changes = Changes::<()>::Addition(addition.key.clone(), increment);
        codec::encode_into(&Part { home, changes }, &mut command);
        last_addition = Some(leader.leadership.propose(command));
    }
    let mut logged_rows = participant.logged_rows();
    while logged_rows < participant.keys.borrow().len() {
        let (number, mut command) = next_part();
        let rows = encode_part(leader, participant, logged_rows, home, &mut command);
        (participant.parts.borrow_mut()).push_back(LoggedPart { number, rows });
        logged_rows += rows;
        leader.leadership.propose(command).await?;
        check_preparing(participant)?;
    }
    if let Some(logged) = last_addition {
        logged.await?;
        check_preparing(participant)?;
    }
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

/// Appends the part that starts at the participant's row `first`, and returns how many rows it has.
fn encode_part(
    leader: &Leader,
    participant: &Participant,
    first: usize,
    home: Slot,
    command: &mut Vec<u8>,
) -> usize {
    let (locks, keys) = (leader.locks.borrow(), participant.keys.borrow());
    let (mut writes, mut size_bytes) = (Vec::new(), 0);
    for key in keys.range(first..) {
        let write = locks.write(key).expect("a lock is kept only for a write");
        writes.push((key, write));
        size_bytes += row_cost(key, write);
        if size_bytes >= leader.node.settings.part_bytes {
            base::rare!("shard: a transaction fills a part");
            break;
        }
    }
    let (rows, changes) = (writes.len(), Changes::Writes(writes));
    codec::encode_into(&Part { home, changes }, command);
    rows
}
