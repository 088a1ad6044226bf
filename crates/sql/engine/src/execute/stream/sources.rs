//! The rows that the coordinator makes itself: VALUES, set-returning functions and system relations.

use std::collections::VecDeque;
use std::rc::Rc;

use async_trait::async_trait;
use binder::algebra::SetCall;
use planner::{ProjectSet, System, Values};
use resources::spill::ListReader;
use types::{Expr, Operation, SqlError, Value, row};

use crate::execute::catalog_reads::{Lookup, rows_with_key};
use crate::execute::routine::{Demand, Paused};
use crate::execute::trigger::Rows;

use super::{Pace, Pulled, Source, Stream, pick};
use crate::execute::{Context, Parameters, Row};

pub struct Listing {
    values: Rc<Values>,
    parameters: Parameters,
    given: usize,
}

impl Listing {
    pub fn new(values: &Rc<Values>, parameters: &Parameters) -> Self {
        Self {
            values: values.clone(),
            parameters: parameters.clone(),
            given: 0,
        }
    }
}

#[async_trait(?Send)]
impl Source for Listing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for exprs in self.values.rows[self.given..].iter().take(wanted) {
            let values = cx.evaluate_alone(exprs, &self.parameters).await?;
            bytes += row::held_bytes(&values);
            rows.push(values);
            if bytes >= Pace::BYTES {
                break;
            }
        }
        self.given += rows.len();
        Ok((!rows.is_empty()).then_some(rows))
    }
}

pub struct Describing {
    system: Rc<System>,
    /// Present until it has given its rows.
    parameters: Option<Parameters>,
}

impl Describing {
    pub fn new(system: &Rc<System>, parameters: &Parameters) -> Self {
        Self {
            system: system.clone(),
            parameters: Some(parameters.clone()),
        }
    }
}

#[async_trait(?Send)]
impl Source for Describing {
    async fn pull(&mut self, cx: &Context<'_>, _: usize) -> Pulled {
        let (system, Some(parameters)) = (&self.system, self.parameters.take()) else {
            return Ok(None);
        };
        let key = cx.evaluate_alone(&system.key, &parameters).await?;
        if key.iter().any(Value::is_null) {
            return Ok(None);
        }
        let described = cx.run.kept.described(system.relation);
        let rows = (described.get_or_try_init(|| cx.system_rows(system.relation))).await?;
        let found = rows_with_key(rows, system, &key);
        cx.breathe(found.len());
        if system.relation.lists_definitions() {
            (cx.run.kept.catalog_reads).note(|| Lookup::Rows(system.clone(), key));
        }
        let mut rows = Vec::from_iter(found.iter().map(|row| pick(row, &system.columns)));
        cx.count_tuples((system.relation, &system.columns), &found, &mut rows)
            .await;
        Ok(Some(rows))
    }
}

pub struct Expanding {
    set: Rc<ProjectSet>,
    parameters: Parameters,
    input: Stream,
    /// The arguments of all the calls, one call's after another's.
    arguments: Vec<Expr>,
    /// Input rows, each with the values of those.
    waiting: VecDeque<(Row, Row)>,
    current: Option<Expansion>,
    /// The most rows that it has yet to give, if that is known.
    left: Option<usize>,
}

/// One input row, as far as it has been expanded.
struct Expansion {
    row: Row,
    calls: Vec<Elements>,
    count: i64,
}

/// What one call has yet to give.
struct Elements {
    ready: std::iter::Fuse<Rows>,
    rest: Option<Box<Paused>>,
    transition_rows: Option<Box<ListReader<Value>>>,
}

impl Elements {
    async fn resume(&mut self, cx: &Context<'_>) -> Result<(), crate::Failure> {
        if let Some(rest) = self.rest.take() {
            let mut rows = Box::pin(cx.resume(*rest)).await?;
            self.rest = rows.take_rest();
            self.ready = (Box::new(rows.into_iter().map(Ok)) as Rows).fuse();
        }
        if let Some(rows) = &mut self.transition_rows {
            self.ready = next_of(rows, cx).await?.fuse();
        }
        Ok(())
    }
}

async fn next_of(records: &mut ListReader<Value>, cx: &Context<'_>) -> Result<Rows, SqlError> {
    let record = Box::pin(records.next(&cx.executor.spill)).await?;
    Ok(Box::new(record.into_iter().map(|it| Ok(vec![it]))))
}

impl crate::SessionState {
    /// The rows of a function that lists something of the session's own, if `service` is one.
    fn rows_at_hand(
        &self,
        service: types::Service,
        width: usize,
    ) -> Option<Result<Vec<Row>, types::SqlError>> {
        use types::Service::{DefinedObjects, DroppedObjects, ListeningChannels};
        let channels = || self.listener.channel_names().into_iter().map(|it| vec![it]);
        match service {
            ListeningChannels => Some(Ok(channels().collect())),
            DefinedObjects | DroppedObjects => Some(self.calls.occasions.rows_of(service, width)),
            _ => None,
        }
    }
}

/// The function and its arguments, unless this is an ordinary expression, which is its own argument.
fn parts(call: &SetCall) -> (Option<Operation>, &[Expr]) {
    match &call.call {
        Expr::Apply(operation, arguments) if operation.returns_set() => {
            (Some(*operation), arguments)
        }
        other => (None, std::slice::from_ref(other)),
    }
}

