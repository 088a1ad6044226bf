//! A view's query: the text that its author wrote, with whatever has since come to mean something
//! else written so that it means the same again.

use schema::{Namespace, Oid, View, ViewSource};
use syntax::ast::QualifiedName;
use syntax::{Mention, Spelling};
use value::Type;
use value::identifier::quote;

use super::list;
use crate::Mirror;
use crate::class::Class;

impl Mirror {
    pub(crate) fn view_definition(&self, view: Oid) -> Option<String> {
        let view = self.catalog().view(view)?;
        let spelling = syntax::spelling(&view.query).ok()?;
        let mut query = view.query.clone();
        for (span, mention) in spelling.mentions.iter().rev() {
            if let Some(text) = self.respell(view, &spelling, mention) {
                query.replace_range(span.clone(), &text);
            }
        }
        if view.columns.iter().any(|it| it.name != it.name_in_query) {
            let names = list(view.columns.iter().map(|it| quote(&it.name)));
            query = format!("SELECT *\n   FROM ({query}) {}({names})", quote(&view.name));
        }
        Some(format!(" {query};"))
    }

    /// `None` if it can stay as it is.
    fn respell(&self, view: &View, spelling: &Spelling, mention: &Mention) -> Option<String> {
        let from = |name, alias| self.source_as_then(view, spelling, name, alias);
        match mention {
            Mention::Relation(name, alias) => from(name, alias.as_deref()),
            Mention::Table(name) => Some(format!("SELECT * FROM {}", from(name, None)?)),
            Mention::Qualifier(QualifiedName { schema, name }) => {
                let mut sources = view.sources.iter();
                let has_namesake = sources
                    .any(|it| it.name == *name && it.schema.is_some() && it.schema != *schema);
                (!has_namesake).then(|| quote(name).into())
            }
            Mention::Type(name) => {
                let ty = self
                    .inside(view)
                    .type_named(name.schema.as_deref(), &name.name)?;
                matches!(ty, Type::Enum(_)).then(|| self.type_name(ty, None))
            }
            Mention::Literal(name) => {
                let oid = self.inside(view).class_written(name).ok()?.oid();
                Some(format!(
                    "'{}'",
                    self.class_name(self.class(oid)?).replace('\'', "''")
                ))
            }
        }
    }

    /// The catalog as a view's text sees it.
    fn inside(&self, view: &View) -> Self {
        let schemas = view
            .search_path
            .iter()
            .filter_map(|it| self.schema_name(*it));
        let namespace = Namespace {
            path: std::rc::Rc::from_iter(schemas.map(str::to_owned)).into(),
            // Its maker was allowed to look up its names, and whoever asks about it need not be.
            actor: schema::Actor::default(),
            ..self.namespace.clone()
        };
        Self::new(namespace)
    }

    /// An item of FROM that gives the query what `name` gave it when the view was made.
    fn source_as_then(
        &self,
        view: &View,
        spelling: &Spelling,
        name: &QualifiedName,
        alias: Option<&str>,
    ) -> Option<String> {
        let mut sources = view.sources.iter();
        let source = sources.find(|it| it.schema == name.schema && it.name == name.name)?;
        let class = self.class(source.relation)?;
        let (relation, called) = (self.class_name(class), quote(alias.unwrap_or(&name.name)));
        let columns = columns_now_and_then(class, source);
        let is_noticed = |name: &String| spelling.is_sweeping || spelling.words.contains(name);
        let mut changes = columns.iter().filter(|(now, then)| now != then);
        if !changes.any(|(now, then)| now.iter().chain(then).any(is_noticed)) {
            let is_aliased = alias.is_some() || class.name() != name.name;
            return Some(if is_aliased {
                format!("{relation} {called}")
            } else {
                relation
            });
        }
        if spelling.is_sweeping {
            let columns = columns.iter().filter_map(|(now, then)| {
                let now = now.as_deref().map_or("NULL".into(), quote);
                Some(format!("{now} AS {}", quote(then.as_ref()?)))
            });
            return Some(format!(
                "(SELECT {} FROM {relation}) {called}",
                list(columns)
            ));
        }
        // Aliases leave it a table, so that grouping by its key still settles its other columns.
        let present = columns.iter().filter(|(now, _)| now.is_some()).zip(1..);
        let aliases = present.map(|((_, then), number)| match then {
            Some(name) => quote(name).into(),
            None => format!("\"unread {number}\""),
        });
        Some(format!("{relation} {called}({})", list(aliases)))
    }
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
