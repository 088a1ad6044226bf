//! The small nodes that every kind of statement shares, and names for those we refuse.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::SqlError;

use super::{Parsed, refuse, syntax_error};
use crate::ast::{QualifiedName, TableReference};

pub fn open(node: pg::Node) -> Parsed<NodeEnum> {
    present(node.node)
}

pub fn required(node: Option<Box<pg::Node>>) -> Parsed<NodeEnum> {
    open(*present(node)?)
}

/// A field that the grammar always fills.
pub fn present<T>(field: Option<T>) -> Parsed<T> {
    field.ok_or_else(|| syntax_error("incomplete statement"))
}

pub fn each<T>(nodes: Vec<pg::Node>, convert: impl Fn(NodeEnum) -> Parsed<T>) -> Parsed<Vec<T>> {
    let mut converted = nodes
        .into_iter()
        .map(|node| convert(open(node)?))
        .collect::<Parsed<Vec<_>>>()?;
    // It was collected into the memory of the nodes, which are many times as large.
    converted.shrink_to_fit();
    Ok(converted)
}

pub fn list(node: NodeEnum) -> Parsed<Vec<pg::Node>> {
    match node {
        NodeEnum::List(pg::List { items }) => Ok(items),
        other => Err(unsupported(&other)),
    }
}

pub fn word(node: NodeEnum) -> Parsed<String> {
    match node {
        NodeEnum::String(pg::String { sval }) => Ok(sval),
        other => Err(unsupported(&other)),
    }
}

/// A constant in a setting or an option, as text.
pub fn constant_text(node: NodeEnum) -> Parsed<String> {
    use pg::a_const::Val;
    match node {
        NodeEnum::AConst(pg::AConst {
            val,
            isnull: _,
            location: _,
        }) => match present(val)? {
            Val::Ival(integer) => Ok(integer.ival.to_string()),
            Val::Fval(number) => Ok(number.fval),
            Val::Boolval(boolean) => Ok(boolean.boolval.to_string()),
            Val::Sval(string) => Ok(string.sval),
            Val::Bsval(_) => Err(SqlError::unsupported("a bit string")),
        },
        NodeEnum::Integer(integer) => Ok(integer.ival.to_string()),
        NodeEnum::Float(number) => Ok(number.fval),
        NodeEnum::Boolean(boolean) => Ok(boolean.boolval.to_string()),
        other => word(other),
    }
}

/// An option's name and its value, if it has one.
pub fn option(node: NodeEnum) -> Parsed<(String, Option<NodeEnum>)> {
    let NodeEnum::DefElem(option) = node else {
        return Err(unsupported(&node));
    };
    let pg::DefElem {
        defnamespace,
        defname,
        arg,
        defaction: _,
        location: _,
        arg_location: _,
    } = *option;
    refuse([(!defnamespace.is_empty(), "a qualified option")])?;
    Ok((defname, arg.map(|value| open(*value)).transpose()?))
}

pub fn qualified_name(mut words: Vec<String>) -> Parsed<QualifiedName> {
    let name = present(words.pop())?;
    let schema = words.pop();
    if !words.is_empty() {
        return Err(super::database_names::refusal());
    }
    Ok(QualifiedName { schema, name })
}

pub fn table(relation: Option<pg::RangeVar>) -> Parsed<TableReference> {
    let pg::RangeVar {
        catalogname,
        schemaname,
        relname,
        inh,
        relpersistence,
        alias,
        location: _,
    } = present(relation)?;
    let (alias, column_aliases) = alias
        .map(
            |pg::Alias {
                 aliasname,
                 colnames,
             }| (aliasname, colnames),
        )
        .unzip();
    if !catalogname.is_empty() {
        return Err(super::database_names::refusal());
    }
    refuse([
        (relpersistence == "u", "UNLOGGED here"),
        (
            column_aliases.is_some_and(|names| !names.is_empty()),
            "a list of column aliases",
        ),
    ])?;
    let name = QualifiedName {
        schema: non_empty(schemaname),
        name: relname,
    };
    Ok(TableReference {
        is_only: !inh,
        name,
        alias,
    })
}

/// The grammar writes a missing name as an empty one.
pub fn non_empty(name: String) -> Option<String> {
    (!name.is_empty()).then_some(name)
}

pub fn unsupported(node: &NodeEnum) -> SqlError {
    let feature = match node {
        NodeEnum::AStar(_) => "* inside an expression",
        NodeEnum::CollateClause(_) => "COLLATE",

        NodeEnum::CurrentOfExpr(_) => "WHERE CURRENT OF",
        NodeEnum::MultiAssignRef(_) => "assignment to a list of columns",
        NodeEnum::RangeTableSample(_) => "TABLESAMPLE",
        other => return SqlError::unsupported(name_in_grammar(other)),
    };
    SqlError::unsupported(feature)
}

/// Turns `AlterTableStmt(..)` into `ALTER TABLE`, which serves for most of the grammar's nodes.
fn name_in_grammar(node: &NodeEnum) -> String {
    let printed = format!("{node:?}");
    let variant = printed.split('(').next().unwrap_or_default();
    in_words(variant.trim_end_matches("Stmt"))
}

/// Turns `AlterTable` into `ALTER TABLE`.
pub fn in_words(camel_case: &str) -> String {
    let mut name = String::new();
    for letter in camel_case.chars() {
        if letter.is_ascii_uppercase() && !name.is_empty() {
            name.push(' ');
        }
        name.push(letter.to_ascii_uppercase());
    }
    name
}
