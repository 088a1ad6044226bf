//! Puts a question about sessions or counts to every coordinator in the cluster map.

use std::time::Duration;

use base::NodeId;
use futures_util::future::{LocalBoxFuture, join_all};
use placement::{NodeInfo, Role};
use rpc::Links;
use stats::{AskOpenDraws, AskTraffic, Findings, Peers, Threads, Topic};

/// A coordinator that takes longer is left out, and named.
const TIMEOUT: Duration = Duration::from_secs(2);

/// All of the cluster's coordinators, as one thread of one of them reaches them.
pub struct Coordinators {
    /// This coordinator's own threads, which are asked without a message.
    pub threads: Threads,
    pub links: Links,
    pub placement: placement::Client,
}

impl Peers for Coordinators {
    fn own_node(&self) -> NodeId {
        self.placement.membership().node
    }

    fn ask(&self, topic: Topic) -> LocalBoxFuture<'_, Findings> {
        Box::pin(self.gather(topic))
    }
}

impl Coordinators {
    async fn gather(&self, topic: Topic) -> Findings {
        let (map, own) = (self.placement.map(), self.own_node());
        let is_concerned = |node: &&NodeInfo| match topic {
            Topic::Session(pid) | Topic::Signal(pid, ..) => pid.may_be_at(node.id),
            // This is asked at each poll of an outbox, which must not wait for a dead coordinator every time.
            Topic::OpenDraws(_) => node.id == own || self.links.to(&node.address).may_answer(),
            _ => true,
        };
        let ask = async |node: &NodeInfo| {
            let answer = match topic {
                _ if node.id == own => Ok(self.threads.ask(topic).await),
                Topic::OpenDraws(snapshot) => {
                    let link = self.links.to(&node.address);
                    let answer = link.call(&AskOpenDraws(snapshot), TIMEOUT).await;
                    answer.map(|earliest_draw| Findings {
                        earliest_draw,
                        ..Findings::default()
                    })
                }
                Topic::Load => {
                    let answer = self
                        .links
                        .to(&node.address)
                        .call(&AskTraffic, TIMEOUT)
                        .await;
                    answer.map(|(mut findings, traffic)| {
                        findings.load.traffic = traffic;
                        findings
                    })
                }
                _ => self.links.to(&node.address).call(&topic, TIMEOUT).await,
            };
            let mut findings = answer.unwrap_or_else(|_| Findings {
                silent: vec![node.name.clone()],
                ..Findings::default()
            });
            for session in &mut findings.sessions {
                session.coordinator.clone_from(&node.name);
            }
            findings
        };
        let mut all = Findings::default();
        for findings in join_all(
            map.nodes_of(Role::Coordinator)
                .filter(is_concerned)
                .map(ask),
        )
        .await
        {
            all.add(findings);
        }
        all.sessions.sort_by_key(|it| it.pid);
        all
    }
}
