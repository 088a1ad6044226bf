//! Shares out the process's file descriptors, so that clients cannot take those that the node needs.
//!
//! ```text
//! |  sessions  |  logging in  |  the node's links and files  |
//!                                             ^ from here on, clients are turned away at once
//! ```

use std::num::NonZeroU8;
use std::os::fd::{AsRawFd, RawFd};

use rustix::process::{Resource, getrlimit};

/// The kernel's table has eight bytes for each descriptor, so this many cost half a megabyte.
const MAX_PREALLOCATED: usize = 1 << 16;

/// Grows the kernel's table of descriptors to the size that the limit allows.
///
/// Left alone it doubles as clients connect. In a process with several threads each doubling waits
/// for every core to pass through the scheduler, which stalls the accepting thread for tens of
/// milliseconds. So this must be called before any other thread starts.
pub(crate) fn preallocate_table() {
    let last = limit().min(MAX_PREALLOCATED).saturating_sub(1);
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last as RawFd) {
        tracing::debug!("cannot grow the table of descriptors: {error}");
    }
}

/// How many sessions leave room for clients that are logging in, and for the node itself.
pub fn max_sessions() -> usize {
    let limit = limit();
    limit
        .saturating_sub(max_strangers() + reserve(limit))
        .max(1)
}

/// How many threads the node's own descriptors are enough for, in a small cluster.
pub fn max_threads() -> NonZeroU8 {
    const EACH: usize = 32;
    NonZeroU8::new((reserve(limit()) / EACH) as u8).expect("the reserve is 96 to 4096")
}

/// The most callers of one port who have yet to show who they are.
pub(crate) fn max_strangers() -> usize {
    (limit() / 8).clamp(1, 2048)
}

/// Whether so few are free that `socket`, which has just been opened, must not be kept for a client.
/// The kernel gives out the lowest free number, so all those below it are in use.
pub(crate) fn is_among_the_last(socket: &impl AsRawFd) -> bool {
    let limit = limit();
    socket.as_raw_fd() as usize >= limit.saturating_sub(reserve(limit) / 2)
}

/// A coordinator has a link from each of its threads to each node, and there may be a thousand.
fn reserve(limit: usize) -> usize {
    (limit / 4).clamp(96, 4096)
}

/// It is read each time, since an operator may change it under a running process.
fn limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.map_or(usize::MAX, |limit| limit as usize)
}
