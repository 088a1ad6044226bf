//! Row locks and advisory locks, judged by what their holders saw.
//!
//! Clients take a few locks, look at the receipts, and most then add their own. Of any two that
//! finished well and held conflicting locks, the second must have got its lock only after the first
//! asked to finish, and must have seen the first's receipt.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, demand};
use crate::client::{Failure, Reply};

pub const ROW_LOCKS: Bill = Bill {
    name: "row-locks",
    catches: &[
        "hand-over-no-row-locks",
        "commit-lost-locks",
        "ignore-a-range-lock",
        "ignore-row-locks",
        "prepare-without-row-locks",
    ],
    make: |random| Holders::of(&[Kind::Row], random),
};

pub const ADVISORY_LOCKS: Bill = Bill {
    name: "advisory-locks",
    catches: &[
        "commit-without-the-sessions-locks",
        "trust-the-sessions-locks",
        "wait-behind-ones-own-range-lock",
    ],
    make: |random| Holders::of(&[Kind::Session, Kind::Session, Kind::Transaction], random),
};

const MAX_LOCKS: u64 = 3;
/// PostgreSQL's own table, weakest first: each mode, and the modes that it conflicts with.
const MODES: [(&str, [bool; 4]); 4] = [
    ("KEY SHARE", [false, false, false, true]),
    ("SHARE", [false, false, true, true]),
    ("NO KEY UPDATE", [false, true, true, true]),
    ("UPDATE", [true, true, true, true]),
];
const SHARE: usize = 1;
const NO_KEY_UPDATE: usize = 2;
const UPDATE: usize = 3;
/// A row was held; the session lost an advisory lock.
const EXCUSES: [&str; 2] = ["55P03", "08006"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Row,
    Session,
    Transaction,
}

struct Holders {
    kinds: &'static [Kind],
    keys: u64,
    /// Numbers the receipts, and orders what clients see.
    counter: Cell<i64>,
    turns: RefCell<Vec<Turn>>,
}

/// One that has got as far as asking to commit.
#[derive(Clone, Debug)]
struct Turn {
    receipt: i64,
    grants: Vec<Grant>,
    seen: BTreeSet<i64>,
    asked_to_commit: i64,
    /// It was told that it had held its locks to the end.
    has_finished: bool,
}

#[derive(Clone, Copy, Debug)]
struct Grant {
    kind: Kind,
    key: u64,
    mode: usize,
    at: i64,
}

impl Holders {
    fn of(kinds: &'static [Kind], random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            kinds,
            keys: random.pick(&[1, 3, 5]),
            counter: Cell::default(),
            turns: RefCell::default(),
        })
    }

    fn next_number(&self) -> i64 {
        self.counter.update(|number| number + 1);
        self.counter.get()
    }

    /// `None` if it did not wait, and another held the lock.
    async fn lock(&self, stage: &mut Stage<'_>) -> Result<Option<Grant>, Failure> {
        let random = stage.random;
        let (kind, key) = (random.pick(self.kinds), random.within(1..=self.keys));
        let mode = match kind {
            Kind::Row => random.below(MODES.len()),
            Kind::Session | Kind::Transaction => random.pick(&[SHARE, UPDATE]),
        };
        let sql = match kind {
            Kind::Row if mode == NO_KEY_UPDATE && random.chance(0.5) => {
                format!("UPDATE locked SET turns = turns + 1 WHERE id = {key} RETURNING id")
            }
            Kind::Row => {
                let policy = random.pick(&["", "", "", "NOWAIT", "SKIP LOCKED"]);
                format!(
                    "SELECT id FROM locked WHERE id = {key} FOR {} {policy}",
                    MODES[mode].0
                )
            }
            Kind::Session | Kind::Transaction => {
                let trying = random.pick(&["", "", "try_"]);
                let scope = if kind == Kind::Session { "" } else { "xact_" };
                format!(
                    "SELECT pg_{trying}advisory_{scope}lock{}({key})",
                    suffix(mode)
                )
            }
        };
        let reply = execute(stage, &sql).await?;
        let is_granted = !reply.rows.is_empty() && !is_false(&reply);
        let at = self.next_number();
        Ok(is_granted.then_some(Grant {
            kind,
            key,
            mode,
            at,
        }))
    }
}

