//! The statements that a session has prepared, by name.

use std::rc::Rc;

use base::HashMap;
use value::{SqlError, SqlState, Type};

use super::course::Course;
use super::guess::Guess;
use super::{Session, control};
use crate::{Description, Failure, Prepared, ResultColumn};
use syntax::ast::Statement;

/// The most statements that a session may keep under names. One more is refused with 54000.
const MAX_NAMED: usize = 10_000;
/// The most text, names included, that they may have between them.
const MAX_NAMED_BYTES: usize = 64 << 20;

/// A prepared statement, with what its client was told of it.
pub struct Described {
    /// `None` if the text was empty.
    pub prepared: Option<Rc<Prepared>>,
    pub description: Rc<Description>,
    size_bytes: usize,
}

/// Copied on write, so that a checkpoint costs nothing unless names change after it.
#[derive(Clone, Default)]
pub struct Statements {
    unnamed: Option<Rc<Described>>,
    named: Rc<HashMap<Rc<str>, Rc<Described>>>,
    named_bytes: usize,
}

impl Statements {
    fn insert(&mut self, name: &str, statement: Rc<Described>) -> Result<(), SqlError> {
        if name.is_empty() {
            self.unnamed = Some(statement);
            return Ok(());
        }
        if self.named.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(SqlError::new(
                SqlState::DUPLICATE_PREPARED_STATEMENT,
                message,
            ));
        }
        let named_bytes = self.named_bytes + statement.size_bytes;
        if self.named.len() >= MAX_NAMED || named_bytes > MAX_NAMED_BYTES {
            let message = "this connection has too many prepared statements";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Close or DEALLOCATE those that are no longer needed."));
        }
        self.named_bytes = named_bytes;
        Rc::make_mut(&mut self.named).insert(name.into(), statement);
        Ok(())
    }

    pub fn close_named(&mut self) {
        self.named = Rc::default();
        self.named_bytes = 0;
    }
}

impl Session {
    /// Prepares and describes a statement, and keeps it under `name`, which may be empty.
    pub async fn prepare(
        &mut self,
        name: &str,
        text: &str,
        declared: &[Option<Type>],
    ) -> Result<(), Failure> {
        if name.is_empty() {
            self.close_statement(name);
        }
        let (prepared, description) = match &*self.engine.prepare(text, declared).await? {
            [] => (None, describe_unbound(declared, None)),
            [prepared] => {
                self.admit(prepared)?;
                (
                    Some(prepared.clone()),
                    self.describe(prepared, declared).await?,
                )
            }
            _ => {
                let message = "cannot insert multiple commands into a prepared statement";
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message).into());
            }
        };
        let size_bytes = name.len() + text.len();
        let statement = Described {
            prepared,
            description,
            size_bytes,
        };
        Ok(self.state.statements.insert(name, Rc::new(statement))?)
    }

    pub fn statement(&self, name: &str) -> Result<&Rc<Described>, SqlError> {
        let Statements { unnamed, named, .. } = &self.state.statements;
        let missing = |message| SqlError::new(SqlState::INVALID_SQL_STATEMENT_NAME, message);
        match name {
            "" => unnamed
                .as_ref()
                .ok_or_else(|| missing("unnamed prepared statement does not exist".to_owned())),
            _ => named
                .get(name)
                .ok_or_else(|| missing(format!("prepared statement \"{name}\" does not exist"))),
        }
    }

    pub fn close_statement(&mut self, name: &str) {
        let statements = &mut self.state.statements;
        if name.is_empty() {
            statements.unnamed = None;
        } else if let Some(closed) = Rc::make_mut(&mut statements.named).remove(name) {
            statements.named_bytes -= closed.size_bytes;
        }
    }

    async fn describe(
        &mut self,
        prepared: &Prepared,
        declared: &[Option<Type>],
    ) -> Result<Rc<Description>, Failure> {
        if let Statement::Session(statement) = prepared.statement() {
            return Ok(describe_unbound(declared, control::columns(statement)?));
        }
        if let Statement::Cursor(_) = prepared.statement() {
            return Ok(describe_unbound(declared, None));
        }
        if let Some(description) = self.guess_description(prepared) {
            return Ok(description);
        }
        self.refresh_snapshot().await?;
        match &self.transaction {
            Some(transaction) => {
                self.engine
                    .describe(prepared, &self.caller, transaction)
                    .await
            }
            // A snapshot of its own sees every acknowledged change to the schema, and leaves that
            // of the session's transaction to be taken when the statement is run.
            None => {
                self.engine
                    .describe(prepared, &self.caller, &self.engine.begin().await?)
                    .await
            }
        }
    }

    fn guess_description(&mut self, prepared: &Prepared) -> Option<Rc<Description>> {
        // A replay could not be rewound: each of its answers is given only once.
        if self.transaction.is_some() || matches!(self.course, Course::Replaying(_)) {
            return None;
        }
        let epoch = match self.guess {
            Guess::Allowed => self.engine.coordinator().likely_catalog(),
            Guess::Made(epoch) => epoch,
            Guess::Forbidden => return None,
        };
        let description = prepared
            .plans
            .borrow()
            .get(epoch, &self.caller.outlook())?
            .description
            .clone();
        self.guess = Guess::Made(epoch);
        Some(description)
    }
}

/// The description of a statement that the binder never sees.
fn describe_unbound(
    declared: &[Option<Type>],
    columns: Option<Vec<ResultColumn>>,
) -> Rc<Description> {
    let parameters = declared.iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
    Rc::new(Description {
        parameters,
        columns,
    })
}
