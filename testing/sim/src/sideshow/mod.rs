//! Workloads that run beside the main one, on tables of their own, each with its own checks.
//!
//! The main workload is judged by an exact model, which knows only plain rows. A sideshow tries one
//! further feature under the same faults, and is judged by what that feature promises.

mod constraints;
mod costly;
mod default_level;
mod definitions;
mod feed;
mod fresh_reads;
mod hot_rows;
mod isolation;
mod locked_audits;
mod locks;
mod migrations;
mod moving_keys;
mod notifications;
mod payments;
mod pipelines;
mod postings;
mod refreshes;
mod routines;
mod savepoints;
mod sizes;
mod temporary_tables;
mod tills;
mod troupe;
mod wages;

use async_trait::async_trait;
use base::Host;
use simhost::Random;

pub use self::troupe::Troupe;
use crate::check::Violation;
use crate::client::{Client, Failure};

/// The chance that a seed has a sideshow.
const CHANCE: f64 = 0.4;

const COSTLY_CHANCE: f64 = 0.15;

/// Every sideshow.
pub const BILLS: &[Bill] = &[
    constraints::CONSTRAINTS,
    isolation::READ_COMMITTED,
    isolation::SERIALIZABLE,
    locks::ROW_LOCKS,
    locks::ADVISORY_LOCKS,
    savepoints::SAVEPOINTS,
    sizes::SIZES,
    costly::COSTLY,
    definitions::INDEX_BUILDS,
    definitions::NEW_RULES,
    definitions::REWRITES,
    hot_rows::HOT_ROWS,
    payments::PAYMENTS,
    migrations::MIGRATIONS,
    locked_audits::LOCKED_AUDITS,
    default_level::DEFAULT_LEVEL,
    postings::POSTINGS,
    pipelines::PIPELINES,
    routines::ROUTINES,
    feed::FEED,
    wages::WAGES,
    tills::TILLS,
    moving_keys::MOVING_KEYS,
    notifications::NOTIFICATIONS,
    temporary_tables::TEMPORARY_TABLES,
    refreshes::REFRESHES,
];

/// How a sideshow is named and made.
#[derive(Clone, Copy, Debug)]
pub struct Bill {
    pub name: &'static str,
    /// The planted bugs that it alone can catch, or that it catches much sooner.
    pub catches: &'static [&'static str],
    make: fn(&Random) -> Box<dyn Sideshow>,
}

impl Bill {
    pub fn draw(random: &Random) -> Option<Self> {
        random.chance(CHANCE).then(|| random.pick(BILLS))
    }

    pub fn named(name: &str) -> Option<Self> {
        BILLS.iter().find(|bill| bill.name == name).copied()
    }

    pub fn catching(bug: &str) -> Option<Self> {
        BILLS
            .iter()
            .find(|bill| bill.catches.contains(&bug))
            .copied()
    }
}

#[async_trait(?Send)]
trait Sideshow {
    /// Makes its tables, on a healthy cluster.
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt>;

    /// One client's turn: a transaction or a few. Several clients act at once. The client may hang
    /// up at any await, and after any error it does.
    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt>;

    /// The verdict, once the cluster has healed and the others have stopped. It is repeated after a
    /// transient failure.
    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt>;
}

/// What a sideshow acts with.
struct Stage<'a> {
    client: &'a mut Client,
    cluster: &'a crate::Cluster,
    /// The place of the client's.
    coordinator: usize,
    random: &'a Random,
    host: &'a Host,
}

/// Why a turn ended early. A failure that is not transient is a violation too.
enum Halt {
    Failed(Failure),
    Violated(Violation),
}

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

/// Now and then, a further condition on `column` that is always true, and that is priced so high that
/// it must be worked out on another thread.
fn and_perhaps_costly(column: &str, random: &Random) -> String {
    match random.chance(COSTLY_CHANCE) {
        true => format!(" AND octet_length(repeat('x', 600000 + 0 * {column}::int)) > 0"),
        false => String::new(),
    }
}

/// Ends the run with `what`, unless `holds`.
fn demand(holds: bool, what: impl FnOnce() -> String) -> Result<(), Halt> {
    match holds {
        true => Ok(()),
        false => Err(Halt::Violated(Violation(what()))),
    }
}
