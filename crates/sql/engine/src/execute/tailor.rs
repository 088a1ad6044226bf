//! Gives a run the plan that suits its data and its parameters.

use std::rc::Rc;

use base::effort::memory::growth_of;
use planner::{Circumstances, Plan};
use types::statistics::TableStatistics;
use types::{SqlError, Value};

use super::{Executor, Parameters};
use crate::SessionState;

/// Plans as if each table had so many times its rows: to see the plans of the future, or to test them on few rows.
const TABLE_SCALE: &str = "ledgerline.table_scale";

impl Executor {
    /// What to run in place of a general plan that has been admitted, if anything.
    pub(super) async fn tailored(
        &self,
        general: &Plan,
        parameters: &Parameters,
        session_state: &SessionState,
    ) -> Result<Option<Rc<Plan>>, SqlError> {
        let Some(tailor) = &general.tailor else {
            return Ok(None);
        };
        let mut statistics = self.statistics.of(tailor.tables()).await;
        // A table that seems empty may have been filled by this very transaction.
        statistics.retain(|(_, it)| it.profile.rows > 0.0);
        if let Some(times) = session_state
            .variables
            .custom::<std::num::NonZeroU32>(TABLE_SCALE)
        {
            for (_, it) in &mut statistics {
                *it = Rc::new(TableStatistics {
                    profile: it.profile.scaled(times.get().into()),
                    version: it.version.wrapping_add(times.get().into()),
                    is_analyzed: true,
                });
            }
        }
        let circumstances = Circumstances {
            statistics,
            shards: self.coordinator.shard_count(),
            memory_bytes: self.settings.max_held_bytes,
            parameters: parameters.clone(),
            now: Value::TimestampTz(session_state.statement_time),
            zone: Value::Text(session_state.variables.style_name()),
        };
        if !circumstances.are_telling() {
            return Ok(None);
        } else if let Some(plan) = tailor.find(&circumstances) {
            return Ok(Some(plan));
        }
        let (tailored, bytes) = growth_of(|| tailor.make(general, circumstances));
        let (tailored, mut charge) = (tailored?, self.memory.room_for_plans().charge());
        let plan = tailored.plan.clone();
        if charge.try_set(bytes).is_ok() {
            tailor.keep(tailored, charge);
        }
        Ok(Some(plan))
    }
}
