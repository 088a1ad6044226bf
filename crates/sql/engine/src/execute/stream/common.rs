//! The tables of WITH: those that several readers share, and those that read themselves.

use std::rc::Rc;

use async_trait::async_trait;
use base::HashMap;
use planner::{CommonBody, CommonRows, Picks, Recursive, WorkingRows};
use tokio::sync::Mutex;
use types::{Duplicates, SqlError, Value};

use super::sets::Seen;
use super::{Pulled, Source, Stream, pick};
use crate::execute::evaluate::with_slots;
use crate::execute::memory::MemoryReservation;
use crate::execute::write::{Field, LateRows, SteppedWrite, Superseded};
use crate::execute::{Context, Parameters, Row};
use crate::{Failure, ResultColumn, RowSink};

/// The rows of a common table, as far as its most eager reader has got.
#[derive(Default)]
pub struct Spool {
    has_started: bool,
    rest: Option<Stream>,
    rest_of_write: Option<Box<SteppedWrite>>,
    /// Stays set if a step of that fails or is abandoned.
    is_in_a_step: bool,
    rows: Vec<Row>,
    /// In a blind transaction, the rows that are yet to come. `rows` has nulls for what is not known.
    late: LateRows,
    /// Those of a write's rows that nothing has read yet.
    superseded: Superseded,
    reservation: MemoryReservation,
}

impl Spool {
    /// A write runs to its end at once, unless it is stepped.
    async fn start(
        &mut self,
        cx: &Context<'_>,
        index: usize,
        arguments: Row,
    ) -> Result<(), Failure> {
        if std::mem::replace(&mut self.has_started, true) {
            return Ok(());
        }
        let table = &cx.run.plan_context.common_tables[index];
        let parameters =
            cx.for_outer_row(&cx.run.parameters, table.slots.iter().copied(), arguments);
        match &table.body {
            CommonBody::Query(node) => self.rest = Some(Stream::open(node, &parameters)),
            CommonBody::Write(write) if write.is_stepped && !cx.run.is_speculative() => {
                self.rest_of_write = Some(SteppedWrite::new(write, parameters).into());
            }
            CommonBody::Write(write) => {
                (_, self.superseded) =
                    Box::pin(cx.write(write, &parameters, &mut Filling(self, cx))).await?;
                self.superseded.withhold(cx);
            }
        }
        Ok(())
    }

    /// Goes on with a stepped write until it has given `count` rows, or has ended.
    async fn write_until(
        &mut self,
        cx: &Context<'_>,
        index: usize,
        count: usize,
    ) -> Result<(), Failure> {
        if std::mem::replace(&mut self.is_in_a_step, true) {
            return Err(SqlError::internal("a write in WITH was left half done").into());
        }
        while self.rows.len() < count
            && let CommonBody::Write(write) = &cx.run.plan_context.common_tables[index].body
            && let Some(mut rest) = self.rest_of_write.take()
            && Box::pin(rest.step(cx, write, &mut Filling(self, cx))).await?
        {
            self.rest_of_write = Some(rest);
        }
        self.is_in_a_step = false;
        Ok(())
    }

    fn add(&mut self, cx: &Context<'_>, rows: Vec<Row>) -> Result<(), SqlError> {
        self.reservation.keep(cx, &rows)?;
        self.rows.extend(rows);
        Ok(())
    }
}

struct Filling<'a, 'c>(&'a mut Spool, &'a Context<'c>);

impl RowSink for Filling<'_, '_> {
    fn columns(&mut self, _: &[ResultColumn]) {}

    async fn rows(&mut self, rows: Vec<Row>) -> Result<(), SqlError> {
        self.0.add(self.1, rows)
    }

    fn rows_later(&mut self, rows: LateRows) -> Result<(), SqlError> {
        let stand_in = |field: &Field| field.known().cloned().unwrap_or(Value::Null);
        let stand_ins = rows.0.iter().map(|row| row.iter().map(stand_in).collect());
        self.0.add(self.1, stand_ins.collect())?;
        self.0.late.0.extend(rows.0);
        Ok(())
    }

    fn notice(&mut self, message: String) {
        self.1.run.notices.borrow_mut().push(message);
    }
}

impl Context<'_> {
    /// In a blind transaction, runs the writes whose rows a query only shows, and gives its one row.
    pub(in crate::execute) async fn pick(&self, picks: &Picks) -> Result<LateRows, Failure> {
        let mut rows = HashMap::default();
        for &index in &picks.tables {
            let spool = self.run.kept.spool(index, &[]);
            let spool = &mut *spool.lock().await;
            spool.start(self, index, Row::new()).await?;
            let row = match (&spool.late.0[..], &spool.rows[..]) {
                ([late], [_]) => late.clone(),
                ([], [row]) => row.iter().cloned().map(Field::Known).collect(),
                _ => return Err(Failure::needs_snapshot()),
            };
            rows.insert(index, row);
        }
        let field = |(index, column): &(usize, usize)| rows[index][*column].clone();
        Ok(LateRows([picks.outputs.iter().map(field).collect()].into()))
    }

    /// Runs what nothing has read of the writes of WITH, the last first, as PostgreSQL does.
    pub(in crate::execute) async fn finish_common_writes(&self) -> Result<(), Failure> {
        for (index, table) in self.run.plan_context.common_tables.iter().enumerate().rev() {
            if let CommonBody::Write(_) = table.body {
                let spool = self.run.kept.spool(index, &[]);
                let spool = &mut *spool.lock().await;
                spool.start(self, index, Row::new()).await?;
                spool.write_until(self, index, usize::MAX).await?;
                spool.superseded.reveal(self, usize::MAX);
            }
        }
        Ok(())
    }
}

