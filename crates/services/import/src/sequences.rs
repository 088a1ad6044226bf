//! Sequences, which no feed carries.

use std::collections::HashSet;

use anyhow::Result;
use tokio_postgres::Client;

use crate::sql::{self, RELATION_NAME, literal};

/// How many are read, or set, by one statement.
const AT_ONCE: usize = 200;

/// Copies sequences from one side to the other, perhaps several times. On the cluster each `setval` is
/// a commit, so a cutover makes most of them before it stops the writers.
#[derive(Default)]
pub struct SequenceCopier {
    /// The calls of `setval` that stood for the sequences at the last copy.
    last_calls: HashSet<String>,
}

impl SequenceCopier {
    /// Makes each sequence of `to` give next what that of `from` would, unless the last copy has.
    pub async fn copy(&mut self, from: &Client, to: &Client) -> Result<()> {
        let names = sql::texts(
            from,
            &format!("SELECT {RELATION_NAME} {}", sql::relations("S")),
        )
        .await?;
        let mut calls = HashSet::new();
        for names in names.chunks(AT_ONCE) {
            let reads = names
                .iter()
                .map(|name| format!("SELECT last_value, is_called FROM {name}"));
            let values = sql::rows(from, &sql::list(reads, "; ")).await?;
            calls.extend(names.iter().zip(&values).map(|(name, value)| {
                format!(
                    "setval({}, '{}', {})",
                    literal(name),
                    value.text(0),
                    value.is_true(1)
                )
            }));
        }
        for new in Vec::from_iter(calls.difference(&self.last_calls)).chunks(AT_ONCE) {
            to.batch_execute(&format!("SELECT {}", sql::list(new, ", ")))
                .await?;
        }
        self.last_calls = calls;
        Ok(())
    }
}
