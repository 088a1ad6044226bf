//! The one stream of committed changes, on which change feeds and following backups are built, and the
//! holds that keep the history which it reads.
//!
//! Each shard gives its own changes in order, as far as it has resolved. A [`Stream`] merges those, as
//! far as the slowest shard has got.
//!
//! Invariants:
//! - A stream gives each change after its start once, in the order of commits and then of keys.
//! - It keeps no state at any shard that it depends on. A timestamp is enough to go on from anywhere.
//! - It fails rather than skip anything, or go on from a past that a recovery has discarded.
//! - Its memory is bounded, however large a transaction is and however far it is behind.
//!
//! Sequences move outside transactions, and have no place in that order. This crate knows nothing of SQL.

mod holds;
mod lag;
mod stream;
mod window;

pub use holds::{Holds, MAX_HOLDS, Vacancy};
pub use lag::{BACKUP_PREFIX, Lags, note_backup};
pub use protocol::gc::NamedHold as Hold;
pub use stream::{Batch, Change, Filter, Stream, StreamError};
