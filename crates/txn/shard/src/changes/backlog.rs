//! Changes that are older than the tail, sorted by the store itself.
//!
//! One walk of the shard copies them to `Space::Local`, under `number ++ commit ++ key`. So however long
//! a backlog is, it takes one walk and a page of memory. Its number is random, and whatever lies under
//! another than a listed backlog's is *litter*, as after a crash.
//!
//! While it has a reader, it [grows](super::overflow) at its end by what the tail is about to evict, and is
//! trimmed at its start. What it gains so is stored in *blocks* of changes, each under the key of its last.
//!
//! A backlog takes only room that the disk has to spare, and gives that up if the disk fills. A reader
//! that merely waited would keep its hold on history, and so on the room. So a backlog is then sorted in
//! memory, where it has only the [earliest](super::earliest) changes, and the rest take further walks.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::ControlFlow::{Break, Continue};
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{GroupId, Instant, Timestamp};
use protocol::Refusal;
use protocol::changes::{ChangeRef, Cursor, ReadChanges};
use storage::{Batch, DiskError, Floor, Space, View};

use super::earliest::Earliest;
use super::overflow::TailExtent;
use super::page::{Filled, PageBuilder};
use crate::leader::Leader;
use crate::replica::Replica;
use crate::resolved::walk::{self, Scope};

/// The Raft group's own keys in that space are words.
const PREFIX: u8 = 0;
/// While a shard has this many, a reader that needs another waits.
const MAX_BACKLOGS: usize = 8;
/// How long an unread backlog is kept if no reader is expected, or if another needs its place.
const LIFE: Duration = Duration::from_secs(5);
/// A backlog keeps this much of what its readers have passed. One that reconnects starts a little earlier.
const KEPT_BEHIND: Duration = Duration::from_secs(60);
const BLOCK_BYTES: usize = 16 << 10;
const ROOM_PAUSE: Duration = Duration::from_millis(10);
/// After a backlog has not fitted on the disk, no other is tried there for this long.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(60);
/// So many backlogs in memory take as much as a tail.
const BACKLOGS_IN_A_TAIL: usize = 4;

#[derive(Default)]
pub struct Backlogs {
    listed: RefCell<Vec<Rc<Backlog>>>,
    is_swept: Cell<bool>,
    is_sweeping: Cell<bool>,
    no_room_until: Cell<Instant>,
}

pub struct Backlog {
    number: u64,
    /// Whose slots it is of.
    leader: Weak<Leader>,
    /// It has the changes from this on,
    start: RefCell<Cursor>,
    /// to just before this.
    end: RefCell<Cursor>,
    /// The last commit that its walk is to find. Any later changes come from the tail.
    through: Timestamp,
    /// Set once it is ready.
    contents: OnceCell<Contents>,
    /// Otherwise whatever lies under its number is litter.
    takes_disk: Cell<bool>,
    used_at: Cell<Instant>,
    is_growing: Cell<bool>,
}

enum Contents {
    OnDisk,
    InMemory(Earliest),
}

impl Backlog {
    fn new(leader: &Rc<Leader>, start: Cursor, through: Timestamp) -> Rc<Self> {
        let host = &leader.node.host;
        Rc::new(Self {
            number: host.random(),
            leader: Rc::downgrade(leader),
            start: start.into(),
            end: Cursor::after(through).into(),
            through,
            contents: OnceCell::new(),
            takes_disk: true.into(),
            used_at: host.now().into(),
            is_growing: Cell::default(),
        })
    }

    pub(super) fn end(&self) -> Cursor {
        self.end.borrow().clone()
    }

    pub(super) fn stop_growing(&self) {
        self.is_growing.set(false);
    }

    fn covers(&self, place: &Cursor) -> bool {
        *self.start.borrow() <= *place && *place < *self.end.borrow()
    }

    /// Whether the tail has all that follows it, so that it can grow.
    fn reaches(&self, tail: TailExtent) -> bool {
        self.takes_disk.get() && tail.start < self.end.borrow().commit
    }

    /// Whether it covers `place`, or is about to grow over it.
    fn will_cover(&self, place: &Cursor, tail: Option<TailExtent>) -> bool {
        let is_next = |tail| self.reaches(tail) && tail.is_in_older_half(place);
        self.covers(place) || *self.start.borrow() <= *place && tail.is_some_and(is_next)
    }

    /// Gives up the commits before `first`, if they take half of its time. Returns whether it has.
    fn trim(&self, first: Timestamp) -> bool {
        let (mut start, end) = (self.start.borrow_mut(), self.end.borrow());
        let is_due = matches!(self.contents.get(), Some(Contents::OnDisk))
            && first.0 > start.commit.0.midpoint(end.commit.0);
        if is_due {
            *start = Cursor::after(Timestamp(first.0 - 1));
        }
        is_due
    }

