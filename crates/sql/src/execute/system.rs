//! Gathers what the system relations are computed from.

use std::rc::Rc;

use schema::Namespace;
use system::{Positions, Relation, Rows, Source};

use super::Executor;
use crate::{Caller, Failure};

impl Executor {
    pub(super) async fn system_rows(
        &self,
        relation: Relation,
        names: &Namespace,
        caller: &Caller,
    ) -> Result<Rc<Rows>, Failure> {
        let mirror = self.mirrors.get(names, &caller.user);
        let rows = match relation.source() {
            Source::Catalog(compute) => return Ok(mirror.rows(relation, compute)),
            Source::Sequences(compute) => compute((&mirror, &Positions::default())),
            Source::Settings(compute) => compute(&caller.variables.settings()),
            Source::Cluster(compute) => compute(&self.placement.status().await?),
        };
        Ok(Rc::new(rows.into()))
    }
}
