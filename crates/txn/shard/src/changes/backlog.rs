//! Changes that are older than the tail, sorted by the store itself.
//!
//! One walk of the shard copies them to `Space::Local`, under `number ++ commit ++ key`. So however long
//! a backlog is, it takes one walk and a page of memory. Its number is random, and whatever lies under
//! another than a listed backlog's is *litter*, as after a crash.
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
use super::page::{Filled, PageBuilder};
use crate::leader::Leader;
use crate::replica::Replica;
use crate::resolved::walk::{self, Scope};

/// The Raft group's own keys in that space are words.
const PREFIX: u8 = 0;
/// While a shard has this many, a reader that needs another waits.
const MAX_BACKLOGS: usize = 8;
/// How long an unread backlog is kept. A slow reader may take minutes over a page from each shard.
const LIFE: Duration = Duration::from_secs(600);
/// The same, if its last reader reached its end, or if another needs its place.
const SHORT_LIFE: Duration = Duration::from_secs(5);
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
    start: Cursor,
    /// up to this commit, unless it is in memory and they do not all fit.
    through: Timestamp,
    /// Set once it is ready.
    contents: OnceCell<Contents>,
    /// Otherwise whatever lies under its number is litter.
    takes_disk: Cell<bool>,
    used_at: Cell<Instant>,
    life: Cell<Duration>,
}

enum Contents {
    OnDisk,
    InMemory(Earliest),
}

impl Backlog {
    fn covers(&self, place: &Cursor) -> bool {
        self.start <= *place
            && match self.contents.get() {
                Some(Contents::InMemory(earliest)) => place < earliest.end(),
                Some(Contents::OnDisk) | None => place.commit <= self.through,
            }
    }

    fn scope(&self, leader: &Leader) -> Scope {
        Scope {
            slots: leader.slots,
            end: None,
            keys: None,
            after: self.start.resolved(),
            through: Some(self.through),
        }
    }

    fn is_of(&self, leader: &Rc<Leader>) -> bool {
        self.leader.as_ptr() == Rc::as_ptr(leader)
    }
}

impl Backlogs {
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
            backlogs.retain(|it| it.life.get() == LIFE && now - it.used_at.get() < SHORT_LIFE);
        }
        if backlogs.listed.borrow().len() >= MAX_BACKLOGS {
            return None;
        }
        let backlog = Rc::new(Backlog {
            number: self.node.host.random(),
            leader: Rc::downgrade(leader),
            start: from.clone(),
            through,
            contents: OnceCell::new(),
            takes_disk: true.into(),
            used_at: now.into(),
            life: LIFE.into(),
        });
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
        Ok(Contents::InMemory(
            self.sort_in_memory(leader, backlog).await?,
        ))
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
        let (start, end) = (backlog.start.clone(), Cursor::after(backlog.through));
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

    pub(super) async fn read_backlog(&self, backlog: &Backlog, request: ReadChanges) -> Filled {
        let (changes, next) = match backlog.contents.get().expect("it is ready") {
            Contents::InMemory(earliest) => earliest.read(&request),
            Contents::OnDisk => {
                let (host, group) = (&self.node.host, self.shard.into());
                let (store, number) = (self.node.store.freeze(group), backlog.number);
                let end = Cursor::after(backlog.through);
                let page = host.offload(move || read(&*store, group, number, end, &request));
                host.or_halt(page.await)
            }
        };
        backlog.life.set(match backlog.covers(&next) {
            true => LIFE,
            false => SHORT_LIFE,
        });
        (changes, next)
    }

    pub(super) fn tidy_backlogs(self: &Rc<Self>) {
        let (backlogs, now, leader) = (&self.readers.backlogs, self.node.host.now(), self.leader());
        let horizon = self.state.borrow().bounds.horizon;
        let is_in_the_way = |it: &Backlog| {
            matches!(it.contents.get(), Some(Contents::OnDisk))
                && self.node.medium.is_below(Floor::Filling)
        };
        backlogs.retain(|backlog| {
            leader.as_ref().is_some_and(|it| backlog.is_of(it))
                && now - backlog.used_at.get() < backlog.life.get()
                && backlog.through >= horizon
                && !is_in_the_way(backlog)
        });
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
                (backlogs.listed.borrow().iter())
                    .filter_map(|it| it.takes_disk.get().then_some(it.number)),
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

fn read(
    store: &dyn View,
    group: GroupId,
    number: u64,
    end: Cursor,
    request: &ReadChanges,
) -> Result<Filled, DiskError> {
    let [first, last] = [&request.from, &end].map(|it| stored_key(number, it.commit, &it.key));
    let (mut page, mut next) = (PageBuilder::new(request), Ok(end));
    let mut visit = |_: &[u8], mut value: &[u8]| match ChangeRef::take(&mut value) {
        Ok(change) if !page.is_full() => {
            page.pass(change);
            Continue(())
        }
        change => {
            next = change.map(|it| it.cursor());
            Break(())
        }
    };
    store.scan(group, Space::Local, &first, Some(&last), &mut visit)?;
    Ok(page.end_at(next?))
}

/// Deletes some litter from `start` on, and says where to go on.
fn deletions(
    store: &dyn View,
    group: GroupId,
    start: &[u8],
    listed: &[u64],
    max_bytes: usize,
) -> Result<(Batch, Option<Vec<u8>>), DiskError> {
    let (mut batch, mut read_bytes, mut next) = (Batch::default(), 0, None);
    let mut visit = |key: &[u8], value: &[u8]| {
        let has_key = |number: &&u64| key[1..].starts_with(&number.to_be_bytes());
        next = match listed.iter().find(has_key) {
            Some(&number) => Some(stored_key(number, Timestamp(u64::MAX), &[])),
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
