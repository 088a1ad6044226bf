//! Plans that suit the data, and a statement's parameters.
//!
//! Every statement first gets a *general* plan, which knows nothing of either and leans on keys. If that
//! names all its rows by their keys, there is no more to do. Otherwise it has a [`Tailor`], which plans
//! again with statistics. That notes each estimate which depended on a parameter, as a [gauge](gauge::Gauge).
//! A later run shares the *tailored* plan if its statistics are the same, and all the gauges read about the same.
//!
//! A tailored plan gives the right answer whatever the parameters are. Only its speed depends on them.

mod facts;
mod gauge;
mod selectivity;
mod tailor;

use std::rc::Rc;
use std::sync::Arc;

use base::TableId;
use base::effort::{self, SLICE};
use types::statistics::Profile;
use types::statistics::TableStatistics;
use types::{Columns, Expr, Operation, Service, SqlError, Value};

pub(crate) use facts::Facts;
pub use tailor::Tailor;

/// What is known as one run of a statement begins.
#[derive(Clone)]
pub struct Circumstances {
    pub statistics: Vec<(TableId, Rc<TableStatistics>)>,
    pub shards: usize,
    /// What the statement may hold.
    pub memory_bytes: usize,
    pub parameters: Arc<[Value]>,
    /// What [`Service::Now`] and [`Service::TimeZone`] would answer.
    pub now: Value,
    pub zone: Value,
}

impl Circumstances {
    fn profile(&self, table: TableId) -> Option<&Profile> {
        Some(&self.statistics.iter().find(|it| it.0 == table)?.1.profile)
    }

    /// `None` if it reads a column or a slot, fails, or is costly.
    fn value(&self, expr: &Expr) -> Option<Value> {
        match expr {
            Expr::Parameter(index) => self.parameters.get(*index).cloned(),
            _ if expr.reads_columns() => None,
            _ => effort::within(SLICE, || expr.evaluate(self, &self.parameters))
                .ok()?
                .ok(),
        }
    }
}

impl Columns for Circumstances {
    fn column(&self, _: usize) -> Result<Value, SqlError> {
        Err(SqlError::internal("no row has been read yet"))
    }

    fn ask(&self, request: Operation, _: &[Value]) -> Result<Value, SqlError> {
        match request {
            Operation::Service(Service::Now | Service::StatementTime) => Ok(self.now.clone()),
            Operation::Service(Service::TimeZone) => Ok(self.zone.clone()),
            _ => Err(SqlError::internal("that is not known yet")),
        }
    }
}
