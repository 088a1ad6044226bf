//! The statements that concern only the session: BEGIN, COMMIT, SET, SHOW and their kin.

use types::{SqlError, SqlState};

use super::identity::IdentityChange;
use super::restore::Undo;
use super::savepoints::Recovery;
use super::{Block, SavepointNumber, Session};
use crate::variables::{
    self, DEFAULT_DEFERRABLE, DEFAULT_ISOLATION, DEFAULT_READ_ONLY, DEFERRABLE, ISOLATION, Moment,
    READ_ONLY,
};
use crate::{CommandTag, Failure, RowSink};
use parser::ast::{Discard, Sequel, SessionStatement, SetScope, TransactionMode};

const THIS_BLOCK: [&str; 3] = [ISOLATION.name, READ_ONLY.name, DEFERRABLE.name];
const LATER_BLOCKS: [&str; 3] = [
    DEFAULT_ISOLATION.name,
    DEFAULT_READ_ONLY.name,
    DEFAULT_DEFERRABLE.name,
];

/// How a session statement ended.
pub struct Completion {
    pub tag: CommandTag,
    pub warning: Option<SqlError>,
    /// The portals that were opened since this savepoint must be closed.
    pub rolled_back_to: Option<SavepointNumber>,
}

impl Session {
    /// Runs a session statement. Drop a COMMIT, and its outcome is unknown.
    pub async fn control(
        &mut self,
        statement: &SessionStatement,
        sink: &mut impl RowSink,
    ) -> Result<Completion, Failure> {
        if !matches!(statement, SessionStatement::Commit(_)) && self.is_provisional() {
            self.activity().leave_fast_path(super::routing::INTERRUPTS);
            return Err(Failure::needs_snapshot());
        }
        match statement {
            SessionStatement::Commit(Sequel::Chain) => self.check_chain("COMMIT AND CHAIN")?,
            SessionStatement::Rollback(Sequel::Chain) => self.check_chain("ROLLBACK AND CHAIN")?,
            _ => {}
        }
        let warning = misplaced(statement, self.state.block);
        let mut rolled_back_to = None;
        let tag = match statement {
            SessionStatement::Commit(_) if self.state.block != Block::Failed => {
                self.commit().await?;
                "COMMIT"
            }
            SessionStatement::Commit(_) | SessionStatement::Rollback(_) => {
                self.end_without_a_commit(statement).await?;
                "ROLLBACK"
            }
            SessionStatement::Savepoint(name) => self.set_savepoint(name)?,
            SessionStatement::Release(name) => self.release_savepoint(name).map(|()| "RELEASE")?,
            SessionStatement::RollbackTo(name) => {
                rolled_back_to = Some(Box::pin(self.roll_back_to(name)).await?);
                "ROLLBACK"
            }
            SessionStatement::Discard(Discard::All) => Box::pin(self.discard_all()).await?,
            SessionStatement::Show(_) | SessionStatement::ShowAll => {
                self.refuse_if_failed()?;
                self.open_implicit_block();
                self.show(statement, sink).await?;
                "SHOW"
            }
            SessionStatement::SetTransactionSnapshot(name) => {
                self.refuse_if_failed()?;
                self.open_implicit_block();
                // Boxed, so that it does not swell the future of every COMMIT.
                Box::pin(self.import_snapshot(name)).await?;
                "SET"
            }
            _ => {
                self.refuse_if_failed()?;
                self.open_implicit_block();
                self.adjust_if_allowed(statement).await?
            }
        };
        let tag = CommandTag::Plain(tag);
        Ok(Completion {
            tag,
            warning,
            rolled_back_to,
        })
    }

