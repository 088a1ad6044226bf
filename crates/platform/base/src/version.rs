//! Which encodings and behaviour the nodes of a cluster have in common.
//!
//! Each build supports a range of cluster versions. Nodes speak to each other only if their ranges
//! meet. The cluster map names the version in force, which rises when an operator finalizes an
//! upgrade. A build may send, log or store what version N introduced only once the map has reached N.
//! So until then the release before it can take any node's place.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// That of a cluster whose map names none.
    pub const FIRST: Self = VersionRange::THIS_BUILD.oldest;
    /// Builds before this one spoke a single version.
    pub const FIRST_IN_A_RANGE: Self = Self(4);
    /// That of release 0.4.1, and the oldest that this build serves in.
    pub const V7: Self = Self(7);
    /// That of release 0.5.0. What it introduced is in docs/internals/formats.md.
    pub const V8: Self = Self(8);
    /// That of release 0.5.1. What it introduced is in docs/internals/formats.md.
    pub const V9: Self = Self(9);
}

/// The cluster versions that one build can serve in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl VersionRange {
    pub const THIS_BUILD: Self = Self::new(7, 9);

    pub const fn new(oldest: u8, newest: u8) -> Self {
        let (oldest, newest) = (ClusterVersion(oldest), ClusterVersion(newest));
        Self { oldest, newest }
    }

    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    pub fn meets(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "version {}", self.oldest),
            false => write!(f, "versions {} to {}", self.oldest, self.newest),
        }
    }
}
