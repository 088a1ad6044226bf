//! The operators that pass each batch on as it comes, and hold nothing.

use std::rc::Rc;

use async_trait::async_trait;
use planner::{Choice, Filter, Limit, Project};
use types::{Expr, SqlError, SqlState, Value, row};

use super::{Pace, Pulled, Source, Stream, pick};
use crate::Cause;
use crate::Failure;
use crate::execute::{Context, Parameters, Row};

pub struct Choosing {
    choice: Rc<Choice>,
    parameters: Parameters,
    chosen: Option<Stream>,
}

impl Choosing {
    pub fn new(choice: &Rc<Choice>, parameters: &Parameters) -> Self {
        Self {
            choice: choice.clone(),
            parameters: parameters.clone(),
            chosen: None,
        }
    }
}

/// Whether the first way may be taken. Only a pure expression's error is passed over, since any
/// other may have left something half done.
async fn is_open(
    cx: &Context<'_>,
    choice: &Choice,
    parameters: &Parameters,
) -> Result<bool, Failure> {
    if let Some(guard) = &choice.guard
        && !cx.holds(guard, parameters).await?
    {
        return Ok(false);
    }
    let parameters = cx.bind(&choice.hoisted, parameters).await?;
    match cx.holds(&choice.condition, &parameters).await {
        Err(failure) if failure.cause == Cause::Refused && choice.condition.is_pure() => Ok(false),
        outcome => outcome,
    }
}

#[async_trait(?Send)]
impl Source for Choosing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let (choice, parameters) = (&self.choice, &self.parameters);
        let chosen = match &mut self.chosen {
            Some(chosen) => chosen,
            none => none.insert(match is_open(cx, choice, parameters).await? {
                true => Stream::open(&choice.then, parameters),
                false => Stream::open(&choice.otherwise, parameters),
            }),
        };
        chosen.take(cx, wanted).await
    }

    fn fork(&mut self) -> Option<Box<dyn Source>> {
        Some(Box::new(Self {
            choice: self.choice.clone(),
            parameters: self.parameters.clone(),
            chosen: self.chosen.as_mut().map(Stream::fork),
        }))
    }
}

pub struct Filtering {
    filter: Rc<Filter>,
    input: Stream,
    parameters: Parameters,
}

impl Filtering {
    pub fn new(filter: &Rc<Filter>, parameters: &Parameters) -> Self {
        Self {
            filter: filter.clone(),
            input: Stream::open(&filter.input, parameters),
            parameters: parameters.clone(),
        }
    }
}

#[async_trait(?Send)]
impl Source for Filtering {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let Some(rows) = self.input.take(cx, wanted).await? else {
            return Ok(None);
        };
        let passed = cx.filter(&self.filter.condition, rows, &self.parameters);
        passed.await.map(Some)
    }

    fn fork(&mut self) -> Option<Box<dyn Source>> {
        Some(Box::new(Self {
            filter: self.filter.clone(),
            input: self.input.fork(),
            parameters: self.parameters.clone(),
        }))
    }
}

pub struct Projecting {
    project: Rc<Project>,
    pace: Pace,
    input: Stream,
    parameters: Parameters,
}

impl Projecting {
    pub fn new(project: &Rc<Project>, parameters: &Parameters) -> Self {
        Self {
            project: project.clone(),
            pace: Pace::new(),
            input: Stream::open(&project.input, parameters),
            parameters: parameters.clone(),
        }
    }
}

#[async_trait(?Send)]
impl Source for Projecting {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let Some(rows) = self.input.take(cx, self.pace.limit(wanted)).await? else {
            return Ok(None);
        };
        let rows = (cx.evaluate(&self.project.outputs, &rows, &self.parameters)).await?;
        (self.pace).note(rows.len(), rows.iter().map(|it| row::held_bytes(it)).sum());
        Ok(Some(rows))
    }

    fn bound(&mut self, rows: usize) {
        self.input.bound = Some(rows);
    }

    async fn skip(&mut self, cx: &Context<'_>, rows: usize) -> Result<usize, Failure> {
        match super::are_plain(&self.project.outputs) {
            true => self.input.skip(cx, rows).await,
            false => Ok(0),
        }
    }

    fn fork(&mut self) -> Option<Box<dyn Source>> {
        Some(Box::new(Self {
            project: self.project.clone(),
            pace: Pace(self.pace.0),
            input: self.input.fork(),
            parameters: self.parameters.clone(),
        }))
    }
}

