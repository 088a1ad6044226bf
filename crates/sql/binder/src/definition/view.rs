//! CREATE VIEW.

use std::rc::Rc;

use catalog::{Acl, Oid, Relation, View, ViewColumn};
use parser::ast::Statement;
use parser::ast::definition::{CreateView, Kind};
use types::{SqlError, SqlState, Type, Vintage};

use super::editor::{Editor, wrong_kind};
use super::refuse;
use crate::inputs::{Inference, Inputs};
use crate::relation::repeated_column;
use crate::scope::Scope;
use crate::{Bound, ResultColumn, ViewQuery};

impl Editor<'_> {
    pub fn create_view(&mut self, create: &CreateView) -> Bound<()> {
        let absences = [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_OBJECT];
        let is_restored = self.given.vintage == Vintage::Restored;
        match self.define_view(create) {
            Err(error) if is_restored && absences.contains(&error.state) => {
                self.define_view_that_names_itself(create).or(Err(error))
            }
            outcome => outcome,
        }
    }

    /// A view comes to name itself in a constant by being replaced, but its dump has one statement.
    fn define_view_that_names_itself(&mut self, create: &CreateView) -> Bound<()> {
        self.define_view(&CreateView {
            columns: Vec::new(),
            query: "SELECT".to_owned(),
            or_replace: false,
            ..create.clone()
        })?;
        self.define_view(&CreateView {
            or_replace: true,
            ..create.clone()
        })
    }

    /// The view that `create` describes, which is not yet in the catalog.
    pub(super) fn new_view(&mut self, create: &CreateView) -> Bound<View> {
        let mut text = create.query.clone();
        let mut query = self.query_of_view(&text)?;
        // It may be too long so, or no longer repeat a subquery just as its GROUP BY does.
        while let Some(spelled_out) = query.wording.settle_stars(&text)?
            && let Ok(same) = self.query_of_view(&spelled_out)
        {
            (text, query) = (spelled_out, same);
        }
        query.wording.check_roles(self.given.vintage)?;
        query.wording.check_restorable(&text, &query.sources)?;
        let (schema, name) = (self.home_of_view(&create.name, &query)?, &create.name.name);
        Ok(View {
            oid: self.new_oid(),
            schema,
            name: name.clone(),
            owner: self.user(),
            acl: None,
            query: query.wording.settle_literals(&text, &self.names.zone)?,
            columns: columns(&query.columns, &create.columns)?,
            sources: query.sources,
            base: query.base,
            literals: query.wording.named_literals(),
            types: query.wording.types,
            search_path: self.names.schemas().map(|it| it.oid).collect(),
            rows: Some(query.rows).filter(|it| !it.is_empty() || !query.mentions.is_empty()),
            hidden_extensions: self.hidden_extensions(&query.mentions),
            tells_domains_apart: (query.mentions.iter())
                .filter_map(|it| self.catalog().routine(*it))
                .any(|it| it.takes_a_domain()),
            calls_new_built_ins: query.wording.calls_new_built_ins,
            mentions: query.mentions,
            facade: None,
            comment: None,
        })
    }

    fn define_view(&mut self, create: &CreateView) -> Bound<()> {
        let mut view = self.new_view(create)?;
        let (schema, name) = (view.schema, &create.name.name);
        match self.catalog().relation_in(schema, name) {
            Some(Relation::View(old)) if create.or_replace => {
                self.require_ownership(old.oid)?;
                succeed(&self.as_derived(old), &mut view)?;
                if self.reads(&view, view.oid) {
                    let message =
                        format!("infinite recursion detected in rules for relation \"{name}\"");
                    return refuse(SqlState::INVALID_OBJECT_DEFINITION, message);
                }
            }
            Some(_) if create.or_replace => return Err(wrong_kind(name, Kind::View)),
            _ => {
                self.check_relation_name(schema, name)?;
                self.check_type_name(schema, name)?;
            }
        }
        self.put(view);
        Ok(())
    }

    fn hidden_extensions(&self, mentions: &[Oid]) -> Vec<Oid> {
        let is_hidden = |oid: &Oid| {
            let home = self.catalog().extension(*oid).and_then(|it| it.schema);
            home.is_some_and(|home| self.names.schemas().all(|it| it.oid != home))
        };
        mentions.iter().copied().filter(is_hidden).collect()
    }

    /// A view that an earlier release stored may not say what its collations and domains are, but its query does.
    fn as_derived(&self, view: &Rc<View>) -> View {
        let mut inputs = Inputs::new(&[], Inference::FirstUse);
        let query = Scope::new(&self.names, &mut inputs).expand_view(view, &view.name);
        let mut view = View::clone(view);
        // One whose query is no longer accepted can still be replaced.
        for (own, derived) in (view.columns.iter_mut()).zip(query.iter().flat_map(|it| &it.columns))
        {
            own.collation = derived
                .collation
                .to_declare(&own.name, own.ty)
                .unwrap_or_default();
            let mut modifiers = own.modifier.into_iter().chain(derived.modifier);
            if modifiers.any(|it| it.as_domain().is_some()) {
                own.modifier = derived.lasting_modifier();
            }
        }
        view
    }

    fn query_of_view(&self, text: &str) -> Bound<ViewQuery> {
        match parser::parse_stored(text)?.pop() {
            Some(Statement::Select(query)) => self.query(&query),
            _ => Err(SqlError::unsupported("SELECT INTO in a view")),
        }
    }

    /// Whether `view` reads `relation`, by way of however many other views.
    fn reads(&self, view: &View, relation: Oid) -> bool {
        let mut reached: Vec<_> = view.sources.iter().map(|it| it.relation).collect();
        let mut next = 0;
        while let Some(&oid) = reached.get(next) {
            next += 1;
            for source in self.catalog().view(oid).iter().flat_map(|it| &it.sources) {
                if !reached.contains(&source.relation) {
                    reached.push(source.relation);
                }
            }
        }
        reached.contains(&relation)
    }
}

