//! Waiting for the source's standbys. Otherwise a failover could bring back a source that is open,
//! or that lacks what the cluster gave it.
//!
//! The source knows of a standby that is connected, has a slot, or is named in `synchronous_standby_names`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tokio_postgres::Client;

use crate::sql;

const POLL_EVERY: Duration = Duration::from_millis(5);

/// The physical replication connections, but for backups and archivers, which replay nothing.
const CONNECTED: &str = "SELECT r.* FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
    WHERE a.datid IS NULL AND (r.state = 'backup' OR replay_lsn IS NULL
      AND (write_lsn IS NOT NULL OR r.application_name IN ('pg_basebackup', 'pg_receivewal'))) IS NOT TRUE";

/// The setting is a list of names, perhaps within `ANY 2 (...)`, `FIRST 2 (...)` or `2 (...)`.
const SYNCHRONOUS: &str = r#"SELECT coalesce(replace(word[1], '""', '"'), word[2]) AS name, coalesce(part[1]::int, 1) AS needed
    FROM current_setting('synchronous_standby_names') setting,
      regexp_match(setting, '^\s*(?:any|first)?\s*(\d+)\s*\((.*)\)\s*$', 'i') part,
      regexp_matches(coalesce(part[2], setting), '"((?:[^"]|"")*)"|([^\s,"]+)', 'g') word"#;

/// Remembers how many standbys have been seen, so that one cannot escape the wait by losing its connection.
#[derive(Default)]
pub struct Standbys {
    most_seen: usize,
}

impl Standbys {
    /// Waits until each standby has flushed all of the source's log so far, or else fails and says which has not.
    pub async fn await_all(&mut self, source: &Client, patience: Duration) -> Result<()> {
        let is_hidden = format!("SELECT FROM ({CONNECTED}) c WHERE state IS NULL");
        ensure!(
            !sql::exists(source, &is_hidden).await?,
            "the role in --from cannot see how far the source's standbys have got\n\
             hint: grant it pg_read_all_stats on the source, or use a superuser"
        );
        let began = Instant::now();
        let now = sql::row(source, "SELECT pg_current_wal_flush_lsn()").await?;
        while let Some(hindrance) = self.hindrance(now.text(0), source).await? {
            if began.elapsed() >= patience {
                bail!(
                    "a failover of the source could bring back an earlier state, since {hindrance}"
                );
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
        Ok(())
    }

    /// Why some standby may lack the log up to `lsn`, with a hint.
    async fn hindrance(&mut self, lsn: &str, source: &Client) -> Result<Option<String>> {
        let query = format!(
            r"WITH connected AS ({CONNECTED}), synchronous AS ({SYNCHRONOUS})
            SELECT (SELECT count(replay_lsn) FROM connected), (
              SELECT format(E'the standby %s at %s lags\nhint: try again once it has caught up',
                application_name, coalesce(host(client_addr), 'a local socket'))
              FROM connected WHERE (flush_lsn >= '{lsn}') IS NOT TRUE
              UNION ALL
              SELECT format(E'no standby is connected to the slot %s\nhint: start that standby. If it will never be promoted, drop the slot', slot_name)
              FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active AND restart_lsn IS NOT NULL
              UNION ALL
              SELECT format(E'the synchronous standby %s is not connected\nhint: start it. If it will never be promoted, remove it from synchronous_standby_names', name)
              FROM synchronous WHERE CASE name WHEN '*' THEN (SELECT count(*) FROM connected) < needed
                ELSE NOT EXISTS (SELECT FROM pg_stat_replication WHERE lower(application_name) = lower(name)) END
              LIMIT 1)"
        );
        let found = sql::row(source, &query).await?;
        let connected = found.number(0)?;
        self.most_seen = self.most_seen.max(connected);
        let has_left = "a standby has lost its connection\nhint: try again once it is back, or is sure never to be promoted";
        let has_left = (connected < self.most_seen).then_some(has_left);
        Ok(found.optional(1).or(has_left).map(str::to_owned))
    }
}
