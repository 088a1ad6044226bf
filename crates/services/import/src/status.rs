//! `import status`.

use anyhow::Result;
use tokio_postgres::Client;

use crate::state::{Lock, Phase, State};
use crate::{Import, copy, guard, sql, way_back};

impl Import<'_> {
    /// Labels, and their values. What needs the source is left out if that cannot be reached.
    pub async fn status(&self) -> Result<Vec<(&'static str, String)>> {
        let (cluster, state) = self.begun().await?;
        let phase = match state.phase {
            Phase::Copying => "copying: only superusers can connect to the cluster's database",
            Phase::Following => "following: the cluster can be read, and the source written",
            Phase::CuttingOver => {
                "cutting over: if that was interrupted, run `cutover` again, or `cutover --undo`"
            }
            Phase::Open => "cut over: the cluster takes writes, and the source does not",
            Phase::Returning => {
                "going back: if that was interrupted, run `cutover --undo` again, or `cutover` to stay"
            }
            Phase::Returned => "gone back: the source takes writes, and the cluster does not",
        };
        let totals = "SELECT (SELECT count(*) FROM ledgerline_import.tables), coalesce(sum(rows), 0) FROM ledgerline_import.chunks";
        let (totals, complete) = (
            sql::row(&cluster, totals).await?,
            copy::complete_tables(&cluster).await?.len(),
        );
        let mut lines = vec![
            ("phase", phase.to_owned()),
            (
                "copied",
                format!(
                    "{complete} of {} tables, {} rows",
                    totals.text(0),
                    totals.text(1)
                ),
            ),
        ];
        match self.source.connect().await {
            Ok(source) => {
                state.check_source(&source).await?;
                if state.phase == Phase::Open && guard::source::closer(&source).await?.is_none() {
                    lines[0].1 = format!("cut over, but {}", guard::source::IS_LOST);
                }
                match state.phase {
                    Phase::Copying | Phase::Following | Phase::CuttingOver => {
                        lines.extend(lag(&state, &source).await?)
                    }
                    Phase::Open | Phase::Returning => lines.push((
                        "way back",
                        way_back::status(&state, &source, &cluster).await?,
                    )),
                    Phase::Returned => {}
                }
            }
            Err(error) => lines.push(("source", format!("{error:#}"))),
        }
        Ok(lines)
    }
}

async fn lag(state: &State, source: &Client) -> Result<Vec<(&'static str, String)>> {
    let run = match (state.is_held(Lock::Run, source).await?, &state.failure) {
        (true, _) => "running".to_owned(),
        (false, Some(failure)) => format!("stopped: {failure}"),
        (false, None) => "not running".to_owned(),
    };
    let query = format!(
        "SELECT pg_size_pretty(greatest(0, pg_current_wal_lsn() - '0/0' - {})),
           round(extract(epoch FROM clock_timestamp() - {}::timestamptz), 1),
           pg_size_pretty(pg_current_wal_lsn() - restart_lsn) FROM pg_replication_slots WHERE slot_name = '{}'",
        state.position.unwrap_or(0),
        state.committed_at.as_deref().map_or("NULL".to_owned(), sql::literal),
        state.name
    );
    let mut lines = vec![("run", run)];
    if let Some(slot) = sql::rows(source, &query)
        .await?
        .pop()
        .filter(|_| state.position.is_some())
    {
        let age = slot
            .optional(1)
            .map(|it| format!("; the last transaction applied is {it} s old"));
        lines.push((
            "lag",
            format!(
                "{} of the source's log{}",
                slot.text(0),
                age.unwrap_or_default()
            ),
        ));
        lines.push((
            "slot",
            format!(
                "{}, which keeps {} of the source's log",
                state.name,
                slot.optional(2).unwrap_or("none")
            ),
        ));
    }
    Ok(lines)
}
