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

#[derive(Clone)]
pub struct Holds(Coordinator);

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
        let (mut txn, mut holds) = self.lock().await?;
        if holds.iter().any(|it| it.name == name) {
            return Ok(None);
        }
        if holds.len() >= MAX_HOLDS {
            let message = format!("all {MAX_HOLDS} replication slots are in use");
            return Err(SqlError::new(SqlState::CONFIGURATION_LIMIT_EXCEEDED, message).into());
        }
        describe(holds.push_mut(Hold {
            name: name.to_owned(),
            position: txn.snapshot(),
            is_new: true,
            expires: None,
            detail: Vec::new(),
        }));
        // Data nodes look for new holds when the epoch changes. Until then, none passes this commit.
        txn.changes_catalog();
        let created = store(txn, &holds).await?;
        self.advance(name, created).await?;
        Ok(Some(created))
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
        let was_there = |it: &Hold| {
            (before.iter()).any(|old| old.name == it.name && old.position <= it.position)
        };
        assert!(holds.iter().all(was_there), "a hold only advances");
        if holds != before {
            store(txn, &holds).await?;
        }
        Ok(outcome)
    }

    /// A transaction during which the holds stay as they are, and those.
    pub async fn lock(&self) -> Result<(Transaction, Vec<Hold>), TxnError> {
        let lock = Lock {
            mode: Mode::Update,
            aim: Aim::Key,
            if_held: IfHeld::Wait,
        };
        let mut txn = self.0.begin().await?;
        txn.work_on_newest();
        txn.write(vec![(Hold::key(), Change::Lock(lock))]).await?;
        txn.refresh().await?;
        let holds = read(&txn).await?;
        Ok((txn, holds))
    }
}

async fn read(txn: &Transaction) -> Result<Vec<Hold>, TxnError> {
    let row = txn.get(&[Hold::key()]).await?.pop().flatten();
    let mut holds = row.map_or(Ok(Vec::new()), |it| Hold::decode(&it))?;
    holds.retain(|it| !it.has_expired(txn.snapshot()));
    Ok(holds)
}

async fn store(mut txn: Transaction, holds: &[Hold]) -> Result<Timestamp, TxnError> {
    let row = (!holds.is_empty()).then(|| Hold::encode(holds));
    txn.write(vec![(Hold::key(), Change::Put(row))]).await?;
    Ok(txn.commit().await?.expect("it has changed a row"))
}
