//! The channels to which one session listens.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use types::{SqlError, Value};

use super::hub::Subscription;
use super::inbox::Inbox;
use super::outbox::Channels;
use super::{Hub, Notification};
use crate::{Charge, Failure, Memory};

/// About what one subscription takes.
pub(super) const CHANNEL_BYTES: usize = 1 << 10;

/// Empty for most sessions, which so pay nothing.
#[derive(Default)]
pub struct Listener(RefCell<Option<Box<State>>>);

struct State {
    channels: Channels,
    /// What those will be, if the transaction that is committing does so.
    staged: Option<Channels>,
    /// To both.
    subscriptions: BTreeMap<Rc<str>, Subscription>,
    charge: Charge,
    inbox: Rc<Inbox>,
}

impl Listener {
    pub fn is_active(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub(super) fn channels(&self) -> Channels {
        (self.0.borrow().as_ref()).map_or_else(Channels::new, |it| it.channels.clone())
    }

    pub fn channel_names(&self) -> impl Iterator<Item = Value> + use<> {
        Vec::from_iter(self.channels().iter().map(|it| Value::from(&**it))).into_iter()
    }

    /// Subscribes ahead of the commit, so as to miss nothing that follows it.
    pub(super) async fn stage(
        &self,
        hub: &Hub,
        memory: &Memory,
        database: u32,
        channels: Channels,
    ) -> Result<(), Failure> {
        let known = self.channels();
        let added = Vec::from_iter(channels.iter().filter(|it| !known.contains(*it)).cloned());
        let first_page = match added.is_empty() {
            true => 0,
            false => hub.end_of_queue().await?,
        };
        let mut state = self.0.borrow_mut();
        let state = state.get_or_insert_with(|| {
            Box::new(State {
                channels: known,
                staged: None,
                subscriptions: BTreeMap::new(),
                charge: memory.charge(),
                inbox: Inbox::new(memory).into(),
            })
        });
        state.charge.try_set(channels.len() * CHANNEL_BYTES)?;
        for name in added {
            let subscription = hub.subscribe(
                (database, name.to_string()),
                state.inbox.clone(),
                first_page,
            );
            state.subscriptions.insert(name, subscription);
        }
        state.staged = Some(channels);
        Ok(())
    }

    pub fn commit(&self) {
        self.end_transaction(|state, staged| state.channels = staged);
    }

    pub fn roll_back(&self) {
        self.end_transaction(|_, _| {});
    }

    fn end_transaction(&self, settle: impl FnOnce(&mut State, Channels)) {
        self.0.borrow_mut().take_if(|state| {
            if let Some(staged) = state.staged.take() {
                settle(state, staged);
                let channels = &state.channels;
                state
                    .subscriptions
                    .retain(|name, _| channels.contains(name));
            }
            state.channels.is_empty()
        });
    }

    pub fn clear(&self) {
        self.0.take();
    }

    /// Those for its client. After an error the session must end.
    pub fn take(&self) -> Result<impl Iterator<Item = Rc<Notification>> + use<>, SqlError> {
        let (taken, channels) = (
            self.0.borrow().as_ref().map(|it| it.inbox.take()),
            self.channels(),
        );
        let all = taken.transpose()?.into_iter().flatten();
        Ok(all.filter(move |it| channels.contains(it.channel.as_str())))
    }

    /// Resolves once [`take`](Self::take) is worth calling.
    pub fn filled(&self) -> Option<impl Future<Output = ()> + use<>> {
        let inbox = self.0.borrow().as_ref()?.inbox.clone();
        Some(async move { inbox.filled().await })
    }
}
