//! Several cores behind one switch: who is given each parcel, and how many frames they send.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use base::ShardId;
use futures_util::future::join_all;
use rpc::{CallError, Link, Links, Message, Method, Request, Switch};
use serde::{Deserialize, Serialize};
use simhost::{Fate, Machine, Sim};

const SECOND: Duration = Duration::from_secs(1);
const CORES: u32 = 3;

/// Is answered with the number of the core that it reaches.
#[derive(Serialize, Deserialize)]
struct Which(ShardId);

impl Message for Which {
    const METHOD: Method = Method::Read;
}

impl Request for Which {
    type Reply = u32;
}

/// Starts a node whose core `n` has shard `n`, and returns each core's link to `peer`.
fn start(machine: &Machine, peer: &Machine) -> Vec<Link> {
    let host = machine.host();
    let (switch, _) = Switch::listen(&Links::new(&host), &machine.address()).unwrap();
    let core = |number| {
        let port = switch.add_port();
        switch.route(ShardId(number).into(), port.id());
        let (links, server) = port.open(&host);
        server.on_request(move |Which(_), responder| responder.reply(&number));
        links.to(&peer.address())
    };
    (0..CORES).map(core).collect()
}

fn tell(story: impl AsyncFnOnce(&Sim, &[Link], &Machine)) {
    let sim = Sim::new(0);
    let (near, far) = (sim.machine("near"), sim.machine("far"));
    start(&far, &near);
    sim.run(story(&sim, &start(&near, &far), &far));
}

/// Each core asks for the shard of its own number, in calls that all bear one id.
async fn ask_each(links: &[Link]) -> Vec<Result<u32, CallError>> {
    let ask = |(link, shard): (&Link, u32)| link.call(&Which(ShardId(shard)), SECOND);
    join_all(links.iter().zip(0..).map(ask)).await
}

#[test]
fn a_request_reaches_its_shards_core_and_its_reply_the_core_that_asked() {
    let story = || tell(async |_, links, _| assert_eq!(ask_each(links).await, [0, 1, 2].map(Ok)));
    story();
    base::probe::plant(Some("answer-another-cores-call"));
    assert!(std::panic::catch_unwind(story).is_err());
}

#[test]
fn the_first_core_answers_for_a_shard_that_none_has() {
    tell(async |_, links, _| {
        for shard in [CORES, u32::MAX] {
            assert_eq!(links[1].call(&Which(ShardId(shard)), SECOND).await, Ok(0));
        }
    });
}

#[test]
fn the_cores_share_one_connection_and_one_frame_each_way() {
    tell(async |sim, links, _| {
        ask_each(links).await;
        let (before, ends) = (
            sim.network().frames_sent(),
            Rc::new(RefCell::new(BTreeSet::new())),
        );
        let seen = ends.clone();
        sim.network().intercept(move |frame| {
            seen.borrow_mut().insert(frame.connection);
            Fate::Deliver
        });
        ask_each(links).await;
        assert_eq!(
            (ends.borrow().len(), sim.network().frames_sent() - before),
            (2, 2)
        );
    });
}

#[test]
fn every_core_learns_of_a_broken_connection_and_connects_again() {
    tell(async |sim, links, far| {
        ask_each(links).await;
        far.pause();
        let crash = async {
            sim.sleep(SECOND / 10).await;
            far.restart();
        };
        let (answers, ()) = futures_lite::future::zip(ask_each(links), crash).await;
        assert_eq!(answers, [Err(CallError::Severed); CORES as usize]);
        start(far, far);
        assert_eq!(ask_each(links).await, [0, 1, 2].map(Ok));
    });
}
