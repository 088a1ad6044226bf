//! What a statement works out once, when it is first needed, and keeps until it ends.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use base::HashMap;
use bytes::Bytes;
use tokio::sync::{Mutex, OnceCell};
use types::Value;

use super::Row;
use super::activity::Activities;
use super::gather::MAX_LOOKUPS;
use super::stream::{Ahead, Probed, Spool};
use super::subquery::Answer;
use super::watch::Watch;

type Shared<K, V> = RefCell<HashMap<K, Rc<V>>>;

/// Twice as many as the lookups that a statement has under way, each of which may need one.
const SPOOLS_IN_A_GENERATION: usize = 2 * MAX_LOOKUPS;

/// One common table's rows, by its arguments: inside a correlated subquery, each outer row has its own.
#[derive(Default)]
struct Spools {
    young: HashMap<Bytes, Rc<Mutex<Spool>>>,
    old: HashMap<Bytes, Rc<Mutex<Spool>>>,
}

impl Spools {
    fn get(&mut self, arguments: Bytes) -> Rc<Mutex<Spool>> {
        let revive = |key: &Bytes| self.old.remove(key).unwrap_or_default();
        (self.young.entry(arguments).or_insert_with_key(revive)).clone()
    }
}

#[derive(Default)]
pub struct Kept {
    /// Of the subqueries that are not correlated, or not with the query directly around them.
    answers: Shared<usize, OnceCell<Rc<Answer>>>,
    /// By common table.
    spools: RefCell<HashMap<usize, Spools>>,
    /// By the identity of the node.
    probed: Shared<usize, Probed>,
    pub catalog_reads: super::catalog_reads::CatalogReads,
    /// Whether a fetch has had an effect that a fork of its stream would not have again.
    pub has_lasting_read: Cell<bool>,
    /// Whether any of its streams may be left before its end, as under a LIMIT.
    pub may_stop_early: Cell<bool>,
    pub observations: std::cell::OnceCell<Box<super::services::Observations>>,
    /// What all of a cursor's streams have read ahead, which stays in memory between fetches.
    pub ahead_bytes: Option<Rc<Cell<usize>>>,
    /// Present for a cursor that locks rows.
    pub watch: Option<Rc<Watch>>,
    /// What all of its operators hold, once any holds enough to count.
    pub held_bytes: resources::HeldBytes,
    /// Present for EXPLAIN ANALYZE.
    pub activities: Option<Box<Activities>>,
    seldom: std::cell::OnceCell<Box<Seldom>>,
}

/// What few statements need. It is boxed, since a [`Kept`] is part of every statement's future.
#[derive(Default)]
struct Seldom {
    /// The working tables of recursive queries. A slot names one by its place.
    rounds: RefCell<Vec<Weak<Vec<Row>>>>,
    /// The rows of system relations, by OID.
    described: Shared<u32, OnceCell<Rc<pg_catalog::Rows>>>,
    oracle_time: OnceCell<base::Timestamp>,
    /// What a cursor has read as it was opened, by the identity of the node.
    ahead: RefCell<HashMap<usize, Ahead>>,
}

impl Kept {
    fn seldom(&self) -> &Seldom {
        self.seldom.get_or_init(Box::default)
    }

    /// What `ledgerline.now()` gives.
    pub fn oracle_time(&self) -> &OnceCell<base::Timestamp> {
        &self.seldom().oracle_time
    }

    pub fn keep_ahead(&self, node: usize, ahead: Ahead) {
        self.seldom().ahead.borrow_mut().insert(node, ahead);
    }

    /// `None` if nothing has been [kept](Self::keep_ahead).
    pub fn ahead(&self) -> Option<&RefCell<HashMap<usize, Ahead>>> {
        self.seldom.get().map(|it| &it.ahead)
    }

    pub fn answer(&self, subquery: usize) -> Rc<OnceCell<Rc<Answer>>> {
        (self.answers.borrow_mut().entry(subquery).or_default()).clone()
    }

    pub fn forget_answer(&self, subquery: usize) {
        self.answers.borrow_mut().remove(&subquery);
    }

    /// Has subqueries and common tables evaluated afresh.
    pub fn forget_results(&self) {
        self.answers.take();
        self.spools.take();
        self.probed.take();
    }

    pub fn spool(&self, common_table: usize, arguments: &[Value]) -> Rc<Mutex<Spool>> {
        let key = types::row::encode(arguments);
        (self.spools.borrow_mut().entry(common_table).or_default()).get(key)
    }

    /// Lets go of the spools of this table that have not been asked for lately. A reader that came
    /// back to one would run its query again, so that must have no effects.
    pub fn forget_old_spools(&self, common_table: usize) {
        if let Some(spools) = self.spools.borrow_mut().get_mut(&common_table)
            && spools.young.len() >= SPOOLS_IN_A_GENERATION
        {
            spools.old.retain(|_, spool| Rc::strong_count(spool) > 1);
            spools.old.extend(spools.young.drain());
        }
    }

    pub fn probed(&self, probe: &Rc<planner::Probe>) -> Rc<Probed> {
        let identity = Rc::as_ptr(probe).addr();
        self.probed
            .borrow_mut()
            .entry(identity)
            .or_default()
            .clone()
    }

    pub fn described(&self, relation: pg_catalog::Relation) -> Rc<OnceCell<Rc<pg_catalog::Rows>>> {
        (self
            .seldom()
            .described
            .borrow_mut()
            .entry(relation.oid())
            .or_default())
        .clone()
    }

    /// A value by which [`Kept::round`] finds these rows, for as long as the caller keeps them.
    pub fn name_round(&self, rows: &Rc<Vec<Row>>) -> Value {
        let rounds = &mut *self.seldom().rounds.borrow_mut();
        let free = rounds.iter().position(|it| it.strong_count() == 0);
        let place = free.unwrap_or_else(|| {
            rounds.push(Weak::new());
            rounds.len() - 1
        });
        rounds[place] = Rc::downgrade(rows);
        Value::Integer(place as i64)
    }

    pub fn round(&self, name: &Value) -> Option<Rc<Vec<Row>>> {
        let Value::Integer(place) = name else {
            return None;
        };
        self.seldom()
            .rounds
            .borrow()
            .get(*place as usize)?
            .upgrade()
    }
}
