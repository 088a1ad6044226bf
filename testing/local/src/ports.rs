//! Choosing ports that nobody else is about to choose.
//!
//! A free TCP port can be taken between our choosing it and a node's binding it. So a chooser
//! also binds the UDP port of the same number, which other choosers respect and nodes never use.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use crate::Error;

/// Below the ports that the kernel hands to outgoing connections, and away from those that
/// people usually pick.
const BAND: Range<u16> = 11_000..19_000;
/// How far to keep from the SQL ports, since the next cluster's are likely to be near them.
const CLEARANCE: u16 = 500;
const MAX_ATTEMPTS: usize = 200;

/// Consecutive ports that no other local cluster will choose while this lives.
pub struct Reservation {
    pub first: u16,
    _tokens: Vec<UdpSocket>,
}

impl Reservation {
    /// `own` are the ports of the cluster's other nodes, which may be down.
    pub fn choose(count: usize, away_from: Option<u16>, own: &[u16]) -> Result<Self, Error> {
        let starts = BAND.start..BAND.end - count as u16;
        let starts = (0..MAX_ATTEMPTS).map(|_| fastrand::u16(starts.clone()));
        let is_clear = |first: &u16| {
            away_from.is_none_or(|port| port.abs_diff(*first) > CLEARANCE + count as u16)
                && (*first..).take(count).all(|port| !own.contains(&port))
        };
        let mut reservations = starts.filter(is_clear).flat_map(|at| Self::take(at, count));
        reservations.next().ok_or(Error::NoFreePorts(count))
    }

    fn take(first: u16, count: usize) -> io::Result<Self> {
        let token = |port| {
            let token = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(|_| token)
        };
        Ok(Self {
            first,
            _tokens: (first..=u16::MAX)
                .take(count)
                .map(token)
                .collect::<Result<_, _>>()?,
        })
    }
}

/// Whether `port` is neither in use nor reserved.
pub fn is_unclaimed(port: u16) -> bool {
    Reservation::take(port, 1).is_ok()
}

pub fn check_free(port: u16) -> Result<(), Error> {
    let bound = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    bound
        .map(drop)
        .map_err(|error| Error::PortUnusable { port, error })
}
