//! The client's calls for [carried commits](crate::carried).

use base::{SlotRange, Timestamp};
use rpc::Link;

use super::{CALL_TIMEOUT, Client};
use crate::carried::max_carried_bytes;
use crate::protocol::{ReadCarried, Share};
use crate::{CarriedCommit, NoTakeover, Tenure, Unavailable};

/// None of these may be called before cluster version 8.
impl Client {
    /// Whether the oracle's budget has room for one more transaction's rows, by what it last said to
    /// this client with a decision. The first answer is no.
    ///
    /// Under heavy load the answer is drawn at random, so a transaction asks only once.
    pub fn wants_rows(&self) -> bool {
        let share = self.0.share.get().unwrap_or(Share::NONE);
        self.0.share.set(Some(share));
        share.includes(|| self.0.host.random())
    }

    /// The most bytes of rows that one decision may carry.
    pub fn max_carried_bytes(&self) -> usize {
        max_carried_bytes(self.0.host.limits())
    }

    /// Has the oracle decline the promises of every earlier leader of these slots. Once that is
    /// committed, returns the commits above `after` that such leaders' promises carried, oldest first.
    /// It may be repeated.
    pub async fn take_over(
        &self,
        tenure: Tenure,
        after: Timestamp,
    ) -> Result<Vec<CarriedCommit>, NoTakeover> {
        let leader = Some((tenure.shard, tenure.position));
        self.read_carried(tenure.slots, leader, after).await
    }

    /// The same commits, for a forced recovery. It changes nothing at the oracle, so more may follow.
    pub async fn carried_commits(
        &self,
        slots: SlotRange,
        after: Timestamp,
    ) -> Result<Vec<CarriedCommit>, Unavailable> {
        (self.read_carried(slots, None, after).await).map_err(|_| Unavailable)
    }

    /// Lets the oracle drop these slots' rows up to `resolved`, which the shard must have logged by
    /// the tenure's position. The call is made at once, whether or not the future is polled.
    pub fn report_logged(
        &self,
        tenure: Tenure,
        resolved: Timestamp,
    ) -> impl Future<Output = Result<(), Unavailable>> + use<> {
        let batch = self.appends();
        batch.add(|it| it.report_logged(tenure, resolved));
        async move { batch.reply().await.map(drop) }
    }

    async fn read_carried(
        &self,
        slots: SlotRange,
        leader: Option<(base::GroupId, multiraft::Position)>,
        mut after: Timestamp,
    ) -> Result<Vec<CarriedCommit>, NoTakeover> {
        let mut commits = Vec::<CarriedCommit>::new();
        loop {
            let request = ReadCarried {
                slots,
                leader,
                after,
            };
            let ask = async |primary: &Link| primary.call(&request, CALL_TIMEOUT).await;
            let (page, _) = self.0.ask_primary(ask).await?;
            let page = page.ok_or(NoTakeover::Superseded)?;
            self.0.note_position(page.position);
            commits.extend(page.commits);
            match commits.last() {
                Some(last) if page.has_more && last.at > after => after = last.at,
                _ => return Ok(commits),
            }
        }
    }
}
