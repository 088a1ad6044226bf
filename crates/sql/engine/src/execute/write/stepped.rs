//! Runs a write in WITH a row at a time, as its rows are read, so that a routine sees no later ones.

use planner::Write;

use super::Writer;
use super::moves::Moves;
use super::row_order::RowOrder;
use crate::execute::{Context, Parameters};
use crate::{Failure, RowSink};

/// What a [`Writer`] must remember between two rows. All of its changes have been sent.
pub struct SteppedWrite {
    parameters: Parameters,
    order: RowOrder,
    has_begun: bool,
    count: u64,
    moves: Option<Box<Moves>>,
}

impl SteppedWrite {
    pub fn new(write: &Write, parameters: Parameters) -> Self {
        Self {
            order: RowOrder::new(write, &parameters),
            parameters,
            has_begun: false,
            count: 0,
            moves: None,
        }
    }

    /// Sees to one more row. Returns false if none was left, and the write has ended.
    pub async fn step(
        &mut self,
        cx: &Context<'_>,
        write: &Write,
        sink: &mut impl RowSink,
    ) -> Result<bool, Failure> {
        let mut writer = Writer::new(cx, write, &self.parameters, sink);
        (writer.count, writer.moves) = (self.count, self.moves.take());
        if !std::mem::replace(&mut self.has_begun, true) {
            writer.begin_events().await?;
        }
        let has_row = writer.write_next(&mut self.order).await?;
        if !has_row {
            writer.check_moves()?;
        }
        writer.send_all().await?;
        if !has_row {
            writer.end_events().await?;
            writer.note_if_bulk();
        }
        (self.count, self.moves) = (writer.count, writer.moves);
        Ok(has_row)
    }
}
