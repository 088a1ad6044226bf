//! Joins and groups on many threads. The statement's own thread only passes packed rows along.
//!
//! Each part is a job, which stops whenever it has made a page of rows. So no more is made than is read.

use std::rc::Rc;
use std::sync::Arc;
use std::vec;

use async_trait::async_trait;
use base::effort::{self, BUDGET, Fault};
use base::host::Pool;
use base::{HashSet, LocalFuture};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use planner::Shuffle;
use resources::Share;
use types::packed::{self, Run};
use types::{Output, Selected, Selection, Selector, SqlError};

use super::gathered::{Finished, Gathering};
use super::parts::{Broadcast, Part, Parts};
use super::rows_of;
use super::{Pulled, Source};
use crate::Failure;
use crate::execute::evaluate::with_slots;
use crate::execute::{Context, Parameters, Row};

const MAX_JOBS: usize = 14;
const PAGE_BYTES: usize = 2 << 20;
/// A job may take so many times the bytes of an average part, if every row is a group.
const EXPANSION: usize = 16;

pub struct Shuffling {
    shuffle: Rc<Shuffle>,
    state: State,
}

enum State {
    Unopened(Parameters),
    Running(Box<Jobs>),
    Grouped(Finished),
}

impl Shuffling {
    pub fn new(shuffle: &Rc<Shuffle>, parameters: &Parameters) -> Self {
        Self {
            shuffle: shuffle.clone(),
            state: State::Unopened(parameters.clone()),
        }
    }
}

#[async_trait(?Send)]
impl Source for Shuffling {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let shuffle = &self.shuffle;
        self.state = match &mut self.state {
            State::Grouped(groups) => return groups.next(wanted).await,
            State::Running(jobs) => {
                let mut rows = jobs.next(cx).await?.map(rows_of).transpose()?;
                rows.iter_mut()
                    .flatten()
                    .for_each(|row| row.truncate(shuffle.width));
                return Ok(rows);
            }
            State::Unopened(parameters) => {
                let jobs = Box::new(Jobs::open(cx, shuffle, parameters).await?);
                match shuffle.selection.output {
                    Output::Rows { .. } => State::Running(jobs),
                    Output::Groups { .. } => {
                        State::Grouped(jobs.merged(cx, &shuffle.selection, parameters).await?)
                    }
                }
            }
        };
        Ok(Some(Vec::new()))
    }
}

/// What a job has made, and the job again if it has more to do.
type Progress = Result<(Selected, Option<Job>), SqlError>;

struct Jobs {
    waiting: Vec<Job>,
    at_once: usize,
    running: FuturesUnordered<LocalFuture<'static, Result<Progress, Fault>>>,
    _held: (Broadcast, Share, Option<Share>),
}

impl Jobs {
    async fn open(
        cx: &Context<'_>,
        shuffle: &Shuffle,
        given: &Parameters,
    ) -> Result<Self, Failure> {
        let room = cx.executor.settings.max_held_bytes;
        let input = Parts::of(cx, &shuffle.input, given, room / 16).await?;
        let mut partner = match &shuffle.partner {
            Some(side) => Some(Parts::of(cx, &side.rows, given, room / 16).await?),
            None => None,
        };
        let mut parameters = cx.bind(&shuffle.hoisted, given).await?;
        let broadcast =
            Broadcast::of(cx, &shuffle.sides, &shuffle.selection, &mut parameters).await?;
        let usual_bytes = input.each.iter().map(|it| it.bytes).sum::<usize>() / input.each.len();
        let job = |(part, input): (usize, Part)| Job {
            selection: shuffle.selection.clone(),
            parameters: parameters.clone(),
            partner: partner
                .as_mut()
                .map(|it| std::mem::take(&mut it.each[part])),
            grouping: shuffle.grouping.clone().map(|it| (it, shuffle.keys)),
            input,
            run: Run::default(),
            read_bytes: 0,
            groups: vec::IntoIter::default(),
        };
        let parts = input.each.into_iter().enumerate();
        let mut waiting = Vec::from_iter(parts.filter(|it| it.1.bytes > 0).map(job));
        // The largest starts first, lest it run on alone at the end.
        waiting.sort_by_key(|it| it.input.bytes);
        Ok(Self {
            waiting,
            at_once: (room / 2 / (PAGE_BYTES + EXPANSION * usual_bytes)).clamp(1, MAX_JOBS),
            running: FuturesUnordered::new(),
            _held: (broadcast, input.share, partner.map(|it| it.share)),
        })
    }

