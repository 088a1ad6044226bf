//! A view's query or a standard body: the text that its author wrote, with whatever has since come to
//! mean something else written so that it means the same again.
//!
//! The binder sees to calls and operators, through the catalog's [`Speller`](catalog::Speller). Here
//! relations, types and the literals that name objects are given their present names.

use std::collections::BTreeMap;

use catalog::{Object, Oid, Referents, Routine, View, ViewLiteral, ViewSource};
use parser::ast::QualifiedName;
use parser::{Mention, Source, Spelling};
use types::Type;
use types::identifier::quote;

use super::list;
use crate::Mirror;
use crate::class::Class;

impl Mirror {
    pub(crate) fn view_definition(&self, view: Oid) -> Option<String> {
        let view = self.catalog().query_of(view)?;
        let view = match (self.catalog().speller)(&self.namespace, &Object::View(view.clone())) {
            Some(Object::View(explicit)) => explicit,
            _ => view.clone(),
        };
        let spelling = parser::spelling(&view.query).ok()?;
        let mut query = self.with_present_names(&view.query, &[spelling], view.referents())?;
        if view.columns.iter().any(|it| it.name != it.name_in_query) {
            query = with_columns_named(&view, &query);
        }
        Some(format!(" {query};"))
    }

    /// One that can no longer be bound, and so cannot be run either, is given as it was written.
    pub fn standard_body(&self, routine: &Routine) -> Option<String> {
        let written = routine.standard_text()?;
        let Some(routine) = self.with_explicit_body(routine) else {
            return Some(written.to_owned());
        };
        let (text, bindings) = (routine.standard_text()?, routine.bindings()?);
        let spelling = parser::spelling_of_body(text).ok()?;
        self.with_present_names(text, &spelling, bindings.referents())
    }

    /// It has bindings, even if it was stored with none.
    pub(crate) fn with_explicit_body(&self, routine: &Routine) -> Option<std::rc::Rc<Routine>> {
        match (self.catalog().speller)(&self.namespace, &routine.clone().into())? {
            Object::Routine(explicit) => Some(explicit),
            _ => None,
        }
    }

    fn with_present_names(
        &self,
        query: &str,
        statements: &[Spelling],
        bound: Referents<'_>,
    ) -> Option<String> {
        let mut edits = BTreeMap::new();
        for (span, text) in parser::quoted_literals(query).ok()? {
            let mut sole = bound.literals.iter().filter(|it| it.is_sole);
            if let Some(text) = sole
                .find(|it| it.text == text)
                .and_then(|it| self.requote(it))
            {
                edits.insert(span.start, (span.end, text));
            }
        }
        for spelling in statements {
            for (number, (span, mention)) in spelling.mentions.iter().enumerate() {
                if let Some(text) = self.respell(bound, spelling, mention, number) {
                    edits.insert(span.start, (span.end, text));
                }
            }
        }
        let mut query = query.to_owned();
        for (start, (end, text)) in edits.into_iter().rev() {
            query.replace_range(start..end, &text);
        }
        Some(query)
    }

    /// `None` if it can stay as it is. `number` tells it from the query's other mentions.
    fn respell(
        &self,
        bound: Referents<'_>,
        spelling: &Spelling,
        mention: &Mention,
        number: usize,
    ) -> Option<String> {
        match mention {
            Mention::Relation(written) if written.is_table_statement => {
                let source = source_spelled(bound, &written.name)?;
                let columns = source.columns.iter().flatten().map(|it| quote(it));
                let from = self.source_as_then(bound, spelling, written, number)?;
                Some(format!("SELECT {} FROM {from}", list(columns)))
            }
            Mention::Relation(written) => self.source_as_then(bound, spelling, written, number),
            Mention::Qualifier(written)
                if let Some(alias) = alias_apart(bound, spelling, written) =>
            {
                Some(quote(&alias).into())
            }
            Mention::Qualifier(QualifiedName { schema, name }) => {
                let mut sources = bound.sources.iter();
                let has_namesake = sources
                    .any(|it| it.name == *name && it.schema.is_some() && it.schema != *schema);
                (!has_namesake).then(|| quote(name).into())
            }
            Mention::Type(name) => {
                let (ty, domain) = bound.type_spelled(name.schema.as_deref(), &name.name)?;
                Some(self.type_name(ty, domain))
            }
            Mention::Literal(text) => self.requote(bound.literal(text, Type::RegClass)?),
        }
    }

    /// A literal that names what this one did, if it is a `regclass` or its like.
    fn requote(&self, literal: &ViewLiteral) -> Option<String> {
        let ty = Some(literal.ty).filter(|ty| ty.scalar().is_reference())?;
        let text = self.reference(ty, &literal.value).ok()?.to_string();
        Some(format!("'{}'", text.replace('\'', "''")))
    }

