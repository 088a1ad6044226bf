//! Keeps a statement's rows until it ends, so that they are shown by the settings that it leaves.
//!
//! PostgreSQL streams only a plain query and a COPY. The rows of a write, a FETCH or an EXECUTE go
//! through a tuplestore first. Here they do only if a client could tell.

use resources::Share;
use types::{SqlError, row};

use super::{Context, Row};
use crate::{Audience, RowSink};

#[derive(Default)]
pub(super) struct Tuplestore {
    batches: Vec<Vec<Row>>,
    bytes: usize,
    share: Share,
}

impl Context<'_> {
    /// From now on [`give`](Self::give) keeps its rows, if the statement may change how they are shown.
    pub(super) fn start_storing(&self) {
        if self.run.plan_context.may_restyle {
            self.run.tuplestore.replace(Some(Box::default()));
        }
    }

    /// Sends results, to be shown by the settings as they now stand, unless they are being stored.
    pub async fn give(&self, sink: &mut impl RowSink, rows: Vec<Row>) -> Result<(), SqlError> {
        if sink.audience() != Audience::Engine
            && let Some(store) = &mut *self.run.tuplestore.borrow_mut()
        {
            store.bytes += rows.iter().map(|it| row::held_bytes(it)).sum::<usize>();
            store.batches.push(rows);
            return self.hold(&mut store.share, store.bytes);
        }
        sink.restyle(self.session_state.variables.style());
        sink.define_by(&self.run.catalog);
        sink.rows(rows).await
    }

    pub(super) async fn give_stored(&self, sink: &mut impl RowSink) -> Result<(), SqlError> {
        if let Some(store) = self.run.tuplestore.take() {
            for rows in store.batches {
                Box::pin(self.give(sink, rows)).await?;
            }
        }
        Ok(())
    }
}
