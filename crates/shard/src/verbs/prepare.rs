//! A shard logs a transaction's writes, and gives up its own say in how it ends.
//!
//! Only the leader that took the locks acknowledges, or one that they were bequeathed to. One that
//! finds only a prepare in its log refuses, and the coordinator, which has told its client nothing,
//! aborts: through the home, if the prepare was [staged](crate::staging).

use std::rc::Rc;

use base::{Key, Slot, Timestamp, TxnId, codec};
use futures_lite::future::zip;

use super::finish;
use super::write::put_rows;
use crate::leader::Leader;
use crate::machine::{Changes, Command, Part, PartId};
use crate::participant::{Participant, Stage};
use crate::protocol::{Caller, Finish, Floor, Outcome, Prepare, Refusal, Staging};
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
    let (home, offered) = (request.home, request.staging.as_ref().map(|it| it.at));
    let is_alone = (request.staging.as_ref()).is_some_and(|it| it.witnesses.is_empty())
        && leader.slots.contains(home);
    let mut logging = None;
    if let Stage::Writing = participant.stage() {
        leader.check_cutoff(request.txn)?;
        let staging = (request.staging).filter(|it| leader.may_accept(&participant, floor, it.at));
        let staging = staging.map(|it| participant.staging.get_or_init(|| it));
        participant.enter(Stage::Preparing { home });
        logging = Some(log_changes(&leader, &participant, home, staging));
    }
    let logged = async {
        match logging {
            Some(logging) => logging.await,
            None => Ok(()),
        }
    };
    // An accepted timestamp was above the floor when that counted, whatever has been seen since.
    let accepted = participant.accepted_at();
    let floor_if_accepted = accepted.map(|at| Floor(Timestamp(at.0 - 1)));
    if let (Some(at), Some(floor), true) = (accepted, floor_if_accepted, is_alone) {
        Box::pin(commit_alone(&leader, request.txn, at, logged)).await?;
        return Ok(floor);
    }
    logged.await?;
    let floor = floor.max(Floor(leader.lease.outlast_earlier_leaders().await));
    let floor = floor_if_accepted.unwrap_or(floor.max(Floor(offered.unwrap_or_default())));
    let verdict = || match participant.stage() {
        Stage::Preparing { .. } => None,
        Stage::Prepared { .. } => Some(Ok(floor)),
        _ => Some(Err(Refusal::LocksLost)),
    };
    participant.changed.wait_for(verdict).await
}

/// The only participant logs the decision right behind its parts, and needs no further message.
async fn commit_alone(
    leader: &Rc<Leader>,
    txn: TxnId,
    at: Timestamp,
    parts: impl Future<Output = Result<(), Refusal>>,
) -> Result<(), Refusal> {
    let outcome = zip(parts, leader.log_accepted(txn, at)).await.1?;
    leader.spawn(finish(leader.clone(), Finish { txn, outcome }));
    match outcome {
        Outcome::Committed(_) => Ok(()),
        Outcome::Aborted => Err(Refusal::LocksLost),
    }
}

/// Logs what is not yet logged of its additions, its writes and its pins, and last of all `staging`.
pub async fn log_changes(
    leader: &Rc<Leader>,
    participant: &Rc<Participant>,
    home: Slot,
    staging: Option<&Staging>,
) -> Result<(), Refusal> {
    check_preparing(participant)?;
    leader.locks.borrow_mut().prepare_additions(participant);
    let (txn, mut numbers) = (participant.txn, participant.next_part()..);
    let mut last = None;
    let mut log_part = |changes: Changes<(&Key, &RowWrite)>, pins, staging: Option<&Staging>| {
        let number = numbers.next().expect("parts are fewer than their numbers");
        let mut command = codec::encode(&Command::Prepare(PartId { txn, number }));
        let part = Part {
            home,
            changes,
            pins,
            staging: staging.cloned(),
        };
        part.encode_into(&mut command);
        last = Some(leader.leadership.propose(command));
        Some(number)
    };
    let is_unlogged = participant.part.get().is_none();
    let pins = is_unlogged.then(|| leader.locks.borrow().pins(participant));
    let pins = pins.filter(|it| !it.is_empty() && !base::planted!("prepare-without-pins"));
    let pins = pins.map(|it| it.within(leader.node.settings.spill_bytes).into());
    let additions = participant.additions.borrow().len();
    let has_writes = is_unlogged
        && (pins.is_some()
            || !participant.keys.borrow().is_empty()
            || staging.is_some() && additions == 0);
    for (count, addition) in (1..).zip(participant.additions.borrow_mut().iter_mut()) {
        if addition.part.is_none() {
            let increment = leader.locks.borrow().increment(addition).clone();
            let staging = staging.filter(|_| count == additions && !has_writes);
            let changes = Changes::Addition(addition.key.clone(), increment);
            addition.part = log_part(changes, None, staging);
        }
    }
    if is_unlogged && leader.has_spilled(txn) {
        leader.spill(participant, None);
        participant.part.set(log_part(Changes::Spilled, pins, None));
    } else if has_writes {
        let (locks, keys) = (leader.locks.borrow(), participant.keys.borrow());
        let changes = Changes::Writes(locks.writes(txn, &keys));
        participant.part.set(log_part(changes, pins, staging));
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
