//! Checks that a transaction is turned away only where the run gave cause.

use super::Violation;
use crate::workload::Record;

pub const OVERLOADED: &str = "53000";
pub const STOPPING: &str = "57P01";

/// `may_overload` says whether the clients are enough to reach a bound on crowds or on turns.
pub fn check_refusals(history: &[Record], may_overload: bool) -> Result<(), Violation> {
    for record in history {
        let why = match record.failure.as_ref().and_then(|it| it.state()) {
            Some(OVERLOADED) if !may_overload => "so few clients can overload nothing",
            Some(STOPPING) if !record.met_a_stop => "nobody told its coordinator to stop",
            _ => continue,
        };
        return Err(Violation(format!("it was refused, but {why}\n{record}")));
    }
    Ok(())
}
