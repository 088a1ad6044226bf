//! Gates, which hold a table's writers back while a transaction changes it.
//!
//! A gate is committed apart from its keeper, who by then has locked the table's definition. New
//! writers see the gate and wait for that lock, so timeouts, deadlocks and dead coordinators are
//! dealt with as for any other. The keeper waits for the old writers, closes the gate, and deletes it
//! in its own transaction: so if it commits, the gate has been closed from then until that moment.
//!
//! A writer that already holds a row may find a gate closed behind it, if either was slow. It waits for
//! a lock that stands for that gate alone, since the next to lock the definition would wait for its row.
//!
//! A sequence that is being restarted has one too, which is closed from the start. A *readers' gate*
//! stands in for PostgreSQL's ACCESS EXCLUSIVE lock on a table or a view. It holds back only those
//! readers that also write, since what they write may rest on what they have read.
//!
//! `premises::local_locks` says just whom a keeper waits for.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{Key, TableId};
use binder::definition::{Claim, Hold};
use catalog::{Catalog, Gate, Oid};
use coordinator::{Change, IfHeld, Transaction, Written};
use failure::Failure;

use super::news::announce;
use super::premises::inquiry;
use super::stored::{self, Entry};
use super::{Author, Catalogs, Draft};

/// Something that a transaction has caused to be stored, and that its rollback would leave behind.
/// Dropping this removes it, if the coordinator lives.
pub struct Leftover {
    catalogs: Catalogs,
    kind: Cell<Option<Kind>>,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Gate(Entry, Gate),
    /// That of a new sequence, which counts outside any transaction.
    Counter(TableId),
    /// An index that is being built for a statement that is still running.
    Index {
        database: Oid,
        index: Oid,
    },
}

impl Leftover {
    pub fn new(catalogs: &Catalogs, kind: Kind) -> Self {
        Self {
            catalogs: catalogs.clone(),
            kind: Some(kind).into(),
        }
    }

    /// From now on it may be in use. Only a gate is still safe to remove.
    pub fn note_committing(&self) {
        if !matches!(self.kind.get(), Some(Kind::Gate(..))) {
            self.kind.set(None);
        }
    }

    pub fn note_committed(&self) {
        self.kind.set(None);
    }

    fn is_gate(&self, wanted: Entry) -> bool {
        matches!(self.kind.get(), Some(Kind::Gate(entry, _)) if entry == wanted)
    }
}

impl Drop for Leftover {
    fn drop(&mut self) {
        let Some(kind) = self.kind.get() else { return };
        let catalogs = self.catalogs.clone();
        self.catalogs.host.spawn(async move {
            let _left_if_not = match kind {
                Kind::Gate(entry, gate) => catalogs.remove_gate(entry, gate, None).await,
                Kind::Counter(id) if id.is_temporary() => catalogs.discard_apart(id).await,
                Kind::Counter(storage) => {
                    let table_tombstone = stored::table_tombstone(
                        storage,
                        catalogs.coordinator.likely_catalog(),
                        None,
                    );
                    catalogs
                        .commit_apart(vec![table_tombstone], &[], None)
                        .await
                }
                Kind::Index { database, index } => catalogs.abandon(database, index).await,
            };
        });
    }
}

impl Draft {
    fn keeps_gate(&self, database: Oid, oid: Oid) -> bool {
        (self.leftovers()).any(|it| it.is_gate(Entry::gate(database, oid)))
    }
}

/// Whom a change holds back.
#[derive(Clone, Copy)]
pub(super) struct Barred<'a> {
    /// Those who write these tables, or draw from these sequences.
    pub writers: &'a [Oid],
    /// Those who read these relations, and write anything.
    pub readers: &'a [Oid],
    /// See [`Gate::awaits_readers`].
    pub awaits_readers: bool,
}

impl<'a> Barred<'a> {
    pub fn writers(writers: &'a [Oid]) -> Self {
        Self {
            writers,
            readers: &[],
            awaits_readers: false,
        }
    }
}

