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
        let source = |name: &QualifiedName| {
            let mut sources = view.sources.iter();
            let source = sources.find(|it| it.schema == name.schema && it.name == name.name)?;
            let class = self.class(source.relation)?;
            Some((class, self.as_then(class, source, spelling)))
        };
        match mention {
            Mention::Relation(name) => match source(name)? {
                (class, None) if class.name() == name.name => Some(self.class_name(class)),
                (class, then) => {
                    let from = then.unwrap_or_else(|| self.class_name(class));
                    Some(format!("{from} {}", quote(&name.name)))
                }
            },
            Mention::Aliased(name) => {
                source(name).map(|(class, then)| then.unwrap_or_else(|| self.class_name(class)))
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
            ..self.namespace.clone()
        };
        Self::new(namespace, &self.user)
    }

    /// A subquery with the columns that `class` had, unless the query could not tell the difference.
    fn as_then(
        &self,
        class: Class<'_>,
        source: &ViewSource,
        spelling: &Spelling,
    ) -> Option<String> {
        let attributes = class.attributes();
        let now: Vec<Option<&str>> = match class.table() {
            Some(table) => (table.columns.iter())
                .map(|it| it.is_visible().then_some(&*it.name))
                .collect(),
            None => attributes.iter().map(|it| Some(&*it.name)).collect(),
        };
        let then = source.columns.iter().map(Option::as_deref);
        let pairs = now.into_iter().zip(then.chain(std::iter::repeat(None)));
        let is_noticed =
            |name: &str| spelling.is_sweeping || spelling.words.iter().any(|it| it == name);
        let mut changes = pairs.clone().filter(|(now, then)| now != then);
        changes.find(|(now, then)| now.iter().chain(then).any(|name| is_noticed(name)))?;
        let columns = pairs.filter_map(|(now, then)| {
            let (now, then) = (now.map_or("NULL".into(), quote), quote(then?));
            Some(if now == then {
                now
            } else {
                format!("{now} AS {then}").into()
            })
        });
        Some(format!(
            "(SELECT {} FROM {})",
            list(columns),
            self.class_name(class)
        ))
    }
}
