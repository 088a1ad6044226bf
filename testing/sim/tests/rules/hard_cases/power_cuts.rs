//! The power fails while a copy is being made, and one machine does not return.

use multiraft::Wait;
use node::{Settings, SplitOrder};
use rpc::Method;
use sim::Member;
use simhost::Fate;

use crate::stage::{Bank, Bob, Passage, SECOND, tap, tell, tell_with};

/// Every log is cut at once, and every record is a chunk of its own.
fn refilling_by_snapshots() -> Settings {
    let mut settings = Settings::default();
    let replica = &mut settings.replica;
    (replica.flush_every_bytes, replica.log_tail_bytes) = (1, 1);
    replica.snapshot_chunk_bytes = 1;
    settings
}

impl Bank<'_> {
    /// A follower of Bob's shard, and the other.
    fn followers(&self) -> [Member; 2] {
        let mut holders = self.cluster.holders(self.group(Bob));
        holders.retain(|it| it.name() != self.leader(Bob).name());
        [holders[0].clone(), holders[1].clone()]
    }

    /// `laggard` falls behind the log of Bob's shard, and gets only the first chunk of a snapshot.
    async fn half_install(&self, laggard: &Member) {
        let (leader, group) = (self.leader(Bob), self.group(Bob));
        self.cluster.network.cut(&leader, laggard);
        self.pay_bob().await;
        self.sim.sleep(3 * SECOND).await;
        let mut chunks = 0;
        tap(&self.cluster, &leader, move |passages| {
            let is_chunk = passages.contains(&Passage::Sent(Method::Snapshot));
            chunks += usize::from(is_chunk);
            // The very first only asks where to begin.
            match is_chunk && chunks > 2 {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        self.cluster.network.heal();
        let has_begun = || laggard.replica(group).unwrap().waiting == Some(Wait::Snapshot);
        self.within(10 * SECOND, self.sim.wait_until(has_begun))
            .await;
    }

    async fn lose_with_the_power(&self, gone: &Member) {
        self.cluster.members().for_each(|it| it.cut_power());
        gone.bury();
        self.cluster.heal();
        self.sim.sleep(3 * SECOND).await;
        self.cluster.admin().vouch_for_all().await.unwrap();
        let has_started = || self.cluster.members().all(|it| it.node().is_some());
        self.sim.wait_until(has_started).await;
    }
}

#[test]
fn one_command_does_though_a_copy_was_half_installed() {
    tell_with(refilling_by_snapshots(), &[], async |bank| {
        let [laggard, gone] = bank.followers();
        bank.half_install(&laggard).await;
        laggard.run(laggard.disk().store.flush()).await.unwrap();
        bank.lose_with_the_power(&gone).await;
        bank.pay_bob().await;
        assert_eq!(bank.balances().await, [80, 120]);
    });
}

#[test]
fn one_command_does_though_a_child_was_being_founded() {
    tell(async |bank| {
        let [gone, _] = bank.followers();
        let onto = bank.cluster.data_nodes.iter();
        let order = SplitOrder {
            shard: bank.route(Bob).shard,
            at: None,
            onto: onto.map(|it| it.name().to_owned()).collect(),
        };
        gone.pause();
        bank.cluster.admin().split(&order).await.unwrap();
        bank.sim.sleep(SECOND).await;
        bank.lose_with_the_power(&gone).await;
        bank.pay_bob().await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}
