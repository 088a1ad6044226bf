//! The sequences of a database that `ledgerline import` has closed.
//!
//! The importer closes a database with triggers, and no trigger fires for `nextval` or `setval`.
//! A number that the closed side gave would be given again by the open side, so both are refused here.

use catalog::{Catalog, Oid, Role};
use types::{SqlError, SqlState};

use crate::SessionState;

/// A database is closed for as long as this schema, owned by `ledgerline`, has this view.
const GUARD: (&str, &str) = ("ledgerline_import", "closed");
/// The importer sets this to `on`. It counts only in a session that has logged in as `ledgerline`.
const IS_IMPORTER: &str = "ledgerline_import.is_importer";

impl SessionState {
    /// Fails if `catalog` is that of a closed database and one of `sequences` is permanent, unless this is the importer's session.
    pub(super) fn refuse_sequences_if_closed(
        &self,
        catalog: &Catalog,
        mut sequences: impl Iterator<Item = Oid>,
    ) -> Result<(), SqlError> {
        let is_importer = || {
            self.login.oid == Role::LEDGERLINE
                && self.variables.custom::<String>(IS_IMPORTER).as_deref() == Some("on")
        };
        let is_closed = catalog.schema_named(GUARD.0).is_some_and(|schema| {
            schema.owner == Role::LEDGERLINE && catalog.relation_in(schema.oid, GUARD.1).is_some()
        });
        if !is_closed || sequences.all(|it| it.is_temporary()) || is_importer() {
            return Ok(());
        }
        let message = "this database is read-only, because `ledgerline import` has closed it";
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message))
    }
}
