//! Says who holds locks in some tables, for a change to their definitions to wait for.

use std::rc::Rc;

use base::{Key, KeySpan, TxnId};
use protocol::{Holders, Refusal};

use crate::leader::Leader;
use crate::locks::participant::Participant;

/// Enough that a deadlock through any of them is soon found: as they end, others are named.
const MAX_NAMED: usize = 64;

pub async fn holders(leader: Rc<Leader>, request: Holders) -> Result<(Vec<TxnId>, bool), Refusal> {
    let (locks, spills) = (leader.locks.borrow(), leader.spills.borrow());
    let is_within = |key: &Key| request.tables.contains(&key.table());
    let overlaps = |span: &KeySpan| {
        request
            .tables
            .iter()
            .any(|it| KeySpan::table(*it).contains(&span.start))
    };
    let holds = |it: &&Rc<Participant>| {
        it.holdings.keys().iter().any(is_within)
            || it.holdings.row_locked().keys().iter().any(is_within)
            || it
                .holdings
                .additions()
                .iter()
                .any(|addition| is_within(&addition.key))
            || locks.range_locked_by(it.txn).any(overlaps)
            || spills.spans_of(it.txn).iter().any(overlaps)
    };
    let participants = locks.participants();
    let older =
        participants.filter(|it| it.txn != request.asker && it.txn.start() < request.before);
    let (writing, ending): (Vec<_>, Vec<_>) = older
        .filter(holds)
        .partition(|it| it.check_writing().is_ok());
    let mut holders: Vec<_> = writing.iter().map(|it| it.txn).collect();
    holders.sort();
    holders.truncate(MAX_NAMED);
    Ok((holders, !ending.is_empty()))
}
