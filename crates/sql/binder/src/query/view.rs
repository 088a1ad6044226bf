//! Views: binding the text of one where it is read, and noting what a new one's text means.

use std::rc::Rc;

use catalog::{Bindings, Namespace, Needs, Oid, Referents, View, ViewRow, ViewSource};
use parser::ast::{self, QualifiedName, Statement};
use types::{Expr, SqlError, SqlState};

use super::{Query, Surroundings, Wording};
use crate::inputs::{Inference, Inputs};
use crate::relation::{Named, relation, relation_on};
use crate::scope::{Boundary, Item, ItemColumn, Level, Provenance, Scope};
use crate::{Bound, ResultColumn};

/// Whose text is being bound.
#[derive(Default)]
pub enum Views {
    /// The statement's.
    #[default]
    Outside,
    /// That of a view or a standard body that is being made.
    Defining(Noted),
    Expanding(Rc<View>),
    /// That of a standard body, which has these bindings.
    Running(Rc<Bindings>),
}

/// What a new view or body has read so far.
#[derive(Default)]
pub struct Noted {
    pub sources: Vec<ViewSource>,
    /// Each with the names of all its fields.
    pub rows: Vec<(ViewRow, Vec<String>)>,
    is_body: bool,
}

impl Noted {
    pub fn of_body() -> Self {
        Self {
            is_body: true,
            ..Self::default()
        }
    }
}

/// What the catalog must keep of a view's query, beside its text.
pub struct ViewQuery {
    pub columns: Vec<ResultColumn>,
    pub sources: Vec<ViewSource>,
    pub rows: Vec<ViewRow>,
    pub mentions: Vec<catalog::Oid>,
    /// See [`View::base`].
    pub base: Option<Oid>,
    pub wording: Wording,
    pub needs: Needs,
}

pub fn view_query(query: &ast::Query, names: &Namespace) -> Bound<ViewQuery> {
    let mut inputs = Inputs::new(&[], Inference::FirstUse);
    let mut scope = Scope::new(names, &mut inputs);
    scope.views = Views::Defining(Noted::default());
    let mut columns = scope.query_here(query)?.columns;
    for column in &mut columns {
        column.modifier = column.lasting_modifier();
    }
    let mentions = scope.mentions.take().into_iter().collect();
    let base = only_source(query).filter(|_| scope.level().keeps_rows);
    let needs = scope.take_needs();
    let wording = scope.wording;
    let Views::Defining(Noted { sources, rows, .. }) = scope.views else {
        unreachable!("expanding a view puts this back")
    };
    if inputs.has_parameters() {
        let message = "the query of a definition can have no parameters";
        return Err(SqlError::new(SqlState::UNDEFINED_PARAMETER, message));
    }
    let base = base.and_then(|name| sources.iter().find(|it| is_spelled(it, name)));
    Ok(ViewQuery {
        base: base.map(|source| source.relation),
        columns,
        sources,
        rows: rows.into_iter().map(|(row, _)| row).collect(),
        mentions,
        wording,
        needs,
    })
}

/// The one relation that a query reads, if it has no WITH, DISTINCT, LIMIT or OFFSET.
fn only_source(query: &ast::Query) -> Option<&QualifiedName> {
    let ast::QueryBody::Select(select) = &query.body else {
        return None;
    };
    let is_plain = query.with.tables.is_empty()
        && query.limit == ast::Limit::default()
        && select.distinct == ast::Distinct::No;
    match &select.from[..] {
        [ast::FromItem::Named { name, .. }] if is_plain => Some(name),
        _ => None,
    }
}

impl Views {
    pub fn allow_writes(&self) -> bool {
        matches!(self, Self::Outside | Self::Running(_)) || self.defines_a_body()
    }

    pub fn defines_a_body(&self) -> bool {
        matches!(self, Self::Defining(it) if it.is_body)
    }

