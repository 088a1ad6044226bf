//! Closing one side to applications' writes, DDL and sequences.
//!
//! On either side, each table gets a trigger that refuses every write with `25006`, and an event trigger
//! refuses DDL. Unlike a read-only default, these bind superusers, replicas and open sessions too, and
//! come and go in one transaction. No trigger fires for `nextval`, so each side stops that in its own way.

pub mod cluster;
pub mod source;

/// Defines a PL/pgSQL function in the importer's schema.
pub fn function(name: &str, returns: &str, body: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION ledgerline_import.{name}() RETURNS {returns} LANGUAGE plpgsql AS $$BEGIN {body} END$$"
    )
}
