//! Runs a plan's nodes, each as a stream of batches that pulls from those below it.
//!
//! Nothing is read before it is asked for, and a reader says how many rows it wants. A node with
//! effects makes no more than that, so a LIMIT above it locks no row too many. Any other is asked
//! for more each time, so a reader of one row at a time does not cost a round trip a row.

mod ahead;
mod band;
mod common;
mod fork;
mod frame;
mod gathered;
mod inverted;
mod join;
mod leap;
mod lock;
mod lookup;
mod matching;
mod parts;
mod passing;
mod probe;
mod read;
mod restarting;
mod runs;
mod sets;
mod shuffle;
mod sliding;
mod sorted_groups;
mod sources;
mod spilled_join;
mod ties;
mod window;

use std::collections::VecDeque;

use async_trait::async_trait;
use planner::{Node, Operator};
use resources::Gauge;
use types::{Selected, SqlError};

pub use ahead::{Ahead, Head};
pub use common::Spool;
pub use gathered::Finished;
pub use matching::Pair;
pub use probe::Probed;

use super::memory::MemoryReservation;
use super::{Context, Parameters, Row};
use crate::Failure;

/// How much more a node without effects is asked for than it was the time before.
const GROWTH: usize = 8;

/// Some rows, or `None` at the end.
pub type Pulled = Result<Option<Vec<Row>>, Failure>;

/// One operator at work.
#[async_trait(?Send)]
trait Source {
    /// It may give no rows, or more than are wanted. It is not called again once it has ended.
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled;

    /// Tells it, before its first pull, that no more than so many of its rows will be used.
    fn bound(&mut self, _rows: usize) {}

    /// As [`Stream::skip`].
    async fn skip(&mut self, _cx: &Context<'_>, _rows: usize) -> Result<usize, Failure> {
        Ok(0)
    }

    /// Whether it knows that it has no more, which saves asking it.
    fn has_ended(&self) -> bool {
        false
    }

    /// About how much it has read ahead from the shards.
    fn ahead_bytes(&self) -> usize {
        0
    }

    /// A copy of it over [forks](Stream::fork) of its inputs, if it keeps little enough to copy.
    fn fork(&mut self) -> Option<Box<dyn Source>> {
        None
    }

    fn is_tee(&self) -> bool {
        false
    }
}

/// The rows of one node. Dropping it stops the reading.
pub struct Stream {
    node: Node,
    state: State,
    /// Rows that have been made and not yet taken.
    surplus: VecDeque<Row>,
    last_asked: usize,
    /// The most rows that will ever be taken, if that is known.
    bound: Option<usize>,
    gauge: Gauge,
}

enum State {
    Unopened(Parameters),
    Running(Box<dyn Source>),
    Ended,
}

impl Stream {
    pub fn open(node: &Node, parameters: &Parameters) -> Self {
        Self {
            node: node.clone(),
            state: State::Unopened(parameters.clone()),
            surplus: VecDeque::new(),
            last_asked: 0,
            bound: None,
            gauge: Gauge::default(),
        }
    }

    /// One that gives `rows` in place of the node's own.
    fn of_rows(node: &Node, rows: VecDeque<Row>) -> Self {
        Self {
            state: State::Ended,
            surplus: rows,
            ..Self::open(node, &Parameters::default())
        }
    }

    /// For a reader that has yet to begin, and may not read to the end. It takes no more than `bound` rows.
    pub fn will_stop_early(&mut self, cx: &Context<'_>, bound: Option<usize>) {
        cx.run.kept.may_stop_early.set(true);
        self.bound = bound;
    }

    /// For a reader that has yet to begin. Passes over up to so many rows, as far as that is cheaper than
    /// making them, and returns how many.
    async fn skip(&mut self, cx: &Context<'_>, rows: usize) -> Result<usize, Failure> {
        let may_skip = rows > 0 && !self.node.has_effects;
        if may_skip
            && matches!(self.state, State::Unopened(_))
            && let Some(source) = self.running(cx)
        {
            return source.skip(cx, rows).await;
        }
        Ok(0)
    }

    /// At least one more row, for a reader that will take them all.
    pub async fn next(&mut self, cx: &Context<'_>) -> Pulled {
        self.take(cx, usize::MAX).await
    }

    /// At least one more row, and no more than are `wanted`.
    pub async fn take(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let wanted = wanted.clamp(1, cx.batch_rows());
        while self.surplus.is_empty() {
            let Some(rows) = self.pull(cx, wanted).await? else {
                if self.node.operator.locks() {
                    (cx.statement()).inspect(|statement| statement.note_out_of_rows());
                }
                self.state = State::Ended;
                self.gauge = Gauge::default();
                return Ok(None);
            };
            cx.breathe(rows.len().max(self.last_asked / 8).max(1));
            self.surplus = rows.into();
        }
        let rows: Vec<_> = match self.surplus.len() <= wanted {
            true => std::mem::take(&mut self.surplus).into(),
            false => self.surplus.drain(..wanted).collect(),
        };
        cx.note_activity(self.node.identity(), |activity| activity.rows += rows.len());
        if let (Some(total), State::Running(source)) = (&cx.run.kept.ahead_bytes, &self.state) {
            let row_bytes = self
                .surplus
                .front()
                .map_or(0, |it| types::row::held_bytes(it));
            self.gauge = Gauge::new(total, self.surplus.len() * row_bytes + source.ahead_bytes());
        }
        Ok(Some(rows))
    }

    /// Has it give these rows again, before any others.
    fn put_back(&mut self, cx: &Context<'_>, rows: Vec<Row>) {
        cx.note_activity(self.node.identity(), |activity| activity.rows -= rows.len());
        let later = std::mem::replace(&mut self.surplus, rows.into());
        self.surplus.extend(later);
    }

