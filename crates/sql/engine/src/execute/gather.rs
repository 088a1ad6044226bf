//! Runs many small queries side by side, and gathers their reads by key into one request.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use base::{HashMap, Key};
use bytes::Bytes;
use catalog::Table;
use futures_util::{StreamExt, TryStreamExt, stream};
use planner::Purpose;
use tokio::sync::OnceCell;
use types::{ColumnSet, Selection, row};

use super::{Context, Row};
use crate::Failure;

/// The most lookups that one statement has under way, give or take one for each level of nesting.
pub const MAX_LOOKUPS: usize = 256;

#[derive(Default)]
pub struct Gatherer {
    lookups: Cell<usize>,
    /// The read that has yet to leave.
    open: RefCell<Option<Rc<Gathered>>>,
}

#[derive(Default)]
struct Gathered {
    keys: RefCell<Vec<Key>>,
    usage: Cell<Option<Use>>,
    rows: OnceCell<Vec<Option<Bytes>>>,
}

/// What a statement wants of the rows that it reads by key.
#[derive(Clone, Copy)]
pub struct Use {
    purpose: Purpose,
    columns: ColumnSet,
}

impl Use {
    pub fn of(purpose: Purpose, selection: &Selection, table: &Table) -> Self {
        let mut columns = selection.columns_read();
        if (0..table.columns.len()).all(|it| columns.contains(it)) {
            columns = ColumnSet::ALL;
        }
        Self { purpose, columns }
    }

    /// One that is as strict as both.
    fn and(self, other: Self) -> Self {
        Self {
            purpose: match other.purpose {
                Purpose::Read => other.purpose,
                _ => self.purpose,
            },
            columns: self.columns.union(other.columns),
        }
    }
}

/// Whether running a query again, with the same arguments, is just a waste.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repeats {
    Shared,
    /// It has effects, so each call is made, and in its turn.
    Run,
}

impl Repeats {
    pub fn of(node: &planner::Node) -> Self {
        match node.has_effects {
            true => Self::Run,
            false => Self::Shared,
        }
    }
}

impl Context<'_> {
    /// What `look_up` gives for each list of arguments.
    pub(super) async fn look_up_each<T: Clone, F: Future<Output = Result<T, Failure>>>(
        &self,
        calls: Vec<Row>,
        repeats: Repeats,
        look_up: impl Fn(Row) -> F,
    ) -> Result<Vec<T>, Failure> {
        if repeats == Repeats::Run || calls.len() == 1 {
            return stream::iter(calls).then(look_up).try_collect().await;
        }
        // By their bytes, since 1.0 equals 1.00 and yet a query can tell them apart.
        let (mut seen, mut distinct) = (HashMap::default(), Vec::new());
        let place_of = |arguments: Row| {
            *seen.entry(row::encode(&arguments)).or_insert_with(|| {
                distinct.push(arguments);
                distinct.len() - 1
            })
        };
        let places: Vec<usize> = calls.into_iter().map(place_of).collect();
        let lookups = &self.gatherer.lookups;
        // A routine has the transaction to itself, and may run with another role's rights.
        let most = if self.run.plan_context.reentry.happens {
            1
        } else {
            MAX_LOOKUPS
        };
        let width = (distinct.len().min(most.saturating_sub(lookups.get()))).max(1);
        lookups.update(|count| count + width);
        let found = stream::iter(distinct).map(look_up).buffered(width);
        let found: Result<Vec<T>, _> = found.try_collect().await;
        lookups.update(|count| count - width);
        let found = found?;
        Ok(places.into_iter().map(|it| found[it].clone()).collect())
    }

    /// The row at each key, if there is one.
    pub(super) async fn get(
        &self,
        keys: &[Key],
        usage: Use,
    ) -> Result<Vec<Option<Bytes>>, Failure> {
        match self.gatherer.lookups.get() {
            0 | 1 => self.get_now(keys, usage).await,
            _ => Box::pin(self.get_with_others(keys, usage)).await,
        }
    }

    async fn get_now(&self, keys: &[Key], usage: Use) -> Result<Vec<Option<Bytes>>, Failure> {
        let reader = self.fenced(self.run.reader()?, usage.purpose);
        Ok(reader.get_columns(keys, usage.columns).await?)
    }

    async fn get_with_others(
        &self,
        keys: &[Key],
        usage: Use,
    ) -> Result<Vec<Option<Bytes>>, Failure> {
        let open = &self.gatherer.open;
        let gathered = open.borrow_mut().get_or_insert_default().clone();
        let first = gathered.keys.borrow().len();
        gathered.keys.borrow_mut().extend_from_slice(keys);
        (gathered.usage).update(|so_far| Some(so_far.map_or(usage, |it| it.and(usage))));
        let read = || async {
            futures_lite::future::yield_now().await;
            open.borrow_mut().take_if(|it| Rc::ptr_eq(it, &gathered));
            let keys = gathered.keys.borrow().clone();
            self.get_now(&keys, gathered.usage.get().unwrap_or(usage))
                .await
        };
        let rows = gathered.rows.get_or_try_init(read).await?;
        Ok(rows[first..][..keys.len()].to_vec())
    }
}
