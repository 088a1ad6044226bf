//! A cluster with three accounts of 100 each, and a way to speak to its shards directly.

use std::pin::Pin;
use std::time::Duration;

use base::{GroupId, Key, TableId, Timestamp};
use node::{Settings, ShardStatus};
use placement::ShardInfo;
use protocol::{Refusal, Route, ToShard, Verb};
use rpc::{Links, Method};
use sim::{Cluster, Layout, Member};
use simhost::{Fate, Sim};
use types::Value;

use super::{MILLISECOND, Passage, SECOND, Teller, divert};

/// Far longer than an election, so that a deposed leader is still within its lease.
pub const LEASE: Duration = Duration::from_secs(8);

/// Alice is on one shard, and Bob and Carol share another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    Alice,
    Bob,
    Carol,
}

pub struct Bank<'a> {
    pub sim: &'a Sim,
    pub cluster: Cluster,
    pub links: Links,
    pub oracle: oracle::Client,
    ids: [i64; 3],
    table: TableId,
}

impl<'a> Bank<'a> {
    pub async fn open(sim: &'a Sim, mut settings: Settings) -> Self {
        settings.shard.lease = LEASE;
        let layout = Layout {
            settings,
            ..Layout::default()
        };
        let cluster = Cluster::start(sim, &layout).await;
        let links = Links::new(&cluster.host());
        links.set_cluster(cluster.admin().status().await.unwrap().cluster.unwrap());
        let oracles = cluster.oracles.iter().map(|it| it.address()).collect();
        let ids = [(0, 0), (1, 0), (1, 1)].map(|(shard, nth)| {
            let slots = cluster.shards[shard].slots;
            let is_there = |id: &i64| slots.contains(types::key::slot(&Value::Integer(*id)));
            (1..).filter(is_there).nth(nth).unwrap()
        });
        let mut bank = Self {
            sim,
            oracle: oracle::Client::new(&cluster.host(), &links, oracles),
            cluster,
            links,
            ids,
            table: TableId(0),
        };
        bank.teller().await.open_accounts().await;
        bank.settled().await;
        let tables = bank.cluster.versions().into_iter().map(|it| it.0.table());
        bank.table = tables.max().unwrap();
        bank
    }

    /// A client of the first coordinator.
    pub async fn teller(&self) -> Teller {
        Teller::new(self.cluster.connect(0).await.unwrap(), self.ids)
    }

    /// Clients of the two coordinators in turn, whose transactions are at READ COMMITTED.
    pub async fn crowd(&self, clients: usize) -> Vec<Teller> {
        let connect = async |place: usize| {
            let mut teller = Teller::new(self.cluster.connect(place % 2).await.unwrap(), self.ids);
            let level = "SET default_transaction_isolation = 'read committed'";
            teller.run(level).await.unwrap();
            teller
        };
        futures_util::future::join_all((0..clients).map(connect)).await
    }

    /// How many calls of the statements that begin with these words have been off the fast path.
    pub async fn plain_calls(&self, first_words: &str) -> i64 {
        self.total_of("calls - fast_path_calls", first_words).await
    }

    /// How often a transaction has been run again, unseen by its client.
    pub async fn retries(&self) -> i64 {
        self.total_of("retries", "").await
    }

    async fn total_of(&self, figure: &str, first_words: &str) -> i64 {
        let sum = format!(
            "SELECT sum({figure})::bigint FROM ledgerline.statements WHERE query LIKE '{first_words}%'"
        );
        self.teller().await.run(&sum).await.unwrap().integers()[0][0]
    }

    /// A client of the second coordinator, in a transaction that has taken its snapshot.
    pub async fn reader(&self) -> Teller {
        self.reader_after("BEGIN").await
    }

    /// One that has named its level, so that its snapshot follows neither its locks nor its later statements.
    pub async fn repeatable_reader(&self) -> Teller {
        self.reader_after("BEGIN ISOLATION LEVEL REPEATABLE READ")
            .await
    }

    async fn reader_after(&self, begin: &str) -> Teller {
        let mut reader = Teller::new(self.cluster.connect(1).await.unwrap(), self.ids);
        reader.run(&format!("{begin}; SELECT 1")).await.unwrap();
        reader
    }

    /// A [reader](Self::reader) that has exported its snapshot, so that no conflict can move it.
    pub async fn fixed_reader(&self) -> Teller {
        let mut reader = self.reader().await;
        reader.run("SELECT pg_export_snapshot()").await.unwrap();
        reader
    }

    /// A client of the second coordinator, at READ COMMITTED, that has run `sql` in its transaction.
    pub async fn holder(&self, sql: &str) -> Teller {
        let mut holder = Teller::new(self.cluster.connect(1).await.unwrap(), self.ids);
        let begin = format!("BEGIN ISOLATION LEVEL READ COMMITTED; {sql}");
        holder.run(&begin).await.unwrap();
        holder
    }

    /// Runs `work`, which must take only a few round trips.
    pub async fn promptly<T>(&self, work: impl Future<Output = T>) -> T {
        self.within(30 * MILLISECOND, work).await
    }

    pub async fn within<T>(&self, span: Duration, work: impl Future<Output = T>) -> T {
        let outcome = self.sim.host().timeout(span, work).await;
        outcome.expect("it took too long")
    }

