//! Turns an access and its parameters into keys and spans.

use std::ops::Bound::{self as End, Excluded, Included, Unbounded};
use std::ops::RangeInclusive;

use base::{Key, KeySpan, Slot};
use smallvec::SmallVec;
use types::time::{Date, Timestamp};
use types::{Comparison, Expr, LabelName, Operation, SqlError, Type, Value, key};

use super::{Access, Bound, Candidates, Way};

/// Where an [`Access`] leads with one set of parameters, in key order. Nothing is listed twice.
#[derive(Debug, PartialEq)]
pub enum Reach {
    Keys(Vec<Key>),
    Spans(Vec<Span>),
}

#[derive(Debug, PartialEq)]
pub struct Span {
    pub keys: KeySpan,
    /// That of all its rows, if they share one.
    pub slot: Option<Slot>,
}

type Prefix = SmallVec<[Value; 2]>;

impl Reach {
    pub fn reverse(&mut self) {
        match self {
            Self::Keys(keys) => keys.reverse(),
            Self::Spans(spans) => spans.reverse(),
        }
    }
}

impl Access {
    pub fn reach(&self, parameters: &[Value]) -> Result<Reach, SqlError> {
        if self.names_whole_keys() {
            return self.keys(parameters).map(Reach::Keys);
        }
        let mut spans = Vec::new();
        for way in &self.ways {
            let mut ends = (way.bounds.iter())
                .map(|bound| bound.ends(self.types[way.fixed.len()], parameters))
                .collect::<Result<Vec<_>, _>>()?;
            for end in ends.as_flattened_mut() {
                if let Included(value) | Excluded(value) = end {
                    LabelName::respell(&self.stored_labels, way.fixed.len(), value);
                }
            }
            let prefixes = self.prefixes(way, parameters)?;
            spans.extend(paced(&prefixes).map(|prefix| self.span(prefix, &ends)));
        }
        spans.retain(|span| !span.keys.is_empty());
        spans.sort_by(|a, b| a.keys.start.cmp(&b.keys.start));
        spans.dedup_by(|next, last| last.absorb(next));
        Ok(Reach::Spans(spans))
    }

    /// The keys of an access that [names whole ones](Self::names_whole_keys), in order.
    pub fn keys(&self, parameters: &[Value]) -> Result<Vec<Key>, SqlError> {
        self.few_keys(parameters).map(SmallVec::into_vec)
    }

