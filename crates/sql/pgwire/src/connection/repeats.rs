//! Looks past an Execute for more of the same statement, as `executemany` and `executeBatch` send.
//!
//! The session can run those together. Their messages are still answered one by one, in the ordinary way.

use std::rc::Rc;
use std::sync::Arc;

use engine::{MAX_BATCH_BYTES, MAX_BATCH_RUNS};
use types::{SqlError, Value};

use super::Connection;
use super::decode::{BoundStatement, reading_bytes};
use super::statement::contained;
use crate::encoding::Conversion;
use crate::error::Error;
use crate::wire::{Batch, Request};

impl Connection<'_> {
    /// The fewest runs of `bound`'s statement that make a batch, if the next messages may be enough for one.
    pub(super) fn may_be_repeated(&self, bound: &BoundStatement) -> Option<usize> {
        let fewest = self
            .session
            .fewest_for_a_batch(bound.statement.prepared.as_ref()?)?;
        let runs = self
            .progress
            .batch
            .tags()
            .take_while(|it| b"BDE".contains(it));
        runs.filter(|it| *it == b'E')
            .nth(fewest - 2)
            .map(|_| fewest)
    }

    /// Shows the session the parameters of those runs.
    pub(super) async fn announce_repeats(
        &mut self,
        bound: &BoundStatement,
        fewest: usize,
    ) -> Result<(), Error> {
        let reading = async {
            let (mut rest, mut room) = (self.progress.batch.clone(), MAX_BATCH_BYTES);
            let repeats = std::iter::from_fn(|| self.next_repeat(bound, &mut rest, &mut room));
            Ok::<_, SqlError>(Vec::from_iter(repeats.take(MAX_BATCH_RUNS - 1)))
        };
        let repeats = contained(&self.service.host, reading).await?;
        if repeats.len() + 1 >= fewest {
            self.session.expect_repeats(repeats);
        }
        Ok(())
    }

    /// The parameters of the next run, if `rest` goes on with a sound Bind of the same statement, perhaps a
    /// Describe, and an Execute. They must fit in `room`, from which they are taken.
    fn next_repeat(
        &self,
        first: &BoundStatement,
        rest: &mut Batch,
        room: &mut usize,
    ) -> Option<Arc<[Value]>> {
        let conversion = Conversion::From(self.output.replies.encoding);
        let frame = rest.next().filter(|it| !it.is_dropped)?;
        let converted = conversion.is_needed().then(|| conversion.frame(&frame));
        let converted = converted.transpose().ok()?;
        let Request::Bind(bind) = Request::decode(converted.as_ref().unwrap_or(&frame)).ok()?
        else {
            return None;
        };
        let statement = self.session.statement(bind.statement).ok();
        let statement = statement.filter(|it| Rc::ptr_eq(it, &first.statement))?;
        let execute = rest.find(|it| it.tag != b'D').filter(|it| !it.is_dropped)?;
        let is_its_own = matches!(Request::decode(&execute), Ok(Request::Execute { portal, .. }) if portal == bind.portal);
        let bytes = reading_bytes(&bind, &statement.description.parameters);
        *room = room.checked_sub(bytes).filter(|_| is_its_own)?;
        let (columns, style) = (
            self.progress.portals.columns_of(statement),
            self.session.input_style(),
        );
        let bound = BoundStatement::decode(&bind, statement, columns, &style, conversion);
        Some(bound.ok()?.parameters)
    }
}
