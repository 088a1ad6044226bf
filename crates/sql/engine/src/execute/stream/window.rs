//! Window functions. A row goes out as soon as the rows that it depends on have come, and is
//! forgotten once no later one can depend on it.

use std::ops::Range;
use std::rc::Rc;
use std::slice;

use async_trait::async_trait;
use binder::algebra::{FrameEdge, FrameExclusion, WindowCall, WindowFunction};
use planner::Window;
use resources::Share;
use types::{Aggregate, Expr, SqlError, SqlState, Value, row};

use super::frame::Partition;
use super::restarting::Restarting;
use super::sliding::{Input, Sliding};
use super::{Pace, Pulled, Source, Stream};
use crate::Failure;
use crate::execute::{Context, Parameters, Row};

pub struct Windowing {
    window: Rc<Window>,
    input: Stream,
    /// Rows that have been read, and are of later partitions.
    ahead: std::vec::IntoIter<Row>,
    partition: Partition,
    is_whole: bool,
    /// The place in it of the next row to go out.
    next: usize,
    progress: Vec<Progress>,
    share: Share,
}

/// How far one call has got in the partition.
#[derive(Default)]
struct Progress {
    /// Of its latest frame. As in PostgreSQL, neither edge ever moves back.
    edges: Range<usize>,
    sliding: Sliding,
    /// What takes the place of that, if the aggregate's arguments are volatile.
    restarting: Restarting,
    /// The argument of `ntile`, which is evaluated for the partition's first row.
    buckets: Option<Value>,
}

/// Where a call's value for one row comes from.
enum Outcome<'c> {
    Known(Value),
    /// This argument, as of the row at this place.
    Argument(&'c Expr, usize),
    /// An aggregate with volatile arguments, over this frame.
    Frame(&'c Aggregate, [Range<usize>; 3]),
}

impl Windowing {
    pub fn new(window: &Rc<Window>, parameters: &Parameters) -> Self {
        Self {
            window: window.clone(),
            input: Stream::open(&window.input, parameters),
            ahead: Vec::new().into_iter(),
            partition: Partition::new(window, parameters),
            is_whole: false,
            next: 0,
            progress: window.calls.iter().map(|_| Progress::default()).collect(),
            share: Share::default(),
        }
    }

    /// Gives the partition those of the rows ahead that are its own.
    fn take_from_ahead(&mut self) {
        if self.is_whole && self.next == self.partition.len() {
            (self.is_whole, self.next) = (false, 0);
            self.partition.clear();
            self.progress.fill_with(Progress::default);
        }
        while let (false, Some(row)) = (self.is_whole, self.ahead.as_slice().first()) {
            match self.partition.continues_with(row) {
                true => self
                    .partition
                    .push(self.ahead.next().expect("it was just seen")),
                false => self.is_whole = true,
            }
        }
    }

    /// The next row with its calls' values, unless that must wait for more rows.
    async fn complete_next(&mut self, cx: &Context<'_>) -> Result<Option<Row>, Failure> {
        let (partition, place, calls) = (&self.partition, self.next, &self.window.calls);
        if place == partition.len() {
            return Ok(None);
        }
        let mut first_needed = place;
        for (call, progress) in calls.iter().zip(&mut self.progress) {
            let needed = partition.needed(call, place, &mut progress.edges)?;
            if !self.is_whole && needed.end > partition.len() {
                return Ok(None);
            }
            first_needed = first_needed.min(needed.start);
        }
        let mut row = Row::with_capacity(partition.row(place).len() + calls.len());
        row.extend_from_slice(partition.row(place));
        let mut held = types::Held::default();
        for (call, progress) in calls.iter().zip(&mut self.progress) {
            if let (WindowFunction::Tile(buckets), None) = (&call.function, &progress.buckets) {
                progress.buckets = Some(partition.evaluate(cx, buckets, place).await?);
            }
            let value = match partition.outcome(cx, call, place, progress)? {
                Outcome::Known(value) => value,
                Outcome::Argument(expr, place) => partition.evaluate(cx, expr, place).await?,
                Outcome::Frame(aggregate, frame) => {
                    let input = Input {
                        cx,
                        aggregate,
                        partition,
                    };
                    let excludes = call.frame.exclusion != FrameExclusion::NoOthers;
                    Box::pin(progress.restarting.value(input, frame, excludes)).await?
                }
            };
            held.add(value.size_bytes())?;
            row.push(value);
            cx.breathe(1);
        }
        self.partition.forget_before(first_needed);
        self.next += 1;
        Ok(Some(row))
    }

    /// False at the end.
    async fn read(&mut self, cx: &Context<'_>, wanted: usize) -> Result<bool, Failure> {
        cx.hold(&mut self.share, self.partition.held_bytes())?;
        match self.input.take(cx, wanted).await? {
            Some(rows) => self.ahead = rows.into_iter(),
            None if self.next == self.partition.len() => return Ok(false),
            None => self.is_whole = true,
        }
        Ok(true)
    }
}

#[async_trait(?Send)]
impl Source for Windowing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while rows.len() < wanted && bytes < Pace::BYTES {
            self.take_from_ahead();
            if let Some(row) = self.complete_next(cx).await? {
                bytes += row::held_bytes(&row);
                rows.push(row);
            } else if !self.is_whole && (!rows.is_empty() || !self.read(cx, wanted).await?) {
                break;
            }
        }
        Ok((!rows.is_empty()).then_some(rows))
    }
}

