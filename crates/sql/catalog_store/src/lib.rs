//! The catalog of each database: how it is stored, cached and changed.
//!
//! Definitions are ordinary rows, and so transactional. All transactions of one [`CatalogEpoch`] see
//! the same ones, so they share a cache that is never invalidated, only outgrown. A transaction's
//! own changes lie over that, in its [`Draft`].
//!
//! Four rules keep definitions and rows in step:
//! - Whoever changes a definition first locks all that the change depends on, and works it out from
//!   the latest catalog (`author`).
//! - A writer commits only if all that it has relied on still holds at its commit timestamp
//!   (`premises`). That is what makes a change safe.
//! - A change waits for the writers that it would fail, and holds new ones back (`gate`, `admission`).
//!   That is only courtesy, until it has to read the table: then the closed gate fails whoever slipped by.
//! - A statement reads rows only under definitions that they suit (`basis`).
//!
//! This crate knows nothing of sessions, and runs no plan.

mod admission;
mod author;
mod backfill;
mod basis;
mod build;
mod by_epoch;
mod cache;
mod commit;
mod counter;
mod draft;
mod draws;
mod entries;
mod gate;
mod image;
mod indexed;
mod listing;
mod load;
mod logging;
mod names;
mod news;
mod occupancy;
mod oids;
mod outdated;
mod past_authority;
mod plans;
mod premises;
mod reclaim;
mod routine_view;
mod rows;
mod seen_publications;
mod sponsor;
mod stored;
mod temporary;
mod weight;

use coordinator::{CatalogEpoch, Txn};

pub use admission::Admission;
pub use author::{Author, Request, Settled};
pub use build::Built;
pub use by_epoch::ByEpoch;
pub use cache::{Catalogs, Limits};
pub use commit::PRIVILEGE_LEASE;
pub use counter::counter;
pub use draft::Draft;
pub use draws::with_sequences;
pub use entries::Entries;
pub use image::Image;
pub use names::Names;
pub use occupancy::{Occupancy, Occupant};
pub use plans::{Outlook, Plans};
pub use premises::{Intent, Occasion, Preparations, check_meaning};
pub use reclaim::reclaim_dropped_storage;
pub use routine_view::RoutineView;
pub use rows::{TableRows, duplicate_in};
pub use sponsor::{Shield, Sponsor};
pub use temporary::{Lease as TemporaryLease, uses_temporary};

/// That of an imported snapshot is not known.
fn snapshot_epoch(txn: &dyn Txn) -> Option<CatalogEpoch> {
    let is_imported = txn.has_imported_snapshot() && !base::planted!("import-under-todays-schema");
    (!is_imported).then(|| txn.catalog_epoch())
}
