//! A drive's format mark, which is durable as soon as it is raised.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use base::ClusterVersion;
use storage::{DiskError, FormatMark};

/// Zero until it is first raised.
#[derive(Default)]
pub struct Mark(AtomicU8);

impl Clone for Mark {
    fn clone(&self) -> Self {
        Self(self.0.load(SeqCst).into())
    }
}

impl FormatMark for Mark {
    fn get(&self) -> ClusterVersion {
        ClusterVersion(self.0.load(SeqCst)).max(ClusterVersion::FIRST)
    }

    fn raise(&self, version: ClusterVersion) -> Result<(), DiskError> {
        self.0.fetch_max(version.0, SeqCst);
        Ok(())
    }
}