    async fn end_without_a_commit(&mut self, statement: &SessionStatement) -> Result<(), Failure> {
        let (transaction, recovery) = (self.transaction.take(), self.recovery.take());
        let shortage = self.state.savepoints.take_shortage();
        if self.state.block != Block::Failed {
            self.session_state.before_rollback().await;
        }
        self.end_savepoints_access();
        self.restore(Undo::Rollback);
        if let Some(transaction) = transaction {
            Box::pin(transaction.roll_back()).await;
        }
        // PostgreSQL's ROLLBACK TO cannot fail, so drivers overlook its error, and the tag.
        match (statement, recovery, shortage) {
            (SessionStatement::Commit(_), Some(Recovery::Lost(error)), _) => Err(error.into()),
            (SessionStatement::Commit(_), _, Some(error)) => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Whether it waits for the oracle before it changes anything, and so may be dropped.
    pub fn takes_a_snapshot(statement: &SessionStatement) -> bool {
        matches!(statement, SessionStatement::SetTransactionSnapshot(_))
            || IdentityChange::of(statement).is_some_and(|change| change.names_a_role())
    }

    fn check_chain(&self, command: &str) -> Result<(), SqlError> {
        match self.state.block {
            Block::Failed => Ok(()),
            _ => self.refuse_outside_block(command),
        }
    }

    /// Opens a block with the modes of the one that has just ended.
    pub fn chain(&mut self) -> Result<(), SqlError> {
        let variables = &self.session_state.variables;
        let (level, access) = (variables.isolation(), variables.access());
        let is_named = variables.named_isolation().is_some();
        let deferrable = variables.deferrable().map(|it| match it {
            true => TransactionMode::Deferrable,
            false => TransactionMode::NotDeferrable,
        });
        self.open_implicit_block();
        let mut modes = vec![TransactionMode::Access(access)];
        modes.extend(deferrable);
        if is_named || level != self.session_state.variables.isolation() {
            modes.push(TransactionMode::Isolation(level));
        }
        self.begin(&modes)
    }

    async fn adjust_if_allowed(
        &mut self,
        statement: &SessionStatement,
    ) -> Result<&'static str, Failure> {
        if let SessionStatement::Set { name, .. } | SessionStatement::Reset(name) = statement
            && catalog::Setting::is_reserved(name)
        {
            Box::pin(self.check_setter(name)).await?;
        }
        match IdentityChange::of(statement) {
            Some(change) => Box::pin(self.assume(change)).await,
            None => Ok(self.adjust(statement)?),
        }
    }

    /// Runs a statement that changes the session within its block, and returns its tag.
    fn adjust(&mut self, statement: &SessionStatement) -> Result<&'static str, SqlError> {
        use SessionStatement::*;
        match statement {
            Begin(modes) => self.begin(modes).map(|()| "BEGIN"),
            StartTransaction(modes) => self.begin(modes).map(|()| "START TRANSACTION"),
            SetTransaction(modes) => self.set_modes(modes, THIS_BLOCK).map(|()| "SET"),
            SetTransactionDefaults(modes) => self.set_modes(modes, LATER_BLOCKS).map(|()| "SET"),
            Set {
                name,
                values,
                scope,
            } => {
                let text = values.as_ref().map(|values| variables::join(name, values));
                self.set(name, text.as_deref(), *scope)?;
                Ok("SET")
            }
            Reset(name) => {
                self.set(name, None, SetScope::Session)?;
                Ok("RESET")
            }
            ResetAll => {
                self.session_state.variables.reset_all_but_identity()?;
                Ok("RESET")
            }
            Deallocate(name) => {
                self.statement(name)?;
                self.close_statement(name);
                Ok("DEALLOCATE")
            }
            DeallocateAll => {
                self.state.statements.close_named();
                Ok("DEALLOCATE ALL")
            }
            // No plan that is kept can be out of date.
            Discard(self::Discard::Plans) => Ok("DISCARD PLANS"),
            Discard(self::Discard::Sequences) => {
                self.session_state.sequences.take();
                Ok("DISCARD SEQUENCES")
            }
            Listen(channel) => {
                self.session_state.listen(channel, self.engine.memory())?;
                Ok("LISTEN")
            }
            Unlisten(channel) => {
                self.session_state.unlisten(channel.as_deref());
                Ok("UNLISTEN")
            }
            Commit(_)
            | Rollback(_)
            | Savepoint(_)
            | Release(_)
            | RollbackTo(_)
            | Discard(self::Discard::All)
            | Show(_)
            | ShowAll
            | SetTransactionSnapshot(_) => {
                unreachable!("{statement:?} is no adjustment")
            }
        }
    }

