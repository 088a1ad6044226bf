//! Follows names from an index's routines to all that they could find.
//!
//! Any word of a quoted body counts as the name of a routine and of a type. A body that may compute a
//! name counts as holding every name, but for those in strangers' schemas that it never mentions.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Body, Catalog, Extent, Object, Oid, Privileges, Routine, RoutineType};
use parser::Word;
use types::Type;

use super::{Reach, Reached};

/// The price of looking up one word.
const EFFORT_FOR_A_WORD: usize = 256;

/// An object, and what the routines on the way to it have set, including itself.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Visit {
    pub object: Oid,
    pub around: Around,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Around {
    /// The index's search path, in which `$user` is not yet replaced.
    path: Rc<[String]>,
    /// Those of [`SETTINGS`] that a `SET` clause has given a value, in a query as in the index.
    pub fixed: BTreeSet<&'static str>,
    /// The owner of the innermost `SECURITY DEFINER` routine.
    pub definer: Option<Oid>,
}

pub(super) const SEARCH_PATH: &str = "search_path";
pub(super) const TIME_ZONE: &str = "TimeZone";
pub(super) const DATE_STYLE: &str = "DateStyle";
pub(super) const INTERVAL_STYLE: &str = "IntervalStyle";
/// The settings on which a confined routine's result can depend.
const SETTINGS: [&str; 4] = [SEARCH_PATH, TIME_ZONE, DATE_STYLE, INTERVAL_STYLE];

/// A routine that an index calls itself, and the search path that it is given.
pub(super) type Start<'a> = (Oid, Vec<&'a str>);

pub(super) struct Walk<'a> {
    catalog: &'a Catalog,
    reach: Reach,
    ahead: Vec<Visit>,
    /// More personal schemas, if the reach comes to hold `citext`. No word names its operators, and out
    /// of sight they give way to those of text.
    personal_if_caseless: Vec<(Oid, Oid)>,
}

impl<'a> Walk<'a> {
    /// `named` holds the routines and the types of an index's own expressions.
    pub fn from(starts: &[Start<'_>], named: &BTreeSet<Oid>, catalog: &'a Catalog) -> Reach {
        let mut walk = Self {
            catalog,
            reach: Reach::default(),
            ahead: Vec::new(),
            personal_if_caseless: Vec::new(),
        };
        for (routine, path) in starts {
            let around = Around {
                path: path.iter().copied().map(str::to_owned).collect(),
                fixed: BTreeSet::new(),
                definer: None,
            };
            let types = named.iter().filter(|it| catalog.routine(**it).is_none());
            walk.add(types.copied().chain([*routine]), &around);
        }
        while let Some(visit) = walk.ahead.pop() {
            walk.follow(&visit);
        }
        if (catalog.extension_named("citext"))
            .is_some_and(|it| walk.reach.objects.contains_key(&it.oid))
        {
            (walk.reach.personal_schemas).extend(walk.personal_if_caseless);
        }
        walk.reach
    }

    fn add(&mut self, objects: impl IntoIterator<Item = Oid>, around: &Around) {
        for object in objects {
            let routine = self.catalog.routine(object);
            let around = routine.map_or_else(|| around.clone(), |it| around.inside(it));
            let visit = Visit { object, around };
            if self.reach.visits.insert(visit.clone()) {
                self.ahead.push(visit);
            }
        }
    }

    fn follow(&mut self, Visit { object, around }: &Visit) {
        let catalog = self.catalog;
        let Some(object) = catalog.object(*object) else {
            return;
        };
        if let Some((ty, modifier)) = object.own_type() {
            self.add(catalog.types_within(ty, modifier), around);
        }
        match &object {
            Object::Routine(routine) => {
                self.add(catalog.used_by(routine), around);
                self.follow_words(routine, around);
            }
            Object::UserType(it) if let Some(domain) = it.domain() => {
                let mentioned = domain.expressions().flat_map(|it| catalog.mentions(it));
                self.add(mentioned, around);
            }
            _ => {}
        }
        let schema = object.schema().and_then(|it| catalog.schema(it));
        let reached = Reached {
            schema_name: schema.map(|it| it.name.clone()),
            fields: object.own_type().and_then(|it| catalog.row_columns(it.0)),
            object,
        };
        self.reach.objects.insert(reached.object.oid(), reached);
    }

    fn follow_words(&mut self, routine: &Routine, around: &Around) {
        let catalog = self.catalog;
        let words = written_words(routine).unwrap_or_else(|text| {
            self.reach.is_partial |=
                !(catalog.schemas()).all(|it| it.oid.is_temporary() || is_near(it, routine, &text));
            every_name(routine, &text, catalog)
        });
        self.reach.has_handlers |=
            matches!(&routine.body, Body::PlPgSql(text) if has_handler(text));
        for Word { qualifier, name } in &words {
            if let Some(schema) = qualifier.as_ref().and_then(|it| catalog.schema_named(it)) {
                self.add(bearers(catalog, schema.oid, name), around);
            }
        }
        let (path, rights) = (
            around.path_of(routine.owner, catalog),
            catalog.rights(routine.owner),
        );
        for schema in path.iter().filter_map(|it| catalog.schema_named(it)) {
            base::effort::spend(EFFORT_FOR_A_WORD * words.len());
            let bare = words.iter().filter(|it| it.qualifier.is_none());
            let found = Vec::from_iter(bare.flat_map(|it| bearers(catalog, schema.oid, &it.name)));
            let is_open = rights.has(
                Privileges::USAGE,
                &Object::Schema(schema.clone()),
                Extent::Whole,
            );
            let has_citext = catalog
                .extension_named("citext")
                .is_some_and(|it| it.schema == Some(schema.oid));
            let is_personal = is_open != around.path.contains(&schema.name);
            if is_personal && !found.is_empty() {
                (self.reach.personal_schemas).insert((routine.oid, schema.oid));
            } else if is_personal && has_citext && !words.is_empty() {
                self.personal_if_caseless.push((routine.oid, schema.oid));
            }
            self.add(found, around);
        }
    }
}

impl Around {
    fn inside(&self, routine: &Routine) -> Self {
        let mut inside = self.clone();
        for (name, value) in &routine.traits.settings {
            let setting = SETTINGS
                .into_iter()
                .find(|it| it.eq_ignore_ascii_case(name));
            inside.fixed.extend(setting);
            if setting == Some(SEARCH_PATH) {
                inside.path = (types::identifier::split(value, ',').unwrap_or_default()).into();
            }
        }
        if routine.traits.is_security_definer {
            inside.definer = Some(routine.owner);
        }
        inside
    }

