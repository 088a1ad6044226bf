//! What the words of a new view mean, where reading them again might give something else.
//!
//! A view is kept as text and read again at each use. So `'today'`, a moment that names no zone, and
//! `*` are written into that text as what they meant when the view was made, and a dump keeps them
//! too. What a type's name or a literal names in the catalog is kept beside the text, by identity.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use catalog::{BoundName, ViewLiteral, ViewSource, ViewType};
use parser::Mention;
use parser::ast::{ColumnName, Location, QualifiedName, TypeName};
use types::identifier::quote;
use types::time::{Style, Zone};
use types::{Modifier, SqlError, SqlState, Type, Value, Vintage, wire};

use super::Views;
use super::view::is_spelled;
use crate::scope::{Clause, Scope, Typed};
use crate::type_name::{modified, resolve_type};
use crate::{Bound, ResultColumn, TimeLiterals};

/// Spelling out `(record).*` repeats the record, and is not done if the text would outgrow this.
const MAX_SPELLED_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Wording {
    /// For each quoted text, how it is used.
    literals: BTreeMap<String, Uses>,
    /// By where it begins, what each `*` is short for.
    stars: BTreeMap<usize, Star>,
    /// What FROM calls the tables and views whose whole rows are read.
    whole_rows: BTreeSet<String>,
    pub types: Vec<ViewType>,
    /// See [`catalog::Bindings`], for these four.
    pub routines: BTreeSet<BoundName>,
    pub extensions: RefCell<BTreeSet<BoundName>>,
    pub hidden_extensions: RefCell<BTreeSet<catalog::Oid>>,
    /// See [`catalog::Bindings::has_old_overloads`].
    pub has_old_overloads: bool,
    /// See [`catalog::View::calls_new_built_ins`].
    pub calls_new_built_ins: bool,
    pub constraints: BTreeSet<BoundName>,
    names_a_role: bool,
}

enum Star {
    Columns(String),
    /// The quoted names of the fields of the record before it.
    Fields(Vec<String>),
}

#[derive(Default)]
struct Uses {
    spellings: BTreeSet<String>,
    /// The types that it is read as, each with what it then means.
    readings: Vec<(Type, Value)>,
}

impl Scope<'_> {
    /// The type that a name means here.
    pub fn type_named(&mut self, written: &TypeName) -> Bound<(Type, Option<Modifier>)> {
        let TypeName { schema, name, .. } = written;
        if let Some(bound) = self.views.referents()
            && let Some(ty) = bound.type_spelled(schema.as_deref(), name)
        {
            return modified(self.resolver.type_as_then(ty), written);
        }
        let found = resolve_type(&self.resolver, written)?;
        if let (Views::Defining(_), Some(owner)) = (&self.views, self.resolver.type_owner(found)) {
            self.mention(owner.0);
            let bare = TypeName {
                is_array: false,
                ..written.clone()
            };
            let (ty, domain) = resolve_type(&self.resolver, &bare)?;
            let known = ViewType {
                schema: schema.clone(),
                name: name.clone(),
                ty,
                domain,
            };
            if !self.wording.types.contains(&known) {
                self.wording.types.push(known);
            }
        }
        Ok(found)
    }

    /// What a literal named when the text was first bound.
    pub fn literal_as_then(&self, text: &str, ty: Type) -> Option<Value> {
        Some(self.views.referents()?.literal(text, ty)?.value.clone())
    }

    pub fn note_literal(&mut self, text: &str, ty: Type, value: &Value) {
        let is_row = ty.scalar().is_row();
        // Of a row's literal a body keeps only the type, and a view nothing.
        let is_kept = !is_row || self.views.defines_a_body();
        if (is_kept || matches!(self.views, Views::Running(_)))
            && let Some(choices) = &mut self.choices
        {
            choices.literals.push((text.to_owned(), ty));
        }
        if !matches!(self.views, Views::Defining(_)) {
            return;
        }
        if ty.scalar().is_reference() {
            let parts = (value.as_array()).map_or(std::slice::from_ref(value), |it| it.elements());
            for part in parts {
                if let Value::Label(label) = part {
                    self.mention(label.number as u32);
                }
            }
        }
        let uses = self.wording.literals.entry(text.to_owned()).or_default();
        uses.spellings.insert(match TimeLiterals::of(ty, text) {
            TimeLiterals::Absolute => text.to_owned(),
            _ if is_row && !holds_a_time(value) => text.to_owned(),
            _ => value.to_string(),
        });
        if is_kept && uses.readings.iter().all(|(known, _)| *known != ty) {
            let value = if is_row { &Value::Null } else { value };
            uses.readings.push((ty, value.clone()));
        }
    }

    /// Nothing keeps a role for a definition that names it, so as in PostgreSQL none may.
    pub fn note_role_constant(&mut self) -> Bound<()> {
        self.wording.names_a_role |= matches!(self.views, Views::Defining(_));
        match self.clause() {
            Clause::Stored(place) if place != Clause::TRANSFORM => Err(role_constant()),
            _ => Ok(()),
        }
    }

    pub fn note_star(&mut self, table: Option<&QualifiedName>, Location(offset): Location) {
        // That of `TABLE t` stands nowhere.
        if matches!(self.views, Views::Defining(_))
            && offset > 0
            && let Some(columns) = self
                .names_for_star(table)
                .or_else(|| self.names_for_fields(table?))
            && !columns.is_empty()
        {
            let spelled = Vec::from_iter(columns.iter().map(spelling));
            let star = Star::Columns(spelled.join(", "));
            self.wording.stars.insert(offset, star);
        }
    }

    /// Names that mean what `parameter.*` does.
    fn names_for_fields(&mut self, parameter: &QualifiedName) -> Option<Vec<ColumnName>> {
        let ty = self.record_variable(parameter)?.ty?;
        let fields = self.resolver.row_columns(ty)?.into_iter();
        Some(
            fields
                .map(|it| ColumnName::new(Some(parameter.clone()), it.name))
                .collect(),
        )
    }

    /// Notes what `(record).*` is short for.
    pub fn note_fields(&mut self, fields: &[(Typed, ResultColumn)], Location(offset): Location) {
        if let (Views::Defining(_), [_, ..]) = (&self.views, fields) {
            let names = Vec::from_iter(fields.iter().map(|(_, it)| quote(&it.name).into_owned()));
            // Of two fields with one name, only the first can be named.
            if BTreeSet::from_iter(&names).len() == names.len() {
                self.wording.stars.insert(offset, Star::Fields(names));
            }
        }
    }

    pub fn note_whole_row(&mut self, relation: &str) {
        if matches!(self.views, Views::Defining(_)) {
            self.wording.whole_rows.insert(relation.to_owned());
        }
    }
}

