//! What a transaction's `NOTIFY`, `LISTEN` and `UNLISTEN` will do if it commits.

use std::rc::Rc;

use base::ClusterVersion;
use coordinator::Transaction;
use types::{SqlError, SqlState};

use super::listener::CHANNEL_BYTES;
use super::{Notification, queue};
use crate::execute::Executor;
use crate::{Charge, Failure, Memory, SessionState};

pub(super) const MAX_BYTES: usize = 32 << 20;
const MAX_CHANNELS: usize = 10_000;
/// PostgreSQL's limits on a channel's name and on a payload.
const MAX_NAME_BYTES: usize = 63;
const MAX_PAYLOAD_BYTES: usize = 7999;

pub(super) type Channels = imbl::OrdSet<Rc<str>>;

/// Cheap to clone, for a savepoint.
#[derive(Clone, Default)]
pub struct Outbox {
    in_order: imbl::Vector<(Rc<Notification>, Rc<Charge>)>,
    distinct: imbl::OrdSet<Rc<Notification>>,
    bytes: usize,
    /// The channels to which the session will listen, if the transaction has run `LISTEN` or `UNLISTEN`.
    channels: Option<Channels>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.in_order.is_empty() && self.channels.is_none()
    }

    /// The last step before a commit. Only `NOTIFY` needs a transaction.
    pub async fn send(
        self,
        executor: &Executor,
        session_state: &SessionState,
        txn: Option<&mut Transaction>,
    ) -> Result<(), Failure> {
        if let Some(channels) = self.channels {
            (session_state
                .listener
                .stage(executor, session_state, channels))
            .await?;
        }
        if !self.in_order.is_empty() {
            let txn = txn.ok_or_else(Failure::needs_snapshot)?;
            resources::room::check_growth(executor.placement.room())?;
            txn.set_lock_timeout(session_state.variables.timeouts().lock);
            let notifications = self.in_order.iter().map(|it| &*it.0);
            queue::append(&executor.coordinator, txn, notifications).await?;
        }
        Ok(())
    }

    fn push(&mut self, notification: Notification, memory: &Memory) -> Result<(), SqlError> {
        if self.distinct.contains(&notification) {
            return Ok(());
        }
        let (bytes, mut charge) = (notification.size_bytes(), memory.charge());
        if self.bytes + bytes > MAX_BYTES {
            let message = format!(
                "a transaction can send at most {} MiB of notifications",
                MAX_BYTES >> 20
            );
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        memory.check(bytes, self.bytes + bytes)?;
        charge.set(bytes);
        self.bytes += bytes;
        let notification = Rc::new(notification);
        self.distinct.insert(notification.clone());
        self.in_order.push_back((notification, charge.into()));
        Ok(())
    }
}

impl SessionState {
    pub(crate) fn notify(
        &self,
        channel: &str,
        payload: &str,
        memory: &Memory,
    ) -> Result<(), SqlError> {
        SqlError::unless_upgraded(self.cluster_version(), ClusterVersion::V8, "NOTIFY")?;
        let faults = [
            (channel.is_empty(), "channel name cannot be empty"),
            (channel.len() > MAX_NAME_BYTES, "channel name too long"),
            (payload.len() > MAX_PAYLOAD_BYTES, "payload string too long"),
        ];
        if let Some((_, message)) = faults.into_iter().find(|it| it.0) {
            return Err(SqlError::invalid_parameter(message));
        }
        self.rely_on_connection();
        let notification = Notification {
            database: self.database_oid.0,
            sender: self.connection_id,
            channel: channel.into(),
            payload: payload.into(),
        };
        self.deferred
            .borrow_mut()
            .outbox()
            .push(notification, memory)
    }

    pub(crate) fn listen(&self, channel: &str, memory: &Memory) -> Result<(), SqlError> {
        SqlError::unless_upgraded(self.cluster_version(), ClusterVersion::V8, "LISTEN")?;
        self.change_channels(|channels| {
            if channels.len() >= MAX_CHANNELS && !channels.contains(channel) {
                let message = format!("a session can listen to at most {MAX_CHANNELS} channels");
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            memory.check(CHANNEL_BYTES, (channels.len() + 1) * CHANNEL_BYTES)?;
            channels.insert(channel.into());
            Ok(())
        })
    }

    /// `None` stands for all.
    pub(crate) fn unlisten(&self, channel: Option<&str>) {
        // Pools send it whenever they take a connection back.
        if !self.listener.is_active() && !self.deferred.borrow().has_outbox() {
            return;
        }
        self.change_channels(|channels| match channel {
            Some(channel) => drop(channels.remove(channel)),
            None => channels.clear(),
        });
    }

    fn change_channels<T>(&self, change: impl FnOnce(&mut Channels) -> T) -> T {
        let mut deferred = self.deferred.borrow_mut();
        change(
            deferred
                .outbox()
                .channels
                .get_or_insert_with(|| self.listener.channels()),
        )
    }
}
