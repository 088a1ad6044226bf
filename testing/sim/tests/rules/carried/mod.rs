//! The carried commit at the shards and the coordinator: rows that are only marked in a leader's memory
//! ride in the oracle's record, and are logged afterwards.

mod clients;
mod followers;
mod marks;
mod successors;

use node::Settings;
use protocol::Outcome;

use crate::stage::{Alice, Bank, Bob, MILLISECOND, Puppet, SECOND, tell_with};

/// A leader logs carried commits only along with some other command.
fn carrying() -> Settings {
    let mut settings = Settings::default();
    settings.oracle.carried_bytes_per_second = oracle::CARRIED_BYTES_PER_SECOND;
    settings.replica.lazy_delay = 3600 * SECOND;
    settings
}

/// The same with no round of resolving, which would finish and log whatever has committed.
fn between_resolves() -> Settings {
    let mut settings = carrying();
    settings.shard.resolve_every = 3600 * SECOND;
    settings
}

/// Tells the story once both shards mark rows.
fn tell(settings: Settings, bugs: &[&'static str], story: impl AsyncFn(&Bank)) {
    tell_with(settings, bugs, async |bank| {
        bank.await_marks().await;
        story(bank).await;
    });
}

impl Bank<'_> {
    /// Asks both leaders for marks until they give them, and rolls those back.
    async fn await_marks(&self) {
        for account in [Alice, Bob] {
            loop {
                let probe = self.begin().await;
                let is_marked = (probe.send_marked(account, probe.write(&[(account, 0)]))).await;
                probe.finish(Outcome::Aborted).await;
                if is_marked {
                    break;
                }
                self.sim.sleep(100 * MILLISECOND).await;
            }
        }
    }

    /// A transfer of 10 from Alice to Bob that is marked at both shards.
    async fn marked_transfer(&self) -> Puppet<'_> {
        let transfer = self.begin().await;
        transfer.add_marked(Alice, -10).await;
        transfer.add_marked(Bob, 10).await;
        transfer
    }

    /// Has the leaders log all that they have put off, and returns the balances that Bob has had.
    async fn bobs_history(&self) -> Vec<i64> {
        for account in [Alice, Bob] {
            let urgent = self.begin().await;
            urgent
                .send(account, urgent.lock(account, protocol::Mode::KeyShare))
                .await
                .unwrap();
            urgent.prepare(account).await.unwrap();
            urgent.finish(Outcome::Aborted).await;
        }
        self.history(Bob).into_iter().map(|it| it.1).collect()
    }
}

impl Puppet<'_> {
    /// Commits, and tells both shards.
    async fn commit_and_finish(&self) {
        self.finish(Outcome::Committed(self.commit().await)).await;
    }
}
