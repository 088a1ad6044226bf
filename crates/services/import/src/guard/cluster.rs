//! The guard of the cluster's database, which only the importer's sessions pass.
//!
//! The engine refuses `nextval` and `setval` for as long as the view `ledgerline_import.closed` exists.

use anyhow::Result;
use tokio_postgres::Client;

use super::function;
use crate::tables;

/// Any role can set the variable, but only the operator can log in as `ledgerline`.
const IS_IMPORTER: &str = "session_user OPERATOR(pg_catalog.=) 'ledgerline'
    AND pg_catalog.current_setting('ledgerline_import.is_importer', true) OPERATOR(pg_catalog.=) 'on'";

/// Closes the database, in the caller's transaction.
pub async fn close(why: &str, cluster: &Client) -> Result<()> {
    let refusal = format!(
        "IF ({IS_IMPORTER}) IS NOT TRUE THEN
           RAISE read_only_sql_transaction USING MESSAGE = 'this database is read-only, because {why}';
         END IF;"
    );
    let mut statements = vec![
        function(
            "refuse_write",
            "trigger",
            &format!("{refusal} RETURN NULL;"),
        ),
        function("refuse_ddl", "event_trigger", &refusal),
        "CREATE VIEW ledgerline_import.closed AS SELECT true AS is_closed".to_owned(),
    ];
    for table in tables::writable(cluster).await? {
        statements.push(format!(
            "CREATE OR REPLACE TRIGGER ledgerline_import BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {table}
               FOR EACH STATEMENT EXECUTE FUNCTION ledgerline_import.refuse_write();
             ALTER TABLE ONLY {table} ENABLE ALWAYS TRIGGER ledgerline_import"
        ));
    }
    statements.push(
        "CREATE EVENT TRIGGER ledgerline_import ON ddl_command_start EXECUTE FUNCTION ledgerline_import.refuse_ddl();
         ALTER EVENT TRIGGER ledgerline_import ENABLE ALWAYS"
            .to_owned(),
    );
    Ok(cluster.batch_execute(&statements.join("; ")).await?)
}

/// Opens the database, in the caller's transaction. A guard that 0.5.0 made has no view.
pub async fn open(cluster: &Client) -> Result<()> {
    let drop = "DROP FUNCTION ledgerline_import.refuse_write, ledgerline_import.refuse_ddl CASCADE;
        DROP VIEW IF EXISTS ledgerline_import.closed";
    Ok(cluster.batch_execute(drop).await?)
}
