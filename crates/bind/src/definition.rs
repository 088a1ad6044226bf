//! CREATE TABLE and DROP TABLE.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::TableId;
use value::{Check, Direction, Expr, Nulls, SqlError, SqlState};

use crate::Bound;
use crate::inputs::{Inference, Inputs};
use crate::relation::{Schema, column_named, repeated_column, table};
use crate::scope::{Clause, Scope};
use crate::type_name::named_type;
use schema::{
    Column, Constraint, Index, IndexKey, IndexMethod, IndexState, Namespace, Oid, Rule, Source,
    Table, Uniqueness,
};
use syntax::ast::{ColumnDefinition, ConstraintKind, CreateTable, QualifiedName};

/// PostgreSQL's limit.
const MAX_COLUMNS: usize = 1600;

struct PrimaryKey {
    name: String,
    columns: Vec<usize>,
}

pub fn table_to_create(
    create: &CreateTable,
    oid: Oid,
    id: TableId,
    tables: &Namespace,
) -> Bound<Table> {
    let name = create.name.name.clone();
    if Schema::of(&create.name)? != Schema::Public {
        let message = format!("permission denied to create \"{}\"", create.name);
        return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    }
    if tables.relation(None, &name).is_some() {
        return Err(SqlError::new(
            SqlState::DUPLICATE_TABLE,
            format!("relation \"{name}\" already exists"),
        ));
    }
    let mut inputs = Inputs::new(&[], Inference::FirstUse);
    let mut scope = Scope::new(tables, &mut inputs);
    let mut columns = columns(&create.columns, &mut scope)?;
    let mut names = ConstraintNames::given_in(create)?;
    let checks = checks(create, &columns, &mut names, &mut scope)?;
    let primary_key = primary_key(create, &columns, &mut names)?;
    for (position, column) in columns.iter_mut().enumerate() {
        column.is_not_null =
            create.columns[position].not_null || primary_key.columns.contains(&position);
    }
    let nth = |place: usize| Oid(oid.0 + Oid::STEP * place as u32);
    let rules = checks
        .into_iter()
        .map(|it| (it.name, Rule::Check(it.condition)));
    let rules = rules.chain([(primary_key.name.clone(), Rule::PrimaryKey(nth(1)))]);
    let constraints = rules.enumerate().map(|(place, (name, rule))| Constraint {
        oid: nth(2 + place),
        name,
        rule,
        is_validated: true,
        comment: None,
    });
    let keys = primary_key.columns.iter().map(|&column| IndexKey {
        value: Expr::Column(column),
        ty: columns[column].ty,
        direction: Direction::Ascending,
        nulls: Nulls::Last,
        operator_class: None,
    });
    let index = Index {
        oid: nth(1),
        name: primary_key.name,
        id,
        keys: keys.collect(),
        included: Vec::new(),
        predicate: None,
        uniqueness: Uniqueness::NullsDistinct,
        state: IndexState::Ready,
        method: IndexMethod::Btree,
        options: Vec::new(),
        comment: None,
    };
    Ok(Table {
        columns,
        key: primary_key.columns,
        primary_index: Some(index),
        constraints: constraints.collect(),
        ..Table::new(oid, Oid::PUBLIC_SCHEMA, &name, "postgres", id)
    })
}

pub fn table_to_drop(name: &QualifiedName, tables: &Namespace) -> Bound<Rc<Table>> {
    Schema::of(name)?;
    table(name, tables).map_err(|mut error| {
        if error.state == SqlState::UNDEFINED_TABLE {
            error.message = format!("table \"{}\" does not exist", name.name);
        }
        error
    })
}

