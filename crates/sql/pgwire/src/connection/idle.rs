//! Waits for a client's next batch. Meanwhile it may be sent unsolicited messages, or be dismissed.

use std::future::pending;

use engine::{Block, Severity, Unsolicited};
use futures_lite::future::or;
use types::SqlError;

use super::Connection;
use crate::error::Error;
use crate::wire::Batch;

/// What ends a wait for the client.
enum Event {
    Batch(Result<Batch, Error>),
    /// The session has a message for its client.
    Unsolicited,
    /// The connection must end, with this error as its last words.
    Dismissed(SqlError),
}

impl Connection<'_> {
    /// Waits for the client, which has been sent all of its answers.
    pub(super) async fn next_batch(&mut self) -> Result<Batch, Error> {
        self.begin_time_to_tidy();
        loop {
            match self.next_event().await {
                Event::Batch(batch) => return batch,
                Event::Unsolicited => {
                    Box::pin(self.write_unsolicited()).await?;
                    Box::pin(self.seat.unless_expelled(self.output.flush())).await?;
                }
                Event::Dismissed(last_words) => return Box::pin(self.linger(last_words)).await,
            }
        }
    }

    async fn next_event(&mut self) -> Event {
        let (session, block) = (&self.session, self.session.block());
        let (dismissed, expiry) = (self.seat.dismissed(block), session.expiry(&self.is_idle));
        let dismissed = async {
            Event::Dismissed(match expiry {
                Some(expiry) => or(dismissed, expiry).await,
                None => dismissed.await,
            })
        };
        let reading =
            async { Event::Batch(self.input.read_batch(|| self.is_idle.set(false)).await) };
        let unsolicited = async {
            match block {
                Block::Idle => session.unsolicited().arrival().await,
                Block::Implicit | Block::Explicit | Block::Failed => pending().await,
            }
            Event::Unsolicited
        };
        // A session that has missed a message runs no more of what its client sends.
        match session
            .unsolicited()
            .dismissal()
            .filter(|_| block == Block::Idle)
        {
            Some(last_words) => Event::Dismissed(last_words),
            None => or(dismissed, or(reading, unsolicited)).await,
        }
    }

    /// Precedes saying that it is ready. Applications expect a notification that has committed to be
    /// heard by the listener's next query.
    pub(super) async fn tell_news(&mut self) -> Result<(), Error> {
        self.session.catch_up_on_notifications().await;
        self.write_unsolicited().await
    }

    /// Moves the messages that are now waiting to the output. The session must be between transactions.
    /// No retry can reach back past this, since none outlasts its batch.
    async fn write_unsolicited(&mut self) -> Result<(), Error> {
        self.output.replies.encoding = self.session.encoding();
        let queue = self.session.unsolicited().clone();
        for message in std::iter::from_fn(|| queue.pop()).take(queue.len()) {
            let replies = &mut self.output.replies;
            match message {
                Unsolicited::Warning(warning) => replies.report(Severity::Warning, &warning),
                Unsolicited::Notification(it, _charge) => {
                    // As in PostgreSQL, a listener that cannot be given the text as it was sent is ended.
                    let conversion = crate::encoding::Conversion::To(replies.encoding);
                    for text in [it.channel.as_bytes(), it.payload.as_bytes()] {
                        if let Err(last_words) = conversion.text(text) {
                            queue.dismiss(last_words);
                            return Ok(());
                        }
                    }
                    replies.notification(&it);
                }
            }
            if self.output.is_full() {
                self.seat.unless_expelled(self.output.flush()).await?;
            }
        }
        Ok(())
    }
}
