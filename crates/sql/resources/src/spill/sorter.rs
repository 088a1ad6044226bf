//! Drives a sort from its statement's thread: hands out the jobs, and counts their memory.

use std::collections::VecDeque;
use std::sync::Arc;

use base::LocalFuture;
use base::host::Pool;
use types::{Output, Selected, Selection, SortKey, SqlError, Value, row};

use super::merge::{Entries, Goal};
use super::run::{Run, RunFile};
use super::{Entry, Resources, Row, by_columns, held_bytes};
use crate::Charge;

/// How many of one sorter's runs are sorted and written at once.
const MAX_JOBS: usize = 4;
/// A block is this part of a run.
const BLOCKS_PER_RUN: usize = 128;
/// A merge holds a block of each of its runs, and takes as many as come to this many whole runs.
const RUNS_PER_MERGE: usize = 2;
/// Sorted rows are handed over in batches of this part of a run.
const BATCHES_PER_RUN: usize = 4;

pub(super) type Job<T> = LocalFuture<'static, Result<T, SqlError>>;

impl Resources {
    /// The job keeps `charge` until it ends, even if nobody waits for it any more.
    pub(super) fn start<T: Send + 'static>(
        &self,
        pool: Pool,
        charge: Charge,
        job: impl FnOnce() -> Result<T, SqlError> + Send + 'static,
    ) -> Job<T> {
        let running = self.host.compute_in(pool, u64::MAX, move || {
            let _held = charge;
            job()
        });
        Box::pin(async { running.await? })
    }
}

pub struct Sorter {
    resources: Resources,
    goal: Arc<Goal>,
    open: Vec<Entry>,
    charge: Charge,
    file: Option<Arc<RunFile>>,
    /// These and the runs are oldest first.
    jobs: VecDeque<Job<Run>>,
    runs: Vec<Run>,
}

impl Sorter {
    pub fn of_rows(resources: &Resources, order: Vec<SortKey>) -> Self {
        Self::new(resources, order, None, None)
    }

    /// One that gives what a [`Merger`](types::Merger) would.
    pub fn of_selection(
        resources: &Resources,
        selection: &Selection,
        parameters: &[Value],
    ) -> Self {
        match &selection.output {
            Output::Rows { order, limit, .. } => {
                let limit = limit.as_ref().and_then(|it| it.count(parameters));
                Self::new(resources, order.clone(), limit, None)
            }
            Output::Groups { keys, aggregates } => Self::new(
                resources,
                by_columns(0..keys.len()),
                None,
                Some(aggregates.clone()),
            ),
        }
    }

    fn new(
        resources: &Resources,
        order: Vec<SortKey>,
        limit: Option<usize>,
        aggregates: Option<Vec<types::Aggregate>>,
    ) -> Self {
        Self {
            goal: Arc::new(Goal {
                order,
                limit,
                aggregates,
                max_entry_bytes: resources.max_held_bytes,
            }),
            open: Vec::new(),
            charge: resources.memory.charge(),
            file: None,
            jobs: VecDeque::new(),
            runs: Vec::new(),
            resources: resources.clone(),
        }
    }

    pub async fn add_rows(&mut self, rows: impl IntoIterator<Item = Row>) -> Result<(), SqlError> {
        self.add(rows.into_iter().map(|row| (row, Vec::new())))
            .await
    }

    pub async fn absorb(&mut self, selected: Selected) -> Result<(), SqlError> {
        match selected {
            Selected::Rows(rows) => self.add_rows(rows).await,
            Selected::Groups(groups) => self.add(groups.into_partials()).await,
        }
    }

    async fn add(&mut self, entries: impl Iterator<Item = Entry>) -> Result<(), SqlError> {
        let mut bytes = self.charge.bytes();
        (self.open).extend(entries.inspect(|entry| bytes += held_bytes(entry)));
        let has_room = self.charge.try_set(bytes).is_ok();
        if has_room && bytes < self.resources.run_bytes {
            return Ok(());
        }
        self.charge.set(bytes);
        self.close_run()?;
        self.await_jobs(if has_room { MAX_JOBS - 1 } else { 0 })
            .await
    }

    fn close_run(&mut self) -> Result<(), SqlError> {
        let file = match &self.file {
            Some(file) => file.clone(),
            None => self.file.insert(RunFile::create(&self.resources)?).clone(),
        };
        let (goal, entries) = (self.goal.clone(), std::mem::take(&mut self.open));
        let charge = std::mem::replace(&mut self.charge, self.resources.memory.charge());
        let block_bytes = self.resources.run_bytes / BLOCKS_PER_RUN;
        let write = move || Run::write(file, goal.sort(entries), block_bytes);
        (self.jobs).push_back(self.resources.start(Pool::Moderate, charge, write));
        Ok(())
    }

