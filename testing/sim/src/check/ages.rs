//! A transaction may be told that it is too old only if it is.

use std::time::Duration;

use super::fates::Fate;
use super::timeline::Timeline;
use super::{TOO_OLD, Violation};

/// A shard serves every snapshot for at least `grace`, whether or not it hears that it is in use.
pub fn check(fates: &[Fate<'_>], timeline: &Timeline, grace: Duration) -> Result<(), Violation> {
    for fate in fates {
        let record = fate.record;
        let state = record.failure.as_ref().and_then(|failure| failure.state());
        let snapshot = || {
            fate.snapshot
                .unwrap_or_else(|| timeline.newest_known_at(record.began))
        };
        if state == Some(TOO_OLD) && snapshot() + grace >= timeline.oldest_asked_after(record.ended)
        {
            return Err(fate.violation("it was called too old, and is not"));
        }
    }
    Ok(())
}
