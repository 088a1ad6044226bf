//! What a caller is told when its peer is slow, silent, gone, a stranger, or sent nonsense.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use base::ClusterId;
use futures_lite::future::zip;
use rpc::{CallError, Link, Links, Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use simhost::{Machine, Sim};

const SECOND: Duration = Duration::from_secs(1);
const OURS: ClusterId = ClusterId(1);

/// Is answered with its number, after that many milliseconds.
#[derive(Serialize, Deserialize)]
struct Echo(u64);

impl Message for Echo {
    const METHOD: Method = Method::Read;
}

impl Request for Echo {
    type Reply = u64;
}

/// Has the tag of an [`Echo`], and nothing in it.
#[derive(Serialize, Deserialize)]
struct Impostor;

impl Message for Impostor {
    const METHOD: Method = Method::Read;
}

impl Request for Impostor {
    type Reply = u64;
}

struct Peers<'a> {
    sim: &'a Sim,
    caller: Machine,
    server: Machine,
    /// The echoes that the server has been asked for.
    heard: Rc<RefCell<Vec<u64>>>,
}

impl Peers<'_> {
    fn serve(&self) {
        let (host, heard) = (self.server.host(), self.heard.clone());
        let links = Links::new(&host);
        links.set_cluster(OURS);
        let server = Server::listen(&links, &self.server.address()).unwrap();
        server.serve(move |Echo(number)| {
            heard.borrow_mut().push(number);
            let pause = host.sleep(Duration::from_millis(number));
            async move {
                pause.await;
                number
            }
        });
    }

    fn link(&self, cluster: Option<ClusterId>) -> Link {
        let links = Links::new(&self.caller.host());
        if let Some(cluster) = cluster {
            links.set_cluster(cluster);
        }
        links.to(&self.server.address())
    }
}

fn tell(story: impl AsyncFnOnce(&Peers, Link)) {
    let sim = Sim::new(0);
    let peers = Peers {
        sim: &sim,
        caller: sim.machine("caller"),
        server: sim.machine("server"),
        heard: Rc::default(),
    };
    peers.serve();
    sim.run(story(&peers, peers.link(Some(OURS))));
}

#[test]
fn a_late_reply_is_not_taken_for_the_next_calls() {
    tell(async |_, link| {
        assert_eq!(
            link.call(&Echo(1500), SECOND).await,
            Err(CallError::TimedOut)
        );
        assert_eq!(link.call(&Echo(800), SECOND).await, Ok(800));
    });
}

#[test]
fn calls_of_one_turn_share_a_frame_and_their_replies_may_overtake() {
    tell(async |peers, link| {
        let replies = zip(link.call(&Echo(20), SECOND), link.call(&Echo(1), SECOND));
        assert_eq!(replies.await, (Ok(20), Ok(1)));
        assert_eq!(peers.sim.network().frames_sent(), 1 + 2);
    });
}

#[test]
fn a_slow_peer_is_waited_for_and_a_silent_one_is_not() {
    tell(async |peers, link| {
        assert_eq!(link.call(&Echo(5000), 10 * SECOND).await, Ok(5000));
        peers.server.pause();
        let began = peers.sim.now();
        assert_eq!(
            link.call(&Echo(0), 10 * SECOND).await,
            Err(CallError::Silent)
        );
        assert!(peers.sim.now() - began < SECOND);
    });
}

#[test]
fn a_caller_that_was_frozen_itself_does_not_blame_its_peer() {
    tell(async |peers, link| {
        link.call(&Echo(0), SECOND).await.unwrap();
        let reply = link.call(&Echo(200), SECOND);
        peers.caller.pause();
        peers.sim.sleep(60 * SECOND).await;
        peers.caller.resume();
        assert_eq!(reply.await, Ok(200));
    });
}

#[test]
fn a_call_to_a_peer_that_has_crashed_fails_and_the_next_finds_it_restarted() {
    tell(async |peers, link| {
        let reply = link.call(&Echo(500), SECOND);
        peers
            .sim
            .wait_until(|| !peers.heard.borrow().is_empty())
            .await;
        peers.server.restart();
        peers.serve();
        assert_eq!(reply.await, Err(CallError::Unreachable));
        assert_eq!(link.call(&Echo(1), SECOND).await, Ok(1));
        assert_eq!(*peers.heard.borrow(), [500, 1]);
    });
}

#[test]
fn nothing_from_another_cluster_or_from_none_is_acted_on() {
    tell(async |peers, _| {
        for (cluster, refusal) in [
            (Some(ClusterId(2)), CallError::WrongCluster),
            (None, CallError::NotServed),
        ] {
            let link = peers.link(cluster);
            link.send(&Echo(0));
            assert_eq!(link.call(&Echo(0), SECOND).await, Err(refusal));
        }
        assert!(peers.heard.borrow().is_empty());
    });
}

#[test]
fn a_malformed_request_fails_alone() {
    tell(async |_, link| {
        let replies = zip(link.call(&Impostor, SECOND), link.call(&Echo(1), SECOND));
        assert_eq!(replies.await, (Err(CallError::Malformed), Ok(1)));
    });
}

#[test]
fn garbage_closes_its_own_connection_and_no_other() {
    tell(async |peers, link| {
        let (host, address) = (peers.caller.host(), peers.server.address());
        let header = [1, 1, 1, 0, 0, 0, 0, 0, 0, 0];
        let endless_parcel = [&header[..], &[1, 1, 9, 255, 255, 255, 255]].concat();
        let unknown_label = [&header[..], &[200; 30]].concat();
        let reply = link.call(&Echo(500), SECOND);
        for garbage in [&b""[..], b"GET / HTTP/1.1", &endless_parcel, &unknown_label] {
            let mut line = host.network().connect(&address).await.unwrap();
            line.outgoing.send(garbage).await.unwrap();
            let answer = poll_fn(|context| line.incoming.poll_receive(context));
            assert!(answer.await.is_err());
        }
        assert_eq!(reply.await, Ok(500));
    });
}
