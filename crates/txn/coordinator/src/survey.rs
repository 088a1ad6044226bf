//! Gathers a table's statistics from some of its shards.

use base::{SlotRange, TableId, codec};
use futures_util::future::try_join_all;
use protocol::{Refusal, Route, Survey, Surveyed, ToShard};
use types::SqlError;
use types::statistics::{Profile, Sample, TableStatistics};

use crate::scatter::across_splits;
use crate::{Coordinator, TxnError};

/// Rows are spread by a hash, so this many shards stand for any number.
const MAX_SHARDS: usize = 32;
/// From all of those together.
const SAMPLED_ROWS: usize = 7200;

impl Coordinator {
    pub fn shard_count(&self) -> usize {
        self.0.router.routes(SlotRange::ALL).count()
    }

    /// Has the shards sample a table now.
    pub async fn analyze(&self, table: TableId) -> Result<(), TxnError> {
        let order = Some(self.0.oracle.now().await?.timestamp);
        let survey = Survey {
            table,
            rows: 0,
            wants_sample: false,
            order,
        };
        across_splits(|| self.ask(survey)).await?;
        Ok(())
    }

    /// A table's statistics, unless they are still of the `known` version.
    pub async fn survey(
        &self,
        table: TableId,
        known: Option<u64>,
    ) -> Result<Option<TableStatistics>, TxnError> {
        let ask = |wants_sample| {
            across_splits(move || {
                self.ask(Survey {
                    table,
                    rows: 0,
                    wants_sample,
                    order: None,
                })
            })
        };
        let version = |all: &[Surveyed]| all.iter().map(|it| it.version).fold(0, u64::wrapping_add);
        if known.is_some() && known == Some(version(&ask(false).await?.0)) {
            return Ok(None);
        }
        let (answers, share) = ask(true).await?;
        let profile = async {
            let samples = answers.iter().map(|it| {
                base::effort::progress(it.sample.len());
                codec::decode::<Sample>(&it.sample)
                    .map_err(|_| SqlError::internal("a sample is malformed"))
            });
            samples
                .collect::<Result<_, _>>()
                .map(|it| Profile::new(it, share))
        };
        Ok(Some(TableStatistics {
            profile: self
                .0
                .host
                .contain(profile)
                .await
                .map_err(SqlError::from)??,
            version: version(&answers),
            is_analyzed: answers.iter().any(|it| it.is_analyzed),
        }))
    }

    /// The answers, and the share of all slots that they are for.
    async fn ask(&self, mut verb: Survey) -> Result<(Vec<Surveyed>, f64), Refusal> {
        let all = Vec::from_iter(self.0.router.routes(SlotRange::ALL));
        let chosen = all.iter().copied().step_by(all.len().div_ceil(MAX_SHARDS));
        verb.rows = (SAMPLED_ROWS / chosen.len()) as u16;
        let ask = async |route: Route| loop {
            if let Some(answer) = self.0.router.call(&ToShard { route, verb }).await? {
                return Ok::<_, Refusal>(answer);
            }
        };
        let width = |slots: SlotRange| f64::from(slots.last.0 - slots.first.0) + 1.0;
        let share = chosen.clone().map(|it| width(it.slots)).sum::<f64>() / width(SlotRange::ALL);
        Ok((try_join_all(chosen.map(ask)).await?, share))
    }
}
