//! PostgreSQL's logical decoding, on the stream of committed changes: slots, `pgoutput` and `test_decoding`.
//!
//! ```text
//! changes::Stream --> decoder --> relation --> output --> Feed::next
//! stored rows         one commit   what is      a plugin's
//!                     at a time    published    messages
//! ```
//!
//! Invariants:
//! - Transactions come whole and in the order of their commits.
//! - A commit's LSN follows from its timestamp alone, so it is the same for every slot and coordinator.
//! - A slot advances only as far as its consumer has confirmed, and was sent.
//! - A transaction gives what its change log says it did, each change under the definitions of its time.
//!   Only one that has no log of a table gives the net change to each row.
//! - A table rewrite gives nothing, as in PostgreSQL.
//! - A feed that has no right way to tell of a commit ends before giving all of it.
//! - Memory is bounded: a large transaction is read again, and never kept.
//!
//! This crate knows nothing of sockets or sessions, nor how a catalog is stored.

mod advance;
mod command;
mod decoder;
mod feed;
mod format;
mod lease;
mod log;
pub mod lsn;
mod net;
mod options;
mod output;
mod pgoutput;
mod published;
mod relation;
mod replay;
mod sightings;
mod slots;
mod source;
mod test_decoding;
mod whole;

pub use advance::Advance;
pub use command::{Command, SnapshotAction, fuzz};
pub use feed::{Feed, History};
pub use format::{Overwritten, Part, Record, TruncateOptions};
pub use lease::Lease;
pub use options::{Given, Options, Plugin};
pub use output::{Chunk, Message};
pub use slots::{Client, Slot, Slots, Temporaries, User};
pub use whole::{Databases, adopt_older_slots};
