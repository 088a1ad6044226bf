//! Tells whether a statement at READ COMMITTED has seen only part of some commit.
//!
//! Such a statement *judges* the newest version of each row that it locks or changes, and reads all
//! else as of its snapshot. Its read is *torn* if one commit since then has changed rows of both kinds.
//! So the shards are asked which commits changed the judged rows, and then, if there are any, whether
//! one of those changed the rest. A commit that changed only one kind is seen whole, or not at all.
//! Nor is the read torn if all the columns that it used of the rest are as they were, since it then
//! shows just what it would have with a snapshot at the last of those commits.
//!
//! The snapshot also chooses which rows are locked. So a locking clause may show that a commit changed
//! or deleted one row, and leave a *gap* where that commit inserted another, or made it match.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use base::{Key, SharedCell, TableId, Timestamp};
use bytes::Bytes;
use futures_util::future::try_join;
use shard::protocol::replacement_marker;
use value::{Padding, Selection, SqlError, Value, row};

use crate::notes::Notes;
use crate::{Reader, TxnError};

/// More judged rows than this are looked into at once, so that their keys need not be kept.
const MAX_UNDATED: usize = 4096;
/// With newer versions of more bytes than this, a gap is suspected without a look at them.
const MAX_NEWER_BYTES: usize = 64 << 10;
/// So it is if more keys than this would have to be read, to tell which rows have been deleted.
const MAX_PROBED: usize = 1024;
/// If the keys of the rows that were read and have changed take more than this, none is looked at.
const MAX_CHANGED_BYTES: usize = 4 << 20;
/// How many of those rows are compared at a time. Each may be very wide.
const ROWS_COMPARED_AT_ONCE: usize = 8;

pub struct MixedRead {
    /// Notes what it reads in `unchecked`.
    reader: Reader,
    /// What has been read as of the snapshot, since the last check.
    unchecked: Rc<SharedCell<Notes>>,
    /// Notes what it reads in `searched`.
    searcher: Reader,
    /// Where a locking clause has looked for its rows.
    searched: Rc<SharedCell<Notes>>,
    /// Notes what it reads in `sampled`.
    sampler: Reader,
    /// The same, for a clause that may stop early, until it runs out of rows.
    sampled: Rc<SharedCell<Notes>>,
    state: SharedCell<State>,
}

#[derive(Default)]
struct State {
    /// What was read as of the snapshot before that.
    checked: Notes,
    /// Judged rows whose commits have yet to be asked for.
    undated: Vec<Key>,
    undated_bytes: usize,
    /// The commits since the snapshot that have changed judged rows.
    seen: BTreeSet<Timestamp>,
    /// Those of them that have been found since the last check.
    newly_seen: BTreeSet<Timestamp>,
    /// The newer versions that were judged under a lock which lets them go on changing.
    unguarded: Vec<(Key, Bytes)>,
    /// The first of the newer versions that any lock has met, and the size of them all.
    newer: Vec<(Key, Bytes)>,
    newer_bytes: usize,
    /// The keys of them all.
    renewed: Notes,
    /// The keys at which a lock has found no row.
    missing: Notes,
    /// What was asked of each table's rows where they were searched. `None` if it was not always the same.
    wishes: BTreeMap<TableId, Option<Wish>>,
    spans_searched: usize,
    /// Any change counts, to a row of a store that is not here, such as an index.
    uses: BTreeMap<TableId, Use>,
    /// And to one of these tables, whose rows it has locked for KEY SHARE.
    shared_tables: BTreeSet<TableId>,
    /// Whether one commit has changed rows of both kinds.
    is_suspect: bool,
}

/// What has been read of one table's rows.
#[derive(Default)]
struct Use {
    padding: Padding,
    columns: BTreeSet<usize>,
}

impl Use {
    fn is_alike(&self, rows: [&Bytes; 2]) -> Result<bool, SqlError> {
        let [old, new] = rows.map(|it| row::decode(&self.padding.fill(it)?));
        let (old, new) = (old?, new?);
        let is_alike = |&at: &usize| match (old.get(at), new.get(at)) {
            (Some(old), Some(new)) => old.is_identical(new),
            _ => false,
        };
        Ok(self.columns.iter().all(is_alike))
    }
}

