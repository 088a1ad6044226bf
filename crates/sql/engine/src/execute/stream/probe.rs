//! A scan that is run for many outer rows, and is hashed once that has become plain.

use std::cell::Cell;
use std::rc::Rc;

use async_trait::async_trait;
use planner::Probe;
use tokio::sync::OnceCell;

use super::matching::Hashed;
use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::{Context, Parameters};

/// How often it is run at the shards first.
const DIRECT_RUNS: usize = 4;

/// What all the runs of one probe share.
#[derive(Default)]
pub struct Probed {
    runs: Cell<usize>,
    /// `None` if it proved too large.
    hashed: OnceCell<Option<Hashed>>,
}

pub struct Probing {
    probe: Rc<Probe>,
    parameters: Parameters,
    state: State,
}

enum State {
    Unopened,
    Direct(Stream),
    Given,
}

impl Probing {
    pub fn new(probe: &Rc<Probe>, parameters: &Parameters) -> Self {
        Self {
            probe: probe.clone(),
            parameters: parameters.clone(),
            state: State::Unopened,
        }
    }

    async fn hash(&self, cx: &Context<'_>) -> Result<Option<Hashed>, Failure> {
        let (probe, parameters) = (&self.probe, &self.parameters);
        let (mut hashed, mut whole) = (Hashed::default(), Stream::open(&probe.whole, parameters));
        while let Some(rows) = whole.next(cx).await? {
            hashed.extend(cx, &probe.key, rows, parameters).await?;
            if !hashed.is_affordable(cx) {
                return Ok(None);
            }
        }
        Ok(Some(hashed))
    }
}

#[async_trait(?Send)]
impl Source for Probing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if let State::Unopened = self.state {
            let probed = cx.run.kept.probed(&self.probe);
            probed.runs.update(|runs| runs + 1);
            if probed.runs.get() > DIRECT_RUNS
                && let Some(hashed) = probed.hashed.get_or_try_init(|| self.hash(cx)).await?
            {
                self.state = State::Given;
                let key = (cx.evaluate_alone(&self.probe.values, &self.parameters)).await?;
                return Ok(Some(hashed.having(&key).cloned().collect()));
            }
            self.state = State::Direct(Stream::open(&self.probe.direct, &self.parameters));
        }
        match &mut self.state {
            State::Direct(rows) => rows.take(cx, wanted).await,
            State::Unopened | State::Given => Ok(None),
        }
    }
}
