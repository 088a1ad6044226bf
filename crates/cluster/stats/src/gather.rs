//! Puts a question to every thread of a coordinator.

use std::rc::Rc;
use std::sync::{Arc, Mutex, PoisonError};

use base::{Host, NodeId};
use futures_util::future::{LocalBoxFuture, join_all};
use rpc::Server;
use tokio::sync::{mpsc, oneshot};

use crate::{AskOpenDraws, AskTraffic, Findings, Recorder, Topic};

const MAX_WAITING_QUESTIONS: usize = 16;

type Question = (Topic, oneshot::Sender<Findings>);

/// The ways to the recorders of one coordinator's threads.
#[derive(Clone, Default)]
pub struct Threads(Arc<Mutex<Vec<mpsc::Sender<Question>>>>);

/// One thread's way to all of the cluster's coordinators.
pub trait Peers {
    /// The coordinator that this thread belongs to.
    fn own_node(&self) -> NodeId;

    /// Merges the answers of the coordinators that `topic` concerns, this one included.
    fn ask(&self, topic: Topic) -> LocalBoxFuture<'_, Findings>;
}

impl Threads {
    /// Makes the recorder of `host`'s thread.
    pub fn join(&self, host: &Host, peers: Box<dyn Peers>) -> Rc<Recorder> {
        let recorder = Rc::new(Recorder::new(host, peers));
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
        server.serve(move |AskOpenDraws(snapshot)| {
            let threads = threads.clone();
            async move { threads.ask(Topic::OpenDraws(snapshot)).await.earliest_draw }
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
