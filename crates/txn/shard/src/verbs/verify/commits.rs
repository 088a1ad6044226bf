//! Lists the commits that changed some rows between two timestamps.
//!
//! This is a read at the later one, so the oracle is asked about each prepared writer that it meets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{Break, Continue};
use std::rc::Rc;

use base::{Direction, Key, KeySpan, SlotRange, Timestamp};
use oracle::Ticket;
use protocol::{Caller, Commits, Refusal, Rows};
use storage::{DiskError, Space};

use super::{commits_between, locked_keys};
use crate::leader::Leader;
use crate::spill::Sight;
use crate::uncommitted::Uncommitted;
use crate::versions::{self, Versions};

/// One request that finds more than this fails with a conflict.
const MAX_COMMITS: usize = 1 << 17;

type Rest = Option<Vec<u8>>;

pub async fn commits(
    leader: Rc<Leader>,
    request: Commits,
) -> Result<(Vec<Timestamp>, Vec<Key>, Rest), Refusal> {
    let at = |snapshot| Caller {
        txn: request.txn,
        snapshot,
        progress: None,
    };
    leader.admit(at(request.through)).await?;
    let search = Search {
        reader: at(request.through),
        earlier: leader.sight(at(request.after)),
        later: leader.sight(at(request.through)),
        commits: BTreeSet::new(),
        changed: BTreeSet::new(),
        rivals: BTreeMap::new(),
        too_many_at: None,
    };
    let (mut search, rest) = search.run(&leader, request.rows).await?;
    leader.check_horizon(request.after)?;
    if let Some(key) = search.too_many_at {
        return Err(Refusal::Conflict(key));
    }
    let (tickets, keys): (Vec<_>, Vec<_>) = std::mem::take(&mut search.rivals).into_iter().unzip();
    let commits = commits_between(&leader, &tickets, [request.after, request.through]).await?;
    for (keys, commit) in keys.iter().zip(commits) {
        if let Some(commit) = commit {
            keys.iter().for_each(|key| search.note(key, commit));
        }
    }
    let changed = Vec::from_iter(search.changed);
    Ok((Vec::from_iter(search.commits), changed, rest))
}

struct Search {
    /// At the later timestamp.
    reader: Caller,
    earlier: Sight,
    later: Sight,
    commits: BTreeSet<Timestamp>,
    changed: BTreeSet<Key>,
    /// The rows that each prepared writer would change.
    rivals: BTreeMap<Ticket, Vec<Key>>,
    too_many_at: Option<Key>,
}

impl Search {
    /// Looks at the locks and the store as they are in one instant.
    async fn run(mut self, leader: &Leader, mut rows: Rows) -> Result<(Self, Rest), Refusal> {
        let (locked, cut) = match &rows {
            Rows::Keys(keys) => (keys.clone(), None),
            Rows::Span(_, span) if span.is_empty() => return Ok((self, None)),
            Rows::Span(slots, span) => locked_keys(leader, *slots, span),
        };
        locked.iter().for_each(|key| self.pass_lock(leader, key));
        if let (Rows::Span(_, span), Some(cut)) = (&mut rows, &cut) {
            (*span, _) = span.clone().cut_before(cut, Direction::Ascending);
        }
        let (frozen, group) = (leader.node.store.freeze(), leader.group());
        let (held, most) = (leader.slots, leader.node.settings.page_rows.max(1));
        let oldest_spiller = leader.spills.borrow().open().next();
        let walk = move || {
            let store = &*frozen;
            let versions = Versions { store, group };
            let rest = match &rows {
                Rows::Keys(keys) => self.pass_keys(versions, keys).map(|()| None),
                Rows::Span(slots, span) => self.pass_span(versions, [held, *slots], span, most),
            };
            (self, rest)
        };
        let (search, rest) = leader.node.host.offload(walk).await;
        if oldest_spiller.is_some_and(|txn| leader.may_have_sifted(txn)) {
            return Err(Refusal::AskAgain);
        }
        Ok((search, leader.node.host.or_halt(rest).or(cut)))
    }

    fn note(&mut self, key: &Key, commit: Timestamp) {
        self.commits.insert(commit);
        if !self.changed.contains(key) {
            self.changed.insert(key.clone());
        }
    }

    fn pass_lock(&mut self, leader: &Leader, key: &Key) {
        let (locks, after) = (leader.locks.borrow(), self.earlier.snapshot);
        let mut through = self.reader.snapshot;
        while let Some(version) = locks
            .unstored(key, through)
            .filter(|it| it.committed > after)
        {
            self.note(key, version.committed);
            through = Timestamp(version.committed.0 - 1);
        }
        let uncommitted = locks.get(key).and_then(|it| it.as_seen_by(self.reader));
        self.pass_uncommitted(key, uncommitted);
    }

    fn pass_uncommitted(&mut self, key: &Key, uncommitted: Option<Uncommitted>) {
        if let Some(Uncommitted::Others {
            committed,
            prepared,
            ..
        }) = uncommitted
        {
            let (added, after) = (committed.into_iter().map(|it| it.0), self.earlier.snapshot);
            (added.filter(|at| *at > after)).for_each(|at| self.note(key, at));
            for edit in prepared {
                self.rivals
                    .entry(edit.ticket)
                    .or_default()
                    .push(key.clone());
            }
        }
    }

    fn pass_keys(&mut self, versions: Versions<'_>, keys: &[Key]) -> Result<(), DiskError> {
        for key in keys {
            if let Some(latest) = versions.latest(key)? {
                self.pass_row(versions, key, latest.committed)?;
            }
        }
        Ok(())
    }

    /// Passes up to `most` of the rows of a span, of those that are in both ranges of slots.
    fn pass_span(
        &mut self,
        versions: Versions<'_>,
        slots: [SlotRange; 2],
        span: &KeySpan,
        most: usize,
    ) -> Result<Rest, DiskError> {
        let (mut rest, mut rows) = (None, 0);
        let mut pass = |key: &[u8], stored: &[u8]| {
            if rows == most {
                return Ok(Some(key.to_vec()));
            }
            rows += 1;
            let (stamp, _) = versions::split(stored)?;
            let is_read = |slot| slots.iter().all(|it| it.contains(slot));
            if !self.earlier.shows(stamp) && Key::slot_in(key).is_some_and(is_read) {
                self.pass_row(versions, &versions::key(key)?, stamp)?;
            }
            Ok(None)
        };
        let mut visit = |key: &[u8], stored: &[u8]| {
            rest = pass(key, stored).transpose();
            rest.as_ref().map_or(Continue(()), |_| Break(()))
        };
        let (Versions { store, group }, end) = (versions, Some(&span.end[..]));
        store.scan(group, Space::Latest, &span.start, end, &mut visit)?;
        rest.transpose()
    }

    /// Goes back through a row's versions, from the one with this stamp.
    fn pass_row(
        &mut self,
        versions: Versions<'_>,
        key: &Key,
        mut stamp: Timestamp,
    ) -> Result<(), DiskError> {
        while !self.earlier.shows(stamp) && self.too_many_at.is_none() {
            if self.later.shows(stamp) {
                self.note(key, self.earlier.commit_of(stamp));
            }
            self.pass_uncommitted(key, self.later.uncommitted(stamp, None));
            self.too_many_at = (self.commits.len() > MAX_COMMITS).then(|| key.clone());
            match versions.replaced_at(key.as_bytes(), stamp)? {
                Some(replaced) => stamp = replaced.committed,
                None => break,
            }
        }
        Ok(())
    }
}
