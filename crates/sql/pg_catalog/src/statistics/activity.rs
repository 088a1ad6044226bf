//! `pg_stat_activity` and `pg_stat_statements`. As in PostgreSQL, a role sees all of only its own.

use stats::{SessionRow, State};
use types::{Type, wire};

use super::locks::Lock;
use super::{HIDDEN, Need, Observed};
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_stat_activity 12200, Statistics(Need::Sessions) |seen| for (it, shown) in seen.sessions_shown() =>
        datid oid = it.database,
        datname name = seen.database_name(it.database),
        pid int4 = it.pid.0,
        leader_pid int4,
        usesysid oid = it.role,
        usename name = seen.role_name(it.role),
        application_name text = &it.application,
        client_addr inet = shown.and_then(|it| wire::parse(Type::Inet, &it.address?.ip().to_canonical().to_string()).ok()),
        client_hostname text,
        client_port int4 = shown.and_then(|it| Some(i32::from(it.address?.port()))),
        backend_start timestamptz = shown.map(|it| it.connected),
        xact_start timestamptz = shown.and_then(|it| it.transaction_began),
        query_start timestamptz = shown.and_then(|it| it.query_began),
        state_change timestamptz = shown.map(|it| it.state_changed),
        wait_event_type text = shown.and_then(|it| Some(seen.wait_event(it)?.0)),
        wait_event text = shown.and_then(|it| Some(seen.wait_event(it)?.1)),
        state text = shown.map(|it| it.state.name()),
        backend_xid int8 = it.transaction_began.and(it.transactions.first()).map(|it| it.0.0),
        backend_xmin int8,
        query_id int8 = shown.and_then(|it| it.query_id).map(u64::cast_signed),
        query text = shown.map_or(HIDDEN, |it| &it.query),
        backend_type text = shown.map(|_| "client backend"),
    },
    relation! {
        pg_stat_statements 12201, Statistics(Need::Statements) |seen| for (key, (text, it)) in seen.findings.statements.iter().filter(|it| it.1.1.calls > 0) =>
        userid oid = key.role,
        dbid oid = key.database,
        toplevel bool = true,
        queryid int8 = seen.may_see(key.role).then_some(key.query.cast_signed()),
        query text = if seen.may_see(key.role) { &**text } else { HIDDEN },
        plans int8 = 0, total_plan_time float8 = 0.0, min_plan_time float8 = 0.0,
        max_plan_time float8 = 0.0, mean_plan_time float8 = 0.0, stddev_plan_time float8 = 0.0,
        calls int8 = it.calls,
        total_exec_time float8 = it.total,
        min_exec_time float8 = it.shortest,
        max_exec_time float8 = it.longest,
        mean_exec_time float8 = it.mean(),
        stddev_exec_time float8 = it.standard_deviation(),
        rows int8 = it.rows,
        // There are no blocks, no WAL and no JIT.
        shared_blks_hit int8 = 0, shared_blks_read int8 = 0, shared_blks_dirtied int8 = 0,
        shared_blks_written int8 = 0, local_blks_hit int8 = 0, local_blks_read int8 = 0,
        local_blks_dirtied int8 = 0, local_blks_written int8 = 0, temp_blks_read int8 = 0,
        temp_blks_written int8 = 0, blk_read_time float8 = 0.0, blk_write_time float8 = 0.0,
        temp_blk_read_time float8 = 0.0, temp_blk_write_time float8 = 0.0, wal_records int8 = 0,
        wal_fpi int8 = 0, wal_bytes int8 = 0, jit_functions int8 = 0, jit_generation_time float8 = 0.0,
        jit_inlining_count int8 = 0, jit_inlining_time float8 = 0.0, jit_optimization_count int8 = 0,
        jit_optimization_time float8 = 0.0, jit_emission_count int8 = 0, jit_emission_time float8 = 0.0,
    },
];

impl Observed {
    /// Each session, and the same again if the role may see what it does.
    pub(super) fn sessions_shown(
        &self,
    ) -> impl Iterator<Item = (&SessionRow, Option<&SessionRow>)> {
        (self.sessions.all.iter()).map(|it| (it, self.may_see(it.role).then_some(it)))
    }

    fn wait_event(&self, session: &SessionRow) -> Option<(&'static str, &'static str)> {
        if session.state != State::Active {
            return Some(("Client", "ClientRead"));
        }
        let wait = self.sessions.waits_of(session.pid).first()?;
        Some((
            "Lock",
            if wait.lock.is_some() {
                Lock::wanted(wait).kind
            } else {
                "relation"
            },
        ))
    }
}
