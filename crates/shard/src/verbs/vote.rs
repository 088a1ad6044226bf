//! Locks, changes and prepares a dated transaction's rows, or makes sure that it never will.
//!
//! Its coordinator takes a refusal for an abort. So a refusal is the shard's answer to a
//! [question](super::question): a copy that comes again, even to another leader, agrees with the first.

use std::rc::Rc;

use base::{Key, Timestamp};
use bytes::Bytes;

use crate::leader::Leader;
use crate::machine::Command;
use crate::participant::{Participant, Stage};
use crate::protocol::{Arbiter, Caller, Footing, Refusal, Vote, Write};
use crate::verbs::prepare::{Parts, check_preparing};
use crate::verbs::question::was_prepared;
use crate::verbs::write::{IfLocked, write_rows};

/// A vote is one log command, so a larger transaction takes two rounds.
const MAX_VOTE_BYTES: usize = 1 << 20;

pub async fn vote(leader: Rc<Leader>, request: Vote) -> Result<(), Refusal> {
    let (txn, witnesses) = (request.txn, request.witnesses.clone());
    let witness = witnesses.first().ok_or(Refusal::LocksLost)?;
    match try_to_prepare(&leader, request).await {
        Err(why) if base::planted!("refuse-a-repeated-vote") => Err(why),
        Err(why) if !was_prepared(&leader, txn, witness).await => Err(why),
        Err(_) => {
            base::rare!("shard: a vote is repeated");
            Ok(())
        }
        Ok(()) => Ok(()),
    }
}

/// Nothing else runs between checking the rows' marks and showing the changes to readers.
async fn try_to_prepare(leader: &Rc<Leader>, request: Vote) -> Result<(), Refusal> {
    let Vote {
        txn,
        witnesses,
        changes,
    } = request;
    let write = Write {
        caller: Caller {
            txn,
            progress: None,
        },
        footing: Footing::Latest,
        changes,
    };
    let (progress, _) = write_rows(leader, write, IfLocked::Refuse).await?;
    let participant = leader.resume(txn, progress)?;
    if let Err(why) = admit(leader, &participant, txn.start()) {
        leader.locks.borrow_mut().dismiss(&participant, why.clone());
        return Err(why);
    }

    let arbiter = Arbiter::Witnesses(witnesses);
    participant.enter(Stage::Preparing(arbiter.clone()));
    let mut parts = Parts::new(leader, &participant, &arbiter);
    let first = parts.next().ok_or(Refusal::LocksLost)?;
    if parts.are_done() {
        leader.leadership.propose(first).await?;
    } else {
        let commands = [first].into_iter().chain(parts).map(Bytes::from).collect();
        leader.log(&Command::Together(commands)).await?;
    }
    check_preparing(&participant)?;
    participant.enter(Stage::Prepared(arbiter));
    Ok(())
}

/// Whether the participant's changes can take effect at `at`.
fn admit(leader: &Leader, participant: &Participant, at: Timestamp) -> Result<(), Refusal> {
    if participant.size_bytes.get() > MAX_VOTE_BYTES {
        return Err(Refusal::TooLarge);
    }
    let (keys, additions) = (participant.keys.borrow(), participant.additions.borrow());
    let added = additions.iter().map(|addition| &addition.key);
    keys.iter().chain(added).try_for_each(|key: &Key| {
        if at <= leader.marks.last_read(key) {
            base::rare!("shard: a vote comes after a later read");
            return Err(Refusal::TooLate);
        }
        if !leader.locks.borrow_mut().date(key, at) && !base::planted!("vote-below-a-version") {
            base::rare!("shard: a vote comes after a later version");
            return Err(Refusal::TooLate);
        }
        Ok(())
    })
}
