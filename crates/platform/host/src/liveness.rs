//! Finds peers that have vanished without closing their connections.
//!
//! | the connection | the kernel sends | what ends it |
//! |---|---|---|
//! | is idle | keepalives | the kernel |
//! | has bytes unacknowledged | those again, for 15 minutes | a [`Watchdog`] |
//! | has a peer that is not reading | window probes | a [`Watchdog`], if they go unanswered |
//!
//! `TCP_USER_TIMEOUT` would do for the second, but also ends the third though its peer answers.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::RawFd;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::task::{self, AbortHandle};

/// A peer is gone once its machine has acknowledged nothing for this long, though it was asked.
const MAX_SILENCE: Duration = Duration::from_secs(25);
const KEEPALIVE_AFTER: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_secs(3);
const KEEPALIVES: u64 = (MAX_SILENCE.as_secs() - KEEPALIVE_AFTER.as_secs()) / PROBE_EVERY.as_secs();
/// Bounds the pause between window probes, which otherwise grows to two minutes. Linux has it from 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;

pub fn probe_when_idle(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(stream, PROBE_EVERY)?;
    Ok(sockopt::set_tcp_keepcnt(stream, KEEPALIVES as u32)?)
}

/// Shuts a socket down if its peer vanishes, which ends any read or write that waits on it.
pub struct Watchdog(AbortHandle);

impl Watchdog {
    /// It must be dropped by the task that closes the socket, with no wait in between.
    pub fn start(socket: RawFd) -> Self {
        probe_often(socket);
        Self(task::spawn_local(watch(socket)).abort_handle())
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.0.abort();
    }
}

async fn watch(socket: RawFd) {
    let mut pause = Some(MAX_SILENCE);
    while let Some(span) = pause {
        tokio::time::sleep(span).await;
        pause = Silence::of(socket).next_look();
    }
    tracing::warn!("dropped a client that has stopped acknowledging");
    // SAFETY: The call takes no pointer.
    #[expect(unsafe_code, reason = "the socket belongs to the stream that reads it")]
    unsafe {
        libc::shutdown(socket, libc::SHUT_RDWR)
    };
}

fn probe_often(socket: RawFd) {
    let millis = PROBE_EVERY.as_millis() as libc::c_int;
    let (value, size) = ((&raw const millis).cast(), size_of_val(&millis) as _);
    // SAFETY: The call is given one integer, and its size.
    #[expect(unsafe_code, reason = "no library has this option")]
    let _older_kernels_refuse =
        unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, size) };
}

/// What has happened since a peer's last acknowledgement.
struct Silence {
    length: Duration,
    retransmissions: u8,
    probes: u8,
}

impl Silence {
    fn of(socket: RawFd) -> Self {
        let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
        let mut size = size_of_val(&info) as libc::socklen_t;
        // SAFETY: The kernel writes no more than `size` bytes, and any bytes are a valid `tcp_info`.
        #[expect(unsafe_code, reason = "no library has this option")]
        let info = unsafe {
            let (level, value) = (libc::IPPROTO_TCP, info.as_mut_ptr().cast());
            libc::getsockopt(socket, level, libc::TCP_INFO, value, &raw mut size);
            info.assume_init()
        };
        Self {
            length: Duration::from_millis(info.tcpi_last_ack_recv.into()),
            retransmissions: info.tcpi_retransmits,
            probes: info.tcpi_probes,
        }
    }

    /// How long to wait before looking again, unless the peer is gone.
    fn next_look(&self) -> Option<Duration> {
        // One probe may be on its way.
        let was_asked = self.retransmissions > 0 || self.probes > 1;
        let left = MAX_SILENCE.saturating_sub(self.length);
        (!was_asked || !left.is_zero()).then(|| left.max(PROBE_EVERY / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_gone_only_if_it_has_long_been_asked_in_vain() {
        let is_gone = |seconds, retransmissions, probes| {
            let length = Duration::from_secs(seconds);
            let silence = Silence {
                length,
                retransmissions,
                probes,
            };
            silence.next_look().is_none()
        };
        assert!(is_gone(25, 7, 0) && is_gone(25, 0, 7));
        assert!(!is_gone(24, 7, 0) && !is_gone(120, 0, 1));
    }
}
