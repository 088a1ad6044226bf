//! What the cluster map would say of one group.

#[derive(Clone, Debug)]
pub struct Plan {
    pub version: u64,
    /// Where the group should be. The first should lead.
    pub members: Vec<usize>,
    pub reached: u64,
    /// Everyone named since the replica set that was reached, and in it.
    pub holders: Vec<usize>,
}

impl Plan {
    pub fn first(members: &[usize]) -> Self {
        Self {
            version: 0,
            members: members.into(),
            reached: 0,
            holders: members.into(),
        }
    }

    pub fn aim(&mut self, members: &[usize]) {
        self.version += 1;
        self.members = members.into();
        self.holders.retain(|node| !members.contains(node));
        self.holders.extend(members);
    }

    pub fn note_reached(&mut self) {
        self.reached = self.version;
        self.holders = self.members.clone();
    }

    pub fn is_reached(&self) -> bool {
        self.reached == self.version
    }
}
