//! A new leader fetches the carried commits that its log lacks, before it serves.
//!
//! Earlier leaders logged a carried commit only after its client had been told, so the last few may be
//! nowhere but at the oracle. The [takeover](super::tenure) returns all that are above the shard's resolved
//! timestamp, and no more can follow. Each of them is in one of four states here:
//!
//! | the new leader has | so it |
//! |---|---|
//! | a `Carried` command with its timestamp | does nothing: all of its changes are in the log |
//! | its locks, from a handover or a split | finishes it |
//! | some of its parts, and no such command | drops those, and replays it |
//! | nothing | replays it |
//!
//! They are taken in timestamp order. An inherited prepare that holds one of their rows has ended
//! earlier, and its finish was lost, so it is settled first. No addition is folded until all are in.
//!
//! After `recover --keep-later`, a last copy may lack commits that the oracle has already dropped. An addition
//! fitted its row's constraints only together with those, so such a shard replays whole rows alone.

use std::rc::Rc;

use base::{HashSet, Key, Timestamp, TxnId};
use oracle::{CarriedCommit, Position, Ticket};
use protocol::{Effect, Finish, Mode, Outcome};

use super::Leader;
use super::tenure::RETRY_PAUSE;
use crate::locks::participant::{Participant, Stage};
use crate::locks::{Adder, Escrow, Want};
use crate::machine::Replicated;
use crate::machine::carried::CarriedRows;
use crate::mvcc::versions::RowWrite;
use crate::verbs::{self, Finishing};

/// The carried commits that a log is known to have.
pub struct Logged {
    /// It has all up to this.
    resolved: Timestamp,
    later: HashSet<Timestamp>,
    is_last_copy: bool,
}

impl Logged {
    pub fn of(state: &Replicated) -> Self {
        let later = state.carried.iter().flat_map(|it| &it.logged);
        Self {
            resolved: state.resolved,
            later: later.copied().collect(),
            is_last_copy: state.carried.as_ref().is_some_and(|it| it.is_last_copy),
        }
    }

    pub fn has(&self, commit: Timestamp) -> bool {
        commit <= self.resolved || self.later.contains(&commit)
    }
}

impl Leader {
    /// Returns once it has proposed every commit that earlier leaders carried. Nothing else may use this
    /// leader meanwhile.
    pub async fn catch_up(self: &Rc<Self>, logged: Logged) {
        let (mut commits, recorded) = self.take_over(logged.resolved).await;
        commits
            .retain(|it| !logged.later.contains(&it.at) || base::planted!("replay-what-is-logged"));
        // One that has been deposed may have been sent its successor's commits, which do not fit its rows.
        while !commits.is_empty() && self.leadership.confirm().await.is_err() {
            self.node.host.sleep(RETRY_PAUSE).await;
        }
        if base::planted!("replay-in-order-of-tickets") {
            commits.sort_by_key(|it| it.ticket);
        }
        let written_off = (self.node.bulletin.incarnation())
            .filter(|_| logged.is_last_copy && !base::planted!("add-to-a-row-that-missed-commits"))
            .map_or(Timestamp::ZERO, |it| it.written_off);
        let mut finishing = Vec::new();
        for shares in commits.chunk_by(|one, next| one.at == next.at) {
            self.carrying.note_use(shares[0].at);
            let mut rows = self.own_rows_in(shares);
            if let Some(CarriedRows { changes, .. }) = &mut rows
                && shares[0].at < written_off
            {
                changes.retain(|(_, effect)| matches!(effect, Effect::Replace(_)));
            }
            if let Some(rows) = rows.filter(|it| !it.changes.is_empty()) {
                let CarriedCommit { ticket, at, .. } = shares[0];
                finishing.extend(self.bring_in(rows, ticket, (at, recorded)).await);
            }
        }
        self.conclude_later(finishing);
        self.carrying.note_caught_up();
        // The oracle may still hold rows whose release was lost with the last leader.
        self.node.bulletin.want(logged.resolved);
    }