    /// What the text's names meant, if it was bound before.
    pub fn referents(&self) -> Option<Referents<'_>> {
        match self {
            Self::Expanding(view) => Some(view.referents()),
            Self::Running(bindings) => Some(bindings.referents()),
            Self::Outside | Self::Defining(_) => None,
        }
    }

    /// What `name` meant when the text was first bound.
    pub fn source(&self, name: &QualifiedName) -> Option<ViewSource> {
        (self
            .referents()?
            .source_spelled(name.schema.as_deref(), &name.name))
        .cloned()
    }

    /// Gives `item` the columns that the text knows `name` to have, or notes what they are now.
    pub fn know_columns(
        &mut self,
        name: &QualifiedName,
        relation: Option<Oid>,
        item: &mut Item,
        first: usize,
    ) {
        match self.source(name) {
            Some(source) => {
                item.own_columns = Some(item.columns.clone());
                name_as_then(item, &source, first);
            }
            None => self.note_source(name, relation, item, first),
        }
    }

    /// Notes that `name` means `relation`, whose columns begin at `first` in the level's row.
    fn note_source(
        &mut self,
        name: &QualifiedName,
        relation: Option<Oid>,
        item: &mut Item,
        first: usize,
    ) {
        let (Self::Defining(Noted { sources, .. }), Some(relation)) = (self, relation) else {
            return;
        };
        let known = sources.iter().position(|it| is_spelled(it, name));
        let index = known.unwrap_or(sources.len());
        let mut columns = Vec::new();
        for column in &mut item.columns {
            let position = position(column, first);
            column.source = Some(Provenance::Column(index, position));
            columns.resize(position, None);
            columns.push(Some(column.description.name.clone()));
        }
        if known.is_none() {
            sources.push(ViewSource {
                schema: name.schema.clone(),
                name: name.name.clone(),
                relation,
                columns,
                read: Vec::new(),
                relies_on_key: false,
            });
        }
    }

    pub fn note_reliance_on_key(&mut self, table: Oid) {
        if let Self::Defining(Noted { sources, .. }) = self {
            for source in sources.iter_mut().filter(|it| it.relation == table) {
                source.relies_on_key = true;
            }
        }
    }

    /// Notes that rows of `owner`, which has these `fields`, are taken apart. Returns its place among those.
    pub fn note_row(&mut self, owner: Oid, fields: &[catalog::Column]) -> Option<usize> {
        let Self::Defining(Noted { rows, .. }) = self else {
            return None;
        };
        rows.iter().position(|it| it.0.owner == owner).or_else(|| {
            let (read, aliased) = (Vec::new(), 0);
            let names = fields.iter().map(|it| it.name.clone()).collect();
            rows.push((
                ViewRow {
                    owner,
                    read,
                    aliased,
                },
                names,
            ));
            Some(rows.len() - 1)
        })
    }

    pub fn note_read(&mut self, source: Option<Provenance>) {
        let Self::Defining(Noted { sources, rows, .. }) = self else {
            return;
        };
        match source {
            Some(Provenance::Column(source, at)) if !sources[source].read.contains(&at) => {
                sources[source].read.push(at);
            }
            Some(Provenance::Field(row, at)) => {
                let (row, names) = &mut rows[row];
                if !row.read.contains(&names[at]) {
                    row.read.push(names[at].clone());
                }
            }
            _ => {}
        }
    }

    /// Notes that the first `count` columns of `item` are named by their places.
    pub fn note_aliases(&mut self, item: &Item, count: usize) {
        let Self::Defining(Noted { rows, .. }) = self else {
            return;
        };
        for (column, left) in item.columns.iter().zip((1..=count).rev()) {
            // Aliases that reach past a row's last field would take in a new one.
            if let Some(Provenance::Field(row, at)) = column.source {
                rows[row].0.aliased = rows[row].0.aliased.max(at + left);
            }
        }
    }
}

/// Gives `item` just the columns that a view knows it to have, by the names that they had then.
fn name_as_then(item: &mut Item, source: &ViewSource, first: usize) {
    let mut now = std::mem::take(&mut item.columns);
    for (at, name) in source.columns.iter().enumerate() {
        let Some(name) = name else { continue };
        let mut column = (now.extract_if(.., |it| position(it, first) == at).next())
            .unwrap_or_else(|| ItemColumn::dropped(first + at, name));
        column.description.name.clone_from(name);
        item.columns.push(column);
    }
}

fn position(column: &ItemColumn, first: usize) -> usize {
    match column.value {
        Expr::Column(position) => position - first,
        _ => unreachable!("a relation's own columns are plain"),
    }
}

pub(super) fn is_spelled(source: &ViewSource, name: &QualifiedName) -> bool {
    source.schema == name.schema && source.name == name.name
}

impl Scope<'_> {
    /// Notes an object that the text of a new view spells, other than in FROM.
    pub fn mention(&self, oid: u32) {
        if matches!(self.views, Views::Defining(_))
            && let Some(oid) = self.resolver.object_behind(catalog::Oid(oid))
        {
            self.mentions.borrow_mut().insert(oid);
        }
    }

    /// The relation that `name` means, or meant when the text was first bound.
    pub fn relation_named(&self, name: &QualifiedName) -> Bound<Named> {
        if let Some(source) = self.views.source(name) {
            return Named::with_oid(source.relation, &self.resolver);
        }
        if let Views::Running(_) = self.views {
            let system = ["information_schema", "ledgerline"];
            return relation_on(system.into_iter(), name, &self.resolver);
        }
        let Views::Expanding(view) = &self.views else {
            return relation(name, &self.resolver);
        };
        let schemas = view.search_path.iter();
        let path = schemas.filter_map(|&oid| self.resolver.schema_name(oid));
        relation_on(path, name, &self.resolver)
    }

    /// The rows of a view, which FROM calls `called`.
    pub fn expand_view(&mut self, view: &Rc<View>, called: &str) -> Bound<Query> {
        let Some(Statement::Select(query)) = parser::parse_stored(&view.query)?.pop() else {
            return Err(SqlError::internal("a view's text is no query"));
        };
        let around = Surroundings {
            locking: self.locking_of(called),
            defines: None,
        };
        let outside = (
            std::mem::replace(&mut self.levels, vec![Level::new(Boundary::Open)]),
            std::mem::replace(&mut self.views, Views::Expanding(view.clone())),
            self.choices.take(),
        );
        let reader = self.resolver.enter_view();
        let bound = self.deeper(|scope| scope.settled(&query, around));
        self.resolver.leave_view(reader);
        (self.levels, self.views, self.choices) = outside;
        self.need_view(view);
        let mut query = bound?;
        for ((column, own), number) in query.columns.iter_mut().zip(&view.columns).zip(1..) {
            column.name.clone_from(&own.name);
            column.origin = Some((view.oid, number));
        }
        Ok(query)
    }
}
