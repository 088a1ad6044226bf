//! Takes many locks as if one after another, in few round trips.
//!
//! An order of locking prevents deadlocks because nobody *waits* for a row while holding a later one.
//! So rows at several shards are tried all at once, without waiting. If any is held, those that were
//! won are given back, and half as many are tried. Only a run of rows at one shard ever waits.

use base::Key;
use protocol::{Change, Written};

use crate::found::Found;
use crate::transaction::parts::Terms;
use crate::{Transaction, TxnError};

impl Transaction {
    /// Like [`write_found`](Self::write_found), but it never waits for a row while it holds a later one.
    pub async fn write_in_order(
        &mut self,
        found: Found<'_>,
        changes: Vec<(Key, Change)>,
    ) -> Result<Vec<Written>, TxnError> {
        let is_held = |(key, change): &(Key, Change)| {
            (self.statement()).is_some_and(|it| it.has_locked(key, change.mode()))
        };
        if changes.len() == 1 || !self.may_wait() || changes.iter().all(is_held) {
            return self.write_found(found, changes).await;
        }
        let (mut all, mut first_stale, mut window) = (Vec::new(), None, changes.len());
        while let rest @ [_, ..] = &changes[all.len()..] {
            let run = self.run_at_one_shard(rest.iter().map(|(key, _)| key));
            let tried = rest[..window.clamp(run, rest.len())].to_vec();
            window = tried.len();
            let outcome = if window > run {
                (self.write_all_or_none(found, tried, TxnError::is_for_want_of_waiting)).await?
            } else {
                let terms = Terms {
                    is_in_order: true,
                    ..Terms::default()
                };
                Some(self.write_past_stale(found, terms, tried).await?)
            };
            let Some((written, stale)) = outcome else {
                window /= 2;
                continue;
            };
            // A run that is lost goes on locking, so that the next has all of these rows as spares.
            all.extend(written);
            (first_stale, window) = (first_stale.or(stale), 2 * window);
        }
        first_stale.map_or(Ok(all), |key| Err(TxnError::Conflict(key)))
    }

    /// Makes rounds of changes in one round trip, and returns the answers to the `first`. `None`, with nothing done,
    /// if they must be made in turn: one would have had to wait, or has met an error that an earlier one's might precede.
    pub async fn write_rounds_at_once(
        &mut self,
        found: Found<'_>,
        first: &[(Key, Change)],
        later: &[Vec<(Key, Change)>],
    ) -> Result<Option<Vec<Written>>, TxnError> {
        let may_wait = self.may_wait();
        let gives_back = |error: &TxnError| match error {
            TxnError::Duplicate(key) => first.iter().all(|(other, _)| other != key),
            TxnError::Interrupted(_) => may_wait && error.is_for_want_of_waiting(),
            // It never waits, so this would be a bug, which a second try would hide.
            TxnError::Deadlock => false,
            _ => true,
        };
        let all = first
            .iter()
            .chain(later.iter().flatten())
            .cloned()
            .collect();
        match self.write_all_or_none(found, all, gives_back).await? {
            Some((_, Some(stale))) => Err(TxnError::Conflict(stale)),
            Some((mut written, None)) => {
                written.truncate(first.len());
                Ok(Some(written))
            }
            None => Ok(None),
        }
    }

    /// Makes the changes of several statements at once, or fails if any would have to wait. It must be under
    /// a savepoint. Each change is judged as if it came after the locks of all the others.
    pub async fn write_without_waiting(
        &mut self,
        changes: Vec<(Key, Change)>,
    ) -> Result<Vec<Written>, TxnError> {
        // A fence takes its timestamp only when it is needed, which is after these locks are held.
        self.note_sight();
        self.begin_statement(None);
        let terms = Terms {
            never_waits: !base::planted!("wait-in-a-batch"),
            ..Terms::default()
        };
        self.write_as_of(self.snapshot(), terms, changes).await
    }

    /// Rolls back to the savepoint at this depth, for work of which nobody has been shown anything. The
    /// rows that it has locked since do not count as having been read.
    pub async fn undo_unseen(&mut self, depth: usize) -> Result<(), TxnError> {
        (self.savepoints.guarded_reads()).inspect(|it| drop(it.take()));
        self.undo_since(depth).await
    }

    /// How many of the first of `keys` share a shard.
    pub(crate) fn run_at_one_shard<'k>(&self, keys: impl Iterator<Item = &'k Key>) -> usize {
        let mut slots = keys.map(Key::slot).peekable();
        let first = slots
            .peek()
            .map(|slot| self.shared.router.route(*slot).slots);
        (slots.take_while(|slot| first.is_some_and(|it| it.contains(*slot)))).count()
    }

    /// `None` if it has met an error that `gives_back`, and so has left no trace. It never waits.
    async fn write_all_or_none(
        &mut self,
        found: Found<'_>,
        changes: Vec<(Key, Change)>,
        gives_back: impl Fn(&TxnError) -> bool,
    ) -> Result<Option<(Vec<Written>, Option<Key>)>, TxnError> {
        let depth = self.savepoints();
        self.set_savepoint();
        let terms = Terms {
            never_waits: !base::planted!("keep-rows-won-out-of-turn"),
            ..Terms::default()
        };
        let outcome = match self.write_past_stale(found, terms, changes).await {
            Err(error) if gives_back(&error) => {
                base::rare!("txn: rows that were locked out of turn are given back");
                self.undo_unseen(depth).await.map(|()| None)
            }
            outcome => outcome.map(Some),
        };
        self.release_savepoint(depth);
        outcome
    }
}