    /// The same, with no allocation if there is only one.
    pub fn few_keys(&self, parameters: &[Value]) -> Result<SmallVec<[Key; 1]>, SqlError> {
        let mut keys = SmallVec::<[Key; 1]>::new();
        for way in &self.ways {
            let prefixes = self.prefixes(way, parameters)?;
            keys.extend(
                paced(&prefixes).map(|it| key::encode_placed(self.storage, it, self.placed_by)),
            );
        }
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    /// Whether it reaches one range of the key's first column.
    pub fn is_one_range(&self) -> bool {
        matches!(&self.ways[..], [way] if way.fixed.is_empty())
    }

    /// Where a value lies on a line, if its type is one that can be counted along.
    pub fn place_of(value: &Value) -> Option<i128> {
        match value {
            Value::Integer(it) => Some((*it).into()),
            Value::Date(it) => Some(it.0.into()),
            Value::Timestamp(it) | Value::TimestampTz(it) => Some(it.0.into()),
            _ => None,
        }
    }

    /// What parts the keys whose first column lies before that [place](Self::place_of) from the others.
    pub fn key_at(&self, place: i128) -> Option<Vec<u8>> {
        let value = match self.types.first()? {
            ty if ty.is_integer() => Value::Integer(place.try_into().ok()?),
            Type::Date => Value::Date(Date(place.try_into().ok()?)),
            Type::Timestamp => Value::Timestamp(Timestamp(place.try_into().ok()?)),
            Type::TimestampTz => Value::TimestampTz(Timestamp(place.try_into().ok()?)),
            _ => return None,
        };
        Some(key::span(self.storage, &[], Included(&value), Unbounded).start)
    }

    /// Every combination of the fixed columns' values.
    fn prefixes(&self, way: &Way, parameters: &[Value]) -> Result<SmallVec<[Prefix; 1]>, SqlError> {
        let mut prefixes = SmallVec::from_buf([Prefix::new()]);
        for (place, (candidates, &ty)) in way.fixed.iter().zip(&self.types).enumerate() {
            let mut values = candidates.values(ty, parameters)?;
            (values.iter_mut()).for_each(|it| LabelName::respell(&self.stored_labels, place, it));
            if let ([prefix], [value]) = (&mut prefixes[..], &values[..]) {
                prefix.push(value.clone());
                continue;
            }
            let longer =
                |prefix: &Prefix, value: &Value| prefix.iter().chain([value]).cloned().collect();
            prefixes = (prefixes.iter())
                .inspect(|_| base::effort::progress(size_of::<Prefix>() * values.len()))
                .flat_map(|prefix| values.iter().map(|value| longer(prefix, value)))
                .collect();
        }
        Ok(prefixes)
    }

    /// The keys with this prefix whose next column is within all of these pairs of ends.
    fn span(&self, prefix: &[Value], ends: &[[End<Value>; 2]]) -> Span {
        let mut keys = key::span(self.storage, prefix, Unbounded, Unbounded);
        if !ends.is_empty() {
            let nulls = [prefix, &[Value::Null]].concat();
            keys.end = key::span(self.storage, &nulls, Unbounded, Unbounded).start;
        }
        for [lower, upper] in ends {
            let within = key::span(self.storage, prefix, lower.as_ref(), upper.as_ref());
            keys.start = keys.start.max(within.start);
            keys.end = keys.end.min(within.end);
        }
        let slot = prefix.get(self.placed_by).map(key::slot);
        Span { keys, slot }
    }
}

/// One long value may be in every prefix, so the statement can be stopped between any two.
fn paced(prefixes: &[Prefix]) -> impl Iterator<Item = &Prefix> {
    (prefixes.iter()).inspect(|it| base::effort::progress(types::row::held_bytes(it)))
}

impl Span {
    /// Takes in one that starts no earlier, if they meet and no more shards need be asked for that.
    fn absorb(&mut self, next: &mut Self) -> bool {
        let meets = next.keys.start <= self.keys.end
            && (self.slot == next.slot || self.slot.is_none() || next.slot.is_none());
        if meets {
            self.slot = self.slot.and(next.slot);
            if next.keys.end > self.keys.end {
                std::mem::swap(&mut self.keys.end, &mut next.keys.end);
            }
        }
        meets
    }
}

impl Candidates {
    fn values(&self, ty: Type, parameters: &[Value]) -> Result<SmallVec<[Value; 1]>, SqlError> {
        let mut values = SmallVec::new();
        match self {
            Self::List(exprs) => {
                for expr in exprs {
                    values.extend(equal_key_value(expr.evaluate_alone(parameters)?, ty));
                }
            }
            Self::Array(array) => {
                if let Value::Array(array) = array.evaluate_alone(parameters)? {
                    let elements = array.elements().iter().cloned();
                    values.extend(elements.filter_map(|it| equal_key_value(it, ty)));
                }
            }
            Self::Null => values.push(Value::Null),
        }
        Ok(values)
    }
}

impl Bound {
    /// The lower and the upper.
    fn ends(&self, ty: Type, parameters: &[Value]) -> Result<[End<Value>; 2], SqlError> {
        let (how, value) = match self {
            Self::NotNull => return Ok([Unbounded, Unbounded]),
            Self::Like(pattern) => return Ok(like_ends(pattern.evaluate_alone(parameters)?)),
            Self::Moment(how, moment, zone) => {
                let zone = zone
                    .as_ref()
                    .map(|it| it.evaluate_alone(parameters))
                    .transpose()?;
                let ends = local_times(&moment.evaluate_alone(parameters)?, zone, ty);
                let [lower, upper] = ends.map_or([Unbounded, Unbounded], |it| it.map(Included));
                return Ok(match how {
                    Comparison::Less | Comparison::LessOrEqual => [Unbounded, upper],
                    Comparison::Greater | Comparison::GreaterOrEqual => [lower, Unbounded],
                    Comparison::Equal | Comparison::NotEqual => [lower, upper],
                });
            }
            Self::Compare(how, value) => (*how, value.evaluate_alone(parameters)?),
        };
        let end = match (how, value) {
            // No integer lies between a number and the integer nearest to it.
            (_, number @ Value::Numeric(_)) if ty.is_integer() => {
                cast(&number, Type::BigInt).map_or(Unbounded, Included)
            }
            (Comparison::Less | Comparison::Greater, value) => Excluded(value),
            (_, value) => Included(value),
        };
        Ok(match how {
            Comparison::Less | Comparison::LessOrEqual => [Unbounded, end],
            _ => [end, Unbounded],
        })
    }
}

/// The earliest and the latest value of type `ty` that could stand for a moment. They differ where
/// the zone's clocks change about then.
fn local_times(moment: &Value, zone: Option<Value>, ty: Type) -> Option<[Value; 2]> {
    const TWO_DAYS_MICROS: i64 = 2 * 24 * 3600 * 1_000_000;
    let (&Value::TimestampTz(Timestamp(moment)), Some(zone)) = (moment, zone) else {
        return cast(moment, ty).map(|local| [local.clone(), local]);
    };
    let local = |distance: i64| {
        let near = Value::TimestampTz(Timestamp(moment.checked_add(distance)?));
        let operands = vec![Expr::Constant(near), Expr::Constant(zone.clone())];
        match Expr::Apply(Operation::Cast(Type::Timestamp), operands).evaluate_alone(&[]) {
            Ok(Value::Timestamp(Timestamp(local))) => local.checked_sub(distance),
            _ => None,
        }
    };
    let mut all = [local(-TWO_DAYS_MICROS)?, local(0)?, local(TWO_DAYS_MICROS)?];
    all.sort_unstable();
    let stored = |local| match Value::Timestamp(Timestamp(local)) {
        local if ty == Type::Timestamp => Some(local),
        local => cast(&local, ty),
    };
    Some([stored(all[0])?, stored(all[2])?])
}

pub(crate) fn like_ends(pattern: Value) -> [End<Value>; 2] {
    match pattern {
        Value::Text(text) => {
            prefix_ends(text.chars(), char::MAX, |it| String::from_iter(it).into())
        }
        Value::Bytes(bytes) => prefix_ends(bytes.iter().copied(), u8::MAX, |it| it.into()),
        Value::Null => [Included(Value::Null), Unbounded],
        _ => [Unbounded, Unbounded],
    }
}

/// Bounds whatever starts as `pattern` does, which is made of characters or of bytes.
fn prefix_ends<Unit: Copy + PartialEq + From<u8>>(
    mut pattern: impl Iterator<Item = Unit>,
    greatest: Unit,
    value: fn(&[Unit]) -> Value,
) -> [End<Value>; 2]
where
    RangeInclusive<Unit>: Iterator<Item = Unit>,
{
    let (mut prefix, wildcards) = (Vec::new(), [b'%', b'_'].map(Unit::from));
    while let Some(unit) = pattern.next().filter(|it| !wildcards.contains(it)) {
        prefix.extend(match unit == Unit::from(b'\\') {
            true => pattern.next(),
            false => Some(unit),
        });
    }
    let lower = Included(value(&prefix));
    while let Some(last) = prefix.pop() {
        if let Some(following) = (last..=greatest).nth(1) {
            prefix.push(following);
            return [lower, Excluded(value(&prefix))];
        }
    }
    [lower, Unbounded]
}

/// The value of a column of type `ty` that equals `value`, if any does.
fn equal_key_value(value: Value, ty: Type) -> Option<Value> {
    match value {
        Value::Null => None,
        Value::Numeric(_) if ty.is_integer() => {
            let nearest = cast(&value, Type::BigInt)?;
            (cast(&nearest, Type::Numeric)? == value).then_some(nearest)
        }
        _ => Some(value),
    }
}

/// `None` if the value is out of the type's range.
fn cast(value: &Value, to: Type) -> Option<Value> {
    let cast = Expr::Apply(Operation::Cast(to), vec![Expr::Constant(value.clone())]);
    cast.evaluate_alone(&[]).ok()
}
