//! A thread that looks after the store in steps, with pauses between them.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// Dropping it waits for the step under way.
pub struct Patrol(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Patrol {
    /// `work` is given a way to pause, which says whether the store is still open.
    pub fn start(
        name: &str,
        work: impl FnOnce(&dyn Fn(Duration) -> bool) + Send + 'static,
    ) -> io::Result<Self> {
        let (line, closed) = mpsc::channel();
        let is_open_after =
            move |pause| closed.recv_timeout(pause) == Err(RecvTimeoutError::Timeout);
        let thread = thread::Builder::new().name(name.into());
        Ok(Self(Some((
            line,
            thread.spawn(move || work(&is_open_after))?,
        ))))
    }
}

impl Drop for Patrol {
    fn drop(&mut self) {
        if let Some((line, thread)) = self.0.take() {
            drop(line);
            drop(thread.join());
        }
    }
}
