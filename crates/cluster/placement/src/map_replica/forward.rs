//! Lets a node join through an oracle that follows, while its link to the map's leader is cut.
//!
//! An ordinary relay will not do, since a node is known by the key that its connection proves. So the oracle
//! checks that key and the node's address itself, and the leader takes such word only from a seated oracle.

use std::rc::Rc;

use base::{GroupId, KeyId, NodeId};
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use super::State;
use crate::ClusterMap;
use crate::messages::{JOIN_TIMEOUT, Join, Setback};

type Admission = Result<(NodeId, Rc<ClusterMap>), Setback>;

/// An application, with the key that its sender proved.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForwardedJoin(Join, Option<KeyId>);

impl Message for ForwardedJoin {
    const METHOD: Method = Method::ForwardedJoin;
}

impl Request for ForwardedJoin {
    type Reply = Admission;
}

/// How an application has reached the leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Direct,
    Forwarded,
}

impl State {
    pub(super) async fn forward(&self, join: &Join, key: Option<KeyId>) -> Admission {
        let map = self.map()?;
        let own = self.reporter.report().await;
        let leader = own
            .replica(GroupId::MAP)
            .and_then(|it| map.find_node(it.leader?));
        let leader = leader.filter(|it| join.report.unreachable.contains(&it.address));
        let link = self.links.to(&leader.ok_or(Setback::NotLeader)?.address);
        self.call_back(&join.report).await?;
        let answer = link.call(&ForwardedJoin(join.clone(), key), JOIN_TIMEOUT);
        answer.await.unwrap_or(Err(Setback::NotLeader))
    }

    /// `sender` is the key of the connection by which it came.
    pub(super) async fn admit_forwarded(
        self: Rc<Self>,
        ForwardedJoin(join, key): ForwardedJoin,
        sender: Option<KeyId>,
    ) -> Admission {
        let is_seated = (self.map()?.oracle_membership().holders())
            .any(|it| sender.is_some() && it.key == sender);
        if self.host.network().has_key() && !is_seated {
            return Err(Setback::NotLeader);
        }
        self.leader()?.admit(&join, key, Arrival::Forwarded).await
    }
}
