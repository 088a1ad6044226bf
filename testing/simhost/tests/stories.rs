//! The simulated world keeps the promises of the real one, and breaks in the same ways.

use std::collections::BTreeSet;
use std::future::{pending, poll_fn};
use std::rc::Rc;
use std::time::Duration;

use base::network::Connection;
use base::{GroupId, Term};
use simhost::{Fate, Machine, Sim};
use storage::{Batch, Durability, Entry, LogChange, Space};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);
const GROUP: GroupId = GroupId::ORACLE;

async fn connect(client: &Machine, server: &Machine) -> (Connection, Connection) {
    let mut listener = server.host().network().listen(&server.address()).unwrap();
    let near = client.host().network().connect(&server.address()).await;
    (near.unwrap(), listener.accept().await.unwrap())
}

async fn receive(connection: &mut Connection) -> Option<Vec<u8>> {
    let frame = poll_fn(|context| connection.incoming.poll_receive(context)).await;
    frame.ok().map(Vec::from)
}

fn append(index: u64) -> Vec<(GroupId, LogChange)> {
    let (term, data) = (Term(1), "entry".into());
    vec![(GROUP, LogChange::Append(vec![Entry { index, term, data }]))]
}

#[test]
fn a_halt_ends_one_process_and_frees_its_tasks() {
    let sim = Sim::new(1);
    let (machine, held) = (sim.machine("a"), Rc::new(()));
    let (host, holder) = (machine.host(), held.clone());
    host.spawn(async move {
        pending::<()>().await;
        drop(holder);
    });
    sim.run(async {
        let halted = machine.try_run(async move { host.halt("on purpose") });
        assert!(halted.await.is_none());
        sim.wait_until(|| Rc::strong_count(&held) == 1).await;
    });
    assert_eq!(machine.halts(), ["on purpose"]);
}

#[test]
#[should_panic(expected = "livelock")]
fn a_task_that_spins_fails_the_run() {
    let sim = Sim::new(1);
    sim.run(sim.machine("a").run(poll_fn(|context| {
        context.waker().wake_by_ref();
        std::task::Poll::<()>::Pending
    })));
}

#[test]
fn a_slow_clock_stretches_a_sleep_and_a_stopped_one_holds_it() {
    let sim = Sim::new(1);
    let machine = sim.machine("a");
    sim.run(async {
        let slept = machine.run(machine.host().sleep(SECOND));
        machine.set_clock_rate(0);
        sim.sleep(10 * SECOND).await;
        machine.set_clock_rate(50);
        slept.await;
    });
    assert_eq!(sim.now().as_secs(), 12);
}

#[test]
fn a_crash_resets_connections_but_a_power_cut_is_silent() {
    let sim = Sim::new(1);
    let [client, crashed, unplugged] = ["a", "b", "c"].map(|name| sim.machine(name));
    sim.run(async {
        let (mut first, _far) = connect(&client, &crashed).await;
        let (mut second, _far) = connect(&client, &unplugged).await;
        crashed.crash();
        unplugged.cut_power();
        assert_eq!(receive(&mut first).await, None);
        let host = client.host();
        assert!(host.timeout(SECOND, receive(&mut second)).await.is_err());
        unplugged.restart();
        second.outgoing.send(b"anyone?").await.unwrap();
        assert_eq!(receive(&mut second).await, None);
    });
}

#[test]
fn a_held_frame_arrives_after_those_that_passed_it() {
    let sim = Sim::new(1);
    sim.run(async {
        let (mut near, mut far) = connect(&sim.machine("a"), &sim.machine("b")).await;
        sim.network().intercept(|frame| match frame.bytes {
            b"first" => Fate::Hold,
            _ => Fate::Deliver,
        });
        near.outgoing.send(b"first").await.unwrap();
        near.outgoing.send(b"second").await.unwrap();
        assert_eq!(receive(&mut far).await.unwrap(), b"second");
        sim.network().release();
        assert_eq!(receive(&mut far).await.unwrap(), b"first");
    });
}

#[test]
fn a_stream_outlasts_a_partition_in_order() {
    let sim = Sim::new(1);
    let (client, server) = (sim.machine("a"), sim.machine("b"));
    let (mut near, mut far) = sim.network().stream(&client, &server);
    sim.run(async {
        sim.network().cut(&client, &server);
        near.write_all(b"one ").await.unwrap();
        sim.sleep(SECOND).await;
        near.write_all(b"two").await.unwrap();
        drop(near);
        sim.network().heal();
        let mut text = String::new();
        far.read_to_string(&mut text).await.unwrap();
        assert_eq!(text, "one two");
    });
}

#[test]
fn a_crash_keeps_what_was_synced_and_any_prefix_of_the_rest() {
    let outcome = |seed| {
        let sim = Sim::new(seed);
        let machine = sim.machine("a");
        let disk = machine.disk();
        sim.run(async {
            for (index, durability) in [(1, Durability::Synced), (2, Durability::Buffered)] {
                disk.log.write(append(index), durability).await.unwrap();
            }
        });
        let mut batch = Batch::default();
        batch.put(GROUP, Space::State, &[b"key"], &[b"value"]);
        disk.store.write(&batch).unwrap();
        machine.restart();
        let disk = machine.disk();
        let stored = disk.store.get(GROUP, Space::State, b"key").unwrap();
        let logged = disk.log.recover(GROUP).unwrap().indexes;
        (logged.end - 1, stored.is_some())
    };
    let outcomes: BTreeSet<_> = (0..64).map(outcome).collect();
    let expected = [(1, false), (1, true), (2, false), (2, true)];
    assert_eq!(outcomes, expected.into());
}

#[test]
fn an_old_copy_or_a_torn_tail_loses_synced_entries() {
    let sim = Sim::new(1);
    let machine = sim.machine("a");
    let write = |index| sim.run(machine.disk().log.write(append(index), Durability::Synced));
    let after = |damage: &dyn Fn()| {
        machine.crash();
        damage();
        machine.restart();
        machine.disk().log.recover(GROUP).unwrap().indexes
    };
    write(1).unwrap();
    let old = machine.drive().copy();
    (2..=3).try_for_each(write).unwrap();
    assert_eq!(after(&|| machine.drive().tear_log(1)), 1..3);
    assert_eq!(after(&|| machine.drive().restore(&old)), 1..2);
    assert!(after(&|| machine.drive().wipe()).is_empty());
}

#[test]
fn mending_a_slow_drive_hastens_a_flush_that_it_has_begun() {
    let sim = Sim::new(0);
    let machine = sim.machine("slow");
    machine.drive().set_latency(4 * SECOND..=4 * SECOND);
    sim.run(async {
        let store = machine.disk().store;
        let mut flush = store.flush();
        assert!(sim.host().timeout(SECOND, &mut flush).await.is_err());
        machine.drive().mend();
        let outcome = sim.host().timeout(SECOND / 100, flush).await;
        outcome.unwrap().unwrap();
    });
}
