//! The real host, over loopback.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, Write};
use std::net::{TcpListener, TcpStream};
use std::rc::Rc;

use base::network::{Connection, Listener};
use base::{Address, Host, Phase};
use bytes::Bytes;

fn listen(host: &Host) -> (Box<dyn Listener>, Address) {
    loop {
        let free = TcpListener::bind("127.0.0.1:0").unwrap().local_addr();
        let address = Address::from(free.unwrap().to_string().as_str());
        if let Ok(listener) = host.network().listen(&address) {
            return (listener, address);
        }
    }
}

async fn pair(host: &Host) -> (Connection, Connection) {
    let (mut listener, address) = listen(host);
    let near = host.network().connect(&address).await.unwrap();
    (near, listener.accept().await.unwrap())
}

async fn receive(connection: &mut Connection) -> io::Result<Bytes> {
    poll_fn(|context| connection.incoming.poll_receive(context)).await
}

#[test]
fn frames_of_every_size_arrive_whole_and_in_order() {
    let sizes = [0, 1, 65_528, 65_536, 7, 20 << 20, 3];
    let frame = |size: usize| (0..size).map(|at| (at ^ size) as u8).collect::<Vec<_>>();
    let story = async move |host: Host| {
        let (mut near, mut far) = pair(&host).await;
        host.spawn(async move {
            for size in sizes {
                near.outgoing.send(&frame(size)).await.unwrap();
            }
            drop(near);
        });
        for size in sizes {
            assert!(receive(&mut far).await.unwrap() == frame(size));
        }
        let closed = receive(&mut far).await.unwrap_err();
        assert_eq!(closed.kind(), ErrorKind::UnexpectedEof);
    };
    host::run(None, story).unwrap();
}

#[test]
fn garbage_ends_its_own_connection_and_no_other() {
    let story = async |host: Host| {
        let (mut listener, address) = listen(&host);
        let mut near = host.network().connect(&address).await.unwrap();
        let mut far = listener.accept().await.unwrap();
        for garbage in [&b"GET / HTTP/1.1\r\n"[..], &[0; 8], b"\x01\0\0\0abcde"] {
            let mut stranger = TcpStream::connect(address.as_str()).unwrap();
            stranger.write_all(garbage).unwrap();
            let refusal = receive(&mut listener.accept().await.unwrap()).await;
            assert_eq!(refusal.unwrap_err().kind(), ErrorKind::InvalidData);
        }
        near.outgoing.send(b"still here").await.unwrap();
        assert_eq!(receive(&mut far).await.unwrap(), "still here");
    };
    host::run(None, story).unwrap();
}

#[test]
fn a_turn_ends_after_every_ready_task_however_many() {
    let story = async |host: Host| {
        let ran = Rc::new(Cell::new(0));
        for _ in 0..10_000 {
            let ran = ran.clone();
            host.spawn(async move { ran.set(ran.get() + 1) });
        }
        host.end_of_turn(Phase::Act).await;
        assert_eq!(ran.get(), 10_000);
    };
    host::run(None, story).unwrap();
}

/// Handles a request by way of a chain of tasks, each spawned by the one before.
fn hand_on(host: &Host, tasks: u32, handled: Rc<Cell<u32>>) {
    if tasks == 0 {
        return handled.set(handled.get() + 1);
    }
    let next = host.clone();
    host.spawn(async move { hand_on(&next, tasks - 1, handled) });
}

#[test]
fn a_turn_sends_only_after_all_that_its_arrivals_and_its_acts_set_off() {
    let story = async |host: Host| {
        let (mut near, mut far) = pair(&host).await;
        near.outgoing.send(b"request").await.unwrap();
        receive(&mut far).await.unwrap();
        let handled = Rc::new(Cell::new(0));
        hand_on(&host, 4, handled.clone());
        let (actor, acted) = (host.clone(), handled.clone());
        host.spawn(async move {
            actor.end_of_turn(Phase::Act).await;
            assert_eq!(acted.get(), 1);
            hand_on(&actor, 4, acted);
        });
        host.end_of_turn(Phase::Send).await;
        assert_eq!(handled.get(), 2);
    };
    host::run(None, story).unwrap();
}

#[test]
fn sockets_are_read_between_turns_that_follow_without_rest() {
    let story = async |host: Host| {
        let (mut near, mut far) = pair(&host).await;
        let has_arrived = Rc::new(Cell::new(false));
        let noted = has_arrived.clone();
        host.spawn(async move { noted.set(receive(&mut far).await.is_ok()) });
        host.end_of_turn(Phase::Act).await;
        near.outgoing.send(b"request").await.unwrap();
        for _ in 0..2 {
            host.end_of_turn(Phase::Act).await;
        }
        assert!(has_arrived.get());
    };
    host::run(None, story).unwrap();
}

#[test]
fn a_task_that_never_rests_cannot_hold_a_turn_open() {
    let story = async |host: Host| {
        host.spawn(poll_fn(|context| {
            context.waker().wake_by_ref();
            std::task::Poll::Pending
        }));
        host.end_of_turn(Phase::Act).await;
    };
    host::run(None, story).unwrap();
}

#[test]
fn an_offloaded_job_does_not_hold_up_the_thread() {
    let story = async |host: Host| {
        let (release, released) = std::sync::mpsc::channel();
        let job = host.offload(move || released.recv().unwrap());
        host.end_of_turn(Phase::Act).await;
        release.send(7).unwrap();
        assert_eq!(job.await, 7);
    };
    host::run(None, story).unwrap();
}