/// Hangs up on a failure that has an excuse.
async fn execute(stage: &mut Stage<'_>, sql: &str) -> Result<Reply, Failure> {
    match stage.client.execute(sql).await {
        Err(failure) if EXCUSES.map(Some).contains(&failure.state()) => Err(Failure::Disconnected),
        outcome => outcome,
    }
}

async fn receipts(stage: &mut Stage<'_>) -> Result<BTreeSet<i64>, Failure> {
    let receipts = execute(stage, "SELECT id FROM lock_receipts").await?;
    Ok(receipts.integers().into_iter().flatten().collect())
}

fn suffix(mode: usize) -> &'static str {
    if mode == SHARE { "_shared" } else { "" }
}

fn is_false(reply: &Reply) -> bool {
    reply.rows == [[Some("f".to_owned())]]
}

/// Whether `second`, if it took a lock after `first` had one in its way, waited as it should.
fn follows(second: &Turn, first: &Turn, receipts: &BTreeSet<i64>) -> bool {
    let was_barred = |later: &&Grant| {
        let bars = |it: &Grant| it.key == later.key && MODES[it.mode].1[later.mode];
        (first.grants.iter()).any(|earlier| earlier.at < later.at && bars(earlier))
    };
    second.grants.iter().filter(was_barred).all(|later| {
        later.at > first.asked_to_commit
            && second.seen.contains(&first.receipt) == receipts.contains(&first.receipt)
    })
}

#[async_trait(?Send)]
impl Sideshow for Holders {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let tables = "CREATE TABLE locked (id int PRIMARY KEY, turns int);
                      CREATE TABLE lock_receipts (id int PRIMARY KEY)";
        execute(stage, tables).await?;
        for key in 1..=self.keys {
            execute(stage, &format!("INSERT INTO locked VALUES ({key}, 0)")).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let (random, mut grants) = (stage.random, Vec::new());
        execute(stage, "BEGIN ISOLATION LEVEL READ COMMITTED").await?;
        for _ in 0..random.within(1..=MAX_LOCKS) {
            grants.extend(self.lock(stage).await?);
        }
        let (seen, receipt) = (receipts(stage).await?, self.next_number());
        // Now and then for long enough that a fault comes and goes.
        let pause = Duration::from_millis(random.pick(&[0, 0, 0, 0, 5, 5, 100, 1500]));
        stage.host.sleep(pause).await;
        if random.chance(0.7) {
            let insert = format!("INSERT INTO lock_receipts VALUES ({receipt})");
            execute(stage, &insert).await?;
        }
        let place = self.turns.borrow().len();
        self.turns.borrow_mut().push(Turn {
            receipt,
            grants: grants.clone(),
            seen,
            asked_to_commit: self.next_number(),
            has_finished: false,
        });
        execute(stage, "COMMIT").await?;
        for Grant { key, mode, .. } in grants.iter().filter(|it| it.kind == Kind::Session) {
            let unlock = format!("SELECT pg_advisory_unlock{}({key})", suffix(*mode));
            let reply = execute(stage, &unlock).await?;
            demand(!is_false(&reply), || format!("{unlock} found no lock"))?;
        }
        self.turns.borrow_mut()[place].has_finished = true;
        Ok(())
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        // Nobody is left holding anything.
        for key in 1..=self.keys {
            let lock = format!("SELECT pg_advisory_xact_lock({key}) FROM locked FOR UPDATE");
            execute(stage, &lock).await?;
        }
        let (receipts, turns) = (receipts(stage).await?, self.turns.borrow());
        let is_sound = |turn: &&Turn| turn.has_finished || receipts.contains(&turn.receipt);
        for first in turns.iter().filter(is_sound) {
            let others = turns.iter().filter(|it| it.receipt != first.receipt);
            for second in others.filter(is_sound) {
                demand(follows(second, first, &receipts), || {
                    format!("{second:?} did not wait for {first:?}")
                })?;
            }
        }
        Ok(())
    }
}
