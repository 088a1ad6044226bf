//! A transaction whose coordinator is the story, which can stop, repeat or delay any step.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{KeySpan, Timestamp, TxnId};
use oracle::{Answer, Decision, Ticket, Verdict};
use protocol::{
    Aim, Caller, Change, Finish, Finishes, Found, Fused, KEEP_ALIVE_EVERY, KeepAlive, Mark,
    MarkedFused, MarkedWrite, Mode, OnConflict, Outcome, PackedSelection, Prepare, Principals,
    Progress, Promise, Read, Refusal, Route, Rows, Scan, ToShard, Watch, Watched, Write,
    WriteBasis,
};
use sim::Member;
use types::{
    Action, Arithmetic, Assignment, Check, Comparison, Constraints, Echo, Expr, Mutation,
    Operation, Output, Selection, Type, Value,
};

use super::bank::{Account, balance_in, route_to};
use super::{Alice, Bank, Bob, Carol, MILLISECOND};

pub struct Puppet<'a> {
    bank: &'a Bank<'a>,
    id: TxnId,
    write_basis: WriteBasis,
    /// By the first account of each shard.
    progress: RefCell<BTreeMap<Account, Progress>>,
    /// What it has gathered for the oracle. Its ticket is its start.
    decision: RefCell<Decision>,
    /// Its shards are told that it runs for as long as this is held.
    life: RefCell<Option<Rc<()>>>,
}

impl Bank<'_> {
    pub async fn begin(&self) -> Puppet<'_> {
        Puppet::begin(self, WriteBasis::Snapshot).await
    }

    pub async fn begin_on_newest(&self) -> Puppet<'_> {
        Puppet::begin(self, WriteBasis::Newest).await
    }

    pub async fn begin_blind(&self) -> Puppet<'_> {
        Puppet::begin(self, WriteBasis::Blind).await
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
        let (_, prepared) = self.call(Bob, addition.fused(Bob, amount)).await?;
        addition.decision.borrow_mut().watchers = prepared.watchers;
        Ok(addition)
    }
}

