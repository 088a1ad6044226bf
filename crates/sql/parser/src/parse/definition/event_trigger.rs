//! CREATE EVENT TRIGGER, and enabling one.

use catalog::{DdlEvent, Firing};
use pg_query::protobuf as pg;

use crate::ast::definition::{Action, Command, CreateEventTrigger, Kind, Triggers};
use crate::parse::{Parsed, node, refuse, syntax_error};

pub fn create(statement: pg::CreateEventTrigStmt) -> Parsed<Command> {
    let pg::CreateEventTrigStmt {
        trigname,
        eventname,
        whenclause,
        funcname,
    } = statement;
    refuse([(eventname == "table_rewrite", "the event table_rewrite")])?;
    let event = DdlEvent::ALL.into_iter().find(|it| it.name() == eventname);
    let event =
        event.ok_or_else(|| syntax_error(format!("unrecognized event name \"{eventname}\"")))?;
    let mut tags = Vec::new();
    for (variable, values) in node::each(whenclause, node::option)? {
        if variable != "tag" || !tags.is_empty() {
            return Err(syntax_error(format!(
                "filter variable \"{variable}\" is unrecognized or repeated"
            )));
        }
        tags = node::each(node::list(node::present(values)?)?, |it| {
            Ok(node::word(it)?.to_ascii_uppercase())
        })?;
    }
    Ok(Command::CreateEventTrigger(CreateEventTrigger {
        name: trigname,
        event,
        tags,
        function: node::qualified_name(node::each(funcname, node::word)?)?,
    }))
}

pub fn enable(
    pg::AlterEventTrigStmt {
        trigname,
        tgenabled,
    }: pg::AlterEventTrigStmt,
) -> Command {
    let firing = match tgenabled.as_str() {
        "A" => Firing::Always,
        "D" => Firing::Disabled,
        "R" => Firing::Replica,
        _ => Firing::Origin,
    };
    let action = Action::SetFiring(Triggers::All, firing);
    Command::Alter(super::alter::alone(
        Kind::EventTrigger,
        super::bare(trigname),
        action,
    ))
}
