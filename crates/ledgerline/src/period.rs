//! Lengths of time as people type them.

use std::time::Duration;

pub fn parse(text: &str) -> Result<Duration, String> {
    let period = text.parse::<jiff::SignedDuration>().ok();
    let period = period.filter(|period| period.as_secs() >= 1);
    let hint = || "expected a time of at least a second, such as 90s, 10m or 24h".to_owned();
    period.map(|period| period.unsigned_abs()).ok_or_else(hint)
}
