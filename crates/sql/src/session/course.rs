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
use plan::Plan;
use txn::{Blind, BlindError, CatalogEpoch, Interruption, TxnError};

use crate::{CommandTag, Engine, Failure, Invocation};

/// How often a transaction that has run out of patience is tried blind again. Run in the ordinary way
/// it needs its rows to itself, which holds up all additions to them, so that more run out of
/// patience. But only in that way does it keep its place in a queue for as long as it takes.
const MAX_BLIND_RETRIES: u32 = 3;

/// How the present transaction is being run.
#[derive(Default)]
pub enum Course {
    /// No statement has touched data yet.
    #[default]
    Open,
    /// The same, but it has run out of patience this many times.
    Reopened(u32),
    /// With the answers given so far, and how many times it ran out of patience before.
    Gathering(Blind, Vec<Step>, u32),
    /// The bet is lost, and this is what to do after rewinding.
    Lost(Box<Course>),
    /// Run blind, it failed. These are the true answers to its statements.
    Replaying(VecDeque<Result<CommandTag, Failure>>),
    Ordinary,
}

/// One round of a statement's changes, with the statement's answer if it is the last.
pub type Step = (Rc<Plan>, Option<CommandTag>);

impl Course {
    pub fn is_provisional(&self) -> bool {
        matches!(self, Self::Gathering(..) | Self::Lost(_))
    }

    /// The epoch that the gathered changes were planned for.
    pub fn catalog_epoch(&self) -> Option<CatalogEpoch> {
        match self {
            Self::Gathering(blind, ..) => Some(blind.catalog_epoch()),
            _ => None,
        }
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
            Self::Open | Self::Reopened(_) => {
                let timeouts = match *self {
                    Self::Reopened(timeouts) => timeouts,
                    _ => 0,
                };
                let (mut blind, mut steps) = (engine.coordinator().blind(), Vec::new());
                if let Some(tag) = engine.gather(invocation, &mut blind, &mut steps) {
                    *self = Self::Gathering(blind, steps, timeouts);
                    return Ok(Some(tag));
                }
            }
            Self::Gathering(blind, steps, _) => {
                if let Some(tag) = engine.gather(invocation, blind, steps) {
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
        if self.is_provisional() {
            return Err(not_blind());
        }
        *self = Self::Ordinary;
        Ok(())
    }

    /// Commits what has been gathered, if anything has, and ends the course unless the bet is lost.
    pub async fn commit(
        &mut self,
        engine: &Engine,
        patience: Option<Duration>,
    ) -> Result<Option<Timestamp>, Failure> {
        let Self::Gathering(blind, steps, timeouts) = mem::take(self) else {
            return Ok(None);
        };
        let next = match engine.coordinator().commit_blind(blind, patience).await {
            Ok(timestamp) => return Ok(Some(timestamp)),
            Err(BlindError::OutcomeUnknown) => return Err(TxnError::OutcomeUnknown.into()),
            Err(BlindError::OutOfPatience)
                if patience.is_none() && timeouts < MAX_BLIND_RETRIES =>
            {
                base::rare!("sql: a blind transaction is tried blind again");
                Self::Reopened(timeouts + 1)
            }
            Err(BlindError::NeedsSnapshot | BlindError::OutOfPatience) => Self::Ordinary,
            Err(BlindError::Statement(place, error)) => {
                let failure = Failure::naming_key(
                    &steps[place].0.annex.catalog,
                    &steps[place].0.written,
                    error,
                );
                let earlier = steps[..place].iter().filter_map(|(_, tag)| tag.map(Ok));
                Self::Replaying(earlier.chain([Err(failure)]).collect())
            }
        };
        *self = Self::Lost(next.into());
        Err(not_blind())
    }
}

pub fn not_blind() -> Failure {
    TxnError::Interrupted(Interruption::NotBlind).into()
}
