//! The extended protocol: Parse, Bind, Describe, Execute and Close.

use std::pin::pin;

use bytes::Bytes;
use engine::ast::Statement;
use engine::{Charge, CommandTag, Described, Prepared};
use types::{SqlError, SqlState};

use super::Connection;
use super::answer::Rows;
use super::decode::{BoundStatement, declared_types, describe_rows, reading_bytes};
use super::portal::{Portal, Stage};
use super::statement::{contained, interruptible, interruption};
use crate::encoding::Conversion;
use crate::error::Error;
use crate::socket::chargeable;
use crate::wire::{Bare, Bind, Formats, Parse, Target, split_messages};

impl Connection<'_> {
    pub(super) async fn parse(&mut self, parse: &Parse<'_>) -> Result<(), Error> {
        let declared = declared_types(parse)?;
        let timeout = self.time_left();
        let stop = interruption(&self.service.host, &self.seat, timeout);
        {
            let work = pin!(self.session.prepare(parse.statement, parse.text, &declared));
            interruptible(&self.service.host, work, stop, self.input).await?;
        }
        if let Some(prepared) = self.session.statement(parse.statement)?.prepared.clone() {
            self.adopt_cursor(prepared.statement())?;
        }
        self.output.replies.bare(Bare::ParseComplete);
        Ok(())
    }

    pub(super) async fn bind(&mut self, bind: Bind<'_>) -> Result<(), Error> {
        let statement = self.session.statement_to_bind(bind.statement)?;
        if let Some(prepared) = &statement.prepared {
            self.session.admit(prepared)?;
        }
        let (types, style) = (
            &statement.description.parameters,
            self.session.input_style(),
        );
        let mut room = Charge::default();
        if let bytes @ 1.. = chargeable(reading_bytes(&bind, types)) {
            room = self.service.engine.memory().charge();
            Box::pin(room.await_room(&self.service.host, bytes)).await?;
        }
        let conversion = Conversion::From(self.output.replies.encoding);
        let columns = self.progress.portals.columns_of(&statement);
        let decoding =
            async { BoundStatement::decode(&bind, &statement, columns, &style, conversion) };
        let bound = contained(&self.service.host, decoding).await?;
        let portal = Portal {
            formats: bind.result_formats,
            stage: Stage::Ready(bound),
            opened_after: self.session.last_savepoint(),
        };
        (self.progress.portals.open(bind.portal, portal))
            .map_err(|error| self.session.note_refusal(&statement, error))?;
        drop(room);
        if let Err(error) = self.charge.try_set(self.held_bytes()) {
            self.progress.portals.close(bind.portal);
            return Err(self.session.note_refusal(&statement, error).into());
        }
        if is_query_without_writes(&statement) && self.must_open_at_bind(bind.portal) {
            Box::pin(self.open_at_bind(bind.portal)).await?;
        }
        self.output.replies.bare(Bare::BindComplete);
        Ok(())
    }

    pub(super) fn describe(&mut self, target: &Target<'_>) -> Result<(), SqlError> {
        if let Target::Portal(name) = target {
            self.adopt(name)?;
        }
        let (replies, portals) = (&mut self.output.replies, &self.progress.portals);
        match target {
            Target::Statement(name) => {
                let statement = self.session.statement(name)?;
                replies.parameter_description(&statement.description.parameters);
                describe_rows(portals.columns_of(statement), &Formats::default(), replies);
            }
            Target::Portal(name) => {
                let portal = portals.get(name)?;
                describe_rows(portals.columns_in(portal), &portal.formats, replies);
            }
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, name: &str, row_limit: usize) -> Result<(), Error> {
        self.adopt(name)?;
        let Portal { formats, stage, .. } = self.progress.portals.get(name)?.clone();
        let (statement, rows, tag, is_suspended) = match stage {
            Stage::Ready(bound) if !is_read_in_part(&bound.statement, row_limit) => {
                let Some(call) = bound.call() else {
                    self.output.replies.bare(Bare::EmptyQuery);
                    return Ok(());
                };
                if let Some(fewest) = self.may_be_repeated(&bound) {
                    Box::pin(self.announce_repeats(&bound, fewest)).await?;
                }
                let mut rows = self.rows_of_portal(&formats, row_limit);
                let tag = self.run(call, &mut rows).await?;
                match rows.into_held() {
                    Some(held) => (bound.statement, Bytes::from(held.bytes), tag, true),
                    None => (bound.statement, Bytes::new(), tag, false),
                }
            }
            Stage::Ready(..) | Stage::Open(_) => {
                let outcome = Box::pin(self.execute_in_part(name, &formats, row_limit)).await;
                return outcome.inspect_err(|_| self.send_notices());
            }
            Stage::Ran {
                statement,
                mut rows,
                tag,
            } => {
                self.session.refuse_if_failed()?;
                if self.progress.portals.columns_of(&statement).is_none() {
                    let message = format!("portal \"{name}\" cannot be run");
                    let state = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
                    return Err(SqlError::new(state, message).into());
                }
                let (fetched, count) = split_messages(&mut rows, row_limit);
                self.output.replies.bytes.extend_from_slice(&fetched);
                (
                    statement,
                    rows,
                    recount(tag, count as u64),
                    count == row_limit,
                )
            }
        };
        match is_suspended {
            true => self.output.replies.bare(Bare::PortalSuspended),
            false => self.complete(&statement, tag),
        }
        let ran = Stage::Ran {
            statement,
            rows,
            tag,
        };
        self.progress.portals.advance(name, ran);
        Ok(())
    }

    fn complete(&mut self, statement: &Described, tag: CommandTag) {
        let start = self.output.mark();
        self.output.replies.command_complete(tag);
        let writes = |prepared: &Prepared| match prepared.statement() {
            // What it names may be a write, even if its tag is that of a query.
            Statement::Execute(_) => true,
            statement => statement.writes().is_some(),
        };
        if statement.description.columns.is_some()
            && statement.prepared.as_deref().is_some_and(writes)
        {
            self.output.make_tentative(start);
        }
    }

    pub(super) fn rows_of_portal<'f>(&self, formats: &'f Formats, row_limit: usize) -> Rows<'f> {
        // Without a limit no row is held back.
        let charge = match row_limit {
            usize::MAX => Charge::default(),
            _ => self.service.engine.memory().charge(),
        };
        let (style, room_bytes) = (
            self.session.output_style(),
            self.progress.portals.room_bytes(),
        );
        Rows::of_portal(formats, style, row_limit, room_bytes, charge)
    }

    pub(super) fn close(&mut self, target: &Target<'_>) {
        match target {
            Target::Statement(name) => self.session.close_statement(name),
            Target::Portal(name) => {
                drop(self.session.adopt_cursor(name));
                self.progress.portals.close(name);
            }
        }
        self.output.replies.bare(Bare::CloseComplete);
    }
}

