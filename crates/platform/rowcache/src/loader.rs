//! Reads extents, and the steps of surveys, off the serving threads.

use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use base::{GroupId, Host, KeySpan, TableId};
use smallvec::SmallVec;
use storage::{CompactionFilter, DiskError, Space, Store, View};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::census::Step;
use crate::extent::Extent;
use crate::filter::Filter;
use crate::group::Job;
use crate::leaf::{self, Leaf};
use crate::store::Cache;
use crate::{Bound, Row, table_of};

/// How many jobs a node runs at once.
const MAX_JOBS: usize = 3;

/// `calls` names each group that has come to have a job.
pub async fn keep_loading(
    host: Host,
    store: Rc<dyn Store>,
    cache: Arc<Cache>,
    mut calls: UnboundedReceiver<GroupId>,
) {
    let places = Semaphore::new(MAX_JOBS);
    let loader = Rc::new(Loader {
        host,
        store,
        cache,
        places,
    });
    while let Some(group) = calls.recv().await {
        loader.host.spawn(loader.clone().serve(group));
    }
}

struct Loader {
    host: Host,
    store: Rc<dyn Store>,
    cache: Arc<Cache>,
    places: Semaphore,
}

impl Loader {
    async fn serve(self: Rc<Self>, group: GroupId) {
        for prefers_survey in [false, true].into_iter().cycle() {
            let _place = self.places.acquire().await;
            let Some(job) = self.cache.group(group).lock().next_job(prefers_survey) else {
                return;
            };
            let reader = Reader {
                view: self.store.freeze(group),
                cache: self.cache.clone(),
                group,
            };
            self.host
                .or_halt(self.host.offload(move || reader.run(job)).await);
        }
    }
}

struct Reader {
    view: Box<dyn View + Send + Sync>,
    cache: Arc<Cache>,
    group: GroupId,
}

impl Reader {
    fn run(&self, job: Job) -> Result<(), DiskError> {
        match job {
            Job::Load {
                start,
                end,
                garbage,
            } => self.load(start, end, garbage.as_deref())?,
            Job::Survey(table, Step::Read(filter, start)) => self.survey(table, &filter, &start)?,
            Job::Survey(table, Step::Begin(capacity)) => {
                let filter = Arc::new(Filter::new(capacity, &self.cache.budget.filters));
                if let Some(census) = self.cache.group(self.group).lock().census(table) {
                    census.begin_survey(table, filter);
                }
            }
        }
        self.cache.evict();
        Ok(())
    }

    /// Offers `take` an extent's worth of rows, until it refuses one. Returns the first key not taken.
    fn read(
        &self,
        keys: Range<&[u8]>,
        mut take: impl FnMut(Row<'_>) -> bool,
    ) -> Result<Option<Bound>, DiskError> {
        let (budget, mut rows, mut bytes, mut next) = (&self.cache.budget, 0, 0, None);
        let mut visit = |key: &[u8], value: &[u8]| {
            let is_full = rows >= budget.settings.extent_rows || bytes >= budget.extent_bytes();
            if is_full || !take((key, value)) {
                next = Some(key.into());
                return Break(());
            }
            (rows, bytes) = (rows + 1, bytes + key.len() + value.len());
            Continue(())
        };
        (self.view).scan(
            self.group,
            Space::Latest,
            keys.start,
            Some(keys.end),
            &mut visit,
        )?;
        Ok(next)
    }

    fn load(
        &self,
        start: Bound,
        end: Bound,
        garbage: Option<&dyn CompactionFilter>,
    ) -> Result<(), DiskError> {
        let (mut packer, mut is_wide) = (Packer::default(), false);
        let next = self.read(&start..&end, |(key, value)| {
            is_wide = key.len() + value.len() > self.cache.budget.settings.max_row_bytes;
            if !is_wide && !garbage.is_some_and(|it| is_abandoned(it, (key, value))) {
                packer.add((key, value));
            }
            !is_wide
        })?;
        packer.close_leaf();
        let end = next.unwrap_or(end);
        let extent = (start < end).then(|| Extent::new(start, end, packer.leaves));
        let group = self.cache.group(self.group);
        group.lock().end_load(extent);
        if is_wide {
            group.lock().back_off();
        }
        Ok(())
    }

    fn survey(&self, table: TableId, filter: &Arc<Filter>, start: &[u8]) -> Result<(), DiskError> {
        let mut keys = 0;
        let next = self.read(start..&KeySpan::table(table).end, |(key, _)| {
            filter.add(key);
            keys += 1;
            true
        })?;
        let group = self.cache.group(self.group);
        let replaced = (group.lock().census(table)).and_then(|it| it.end_step(filter, keys, next));
        drop(replaced);
        Ok(())
    }
}

/// Garbage of a dropped table, or of another group's slots. Other garbage is loaded like any row, so
/// that a write which replaces a tombstone sees it for as long as the store has it.
fn is_abandoned(garbage: &dyn CompactionFilter, (key, value): Row<'_>) -> bool {
    let is_purged = table_of(key).is_some_and(|table| garbage.purges(table));
    (is_purged || garbage.has_moved(Space::Latest, key)) && garbage.drops(Space::Latest, key, value)
}

/// Makes full leaves of rows that come in order.
#[derive(Default)]
struct Packer {
    leaves: Vec<Leaf>,
    /// The next leaf's rows, and where each starts, has its value and ends.
    bytes: Vec<u8>,
    offsets: Vec<[usize; 3]>,
}

impl Packer {
    fn add(&mut self, (key, value): Row<'_>) {
        if !leaf::fits(
            self.offsets.len() + 1,
            self.bytes.len() + key.len() + value.len(),
        ) {
            self.close_leaf();
        }
        self.offsets.push([&[], key, value].map(|piece| {
            self.bytes.extend_from_slice(piece);
            self.bytes.len()
        }));
    }

    fn close_leaf(&mut self) {
        let row =
            |[start, middle, end]: [usize; 3]| self.bytes[start..end].split_at(middle - start);
        let rows: SmallVec<[_; leaf::MAX_ROWS]> = self.offsets.drain(..).map(row).collect();
        Leaf::pack(&rows, &mut self.leaves);
        drop(rows);
        self.bytes.clear();
    }
}
