//! `inet`: the address of a host, with the length of its network's prefix.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr};

use serde::{Deserialize, Serialize};

use crate::value::ordered_by;

/// What PostgreSQL's binary format calls the two families.
const V4: u8 = 2;
const V6: u8 = 3;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Inet {
    pub(crate) address: IpAddr,
    pub(crate) prefix_bits: u8,
}

ordered_by!(Inet, |left, right| left.key().cmp(&right.key()));

impl Inet {
    fn new(address: IpAddr, prefix_bits: u8) -> Option<Self> {
        let inet = Self {
            address,
            prefix_bits,
        };
        (prefix_bits <= inet.address_bits()).then_some(inet)
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (address, prefix_bits) = match text.split_once('/') {
            Some((address, bits)) => (address, Some(decimal(bits)?)),
            None => (text, None),
        };
        if address.contains(':') {
            return Self::new(
                IpAddr::V6(address.parse().ok()?),
                prefix_bits.unwrap_or(128),
            );
        }
        // The bytes beyond the prefix may be left out.
        let mut bytes: Vec<_> = address.split('.').map(decimal).collect::<Option<_>>()?;
        let prefix_bits = prefix_bits.unwrap_or(32);
        if !(usize::from(prefix_bits / 8)..=4).contains(&bytes.len()) {
            return None;
        }
        bytes.resize(4, 0);
        Self::new(address_of(V4, &bytes)?, prefix_bits)
    }

    /// Whether all of `other`'s network lies in this one's.
    pub(crate) fn contains(self, other: Self) -> bool {
        self.family() == other.family()
            && self.prefix_bits <= other.prefix_bits
            && (self.bits() ^ other.bits()) & self.mask() == 0
    }

    /// PostgreSQL's binary format.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let length = self.address_bits() / 8;
        let head = [self.family(), self.prefix_bits, 0, length];
        [&head, &self.bits().to_be_bytes()[..length.into()]].concat()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let ([family, prefix_bits, _is_cidr, length], address) = bytes.split_first_chunk()?;
        let inet = Self::new(address_of(*family, address)?, *prefix_bits)?;
        (usize::from(*length) == address.len()).then_some(inet)
    }

    /// Sorts as PostgreSQL does: by family, network, length of prefix and then address.
    pub(crate) fn key(self) -> [u8; 34] {
        let mut key = [self.family(); 34];
        key[1..17].copy_from_slice(&(self.bits() & self.mask()).to_be_bytes());
        key[17] = self.prefix_bits;
        key[18..].copy_from_slice(&self.bits().to_be_bytes());
        key
    }

    pub(crate) fn from_key(key: [u8; 34]) -> Option<Self> {
        let length = if key[0] == V4 { 4 } else { 16 };
        Self::new(address_of(key[0], &key[18..][..length])?, key[17])
    }

    /// The address alone.
    pub(crate) fn host(self) -> String {
        match self.address {
            // PostgreSQL keeps the old spelling of an IPv4 address inside an IPv6 one.
            IpAddr::V6(address) if (1 << 16..1 << 32).contains(&address.to_bits()) => {
                format!("::{}", Ipv4Addr::from_bits(address.to_bits() as u32))
            }
            address => address.to_string(),
        }
    }

    /// With the prefix, even if that is the whole address.
    pub(crate) fn in_full(self) -> String {
        format!("{}/{}", self.host(), self.prefix_bits)
    }

    fn family(self) -> u8 {
        if self.address.is_ipv4() { V4 } else { V6 }
    }

    fn address_bits(self) -> u8 {
        if self.address.is_ipv4() { 32 } else { 128 }
    }

    /// The address, from the highest bit down.
    fn bits(self) -> u128 {
        match self.address {
            IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
            IpAddr::V6(address) => address.to_bits(),
        }
    }

    fn mask(self) -> u128 {
        !u128::MAX.unbounded_shr(self.prefix_bits.into())
    }
}

impl fmt::Display for Inet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.prefix_bits == self.address_bits() {
            true => f.write_str(&self.host()),
            false => f.write_str(&self.in_full()),
        }
    }
}

fn address_of(family: u8, bytes: &[u8]) -> Option<IpAddr> {
    match family {
        V4 => Some(<[u8; 4]>::try_from(bytes).ok()?.into()),
        V6 => Some(<[u8; 16]>::try_from(bytes).ok()?.into()),
        _ => None,
    }
}

fn decimal(digits: &str) -> Option<u8> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}
