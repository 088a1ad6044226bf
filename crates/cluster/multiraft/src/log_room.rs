//! Whether the disk has room for the log that a node keeps for members that lag.
//!
//! This goes by the size of the log's files, and not of its entries. So it covers all groups together, however
//! unevenly they are written, as well as entries from earlier boots and those that the log has copied forward.
//! See journal/log-follows-the-room.md.

use storage::{Disk, Floor, LogSize};

/// What the log takes beyond its usual size is at most one part in this many of the spare room that remains.
const SHARES_OF_THE_SPARE_ROOM: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LogRoom {
    #[default]
    Ample,
    /// A longer log could soon cost clients their writes. Only a leader keeps a tail, and only for members that answer.
    Short,
    /// The log copies its entries to free its oldest files, and that might not fit. So it keeps little for anyone.
    Exhausted,
}

impl LogRoom {
    pub fn on(disk: &Disk) -> Self {
        let size = disk.log.size();
        if size.bytes <= size.usual_bytes || base::planted!("keep-a-log-that-fills-the-disk") {
            return Self::Ample;
        }
        let medium = disk.store.medium();
        let reserve_bytes = medium.account().reserve_bytes();
        (medium.space()).map_or(Self::Ample, |it| {
            Self::of(size, it.free_bytes, reserve_bytes)
        })
    }

    fn of(size: LogSize, free_bytes: u64, reserve_bytes: u64) -> Self {
        let spare_bytes = free_bytes.saturating_sub(Floor::Spare.bytes(reserve_bytes));
        if size.bytes > free_bytes {
            Self::Exhausted
        } else if size.bytes - size.usual_bytes > spare_bytes / SHARES_OF_THE_SPARE_ROOM {
            Self::Short
        } else {
            Self::Ample
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_log_leaves_the_reserve_alone_and_room_to_copy_itself() {
        let room = |log_mib: u64, free_mib: u64| {
            let (bytes, usual_bytes) = (log_mib << 20, 384 << 20);
            LogRoom::of(LogSize { bytes, usual_bytes }, free_mib << 20, 1 << 30)
        };
        assert_eq!(room(20_000, 100_000), LogRoom::Ample);
        assert_eq!(room(20_000, 30_000), LogRoom::Short);
        assert_eq!(room(416, 1536), LogRoom::Short);
        assert_eq!(room(416, 400), LogRoom::Exhausted);
    }
}
