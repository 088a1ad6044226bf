//! Leads [waves](super::waves): has a proxy lock the crowded rows, draw for the members, and lend them its promise.

use super::AddedRows;
use super::waves::{CROSSINGS, Member, Wave, crowd_time};
use crate::commit::Committing;
use crate::commit_driver::drive;
use crate::draws::Job;
use crate::{Coordinator, Transaction};
use base::{Instant, Key, SharedCell, Signal};
use commit_machine::{Action, Commit, Event};
use futures_lite::future::{or, zip};
use oracle::Stamp;
use protocol::{Aim, Change, IfHeld, Lock, Mode, WriteBasis, Written};
use std::rc::Rc;
use std::time::Duration;

const MAX_MEMBERS: usize = 128;
/// How long a proxy waits for its locks. It must outlast a queue of ordinary transactions, since its
/// members would otherwise join that queue, and keep it long for ever.
const LOCK_TIMEOUT: Duration = Duration::from_secs(8);
/// Across regions, each in that queue holds the row for several crossings, so a proxy waits for this many more.
const LOCK_CROSSINGS: u32 = CROSSINGS * MAX_MEMBERS as u32;
/// How often it looks meanwhile whether any member is left.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long it then waits for its members.
const MEMBER_TIMEOUT: Duration = Duration::from_millis(250);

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
            let timeout = LOCK_TIMEOUT + LOCK_CROSSINGS * self.crossing_time();
            let proxy = host.timeout(timeout, locking).await;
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
                let until = host.now() + crowd_time(&self.0.oracle);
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
        let timeout = MEMBER_TIMEOUT + CROSSINGS * self.crossing_time();
        let preparing = host.timeout(timeout, proxy.prepare());
        let gathering = wave.until_none_is(|it| matches!(it, Member::Expected));
        let (action, _some_are_late) = zip(preparing, host.timeout(timeout, gathering)).await;
        wave.proceed(matches!(action, Ok(Ok(Action::Lend))).then(|| proxy.commit.loan()));
        let deciding = wave.until_none_is(|it| matches!(it, Member::Deciding));
        let _or_they_are_aborted = host.timeout(timeout, deciding).await;
        running.borrow_mut().remove(&id);
        let action = proxy.commit.step(Event::GaveUp);
        drive(&self.0.oracle, &mut proxy, action).await;
    }
}
