//! Window functions. One partition is held at a time.

use std::ops::Range;
use std::rc::Rc;

use async_trait::async_trait;
use binder::algebra::{WindowCall, WindowFunction};
use planner::Window;
use types::{Accumulator, Aggregate, Expr, SqlError, SqlState, Value};

use super::frame::Partition;
use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::memory::{MemoryReservation, Share};
use crate::execute::{Context, Parameters, Row};

pub struct Windowing {
    window: Rc<Window>,
    parameters: Parameters,
    input: Stream,
    /// The partition that may not yet be whole.
    open: Vec<Row>,
    reservation: MemoryReservation,
    /// That of the rows last given, which are held until they have all been taken.
    given: MemoryReservation,
}

impl Windowing {
    pub fn new(window: &Rc<Window>, parameters: &Parameters) -> Self {
        Self {
            window: window.clone(),
            parameters: parameters.clone(),
            input: Stream::open(&window.input, parameters),
            open: Vec::new(),
            reservation: MemoryReservation::default(),
            given: MemoryReservation::default(),
        }
    }

    /// One or more whole partitions, or none at the end.
    async fn partitions(&mut self, cx: &Context<'_>) -> Result<Vec<Row>, Failure> {
        while let Some(rows) = self.input.next(cx).await? {
            self.reservation.keep(cx, &rows)?;
            let known = self.open.len().max(1);
            self.open.extend(rows);
            let is_start =
                |&it: &usize| !self.window.are_together(&self.open[it - 1], &self.open[it]);
            if let Some(start) = (known..self.open.len()).rfind(is_start) {
                let last = self.open.split_off(start);
                self.given = std::mem::take(&mut self.reservation);
                self.reservation.keep(cx, &last)?;
                return Ok(std::mem::replace(&mut self.open, last));
            }
        }
        self.given = std::mem::take(&mut self.reservation);
        Ok(std::mem::take(&mut self.open))
    }
}

#[async_trait(?Send)]
impl Source for Windowing {
    async fn pull(&mut self, cx: &Context<'_>, _: usize) -> Pulled {
        let mut rows = self.partitions(cx).await?;
        let window = &self.window;
        for rows in rows.chunk_by_mut(|a, b| window.are_together(a, b)) {
            let partition = Partition::new(rows, &window.order, &self.parameters);
            let mut columns = Vec::with_capacity(window.calls.len());
            for call in &window.calls {
                let (mut running, mut values) = (None, Vec::with_capacity(rows.len()));
                for place in 0..rows.len() {
                    let value = partition.value(cx, call, place, &mut running).await?;
                    self.given.add_value(&value);
                    self.given.check(cx)?;
                    values.push(value);
                    cx.breathe(1);
                }
                columns.push(values);
            }
            (rows.iter_mut()).for_each(|row| row.reserve_exact(columns.len()));
            for values in columns {
                (rows.iter_mut().zip(values)).for_each(|(row, value)| row.push(value));
            }
        }
        Ok((!rows.is_empty()).then_some(rows))
    }
}

/// An aggregate over the last row's frame, from which it can go on if the next only adds rows.
struct Running {
    accumulator: Accumulator,
    over: Range<usize>,
    value: Value,
}

