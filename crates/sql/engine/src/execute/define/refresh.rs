//! Gives a materialized view its rows.

use std::rc::Rc;

use catalog::{Namespace, Table, denied};
use coordinator::{Change, Transaction};
use parser::ast::QualifiedName;

use super::work::Contents;
use crate::catalog::{Settled, TableRows};
use crate::execute::{Context, Executor};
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
        let table = found
            .and_then(|it| names.catalog.table(it.oid()))
            .expect("it was found");
        let contents = match before.table(table.oid) {
            Some(old) if old.id == table.id => Contents::OldRows,
            _ => Contents::Empty,
        };
        // Its lock keeps out later refreshes, but the snapshot may be older than the last.
        if contents == Contents::OldRows && txn.has_missed_changes_to(table.id).await? {
            return Err(Failure::concurrent_definition(Some(table)));
        }
        self.populate(table, contents, session_state, txn)
            .await
            .map(drop)
    }

    /// Runs its query as its owner. Whoever asks may have more rights, so nothing that the owner's
    /// functions do to the session may outlast this.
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
        let outside = (variables.clone(), deferred.take(), draft.borrow().clone());
        variables.enter_routine(Some(owner), &[])?;
        let bind = |names: &mut Namespace| {
            let view = names.catalog.query_of(table.oid).ok_or_else(outdated)?;
            Ok(binder::bind_view(view, names)?)
        };
        let count = self.fill(table, contents, bind, session_state, txn).await?;
        if deferred.replace(outside.1).has_work() || !draft.borrow().has_temporary_of(&outside.2) {
            let message = "cannot notify, defer a check or define a temporary object within security-restricted operation";
            return Err(denied(message).into());
        }
        variables.go_back_to(&outside.0);
        Ok(count)
    }
}

impl Context<'_> {
    pub(super) async fn delete_all(&self, table: &Table) -> Result<(), Failure> {
        let mut pages = TableRows::any(&self.run.reader, table, None);
        while let Some(rows) = pages.next().await? {
            let mut keys = Vec::new();
            for row in &rows {
                keys.push(table.key_of(row));
                for index in &table.indexes {
                    keys.extend(
                        table
                            .entries(index, row, &self.run.catalog)?
                            .into_iter()
                            .map(|it| it.key),
                    );
                }
                self.breathe(1);
            }
            self.write_in_batches(
                table,
                keys.into_iter().map(|it| (it, Change::Put(None))).collect(),
            )
            .await?;
        }
        Ok(())
    }
}
