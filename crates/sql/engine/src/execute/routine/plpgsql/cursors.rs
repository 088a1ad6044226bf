//! OPEN, FETCH, MOVE and CLOSE. A cursor's variable holds its name.

use std::rc::Rc;

use parser::ast::Motion;
use parser::ast::plpgsql::{Command, Direction, Opening, Slot, Sql, Target};
use types::{SqlError, SqlState, Type};

use super::{Interpreter, null_not_allowed};
use crate::effects::Effect;
use crate::execute::Unfetched;
use crate::execute::routine::blind::Needed;
use crate::execute::routine::client_cursors::{ClientCursor, Reversal};
use crate::execute::routine::nested::Outcome;
use crate::execute::routine::open_cursor::Cursor;
use crate::{Failure, ResultColumn};

pub(super) fn columns_of(outcome: &Outcome) -> Result<&[ResultColumn], SqlError> {
    outcome.columns().ok_or_else(|| {
        SqlError::new(
            SqlState::INVALID_CURSOR_DEFINITION,
            "cannot open a query that returns no rows as cursor",
        )
    })
}

impl Interpreter<'_, '_> {
    pub(super) async fn read_bound_cursor(
        &mut self,
        cursor: Slot,
        arguments: &[Sql],
        needed: Needed,
    ) -> Result<Outcome, Failure> {
        let (parameters, query) = self.program.variables[cursor]
            .cursor
            .as_ref()
            .expect("it is bound");
        for (slot, argument) in parameters.iter().zip(arguments) {
            let value = self.evaluate(argument).await?;
            self.declare(*slot).await?;
            self.store(*slot, value).await?;
        }
        self.run_sql_for(query, usize::MAX, needed).await
    }

    fn cursor_name(&self, cursor: Slot) -> Result<&str, Failure> {
        let name = self.variables[cursor].value.as_text();
        name.ok_or_else(|| {
            null_not_allowed(format!(
                "cursor variable \"{}\" is null",
                self.program.variables[cursor].name
            ))
        })
    }

    pub(super) async fn open(&mut self, cursor: Slot, opening: &Opening) -> Result<(), Failure> {
        let session_state = self.nest.session_state;
        let outcome = match opening {
            Opening::Bound(arguments) => {
                self.read_bound_cursor(cursor, arguments, Needed::AtFetch)
                    .await?
            }
            Opening::For(Command::Static(query)) => {
                self.run_sql_for(query, usize::MAX, Needed::AtFetch).await?
            }
            Opening::For(Command::Dynamic(text, arguments)) => {
                Box::pin(self.execute(text, arguments, Needed::AtFetch)).await?
            }
        };
        columns_of(&outcome)?;
        if self.variables[cursor].value.is_null() {
            self.store(
                cursor,
                (session_state.calls.name_a_cursor().into(), Type::Text),
            )
            .await?;
        }
        let opened_after = session_state.watches.borrow().last_savepoint;
        Ok(session_state.calls.open_cursor(
            self.cursor_name(cursor)?,
            Cursor::new(outcome, opened_after),
        )?)
    }

    async fn distance(&mut self, count: Option<&Sql>) -> Result<i64, Failure> {
        let Some(count) = count else {
            return Ok(i64::MAX / 2);
        };
        let count = self.evaluate_as(count, Type::Integer).await?.as_integer();
        count.ok_or_else(|| null_not_allowed("relative or absolute cursor position is null"))
    }

