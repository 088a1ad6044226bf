//! Reads the queue once for all of a thread's listeners, and only while it has any.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, Host, SharedCell, Signal};
use coordinator::Coordinator;
use types::{SqlError, SqlState};

use super::{Notification, outbox, queue};
use crate::{Failure, Memory, Unsolicited, UnsolicitedQueue};

/// The pause between reads doubles from the first to the second, while they find nothing.
const MIN_PAUSE: Duration = Duration::from_millis(1);
const MAX_PAUSE: Duration = Duration::from_millis(20);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const PAGES_IN_A_READ: i64 = 64;
/// The most that may wait for one session: twice what one transaction may send.
const MAX_WAITING_BYTES: usize = 2 * outbox::MAX_BYTES;

/// A database, and a name within it.
type Channel = (u32, String);

#[derive(Clone)]
pub struct Hub(Rc<State>);

struct State {
    host: Host,
    coordinator: Coordinator,
    memory: Memory,
    /// The subscribers of each channel, by the numbers of their subscriptions.
    subscribers: SharedCell<HashMap<Channel, BTreeMap<u64, Subscriber>>>,
    last_subscription: Cell<u64>,
    /// The next page to read. `None` unless the task that reads is running.
    position: Cell<Option<i64>>,
    /// How often it has been asked to catch up, and how many of those it has answered.
    requests: Cell<u64>,
    answered: Cell<u64>,
    changed: Signal,
}

struct Subscriber {
    queue: UnsolicitedQueue,
    /// The pages before this one were committed before it subscribed.
    first_page: i64,
}

impl Subscriber {
    fn deliver(&self, notification: &Rc<Notification>, memory: &Memory) {
        let (bytes, mut charge) = (notification.size_bytes(), memory.charge());
        if self.queue.bytes() + bytes > MAX_WAITING_BYTES || charge.try_set(bytes).is_err() {
            let detail = "Too many were waiting for it to read them, or to end its transaction.";
            return self.dismiss(SqlState::OUT_OF_MEMORY, detail);
        }
        (self.queue).push(Unsolicited::Notification(notification.clone(), charge));
    }

    fn dismiss(&self, state: SqlState, detail: &str) {
        let message = "terminating connection because it has missed notifications";
        let error = SqlError::new(state, message).with_detail(detail);
        self.queue.dismiss(error);
    }
}

/// Has one channel's notifications put in a session's queue, until it is dropped.
pub struct Subscription {
    hub: Hub,
    channel: Channel,
    number: u64,
}

impl Hub {
    pub fn new(host: &Host, coordinator: &Coordinator, memory: &Memory) -> Self {
        Self(Rc::new(State {
            host: host.clone(),
            coordinator: coordinator.clone(),
            memory: memory.clone(),
            subscribers: SharedCell::default(),
            last_subscription: Cell::default(),
            position: Cell::default(),
            requests: Cell::default(),
            answered: Cell::default(),
            changed: Signal::default(),
        }))
    }

    /// A hub like this one, with no subscribers and no position in the queue.
    pub fn afresh(&self) -> Self {
        Self::new(&self.0.host, &self.0.coordinator, &self.0.memory)
    }

    /// The first page that has yet to commit.
    pub(super) async fn end_of_queue(&self) -> Result<i64, Failure> {
        queue::end(&self.0.coordinator.begin_beside_locks().await?).await
    }

    pub(super) fn subscribe(
        &self,
        channel: Channel,
        queue: UnsolicitedQueue,
        first_page: i64,
    ) -> Subscription {
        let (state, number) = (&self.0, self.0.last_subscription.get() + 1);
        state.last_subscription.set(number);
        (state
            .subscribers
            .borrow_mut()
            .entry(channel.clone())
            .or_default())
        .insert(number, Subscriber { queue, first_page });
        if state.position.get().is_none() {
            state.position.set(Some(first_page));
            state.host.spawn(state.clone().keep_reading());
        }
        Subscription {
            hub: self.clone(),
            channel,
            number,
        }
    }

    /// Waits until all that has committed is in the sessions' queues, but not for a shard that is down.
    pub async fn catch_up(&self) {
        let (state, request) = (&self.0, self.0.requests.get() + 1);
        state.requests.set(request);
        state.changed.notify();
        let answered = state.changed.wait_until(|| state.answered.get() >= request);
        let _heard_later = state.host.timeout(CATCH_UP_TIMEOUT, answered).await;
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut subscribers = self.hub.0.subscribers.borrow_mut();
        let others = subscribers
            .get_mut(&self.channel)
            .expect("it has subscribed");
        others.remove(&self.number);
        if others.is_empty() {
            subscribers.remove(&self.channel);
        }
    }
}

impl State {
    async fn keep_reading(self: Rc<Self>) {
        let mut pause = MIN_PAUSE;
        while !self.subscribers.borrow().is_empty() {
            let (requests, position) = (self.requests.get(), self.position.get());
            if let Err(failure) = self.read_to_end().await {
                tracing::debug!(
                    "notifications cannot be read yet: {}",
                    failure.error.message
                );
            }
            self.answered.set(requests);
            self.changed.notify();
            pause = match self.position.get() == position {
                true => (2 * pause).min(MAX_PAUSE),
                false => MIN_PAUSE,
            };
            let asked = self.changed.wait_until(|| self.requests.get() > requests);
            let _either_way = self.host.timeout(pause, asked).await;
        }
        self.position.set(None);
    }

    async fn read_to_end(&self) -> Result<(), Failure> {
        let txn = self.coordinator.begin().await?;
        let end = queue::end(&txn).await?;
        while let Some(next) = self.position.get().filter(|it| *it < end) {
            let numbers = next..end.min(next + PAGES_IN_A_READ);
            for (number, page) in numbers.clone().zip(queue::read(&txn, numbers).await?) {
                match page {
                    Some(page) => self.deal(number, page).await,
                    None => self.fail_readers_of(number),
                }
                self.position.set(Some(number + 1));
            }
        }
        Ok(())
    }

    async fn deal(&self, number: i64, page: Vec<Notification>) {
        for notification in page.into_iter().map(Rc::new) {
            let channel = (notification.database, notification.channel.clone());
            if let Some(subscribers) = self.subscribers.borrow().get(&channel) {
                let readers = subscribers.values().filter(|it| it.first_page <= number);
                readers.for_each(|it| it.deliver(&notification, &self.memory));
            } else {
                continue;
            }
            self.host.give_way().await;
        }
    }

    fn fail_readers_of(&self, number: i64) {
        let subscribers = self.subscribers.borrow();
        for it in subscribers.values().flat_map(BTreeMap::values) {
            if it.first_page <= number && !base::planted!("skip-missed-notifications") {
                let detail = "Its coordinator could not read them for several minutes.";
                it.dismiss(SqlState::CONNECTION_FAILURE, detail);
            }
        }
    }
}
