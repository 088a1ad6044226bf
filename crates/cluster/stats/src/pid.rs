//! The number by which clients know a session, on whichever coordinator it runs.

use base::NodeId;
use serde::{Deserialize, Serialize};

/// A positive `integer`: 15 bits from its coordinator's id, and 16 that tell it from the others there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pid(pub i32);

impl Pid {
    pub fn new(coordinator: NodeId, seat: u16) -> Self {
        let node = 1 + coordinator.0.wrapping_sub(1) % 0x7fff;
        Self((node << 16 | u32::from(seat)).cast_signed())
    }

    pub fn seat(self) -> u16 {
        self.0 as u16
    }

    pub fn may_be_at(self, coordinator: NodeId) -> bool {
        self == Self::new(coordinator, self.seat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pid_is_positive_and_names_its_coordinator() {
        for node in [1, 0x7fff, 0x8000, u32::MAX].map(NodeId) {
            for pid in [0, u16::MAX].map(|seat| Pid::new(node, seat)) {
                assert!(pid.0 > 0 && pid.may_be_at(node) && !pid.may_be_at(NodeId(77)));
            }
        }
    }
}