fn columns(given: &[ResultColumn], names: &[String]) -> Bound<Vec<ViewColumn>> {
    if names.len() > given.len() {
        let message = "CREATE VIEW specifies more column names than columns";
        return refuse(SqlState::SYNTAX_ERROR, message);
    }
    let mut columns: Vec<ViewColumn> = Vec::new();
    for (place, column) in given.iter().enumerate() {
        let name = names.get(place).unwrap_or(&column.name);
        if columns.iter().any(|it| it.name == *name) {
            return Err(repeated_column(name));
        }
        if matches!(column.ty.scalar(), Type::Record | Type::Void) {
            let message = format!("column \"{name}\" has pseudo-type {}", column.ty);
            return refuse(SqlState::INVALID_TABLE_DEFINITION, message);
        }
        columns.push(ViewColumn {
            name: name.clone(),
            name_in_query: column.name.clone(),
            ty: column.ty,
            modifier: column.modifier,
            collation: column.collation.to_declare(name, column.ty)?,
            base_column: column.origin.map(|(_, number)| number),
            acl: Acl::default(),
            comment: None,
        });
    }
    Ok(columns)
}

/// Has `new` take the place of `old`, to whose columns it may only add.
fn succeed(old: &View, new: &mut View) -> Bound<()> {
    let invalid = |message| refuse(SqlState::INVALID_TABLE_DEFINITION, message);
    if new.columns.len() < old.columns.len() {
        return invalid("cannot drop columns from view".to_owned());
    }
    for (was, is) in old.columns.iter().zip(&mut new.columns) {
        let name = &was.name;
        if *name != is.name {
            return invalid(format!(
                "cannot change name of view column \"{name}\" to \"{}\"",
                is.name
            ));
        }
        if (was.ty, was.modifier) != (is.ty, is.modifier) {
            let (from, to) = (was.ty.display(was.modifier), is.ty.display(is.modifier));
            return invalid(format!(
                "cannot change data type of view column \"{name}\" from {from} to {to}"
            ));
        }
        if was.collation != is.collation {
            return invalid(format!("cannot change collation of view column \"{name}\""));
        }
        (is.acl, is.comment) = (was.acl.clone(), was.comment.clone());
    }
    (new.oid, new.owner, new.comment) = (old.oid, old.owner, old.comment.clone());
    new.acl.clone_from(&old.acl);
    new.facade.clone_from(&old.facade);
    Ok(())
}
