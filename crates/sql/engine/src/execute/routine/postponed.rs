//! Puts off a write that a loop or a row trigger repeats, so that its runs can be made [in a batch](crate::execute::batch).
//!
//! ```text
//! FOR n IN 1..1000 LOOP INSERT INTO events (amount) VALUES (n); END LOOP
//! ```
//!
//! Only a write whose outcome the routine does not look at is put off, and only while the routine does
//! nothing but compute with its variables. Before anything else, and before the routine ends, the writes
//! are made. If one fails, its error replaces any that has arisen since. So that no handler can see the
//! routine's variables run ahead, nothing is put off within one of its own blocks with `EXCEPTION`.

use std::rc::Rc;

use binder::Environment;
use catalog::Namespace;
use parser::ast::Statement;
use types::{SqlError, Value};

use super::cache::{Planned, Site};
use super::source::{Needed, Source};
use super::{Nest, Variable, in_context};
use crate::execute::Parameters;
use crate::execute::batch::{MAX_BATCH_BYTES, MAX_BATCH_RUNS, MIN_BATCH_RUNS};
use crate::{Charge, Failure};

/// A loop that only computes for this many rounds might never end, if a write that was put off is to fail.
const MAX_IDLE_ROUNDS: usize = 10_000;

/// The runs that a routine has put off, which are all of one statement.
#[derive(Default)]
pub struct Postponed {
    writes: Option<Box<Writes>>,
    /// The error of one that has been made, until the routine has failed with that.
    failure: Option<Box<Failure>>,
}

struct Writes {
    planned: Rc<Planned>,
    origin: Origin,
    runs: Vec<Parameters>,
    bytes: usize,
    /// How many rounds of loops have begun since the last of those runs.
    idle_rounds: usize,
}

/// What it takes to run a statement once its routine has moved on.
pub(super) struct Origin {
    pub statement: Rc<Statement>,
    pub environment: Environment,
    /// The lines that say where an error of its arose, the innermost first.
    pub context: [String; 2],
}

impl Postponed {
    pub fn is_empty(&self) -> bool {
        self.writes.is_none() && self.failure.is_none()
    }

    /// Counts a round of a loop, and tells whether the writes have now waited for too many.
    pub(super) fn is_overdue_after_a_round(&mut self) -> bool {
        self.writes.as_mut().is_some_and(|writes| {
            writes.idle_rounds += 1;
            writes.idle_rounds > MAX_IDLE_ROUNDS
        })
    }
}

impl Nest<'_> {
    /// The plan of `source`, if it is a write that returns nothing and could be run in a batch.
    pub(super) async fn plan_to_postpone(&self, source: Source<'_>) -> Option<Rc<Planned>> {
        use Statement::{Delete, Insert, Update};
        let may_postpone = matches!(source.statement, Some(Insert(_) | Update(_) | Delete(_)))
            && self.txn.as_live().is_some()
            && self.sight.is_none()
            && !self.session_state.is_audited();
        may_postpone.then_some(())?;
        // A failure to plan is met again when it is run.
        let planned = self.plan(source).await.ok()?;
        let plan = &planned.plan;
        (plan.batchable.is_some() && plan.description.columns.is_none()).then_some(planned)
    }

    /// Whether the runs that have been put off are of this plan.
    pub(super) fn is_postponing(&self, planned: &Rc<Planned>) -> bool {
        (self.postponed.writes.as_ref()).is_some_and(|it| Rc::ptr_eq(&it.planned, planned))
    }

    /// Has the runs that are put off from now on be of this plan. There must be none so far.
    pub(super) fn start_postponing(&mut self, planned: Rc<Planned>, origin: Origin) {
        let writes = Writes {
            planned,
            origin,
            runs: Vec::new(),
            bytes: 0,
            idle_rounds: 0,
        };
        let earlier = self.postponed.writes.replace(writes.into());
        assert!(earlier.is_none(), "writes are made in order");
    }

    pub(super) async fn postpone(&mut self, parameters: Parameters) -> Result<(), Failure> {
        let writes = self.postponed.writes.as_mut().expect("it has started");
        writes.bytes += types::row::held_bytes(&parameters);
        writes.runs.push(parameters);
        writes.idle_rounds = 0;
        match writes.runs.len() > MAX_BATCH_RUNS || writes.bytes > MAX_BATCH_BYTES {
            true => self.make_postponed().await,
            false => Ok(()),
        }
    }

    /// Makes the writes that have been put off. For whatever is about to do more than compute.
    pub(super) async fn make_postponed(&mut self) -> Result<(), Failure> {
        let Some(writes) = self.postponed.writes.take() else {
            return Ok(());
        };
        let Err(failure) = Box::pin(self.make(&writes)).await else {
            return Ok(());
        };
        let Failure { error, cause } = writes.origin.context.into_iter().fold(failure, in_context);
        self.postponed.failure = Some(Box::new(Failure {
            error: error.clone(),
            cause,
        }));
        Err(Failure { error, cause })
    }

    /// For the end of a routine. Returns the failure of any write that it had put off, which
    /// came before any other that it has met, and says already where it arose.
    pub(super) async fn settle_postponed(&mut self) -> Option<Failure> {
        let _kept_as_its_failure = self.make_postponed().await;
        self.postponed.failure.take().map(|it| *it)
    }

    async fn make(&mut self, writes: &Writes) -> Result<(), Failure> {
        let Writes {
            planned,
            origin,
            runs,
            ..
        } = writes;
        let site = Site::default();
        site.keep(planned, Charge::default());
        let bind = |other: Option<&Statement>, names: &Namespace| {
            let statement = other.unwrap_or(&origin.statement);
            let bound = binder::bind_in(statement, names, origin.environment.clone())?;
            let is_kept = |slot: &usize| planned.variables.iter().any(|it| it.0 == *slot);
            match bound.variables.iter().all(is_kept) {
                true => Ok(bound),
                false => Err::<_, SqlError>(Failure::concurrent_definition(None).error),
            }
        };
        let types = origin.environment.types.iter();
        let mut variables = Vec::from_iter(types.map(|it| Variable::new(Value::Null, it.clone())));
        for (place, parameters) in runs.iter().enumerate() {
            for ((slot, _), value) in planned.variables.iter().zip(&**parameters) {
                let variable = &mut variables[*slot];
                variable.value = value.clone();
                let catalog = &planned.plan.plan_context.catalog;
                variable.catalog = variable.depends_on_catalog().then(|| catalog.clone());
            }
            let source = Source {
                statement: Some(&origin.statement),
                site: &site,
                variables: &variables,
                bind: &bind,
                wanted: usize::MAX,
                needed: Needed::Never,
            };
            // The first run has passed every check that does not depend on its parameters.
            if place == 1
                && runs.len() > MIN_BATCH_RUNS
                && self.run_batch(source, planned, &runs[1..]).await?
            {
                break;
            }
            self.run(source).await?;
        }
        Ok(())
    }
}
