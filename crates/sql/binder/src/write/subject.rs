//! What a write names: a table, a view that only picks among the rows and columns of one, or a view whose
//! triggers or rules take the write over.

use std::rc::Rc;

use catalog::{Extent, Privileges, Table, TriggerEvent, View};
use parser::ast::QualifiedName;
use types::{Expr, Operation, SqlError, SqlState};

use crate::algebra::Relation;
use crate::query::{Views, replace};
use crate::relation::{Named, repeated_column, target_column};
use crate::scope::{Item, ItemColumn, Scope};
use crate::{Bound, ResultColumn};

pub struct Subject {
    pub table: Rc<Table>,
    view: Option<Through>,
    /// Present if the statement is part of a standard body.
    known: Option<Known>,
    /// If `table` is a view's facade, and its rows are to be chosen from: those.
    rows: Option<Relation>,
}

/// The subject as a body knows it, which is as it was when the body was made.
struct Known {
    name: QualifiedName,
    /// Each one's value is its position in the table or the view.
    columns: Vec<ItemColumn>,
}

/// What a statement does to its subject.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    Insert,
    Update,
    Delete,
    Merge,
    Copy,
}

impl Verb {
    fn words(self) -> &'static str {
        match self {
            Self::Insert => "insert into",
            Self::Update => "update",
            Self::Delete => "delete from",
            Self::Merge => "merge into",
            Self::Copy => "copy to",
        }
    }

    /// That of `view`, if a trigger or a rule of its own stands in for this. As in PostgreSQL, a trigger
    /// does so even where it does not fire, and the write then changes nothing.
    fn facade(self, view: &View, role: catalog::ReplicationRole) -> Option<&Rc<Table>> {
        let event = match self {
            Self::Insert | Self::Copy => TriggerEvent::Insert,
            Self::Update => TriggerEvent::Update,
            Self::Delete => TriggerEvent::Delete,
            Self::Merge => return None,
        };
        view.facade.as_ref().filter(|it| {
            it.has_trigger_instead_of(event)
                || self != Self::Copy && it.rules_on(event, role).next().is_some()
        })
    }
}

/// A view, in terms of its table's stored row.
struct Through {
    oid: catalog::Oid,
    name: String,
    columns: Vec<ItemColumn>,
    conditions: Vec<Expr>,
}

