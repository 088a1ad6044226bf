//! Everything that clients sent and were told, with the true time of each exchange.

use std::cell::{Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::Host;

use super::{Failure, Replies};

/// What one connection carried.
#[derive(Clone, Debug)]
pub struct Conversation {
    /// The place of its coordinator, and which of that coordinator's lives it reached.
    pub coordinator: usize,
    pub life: u64,
    pub exchanges: Vec<Exchange>,
    /// When its client first asked, on another connection, for a statement to be cancelled.
    pub cancelled: Option<Duration>,
}

/// Statements that were sent in one write, and what came of them.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// The statements, with their parameters written in, and semicolons between them.
    pub sql: String,
    pub sent: Duration,
    /// When the answer came or the client hung up. Until then, [`Duration::MAX`].
    pub ended: Duration,
    /// `None` if the client never heard.
    pub answer: Option<Answer>,
}

#[derive(Clone, Debug)]
pub struct Answer {
    /// How many of the statements succeeded.
    pub succeeded: usize,
    pub failure: Option<Failure>,
    pub leaves_block_open: bool,
}

/// The conversations of one cluster.
#[derive(Clone, Default)]
pub struct Transcript(Rc<RefCell<Vec<Conversation>>>);

impl Transcript {
    pub fn conversations(&self) -> Ref<'_, Vec<Conversation>> {
        self.0.borrow()
    }

    pub(super) fn note_cancel(&self, place: usize, now: Duration) {
        self.0.borrow_mut()[place].cancelled.get_or_insert(now);
    }

    /// Starts the record of a new connection. The clock of `host` must keep true time.
    pub fn open(&self, host: Host, coordinator: usize, life: u64) -> Recorder {
        let mut conversations = self.0.borrow_mut();
        conversations.push(Conversation {
            coordinator,
            life,
            exchanges: Vec::new(),
            cancelled: None,
        });
        Recorder {
            transcript: self.clone(),
            place: conversations.len() - 1,
            host,
        }
    }
}

/// Writes down one conversation. Dropping it records a hang-up.
pub struct Recorder {
    pub(super) transcript: Transcript,
    pub(super) place: usize,
    pub(super) host: Host,
}

impl Recorder {
    pub(super) fn sent(&self, sql: String) {
        let exchange = Exchange {
            sql,
            sent: self.host.now().since_start,
            ended: Duration::MAX,
            answer: None,
        };
        let conversation = &mut self.transcript.0.borrow_mut()[self.place];
        conversation.exchanges.push(exchange);
    }

    pub(super) fn answered(&self, replies: &Replies, leaves_block_open: bool) {
        self.end(Some(Answer {
            succeeded: replies.succeeded.len(),
            failure: replies.failure.clone(),
            leaves_block_open,
        }));
    }

    fn end(&self, answer: Option<Answer>) {
        let conversation = &mut self.transcript.0.borrow_mut()[self.place];
        let last = conversation.exchanges.last_mut();
        if let Some(exchange) = last.filter(|it| it.ended == Duration::MAX) {
            (exchange.ended, exchange.answer) = (self.host.now().since_start, answer);
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.end(None);
        // To the server, hanging up between statements is the same as this.
        self.sent("ROLLBACK".into());
        self.end(None);
    }
}
