//! A function that is called around the definitions of one database.

use std::rc::Rc;

use serde::{Deserialize, Serialize};

use crate::{Acl, Catalog, Firing, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventTrigger {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// Always `None`, since no GRANT can name it.
    pub acl: Option<Acl>,
    pub event: DdlEvent,
    /// The commands that fire it, such as `CREATE TABLE`. With none, all do.
    pub tags: Vec<String>,
    pub function: Oid,
    pub firing: Firing,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DdlEvent {
    Start,
    Drop,
    End,
}

impl DdlEvent {
    pub const ALL: [Self; 3] = [Self::Start, Self::Drop, Self::End];

    pub fn name(self) -> &'static str {
        match self {
            Self::Start => "ddl_command_start",
            Self::Drop => "sql_drop",
            Self::End => "ddl_command_end",
        }
    }
}

impl EventTrigger {
    /// Commands on what all databases share fire none. Nor do those on event triggers, so a broken one can be dropped.
    pub fn can_follow(tag: &str) -> bool {
        match tag.split_once(' ') {
            Some((_, "DATABASE" | "ROLE" | "EVENT TRIGGER")) => false,
            Some((verb, _)) => matches!(verb, "ALTER" | "CREATE" | "DROP" | "REFRESH" | "SELECT"),
            None => matches!(tag, "COMMENT" | "GRANT" | "REVOKE"),
        }
    }
}

impl Catalog {
    pub fn event_trigger_named(&self, name: &str) -> Option<&Rc<EventTrigger>> {
        self.event_triggers().find(|it| it.name == name)
    }

    /// In the order in which they fire.
    pub fn event_triggers_on(
        &self,
        event: DdlEvent,
        tag: &str,
        role: crate::ReplicationRole,
    ) -> Vec<&Rc<EventTrigger>> {
        let mut fired = Vec::from_iter(self.event_triggers().filter(|it| {
            it.event == event
                && it.firing.is_on(role)
                && EventTrigger::can_follow(tag)
                && (it.tags.is_empty() || it.tags.iter().any(|it| it == tag))
        }));
        fired.sort_by_key(|it| &it.name);
        fired
    }
}
