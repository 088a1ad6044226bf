//! The witness that follows the ledger through a change feed, from before the load until after it.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tokio::runtime::Builder;
use workload::connection::Error;
use workload::quillpay::Follower;

use super::Scene;

/// It has a thread of its own, since it reads every transfer.
pub fn start(scene: Arc<Scene>, follower: Follower) -> std::io::Result<JoinHandle<()>> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    Ok(thread::spawn(move || {
        if let Err(error) = runtime.block_on(follow(&scene, follower)) {
            scene.note_wrong(format!("the change feed failed: {error}"));
        }
    }))
}

async fn follow(scene: &Scene, mut follower: Follower) -> Result<(), Error> {
    loop {
        let outcome = async {
            follower.follow(|_| scene.goes_on()).await?;
            follower.finish().await
        };
        match outcome.await {
            // As a consumer must, after a recovery that has lost commits or may have.
            Err(Error::Server(error)) if error.message.contains("`ledgerline recover`") => {
                follower = Follower::start(&scene.target).await?;
            }
            outcome => return outcome.map(drop),
        }
    }
}
