//! Which process is at the other end of a loopback connection. Linux tells, under `/proc`.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;

/// The table may skip a row if it changes while it is being read.
const MAX_READINGS: usize = 3;
const INODE_COLUMN: usize = 9;

/// What a descriptor of the socket links to.
pub struct Socket(PathBuf);

impl Socket {
    /// The caller's end of a connection.
    pub fn find(from: SocketAddr, to: SocketAddr) -> io::Result<Self> {
        let [from, to] = [from, to].map(|end| format!(":{:04X}", end.port()));
        let inode = |row: &str| {
            let mut columns = row.split_whitespace();
            let is_ours = columns.nth(1)?.ends_with(&from) && columns.next()?.ends_with(&to);
            let inode = is_ours.then(|| row.split_whitespace().nth(INODE_COLUMN))??;
            // One that is closing has none, and no process to answer for it.
            (inode != "0").then(|| format!("socket:[{inode}]"))
        };
        for _ in 0..MAX_READINGS {
            if let Some(link) = fs::read_to_string("/proc/net/tcp")?.lines().find_map(inode) {
                return Ok(Self(link.into()));
            }
        }
        Err(ErrorKind::NotConnected.into())
    }

    pub fn is_held_by(&self, pid: u32) -> bool {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd"))
            .into_iter()
            .flatten();
        let mut links = descriptors
            .flatten()
            .flat_map(|it| fs::read_link(it.path()));
        links.any(|link| link == self.0)
    }
}
