//! Sends a statement's first request beside the request for its snapshot, instead of after it.
//!
//! Until the oracle answers, the statement runs on a *guess*: a recent timestamp, and the schema of
//! that moment. The shard works on the newest version of the row, and says how far its lease reaches.
//! Nothing is shown to the client until the snapshot has come, and has borne the guess out:
//!
//! - Its epoch is the guessed one, so the statement was planned for the right schema.
//! - The lease covers it. So no successor had committed anything that the statement should see.
//! - Above READ COMMITTED, every row is still locked and had not changed since the guess. So it is
//!   the same at the snapshot. A row that was passed over could yet change below the snapshot.
//!   An addition to a reservable column heeds no change to its row, so it waits for the snapshot.
//!
//! If the guess is lost, what was written is undone, and the statement is run in the plain way.

use std::cell::Cell;
use std::rc::Rc;
use std::slice::from_ref;

use base::{Key, Timestamp};
use bytes::Bytes;
use oracle::Stamp;
use shard::protocol::{ALWAYS_UNDOABLE, Change, Footing, Found, ReadNewest, Written};
use value::SqlState;

use crate::snapshot::Snapshot;
use crate::turns::needs_no_predecessor;
use crate::{Coordinator, Interruption, Isolation, Reader, Transaction, TxnError};

/// What has become of a statement's guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The statement has asked nothing of any shard.
    Open,
    /// Its results stand, and so does its error if it has one.
    Stands,
    /// It has left no trace, or else it was the first and its transaction must be replaced.
    Lost,
}

/// Is shared by a transaction and the readers that it makes while it guesses.
pub struct Guess {
    verdict: Cell<Verdict>,
    /// Whether the transaction began with this statement.
    is_first: bool,
}

impl Guess {
    fn open(is_first: bool) -> Option<Rc<Self>> {
        let verdict = Verdict::Open.into();
        Some(Rc::new(Self { verdict, is_first }))
    }

    /// A guess that no read can bear out.
    pub(crate) fn lost() -> Option<Rc<Self>> {
        Self::open(true).inspect(|guess| guess.verdict.set(Verdict::Lost))
    }

    pub(crate) fn lose(&self) -> TxnError {
        base::rare!("txn: a statement's guess at its snapshot is lost");
        self.verdict.set(Verdict::Lost);
        TxnError::Interrupted(Interruption::NeedsSnapshot)
    }
}

impl Coordinator {
    /// Starts a transaction without waiting for the oracle, if a recent timestamp is at hand.
    ///
    /// Its first statement must only write or lock rows by key. Or it may read one row, if nothing
    /// else will be read at the same snapshot. [`Transaction::end_guess`] must follow.
    pub fn begin_on_a_guess(&self) -> Option<Transaction> {
        let mut transaction = Transaction::new(&self.0, self.0.oracle.spare()?, Footing::Snapshot);
        transaction.snapshot.guess = Guess::open(true);
        Some(transaction)
    }
}

impl Transaction {
    /// Does the same in place of a [refresh](Self::refresh). It says whether it could.
    pub fn refresh_on_a_guess(&mut self) -> bool {
        assert!(self.isolation == Isolation::ReadCommitted && self.savepoints() == 0);
        let Some(recent) = self.shared.oracle.spare() else {
            return false;
        };
        if recent.timestamp > self.snapshot.timestamp {
            self.snapshot = Snapshot::unheld(recent);
        }
        self.snapshot.guess = Guess::open(false);
        self.turns.is_snapshot_early = false;
        true
    }

    /// Says what became of the guess, once its statement has ended.
    pub fn end_guess(&mut self) -> Verdict {
        let guess = self.snapshot.guess.take();
        let verdict = guess.map_or(Verdict::Stands, |guess| guess.verdict.get());
        self.settle_buffer(verdict);
        verdict
    }

    /// Notes that a write needed no shard. The locks that it relied on keep its table as it was.
    pub(crate) fn let_guess_stand(&self) {
        if let Some(guess) = &self.snapshot.guess {
            guess.verdict.set(Verdict::Stands);
        }
    }

