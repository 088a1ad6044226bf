//! Event triggers. Each runs with the rights of whoever fires it, so only a superuser may own one.

use catalog::{EventTrigger, Firing, Oid, RoutineKind, RoutineType};
use parser::ast::definition::{CreateEventTrigger, RoutineName};
use types::{SqlError, SqlState};

use super::editor::Editor;
use super::refuse;
use crate::Bound;

impl Editor<'_> {
    pub fn create_event_trigger(&mut self, create: &CreateEventTrigger) -> Bound<()> {
        let CreateEventTrigger {
            name,
            event,
            tags,
            function,
        } = create.clone();
        self.require_superuser("create an event trigger")?;
        if let Some(tag) = tags.iter().find(|it| !EventTrigger::can_follow(it)) {
            return Err(SqlError::unsupported(format!("an event trigger for {tag}")));
        }
        self.check_event_trigger_name(&name)?;
        let function = self.find_routine(&RoutineName {
            kind: Some(RoutineKind::Function),
            name: function,
            parameters: Some(Vec::new()),
        })?;
        if function.returns != RoutineType::EventTrigger {
            let message = format!("function {} must return type event_trigger", function.name);
            return refuse(SqlState::INVALID_OBJECT_DEFINITION, message);
        }
        let oid = self.new_oid();
        self.put(EventTrigger {
            oid,
            name,
            owner: self.user(),
            acl: None,
            event,
            tags,
            function: function.oid,
            firing: Firing::Origin,
            comment: None,
        });
        Ok(())
    }

    pub fn enable_event_trigger(&mut self, oid: Oid, firing: Firing) -> Bound<()> {
        let old = EventTrigger::clone(self.catalog().event_trigger(oid).expect("it was found"));
        self.put(EventTrigger { firing, ..old });
        Ok(())
    }

    pub fn check_event_trigger_name(&self, name: &str) -> Bound<()> {
        match self.catalog().event_trigger_named(name) {
            Some(_) => refuse(
                SqlState::DUPLICATE_OBJECT,
                format!("event trigger \"{name}\" already exists"),
            ),
            None => Ok(()),
        }
    }

    pub fn check_event_trigger_owner(&self, owner: Oid) -> Bound<()> {
        match self.before().rights(owner).is_superuser() {
            true => Ok(()),
            false => refuse(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "the owner of an event trigger must be a superuser",
            ),
        }
    }
}
