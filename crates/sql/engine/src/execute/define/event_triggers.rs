//! Fires event triggers, inside the transaction of the definition that they are about.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{Catalog, DdlEvent, Namespace};
use catalog_store::Settled;
use coordinator::Transaction;
use pg_catalog::{Change, Mirror};
use planner::PlanContext;
use types::{Service, SqlError, SqlState};

use crate::execute::{Context, Executor, Row, Run};
use crate::{Failure, SessionState};

/// One event of one command, and the rows that describe it.
pub struct Occasion {
    pub event: DdlEvent,
    pub tag: &'static str,
    rows: Vec<Row>,
}

/// The occasions whose triggers a session is running, the innermost last.
#[derive(Default)]
pub struct Occasions(RefCell<Vec<Rc<Occasion>>>);

/// Ends the innermost occasion, even if its statement is cancelled.
struct Ending<'a>(&'a Occasions);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.0.borrow_mut().pop();
    }
}

impl Occasions {
    pub fn current(&self) -> Option<Rc<Occasion>> {
        self.0.borrow().last().cloned()
    }

    pub fn rows_of(&self, service: Service, width: usize) -> Result<Vec<Row>, SqlError> {
        let event = if service == Service::DroppedObjects {
            DdlEvent::Drop
        } else {
            DdlEvent::End
        };
        match self.current() {
            _ if width == 1 => Err(SqlError::unsupported("this function anywhere but in FROM")),
            Some(it) if it.event == event => Ok(it.rows.clone()),
            Some(_) if event == DdlEvent::End => Ok(Vec::new()),
            _ => Err(SqlError::new(
                SqlState::EVENT_TRIGGER_PROTOCOL_VIOLATED,
                format!(
                    "this function can only be called in a {} event trigger function",
                    event.name()
                ),
            )),
        }
    }
}

impl Executor {
    /// Returns whether any has fired.
    pub(super) async fn fire_before(
        &self,
        (tag, settled): (&'static str, &Settled),
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<bool, Failure> {
        let occasion = Occasion {
            event: DdlEvent::Start,
            tag,
            rows: Vec::new(),
        };
        self.fire_on(occasion, &settled.before, session_state, txn)
            .await
    }

    pub(super) async fn fire_after(
        &self,
        (tag, settled): (&'static str, &Settled),
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let (after, objects) = (&settled.alteration.catalog, &settled.alteration.changed);
        let mirror = |catalog: &Rc<Catalog>| {
            let path = Rc::<[String]>::default().into();
            Mirror::new(Namespace {
                path,
                ..session_state.names_in(catalog.clone())
            })
        };
        for event in [DdlEvent::Drop, DdlEvent::End] {
            if after
                .event_triggers_on(event, tag, session_state.variables.replication_role())
                .is_empty()
            {
                continue;
            }
            let change = Change {
                tag,
                before: mirror(&settled.before),
                after: mirror(after),
                objects,
            };
            let rows = if event == DdlEvent::End {
                change.commands()
            } else {
                change.dropped()?
            };
            if event == DdlEvent::End || !rows.is_empty() {
                self.fire_on(Occasion { event, tag, rows }, after, session_state, txn)
                    .await?;
            }
        }
        Ok(())
    }

    async fn fire_on(
        &self,
        occasion: Occasion,
        catalog: &Rc<Catalog>,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<bool, Failure> {
        let triggers = catalog.event_triggers_on(
            occasion.event,
            occasion.tag,
            session_state.variables.replication_role(),
        );
        let occasions = &session_state.calls.occasions;
        occasions.0.borrow_mut().push(occasion.into());
        let _ending = Ending(occasions);
        for trigger in &triggers {
            // As for any trigger, whoever fires it needs no right to execute its function.
            let mut run = Run::for_upkeep(PlanContext::new(catalog), txn);
            run.lent_catalog = Some(self.names(session_state, txn).await?.catalog);
            let cx = Context::new(self, session_state, &run, txn);
            Box::pin(cx.call_event_trigger(trigger.function)).await?;
        }
        Ok(!triggers.is_empty())
    }
}
