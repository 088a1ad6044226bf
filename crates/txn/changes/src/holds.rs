//! Durable holds on history. Each keeps snapshots at its position readable, and all changes after it.
//!
//! A hold *lapses* once it is `--longest-snapshot` behind, or beyond `--retention` while any data node's
//! disk is filling. It is still listed then, but what it held may be gone.

use base::Timestamp;
use coordinator::{Aim, Change, Coordinator, IfHeld, Lock, Mode, Transaction, TxnError};
use types::{SqlError, SqlState};

use crate::Hold;

/// They share one row.
pub const MAX_HOLDS: usize = 64;

const LOCK: Lock = Lock {
    mode: Mode::Update,
    aim: Aim::Key,
    if_held: IfHeld::Wait,
};

#[derive(Clone)]
pub struct Holds(Coordinator);

/// Room for one more hold, for as long as a transaction lasts.
pub struct Vacancy<'a> {
    pub txn: Transaction,
    holds: Vec<Hold>,
    name: &'a str,
}

impl Vacancy<'_> {
    /// Commits a hold at the transaction's snapshot. Returns the moment to which it must then be advanced.
    pub async fn fill(mut self, describe: impl FnOnce(&mut Hold)) -> Result<Timestamp, TxnError> {
        describe(self.holds.push_mut(Hold {
            name: self.name.to_owned(),
            position: self.txn.snapshot(),
            is_new: true,
            expires: None,
            detail: Vec::new(),
        }));
        // Data nodes look for new holds when the epoch changes. Until then, none passes this commit.
        self.txn.changes_catalog();
        store(self.txn, &self.holds).await
    }
}

impl Holds {
    pub fn new(coordinator: &Coordinator) -> Self {
        Self(coordinator.clone())
    }

    /// Returns the new hold's position, which is about the present. `None` if the name is taken.
    pub async fn create(&self, name: &str, detail: Vec<u8>) -> Result<Option<Timestamp>, TxnError> {
        self.create_with(name, |hold| hold.detail = detail).await
    }

    /// The same, with whatever detail and expiry `describe` gives it.
    pub async fn create_with(
        &self,
        name: &str,
        describe: impl FnOnce(&mut Hold),
    ) -> Result<Option<Timestamp>, TxnError> {
        let Some(vacancy) = self.vacancy(name).await? else {
            return Ok(None);
        };
        let created = vacancy.fill(describe).await?;
        self.advance(name, created).await?;
        Ok(Some(created))
    }

    /// `None` if the name is taken.
    pub async fn vacancy<'a>(&self, name: &'a str) -> Result<Option<Vacancy<'a>>, TxnError> {
        let (txn, holds) = self.lock().await?;
        if holds.iter().any(|it| it.name == name) {
            return Ok(None);
        }
        if holds.len() >= MAX_HOLDS {
            let message = format!("all {MAX_HOLDS} replication slots are in use");
            return Err(SqlError::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message).into());
        }
        Ok(Some(Vacancy { txn, holds, name }))
    }

    /// Moves a hold forward to `to`, unless it is further already. Returns whether it exists.
    pub async fn advance(&self, name: &str, to: Timestamp) -> Result<bool, TxnError> {
        self.edit(|holds, _| {
            let found = holds.iter_mut().find(|it| it.name == name);
            Ok(found.map(|it| it.advance(to)).is_some())
        })
        .await
    }

    /// Returns whether it existed.
    pub async fn release(&self, name: &str) -> Result<bool, TxnError> {
        self.edit(|holds, _| Ok(holds.extract_if(.., |it| it.name == name).count() > 0))
            .await
    }

    pub async fn list(&self) -> Result<Vec<Hold>, TxnError> {
        read(&self.0.begin().await?).await
    }

    /// Has `edit` advance, describe or remove holds, in one transaction. It is told the present.
    pub async fn edit<T>(
        &self,
        edit: impl FnOnce(&mut Vec<Hold>, Timestamp) -> Result<T, SqlError>,
    ) -> Result<T, TxnError> {
        let (txn, before) = self.lock().await?;
        let mut holds = before.clone();
        let outcome = edit(&mut holds, txn.snapshot())?;
        assert_only_advanced(&before, &holds);
        if holds != before {
            store(txn, &holds).await?;
        }
        Ok(outcome)
    }

    /// Has `edit` take effect if and when `txn` commits. That must be soon, since all other edits wait.
    pub async fn edit_in(
        txn: &mut Transaction,
        edit: impl FnOnce(&mut [Hold]) -> Result<(), TxnError>,
    ) -> Result<(), TxnError> {
        txn.set_lock_timeout(None);
        let newest = txn.write(vec![(Hold::key(), Change::Lock(LOCK))]).await?;
        let before = (newest[0].row()).map_or(Ok(Vec::new()), |it| Hold::decode(it))?;
        let mut holds = before.clone();
        edit(&mut holds)?;
        assert_only_advanced(&before, &holds);
        write(txn, &holds).await
    }

    /// A transaction during which the holds stay as they are, and those.
    pub async fn lock(&self) -> Result<(Transaction, Vec<Hold>), TxnError> {
        let mut txn = self.0.begin().await?;
        txn.work_on_newest();
        txn.write(vec![(Hold::key(), Change::Lock(LOCK))]).await?;
        txn.refresh().await?;
        let holds = read(&txn).await?;
        Ok((txn, holds))
    }
}

pub(crate) async fn read(txn: &Transaction) -> Result<Vec<Hold>, TxnError> {
    let row = txn.get(&[Hold::key()]).await?.pop().flatten();
    let mut holds = row.map_or(Ok(Vec::new()), |it| Hold::decode(&it))?;
    holds.retain(|it| !it.has_expired(txn.snapshot()));
    Ok(holds)
}

fn assert_only_advanced(before: &[Hold], after: &[Hold]) {
    let was_there =
        |it: &Hold| (before.iter()).any(|old| old.name == it.name && old.position <= it.position);
    assert!(after.iter().all(was_there), "a hold only advances");
}

async fn write(txn: &mut Transaction, holds: &[Hold]) -> Result<(), TxnError> {
    let row = (!holds.is_empty()).then(|| Hold::encode(holds));
    txn.write(vec![(Hold::key(), Change::Put(row))]).await?;
    Ok(())
}

async fn store(mut txn: Transaction, holds: &[Hold]) -> Result<Timestamp, TxnError> {
    write(&mut txn, holds).await?;
    Ok(txn.commit().await?.expect("it has changed a row"))
}
