//! Says who holds locks: in some tables, for a change to their definitions to wait for, or in any of the users'
//! tables, for a snapshot of the transaction ids.

use std::rc::Rc;

use base::{Key, KeySpan, TableId, Timestamp, TxnId};
use protocol::{Holders, OpenWriters, Refusal, Writers};
use types::Type;

use crate::leader::Leader;
use crate::locks::participant::Participant;

/// Enough that a deadlock through any of them is soon found: as they end, others are named.
const MAX_NAMED: usize = 64;

pub async fn holders(leader: Rc<Leader>, request: Holders) -> Result<(Vec<TxnId>, bool), Refusal> {
    // A marked holder looks as if it were running, though its client may have been told of its commit.
    leader.settle_marks(&holding(&leader, &request)).await?;
    let (writing, ending): (Vec<_>, Vec<_>) =
        (holding(&leader, &request).into_iter()).partition(|it| it.check_writing().is_ok());
    let holders = writing.iter().take(MAX_NAMED).map(|it| it.txn).collect();
    Ok((holders, !ending.is_empty()))
}

/// The participants that `request` asks about, oldest first.
fn holding(leader: &Leader, request: &Holders) -> Vec<Rc<Participant>> {
    let locks = leader.locks.borrow();
    let participants = locks.participants();
    let older =
        participants.filter(|it| it.txn != request.asker && it.txn.start() < request.before);
    let holding = older.filter(|it| holds_locks_in(leader, it, &request.tables));
    let mut holding = Vec::from_iter(holding.cloned());
    holding.sort_by_key(|it| it.txn);
    holding
}

fn holds_locks_in(leader: &Leader, participant: &Participant, tables: &[TableId]) -> bool {
    let overlaps =
        |span: &KeySpan| (tables.iter()).any(|it| KeySpan::table(*it).contains(&span.start));
    holds_any(
        leader,
        participant,
        |key| tables.contains(&key.table()),
        overlaps,
    )
}

/// Whether it has changed or locked any row of a user's table, as would give it an id in PostgreSQL.
fn is_writer(leader: &Leader, participant: &Participant) -> bool {
    let is_users = |key: &Key| key.table() >= TableId(Type::FIRST_FREE_OID.into());
    // Only a large transaction has spans, so any of them counts.
    holds_any(leader, participant, is_users, |_| true)
}

fn holds_any(
    leader: &Leader,
    participant: &Participant,
    is_wanted: impl Fn(&Key) -> bool,
    is_span_wanted: impl Fn(&KeySpan) -> bool,
) -> bool {
    let Participant { txn, holdings, .. } = participant;
    holdings.keys().iter().any(&is_wanted)
        || holdings.row_locked().keys().iter().any(&is_wanted)
        || (holdings.additions().iter()).any(|addition| is_wanted(&addition.key))
        || (leader.locks.borrow().range_locked_by(*txn)).any(&is_span_wanted)
        || (leader.spills.borrow().spans_of(*txn).iter()).any(&is_span_wanted)
}

/// Must come before `participant` lets go of its locks.
pub(super) fn note_committed_writer(leader: &Leader, participant: &Participant, commit: Timestamp) {
    if is_writer(leader, participant) {
        (leader.committed_writers.borrow_mut()).note(participant.txn.start(), commit);
    }
}

/// A writer that this leader does not know of has lost its locks, and cannot commit.
pub async fn open_writers(leader: Rc<Leader>, request: OpenWriters) -> Result<Writers, Refusal> {
    leader.leadership.confirm().await?;
    let OpenWriters { snapshot } = request;
    let committed = (leader
        .committed_writers
        .borrow()
        .earliest_start_after(snapshot))
    .filter(|_| !base::planted!("forget-writers-that-commit-after-a-snapshot"));
    let locks = leader.locks.borrow();
    let mut open = Vec::from_iter(
        (locks.participants())
            .filter(|it| it.txn.start() <= snapshot && is_writer(&leader, it))
            .map(|it| (it.txn, it.stage().ticket())),
    );
    open.sort();
    let oldest = open.iter().take(MAX_NAMED);
    let committing = Vec::from_iter(oldest.map_while(|&(txn, ticket)| Some((txn, ticket?))));
    let next = open.get(committing.len()).map(|(txn, _)| txn.start());
    Ok(Writers {
        committing,
        earliest_other: next.into_iter().chain(committed).min(),
    })
}