impl Scope<'_> {
    pub(super) fn subject(&mut self, name: &QualifiedName, verb: Verb) -> Bound<Subject> {
        let refusal = |message| Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        let found = self.relation_named(name)?;
        self.need_to_find(&found);
        let mut subject = match found {
            Named::Table(table) if table.materialized.is_some() => refusal(format!(
                "cannot change materialized view \"{}\"",
                table.name
            )),
            Named::Table(table) => Ok(self.directly(table, None)),
            Named::View(ref view)
                if let Some(facade) = verb.facade(view, self.resolver.replication_role()) =>
            {
                let rows = matches!(verb, Verb::Update | Verb::Delete)
                    .then(|| self.expand_view(view, &view.name))
                    .transpose()?;
                // Whatever the view joins is no part of the statement's own FROM.
                let rows = rows.map(|it| Relation::Project {
                    outputs: (0..it.columns.len()).map(Expr::Column).collect(),
                    input: it.relation.into(),
                });
                let mut facade = facade.clone();
                self.resolver.settle_domains(&mut facade);
                Ok(self.directly(facade, rows))
            }
            Named::View(view) => self.through(&view, verb),
            Named::Sequence(_) => refusal(format!("cannot change sequence \"{}\"", name.name)),
            Named::System(it) if !self.resolver.is_superuser() => {
                Err(catalog::denied_for("table", it.name()))
            }
            Named::System(_) => refusal(format!("\"{name}\" is not a table")),
        }?;
        if !matches!(self.views, Views::Outside) {
            subject.known = Some(self.known_as(name, &subject));
        }
        Ok(subject)
    }

    fn known_as(&mut self, name: &QualifiedName, subject: &Subject) -> Known {
        let (oid, columns): (_, Vec<_>) = match &subject.view {
            Some(view) => {
                let shown = view.columns.iter().map(|it| it.description.clone());
                (view.oid, shown.enumerate().collect())
            }
            None => {
                let shown = subject.table.visible_columns();
                let shown = shown.map(|(at, it)| (at, ResultColumn::like(it)));
                (subject.table.oid, shown.collect())
            }
        };
        let mut item = Item {
            columns: columns.into_iter().map(ItemColumn::at).collect(),
            ..Item::default()
        };
        self.views.know_columns(name, Some(oid), &mut item, 0);
        self.note_target(oid);
        Known {
            name: name.clone(),
            columns: item.columns,
        }
    }

    fn directly(&self, table: Rc<Table>, rows: Option<Relation>) -> Subject {
        for trigger in &table.triggers {
            self.resolver.routine(trigger.function);
        }
        Subject {
            table,
            view: None,
            known: None,
            rows,
        }
    }

    fn through(&mut self, view: &Rc<View>, verb: Verb) -> Bound<Subject> {
        if std::iter::successors(Some(view), |it| self.resolver.view(it.base?))
            .any(|it| verb.facade(it, self.resolver.replication_role()).is_some())
        {
            return Err(SqlError::unsupported(
                "writing through one view to another that has an INSTEAD OF trigger or a rule",
            ));
        }
        let (query, name) = (self.expand_view(view, &view.name)?, view.name.clone());
        let mut conditions = Vec::new();
        let flat = match self.resolver.is_writable(view.oid) {
            true => flatten(query.relation, &mut conditions)?,
            false => None,
        };
        let Some((table, values)) = flat else {
            let message = format!("cannot {} view \"{name}\"", verb.words());
            return Err(
                SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_detail(
                    "Only a view that picks rows and columns of one table can be changed.",
                ),
            );
        };
        let column = |(description, value)| ItemColumn {
            description,
            value,
            source: None,
        };
        let view = Some(Through {
            oid: view.oid,
            name,
            columns: query.columns.into_iter().zip(values).map(column).collect(),
            conditions,
        });
        Ok(Subject {
            table,
            view,
            known: None,
            rows: None,
        })
    }

    /// Notes the need of `privilege` on the stored columns at `positions`, or on any if there are none.
    pub(super) fn need_on(
        &mut self,
        subject: &Subject,
        privilege: Privileges,
        positions: &[usize],
    ) {
        for column in subject.known.iter().flat_map(|it| &it.columns) {
            if subject
                .stored_at(column)
                .is_some_and(|it| positions.contains(&it))
            {
                self.views.note_read(column.source);
            }
        }
        let extent = |&position: &usize| match &subject.view {
            None => Extent::Column(subject.table.columns[position].number),
            Some(view) => {
                let mut numbered = view.columns.iter().zip(1..);
                let found = numbered.find(|(it, _)| it.value == Expr::Column(position));
                found.map_or(Extent::Whole, |(_, number)| Extent::Column(number))
            }
        };
        if matches!(privilege, Privileges::INSERT | Privileges::UPDATE) {
            let assigned = (privilege == Privileges::UPDATE).then_some(positions);
            for routine in self
                .resolver
                .routines_run_by_write(&subject.table, assigned)
            {
                self.need_to_execute(routine);
            }
        }
        let any = positions.is_empty().then_some(Extent::AnyColumn);
        if subject.table.is_facade() {
            return positions
                .iter()
                .map(extent)
                .chain(any)
                .for_each(|it| self.need(privilege, subject.table.oid, it));
        }
        let named = subject.view.as_ref().map_or(subject.table.oid, |it| it.oid);
        self.need_to_write(
            privilege,
            named,
            positions.iter().map(extent).chain(any).collect(),
        );
    }

    /// Puts the table's stored columns next in the level's row, under the subject's names.
    pub(super) fn add_subject(&mut self, subject: &Subject, alias: Option<&str>) -> Relation {
        let (first, rows) = (self.level().width, self.add_as_it_is(subject, alias));
        let Some(Known { name, columns }) = &subject.known else {
            return rows;
        };
        let item = self
            .level_mut()
            .items
            .last_mut()
            .expect("it was just added");
        let now = std::mem::take(&mut item.columns);
        for known in columns {
            let present = match subject.view {
                Some(_) => now.get(position_of(known)),
                None => now
                    .iter()
                    .find(|it| it.value == Expr::Column(first + position_of(known))),
            };
            if let Some(mut column) = present.cloned() {
                column.description.name.clone_from(&known.description.name);
                column.source = known.source;
                item.columns.push(column);
            }
        }
        (item.own_columns, item.is_target) = (Some(now), true);
        if alias.is_none() {
            item.name = Some(name.name.clone());
            item.schema = name.schema.clone().or(item.schema.take());
        }
        rows
    }

    fn add_as_it_is(&mut self, subject: &Subject, alias: Option<&str>) -> Relation {
        let Some(view) = &subject.view else {
            let stored = self.add_table(&subject.table, alias);
            if let Some(item) = self
                .level_mut()
                .items
                .last_mut()
                .filter(|_| subject.table.is_facade())
            {
                (item.stored, item.oid) = (None, None);
            }
            return subject.rows.clone().unwrap_or(stored);
        };
        let (first, rows) = (self.level().width, Relation::Scan(subject.table.clone()));
        let mut columns = view.columns.clone();
        for column in &mut columns {
            replace(&mut column.value, &mut |part| match part {
                Expr::Column(position) => Some(Expr::Column(first + position)),
                _ => None,
            });
        }
        let item = Item {
            name: Some(alias.unwrap_or(&view.name).to_owned()),
            columns,
            ..Item::default()
        };
        self.add_item(item, &rows);
        rows
    }
}

