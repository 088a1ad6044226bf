//! Gathers what a data node reports from its cores, and passes an operator's orders to them.

use base::{GroupId, LocalFuture};
use multiraft::{Commons, ForcedRecovery, VouchError};
use placement::{Holdings, Inventory};

use crate::cores::Cores;
use crate::old_copies::OldCopies;

pub(crate) struct DataHoldings {
    pub cores: Cores,
    pub old_copies: OldCopies,
}

impl Holdings for DataHoldings {
    fn commons(&self) -> &Commons {
        self.cores.commons()
    }

    fn inventory(&self) -> LocalFuture<'_, Inventory> {
        // A copy that is opened later is opened by a later job, so none is listed twice or missed.
        let unopened = self.old_copies.reports();
        let each = (self.cores).ask_all(|core| (core.replicas.statuses(), core.shards.reports()));
        Box::pin(async {
            let mut all = Inventory::default();
            for (replicas, shards) in each.await {
                all.replicas.extend(replicas);
                all.shards.extend(shards);
            }
            all.replicas.sort_by_key(|it| it.group);
            all.shards.sort_by_key(|it| it.shard);
            all.shards.extend(unopened);
            all
        })
    }

    fn vouch_for_all(&self) -> LocalFuture<'_, Vec<Result<(), VouchError>>> {
        let each = (self.cores).ask_all(|core| core.replicas.vouch_for_the_doubted());
        Box::pin(async { each.await.concat() })
    }

    fn recover(&self, group: GroupId, order: ForcedRecovery) -> LocalFuture<'_, bool> {
        let Some(shard) = group.shard().filter(|it| self.cores.shards().contains(it)) else {
            return Box::pin(async { false });
        };
        Box::pin(self.cores.ask(shard, move |core| {
            match (core.shards.reports().iter()).any(|it| it.shard == shard && it.awaits_an_order())
            {
                true => core.replicas.log_order(group, order),
                false => core.replicas.forced_recovery(group, order),
            }
        }))
    }
}
