//! CREATE TABLE.

use catalog::{Acl, Column, Constraint, Index, Oid, Privileges, Relation, Rule, Source, Table};
use parser::ast::Query;
use parser::ast::definition::{self as ast, ConstraintKind, CreateTable, Kind, Like, TableElement};
use types::{Expr, SqlState};

use super::column::append;
use super::editor::{Editor, wrong_kind};
use super::expression::renumbered;
use super::{Hold, options, refuse};
use crate::Bound;

impl Editor<'_> {
    pub fn create_table(&mut self, create: &CreateTable) -> Bound<()> {
        let (schema, name) = (self.home_of(&create.name)?, &create.name.name);
        let checked = self.check_relation_name(schema, name);
        if self.excuse(create.if_not_exists, checked)?.is_none() {
            return Ok(());
        }
        self.check_type_name(schema, name)?;
        let (oid, id) = (self.new_oid(), self.new_storage(schema));
        let mut table = Table::new(oid, schema, name, self.user(), id);
        table.persistence = create.persistence;
        table.on_commit = super::temporary::on_commit(create, schema)?;
        options::set(Kind::Table, &mut table.options, &create.options)?;

        // All columns come first, since anything else may name any of them.
        let mut firsts = Vec::new();
        let inherited = create.partition_of.as_ref().map(|(parent, _)| {
            let including = parser::ast::definition::LikeParts {
                defaults: true,
                generated: true,
                ..Default::default()
            };
            TableElement::Like(Like {
                table: parent.clone(),
                including,
            })
        });
        let elements = || inherited.iter().chain(&create.elements);
        for element in elements() {
            firsts.push(table.columns.len());
            for column in self.columns_of(element)? {
                append(&mut table, column)?;
            }
            self.hold_models(element, create)?;
        }
        self.put(table);
        let mut constraints = Vec::new();
        for (element, &first) in elements().zip(&firsts) {
            match element {
                TableElement::Column(column) => {
                    constraints.extend(&column.constraints);
                    if let Some(source) = &column.source {
                        self.change_table(oid, |it, table| it.set_source(table, first, source))?;
                    }
                }
                TableElement::Constraint(constraint) => constraints.push(constraint),
                TableElement::Like(like) => self.copy_parts(like, oid, first)?,
                TableElement::ColumnsOf(..) => {}
            }
        }
        self.check_generated_columns(&self.table(oid))?;
        if let Some((strategy, keys)) = &create.partition_by {
            self.partition_by(oid, *strategy, keys)?;
        }
        if let Some((parent, bound)) = &create.partition_of {
            self.attach_partition(self.find(Kind::Table, parent)?, oid, bound, true)?;
        }
        self.add_first_constraints(oid, constraints)
    }

    /// Keeps the relations whose columns it copies as they are, since their rows are often copied
    /// next, by position. A query that is run is checked as any other, and needs no lock.
    fn hold_models(&mut self, element: &TableElement, create: &CreateTable) -> Bound<()> {
        let models = match element {
            TableElement::Like(like) => vec![self.relation(&like.table)?.oid()],
            TableElement::ColumnsOf(query, _) if create.source.is_none() => {
                let needs = self.query(query)?.needs;
                let is_relation = |oid: &Oid| self.catalog().relation(*oid).is_some();
                needs.objects().filter(is_relation).collect()
            }
            _ => Vec::new(),
        };
        for model in models {
            self.held.entry(model).or_insert(Hold::Rely);
        }
        Ok(())
    }

    fn columns_of(&self, element: &TableElement) -> Bound<Vec<Column>> {
        match element {
            TableElement::Column(definition) => Ok(vec![self.bare_column(definition)?]),
            TableElement::Constraint(_) => Ok(Vec::new()),
            TableElement::Like(like) => self.columns_like(like),
            TableElement::ColumnsOf(query, names) => self.columns_of_query(query, names),
        }
    }

    fn columns_of_query(&self, query: &Query, names: &[String]) -> Bound<Vec<Column>> {
        let given = self.query(query)?.columns;
        if names.len() > given.len() {
            return refuse(
                SqlState::SYNTAX_ERROR,
                "too many column names were specified",
            );
        }
        let columns = given.iter().enumerate().map(|(place, it)| {
            let name = names.get(place).unwrap_or(&it.name);
            Ok(Column {
                modifier: it.modifier,
                collation: it.collation.to_declare(name, it.ty)?,
                ..Column::new(name, it.ty)
            })
        });
        columns.collect()
    }

    fn columns_like(&self, Like { table, including }: &Like) -> Bound<Vec<Column>> {
        let comment = |it: &Option<String>| it.clone().filter(|_| including.comments);
        let model = self.relation(table)?;
        if !matches!(model, Relation::Index(..)) {
            self.require(Privileges::SELECT, model.oid())?;
        }
        Ok(match model {
            Relation::Table(model) => (model.visible_columns())
                .map(|(_, column)| Column {
                    source: Source::Null,
                    is_reservable: false,
                    missing: None,
                    acl: Acl::default(),
                    comment: comment(&column.comment),
                    ..column.clone()
                })
                .collect(),
            Relation::View(model) => (model.columns.iter())
                .map(|column| Column {
                    modifier: column.modifier,
                    collation: column.collation.clone(),
                    comment: comment(&column.comment),
                    ..Column::new(&column.name, column.ty)
                })
                .collect(),
            _ => return Err(wrong_kind(&table.name, Kind::Table)),
        })
    }

    /// Copies what `LIKE` includes, for columns that begin at `first`.
    fn copy_parts(&mut self, like: &Like, oid: Oid, first: usize) -> Bound<()> {
        // By now the new table may hide its model.
        let found = (self.given.names).relation(like.table.schema.as_deref(), &like.table.name);
        let Some(Relation::Table(model)) = found else {
            return Ok(());
        };
        let (model, including) = (model.clone(), like.including);
        let place =
            |old: usize| first + model.visible_columns().take_while(|it| it.0 < old).count();
        self.change_table(oid, |editor, table| {
            for (old, column) in model.visible_columns() {
                table.columns[place(old)].source = match &column.source {
                    Source::Default(it) if including.defaults => Source::Default(it.clone()),
                    Source::Generated(it) if including.generated => {
                        Source::Generated(renumbered(it, &place))
                    }
                    Source::Identity(when, sequence) if including.identity => {
                        Source::Identity(*when, editor.copy_sequence(*sequence, table, place(old)))
                    }
                    _ => Source::Null,
                };
            }
        });
        let comment = |it: &Option<String>| it.clone().filter(|_| including.comments);
        for check in model.constraints.iter().filter(|_| including.checks) {
            if let Rule::Check(condition) = &check.rule {
                let copy = Constraint {
                    is_no_inherit: check.is_no_inherit,
                    oid: self.new_oid(),
                    name: check.name.clone(),
                    rule: Rule::Check(renumbered(condition, &place)),
                    is_validated: true,
                    comment: comment(&check.comment),
                };
                self.attach_constraint(oid, copy)?;
            }
        }
        let indexes = model.all_indexes().filter(|it| it.is_complete());
        for index in indexes.filter(|_| including.indexes) {
            let mut copy = Index {
                oid: self.new_oid(),
                id: self.new_storage(self.table(oid).schema),
                included: index.included.iter().map(|&it| place(it)).collect(),
                comment: comment(&index.comment),
                ..index.clone()
            };
            let values = copy.keys.iter_mut().map(|key| &mut key.value);
            (values.chain(&mut copy.predicate))
                .for_each(|it: &mut Expr| *it = renumbered(it, &place));
            let kept = model
                .constraints
                .iter()
                .find(|it| it.index() == Some(index.oid));
            self.attach_copy(oid, copy, kept.map(|it| &it.rule))?;
        }
        Ok(())
    }

    /// In PostgreSQL's order, which decides their names. A key that repeats another is left out.
    fn add_first_constraints(&mut self, table: Oid, mut all: Vec<&ast::Constraint>) -> Bound<()> {
        all.sort_by_key(|constraint| match constraint.kind {
            ConstraintKind::Check(_) => 0,
            ConstraintKind::PrimaryKey(_) => 1,
            ConstraintKind::Unique(_) => 2,
            ConstraintKind::ForeignKey(_) => 3,
        });
        let mut distinct: Vec<ast::Constraint> = Vec::new();
        for constraint in all {
            let twin = distinct
                .iter_mut()
                .find(|it| match (&it.kind, &constraint.kind) {
                    (
                        ConstraintKind::PrimaryKey(a) | ConstraintKind::Unique(a),
                        ConstraintKind::Unique(b),
                    ) => a == b,
                    _ => false,
                });
            match twin {
                Some(twin) => twin.name = twin.name.take().or(constraint.name.clone()),
                // An empty table breaks no rule.
                None => distinct.push(ast::Constraint {
                    is_not_valid: false,
                    ..constraint.clone()
                }),
            }
        }
        (distinct.iter()).try_for_each(|constraint| self.add_constraint(table, constraint))
    }
}