    fn scope(&self, leader: &Leader) -> Scope {
        Scope {
            slots: leader.slots,
            end: None,
            keys: None,
            after: self.start.borrow().resolved(),
            through: Some(self.through),
        }
    }

    fn is_of(&self, leader: &Rc<Leader>) -> bool {
        self.leader.as_ptr() == Rc::as_ptr(leader)
    }
}

impl Backlogs {
    /// Whether any can still grow from the tail.
    pub(super) fn reach(&self, tail: TailExtent) -> bool {
        self.listed.borrow().iter().any(|it| it.reaches(tail))
    }

    fn check_listed(&self, backlog: &Backlog) -> Result<(), Refusal> {
        let is_listed = (self.listed.borrow().iter()).any(|it| it.number == backlog.number);
        is_listed.then_some(()).ok_or(Refusal::AskAgain)
    }

    fn retain(&self, is_kept: impl Fn(&Backlog) -> bool) {
        let mut listed = self.listed.borrow_mut();
        if listed.extract_if(.., |it| !is_kept(it)).count() > 0 {
            self.is_swept.set(false);
        }
    }
}

impl Replica {
    /// The backlog that `from` lies in, if it is ready. If there is none, one is begun, up to `through`.
    pub(super) fn backlog(
        self: &Rc<Self>,
        leader: &Rc<Leader>,
        from: &Cursor,
        through: Timestamp,
    ) -> Option<Rc<Backlog>> {
        let (backlogs, now) = (&self.readers.backlogs, self.node.host.now());
        let covers = |it: &&Rc<Backlog>| it.is_of(leader) && it.covers(from);
        if let Some(found) = backlogs.listed.borrow().iter().find(covers) {
            found.used_at.set(now);
            return found.contents.get().map(|_| found.clone());
        }
        if backlogs.listed.borrow().len() >= MAX_BACKLOGS {
            let tail = self.tail_extent();
            let is_awaited =
                |it: &Backlog| it.contents.get().is_none() || self.first_reader(it, tail).is_some();
            backlogs.retain(|it| is_awaited(it) && now - it.used_at.get() < LIFE);
        }
        if backlogs.listed.borrow().len() >= MAX_BACKLOGS {
            return None;
        }
        let backlog = Backlog::new(leader, from.clone(), through);
        backlogs.listed.borrow_mut().push(backlog.clone());
        let (replica, own) = (self.clone(), leader.clone());
        leader.spawn(async move {
            match replica.fill(&own, &backlog).await {
                Ok(contents) => drop(backlog.contents.set(contents)),
                Err(_) => (replica.readers.backlogs).retain(|it| it.number != backlog.number),
            }
            replica.readers.wake();
        });
        None
    }

    /// Sorts on the disk if that has room to spare, and otherwise in memory.
    async fn fill(&self, leader: &Leader, backlog: &Backlog) -> Result<Contents, Refusal> {
        base::rare!("shard: changes are sorted into a backlog");
        let (host, backlogs) = (&self.node.host, &self.readers.backlogs);
        let is_resolved = || self.state.borrow().resolved >= backlog.through;
        self.readers.progressed.wait_until(is_resolved).await;
        if backlogs.no_room_until.get() <= host.now() {
            if self.sort_on_disk(leader, backlog).await? {
                return Ok(Contents::OnDisk);
            }
            backlogs.no_room_until.set(host.now() + NO_ROOM_PAUSE);
        }
        backlog.takes_disk.set(false);
        backlogs.is_swept.set(false);
        let earliest = self.sort_in_memory(leader, backlog).await?;
        backlog.end.replace(earliest.end().clone());
        Ok(Contents::InMemory(earliest))
    }

    /// Returns whether there was room for all of it.
    async fn sort_on_disk(&self, leader: &Leader, backlog: &Backlog) -> Result<bool, Refusal> {
        let (node, mut next) = (&self.node, Some(walk::Cursor::default()));
        while let Some(from) = next {
            let mut page = self
                .walk_history(leader, backlog.scope(leader), from)
                .await?;
            next = page.next.take();
            let (group, number) = (leader.group(), backlog.number);
            let batch = node.host.offload(move || puts(group, number, &page)).await;
            self.await_room().await;
            self.readers.backlogs.check_listed(backlog)?;
            if node.medium.is_below(Floor::Spare) {
                return Ok(false);
            }
            node.host.or_halt(node.store.write(&batch));
        }
        Ok(true)
    }

