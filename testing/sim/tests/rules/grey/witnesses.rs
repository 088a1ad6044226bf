//! Clients that time commits: one for each coordinator and shard, with a row of its own.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Signal};
use sim::{Client, Cluster};
use types::Value;

use crate::stage::MILLISECOND;

const PAUSE: Duration = MILLISECOND.saturating_mul(40);

pub struct Witnesses(Rc<State>);

struct State {
    host: Host,
    /// For each witness, when each of its commits was first tried and when it was acknowledged.
    commits: RefCell<Vec<Vec<Range<Duration>>>>,
    is_stopping: Cell<bool>,
    running: Cell<usize>,
    stopped: Signal,
}

impl Witnesses {
    pub async fn start(cluster: &Cluster) -> Self {
        let state = Rc::new(State {
            host: cluster.host(),
            commits: RefCell::default(),
            is_stopping: Cell::default(),
            running: Cell::default(),
            stopped: Signal::default(),
        });
        let table = "CREATE TABLE witnesses (id bigint PRIMARY KEY, count bigint)";
        let mut client = cluster.connect(0).await.unwrap();
        client.execute(table).await.unwrap();
        for shard in &*cluster.shards {
            let is_there = |id: &i64| shard.slots.contains(types::key::slot(&Value::Integer(*id)));
            for (coordinator, id) in (0..cluster.coordinators.len()).zip((1..).filter(is_there)) {
                let mut client = cluster.connect(coordinator).await.unwrap();
                let insert = format!("INSERT INTO witnesses VALUES ({id}, 0)");
                client.execute(&insert).await.unwrap();
                state.host.spawn(state.clone().testify(client, id));
            }
        }
        Self(state)
    }

    pub fn now(&self) -> Duration {
        self.0.now()
    }

    /// The longest that any witness has gone without a commit, from `since` until now.
    pub fn longest_gap(&self, since: Duration) -> Duration {
        let gap = |commits: &Vec<Range<Duration>>| {
            let times = commits.iter().map(|it| it.end).filter(|&at| at > since);
            let times = Vec::from_iter([since].into_iter().chain(times).chain([self.now()]));
            times.windows(2).map(|pair| pair[1] - pair[0]).max()
        };
        self.0.commits.borrow().iter().flat_map(gap).max().unwrap()
    }

    /// The 99th percentile of the commits that were acknowledged from `since` until now.
    pub fn p99(&self, since: Duration) -> Duration {
        let commits = self.0.commits.borrow();
        let recent = commits.iter().flatten().filter(|it| it.end > since);
        let mut spans: Vec<_> = recent.map(|it| it.end - it.start).collect();
        spans.sort_unstable();
        spans[spans.len() * 99 / 100]
    }

    pub async fn stop(&self) {
        self.0.is_stopping.set(true);
        let have_stopped = || self.0.running.get() == 0;
        self.0.stopped.wait_until(have_stopped).await;
    }
}

impl State {
    fn now(&self) -> Duration {
        self.host.now().since_start
    }

    /// Commits by turns with and without a snapshot, since the two take different paths.
    async fn testify(self: Rc<Self>, mut client: Client, id: i64) {
        self.running.update(|count| count + 1);
        let place = self.commits.borrow().len();
        self.commits.borrow_mut().push(Vec::new());
        let blind = format!("UPDATE witnesses SET count = count + 1 WHERE id = {id}");
        let reading = format!("SELECT count FROM witnesses WHERE id = {id}; {blind}");
        let statements = [blind, reading].into_iter().cycle();
        for sql in statements.take_while(|_| !self.is_stopping.get()) {
            let began = self.now();
            while client.execute(&sql).await.is_err() {
                self.host.sleep(PAUSE).await;
            }
            self.commits.borrow_mut()[place].push(began..self.now());
            self.host.sleep(PAUSE).await;
        }
        self.running.update(|count| count - 1);
        self.stopped.notify();
    }
}
