//! Sends a listening client its notifications: while it is idle, and just before it is told so.

use std::cell::Cell;
use std::future::pending;

use engine::Session;

use super::Connection;
use crate::error::Error;

/// Resolves once there may be some to send.
pub(super) async fn arrival(session: &Session, is_idle: &Cell<bool>) {
    match session.notified().filter(|_| is_idle.get()) {
        Some(notified) => Box::pin(notified).await,
        None => pending().await,
    }
}

impl Connection<'_> {
    /// Leaves the last of them to be flushed. Those that come meanwhile wait for the next call.
    pub(super) async fn send_notifications(&mut self) -> Result<(), Error> {
        for notification in self.session.take_notifications().map_err(Error::Fatal)? {
            if self.output.is_full() {
                self.seat.unless_expelled(self.output.flush()).await?;
            }
            self.output.replies.notification(&notification);
        }
        Ok(())
    }
}
