//! The operators and functions of dates, times and intervals. The work is done in [`crate::time`].

use std::iter;

use super::{Answer, Arguments, Library};
use crate::time::{self, Date, Field, Interval, Time, Timestamp, Zone};
use crate::{Service, SqlError, Type, Value};

pub(super) fn define(library: &mut Library) {
    clocks(library);
    arithmetic(library);
    fields(library);
    pictures(library);
    constructors(library);
    for (ty, note) in [("timestamp", ""), ("timestamptz", "with zone")] {
        timestamps(library, &|text| format!("{text} {note} for {ty}"));
    }
    library.function("justify_hours(interval) -> interval", |a| {
        a.interval(0)?.justify_hours()
    });
    library.function("justify_days(interval) -> interval", |a| {
        a.interval(0)?.justify_days()
    });
    library.function("justify_interval(interval) -> interval", |a| {
        a.interval(0)?.justify()
    });
    library.fold("sum(interval) -> interval", |so_far, next| {
        match (so_far, next) {
            (Value::Interval(so_far), Value::Interval(next)) => Ok(so_far.add(*next)?.into()),
            _ => Err(SqlError::ill_typed()),
        }
    });
    library.lenient("overlaps(time, time, time, time) -> bool", overlaps);
    library.lenient(
        "overlaps(time, T, time, interval) -> bool for time interval",
        overlaps,
    );
    library.lenient("overlaps(time, interval, time, time) -> bool", overlaps);
}

fn clocks(library: &mut Library) {
    library.service("now transaction_timestamp() -> timestamptz", Service::Now);
    library.service(
        "statement_timestamp() -> timestamptz",
        Service::StatementTime,
    );
    library.service("clock_timestamp() -> timestamptz", Service::ClockTime);
    let now = |a: &Arguments<'_>| -> Answer<Timestamp> {
        let digits = a.optional(0, Arguments::integer)?.unwrap_or(i64::MAX);
        Ok(a.zone()?
            .local(a.now()?)
            .round(digits.try_into().unwrap_or(u32::MAX)))
    };
    let instant = move |a: &Arguments<'_>| now(a).map(Value::TimestampTz);
    library.function("current_timestamp(int4?) -> timestamptz with now", instant);
    let local = move |a: &Arguments<'_>| now(a).map(Value::Timestamp);
    library.function("localtimestamp(int4?) -> timestamp with now, zone", local);
    library.function("localtime(int4?) -> time with now, zone", move |a| {
        Ok(now(a)?.time())
    });
    library.function("current_date() -> date with now, zone", move |a| {
        Ok(now(a)?.date())
    });
}

fn arithmetic(library: &mut Library) {
    // Declares both orders of the operands. `body` is told where each has gone.
    let mut commuting = |symbol, [left, right, result]: [&str; 3], body: Commuting| {
        library.function(
            &format!("{symbol}({left}, {right}) -> {result}"),
            move |a| body(a, 0, 1),
        );
        library.function(
            &format!("{symbol}({right}, {left}) -> {result}"),
            move |a| body(a, 1, 0),
        );
    };
    commuting("+", ["date", "int4", "date"], |a, l, r| {
        Ok(a.date(l)?.add_days(a.integer(r)?)?.into())
    });
    commuting("+", ["date", "time", "timestamp"], |a, l, r| {
        a.date(l)?
            .midnight()?
            .add_micros(a.time(r)?.0)
            .map(Value::Timestamp)
    });
    commuting("+", ["date", "interval", "timestamp"], plus);
    commuting("+", ["time", "interval", "time"], plus);
    commuting("+", ["timestamp", "interval", "timestamp"], plus);
    commuting(
        "+",
        ["timestamptz", "interval", "timestamptz with zone"],
        plus,
    );
    commuting("*", ["interval", "float8", "interval"], |a, l, r| {
        Ok(a.interval(l)?.multiply(a.double(r)?)?.into())
    });
    let minus = |a: &Arguments<'_>| shift(&a[0], a.interval(1)?.negate()?, &a.zone()?);
    library.function("-(date, interval) -> timestamp", minus);
    library.function("-(T, interval) -> T for time timestamp", minus);
    library.function("-(timestamptz, interval) -> timestamptz with zone", minus);
    library.function("-(date, int4) -> date", |a| {
        a.date(0)?.add_days(-a.integer(1)?)
    });
    library.function("-(date, date) -> int4", |a| {
        a.date(0)?.days_since(a.date(1)?)
    });
    library.function("-(time, time) -> interval", |a| {
        Ok(Interval::from_micros(
            a.time(0)?.0.saturating_sub(a.time(1)?.0),
        ))
    });
    library.function("-(T, T) -> interval for timestamp timestamptz", |a| {
        a.timestamp(0)?.since(a.timestamp(1)?)
    });
    library.function("-(interval) -> interval", |a| a.interval(0)?.negate());
    library.function("+(interval, interval) -> interval", |a| {
        a.interval(0)?.add(a.interval(1)?)
    });
    library.function("-(interval, interval) -> interval", |a| {
        a.interval(0)?.subtract(a.interval(1)?)
    });
    library.function("/(interval, float8) -> interval", |a| {
        a.interval(0)?.divide(a.double(1)?)
    });
}