fn holds_a_time(value: &Value) -> bool {
    match value {
        Value::Date(_) | Value::Time(_) | Value::Timestamp(_) | Value::TimestampTz(_) => true,
        Value::Array(array) => array.elements().iter().any(holds_a_time),
        Value::Record(record) => record.values().iter().any(holds_a_time),
        _ => false,
    }
}

fn role_constant() -> SqlError {
    let message = "constant of the type regrole cannot be used here";
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}

fn spelling(column: &ColumnName) -> String {
    let table = column.table.iter();
    let qualifiers = table.flat_map(|it| it.schema.iter().chain([&it.name]));
    Vec::from_iter(qualifiers.chain([&column.name]).map(|it| quote(it))).join(".")
}

impl Uses {
    /// One that serves them all. A date or a local time can be read off an instant that is written
    /// as the clocks of `zone` show it.
    fn lasting_spelling(&self, text: &str, zone: &Zone) -> Option<String> {
        if self.spellings.len() == 1 {
            return self.spellings.first().cloned();
        }
        let is_instant = |(ty, _): &&(Type, Value)| ty.scalar() == Type::TimestampTz;
        let (ty, instant) = self.readings.iter().find(is_instant)?;
        let mut local = Vec::new();
        let style = style_in(zone.clone());
        wire::write(instant, *ty, wire::Format::Text, &style, &mut local);
        [text.to_owned(), String::from_utf8(local).ok()?]
            .into_iter()
            .find(|it| self.are_served_by(it))
    }

    /// A text that leaves its zone open means two things in any two zones of different offsets.
    fn are_served_by(&self, spelling: &str) -> bool {
        let is_served = |(ty, value): &(Type, Value), zone: &str| {
            let read = Zone::named(zone).and_then(|zone| {
                wire::read(
                    *ty,
                    wire::Format::Text,
                    spelling.as_bytes(),
                    &style_in(zone),
                )
            });
            TimeLiterals::of(*ty, spelling) != TimeLiterals::Relative
                && !types::time::needs_order(*ty, spelling)
                && read.is_ok_and(|it| it == *value)
        };
        (self.readings.iter()).all(|it| is_served(it, "UTC") && is_served(it, "UTC+3"))
    }
}

fn style_in(zone: Zone) -> Style {
    Style {
        zone,
        ..Style::default()
    }
}

