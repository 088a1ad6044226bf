//! The operators that must see all of their input before they give a row: sorting and grouping.

use std::rc::Rc;
use std::sync::Arc;
use std::vec;

use async_trait::async_trait;
use base::host::Pool;
use planner::{Aggregate, Sort};
use types::{Merger, Selected, Selection, Selector, SqlError};

use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::memory::Share;
use crate::execute::{Context, Parameters, Row};

/// More than this is finished on another thread, so that other connections are not held up.
const MAX_INLINE_BYTES: usize = 1 << 20;
const MAX_MODERATE_BYTES: usize = 32 << 20;

/// Rows that are ready to go.
pub struct Finished {
    rows: vec::IntoIter<Row>,
    _share: Share,
}

impl Finished {
    pub fn next(&mut self, wanted: usize) -> Option<Vec<Row>> {
        (self.rows.len() > 0).then(|| self.rows.by_ref().take(wanted).collect())
    }
}

pub async fn finish(
    cx: &Context<'_>,
    merger: Merger<'_>,
    share: Share,
    selection: &Arc<Selection>,
    parameters: &Parameters,
) -> Result<Finished, Failure> {
    let rows = if merger.size_bytes() <= MAX_INLINE_BYTES {
        merger.finish()?
    } else {
        let pool = match merger.size_bytes() {
            ..=MAX_MODERATE_BYTES => Pool::Moderate,
            _ => Pool::Costly,
        };
        let (all, selection) = (merger.unfinished(), selection.clone());
        let parameters = parameters.clone();
        let finish = move || {
            let mut merger = Merger::new(&selection, &parameters);
            merger.absorb(all)?;
            merger.finish()
        };
        let finishing = cx.executor.host.compute_in(pool, u64::MAX, finish);
        finishing.await.map_err(SqlError::from)??
    };
    Ok(Finished {
        rows: rows.into_iter(),
        _share: share,
    })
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
            let (mut merger, mut share) = (Merger::new(selection, parameters), Share::default());
            while let Some(rows) = input.next(cx).await? {
                merger.absorb(Selected::Rows(rows))?;
                cx.hold(&mut share, merger.size_bytes())?;
            }
            self.sorted = Some(finish(cx, merger, share, selection, parameters).await?);
        }
        Ok(self.sorted.as_mut().and_then(|rows| rows.next(wanted)))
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
            let (mut merger, mut share) = (Merger::new(selection, parameters), Share::default());
            while let Some(rows) = input.next(cx).await? {
                let selector = Selector::new(selection, parameters);
                merger.absorb(cx.select(selector, &rows, Selector::feed_whole)?)?;
                cx.hold(&mut share, merger.size_bytes())?;
            }
            self.groups = Some(finish(cx, merger, share, selection, parameters).await?);
        }
        Ok(self.groups.as_mut().and_then(|rows| rows.next(wanted)))
    }
}
