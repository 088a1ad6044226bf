//! When each certificate on which a node depends runs out, and when to say so.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use time::OffsetDateTime;

use crate::certificate::Claims;

/// A warning comes this long ahead, or when a quarter of the lifetime is left, if that is less.
const NOTICE: Duration = Duration::from_hours(30 * 24);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// The file that holds the certificate.
    pub file: &'static str,
    validity: Range<OffsetDateTime>,
}

impl Expiry {
    pub(crate) fn of(file: &'static str, claims: &Claims) -> Self {
        let validity = claims.validity.clone();
        Self { file, validity }
    }

    /// In seconds since 1970.
    pub fn unix_seconds(&self) -> i64 {
        self.validity.end.unix_timestamp()
    }

    pub fn has_passed(&self) -> bool {
        OffsetDateTime::now_utc() > self.validity.end
    }

    /// A certificate that the cluster renews comes this near only if renewals are failing.
    pub fn is_near(&self) -> bool {
        let Range { start, end } = self.validity;
        let left = end - OffsetDateTime::now_utc();
        left < NOTICE && left < (end - start) / 4
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verb = if self.has_passed() {
            "expired"
        } else {
            "expires"
        };
        let (file, end) = (self.file, moment(self.validity.end));
        write!(f, "a certificate in {file} that {verb} at {end}")
    }
}

pub(crate) fn moment(at: OffsetDateTime) -> String {
    let (hour, minute, second) = at.to_hms();
    format!("{} {hour:02}:{minute:02}:{second:02} UTC", at.date())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warning_comes_a_month_ahead_or_in_the_last_quarter_of_a_short_life() {
        let is_near = |days_old, days_left| {
            let (now, days) = (OffsetDateTime::now_utc(), time::Duration::days);
            let validity = now - days(days_old)..now + days(days_left);
            Expiry { file: "", validity }.is_near()
        };
        assert!(is_near(700, 29) && !is_near(700, 31));
        assert!(is_near(70, 20) && !is_near(65, 25));
        assert!(is_near(10, -1));
    }
}
