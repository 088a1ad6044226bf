//! What a point within a transaction keeps of its session. `restore` saves it, and puts it back.

use catalog_store::Draft;

use crate::execute::{Deferred, SavepointNumber};
use crate::replication::SlotPositions;
use crate::variables::Variables;

/// The session at a savepoint, or at the start of a statement. Cheap to clone.
#[derive(Clone)]
pub struct Saved {
    pub number: SavepointNumber,
    /// How many savepoints are in force once the session is back here.
    pub(super) savepoints: usize,
    pub variables: Variables,
    pub deferred: Deferred,
    pub draft: Draft,
    pub(super) slots: SlotPositions,
}
