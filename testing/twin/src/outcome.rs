//! Running several statements on both databases, and telling how their outcomes differ.

use anyhow::Context;
use tokio_postgres::{Client, Error, SimpleQueryMessage};

use crate::Pair;
use crate::answer::Complaint;

/// The rows and the counts of some statements, sorted.
pub type Outcome = Result<Vec<String>, Complaint>;

/// Ledgerline's, and PostgreSQL's.
pub type Outcomes = (Outcome, Outcome);

impl Pair {
    pub(crate) async fn must_run(&self, text: &str) -> anyhow::Result<()> {
        self.postgres
            .batch_execute(text)
            .await
            .context("PostgreSQL")?;
        self.ledgerline
            .batch_execute(text)
            .await
            .context("Ledgerline")
    }

    pub(crate) async fn on_both(&self, text: &str) -> Result<Outcomes, Error> {
        tokio::try_join!(query(&self.ledgerline, text), query(&self.postgres, text))
    }
}

pub async fn query(client: &Client, text: &str) -> Result<Outcome, Error> {
    let show = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|it| row.get(it).unwrap_or("NULL"))).join(" | "))
        }
        SimpleQueryMessage::CommandComplete(count) => Some(format!("{count} rows")),
        _ => None,
    };
    outcome((client.simple_query(text).await).map(|all| all.into_iter().filter_map(show).collect()))
}

pub fn outcome(lines: Result<Vec<String>, Error>) -> Result<Outcome, Error> {
    match lines {
        Ok(mut lines) => {
            lines.sort();
            Ok(Ok(lines))
        }
        Err(error) => Complaint::of(error).map(Err),
    }
}

/// The lines that `own` has more often than `other`.
pub fn apart_from(own: &Outcome, other: &Outcome) -> String {
    let mut lines = match own {
        Ok(lines) => lines.clone(),
        Err(complaint) => return complaint.to_string(),
    };
    for line in other.iter().flatten() {
        if let Some(place) = lines.iter().position(|it| it == line) {
            lines.remove(place);
        }
    }
    format!("{:.600}", lines.join("; "))
}