impl Wording {
    /// `query`, with literals that mean at any time and in any zone what they now mean in `zone`.
    pub fn settle_literals(&self, query: &str, zone: &Zone) -> Bound<String> {
        let mut settled = query.to_owned();
        for (span, text) in parser::quoted_literals(query)?.into_iter().rev() {
            let Some(uses) = self.literals.get(&text) else {
                continue;
            };
            let Some(spelling) = uses.lasting_spelling(&text, zone) else {
                let feature = format!("a definition that reads '{text}' as two different values");
                let hint = "Spell one of them otherwise: a blank at its end will do.";
                return Err(SqlError::unsupported(feature).with_hint(hint));
            };
            if spelling != text {
                settled.replace_range(span, &format!("'{}'", spelling.replace('\'', "''")));
            }
        }
        Ok(settled)
    }

    /// Whether a quoted text is read in several ways, which no one lasting spelling would serve.
    pub fn is_torn(&self, text: &str, zone: &Zone) -> bool {
        (self.literals.get(text)).is_some_and(|it| it.lasting_spelling(text, zone).is_none())
    }

    /// Whether what a quoted text is read as depends on the time or on the zone.
    pub fn is_fleeting(&self, text: &str) -> bool {
        (self.literals.get(text)).is_some_and(|it| !it.spellings.contains(text))
    }

    /// `query` with its stars spelled out, if it has any that can be. Of `(record).*` with a star
    /// inside it, only that inner one is.
    pub fn settle_stars(&self, query: &str) -> Bound<Option<String>> {
        if self.stars.is_empty() {
            return Ok(None);
        }
        let (mut settled, mut intact) = (query.to_owned(), query.len());
        let spans = parser::stars_after(query, self.stars.keys().copied())?;
        for ((&start, star), span) in self.stars.iter().zip(spans).rev() {
            let Some(span) = span.filter(|it| it.end <= intact) else {
                continue;
            };
            let record = &query[start..span.start];
            let columns = match star {
                Star::Columns(columns) => columns.clone(),
                Star::Fields(names)
                    if settled.len() + names.len() * record.len() > MAX_SPELLED_BYTES =>
                {
                    continue;
                }
                Star::Fields(names) => {
                    Vec::from_iter(names.iter().map(|it| format!("{record}{it}"))).join(", ")
                }
            };
            // Nothing need part a `*` from the words around it.
            let gap = |next: Option<char>| match next.is_some_and(char::is_alphabetic) {
                true => " ",
                false => "",
            };
            let before = gap(query[..start].chars().next_back());
            let after = gap(query[span.end..].chars().next());
            settled.replace_range(start..span.end, &format!("{before}{columns}{after}"));
            intact = start;
        }
        Ok((intact < query.len()).then_some(settled))
    }

    /// As in PostgreSQL, a new view may have no `regrole` constant. One that an earlier release
    /// stored looks its role up by name at each use.
    pub fn check_roles(&self, vintage: Vintage) -> Bound<()> {
        match self.names_a_role && vintage == Vintage::New {
            true => Err(role_constant()),
            false => Ok(()),
        }
    }

    /// A dump hides a table that has changed behind a subquery, if `query` takes its columns by their
    /// places. That subquery has no key, and not the table's whole row, so the view must need neither.
    pub fn check_restorable(&self, query: &str, sources: &[ViewSource]) -> Bound<()> {
        if self.whole_rows.is_empty() && !sources.iter().any(|it| it.relies_on_key) {
            return Ok(());
        }
        let spelling = parser::spelling(query)?;
        for (_, mention) in &spelling.mentions {
            let Mention::Relation(written) = mention else {
                continue;
            };
            let is_keyed = |it: &ViewSource| it.relies_on_key && is_spelled(it, &written.name);
            let name = written.called();
            if spelling.sweeps(written)
                && (self.whole_rows.contains(name) || sources.iter().any(is_keyed))
            {
                let feature = format!(
                    "a view that takes the columns of \"{name}\" by their places, and also relies \
                     on its whole row or its key,"
                );
                let hint = "Name the columns, in place of a * or of a join's alias.";
                return Err(SqlError::unsupported(feature).with_hint(hint));
            }
        }
        Ok(())
    }

    pub fn named_literals(&self) -> Vec<ViewLiteral> {
        let mut literals = Vec::new();
        for (text, uses) in &self.literals {
            let named = uses.readings.iter().filter(|(ty, _)| ty.needs_catalog());
            literals.extend(named.map(|(ty, value)| ViewLiteral {
                text: text.clone(),
                ty: *ty,
                value: value.clone(),
                is_sole: uses.readings.len() == 1,
            }));
        }
        literals
    }
}
