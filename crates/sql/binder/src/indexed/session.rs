//! Whether the calls in an index give what the same calls would in a session's query.
//!
//! The index's run as their owners, with the index's time zone, a search path of their own, and otherwise the
//! default settings. Where that could make a difference, the query must not read the index.

use std::collections::BTreeSet;

use catalog::{Actor, Body, Extent, Index, Namespace, Object, Oid, Privileges, Routine};
use types::signature::Pattern;
use types::time::{DateOrder, IntervalStyle, Zone};
use types::{Category, Function, Operation, Service, Type};

use super::walk::{self, Around, Visit};
use super::{Reach, Reaches};
use crate::{Bound, TimeLiterals, ValueType, bind_in_body};

/// The indexes of these tables that a statement which is bound under `names` must not read.
pub fn unsuited_indexes(tables: impl Iterator<Item = Oid>, names: &Namespace) -> BTreeSet<Oid> {
    let (mut reaches, mut unsuited) = (Reaches::new(&names.catalog), BTreeSet::new());
    for table in tables.filter_map(|it| names.catalog.table(it)) {
        for index in table.indexes_on_routines() {
            let reach = reaches.of(table, index);
            // Its entries may rest on what a stranger's schema had or lacked, which nothing follows.
            let may_be_stale = reach.is_partial && reach.has_handlers;
            if index.awaits_renewal()
                || may_be_stale
                || !reach.is_as_recorded_in(index)
                || !reach.suits(index, names)
            {
                unsuited.insert(index.oid);
            }
        }
    }
    unsuited
}

impl Reach {
    fn suits(&self, index: &Index, session: &Namespace) -> bool {
        let styles = self.styles_that_matter(index, session);
        self.visits.iter().all(|Visit { object, around }| {
            let has_same_style = styles.iter().all(|it| around.fixed.contains(it));
            match &session.catalog.object(*object) {
                Some(Object::Routine(routine)) => {
                    let [in_index, in_query] = namespaces(routine, around, session);
                    self.finds_the_same(routine, &in_index, &in_query)
                        && (!self.has_handlers || self.fails_alike(routine, &in_query))
                        && (has_same_style || matches!(heeds_style(routine, &in_index), Ok(false)))
                }
                Some(Object::UserType(it)) if let Some(domain) = it.domain() => {
                    has_same_style || !domain.expressions().any(|it| it.contains(&asks_for_style))
                }
                _ => true,
            }
        })
    }

    /// Whether a query's call meets no error that the index's is spared, and is spared none that it meets.
    fn fails_alike(&self, routine: &Routine, in_query: &Namespace) -> bool {
        let rights = in_query.catalog.rights(in_query.actor.current);
        let may_use = |it: &Object| {
            let schema = it.schema().and_then(|it| in_query.catalog.object(it));
            schema.is_none_or(|it| rights.has(Privileges::USAGE, &it, Extent::Whole))
                && (!matches!(it, Object::Routine(_))
                    || rights.has(Privileges::EXECUTE, it, Extent::Whole))
        };
        // A session may turn assertions off.
        !matches!(&routine.body, Body::PlPgSql(text) if has_any(text, &["assert"]))
            && self.objects.values().all(|it| may_use(&it.object))
    }

    fn finds_the_same(
        &self,
        routine: &Routine,
        in_index: &Namespace,
        in_query: &Namespace,
    ) -> bool {
        let [ours, theirs] =
            [in_index, in_query].map(|names| Vec::from_iter(names.schemas().map(|it| it.oid)));
        if ours == theirs {
            return true;
        }
        let catalog = &in_index.catalog;
        let sees = |names: &Namespace, extension: &str| {
            let found = catalog.extension_named(extension)?;
            (names.schemas().any(|it| Some(it.oid) == found.schema)).then_some(found.oid)
        };
        let meanings = |names: &Namespace, name: &str| -> BTreeSet<Oid> {
            (names.routines(None, name).iter().map(|it| it.oid))
                .chain(names.type_named(None, name).map(|it| it.oid()))
                .chain(walk::extensions_with(name).filter_map(|it| sees(names, it)))
                .collect()
        };
        let is_alike = |name: &str| {
            let [ours, theirs] = [in_index, in_query].map(|it| meanings(it, name));
            // The word is then no name, or one of the two calls fails.
            let leads_nowhere = (ours.is_empty() || theirs.is_empty())
                && Function::named(name).is_empty()
                && !self.has_handlers;
            ours == theirs || leads_nowhere
        };
        let words = walk::words_of(routine, catalog);
        let mut bare = words.iter().filter(|it| it.qualifier.is_none());
        let compares_alike = sees(in_index, "citext") == sees(in_query, "citext")
            || words.is_empty()
            || !self.may_hold(|it| it == Type::Citext, |word| word == "citext");
        compares_alike && bare.all(|it| is_alike(&it.name))
    }

