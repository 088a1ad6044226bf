//! Groups rows that come in the order of some of their keys, so that a first page reads only its own rows.

use std::rc::Rc;

use async_trait::async_trait;
use planner::Aggregate;
use types::Selector;

use super::gathered::{Finished, Gathering};
use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::{Context, Parameters, Row};

pub struct GroupingInOrder {
    aggregate: Rc<Aggregate>,
    parameters: Parameters,
    input: Stream,
    /// Rows that have been read and not yet grouped, the next one last.
    unread: Vec<Row>,
    /// The groups of the latest run of rows that agree in the sorted columns.
    groups: Option<Finished>,
}

impl GroupingInOrder {
    pub fn new(aggregate: &Rc<Aggregate>, parameters: &Parameters) -> Self {
        Self {
            aggregate: aggregate.clone(),
            parameters: parameters.clone(),
            input: Stream::open(&aggregate.input, parameters),
            unread: Vec::new(),
            groups: None,
        }
    }

    /// Groups the next run, if there is one. The row that follows it is read too.
    async fn group_run(
        &mut self,
        cx: &Context<'_>,
        wanted: usize,
    ) -> Result<Option<Finished>, Failure> {
        let (selection, sorted_by) = (&self.aggregate.selection, &self.aggregate.sorted_by);
        let (mut gathering, mut run) = (Gathering::new(selection, &self.parameters), None);
        loop {
            if self.unread.is_empty() {
                self.unread = self.input.take(cx, wanted + 1).await?.unwrap_or_default();
                self.unread.reverse();
            }
            let Some(next) = self.unread.last() else {
                break;
            };
            let key: &Row = run.get_or_insert_with(|| super::pick(next, sorted_by));
            let is_in_run = |row: &&Row| sorted_by.iter().map(|&it| &row[it]).eq(key);
            let count = self.unread.iter().rev().take_while(is_in_run).count();
            let rows = self.unread.split_off(self.unread.len() - count);
            let selector = Selector::new(selection, &self.parameters);
            let groups = cx.select(selector, rows.iter().rev(), Selector::feed_whole)?;
            gathering.absorb(cx, groups).await?;
            if !self.unread.is_empty() {
                break;
            }
        }
        Ok(match run {
            Some(_) => Some(gathering.finish(cx).await?),
            None => None,
        })
    }
}

#[async_trait(?Send)]
impl Source for GroupingInOrder {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let mut rows = Vec::new();
        while rows.len() < wanted {
            if let Some(groups) = &mut self.groups
                && let Some(more) = groups.next(wanted - rows.len()).await?
            {
                rows.extend(more);
                continue;
            }
            self.groups = self.group_run(cx, wanted).await?;
            if self.groups.is_none() {
                break;
            }
        }
        Ok(Some(rows).filter(|it| !it.is_empty()))
    }
}
