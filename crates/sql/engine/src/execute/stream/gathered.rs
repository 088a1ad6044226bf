//! The operators that must see all of their input before they give a row: sorting and grouping.

use std::rc::Rc;
use std::vec;

use async_trait::async_trait;
use base::host::Pool;
use planner::{Aggregate, Operator, Sort};
use resources::Share;
use resources::spill::{Sorted, Sorter};
use types::{Merger, Output, Selected, Selection, Selector, SqlError};

use super::read::Reading;
use super::{Pulled, Source, Stream};
use crate::execute::{Context, Parameters, Row};

/// More than this is left to other threads, so that other connections are not held up.
const MAX_INLINE_BYTES: usize = 1 << 20;
const MAX_MODERATE_BYTES: usize = 32 << 20;

/// Rows that are ready to go.
pub enum Finished {
    InMemory {
        rows: vec::IntoIter<Row>,
        _share: Share,
    },
    Sorted(Box<Sorted>),
}

impl Finished {
    pub fn of(rows: Vec<Row>, share: Share) -> Self {
        Self::InMemory {
            rows: rows.into_iter(),
            _share: share,
        }
    }

    pub async fn next(&mut self, wanted: usize) -> Pulled {
        Ok(match self {
            Self::InMemory { rows, .. } => (rows.len() > 0).then(|| rows.take(wanted).collect()),
            Self::Sorted(sorted) => sorted.take(wanted).await?,
        })
    }
}

/// Combines what a selection has made of some rows. If that grows large, it goes to a [`Sorter`].
pub struct Gathering<'a> {
    selection: &'a Selection,
    parameters: &'a Parameters,
    merger: Merger<'a>,
    share: Share,
    sorter: Option<Box<Sorter>>,
}

impl<'a> Gathering<'a> {
    pub fn new(selection: &'a Selection, parameters: &'a Parameters) -> Self {
        Self {
            selection,
            parameters,
            merger: Merger::new(selection, parameters),
            share: Share::default(),
            sorter: None,
        }
    }

    pub async fn absorb(&mut self, cx: &Context<'_>, mut more: Selected) -> Result<(), SqlError> {
        let (selection, parameters) = (self.selection, self.parameters);
        let sorter = match &mut self.sorter {
            Some(sorter) => sorter,
            none => {
                self.merger.absorb(more)?;
                let bytes = self.merger.size_bytes();
                let held = cx.hold(&mut self.share, bytes);
                let is_one_group =
                    matches!(&selection.output, Output::Groups { keys, .. } if keys.is_empty());
                if is_one_group
                    || (held.is_ok() && bytes <= MAX_INLINE_BYTES.min(cx.executor.spill.run_bytes))
                {
                    return held;
                }
                let merger = Merger::new(selection, parameters);
                more = std::mem::replace(&mut self.merger, merger).unfinished();
                self.share = Share::default();
                none.insert(Sorter::of_selection(&cx.executor.spill, selection, parameters).into())
            }
        };
        Box::pin(sorter.absorb(more)).await
    }

    pub async fn finish(self, cx: &Context<'_>) -> Result<Finished, SqlError> {
        if let Some(sorter) = self.sorter {
            return Ok(Finished::Sorted(Box::pin(sorter.finish()).await?.into()));
        }
        let pool = match self.merger.size_bytes() {
            ..=MAX_INLINE_BYTES => return Ok(Finished::of(self.merger.finish()?, self.share)),
            bytes if bytes <= MAX_MODERATE_BYTES => Pool::Moderate,
            _ => Pool::Costly,
        };
        let (selection, parameters) = (self.selection.clone(), self.parameters.clone());
        let all = self.merger.unfinished();
        let finish = move || {
            let mut merger = Merger::new(&selection, &parameters);
            merger.absorb(all)?;
            merger.finish()
        };
        let finishing = cx.executor.host.compute_in(pool, u64::MAX, finish);
        Ok(Finished::of(finishing.await??, self.share))
    }
}

pub struct Sorting {
    sort: Rc<Sort>,
    parameters: Parameters,
    sorted: Option<Finished>,
}

impl Sorting {
    pub fn new(sort: &Rc<Sort>, parameters: &Parameters) -> Self {
        Self {
            sort: sort.clone(),
            parameters: parameters.clone(),
            sorted: None,
        }
    }
}

#[async_trait(?Send)]
impl Source for Sorting {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if self.sorted.is_none() {
            let (selection, parameters) = (&self.sort.selection, &self.parameters);
            let mut input = Stream::open(&self.sort.input, parameters);
            let mut gathering = Gathering::new(selection, parameters);
            while let Some(rows) = input.next(cx).await? {
                gathering.absorb(cx, Selected::Rows(rows)).await?;
            }
            self.sorted = Some(gathering.finish(cx).await?);
        }
        self.sorted
            .as_mut()
            .expect("it was just made")
            .next(wanted)
            .await
    }
}

pub struct Grouping {
    aggregate: Rc<Aggregate>,
    parameters: Parameters,
    groups: Option<Finished>,
}

impl Grouping {
    pub fn new(aggregate: &Rc<Aggregate>, parameters: &Parameters) -> Self {
        Self {
            aggregate: aggregate.clone(),
            parameters: parameters.clone(),
            groups: None,
        }
    }
}

#[async_trait(?Send)]
impl Source for Grouping {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if self.groups.is_none() {
            let (selection, parameters) = (&self.aggregate.selection, &self.parameters);
            let mut input = Stream::open(&self.aggregate.input, parameters);
            let mut gathering = Gathering::new(selection, parameters);
            for partial in &self.aggregate.partials {
                let Operator::Read(read) = &partial.operator else {
                    unreachable!("only a read gives partial groups")
                };
                cx.note_activity(partial.identity(), |activity| activity.loops += 1);
                Box::pin(Reading::new(read, parameters).gather_into(cx, &mut gathering)).await?;
            }
            while let Some(rows) = input.next(cx).await? {
                let selector = Selector::new(selection, parameters);
                let groups = cx.select(selector, &rows, Selector::feed_whole)?;
                gathering.absorb(cx, groups).await?;
            }
            self.groups = Some(gathering.finish(cx).await?);
        }
        self.groups
            .as_mut()
            .expect("it was just made")
            .next(wanted)
            .await
    }
}
