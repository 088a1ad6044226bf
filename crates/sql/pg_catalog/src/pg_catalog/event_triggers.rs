//! Event triggers, and what they are told of a command. That follows from the catalogs before it and after it.

use std::collections::BTreeSet;

use catalog::{Object, Oid, Table, UserType};
use types::identifier::quote;
use types::{Array, SqlError, Type, Value};

use super::extensions::PG_EXTENSION;
use super::replication::PG_PUBLICATION;
use super::{PG_CLASS, PG_CONSTRAINT, PG_NAMESPACE, PG_PROC, PG_REWRITE, PG_TRIGGER, PG_TYPE};
use crate::relation::Definition;
use crate::{Mirror, Row};

pub const PG_EVENT_TRIGGER: Oid = Oid(3466);

pub const RELATIONS: &[Definition] = &[relation! {
    pg_event_trigger 3466, Catalog |mirror| for it in mirror.catalog().event_triggers() =>
    oid oid = it.oid,
    evtname name = &it.name,
    evtevent name = it.event.name(),
    evtowner oid = it.owner,
    evtfoid oid = it.function,
    evtenabled char = it.firing.letter(),
    evttags _text = Some(it.tags.clone()).filter(|it| !it.is_empty()),
}];

/// What one command has done. The mirrors have no search path, so that they qualify every name.
pub struct Change<'a> {
    pub tag: &'a str,
    pub before: Mirror,
    pub after: Mirror,
    pub objects: &'a [Oid],
}

/// An object, or a part of one.
#[derive(Clone)]
struct Entry {
    /// The catalog that lists it, its OID, and its number if it is a column.
    address: (Oid, Oid, usize),
    kind: &'static str,
    schema: Option<String>,
    /// From its schema's to its own.
    names: Vec<String>,
    /// A routine's types.
    arguments: Option<Vec<String>>,
}

impl Change<'_> {
    /// The rows of `pg_event_trigger_ddl_commands`.
    pub fn commands(&self) -> Vec<Row> {
        let (old, mut new) = (self.entries(&self.before), self.entries(&self.after));
        let known = BTreeSet::from_iter(old.iter().map(|it| it.address));
        let is_new = |it: &Entry| !known.contains(&it.address);
        new.retain(|it| !it.is_column_or_constraint());
        let creates = self.tag.starts_with("CREATE") && new.iter().any(is_new);
        let on_a_part = ["index", "trigger", "rule"]
            .into_iter()
            .find(|it| self.is_on(it));
        let named = BTreeSet::from_iter(old.iter().map(|it| &it.names));
        new.retain(|it| match on_a_part {
            _ if self.tag.starts_with("DROP") => false,
            _ if creates => is_new(it),
            Some(kind) => it.kind == kind && !named.contains(&it.names),
            None => !is_new(it) && self.objects.contains(&it.address.1) || self.is_on(it.kind),
        });
        new.sort_by_key(|it| it.kind != "sequence");
        let row = |it: Entry| {
            let tag = match creates && !self.is_on(it.kind) {
                true => format!("CREATE {}", it.kind.to_ascii_uppercase()),
                false => self.tag.to_owned(),
            };
            let rest = [
                tag.into(),
                it.kind.into(),
                it.schema.clone().into(),
                it.identity().into(),
                false.into(),
            ];
            it.numbers().chain(rest).collect()
        };
        new.into_iter().map(row).collect()
    }

    /// The rows of `pg_event_trigger_dropped_objects`.
    pub fn dropped(&self) -> Result<Vec<Row>, SqlError> {
        let left = BTreeSet::from_iter(self.entries(&self.after).iter().map(|it| it.address));
        let list = |names: &[String]| {
            Array::list(
                Type::Text,
                names.iter().map(|it| it.as_str().into()).collect(),
            )
        };
        let mut rows = Vec::new();
        for oid in self.objects {
            let is_whole = self.after.catalog().object(*oid).is_none();
            for (place, it) in self.before.entries_of(*oid).into_iter().enumerate() {
                if left.contains(&it.address) || (is_whole && it.kind.ends_with(" column")) {
                    continue;
                }
                let is_inner = it.is_column_or_constraint();
                let is_original =
                    self.is_on(it.kind) || (is_inner && self.tag.starts_with("ALTER "));
                let has_name =
                    !(is_inner || matches!(it.kind, "trigger" | "rule") || it.arguments.is_some());
                let name = it.names.last().cloned().filter(|_| has_name);
                let (names, arguments) = it.address_as_text();
                rows.push(Row::from_iter(it.numbers().chain([
                    is_original.into(),
                    (!is_original && place == 0 && it.kind != "sequence").into(),
                    (it.schema.as_deref() == Some("pg_temp")).into(),
                    it.kind.into(),
                    it.schema.clone().into(),
                    name.into(),
                    it.identity().into(),
                    list(&names)?.into(),
                    list(&arguments)?.into(),
                ])));
            }
        }
        Ok(rows)
    }

    /// Whether the command's tag names this kind of object.
    fn is_on(&self, kind: &str) -> bool {
        let named = self
            .tag
            .split_once(' ')
            .map_or("", |it| it.1.trim_end_matches(" AS"));
        named.eq_ignore_ascii_case(kind)
            || matches!((named, kind), ("DOMAIN", "type") | ("INTO", "table"))
    }

    fn entries(&self, mirror: &Mirror) -> Vec<Entry> {
        self.objects
            .iter()
            .flat_map(|it| mirror.entries_of(*it))
            .collect()
    }
}

