//! One thread's copies of the statistics that the shards keep.
//!
//! A copy is checked when it is used, and at most once a second. A statement waits for the check only if
//! the copy has lain unused, and then briefly: any plan is better than none.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Instant, SharedCell, TableId};
use coordinator::{Coordinator, TxnError};
use tokio::sync::Semaphore;
use types::statistics::TableStatistics;

use crate::{Charge, Memory};

const CHECK_AFTER: Duration = Duration::from_secs(1);
const DISTRUST_AFTER: Duration = Duration::from_secs(2);
/// How long after a check has begun statements stop waiting for it: if there is no copy, and if there is.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LATER_WAIT: Duration = Duration::from_millis(200);
/// Past either of these, the copies that were checked longest ago are dropped.
const MAX_BYTES: usize = 48 << 20;
const MAX_TABLES: usize = 1024;

#[derive(Clone)]
pub struct Statistics {
    host: Host,
    coordinator: Coordinator,
    memory: Memory,
    entries: Rc<SharedCell<BTreeMap<TableId, Entry>>>,
}

#[derive(Default)]
struct Entry {
    copy: Option<(Rc<TableStatistics>, Charge)>,
    /// Absent if this thread has changed much of the table since.
    checked_at: Option<Instant>,
    /// Until when to wait for the check that is under way. It closes the semaphore as it ends.
    check: Option<(Instant, Rc<Semaphore>)>,
}

impl Statistics {
    pub fn new(host: &Host, coordinator: &Coordinator, memory: &Memory) -> Self {
        Self {
            host: host.clone(),
            coordinator: coordinator.clone(),
            memory: memory.room_for_plans().clone(),
            entries: Rc::default(),
        }
    }

    /// For those of `tables` that have any in time.
    pub async fn of(&self, tables: &[TableId]) -> Vec<(TableId, Rc<TableStatistics>)> {
        let mut found = Vec::with_capacity(tables.len());
        for (table, wait) in Vec::from_iter(tables.iter().map(|&it| (it, self.check_if_due(it)))) {
            if let Some((deadline, check)) = wait {
                let ended = async { drop(check.acquire().await) };
                futures_lite::future::or(ended, self.host.sleep_until(deadline)).await;
            }
            let entries = self.entries.borrow();
            found.extend(
                entries
                    .get(&table)
                    .and_then(|it| Some((table, it.copy.as_ref()?.0.clone()))),
            );
        }
        found
    }

    /// Has the shards sample a table now.
    pub async fn analyze(&self, table: TableId) -> Result<(), TxnError> {
        self.coordinator.analyze(table).await?;
        self.entries.borrow_mut().remove(&table);
        Ok(())
    }

    /// For a statement that has written so many rows.
    pub fn note_written(&self, table: TableId, rows: u64) {
        if let Some(entry) = self.entries.borrow_mut().get_mut(&table)
            && entry
                .copy
                .as_ref()
                .is_some_and(|it| rows as f64 > it.0.profile.rows / 2.0)
        {
            entry.checked_at = None;
        }
    }

    /// Returns the check to wait for, if any.
    fn check_if_due(&self, table: TableId) -> Option<(Instant, Rc<Semaphore>)> {
        let (now, mut entries) = (self.host.now(), self.entries.borrow_mut());
        let entry = entries.entry(table).or_default();
        let age = entry.checked_at.map_or(Duration::MAX, |it| now - it);
        if age >= CHECK_AFTER && entry.check.is_none() {
            let (check, this) = (Rc::new(Semaphore::new(0)), self.clone());
            let known = entry.copy.as_ref().map(|it| it.0.version);
            entry.check = Some((
                now + known.map_or(FIRST_WAIT, |_| LATER_WAIT),
                check.clone(),
            ));
            self.host.spawn(async move {
                // After a failure the old copy serves, until the next check.
                let found = this
                    .coordinator
                    .survey(table, known)
                    .await
                    .unwrap_or_default();
                this.conclude(table, &check, found);
                check.close();
            });
        }
        entry
            .check
            .clone()
            .filter(|(deadline, _)| age >= DISTRUST_AFTER && now < *deadline)
    }

    /// Drops the copies that were checked longest ago. Their entries stay, so none is fetched again at once.
    /// Plans and other threads cannot be made to give way, so a thread may always have one copy.
    fn make_room(&self, entries: &mut BTreeMap<TableId, Entry>, bytes: usize) -> Charge {
        let mut charge = self.memory.charge();
        while charge.try_set(bytes).is_err() {
            let holders = entries.values_mut().filter(|it| it.copy.is_some());
            match holders.min_by_key(|it| it.checked_at) {
                Some(oldest) => oldest.copy = None,
                None => charge.set(bytes),
            }
        }
        charge
    }

    fn conclude(&self, table: TableId, check: &Rc<Semaphore>, found: Option<TableStatistics>) {
        let mut entries = self.entries.borrow_mut();
        let is_its = |it: &&mut Entry| it.check.as_ref().is_some_and(|it| Rc::ptr_eq(&it.1, check));
        let Some(entry) = entries.get_mut(&table).filter(is_its) else {
            return;
        };
        (entry.check, entry.checked_at) = (None, Some(self.host.now()));
        let Some(found) = found else { return };
        entry.copy = None;
        let charge = self.make_room(&mut entries, found.profile.size_bytes());
        entries.entry(table).or_default().copy = Some((found.into(), charge));
        let size = |it: &Entry| it.copy.as_ref().map_or(0, |it| it.1.bytes());
        while (entries.len() > MAX_TABLES || entries.values().map(size).sum::<usize>() > MAX_BYTES)
            && let Some((&oldest, _)) = entries
                .iter()
                .filter(|it| it.1.check.is_none())
                .min_by_key(|it| it.1.checked_at)
        {
            entries.remove(&oldest);
        }
    }
}
