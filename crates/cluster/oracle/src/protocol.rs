//! What clients ask of the primary, and of a standby.

use std::time::Duration;

use base::Address;
use multiraft::{Claim, Testimony};
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use crate::Stamp;

/// Asks for `count` consecutive timestamps. The reply is the first.
#[derive(Serialize, Deserialize)]
pub struct Timestamps {
    pub count: u32,
}

/// The same, but the primary answers at once. The client must have its claim [seconded](Second).
#[derive(Serialize, Deserialize)]
pub struct UnconfirmedTimestamps {
    pub count: u32,
}

/// Asks a standby for the latest term that it knows of.
#[derive(Serialize, Deserialize)]
pub struct Second;

/// Asks for the first timestamp of a new catalog epoch.
#[derive(Serialize, Deserialize)]
pub struct ChangeCatalog;

/// The same, for an epoch that [has leapt](crate::CatalogEpoch::has_leapt_since).
#[derive(Serialize, Deserialize)]
pub struct LeapCatalog;

/// Asks another oracle what its wall clock says.
#[derive(Serialize, Deserialize)]
pub struct WallClock;

/// Names the oracle that most likely is the primary, if that is known.
#[derive(Debug, Serialize, Deserialize)]
pub struct NotPrimary(pub Option<Address>);

pub type Reply = Result<Stamp, NotPrimary>;

impl Message for Timestamps {
    const METHOD: Method = Method::Timestamps;
}

impl Request for Timestamps {
    type Reply = Reply;
}

impl Message for ChangeCatalog {
    const METHOD: Method = Method::ChangeCatalog;
}

impl Request for ChangeCatalog {
    type Reply = Reply;
}

impl Message for LeapCatalog {
    const METHOD: Method = Method::LeapCatalog;
}

impl Request for LeapCatalog {
    type Reply = Reply;
}

impl Message for UnconfirmedTimestamps {
    const METHOD: Method = Method::UnconfirmedTimestamps;
}

impl Request for UnconfirmedTimestamps {
    type Reply = Result<(Stamp, Claim), NotPrimary>;
}

impl Message for Second {
    const METHOD: Method = Method::Second;
}

impl Request for Second {
    type Reply = Option<Testimony>;
}

impl Message for WallClock {
    const METHOD: Method = Method::WallClock;
}

impl Request for WallClock {
    type Reply = Duration;
}
