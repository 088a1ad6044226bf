//! Waits for the transactions that hold locks in some tables, without taking any.
//!
//! It is a wait like any other to the deadlock detectors and to the lock timeout. It promises
//! nothing: a leader may be out of date, and a transaction may take its first lock afterwards.

use std::time::Duration;

use base::{Key, SlotRange, TableId, TxnId};
use futures_util::future::join_all;
use protocol::{Holders, IfHeld};
use shard::deadlock::{Reporter, Wait, Waits, consult};

use crate::deal::tell_all;
use crate::{Transaction, TxnError};

const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(40);
/// A commit that takes longer is stuck, most likely with its coordinator, and is not waited for.
const COMMIT_PATIENCE: Duration = Duration::from_secs(1);

impl Transaction {
    /// Returns once no other that has already begun is found to hold any, twice running: the pause
    /// between lets a first write that is on its way arrive. With [`IfHeld::Evict`] it also returns
    /// if some are, after a while or at a deadlock, and the caller must see to it that those cannot commit.
    pub async fn outwait_holders(
        &self,
        tables: &[TableId],
        if_held: IfHeld,
    ) -> Result<(), TxnError> {
        let (host, router) = (&self.shared.host, &self.shared.router);
        let request = Holders {
            tables: tables.into(),
            asker: self.id,
            before: self.shared.oracle.now().await?.timestamp,
        };
        // An error names what was waited for by a key, which here has only its table.
        let key = Key::new(tables[0], &[], SlotRange::ALL.first);
        let (began, mut pause, mut were_none) = (host.now(), FIRST_PAUSE, false);
        let mut last_writing = began;
        loop {
            let answers = tell_all(router, SlotRange::ALL, request.clone()).await?;
            let holders: Vec<_> = answers.iter().flat_map(|it| it.0.clone()).collect();
            if !holders.is_empty() {
                last_writing = host.now();
            }
            let awaits_commit =
                answers.iter().any(|it| it.1) && host.now() - last_writing < COMMIT_PATIENCE;
            let are_none = holders.is_empty() && !awaits_commit;
            if std::mem::replace(&mut were_none, are_none) && were_none {
                return Ok(());
            }
            if were_none {
                pause = FIRST_PAUSE;
            } else if (if_held.evicts_after()).is_some_and(|it| host.now() - began >= it) {
                return Ok(());
            } else if !if_held.waits() && pause == LONGEST_PAUSE {
                return Err(TxnError::Held(key));
            } else if self.lock_timeout.is_some_and(|it| host.now() - began >= it) {
                return Err(TxnError::LockTimeout(key));
            } else if pause == LONGEST_PAUSE && self.closes_deadlock(holders).await {
                base::rare!("txn: a wait for a table's writers is a deadlock");
                return (if_held.evicts_after().map(drop)).ok_or(TxnError::Deadlock);
            }
            if pause == LONGEST_PAUSE {
                base::waiting::announce();
            }
            host.sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    async fn closes_deadlock(&self, holders: Vec<TxnId>) -> bool {
        let wait = Wait {
            waiter: self.id,
            seniority: self.seniority,
            companions: self.company.companions().unwrap_or_default(),
            holders,
            is_deferring: false,
        };
        let report = Waits {
            reporter: Reporter::Waiter(self.id),
            waits: vec![wait],
            answers: None,
        };
        // This wait stands for as long as its holders live, and the rest of a cycle proves that they do.
        let ask = |link| consult(link, &report, || report.waits.clone());
        let verdicts = join_all(self.shared.oracle.links().into_iter().map(ask));
        (verdicts.await.iter()).any(|verdict| !verdict.victims.is_empty())
    }
}
