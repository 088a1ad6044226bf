//! Leads [waves](crate::waves): has a proxy lock the rows that the [queue](crate::waves::queue) names, draw for the
//! members, and lend them its promise.

use std::time::Duration;

use base::{HashSet, Key};
use commit_machine::{Action, Commit, Event};
use futures_lite::future::{or, zip};
use oracle::Stamp;
use protocol::{Aim, Change, IfHeld, Lock, Mode, WriteBasis, Written};
use tokio::sync::oneshot;

use crate::commit::Committing;
use crate::commit_driver::drive;
use crate::draws::Job;
use crate::transaction::promises::Marks;
use crate::waves::queue::Waiter;
use crate::waves::{CROSSINGS, Member};
use crate::{Coordinator, Transaction};

/// How long a proxy waits for its first locks. It must outlast a queue of ordinary transactions, since its
/// members would otherwise join that queue, and keep it long for ever.
const LOCK_TIMEOUT: Duration = Duration::from_secs(8);
/// Across regions, each in that queue holds the row for several crossings, so a proxy waits for this many more.
const LOCK_CROSSINGS: u32 = CROSSINGS * 128;
/// How often it looks meanwhile whether anyone still wants its anchor.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long it waits for each later step: for its other rows, for its members to prepare, and for their decisions.
const STEP_TIMEOUT: Duration = Duration::from_millis(250);
/// The next wave begins once the last has been decided, or has taken this much longer than a turn usually does.
const PATIENCE: Duration = Duration::from_millis(100);

/// A proxy that has its members' rows, and those members in order.
struct Formed {
    proxy: Transaction,
    members: Vec<Job>,
}

fn lock(row: &Key, if_held: IfHeld) -> (Key, Change) {
    let (mode, aim) = (Mode::NoKeyUpdate, Aim::Row);
    (row.clone(), Change::Lock(Lock { mode, aim, if_held }))
}

impl Coordinator {
    /// Has `job` draw in the next wave that can serve it.
    pub(crate) fn join_wave(&self, job: Job) {
        self.0.waves.queue.borrow_mut().push(job);
        self.start_leading();
    }

    fn start_leading(&self) {
        if !self.0.waves.is_led.replace(true) {
            self.0.host.spawn(self.clone().lead_waves());
        }
    }

    /// Starts one wave after another, for as long as anyone needs one. Two at once would only split the rows between them.
    async fn lead_waves(self) {
        let (host, waves) = (&self.0.host, &self.0.waves);
        let choose_anchor = || waves.queue.borrow_mut().choose_anchor(host.now());
        while let Some(anchor) = choose_anchor() {
            let (turn, has_ended) = oneshot::channel::<()>();
            host.spawn(self.clone().take_turn_at(anchor, turn));
            let patience = waves.allow_for_turns(PATIENCE, &self.0.oracle);
            let _or_goes_on_beside = host.timeout(patience, has_ended).await;
        }
        waves.is_led.set(false);
    }

    /// Makes a wave that begins with `anchor`, and drops `turn` once its members have been decided.
    async fn take_turn_at(self, anchor: Key, turn: oneshot::Sender<()>) {
        let (host, waves) = (&self.0.host, &self.0.waves);
        let (began, held) = (host.now(), std::slice::from_ref(&anchor));
        let deserted = async {
            host.sleep(LOOK_EVERY).await;
            while waves.queue.borrow().is_wanted(&anchor) {
                let life = waves.crowd_time(&self.0.oracle);
                (waves.crowds().lock()).note_shared(held.iter().cloned(), host.now(), life);
                host.sleep(LOOK_EVERY).await;
            }
        };
        let formed = match self.lock_in_order(held, deserted).await {
            Some(proxy) => self.form_wave(proxy, held, None).await,
            None => {
                // They will be refused, and in the end wait for their locks in the ordinary way.
                let jobs = waves.queue.borrow_mut().give_up(&anchor);
                self.draw_for_each(jobs);
                None
            }
        };
        waves.queue.borrow_mut().release_anchor(&anchor);
        self.serve_the_rest();
        if let Some(formed) = formed {
            let on_decided = || {
                waves.note_turn(host.now() - began);
                drop(turn);
            };
            self.run_wave(formed, on_decided).await;
        }
    }

    /// Makes a wave that begins with the rows of `waiter`, which was stuck at `stuck_at`.
    async fn escort(self, mut waiter: Waiter, stuck_at: Key) {
        base::rare!("txn: a transaction that waves have passed over gets an escort");
        let rows = waiter.job.additions.rows.clone();
        // A batch could deadlock where its client could not. It will be refused, and tried in halves.
        let proxy = match waiter.job.additions.is_batch {
            true => None,
            false => {
                let deserted = or(waiter.job.answer.closed(), self.note_if_stalled(&stuck_at));
                self.lock_in_order(&rows, deserted).await
            }
        };
        let formed = match proxy {
            Some(proxy) => self.form_wave(proxy, &rows, Some(waiter)).await,
            None => {
                self.draw_for_each(vec![waiter.job]);
                None
            }
        };
        self.0.waves.queue.borrow_mut().release_escort(&stuck_at);
        self.serve_the_rest();
        if let Some(formed) = formed {
            self.run_wave(formed, || ()).await;
        }
    }

    /// Lets another escort begin, if the one for `stuck_at` takes long. This never ends.
    async fn note_if_stalled(&self, stuck_at: &Key) {
        let (host, waves) = (&self.0.host, &self.0.waves);
        host.sleep(waves.allow_for_turns(PATIENCE, &self.0.oracle))
            .await;
        waves.queue.borrow_mut().note_stalled(stuck_at);
        self.serve_the_rest();
        std::future::pending().await
    }

