//! What the runner asks of a statement, and what it gives back to be executed.

use std::rc::Rc;

use coordinator::Txn;
use parser::ast::Statement;
use planner::Plan;

use super::rules::Issuer;
use crate::Failure;
use crate::execute::{Parameters, Permitted};

/// A statement with its transaction, as its client or its routine presents it to the runner.
pub trait Runnable {
    fn issuer(&self) -> Issuer;

    /// `None` for a query that the engine has made up, such as one that converts a variable.
    fn syntax(&self) -> Option<&Statement>;

    fn transaction(&mut self) -> &mut dyn Txn;

    /// Its plan in the catalog that it now sees, and its parameters as that plan takes them. This is
    /// called again whenever the catalog may have changed.
    async fn plan(&mut self) -> Result<(Rc<Plan>, Parameters), Failure>;

    /// Tells it which plan the statistics and its parameters have chosen.
    fn note_tailored(&self, _: &Rc<Plan>) {}

    /// Tells it that the snapshot of its early run has come, and whether that run stands. No row has
    /// been sent yet, and none will be if this fails.
    fn note_proof(&mut self, _run_stands: bool) -> Result<(), Failure> {
        Ok(())
    }
}

/// A plan that may now be executed, with the parameters as it takes them.
pub struct Admitted {
    pub plan: Permitted,
    pub parameters: Parameters,
}
