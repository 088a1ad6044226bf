//! The regions of a stretched cluster, and the two rules that follow from them.
//!
//! - **No region holds a majority of any group**, so every commit is in two regions. An operator who gives a
//!   region up takes it off the list, and with fewer than three the rest share the replicas as evenly as they can.
//! - **Each replica set is ordered by region.** Its first member is its preferred leader, so the leaders are in
//!   the first region that is up. That affects only speed.
//!
//! A cluster that lists no regions has neither rule.

use base::ClusterVersion;

use super::{ClusterMap, Establishment, NodeInfo};

/// With fewer, one of them would have a majority.
pub const MIN_REGIONS: usize = 3;

/// A cluster's regions, from the one that should have the leaders to the one that should least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Regions<'a>(&'a [String]);

impl<'a> Regions<'a> {
    pub fn new(names: &'a [String]) -> Self {
        Self(names)
    }

    pub fn names(self) -> &'a [String] {
        self.0
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// Whether a node of this region may join.
    pub fn admit(self, region: Option<&str>) -> bool {
        self.is_empty() || self.0.iter().any(|it| Some(&**it) == region)
    }

    /// How many regions are preferred to that of `node`. All are, if it has been given up.
    pub fn rank(self, node: &NodeInfo) -> usize {
        let place = self.0.iter().position(|it| Some(&**it) == node.region());
        place.unwrap_or(self.0.len())
    }

    /// The most of a group's `copies` that one region may hold.
    pub fn most_in_one(self, copies: usize) -> usize {
        match self.0.len() {
            _ if base::planted!("repair-into-one-region") => copies,
            0 => copies,
            count => copies.div_ceil(count).max(copies / 2),
        }
    }

    /// Whether `newcomer` may take the place of `leaver` in a group that has these `members`.
    pub fn allow_swap<'n>(
        self,
        members: impl ExactSizeIterator<Item = &'n NodeInfo>,
        leaver: &NodeInfo,
        newcomer: &NodeInfo,
    ) -> bool {
        let most = self.most_in_one(members.len());
        self.is_empty()
            || leaver.region() == newcomer.region()
            || members
                .filter(|it| it.region() == newcomer.region())
                .count()
                < most
    }

    /// A region that has more of a group's `members` than it may, if there is one.
    pub fn crowded_by<'n>(self, members: &[&'n NodeInfo]) -> Option<&'n str> {
        let count = |region| {
            members
                .iter()
                .filter(|it| it.region() == Some(region))
                .count()
        };
        let mut regions = members.iter().filter_map(|it| it.region());
        regions.find(|&it| count(it) > self.most_in_one(members.len()))
    }

    /// Whether a group of `copies` can be placed on nodes that are in these regions, one to a node.
    pub fn have_room<'n>(
        self,
        copies: usize,
        nodes: impl Iterator<Item = Option<&'n str>>,
    ) -> bool {
        let mut nodes = Vec::from_iter(nodes);
        nodes.sort_unstable();
        let regions = nodes.chunk_by(|one, other| one == other);
        regions
            .map(|it| it.len().min(self.most_in_one(copies)))
            .sum::<usize>()
            >= copies
    }
}

impl ClusterMap {
    pub fn regions(&self) -> Regions<'_> {
        match &self.establishment {
            Establishment::Stretched { regions, .. } => Regions(regions),
            _ => Regions(&[]),
        }
    }

    /// The oracles are reordered at once. The balancer reorders the shards, a few at a time.
    pub(super) fn set_regions(&mut self, from: &[String], to: Vec<String>) -> Option<()> {
        let version = self
            .recorded_version()
            .filter(|it| *it >= ClusterVersion::V8)?;
        (self.regions().names() == from && from != to).then(|| {
            self.record(version, to);
            self.reorder_seats();
        })
    }
}
