//! Portals that are read a few rows at a time: by Execute with a row limit, or as SQL cursors.
//!
//! As in PostgreSQL, a cursor is a portal, and either can be read in either way.

use std::rc::Rc;

use engine::ast::{CursorStatement, Motion, Statement};
use engine::{Block, CommandTag, Cursor};
use types::{SqlError, SqlState};

use super::Connection;
use super::answer::{Answer, Rows};
use super::decode::Call;
use super::portal::{Portal, Stage};
use super::statement::{interruptible, interruptible_past, interruption};
use crate::error::Error;
use crate::wire::{Bare, Formats, NextAction};

/// How many later batches a Bind looks through for its Execute.
const MAX_FLUSHES_BEFORE_EXECUTE: usize = 4;

impl Connection<'_> {
    pub(super) async fn declare(
        &mut self,
        name: &str,
        call: Call<'_>,
    ) -> Result<CommandTag, Error> {
        let portal = Portal {
            formats: Formats::default(),
            stage: Stage::Open(self.open(call).await?),
            opened_after: self.session.last_savepoint(),
        };
        self.progress.portals.open(name, portal)?;
        Ok(CommandTag::Plain("DECLARE CURSOR"))
    }

    /// Makes a portal of the cursor that `statement` names, if that is one which a routine has opened.
    pub(super) fn adopt_cursor(&mut self, statement: &Statement) -> Result<(), SqlError> {
        use CursorStatement::{Close, Fetch, Move};
        match statement {
            Statement::Cursor(Fetch(name, _) | Move(name, _) | Close(name)) => self.adopt(name),
            _ => Ok(()),
        }
    }

    /// The same, for a message that names a portal.
    pub(super) fn adopt(&mut self, name: &str) -> Result<(), SqlError> {
        let Some((cursor, opened_after)) = self.session.adopt_cursor(name) else {
            return Ok(());
        };
        let portal = Portal {
            formats: Formats::default(),
            stage: Stage::Open(cursor),
            opened_after,
        };
        self.progress.portals.open(name, portal)
    }

    pub(super) async fn use_cursor(
        &mut self,
        statement: &CursorStatement,
        rows: &mut Rows<'_>,
    ) -> Result<CommandTag, Error> {
        Ok(match statement {
            CursorStatement::Fetch(name, motion) => {
                let cursor = self.cursor(name).await?;
                CommandTag::Fetch(self.fetch(&cursor, *motion, rows).await?)
            }
            CursorStatement::Move(name, motion) => {
                let cursor = self.cursor(name).await?;
                let timeout = self.time_left();
                let stop = interruption(&self.service.host, &self.seat, timeout);
                let work = self.session.skip(&cursor, *motion);
                CommandTag::Move(interruptible(&self.service.host, work, stop, self.input).await?)
            }
            CursorStatement::Close(name) => {
                self.progress.portals.cursor(name)?;
                self.progress.portals.close(name);
                CommandTag::Plain("CLOSE CURSOR")
            }
            CursorStatement::CloseAll => {
                self.progress.portals.close_all();
                self.session.close_cursors_of_routines();
                CommandTag::Plain("CLOSE CURSOR ALL")
            }
        })
    }

    /// Answers an Execute of a query's portal.
    pub(super) async fn execute_in_part(
        &mut self,
        name: &str,
        formats: &Formats,
        row_limit: usize,
    ) -> Result<(), Error> {
        let wanted = row_limit as u64;
        let mut rows = Rows::of_portal(
            formats,
            self.session.output_style(),
            row_limit,
            0,
            engine::Charge::default(),
        );
        self.session.refuse_if_failed()?;
        let stage = self.progress.portals.cursor(name)?.stage.clone();
        let count = match unstarted_query(&stage) {
            Some(call) => {
                self.session.note_begun(
                    call.prepared,
                    call.origin,
                    call.parameters,
                    call.has_secret_arguments,
                );
                let (cursor, count) = self.open_and_fetch(call, wanted, &mut rows).await?;
                (self.session).note_ended(call.prepared, CommandTag::Select(count));
                self.progress.portals.advance(name, Stage::Open(cursor));
                count
            }
            None => {
                let cursor = self.cursor(name).await?;
                (self.fetch(&cursor, Motion::Forward(wanted), &mut rows)).await?
            }
        };
        self.send_notices();
        match count {
            count if count == wanted => self.output.replies.bare(Bare::PortalSuspended),
            count => (self.output.replies).command_complete(CommandTag::Select(count)),
        }
        Ok(())
    }

    /// Whether the query that has just been bound as this portal must be opened now, so that it reads as
    /// of its Bind. The usual one need not be: its own Execute has arrived, and nothing runs before that.
    pub(super) fn must_open_at_bind(&mut self, name: &str) -> bool {
        let mut next = self.progress.batch.next_action(name);
        // Some drivers send a Flush after each message, and do not wait on it.
        for batches_ahead in 0..MAX_FLUSHES_BEFORE_EXECUTE {
            if next.is_none()
                && let Some(batch) = self.input.peek_batch(batches_ahead)
            {
                next = batch.next_action(name);
            } else {
                break;
            }
        }
        match next {
            Some(NextAction::OwnExecute) => false,
            // An implicit transaction ends there, and its portals with it.
            Some(NextAction::Sync) => self.session.block() == Block::Explicit,
            Some(NextAction::Other) | None => true,
        }
    }

    /// Makes a cursor of a query's portal, so that it shows no write that follows its Bind.
    pub(super) async fn open_at_bind(&mut self, name: &str) -> Result<(), Error> {
        let stage = self.progress.portals.get(name)?.stage.clone();
        let Some(call) = unstarted_query(&stage) else {
            return Ok(());
        };
        self.session.note_begun(
            call.prepared,
            call.origin,
            call.parameters,
            call.has_secret_arguments,
        );
        let cursor = self.open(call).await?;
        (self.session).note_ended(call.prepared, CommandTag::Select(0));
        self.progress.portals.advance(name, Stage::Open(cursor));
        Ok(())
    }

    /// The portal's query, which is started if it has not been.
    async fn cursor(&mut self, name: &str) -> Result<Rc<Cursor>, Error> {
        self.session.refuse_if_failed()?;
        let stage = self.progress.portals.cursor(name)?.stage.clone();
        if let Stage::Open(cursor) = stage {
            return Ok(cursor);
        }
        if let Some(call) = unstarted_query(&stage) {
            let cursor = self.open(call).await?;
            (self.progress.portals).advance(name, Stage::Open(cursor.clone()));
            return Ok(cursor);
        }
        let message = format!("portal \"{name}\" cannot be read as a cursor");
        Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Read it with Execute messages.")
            .into())
    }

    async fn open(&mut self, call: Call<'_>) -> Result<Rc<Cursor>, Error> {
        self.take_turn().await?;
        let timeout = self.time_left();
        let stop = interruption(&self.service.host, &self.seat, timeout);
        let work = (self.session).open(call.prepared, call.origin, call.parameters);
        interruptible(&self.service.host, work, stop, self.input).await
    }

    async fn open_and_fetch(
        &mut self,
        call: Call<'_>,
        wanted: u64,
        rows: &mut Rows<'_>,
    ) -> Result<(Rc<Cursor>, u64), Error> {
        self.take_turn().await?;
        let timeout = self.time_left();
        let stop = interruption(&self.service.host, &self.seat, timeout);
        let severity = self.session.least_severity();
        let mut answer = Answer::new(self.service, self.output, severity, rows);
        let (query, shield) = ((call.prepared, call.origin), self.session.shield());
        let work = (self.session).open_and_fetch(query, call.parameters, wanted, &mut answer);
        interruptible_past(&shield, &self.service.host, work, stop, self.input).await
    }

    async fn fetch(
        &mut self,
        cursor: &Cursor,
        motion: Motion,
        rows: &mut Rows<'_>,
    ) -> Result<u64, Error> {
        let timeout = self.time_left();
        let stop = interruption(&self.service.host, &self.seat, timeout);
        let mut answer = Answer::new(
            self.service,
            self.output,
            self.session.least_severity(),
            rows,
        );
        let work = self.session.fetch(cursor, motion, &mut answer);
        interruptible(&self.service.host, work, stop, self.input).await
    }
}

fn unstarted_query(stage: &Stage) -> Option<Call<'_>> {
    let Stage::Ready(bound) = stage else {
        return None;
    };
    bound
        .call()
        .filter(|it| matches!(it.prepared.statement(), Statement::Select(_)))
}
