//! Addresses as people type them.

use base::Address;

/// Where a node listens, and so where a command looks for an oracle, unless told otherwise.
pub const DEFAULT: &str = "127.0.0.1:7400";
/// Beside PostgreSQL's own, so that both can run on one machine.
pub const DEFAULT_SQL_PORT: u16 = 5433;

pub fn parse(text: &str) -> Result<Address, &'static str> {
    let is_port = |port: &str| port.parse::<u16>().is_ok_and(|port| port > 0);
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && is_port(port) => Ok(text.into()),
        _ => Err("expected HOST:PORT, such as 10.0.0.1:7400"),
    }
}

/// The host and the port of an address that [`parse`] has accepted.
pub fn split(address: &Address) -> (&str, &str) {
    let parts = address.as_str().rsplit_once(':');
    parts.expect("a parsed address has a port")
}

/// Whether `address` means every interface: one to listen on, but not to be reached at.
pub fn is_wildcard(address: &Address) -> bool {
    matches!(split(address).0, "0.0.0.0" | "[::]")
}

/// Where others reach a port that is opened at `listen`, by a node that they know as `advertised`.
pub fn reachable(listen: Address, advertised: &Address) -> Address {
    match is_wildcard(&listen) {
        true => format!("{}:{}", split(advertised).0, split(&listen).1)
            .as_str()
            .into(),
        false => listen,
    }
}