type Commuting = fn(&Arguments<'_>, usize, usize) -> Answer;

fn plus(a: &Arguments<'_>, start: usize, interval: usize) -> Answer {
    shift(&a[start], a.interval(interval)?, &a.zone()?)
}

fn shift(start: &Value, interval: Interval, zone: &Zone) -> Answer {
    match start {
        Value::Date(date) => date.midnight()?.add(interval, zone).map(Value::Timestamp),
        Value::Time(time) => Ok(time.add(interval.micros).into()),
        Value::Timestamp(local) => local.add(interval, zone).map(Value::Timestamp),
        Value::TimestampTz(instant) => instant.add(interval, zone).map(Value::TimestampTz),
        _ => Err(SqlError::ill_typed()),
    }
}

/// What a `timestamp` and a `timestamptz` both have. Only the second is given the session's zone.
fn timestamps(library: &mut Library, declare: &dyn Fn(&str) -> String) {
    library.function(&declare("age(T, T) -> interval"), |a| {
        a.timestamp(0)?.age(a.timestamp(1)?, &a.zone()?)
    });
    library.function(&declare("date_trunc(text, T) -> T"), |a| {
        truncate(a, &a.zone()?)
    });
    library.function(&declare("extract(text, T) -> numeric"), |a| {
        field(a)?.to_numeric()
    });
    library.function(&declare("date_part(text, T) -> float8"), |a| {
        Ok(field(a)?.to_float())
    });
    library.function(&declare("to_char(T, text) -> text"), to_char);
    library.rows(&declare("generate_series(T, T, interval) -> T"), series);
    for [first, second] in [
        ["T", "T"],
        ["T", "interval"],
        ["interval", "T"],
        ["interval", "interval"],
    ] {
        library.lenient(
            &declare(&format!("overlaps(T, {first}, T, {second}) -> bool")),
            overlaps,
        );
    }
}

fn fields(library: &mut Library) {
    library.function("extract(text, T) -> numeric for date time interval", |a| {
        field(a)?.to_numeric()
    });
    library.function("date_part(text, T) -> float8 for time interval", |a| {
        Ok(field(a)?.to_float())
    });
    library.function("date_part(text, date) -> float8", |a| {
        let midnight = Value::Timestamp(a.date(1)?.midnight()?);
        Ok(Field::of(&midnight, a.text(0)?, &Zone::UTC)?.to_float())
    });
    library.function("date_trunc(text, interval) -> interval", |a| {
        a.interval(1)?.truncate(a.text(0)?)
    });
    library.function("date_trunc(text, timestamptz, text) -> timestamptz", |a| {
        truncate(a, &Zone::spelled(a.text(2)?)?)
    });
    library.function(
        "date_bin(interval, T, T) -> T for timestamp timestamptz",
        |a| {
            Ok(a.timestamp(1)?
                .bin(a.interval(0)?, a.timestamp(2)?)?
                .typed(a.returns))
        },
    );
    library.function("age(timestamp) -> interval with now, zone", |a| {
        a.zone()?
            .local(a.now()?)
            .date()
            .midnight()?
            .age(a.timestamp(0)?, &Zone::UTC)
    });
    library.function("age(timestamptz) -> interval with now, zone", |a| {
        let zone = a.zone()?;
        a.now()?
            .truncate("day", &zone, Type::TimestampTz)?
            .age(a.timestamp(0)?, &zone)
    });
    library.function("isfinite(date) -> bool", |a| Ok(a.date(0)?.is_finite()));
    library.function("isfinite(T) -> bool for timestamp timestamptz", |a| {
        Ok(a.timestamp(0)?.is_finite())
    });
    library.function("isfinite(interval) -> bool", |_| Ok(true));
    library.function(
        "timezone(T, timestamptz) -> timestamp for text interval",
        |a| at_zone(a)?.shown(a.timestamp(1)?).map(Value::Timestamp),
    );
    library.function(
        "timezone(T, timestamp) -> timestamptz for text interval",
        |a| {
            at_zone(a)?
                .instant_of(a.timestamp(1)?)
                .map(Value::TimestampTz)
        },
    );
}

fn pictures(library: &mut Library) {
    library.function("to_char(interval, text) -> text", to_char);
}

fn constructors(library: &mut Library) {
    const DAY: &str = "year int4, month int4, mday int4";
    const TIME: &str = "hour int4, min int4, sec float8";
    let date = |a: &Arguments<'_>| Date::make(a.integer(0)?, a.integer(1)?, a.integer(2)?);
    let time =
        |a: &Arguments<'_>, at| Time::make(a.integer(at)?, a.integer(at + 1)?, a.double(at + 2)?);
    let timestamp = move |a: &Arguments<'_>, zone: Zone| {
        Ok(zone
            .instant(date(a)?.0.into(), time(a, 3)?.0)?
            .typed(a.returns))
    };
    let here = move |a: &Arguments<'_>| timestamp(a, a.zone()?);
    library.function("make_date(year int4, month int4, day int4) -> date", date);
    library.function(&format!("make_time({TIME}) -> time"), move |a| time(a, 0));
    library.function(&format!("make_timestamp({DAY}, {TIME}) -> timestamp"), here);
    library.function(
        &format!("make_timestamptz({DAY}, {TIME}) -> timestamptz with zone"),
        here,
    );
    library.function(
        &format!("make_timestamptz({DAY}, {TIME}, timezone text) -> timestamptz"),
        move |a| timestamp(a, Zone::spelled_or_east(a.text(6)?)?),
    );
    let counts =
        ["years", "months", "weeks", "days", "hours", "mins"].map(|it| format!("{it} int4 = 0, "));
    library.function(
        &format!(
            "make_interval({}secs float8 = 0) -> interval",
            counts.concat()
        ),
        |a| {
            let [years, months, weeks, days, hours, minutes] =
                [0, 1, 2, 3, 4, 5].map(|it| a.integer(it));
            Interval::make(
                [years?, months?, weeks?, days?, hours?, minutes?],
                a.double(6)?,
            )
        },
    );
    library.function("to_timestamp(float8) -> timestamptz", |a| {
        Timestamp::from_seconds(a.double(0)?).map(Value::TimestampTz)
    });
    library.function("to_timestamp(text, text) -> timestamptz with zone", |a| {
        time::to_timestamp(a.text(0)?, a.text(1)?, &a.zone()?).map(Value::TimestampTz)
    });
    library.function("to_date(text, text) -> date", |a| {
        time::to_date(a.text(0)?, a.text(1)?)
    });
}

