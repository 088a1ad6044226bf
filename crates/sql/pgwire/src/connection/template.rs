//! Reads ahead through a client's messages, and answers whole transactions by their templates.
//!
//! This changes nothing but the output, so at the first message that is [`Unexpected`] its answers
//! are taken back, and the transaction is left for the plain path.

use std::rc::Rc;

use base::effort::{self, Fault};
use engine::{
    Block, CommandTag, Described, Pipeline, Prepared, Templated, Unexpected, WantedNumbers,
};
use types::wire::Encoding;

use super::Connection;
use super::answer::{Rows, Shape};
use super::decode::{BoundStatement, Call, declared_types, describe_rows};
use super::simple::Query;
use crate::encoding::Conversion;
use crate::socket::Mark;
use crate::wire::{Bare, Batch, Bind, Formats, Frame, Parse, Request, Target};

/// A longer message is mostly data, whose memory the plain path counts.
const MAX_MESSAGE_BYTES: usize = 8 << 10;
const EFFORT_FOR_A_MESSAGE: usize = 256;

/// A place among the messages that have arrived.
#[derive(Clone)]
pub struct Position {
    /// How many batches after the running one it is in.
    pub batches_ahead: usize,
    pub batch: Batch,
    pub query: Option<Query>,
    pub owes_ready: bool,
    pub unnamed_statement: Option<Rc<Described>>,
    /// Where the answers end if the last transaction's commit fails.
    pub before_commit: Mark,
}

/// The unnamed portal, which is the only one that the template path uses.
struct UnnamedPortal {
    bound: BoundStatement,
    formats: Formats,
}

/// One transaction that is being read.
pub(super) struct Reading {
    at: Position,
    txn: Templated,
    portal: Option<UnnamedPortal>,
}

/// How far the first transaction has been read.
pub(super) enum First {
    /// To its end, which is here.
    Whole(Position),
    /// To just before the statement that is forecast to use the first of these numbers.
    Paused(Box<(Reading, WantedNumbers)>),
}

impl Reading {
    /// For one that has been read to its end, which is returned.
    fn add_to(self, pipeline: &mut Option<Box<Pipeline>>) -> Result<Position, Unexpected> {
        match pipeline {
            Some(pipeline) => pipeline.push(self.txn)?,
            None => *pipeline = Some(Box::new(Pipeline::new(self.txn)?)),
        }
        Ok(self.at)
    }

    /// The statement that its next step runs, if that runs any.
    fn next_statement(&self) -> Option<&Prepared> {
        match (&self.at.query, &self.portal) {
            (Some(query), _) => Some(&query.statements[query.next].prepared),
            (None, Some(portal)) if self.at.batch.tags().next() == Some(b'E') => {
                portal.bound.statement.prepared.as_deref()
            }
            _ => None,
        }
    }
}

#[derive(PartialEq, Eq)]
enum Step {
    GoesOn,
    Commits,
}

