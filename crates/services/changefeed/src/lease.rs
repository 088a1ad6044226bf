//! One consumer's use of a slot. It is renewed each second, in the write that advances the slot.
//!
//! A lease that is not renewed in time may pass to another consumer, who is given the same changes. So a
//! transaction that has taken any commits only if the slot still bears its lease's token (`advance`).

use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use base::{Generation, Signal, Timestamp};
use changes::Hold;
use coordinator::{Interruption, TxnError};
use types::{Lsn, SqlError, SqlState};

use crate::sightings::Sightings;
use crate::slots::problem;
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
            Ok((slot, hold.position))
        };
        let (slot, position) = self.once_free(name, own, false, take).await?;
        let lease = Lease(Rc::new(State {
            slots: self.clone(),
            name: name.to_owned(),
            plugin: slot.plugin,
            token,
            generation: slot.generation.into(),
            confirmed: position.into(),
            sent: position.into(),
            sightings: slot.sightings.into(),
            has_ended: Cell::default(),
            ended: Signal::default(),
        }));
        self.host.spawn(lease.0.clone().keep());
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
        let (now, generation) = (
            own.slots.coordinator.now().await?,
            own.slots.coordinator.generation(),
        );
        if from > lsn::after(now) {
            let message =
                format!("requested starting point {from} is ahead of this cluster's position");
            return Err(SqlError::new(state, message).into());
        }
        // A recovery takes the slot back too, so only the consumer can tell what it has been given.
        if from == Lsn(0) && own.may_have_given_lost_commits(generation).await? {
            let hint = "Commits that it gave may have been discarded. Start from the last LSN that you \
                        have, or call pg_replication_slot_advance(), or make a new slot.";
            let error = problem(
                state,
                &own.name,
                "was last used before `ledgerline recover`",
            );
            return Err(error.with_hint(hint).into());
        }
        Ok(self.confirmed().max(lsn::passed_by(from)))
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
        self.0.confirmed.update(|confirmed| confirmed.max(moment));
    }

    /// Notes that the consumer has nothing that a recovery before `generation` discarded.
    pub(crate) fn enter(&self, generation: Generation) {
        self.0.generation.set(generation);
    }

    /// Passes over all from `position` to below `to`. Returns the moment that is then to be confirmed.
    pub async fn skip(&self, position: Timestamp, to: Lsn) -> Result<Timestamp, TxnError> {
        let (coordinator, least) = (&self.0.slots.coordinator, lsn::after(position));
        if to < least {
            let message = format!("cannot advance replication slot to {to}, minimum is {least}");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        let moment = lsn::passed_by(to).min(coordinator.now().await?);
        self.note_sent(moment);
        self.enter(coordinator.generation());
        Ok(moment)
    }

    /// Advances and frees the slot among `holds`. `None` if it is no longer this lease's.
    pub(crate) fn release_in(&self, holds: &mut [Hold], to: Timestamp) -> Option<()> {
        self.0.store_in(holds, to, None)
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

    async fn may_have_given_lost_commits(&self, present: Generation) -> Result<bool, TxnError> {
        if self.generation.get() == present {
            return Ok(false);
        }
        let since = self
            .slots
            .coordinator
            .router()
            .lossless_since(present)
            .await;
        let since = since.ok_or(TxnError::Interrupted(Interruption::OracleUnavailable))?;
        Ok(self.generation.get() < since)
    }

    fn end(&self) {
        self.has_ended.set(true);
        self.ended.notify();
    }

    /// Advances the slot, and keeps it `until` then or else frees it. `None` if it is no longer this lease's.
    fn store_in(&self, holds: &mut [Hold], to: Timestamp, until: Option<Timestamp>) -> Option<()> {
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
        slot.generation = self.generation.get();
        slot.sightings = self.sightings.borrow().clone();
        slot.store_in(hold);
        hold.advance(to.min(sent));
        Some(())
    }

    /// Advances the slot, and renews the lease unless it has ended. Returns whether the slot was still its.
    async fn save(&self) -> Result<bool, TxnError> {
        let save = |holds: &mut Vec<Hold>, now| {
            let until = (!self.has_ended.get()).then_some(now + LIFE);
            self.store_in(holds, self.confirmed.get(), until)
        };
        (self
            .slots
            .holds()
            .edit(|holds, now| Ok(save(holds, now).is_some())))
        .await
    }
}

pub fn invalidated(name: &str) -> SqlError {
    let message = format!("can no longer get changes from replication slot \"{name}\"");
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_detail(
            "It fell further behind than --longest-snapshot, or a data node's disk was filling.",
        )
        .with_hint("Drop the slot, and start again from a new slot's snapshot.")
}
