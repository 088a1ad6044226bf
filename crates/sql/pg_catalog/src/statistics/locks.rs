//! `pg_locks`: the shards' locks, in PostgreSQL's terms.
//!
//! As there, a row's lock is not listed. Its holder has a lock on the table and one on its own
//! transaction, and whoever wants the row waits for the latter.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::{Key, TableId, TxnId};
use catalog::{Catalog, Oid};
use stats::Pid;
use stats::locks::{Held, Holding, Wait};
use types::Value;

use super::{Need, Observed, Store};
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[relation! {
    pg_locks 12210, Statistics(Need::Locks) |seen| for (pid, txn, lock, is_granted) in seen.locks() =>
    locktype text = lock.kind,
    database oid = lock.database,
    relation oid = lock.relation,
    page int4, tuple int2, virtualxid text,
    transactionid int8 = lock.transaction.map(|it| it.0.0),
    classid oid = lock.advisory.map(|it| it.0),
    objid oid = lock.advisory.map(|it| it.1),
    objsubid int2 = lock.advisory.map(|it| it.2),
    virtualtransaction text = format!("{}/{txn}", pid.map_or(-1, |it| it.0)),
    pid int4 = pid.map(|it| it.0),
    mode text = lock.mode,
    granted bool = is_granted,
    fastpath bool = false,
    waitstart timestamptz = pid.filter(|_| !is_granted).and_then(|it| seen.sessions.find(it)?.query_began),
}];

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lock {
    pub kind: &'static str,
    database: Option<Oid>,
    relation: Option<Oid>,
    transaction: Option<TxnId>,
    advisory: Option<(u32, u32, i16)>,
    mode: &'static str,
}

impl Lock {
    pub fn wanted(wait: &Wait) -> Self {
        let named = wait
            .lock
            .as_ref()
            .and_then(|it| Self::on_key(&it.key, it.is_shared));
        named.unwrap_or_else(|| Self::on_transaction(wait.blockers.first().copied(), "ShareLock"))
    }

    fn on_transaction(transaction: Option<TxnId>, mode: &'static str) -> Self {
        Self {
            kind: "transactionid",
            transaction,
            mode,
            ..Self::default()
        }
    }

    fn on_relation(database: Oid, relation: Oid, mode: &'static str) -> Self {
        Self {
            kind: "relation",
            database: Some(database),
            relation: Some(relation),
            mode,
            ..Self::default()
        }
    }

    /// `None` unless the key is an advisory lock's or a definition's.
    fn on_key(key: &Key, is_shared: bool) -> Option<Self> {
        let parts: Option<Vec<_>> = types::key::decode(key)
            .ok()?
            .iter()
            .map(Value::as_integer)
            .collect();
        let (advisory, database) = match (key.table(), &parts?[..]) {
            (TableId::ADVISORY_LOCKS, &[name, database, _]) => {
                (((name >> 32) as u32, name as u32, 1), database)
            }
            (TableId::ADVISORY_LOCKS, &[class, object, database, _]) => {
                ((class as u32, object as u32, 2), database)
            }
            (TableId::DEFINITIONS, &[database @ 1..=i64::MAX, object]) => {
                let mode = if is_shared {
                    "RowExclusiveLock"
                } else {
                    "AccessExclusiveLock"
                };
                return Some(Self::on_relation(
                    Oid(database as u32),
                    Oid(object as u32),
                    mode,
                ));
            }
            _ => return None,
        };
        Some(Self {
            kind: "advisory",
            database: Some(Oid(database as u32)),
            advisory: Some(advisory),
            mode: if is_shared {
                "ShareLock"
            } else {
                "ExclusiveLock"
            },
            ..Self::default()
        })
    }
}

impl Observed {
    /// The locks on the relations that `wait` may be for. A definition that waits at its coordinator does
    /// not say for which, but it has already locked those that it changes.
    fn awaited_relations(&self, wait: &Wait) -> Vec<Lock> {
        if wait.lock.is_some() {
            return Vec::from_iter(Some(Lock::wanted(wait)).filter(|it| it.relation.is_some()));
        }
        let own = (self.shards.held.iter()).filter(|it| wait.waiters.contains(&it.holder));
        let locks = own.filter_map(|held| match &held.what {
            Holding::Key {
                key,
                is_shared: false,
            } => Lock::on_key(key, false),
            _ => None,
        });
        locks.filter(|it| it.relation.is_some()).collect()
    }

    fn all_awaited_relations(&self) -> Vec<Lock> {
        (self.shards.waits.iter())
            .flat_map(|it| self.awaited_relations(it))
            .collect()
    }

    pub fn databases_of_awaited_tables(&self) -> BTreeSet<Oid> {
        let databases = self
            .all_awaited_relations()
            .into_iter()
            .filter_map(|it| it.database);
        databases
            .filter(|it| self.judge.cluster().database(*it).is_some())
            .collect()
    }

    pub fn name_awaited_tables(&mut self, catalog: &Rc<Catalog>) {
        for lock in self.all_awaited_relations() {
            if let Some(table) = lock.relation.and_then(|it| catalog.table(it)) {
                let (catalog, table) = (catalog.clone(), table.clone());
                self.awaited_tables
                    .insert(table.oid, Store { catalog, table });
            }
        }
    }

    /// Of several that it may be, one that a blocker has written.
    pub(super) fn awaited_table(&self, wait: &Wait) -> Option<&Store> {
        let is_written = |store: &&Store| {
            let mut held = self.shards.held.iter();
            held.any(|it| {
                wait.blockers.contains(&it.holder) && it.what == Holding::Writes(store.table.id)
            })
        };
        let relations = self.awaited_relations(wait);
        let mut tables = relations
            .iter()
            .filter_map(|it| self.awaited_tables.get(&it.relation?));
        tables.clone().find(is_written).or_else(|| tables.next())
    }

    /// Each with its session, its transaction, and whether it is granted.
    fn locks(&self) -> BTreeSet<(Option<Pid>, TxnId, Lock, bool)> {
        let granted = |txn, lock| (self.sessions.owner(txn), txn, lock, true);
        let own = |txn| granted(txn, Lock::on_transaction(Some(txn), "ExclusiveLock"));
        let mut all = BTreeSet::new();
        for Held { holder, what } in &self.shards.held {
            if let Some(lock) = self.lock_for(what) {
                all.insert(granted(*holder, lock));
                all.extend(lock.advisory.is_none().then(|| own(*holder)));
            }
        }
        for wait in &self.shards.waits {
            let lock = Lock::wanted(wait);
            all.extend(
                wait.waiters
                    .first()
                    .map(|txn| (self.sessions.waiter(wait), *txn, lock, false)),
            );
            all.extend(lock.transaction.map(own));
        }
        all
    }

    fn lock_for(&self, holding: &Holding) -> Option<Lock> {
        let (store, mode) = match holding {
            Holding::Writes(store) => (self.stores.get(store)?, "RowExclusiveLock"),
            Holding::RowLocks(store) => (self.stores.get(store)?, "RowShareLock"),
            Holding::Key { key, is_shared } => return Lock::on_key(key, *is_shared),
        };
        Some(Lock::on_relation(
            store.catalog.database(),
            store.table.oid,
            mode,
        ))
    }
}
