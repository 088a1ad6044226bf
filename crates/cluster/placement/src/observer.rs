//! Follows the map from a process that is no part of the cluster, and so is sent no news.

use std::rc::Rc;
use std::time::Duration;

use base::{Host, NodeId};
use rpc::Links;

use crate::edition::Update;
use crate::messages::{AskMap, TIMEOUT};
use crate::{Client, ClusterMap, Survey};

/// No node has this id.
const OUTSIDER: NodeId = NodeId(0);
const PAUSE: Duration = Duration::from_secs(1);

impl Client {
    /// A copy that starts from `map`, and is kept fresh for as long as the future is polled.
    pub fn observe(
        host: &Host,
        links: &Links,
        map: Rc<ClusterMap>,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        links.set_cluster(map.cluster());
        links.generation().follow_hearsay();
        let client = Self::of(host, links, OUTSIDER, map, Default::default());
        // A relay would speak with its own credentials, which are not an operator's.
        links.set_relays(|_| Vec::new());
        let (host, links, copy) = (host.clone(), links.clone(), client.clone());
        let refreshing = async move {
            loop {
                host.sleep(PAUSE).await;
                let known = copy.map();
                if let Some(later) = fetch_later(&host, &links, &known).await
                    && later.cluster() == known.cluster()
                {
                    copy.absorb(Update::Whole(Rc::unwrap_or_clone(later).into()));
                }
            }
        };
        (client, refreshing)
    }
}

/// Asks a data node, which costs it nothing while the map stands still. If that fails, asks everyone.
async fn fetch_later(host: &Host, links: &Links, known: &ClusterMap) -> Option<Rc<ClusterMap>> {
    let (witnesses, above) = (known.witnesses(), known.version());
    let witness = &witnesses[(host.random() as usize).checked_rem(witnesses.len())?];
    match links.to(witness).call(&AskMap { above }, TIMEOUT).await {
        Ok(later) => later,
        Err(_) => Survey::take(links, &known.oracles()).await.ok()?.map,
    }
}
