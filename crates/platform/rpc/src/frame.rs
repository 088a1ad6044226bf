//! What a frame holds: a header that names the sender's versions, cluster and generation, then any
//! number of parcels. The versions come first in every release, so any two can tell whether they meet.

use base::{ClusterId, ClusterVersion, Generation, VersionRange, codec};
use serde::{Deserialize, Serialize};

use crate::{CallError, Method};

const OWN: VersionRange = VersionRange::THIS_BUILD;
pub const HEADER_BYTES: usize = 3 + 2 * size_of::<u64>();
const LENGTH_BYTES: usize = size_of::<u32>();

/// Pairs a reply with its request, on one link.
pub type CallId = u64;

/// Says what the body of a parcel is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Label {
    Message(Method),
    Request(Method, CallId),
    Reply(CallId),
    Refusal(CallId, CallError),
    Ping,
    Pong,
    /// The caller no longer waits for the reply to a [cancellable](crate::Request::IS_CANCELLABLE) request.
    Cancel(CallId),
    /// The call is waiting for some other client. Its reply is still to come.
    Waiting(CallId),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("the peer speaks {0} of the node protocol, and this node {OWN}")]
    Version(VersionRange),
    #[error("the peer sent a malformed frame")]
    Malformed,
}

impl From<BadFrame> for std::io::Error {
    fn from(bad: BadFrame) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, bad)
    }
}

/// Fills in the header, for which `frame` has left room. Its third byte says whether the sender has
/// a cluster.
pub fn seal(frame: &mut [u8], cluster: Option<ClusterId>, generation: Generation) {
    frame[..3].copy_from_slice(&[OWN.oldest.0, OWN.newest.0, cluster.is_some().into()]);
    frame[3..11].copy_from_slice(&cluster.map_or(0, |id| id.0).to_le_bytes());
    frame[11..HEADER_BYTES].copy_from_slice(&generation.0.to_le_bytes());
}

/// What a parcel can carry: a value to be encoded, or [`Verbatim`] bytes.
pub trait Body {
    fn append_to(&self, frame: &mut Vec<u8>);
}

impl<T: Serialize> Body for T {
    fn append_to(&self, frame: &mut Vec<u8>) {
        codec::encode_into(self, frame);
    }
}

/// No body of this length takes long to decode.
pub const MAX_CHEAP_BODY_BYTES: usize = 16 << 10;

/// A body that another node encoded, to be passed on unread.
pub struct Verbatim<'a>(pub &'a [u8]);

impl Body for Verbatim<'_> {
    fn append_to(&self, frame: &mut Vec<u8>) {
        frame.extend_from_slice(self.0);
    }
}

pub fn append(frame: &mut Vec<u8>, label: Label, body: &impl Body) {
    codec::encode_into(&label, frame);
    frame.extend_from_slice(&[0; LENGTH_BYTES]);
    let start = frame.len();
    body.append_to(frame);
    let length = u32::try_from(frame.len() - start).unwrap_or(u32::MAX);
    frame[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
}

/// What a frame carries, up to any malformed parcel, for whoever watches a wire.
pub fn labels(frame: &[u8]) -> impl Iterator<Item = Label> {
    let mut parcels = Parcels::open(frame).ok();
    std::iter::from_fn(move || Some(parcels.as_mut()?.take().ok()??.0))
}

/// A frame being read.
pub struct Parcels<'a> {
    pub cluster: Option<ClusterId>,
    pub generation: Generation,
    rest: &'a [u8],
}

impl<'a> Parcels<'a> {
    pub fn open(frame: &'a [u8]) -> Result<Self, BadFrame> {
        let (&[oldest, newest, has_cluster], rest) =
            frame.split_first_chunk().ok_or(BadFrame::Malformed)?;
        // A release from before there were ranges has only its one version here.
        let has_range = oldest >= ClusterVersion::FIRST_IN_A_RANGE.0;
        let versions = VersionRange::new(oldest, if has_range { newest } else { oldest });
        if !versions.meets(OWN) {
            return Err(BadFrame::Version(versions));
        }
        let (cluster, rest) = rest.split_first_chunk().ok_or(BadFrame::Malformed)?;
        let (generation, rest) = rest.split_first_chunk().ok_or(BadFrame::Malformed)?;
        Ok(Self {
            cluster: (has_cluster != 0).then(|| ClusterId(u64::from_le_bytes(*cluster))),
            generation: Generation(u64::from_le_bytes(*generation)),
            rest,
        })
    }

    pub fn take(&mut self) -> Result<Option<(Label, &'a [u8])>, BadFrame> {
        if self.rest.is_empty() {
            return Ok(None);
        }
        let label = codec::take(&mut self.rest).map_err(|_| BadFrame::Malformed)?;
        let (length, rest) = self.rest.split_first_chunk().ok_or(BadFrame::Malformed)?;
        let length = u32::from_le_bytes(*length) as usize;
        let (body, rest) = rest.split_at_checked(length).ok_or(BadFrame::Malformed)?;
        self.rest = rest;
        Ok(Some((label, body)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame_of_one_request() -> Vec<u8> {
        let mut frame = vec![0; HEADER_BYTES];
        append(&mut frame, Label::Request(Method::Found, 9), &"hi");
        seal(&mut frame, Some(ClusterId(5)), Generation(6));
        frame
    }

    #[test]
    fn the_format_is_what_other_builds_of_this_version_write() {
        let header = [7, 9, 1, 5, 0, 0, 0, 0, 0, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0];
        let parcel = [1, 1, 9, 3, 0, 0, 0, 2, b'h', b'i'];
        assert_eq!(frame_of_one_request(), [&header[..], &parcel].concat());
    }

    #[test]
    fn a_frame_cut_short_anywhere_yields_no_parcel() {
        let frame = frame_of_one_request();
        for length in 0..frame.len() {
            let parcel = Parcels::open(&frame[..length]).and_then(|mut parcels| parcels.take());
            assert!(!matches!(parcel, Ok(Some(_))));
        }
    }

    #[test]
    fn a_peer_is_heard_only_if_its_versions_meet_ours_and_is_otherwise_named() {
        let refusal = |start: [u8; 2]| {
            let mut frame = frame_of_one_request();
            frame[..2].copy_from_slice(&start);
            Parcels::open(&frame).err().map(|it| it.to_string())
        };
        assert_eq!(refusal([4, 9]), None);
        assert!(
            refusal([98, 99])
                .unwrap()
                .contains("speaks versions 98 to 99")
        );
        assert!(refusal([6, 6]).unwrap().contains("speaks version 6 of"));
        // Its second byte counted its recoveries.
        assert!(refusal([3, 6]).unwrap().contains("speaks version 3 of"));
    }
}