impl Subject {
    pub fn is_view(&self) -> bool {
        self.view.is_some()
    }

    pub fn view_name(&self) -> Option<&str> {
        self.view.as_ref().map(|view| &*view.name)
    }

    /// The stored column that a statement names in order to give it a value.
    pub fn column(&self, name: &str) -> Bound<usize> {
        let mut known = self.known.iter().flat_map(|it| &it.columns);
        let then = known.find(|it| it.description.name == name);
        if let Some(position) = then.and_then(|it| self.stored_at(it)) {
            return Ok(position);
        }
        let Some(Through {
            name: view,
            columns,
            ..
        }) = &self.view
        else {
            return target_column(&self.table, name);
        };
        let (state, message) = match columns.iter().find(|it| it.description.name == name) {
            Some(ItemColumn {
                value: Expr::Column(position),
                ..
            }) => return Ok(*position),
            Some(_) => (
                SqlState::FEATURE_NOT_SUPPORTED,
                format!("cannot change column \"{name}\" of view \"{view}\""),
            ),
            None => (
                SqlState::UNDEFINED_COLUMN,
                format!("column \"{name}\" of relation \"{view}\" does not exist"),
            ),
        };
        Err(SqlError::new(state, message))
    }

    /// Where one of the [`Known`] columns is stored, unless a view computes it.
    fn stored_at(&self, known: &ItemColumn) -> Option<usize> {
        match self
            .view
            .as_ref()
            .map(|it| &it.columns[position_of(known)].value)
        {
            None => Some(position_of(known)),
            Some(Expr::Column(position)) => Some(*position),
            Some(_) => None,
        }
    }

    /// The columns that are named, or else the leading ones, as far as they can be given values.
    pub fn columns(&self, names: &[String]) -> Bound<Vec<usize>> {
        let mut targets = Vec::new();
        for name in names {
            let column = self.column(name)?;
            if targets.contains(&column) {
                return Err(repeated_column(name));
            }
            targets.push(column);
        }
        match &self.view {
            _ if !names.is_empty() => {}
            None => targets.extend(self.table.visible_columns().map(|(it, _)| it)),
            Some(view) => {
                for column in &view.columns {
                    match column.value {
                        Expr::Column(it) if !targets.contains(&it) => targets.push(it),
                        _ => break,
                    }
                }
            }
        }
        Ok(targets)
    }

    /// Narrows a statement's filter to the rows that the view shows.
    pub fn restrict(&self, filter: Option<Expr>) -> Option<Expr> {
        match &self.view {
            Some(view) if !view.conditions.is_empty() => {
                let all = view.conditions.iter().cloned().chain(filter);
                Some(Expr::Apply(Operation::And, all.collect()))
            }
            _ => filter,
        }
    }
}

fn position_of(known: &ItemColumn) -> usize {
    match known.value {
        Expr::Column(position) => position,
        _ => unreachable!("a relation's own columns are plain"),
    }
}

/// The one table whose rows `relation` gives, if it does just that, and its columns in their terms.
fn flatten(
    relation: Relation,
    conditions: &mut Vec<Expr>,
) -> Bound<Option<(Rc<Table>, Vec<Expr>)>> {
    let (input, condition, outputs) = match relation {
        Relation::Scan(table) => {
            let columns = (0..table.columns.len()).map(Expr::Column).collect();
            return Ok(Some((table, columns)));
        }
        Relation::Sort { input, .. } => (input, None, None),
        Relation::Filter { input, condition } => (input, Some(condition), None),
        Relation::Project { input, outputs } => (input, None, Some(outputs)),
        _ => return Ok(None),
    };
    let Some((table, columns)) = flatten(*input, conditions)? else {
        return Ok(None);
    };
    let restate = |expr| restate(expr, &columns);
    conditions.extend(condition.map(restate).transpose()?);
    let outputs = outputs.map(|outputs| outputs.into_iter().map(restate).collect());
    Ok(Some((table, outputs.transpose()?.unwrap_or(columns))))
}

/// Building on what is itself computed could double an expression with each view.
fn restate(mut expr: Expr, columns: &[Expr]) -> Bound<Expr> {
    let (is_computed, mut builds_on_computed) = (!expr.operands().is_empty(), false);
    replace(&mut expr, &mut |part| {
        let Expr::Column(position) = part else {
            return None;
        };
        builds_on_computed |= is_computed && !columns[*position].operands().is_empty();
        Some(columns[*position].clone()).filter(|_| !builds_on_computed)
    });
    match builds_on_computed {
        true => Err(SqlError::unsupported(
            "writing through a view that uses the computed columns of another",
        )),
        false => Ok(expr),
    }
}