    /// An item of FROM that gives the query what this one gave it when the view was made.
    fn source_as_then(
        &self,
        bound: Referents<'_>,
        spelling: &Spelling,
        written: &Source,
        number: usize,
    ) -> Option<String> {
        let source = source_spelled(bound, &written.name)?;
        let class = self.class(source.relation)?;
        let name = written.alias.as_ref().unwrap_or(&written.name.name);
        let alias = (written.alias.clone()).or_else(|| alias_apart(bound, spelling, &written.name));
        let (relation, called) = (
            self.class_name(class),
            quote(alias.as_ref().unwrap_or(name)),
        );
        if written.is_target {
            let is_plain = alias.is_none() && class.name() == name;
            return Some(if is_plain {
                relation
            } else {
                format!("{relation} AS {called}")
            });
        }
        let mut columns = columns_now_and_then(class, source);
        let is_swept = spelling.sweeps(written);
        let is_noticed = |name: &String| {
            is_swept
                || written.is_table_statement
                || spelling.has_natural_join
                || !written.column_aliases.is_empty()
                || spelling.words.contains(name)
        };
        let mut changes = columns.iter().filter(|(now, then)| now != then);
        if !changes.any(|(now, then)| now.iter().chain(then).any(is_noticed)) {
            let aliases = list(written.column_aliases.iter().map(|it| quote(it)));
            return Some(match aliases.is_empty() {
                true if alias.is_none() && class.name() == name => relation,
                true => format!("{relation} {called}"),
                false => format!("{relation} {called}({aliases})"),
            });
        }
        let known = columns.iter_mut().filter_map(|(_, then)| then.as_mut());
        (known.zip(&written.column_aliases)).for_each(|(then, alias)| then.clone_from(alias));
        columns.retain(|(now, _)| now.is_some() || written.is_listed());
        let keeps_places = columns
            .iter()
            .all(|(now, then)| now.is_some() == then.is_some());
        if is_swept && !keeps_places {
            return Some(format!(
                "(SELECT {} FROM {relation}) {called}",
                selection(&columns)
            ));
        }
        // Aliases leave it a table: it can be written, its key settles its other columns, and its
        // whole row has the columns that there are now. A NATURAL JOIN must match no new column.
        let present = columns.iter().filter(|(now, _)| now.is_some()).zip(1..);
        let aliases = present.map(|((_, then), place)| match then {
            Some(name) => quote(name).into(),
            None if spelling.has_natural_join => format!("\"unread {number}.{place}\""),
            None => format!("\"unread {place}\""),
        });
        Some(format!("{relation} {called}({})", list(aliases)))
    }
}

/// `query`, with the view's names for its outputs. One that can be written through must stay so.
fn with_columns_named(view: &View, query: &str) -> String {
    let names = Vec::from_iter(
        view.columns
            .iter()
            .map(|it| (&*it.name_in_query, &*it.name)),
    );
    let in_place = view
        .base
        .and_then(|_| parser::with_outputs_named(query, &names));
    in_place.unwrap_or_else(|| {
        let names = list(names.iter().map(|(_, new)| quote(new)));
        format!("SELECT *\n   FROM ({query}) {}({names})", quote(&view.name))
    })
}

/// Two relations of one name may stand side by side, but only while neither has it as an alias. So
/// each is given one of its own, unless the query also calls either by the name alone.
fn alias_apart(
    bound: Referents<'_>,
    spelling: &Spelling,
    written: &QualifiedName,
) -> Option<String> {
    let QualifiedName { name, .. } = written;
    let bare = QualifiedName {
        schema: None,
        name: name.clone(),
    };
    let own = source_spelled(bound, written).or_else(|| source_spelled(bound, &bare))?;
    let namesakes = || bound.sources.iter().filter(|it| it.name == *name);
    let is_needed = namesakes().any(|it| it.relation != own.relation);
    let number = namesakes().position(|it| it.relation == own.relation)? + 1;
    (is_needed && !spelling.bare_qualifiers.contains(name)).then(|| format!("{number} {name}"))
}

fn source_spelled<'v>(bound: Referents<'v>, name: &QualifiedName) -> Option<&'v ViewSource> {
    bound.source_spelled(name.schema.as_deref(), &name.name)
}

/// A select list of the columns that a view knows, by the names that it knows them by.
fn selection(columns: &[(Option<String>, Option<String>)]) -> String {
    list(columns.iter().filter_map(|(now, then)| {
        let then = quote(then.as_ref()?);
        Some(match now.as_deref().map_or("NULL".into(), quote) {
            now if now == then => now.into_owned(),
            now => format!("{now} AS {then}"),
        })
    }))
}

/// The name of the column at each position, if there is one, and what the view knows it by.
fn columns_now_and_then(
    class: Class<'_>,
    source: &ViewSource,
) -> Vec<(Option<String>, Option<String>)> {
    let now: Vec<_> = match class.table() {
        Some(table) => (table.columns.iter())
            .map(|it| it.is_visible().then(|| it.name.clone()))
            .collect(),
        None => (class.attributes().into_iter())
            .map(|it| Some(it.name.into()))
            .collect(),
    };
    let then = source
        .columns
        .iter()
        .cloned()
        .chain(std::iter::repeat(None));
    now.into_iter().zip(then).collect()
}
