//! What a caller is told when its peer is slow, silent, gone, a stranger, or sent nonsense.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use base::{ClusterId, codec};
use futures_lite::future::zip;
use rpc::{CallError, Label, Link, Links, Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use simhost::{Fate, Machine, Sim};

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

/// Is only heard.
#[derive(Serialize, Deserialize)]
struct Note(u64);

impl Message for Note {
    const METHOD: Method = Method::Finish;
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
        let noted = heard.clone();
        server.on_message(move |Note(number)| noted.borrow_mut().push(number));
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
        assert_eq!(reply.await, Err(CallError::Severed));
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
        let header = peers.header_of_a_real_frame(&link).await;
        let is_answered = async |frame: &[u8]| {
            let mut line = host.network().connect(&address).await.unwrap();
            line.outgoing.send(frame).await.unwrap();
            let answer = poll_fn(|context| line.incoming.poll_receive(context));
            answer.await.is_ok()
        };
        // So the header is not why the others are refused.
        let ping = [&header[..], &codec::encode(&Label::Ping), &[0; 4]].concat();
        assert!(is_answered(&ping).await);

        let endless_parcel = [&header[..], &[1, 1, 9, 255, 255, 255, 255]].concat();
        let unknown_label = [&header[..], &[200; 30]].concat();
        let reply = link.call(&Echo(500), SECOND);
        for garbage in [&b""[..], b"GET / HTTP/1.1", &endless_parcel, &unknown_label] {
            assert!(!is_answered(garbage).await);
        }
        assert_eq!(reply.await, Ok(500));
    });
}

impl Peers<'_> {
    /// What a link sends before a frame's first parcel.
    async fn header_of_a_real_frame(&self, link: &Link) -> Vec<u8> {
        let sent = Rc::new(RefCell::new(Vec::new()));
        let tapped = sent.clone();
        self.sim.network().intercept(move |frame| {
            if rpc::labels(frame.bytes).any(|it| matches!(it, Label::Request(..))) {
                tapped.replace(frame.bytes.to_vec());
            }
            Fate::Deliver
        });
        link.call(&Echo(1), SECOND).await.unwrap();
        self.sim.network().release();
        let mut frame = sent.take();
        let label = codec::encode(&rpc::labels(&frame).next().unwrap());
        let parcel = [&label[..], &1u32.to_le_bytes(), &codec::encode(&Echo(1))].concat();
        assert!(frame.ends_with(&parcel));
        frame.truncate(frame.len() - parcel.len());
        frame
    }

    /// A link that knows of these relays, each of which is started.
    fn link_by_way_of(&self, relays: &[&Machine]) -> (Link, Links) {
        for relay in relays {
            let links = Links::new(&relay.host());
            links.set_cluster(OURS);
            Server::listen(&links, &relay.address()).unwrap();
        }
        let addresses: Vec<_> = relays.iter().map(|relay| relay.address()).collect();
        let links = Links::new(&self.caller.host());
        links.set_cluster(OURS);
        links.set_relays(move |_| addresses.clone());
        (links.to(&self.server.address()), links)
    }

    /// Repeats a call, as every caller does, and returns how long it took to be answered.
    async fn insist(&self, link: &Link) -> Duration {
        let began = self.sim.now();
        while link.call(&Echo(1), 10 * SECOND).await != Ok(1) {
            self.sim.sleep(SECOND / 50).await;
        }
        self.sim.now() - began
    }
}

#[test]
fn a_cut_link_goes_by_way_of_a_relay_and_is_reported_until_it_is_mended() {
    tell(async |peers, _| {
        let (network, relay) = (peers.sim.network(), peers.sim.machine("relay"));
        let (link, links) = peers.link_by_way_of(&[&relay]);
        peers.insist(&link).await;
        network.cut(&peers.caller, &peers.server);
        assert!(peers.insist(&link).await < SECOND / 2);
        link.send(&Note(7));
        assert_eq!(
            link.call(&Impostor, SECOND).await,
            Err(CallError::Malformed)
        );
        assert!(link.clone().direct().call(&Echo(8), SECOND).await.is_err());
        assert_eq!(*peers.heard.borrow(), [1, 1, 7]);
        peers.sim.sleep(SECOND).await;
        assert_eq!(links.outages().peers(), [peers.server.address()]);

        network.heal();
        peers.sim.sleep(2 * SECOND).await;
        relay.cut_power();
        assert_eq!(link.call(&Echo(2), SECOND).await, Ok(2));
        assert_eq!(links.outages().peers(), []);
    });
}

