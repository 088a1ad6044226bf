//! CREATE INDEX and REINDEX.

use catalog::{IndexMethod, Uniqueness};
use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::{Direction, Nulls, SqlError};

use super::{check_tablespace, collation, constraint, relation, storage_options};
use crate::ast::definition::{Command, CreateIndex, IndexKey, Kind};
use crate::ast::{ColumnName, Expression};
use crate::parse::expression::expression;
use crate::parse::{Parsed, node, refuse};

pub fn create(statement: pg::IndexStmt) -> Parsed<Command> {
    // The grammar leaves the unnamed fields empty.
    let pg::IndexStmt {
        idxname,
        relation: table,
        access_method,
        table_space,
        index_params,
        index_including_params,
        options,
        where_clause,
        exclude_op_names: _,
        idxcomment: _,
        index_oid: _,
        old_number: _,
        old_create_subid: _,
        old_first_relfilelocator_subid: _,
        unique,
        nulls_not_distinct,
        primary: _,
        isconstraint: _,
        iswithoutoverlaps: _,
        deferrable: _,
        initdeferred: _,
        transformed: _,
        concurrent,
        if_not_exists,
        reset_default_tblspc: _,
    } = statement;
    check_tablespace(&table_space)?;
    let predicate = where_clause.map(|it| expression(node::open(*it)?));
    Ok(Command::CreateIndex(CreateIndex {
        name: node::non_empty(idxname),
        is_only: table.as_ref().is_some_and(|it| !it.inh),
        table: relation(table)?,
        if_not_exists,
        is_concurrent: concurrent,
        uniqueness: match unique {
            true => constraint::uniqueness(nulls_not_distinct),
            false => Uniqueness::NotUnique,
        },
        method: method(&access_method)?,
        keys: node::each(index_params, key)?,
        included: node::each(index_including_params, included)?,
        predicate: predicate.transpose()?,
        options: storage_options(options)?,
    }))
}

fn method(name: &str) -> Parsed<IndexMethod> {
    match name {
        "btree" => Ok(IndexMethod::Btree),
        "hash" => Ok(IndexMethod::Hash),
        "brin" => Ok(IndexMethod::Brin),
        "gin" => Ok(IndexMethod::Gin),
        "gist" => Ok(IndexMethod::Gist),
        _ => Err(
            SqlError::unsupported(format!("the index method \"{name}\""))
                .with_hint("Use btree, or leave the index out: answers never depend on one."),
        ),
    }
}

fn key(node: NodeEnum) -> Parsed<IndexKey> {
    let NodeEnum::IndexElem(element) = node else {
        return Err(node::unsupported(&node));
    };
    let (direction, nulls) = match element.ordering() {
        pg::SortByDir::SortbyDesc => (Direction::Descending, Nulls::First),
        _ => (Direction::Ascending, Nulls::Last),
    };
    let nulls = match element.nulls_ordering() {
        pg::SortByNulls::SortbyNullsFirst => Nulls::First,
        pg::SortByNulls::SortbyNullsLast => Nulls::Last,
        _ => nulls,
    };
    let pg::IndexElem {
        name,
        expr,
        indexcolname: _,
        collation: collation_name,
        opclass,
        opclassopts,
        ordering: _,
        nulls_ordering: _,
    } = *element;
    refuse([(!opclassopts.is_empty(), "an option of an operator class")])?;
    Ok(IndexKey {
        value: match expr {
            Some(expr) => expression(node::open(*expr)?)?,
            None => Expression::Column(ColumnName::new(None, name)),
        },
        direction,
        nulls,
        collation: collation(collation_name)?,
        operator_class: node::each(opclass, node::word)?.pop(),
    })
}

fn included(node: NodeEnum) -> Parsed<String> {
    match key(node)?.value {
        Expression::Column(column) => Ok(column.name),
        _ => Err(SqlError::unsupported("an expression in INCLUDE")),
    }
}

pub fn reindex(statement: pg::ReindexStmt) -> Parsed<Command> {
    let kind = match statement.kind() {
        pg::ReindexObjectType::ReindexObjectIndex => Kind::Index,
        pg::ReindexObjectType::ReindexObjectTable => Kind::Table,
        _ => return Err(SqlError::unsupported("REINDEX of more than a table")),
    };
    let pg::ReindexStmt {
        kind: _,
        relation: name,
        name: _,
        params,
    } = statement;
    let mut is_concurrent = false;
    for (option, value) in node::each(params, node::option)? {
        let is_on = match value.map(node::constant_text).transpose()? {
            None => true,
            Some(text) => types::wire::parse(types::Type::Boolean, &text)? == true.into(),
        };
        match &*option {
            "concurrently" => is_concurrent = is_on,
            "verbose" => {}
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "the option \"{option}\" of REINDEX"
                )));
            }
        }
    }
    let name = relation(name)?;
    Ok(Command::Reindex(crate::ast::definition::Reindex {
        kind,
        name,
        is_concurrent,
    }))
}
