//! EXPLAIN and its options.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::{SqlError, SqlState, Type, Value, wire};

use super::{Parsed, node, statement, syntax_error};
use crate::ast::{Explain, ExplainFormat, Statement};

pub fn explain(pg::ExplainStmt { query, options }: pg::ExplainStmt, text: &str) -> Parsed<Explain> {
    let subject = statement(node::required(query)?, text)?;
    use Statement::{Delete, Insert, Merge, Select, Update};
    if !matches!(
        subject,
        Select(_) | Insert(_) | Update(_) | Delete(_) | Merge(_)
    ) {
        return Err(SqlError::unsupported("EXPLAIN of this statement")
            .with_hint("Explain the query that is inside it."));
    }
    let mut explain = Explain {
        subject,
        analyze: false,
        is_timed: true,
        shows_costs: true,
        is_verbose: false,
        format: ExplainFormat::Text,
    };
    for option in options {
        let (name, value) = named_value(node::open(option)?)?;
        match name.as_str() {
            "analyze" => explain.analyze = truth(&name, &value)?,
            "timing" | "summary" => explain.is_timed &= truth(&name, &value)?,
            "costs" => explain.shows_costs = truth(&name, &value)?,
            "verbose" => explain.is_verbose = truth(&name, &value)?,
            "format" => explain.format = format(&value)?,
            // These ask for more of what is always shown in full, or of what there is none of.
            "settings" | "buffers" | "wal" => drop(truth(&name, &value)?),
            _ => {
                return Err(syntax_error(format!(
                    "unrecognized EXPLAIN option \"{name}\""
                )));
            }
        }
    }
    Ok(explain)
}

fn named_value(option: NodeEnum) -> Parsed<(String, String)> {
    let NodeEnum::DefElem(option) = option else {
        return Err(node::unsupported(&option));
    };
    let value = match option.arg.and_then(|it| it.node) {
        None => "true".to_owned(),
        Some(NodeEnum::String(text)) => text.sval,
        Some(NodeEnum::Integer(number)) => number.ival.to_string(),
        Some(NodeEnum::Boolean(truth)) => truth.boolval.to_string(),
        Some(other) => return Err(node::unsupported(&other)),
    };
    Ok((option.defname, value))
}

fn truth(name: &str, value: &str) -> Parsed<bool> {
    let truth = wire::parse(Type::Boolean, value);
    (truth.map(|truth| truth == Value::Boolean(true)))
        .map_err(|_| syntax_error(format!("{name} requires a Boolean value")))
}

fn format(name: &str) -> Parsed<ExplainFormat> {
    match name {
        "text" => Ok(ExplainFormat::Text),
        "json" => Ok(ExplainFormat::Json),
        "xml" | "yaml" => Err(SqlError::unsupported(format!("EXPLAIN (FORMAT {name})"))
            .with_hint("Use FORMAT JSON or FORMAT TEXT.")),
        _ => {
            let message = format!("unrecognized value for EXPLAIN option \"format\": \"{name}\"");
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}
