//! Clients of a stretched cluster, who move money and audit it while a story harms the regions.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join, join_all};
use simhost::{Machine, Stream};
use workload::connection::{Connection, Error, Login, Statement};

use crate::cluster::{Cluster, integers};
use crate::regions::{CENTRAL, EAST, REGIONS, WEST, config_in, found_apart, set_distances};

/// One in each region.
const COORDINATORS: [&str; 3] = ["coordinator-1", "coordinator-2", "coordinator-3"];
const OPENING_BALANCE: i64 = 1_000_000;
const AUDIT_PAUSE: Duration = Duration::from_millis(500);
const OUTCOME_UNKNOWN: &str = "40003";

/// Every statement of a transfer is given its id, the lower account, the higher, and the amount.
const fn statement(name: &'static str, sql: &'static str) -> Statement {
    Statement {
        name,
        sql,
        parameters: 4,
    }
}

const BEGIN: Statement = statement("begin", "BEGIN ISOLATION LEVEL READ COMMITTED");
const DEBIT: Statement = statement(
    "debit",
    "UPDATE accounts SET balance = balance - $4 WHERE id = $2",
);
const CREDIT: Statement = statement(
    "credit",
    "UPDATE accounts SET balance = balance + $4 WHERE id = $3",
);
const RECORD: Statement = statement("record", "INSERT INTO transfers VALUES ($1, $2, $3, $4)");
const FEE: Statement = statement(
    "fee",
    "UPDATE turnover SET total = total + $4, updated_at = now() WHERE currency = 'EUR'",
);
const POST: Statement = statement(
    "post",
    "INSERT INTO postings (transfer, account, currency, amount) \
     VALUES ($1, $2, 'EUR', -$4), ($1, $3, 'EUR', $4) RETURNING id",
);
const NOTIFY: Statement = statement(
    "notify",
    "INSERT INTO outbox (payload) VALUES (jsonb_build_object('transfer', $1))",
);
const COMMIT: Statement = statement("commit", "COMMIT");

/// The forms of a transfer that `bench/quillpay` has under the same names.
pub type Script = &'static [Statement];
pub const IDEMPOTENT: Script = &[statement(
    "idempotent",
    "WITH request AS (INSERT INTO transfers VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO NOTHING RETURNING id), \
     low AS (UPDATE accounts SET balance = balance - $4 WHERE id = $2 AND EXISTS (SELECT FROM request) RETURNING balance) \
     UPDATE accounts SET balance = balance + $4 WHERE id = $3 AND EXISTS (SELECT FROM low) RETURNING balance",
)];
pub const WALLET: Script = &[BEGIN, DEBIT, CREDIT, RECORD, POST, NOTIFY, COMMIT];
pub const WALLET_FEE: Script = &[BEGIN, DEBIT, CREDIT, RECORD, FEE, POST, NOTIFY, COMMIT];

/// The nodes of a region, its coordinator last.
pub fn nodes_of(region: usize) -> Vec<&'static str> {
    [&[EAST, CENTRAL, WEST][region][..], &[COORDINATORS[region]]].concat()
}

pub struct Payments<'a> {
    cluster: &'a Cluster<'a>,
    coordinators: Vec<node::Node>,
    accounts: i64,
    last_id: Cell<i64>,
    pub transfers: RefCell<Vec<Transfer>>,
    /// How many audits have been answered. Each was exact.
    pub audits: Cell<usize>,
}

/// What a client sent, and what came of it.
pub struct Transfer {
    id: i64,
    /// That of the client's coordinator.
    pub region: usize,
    pub began: Duration,
    pub ended: Duration,
    pub outcome: Result<(), Error>,
}

/// The load that each of some regions' coordinators is given.
#[derive(Clone, Copy)]
pub struct Load {
    pub regions: &'static [usize],
    pub clients: usize,
    pub script: Script,
    /// Between one client's transfers.
    pub pause: Duration,
}

impl<'a> Payments<'a> {
    /// Founds a cluster with these round trips between its regions, and opens the accounts.
    pub async fn open(cluster: &'a Cluster<'a>, round_trips_ms: [u64; 3], accounts: i64) -> Self {
        found_apart(cluster, round_trips_ms).await;
        set_distances(cluster, [0, 1, 2].map(nodes_of), round_trips_ms);
        let launch = |(name, region)| cluster.launch(name, config_in(cluster, name, region));
        let coordinators = join_all(COORDINATORS.into_iter().zip(REGIONS).map(launch)).await;
        let payments = Self {
            cluster,
            coordinators: coordinators.into_iter().map(Result::unwrap).collect(),
            accounts,
            last_id: Cell::default(),
            transfers: RefCell::default(),
            audits: Cell::default(),
        };
        let mut client = payments.connect(0).await;
        for sql in [
            include_str!("../../../../bench/quillpay/schema.sql"),
            include_str!("../../../../bench/quillpay/wallet.sql"),
            &format!(
                "INSERT INTO accounts SELECT id, {OPENING_BALANCE} FROM generate_series(1, {accounts}) id"
            ),
        ] {
            client.query(sql).await.unwrap();
        }
        cluster.healthy().await;
        payments
    }

