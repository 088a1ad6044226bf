//! A transaction whose coordinator is the story, which can stop, repeat or delay any step.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{KeySpan, Timestamp, TxnId};
use protocol::{
    Aim, Ask, Caller, Change, Decide, Finish, Footing, Found, Fused, KEEP_ALIVE_EVERY, KeepAlive,
    Mode, OnConflict, Outcome, PackedSelection, Prepare, Principals, Progress, Read, Refusal,
    Route, Scan, ToShard, Write,
};
use sim::Member;
use types::{
    Action, Arithmetic, Assignment, Check, Comparison, Constraints, Echo, Expr, Mutation,
    Operation, Output, Selection, Type, Value,
};

use super::bank::{Account, balance_in, route_to};
use super::{Alice, Bank, Bob, Carol, MILLISECOND};

/// Its home is always Alice's shard.
pub struct Puppet<'a> {
    bank: &'a Bank<'a>,
    id: TxnId,
    footing: Footing,
    /// By the first account of each shard.
    progress: RefCell<BTreeMap<Account, Progress>>,
    /// Its shards are told that it runs for as long as this is held.
    life: RefCell<Option<Rc<()>>>,
}

impl Bank<'_> {
    pub async fn begin(&self) -> Puppet<'_> {
        Puppet::begin(self, Footing::Snapshot).await
    }

    pub async fn begin_on_newest(&self) -> Puppet<'_> {
        Puppet::begin(self, Footing::Newest).await
    }

    pub async fn begin_blind(&self) -> Puppet<'_> {
        Puppet::begin(self, Footing::Blind).await
    }

    /// A transfer of 10 from Alice to Bob that holds its locks.
    pub async fn locked_transfer(&self) -> Puppet<'_> {
        let transfer = self.begin().await;
        transfer.add(Alice, -10).await.unwrap();
        transfer.add(Bob, 10).await.unwrap();
        transfer
    }

    /// The same, prepared at both shards.
    pub async fn prepared_transfer(&self) -> Puppet<'_> {
        let transfer = self.locked_transfer().await;
        transfer.prepare(Alice).await.unwrap();
        transfer.prepare(Bob).await.unwrap();
        transfer
    }

    /// A blind addition to Bob, prepared.
    pub async fn prepared_addition(&self, amount: i64) -> Result<Puppet<'_>, Refusal> {
        let addition = self.begin_blind().await;
        self.call(Bob, addition.fused(Bob, amount)).await?;
        Ok(addition)
    }
}

impl<'a> Puppet<'a> {
    async fn begin(bank: &'a Bank<'a>, footing: Footing) -> Self {
        let (id, life) = (TxnId(bank.now().await), Rc::new(()));
        let (host, links, cluster) = (
            bank.cluster.host(),
            bank.links.clone(),
            bank.cluster.clone(),
        );
        let alive = Rc::downgrade(&life);
        bank.cluster.host().spawn(async move {
            while alive.strong_count() > 0 {
                for node in &*cluster.data_nodes {
                    for route in cluster.map().shards().iter().map(route_to) {
                        let verb = KeepAlive { txns: vec![id] };
                        let link = links.to(&node.address());
                        drop(link.call(&ToShard { route, verb }, KEEP_ALIVE_EVERY));
                    }
                }
                host.sleep(KEEP_ALIVE_EVERY).await;
            }
        });
        Self {
            bank,
            id,
            footing,
            progress: RefCell::default(),
            life: Some(life).into(),
        }
    }

    pub fn snapshot(&self) -> Timestamp {
        self.id.start()
    }

    /// Its coordinator is heard from no more.
    pub fn fall_silent(&self) {
        self.life.take();
    }

    /// Its next write to one shard, as a message that can be kept and sent at any time.
    pub fn write(&self, additions: &[(Account, i64)]) -> Write {
        let changes = additions.iter().map(|&(to, sum)| self.change(to, sum));
        Write {
            caller: self.caller(additions[0].0),
            footing: self.footing,
            predecessor: None,
            seniority: self.id,
            retry_age: None,
            search: None,
            on_conflict: OnConflict::Rerun,
            lock_timeout: None,
            views: None,
            savepoints: None,
            companions: None,
            principals: Principals::default(),
            evictable: None,
            changes: changes.collect(),
        }
    }

    /// The same, of a lock.
    pub fn lock(&self, account: Account, mode: Mode) -> Write {
        let changes = vec![(self.bank.key(account), Change::lock(mode, Aim::Row))];
        Write {
            changes,
            ..self.write(&[(account, 0)])
        }
    }

    pub fn fused(&self, account: Account, amount: i64) -> Fused {
        Fused {
            txn: self.id,
            home: self.bank.key(Alice).slot(),
            changes: vec![self.change(account, amount)],
        }
    }

    pub async fn send(&self, account: Account, write: Write) -> Result<(), Refusal> {
        let progress = self.bank.call(account, write).await?.progress;
        (self.progress.borrow_mut()).insert(first_of_shard(account), progress);
        Ok(())
    }

    pub async fn add(&self, account: Account, amount: i64) -> Result<(), Refusal> {
        self.send(account, self.write(&[(account, amount)])).await
    }

