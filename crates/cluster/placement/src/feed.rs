//! Lets a node's further threads follow the map that its first thread follows.

use std::sync::Arc;

use base::{Host, NodeId};
use rpc::Links;
use tokio::sync::{mpsc, oneshot};

use crate::edition::Update;
use crate::{Client, ClusterMap};

#[derive(Clone)]
pub struct Feed {
    id: NodeId,
    room: crate::room::SharedRoom,
    /// The version from which each thread starts.
    first: Arc<ClusterMap>,
    /// Asks for whatever follows a version. The queue holds at most one request for each thread.
    requests: mpsc::UnboundedSender<(u64, oneshot::Sender<Update>)>,
}

impl Feed {
    /// Starts answering other threads, on the thread of `client`.
    pub fn open(host: &Host, client: &Client) -> Self {
        let (requests, mut asked) = mpsc::unbounded_channel();
        let feed = Self {
            id: client.membership().node,
            first: Arc::new(ClusterMap::clone(&client.map())),
            room: client.shared_room(),
            requests,
        };
        let (here, client) = (host.clone(), client.clone());
        host.spawn(async move {
            while let Some((version, answer)) = asked.recv().await {
                let client = client.clone();
                here.spawn(async move {
                    let _thread_ended = answer.send(client.update_for(version).await);
                });
            }
        });
        feed
    }

    /// A copy of the map for the thread of `host`, whose `links` then speak for the cluster.
    pub fn follow(&self, host: &Host, links: &Links) -> Client {
        links.set_cluster(self.first.cluster());
        let client = Client::of(
            host,
            links,
            self.id,
            ClusterMap::clone(&self.first).into(),
            self.room.clone(),
        );
        let (copy, requests) = (client.clone(), self.requests.clone());
        host.spawn(async move {
            loop {
                let (answer, update) = oneshot::channel();
                let _closed = requests.send((copy.map().version(), answer));
                let Ok(update) = update.await else { return };
                copy.absorb(update);
            }
        });
        client
    }
}
