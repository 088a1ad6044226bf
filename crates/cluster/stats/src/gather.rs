//! Puts a question to every thread of a coordinator, and to every coordinator of a cluster.

use std::rc::Rc;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use base::{ClusterVersion, Host};
use futures_util::future::join_all;
use placement::{NodeInfo, Role};
use rpc::{Links, Server};
use tokio::sync::{mpsc, oneshot};

use crate::{AskTraffic, Findings, Recorder, Topic};

/// A coordinator that takes longer is left out, and named.
const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_WAITING_QUESTIONS: usize = 16;

type Question = (Topic, oneshot::Sender<Findings>);

/// The ways to the recorders of one coordinator's threads.
#[derive(Clone, Default)]
pub struct Threads(Arc<Mutex<Vec<mpsc::Sender<Question>>>>);

/// One thread's way to the whole cluster.
pub(crate) struct Peers {
    pub threads: Threads,
    pub links: Links,
    pub placement: placement::Client,
}

impl Threads {
    /// Makes the recorder of `host`'s thread.
    pub fn join(&self, host: &Host, links: &Links, placement: &placement::Client) -> Rc<Recorder> {
        let (threads, links, placement) = (self.clone(), links.clone(), placement.clone());
        let recorder = Rc::new(Recorder::new(
            host,
            Peers {
                threads,
                links,
                placement,
            },
        ));
        let (door, mut questions) = mpsc::channel::<Question>(MAX_WAITING_QUESTIONS);
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .push(door);
        let own = recorder.clone();
        host.spawn(async move {
            while let Some((topic, asker)) = questions.recv().await {
                drop(asker.send(own.answer(topic)));
            }
        });
        recorder
    }

    /// Answers other coordinators.
    pub fn serve(&self, server: &Server) {
        let threads = self.clone();
        server.serve(move |topic: Topic| {
            let threads = threads.clone();
            async move { threads.ask(topic).await }
        });
        let threads = self.clone();
        server.serve(move |_: AskTraffic| {
            let threads = threads.clone();
            async move {
                let mut findings = threads.ask(Topic::Load).await;
                let traffic = std::mem::take(&mut findings.load.traffic);
                (findings, traffic)
            }
        });
    }

    pub async fn ask(&self, topic: Topic) -> Findings {
        let doors = self
            .0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone();
        let ask = |door: mpsc::Sender<Question>| async move {
            let (asker, answer) = oneshot::channel();
            door.send((topic, asker)).await.ok()?;
            answer.await.ok()
        };
        let mut all = Findings::default();
        for findings in join_all(doors.into_iter().map(ask))
            .await
            .into_iter()
            .flatten()
        {
            all.add(findings);
        }
        all
    }
}

impl Peers {
    pub async fn ask(&self, topic: Topic) -> Findings {
        let (map, own) = (self.placement.map(), self.placement.membership().node);
        let is_concerned = |node: &&NodeInfo| match topic {
            Topic::Session(pid) | Topic::Signal(pid, ..) => pid.may_be_at(node.id),
            _ => true,
        };
        let ask = async |node: &NodeInfo| {
            let answer = match node.id == own {
                true => Ok(self.threads.ask(topic).await),
                false
                    if matches!(topic, Topic::Load)
                        && map.cluster_version() >= ClusterVersion::V7 =>
                {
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
                false => self.links.to(&node.address).call(&topic, TIMEOUT).await,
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