    pub async fn prepare(&self, account: Account) -> Result<(), Refusal> {
        let prepare = Prepare {
            txn: self.id,
            progress: self.caller(account).progress.unwrap(),
            home: self.bank.key(Alice).slot(),
        };
        self.bank.call(account, prepare).await.map(drop)
    }

    /// Proposes an outcome to its home, and returns the one that stands.
    pub async fn decide(&self, proposal: Outcome) -> Outcome {
        let decide = Decide {
            proposal,
            ..Decide::abort(self.id)
        };
        self.bank.call(Alice, decide).await.unwrap()
    }

    /// Proposes a commit at `proposal`, and returns the timestamp that is logged.
    pub async fn commit_at(&self, proposal: Timestamp) -> Timestamp {
        match self.decide(Outcome::Committed(proposal)).await {
            Outcome::Committed(at) => at,
            Outcome::Aborted => panic!("the transaction was aborted"),
        }
    }

    /// Has its home log a commit, and tells no other shard.
    pub async fn commit(&self) -> Timestamp {
        self.commit_at(self.bank.now().await).await
    }

    /// Tells both shards how it ended, and gives them time to log what they can.
    pub async fn finish(&self, outcome: Outcome) {
        for account in [Alice, Bob] {
            self.tell_node(&self.bank.leader(account), account, outcome);
        }
        self.bank.sim.sleep(20 * MILLISECOND).await;
    }

    /// Tells one replica of the account's shard how it ended.
    pub fn tell_node(&self, node: &Member, account: Account, outcome: Outcome) {
        let (route, txn) = (self.bank.route(account), self.id);
        let link = self.bank.links.to(&node.address());
        let verb = Finish { txn, outcome };
        link.send(&ToShard { route, verb });
    }

    /// The same, for one shard, which it may be wrong about.
    pub async fn finish_by(&self, route: Route, outcome: Outcome) {
        let leader = self.bank.cluster.leader(route.shard.into()).unwrap();
        let (link, txn) = (self.bank.links.to(&leader.address()), self.id);
        let verb = Finish { txn, outcome };
        link.send(&ToShard { route, verb });
        self.bank.sim.sleep(20 * MILLISECOND).await;
    }

    pub fn read(&self, account: Account) -> Read {
        let (caller, keys) = (self.caller(account), vec![self.bank.key(account)]);
        Read { caller, keys }
    }

    pub fn scan(&self, account: Account) -> Scan {
        let (keys, aggregates) = (vec![BALANCE], Vec::new());
        let (filter, output) = (None, Output::Groups { keys, aggregates });
        Scan {
            page_bytes: usize::MAX,
            caller: self.caller(account),
            direction: base::Direction::Ascending,
            span: KeySpan::table(self.bank.key(account).table()),
            selection: PackedSelection::new(
                &Selection {
                    padding: types::Padding::default(),
                    filter,
                    output,
                },
                &[],
            )
            .unwrap(),
        }
    }

    pub fn ask_about(&self, writer: &Self) -> Ask {
        let (snapshot, writers) = (self.snapshot(), vec![writer.id]);
        Ask { snapshot, writers }
    }

    /// The balance that `node` gives at this snapshot, or `None` if it says that it is in doubt.
    pub async fn certain_balance(&self, node: &Member, account: Account) -> Option<i64> {
        let answer = self.bank.call_node(node, account, self.read(account)).await;
        match &answer.unwrap().unwrap()[0] {
            Found::Certain(row) => row.as_deref().map(balance_in),
            Found::InDoubt(_) => None,
        }
    }

    fn caller(&self, account: Account) -> Caller {
        let progress = self
            .progress
            .borrow()
            .get(&first_of_shard(account))
            .copied();
        let txn = self.id;
        Caller {
            txn,
            snapshot: txn.start(),
            progress,
        }
    }

    fn change(&self, account: Account, amount: i64) -> (base::Key, Change) {
        let change = Change::Mutate(addition().into(), [Value::Integer(amount)].into());
        (self.bank.key(account), change)
    }
}

fn first_of_shard(account: Account) -> Account {
    if account == Carol { Bob } else { account }
}

const BALANCE: Expr = Expr::Column(1);

/// `SET balance = balance + $1`, under `CHECK (balance >= 0)`.
fn addition() -> Mutation {
    let add = Operation::Arithmetic(Arithmetic::Add, Type::BigInt);
    let at_least = Operation::Compare(Comparison::GreaterOrEqual);
    let check = Check {
        name: "accounts_balance_check".into(),
        condition: Expr::Apply(at_least, vec![BALANCE, Expr::Constant(0.into())]),
    };
    let action = Action::Update {
        assignments: vec![Assignment {
            column: 1,
            value: Expr::Apply(add, vec![BALANCE, Expr::Parameter(0)]),
            target: (Type::BigInt, None),
        }],
        constraints: Constraints {
            unseen: Vec::new(),
            checks: vec![check],
            ..Constraints::default()
        },
    };
    Mutation {
        padding: types::Padding::default(),
        filter: None,
        action,
        echo: Echo::Nothing,
        reservable: Vec::new(),
    }
}
