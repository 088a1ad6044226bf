//! The first byte of each key in `Space::State`. They are listed together, so that no two are the same.

pub const BOUNDS: u8 = b'b';
pub const RETAINED_ROWS: u8 = b'k';
pub const CARRIED: u8 = b'a';
pub const DECISION: u8 = b'd';
pub const FINGERPRINT: u8 = b'f';
pub const HOLDING: u8 = b's';
pub const KEPT_ITEM: u8 = b'i';
pub const LAST_COMMIT: u8 = b'c';
pub const LEASE: u8 = b'l';
pub const MET: u8 = b'm';
pub const MET_EARLIER: u8 = b'M';
pub const SUCCESSIONS: u8 = b'S';
pub const UNDO_BYTES: u8 = b'U';
pub const UNDO_RECORDS: u8 = b'n';
pub const ORACLE_POSITION: u8 = b'h';
pub const PART: u8 = b'p';
pub const PIECE: u8 = b'w';
pub const PURGE: u8 = b'g';
pub const RESOLVED: u8 = b'r';
pub const FORCED_RECOVERIES: u8 = b'v';
pub const SPILL: u8 = b'x';
pub const TICKET_CUTOFF: u8 = b't';
