//! Lets numbered transactions that all add to one ordinary row share a turn at it, as a *wave*.
//!
//! Each must draw under the row's lock, and commit in the order of its numbers. One at a time, each would
//! hold the row for two durable rounds. Instead a [proxy](super::proxies) queues for the row, and then draws for all
//! that are waiting. These *members* prepare side by side, in an escrow that the proxy's lock keeps to them.
//! They then ask for their decisions together, by rank.
//!
//! ```text
//! proxy    wait for the lock | draw, and prepare |                          | abort
//! members  wait for numbers          | prepare   | decide: 0, 1, 2, ...     |
//! ```
//!
//! Each names the earlier members as its watchers, so the oracle aborts any that it overtakes. Each has a commit
//! of its own, and may fail alone. Its other locks are backdated as usual.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Instant, Key, SharedCell, Signal, SlotRange, TxnId};
use commit_machine::{Action, Commit, Event, Loan};
use futures_lite::future::{or, zip};
use oracle::{Stamp, Ticket};
use protocol::{Aim, Change, IfHeld, Lock, Mode, WriteBasis, Written};

use super::{AddedRows, Blind, Rank};
use crate::commit::Committing;
use crate::commit_driver::drive;
use crate::draw_queue::Job;
use crate::{Coordinator, Transaction};

/// A row is crowded once so many backdated additions to it have been refused within [`CROWD_TIME`],
/// or one has been refused twice. A crowd that has left the fast path makes few refusals.
const CROWD: u32 = 4;
/// It stays so for this long after a wave with several members.
const CROWD_TIME: Duration = Duration::from_millis(200);
const MAX_COUNTED: usize = 1024;
const MAX_MEMBERS: usize = 128;
/// How long a proxy waits for its locks. It must outlast a queue of ordinary transactions, since its
/// members would otherwise join that queue, and keep it long for ever.
const LOCK_TIMEOUT: Duration = Duration::from_secs(8);
/// How often it looks meanwhile whether any member is left.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long it then waits for its members.
const MEMBER_TIMEOUT: Duration = Duration::from_millis(250);

/// Those of one commit queue.
#[derive(Default)]
pub struct Waves {
    refusals: SharedCell<HashMap<Key, u32>>,
    counted_until: Cell<Instant>,
    /// Until when each row counts as crowded.
    crowded: SharedCell<HashMap<Key, Instant>>,
    /// Those who wait for the next wave at some crowded rows.
    waiting: SharedCell<HashMap<AddedRows, Vec<Job>>>,
    running: SharedCell<HashMap<TxnId, Rc<Wave>>>,
}

struct Wave {
    members: SharedCell<Vec<Member>>,
    changed: Signal,
}

/// Lets a member ask for its commit, relying on the proxy's loan. With `None` it must give up.
type Proceed = Box<dyn FnOnce(Option<&Loan>)>;

enum Member {
    Expected,
    Prepared(Ticket, Proceed),
    Deciding,
    Gone,
}

impl Waves {
    /// Notes that the shard with `slots` would not backdate the locks of `blind`.
    pub fn note_refusal(&self, blind: &Blind, slots: SlotRange, now: Instant) {
        let (refusals, crowded) = (
            &mut *self.refusals.borrow_mut(),
            &mut *self.crowded.borrow_mut(),
        );
        if now >= self.counted_until.get() || refusals.len() >= MAX_COUNTED {
            refusals.clear();
            crowded.retain(|_, until| *until > now);
            self.counted_until.set(now + CROWD_TIME);
        }
        for row in blind
            .added_rows()
            .into_iter()
            .filter(|it| slots.contains(it.slot()))
        {
            let count = refusals.entry(row.clone()).or_default();
            *count += 1;
            if *count >= CROWD || blind.has_redrawn {
                crowded.insert(row, now + CROWD_TIME);
            }
        }
    }

    /// Calls `proceed` once it is the turn of a member that has prepared.
    pub fn note_prepared(&self, rank: Rank, ticket: Ticket, proceed: Proceed) {
        let wave = self.running.borrow().get(&rank.wave).cloned();
        let is_expected =
            |it: &Rc<Wave>| matches!(it.members.borrow()[rank.place], Member::Expected);
        match wave.filter(is_expected) {
            Some(wave) => drop(wave.replace(rank.place, Member::Prepared(ticket, proceed))),
            None => proceed(None),
        }
    }

    pub fn note_ended(&self, rank: Rank) {
        if let Some(wave) = self.running.borrow().get(&rank.wave) {
            wave.replace(rank.place, Member::Gone);
        }
    }
}

impl Wave {
    fn replace(&self, place: usize, member: Member) -> Member {
        self.changed.notify();
        std::mem::replace(&mut self.members.borrow_mut()[place], member)
    }

    async fn until_none_is(&self, is_awaited: fn(&Member) -> bool) {
        (self
            .changed
            .wait_until(|| !self.members.borrow().iter().any(is_awaited)))
        .await;
    }

    /// Lets the members that have prepared proceed, on the loan of a proxy that has. The others are too late.
    fn proceed(&self, mut loan: Option<Loan>) {
        let count = self.members.borrow().len();
        for place in 0..count {
            if let Member::Prepared(ticket, proceed) = self.replace(place, Member::Gone) {
                self.replace(place, Member::Deciding);
                proceed(loan.as_ref());
                loan.iter_mut().for_each(|it| it.order_after(ticket));
            }
        }
    }
}

