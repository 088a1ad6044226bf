//! The views in the schema `ledgerline` that show what PostgreSQL's have no columns for.

use stats::Pid;
use stats::locks::{HotKey, Wait};

use super::locks::Lock;
use super::{HIDDEN, Need, Observed, Store};
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        sessions 15003, Statistics(Need::Sessions) |seen| for it in &seen.sessions.all =>
        pid int4 = it.pid.0,
        coordinator text = &it.coordinator,
    },
    relation! {
        statements 15004, Statistics(Need::Statements) |seen| for (key, (text, it)) in &seen.findings.statements =>
        usename name = seen.role_name(key.role),
        datname name = seen.database_name(key.database),
        queryid int8 = seen.may_see(key.role).then_some(key.query.cast_signed()),
        query text = if seen.may_see(key.role) { &**text } else { HIDDEN },
        calls int8 = it.calls,
        rows int8 = it.rows,
        total_exec_time float8 = it.total,
        mean_exec_time float8 = it.mean(),
        max_exec_time float8 = it.longest,
        errors int8 = it.errors,
        retries int8 = it.retries,
        round_trips int8 = it.round_trips,
        fast_path_calls int8 = it.fast_calls,
        slow_path_reason text = it.slow_path_reason.as_deref(),
        failed_exec_time float8 = it.failed,
    },
    relation! {
        lock_waits 15005, Statistics(Need::Locks) |seen| for (wait, blocker, store) in seen.lock_waits() =>
        pid int4 = seen.sessions.waiter(wait).map(|it| it.0),
        blocking_pid int4 = blocker.0,
        waited interval = wait.lock.as_ref().map(|it| it.waited),
        locktype text = match Lock::wanted(wait).kind {
            "transactionid" if seen.store_of_row(wait).is_some() => "row",
            "transactionid" => "relation",
            kind => kind,
        },
        datname name = store.and_then(Store::database_name),
        schemaname name = store.and_then(Store::schema_name),
        relname name = store.map(|it| &it.table.name),
        key text = wait.lock.as_ref().and_then(|it| seen.show(&it.key)),
        shard int8 = wait.lock.as_ref().map(|it| it.shard.0),
    },
    relation! {
        hot_keys 15006, Statistics(Need::HotKeys) |seen| for (it, store) in seen.hot_keys() =>
        datname name = store.database_name(),
        schemaname name = store.schema_name(),
        relname name = &store.table.name,
        key text = seen.show(&it.key),
        busy float8 = it.busy,
        waiters float8 = it.waiters,
        shard int8 = it.shard.0,
    },
];

impl Observed {
    fn lock_waits(&self) -> impl Iterator<Item = (&Wait, Pid, Option<&Store>)> {
        self.shards.waits.iter().flat_map(|wait| {
            let store = self.store_of_row(wait).or_else(|| self.awaited_table(wait));
            (self.sessions.blockers(wait).into_iter()).map(move |blocker| (wait, blocker, store))
        })
    }

    fn store_of_row(&self, wait: &Wait) -> Option<&Store> {
        self.store_of(&wait.lock.as_ref()?.key)
    }

    /// The hottest first.
    fn hot_keys(&self) -> Vec<(&HotKey, &Store)> {
        let named =
            (self.shards.hot_keys.iter()).filter_map(|it| Some((it, self.store_of(&it.key)?)));
        let mut all = Vec::from_iter(named);
        all.sort_by(|(one, _), (other, _)| {
            (other.busy + other.waiters).total_cmp(&(one.busy + one.waiters))
        });
        all
    }
}
