//! Gathers what the system relations are computed from.

use system::{Context, Relation};
use value::Value;

use super::Executor;
use crate::Failure;

impl Executor {
    pub(super) async fn system_rows(&self, relation: Relation) -> Result<Vec<Vec<Value>>, Failure> {
        let cluster = &self.placement.status().await?;
        Ok(relation.rows(&Context { cluster }))
    }
}
