//! Keeps open the dates and times that a body leaves to its caller.
//!
//! A body of release 0.4.0 has its literals as they were typed, and reads them at each call. A new body
//! reads them once, in the settings of whoever makes it. So that one which is loaded from a dump still
//! reads them at each call, they are printed as casts:
//!
//! ```text
//! at < '2027-04-01'          at < CAST(CAST('2027-04-01' AS text) AS timestamptz)
//! ```

use std::ops::Range;

use catalog::{Namespace, ViewType};
use parser::Reviser;
use parser::ast::{Expression, Literal, TypeName};
use types::time::{DateOrder, Style, Timestamp, Zone, needs_clock};
use types::{Type, wire};

use super::revision::{name_to_keep, named, placeholder};
use super::{Choices, Owner};
use crate::any_style::in_any_style;
use crate::definition::quote_literal;
use crate::inputs::{Inference, Inputs};
use crate::scope::Scope;

/// The places where one quoted text is read as one type.
struct OpenTime {
    quoted: String,
    ty: Type,
    places: Vec<Range<usize>>,
    /// A spelling of the same value that the body does not have, by which those places are told apart.
    mark: String,
    /// Its only value, if it must repeat a constant, as `ON CONFLICT` does the condition of an index.
    constant: Option<String>,
    /// The name by which the body's bindings know its type, if that is a row's.
    row_type: Option<ViewType>,
}

/// `text` with those casts, if it needs any. `choices` are its own.
pub(super) fn with_open_times(
    owner: Owner<'_>,
    text: &str,
    choices: &Choices,
    names: &Namespace,
) -> Option<String> {
    let times = open_times(owner, text, choices, names);
    if times.is_empty() {
        return None;
    }
    let suitable = style_that_runs(owner, text, names);
    let print = |casts: &Casts| {
        let marked = parser::parse_standard_body(&casts.marked(text)).ok()?;
        (owner.print(text, &marked, casts)).filter(|it| match suitable {
            Some(_) => style_that_runs(owner, it, names).is_some(),
            None => owner.bind(it, names).is_some(),
        })
    };
    let (mut casts, mut revised) = (Casts(Vec::new()), None);
    for time in times {
        casts.0.push(time);
        let printed = print(&casts).or_else(|| {
            let last = casts.0.last_mut()?;
            let (quoted, style) = (last.quoted.as_bytes(), suitable.as_ref()?);
            let value = wire::read(last.ty, wire::Format::Text, quoted, style).ok()?;
            last.constant = Some(value.to_string());
            print(&casts)
        });
        match printed {
            Some(printed) => revised = Some(printed),
            None => drop(casts.0.pop()),
        }
    }
    revised
}

/// Settings under which `text` binds, and each `ON CONFLICT` finds its index.
fn style_that_runs(owner: Owner<'_>, text: &str, names: &Namespace) -> Option<Style> {
    let statements = parser::parse_standard_body(text).ok()?;
    let style = in_any_style(names, text, |names| {
        match owner.choices(&statements, names)? {
            Some(choices) if choices.lacks_an_arbiter => Err(crate::write::no_arbiter()),
            _ => Ok(Style {
                zone: names.zone.clone(),
                dates: names.dates,
                ..Style::default()
            }),
        }
    });
    style.ok()
}

