//! What a node's process finds out about its own machine, and passes on in its reports.

use base::Address;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// Where it serves its metrics, if it does.
    pub http_address: Option<Address>,
    pub disk: Option<DiskSpace>,
    pub warnings: Vec<Warning>,
}

/// That of the file system which holds a node's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

impl DiskSpace {
    /// A disk is filling once it has less than both this share free, in percent, and this many bytes.
    pub const FILLING: (u64, u64) = (10, 64 << 30);

    pub fn is_below(self, (percent, bytes): (u64, u64)) -> bool {
        self.free_bytes < (self.total_bytes / 100 * percent).min(bytes)
    }

    pub fn is_filling(self) -> bool {
        self.is_below(Self::FILLING)
    }
}

/// Something that will stop a node unless an operator acts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    /// In plain words that follow the node's name. They stay the same for as long as the danger does.
    pub text: String,
    /// Whether that could happen at any moment, so that the cluster is not called healthy.
    pub is_urgent: bool,
}
