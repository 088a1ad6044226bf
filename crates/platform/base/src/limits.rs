//! How large the things that nodes send and log may be.
//!
//! The limits are fractions of the largest frame, so the sums below hold at any scale, and the
//! simulator can shrink them all together until small data meets them.
//!
//! ```text
//! a write request   a piece, and then one more change: a row, or its parameters
//! a reply           a page, and then one more row in doubt: two rows
//! a log command     a spill, and then one more row with the version that it replaces: two rows
//! a frame           any one of those, behind some small parcels
//! ```

use crate::network::MAX_FRAME_BYTES;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub frame_bytes: usize,
    /// A list of changes or keys that is longer than this is sent in several requests.
    pub piece_bytes: usize,
    /// At most this many requests wait together with no task of their own.
    pub batch_requests: usize,
    /// A parent row is hot once this many blind transactions have locked it in a tenth of a second.
    pub hot_parent_uses: u32,
    /// With this many data nodes, a thread that has as many calls unanswered sends in rounds.
    pub wide_from: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            frame_bytes: MAX_FRAME_BYTES,
            piece_bytes: MAX_FRAME_BYTES / 32,
            batch_requests: 1 << 16,
            hot_parent_uses: 48,
            wide_from: 24,
        }
    }
}

impl Limits {
    /// The longest command that may be proposed to a Raft group.
    pub fn command_bytes(self) -> usize {
        self.frame_bytes / 4 * 3
    }

    /// The longest row that a shard stores, but for a margin.
    pub fn row_bytes(self) -> usize {
        self.frame_bytes / 4
    }

    /// The same with its margin, which only rows that have been restored or added to should need.
    pub fn oversize_row_bytes(self) -> usize {
        self.row_bytes() + self.row_bytes() / 128
    }
}
