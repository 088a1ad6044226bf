//! Chooses the route by which a statement runs, and so the route of its transaction.
//!
//! | route | the statement | its commit |
//! |---|---|---|
//! | speculation | is executed, but its changes are only gathered | one request to each shard locks, changes and prepares |
//! | a template, in a batch | is not executed: its changes follow from its parameters | the same, shared with the transactions that follow it in its pipeline |
//! | early | goes to its shards beside its trip to the oracle | prepares the rows that it has locked |
//! | plain | waits for its snapshot, and then goes to its shards | the same |
//!
//! The first two are the *fast path*: they gather a write set, and send nothing before the commit.
//! A transaction stays on it only if each of its statements does.
//!
//! [`choose`] is the only place where that is decided. It has three callers:
//!
//! 1. `Session::follow_template`, as a connection reads ahead through a transaction that has arrived.
//!    At any route but a template's, the connection takes that transaction back, and runs it by 2.
//! 2. `Session::execute`, for each statement. A statement that leaves the fast path after others have been
//!    answered on it has its transaction run again from the start, off the fast path.
//! 3. `EXPLAIN`, which asks what the other two would be told.
//!
//! What other transactions are doing can only be learned at the commit. The coordinator's `blind::fallback`
//! says what then becomes of a write set whose rows are busy: it runs in order, or draws again in a wave.

use parser::ast::Statement;
use planner::{Fitness, Obstacle};

use crate::Prepared;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Template,
    Speculation,
    Early,
    Plain,
}

#[derive(Clone, Copy)]
pub struct Choice {
    pub route: Route,
    /// Why it is not on the fast path. `None` if it is.
    pub off_fast_path: Option<Obstacle>,
    /// Why it does not take the next faster route. `None` for the fastest on the fast path, or off it.
    pub not_faster: Option<Obstacle>,
}

/// What the earlier statements of a transaction have settled.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Standing {
    /// None has touched data.
    #[default]
    Undecided,
    /// Their changes have been gathered in a write set.
    Gathering,
    /// One has run off the fast path, or the transaction is being run again after it failed on it.
    Ordinary,
}

/// All that bears on a statement's route, apart from its plan.
#[derive(Clone, Copy, Default)]
pub struct Circumstances<'a> {
    /// The statement, with the records of how its earlier runs have gone. `EXPLAIN` has none.
    pub prepared: Option<&'a Prepared>,
    pub standing: Standing,
    /// Whether the transaction may end before its client must be answered.
    pub may_arrive_whole: bool,
    /// Whether the connection is reading ahead between transactions, as a template needs.
    pub is_read_ahead: bool,
    /// Whether the session has advisory locks, which its commit must confirm.
    pub has_advisory_locks: bool,
    pub is_read_committed: bool,
    /// Whether the statement is all of its transaction.
    pub is_alone: bool,
    /// Whether the transaction is being run again after a conflict, or is recovering from an error.
    pub is_retry: bool,
    /// Whether the transaction sees another catalog than the one that the plan is for.
    pub has_other_catalog: bool,
}

/// `fitness` is that of the statement's cached plan, if it has one and no migration holds that up.
/// A choice that rests on a track record counts in that as a try.
pub fn choose(fitness: Option<&Fitness>, circumstances: &Circumstances<'_>) -> Choice {
    let Some(fitness) = fitness else {
        let obstacle = Some("it had no plan ready");
        return Choice {
            route: Route::Plain,
            off_fast_path: obstacle,
            not_faster: obstacle,
        };
    };
    let off_fast_path = against_fast_path(fitness, circumstances);
    let (route, not_faster) = if off_fast_path.is_some() {
        match against_early(fitness, circumstances) {
            None => (Route::Early, None),
            obstacle => (Route::Plain, obstacle),
        }
    } else if fitness.against_template.is_some() {
        (Route::Speculation, fitness.against_template)
    } else if !circumstances.is_read_ahead {
        (
            Route::Speculation,
            Some("its transaction was not read ahead"),
        )
    } else {
        (Route::Template, None)
    };
    Choice {
        route,
        off_fast_path,
        not_faster,
    }
}

fn against_fast_path(fitness: &Fitness, circumstances: &Circumstances<'_>) -> Option<Obstacle> {
    let is_first = circumstances.standing == Standing::Undecided;
    // A template's try is counted at its commit, since its transaction may be read ahead many times.
    let is_trusted = |it: &Prepared| match circumstances.is_read_ahead {
        true => it.track_record.is_trusted(),
        false => it.track_record.is_worth_a_try(),
    };
    Some(if let Some(obstacle) = fitness.against_write_set {
        obstacle
    } else if circumstances.standing == Standing::Ordinary {
        "its transaction has left the fast path"
    } else if is_first && !circumstances.may_arrive_whole {
        "its transaction is not sent in one round trip"
    } else if circumstances.has_advisory_locks {
        "its session holds an advisory lock"
    } else if circumstances.is_copy() {
        IS_COPY
    } else if (is_first || fitness.calls_routines) && !circumstances.prepared.is_none_or(is_trusted)
    {
        match fitness.calls_routines {
            true => "its function has often needed a snapshot, or found rows missing",
            false => "its transaction has often found rows missing, or already there",
        }
    } else {
        return None;
    })
}

fn against_early(fitness: &Fitness, circumstances: &Circumstances<'_>) -> Option<Obstacle> {
    let is_trusted = |it: &Prepared| it.early_record.is_worth_a_try();
    // What is read early is true at some moment of its statement, which is not a snapshot for others.
    let needs_no_snapshot =
        circumstances.is_read_committed || circumstances.is_alone && fitness.reads_one_row;
    Some(
        if !fitness.reads_one_row && !fitness.only_locks_named_rows {
            "it needs a snapshot for what it reads or calls"
        } else if !needs_no_snapshot {
            "its level is not READ COMMITTED"
        } else if circumstances.is_retry {
            "its transaction is being run again"
        } else if circumstances.has_other_catalog {
            "the schema has changed since its transaction began"
        } else if circumstances.is_copy() {
            IS_COPY
        } else if fitness.only_locks_named_rows && !circumstances.prepared.is_none_or(is_trusted) {
            "it has often had to wait for a lock"
        } else {
            return None;
        },
    )
}

const IS_COPY: Obstacle = "it is a COPY, whose rows cannot be taken back";

impl Circumstances<'_> {
    /// If not, the route is the plain one whatever the plan, so that need not be looked up.
    pub fn leave_a_choice(&self) -> bool {
        self.standing != Standing::Ordinary || self.is_read_committed || self.is_alone
    }

    /// If not, the statement is off the fast path whatever its plan, so none is made for that.
    pub fn may_be_blind(&self) -> bool {
        match self.standing {
            Standing::Undecided => self.may_arrive_whole,
            Standing::Gathering => true,
            Standing::Ordinary => false,
        }
    }

    fn is_copy(&self) -> bool {
        (self.prepared).is_some_and(|it| matches!(it.statement(), Statement::CopyOut(_)))
    }
}

impl Route {
    /// As `EXPLAIN` shows it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Template => "template, in a batch",
            Self::Speculation => "speculation",
            Self::Early => "early",
            Self::Plain => "plain",
        }
    }
}