fn columns(definitions: &[ColumnDefinition], scope: &mut Scope<'_>) -> Bound<Vec<Column>> {
    if definitions.len() > MAX_COLUMNS {
        let message = format!("tables can have at most {MAX_COLUMNS} columns");
        return Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, message));
    }
    scope.enter(Clause::Stored("DEFAULT expressions"));
    let mut columns = Vec::new();
    for definition in definitions {
        if column_named(&columns, &definition.name).is_some() {
            return Err(repeated_column(&definition.name));
        }
        let (ty, modifier) = named_type(&scope.names, &definition.type_name)?;
        let mut column = Column {
            modifier,
            number: columns.len() as i16 + 1,
            ..Column::new(&definition.name, ty)
        };
        if let Some(default) = &definition.default {
            column.source = Source::Default(scope.assigned(default, &column)?);
        }
        columns.push(column);
    }
    Ok(columns)
}

fn primary_key(
    create: &CreateTable,
    columns: &[Column],
    names: &mut ConstraintNames,
) -> Bound<PrimaryKey> {
    let table = &create.name.name;
    let mut declared = create
        .constraints
        .iter()
        .filter_map(|constraint| match &constraint.kind {
            ConstraintKind::PrimaryKey(columns) => Some((&constraint.name, columns)),
            ConstraintKind::Check(_) => None,
        });
    let Some((name, key_columns)) = declared.next() else {
        let error = SqlError::unsupported("a table with no primary key");
        return Err(error.with_hint("Add a PRIMARY KEY: it decides which shard holds each row."));
    };
    if declared.next().is_some() {
        let message = format!("multiple primary keys for table \"{table}\" are not allowed");
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    let name = name
        .clone()
        .unwrap_or_else(|| names.invent(&format!("{table}_pkey")));
    let mut key = PrimaryKey {
        name,
        columns: Vec::new(),
    };
    for name in key_columns {
        let Some(column) = column_named(columns, name) else {
            let message = format!("column \"{name}\" named in key does not exist");
            return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
        };
        if key.columns.contains(&column) {
            let message = format!("column \"{name}\" appears twice in primary key constraint");
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        key.columns.push(column);
    }
    Ok(key)
}

fn checks(
    create: &CreateTable,
    columns: &[Column],
    names: &mut ConstraintNames,
    scope: &mut Scope<'_>,
) -> Bound<Vec<Check>> {
    let table = &create.name.name;
    let draft = Table {
        columns: columns.to_vec(),
        ..Table::new(
            Oid(0),
            Oid::PUBLIC_SCHEMA,
            &create.name.name,
            "",
            TableId(0),
        )
    };
    scope
        .enter(Clause::Stored("check constraints"))
        .add_table(&Rc::new(draft), None);
    let mut checks = Vec::new();
    for constraint in &create.constraints {
        let ConstraintKind::Check(condition) = &constraint.kind else {
            continue;
        };
        let condition = scope.condition("CHECK", condition)?;
        let name = constraint.name.clone().unwrap_or_else(|| {
            names.invent(&match Vec::from_iter(columns_read(&condition))[..] {
                [only] => format!("{table}_{}_check", columns[only].name),
                _ => format!("{table}_check"),
            })
        });
        checks.push(Check { name, condition });
    }
    checks.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(checks)
}

fn columns_read(expr: &Expr) -> BTreeSet<usize> {
    match expr {
        Expr::Column(column) => BTreeSet::from([*column]),
        _ => expr.operands().iter().flat_map(columns_read).collect(),
    }
}

/// The names that one table's constraints have taken.
struct ConstraintNames(BTreeSet<String>);

impl ConstraintNames {
    fn given_in(create: &CreateTable) -> Bound<Self> {
        let mut taken = BTreeSet::new();
        for name in create
            .constraints
            .iter()
            .filter_map(|constraint| constraint.name.as_ref())
        {
            if !taken.insert(name.clone()) {
                let message = format!(
                    "constraint \"{name}\" for relation \"{}\" already exists",
                    create.name.name
                );
                return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
            }
        }
        Ok(Self(taken))
    }

    /// The first of `stem`, `stem1`, `stem2` and so on that is free.
    fn invent(&mut self, stem: &str) -> String {
        let mut name = stem.to_owned();
        let mut suffix = 0;
        while !self.0.insert(name.clone()) {
            suffix += 1;
            name = format!("{stem}{suffix}");
        }
        name
    }
}
