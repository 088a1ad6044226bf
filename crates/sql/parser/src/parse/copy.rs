//! COPY, to and from the client.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::{Parsed, node, refuse, select};
use crate::ast::{
    ColumnName, CommonTable, CopyIn, CopyOption, CopyOptionValue, CopyOut, Expression, FromItem,
    Location, Materialization, Output, QualifiedName, Query, QueryBody, Select, Statement,
    TableReference, WithBody,
};

pub fn copy(statement: pg::CopyStmt) -> Parsed<Statement> {
    let pg::CopyStmt {
        relation,
        query,
        attlist,
        is_from,
        is_program,
        filename,
        options,
        where_clause,
    } = statement;
    refuse([
        (is_program, "COPY with a program"),
        (!filename.is_empty(), "COPY with a file on the server"),
        (where_clause.is_some(), "COPY ... WHERE"),
    ])?;
    let options = node::each(options, option)?;
    let columns = node::each(attlist, node::word)?;
    if is_from {
        let table = node::table(relation)?.name;
        return Ok(Statement::CopyIn(CopyIn {
            table,
            columns,
            options,
        }));
    }
    let mut table = None;
    let query = Box::new(match query.map(|query| node::open(*query)).transpose()? {
        None => {
            let reference = node::table(relation)?;
            table = Some((reference.name.clone(), columns.clone()));
            select_columns(reference, columns)
        }
        Some(NodeEnum::SelectStmt(select)) => select::query(*select)?,
        Some(write) => select_returned(select::with_body(write)?),
    });
    Ok(Statement::CopyOut(CopyOut {
        query,
        table,
        options,
    }))
}

/// `WITH written AS (..) SELECT * FROM written`.
fn select_returned(body: WithBody) -> Query {
    let name = "written".to_owned();
    let table = TableReference {
        is_only: false,
        name: QualifiedName {
            schema: None,
            name: name.clone(),
        },
        alias: None,
    };
    let mut query = select_columns(table, Vec::new());
    query.with.tables.push(CommonTable {
        name,
        columns: Vec::new(),
        materialization: Materialization::Unsaid,
        body,
    });
    query
}

fn select_columns(table: TableReference, columns: Vec<String>) -> Query {
    let output = |name| Output::Expression {
        expression: Expression::Column(ColumnName::new(None, name)),
        alias: None,
    };
    let outputs = if columns.is_empty() {
        vec![Output::Star(None, Location::default())]
    } else {
        columns.into_iter().map(output).collect()
    };
    let from = vec![FromItem::Named {
        is_only: false,
        name: table.name,
        alias: None,
        location: Location::default(),
    }];
    Query::of(QueryBody::Select(Box::new(Select {
        outputs,
        from,
        ..Select::default()
    })))
}

fn option(option: NodeEnum) -> Parsed<CopyOption> {
    let (name, value) = node::option(option)?;
    let value = match value {
        None => CopyOptionValue::Absent,
        Some(NodeEnum::AStar(_)) => CopyOptionValue::AllColumns,
        Some(NodeEnum::List(list)) => CopyOptionValue::Columns(node::each(list.items, node::word)?),
        Some(constant) => CopyOptionValue::Text(node::constant_text(constant)?),
    };
    Ok(CopyOption { name, value })
}