/// The peer would take the relay's key for the caller's.
#[test]
fn no_relay_passes_on_a_request_to_join() {
    #[derive(Serialize, Deserialize)]
    struct Join;
    impl Message for Join {
        const METHOD: Method = Method::Join;
    }
    impl Request for Join {
        type Reply = ();
    }
    tell(async |peers, _| {
        let (link, _links) = peers.link_by_way_of(&[&peers.sim.machine("relay")]);
        assert_eq!(link.call(&Join, SECOND).await, Err(CallError::NotServed));
        peers.sim.network().cut(&peers.caller, &peers.server);
        peers.insist(&link).await;
        assert_eq!(link.call(&Join, SECOND).await, Err(CallError::TimedOut));
    });
}

#[test]
fn a_detour_whose_relay_dies_finds_another() {
    tell(async |peers, _| {
        let [first, second] = ["first", "second"].map(|name| peers.sim.machine(name));
        let (link, _links) = peers.link_by_way_of(&[&first, &second]);
        peers.sim.network().cut(&peers.caller, &peers.server);
        second.pause();
        peers.insist(&link).await;
        second.resume();
        first.cut_power();
        assert!(peers.insist(&link).await < SECOND);
    });
}

#[test]
fn a_peer_that_is_gone_gets_no_detour_and_in_the_end_no_traffic() {
    tell(async |peers, _| {
        let (link, links) = peers.link_by_way_of(&[&peers.sim.machine("relay")]);
        peers.insist(&link).await;
        peers.server.cut_power();
        assert_eq!(link.call(&Echo(1), SECOND).await, Err(CallError::Silent));
        peers.sim.sleep(60 * SECOND).await;
        assert!(!link.is_down() && links.outages().peers().is_empty());
        let frames = peers.sim.network().frames_sent();
        peers.sim.sleep(60 * SECOND).await;
        assert_eq!(peers.sim.network().frames_sent(), frames);
    });
}

/// Takes more than a slice of effort to decode.
#[derive(Serialize, Deserialize)]
struct Riddle(#[serde(deserialize_with = "ponder")] String);

fn ponder<'a, D: serde::Deserializer<'a>>(from: D) -> Result<String, D::Error> {
    base::effort::spend(2 * base::effort::SLICE as usize);
    String::deserialize(from)
}

impl Message for Riddle {
    const METHOD: Method = Method::Write;
}

impl Request for Riddle {
    type Reply = ();
}

#[test]
fn only_so_many_bytes_wait_to_be_decoded_off_the_thread() {
    tell(async |peers, _| {
        let slow = peers.sim.machine("slow");
        let server = Server::listen(&Links::new(&slow.host()), &slow.address()).unwrap();
        server.on_costly_request(|Riddle(_), responder| responder.reply(&()));
        slow.delay_offloaded_work(20 * SECOND);
        let link = Links::new(&peers.caller.host()).to(&slow.address());
        let riddle = Riddle("x".repeat(slow.host().limits().frame_bytes / 4 * 3));
        let mut calls = Vec::new();
        for _ in 0..3 {
            calls.push(link.call(&riddle, 60 * SECOND));
            peers.sim.sleep(2 * SECOND).await;
        }
        for expected in [Ok(()), Ok(()), Err(CallError::Overloaded)] {
            assert_eq!(calls.remove(0).await, expected);
        }
        assert_eq!(link.call(&riddle, 60 * SECOND).await, Ok(()));
    });
}

#[test]
fn a_parcel_that_was_queued_before_a_fence_does_not_pass_it() {
    tell(async |peers, _| {
        let (fenced, fence) = (peers.sim.machine("fenced"), base::Generation(1));
        let [own, theirs] = [&peers.caller, &fenced].map(|it| Links::new(&it.host()));
        theirs.generation().enter(fence);
        let server = Server::listen(&theirs, &fenced.address()).unwrap();
        server.serve(|Echo(number)| async move { number });
        let link = own.to(&fenced.address());
        let early = link.call(&Echo(1), SECOND);
        own.generation().enter(fence);
        let late = link.call(&Echo(2), SECOND);
        assert_eq!(zip(early, late).await, (Err(CallError::NotServed), Ok(2)));
    });
}
