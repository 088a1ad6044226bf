//! Ends every session that is older than a forced recovery which may have discarded commits.
//!
//! A session remembers much of what it has committed or read: temporary definitions, settings, held cursors,
//! a place in the queue of notifications. A recovery takes back only what is stored. So, as PostgreSQL does
//! after a crash, the coordinator ends the connection, and nothing in a session needs to know of recoveries.
//!
//! A coordinator enters a generation before it reads any reply of that generation. A connection asks for its
//! [`Verdict`] each time that it is woken, so it never runs on with such a reply unless nothing was discarded.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Generation, Host};
use engine::Engine;
use types::{SqlError, SqlState};

use crate::service::Seats;

/// How long sessions wait to learn what a recovery has discarded. After that, they are ended anyway.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What one thread knows of its cluster's recoveries.
pub struct Recoveries {
    engine: Engine,
    /// The latest generation that `lossless_since` accounts for.
    judged: Cell<Generation>,
    /// Sessions that began in an earlier generation must end.
    lossless_since: Cell<Generation>,
}

/// What a session may do now.
pub enum Verdict {
    Run,
    /// No oracle has said yet what the last recovery discarded. The session's seat is woken once that is settled.
    Wait,
    End,
}

impl Recoveries {
    pub fn watch(host: &Host, engine: &Engine, seats: &Arc<Seats>) -> Rc<Self> {
        let present = engine.coordinator().router().generation().served();
        let recoveries = Rc::new(Self {
            engine: engine.clone(),
            judged: present.into(),
            lossless_since: present.into(),
        });
        host.spawn(recoveries.clone().judge_each(host.clone(), seats.clone()));
        recoveries
    }

    /// For a session that logged in during `generation`.
    pub fn verdict(&self, generation: Generation) -> Verdict {
        if self.judged.get() < self.engine.coordinator().router().generation().served() {
            Verdict::Wait
        } else if generation < self.lossless_since.get()
            && !base::planted!("keep-sessions-across-a-loss")
        {
            Verdict::End
        } else {
            Verdict::Run
        }
    }

    async fn judge_each(self: Rc<Self>, host: Host, seats: Arc<Seats>) {
        let router = self.engine.coordinator().router();
        loop {
            let present = router.generation().served_after(self.judged.get()).await;
            let asking = async {
                loop {
                    match router.incarnation(present).await {
                        Some(incarnation) => return incarnation.lossless_since(),
                        None => host.sleep(RETRY_PAUSE).await,
                    }
                }
            };
            let lossless_since = (host.timeout(VERDICT_TIMEOUT, asking).await).unwrap_or(present);
            if lossless_since > self.lossless_since.get() {
                self.lossless_since.set(lossless_since);
                self.engine.forget_listeners();
            }
            self.judged.set(present);
            seats.wake_all();
        }
    }
}

/// PostgreSQL sends this as a warning too, and then closes the socket. A driver so reports a lost
/// connection, which claims nothing of a commit that was under way.
pub fn last_words() -> SqlError {
    let message = "terminating connection because `ledgerline recover` may have discarded commits";
    let crash_shutdown = SqlState::from_code("57P02").expect("it has five characters");
    SqlError::new(crash_shutdown, message)
        .with_hint("Connect again, and check which of this session's last transactions remain.")
}