    pub fn machines(&self, region: usize) -> Vec<Machine> {
        let names = nodes_of(region).into_iter();
        names.map(|it| self.cluster.machine(it)).collect()
    }

    async fn connect(&self, region: usize) -> Connection<Stream> {
        let client = self.cluster.machine("client");
        let server = self.cluster.machine(COORDINATORS[region]);
        let (near, far) = self.cluster.sim.network().stream(&client, &server);
        self.coordinators[region].sql().unwrap().serve(far);
        Connection::open(near, &Login::default()).await.unwrap()
    }

    /// Runs `load` and an auditor in each of its regions until `story` has ended. A client whose coordinator
    /// dies does not come back.
    pub async fn during<T>(&self, load: Load, story: impl Future<Output = T>) -> T {
        let is_over = &Cell::new(false);
        let connect = async |region| {
            let mut client = self.connect(region).await;
            client.prepare(load.script).await.unwrap();
            (region, client)
        };
        let regions = load.regions.iter().copied();
        let clients = join_all(
            regions
                .clone()
                .flat_map(|it| vec![it; load.clients])
                .map(connect),
        )
        .await;
        let auditors = join_all(regions.map(|it| self.connect(it))).await;
        let paying = clients
            .into_iter()
            .map(|(region, it)| self.pay(region, it, load, is_over));
        let auditing = auditors.into_iter().map(|it| self.audit(it, is_over));
        let story = async {
            let outcome = story.await;
            is_over.set(true);
            outcome
        };
        join(story, join(join_all(paying), join_all(auditing)))
            .await
            .0
    }

    async fn pay(
        &self,
        region: usize,
        mut client: Connection<Stream>,
        load: Load,
        is_over: &Cell<bool>,
    ) {
        let sim = self.cluster.sim;
        let mut is_connected = true;
        while is_connected && !is_over.get() {
            sim.sleep(sim.random().span(Duration::ZERO..=2 * load.pause))
                .await;
            let (id, began) = (self.last_id.get() + 1, sim.now());
            self.last_id.set(id);
            let low = sim.random().within(1..=self.accounts as u64 - 1);
            let high = sim.random().within(low + 1..=self.accounts as u64);
            for statement in load.script {
                client
                    .enqueue(statement, &[id, low as i64, high as i64, 1 + id % 100])
                    .unwrap();
            }
            let outcome = client.sync().await.map(drop);
            is_connected = matches!(outcome, Ok(()) | Err(Error::Server(_)))
                && (!client.in_transaction() || client.query("ROLLBACK").await.is_ok());
            self.transfers.borrow_mut().push(Transfer {
                id,
                region,
                began,
                ended: sim.now(),
                outcome,
            });
        }
    }

    async fn audit(&self, mut client: Connection<Stream>, is_over: &Cell<bool>) {
        while !is_over.get() {
            match client.query("SELECT sum(balance) FROM accounts").await {
                Ok(reply) => {
                    assert_eq!(reply.integers().unwrap(), [self.accounts * OPENING_BALANCE]);
                    self.audits.update(|it| it + 1);
                }
                Err(Error::Server(_)) => {}
                Err(_) => return,
            }
            self.cluster.sim.sleep(AUDIT_PAUSE).await;
        }
    }

    /// Checks, through the coordinator of `region`, that each acknowledged transfer is in the books, that none
    /// that was refused is, and that the balances agree with them.
    pub async fn reconcile(&self, region: usize) {
        let mut client = self.connect(region).await;
        let rows = client.query("SELECT id FROM transfers").await.unwrap().rows;
        let ids = rows.into_iter().flatten().flatten();
        let recorded = BTreeSet::from_iter(ids.map(|it| it.parse::<i64>().unwrap()));
        for Transfer { id, outcome, .. } in self.transfers.borrow().iter() {
            match outcome {
                Ok(()) => assert!(recorded.contains(id), "transfer {id} is lost"),
                Err(Error::Server(error)) if error.code != OUTCOME_UNKNOWN => {
                    assert!(!recorded.contains(id), "transfer {id} failed with {error}");
                }
                Err(_) => {}
            }
        }
        let moved = format!("SELECT sum(id * (balance - {OPENING_BALANCE})) FROM accounts");
        let sent = "SELECT sum((payee - payer) * amount) FROM transfers";
        let moved: [i64; 1] = integers(&mut client, &moved).await;
        assert_eq!(moved, integers(&mut client, sent).await);
        assert!(self.audits.get() > 0 && !recorded.is_empty());
    }

    /// The longest time since `since` in which no transfer was acknowledged in `region`.
    pub fn longest_gap(&self, region: usize, since: Duration) -> Duration {
        let transfers = self.transfers.borrow();
        let acknowledged = transfers
            .iter()
            .filter(|it| it.region == region && it.outcome.is_ok());
        let mut moments = Vec::from_iter(acknowledged.map(|it| it.ended).filter(|it| *it > since));
        moments.insert(0, since);
        moments.push(self.cluster.sim.now());
        moments.windows(2).map(|it| it[1] - it[0]).max().unwrap()
    }
}
