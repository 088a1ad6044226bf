//! Each database's catalog, loaded once for each epoch however many connections want it.

use std::cell::RefCell;
use std::rc::Rc;

use base::HashMap;
use schema::{Catalog, Oid};
use tokio::sync::OnceCell;
use txn::Transaction;

use super::stored::Loaded;
use super::{ByEpoch, shared_epoch};
use crate::Failure;

#[derive(Default)]
pub struct Catalogs {
    databases: RefCell<HashMap<Oid, Cached>>,
}

#[derive(Default)]
struct Cached {
    epochs: ByEpoch<Rc<OnceCell<Rc<Catalog>>>>,
    /// The next load reads only what differs from this.
    last: Option<Loaded>,
}

impl Catalogs {
    /// The catalog as `txn` sees it.
    pub async fn get(&self, database: Oid, txn: &Transaction) -> Result<Rc<Catalog>, Failure> {
        let Some(epoch) = shared_epoch(txn) else {
            return Ok(self.load(database, txn).await?.catalog);
        };
        let place = {
            let mut databases = self.databases.borrow_mut();
            let epochs = &mut databases.entry(database).or_default().epochs;
            epochs.get_or_insert_with(epoch, Rc::default).clone()
        };
        let load = || async {
            let loaded = self.load(database, txn).await?;
            let catalog = loaded.catalog.clone();
            let mut databases = self.databases.borrow_mut();
            databases.entry(database).or_default().last = Some(loaded);
            databases
                .retain(|oid, _| *oid == database || catalog.cluster().database(*oid).is_some());
            Ok(catalog)
        };
        place.get_or_try_init(load).await.cloned()
    }

    async fn load(&self, database: Oid, txn: &Transaction) -> Result<Loaded, Failure> {
        let last = (self.databases.borrow().get(&database)).and_then(|it| it.last.clone());
        let last = last.unwrap_or_else(|| Loaded::empty(database));
        // Boxed, so that its size is not paid by every statement's future.
        Box::pin(last.as_seen_by(txn)).await
    }
}
