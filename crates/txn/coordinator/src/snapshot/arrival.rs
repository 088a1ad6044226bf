//! When a client's request arrived, by which [`crate::freshness`] judges whether a read was stale.

use crate::TxnError;

/// Whether a transaction at the default level has read only what was current when its client asked.
#[derive(Default)]
pub struct Freshness {
    /// The [`Arrival`] that its latest timestamp or fence is known to follow, if any.
    pub(crate) covered: Option<Arrival>,
    /// Present once it is stale: the error that any write or lock will get.
    pub(crate) staleness: Option<TxnError>,
}

/// How much input a client had sent by the start of a statement, in any unit. Two statements have the
/// same only if the second was there before the first began.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Arrival(pub u64);

impl Freshness {
    /// For a transaction whose snapshot was requested after `arrival`.
    pub fn since(covered: Option<Arrival>) -> Self {
        let staleness = None;
        Self { covered, staleness }
    }
}