impl Partition {
    /// From the first row that the call may need after `place`, to the last that it must see for
    /// `place`. That one may lie beyond those that have come.
    fn needed(
        &self,
        call: &WindowCall,
        place: usize,
        edges: &mut Range<usize>,
    ) -> Result<Range<usize>, SqlError> {
        use WindowFunction as Function;
        let around = |distance: &Expr, sign| {
            let other = self.place_at(distance, place, sign)?;
            let start = if distance.reads_columns() {
                None
            } else {
                other
            };
            Ok(start.unwrap_or(0)..other.map_or(0, |it| it.saturating_add(1)))
        };
        match &call.function {
            Function::RowNumber | Function::Rank | Function::DenseRank => Ok(place..place),
            Function::PercentRank | Function::CumulativeDistribution | Function::Tile(_) => {
                Ok(0..usize::MAX)
            }
            Function::Lag([_, distance, _]) => around(distance, -1),
            Function::Lead([_, distance, _]) => around(distance, 1),
            framed @ (Function::FirstValue(_)
            | Function::LastValue(_)
            | Function::NthValue(_)
            | Function::Aggregate(_)) => {
                self.advance_edges(&call.frame, place, edges)?;
                let only_grows = matches!(framed, Function::Aggregate(_))
                    && call.frame.start == FrameEdge::Unbounded
                    && call.frame.exclusion == FrameExclusion::NoOthers;
                Ok(if only_grows { edges.end } else { edges.start }..edges.end + 1)
            }
        }
    }

