//! Ctrl-C, for code that blocks: it ends the drill early, and the cluster is still cleaned up.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use workload::Interrupts;

pub struct Stop {
    runtime: Runtime,
    asked: watch::Receiver<bool>,
}

impl Stop {
    /// A second interrupt ends the process at once.
    pub fn catch() -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build()?;
        let mut interrupts = runtime.block_on(async { Interrupts::catch() })?;
        let (ask, asked) = watch::channel(false);
        runtime.spawn(async move {
            interrupts.next().await;
            eprintln!("Stopping...");
            ask.send_replace(true);
            interrupts.next().await;
            std::process::exit(1);
        });
        Ok(Self { runtime, asked })
    }

    pub fn is_asked(&self) -> bool {
        *self.asked.borrow()
    }

    /// Fails as soon as a stop is asked for.
    pub fn sleep(&self, time: Duration) -> Result<()> {
        let mut asked = self.asked.clone();
        let wait = async {
            tokio::time::timeout(time, asked.wait_for(|it| *it))
                .await
                .is_err()
        };
        ensure!(self.runtime.block_on(wait), "interrupted");
        Ok(())
    }
}