#[derive(PartialEq)]
struct Wish {
    selection: Arc<Selection>,
    parameters: Arc<[Value]>,
}

impl Wish {
    fn is_met_by(&self, row: &Bytes) -> Result<bool, SqlError> {
        let Some(filter) = &self.selection.filter else {
            return Ok(true);
        };
        filter.holds(&*self.selection.padding.fill(row)?, &self.parameters)
    }
}

impl MixedRead {
    pub fn new(reader: &Reader) -> Self {
        let noting = || {
            let (mut reader, notes) = (reader.clone(), Rc::<SharedCell<Notes>>::default());
            reader.snapshot.guarded_reads = Some(notes.clone());
            (reader, notes)
        };
        let ((reader, unchecked), (searcher, searched)) = (noting(), noting());
        let (sampler, sampled) = noting();
        Self {
            reader,
            unchecked,
            searcher,
            searched,
            sampler,
            sampled,
            state: SharedCell::default(),
        }
    }

    /// About how much memory its notes take, but for the rows that are unguarded.
    pub fn size_bytes(&self) -> usize {
        let state = self.state.borrow();
        let notes = [
            &state.checked,
            &state.renewed,
            &state.missing,
            &self.unchecked.borrow(),
            &self.searched.borrow(),
            &self.sampled.borrow(),
        ];
        notes.into_iter().map(Notes::size_bytes).sum::<usize>()
            + state.undated_bytes
            + (state.seen.len() + state.newly_seen.len()) * 2 * size_of::<Timestamp>()
            + size_of_val(&state.newer[..])
            + state.newer_bytes.min(MAX_NEWER_BYTES)
    }

    /// For rows that will not be judged.
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// For each selection that is run over the rows of a table which that reads.
    pub fn note_use(&self, table: TableId, selection: &Selection) {
        let state = &mut *self.state.borrow_mut();
        let used = state.uses.entry(table).or_default();
        used.padding = selection.padding.clone();
        selection.each_column(&mut |column| _ = used.columns.insert(column));
    }

    /// For a search whose rows will all be locked.
    pub fn searcher(&self) -> &Reader {
        &self.searcher
    }

    /// For one that stops once enough of its rows have been locked.
    pub fn sampler(&self) -> &Reader {
        &self.sampler
    }

    /// For such a search that has not found enough, and so has locked all that it found.
    pub fn note_run_out(&self) {
        self.searched.borrow_mut().absorb(self.sampled.take());
    }

    /// For each scan that is made with either.
    pub fn note_search(&self) {
        self.state.borrow_mut().spans_searched += 1;
    }

    /// For each selection that such a search runs over the rows of a table.
    pub fn note_wish(&self, table: TableId, selection: &Arc<Selection>, parameters: &Arc<[Value]>) {
        let wish = Wish {
            selection: selection.clone(),
            parameters: parameters.clone(),
        };
        let wishes = &mut self.state.borrow_mut().wishes;
        let is_alike = (wishes.get(&table)).is_none_or(|it| it.as_ref() == Some(&wish));
        wishes.insert(table, is_alike.then_some(wish));
    }

    pub fn note_newer(&self, key: &Key, row: &Bytes) {
        let state = &mut *self.state.borrow_mut();
        state.renewed.add_key(key);
        state.newer_bytes += key.as_bytes().len() + row.len();
        if state.newer_bytes <= MAX_NEWER_BYTES {
            state.newer.push((key.clone(), row.clone()));
        }
    }

    /// For a key at which a lock has found no row.
    pub fn note_missing(&self, key: &Key) {
        self.state.borrow_mut().missing.add_key(key);
    }

    pub async fn may_have_gaps(&self) -> Result<bool, TxnError> {
        Ok(self.may_have_gaps_beside_newer().await? || self.may_have_gaps_beside_gone().await?)
    }