    /// That of the call for the row at `place`.
    fn outcome<'c>(
        &self,
        cx: &Context<'_>,
        call: &'c WindowCall,
        place: usize,
        Progress {
            edges,
            sliding,
            buckets,
            ..
        }: &mut Progress,
    ) -> Result<Outcome<'c>, SqlError> {
        use WindowFunction as Function;
        let (whole, size) = (|count: usize| Value::from(count as i64), self.len());
        let frame = || self.frame(edges, call.frame.exclusion, place);
        let places = || frame().into_iter().flatten();
        let argument = |value, place: Option<usize>| {
            Ok(place.map_or(Outcome::Known(Value::Null), |it| {
                Outcome::Argument(value, it)
            }))
        };
        Ok(Outcome::Known(match &call.function {
            Function::RowNumber => whole(place + 1),
            Function::Rank => whole(self.peers(place).start + 1),
            Function::DenseRank => whole(self.group(place) + 1),
            Function::PercentRank => {
                (self.peers(place).start as f64 / (size - 1).max(1) as f64).into()
            }
            Function::CumulativeDistribution => (self.peers(place).end as f64 / size as f64).into(),
            Function::Tile(_) => self.tile(buckets.as_ref().unwrap_or(&Value::Null), place)?,
            Function::Lag(arguments) => return self.neighbour(arguments, place, -1),
            Function::Lead(arguments) => return self.neighbour(arguments, place, 1),
            Function::FirstValue(value) => return argument(value, places().next()),
            Function::LastValue(value) => return argument(value, places().next_back()),
            Function::NthValue([value, number]) => {
                let state = SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE;
                let number = positive(&self.at(number, place)?, "nth_value", state)?;
                return argument(value, number.and_then(|number| places().nth(number - 1)));
            }
            Function::Aggregate(aggregate) if !call.arguments().all(Expr::is_pure) => {
                return Ok(Outcome::Frame(aggregate, frame()));
            }
            Function::Aggregate(aggregate) => {
                let partition = self;
                sliding.value(
                    Input {
                        cx,
                        aggregate,
                        partition,
                    },
                    frame(),
                )?
            }
        }))
    }

    /// The value of a pure expression for the row at `place`.
    fn at(&self, expr: &Expr, place: usize) -> Result<Value, SqlError> {
        expr.evaluate(self.row(place), &self.parameters)
    }

    /// The same for any expression.
    async fn evaluate(
        &self,
        cx: &Context<'_>,
        expr: &Expr,
        place: usize,
    ) -> Result<Value, Failure> {
        if expr.is_pure() {
            return Ok(self.at(expr, place)?);
        }
        let (exprs, rows) = (slice::from_ref(expr), slice::from_ref(self.row(place)));
        let values = Box::pin(cx.evaluate(exprs, rows, &self.parameters)).await?;
        Ok(values[0][0].clone())
    }

    fn tile(&self, buckets: &Value, place: usize) -> Result<Value, SqlError> {
        let Some(buckets) = positive(buckets, "ntile", SqlState::INVALID_ARGUMENT_FOR_NTILE)?
        else {
            return Ok(Value::Null);
        };
        // The first few buckets have one row more than the rest.
        let (least, larger) = (self.len() / buckets, self.len() % buckets);
        let bucket = match place.checked_sub(larger * (least + 1)) {
            None => place / (least + 1),
            Some(beyond) => larger + beyond / least,
        };
        Ok(Value::Integer(bucket as i64 + 1))
    }

    /// `None` if the distance is null, or leads before the first row.
    fn place_at(
        &self,
        distance: &Expr,
        place: usize,
        sign: i64,
    ) -> Result<Option<usize>, SqlError> {
        let Value::Integer(distance) = self.at(distance, place)? else {
            return Ok(None);
        };
        Ok(place.checked_add_signed(distance.saturating_mul(sign) as isize))
    }

    fn neighbour<'c>(
        &self,
        [value, distance, default]: &'c [Expr; 3],
        place: usize,
        sign: i64,
    ) -> Result<Outcome<'c>, SqlError> {
        Ok(match self.place_at(distance, place, sign)? {
            Some(other) if other < self.len() => Outcome::Argument(value, other),
            None if self.at(distance, place)?.is_null() => Outcome::Known(Value::Null),
            _ => Outcome::Argument(default, place),
        })
    }
}

fn positive(argument: &Value, function: &str, state: SqlState) -> Result<Option<usize>, SqlError> {
    match *argument {
        Value::Integer(number @ 1..) => Ok(Some(number as usize)),
        Value::Null => Ok(None),
        _ => {
            let message = format!("argument of {function} must be greater than zero");
            Err(SqlError::new(state, message))
        }
    }
}
