//! Reads some rows for each value of a column, and finds each value only when it is wanted.

use std::rc::Rc;

use async_trait::async_trait;
use planner::Runs;

use super::{Pulled, Source, Stream};
use crate::execute::evaluate::with_slots;
use crate::execute::{Context, Parameters};

pub struct Stepping {
    runs: Rc<Runs>,
    /// With the current value, once there is one.
    parameters: Parameters,
    rows: Option<Stream>,
}

impl Stepping {
    pub fn new(runs: &Rc<Runs>, parameters: &Parameters) -> Self {
        Self {
            runs: runs.clone(),
            parameters: parameters.clone(),
            rows: None,
        }
    }
}

#[async_trait(?Send)]
impl Source for Stepping {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if let Some(rows) = &mut self.rows
            && let Some(rows) = rows.take(cx, wanted).await?
        {
            return Ok(Some(rows));
        }
        let runs = &self.runs;
        let search = self.rows.as_ref().map_or(&runs.first, |_| &runs.next);
        let Some(mut found) = Stream::open(search, &self.parameters).take(cx, 1).await? else {
            return Ok(None);
        };
        self.parameters = with_slots(&self.parameters, [runs.slot].into_iter(), found.remove(0));
        self.rows = Some(Stream::open(&runs.rows, &self.parameters));
        Ok(Some(Vec::new()))
    }
}