impl Connection<'_> {
    pub(super) fn position(&self) -> Position {
        Position {
            batches_ahead: 0,
            batch: self.progress.batch.clone(),
            query: self.progress.query.clone(),
            owes_ready: self.progress.owes_ready,
            unnamed_statement: self.session.unnamed_statement(),
            before_commit: self.output.mark(),
        }
    }

    /// Answers the transaction at `start`, adds it to `pipeline`, and returns where it ends.
    pub(super) fn gather(
        &mut self,
        start: Position,
        pipeline: &mut Option<Box<Pipeline>>,
    ) -> Option<Position> {
        self.attempt(self.output.mark(), |this| {
            let mut reading = this.begin_reading(start, pipeline.as_deref());
            this.read_transaction(&mut reading, pipeline.as_deref(), false)?;
            reading.add_to(pipeline)
        })
    }

    /// The same for the next transaction. If that is likely to come alone, this stops where its numbers can be drawn.
    pub(super) fn gather_first(&mut self, pipeline: &mut Option<Box<Pipeline>>) -> Option<First> {
        self.attempt(self.output.mark(), |this| {
            let mut reading = this.begin_reading(this.position(), None);
            Ok(
                match this.read_transaction(&mut reading, None, !this.is_pipelining)? {
                    Some(wanted) => First::Paused(Box::new((reading, wanted))),
                    None => First::Whole(reading.add_to(pipeline)?),
                },
            )
        })
    }

    /// Goes on with a [paused](First::Paused) transaction, whose answers begin at `mark`. Fails unless its numbers serve.
    pub(super) fn gather_rest(
        &mut self,
        mut reading: Reading,
        mark: Mark,
    ) -> Option<(Box<Pipeline>, Position)> {
        self.attempt(mark, |this| {
            let mut pipeline = None;
            this.read_transaction(&mut reading, None, false)?;
            let end = reading.add_to(&mut pipeline)?;
            Ok((
                pipeline
                    .filter(|it| it.has_its_numbers())
                    .ok_or(Unexpected)?,
                end,
            ))
        })
    }

    /// If `work` fails, the answers from `mark` on are taken back.
    fn attempt<T>(
        &mut self,
        mark: Mark,
        work: impl FnOnce(&mut Self) -> Result<T, Unexpected>,
    ) -> Option<T> {
        match effort::within(effort::SLICE, || work(self)) {
            Ok(Ok(done)) => return Some(done),
            Err(Fault::Bug(bug)) if bug.starts_with(engine::TEMPLATE_DIFFERS) => panic!("{bug}"),
            Ok(Err(Unexpected)) | Err(_) => self.output.rewind(mark),
        }
        None
    }

    fn begin_reading(&self, start: Position, earlier: Option<&Pipeline>) -> Reading {
        Reading {
            at: start,
            txn: self.session.begin_templated(earlier),
            portal: None,
        }
    }

    /// Reads to the transaction's end. If it `may_pause`, it may instead return the numbers that it is about to need.
    fn read_transaction(
        &mut self,
        reading: &mut Reading,
        earlier: Option<&Pipeline>,
        may_pause: bool,
    ) -> Result<Option<WantedNumbers>, Unexpected> {
        // Only the plain path converts text.
        Unexpected::unless(self.session.encoding() == Encoding::Utf8)?;
        loop {
            effort::spend(EFFORT_FOR_A_MESSAGE);
            if may_pause
                && let Some(next) = reading.next_statement()
                && let Some(wanted) = self.session.forecast_numbers(&reading.txn, next)
            {
                return Ok(Some(wanted));
            }
            let step = if let Some(query) = reading.at.query.take() {
                self.read_statement(reading, query)?
            } else if !reading.at.batch.is_empty() {
                let mut batch = std::mem::take(&mut reading.at.batch);
                let step = batch.lend_next(|frame| self.read_message(reading, frame));
                reading.at.batch = batch;
                step.ok_or(Unexpected)??
            } else {
                Unexpected::unless(earlier.is_some())?;
                self.read_next_batch(reading)?
            };
            Unexpected::unless(!self.output.is_full())?;
            if step == Step::Commits {
                return Ok(None);
            }
        }
    }

    fn read_next_batch(&mut self, reading: &mut Reading) -> Result<Step, Unexpected> {
        let Reading { at, txn, portal } = reading;
        Unexpected::unless(txn.block == Block::Idle && portal.is_none())?;
        at.batch = self.input.peek_batch(at.batches_ahead).ok_or(Unexpected)?;
        at.batches_ahead += 1;
        if std::mem::take(&mut at.owes_ready) {
            // Only the plain path sends what must precede it, which no retry may take back.
            let has_news = self.session.may_have_news();
            Unexpected::unless(self.session.has_reported(&self.reported) && !has_news)?;
            self.output.replies.ready(Block::Idle);
        }
        Ok(Step::GoesOn)
    }

    fn read_message(
        &mut self,
        reading: &mut Reading,
        frame: &Frame<&[u8]>,
    ) -> Result<Step, Unexpected> {
        Unexpected::unless(!frame.is_dropped && frame.body.len() <= MAX_MESSAGE_BYTES)?;
        reading.at.owes_ready |= frame.awaits_ready();
        // By reference, since a request is large and few are Binds.
        match *Request::decode(frame).as_ref().or(Err(Unexpected))? {
            Request::Bind(ref bind) => self.read_bind(reading, bind)?,
            Request::Describe(Target::Portal("")) => {
                let portal = reading.portal.as_ref().ok_or(Unexpected)?;
                let columns = portal.bound.statement.description.columns.as_deref();
                describe_rows(columns, &portal.formats, &mut self.output.replies);
            }
            Request::Execute {
                portal: "",
                row_limit,
            } => return self.read_execute(reading, row_limit),
            Request::Sync if reading.txn.block == Block::Implicit => return Ok(Step::Commits),
            Request::Sync | Request::Flush => {}
            Request::Parse(ref parse) => self.read_parse(reading, parse)?,
            Request::Query(text) => {
                let statements = self.session.parse_at_once(text);
                let statements = statements.filter(|it| !it.is_empty()).ok_or(Unexpected)?;
                let next = 0;
                reading.at.query = Some(Query { statements, next });
                (reading.at.unnamed_statement, reading.portal) = (None, None);
            }
            _ => return Err(Unexpected),
        }
        reading.at.before_commit = self.output.mark();
        Ok(Step::GoesOn)
    }

    fn read_parse(&mut self, reading: &mut Reading, parse: &Parse<'_>) -> Result<(), Unexpected> {
        Unexpected::unless(parse.statement.is_empty())?;
        let declared = declared_types(parse)?;
        let statement = (self.session).prepare_at_once(&reading.txn, parse.text, &declared)?;
        reading.at.unnamed_statement = Some(statement);
        self.output.replies.bare(Bare::ParseComplete);
        Ok(())
    }

    fn read_bind(&mut self, reading: &mut Reading, bind: &Bind<'_>) -> Result<(), Unexpected> {
        let statement = match bind.statement {
            "" => reading.at.unnamed_statement.as_ref().ok_or(Unexpected)?,
            name => self.session.statement(name)?,
        };
        let is_likely = (statement.prepared.as_deref()).is_some_and(Templated::may_have);
        Unexpected::unless(is_likely && bind.portal.is_empty())?;
        let (columns, style) = (statement.description.columns.as_deref(), &reading.txn.style);
        let conversion = Conversion::From(Encoding::Utf8);
        reading.portal = Some(UnnamedPortal {
            bound: BoundStatement::decode(bind, statement, columns, style, conversion)?,
            formats: bind.result_formats.clone(),
        });
        self.output.replies.bare(Bare::BindComplete);
        Ok(())
    }

    fn read_execute(&mut self, reading: &mut Reading, limit: usize) -> Result<Step, Unexpected> {
        let portal = reading.portal.take().ok_or(Unexpected)?;
        let call = portal.bound.call().ok_or(Unexpected)?;
        let rows = |it: &Self| it.rows_of_portal(&portal.formats, limit);
        let tag = self.follow(&mut reading.txn, call, rows)?;
        let (before_tag, commits) = (self.output.mark(), reading.txn.block == Block::Idle);
        self.output.replies.command_complete(tag);
        // A client that streams rows may read no error behind their tag.
        reading.at.before_commit =
            match commits || portal.bound.statement.description.columns.is_some() {
                true => before_tag,
                false => self.output.mark(),
            };
        Ok(if commits { Step::Commits } else { Step::GoesOn })
    }

    /// Reads the next statement of a simple query.
    fn read_statement(&mut self, reading: &mut Reading, query: Query) -> Result<Step, Unexpected> {
        let (call, formats) = (
            Call::from(&query.statements[query.next]),
            Formats::default(),
        );
        let rows = |it: &Self| Rows::undescribed(&formats, it.session.output_style());
        let tag = self.follow(&mut reading.txn, call, rows)?;
        reading.at.before_commit = self.output.mark();
        self.output.replies.command_complete(tag);
        reading.at.query = query.rest();
        Ok(match (reading.txn.block, &reading.at.query) {
            (Block::Idle, _) | (Block::Implicit, None) => Step::Commits,
            _ => Step::GoesOn,
        })
    }

    /// Writes all that the statement has to say, but for its tag.
    fn follow<'f>(
        &mut self,
        txn: &mut Templated,
        call: Call<'_>,
        rows: impl FnOnce(&Self) -> Rows<'f>,
    ) -> Result<CommandTag, Unexpected> {
        let statement = (call.prepared, call.origin);
        let (tag, late, description) =
            (self.session).follow_template(txn, statement, call.parameters)?;
        if let Some(columns) = description.as_ref().and_then(|it| it.columns.as_ref()) {
            let mut rows = rows(self);
            rows.columns(columns, &mut self.output.replies);
            self.output.leave_gap(rows.gap(late).ok_or(Unexpected)?);
            Unexpected::unless(rows.into_held().is_none())?;
        }
        Ok(tag)
    }
}