    /// The search path, as it is for `role`.
    pub fn path_of(&self, role: Oid, catalog: &Catalog) -> Rc<[String]> {
        let user = catalog.cluster().role_name(role);
        pg_catalog::path_for_user(self.path.iter().cloned(), &user)
    }
}

/// The routines, the type and the extensions to which `name` could lead in `schema`.
fn bearers(catalog: &Catalog, schema: Oid, name: &str) -> Vec<Oid> {
    let routines = catalog
        .routines_named(name)
        .filter(|it| it.schema == schema);
    let types = [Some(name), name.strip_prefix('_')].into_iter().flatten();
    let extensions = extensions_with(name).filter_map(|it| catalog.extension_named(it));
    (routines.map(|it| it.oid))
        .chain(types.filter_map(|it| Some(catalog.type_in(schema, it)?.oid())))
        .chain(
            extensions
                .filter(|it| it.schema == Some(schema))
                .map(|it| it.oid),
        )
        .collect()
}

/// The extensions that have a function called `name`. That of this name counts too.
pub(super) fn extensions_with(name: &str) -> impl Iterator<Item = &'static str> {
    let all = catalog::AvailableExtension::ALL.iter().map(|it| it.name);
    all.filter(move |it| *it == name || !types::Function::named(&format!("{it}.{name}")).is_empty())
}

fn has_handler(text: &str) -> bool {
    let is_start = |pair: &[Word]| pair[0].name == "exception" && pair[1].name == "when";
    parser::words(text).is_none_or(|words| words.windows(2).any(is_start))
}

/// The names that `routine` may look up as it runs.
pub(super) fn words_of(routine: &Routine, catalog: &Catalog) -> BTreeSet<Word> {
    written_words(routine).unwrap_or_else(|text| every_name(routine, &text, catalog))
}

/// Those in its body. If it may compute others, the error is that body in lower case.
fn written_words(routine: &Routine) -> Result<BTreeSet<Word>, String> {
    let (text, is_quoted) = match &routine.body {
        Body::PlPgSql(text) | Body::Sql(text) => (text, true),
        Body::Standard { text, .. } => (text, false),
        Body::Aggregate(_) => return Ok(BTreeSet::new()),
    };
    base::effort::spend(text.len());
    let count = |words: &[Word], name: &str| {
        words
            .iter()
            .filter(|it| it.name.trim_start_matches('_') == name)
            .count()
    };
    let is_a_name = |it| matches!(it, RoutineType::Plain(ty, _) if ty.scalar() == Type::RegType);
    let computes_names = |words: &[Word]| {
        count(words, "execute") > 0
            || count(words, "regtype") > text.to_lowercase().matches("'::regtype").count()
            || routine.types().any(is_a_name)
    };
    let words = parser::words(text).filter(|it| !computes_names(it));
    let words = words.and_then(|mut words| {
        // A literal may name a type.
        if count(&words, "regtype") + count(&words, "pg_typeof") > 0 {
            words.extend(parser::words(&text.replace(['\'', '$', '-', '/'], " "))?);
        }
        Some(words.into_iter().filter(|_| is_quoted).collect())
    });
    words.ok_or_else(|| text.to_lowercase())
}

/// Any role that has a schema could otherwise hold up the index's writers, by changing what is in it.
fn is_near(schema: &catalog::Schema, routine: &Routine, text: &str) -> bool {
    let is_in_a_word = |it: char| it.is_alphanumeric() || it == '_';
    let is_whole = |(at, name): (usize, &str)| {
        !text[..at].ends_with(is_in_a_word) && !text[at + name.len()..].starts_with(is_in_a_word)
    };
    schema.owner == routine.owner
        || schema.owner < Oid::FIRST_FREE
        || text
            .match_indices(&schema.name.to_lowercase())
            .any(is_whole)
}

fn every_name(routine: &Routine, text: &str, catalog: &Catalog) -> BTreeSet<Word> {
    let near =
        (catalog.schemas()).filter(|it| !it.oid.is_temporary() && is_near(it, routine, text));
    let near = BTreeSet::from_iter(near.map(|it| it.oid));
    let spellings = |object: &Object| {
        let schema =
            (object.schema().filter(|it| near.contains(it))).and_then(|it| catalog.schema(it));
        [None, schema.map(|it| it.name.clone())].map(|qualifier| Word {
            qualifier,
            name: object.name().to_owned(),
        })
    };
    catalog.objects().flat_map(spellings).collect()
}
