//! The cached plans of one statement. A plan keeps its whole catalog, so it is forgotten along with that.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use catalog::{Actor, Oid, SearchPath};
use coordinator::CatalogEpoch;
use planner::Plan;
use resources::Charge;

use crate::ByEpoch;

/// For how many databases, roles and search paths one statement keeps a plan.
const MAX_OUTLOOKS: usize = 16;

/// All of a connection that can change what a statement means.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outlook {
    pub database: Oid,
    /// Its roles decide which schemas are searched, and whether the plan may run.
    pub actor: Actor,
    pub search_path: SearchPath,
    pub replication_role: catalog::ReplicationRole,
    /// A literal may leave out its time zone.
    pub style: Arc<str>,
    /// Temporary objects may hide permanent ones, so a session that has any shares no plan with one that has none.
    pub has_temporary: bool,
    /// The audit log shows the statements of a function, so no call is inlined for a session that is audited.
    pub is_audited: bool,
}

/// The ways in which one statement has been planned lately.
#[derive(Default)]
pub struct Plans(ByEpoch<VecDeque<(Outlook, Rc<Plan>, Charge)>>);

impl Plans {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps only the plans for some databases, in some epochs.
    pub fn retain(&mut self, is_kept: impl Fn(Oid, CatalogEpoch) -> bool) {
        self.0.retain(|epoch, plans| {
            plans.retain(|(outlook, ..)| is_kept(outlook.database, epoch));
            !plans.is_empty()
        });
    }

    pub fn get(&self, epoch: CatalogEpoch, outlook: &Outlook) -> Option<&Rc<Plan>> {
        let found = self.0.get(epoch)?.iter().find(|it| it.0 == *outlook);
        found.map(|(_, plan, _)| plan)
    }

    pub fn insert(
        &mut self,
        epoch: CatalogEpoch,
        outlook: &Outlook,
        plan: &Rc<Plan>,
        charge: Charge,
    ) {
        if self.get(epoch, outlook).is_none() {
            let plans = self.0.get_or_insert_with(epoch, VecDeque::new);
            plans.truncate(MAX_OUTLOOKS - 1);
            plans.push_front((outlook.clone(), plan.clone(), charge));
        }
    }
}
