//! The one task that moves all of a thread's groups, a turn at a time.
//!
//! A turn takes in whatever has happened, lets each group that it touched respond, and then makes
//! one write to the log and one to the store. It never waits for the disk: a write that ends is
//! one more thing that has happened. While the store has no room nothing is applied, which holds
//! back proposals, and heartbeats and votes go on.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::mem;
use std::rc::Rc;
use std::task::{self, Poll};

use base::{BootId, GroupId, Instant, LocalFuture, Phase};
use storage::{DiskError, Durability};

use crate::Member;
use crate::agenda::Mail;
use crate::commons::{each_once, lock};
use crate::context::{Context, TICK};
use crate::group::{Group, MAX_INHERITED_BYTES, Writes};
use crate::log_room::LogRoom;

/// A node is quiet if in this many ticks it applies less than its [`Driver::trickle_bytes`].
const QUIET_TICKS: u32 = 100;
const TRICKLES_IN_A_FLUSH: usize = 128;
/// While the log is short of room, the store is flushed and the log purged this often, however few the writes.
const TICKS_BETWEEN_PURGES: u32 = 30;

pub type Groups = BTreeMap<GroupId, Group>;

type DiskWork = LocalFuture<'static, Result<(), DiskError>>;
type LogWrite = (DiskWork, Instant, Vec<(GroupId, BootId)>);

pub struct Driver {
    context: Rc<Context>,
    writes: Writes,
    /// Log writes under way, oldest first, each with its start and the groups that wait for its sync.
    log_writes: VecDeque<LogWrite>,
    flush: Option<DiskWork>,
    /// The next flush is due at this much. It varies, so that nodes do not flush together.
    flush_at_bytes: usize,
    /// How much was unflushed when the present lull began, and for how many ticks that has lasted.
    lull: (usize, u32),
    /// Whether the log is so short of room that any unflushed entry is worth a flush.
    is_flush_urgent: bool,
    next_tick: LocalFuture<'static, ()>,
}

/// What the disk and the clock have done since the last turn.
#[derive(Default)]
struct Events {
    synced: Vec<(GroupId, BootId)>,
    flushed: bool,
    ticked: bool,
}

impl Driver {
    pub fn new(context: &Rc<Context>) -> Self {
        Self {
            context: context.clone(),
            writes: Writes::default(),
            log_writes: VecDeque::new(),
            flush: None,
            flush_at_bytes: draw_flush_bytes(context),
            lull: (0, 0),
            is_flush_urgent: false,
            next_tick: context.links.pause(TICK),
        }
    }

    pub async fn run(mut self, groups: Rc<RefCell<Groups>>) {
        loop {
            let events = poll_fn(|task| self.poll_events(task)).await;
            self.context.host.end_of_turn(Phase::Act).await;
            let groups = &mut groups.borrow_mut();
            self.context.group_count.set(groups.len());
            self.check_store(&events);
            self.take_in(&events, groups);
            self.respond(&events, groups);
            self.context.turn_ended.notify();
        }
    }

    fn poll_events(&mut self, task: &mut task::Context<'_>) -> Poll<Events> {
        let host = &self.context.host;
        let mut events = Events::default();
        while let Some((write, began, groups)) = self.log_writes.front_mut()
            && let Poll::Ready(result) = write.as_mut().poll(task)
        {
            host.or_halt(result);
            (self.context.commons.throttle).note_delay(host.now() - *began);
            events.synced.append(groups);
            self.log_writes.pop_front();
        }
        if let Some(flush) = &mut self.flush
            && let Poll::Ready(result) = flush.as_mut().poll(task)
        {
            host.or_halt(result);
            events.flushed = true;
            self.flush = None;
        }
        if self.next_tick.as_mut().poll(task).is_ready() {
            events.ticked = true;
            self.next_tick = self.context.links.pause(TICK);
        }
        let has_work = self.context.agenda.has_work(task.waker());
        if has_work || events.ticked || events.flushed || !events.synced.is_empty() {
            return Poll::Ready(events);
        }
        Poll::Pending
    }

    /// Nothing tells of new room, but each tick gives every group a turn.
    fn check_store(&self, events: &Events) {
        let ticks = &self.context.congested_ticks;
        ticks.set(match self.context.disk.store.has_room() {
            true => None,
            false => Some((ticks.get().unwrap_or(0)).saturating_add(events.ticked.into())),
        });
    }

    fn check_log_room(&mut self) {
        let context = &self.context;
        let room = LogRoom::on(&context.disk);
        if context.log_room.replace(room) == LogRoom::Ample && room != LogRoom::Ample {
            tracing::warn!(
                "the disk is short of room, so no log is kept for replicas that are away"
            );
        }
        self.is_flush_urgent =
            room != LogRoom::Ample && context.ticks.get().is_multiple_of(TICKS_BETWEEN_PURGES);
        if self.is_flush_urgent {
            context.disk.log.purge();
        }
    }