    async fn sort_in_memory(
        &self,
        leader: &Leader,
        backlog: &Backlog,
    ) -> Result<Earliest, Refusal> {
        let start = backlog.start.borrow().clone();
        let end = Cursor::after(backlog.through);
        let max_bytes = self.node.settings.max_tail_bytes / BACKLOGS_IN_A_TAIL;
        let mut earliest = Earliest::new(start, end, max_bytes);
        let (mut scope, mut next) = (backlog.scope(leader), Some(walk::Cursor::default()));
        while let Some(from) = next {
            scope.through = Some(backlog.through.min(earliest.end().commit));
            let mut page = self.walk_history(leader, scope.clone(), from).await?;
            next = page.next.take();
            let offer = move || {
                page.changes().for_each(|it| earliest.offer(it));
                earliest
            };
            earliest = self.node.host.offload(offer).await;
            self.readers.backlogs.check_listed(backlog)?;
        }
        Ok(earliest)
    }

    /// The backlogs that should now grow from the tail, among them a new one for any reader that is about to need it.
    pub(super) fn begin_to_grow_backlogs(
        &self,
        leader: &Rc<Leader>,
        tail: TailExtent,
    ) -> Vec<Rc<Backlog>> {
        let backlogs = &self.readers.backlogs;
        if backlogs.no_room_until.get() > self.node.host.now() {
            return Vec::new();
        }
        let mut listed = backlogs.listed.borrow_mut();
        let lacks_backlog = |place: &Cursor| {
            tail.is_in_older_half(place)
                && !(listed.iter()).any(|it| it.is_of(leader) && it.will_cover(place, Some(tail)))
        };
        if listed.len() < MAX_BACKLOGS && self.readers.positions.earliest(lacks_backlog).is_some() {
            let backlog = Backlog::new(leader, Cursor::after(tail.start), tail.start);
            drop(backlog.contents.set(Contents::OnDisk));
            listed.push(backlog);
        }
        let is_due = |backlog: &&Rc<Backlog>| {
            backlog.is_of(leader) && backlog.reaches(tail) && !backlog.is_growing.replace(true)
        };
        listed.iter().filter(is_due).cloned().collect()
    }

    /// `changes` must be all from the backlog's end to `next`.
    pub(super) async fn append_to_backlog(
        &self,
        backlog: &Backlog,
        (changes, next): Filled,
    ) -> Result<(), Refusal> {
        let (node, backlogs) = (&self.node, &self.readers.backlogs);
        let (group, number) = (self.shard.into(), backlog.number);
        let batch = (node.host.offload(move || blocks(group, number, &changes))).await;
        self.await_room().await;
        backlogs.check_listed(backlog)?;
        if !backlog.takes_disk.get() || node.medium.is_below(Floor::Spare) {
            backlogs.no_room_until.set(node.host.now() + NO_ROOM_PAUSE);
            return Err(Refusal::AskAgain);
        }
        node.host.or_halt(node.store.write(&batch));
        backlog.end.replace(next);
        Ok(())
    }

    pub(super) async fn read_backlog(&self, backlog: &Backlog, request: ReadChanges) -> Filled {
        match backlog.contents.get().expect("it is ready") {
            Contents::InMemory(earliest) => earliest.read(&request),
            Contents::OnDisk => {
                let (host, group) = (&self.node.host, self.shard.into());
                let (store, number) = (self.node.store.freeze(group), backlog.number);
                let end = backlog.end();
                let page = host.offload(move || read(&*store, group, number, end, &request));
                host.or_halt(page.await)
            }
        }
    }

    /// The position of the earliest reader that is expected to need it.
    fn first_reader(&self, backlog: &Backlog, tail: Option<TailExtent>) -> Option<Cursor> {
        (self.readers.positions).earliest(|place| backlog.will_cover(place, tail))
    }

    pub(super) fn tidy_backlogs(self: &Rc<Self>) {
        let (backlogs, now, leader) = (&self.readers.backlogs, self.node.host.now(), self.leader());
        let (horizon, tail) = (self.state.borrow().bounds.horizon, self.tail_extent());
        let is_in_the_way = |it: &Backlog| {
            matches!(it.contents.get(), Some(Contents::OnDisk))
                && self.node.medium.is_below(Floor::Filling)
        };
        backlogs.retain(|backlog| {
            leader.as_ref().is_some_and(|it| backlog.is_of(it))
                && (now - backlog.used_at.get() < LIFE
                    || self.first_reader(backlog, tail).is_some())
                && backlog.end.borrow().touched() >= horizon
                && !is_in_the_way(backlog)
        });
        for backlog in backlogs.listed.borrow().iter() {
            let reader = self.first_reader(backlog, tail);
            let passed = reader.map_or(horizon, |it| it.commit - KEPT_BEHIND);
            if backlog.trim(passed.max(horizon)) {
                backlogs.is_swept.set(false);
            }
        }
        if !backlogs.is_swept.get() && !backlogs.is_sweeping.replace(true) {
            backlogs.is_swept.set(true);
            self.node.host.spawn(self.clone().sweep_litter());
        }
    }

