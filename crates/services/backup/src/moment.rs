//! Timestamps as operators write them. Nothing is rounded, so whatever is shown can be given back.

use base::Timestamp;

pub fn shown(moment: Timestamp) -> String {
    let time =
        jiff::Timestamp::from_nanosecond(moment.0.into()).expect("it is before the year 2555");
    time.strftime("%F %T%.f+00").to_string()
}

/// Reads a time with its zone, or a timestamp's own number.
pub fn parse_moment(text: &str) -> Result<Timestamp, &'static str> {
    let time = || {
        text.parse::<jiff::Timestamp>()
            .ok()?
            .as_nanosecond()
            .try_into()
            .ok()
    };
    let number = text.parse().ok().or_else(time);
    number
        .map(Timestamp)
        .ok_or("write a time with its zone, such as '2027-01-04 13:30:00+00'")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_read_back_exactly_and_needs_its_zone() {
        let moment = Timestamp(1_799_069_598_416_000_042);
        assert_eq!(shown(moment), "2027-01-04 13:33:18.416000042+00");
        for text in [
            &*shown(moment),
            "1799069598416000042",
            "2027-01-04T15:33:18.416000042+02:00",
        ] {
            assert_eq!(parse_moment(text), Ok(moment));
        }
        assert!(
            parse_moment("2027-01-04 13:33:18").is_err()
                && parse_moment("1969-01-01 00:00Z").is_err()
        );
    }
}
