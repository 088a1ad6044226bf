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
//! or deleted one row, and leave a *gap* where another has been inserted, or has come to match.
//!
//! To ask only about the commits that were seen is not quite enough. One of them may have changed a row
//! to which only an earlier commit leads, as by an entry in an index. So a statement that can afford to
//! begin again is held to more: all that it shows must be as of one moment, that of the last such commit.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use base::{Key, SharedCell, TableId, Timestamp};
use bytes::Bytes;
use futures_util::future::try_join;
use types::{Expr, Padding, Selection, SqlError, Value, row};

use crate::notes::Notes;
use crate::{Reader, TxnError};

/// More judged rows than this are looked into at once, so that their keys need not be kept.
const MAX_UNDATED: usize = 4096;
/// With newer versions of more bytes than this, a gap is suspected without a look at them.
const MAX_NEWER_BYTES: usize = 64 << 10;
/// So it is if more rows than this would have to be read, to tell whether there is one.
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
    /// Notes what it reads in `consulted`.
    chooser: Reader,
    /// What has been read only to choose the rows that are locked.
    consulted: Rc<SharedCell<Notes>>,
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
    /// Whether any lock has had SKIP LOCKED.
    skips: bool,
    /// Whether it has chosen by the table that it locks.
    may_be_a_claim: bool,
    /// How many newer versions it has locked, less those that then failed its conditions.
    newer_kept: usize,
    /// Whether the newer version of a row may have other partners in a join than the old one had.
    has_other_partners: bool,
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

struct Wish {
    selection: Arc<Selection>,
    parameters: Arc<[Value]>,
}