    async fn next(&mut self, cx: &Context<'_>) -> Result<Option<Selected>, SqlError> {
        while self.running.len() < self.at_once
            && let Some(job) = self.waiting.pop()
        {
            self.running.push(Box::pin(cx.executor.host.compute_in(
                Pool::Costly,
                u64::MAX,
                || job.run(),
            )));
        }
        let Some(progress) = self.running.next().await else {
            return Ok(None);
        };
        let (selected, rest) = progress??;
        self.waiting.extend(rest);
        Ok(Some(selected))
    }

    async fn merged(
        mut self,
        cx: &Context<'_>,
        selection: &Arc<Selection>,
        parameters: &Parameters,
    ) -> Result<Finished, Failure> {
        let mut groups = Gathering::new(selection, parameters);
        while let Some(page) = self.next(cx).await? {
            groups.absorb(cx, page).await?;
        }
        Ok(groups.finish(cx).await?)
    }
}

/// The work on one part.
struct Job {
    selection: Arc<Selection>,
    parameters: Parameters,
    /// These two are taken as it first runs.
    partner: Option<Part>,
    grouping: Option<(Arc<Selection>, usize)>,
    input: Part,
    /// The latest from the input, and how much of it has been read.
    run: Run,
    read_bytes: usize,
    groups: vec::IntoIter<Row>,
}

impl Job {
    fn run(mut self) -> Progress {
        let selection = self.selection.clone();
        if let Some((part, join)) = self.partner.take().zip(selection.joins.first()) {
            let table = part.into_table(join.key.len())?;
            self.parameters =
                with_slots(&self.parameters, [join.slot].into_iter(), vec![table.value]);
        }
        let parameters = self.parameters.clone();
        if let Some((grouping, keys)) = self.grouping.take() {
            let mut selector = Selector::new(&grouping, &parameters);
            self.feed(&mut selector, usize::MAX)?;
            let (mut rows, mut seen) = (selector.finish_alone()?, HashSet::<Row>::default());
            if let Output::Rows { .. } = grouping.output {
                rows.retain(|row| {
                    !seen.contains(&row[..keys]) && seen.insert(row[..keys].to_vec())
                });
            }
            self.groups = rows.into_iter();
        }
        let mut selector = Selector::new(&selection, &parameters);
        let has_more = self.feed(&mut selector, PAGE_BYTES)?;
        Ok((selector.finish(), has_more.then_some(self)))
    }

    /// Goes on until the selector holds `max_bytes`. Says whether there may be more rows.
    fn feed(&mut self, selector: &mut Selector<'_>, max_bytes: usize) -> Result<bool, SqlError> {
        while selector.size_bytes() < max_bytes {
            if let mut rest @ [_, ..] = &self.run[self.read_bytes..] {
                let (_, row) = packed::take(&mut rest)
                    .ok_or_else(|| SqlError::internal("a packed row is malformed"))?;
                effort::within(BUDGET, || selector.feed_whole(row))??;
                effort::spend(size_of::<Row>() + row.len());
                self.read_bytes = self.run.len() - rest.len();
            } else if let Some(group) = self.groups.next() {
                effort::within(BUDGET, || selector.feed_whole(&group))??;
            } else if let Some(run) = self.input.next_run()? {
                (self.run, self.read_bytes) = (run, 0);
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