impl Mirror {
    /// The object, and then its parts.
    fn entries_of(&self, oid: Oid) -> Vec<Entry> {
        let Some(object) = self.catalog().object(oid) else {
            return Vec::new();
        };
        let address = match &object {
            Object::Table(_) | Object::View(_) | Object::Sequence(_) => (PG_CLASS, oid, 0),
            Object::UserType(it) => (
                PG_TYPE,
                it.attributes().map_or(oid, |_| oid.of_row_type()),
                0,
            ),
            Object::Routine(_) => (PG_PROC, oid, 0),
            Object::Schema(_) => (PG_NAMESPACE, oid, 0),
            Object::Extension(_) => (PG_EXTENSION, oid, 0),
            Object::Publication(_) => (PG_PUBLICATION, oid, 0),
            _ => return Vec::new(),
        };
        if address.0 == PG_NAMESPACE && object.name().starts_with("pg_temp") {
            return Vec::new();
        }
        let schema = object
            .schema()
            .filter(|_| address.0 != PG_EXTENSION)
            .and_then(|it| self.schema_name(it));
        let schema = schema.map(|it| {
            if it.starts_with("pg_temp") {
                "pg_temp"
            } else {
                it
            }
        });
        let whole = Entry {
            address,
            kind: object.kind_word(),
            schema: schema.map(str::to_owned),
            names: schema
                .into_iter()
                .chain([object.name()])
                .map(str::to_owned)
                .collect(),
            arguments: match &object {
                Object::Routine(it) => Some(
                    it.inputs()
                        .map(|it| self.routine_type_name(it.ty))
                        .collect(),
                ),
                _ => None,
            },
        };
        let parts = match &object {
            Object::UserType(it) => whole.parts_of_type(it),
            _ => (object.table_or_facade()).map_or_else(Vec::new, |it| whole.parts_of_table(it)),
        };
        [vec![whole], parts].concat()
    }
}

impl Entry {
    fn part(&self, address: (Oid, Oid, usize), kind: &'static str, name: &String) -> Self {
        let outer = self.names.iter().take(if kind == "index" { 1 } else { 2 });
        Self {
            address,
            kind,
            schema: self.schema.clone().filter(|_| kind != "rule"),
            names: outer.chain([name]).cloned().collect(),
            arguments: None,
        }
    }

    fn parts_of_type(&self, user_type: &UserType) -> Vec<Self> {
        let attributes = user_type.attributes().unwrap_or_default().iter().zip(1..);
        let attributes = attributes
            .filter(|it| it.0.is_visible())
            .map(|(it, number)| {
                self.part(
                    (PG_CLASS, user_type.oid, number),
                    "composite type column",
                    &it.name,
                )
            });
        let checks = user_type
            .domain()
            .into_iter()
            .flat_map(|it| &it.constraints);
        let checks =
            checks.map(|it| self.part((PG_CONSTRAINT, it.oid, 0), "domain constraint", &it.name));
        attributes.chain(checks).collect()
    }

    /// `table` may be a view's facade, whose columns are not its own.
    fn parts_of_table(&self, table: &Table) -> Vec<Self> {
        let part = |address, kind, name| self.part(address, kind, name);
        let mut all = Vec::new();
        let columns = table
            .columns
            .iter()
            .filter(|it| it.presence != catalog::Presence::Hidden)
            .zip(1..);
        let columns = columns.filter(|it| it.0.is_visible() && !table.is_facade());
        all.extend(
            columns
                .map(|(it, number)| part((PG_CLASS, table.oid, number), "table column", &it.name)),
        );
        all.extend(
            table
                .constraints
                .iter()
                .map(|it| part((PG_CONSTRAINT, it.oid, 0), "table constraint", &it.name)),
        );
        all.extend(
            table
                .all_indexes()
                .map(|it| part((PG_CLASS, it.oid, 0), "index", &it.name)),
        );
        all.extend(
            table
                .triggers
                .iter()
                .map(|it| part((PG_TRIGGER, it.oid, 0), "trigger", &it.name)),
        );
        let rules = table.rewrite_rules.iter();
        all.extend(rules.map(|it| part((PG_REWRITE, it.oid, 0), "rule", &it.name)));
        all
    }

    fn is_column_or_constraint(&self) -> bool {
        self.kind.ends_with(" column") || self.kind.ends_with(" constraint")
    }

    /// Its `address_names` and its `address_args`.
    fn address_as_text(&self) -> (Vec<String>, Vec<String>) {
        match (self.kind, self.names.split_last()) {
            ("domain constraint", Some((own, domain))) => (vec![dotted(domain)], vec![own.clone()]),
            _ => (
                self.names.clone(),
                self.arguments.clone().unwrap_or_default(),
            ),
        }
    }

    fn numbers(&self) -> impl Iterator<Item = Value> + use<> {
        let (Oid(catalog), Oid(oid), column) = self.address;
        [catalog.into(), oid.into(), column as i64]
            .map(Value::Integer)
            .into_iter()
    }

    fn identity(&self) -> String {
        let (outer, own) = self.names.split_at(self.names.len() - 1);
        match (self.address.0, &self.arguments) {
            (PG_CONSTRAINT | PG_TRIGGER | PG_REWRITE, _) => {
                format!("{} on {}", dotted(own), dotted(outer))
            }
            (_, Some(types)) => format!("{}({})", dotted(&self.names), types.join(",")),
            _ => dotted(&self.names),
        }
    }
}

fn dotted(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|it| quote(it))).join(".")
}
