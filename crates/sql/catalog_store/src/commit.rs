//! Commits a transaction under the check of its premises.

use std::time::Duration;

use base::Timestamp;
use catalog::Oid;
use coordinator::{Transaction, TxnError};
use failure::Failure;

use super::news::announce_holding;
use super::premises::Occasion;
use super::stored::CLUSTER;
use super::{Catalogs, Draft};

/// How long an open transaction may go on without asking whether any privilege has been revoked.
pub const PRIVILEGE_LEASE: Duration = Duration::from_millis(100);
/// How long a revocation waits before it is acknowledged. The excess allows for clocks that drift.
const REVOCATION_WAIT: Duration = Duration::from_millis(110);

/// Why a checked commit failed.
enum Refusal {
    Txn(TxnError),
    Check(Failure),
}

impl From<TxnError> for Refusal {
    fn from(error: TxnError) -> Self {
        Self::Txn(error)
    }
}

impl Catalogs {
    /// Checks a commit that will not be checked at its timestamp. One that only locked has none. That
    /// of a change to the catalog starts an epoch, so it keeps other changes from coming in between.
    async fn check_ahead(
        &self,
        database: Oid,
        draft: &Draft,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        if txn.has_changed_catalog() {
            let entries = draft.own.iter().flat_map(|own| own.entries.iter().copied());
            announce_holding(txn, entries, &[CLUSTER, database]).await?;
        }
        let (latest, _) = self.latest(database).await?;
        draft.check(&latest, Occasion::Commit(txn.id()))?;
        draft.check_indexes(&latest)?;
        draft.check_logging(&latest)?;
        draft.note_lost_publication(&latest, txn).await?;
        draft.close_change_log(txn).await?;
        // Many transactions may each have been within one share.
        Ok(draft.check_shares(&latest, self.max_weight_bytes)?)
    }

    /// Commits, provided that at that moment all that it has used is still as it planned for.
    pub async fn commit(
        &self,
        database: Oid,
        draft: Draft,
        mut txn: Transaction,
    ) -> Result<Option<Timestamp>, Failure> {
        let id = txn.id();
        let check = async |at_commit: &Transaction| {
            if !draft.premises.are_at_stake() || base::planted!("commit-under-any-schema") {
                return Ok(());
            }
            let committed = self.committed(database, at_commit).await?;
            draft.check_logging(&committed)?;
            draft.check(&committed, Occasion::Commit(id))
        };
        if draft.hidden_writes().next().is_some() && txn.has_changed_rows() {
            Box::pin(draft.log_hidden_writes(&mut txn)).await?;
        }
        if txn.has_changed_catalog() || (txn.has_only_locked() && draft.premises.has_written_any())
        {
            // Boxed, so that a plain commit stays a small future.
            Box::pin(self.check_ahead(database, &draft, &mut txn)).await?;
        }
        draft.leftovers().for_each(|it| it.note_committing());
        let check = async |at_commit: &Transaction| check(at_commit).await.map_err(Refusal::Check);
        let outcome = txn.commit_checked(check).await;
        if let (Some(own), Err(Refusal::Txn(TxnError::OutcomeUnknown))) = (&draft.own, &outcome) {
            own.log_access_changes("unknown");
        }
        let committed = match outcome {
            Ok(committed) => committed,
            Err(Refusal::Check(failure)) => return Err(failure),
            Err(Refusal::Txn(error)) => return Err(Box::pin(self.explain(database, error)).await),
        };
        draft.leftovers().for_each(|it| it.note_committed());
        if let Some(own) = &draft.own {
            own.log_access_changes("committed");
            if own.has_revoked && !base::planted!("acknowledge-a-revocation-at-once") {
                self.host.sleep(REVOCATION_WAIT).await;
            }
        }
        Ok(committed)
    }

    /// Names the row, if a serializable transaction has failed for having read one.
    async fn explain(&self, database: Oid, error: TxnError) -> Failure {
        if let TxnError::StaleRead(_) = error
            && let Ok((catalog, _)) = self.latest(database).await
        {
            let tables = Vec::from_iter(catalog.tables().cloned());
            return Failure::naming_key(&catalog, &tables, error);
        }
        error.into()
    }
}
