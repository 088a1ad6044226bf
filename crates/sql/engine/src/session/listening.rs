//! How a connection gets its session's notifications. As in PostgreSQL, it does so only between transactions.

use std::rc::Rc;

use types::SqlError;

use super::{Block, Session};
use crate::Notification;

impl Session {
    pub fn is_listening(&self) -> bool {
        self.state.block == Block::Idle && self.session_state.listener.is_active()
    }

    /// Waits for those that have committed by now.
    pub async fn catch_up_on_notifications(&self) {
        self.engine.executor().hub.catch_up().await;
    }

    /// After an error the connection must end.
    pub fn take_notifications(
        &self,
    ) -> Result<impl Iterator<Item = Rc<Notification>> + use<>, SqlError> {
        self.session_state.listener.take()
    }

    /// Resolves once there may be some to take.
    pub fn notified(&self) -> Option<impl Future<Output = ()> + use<>> {
        (self.session_state.listener.filled()).filter(|_| self.is_listening())
    }
}