impl Wish {
    fn has_same_filter(&self, other: &Self) -> bool {
        let mut unseen = Vec::from_iter(&self.selection.filter);
        while let Some(expr) = unseen.pop() {
            if let Expr::Parameter(at) = expr {
                let values = self.parameters.get(*at).zip(other.parameters.get(*at));
                if !values.is_some_and(|(own, other)| own.is_identical(other)) {
                    return false;
                }
            }
            unseen.extend(expr.operands());
        }
        self.selection.filter == other.selection.filter
    }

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
        let ((sampler, sampled), (chooser, consulted)) = (noting(), noting());
        Self {
            reader,
            unchecked,
            searcher,
            searched,
            sampler,
            sampled,
            chooser,
            consulted,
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
            &self.consulted.borrow(),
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

    /// Whether anything has been read with that.
    pub fn has_read(&self) -> bool {
        !(self.state.borrow().checked.is_empty() && self.unchecked.borrow().is_empty())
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

    /// For what is read only to choose the rows that are locked.
    pub fn chooser(&self) -> &Reader {
        &self.chooser
    }

    pub fn note_other_partners(&self) {
        self.state.borrow_mut().has_other_partners = true;
    }

    pub fn note_claim(&self) {
        self.state.borrow_mut().may_be_a_claim = true;
    }

    pub fn note_newer_dropped(&self, count: usize) {
        let state = &mut *self.state.borrow_mut();
        state.newer_kept = state.newer_kept.saturating_sub(count);
    }

    /// Whether it has only lost to others the rows that it chose. They would choose as it did again.
    fn is_a_lost_claim(&self) -> bool {
        let state = self.state.borrow();
        state.may_be_a_claim && state.newer_kept == 0
    }

    pub fn note_skipping(&self) {
        self.state.borrow_mut().skips = true;
    }

    /// Whether it takes any rows that it can get, as a queue's worker does, and not all that match.
    fn takes_any(&self) -> bool {
        self.state.borrow().skips || !self.sampled.borrow().is_empty()
    }

    /// For a search with the sampler that has not found enough, and so has locked all that it found.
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
        let is_alike = (wishes.get(&table))
            .is_none_or(|it| it.as_ref().is_some_and(|it| it.has_same_filter(&wish)));
        wishes.insert(table, is_alike.then_some(wish));
    }

    pub fn note_newer(&self, key: &Key, row: &Bytes) {
        let state = &mut *self.state.borrow_mut();
        state.renewed.add_key(key);
        state.newer_kept += 1;
        state.newer_bytes += key.as_bytes().len() + row.len();
        if state.newer_bytes <= MAX_NEWER_BYTES {
            state.newer.push((key.clone(), row.clone()));
        }
    }

    /// For a key at which a lock has found no row.
    pub fn note_missing(&self, key: &Key) {
        self.state.borrow_mut().missing.add_key(key);
    }

    /// Whether it might have chosen other rows, with a snapshot at the last commit that it shows.
    /// The rows that it has changed count as shown if it `minds_writes`.
    pub async fn has_gap(&self, minds_writes: bool) -> Result<bool, TxnError> {
        // A row that one search has locked may now be wanted by another, which has another filter.
        let has_one_filter =
            |key: &Key| !matches!(self.state.borrow().wishes.get(&key.table()), Some(None));
        let mut searched = self.searched.borrow().clone();
        if !searched.is_empty() {
            let state = self.state.borrow();
            if state.has_other_partners || state.newer_bytes > MAX_NEWER_BYTES {
                return Ok(true);
            }
            let settled = state.newer.iter().filter(|(key, _)| has_one_filter(key));
            settled.for_each(|(key, _)| searched.remove_key(key));
            searched.absorb(state.missing.clone());
        }
        let consulted = match self.takes_any() || self.is_a_lost_claim() {
            true => Notes::default(),
            false => self.consulted.borrow().clone(),
        };
        if searched.is_empty() && consulted.is_empty() {
            return Ok(false);
        }
        let mut last = self.last_shown().await?;
        if minds_writes {
            if !self.state.borrow().undated.is_empty() {
                self.date(self.reader.now().await?).await?;
            }
            last = last.max(self.state.borrow().seen.last().copied());
        }
        let Some(last) = last else {
            return Ok(false);
        };
        let Some(mut changed) = self.changed_among(searched, last).await? else {
            return Ok(true);
        };
        // Or by another scan, which has other bounds.
        if self.state.borrow().spans_searched == 1 {
            changed.retain(|key| !(has_one_filter(key) && self.state.borrow().renewed.covers(key)));
        }
        Ok(changed.len() > MAX_PROBED
            || self.would_choose_any(&changed, last).await?
            || self.is_stale_at(consulted, last).await?)
    }

    /// The last commit to a row that a lock has found newer or gone. `None` if all are as in the snapshot.
    async fn last_shown(&self) -> Result<Option<Timestamp>, TxnError> {
        let (mut met, missing, newer) = {
            let state = self.state.borrow();
            (
                state.renewed.clone(),
                state.missing.clone(),
                state.newer.clone(),
            )
        };
        if met.is_empty() && missing.is_empty() {
            return Ok(None);
        }
        let (snapshot, now) = (self.reader.snapshot(), self.reader.now().await?);
        let mut gone = Notes::default();
        match self.changed_among(missing.clone(), now).await? {
            Some(keys) if keys.len() <= MAX_PROBED => {
                (self.with_rows(&keys, snapshot).await?.iter()).for_each(|key| gone.add_key(key));
            }
            _ => gone = missing,
        }
        let is_all_kept = self.state.borrow().newer_bytes <= MAX_NEWER_BYTES;
        if gone.is_empty() && is_all_kept && self.differing(newer, snapshot).await?.is_empty() {
            return Ok(None);
        }
        // A row that is back at its old value counts too, since it shows both of its commits.
        met.absorb(gone);
        let Some(met) = met.into_reads(snapshot) else {
            return Ok(None);
        };
        let (router, txn) = (&self.reader.shared.router, self.reader.txn);
        Ok(router.commits(txn, &met, now, drop).await?.pop_last())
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

    /// May be asked again as the statement goes on. If it `is_strict`, a change by any commit up to the
    /// last that was seen counts, but for a statement that takes any rows.
    pub async fn is_torn(&self, is_strict: bool) -> Result<bool, TxnError> {
        let (is_mixed, is_dated) = {
            let state = self.state.borrow();
            let is_dated = state.undated.is_empty() && state.newly_seen.is_empty();
            (self.has_read() || !state.unguarded.is_empty(), is_dated)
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
            Some(&last) if is_suspect || is_strict && !self.takes_any() => {
                let checked = self.state.borrow().checked.clone();
                self.is_stale_at(checked, last).await
            }
            _ => Ok(false),
        }
    }

    /// Whether anything that was used of `reads`, as of the snapshot, is otherwise at `timestamp`.
    ///
    /// Every commit counts here. One that was seen may have had its change to a row undone by another,
    /// and then that other has been seen in part.
    async fn is_stale_at(&self, reads: Notes, timestamp: Timestamp) -> Result<bool, TxnError> {
        let is_comparable = |key: &Key| {
            let (state, table) = (self.state.borrow(), key.table());
            state.uses.contains_key(&table) && !state.shared_tables.contains(&table)
        };
        let keys = self.changed_among(reads, timestamp).await?;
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

    /// Those of `reads` that have changed since the snapshot, up to `through`. `None` if they are too many.
    async fn changed_among(
        &self,
        reads: Notes,
        through: Timestamp,
    ) -> Result<Option<Vec<Key>>, TxnError> {
        let Some(reads) = reads.into_reads(self.reader.snapshot()) else {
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
        router.commits(txn, &reads, through, note).await?;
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
