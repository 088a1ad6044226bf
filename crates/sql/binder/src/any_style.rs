//! Binding a stored body for the sake of its names, whatever the session's time zone and date style.
//!
//! Release 0.4.0 stored a body's literals as they were typed, and each caller reads them in its own
//! settings. Some callers can then run a body that others cannot even bind. What its names mean is the
//! same for all who can, so any settings under which it binds will do.

use catalog::Namespace;
use types::SqlState;
use types::time::{DateOrder, Timestamp, Zone};

use crate::Bound;

/// The errors that another zone may cure: an instant is out of range, or is not equal to one that it
/// must repeat, as from `GROUP BY` or from the condition of an index.
const ZONED_ERRORS: [SqlState; 3] = [
    SqlState::DATETIME_FIELD_OVERFLOW,
    SqlState::GROUPING_ERROR,
    SqlState::INVALID_COLUMN_REFERENCE,
];

/// What `bind` makes of `text` under the first settings that suit it. Its constants are not to be run.
pub fn in_any_style<T>(
    names: &Namespace,
    text: &str,
    bind: impl Fn(&Namespace) -> Bound<T>,
) -> Bound<T> {
    let bind_in = |zone, dates| {
        bind(&Namespace {
            zone,
            dates,
            intervals: Default::default(),
            now: Some(Timestamp(0)),
            vintage: types::Vintage::New,
            ..names.clone()
        })
    };
    let mut failures = Vec::new();
    for dates in [DateOrder::MonthFirst, DateOrder::DayFirst] {
        match bind_in(Zone::UTC, dates) {
            Ok(bound) => return Ok(bound),
            Err(error) => failures.push((dates, error)),
        }
    }
    let literals = parser::quoted_literals(text)?;
    let may_hold_a_time = (literals.iter()).any(|it| it.1.bytes().any(|it| it.is_ascii_digit()));
    for (dates, error) in &failures {
        if may_hold_a_time
            && ZONED_ERRORS.contains(&error.state)
            && let Some(bound) = Zone::all().find_map(|zone| bind_in(zone, *dates).ok())
        {
            return Ok(bound);
        }
    }
    Err(failures.swap_remove(0).1)
}
