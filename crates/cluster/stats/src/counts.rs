//! What is counted, and how two counts of it add up.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Histogram, State, Traffic};

/// Of one statement. All but `errors`, `retries` and `failed` are of the calls that succeeded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StatementCounts {
    pub calls: u64,
    pub rows: u64,
    pub total: Duration,
    pub shortest: Duration,
    pub longest: Duration,
    /// The sum of the squares of the calls' seconds.
    pub squares: f64,
    pub errors: u64,
    /// How often its transaction went back to its start from this statement, unseen by the client.
    pub retries: u64,
    pub round_trips: u64,
    /// The calls that were part of a blind transaction.
    pub fast_calls: u64,
    /// Why it last kept a transaction from being one.
    pub slow_path_reason: Option<Cow<'static, str>>,
    /// The time that the calls which failed took. Other coordinators send it only as [`crate::Topic::FailedTimes`].
    #[serde(skip)]
    pub failed: Duration,
}

impl StatementCounts {
    pub(crate) fn add(&mut self, other: Self) {
        let Self {
            calls,
            rows,
            total,
            shortest,
            longest,
            squares,
            errors,
            retries,
            round_trips,
            fast_calls,
            slow_path_reason,
            failed,
        } = other;
        self.failed += failed;
        if calls > 0 && (self.calls == 0 || shortest < self.shortest) {
            self.shortest = shortest;
        }
        self.calls += calls;
        self.rows += rows;
        self.total += total;
        self.longest = self.longest.max(longest);
        self.squares += squares;
        self.errors += errors;
        self.retries += retries;
        self.round_trips += round_trips;
        self.fast_calls += fast_calls;
        if slow_path_reason.is_some() {
            self.slow_path_reason = slow_path_reason;
        }
    }

    pub fn mean(&self) -> Duration {
        self.total.div_f64(self.calls.max(1) as f64)
    }

    pub fn standard_deviation(&self) -> Duration {
        let variance = self.squares / self.calls.max(1) as f64 - self.mean().as_secs_f64().powi(2);
        Duration::try_from_secs_f64(variance.sqrt()).unwrap_or_default()
    }
}

/// Defines a struct whose fields are all sums.
macro_rules! sums {
    ($(#[$doc:meta])* $name:ident { $($field:ident: $ty:ty),* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
        pub struct $name {
            $(pub $field: $ty),*
        }

        impl std::ops::AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                $(self.$field += other.$field;)*
            }
        }
    };
}

sums! {
    DatabaseCounts { commits: u64, rollbacks: u64, deadlocks: u64, logins: u64, sessions: u64, active: Duration }
}

sums! {
    /// Of a table or an index. A table's `scans` are those of all its rows.
    RelationCounts { scans: u64, returned: u64, inserted: u64, updated: u64, deleted: u64 }
}

/// All the work of some threads. No count in it is ever reset.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub statements: Histogram,
    /// The transactions that committed, from their first statements on.
    pub commits: Histogram,
    pub fast_commits: u64,
    pub rollbacks: u64,
    pub retries: u64,
    /// Those that clients were told of, by SQLSTATE.
    pub errors: BTreeMap<String, u64>,
    pub sessions: BTreeMap<State, u64>,
    /// The age of the oldest that is open.
    pub oldest_transaction: Duration,
    /// It is sent apart, and so lacks other coordinators' part before version 7.
    #[serde(skip)]
    pub traffic: Traffic,
}

impl Load {
    pub(crate) fn add(&mut self, other: Self) {
        let Self {
            statements,
            commits,
            fast_commits,
            rollbacks,
            retries,
            errors,
            sessions,
            oldest_transaction,
            traffic,
        } = other;
        self.traffic.add(traffic);
        self.statements.add(&statements);
        self.commits.add(&commits);
        self.fast_commits += fast_commits;
        self.rollbacks += rollbacks;
        self.retries += retries;
        add_each(&mut self.errors, errors);
        add_each(&mut self.sessions, sessions);
        self.oldest_transaction = self.oldest_transaction.max(oldest_transaction);
    }
}

pub(crate) fn add_each<K: Ord, V: Default + std::ops::AddAssign>(
    sums: &mut BTreeMap<K, V>,
    more: impl IntoIterator<Item = (K, V)>,
) {
    for (key, value) in more {
        *sums.entry(key).or_default() += value;
    }
}
