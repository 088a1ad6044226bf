//! Playing a history on two databases, and comparing them after each step.

use std::io::Cursor;
use std::pin::pin;

use anyhow::Context;
use futures_util::SinkExt;
use tokio_postgres::{Client, Error};

use super::{History, Kind, Layout, Step};
use crate::outcome::{Outcome, Outcomes, apart_from, outcome, query};
use crate::{Difference, Pair, Tally};

const ROWS: &str =
    "SELECT tableoid::regclass, * FROM t; TABLE owners; DELETE FROM log RETURNING line";
/// `p1` may have been detached.
const ROWS_OF_PARTITIONS: &str = "SELECT 'p1', * FROM p1; SELECT 'p1b', * FROM p1b";

const DEFINITIONS: &str = "
    WITH own AS (SELECT c.oid, relname::text, relkind FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = current_schema)
    SELECT concat_ws(' ', relname, tgname, tgtype, tgenabled, tgparentid <> 0) FROM pg_trigger JOIN own ON own.oid = tgrelid WHERE NOT tgisinternal
    UNION ALL SELECT concat_ws(' ', relname, conname, convalidated, condeferred, coninhcount) FROM pg_constraint JOIN own ON own.oid = conrelid
    UNION ALL SELECT concat_ws(' ', relname, indisunique, indisvalid) FROM pg_index JOIN own ON own.oid = indrelid
    UNION ALL SELECT concat_ws(' ', relname, attname, format_type(atttypid, atttypmod), attnotnull, atthasdef, attgenerated)
        FROM pg_attribute JOIN own ON own.oid = attrelid WHERE relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped";

const CHECK_INDEXES: &str = "
    SELECT ledgerline.check_index(relname::text) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = current_schema AND relkind = 'i'";

impl Pair {
    pub async fn play_history(&self, history: &History) -> anyhow::Result<Tally> {
        let mut tally = Tally {
            rounds: 1,
            ..Tally::default()
        };
        for layout in [Layout::Plain, Layout::Partitioned] {
            let place = || format!("in round {}, {layout:?}", history.seed);
            self.must_run(&history.setup(layout))
                .await
                .with_context(place)?;
            for step in history.steps_in(layout) {
                let differing = self.take_step(step, layout, &mut tally).await;
                if let Some((ours, theirs)) = differing.with_context(place)? {
                    tally.differences.push(Difference {
                        seed: history.seed,
                        query: format!("{layout:?}: {}", step.text),
                        ledgerline: apart_from(&ours, &theirs),
                        postgres: apart_from(&theirs, &ours),
                    });
                    break;
                }
            }
            self.must_run(&history.teardown())
                .await
                .with_context(place)?;
        }
        Ok(tally)
    }

    /// Returns the first outcomes that differ.
    async fn take_step(
        &self,
        step: &Step,
        layout: Layout,
        tally: &mut Tally,
    ) -> Result<Option<Outcomes>, Error> {
        let (ours, theirs) =
            tokio::try_join!(begin(&self.ledgerline, step), begin(&self.postgres, step))?;
        let mut checks = Vec::new();
        if step.opening.is_some() {
            checks.push(
                self.on_both(if ours == theirs { "COMMIT" } else { "ROLLBACK" })
                    .await?,
            );
        }
        let count = match &ours {
            Ok(rows) if ours == theirs && rows == &["0 rows"] => &mut tally.empty,
            Ok(_) if ours == theirs => &mut tally.with_rows,
            Err(_) if ours == theirs => &mut tally.errors,
            _ if may_differ(step, &ours, &theirs) => &mut tally.unjudged,
            _ => return Ok(Some((ours, theirs))),
        };
        checks.push(self.on_both(ROWS).await?);
        if layout == Layout::Partitioned {
            checks.push(self.on_both(ROWS_OF_PARTITIONS).await?);
        }
        if let Kind::Definition = step.kind {
            checks.push(self.on_both(DEFINITIONS).await?);
        }
        let indexes = query(&self.ledgerline, CHECK_INDEXES).await?;
        checks.push((indexes.map(|_| Vec::new()), Ok(Vec::new())));
        let differing = checks.into_iter().find(|(ours, theirs)| ours != theirs);
        *count += usize::from(differing.is_none());
        Ok(differing)
    }
}

/// Whether each may be right, though they are not the same. Neither then leaves a trace.
fn may_differ(step: &Step, ours: &Outcome, theirs: &Outcome) -> bool {
    match (ours, theirs) {
        // A statement that breaks several rules may be refused for any, but not with an internal error.
        (Err(ours), Err(_)) => !ours.state.starts_with("XX"),
        // PostgreSQL may check one parent's children before the next parent's cascade has deleted them.
        (Ok(_), Err(theirs)) if theirs.state == "23503" => {
            step.text.starts_with("DELETE FROM owners WHERE id IN")
        }
        // A row has met a key that another had yet to leave, or a routine's change to it.
        (Err(only), _) | (_, Err(only)) => {
            matches!(step.kind, Kind::UnorderedWrite) && ["23505", "27000"].contains(&&*only.state)
        }
        _ => false,
    }
}

/// Takes a step, but does not end its block. An error here is one of the connection.
async fn begin(client: &Client, step: &Step) -> Result<Outcome, Error> {
    if let Some(opening) = step.opening
        && let Err(complaint) = query(client, opening).await?
    {
        return Ok(Err(complaint));
    }
    let Kind::Copy(data) = &step.kind else {
        return query(client, &step.text).await;
    };
    let copy = async {
        let mut sink = pin!(client.copy_in(&step.text).await?);
        sink.send(Cursor::new(data.clone())).await?;
        Ok(vec![format!("{} rows", sink.finish().await?)])
    };
    outcome(copy.await)
}