    async fn await_jobs(&mut self, left_running: usize) -> Result<(), SqlError> {
        while self.jobs.len() > left_running {
            self.runs.push((&mut self.jobs[0]).await?);
            self.jobs.pop_front();
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Sorted, SqlError> {
        let goal = self.goal.clone();
        let (opening, charge): (Job<Entries>, _) = if self.file.is_none() {
            let sort = move || Ok(goal.sort(self.open));
            (
                self.resources
                    .start(Pool::Moderate, Charge::default(), sort),
                self.charge,
            )
        } else {
            self.close_run()?;
            self.await_jobs(0).await?;
            self.file = None;
            let (runs, charge) = self.merge_until_few().await?;
            let merge = move || goal.merge(runs);
            (
                self.resources
                    .start(Pool::Moderate, Charge::default(), merge),
                charge,
            )
        };
        let mut sorted = Sorted {
            ready: VecDeque::new(),
            coming: None,
            batches: self.resources.memory.charge(),
            source: charge,
            goal: self.goal,
            resources: self.resources,
        };
        sorted.read_ahead(opening.await?);
        Ok(sorted)
    }

    /// Merges neighbouring runs until one merge can take all that are left.
    async fn merge_until_few(&mut self) -> Result<(Vec<Run>, Charge), SqlError> {
        let block_bytes = self.resources.run_bytes / BLOCKS_PER_RUN;
        loop {
            let mut unmerged = VecDeque::from(std::mem::take(&mut self.runs));
            let (mut some, mut charge) = self.take_some(&mut unmerged).await?;
            if unmerged.is_empty() {
                return Ok((some, charge));
            }
            let file = RunFile::create(&self.resources)?;
            while !some.is_empty() {
                let (goal, file) = (self.goal.clone(), file.clone());
                let merge = move || Run::write(file, goal.merge(some)?, block_bytes);
                (self.jobs).push_back(self.resources.start(Pool::Costly, charge, merge));
                self.await_jobs(MAX_JOBS / RUNS_PER_MERGE - 1).await?;
                (some, charge) = self.take_some(&mut unmerged).await?;
            }
            self.await_jobs(0).await?;
        }
    }

    /// The first runs, as many as one merge can take, and the memory for it.
    async fn take_some(&self, runs: &mut VecDeque<Run>) -> Result<(Vec<Run>, Charge), SqlError> {
        let (mut some, mut bytes) = (Vec::new(), 0);
        while (some.len() < 2 || bytes < RUNS_PER_MERGE * self.resources.run_bytes)
            && let Some(run) = runs.pop_front()
        {
            bytes += run.block_bytes;
            some.push(run);
        }
        let mut charge = self.resources.memory.charge();
        charge.await_room(&self.resources.host, bytes).await?;
        Ok((some, charge))
    }
}

/// A sorter's rows. The next batch is made while the last is being read.
pub struct Sorted {
    resources: Resources,
    goal: Arc<Goal>,
    ready: VecDeque<Row>,
    coming: Option<Job<Batch>>,
    /// For the entries that it has yet to read, or for its runs' blocks.
    source: Charge,
    batches: Charge,
}

struct Batch {
    rows: VecDeque<Row>,
    bytes: usize,
    rest: Option<Entries>,
}

impl Sorted {
    fn read_ahead(&mut self, mut entries: Entries) {
        let (goal, most_bytes) = (
            self.goal.clone(),
            self.resources.run_bytes / BATCHES_PER_RUN,
        );
        let read = move || {
            let (mut rows, mut bytes) = (VecDeque::new(), 0);
            while bytes < most_bytes
                && let Some(entry) = entries.next()
            {
                let row = goal.finish(entry?)?;
                bytes += row::held_bytes(&row);
                rows.push_back(row);
            }
            let rest = (bytes >= most_bytes).then_some(entries);
            Ok(Batch { rows, bytes, rest })
        };
        self.coming = Some(
            self.resources
                .start(Pool::Moderate, Charge::default(), read),
        );
    }

    /// The next row, which stays. After an error, every call gives that error.
    pub async fn peek(&mut self) -> Result<Option<&Row>, SqlError> {
        if let (true, Some(coming)) = (self.ready.is_empty(), &mut self.coming) {
            let Batch { rows, bytes, rest } = coming.as_mut().await.inspect_err(|error| {
                *coming = Box::pin(std::future::ready(Err(error.clone())));
            })?;
            (self.ready, self.coming) = (rows, None);
            self.batches.set(bytes * (1 + usize::from(rest.is_some())));
            match rest {
                Some(rest) => self.read_ahead(rest),
                None => self.source.set(0),
            }
        }
        Ok(self.ready.front())
    }

    /// The next row, if there is one and it is wanted.
    pub async fn next_if(
        &mut self,
        is_wanted: impl FnOnce(&Row) -> bool,
    ) -> Result<Option<Row>, SqlError> {
        let is_wanted = self.peek().await?.is_some_and(is_wanted);
        Ok(is_wanted.then(|| self.ready.pop_front()).flatten())
    }

    /// At least one more row, and no more than are `wanted`.
    pub async fn take(&mut self, wanted: usize) -> Result<Option<Vec<Row>>, SqlError> {
        let has_more = self.peek().await?.is_some();
        let count = wanted.min(self.ready.len());
        Ok(has_more.then(|| self.ready.drain(..count).collect()))
    }
}
