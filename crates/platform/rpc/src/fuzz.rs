//! The fuzzer's ways into frames, and into the bodies that they carry.

use base::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::Parcels;
use crate::relay::{Hop, Probe};
use crate::{Label, Message, Method, Request};

/// Reads any bytes as each of the bodies that belong to one method.
#[derive(Clone, Copy)]
pub struct Bodies {
    pub method: Method,
    pub message: fn(&[u8]),
    pub reply: fn(&[u8]),
}

impl Bodies {
    pub const PROBE: Self = Self::request::<Probe>();
    /// A relay reads no further than the [`Hop`], and passes the reply back unread.
    pub const RELAY: Self = Self {
        method: Method::Relay,
        message: round_trip::<Hop>,
        reply: |_| {},
    };

    pub const fn message<M: Message>() -> Self {
        Self {
            method: M::METHOD,
            message: round_trip::<M>,
            reply: |_| {},
        }
    }

    pub const fn request<R: Request>() -> Self {
        Self {
            reply: round_trip::<R::Reply>,
            ..Self::message::<R>()
        }
    }
}

/// Whatever a node accepts, it must be able to pass on: to a follower, a relay or its own log.
pub fn round_trip<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(value) = codec::decode::<T>(bytes) {
        let passed_on = codec::decode::<T>(&codec::encode(&value));
        passed_on.expect("what was encoded can be decoded");
    }
}

/// Takes any bytes apart as a frame, and reads the body of each message and request.
pub fn frame(input: &[u8], bodies_of: fn(Method) -> Bodies) {
    let Ok(mut parcels) = Parcels::open(input) else {
        return;
    };
    while let Ok(Some((label, body))) = parcels.take() {
        if let Label::Message(method) | Label::Request(method, _) = label {
            (bodies_of(method).message)(body);
        }
    }
}