    /// The settings in which the session differs from the index, if the routines may hold a value that heeds them.
    fn styles_that_matter(&self, index: &Index, session: &Namespace) -> Vec<&'static str> {
        let holds_times = || self.may_hold(is_time, makes_a_time);
        let makes_a_moment = |word: &str| {
            let mut overloads = Function::named(word).iter().map(|it| it.declaration());
            ["timestamptz", "zone"].contains(&word)
                || overloads.any(|it| {
                    let mut patterns = it
                        .parameters
                        .iter()
                        .map(|it| it.pattern)
                        .chain([it.returns]);
                    patterns.any(|it| it == Pattern::Exactly(Type::TimestampTz))
                })
        };
        let holds_moments = || self.may_hold(|it| it == Type::TimestampTz, makes_a_moment);
        let changed = [
            (
                walk::TIME_ZONE,
                session.zone.name_unless_utc() != index.zone && holds_moments(),
            ),
            (walk::DATE_STYLE, session.dates != DateOrder::default()),
            (
                walk::INTERVAL_STYLE,
                session.intervals != IntervalStyle::default(),
            ),
        ];
        let matters = changed.into_iter().filter(|it| it.1 && holds_times());
        matters.map(|it| it.0).collect()
    }

    /// Whether a routine could be given a value of such a type, or has a word that `makes` one.
    fn may_hold(&self, is_wanted: impl Fn(Type) -> bool, makes: impl Fn(&str) -> bool) -> bool {
        let admits = |pattern| match pattern {
            Pattern::Exactly(ty) => is_wanted(ty.scalar()) || ty.scalar() == Type::Record,
            _ => true,
        };
        self.objects.values().any(|it| match &it.object {
            Object::Routine(routine) if routine.types().any(|it| admits(it.pattern())) => true,
            Object::Routine(routine) => match &routine.body {
                Body::PlPgSql(text) | Body::Sql(text) | Body::Standard { text, .. } => {
                    let makes = |it: &parser::Word| makes(it.name.trim_start_matches('_'));
                    parser::words(text).is_none_or(|words| words.iter().any(makes))
                }
                Body::Aggregate(_) => false,
            },
            Object::UserType(it) if let Some(domain) = it.domain() => is_wanted(domain.ty.scalar()),
            _ => (it.fields.iter().flatten()).any(|it| is_wanted(it.ty.scalar())),
        })
    }
}

/// What names mean to `routine` when the index calls it, and when a query of `session` does.
fn namespaces(routine: &Routine, around: &Around, session: &Namespace) -> [Namespace; 2] {
    let in_index = Namespace {
        path: around.path_of(routine.owner, &session.catalog).into(),
        actor: Actor::new(routine.owner),
        zone: Zone::UTC,
        dates: DateOrder::default(),
        intervals: IntervalStyle::default(),
        ..session.clone()
    };
    let role = around.definer.unwrap_or(session.actor.current);
    let in_query = Namespace {
        path: match around.fixed.contains(walk::SEARCH_PATH) {
            true => around.path_of(role, &session.catalog).into(),
            false => session.path.clone(),
        },
        actor: Actor::new(role),
        ..session.clone()
    };
    [in_index, in_query]
}

/// Only a body in SQL can be bound ahead of its calls, and so be found to heed no style.
fn heeds_style(routine: &Routine, names: &Namespace) -> Bound<bool> {
    let statements = match &routine.body {
        Body::Sql(text) => parser::parse_stored(text)?,
        Body::Standard { text, .. } => parser::parse_standard_body(text)?,
        Body::PlPgSql(_) | Body::Aggregate(_) => return Ok(true),
    };
    let types = routine.inputs().map(|it| match it.ty.pattern() {
        Pattern::Exactly(ty) => Some(ValueType::new(ty, it.ty.modifier())),
        _ => None,
    });
    let ([statement], Some(types)) = (&statements[..], types.collect()) else {
        return Ok(true);
    };
    let mut bound = bind_in_body(statement, routine, (types, None), names)?;
    let converts_by_style = match (
        bound.description.columns.as_deref(),
        routine.returns.pattern(),
    ) {
        (Some([only]), Pattern::Exactly(ty)) => {
            only.ty != ty && (only.ty.is_shown_by_session() || ty.is_shown_by_session())
        }
        _ => true,
    };
    Ok(converts_by_style
        || bound.description.time_literals != TimeLiterals::Absolute
        || (bound.work).has_any(&mut bound.nested, |_| false, asks_for_style))
}

fn asks_for_style(operation: Operation) -> bool {
    operation == Operation::Service(Service::TimeZone)
}

fn is_time(ty: Type) -> bool {
    ty.category() == Category::DateTime || ty == Type::Interval
}

/// Whether `word` names such a type, or a function that makes a value of one from other things.
fn makes_a_time(word: &str) -> bool {
    let is_timed = |it: Pattern| matches!(it, Pattern::Exactly(ty) if is_time(ty));
    let mut overloads = Function::named(word).iter().map(|it| it.declaration());
    Type::from_catalog_name(word).is_some_and(is_time)
        || overloads
            .any(|it| is_timed(it.returns) && !it.parameters.iter().any(|it| is_timed(it.pattern)))
}

pub(super) fn has_any(text: &str, wanted: &[&str]) -> bool {
    parser::words(text).is_none_or(|words| words.iter().any(|it| wanted.contains(&&*it.name)))
}
