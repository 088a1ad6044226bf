//! Ends an idle connection, but not in the middle of a driver's call that has committed.
//!
//! A driver may tidy up within the call that commits: psycopg deallocates a statement, and asyncpg's
//! pool resets the session. An error for that is raised from the call, and `57P01` would have its
//! caller pay again. So for a moment after a commit, a connection that must end still serves such
//! statements. It gives its last words to any other, or when the moment is over.
//!
//! But a client that has said nothing since its commit may only have stalled within that call. If it
//! is one that tidies up, it is given no last words: a lost connection claims nothing of the outcome.

use std::time::Duration;

use base::{Instant, Timestamp};
use engine::ast::{CursorStatement, SessionStatement, Statement};
use engine::{Block, Prepared};
use types::{SqlError, SqlState};

use super::Connection;
use crate::error::Error;
use crate::wire::Batch;

/// How long a driver has to tidy up, from when it is told of a commit.
const TIME_TO_TIDY: Duration = Duration::from_secs(1);

/// How psycopg and asyncpg name their statements. Other drivers close theirs with their next call.
const TIDIED_STATEMENTS: [&str; 2] = ["_pg3_", "__asyncpg_"];

/// How asyncpg alone spells its encoding as it logs in. Its pool resets a session after every call,
/// whether or not that has named a statement.
const ENCODING_OF_ASYNCPG: &str = "'utf-8'";

#[derive(Default)]
pub struct Dismissal {
    /// The last commit of which the client has been told.
    last_commit: Option<Timestamp>,
    /// `None` once the client has gone on from that commit to other work.
    tidy_by: Option<Instant>,
    /// Whether the running statement only tidies up.
    is_tidying: bool,
    /// Whether any statement so far has, or the login has shown that one will.
    client_tidies: bool,
    /// Why the connection must end, if it must.
    last_words: Option<SqlError>,
}

impl Dismissal {
    /// For a client that has logged in with these variables.
    pub fn new(variables: &[(String, String)]) -> Self {
        let mut variables = variables.iter();
        Self {
            client_tidies: variables
                .any(|it| it.0 == "client_encoding" && it.1 == ENCODING_OF_ASYNCPG),
            ..Self::default()
        }
    }

    pub fn end_statement(&mut self) {
        self.is_tidying = false;
    }

    /// Ends the connection if that is due, unless the statement only tidies up.
    pub fn begin_statement(&mut self, prepared: &Prepared) -> Result<(), Error> {
        self.is_tidying = only_tidies(prepared);
        self.client_tidies |= self.is_tidying;
        self.begin_work()
    }

    /// The same, for whatever is about to touch data.
    pub fn begin_work(&mut self) -> Result<(), Error> {
        if self.is_tidying {
            return Ok(());
        }
        self.tidy_by = None;
        (self.last_words.take()).map_or(Ok(()), |it| Err(Error::Fatal(it)))
    }
}

impl Connection<'_> {
    /// For a client that has been sent all of its answers. If those told it of a commit, it may now tidy up.
    pub(super) fn begin_time_to_tidy(&mut self) {
        let dismissal = &mut self.dismissal;
        dismissal.end_statement();
        if let commit @ Some(_) = self.session.last_commit()
            && std::mem::replace(&mut dismissal.last_commit, commit) != commit
            && self.session.block() == Block::Idle
            && !self.session.takes_replication_commands()
        {
            dismissal.tidy_by = Some(self.service.host.now() + TIME_TO_TIDY);
        }
    }

    /// For an idle connection that must end. Returns a batch if one arrives while it may still tidy up.
    pub(super) async fn linger(&mut self, last_words: SqlError) -> Result<Batch, Error> {
        // Neither of these says that a transaction has left no trace.
        let may_come_at_once = [
            SqlState::IDLE_SESSION_TIMEOUT,
            SqlState::INSUFFICIENT_PRIVILEGE,
        ];
        let tidy_by = self.dismissal.tidy_by;
        let Some(tidy_by) = tidy_by.filter(|_| !may_come_at_once.contains(&last_words.state))
        else {
            return Err(Error::Fatal(last_words));
        };
        let is_in_use = |prefix| self.session.has_statement_named_like(prefix);
        let ending =
            match self.dismissal.client_tidies || TIDIED_STATEMENTS.into_iter().any(is_in_use) {
                true => Error::Closed,
                false => Error::Fatal(last_words.clone()),
            };
        let (host, now) = (&self.service.host, self.service.host.now());
        if now >= tidy_by {
            return Err(ending);
        }
        if self.session.holds_nothing() {
            // Whoever has ended the session may be waiting to see it gone.
            self.session.activity().unlist();
        }
        self.dismissal.last_words = Some(last_words);
        let reading = host.timeout(tidy_by - now, self.input.read_batch(|| {}));
        reading.await.unwrap_or(Err(ending))
    }

    pub(super) fn is_tidying_after_a_commit(&self) -> bool {
        self.dismissal.is_tidying && self.dismissal.tidy_by.is_some()
    }
}

/// Whether it only gives up what the end of its session would.
fn only_tidies(prepared: &Prepared) -> bool {
    use SessionStatement::{Deallocate, DeallocateAll, Discard, ResetAll, Unlisten};
    use engine::ast::definition::Command;
    match prepared.statement() {
        Statement::Session(Deallocate(_) | DeallocateAll | Discard(_) | ResetAll | Unlisten(_))
        | Statement::Cursor(CursorStatement::CloseAll) => true,
        Statement::Definition(it) => it.command == Command::DiscardTemporary,
        Statement::Select(_) => prepared.is_spelled("SELECT pg_advisory_unlock_all()"),
        _ => false,
    }
}
