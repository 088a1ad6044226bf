//! A node that is stopping asks shards to resolve the present, which an idle one would not.

use base::{ShardId, Timestamp};
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};

use crate::Shards;

/// Has a shard's leader resolve a timestamp soon. Any replica replies whether it has. From cluster version 7.
#[derive(Serialize, Deserialize)]
pub struct AskToResolve {
    pub shard: ShardId,
    pub through: Timestamp,
}

impl Message for AskToResolve {
    const METHOD: Method = Method::AskToResolve;
}

impl Request for AskToResolve {
    type Reply = bool;
}

impl Shards {
    pub(crate) fn serve_requests_to_resolve(&self, server: &Server) {
        let shards = self.clone();
        server.on_request(move |AskToResolve { shard, through }, responder| {
            shards.node.bulletin.want(through);
            let replica = shards.replica(shard);
            responder.reply(&replica.is_some_and(|it| it.state.borrow().resolved >= through));
        });
    }
}