    /// Starts `work`, which must still be waiting after `span`, and returns the rest of it.
    pub async fn stalled<F: Future>(&self, span: Duration, work: F) -> Pin<Box<F>> {
        let mut work = Box::pin(work);
        let outcome = self.sim.host().timeout(span, &mut work).await;
        assert!(outcome.is_err(), "it did not wait");
        work
    }

    /// Alice's and Bob's, at a new snapshot.
    pub async fn balances(&self) -> [i64; 2] {
        self.repeatable_reader().await.balances().await
    }

    pub async fn now(&self) -> Timestamp {
        self.oracle.now().await.unwrap().timestamp
    }

    /// Waits until nothing is left prepared, and all replicas agree.
    pub async fn settled(&self) {
        let deadline = self.sim.now() + 30 * SECOND;
        while let Err(why) = self.cluster.check_settled() {
            assert!(self.sim.now() < deadline, "{why}");
            self.sim.sleep(20 * MILLISECOND).await;
        }
    }

    /// The account's stored versions, oldest first: when each committed, and its balance.
    pub fn history(&self, account: Account) -> Vec<(Timestamp, i64)> {
        let store = self.leader(account).drive().inspect();
        let versions = shard::inspect::versions(&*store, self.group(account)).unwrap();
        let own = versions.into_iter().filter(|it| it.0 == self.key(account));
        let own = own.map(|(_, it)| (it.committed, balance_in(&it.row.unwrap())));
        let mut history = Vec::from_iter(own);
        history.sort();
        history
    }

    pub fn key(&self, account: Account) -> Key {
        types::key::encode(self.table, [&Value::Integer(self.ids[account as usize])])
    }

    /// As it was laid out.
    pub fn shard(&self, account: Account) -> &ShardStatus {
        &self.cluster.shards[usize::from(account != Account::Alice)]
    }

    /// By the newest map.
    pub fn route(&self, account: Account) -> Route {
        route_to(self.cluster.map().shard_for(self.key(account).slot()))
    }

    pub fn group(&self, account: Account) -> GroupId {
        self.route(account).shard.into()
    }

    pub fn leader(&self, account: Account) -> Member {
        self.cluster.leader(self.group(account)).unwrap()
    }

    /// Has the group's leader replaced without its knowing, and returns it. Its clock is stopped,
    /// and it is cut off from the other replicas, but all others can still reach it.
    pub async fn depose(&self, group: GroupId) -> Member {
        let (cluster, old) = (&self.cluster, self.cluster.leader(group).unwrap());
        old.set_clock_rate(0);
        let holders = cluster.holders(group);
        cluster
            .network
            .isolate(&old, holders.iter().map(|it| &**it));
        let is_replaced = || (cluster.leader(group)).is_some_and(|it| it.name() != old.name());
        self.sim.wait_until(is_replaced).await;
        old
    }

    /// Kills the leader of the account's shard, and returns it once it has a successor.
    pub async fn kill_leader(&self, account: Account) -> Member {
        let old = self.leader(account);
        old.crash();
        let successor = || self.cluster.leader(self.group(account));
        self.sim.wait_for(successor).await;
        old
    }

    /// Has the group's leader wind down, and returns it, still up, once its successor serves.
    pub async fn hand_over(&self, group: GroupId) -> Member {
        let old = self.cluster.leader(group).unwrap();
        let node = old.node().unwrap();
        old.host().spawn(async move { node.wind_down().await });
        let is_replaced = || (self.cluster.leader(group)).is_some_and(|it| it.name() != old.name());
        self.sim.wait_until(is_replaced).await;
        old
    }

    pub fn slow_down_disks(&self, sync: Duration) {
        for node in &*self.cluster.data_nodes {
            node.drive().set_latency(sync..=sync);
        }
    }

    /// The leader of the account's shard learns of no outcome that it is not told of.
    pub fn lose_questions_of(&self, account: Account) {
        let question = Passage::Sent(Method::AskDecisions);
        divert(&self.cluster, &self.leader(account), question, Fate::Lose);
    }

    pub fn slow_down_oracles(&self, sync: Duration) {
        for node in &*self.cluster.oracles {
            node.drive().set_latency(sync..=sync);
        }
    }

    /// Asks whoever leads the account's shard, until one answers.
    pub async fn call<V: Verb>(&self, account: Account, verb: V) -> Result<V::Answer, Refusal> {
        let route = self.route(account);
        let request = ToShard { route, verb };
        loop {
            let leader = self
                .sim
                .wait_for(|| self.cluster.leader(route.shard.into()));
            let link = self.links.to(&leader.await.address());
            match link.call(&request, 2 * LEASE).await {
                Err(_) | Ok(Err(Refusal::NotLeader(_))) => self.sim.sleep(MILLISECOND).await,
                Ok(answer) => return answer,
            }
        }
    }

    /// Asks one node, once. `None` if it has said nothing after a second.
    pub async fn call_node<V: Verb>(
        &self,
        node: &Member,
        account: Account,
        verb: V,
    ) -> Option<Result<V::Answer, Refusal>> {
        let (route, link) = (self.route(account), self.links.to(&node.address()));
        link.call(&ToShard { route, verb }, SECOND).await.ok()
    }
}

pub fn route_to(shard: &ShardInfo) -> Route {
    let (shard, slots) = (shard.id, shard.slots);
    Route { shard, slots }
}

pub fn balance_in(row: &[u8]) -> i64 {
    match types::row::decode(row).unwrap()[1] {
        Value::Integer(balance) => balance,
        ref other => panic!("a balance is {other:?}"),
    }
}