    pub(crate) async fn write_on_a_guess(
        &mut self,
        guess: Rc<Guess>,
        changes: Vec<(Key, Change)>,
    ) -> Result<Vec<Written>, TxnError> {
        if self.isolation != Isolation::ReadCommitted && changes.iter().any(is_reservation) {
            self.await_snapshot(&guess).await?;
            return self.write_at_shards(self.snapshot(), changes).await;
        }
        if !guess.is_first {
            if changes.len() > ALWAYS_UNDOABLE {
                return Err(guess.lose());
            }
            self.set_savepoint();
        }
        let (snapshot, is_early) = (self.shared.oracle.now(), self.turns.are_pending());
        self.least_lease = Timestamp(u64::MAX);
        guess.verdict.set(Verdict::Stands);
        let written = match self.write_at_shards(self.snapshot(), changes).await {
            Err(error) if !may_rest_on_a_guess(&error) => return Err(error),
            written => written.ok(),
        };
        let snapshot = self.shared.while_holding_locks(snapshot).await?;
        let written = written.filter(|written| self.is_borne_out(written, snapshot));
        let written = written.filter(|all| !is_early || all.iter().all(needs_no_predecessor));
        if !guess.is_first {
            if written.is_none() && !base::planted!("keep-a-write-of-a-lost-guess") {
                self.roll_back_to(0).await?;
            }
            self.release_savepoint(0);
        }
        let written = written.ok_or_else(|| guess.lose())?;
        self.snapshot.move_to(&self.shared, snapshot);
        self.turns.is_snapshot_early = is_early;
        Ok(written)
    }

    /// Ends a guess before any shard has been asked. The statement's plan is kept if it is still right.
    async fn await_snapshot(&mut self, guess: &Guess) -> Result<(), TxnError> {
        guess.verdict.set(Verdict::Stands);
        let snapshot = self.shared.oracle.now().await?;
        if !self.snapshot.has_epoch_of(snapshot) {
            return Err(guess.lose());
        }
        self.snapshot.move_to(&self.shared, snapshot);
        Ok(())
    }

    fn is_borne_out(&self, written: &[Written], snapshot: Stamp) -> bool {
        let holds_at_the_snapshot = |written: &Written| match self.isolation {
            Isolation::ReadCommitted => *written != Written::Moved,
            _ => {
                written.has_changed_row()
                    || matches!(written, Written::Locked(_))
                    || base::planted!("pass-over-a-row-as-of-a-guess")
            }
        };
        self.snapshot.has_epoch_of(snapshot)
            && self.least_lease >= snapshot.timestamp
            && written.iter().all(holds_at_the_snapshot)
    }
}

/// Such a change would succeed though its row were deleted below the snapshot, and put back above it.
fn is_reservation((_, change): &(Key, Change)) -> bool {
    matches!(change, Change::Mutate(mutation, _) if mutation.is_reservable)
        && !base::planted!("reserve-on-a-guess")
}

/// Whether an error could be the fault of an old plan, an old timestamp or a deposed leader.
fn may_rest_on_a_guess(error: &TxnError) -> bool {
    match error {
        TxnError::Sql(error) => error.state != SqlState::INSUFFICIENT_RESOURCES,
        TxnError::Conflict(_) | TxnError::Duplicate(_) | TxnError::TooOld => true,
        _ => false,
    }
}

impl Snapshot {
    fn has_epoch_of(&self, stamp: Stamp) -> bool {
        self.catalog == stamp.catalog || base::planted!("trust-a-statements-guessed-schema")
    }
}

impl Reader {
    /// Reads one row as it is now. That is as good as a snapshot, if nothing else is read at it.
    pub(crate) async fn get_on_a_guess(
        &self,
        guess: &Guess,
        keys: &[Key],
    ) -> Result<Option<Bytes>, TxnError> {
        let ([key], Verdict::Open) = (keys, guess.verdict.get()) else {
            return Err(guess.lose());
        };
        guess.verdict.set(Verdict::Stands);
        let (snapshot, router) = (self.shared.oracle.now(), &self.shared.router);
        let slots = router.route(key.slot()).slots;
        let request = ReadNewest {
            caller: self.caller(slots, self.own_writes_to(key.table())),
            key: key.clone(),
        };
        let (found, lease) = router.call_at(key.slot(), request).await?;
        let snapshot = snapshot.await?;
        if !self.snapshot.has_epoch_of(snapshot) {
            return Err(guess.lose());
        }
        if let (Found::Certain(row), true) = (found, lease >= snapshot.timestamp) {
            return Ok(row);
        }
        base::rare!("txn: a row is read again at its snapshot");
        let mut reader = self.clone();
        reader.snapshot.move_to(&self.shared, snapshot);
        let rows = Box::pin(reader.get(from_ref(key))).await?;
        Ok(rows.into_iter().next().flatten())
    }
}