    /// All the rest of its rows, and their claim on memory.
    pub async fn collect(
        mut self,
        cx: &Context<'_>,
    ) -> Result<(Vec<Row>, MemoryReservation), Failure> {
        let (mut all, mut reservation) = (Vec::new(), MemoryReservation::default());
        while let Some(rows) = self.next(cx).await? {
            reservation.keep(cx, &rows)?;
            all.extend(rows);
        }
        Ok((all, reservation))
    }

    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        cx.breathe(1);
        let asked = match self.node.has_effects {
            true => wanted.min(cx.step_rows()),
            false => self
                .node
                .rows_to_try(wanted)
                .max(GROWTH * self.last_asked)
                .min(cx.batch_rows()),
        };
        self.last_asked = asked;
        match self.running(cx) {
            Some(source) => source.pull(cx, asked).await,
            None => Ok(None),
        }
    }

    /// Its source, which is opened if need be, unless that has ended.
    fn running(&mut self, cx: &Context<'_>) -> Option<&mut dyn Source> {
        if let State::Unopened(parameters) = &self.state {
            cx.note_activity(self.node.identity(), |activity| activity.loops += 1);
            let mut source = Ahead::source_for(&self.node, cx.run)
                .unwrap_or_else(|| source(&self.node, parameters));
            self.bound.inspect(|rows| source.bound(*rows));
            self.state = State::Running(source);
        }
        match &mut self.state {
            State::Running(source) if !source.has_ended() => Some(&mut **source),
            _ => None,
        }
    }
}

/// Whether nobody can tell if `outputs` are worked out for a row that is skipped. Others may fail for it.
fn are_plain(outputs: &[types::Expr]) -> bool {
    !(outputs.iter()).any(|it| matches!(it, types::Expr::Apply(..)))
}

fn gives_plain_columns(selection: &types::Selection) -> bool {
    matches!(&selection.output, types::Output::Rows { columns, .. } if are_plain(columns))
        && selection.joins.is_empty()
        && selection.packing.is_none()
}

/// Keeps to a few megabytes the batches of an operator whose rows may be far wider than its input's.
struct Pace(usize);

impl Pace {
    const FIRST_ROWS: usize = 256;
    const BYTES: usize = 4 << 20;

    fn new() -> Self {
        Self(Self::FIRST_ROWS)
    }

    fn limit(&self, wanted: usize) -> usize {
        wanted.min(self.0)
    }

    /// Notes that so many rows came to so many bytes.
    fn note(&mut self, rows: usize, bytes: usize) {
        let affordable = Self::BYTES / (bytes / rows).max(1);
        self.0 = affordable.clamp(1, self.0.saturating_mul(GROWTH));
    }
}

fn source(node: &Node, parameters: &Parameters) -> Box<dyn Source> {
    match &node.operator {
        Operator::Read(it) => Box::new(read::Reading::new(it, parameters)),
        Operator::Shuffle(it) => Box::new(shuffle::Shuffling::new(it, parameters)),
        Operator::Runs(it) => Box::new(runs::Stepping::new(it, parameters)),
        Operator::Fetch(it) => Box::new(read::Fetching::new(it, parameters)),
        Operator::Inverted(it) => Box::new(inverted::Searching::new(it, parameters)),
        Operator::Choice(it) => Box::new(passing::Choosing::new(it, parameters)),
        Operator::Probe(it) => Box::new(probe::Probing::new(it, parameters)),
        Operator::System(it) => Box::new(sources::Describing::new(it, parameters)),
        Operator::Values(it) => Box::new(sources::Listing::new(it, parameters)),
        Operator::ProjectSet(it) => Box::new(sources::Expanding::new(it, parameters)),
        Operator::CommonRows(it) => Box::new(common::Sharing::new(it, parameters)),
        Operator::WorkingRows(it) => Box::new(common::Recalling::new(it, parameters)),
        Operator::Recursive(it) => Box::new(common::Recursing::new(it, parameters)),
        Operator::Filter(it) => Box::new(passing::Filtering::new(it, parameters)),
        Operator::Project(it) => Box::new(passing::Projecting::new(it, parameters)),
        Operator::Limit(it) => Box::new(passing::Limiting::new(it, parameters)),
        Operator::HashJoin(it) => Box::new(join::Hashing::new(it, parameters)),
        Operator::LookupJoin(it) => Box::new(lookup::LookingUp::new(it, parameters)),
        Operator::Aggregate(it) if !it.sorted_by.is_empty() => {
            Box::new(sorted_groups::GroupingInOrder::new(it, parameters))
        }
        Operator::Aggregate(it) => Box::new(gathered::Grouping::new(it, parameters)),
        Operator::Sort(it) if it.presorted > 0 => Box::new(ties::Untying::new(it, parameters)),
        Operator::Sort(it) => Box::new(gathered::Sorting::new(it, parameters)),
        Operator::Window(it) => Box::new(window::Windowing::new(it, parameters)),
        Operator::Distinct(it) => Box::new(sets::Tallying::distinct(it, parameters)),
        Operator::Append(it) => Box::new(sets::Appending::new(it, parameters)),
        Operator::Tally(it) => Box::new(sets::Tallying::new(it, parameters)),
        Operator::Lock(it) => Box::new(lock::Locking::new(it, parameters)),
    }
}

/// These columns of a row.
fn pick(row: &[types::Value], columns: &[usize]) -> Row {
    columns.iter().map(|&column| row[column].clone()).collect()
}

fn rows_of(selected: Selected) -> Result<Vec<Row>, SqlError> {
    match selected {
        Selected::Rows(rows) => Ok(rows),
        Selected::Groups(_) => Err(SqlError::internal("a shard sent groups in place of rows")),
    }
}