    /// Whether a commit that changed or deleted one of its rows has left another, which a search would
    /// have chosen. That takes longer to tell than whether one may have.
    pub async fn has_gap(&self) -> Result<bool, TxnError> {
        if !self.may_have_gaps().await? {
            return Ok(false);
        }
        let renewed = self.state.borrow().renewed.clone();
        let missing = self.state.borrow().missing.clone();
        let mut met = renewed.clone();
        met.absorb(missing.clone());
        let Some(met) = met.into_reads(self.reader.snapshot()) else {
            return Ok(false);
        };
        let (router, now) = (&self.reader.shared.router, self.reader.now().await?);
        let commits = router.commits(self.reader.txn, &met, now, drop).await?;
        let (Some(&first), Some(&last)) = (commits.first(), commits.last()) else {
            return Ok(false);
        };
        let searched = self.searched.borrow().clone();
        let Some(mut changed) = self.changed_among(searched, first..=last).await? else {
            return Ok(true);
        };
        changed.retain(|key| !renewed.covers(key));
        let (vacated, others): (Vec<_>, _) = changed.into_iter().partition(|it| missing.covers(it));
        if self.would_choose_any(&vacated, last).await? {
            return Ok(true);
        }
        let mut suspects = Notes::default();
        others.iter().for_each(|key| suspects.add_key(key));
        for commit in commits {
            match self
                .changed_among(suspects.clone(), commit..=commit)
                .await?
            {
                Some(keys) if !self.would_choose_any(&keys, commit).await? => {}
                _ => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Whether any of `keys` has a row at `timestamp` that is as a search wanted.
    async fn would_choose_any(&self, keys: &[Key], timestamp: Timestamp) -> Result<bool, TxnError> {
        let reader = self.reader.later(timestamp);
        for keys in keys.chunks(ROWS_COMPARED_AT_ONCE) {
            let rows = reader.get(keys).await?;
            let wishes = &self.state.borrow().wishes;
            let is_wanted = |(key, row): (&Key, Option<Bytes>)| {
                let wish = wishes.get(&key.table()).and_then(Option::as_ref);
                row.is_some_and(|row| wish.is_none_or(|it| it.is_met_by(&row).unwrap_or(true)))
            };
            if keys.iter().zip(rows).any(is_wanted) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a commit that has given a locked row other values has also changed anything where
    /// rows were looked for. If there were several searches, that may be only the same row, which
    /// another of them could now want.
    async fn may_have_gaps_beside_newer(&self) -> Result<bool, TxnError> {
        let newer_bytes = self.state.borrow().newer_bytes;
        if newer_bytes == 0 || self.searched.borrow().is_empty() {
            return Ok(false);
        }
        if newer_bytes > MAX_NEWER_BYTES {
            return Ok(true);
        }
        let (newer, mut searched) = (
            self.state.borrow().newer.clone(),
            self.searched.borrow().clone(),
        );
        let locked = BTreeSet::from_iter(newer.iter().map(|(key, _)| key.clone()));
        locked.iter().for_each(|key| searched.remove_key(key));
        if searched.is_empty() {
            return Ok(false);
        }
        let changed = self.differing(newer, self.reader.snapshot()).await?;
        let commits = self.reader.commits_to(changed, self.reader.now().await?);
        let commits = commits.await?;
        if let (Some(&first), Some(&last)) = (commits.first(), commits.last())
            && self.state.borrow().spans_searched == 1
        {
            let Some(changed) = self.changed_among(searched, first..=last).await? else {
                return Ok(true);
            };
            searched = Notes::default();
            let others = changed.iter().filter(|key| !locked.contains(*key));
            others.for_each(|key| searched.add_key(key));
        }
        self.has_changed(searched, &commits).await
    }

    /// Whether a commit that has deleted a row which was to be locked has also put another at its key,
    /// or done more than delete where rows were looked for.
    async fn may_have_gaps_beside_gone(&self) -> Result<bool, TxnError> {
        let missing = self.state.borrow().missing.clone();
        if missing.is_empty() || self.searched.borrow().is_empty() {
            return Ok(false);
        }
        let (snapshot, now) = (self.reader.snapshot(), self.reader.now().await?);
        let changed = self.changed_among(missing, Timestamp(snapshot.0 + 1)..=now);
        let Some(changed) = changed.await?.filter(|it| it.len() <= MAX_PROBED) else {
            return Ok(true);
        };
        let gone = self.with_rows(&changed, snapshot).await?;
        if gone.is_empty() {
            return Ok(false);
        }
        let commits = self.reader.commits_to(gone.clone(), now).await?;
        let (Some(&first), Some(&last)) = (commits.first(), commits.last()) else {
            return Ok(true);
        };
        let mut searched = self.searched.borrow().clone();
        (gone.iter()).for_each(|key| searched.add_key(&replacement_marker(key)));
        let Some(mut others) = self.changed_among(searched, first..=last).await? else {
            return Ok(true);
        };
        let mut judged = BTreeSet::from_iter(gone);
        judged.extend(self.state.borrow().newer.iter().map(|it| it.0.clone()));
        others.retain(|key| !judged.contains(key));
        // The entries of those rows have gone from any index that was searched.
        if others.len() <= MAX_PROBED {
            let old = self.with_rows(&others, snapshot).await?;
            let kept = BTreeSet::from_iter(self.with_rows(&old, last).await?);
            judged.extend(old.into_iter().filter(|key| !kept.contains(key)));
        }
        let mut suspects = Notes::default();
        (others.iter().filter(|key| !judged.contains(*key))).for_each(|key| suspects.add_key(key));
        self.has_changed(suspects, &commits).await
    }

    /// Those of `keys` that have rows at `timestamp`.
    async fn with_rows(&self, keys: &[Key], timestamp: Timestamp) -> Result<Vec<Key>, TxnError> {
        let (reader, mut found) = (self.reader.later(timestamp), Vec::new());
        for keys in keys.chunks(ROWS_COMPARED_AT_ONCE) {
            let rows = keys.iter().zip(reader.get(keys).await?);
            found.extend(rows.filter_map(|(key, row)| row.map(|_| key.clone())));
        }
        Ok(found)
    }

    /// For rows of which a version newer than the snapshot may have been judged.
    pub async fn note_judged(&self, keys: Vec<Key>) -> Result<(), TxnError> {
        let size = |key: &Key| size_of::<Key>() + key.as_bytes().len();
        self.state.borrow_mut().undated_bytes += keys.iter().map(size).sum::<usize>();
        self.state.borrow_mut().undated.extend(keys);
        let is_full = self.state.borrow().undated.len() > MAX_UNDATED;
        match is_full {
            true => self.date(self.reader.now().await?).await,
            false => Ok(()),
        }
    }

    /// For a row whose snapshot's version was shown under KEY SHARE.
    pub fn note_shared(&self, key: &Key) {
        self.state.borrow_mut().shared_tables.insert(key.table());
        self.reader.note_keys([key]);
    }

    /// For the version of a judged row that was shown under KEY SHARE.
    pub fn note_unguarded(&self, key: &Key, row: &Bytes) {
        let state = &mut *self.state.borrow_mut();
        state.shared_tables.insert(key.table());
        state.unguarded.push((key.clone(), row.clone()));
    }

    /// May be asked again as the statement goes on.
    pub async fn is_torn(&self) -> Result<bool, TxnError> {
        let (is_mixed, is_dated) = {
            let state = self.state.borrow();
            let is_dated = state.undated.is_empty() && state.newly_seen.is_empty();
            let has_read = !(state.checked.is_empty() && self.unchecked.borrow().is_empty());
            (has_read || !state.unguarded.is_empty(), is_dated)
        };
        if !is_mixed {
            return Ok(false);
        }
        if !is_dated {
            let now = self.reader.now().await?;
            self.date(now).await?;
            self.note_overtaken(now).await?;
        }
        if self.state.borrow().seen.is_empty() {
            return Ok(false);
        }
        let unchecked = self.unchecked.take();
        let (newly_seen, checked) = {
            let state = &mut *self.state.borrow_mut();
            let newly_seen = mem::take(&mut state.newly_seen);
            let checked = (!newly_seen.is_empty()).then(|| state.checked.clone());
            state.checked.absorb(unchecked.clone());
            (newly_seen, checked.unwrap_or_default())
        };
        let seen = self.state.borrow().seen.clone();
        let was_suspect = self.state.borrow().is_suspect;
        let is_suspect = was_suspect
            || self.has_changed(checked, &newly_seen).await?
            || self.has_changed(unchecked, &seen).await?;
        self.state.borrow_mut().is_suspect = is_suspect;
        match seen.last() {
            Some(&last) if is_suspect => self.is_stale_at(last).await,
            _ => Ok(false),
        }
    }

    /// Whether anything that was used as of the snapshot is otherwise at `timestamp`.
    ///
    /// Every commit counts here. One that was seen may have had its change to a row undone by another,
    /// and then that other has been seen in part.
    async fn is_stale_at(&self, timestamp: Timestamp) -> Result<bool, TxnError> {
        let reads = self.state.borrow().checked.clone();
        let since = Timestamp(self.reader.snapshot().0 + 1);
        let is_comparable = |key: &Key| {
            let (state, table) = (self.state.borrow(), key.table());
            state.uses.contains_key(&table) && !state.shared_tables.contains(&table)
        };
        let keys = self.changed_among(reads, since..=timestamp).await?;
        let Some(keys) = keys.filter(|keys| keys.iter().all(is_comparable)) else {
            return Ok(true);
        };
        let [before, after] = [self.reader.snapshot(), timestamp].map(|it| self.reader.later(it));
        for keys in keys.chunks(ROWS_COMPARED_AT_ONCE) {
            let (old, new) = try_join(before.get(keys), after.get(keys)).await?;
            let uses = &self.state.borrow().uses;
            for (key, rows) in keys.iter().zip(old.iter().zip(&new)) {
                let is_alike = match rows {
                    (Some(old), Some(new)) => uses[&key.table()].is_alike([old, new]),
                    (old, new) => Ok(old == new),
                };
                if !is_alike.unwrap_or(false) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Those of `reads` that have changed in the time `between`. `None` if they are too many.
    async fn changed_among(
        &self,
        reads: Notes,
        between: RangeInclusive<Timestamp>,
    ) -> Result<Option<Vec<Key>>, TxnError> {
        let Some(reads) = reads.into_reads(Timestamp(between.start().0 - 1)) else {
            return Ok(Some(Vec::new()));
        };
        let (changed, bytes) = (SharedCell::new(Vec::new()), Cell::new(0));
        let note = |key: Key| {
            bytes.update(|it| it + size_of::<Key>() + key.as_bytes().len());
            if bytes.get() <= MAX_CHANGED_BYTES {
                changed.borrow_mut().push(key);
            }
        };
        let (router, txn) = (&self.reader.shared.router, self.reader.txn);
        router.commits(txn, &reads, *between.end(), note).await?;
        Ok((bytes.get() <= MAX_CHANGED_BYTES).then(|| changed.take()))
    }

    async fn date(&self, now: Timestamp) -> Result<(), TxnError> {
        let keys = mem::take(&mut self.state.borrow_mut().undated);
        self.state.borrow_mut().undated_bytes = 0;
        let commits = self.reader.commits_to(keys, now).await?;
        let state = &mut *self.state.borrow_mut();
        let is_new = |commit: &Timestamp| state.seen.insert(*commit);
        (state.newly_seen).extend(commits.into_iter().filter(is_new));
        Ok(())
    }

    /// An unguarded row that has changed again is as stale as one that was read at the snapshot.
    async fn note_overtaken(&self, now: Timestamp) -> Result<(), TxnError> {
        let shown = self.state.borrow().unguarded.clone();
        self.reader.note_keys(&self.differing(shown, now).await?);
        Ok(())
    }

    /// The keys of those of `rows` that are not as they were at `timestamp`.
    async fn differing(
        &self,
        rows: Vec<(Key, Bytes)>,
        timestamp: Timestamp,
    ) -> Result<Vec<Key>, TxnError> {
        let keys = Vec::from_iter(rows.iter().map(|(key, _)| key.clone()));
        let then = self.reader.later(timestamp).get(&keys).await?;
        let differs = |((key, row), then): ((Key, Bytes), _)| (then != Some(row)).then_some(key);
        Ok(rows.into_iter().zip(then).filter_map(differs).collect())
    }

    /// Whether any of `commits` has changed any of `reads`.
    async fn has_changed(
        &self,
        reads: Notes,
        commits: &BTreeSet<Timestamp>,
    ) -> Result<bool, TxnError> {
        let (Some(first), Some(&last)) = (commits.first(), commits.last()) else {
            return Ok(false);
        };
        let Some(reads) = reads.into_reads(Timestamp(first.0 - 1)) else {
            return Ok(false);
        };
        let (router, txn) = (&self.reader.shared.router, self.reader.txn);
        Ok(!router
            .commits(txn, &reads, last, drop)
            .await?
            .is_disjoint(commits))
    }
}