fn open_times(owner: Owner<'_>, text: &str, choices: &Choices, names: &Namespace) -> Vec<OpenTime> {
    let open = Vec::from_iter((choices.literals.iter()).filter(|(it, ty)| is_open(it, *ty, names)));
    let mut found: Vec<OpenTime> = Vec::new();
    if open.is_empty() {
        return found;
    }
    let literals = parser::quoted_literals(text).unwrap_or_default();
    for (place, quoted) in (literals.iter()).filter(|it| open.iter().any(|open| open.0 == it.1)) {
        let mut mark = format!("{quoted} ");
        while literals.iter().any(|it| it.1 == mark) || found.iter().any(|it| it.mark == mark) {
            mark.push(' ');
        }
        let mut trial = text.to_owned();
        trial.replace_range(place.clone(), &quote_literal(&mark));
        let readings = owner
            .bind(&trial, names)
            .map_or(Vec::new(), |it| it.1.literals);
        let mut types = readings.iter().filter(|it| it.0 == mark).map(|it| it.1);
        let Some(ty) =
            (types.next()).filter(|ty| types.all(|it| it == *ty) && is_open(quoted, *ty, names))
        else {
            continue;
        };
        match (found.iter_mut()).find(|it| it.quoted == *quoted && it.ty == ty) {
            Some(known) => known.places.push(place.clone()),
            None => found.push(OpenTime {
                quoted: quoted.clone(),
                ty,
                places: vec![place.clone()],
                mark,
                constant: None,
                row_type: ty.scalar().is_row().then(|| placeholder(names, (ty, None))),
            }),
        }
    }
    found
}

/// Whether what `quoted` means as a `ty` depends on the clock, the zone or the order of day and month.
fn is_open(quoted: &str, ty: Type, names: &Namespace) -> bool {
    if ty.scalar().is_row() {
        return is_open_row(quoted, ty, names);
    }
    let read = |zone, dates| {
        let style = Style {
            zone: Zone::named(zone).ok()?,
            dates,
            ..Style::default()
        };
        wire::read(ty, wire::Format::Text, quoted.as_bytes(), &style).ok()
    };
    let may_vary = matches!(
        ty.scalar(),
        Type::Date | Type::Timestamp | Type::TimestampTz
    );
    needs_clock(ty, quoted)
        || (may_vary && read("UTC", DateOrder::MonthFirst) != read("UTC+3", DateOrder::DayFirst))
}

/// The same of a row's literal, whose fields only the catalog knows.
fn is_open_row(quoted: &str, ty: Type, names: &Namespace) -> bool {
    let read = |zone, dates, now| {
        let names = Namespace {
            zone: Zone::named(zone).ok()?,
            dates,
            now: Some(Timestamp(now)),
            ..names.clone()
        };
        let mut inputs = Inputs::new(&[], Inference::FirstUse);
        let mut scope = Scope::new(&names, &mut inputs);
        let literal = scope
            .bind(&Expression::Literal(Literal::String(quoted.into())))
            .ok()?;
        scope.convert(literal, ty).ok()
    };
    let a_year_later = 366 * 86_400_000_000;
    read("UTC", DateOrder::MonthFirst, 0) != read("UTC+3", DateOrder::DayFirst, a_year_later)
}

struct Casts(Vec<OpenTime>);

impl Casts {
    fn marked(&self, text: &str) -> String {
        let places = (self.0.iter()).flat_map(|it| it.places.iter().map(|at| (at, &it.mark)));
        let (mut places, mut text) = (Vec::from_iter(places), text.to_owned());
        places.sort_by_key(|it| it.0.start);
        for (place, mark) in places.into_iter().rev() {
            text.replace_range(place.clone(), &quote_literal(mark));
        }
        text
    }
}

impl Reviser for Casts {
    fn expression(&self, written: &Expression) -> Option<Expression> {
        let Expression::Literal(Literal::String(quoted)) = written else {
            return None;
        };
        let time = self.0.iter().find(|it| it.mark == **quoted)?;
        let literal = |text: &str| Expression::Literal(Literal::String(text.into()));
        if let Some(constant) = &time.constant {
            return Some(literal(constant));
        }
        let (value, ty) = (literal(&time.quoted), time.ty);
        let text = Expression::Cast(value.into(), TypeName::built_in(Type::Text)?.into());
        let to = match &time.row_type {
            Some(it) => *named(it),
            None => TypeName {
                is_array: ty != ty.scalar(),
                ..TypeName::built_in(ty.scalar())?
            },
        };
        Some(Expression::Cast(text.into(), to.into()))
    }

    fn output_name(&self, written: &Expression) -> Option<String> {
        name_to_keep(written)
    }
}