fn field(a: &Arguments<'_>) -> Answer<Field> {
    Field::of(&a[1], a.text(0)?, &a.zone()?)
}

fn truncate(a: &Arguments<'_>, zone: &Zone) -> Answer {
    Ok(a.timestamp(1)?
        .truncate(a.text(0)?, zone, a.returns)?
        .typed(a.returns))
}

fn to_char(a: &Arguments<'_>) -> Answer<Option<String>> {
    time::to_char(&a[0], a.text(1)?, &a.zone()?)
}

/// The zone that `AT TIME ZONE` names. For infinity any name will do.
fn at_zone(a: &Arguments<'_>) -> Answer<Zone> {
    match &a[0] {
        _ if !a.timestamp(1)?.is_finite() => Ok(Zone::UTC),
        Value::Interval(east) => Zone::from_interval(*east),
        _ => Zone::spelled(a.text(0)?),
    }
}

fn series(a: &Arguments<'_>) -> Answer<impl Iterator<Item = Answer<Vec<Value>>> + use<>> {
    let (end, step, zone, ty) = (a.timestamp(1)?, a.interval(2)?, a.zone()?, a.returns);
    let direction = step.span().cmp(&0);
    if direction.is_eq() {
        return Err(SqlError::invalid_parameter("step size cannot equal zero"));
    }
    let next = move |last: &Answer<Timestamp>| Some(last.as_ref().ok()?.add(step, &zone));
    let all = iter::successors(Some(a.timestamp(0)), next);
    let within = all.take_while(move |it| !it.as_ref().is_ok_and(|it| it.cmp(&end) == direction));
    Ok(within.map(move |it| Ok(vec![it?.typed(ty)])))
}

/// Each period holds its start but not its end. A null is an end that is not known.
fn overlaps(a: &Arguments<'_>) -> Answer<Option<bool>> {
    let period = |at: usize| -> Answer<Vec<Value>> {
        let other = match &a[at + 1] {
            Value::Interval(_) if a[at].is_null() => Value::Null,
            Value::Interval(length) => shift(&a[at], *length, &a.zone()?)?,
            end => end.clone(),
        };
        let mut known: Vec<_> = [a[at].clone(), other]
            .into_iter()
            .filter(|it| !it.is_null())
            .collect();
        known.sort();
        Ok(known)
    };
    let mut periods = [period(0)?, period(2)?];
    periods.sort();
    Ok(match [&periods[0][..], &periods[1][..]] {
        [[first, end], [second, ..]] if first < second && second < end => Some(true),
        [[first, _], [second, _]] => Some(first == second),
        _ => None,
    })
}

impl Arguments<'_> {
    fn date(&self, index: usize) -> Answer<Date> {
        self.read(index, |value| match value {
            Value::Date(date) => Some(*date),
            _ => None,
        })
    }

    fn time(&self, index: usize) -> Answer<Time> {
        self.read(index, |value| match value {
            Value::Time(time) => Some(*time),
            _ => None,
        })
    }

    fn timestamp(&self, index: usize) -> Answer<Timestamp> {
        self.read(index, Value::as_timestamp)
    }

    fn interval(&self, index: usize) -> Answer<Interval> {
        self.read(index, |value| match value {
            Value::Interval(interval) => Some(*interval),
            _ => None,
        })
    }
}
