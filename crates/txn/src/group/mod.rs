//! Commits many blind transactions as one, so that a hot row is locked once for all of them.
//!
//! A group claims its members' rows, runs the members one after another on what it has read, and
//! commits the lot, with a timestamp for each. A member that fails is simply left out.
//!
//! Groups would deadlock on each other's rows, so in the whole cluster only one is taking locks at
//! a time: the one that holds the *gate*. It takes in all who have come by the time the gate opens,
//! and leaves once it is prepared. The gate is an ordinary lock, and no promise depends on it.

mod draft;
mod waiting;

use std::rc::Rc;
use std::time::Duration;

use base::{Key, ShardId, Slot, TableId, Timestamp};
use futures_util::future::{join_all, try_join_all};
use oracle::Stamp;
use shard::protocol::{Claim, Claimed, Footing, Install, Prepare, Reach, WaitsFor};

use self::draft::{Draft, Verdict};
use self::waiting::Member;
pub use self::waiting::Waiting;
use crate::blind::PATIENCE;
use crate::coordinator::Shared;
use crate::{BlindError, Transaction, TxnError};

/// After this long a group goes ahead without the gate.
const GATE_PATIENCE: Duration = Duration::from_millis(1500);

impl Shared {
    pub async fn run_groups(self: Rc<Self>) {
        loop {
            self.waiting.anybody().await;
            let _gate = self.host.timeout(GATE_PATIENCE, self.enter_gate()).await;
            self.run_group(self.waiting.take_group()).await;
        }
    }

    /// The gate is held until the transaction is dropped.
    async fn enter_gate(self: &Rc<Self>) -> Option<Transaction> {
        let (timestamp, catalog) = (
            self.oracle.recent().await.ok()?,
            self.oracle.likely_catalog(),
        );
        let holder = Transaction::new(self, Stamp { timestamp, catalog }, Footing::Latest);
        // No row has an empty primary key.
        let gate = Key::new(TableId(0), &[], Slot(0));
        let shard = self.router.shard_for(gate.slot());
        holder.enlist(&[shard]);
        let claim = Claim {
            txn: holder.id,
            keys: vec![gate],
            waits_for: WaitsFor::Anyone,
        };
        self.router.call(shard, claim).await.ok().map(|_| holder)
    }

    /// Prepares a group, and leaves the rest to a task of its own.
    async fn run_group(self: &Rc<Self>, members: Vec<Member>) {
        // An error is confirmed by no commit, so it rests on a fresh timestamp: that checks the
        // schema, and makes each leader show by its lease that it is not out of date.
        let Ok(start) = self.oracle.now().await else {
            return members.into_iter().for_each(Member::give_up);
        };
        let is_current = |member: &Member| member.blind.catalog == start.catalog;
        let (members, stale): (Vec<_>, _) = members.into_iter().partition(is_current);
        stale.into_iter().for_each(Member::give_up);

        let mut transaction = Transaction::new(self, start, Footing::Latest);
        let mut draft = self.claim(&mut transaction, &members).await;
        let (mut accepted, mut deferred) = (Vec::with_capacity(members.len()), Vec::new());
        for member in members {
            match draft.run(&member.blind) {
                Verdict::Accepted => accepted.push(member),
                Verdict::Failed(error) => member.answer(Err(error)),
                Verdict::Deferred => deferred.push(member),
            }
        }
        self.waiting.put_back(deferred, self.host.now());
        let Some(home) = accepted
            .first()
            .and_then(|first| first.blind.keys().next())
            .map(Key::slot)
        else {
            return;
        };
        transaction.reach = Reach::Group(draft.members());
        let prepared = self
            .host
            .timeout(PATIENCE, self.install(&transaction, draft, home));
        if let Ok(Ok(())) = prepared.await {
            self.host
                .spawn(self.clone().commit(transaction, home, accepted));
        } else {
            base::rare!("txn: a group fails to prepare");
            self.waiting.put_back(accepted, self.host.now());
        }
    }

    /// A shard that does not answer holds back only the members that need it.
    async fn claim(&self, transaction: &mut Transaction, members: &[Member]) -> Draft {
        let mut keys: Vec<_> = members
            .iter()
            .flat_map(|member| member.blind.keys())
            .collect();
        keys.sort_unstable();
        keys.dedup_by(|key, earlier| {
            key == earlier && {
                self.waiting.heat(key);
                true
            }
        });
        let (shares, _) = transaction.by_shard(keys.into_iter().cloned(), Key::slot);
        let shards: Vec<ShardId> = shares.iter().map(|(shard, _)| *shard).collect();
        transaction.enlist(&shards);
        let claims = shares.iter().map(|(shard, keys)| {
            let claim = Claim {
                txn: transaction.id,
                keys: keys.clone(),
                waits_for: WaitsFor::Prepared,
            };
            self.host.timeout(PATIENCE, self.router.call(*shard, claim))
        });
        let answers = join_all(claims).await;
        let mut draft = Draft::default();
        for ((shard, keys), answer) in shares.into_iter().zip(answers) {
            let Ok(Ok((progress, claimed))) = answer else {
                continue;
            };
            transaction.progress.insert(shard, progress);
            for (key, claimed) in keys.into_iter().zip(claimed) {
                if let Claimed::Row(row) = claimed {
                    draft.hold(key, row);
                }
            }
        }
        draft
    }

    async fn install(
        &self,
        transaction: &Transaction,
        draft: Draft,
        home: Slot,
    ) -> Result<(), TxnError> {
        let (shares, _) = transaction.by_shard(draft.into_changes(), |(key, _)| key.slot());
        let installs = shares.into_iter().map(|(shard, rows)| {
            let prepare = Prepare {
                txn: transaction.id,
                progress: transaction.progress[&shard],
                home,
            };
            self.router.call(shard, Install { prepare, rows })
        });
        try_join_all(installs).await?;
        Ok(())
    }

    async fn commit(self: Rc<Self>, transaction: Transaction, home: Slot, members: Vec<Member>) {
        match transaction.decide(home).await {
            Ok(first) => {
                for (member, at) in members.into_iter().zip(first.0..) {
                    member.answer(Ok(Timestamp(at)));
                }
            }
            Err(TxnError::OutcomeUnknown) => {
                for member in members {
                    member.answer(Err(BlindError::OutcomeUnknown));
                }
            }
            Err(_) => self.waiting.put_back(members, self.host.now()),
        }
    }
}