    /// Is called whenever a proxy has stopped locking, since it may have left some behind.
    fn serve_the_rest(&self) {
        let escorted = self.0.waves.queue.borrow_mut().take_escorted();
        for (waiter, stuck_at) in escorted {
            self.0.host.spawn(self.clone().escort(waiter, stuck_at));
        }
        self.start_leading();
    }

    /// A new proxy that has waited for each of `rows` in turn, unless it was `deserted` first.
    async fn lock_in_order(
        &self,
        rows: &[Key],
        deserted: impl Future<Output = ()>,
    ) -> Option<Transaction> {
        let locking = async {
            let start = Stamp::new(self.0.oracle.ticket().await.ok()?.0, self.likely_catalog());
            let mut proxy = Transaction::new(&self.0, start, WriteBasis::Newest);
            // Its locks must be logged, since others will rely on them.
            proxy.marks = Marks::Forgone;
            for row in rows {
                proxy.write(vec![lock(row, IfHeld::Wait)]).await.ok()?;
            }
            Some(proxy)
        };
        let giving_up = async {
            deserted.await;
            None
        };
        let timeout = LOCK_TIMEOUT + LOCK_CROSSINGS * self.crossing_time();
        (self.0.host.timeout(timeout, or(locking, giving_up)))
            .await
            .ok()?
    }

    /// Has a proxy that has the rows `held` take what it can of the waiters' other rows. `None` if that serves nobody.
    async fn form_wave(
        &self,
        mut proxy: Transaction,
        held: &[Key],
        escorted: Option<Waiter>,
    ) -> Option<Formed> {
        let (host, waves) = (&self.0.host, &self.0.waves);
        let mut members = Vec::from_iter(escorted);
        members.extend(waves.queue.borrow_mut().take_candidates(held));
        let mut rows = waves.queue.borrow().rows_to_lock(&members, host.now());
        rows.retain(|row| !held.contains(row));
        let is_unlocked = |row: &Key| !held.contains(row) && rows.binary_search(row).is_err();
        // Locks are backdated to the latest timestamp at hand, which may be older than the last wave's commits.
        let now =
            (members.iter().flat_map(Waiter::rows).any(is_unlocked)).then(|| self.0.oracle.now());
        let locking = async {
            let missed = lock_if_free(&mut proxy, rows).await?;
            if let Some(now) = now {
                now.await.ok()?;
            }
            Some(missed)
        };
        let locked = host.timeout(self.step_timeout(), locking).await;
        if locked.is_err() && waves.queue.borrow_mut().shrink(members.len()) {
            waves.queue.borrow_mut().put_back(members);
            return None;
        }
        let Ok(Some(missed)) = locked else {
            self.draw_for_each(members.into_iter().map(|it| it.job).collect());
            return None;
        };
        let (queue, life) = (
            &mut *waves.queue.borrow_mut(),
            waves.crowd_time(&self.0.oracle),
        );
        queue.note_wave(&members, host.now(), life);
        queue.pass_over(&mut members, &missed);
        (!members.is_empty()).then(|| Formed {
            proxy,
            members: members.into_iter().map(|it| it.job).collect(),
        })
    }

    fn step_timeout(&self) -> Duration {
        STEP_TIMEOUT + CROSSINGS * self.crossing_time()
    }

    async fn run_wave(&self, Formed { proxy, members }: Formed, on_decided: impl FnOnce()) {
        base::rare!("txn: a wave takes a turn at a crowded row");
        let (host, waves, id) = (&self.0.host, &self.0.waves, proxy.id());
        let (began, size) = (host.now(), members.len());
        let wave = waves.begin(id, size);
        host.spawn(self.clone().draw_for(members, Some(id)));
        let mut proxy = Committing::new(&proxy, Commit::of_proxy(id));
        let timeout = self.step_timeout();
        let preparing = host.timeout(timeout, proxy.prepare());
        let gathering = wave.until_none_is(|it| matches!(it, Member::Expected));
        let (action, _some_are_late) = zip(preparing, host.timeout(timeout, gathering)).await;
        // A few may be late for reasons of their own.
        if action.is_err() || wave.expected() > size / 4 {
            waves.queue.borrow_mut().shrink(size);
        } else if host.now() - began < timeout / 2 {
            waves.queue.borrow_mut().grow();
        }
        wave.proceed(matches!(action, Ok(Ok(Action::Lend))).then(|| proxy.commit.loan()));
        let deciding = wave.until_none_is(|it| matches!(it, Member::Deciding));
        let _or_they_are_aborted = host.timeout(timeout, deciding).await;
        waves.end(id);
        on_decided();
        let action = proxy.commit.step(Event::GaveUp);
        drive(&self.0.oracle, &mut proxy, action).await;
    }
}

/// Waits only for holders that are committing. Returns the rows that others hold.
async fn lock_if_free(proxy: &mut Transaction, rows: Vec<Key>) -> Option<HashSet<Key>> {
    if rows.is_empty() {
        return Some(HashSet::default());
    }
    let if_held = match base::planted!("wait-for-all-of-a-waves-rows") {
        true => IfHeld::Wait,
        false => IfHeld::Skip,
    };
    let locks = rows.iter().map(|row| lock(row, if_held)).collect();
    let answers = rows.into_iter().zip(proxy.write(locks).await.ok()?);
    Some(
        answers
            .filter(|it| it.1 == Written::Skipped)
            .map(|it| it.0)
            .collect(),
    )
}
