//! The real host, over loopback.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, Write};
use std::net::{TcpListener, TcpStream};
use std::rc::Rc;
use std::time::Duration;

use base::effort::{self, Fault, SLICE};
use base::host::Pool;
use base::network::{Connection, Listener, MAX_FRAME_BYTES};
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
fn a_wide_frame_waits_while_others_are_arriving_but_not_for_ever() {
    let story = async |host: Host| {
        let ((mut listener, address), began) = (listen(&host), host.now());
        let mut stalled = Vec::new();
        for _ in 0..3 {
            let mut sender = TcpStream::connect(address.as_str()).unwrap();
            let header = (MAX_FRAME_BYTES as u64).to_le_bytes();
            sender.write_all(&header).unwrap();
            let mut far = listener.accept().await.unwrap();
            for _ in 0..5 {
                let reading = host.timeout(Duration::from_millis(10), receive(&mut far));
                assert!(reading.await.is_err());
            }
            stalled.push((sender, far));
        }
        let (mut near, mut far) = pair(&host).await;
        host.spawn(async move { near.outgoing.send(&vec![7; 9 << 20]).await.unwrap() });
        assert_eq!(receive(&mut far).await.unwrap().len(), 9 << 20);
        assert!(host.now() - began >= Duration::from_secs(1));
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

/// Runs itself in a process of its own, which the second panic must end.
#[test]
fn a_panic_is_logged_inside_a_boundary_and_ends_the_process_outside() {
    const NAME: &str = "a_panic_is_logged_inside_a_boundary_and_ends_the_process_outside";
    if std::env::var_os(NAME).is_none() {
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        let child = child.args([NAME, "--nocapture"]).env(NAME, "");
        let ended = child.output().unwrap();
        let log = String::from_utf8_lossy(&ended.stderr);
        assert_eq!(ended.status.code(), Some(1), "{log}");
        let (contained, fatal) = log.split_once("error: internal error").expect(&log);
        assert!(contained.contains("in a statement") && contained.contains(NAME));
        assert!(fatal.contains("in the log"), "{log}");
        return;
    }
    let (logged, heard) = std::sync::mpsc::channel();
    tracing_subscriber::fmt()
        .with_writer(move || Noticed(logged.clone()))
        .init();
    host::process::halt_on_panic();
    let never = host::run(None, async move |host| {
        let failed = host.contain(async { panic!("in a statement") }).await;
        assert_eq!(failed, Err::<(), _>(Fault::Bug("in a statement".into())));
        heard.recv().unwrap();
        let failed = host.compute(SLICE, || panic!("in a job")).await;
        assert_eq!(failed, Err::<(), _>(Fault::Bug("in a job".into())));
        host.spawn(async { panic!("in the log") });
        std::future::pending::<()>().await;
    });
    never.unwrap();
}

/// Standard error, which says when it has been written to.
struct Noticed(std::sync::mpsc::Sender<()>);

impl std::io::Write for Noticed {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        std::io::stderr().write_all(bytes)?;
        let _unheard = self.0.send(());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn costly_jobs_do_not_delay_cheaper_ones_and_stop_when_they_are_dropped() {
    host::run(None, async |host| {
        let (running, ended) = std::sync::mpsc::channel::<()>();
        let endless = |_| {
            let running = running.clone();
            host.compute_in(Pool::Costly, u64::MAX, move || {
                let _until_it_unwinds = running;
                loop {
                    effort::spend(SLICE as usize);
                    std::thread::yield_now();
                }
            })
        };
        let costly = Vec::from_iter((0..40).map(endless));
        assert_eq!(host.offload(|| 7).await, 7);
        assert_eq!(host.compute(u64::MAX, || 8).await, Ok(8));
        drop((costly, running));
        assert!(ended.recv().is_err());
    })
    .unwrap();
}

#[test]
fn recursion_that_is_too_deep_fails_before_the_stack_overflows() {
    fn descend(depth: u64) -> u64 {
        effort::pause();
        let frame = std::hint::black_box([depth; 64]);
        if depth == u64::MAX {
            0
        } else {
            descend(depth + 1) ^ frame[63]
        }
    }
    let outcome = host::run(None, async |host| host.contain(async { descend(0) }).await);
    assert_eq!(outcome.unwrap(), Err(Fault::TooDeep));
}

#[test]
fn work_is_never_suspended_under_the_borrow_of_a_shared_cell() {
    let outcome = host::run(None, async |host| {
        let cell = base::SharedCell::new(0);
        let borrower = host.contain(async {
            let mut count = cell.borrow_mut();
            let costly = || base::effort::spend(2 * SLICE as usize);
            base::effort::progress(2 * SLICE as usize);
            base::effort::isolate(costly, || costly);
            base::effort::elsewhere(costly);
            *count += 1;
        });
        futures_lite::future::zip(borrower, async { *cell.borrow() }).await
    });
    assert_eq!(outcome.unwrap(), (Ok(()), 1));
}

#[test]
fn work_that_cannot_await_outlasts_the_runtimes_budget_of_steps() {
    async fn many_steps() {
        let lock = tokio::sync::Mutex::new(());
        for _ in 0..1000 {
            drop(lock.lock().await);
        }
    }
    let outcomes = host::run(None, async |host| {
        let polled_once = futures_lite::future::poll_once(many_steps()).await;
        let waiting = async {
            many_steps().await;
            host.sleep(Duration::from_millis(1)).await;
        };
        let contained = host.contain(async { effort::block_on(waiting) }).await;
        (polled_once, effort::block_on(many_steps()), contained)
    });
    assert_eq!(outcomes.unwrap(), (None, Some(()), Ok(Some(()))));
}

#[test]
fn timers_are_heeded_between_the_slices_of_tasks_that_take_turns() {
    let slices_in_a_sleep = host::run(None, async |host| {
        let slices = Rc::new(Cell::new(0));
        for _ in 0..3 {
            let (own, slices) = (host.clone(), slices.clone());
            host.spawn(async move {
                loop {
                    own.give_way().await;
                    std::thread::sleep(Duration::from_millis(2));
                    slices.update(|count| count + 1);
                }
            });
        }
        for _ in 0..10 {
            host.sleep(Duration::from_millis(1)).await;
        }
        slices.get() / 10
    });
    assert!(slices_in_a_sleep.unwrap() < 20);
}

fn is_on_its_own_thread() -> bool {
    std::thread::current().name() == Some("movable")
}

/// Runs `story` in two movable loops at once.
fn in_movable_loops(story: impl AsyncFn(Host) + Copy + Send + 'static) {
    let parent = async move |host: Host| {
        let (done, mut ends) = tokio::sync::mpsc::unbounded_channel();
        for done in [done.clone(), done] {
            host.start_movable("movable", move |host| {
                host.clone().spawn(async move {
                    story(host).await;
                    done.send(()).unwrap();
                });
            });
        }
        assert_eq!([ends.recv().await, ends.recv().await], [Some(()); 2]);
    };
    host::run(None, parent).unwrap();
}

async fn idle_until_with_the_parent(host: &Host) {
    while is_on_its_own_thread() {
        host.sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn a_movable_loop_follows_its_load_and_keeps_its_timers_and_jobs() {
    in_movable_loops(async |host| {
        for _ in 0..2 {
            idle_until_with_the_parent(&host).await;
            let mut timer = host.sleep(Duration::from_millis(300));
            let has_rung = futures_lite::future::poll_once(&mut timer).await.is_some();
            while !is_on_its_own_thread() {
                std::thread::sleep(Duration::from_millis(5));
                host.end_of_turn(Phase::Send).await;
            }
            if !has_rung {
                timer.await;
            }
            assert_eq!(host.offload(|| 7).await, 7);
        }
    });
}

#[test]
fn a_movable_loop_stays_where_it_is_while_a_function_is_suspended() {
    in_movable_loops(async |host| {
        idle_until_with_the_parent(&host).await;
        let has_moved = |_| {
            std::thread::sleep(Duration::from_millis(5));
            effort::progress(2 * SLICE as usize);
            is_on_its_own_thread()
        };
        assert_eq!(
            host.contain(async { (0..40).any(has_moved) }).await,
            Ok(false)
        );
    });
}

#[test]
fn a_future_that_is_left_as_it_gives_way_holds_up_no_other() {
    let outcome = host::run(None, async |host| {
        let mut left = std::pin::pin!(host.give_way());
        assert_eq!(futures_lite::future::poll_once(&mut left).await, None);
        let other = host.timeout(Duration::from_secs(30), host.give_way());
        other.await.is_ok()
    });
    assert!(outcome.unwrap());
}
