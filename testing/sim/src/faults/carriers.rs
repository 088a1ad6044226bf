//! Strikes the leaders of a shard while the oracle has commits that their log lacks.

use rpc::{Label, Method};
use simhost::Fate;

use super::{MAX_AMBUSH, Saboteur};

impl Saboteur {
    /// A leader goes just after a commit, and its successors while they catch up, or just afterwards.
    /// Their takeovers, and the requests to commit that race with those, arrive late or twice.
    pub(super) async fn lose_carriers(&self) {
        let (cluster, network) = (&self.cluster, &self.cluster.network);
        let group = self.random.pick(&Vec::from_iter(cluster.groups().skip(2)));
        self.some_commits(3).await;
        for _ in 0..self.random.within(1..=3) {
            let Some(leader) = cluster.leader(group) else {
                return;
            };
            let method = (self.random).pick(&[Method::ReadCarried, Method::LogCarriedDecisions]);
            let fate = self.random.pick(&[Fate::Deliver, Fate::Hold, Fate::Repeat]);
            let is_meant = move |label| matches!(label, Label::Request(it, _) if it == method);
            network.intercept(move |frame| match rpc::labels(frame.bytes).any(is_meant) {
                true => fate,
                false => Fate::Deliver,
            });
            match self.random.chance(0.3) {
                true => leader.terminate(&self.host).await,
                false => self.kill(&leader),
            }
            let succession = async {
                while (cluster.leader(group)).is_none_or(|it| it.name() == leader.name()) {
                    self.idle(2).await;
                }
            };
            _ = self.host.timeout(MAX_AMBUSH, succession).await;
            leader.revive();
            self.idle(self.random.pick(&[1, 10, 100])).await;
            network.release();
            self.idle(self.random.pick(&[0, 3, 300])).await;
        }
    }
}