    fn begin(&mut self, modes: &[TransactionMode]) -> Result<(), SqlError> {
        self.set_modes(modes, THIS_BLOCK)?;
        self.state.block = Block::Explicit;
        Ok(())
    }

    /// Applies `modes` to this transaction or to later ones, by which variables are named.
    fn set_modes(
        &mut self,
        modes: &[TransactionMode],
        [isolation, read_only, deferrable]: [&str; 3],
    ) -> Result<(), SqlError> {
        modes.iter().try_for_each(|mode| match mode {
            TransactionMode::Isolation(level) => {
                self.set(isolation, Some(level.name()), SetScope::Session)
            }
            TransactionMode::Access(access) => self.set(
                read_only,
                Some(variables::read_only_text(*access)),
                SetScope::Session,
            ),
            TransactionMode::Deferrable | TransactionMode::NotDeferrable => {
                let text = variables::on_or_off(matches!(mode, TransactionMode::Deferrable));
                self.set(deferrable, Some(text), SetScope::Session)
            }
        })
    }

    /// Sets a variable to `text`, or back to the value with which the session started.
    fn set(&self, name: &str, text: Option<&str>, scope: SetScope) -> Result<(), SqlError> {
        let is_deferrable = text.is_some() && name.eq_ignore_ascii_case(DEFERRABLE.name);
        if is_deferrable && self.state.savepoints.len() > 0 {
            let message =
                "SET TRANSACTION [NOT] DEFERRABLE cannot be called within a subtransaction";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let moment = match self.transaction.is_some() || self.state.savepoints.len() > 0 {
            true => Moment::AfterQuery,
            false => Moment::BeforeQuery,
        };
        self.session_state.variables.set(name, text, scope, moment)
    }

    async fn discard_all(&mut self) -> Result<&'static str, Failure> {
        self.refuse_if_failed()?;
        self.refuse_inside_block("DISCARD ALL")?;
        self.session_state.unlock_all().await?;
        self.state.statements.close_named();
        self.session_state.variables.reset_all();
        self.session_state.variables.commit();
        self.session_state.last_commit.set(None);
        self.session_state.sequences.take();
        self.session_state.listener.clear();
        self.session_state.draft.borrow_mut().forget_temporary();
        Ok("DISCARD ALL")
    }
}

/// The warning for a statement that is allowed in `block`, but probably a mistake there.
fn misplaced(statement: &SessionStatement, block: Block) -> Option<SqlError> {
    use SessionStatement::*;
    let outside = SqlState::NO_ACTIVE_SQL_TRANSACTION;
    let (state, message) = match (statement, block) {
        (Begin(_) | StartTransaction(_), Block::Explicit) => (
            SqlState::ACTIVE_SQL_TRANSACTION,
            "there is already a transaction in progress",
        ),
        (Commit(_) | Rollback(_), Block::Idle | Block::Implicit) => {
            (outside, "there is no transaction in progress")
        }
        (SetTransaction(_) | SetTransactionSnapshot(_), Block::Idle) => (
            outside,
            "SET TRANSACTION can only be used in transaction blocks",
        ),
        (Set { scope, .. }, Block::Idle) if *scope == SetScope::Local => {
            (outside, "SET LOCAL can only be used in transaction blocks")
        }
        _ => return None,
    };
    Some(SqlError::new(state, message))
}
