//! The mark by which a disk keeps away the releases that could not read it.

use base::ClusterVersion;

use crate::DiskError;

/// Names the latest cluster version whose commands and keys the disk may hold.
pub trait FormatMark: Send + Sync {
    fn get(&self) -> ClusterVersion;

    /// Blocks until the mark is durably at least `version`.
    fn raise(&self, version: ClusterVersion) -> Result<(), DiskError>;
}
