//! Sequences, which no feed carries.

use std::collections::HashSet;

use anyhow::Result;
use tokio_postgres::Client;

use crate::sql::{self, RELATION_NAME, literal};

/// How many are read, or set, by one statement.
const AT_ONCE: usize = 200;

/// Where some sequences stand, as the calls of `setval` that would put them there.
pub type Positions = HashSet<String>;

pub fn setval(name: &str, last_value: &str, is_called: bool) -> String {
    format!("setval({}, '{last_value}', {is_called})", literal(name))
}

/// Where all the sequences of one side stand.
pub async fn read(from: &Client) -> Result<Positions> {
    let names = sql::texts(
        from,
        &format!("SELECT {RELATION_NAME} {}", sql::relations("S")),
    )
    .await?;
    let mut positions = Positions::new();
    for names in names.chunks(AT_ONCE) {
        let reads = names
            .iter()
            .map(|name| format!("SELECT last_value, is_called FROM {name}"));
        let values = sql::rows(from, &sql::list(reads, "; ")).await?;
        let pairs = names.iter().zip(&values);
        positions.extend(pairs.map(|(name, value)| setval(name, value.text(0), value.is_true(1))));
    }
    Ok(positions)
}

pub async fn set<'a>(positions: impl IntoIterator<Item = &'a String>, to: &Client) -> Result<()> {
    for calls in Vec::from_iter(positions).chunks(AT_ONCE) {
        to.batch_execute(&format!("SELECT {}", sql::list(calls, ", ")))
            .await?;
    }
    Ok(())
}

/// Sets the cluster's sequences several times over. There each `setval` is a commit, so a cutover makes
/// most of them before it stops the writers.
#[derive(Default)]
pub struct SequenceSetter {
    last_positions: Positions,
}

impl SequenceSetter {
    /// Puts each sequence at its position, unless the last call has.
    pub async fn set(&mut self, positions: Positions, cluster: &Client) -> Result<()> {
        set(positions.difference(&self.last_positions), cluster).await?;
        self.last_positions = positions;
        Ok(())
    }
}
