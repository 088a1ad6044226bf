//! Evaluates a mutation without holding up the node's thread.
//!
//! A mutation first runs in place, for at most one slice of effort. If that is not enough it is
//! abandoned, and worked out again on another thread while the row stays locked. The change is then
//! judged afresh, with that result at hand.

use std::sync::Arc;

use base::effort::{self, BUDGET, Fault, SLICE};
use bytes::Bytes;
use futures_lite::future::or;
use protocol::{Change, Refusal, WriteBasis};
use types::{Mutation, SqlError, Value};

use super::write::Writer;

/// A client cannot cancel a blind commit, so a costly statement must be run the ordinary way.
pub const TOO_COSTLY_TO_BE_BLIND: Refusal = Refusal::Unmatched;

/// Why a change has not been judged.
pub enum Unjudged {
    Refused(Refusal),
    TooCostly(Box<Job>),
}

impl From<Refusal> for Unjudged {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// A mutation, and the row on which it proved too costly for the node's thread.
pub struct Job {
    mutation: Arc<Mutation>,
    parameters: Arc<[Value]>,
    row: Bytes,
}

/// What a [`Job`] came to.
pub struct Computed {
    row: Bytes,
    matches: Result<bool, SqlError>,
    new_row: Result<Option<Bytes>, SqlError>,
}

/// A mutation with its parameters, and with what has been computed for it off the thread.
#[derive(Clone, Copy)]
pub struct Evaluation<'a> {
    pub mutation: &'a Arc<Mutation>,
    pub parameters: &'a Arc<[Value]>,
    pub computed: &'a [Computed],
}

impl Evaluation<'_> {
    pub fn matches(self, row: &Bytes) -> Result<bool, Unjudged> {
        if self.mutation.filter.is_none() {
            return Ok(true);
        }
        let recall = |computed: &Computed| computed.matches.clone();
        self.recall_or_try(row, recall, Mutation::matches)
    }

    pub fn apply(self, row: &Bytes) -> Result<Option<Bytes>, Unjudged> {
        self.recall_or_try(row, |computed| computed.new_row.clone(), Mutation::apply)
    }

    fn recall_or_try<T>(
        self,
        row: &Bytes,
        recall: impl FnOnce(&Computed) -> Result<T, SqlError>,
        work: impl FnOnce(&Mutation, &[u8], &[Value]) -> Result<T, SqlError>,
    ) -> Result<T, Unjudged> {
        let outcome = match self.computed.iter().find(|it| it.row == row) {
            Some(computed) => Ok(recall(computed)),
            None => effort::within(allowance(), || work(self.mutation, row, self.parameters)),
        };
        match outcome {
            Ok(answer) => Ok(answer.map_err(Refusal::Sql)?),
            Err(Fault::TooCostly) => Err(Unjudged::TooCostly(Box::new(Job {
                mutation: self.mutation.clone(),
                parameters: self.parameters.clone(),
                row: row.clone(),
            }))),
            Err(fault) => Err(Refusal::Sql(fault.into()).into()),
        }
    }
}

fn allowance() -> u64 {
    match base::planted!("mutate-in-place-at-any-cost") {
        true => BUDGET,
        false => SLICE,
    }
}

/// Whether `row` meets the condition of `change`.
fn applies_to(change: &Change, row: &Bytes, computed: &[Computed]) -> Result<bool, Unjudged> {
    let Change::Mutate(mutation, parameters) = change else {
        return Ok(true);
    };
    let evaluation = Evaluation {
        mutation,
        parameters,
        computed,
    };
    evaluation.matches(row)
}

/// The same, or `None` if it would cost too much to find out here.
pub fn matches_cheaply(change: &Change, row: &Bytes) -> Result<Option<bool>, Refusal> {
    match applies_to(change, row, &[]) {
        Ok(matches) => Ok(Some(matches)),
        Err(Unjudged::TooCostly(_)) => Ok(None),
        Err(Unjudged::Refused(refusal)) => Err(refusal),
    }
}

impl Job {
    pub fn change(&self) -> Change {
        Change::Mutate(self.mutation.clone(), self.parameters.clone())
    }

    fn run(&self) -> Computed {
        let matches = self.mutation.matches(&self.row, &self.parameters);
        let new_row = match matches {
            Ok(true) => self.mutation.apply(&self.row, &self.parameters),
            _ => Ok(None),
        };
        Computed {
            row: self.row.clone(),
            matches,
            new_row,
        }
    }
}

impl Writer<'_> {
    /// Runs `job` off the thread, and stops it as soon as the transaction ends.
    pub(super) async fn compute(&self, job: Job) -> Result<Computed, Refusal> {
        if self.write_basis == WriteBasis::Blind {
            return Err(TOO_COSTLY_TO_BE_BLIND);
        }
        base::rare!("shard: a costly mutation is worked out off the thread");
        let computing = self.leader.node.host.compute(BUDGET, move || job.run());
        let computing = async { Ok(computing.await.map_err(SqlError::from)?) };
        or(self.participant.while_writing(|| None), computing).await
    }
}
