//! Runs a transaction blind when it can, on the bet that it arrives whole and succeeds.
//!
//! While its statements only write rows that they name, each is answered at once, as if it had
//! found them, and its changes are gathered. COMMIT then sends them all. Until that succeeds the
//! answers are *provisional*: the connection must show the client none of them, and if anything
//! else comes first, or goes wrong, it must rewind and run the same statements again.

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use base::Timestamp;
use txn::{Blind, BlindError, Interruption, TxnError};

use crate::catalog::Table;
use crate::{Cause, CommandTag, Engine, Failure, Invocation};

/// How the present transaction is being run.
#[derive(Default)]
pub enum Course {
    /// No statement has touched data yet.
    #[default]
    Open,
    Gathering(Blind, Vec<(Rc<Table>, CommandTag)>),
    /// The bet is lost, and this is what to do after rewinding.
    Lost(Box<Course>),
    /// Run blind, it failed. These are the true answers to its statements.
    Replaying(VecDeque<Result<CommandTag, Failure>>),
    Ordinary,
}

impl Course {
    pub fn is_provisional(&self) -> bool {
        matches!(self, Self::Gathering(..) | Self::Lost(_))
    }

    pub fn rewind(&mut self) {
        *self = match mem::take(self) {
            Self::Gathering(..) => Self::Ordinary,
            Self::Lost(next) => *next,
            other => other,
        };
    }

    /// The answer to a statement, or `None` if it must be run in an ordinary transaction.
    pub fn answer(
        &mut self,
        engine: &Engine,
        invocation: Invocation<'_>,
    ) -> Result<Option<CommandTag>, Failure> {
        match self {
            Self::Open => {
                let mut blind = engine.coordinator().blind();
                if let Some((table, tag)) = engine.gather(invocation, &mut blind) {
                    *self = Self::Gathering(blind, vec![(table, tag)]);
                    return Ok(Some(tag));
                }
            }
            Self::Gathering(blind, statements) => {
                if let Some((table, tag)) = engine.gather(invocation, blind) {
                    statements.push((table, tag));
                    return Ok(Some(tag));
                }
            }
            Self::Replaying(answers) => return answers.pop_front().transpose(),
            Self::Lost(_) | Self::Ordinary => {}
        }
        self.turn_ordinary().map(|()| None)
    }

    /// Fails if that would break a provisional answer.
    pub fn turn_ordinary(&mut self) -> Result<(), Failure> {
        self.refuse_if_provisional()?;
        *self = Self::Ordinary;
        Ok(())
    }

    pub fn refuse_if_provisional(&self) -> Result<(), Failure> {
        match self.is_provisional() {
            true => Err(not_blind()),
            false => Ok(()),
        }
    }

    /// Commits what has been gathered, if anything has, and ends the course unless the bet is lost.
    pub async fn commit(
        &mut self,
        engine: &Engine,
        patience: Option<Duration>,
    ) -> Result<Option<Timestamp>, Failure> {
        let Self::Gathering(blind, statements) = mem::take(self) else {
            return Ok(None);
        };
        let next = match engine.coordinator().commit_blind(blind, patience).await {
            Ok(timestamp) => return Ok(Some(timestamp)),
            Err(BlindError::OutcomeUnknown) => return Err(TxnError::OutcomeUnknown.into()),
            Err(BlindError::Unanswered) => {
                let mut failure = Failure::from(TxnError::OutcomeUnknown);
                failure.cause = Cause::Unanswered;
                Self::Replaying([Err(failure)].into())
            }
            Err(BlindError::NeedsSnapshot) => Self::Ordinary,
            Err(BlindError::Statement(place, error)) => {
                let failure = Failure::in_table(&statements[place].0, error);
                let earlier = statements[..place].iter().map(|(_, tag)| Ok(*tag));
                Self::Replaying(earlier.chain([Err(failure)]).collect())
            }
        };
        *self = Self::Lost(next.into());
        Err(not_blind())
    }
}

fn not_blind() -> Failure {
    TxnError::Interrupted(Interruption::NotBlind).into()
}