/// A query that writes in `WITH` runs at its Execute, like any other write.
fn is_query_without_writes(statement: &Described) -> bool {
    let statement = statement.prepared.as_deref().map(Prepared::statement);
    statement.is_some_and(|it| matches!(it, Statement::Select(_)) && it.writes().is_none())
}

/// A write runs to its end however few of its rows are wanted, but a query need not.
fn is_read_in_part(statement: &Described, row_limit: usize) -> bool {
    let is_query = |prepared: &Prepared| matches!(prepared.statement(), Statement::Select(_));
    row_limit < usize::MAX && statement.prepared.as_deref().is_some_and(is_query)
}

/// As in PostgreSQL, a portal's tag counts only the rows of its last fetch.
fn recount(tag: CommandTag, rows: u64) -> CommandTag {
    match tag {
        CommandTag::Select(_) => CommandTag::Select(rows),
        CommandTag::Insert(_) => CommandTag::Insert(rows),
        CommandTag::Update(_) => CommandTag::Update(rows),
        CommandTag::Delete(_) => CommandTag::Delete(rows),
        CommandTag::Merge(_) => CommandTag::Merge(rows),
        CommandTag::Fetch(_) => CommandTag::Fetch(rows),
        CommandTag::Copy(_) | CommandTag::Move(_) | CommandTag::Plain(_) => tag,
    }
}
