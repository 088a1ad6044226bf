//! The items of FROM, and of DELETE's USING.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::expression::{expression, optional, type_name};
use super::select::{location, required_query};
use super::{Parsed, nesting, node, refuse, syntax_error};
use crate::ast::{Alias, FromFunction, FromItem, Join, JoinCondition, JoinKind, TypeName};

pub fn item(node: NodeEnum) -> Parsed<FromItem> {
    let _level = nesting::descend(1)?;
    match node {
        NodeEnum::RangeVar(mut relation) => Ok(FromItem::Named {
            is_only: !relation.inh,
            alias: alias(relation.alias.take())?,
            location: location(relation.location),
            name: node::table(Some(relation))?.name,
        }),
        NodeEnum::RangeSubselect(item) => {
            let pg::RangeSubselect {
                lateral,
                subquery,
                alias: written,
            } = *item;
            Ok(FromItem::Subquery {
                query: Box::new(required_query(subquery)?),
                alias: alias(written)?,
                lateral,
            })
        }
        NodeEnum::RangeFunction(item) => functions(item),
        NodeEnum::JoinExpr(item) => Ok(FromItem::Join(Box::new(join(*item)?))),
        other => Err(node::unsupported(&other)),
    }
}

fn alias(alias: Option<pg::Alias>) -> Parsed<Option<Alias>> {
    let convert = |pg::Alias {
                       aliasname,
                       colnames,
                   }| {
        Ok(Alias {
            name: aliasname,
            columns: node::each(colnames, node::word)?,
        })
    };
    alias.map(convert).transpose()
}

fn functions(item: pg::RangeFunction) -> Parsed<FromItem> {
    let pg::RangeFunction {
        lateral: _,
        ordinality,
        is_rowsfrom: _,
        functions,
        alias: written,
        coldeflist,
    } = item;
    let mut functions = node::each(functions, function)?;
    match &mut functions[..] {
        _ if coldeflist.is_empty() => {}
        [only] if only.definitions.is_empty() && !ordinality => {
            only.definitions = node::each(coldeflist, definition)?;
        }
        _ => {
            return Err(syntax_error(
                "a column definition list must follow its own function, inside ROWS FROM()",
            ));
        }
    }
    Ok(FromItem::Functions {
        functions,
        alias: alias(written)?,
        ordinality,
    })
}

fn function(node: NodeEnum) -> Parsed<FromFunction> {
    let [call, definitions] = node::present(<[_; 2]>::try_from(node::list(node)?).ok())?;
    let definitions = definitions.node.map(node::list).transpose()?;
    Ok(FromFunction {
        call: expression(node::open(call)?)?,
        definitions: node::each(definitions.unwrap_or_default(), definition)?,
    })
}

/// Here the grammar allows a column only a name, a type and a collation.
fn definition(node: NodeEnum) -> Parsed<(String, TypeName)> {
    let NodeEnum::ColumnDef(column) = node else {
        return Err(node::unsupported(&node));
    };
    refuse([(column.coll_clause.is_some(), "COLLATE")])?;
    Ok((column.colname, type_name(column.type_name)?))
}

fn join(join: pg::JoinExpr) -> Parsed<Join> {
    let kind = match join.jointype() {
        pg::JoinType::JoinLeft => JoinKind::Left,
        pg::JoinType::JoinRight => JoinKind::Right,
        pg::JoinType::JoinFull => JoinKind::Full,
        _ => JoinKind::Inner,
    };
    let pg::JoinExpr {
        jointype: _,
        is_natural,
        larg,
        rarg,
        using_clause,
        join_using_alias,
        quals,
        alias: written,
        rtindex: _,
    } = join;
    let condition = match optional(quals)? {
        Some(condition) => JoinCondition::On(condition),
        None if is_natural => JoinCondition::Natural,
        None if using_clause.is_empty() => JoinCondition::Cross,
        None => JoinCondition::Using {
            columns: node::each(using_clause, node::word)?,
            alias: join_using_alias.map(|alias| alias.aliasname),
        },
    };
    Ok(Join {
        kind,
        left: item(node::required(larg)?)?,
        right: item(node::required(rarg)?)?,
        condition,
        alias: alias(written)?,
    })
}
