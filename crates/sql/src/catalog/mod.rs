//! The catalog of each database: how it is stored, cached and changed.
//!
//! Definitions are ordinary rows, and so transactional. All transactions of one [`CatalogEpoch`] see
//! the same ones, so they share a cache that is never invalidated, only outgrown.

mod by_epoch;
mod cache;
pub mod stored;

use txn::{CatalogEpoch, Transaction};

pub use by_epoch::ByEpoch;
pub use cache::Catalogs;
pub use schema::Table;

/// The epoch whose cached catalogs and plans `txn` may use and add to. A transaction that has
/// changed the catalog sees one that is nobody else's, and has none. Nor is the epoch of an
/// imported snapshot known.
pub fn shared_epoch(txn: &Transaction) -> Option<CatalogEpoch> {
    let is_imported = txn.has_imported_snapshot() && !base::planted!("import-under-todays-schema");
    (!txn.has_changed_catalog() && !is_imported).then(|| txn.catalog_epoch())
}
