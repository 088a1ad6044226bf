//! Notices that a data node is cut off from the oracles.
//!
//! A new leader needs a timestamp before it lets anything commit. A node that is cut off can get one
//! only by a detour, so its shards are better led from elsewhere.

use std::sync::Arc;
use std::time::Duration;

use base::Host;
use multiraft::Commons;
use rpc::Link;

const PAUSE: Duration = Duration::from_millis(200);
/// How long a node's own links may take to find oracles that have come back. A relay's may be quicker.
const REDIAL_TIME: Duration = Duration::from_millis(1100);

/// Tells the replicas for as long as no oracle answers directly, though one answers a relay. If the
/// oracles are down for everyone, no other node would lead any better.
pub(crate) async fn watch(host: Host, oracle: oracle::Client, commons: Arc<Commons>) {
    let (mut was_outage, mut excused_until) = (false, host.now());
    loop {
        host.sleep(PAUSE).await;
        let links = oracle.links();
        // The node's heartbeats keep one link in use. The others are tried only on suspicion.
        let is_suspect = links.iter().any(Link::is_detoured);
        if is_suspect {
            links.iter().for_each(Link::probe);
        }
        let are_all_down = links.iter().all(Link::is_down);
        // One look may fall between the cutting of the links and the finding of a relay.
        let is_outage = are_all_down && !is_suspect;
        if is_outage && was_outage && !base::planted!("blame-a-late-redial") {
            excused_until = host.now() + REDIAL_TIME;
        }
        was_outage = is_outage;
        let is_cut_off = is_suspect && are_all_down && host.now() >= excused_until;
        commons.set_cut_off(is_cut_off && !base::planted!("lead-while-cut-off"));
    }
}
