//! OPEN, FETCH, MOVE and CLOSE. A cursor's variable holds its name.

use std::rc::Rc;

use parser::ast::plpgsql::{Command, Direction, Opening, Slot, Sql, Target};
use parser::ast::{Motion, Statement};
use types::{SqlError, SqlState, Type};

use super::queries::Query;
use super::{Interpreter, null_not_allowed};
use crate::effects::Effect;
use crate::execute::Unfetched;
use crate::execute::routine::Unstarted;
use crate::execute::routine::client_cursors::{ClientCursor, Reversal};
use crate::execute::routine::open_cursor::Cursor;
use crate::execute::routine::outcome::Outcome;
use crate::execute::routine::source::Needed;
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
    pub(super) async fn give_arguments(
        &mut self,
        cursor: Slot,
        arguments: &[Sql],
    ) -> Result<(), Failure> {
        let (parameters, _) = self.program.variables[cursor]
            .cursor
            .as_ref()
            .expect("it is bound");
        for (slot, argument) in parameters.iter().zip(arguments) {
            let value = self.evaluate(argument).await?;
            self.declare(*slot).await?;
            self.store(*slot, value).await?;
        }
        Ok(())
    }

    /// A confined routine is refused such a statement at once.
    fn starts_at_fetch(&self, statement: &Statement) -> bool {
        Unstarted::suits(statement) && !self.nest.session_state.calls.are_confined()
    }

    async fn open_cursor_for(&mut self, query: Query<'_>) -> Result<Cursor, Failure> {
        let opening = self.open_query(query, Needed::AtFetch, false);
        Box::pin(opening).await.map(Cursor::new)
    }

    async fn open_static(&mut self, sql: &Sql) -> Result<Cursor, Failure> {
        if let Some(query) = Query::of_sql(sql) {
            return self.open_cursor_for(query).await;
        }
        if !self.starts_at_fetch(&sql.statement) {
            return (self.run_sql_for(sql, usize::MAX, Needed::AtFetch).await).map(Cursor::new);
        }
        let (compiled, environment) = (self.compile(&sql.text)?, self.environment_of(sql));
        let leaving = (self.nest).leave_unstarted(compiled, environment, self.variables.clone());
        Box::pin(leaving).await.map(Cursor::unstarted)
    }

    async fn open_dynamic(&mut self, text: &Sql, arguments: &[Sql]) -> Result<Cursor, Failure> {
        let dynamic = self.prepare_dynamic(text, arguments).await?;
        if let Some(query) = Query::of_dynamic(&dynamic) {
            return self.open_cursor_for(query).await;
        }
        match dynamic.statements() {
            [only] if self.starts_at_fetch(only) => {
                let environment = dynamic.environment(self.nest.firing);
                let (compiled, variables) = (dynamic.compiled, dynamic.variables);
                let leaving = self.nest.leave_unstarted(compiled, environment, variables);
                leaving.await.map(Cursor::unstarted)
            }
            [_, _, ..] if !self.nest.session_state.calls.are_confined() => {
                let message = "cannot open multi-query plan as cursor";
                Err(SqlError::new(SqlState::INVALID_CURSOR_DEFINITION, message).into())
            }
            _ => (self.run_dynamic(&dynamic, Needed::AtFetch).await).map(Cursor::new),
        }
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
        let mut opened = match opening {
            Opening::Bound(arguments) => {
                self.give_arguments(cursor, arguments).await?;
                let bound = self.program.variables[cursor].cursor.as_ref();
                self.open_static(&bound.expect("it is bound").1).await?
            }
            Opening::For(Command::Static(query)) => self.open_static(query).await?,
            Opening::For(Command::Dynamic(text, arguments)) => {
                Box::pin(self.open_dynamic(text, arguments)).await?
            }
        };
        columns_of(&opened.outcome)?;
        if self.variables[cursor].value.is_null() {
            self.store(
                cursor,
                (session_state.calls.name_a_cursor().into(), Type::Text),
            )
            .await?;
        }
        opened.opened_after = session_state.watches.borrow().last_savepoint;
        let name = self.cursor_name(cursor)?.to_owned();
        session_state.calls.open_cursor(&name, opened)?;
        self.nest.just_opened = Some(name);
        Ok(())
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
            self.nest.just_opened = None;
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
            // A speculation may be run again, and the cursor could not be moved back.
            self.nest.txn.live()?;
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
        let starts = matches!(loan.rows, Unfetched::Unstarted(_));
        let within = (session_state, Some(&mut *self.nest.txn));
        let fetched = (loan
            .rows
            .fetch(self.nest.executor, wanted, within, &mut sink))
        .await;
        let is_lasting = starts
            || matches!(&loan.rows, Unfetched::Streaming(it) if it.has_made_a_lasting_read());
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
