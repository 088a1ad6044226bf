//! Changes that are older than the tail, sorted by the store itself.
//!
//! One walk of the shard copies them to `Space::Local`, under `number ++ commit ++ key`. So however long
//! a backlog is, it takes one walk and a page of memory. Its number is random, and whatever lies under
//! another than a listed backlog's is *litter*, as after a crash.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow::{Break, Continue};
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{GroupId, Instant, Timestamp};
use protocol::Refusal;
use protocol::changes::{ChangeRef, Cursor, ReadChanges};
use storage::{Batch, DiskError, Space, View};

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

#[derive(Default)]
pub struct Backlogs {
    listed: RefCell<Vec<Rc<Backlog>>>,
    is_swept: Cell<bool>,
    is_sweeping: Cell<bool>,
}

pub struct Backlog {
    number: u64,
    /// Whose slots it is of.
    leader: Weak<Leader>,
    /// It has the commits above this,
    after: Timestamp,
    /// up to this.
    through: Timestamp,
    is_ready: Cell<bool>,
    used_at: Cell<Instant>,
    life: Cell<Duration>,
}

impl Backlog {
    fn is_of(&self, leader: &Rc<Leader>) -> bool {
        self.leader.as_ptr() == Rc::as_ptr(leader)
    }
}

impl Backlogs {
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
        let covers = |it: &&Rc<Backlog>| {
            it.is_of(leader) && it.after < from.commit && from.commit <= it.through
        };
        if let Some(found) = backlogs.listed.borrow().iter().find(covers) {
            found.used_at.set(now);
            return found.is_ready.get().then(|| found.clone());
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
            after: from.resolved(),
            through,
            is_ready: Cell::default(),
            used_at: now.into(),
            life: LIFE.into(),
        });
        backlogs.listed.borrow_mut().push(backlog.clone());
        let (replica, own) = (self.clone(), leader.clone());
        leader.spawn(async move {
            match replica.fill(&own, &backlog).await {
                Ok(()) => backlog.is_ready.set(true),
                Err(_) => (replica.readers.backlogs).retain(|it| it.number != backlog.number),
            }
            replica.readers.wake();
        });
        None
    }

    async fn fill(&self, leader: &Leader, backlog: &Backlog) -> Result<(), Refusal> {
        base::rare!("shard: changes are sorted into a backlog");
        let (node, readers) = (&self.node, &self.readers);
        let is_resolved = || self.state.borrow().resolved >= backlog.through;
        readers.progressed.wait_until(is_resolved).await;
        let scope = Scope {
            slots: leader.slots,
            end: None,
            after: backlog.after,
            through: Some(backlog.through),
        };
        let mut next = Some(walk::Cursor::default());
        while let Some(from) = next {
            let mut page = self.walk_history(leader, scope.clone(), from).await?;
            next = page.next.take();
            let (group, number) = (leader.group(), backlog.number);
            let batch = node.host.offload(move || puts(group, number, &page)).await;
            self.await_room().await;
            let listed = readers.backlogs.listed.borrow();
            if !listed.iter().any(|it| it.number == number) {
                return Err(Refusal::AskAgain);
            }
            node.host.or_halt(node.store.write(&batch));
        }
        Ok(())
    }

    pub(super) async fn read_backlog(&self, backlog: &Backlog, request: ReadChanges) -> Filled {
        let (host, group) = (&self.node.host, self.shard.into());
        let (store, number) = (self.node.store.freeze(group), backlog.number);
        let end = Cursor::after(backlog.through);
        let page = host.offload(move || read(&*store, group, number, end, &request));
        let (changes, next) = host.or_halt(page.await);
        backlog.life.set(match next.commit > backlog.through {
            true => SHORT_LIFE,
            false => LIFE,
        });
        (changes, next)
    }

    pub(super) fn tidy_backlogs(self: &Rc<Self>) {
        let (backlogs, now, leader) = (&self.readers.backlogs, self.node.host.now(), self.leader());
        let horizon = self.state.borrow().bounds.horizon;
        backlogs.retain(|backlog| {
            leader.as_ref().is_some_and(|it| backlog.is_of(it))
                && now - backlog.used_at.get() < backlog.life.get()
                && backlog.through >= horizon
        });
        if !backlogs.is_swept.get() && !backlogs.is_sweeping.replace(true) {
            backlogs.is_swept.set(true);
            self.node.host.spawn(self.clone().sweep_litter());
        }
    }

    async fn sweep_litter(self: Rc<Self>) {
        let (node, backlogs, group) = (&self.node, &self.readers.backlogs, self.shard.into());
        let mut next = Some(vec![PREFIX]);
        while let Some(start) = next {
            let listed = Vec::from_iter(backlogs.listed.borrow().iter().map(|it| it.number));
            let (store, max_bytes) = (node.store.freeze(group), node.settings.page_bytes);
            let found = move || deletions(&*store, group, &start, &listed, max_bytes);
            let batch;
            (batch, next) = node.host.or_halt(node.host.offload(found).await);
            if !batch.is_empty() {
                self.await_room().await;
                node.host.or_halt(node.store.write(&batch));
            }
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
