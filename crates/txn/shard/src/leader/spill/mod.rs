//! The leader's side of [spilling](crate::mvcc::spills): it sends what a large transaction holds through
//! the log into the store, and undoes that if the transaction rolls back.

mod pieces;
mod row_locks;
mod undo;
mod undo_records;
mod writers;

pub use self::writers::UnderWay;
