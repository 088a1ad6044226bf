//! Writes, as changes to be sent to the rows' shards.
//!
//! An INSERT makes its rows here. An UPDATE or DELETE is shipped to the shards as a mutation if it
//! needs nothing but the row, and is otherwise worked out here, from rows that are locked first.
//! Either way a [`Target`] then says what else must change.

mod batch;
mod children;
mod each;
mod events;
mod method;
mod overlap;
mod reference;
mod routing;
mod target;
mod upsert;

use std::rc::Rc;
use std::sync::Arc;

use base::Key;
use binder::{Merging, ResultColumn};
use catalog::{Catalog, Table};
use protocol::{Change, RowFilter, Search};
use types::{Echo, Expr, Mutation, Value};

pub use batch::{Batch, Changes, PackedBatch, Packer};
pub use children::{action, any_child};
pub use each::MutateEach;
pub use events::{Events, KeyChanges, RowEvent, UnloggedWrites};
pub use overlap::{Overlap, Uses};
pub use reference::{Departure, End, Link, Reference};
pub use routing::{Home, Routing};
pub use target::{Effects, NewRow, Target};
pub use upsert::{Claim, Upsert};

use crate::Firings;
use crate::{Access, Binding, CommandTag, Node};

pub struct Write {
    pub target: Target,
    pub method: Method,
    /// If its table is partitioned. It then has no [`Method::Mutate`].
    pub routing: Option<Box<Routing>>,
    /// What a blind transaction may try in place of `method`.
    pub blind_method: Option<Box<MutateEach>>,
    /// These read each row as it was written, or as it was before being deleted, followed by the
    /// rows of other tables that it was joined to.
    pub returning: Option<Rc<[Expr]>>,
    pub tag: fn(u64) -> CommandTag,
    pub overlap: Overlap,
    /// Present if it fires triggers. It then has no [`Method::Mutate`].
    pub firings: Option<Box<Firings>>,
    /// As in [`Firings`]. Each row that it updates fires triggers by all of these.
    pub assigned: Vec<usize>,
    /// Whether it is in WITH, and must run no further than its rows are read, since routines could tell.
    pub is_stepped: bool,
}

pub enum Method {
    Insert(Insert),
    Mutate(Mutate),
    Rewrite(Rewrite),
    Merge(Node, Merging),
}

pub struct Insert {
    pub given: Given,
    /// A value for each stored column, unless the given rows are just that. These read such a row.
    pub completion: Option<Vec<Expr>>,
    pub upsert: Option<Box<Upsert>>,
}

pub enum Given {
    Listed(Vec<Vec<Expr>>),
    Found(Node),
}

/// Has the shards change each row.
pub struct Mutate {
    pub keys: Keys,
    /// Nothing is changed unless this holds. It reads no columns.
    pub guard: Option<Expr>,
    /// What the shards cannot work out, and so are told.
    pub hoisted: Vec<Binding>,
    pub mutation: Arc<Mutation>,
    /// The size of the mutation, which travels with every key.
    mutation_bytes: usize,
    /// The same with only the parameters that it reads, and which those are. Present if it may be sent
    /// with many keys, since the others may list them all.
    trimmed: Option<Box<(Arc<Mutation>, Vec<usize>)>>,
    /// If its table is partitioned, what is [sent](Self::sent) in terms of each partition's rows.
    in_partitions: Vec<Arc<Mutation>>,
}

pub enum Keys {
    /// The statement names them, so nothing is read first.
    Named(Access),
    /// Its rows are their values.
    Found(Node),
}

pub struct Rewrite {
    /// Each is a row of the table, which is locked, then those that it was joined to, then a value
    /// for each column that is assigned.
    pub rows: Node,
    /// `None` for a DELETE.
    pub assigned: Option<Vec<usize>>,
    /// Whether a row of the table can come twice. Only its first time counts.
    pub may_repeat: bool,
    /// Whether it is stepped only for the sake of another write's routines. If it comes to a key that is
    /// still held it then runs to its end, so that those are refused nothing.
    pub shifts_at_once: bool,
}

/// COPY FROM.
pub struct Load {
    /// An insert of no rows.
    pub write: Write,
    pub sent: Vec<ResultColumn>,
    /// A value for each stored column. These read a row that was sent.
    pub completion: Vec<Expr>,
}

impl Load {
    pub(crate) fn new(load: binder::Load, planner: &mut crate::planner::Planner) -> Self {
        let (catalog, role) = (&planner.catalog().clone(), planner.replication_role);
        let targets = catalog.with_descendants(&load.table).map(|it| it.id);
        planner.plan_context.targets.extend(targets);
        let reentry = &mut planner.plan_context.reentry;
        let firings = Firings {
            role,
            events: vec![catalog::TriggerEvent::Insert],
            assigned: Vec::new(),
        };
        reentry.add_calls(&load.completion, catalog);
        reentry.add_table(&load.table, &firings, catalog);
        let mut write = Write {
            routing: None,
            assigned: Vec::new(),
            target: Target::new(&load.table, catalog, load.draws_keys, role),
            method: Method::Insert(Insert {
                given: Given::Listed(Vec::new()),
                completion: None,
                upsert: None,
            }),
            blind_method: None,
            returning: None,
            tag: CommandTag::Copy,
            overlap: Overlap::default(),
            firings: firings.clone().on(&load.table),
            is_stepped: false,
        };
        write.route(&firings, reentry, catalog);
        Self {
            write,
            sent: load.sent,
            completion: load.completion,
        }
    }
}

impl Write {
    /// Its table, and every other that it may write, lock or look into for a foreign key.
    pub fn reach(&self, catalog: &Catalog) -> Vec<Rc<Table>> {
        let reach_of = |target: &Target| match &self.method {
            _ if target.table.is_facade() => Vec::new(),
            Method::Mutate(it) if it.mutation.echo != Echo::Before => vec![target.table.clone()],
            Method::Insert(Insert { upsert: None, .. }) => target.with_parents(),
            _ => target.with_relatives(catalog),
        };
        let Some(routing) = &self.routing else {
            return reach_of(&self.target);
        };
        let reached = routing.partitions.iter().flat_map(|it| reach_of(&it.0));
        let own = catalog.with_descendants(&self.target.table);
        own.cloned().chain(reached).collect()
    }
}

impl Mutate {
    /// The mutation as it travels.
    fn sent(&self) -> &Arc<Mutation> {
        self.trimmed.as_ref().map_or(&self.mutation, |it| &it.0)
    }

    /// What is sent with each key.
    pub fn change(&self, parameters: &Arc<[Value]>) -> Result<Change, types::SqlError> {
        let parameters = match self.trimmed.as_deref() {
            Some((_, read)) => read.iter().map(|it| parameters[*it].clone()).collect(),
            None => parameters.clone(),
        };
        types::check_sendable(self.mutation_bytes, &parameters)?;
        Ok(Change::Mutate(self.sent().clone(), parameters))
    }

    pub fn add(&self, key: Key, change: Change, batch: &mut Batch) {
        batch.add_heavy(key, change, self.mutation_bytes);
    }

    /// The rows that it may change, if it [searches](Keys::Found) for them.
    pub fn search(&self, table: &Table, parameters: &Arc<[Value]>) -> Search {
        let change = Change::Mutate(self.mutation.clone(), parameters.clone());
        let filter = (self.mutation.filter.clone()).map(|condition| {
            let padding = self.mutation.padding.clone();
            Arc::new(RowFilter { padding, condition })
        });
        Search::new((table.id, change.mode()), filter.as_ref(), parameters, true)
    }
}
