//! The channels to which one session listens.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use types::Value;

use super::hub::Subscription;
use super::outbox::Channels;
use crate::execute::Executor;
use crate::{Charge, Failure, SessionState, UnsolicitedQueue};

/// About what one subscription takes.
pub(super) const CHANNEL_BYTES: usize = 1 << 10;

/// Empty for a session that listens to nothing, which so pays nothing.
#[derive(Default)]
pub struct Listener(RefCell<Option<Box<State>>>);

struct State {
    /// The channels as of the session's last commit.
    channels: Channels,
    /// What the channels will be, if the transaction that is committing succeeds.
    staged: Option<Channels>,
    /// One for each channel that is in either set.
    subscriptions: BTreeMap<Rc<str>, Subscription>,
    charge: Charge,
    queue: UnsolicitedQueue,
}

impl Listener {
    pub fn is_active(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub(super) fn channels(&self) -> Channels {
        (self.0.borrow().as_ref()).map_or_else(Channels::new, |it| it.channels.clone())
    }

    pub fn channel_names(&self) -> Vec<Value> {
        Vec::from_iter(self.channels().iter().map(|it| Value::from(&**it)))
    }

    /// Subscribes ahead of the commit, so as to miss nothing that follows it.
    pub(super) async fn stage(
        &self,
        executor: &Executor,
        session_state: &SessionState,
        channels: Channels,
    ) -> Result<(), Failure> {
        let known = self.channels();
        let added = Vec::from_iter(channels.iter().filter(|it| !known.contains(*it)).cloned());
        let first_page = match added.is_empty() {
            true => 0,
            false => executor.hub().end_of_queue().await?,
        };
        let mut state = self.0.borrow_mut();
        let state = state.get_or_insert_with(|| {
            Box::new(State {
                channels: known,
                staged: None,
                subscriptions: BTreeMap::new(),
                charge: executor.memory.charge(),
                queue: session_state.unsolicited.clone(),
            })
        });
        state.charge.try_set(channels.len() * CHANNEL_BYTES)?;
        for name in added {
            let channel = (session_state.database_oid.0, name.to_string());
            let subscribe = || {
                executor
                    .hub()
                    .subscribe(channel, state.queue.clone(), first_page)
            };
            state.subscriptions.entry(name).or_insert_with(subscribe);
        }
        state.staged = Some(channels);
        Ok(())
    }

    /// Whether it will listen to the same channels, whether or not its transaction commits.
    pub fn has_no_staged_change(&self) -> bool {
        let is_unchanged = |state: &State| state.staged.iter().all(|it| *it == state.channels);
        self.0.borrow().as_deref().is_none_or(is_unchanged)
    }

    pub fn commit(&self) {
        self.settle(|state, staged| state.channels = staged);
    }

    pub fn roll_back(&self) {
        self.settle(|_, _| {});
    }

    /// Stops listening at once, for `DISCARD ALL`.
    pub fn clear(&self) {
        if let Some(state) = self.0.take() {
            state.queue.retain_notifications(|_| false);
        }
    }

    /// Has `choose` say what becomes of the staged channels, and drops what has come for any others.
    fn settle(&self, choose: impl FnOnce(&mut State, Channels)) {
        self.0.borrow_mut().take_if(|state| {
            if let Some(staged) = state.staged.take() {
                choose(state, staged);
                let channels = &state.channels;
                (state.subscriptions).retain(|name, _| channels.contains(name));
                (state.queue).retain_notifications(|it| channels.contains(it.channel.as_str()));
                state.charge.set(channels.len() * CHANNEL_BYTES);
            }
            state.channels.is_empty()
        });
    }
}
