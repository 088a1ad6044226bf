//! A shard logs a transaction's writes, and gives up its own say in how it ends.
//!
//! Only the leader that took the locks acknowledges. One that inherits a prepare refuses, and the
//! coordinator, which has asked for no decision yet, aborts.

use std::rc::Rc;

use base::codec;

use crate::leader::Leader;
use crate::machine::{Changes, Command, Part, PartId};
use crate::participant::{LoggedPart, Participant, Stage};
use crate::protocol::{Arbiter, Prepare, Refusal};
use crate::verbs::write::row_cost;

pub async fn prepare(leader: Rc<Leader>, request: Prepare) -> Result<(), Refusal> {
    let participant = match leader.resume(request.txn, request.progress) {
        Err(_) if base::planted!("prepare-without-locks") => return Ok(()),
        resumed => resumed?,
    };
    if let Stage::Writing = participant.stage() {
        let arbiter = Arbiter::Home(request.home);
        participant.enter(Stage::Preparing(arbiter.clone()));
        log_changes(&leader, &participant, arbiter).await?;
    }
    leader.lease.outlast_earlier_leaders().await;
    let verdict = || match participant.stage() {
        Stage::Preparing(_) => None,
        Stage::Prepared(_) => Some(Ok(())),
        _ => Some(Err(Refusal::LocksLost)),
    };
    participant.changed.wait_for(verdict).await
}

/// Logs its additions, and its writes a part at a time, unless it is aborted meanwhile.
async fn log_changes(
    leader: &Leader,
    participant: &Participant,
    arbiter: Arbiter,
) -> Result<(), Refusal> {
    let mut parts = Parts::new(leader, participant, &arbiter);
    while let Some(command) = parts.next() {
        let logged = leader.leadership.propose(command);
        if parts.logged_rows > 0 || parts.are_done() {
            logged.await?;
            check_preparing(participant)?;
        }
    }
    participant.enter(Stage::Prepared(arbiter));
    Ok(())
}

pub fn check_preparing(participant: &Participant) -> Result<(), Refusal> {
    if let Stage::Preparing(_) = participant.stage() {
        return Ok(());
    }
    base::rare!("shard: a transaction is aborted while it prepares");
    Err(Refusal::LocksLost)
}

/// The commands that prepare a participant: its additions, then its writes. Each must be logged.
pub struct Parts<'a> {
    leader: &'a Leader,
    participant: &'a Participant,
    arbiter: &'a Arbiter,
    number: u32,
    logged_rows: usize,
}

impl Iterator for Parts<'_> {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        if self.are_done() {
            return None;
        }
        let (txn, number) = (self.participant.txn, self.number);
        self.number += 1;
        let mut command = codec::encode(&Command::Prepare(PartId { txn, number }));
        let mut additions = self.participant.additions.borrow_mut();
        if let Some(addition) = additions.get_mut(number as usize) {
            addition.part = Some(number);
            let increment = self.leader.locks.borrow_mut().increment(addition).clone();
            let changes = Changes::<()>::Addition(addition.key.clone(), increment);
            let arbiter = self.arbiter.clone();
            codec::encode_into(&Part { arbiter, changes }, &mut command);
        } else {
            let rows = self.encode_writes(&mut command);
            (self.participant.parts.borrow_mut()).push_back(LoggedPart { number, rows });
            self.logged_rows += rows;
        }
        Some(command)
    }
}

impl<'a> Parts<'a> {
    pub fn new(leader: &'a Leader, participant: &'a Participant, arbiter: &'a Arbiter) -> Self {
        Self {
            leader,
            participant,
            arbiter,
            number: 0,
            logged_rows: 0,
        }
    }

    pub fn are_done(&self) -> bool {
        self.number as usize >= self.participant.additions.borrow().len()
            && self.logged_rows == self.participant.keys.borrow().len()
    }

    /// Appends the next part of the writes, and returns how many rows it has.
    fn encode_writes(&self, command: &mut Vec<u8>) -> usize {
        let (locks, keys) = (self.leader.locks.borrow(), self.participant.keys.borrow());
        let (mut writes, mut size_bytes) = (Vec::new(), 0);
        for key in keys.range(self.logged_rows..) {
            let write = locks.write(key).expect("a lock is kept only for a write");
            writes.push((key, write));
            size_bytes += row_cost(key, write);
            if size_bytes >= self.leader.node.settings.part_bytes {
                base::rare!("shard: a transaction fills a part");
                break;
            }
        }
        let (rows, changes) = (writes.len(), Changes::Writes(writes));
        let arbiter = self.arbiter.clone();
        codec::encode_into(&Part { arbiter, changes }, command);
        rows
    }
}