    pub(super) async fn fetch(
        &mut self,
        cursor: Slot,
        direction: &Direction,
        targets: &[Target],
    ) -> Result<(), Failure> {
        let distance = match direction {
            Direction::Absolute(count) | Direction::Relative(count) => {
                self.distance(Some(count)).await?
            }
            Direction::Forward(count) => self.distance(count.as_ref()).await?,
            Direction::Backward(count) => -self.distance(count.as_ref()).await?,
        };
        let needed = |position| match direction {
            Direction::Absolute(_) if distance < 0 => i64::MAX,
            Direction::Absolute(_) => distance,
            _ => position + distance,
        };
        let name = self.cursor_name(cursor)?.to_owned();
        if let Some(cursor) = self.client_cursor(&name)? {
            return Box::pin(self.fetch_from_client(cursor, (direction, distance), targets)).await;
        }
        self.nest.read_cursor(&name, needed).await?;
        let (fields, row, count) = self.nest.session_state.calls.with_cursor(&name, |it| {
            let (rows, from) = (it.outcome.rows.as_slice(), it.position as i64);
            let end = rows.len() as i64 + 1;
            let origin = match direction {
                Direction::Absolute(_) if distance < 0 => end,
                Direction::Absolute(_) => 0,
                _ => from,
            };
            it.position = (origin + distance).clamp(0, end) as usize;
            let row = rows.get(it.position.wrapping_sub(1)).cloned();
            let count = match direction {
                Direction::Forward(_) | Direction::Backward(_) if distance != 0 => from
                    .abs_diff(it.position as i64)
                    .saturating_sub(row.is_none().into()),
                _ => row.is_some().into(),
            };
            (
                binder::ValueType::of_rows(it.outcome.columns().unwrap_or_default()),
                row,
                count,
            )
        })?;
        self.row_count = count;
        self.set_found(count > 0);
        self.assign_row(targets, &fields, row).await
    }

    /// The client's cursor of this name, which is about to be moved or closed.
    fn client_cursor(&self, name: &str) -> Result<Option<Rc<dyn ClientCursor>>, Failure> {
        let session_state = self.nest.session_state;
        let cursor = session_state.calls.client_cursor(name);
        if cursor
            .as_ref()
            .is_some_and(|it| it.has_outlasted_transaction())
        {
            if self.nest.txn.is_speculative() {
                return Err(Failure::needs_snapshot());
            }
            session_state.effects.note(Effect::MovedHeldCursor);
        }
        Ok(cursor)
    }

    async fn fetch_from_client(
        &mut self,
        cursor: Rc<dyn ClientCursor>,
        (direction, distance): (&Direction, i64),
        targets: &[Target],
    ) -> Result<(), Failure> {
        self.nest.catch_up().await?;
        let (session_state, mut loan) = (self.nest.session_state, cursor.lend()?);
        let wanted = match direction {
            Direction::Absolute(_) => distance.saturating_sub_unsigned(loan.position),
            _ => distance,
        };
        let Ok(wanted @ 1..) = u64::try_from(wanted) else {
            cursor.take_back(loan);
            return Err(Motion::refusal().into());
        };
        let (cursors, mut sink) = (&session_state.calls.client_cursors, self.nest.collector());
        let bookmark = cursors
            .needs_bookmark(&cursor)
            .then(|| loan.rows.bookmark())
            .flatten();
        let (fetched, is_lasting) = match &mut loan.rows {
            Unfetched::Held(held) | Unfetched::Lent(held) => {
                (held.fetch(wanted, &mut sink).await, false)
            }
            Unfetched::Streaming(reading) => {
                let within = (session_state, &mut *self.nest.txn);
                let fetched = self
                    .nest
                    .executor
                    .fetch(reading, wanted, within, &mut sink)
                    .await;
                (fetched, reading.has_made_a_lasting_read())
            }
        };
        if fetched.is_err() || is_lasting {
            cursors.note(cursor.clone(), Reversal::Impossible);
        }
        let (count, rows, was_on_a_row) = (fetched?, sink.rows, loan.is_on_a_row);
        (loan.position, loan.is_on_a_row) = (loan.position + count, count == wanted);
        let row = rows.as_slice().last().filter(|_| loan.is_on_a_row).cloned();
        cursor.take_back(loan);
        let fields = binder::ValueType::of_rows(cursor.columns());
        cursors.note(
            cursor,
            Reversal::Fetch {
                rows,
                bookmark,
                was_on_a_row,
            },
        );
        self.row_count = match direction {
            Direction::Forward(_) | Direction::Backward(_) => count,
            _ => row.is_some().into(),
        };
        self.set_found(self.row_count > 0);
        self.assign_row(targets, &fields, row).await
    }

    pub(super) fn close(&self, cursor: Slot) -> Result<(), Failure> {
        self.client_cursor(self.cursor_name(cursor)?)?;
        Ok(self
            .nest
            .session_state
            .calls
            .close_cursor(self.cursor_name(cursor)?)?)
    }
}