impl Expanding {
    pub fn new(set: &Rc<ProjectSet>, parameters: &Parameters) -> Self {
        let arguments = set.calls.iter().flat_map(|call| parts(call).1);
        Self {
            set: set.clone(),
            parameters: parameters.clone(),
            input: Stream::open(&set.input, parameters),
            arguments: arguments.cloned().collect(),
            waiting: VecDeque::new(),
            current: None,
            left: None,
        }
    }

    /// A cursor's calls pause only where they must, since it may outlive the savepoint of a fetch.
    fn demand(&self, cx: &Context<'_>) -> Demand {
        let (kept, is_cursor) = (&cx.run.kept, cx.run.kept.ahead_bytes.is_some());
        match self.left {
            None if kept.may_stop_early.get() && !is_cursor => Demand::Unknown,
            left => Demand::AtMost(left.unwrap_or(usize::MAX)),
        }
    }
}

impl Expansion {
    async fn new(
        cx: &Context<'_>,
        (set, demand): (&ProjectSet, Demand),
        row: Row,
        mut values: &[Value],
    ) -> Result<Self, crate::Failure> {
        let mut calls = Vec::with_capacity(set.calls.len());
        for call in &set.calls {
            let (function, arguments) = parts(call);
            let values = (values.split_off(..arguments.len())).expect("each has been evaluated");
            let (mut rest, mut transition_rows) = (None, None);
            let elements: Rows = match function {
                Some(Operation::Function(function, ty)) if call.width == 1 => {
                    function.values(ty, values)?
                }
                Some(Operation::Function(function, ty)) => function.rows(ty, values)?,
                Some(other) if let Some(routine) = other.routine() => {
                    let demand = if call.is_lazy { demand } else { Demand::Whole };
                    let mut rows =
                        Box::pin(cx.call_for_set(routine, values.to_vec(), demand)).await?;
                    rest = rows.take_rest();
                    Box::new(rows.into_iter().map(Ok))
                }
                Some(Operation::Service(it))
                    if let Some(rows) = cx.session_state.rows_at_hand(it, call.width) =>
                {
                    Box::new(rows?.into_iter().map(Ok))
                }
                Some(operation @ Operation::Service(types::Service::Replication(it))) => {
                    let rows = Box::pin(cx.replication_rows(it, values)).await?;
                    let rows = Box::new(rows.into_iter().map(Ok));
                    match types::Function::calling(operation) {
                        Some(function) if call.width == 1 => function.as_values(rows, values)?,
                        _ => rows,
                    }
                }
                Some(_) => {
                    let mut rows = cx.transition_rows(values[0] == true.into());
                    let first = next_of(&mut rows, cx).await?;
                    transition_rows = Some(Box::new(rows));
                    first
                }
                None => Box::new(std::iter::once(Ok(values.to_vec()))),
            };
            calls.push(Elements {
                ready: elements.fuse(),
                rest,
                transition_rows,
            });
        }
        let count = 0;
        Ok(Self { row, calls, count })
    }

    fn next(&mut self, set: &ProjectSet) -> Result<Option<Row>, SqlError> {
        let added =
            set.calls.iter().map(|call| call.width).sum::<usize>() + usize::from(set.ordinality);
        let (mut row, mut has_any) = (Row::with_capacity(self.row.len() + added), false);
        row.extend_from_slice(&self.row);
        for (elements, call) in self.calls.iter_mut().zip(&set.calls) {
            let element = elements.ready.next().transpose()?;
            has_any |= element.is_some();
            let end = row.len() + call.width;
            match (element.as_deref(), call.width) {
                (Some([Value::Record(record)]), 2..) => row.extend_from_slice(record.values()),
                _ => row.extend(element.into_iter().flatten()),
            }
            row.resize(end, Value::Null);
        }
        self.count += 1;
        row.extend(set.ordinality.then(|| self.count.into()));
        Ok(has_any.then_some(row))
    }
}

#[async_trait(?Send)]
impl Source for Expanding {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let wanted @ 1.. = self.left.map_or(wanted, |left| left.min(wanted)) else {
            return Ok(None);
        };
        if self.current.is_none() && self.waiting.is_empty() {
            let Some(rows) = self.input.take(cx, wanted).await? else {
                return Ok(None);
            };
            let values = cx.evaluate(&self.arguments, &rows, &self.parameters);
            let values = values.await?;
            self.waiting.extend(rows.into_iter().zip(values));
        }
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while rows.len() < wanted && bytes < Pace::BYTES {
            cx.breathe(1);
            for call in self
                .current
                .iter_mut()
                .filter(|it| it.count > 0)
                .flat_map(|it| &mut it.calls)
            {
                call.resume(cx).await?;
            }
            match &mut self.current {
                Some(current) => match current.next(&self.set)? {
                    Some(row) => {
                        bytes += row::held_bytes(&row[current.row.len()..]);
                        rows.push(row);
                        self.left = self.left.map(|left| left - 1);
                        if current.calls.iter().any(|it| it.rest.is_some()) {
                            break;
                        }
                    }
                    None => self.current = None,
                },
                None => match self.waiting.pop_front() {
                    Some((row, values)) => {
                        let set = (&*self.set, self.demand(cx));
                        self.current = Some(Expansion::new(cx, set, row, &values).await?);
                    }
                    None => break,
                },
            }
        }
        Ok(Some(rows))
    }

    fn bound(&mut self, rows: usize) {
        self.left = Some(rows);
    }
}