    /// The disk's news comes first, while each log is as the last turn left it, and the tick last,
    /// so that no peer is thought silent while its message lies unread.
    fn take_in(&mut self, events: &Events, groups: &mut Groups) {
        let agenda = self.context.agenda.clone();
        for &(id, boot) in &events.synced {
            if let Some(group) = due(&self.context, groups, id) {
                group.log_synced(boot);
            }
        }
        if events.flushed {
            for (&id, group) in groups.iter_mut() {
                group.flush_ended();
                agenda.add(id);
            }
        }
        for mail in agenda.take_mail() {
            self.deliver(mail, groups);
        }
        if events.ticked {
            self.context.ticks.update(|it| it.wrapping_add(1));
            self.context.stalls.tick(self.context.host.now());
            self.context.commons.throttle.tick(self.context.host.now());
            self.check_log_room();
            for (&id, group) in groups.iter_mut() {
                group.tick();
                agenda.add(id);
            }
        }
    }

    /// Mail for a group that is not open is lost.
    fn deliver(&mut self, mail: Mail, groups: &mut Groups) {
        match mail {
            Mail::Envelope(envelope) => {
                if let Some(group) = due(&self.context, groups, envelope.group) {
                    group.receive(envelope);
                }
            }
            Mail::Chunk(chunk, responder) => {
                if let Some(group) = due(&self.context, groups, chunk.label.group) {
                    responder.reply(&group.receive_chunk(&chunk, &mut self.writes));
                }
            }
        }
    }

    fn respond(&mut self, events: &Events, groups: &mut Groups) {
        let due = self.context.agenda.take_due();
        for_each(groups, &due, |group| group.write_log(&mut self.writes));
        self.write_log();
        for_each(groups, &due, |group| group.apply(&mut self.writes));
        if events.ticked {
            self.tick_lull();
        }
        let is_flush_due = self.is_flush_due();
        if events.ticked || is_flush_due {
            (groups.values_mut()).for_each(|group| group.save(&mut self.writes));
        }
        self.write_store();
        if events.ticked {
            groups.values_mut().for_each(Group::open_shipments);
        }
        for_each(groups, &due, Group::end_turn);
        if is_flush_due {
            self.begin_flush(groups);
        }
        let mut board = lock(&self.context.board);
        let statuses = due
            .iter()
            .filter_map(|id| Some((*id, groups.get(id)?.status())));
        board.statuses.extend(statuses);
        if events.ticked {
            board.neighbours = neighbours(&self.context, groups);
        }
    }

    fn write_log(&mut self) {
        if self.writes.log.is_empty() {
            return;
        }
        let waiting = mem::take(&mut self.writes.awaiting_sync);
        let durability = if waiting.is_empty() {
            Durability::Buffered
        } else {
            Durability::Synced
        };
        let changes = mem::take(&mut self.writes.log);
        let write = self.context.disk.log.write(changes, durability);
        self.log_writes
            .push_back((write, self.context.host.now(), waiting));
        self.context.commons.has_logged.raise();
    }

    fn write_store(&mut self) {
        let Context { host, disk, .. } = &*self.context;
        if !self.writes.store.is_empty() {
            host.or_halt(disk.store.write(&self.writes.store));
            self.writes.store.reset();
        }
    }

    fn trickle_bytes(&self) -> usize {
        (self.context.settings.flush_every_bytes).div_ceil(TRICKLES_IN_A_FLUSH)
    }

    fn tick_lull(&mut self) {
        let (before, ticks) = self.lull;
        self.lull = match self.writes.unflushed_bytes {
            now if now.abs_diff(before) < self.trickle_bytes() => (before, ticks.saturating_add(1)),
            now => (now, 0),
        };
    }

    /// A quiet node flushes sooner, since nothing is reclaimed of what is not flushed.
    fn is_flush_due(&self) -> bool {
        let enough = match self.lull {
            _ if self.is_flush_urgent => 1,
            (_, QUIET_TICKS..) => self.trickle_bytes(),
            _ => self.flush_at_bytes,
        };
        let has_gathered = self.writes.unflushed_bytes >= enough
            || self.writes.inherited_bytes >= MAX_INHERITED_BYTES;
        self.flush.is_none() && (has_gathered || self.writes.snapshot_awaits_flush)
    }

    fn begin_flush(&mut self, groups: &mut Groups) {
        (self.writes.unflushed_bytes, self.writes.inherited_bytes) = (0, 0);
        // Otherwise a node whose lull has ended would flush each trickle before a tick could see it.
        (self.lull, self.is_flush_urgent) = ((0, 0), false);
        self.flush_at_bytes = draw_flush_bytes(&self.context);
        self.writes.snapshot_awaits_flush = false;
        groups.values_mut().for_each(Group::flush_began);
        self.flush = Some(self.context.disk.store.flush());
    }
}

/// The other members of `groups`, each once.
pub fn neighbours(context: &Context, groups: &Groups) -> Vec<Member> {
    let members = groups.values().flat_map(Group::members);
    each_once(members.filter(|it| it.node != context.node).cloned())
}

fn draw_flush_bytes(context: &Context) -> usize {
    let most = context.settings.flush_every_bytes;
    most - context.host.random() as usize % (most / 3).max(1)
}

/// Finds a group, and gives it a part in the rest of this turn.
fn due<'a>(context: &Context, groups: &'a mut Groups, id: GroupId) -> Option<&'a mut Group> {
    groups.get_mut(&id).inspect(|_| context.agenda.add(id))
}

fn for_each(groups: &mut Groups, ids: &[GroupId], mut act: impl FnMut(&mut Group)) {
    for id in ids {
        if let Some(group) = groups.get_mut(id) {
            act(group);
        }
    }
}