impl<'a> Puppet<'a> {
    async fn begin(bank: &'a Bank<'a>, write_basis: WriteBasis) -> Self {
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
                        let verb = KeepAlive::of(id);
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
            write_basis,
            progress: RefCell::default(),
            decision: Decision::new(Ticket(id.start())).into(),
            life: Some(life).into(),
        }
    }

    pub fn snapshot(&self) -> Timestamp {
        self.id.start()
    }

    pub fn ticket(&self) -> Ticket {
        self.decision.borrow().ticket
    }

    /// Another attempt to commit the same transaction, under a new ticket.
    pub async fn with_new_ticket(&self) -> Self {
        Self {
            decision: Decision::new(Ticket(self.bank.now().await)).into(),
            progress: self.progress.clone(),
            life: self.life.clone(),
            ..*self
        }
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
            write_basis: self.write_basis,
            predecessor: None,
            seniority: self.id,
            retry_age: None,
            only_reports: false,
            search: None,
            on_conflict: OnConflict::RetryTransaction,
            may_wait: true,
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
            is_batch: false,
            backdated: None,
            txn: self.id,
            seniority: self.id,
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

    /// The same write, asking for a mark.
    pub fn marked(&self, write: Write) -> MarkedWrite {
        let ticket = self.ticket();
        MarkedWrite { ticket, write }
    }

    /// Sends a write that asks for a mark, and returns whether it has got one.
    pub async fn send_marked(&self, account: Account, write: Write) -> bool {
        let (wrote, mark) = self.bank.call(account, self.marked(write)).await.unwrap();
        self.note_mark(account, wrote.progress, mark)
    }

    /// Changes the row under its lock, and must get a mark.
    pub async fn add_marked(&self, account: Account, amount: i64) {
        let write = self.write(&[(account, amount)]);
        assert!(self.send_marked(account, write).await, "it is not marked");
    }

    /// Adds to the row beside others, as a blind transaction, and must get a mark.
    pub async fn add_carried(&self, account: Account, amount: i64) {
        let request = MarkedFused(self.fused(account, amount));
        let (_, progress, Promise::Carried(mark)) = self.bank.call(account, request).await.unwrap()
        else {
            panic!("it is not marked");
        };
        self.note_mark(account, progress, Some(mark));
    }

    /// Takes in a shard's answer in place of its last, and returns whether that has a mark.
    pub fn note_mark(&self, account: Account, progress: Progress, mark: Option<Mark>) -> bool {
        (self.progress.borrow_mut()).insert(first_of_shard(account), progress);
        let (mut decision, group) = (self.decision.borrow_mut(), self.bank.group(account));
        decision.carried.retain(|it| it.tenure.shard != group);
        let Some(mark) = mark else {
            return false;
        };
        decision.above = decision.above.max(mark.latest_seen);
        decision.watchers.extend(mark.watchers);
        decision.carried.push(mark.carried);
        true
    }

    /// Leaves its marks out of its next request to commit. Returns the request as it was.
    pub fn withdraw_marks(&self) -> Decision {
        let earlier = self.decision.borrow().clone();
        self.decision.borrow_mut().carried.clear();
        earlier
    }

    pub async fn prepare(&self, account: Account) -> Result<(), Refusal> {
        let prepare = Prepare {
            txn: self.id,
            ticket: self.ticket(),
            progress: self.caller(account).progress.unwrap(),
        };
        let prepared = self.bank.call(account, prepare).await?;
        let mut decision = self.decision.borrow_mut();
        decision.above = decision.above.max(prepared.latest_seen);
        decision.watchers.extend(prepared.watchers);
        Ok(())
    }

    /// A watch on `rows` that lasts for `span` from its start.
    pub fn watch_on(&self, rows: Rows, span: Duration) -> Watch {
        Watch {
            txn: self.id,
            ticket: self.ticket(),
            snapshot: self.snapshot(),
            deadline: self.snapshot() + span,
            rows,
        }
    }

    /// Sets its one watch, at the account's shard.
    pub async fn watch(&self, account: Account, watch: Watch) -> Result<(), Refusal> {
        let (snapshot, deadline) = (watch.snapshot, watch.deadline);
        let Watched { rivals, .. } = self.bank.call(account, watch).await?;
        self.decision.borrow_mut().reads = Some(oracle::Reads {
            snapshot,
            rivals,
            deadline,
        });
        Ok(())
    }

    /// Asks the oracle for a commit, and tells no shard.
    pub async fn decide(&self) -> Verdict {
        let decision = self.decision.borrow().clone();
        self.bank.oracle.decide(decision).await.unwrap()
    }

    /// The same, of a commit that must succeed.
    pub async fn commit(&self) -> Timestamp {
        match self.decide().await {
            Verdict::Decided(oracle::Outcome::Committed(at)) => at,
            verdict => panic!("the transaction did not commit: {verdict:?}"),
        }
    }

    /// Whether it asks for a commit, and finds an abort logged.
    pub async fn fails_to_commit(&self) -> bool {
        self.decide().await == Verdict::Decided(oracle::Outcome::Aborted)
    }

    /// Whether it asks for a commit, and is told that what it read has changed.
    pub async fn is_invalidated(&self) -> bool {
        self.decide().await == Verdict::Decided(oracle::Outcome::Invalidated)
    }

    /// Asks the oracle for an abort, and returns the outcome that stands.
    pub async fn abort(&self) -> Outcome {
        match self.bank.oracle.abort(self.ticket()).await.unwrap() {
            oracle::Outcome::Committed(at) => Outcome::Committed(at),
            oracle::Outcome::Aborted | oracle::Outcome::Invalidated => Outcome::Aborted,
            oracle::Outcome::Forgotten => panic!("the transaction is forgotten"),
        }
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
        let (route, verb) = (self.bank.route(account), Finishes(vec![self.news(outcome)]));
        let link = self.bank.links.to(&node.address());
        link.send(&ToShard { route, verb });
    }

    /// The same, for one shard, which it may be wrong about.
    pub async fn finish_by(&self, route: Route, outcome: Outcome) {
        let leader = self.bank.cluster.leader(route.shard.into()).unwrap();
        let link = self.bank.links.to(&leader.address());
        let verb = Finishes(vec![self.news(outcome)]);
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
            pieces: None,
            page_bytes: usize::MAX,
            caller: self.caller(account),
            direction: base::Direction::Ascending,
            span: KeySpan::table(self.bank.key(account).table()),
            selection: PackedSelection::new(
                &Selection {
                    joins: Vec::new(),
                    packing: None,
                    padding: types::Padding::default(),
                    filter,
                    output,
                },
                &[],
            )
            .unwrap(),
        }
    }

    /// Whether the oracle says that its snapshot shows `writer`.
    pub async fn sees(&self, writer: &Self) -> bool {
        let answers = self.bank.oracle.ask(&[writer.ticket()], self.snapshot());
        matches!(answers.await.unwrap()[0], Answer::Committed(at) if at <= self.snapshot())
    }

    /// The balance that `node` gives at this snapshot, or `None` if it says that it is in doubt.
    pub async fn certain_balance(&self, node: &Member, account: Account) -> Option<i64> {
        let answer = self.bank.call_node(node, account, self.read(account)).await;
        match &answer.unwrap().unwrap()[0] {
            Found::Certain(row) => row.as_deref().map(balance_in),
            Found::InDoubt(_) => None,
        }
    }

    fn news(&self, outcome: Outcome) -> Finish {
        Finish {
            txn: self.id,
            ticket: Some(self.ticket()),
            outcome,
            recorded: None,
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