impl Coordinator {
    /// Has `job` draw in a wave. It is returned if none of its rows is crowded.
    pub(crate) fn join_wave(&self, job: Job, now: Instant) -> Option<Job> {
        let (crowded, waiting) = (self.0.waves.crowded.borrow(), &self.0.waves.waiting);
        let is_crowded = |row: &&Key| {
            crowded.get(*row).is_some_and(|until| *until > now)
                || (waiting.borrow().iter())
                    .any(|(rows, jobs)| jobs.len() > 1 && rows.contains(row))
        };
        let rows = AddedRows::from_iter(job.added_rows.iter().filter(is_crowded).cloned());
        if rows.is_empty() {
            return Some(job);
        }
        let start = |rows: &AddedRows| {
            self.0.host.spawn(self.clone().lead_waves(rows.clone()));
            Vec::new()
        };
        waiting
            .borrow_mut()
            .entry(rows)
            .or_insert_with_key(start)
            .push(job);
        None
    }

    /// Starts one wave after another at `rows`, for as long as anyone waits for one.
    async fn lead_waves(self, rows: AddedRows) {
        let (host, waves) = (&self.0.host, &self.0.waves);
        while !waves.waiting.borrow()[&rows].is_empty() {
            let locking = or(self.lock_for_a_wave(&rows), self.deserted(&rows));
            let proxy = host.timeout(LOCK_TIMEOUT, locking).await;
            let waiting = &mut *waves.waiting.borrow_mut();
            let waiting = waiting.get_mut(&rows).expect("only this task removes them");
            let members = Vec::from_iter(waiting.drain(..waiting.len().min(MAX_MEMBERS)));
            let Ok(Some(proxy)) = proxy else {
                // They will be refused, and wait for their locks in the ordinary way.
                waves
                    .crowded
                    .borrow_mut()
                    .retain(|row, _| !rows.contains(row));
                self.draw_for_each(members.into_iter().chain(waiting.drain(..)).collect());
                continue;
            };
            if members.len() > 1 {
                let until = host.now() + CROWD_TIME;
                (waves.crowded.borrow_mut()).extend(rows.iter().map(|row| (row.clone(), until)));
            }
            host.spawn(self.clone().run_wave(proxy, members));
        }
        waves.waiting.borrow_mut().remove(&rows);
    }

    /// Resolves once all who waited for a wave at `rows` have gone.
    async fn deserted(&self, rows: &AddedRows) -> Option<Transaction> {
        loop {
            self.0.host.sleep(LOOK_EVERY).await;
            if self.0.waves.waiting.borrow()[rows]
                .iter()
                .all(Job::is_abandoned)
            {
                return None;
            }
        }
    }

    /// A proxy is no session's, and its rows may be those of several transactions. So it waits for a
    /// running transaction only while it holds nothing: it lets go, and begins again with that row.
    async fn lock_for_a_wave(&self, rows: &AddedRows) -> Option<Transaction> {
        let mut rows = rows.clone();
        'afresh: loop {
            let start = Stamp::new(self.0.oracle.ticket().await.ok()?.0, self.likely_catalog());
            let mut proxy = Transaction::new(&self.0, start, WriteBasis::Blind);
            for place in 0..rows.len() {
                let if_held = if place == 0 {
                    IfHeld::Wait
                } else {
                    IfHeld::Skip
                };
                let (mode, aim) = (Mode::NoKeyUpdate, Aim::Row);
                let lock = (
                    rows[place].clone(),
                    Change::Lock(Lock { mode, aim, if_held }),
                );
                if proxy.write(vec![lock]).await.ok()? == [Written::Skipped] {
                    rows[..=place].rotate_right(1);
                    continue 'afresh;
                }
            }
            return Some(proxy);
        }
    }

    async fn run_wave(self, proxy: Transaction, jobs: Vec<Job>) {
        base::rare!("txn: a wave takes a turn at a crowded row");
        let (host, running, id) = (&self.0.host, &self.0.waves.running, proxy.id());
        let wave = Rc::new(Wave {
            members: SharedCell::new(jobs.iter().map(|_| Member::Expected).collect()),
            changed: Signal::default(),
        });
        running.borrow_mut().insert(id, wave.clone());
        host.spawn(self.clone().draw_for(jobs, Some(id)));
        let mut proxy = Committing::new(&proxy, Commit::of_proxy(id));
        let preparing = host.timeout(MEMBER_TIMEOUT, proxy.prepare());
        let gathering = wave.until_none_is(|it| matches!(it, Member::Expected));
        let (action, _some_are_late) =
            zip(preparing, host.timeout(MEMBER_TIMEOUT, gathering)).await;
        wave.proceed(matches!(action, Ok(Ok(Action::Lend))).then(|| proxy.commit.loan()));
        let deciding = wave.until_none_is(|it| matches!(it, Member::Deciding));
        let _or_they_are_aborted = host.timeout(MEMBER_TIMEOUT, deciding).await;
        running.borrow_mut().remove(&id);
        let action = proxy.commit.step(Event::GaveUp);
        drive(&self.0.oracle, &mut proxy, action).await;
    }
}
