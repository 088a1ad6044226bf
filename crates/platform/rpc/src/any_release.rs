//! One request that a node of an earlier release answers too, if only by naming its versions.

use std::future::poll_fn;

use base::{Address, ClusterVersion, Generation, Host, VersionRange, codec};

use crate::Request;
use crate::frame::{self, BadFrame, HEADER_BYTES, Label, Parcels};

/// The reply of the node at `address`, or else its cluster versions if this build has none of them.
/// `None` if it cannot be reached, or refuses. The caller bounds the wait.
///
/// A node hangs up on a caller whose versions do not meet its own. So this claims the earlier ones too.
pub async fn ask_any_release<R: Request>(
    host: &Host,
    address: &Address,
    request: &R,
) -> Option<Result<R::Reply, VersionRange>> {
    let mut question = vec![0; HEADER_BYTES];
    frame::append(&mut question, Label::Request(R::METHOD, 0), request);
    frame::seal(&mut question, None, Generation::default());
    question[0] = ClusterVersion::FIRST_IN_A_RANGE.0;
    let mut connection = host.network().connect(address).await.ok()?;
    connection.outgoing.send(&question).await.ok()?;
    loop {
        let answer = poll_fn(|context| connection.incoming.poll_receive(context));
        let answer = answer.await.ok()?;
        let mut parcels = match Parcels::open(&answer) {
            Err(BadFrame::Version(versions)) => return Some(Err(versions)),
            opened => opened.ok()?,
        };
        while let Some((label, body)) = parcels.take().ok()? {
            match label {
                Label::Reply(_) => return codec::decode(body).ok().map(Ok),
                Label::Refusal(..) => return None,
                _ => {}
            }
        }
    }
}
