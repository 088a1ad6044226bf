//! The catalog of each database: how it is stored, cached and changed.
//!
//! Definitions are ordinary rows, and so transactional. All transactions of one [`CatalogEpoch`] see
//! the same ones, so they share a cache that is never invalidated, only outgrown. A transaction's
//! own changes lie over that, in its [`Draft`].
//!
//! Four rules keep definitions and rows in step:
//! - Whoever changes a definition first locks all that the change depends on, and works it out from
//!   the latest catalog (`author`).
//! - A writer commits only if, at its commit timestamp, each of its tables still admits the version
//!   that it planned for (`admission`). That is what makes a change safe.
//! - A change waits for the writers that it would fail, and holds new ones back (`gate`). That is
//!   only courtesy, until it has to read the table: then the closed gate fails whoever slipped by.
//! - What a transaction only reads must not change under it either, if it goes on to write (`uses`).

mod admission;
mod author;
mod backfill;
mod build;
mod by_epoch;
mod cache;
mod draft;
mod draws;
mod gate;
mod listing;
mod load;
mod news;
mod occupancy;
mod oids;
mod rows;
mod sponsor;
mod stored;
mod uses;
mod warrant;
mod weight;

use coordinator::{CatalogEpoch, Transaction};

pub use admission::{Admission, PRIVILEGE_LEASE};
pub use author::{Author, Request, Settled};
pub use build::Built;
pub use by_epoch::ByEpoch;
pub use cache::Catalogs;
pub use catalog::Table;
pub use draft::Draft;
pub use draws::with_sequences;
pub use occupancy::{Occupancy, Occupant};
pub use rows::{TableRows, duplicate_in};
pub use sponsor::{Shield, Sponsor};

/// The epoch whose cached plans `txn` may use and add to. A transaction that has changed the
/// catalog sees one that is nobody else's, and has none.
pub fn shared_epoch(txn: &Transaction) -> Option<CatalogEpoch> {
    snapshot_epoch(txn).filter(|_| !txn.has_changed_catalog())
}

/// That of an imported snapshot is not known.
fn snapshot_epoch(txn: &Transaction) -> Option<CatalogEpoch> {
    let is_imported = txn.has_imported_snapshot() && !base::planted!("import-under-todays-schema");
    (!is_imported).then(|| txn.catalog_epoch())
}
