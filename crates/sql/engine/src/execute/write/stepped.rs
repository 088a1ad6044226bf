//! Runs a write in WITH a row at a time, as its rows are read, so that a routine sees no later ones.

use planner::{Given, Insert, Method, Rewrite, Write};

use super::Writer;
use super::moves::Moves;
use crate::execute::{Context, Parameters, Stream};
use crate::{Failure, RowSink};

/// What a [`Writer`] must remember between two rows. Its changes have been sent, but for those of a [shift](super::shift).
pub struct SteppedWrite {
    parameters: Parameters,
    /// Absent if its rows are listed.
    found: Option<Stream>,
    steps: usize,
    count: u64,
    moves: Option<Box<Moves>>,
}

impl SteppedWrite {
    pub fn new(write: &Write, parameters: Parameters) -> Self {
        let found = match &write.method {
            Method::Insert(Insert {
                given: Given::Found(rows),
                ..
            })
            | Method::Rewrite(Rewrite { rows, .. }) => Some(Stream::open(rows, &parameters)),
            _ => None,
        };
        Self {
            parameters,
            found,
            steps: 0,
            count: 0,
            moves: None,
        }
    }

    /// Sees to one more row. Returns false if the write has ended.
    pub async fn step(
        &mut self,
        cx: &Context<'_>,
        write: &Write,
        sink: &mut impl RowSink,
    ) -> Result<bool, Failure> {
        let runs_ahead = matches!(&write.method, Method::Rewrite(it) if it.shifts_at_once);
        loop {
            let has_row = self.write_row(cx, write, sink).await?;
            if !(has_row && runs_ahead && cx.is_shifting(&write.target.table)) {
                return Ok(has_row);
            }
        }
    }

    async fn write_row(
        &mut self,
        cx: &Context<'_>,
        write: &Write,
        sink: &mut impl RowSink,
    ) -> Result<bool, Failure> {
        let mut writer = Writer::new(cx, write, &self.parameters, sink);
        (writer.count, writer.moves) = (self.count, self.moves.take());
        if self.steps == 0 {
            writer.begin_events().await?;
        }
        let rows = match (&mut self.found, &write.method) {
            (Some(found), _) => found.take(cx, 1).await?,
            (
                None,
                Method::Insert(Insert {
                    given: Given::Listed(listed),
                    ..
                }),
            ) => match listed.get(self.steps) {
                Some(exprs) => Some(vec![writer.evaluate_listed(exprs).await?]),
                None => None,
            },
            _ => unreachable!("no other method is stepped"),
        };
        let has_row = rows.is_some();
        match (rows, &write.method) {
            (Some(rows), Method::Insert(insert)) => writer.insert_given(insert, rows).await?,
            (Some(rows), Method::Rewrite(rewrite)) => writer.rewrite_rows(rewrite, rows).await?,
            _ => writer.check_moves().await?,
        }
        if has_row {
            writer.flush().await?;
        } else {
            writer.send_all().await?;
            writer.end_events().await?;
            writer.note_if_bulk();
        }
        (self.steps, self.count, self.moves) = (self.steps + 1, writer.count, writer.moves);
        Ok(has_row)
    }
}
