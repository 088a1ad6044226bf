//! Takes the steps of REINDEX CONCURRENTLY, each in a transaction of its own.

use binder::definition::Step;
use catalog::Oid;
use catalog_store::Sponsor;
use parser::ast::definition::Reindex;

use super::request;
use crate::execute::Executor;
use crate::{Failure, SessionState};

impl Executor {
    /// A temporary table has no other writers, so it is reindexed in the plain way.
    pub(super) async fn reindexes_temporary(
        &self,
        Reindex { name, .. }: &Reindex,
        session_state: &SessionState,
    ) -> Result<bool, Failure> {
        let (latest, _) = self.catalogs.latest(session_state.database_oid).await?;
        let names = session_state.names_in(session_state.draft.borrow().over(&latest));
        let found = names.relation(name.schema.as_deref(), &name.name);
        Ok(found.is_some_and(|it| it.schema().is_temporary()))
    }

    /// The index serves throughout. If this is stopped once the twin is built, that stays as an ordinary index.
    pub(super) async fn rebuild_by_twin(
        &self,
        index: Oid,
        session_state: &SessionState,
        sponsor: &Sponsor,
    ) -> Result<(), Failure> {
        let take = async |step| {
            let request = request(step, session_state);
            (self
                .catalogs
                .alter_apart(session_state.database_oid, &request, sponsor))
            .await
        };
        let declared = take(Step::DeclareTwin(index)).await?;
        let (before, after) = (&declared.before, &declared.alteration);
        let tables = after
            .changed
            .iter()
            .filter_map(|oid| after.catalog.table(*oid));
        let mut indexes = tables.flat_map(|table| &table.indexes).map(|it| it.oid);
        if let Some(twin) = indexes.find(|it| before.relation(*it).is_none()) {
            self.catalogs.build(&declared, sponsor).await?;
            take(Step::Swap { index, twin }).await?;
        }
        Ok(())
    }
}