    async fn sweep_litter(self: Rc<Self>) {
        let (node, backlogs, group) = (&self.node, &self.readers.backlogs, self.shard.into());
        let (mut next, mut has_deleted) = (Some(vec![PREFIX]), false);
        while let Some(start) = next {
            let listed = Vec::from_iter(
                (backlogs
                    .listed
                    .borrow()
                    .iter()
                    .filter(|it| it.takes_disk.get()))
                .map(|it| (it.number, it.start.borrow().commit)),
            );
            let (store, max_bytes) = (node.store.freeze(group), node.settings.page_bytes);
            let found = move || deletions(&*store, group, &start, &listed, max_bytes);
            let batch;
            (batch, next) = node.host.or_halt(node.host.offload(found).await);
            if !batch.is_empty() {
                self.await_room().await;
                node.host.or_halt(node.store.write(&batch));
                has_deleted = true;
            }
        }
        if has_deleted {
            // Compaction frees the room only once it sees the deletions, which a quiet node might never flush.
            node.host.or_halt(node.store.flush().await);
        }
        backlogs.is_sweeping.set(false);
    }

    async fn await_room(&self) {
        while !self.node.store.has_room_to_spare() {
            self.node.host.sleep(ROOM_PAUSE).await;
        }
    }
}

fn stored_key(number: u64, commit: Timestamp, key: &[u8]) -> Vec<u8> {
    let [number, commit] = [number, commit.0].map(u64::to_be_bytes);
    [&[PREFIX][..], &number, &commit, key].concat()
}

fn puts(group: GroupId, number: u64, page: &walk::Page) -> Batch {
    let (mut batch, mut value) = (Batch::default(), Vec::new());
    for change in page.changes() {
        value.clear();
        change.append_to(&mut value);
        let key = stored_key(number, change.commit, change.key);
        batch.put(group, Space::Local, &[&key], &[&value]);
    }
    batch
}

fn blocks(group: GroupId, number: u64, mut changes: &[u8]) -> Batch {
    let (mut batch, mut rest) = (Batch::default(), changes);
    while !rest.is_empty() {
        let last = ChangeRef::take(&mut rest).expect("it was encoded here");
        let block = &changes[..changes.len() - rest.len()];
        if block.len() >= BLOCK_BYTES || rest.is_empty() {
            let key = stored_key(number, last.commit, last.key);
            batch.put(group, Space::Local, &[&key], &[block]);
            changes = rest;
        }
    }
    batch
}

fn read(
    store: &dyn View,
    group: GroupId,
    number: u64,
    end: Cursor,
    request: &ReadChanges,
) -> Result<Filled, DiskError> {
    let [first, last] = [&request.from, &end].map(|it| stored_key(number, it.commit, &it.key));
    let (mut page, mut next) = (PageBuilder::new(request), Ok(end));
    let mut visit = |_: &[u8], mut block: &[u8]| {
        while !block.is_empty() {
            match ChangeRef::take(&mut block) {
                Ok(change)
                    if request.from.has_passed(change.commit, change.key)
                        && !base::planted!("read-a-block-from-its-start") => {}
                Ok(change) if !page.is_full() => page.pass(change),
                change => {
                    next = change.map(|it| it.cursor());
                    return Break(());
                }
            }
        }
        Continue(())
    };
    store.scan(group, Space::Local, &first, Some(&last), &mut visit)?;
    Ok(page.end_at(next?))
}

/// Deletes some litter from `start` on, and says where to go on. `listed` has each backlog's number and first commit.
fn deletions(
    store: &dyn View,
    group: GroupId,
    start: &[u8],
    listed: &[(u64, Timestamp)],
    max_bytes: usize,
) -> Result<(Batch, Option<Vec<u8>>), DiskError> {
    let (mut batch, mut read_bytes, mut next) = (Batch::default(), 0, None);
    let mut visit = |key: &[u8], value: &[u8]| {
        let has_key = |(number, first): &&(u64, Timestamp)| {
            (key[1..].strip_prefix(&number.to_be_bytes()))
                .is_some_and(|rest| *rest >= first.0.to_be_bytes()[..])
        };
        next = match listed.iter().find(has_key) {
            Some(&(number, _)) => Some(stored_key(number, Timestamp(u64::MAX), &[])),
            None if read_bytes > max_bytes => Some(key.to_vec()),
            None => {
                read_bytes += key.len() + value.len();
                batch.delete(group, Space::Local, &[key]);
                return Continue(());
            }
        };
        Break(())
    };
    store.scan(group, Space::Local, start, Some(&[PREFIX + 1]), &mut visit)?;
    Ok((batch, next))
}