impl Partition<'_> {
    /// The call's value for the row at `place`.
    async fn value(
        &self,
        cx: &Context<'_>,
        call: &WindowCall,
        place: usize,
        running: &mut Option<Running>,
    ) -> Result<Value, SqlError> {
        use WindowFunction as Function;
        let (whole, size) = (|count: usize| Value::from(count as i64), self.rows.len());
        let frame = || self.frame(&call.frame, place);
        Ok(match &call.function {
            Function::RowNumber => whole(place + 1),
            Function::Rank => whole(self.peers(place).start + 1),
            Function::DenseRank => whole(self.group(place) + 1),
            Function::PercentRank => {
                (self.peers(place).start as f64 / (size - 1).max(1) as f64).into()
            }
            Function::CumulativeDistribution => (self.peers(place).end as f64 / size as f64).into(),
            Function::Tile(buckets) => self.tile(buckets, place)?,
            Function::Lag(arguments) => self.neighbour(arguments, place, -1)?,
            Function::Lead(arguments) => self.neighbour(arguments, place, 1)?,
            Function::FirstValue(value) => self.at(value, frame()?.into_iter().flatten().next())?,
            Function::LastValue(value) => {
                self.at(value, frame()?.into_iter().flatten().next_back())?
            }
            Function::NthValue([value, number]) => {
                let state = SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE;
                let number = self.positive(number, place, ("nth_value", state))?;
                let mut frame = frame()?.into_iter().flatten();
                self.at(value, number.and_then(|number| frame.nth(number - 1)))?
            }
            Function::Aggregate(aggregate) => {
                self.aggregate(cx, aggregate, frame()?, running).await?
            }
        })
    }

    fn at(&self, expr: &Expr, place: Option<usize>) -> Result<Value, SqlError> {
        let value = |place: usize| expr.evaluate(&self.rows[place], self.parameters);
        place.map_or(Ok(Value::Null), value)
    }

    fn positive(
        &self,
        expr: &Expr,
        place: usize,
        (function, state): (&str, SqlState),
    ) -> Result<Option<usize>, SqlError> {
        match self.at(expr, Some(place))? {
            Value::Integer(number @ 1..) => Ok(Some(number as usize)),
            Value::Null => Ok(None),
            _ => {
                let message = format!("argument of {function} must be greater than zero");
                Err(SqlError::new(state, message))
            }
        }
    }

    fn tile(&self, buckets: &Expr, place: usize) -> Result<Value, SqlError> {
        let state = SqlState::INVALID_ARGUMENT_FOR_NTILE;
        let Some(buckets) = self.positive(buckets, 0, ("ntile", state))? else {
            return Ok(Value::Null);
        };
        // The first few buckets have one row more than the rest.
        let (least, larger) = (self.rows.len() / buckets, self.rows.len() % buckets);
        let bucket = match place.checked_sub(larger * (least + 1)) {
            None => place / (least + 1),
            Some(beyond) => larger + beyond / least,
        };
        Ok(Value::Integer(bucket as i64 + 1))
    }

    fn neighbour(
        &self,
        [value, distance, default]: &[Expr; 3],
        place: usize,
        sign: i64,
    ) -> Result<Value, SqlError> {
        let Value::Integer(distance) = self.at(distance, Some(place))? else {
            return Ok(Value::Null);
        };
        let other = place.checked_add_signed(distance.saturating_mul(sign) as isize);
        match other.filter(|&other| other < self.rows.len()) {
            None => self.at(default, Some(place)),
            other => self.at(value, other),
        }
    }

    async fn aggregate(
        &self,
        cx: &Context<'_>,
        aggregate: &Aggregate,
        [first, second, third]: [Range<usize>; 3],
        running: &mut Option<Running>,
    ) -> Result<Value, SqlError> {
        let is_whole = second.is_empty() && third.is_empty();
        let continues =
            |last: &Running| last.over.start == first.start && last.over.end <= first.end;
        let (mut accumulator, start) = match running.take().filter(continues) {
            Some(last) if is_whole && last.over == first => {
                return Ok(running.insert(last).value.clone());
            }
            Some(last) => (last.accumulator, last.over.end),
            None => (Accumulator::new(aggregate), first.start),
        };
        let mut share = Share::default();
        for place in (start..first.end).chain(second).chain(third) {
            accumulator.feed(aggregate, &self.rows[place], self.parameters)?;
            cx.hold(&mut share, accumulator.size_bytes())?;
            cx.breathe(1);
        }
        let value = accumulator.finish(aggregate)?;
        *running = is_whole.then(|| Running {
            accumulator,
            over: first,
            value: value.clone(),
        });
        Ok(value)
    }
}
