//! One consumer's use of a slot. It is renewed each second, in the write that advances the slot.
//!
//! A lease that is not renewed in time may pass to another consumer, who is given the same changes. So a
//! transaction that has taken any commits only if the slot still bears its lease's token (`advance`).
//!
//! A recovery takes a slot back too, so nothing in the cluster can tell what its consumer was given. Nor can
//! the LSN that a consumer names, which only says where to resend from. So after a recovery that may have lost
//! commits, a slot gives nothing until somebody has acknowledged the loss, and a lease from before is never saved.
//!
//! The acknowledgement is an advance to where the slot already is, and is stored only by its transaction's commit.
//! Any other advance may be a consumer's routine, and is refused as a read is.

use std::cell::{Cell, OnceCell, RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use base::{Generation, Signal, Timestamp};
use changes::Hold;
use coordinator::{Interruption, TxnError};
use placement::{Gap, Incarnation};
use types::{Lsn, SqlError, SqlState};

use crate::sightings::Sightings;
use crate::slots::problem;
use crate::source::discarded;
use crate::{Plugin, Slot, Slots, Temporaries, User, lsn};

const RENEW_EVERY: Duration = Duration::from_secs(1);
/// A consumer whose coordinator has died waits up to this long at the next.
const LIFE: Duration = Duration::from_secs(4);

/// Dropping it releases the slot soon afterwards.
pub struct Lease(Rc<State>);

struct State {
    slots: Slots,
    name: String,
    plugin: Plugin,
    token: u64,
    /// The generation in which it was acquired.
    acquired_in: Generation,
    /// What recoveries had decided by then. It is unset in a cluster that has never been recovered.
    recoveries: OnceCell<Incarnation>,
    /// See [`Slot::generation`].
    generation: Cell<Generation>,
    confirmed: Cell<Timestamp>,
    sent: Cell<Timestamp>,
    sightings: RefCell<Sightings>,
    has_ended: Cell<bool>,
    ended: Signal,
}

impl Slots {
    pub async fn acquire(&self, name: &str, own: &Temporaries) -> Result<Lease, TxnError> {
        let token = self.host.random();
        let take = |holds: &mut Vec<Hold>, place: usize, mut slot: Slot, now| {
            if slot.database != self.client.database {
                let state = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
                return Err(problem(state, name, "was not created in this database"));
            }
            let hold = &mut holds[place];
            slot.user = Some(User {
                client: self.client.clone(),
                token,
                until: now + LIFE,
                sent: hold.position,
            });
            slot.store_in(hold);
            Ok((slot, hold.position, self.coordinator.generation()))
        };
        let (slot, position, acquired_in) = self.once_free(name, own, false, take).await?;
        let lease = Lease(Rc::new(State {
            slots: self.clone(),
            name: name.to_owned(),
            plugin: slot.plugin,
            token,
            acquired_in,
            recoveries: OnceCell::new(),
            generation: slot.generation.into(),
            confirmed: position.into(),
            sent: position.into(),
            sightings: slot.sightings.into(),
            has_ended: Cell::default(),
            ended: Signal::default(),
        }));
        self.host.spawn(lease.0.clone().keep());
        if acquired_in != Generation::default() {
            let recoveries = lease.0.incarnation(acquired_in).await?;
            lease.0.recoveries.get_or_init(|| recoveries);
        }
        match self.is_lost(position).await? {
            true => Err(invalidated(name).into()),
            false => Ok(lease),
        }
    }
}

impl Lease {
    pub fn name(&self) -> &str {
        &self.0.name
    }

    pub fn plugin(&self) -> Plugin {
        self.0.plugin
    }

    pub(crate) fn slots(&self) -> &Slots {
        &self.0.slots
    }

    pub(crate) fn sightings(&self) -> RefMut<'_, Sightings> {
        self.0.sightings.borrow_mut()
    }

    /// The consumer needs no commit up to this.
    pub fn confirmed(&self) -> Timestamp {
        self.0.confirmed.get()
    }

    /// The moment after which to go on, for a consumer that has all below `from`, or else says 0/0.
    pub(crate) async fn start(&self, from: Lsn) -> Result<Timestamp, TxnError> {
        let (own, state) = (&self.0, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
        let now = own.slots.coordinator.now().await?;
        if from > lsn::after(now) {
            let message =
                format!("requested starting point {from} is ahead of this cluster's position");
            return Err(SqlError::new(state, message).into());
        }
        if !base::planted!("resume-a-slot-across-a-loss") {
            self.check_acknowledged()?;
        }
        own.generation.set(own.acquired_in);
        Ok(self.confirmed().max(lsn::passed_by(from)))
    }

    /// Fails if a recovery may have lost commits since the slot was last read or advanced.
    fn check_acknowledged(&self) -> Result<(), SqlError> {
        let (own, last_used_in) = (&self.0, self.0.generation.get());
        match own.recoveries.get() {
            Some(latest) if last_used_in < latest.lossless_since() => {
                let cut = latest.gap_ahead_of(self.confirmed()).map(|gap| gap.cut);
                Err(unacknowledged_loss(&own.name, cut))
            }
            _ => Ok(()),
        }
    }

    /// The span of discarded commits in which `moment` lies. A slot that was moved there would be lost.
    fn gap_around(&self, moment: Timestamp) -> Option<Gap> {
        let mut gaps = self.0.recoveries.get()?.gaps.iter().copied();
        gaps.find(|gap| gap.contains(moment) && !base::planted!("move-a-slot-into-a-gap"))
    }

    /// The latest moment up to `moment` that no recovery has discarded. The same commits precede both.
    pub fn last_kept(&self, moment: Timestamp) -> Timestamp {
        self.gap_around(moment).map_or(moment, |gap| gap.cut)
    }

    /// Notes that all up to `moment` has been sent, or is not wanted.
    pub fn note_sent(&self, moment: Timestamp) {
        self.0.sent.update(|sent| sent.max(moment));
    }

    /// Notes that the consumer has kept all up to `moment`, as far as that was sent.
    pub fn confirm(&self, moment: Timestamp) {
        let moment = match base::planted!("confirm-all-that-was-sent") {
            true => self.0.sent.get(),
            false => moment.min(self.0.sent.get()),
        };
        let moment = self.last_kept(moment);
        self.0.confirmed.update(|confirmed| confirmed.max(moment));
    }

    /// Passes over all from `position` to below `to`. Returns the moment that is then to be confirmed.
    /// Until a loss is acknowledged, it refuses to pass over anything.
    pub async fn skip(&self, position: Timestamp, to: Lsn) -> Result<Timestamp, TxnError> {
        let (coordinator, least) = (&self.0.slots.coordinator, lsn::after(position));
        if to < least {
            let message = format!("cannot advance replication slot to {to}, minimum is {least}");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        let moment = lsn::passed_by(to).min(coordinator.now().await?);
        if to != least && !base::planted!("acknowledge-a-loss-by-any-advance") {
            self.check_acknowledged()?;
        }
        if let Some(gap) = self.gap_around(moment) {
            return Err(discarded(gap.cut).into());
        }
        if base::planted!("acknowledge-a-loss-before-the-commit") {
            self.0.generation.set(self.0.acquired_in);
        }
        self.note_sent(moment);
        Ok(moment)
    }

    /// Advances and frees the slot among `holds`, for a commit. `None` if it is no longer this lease's.
    /// This acknowledges any loss, since across one a transaction can have made only the advance that moves nothing.
    pub(crate) fn release_in(&self, holds: &mut [Hold], to: Timestamp) -> Option<()> {
        self.0.store_in(holds, to, self.0.acquired_in, None)
    }

    /// Returns once the slot is free, and has advanced as far as was confirmed.
    pub async fn release(&self) -> Result<(), TxnError> {
        self.0.has_ended.set(true);
        self.0.save().await.map(drop)
    }

    /// Resolves if another has taken or dropped the slot, as it may once a renewal is late.
    pub async fn lost(&self) -> SqlError {
        self.0.ended.wait_until(|| self.0.has_ended.get()).await;
        problem(
            SqlState::OBJECT_IN_USE,
            &self.0.name,
            "has been taken over or dropped",
        )
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.end();
    }
}

impl State {
    async fn keep(self: Rc<Self>) {
        loop {
            let ending = self.ended.wait_until(|| self.has_ended.get());
            let is_last = self.slots.host.timeout(RENEW_EVERY, ending).await.is_ok();
            if matches!(self.save().await, Ok(false)) || is_last {
                return self.end();
            }
        }
    }

    /// What recoveries have decided, up to the `present` generation at least.
    async fn incarnation(&self, present: Generation) -> Result<Incarnation, TxnError> {
        let latest = self.slots.coordinator.router().incarnation(present).await;
        latest.ok_or(TxnError::Interrupted(Interruption::OracleUnavailable))
    }

    fn end(&self) {
        self.has_ended.set(true);
        self.ended.notify();
    }

    /// Advances the slot, and keeps it `until` then or else frees it. `None` if it is no longer this lease's.
    fn store_in(
        &self,
        holds: &mut [Hold],
        to: Timestamp,
        generation: Generation,
        until: Option<Timestamp>,
    ) -> Option<()> {
        let hold = holds.iter_mut().find(|it| it.name == self.name)?;
        // A lease that has run out is still good, unless another has been given.
        let mut slot = Slot::of(hold, Timestamp::ZERO)?;
        let user = slot.user.take().filter(|it| it.token == self.token)?;
        let sent = self.sent.get();
        slot.user = until.map(|until| User {
            until,
            sent,
            ..user
        });
        slot.generation = generation;
        slot.sightings = self.sightings.borrow().clone();
        slot.store_in(hold);
        hold.advance(to.min(sent));
        Some(())
    }

    /// Advances the slot, and renews the lease unless it has ended. Returns whether the slot was still its.
    async fn save(&self) -> Result<bool, TxnError> {
        let coordinator = &self.slots.coordinator;
        let present = coordinator.generation();
        if present != self.acquired_in
            && self.acquired_in < self.incarnation(present).await?.lossless_since()
            && !base::planted!("save-a-lease-across-a-loss")
        {
            return Ok(false);
        }
        let save = |holds: &mut Vec<Hold>, now| {
            // The edit may have waited out another recovery.
            if coordinator.generation() != present {
                return Err(TxnError::Interrupted(Interruption::Recovered));
            }
            let until = (!self.has_ended.get()).then_some(now + LIFE);
            Ok(self
                .store_in(holds, self.confirmed.get(), self.generation.get(), until)
                .is_some())
        };
        (self.slots.holds().edit(|holds, now| Ok(save(holds, now)))).await?
    }
}

/// `cut` is the last moment that was kept, if the cluster went back to one.
fn unacknowledged_loss(name: &str, cut: Option<Timestamp>) -> SqlError {
    let detail = match cut.map(lsn::after) {
        Some(lsn) => format!(
            "It discarded the commits after {lsn}, and the consumer may have been given some."
        ),
        None => "It may have lost commits that the consumer was given.".to_owned(),
    };
    let hint = "Take any such commits out of the consumer's copy, and then acknowledge the loss: advance the slot to \
                exactly its confirmed_flush_lsn with pg_replication_slot_advance(). Or start again from a new slot's snapshot.";
    let state = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
    (problem(state, name, "was last used before `ledgerline recover`").with_detail(detail))
        .with_hint(hint)
}

pub fn invalidated(name: &str) -> SqlError {
    let message = format!("can no longer get changes from replication slot \"{name}\"");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_detail(
            "It fell further behind than --longest-snapshot, or a data node's disk was filling.",
        )
        .with_hint("Drop the slot, and start again from a new slot's snapshot.")
}