impl Author<'_> {
    /// Returns once none of `barred` can commit. It has locked the definitions that they use.
    pub(super) async fn shut_out(
        &mut self,
        committed: &Catalog,
        barred: Barred<'_>,
        if_held: IfHeld,
    ) -> Result<(), Failure> {
        let is_shut = |oid| self.draft.borrow().keeps_gate(self.database, oid);
        let exists = |oid: &Oid| committed.relation(*oid).is_some();
        let relations = barred.writers.iter().copied().filter(exists);
        let relations = Vec::from_iter(relations.filter(|oid| !is_shut(*oid)));
        let seized = barred.readers.iter().copied().filter(exists);
        let seized = seized.map(Oid::of_readers_gate).filter(|it| !is_shut(*it));
        let gates = Vec::from_iter(relations.iter().copied().chain(seized));
        if gates.is_empty() {
            return Ok(());
        }
        let (catalogs, database) = (self.catalogs, self.database);
        let open = Gate {
            keeper: self.txn.id(),
            since: catalogs.coordinator.now().await?,
            is_closed: false,
            awaits_readers: barred.awaits_readers,
        };
        let closed = Gate {
            is_closed: true,
            ..open
        };
        let entries: Vec<_> = gates
            .iter()
            .map(|oid| Entry::gate(database, *oid))
            .collect();
        let leftover = |entry: &Entry| Rc::new(Leftover::new(catalogs, Kind::Gate(*entry, open)));
        let leftovers: Vec<_> = entries.iter().map(leftover).collect();

        let tables = relations.iter().filter_map(|oid| committed.table(*oid));
        let storage: Vec<_> = tables.map(|it| it.id).collect();
        if !storage.is_empty() || gates.len() > relations.len() {
            self.put_gates(&entries, open).await?;
            let inquiry = inquiry(open, database, gates.iter().copied());
            self.txn.outwait_users(&storage, &inquiry, if_held).await?;
        }
        let kept = BTreeMap::from([(Claim::Gates(open.since), Hold::Replace)]);
        self.hold(committed, &kept, |_| (IfHeld::Wait, None))
            .await?;
        self.put_gates(&entries, closed).await?;

        self.txn.changes_catalog();
        let removals = entries.iter().map(|it| it.remove(&closed));
        let removed = self.txn.write(removals.collect::<Result<_, _>>()?).await?;
        if let Some(missing) = removed.iter().position(|it| !it.has_changed_row()) {
            base::rare!("sql: a gate is taken away from its keeper");
            let table = committed.table(gates[missing]);
            return Err(Failure::concurrent_definition(table));
        }
        let mut draft = self.draft.borrow_mut();
        draft.own_mut().leftovers.extend(leftovers);
        draft.own_mut().entries.extend(entries);
        Ok(())
    }
}

impl Author<'_> {
    async fn put_gates(&self, entries: &[Entry], gate: Gate) -> Result<(), Failure> {
        let puts = entries.iter().map(|it| it.put(&gate));
        let puts = puts.collect::<Result<_, _>>()?;
        (self.catalogs.commit_apart(puts, entries, Some(self.txn))).await
    }

    /// Waits until these closed gates have no keepers, and takes away any that are left.
    pub(super) async fn outwait_keepers(
        &mut self,
        known: &Catalog,
        gates: &[(Oid, Gate)],
    ) -> Result<(), Failure> {
        let claims = (gates.iter()).map(|(_, gate)| (Claim::Gates(gate.since), Hold::Rely));
        self.hold(known, &claims.collect(), |_| (IfHeld::Wait, None))
            .await?;
        for &(oid, gate) in gates {
            let entry = Entry::gate(self.database, oid);
            self.catalogs
                .remove_gate(entry, gate, Some(self.txn))
                .await?;
        }
        Ok(())
    }
}

impl Catalogs {
    /// Open or closed, unless another has taken its place. Its keeper cannot then commit.
    pub(super) async fn remove_gate(
        &self,
        entry: Entry,
        gate: Gate,
        waiter: Option<&Transaction>,
    ) -> Result<(), Failure> {
        let remove = |is_closed| entry.remove(&Gate { is_closed, ..gate });
        self.commit_apart(vec![remove(false)?, remove(true)?], &[entry], waiter)
            .await
    }

    /// Changes the catalog in a transaction of its own, in a way that does no harm if it is in vain.
    /// `waiter` is the transaction that waits for this, if any does.
    async fn commit_apart(
        &self,
        changes: Vec<(Key, Change)>,
        entries: &[Entry],
        waiter: Option<&Transaction>,
    ) -> Result<(), Failure> {
        let mut txn = match waiter {
            Some(waiter) => self.coordinator.begin_on_behalf_of(waiter).await?,
            None => self.coordinator.begin().await?,
        };
        txn.changes_catalog();
        if !txn
            .write(changes)
            .await?
            .iter()
            .any(Written::has_changed_row)
        {
            return Ok(());
        }
        announce(&mut txn, entries.iter().copied()).await?;
        txn.commit()
            .await
            .map(drop)
            .map_err(Failure::of_side_effect)
    }
}
