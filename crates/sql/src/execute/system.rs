//! Gathers what the system relations are computed from.

use std::rc::Rc;

use system::{Positions, Relation, Rows, Source};

use super::Context;
use crate::Failure;

impl Context<'_> {
    pub(super) async fn system_rows(&self, relation: Relation) -> Result<Rc<Rows>, Failure> {
        let (executor, caller) = (self.executor, self.caller);
        let names = caller.names_in(self.run.catalog.clone());
        let mirror = executor.mirrors.get(&names, &caller.user);
        let rows = match relation.source() {
            Source::Catalog(compute) => return Ok(mirror.rows(relation, compute)),
            Source::Sequences(compute) => compute((&mirror, &Positions::default())),
            Source::Settings(compute) => compute(&caller.variables.settings()),
            Source::Cluster(compute) => compute(&executor.placement.status().await?),
        };
        Ok(Rc::new(rows.into()))
    }
}
