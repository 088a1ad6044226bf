//! The leader's side of [spilling](crate::mvcc::spills): it sends what a large transaction holds through
//! the log into the store, and undoes that if the transaction rolls back.

mod load;
mod pieces;
mod row_locks;
mod undo;
mod undo_records;
mod writers;

pub use self::load::load;
pub use self::writers::UnderWay;