pub struct Limiting {
    limit: Rc<Limit>,
    /// Dropped as soon as it has given enough.
    input: Option<Stream>,
    /// Present until the counts have been worked out.
    parameters: Option<Parameters>,
    to_skip: usize,
    to_give: usize,
    /// For WITH TIES: what the last row given had.
    last: Option<Row>,
}

impl Limiting {
    pub fn new(limit: &Rc<Limit>, parameters: &Parameters) -> Self {
        Self {
            limit: limit.clone(),
            input: Some(Stream::open(&limit.input, parameters)),
            parameters: Some(parameters.clone()),
            to_skip: 0,
            to_give: 0,
            last: None,
        }
    }

    /// How many rows it takes from its input, if there is a limit to that. It has yet to be pulled.
    pub async fn rows_needed(&mut self, cx: &Context<'_>) -> Result<Option<usize>, Failure> {
        if let Some(parameters) = self.parameters.take() {
            self.count(cx, &parameters).await?;
        }
        Ok(match self.to_give {
            usize::MAX => None,
            0 => Some(0),
            count => Some(count.saturating_add(self.to_skip)),
        })
    }

    async fn count(&mut self, cx: &Context<'_>, parameters: &[Value]) -> Result<(), Failure> {
        let Limit { offset, count, .. } = &*self.limit;
        let negative = SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE;
        let offset = row_count(cx, offset.as_ref(), parameters, ("OFFSET", negative)).await?;
        let negative = SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE;
        let count = row_count(cx, count.as_ref(), parameters, ("LIMIT", negative)).await?;
        (self.to_skip, self.to_give) = (offset.unwrap_or(0), count.unwrap_or(usize::MAX));
        if let (Some(input), Some(count)) = (&mut self.input, count) {
            let bound = self.to_skip.saturating_add(count);
            input.will_stop_early(cx, self.limit.ties.is_none().then_some(bound));
        }
        if let (Some(input), 1.., 1..) = (&mut self.input, self.to_skip, self.to_give) {
            self.to_skip -= Box::pin(input.skip(cx, self.to_skip)).await?;
        }
        Ok(())
    }

    async fn pull_ties(&mut self, cx: &Context<'_>) -> Pulled {
        let (Some(columns), Some(last), Some(input)) =
            (&self.limit.ties, &self.last, &mut self.input)
        else {
            return Ok(None);
        };
        let rows = input.take(cx, 1).await?;
        Ok(rows.filter(|rows| pick(&rows[0], columns) == *last))
    }
}

#[async_trait(?Send)]
impl Source for Limiting {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if let Some(parameters) = self.parameters.take() {
            self.count(cx, &parameters).await?;
        }
        let (Some(input), 1..) = (&mut self.input, self.to_give) else {
            return self.pull_ties(cx).await;
        };
        let wanted = self.to_skip.saturating_add(wanted.min(self.to_give));
        let Some(mut rows) = input.take(cx, wanted).await? else {
            return Ok(None);
        };
        let skipped = self.to_skip.min(rows.len());
        rows.drain(..skipped);
        self.to_skip -= skipped;
        self.to_give -= rows.len();
        match (self.to_give, &self.limit.ties) {
            (0, Some(columns)) => self.last = rows.last().map(|row| pick(row, columns)),
            (0, None) => self.input = None,
            _ => {}
        }
        Ok(Some(rows))
    }

    fn fork(&mut self) -> Option<Box<dyn Source>> {
        Some(Box::new(Self {
            limit: self.limit.clone(),
            input: self.input.as_mut().map(Stream::fork),
            parameters: self.parameters.clone(),
            to_skip: self.to_skip,
            to_give: self.to_give,
            last: self.last.clone(),
        }))
    }
}

/// The value of LIMIT or OFFSET. A null is as good as no clause.
async fn row_count(
    cx: &Context<'_>,
    count: Option<&Expr>,
    parameters: &[Value],
    (clause, if_negative): (&str, SqlState),
) -> Result<Option<usize>, Failure> {
    let values = cx.evaluate_alone(count.map_or(&[], std::slice::from_ref), parameters);
    let [Value::Integer(count)] = values.await?[..] else {
        return Ok(None);
    };
    let negative = |_| SqlError::new(if_negative, format!("{clause} must not be negative"));
    Ok(Some(usize::try_from(count).map_err(negative)?))
}