pub struct Sharing {
    common: Rc<CommonRows>,
    parameters: Parameters,
    spool: Option<Rc<Mutex<Spool>>>,
    given: usize,
}

impl Sharing {
    pub fn new(common: &Rc<CommonRows>, parameters: &Parameters) -> Self {
        Self {
            common: common.clone(),
            parameters: parameters.clone(),
            spool: None,
            given: 0,
        }
    }
}

#[async_trait(?Send)]
impl Source for Sharing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let common = &self.common;
        let spool = match &self.spool {
            Some(spool) => spool,
            None => {
                let arguments = (cx.evaluate_alone(&common.arguments, &self.parameters)).await?;
                let body = &cx.run.plan_context.common_tables[common.index].body;
                if matches!(body, CommonBody::Query(node) if !node.has_effects) {
                    cx.run.kept.forget_old_spools(common.index);
                }
                let spool = cx.run.kept.spool(common.index, &arguments);
                (spool.lock().await.start(cx, common.index, arguments)).await?;
                self.spool.insert(spool)
            }
        };
        let spool = &mut *spool.lock().await;
        let is_known =
            |row: &Vec<Field>| common.columns.iter().all(|&it| row[it].known().is_some());
        if !spool.late.0.iter().all(is_known) {
            return Err(Failure::needs_snapshot());
        }
        spool.write_until(cx, common.index, self.given + 1).await?;
        if self.given == spool.rows.len() {
            let Some(rest) = &mut spool.rest else {
                spool.superseded.reveal(cx, usize::MAX);
                return Ok(None);
            };
            match rest.take(cx, wanted).await? {
                Some(rows) => spool.add(cx, rows)?,
                None => spool.rest = None,
            }
        }
        let rows = spool.rows[self.given..]
            .iter()
            .take(wanted.min(cx.step_rows()));
        let rows: Vec<_> = rows.map(|row| pick(row, &common.columns)).collect();
        self.given += rows.len();
        spool.superseded.reveal(cx, self.given);
        Ok(Some(rows))
    }
}

pub struct Recursing {
    recursive: Rc<Recursive>,
    parameters: Parameters,
    round: Stream,
    /// What this round reads.
    last: (Rc<Vec<Row>>, MemoryReservation),
    /// What it has given so far.
    latest: (Vec<Row>, MemoryReservation),
    seen: Seen,
}

impl Recursing {
    pub fn new(recursive: &Rc<Recursive>, parameters: &Parameters) -> Self {
        Self {
            recursive: recursive.clone(),
            parameters: parameters.clone(),
            round: Stream::open(&recursive.seed, parameters),
            last: Default::default(),
            latest: Default::default(),
            seen: Seen::default(),
        }
    }
}

#[async_trait(?Send)]
impl Source for Recursing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if let Some(mut rows) = self.round.take(cx, wanted).await? {
            if self.recursive.duplicates == Duplicates::Drop {
                self.seen.keep_new(cx, &mut rows)?;
            }
            self.latest.1.keep(cx, &rows)?;
            self.latest.0.extend_from_slice(&rows);
            return Ok(Some(rows));
        }
        let (rows, reservation) = std::mem::take(&mut self.latest);
        if rows.is_empty() {
            return Ok(None);
        }
        self.last = (Rc::new(rows), reservation);
        let name = cx.run.kept.name_round(&self.last.0);
        let slot = std::iter::once(self.recursive.slot);
        let parameters = with_slots(&self.parameters, slot, vec![name]);
        self.round = Stream::open(&self.recursive.step, &parameters);
        Ok(Some(Vec::new()))
    }
}

pub struct Recalling {
    name: Value,
    given: usize,
}

impl Recalling {
    pub fn new(working: &WorkingRows, parameters: &Parameters) -> Self {
        Self {
            name: parameters.get(working.slot).cloned().into(),
            given: 0,
        }
    }
}

#[async_trait(?Send)]
impl Source for Recalling {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let outside = || SqlError::internal("a working table is read outside its query");
        let round = cx.run.kept.round(&self.name).ok_or_else(outside)?;
        let rows: Vec<_> = round[self.given..].iter().take(wanted).cloned().collect();
        self.given += rows.len();
        Ok((!rows.is_empty()).then_some(rows))
    }
}
