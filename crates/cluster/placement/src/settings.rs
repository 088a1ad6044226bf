//! When the map's leader acts of its own accord. But for `versions`, only the oracles' settings count.

use std::time::Duration;

use base::VersionRange;

#[derive(Clone, Debug)]
pub struct Settings {
    /// How long a data node may be silent before its replicas are made again elsewhere.
    pub replace_after: Duration,
    /// How long the load is measured, with no node joining and nothing moving, before it is evened
    /// out. Nodes that join less than this apart are given their shares together.
    pub calm: Duration,
    /// A shard that is larger is split, unless the nodes have many already.
    pub max_shard_bytes: u64,
    /// A shard that gets more is split, if its leader has a core that leads nothing.
    pub busy_requests_per_second: u32,
    /// The cluster versions that this node reports. Tests set it, to stand for another release.
    pub versions: VersionRange,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            replace_after: Duration::from_secs(60),
            calm: Duration::from_secs(10),
            max_shard_bytes: 32 << 30,
            busy_requests_per_second: 10_000,
            versions: VersionRange::THIS_BUILD,
        }
    }
}
