//! Moments as operators write them. Nothing is rounded, so whatever is shown can be given back.

use base::Timestamp;
use coordinator::TimeOfDay;

use crate::Manifest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Timestamp(Timestamp),
    Time(TimeOfDay),
}

impl Manifest {
    pub fn time_of(&self, moment: Timestamp) -> TimeOfDay {
        self.calendar.time_of(moment)
    }

    /// What `moment` was in the cluster that was backed up. The backup may not cover it.
    pub(crate) fn timestamp_of(&self, moment: Moment) -> Timestamp {
        match moment {
            Moment::Timestamp(timestamp) => timestamp,
            // Timestamps may have leapt at the very time at which the backup ends.
            Moment::Time(time) if time == self.time_of(self.through) => self.through,
            Moment::Time(time) => self.calendar.moment_at(time),
        }
    }
}

pub fn shown(time: TimeOfDay) -> String {
    let time = jiff::Timestamp::from_nanosecond(time.0.into()).expect("it is before the year 2555");
    time.strftime("%F %T%.f+00").to_string()
}

/// Reads a time with its zone, or a timestamp's own number.
pub fn parse_moment(text: &str) -> Result<Moment, &'static str> {
    let time = || {
        let nanoseconds = text.parse::<jiff::Timestamp>().ok()?.as_nanosecond();
        Some(Moment::Time(TimeOfDay(nanoseconds.try_into().ok()?)))
    };
    let timestamp = text.parse().map(|it| Moment::Timestamp(Timestamp(it)));
    (timestamp.ok().or_else(time))
        .ok_or("write a time with its zone, such as '2027-01-04 13:30:00+00'")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_read_back_exactly_and_needs_its_zone() {
        let time = TimeOfDay(1_799_069_598_416_000_042);
        assert_eq!(shown(time), "2027-01-04 13:33:18.416000042+00");
        for text in [&*shown(time), "2027-01-04T15:33:18.416000042+02:00"] {
            assert_eq!(parse_moment(text), Ok(Moment::Time(time)));
        }
        assert_eq!(
            parse_moment("1799069598416000042"),
            Ok(Moment::Timestamp(Timestamp(time.0)))
        );
        assert!(
            parse_moment("2027-01-04 13:33:18").is_err()
                && parse_moment("1969-01-01 00:00Z").is_err()
        );
    }
}
