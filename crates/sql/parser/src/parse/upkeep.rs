//! VACUUM and ANALYZE.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::{Parsed, node, syntax_error};
use crate::ast::{Statement, Upkeep};

/// Options that only tune how upkeep is done. Shards do their own, so none has anything to change.
const UPKEEP_OPTIONS: [&str; 9] = [
    "analyze",
    "disable_page_skipping",
    "freeze",
    "full",
    "index_cleanup",
    "parallel",
    "skip_locked",
    "truncate",
    "verbose",
];

pub fn vacuum(statement: pg::VacuumStmt) -> Parsed<Statement> {
    let pg::VacuumStmt {
        options,
        rels,
        is_vacuumcmd,
    } = statement;
    for (name, _) in node::each(options, node::option)? {
        if !UPKEEP_OPTIONS.contains(&name.as_str()) {
            return Err(syntax_error(format!(
                "unrecognized VACUUM or ANALYZE option \"{name}\""
            )));
        }
    }
    let tables = node::each(rels, |node| match node {
        NodeEnum::VacuumRelation(pg::VacuumRelation {
            relation,
            oid: _,
            va_cols,
        }) => Ok(Upkeep {
            table: node::table(relation)?.name,
            columns: node::each(va_cols, node::word)?,
        }),
        other => Err(node::unsupported(&other)),
    })?;
    Ok(if is_vacuumcmd {
        Statement::Vacuum(tables)
    } else {
        Statement::Analyze(tables)
    })
}