    /// One commit has several shares here only if a forced recovery has undone a split.
    fn own_rows_in(&self, shares: &[CarriedCommit]) -> Option<CarriedRows> {
        let decode = |it: &CarriedCommit| CarriedRows::decode(&it.rows, self.slots);
        let shares = shares
            .iter()
            .filter_map(|it| self.node.host.or_halt(decode(it)));
        shares.reduce(|mut all, more| {
            all.changes.extend(more.changes);
            all
        })
    }

    async fn bring_in(
        self: &Rc<Self>,
        CarriedRows { txn, changes }: CarriedRows,
        ticket: Ticket,
        (at, recorded): (Timestamp, Position),
    ) -> Option<Finishing> {
        let known = self.locks.borrow().participant(txn).cloned();
        let is_whole =
            |it: &Rc<Participant>| it.writes() > 0 && it.stage().ticket() == Some(ticket);
        let participant = match known {
            Some(handed) if is_whole(&handed) => {
                base::rare!("shard: a new leader finds that a mark it was handed has committed");
                handed
            }
            known => {
                if known.is_some() {
                    base::rare!("shard: a new leader drops some parts of a carried commit");
                    verbs::finish_and_conclude(self, Finish::rollback(txn)).await;
                }
                self.replay(txn, changes, (ticket, at)).await
            }
        };
        participant.set_marked_under(Some(ticket));
        let finish = Finish {
            txn,
            ticket: Some(ticket),
            outcome: Outcome::Committed(at),
            recorded: Some(recorded),
        };
        verbs::finish(self, finish)
    }

    /// Locks and changes the rows as the leader that marked them did.
    async fn replay(
        self: &Rc<Self>,
        txn: TxnId,
        changes: Vec<(Key, Effect)>,
        (ticket, at): (Ticket, Timestamp),
    ) -> Rc<Participant> {
        base::rare!("shard: a new leader replays a carried commit");
        for (key, effect) in &changes {
            self.make_way(txn, key, effect).await;
        }
        let participant = self.locks.borrow_mut().enlist(txn);
        for (key, effect) in changes {
            let latest = self.latest(&key);
            // A last copy's store can be ahead of its log.
            let is_shown = (latest.as_ref())
                .is_some_and(|it| self.is_later(it, Timestamp(at.0 - 1)))
                && (matches!(effect, Effect::Replace(_)) || self.has_folded(&key, at));
            let mut locks = self.locks.borrow_mut();
            match effect {
                _ if is_shown && !base::planted!("replay-what-is-logged") => {}
                Effect::Replace(row) => {
                    let replaces = latest;
                    let write = RowWrite { row, replaces };
                    locks.seize(&participant, &key, Want::Write(write.mode()));
                    locks.set_write(&key, write);
                }
                Effect::Add(increment) => {
                    let open = |_: &Key| latest.and_then(Escrow::reopen).unwrap_or_default();
                    locks.inherit_addition(&participant, (key, increment, Adder::Committing), open);
                }
            }
        }
        participant.enter(Stage::Carried { ticket });
        participant
    }

    /// Ends what held a row before the commit that is being replayed took it.
    async fn make_way(self: &Rc<Self>, txn: TxnId, key: &Key, effect: &Effect) {
        let onlooker = Participant::onlooker(txn, txn);
        let obstacles = || {
            let locks = self.locks.borrow();
            let may_join = matches!(effect, Effect::Add(_)) && locks.get(key)?.is_escrow();
            (locks.has_writer(key) && !may_join)
                .then(|| locks.blockers(&onlooker, key, Mode::NoKeyUpdate))
        };
        while let Some(holders) = obstacles() {
            let Some(holder) = holders.into_iter().next() else {
                // Only a last copy can lack the folds that came before a plain write.
                self.fold_once().await;
                continue;
            };
            base::rare!("shard: an inherited prepare is in the way of a replay");
            match holder.stage().ticket() {
                Some(ticket) if !base::planted!("replay-ahead-of-a-prepare") => {
                    self.clone().settle_abandoned(holder.txn, ticket).await;
                }
                _ => verbs::finish_and_conclude(self, Finish::rollback(holder.txn)).await,
            }
            if !matches!(holder.stage(), Stage::Gone(_)) {
                self.node.host.sleep(RETRY_PAUSE).await;
            }
        }
    }
}
