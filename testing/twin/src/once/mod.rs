//! Checks that an expression is evaluated as often as PostgreSQL evaluates it, and that a subquery
//! keeps to one answer throughout a statement.
//!
//! Each statement of a round of [`Evaluations`] runs in a transaction that is then rolled back, so they are all
//! independent.

mod calls;
mod ties;

use std::fmt;

use anyhow::Context;

use crate::dice::Dice;
use crate::outcome::apart_from;
use crate::{Difference, Pair, Tally};

const STATEMENTS_WITH_CALLS: usize = 90;
/// These read many rows, and so are slower.
const STATEMENTS_WITH_TIES: usize = 10;

/// Otherwise PostgreSQL takes a routine's variables for constants, and folds calls away around them.
const GENERIC_PLANS: &str = "SET plan_cache_mode = force_generic_plan";

/// Some tables, and statements that count calls or choose among ties, all drawn from one seed.
pub struct Evaluations {
    seed: u64,
    setup: String,
    statements: Vec<String>,
}

impl Evaluations {
    pub fn draw(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let (schema, receipts) = (include_str!("schema.sql"), ties::setup(&mut dice));
        let mut statements =
            Vec::from_iter((0..STATEMENTS_WITH_CALLS).map(|_| calls::draw(&mut dice)));
        statements.extend((0..STATEMENTS_WITH_TIES).map(|_| ties::draw(&mut dice)));
        Self {
            seed,
            setup: format!(
                "CREATE SCHEMA once_{seed}; SET search_path = once_{seed};\n{schema};\n{receipts}"
            ),
            statements,
        }
    }

    fn teardown(&self) -> String {
        format!("DROP SCHEMA once_{} CASCADE", self.seed)
    }
}

impl Pair {
    pub async fn play_evaluations(&self, round: &Evaluations) -> anyhow::Result<Tally> {
        let place = || format!("in round {}", round.seed);
        let mut tally = Tally {
            rounds: 1,
            ..Tally::default()
        };
        self.must_run(&round.setup).await.with_context(place)?;
        self.postgres.batch_execute(GENERIC_PLANS).await?;
        for statement in &round.statements {
            let outcomes = self.on_both(&format!("BEGIN; {statement}")).await;
            let (ours, theirs) = outcomes.with_context(place)?;
            self.must_run("ROLLBACK").await.with_context(place)?;
            match &theirs {
                Ok(_) if ours == theirs => tally.with_rows += 1,
                Err(_) if ours == theirs => tally.errors += 1,
                _ => tally.differences.push(Difference {
                    seed: round.seed,
                    query: statement.clone(),
                    ledgerline: apart_from(&ours, &theirs),
                    postgres: apart_from(&theirs, &ours),
                }),
            }
        }
        self.must_run(&round.teardown()).await.with_context(place)?;
        Ok(tally)
    }
}

impl fmt::Display for Evaluations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{};", self.setup)?;
        for statement in &self.statements {
            writeln!(f, "BEGIN; {statement}; ROLLBACK;")?;
        }
        writeln!(f, "{};", self.teardown())
    }
}
