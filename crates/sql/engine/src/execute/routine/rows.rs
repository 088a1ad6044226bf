//! The rows that a routine holds: those of its queries, and those that it is going to return.

use resources::Share;
use types::{SqlError, SqlState, Value, row};

use crate::execute::{Executor, Row};
use crate::{ResultColumn, RowSink, SessionState, Severity};

#[derive(Default)]
pub struct Rows {
    all: Vec<Row>,
    /// In place of those, rows that a blind commit will bring.
    pub(super) late: Option<crate::LateRows>,
    pub(super) rest: Option<Box<super::Paused>>,
    bytes: usize,
    share: Share,
}

impl Rows {
    /// The call that gave them, if it may have more.
    pub fn take_rest(&mut self) -> Option<Box<super::Paused>> {
        self.rest.take()
    }

    pub(super) fn push(
        &mut self,
        row: Row,
        executor: &Executor,
        session_state: &SessionState,
    ) -> Result<(), SqlError> {
        self.bytes += row::held_bytes(&row);
        self.all.push(row);
        session_state
            .calls
            .hold(&mut self.share, self.bytes, executor)
    }

    /// One row is bounded by the limits on a value.
    pub(super) fn just(row: Row) -> Self {
        Self {
            all: vec![row],
            ..Self::default()
        }
    }

    /// Gives each label among results of type `ty` the name that it has in `catalog`.
    pub(super) fn relabel(&mut self, ty: types::Type, catalog: &catalog::Catalog) {
        for value in self.all.iter_mut().flatten() {
            base::effort::progress(value.size_bytes());
            if let Some(renamed) = catalog.relabel(value, ty) {
                *value = renamed;
            }
        }
    }

    pub(super) fn as_slice(&self) -> &[Row] {
        &self.all
    }

    pub(super) fn truncate(&mut self, count: usize) {
        self.bytes -= (self.all.drain(count..).map(|it| row::held_bytes(&it))).sum::<usize>();
    }

    pub(super) fn after(self, count: usize) -> (Vec<Row>, Share) {
        (self.all.into_iter().skip(count).collect(), self.share)
    }

    /// The first value of the first row, or else null.
    pub(super) fn into_value(self) -> Value {
        self.into_iter().flatten().next().into()
    }
}

pub struct IntoRows {
    rest: std::vec::IntoIter<Row>,
    _share: Share,
}

impl IntoIterator for Rows {
    type Item = Row;
    type IntoIter = IntoRows;

    fn into_iter(self) -> IntoRows {
        IntoRows {
            rest: self.all.into_iter(),
            _share: self.share,
        }
    }
}

impl Iterator for IntoRows {
    type Item = Row;

    fn next(&mut self) -> Option<Row> {
        self.rest.next()
    }
}

/// Takes the results of a statement in a routine.
pub struct Collector<'a> {
    pub executor: &'a Executor,
    pub session_state: &'a SessionState,
    pub rows: Rows,
}

impl<'a> Collector<'a> {
    pub fn new(executor: &'a Executor, session_state: &'a SessionState) -> Self {
        Self {
            executor,
            session_state,
            rows: Rows::default(),
        }
    }
}

impl RowSink for Collector<'_> {
    fn columns(&mut self, _: &[ResultColumn]) {}

    async fn rows(&mut self, rows: Vec<Row>) -> Result<(), SqlError> {
        (rows.into_iter())
            .try_for_each(|row| self.rows.push(row, self.executor, self.session_state))
    }

    fn rows_later(&mut self, rows: crate::LateRows) -> Result<(), SqlError> {
        self.rows.late.get_or_insert_default().0.extend(rows.0);
        Ok(())
    }

    fn notice(&mut self, message: String) {
        self.executor.tell(
            Severity::Notice,
            SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message),
            self.session_state,
        );
    }

    fn warning(&mut self, warning: &SqlError) {
        self.executor
            .tell(Severity::Warning, warning.clone(), self.session_state);
    }
}

impl Executor {
    pub(in crate::execute) fn tell(
        &self,
        severity: Severity,
        notice: SqlError,
        session_state: &SessionState,
    ) {
        if severity >= session_state.variables.least_severity() {
            session_state.notices.push(severity, notice, &self.memory);
        }
    }
}
