//! Two clients on different coordinators, both at READ COMMITTED.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use base::probe;
use futures_lite::future::{or, zip};
use node::Settings;
use sim::{Client, Cluster, Layout};
use simhost::Sim;

/// In simulated time, far longer than any statement takes unless it is waiting for a lock.
const STALL: Duration = Duration::from_secs(1);

pub struct Pair<'a> {
    pub cluster: &'a Cluster,
    first: Client,
    second: Client,
}

pub fn tell(schema: &str, story: impl AsyncFnOnce(&mut Pair)) {
    tell_with(Settings::default(), schema, story);
}

pub fn tell_with(settings: Settings, schema: &str, story: impl AsyncFnOnce(&mut Pair)) {
    let sim = Sim::new(0);
    sim.run(async {
        let layout = Layout {
            coordinators: 2,
            settings,
            ..Layout::default()
        };
        let cluster = Cluster::start(&sim, &layout).await;
        let mut pair = Pair {
            first: cluster.connect(0).await.unwrap(),
            second: cluster.connect(1).await.unwrap(),
            cluster: &cluster,
        };
        let level = "SET default_transaction_isolation = 'read committed'";
        pair.first.execute(schema).await.unwrap();
        pair.first.execute(level).await.unwrap();
        pair.second.execute(level).await.unwrap();
        story(&mut pair).await;
    });
}

/// The story must pass, and must fail with `bug` planted.
pub fn tell_catching(bug: &'static str, schema: &str, story: impl AsyncFn(&mut Pair)) {
    assert!(probe::plantable_bugs().contains(&bug), "no bug is {bug}");
    tell(schema, &story);
    let planted = async |pair: &mut Pair| {
        probe::plant(Some(bug));
        story(pair).await;
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| tell(schema, planted)));
    probe::plant(None);
    assert!(outcome.is_err(), "{bug} went unnoticed");
}

impl Pair<'_> {
    pub async fn first(&mut self, sql: &str) -> String {
        run_promptly(self.cluster, &mut self.first, sql).await
    }

    pub async fn second(&mut self, sql: &str) -> String {
        run_promptly(self.cluster, &mut self.second, sql).await
    }

    /// The SQLSTATE with which the second client's Parse of `sql` is refused.
    pub async fn second_parses(&mut self, sql: &str) -> String {
        let failure = self.second.parse_only(sql).await.unwrap_err();
        failure.state().unwrap().to_owned()
    }

    /// Stops and starts each data node in turn, so that every shard changes leader and keeps its locks.
    pub async fn hand_over_every_shard(&self) {
        for node in self.cluster.data_nodes.iter() {
            node.terminate(&self.cluster.host()).await;
            node.start();
            self.cluster.caught_up().await;
        }
    }

    /// The second client's answer to `sql`, which must wait until the first has sent `release`.
    pub async fn waiting(&mut self, sql: &str, release: &str) -> String {
        let host = self.cluster.host();
        let waiter = async { (run(&mut self.second, sql).await, host.now()) };
        let releaser = async {
            host.sleep(STALL).await;
            let released = host.now();
            self.first.execute(release).await.unwrap();
            released
        };
        let ((answer, answered), released) = zip(waiter, releaser).await;
        assert!(answered > released, "{sql} did not wait, and gave {answer}");
        answer
    }
}

async fn run_promptly(cluster: &Cluster, client: &mut Client, sql: &str) -> String {
    let stalled = async {
        cluster.host().sleep(10 * STALL).await;
        panic!("{sql} is still waiting");
    };
    or(run(client, sql), stalled).await
}

/// Its SQLSTATE, or else its values, or else its tag.
pub async fn run(client: &mut Client, sql: &str) -> String {
    match client.execute(sql).await {
        Err(failure) => failure.state().unwrap().to_owned(),
        Ok(reply) if reply.rows.is_empty() => reply.tag,
        Ok(reply) => {
            let values = reply.rows.into_iter().flatten();
            Vec::from_iter(values.map(|it| it.unwrap_or("null".into()))).join(" ")
        }
    }
}
