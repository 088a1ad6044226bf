//! Gives a materialized view its rows.
//!
//! A plain refresh fills new storage, as a rewrite does. A concurrent one deletes and inserts in place,
//! under a lock that keeps out only other definitions, so it starts no epoch and holds up no reader.

use std::rc::Rc;

use catalog::{Namespace, Table, denied};
use catalog_store::Settled;
use coordinator::Transaction;
use parser::ast::QualifiedName;

use super::fill::Contents;
use crate::execute::Executor;
use crate::{Failure, SessionState};

impl Executor {
    /// It comes before the definition is stored, so that nothing can read new storage that is half full.
    pub(super) async fn refresh(
        &self,
        name: &QualifiedName,
        Settled {
            before, alteration, ..
        }: &Settled,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let names = session_state.names_in(alteration.catalog.clone());
        let found = names.relation(name.schema.as_deref(), &name.name);
        let table = (found.and_then(|it| names.catalog.table(it.oid()))).expect("it was found");
        let contents = match before.table(table.oid) {
            Some(old) if old.id == table.id => Contents::OldRows,
            _ => Contents::Empty,
        };
        // Its lock keeps out later refreshes, but the snapshot may be older than the last.
        if contents == Contents::OldRows && txn.has_missed_changes_to(table.id).await? {
            return Err(Failure::concurrent_definition(Some(table)));
        }
        (self.populate(table, contents, session_state, txn).await).map(drop)
    }

    /// Runs its query as its owner. Whoever asks may have more rights, so nothing that the owner's
    /// functions set or defer may outlast this.
    pub(super) async fn populate(
        &self,
        table: &Rc<Table>,
        contents: Contents,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<u64, Failure> {
        let SessionState {
            variables,
            deferred,
            draft,
            ..
        } = session_state;
        let outdated = || Failure::concurrent_definition(Some(table));
        let catalog = self.names(session_state, txn).await?.catalog;
        let owner = catalog.cluster().role(table.owner).ok_or_else(outdated)?;
        let bind = |names: &mut Namespace| {
            let view = names.catalog.query_of(table.oid).ok_or_else(outdated)?;
            Ok(binder::bind_view(view, names)?)
        };
        let (settings, callers_draft) = (variables.clone(), draft.borrow().clone());
        let as_owner = variables.enter_routine(Some(owner), &[])?;
        let callers_work = deferred.take();
        let count = self.fill(table, contents, bind, session_state, txn).await;
        let owners_work = deferred.replace(callers_work);
        drop(as_owner);
        variables.go_back_to(&settings);
        if count.is_ok()
            && (owners_work.has_work() || !draft.borrow().has_temporaries_of(&callers_draft))
        {
            return Err(denied(
                "cannot listen, notify, defer a check or define a temporary object within security-restricted operation",
            )
            .into());
        }
        count
    }
}
