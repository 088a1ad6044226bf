//! Requests from outside to stop: Ctrl-C, SIGTERM, or a terminal that has closed.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

#[derive(Clone, Copy, Debug)]
pub enum Interrupt {
    /// From a person, who is there to see a result.
    CtrlC,
    Termination,
}

pub struct Interrupts([Signal; 3]);

impl Interrupts {
    /// From now on, these signals no longer end the process by themselves.
    pub fn catch() -> io::Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::hangup())?,
        ]))
    }

    pub async fn next(&mut self) -> Interrupt {
        let [interrupt, terminate, hangup] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => Interrupt::CtrlC,
            _ = terminate.recv() => Interrupt::Termination,
            _ = hangup.recv() => Interrupt::Termination,
        }
    }

    /// Does `work`, unless an interrupt comes first.
    pub async fn race<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            done = work => Some(done),
            _ = self.next() => None,
        }
    }
}
