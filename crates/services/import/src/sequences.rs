//! Sequences, which no feed carries.

use anyhow::Result;
use tokio_postgres::Client;

use crate::sql::{self, RELATION_NAME, literal};

/// How many are read, or set, by one statement.
const AT_ONCE: usize = 200;

/// Makes each sequence of `to` give next what that of `from` would. Either may be the cluster.
pub async fn copy(from: &Client, to: &Client) -> Result<()> {
    let names = sql::texts(
        from,
        &format!("SELECT {RELATION_NAME} {}", sql::relations("S")),
    )
    .await?;
    for names in names.chunks(AT_ONCE) {
        let reads = names
            .iter()
            .map(|name| format!("SELECT last_value, is_called FROM {name}"));
        let values = sql::rows(from, &sql::list(reads, "; ")).await?;
        let sets = names.iter().zip(&values).map(|(name, value)| {
            format!(
                "setval({}, '{}', {})",
                literal(name),
                value.text(0),
                value.is_true(1)
            )
        });
        to.batch_execute(&format!("SELECT {}", sql::list(sets, ", ")))
            .await?;
    }
    Ok(())
}
