//! Waits for the transactions that hold locks in some tables, or use them, without taking any.
//!
//! It is a wait like any other to the deadlock detectors and to the lock timeout. It promises
//! nothing: a leader may be out of date, and a transaction may take its first lock afterwards.

use std::cell::RefCell;
use std::time::Duration;

use base::{Key, Signal, SlotRange, TableId, TxnId};
use futures_lite::future::or;
use futures_util::future::{join, select_all};
use protocol::deadlock::{Report, Reporter, WaitGroup, Waiter, consult};
use protocol::{Holders, IfHeld};

use crate::scatter::tell_all;
use crate::{Inquiry, Transaction, TxnError, Users};

const FIRST_PAUSE: Duration = Duration::from_millis(2);
/// A deadlock is confirmed only by the waiter's next report, so it stands for this much longer.
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
/// Those who are about to end have done so by then. Only a longer wait fails `NOWAIT`, or is announced.
const MOMENT: Duration = Duration::from_millis(60);
/// A commit that takes longer is stuck, most likely with its coordinator, and is not waited for.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// A waiter that has lost its own locks holds no new writer back, and might wait for ever. So it checks them this often.
const CONFIRM_EVERY: Duration = Duration::from_secs(1);

/// Those who have been waited for long enough to be reported.
#[derive(Default)]
struct Awaited {
    holders: RefCell<Vec<TxnId>>,
    changed: Signal,
}

impl Transaction {
    /// Returns once no other that has already begun is found to hold any, twice running: the pause
    /// between lets a first write that is on its way arrive. With [`IfHeld::Evict`] it also returns
    /// if some are, after a while or at a deadlock, and the caller must see to it that those cannot commit.
    pub async fn outwait_holders(
        &self,
        tables: &[TableId],
        if_held: IfHeld,
    ) -> Result<(), TxnError> {
        self.outwait(tables, None, if_held).await
    }

    /// The same, and until no coordinator's thread names any in answer to `inquiry`. That is
    /// given the present epoch, and its `readers_since` moves on with the time.
    pub async fn outwait_users(
        &self,
        tables: &[TableId],
        inquiry: &Inquiry,
        if_held: IfHeld,
    ) -> Result<(), TxnError> {
        self.outwait(tables, Some(inquiry), if_held).await
    }

    async fn users(&self, holders: &Holders, inquiry: Option<Inquiry>) -> Result<Users, TxnError> {
        let at_shards = async {
            match holders.tables.is_empty() {
                true => Ok(Vec::new()),
                false => tell_all(&self.shared.router, SlotRange::ALL, holders.clone()).await,
            }
        };
        let at_threads = async {
            match &inquiry {
                Some(inquiry) => self.shared.local_users(inquiry).await,
                None => Users::default(),
            }
        };
        let (answers, mut users) = join(at_shards, at_threads).await;
        for (_, (named, has_brief)) in answers? {
            users.add(Users { named, has_brief });
        }
        Ok(users)
    }

    async fn outwait(
        &self,
        tables: &[TableId],
        inquiry: Option<&Inquiry>,
        if_held: IfHeld,
    ) -> Result<(), TxnError> {
        // Reports go on beside the polls. One that waited for a slow node would lapse before the next confirmed it.
        let awaited = &Awaited::default();
        let deadlock = async {
            let reports = (0..self.shared.oracle.links().len())
                .map(|it| Box::pin(self.await_deadlock(it, awaited)));
            select_all(reports).await;
            base::rare!("txn: a wait for a table's writers is a deadlock");
            (if_held.evicts_after().map(drop)).ok_or(TxnError::Deadlock)
        };
        or(
            self.poll_holders(tables, inquiry, if_held, awaited),
            deadlock,
        )
        .await
    }

    async fn poll_holders(
        &self,
        tables: &[TableId],
        inquiry: Option<&Inquiry>,
        if_held: IfHeld,
        awaited: &Awaited,
    ) -> Result<(), TxnError> {
        let host = &self.shared.host;
        let now = self.shared.oracle.now().await?;
        let request = Holders {
            tables: tables.into(),
            asker: self.id,
            before: now.timestamp,
        };
        // An error names what was waited for by a key, which here has only its table.
        let table = tables.first().copied().unwrap_or(TableId::GATES);
        let key = Key::new(table, &[], SlotRange::ALL.first);
        let (began, mut pause, mut were_none) = (host.now(), FIRST_PAUSE, false);
        let (mut last_writing, mut confirmed) = (began, began);
        loop {
            if host.now() - confirmed >= CONFIRM_EVERY && !base::planted!("outwait-without-a-gate")
            {
                self.confirm_locks().await?;
                confirmed = host.now();
            }
            let inquiry = inquiry.map(|it| Inquiry {
                epoch: now.catalog,
                readers_since: it.readers_since.map(|it| it + (host.now() - began)),
                ..it.clone()
            });
            let users = self.users(&request, inquiry).await?;
            let holders = users.named;
            // One that is committing fails no `NOWAIT`, since its client may have been told of the commit.
            let is_held = !holders.is_empty();
            if is_held {
                last_writing = host.now();
            }
            let awaits_commit = users.has_brief && host.now() - last_writing < COMMIT_TIMEOUT;
            let are_none = !is_held && !awaits_commit;
            if std::mem::replace(&mut were_none, are_none) && were_none {
                return Ok(());
            }
            if were_none {
                pause = FIRST_PAUSE;
            } else if (if_held.evicts_after()).is_some_and(|it| host.now() - began >= it) {
                return Ok(());
            } else if !if_held.waits() && is_held && host.now() - began >= MOMENT {
                return Err(TxnError::Held(key));
            } else if self.lock_timeout.is_some_and(|it| host.now() - began >= it) {
                return Err(TxnError::LockTimeout(key));
            }
            if were_none || pause == LONGEST_PAUSE {
                awaited.holders.replace(holders);
                awaited.changed.notify();
            }
            if !were_none && host.now() - began >= MOMENT {
                base::waiting::announce();
            }
            host.sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// Keeps reporting to the detector of the oracle at this `place`, until that makes it a victim.
    async fn await_deadlock(&self, place: usize, awaited: &Awaited) {
        loop {
            let any = || Some(awaited.holders.borrow().clone()).filter(|it| !it.is_empty());
            let holders = awaited.changed.wait_for(any).await;
            if let Some(detector) = self.shared.oracle.links().into_iter().nth(place)
                && self.closes_deadlock(detector, holders).await
            {
                return;
            }
            self.shared.host.sleep(LONGEST_PAUSE).await;
        }
    }

    async fn closes_deadlock(&self, detector: rpc::Link, holders: Vec<TxnId>) -> bool {
        let waiters = vec![Waiter {
            txn: self.id,
            seniority: self.seniority,
            companions: self.company.companions().unwrap_or_default().to_vec(),
            is_deferring: false,
        }];
        let (waits, version) = (
            [WaitGroup { holders, waiters }],
            self.shared.router.cluster_version(),
        );
        let report = |answers| Report::new(version, Reporter::Waiter(self.id), &waits, answers);
        // This wait stands for as long as its holders live, and the rest of a cycle proves that they do.
        let verdict = consult(&detector, &report(None), |it| report(Some(it))).await;
        !verdict.victims.is_empty()
    }
}
