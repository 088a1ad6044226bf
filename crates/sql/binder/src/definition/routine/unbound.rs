//! Standard bodies that were stored below cluster version 7, and so have no bindings.
//!
//! The [migration](crate::definition::renewal) binds them, but a definition may come first, and could change
//! what such a body means. So each binds them all, and runs as if they had been stored so. Afterwards:
//!
//! | | if its owner may use the schemas that it names | if not |
//! |---|---|---|
//! | its text would now mean something else | it keeps the bindings | its text is written anew, to mean the same |
//! | else, if the role acts as its owner | it keeps the bindings | it stays as it was |
//! | else | it stays as it was | it stays as it was |

use std::rc::Rc;

use catalog::{Actor, Body, Namespace, Role, Routine};
use parser::ast::definition::Command;
use pg_catalog::Mirror;
use types::{SqlError, SqlState};

use crate::Bound;
use crate::any_style::in_any_style;
use crate::definition::editor::Editor;
use crate::explicit::explicit_names;
use crate::routine::{bind_body, on_path, with_bindings};

pub struct Unbound {
    stored: Rc<Routine>,
    bound: Routine,
    /// Whether its owner may look in each schema that it names. Earlier releases asked that of each
    /// caller instead, and a body that has bindings asks it of none.
    may_have_bindings: bool,
}

impl Editor<'_> {
    /// Runs `command` so that it changes the meaning of no standard body.
    pub fn keeping_bodies(
        &mut self,
        command: &Command,
        run: impl FnOnce(&mut Self) -> Bound<()>,
    ) -> Bound<()> {
        let routines = may_change_meanings(command).then(|| self.before().routines());
        self.keeping_bodies_of(routines.into_iter().flatten(), run)
    }

    pub fn keeping_bodies_of<'r>(
        &mut self,
        routines: impl IntoIterator<Item = &'r Rc<Routine>>,
        run: impl FnOnce(&mut Self) -> Bound<()>,
    ) -> Bound<()> {
        let mut all = Vec::new();
        for stored in routines.into_iter().filter(|it| it.is_unbound()).cloned() {
            // One that no settings can bind fails whoever calls it, and has no meaning to keep.
            if let Ok(body) = with_bindings(&stored, self.given.names) {
                let may_have_bindings = self.require_schemas_of(stored.owner, &body.needs).is_ok();
                let bound = body.routine;
                Rc::make_mut(&mut self.names.catalog).put(bound.clone().into());
                all.push(Unbound {
                    stored,
                    bound,
                    may_have_bindings,
                });
            }
        }
        run(self)?;
        all.iter().try_for_each(|it| self.keep_meaning(it))
    }

    fn keep_meaning(&mut self, unbound: &Unbound) -> Bound<()> {
        let Unbound {
            stored,
            bound,
            may_have_bindings,
        } = unbound;
        let now = self.catalog().routine(stored.oid).cloned();
        let Some(now) = now.filter(|it| !self.redefined.contains(&it.oid)) else {
            return Ok(());
        };
        let unbound = Routine {
            body: stored.body.clone(),
            ..Routine::clone(&now)
        };
        let means_the_same = with_bindings(&unbound, &self.names).is_ok_and(|body| {
            let afresh = body.routine;
            (afresh.body == bound.body && now.body == bound.body)
                || self.spelled(&afresh) == self.spelled(&now)
        });
        if *may_have_bindings && (!means_the_same || self.rights().acts_as(now.owner)) {
            self.touched.insert(now.oid);
        } else if means_the_same {
            Rc::make_mut(&mut self.names.catalog).put(unbound.into());
        } else {
            let respelled = self.respelled(&now).ok_or_else(|| cannot_keep(&now))?;
            self.put(respelled);
        }
        Ok(())
    }

    fn names_of_body(&self, routine: &Routine) -> Namespace {
        let Body::Standard { search_path, .. } = &routine.body else {
            unreachable!("it has a standard body")
        };
        Namespace {
            actor: Actor::new(Role::LEDGERLINE),
            ..on_path(&self.names, search_path)
        }
    }

    /// A text that means, on the body's own path, what its bindings say. Its literals stay as they are.
    fn spelled(&self, routine: &Routine) -> Option<String> {
        let mut names = self.names_of_body(routine);
        Rc::make_mut(&mut names.catalog).speller = explicit_names;
        Mirror::new(names).standard_body(routine)
    }

    fn respelled(&self, routine: &Routine) -> Option<Routine> {
        let (spelled, mut respelled) = (self.spelled(routine)?, routine.clone());
        if let Body::Standard { text, bindings, .. } = &mut respelled.body {
            (*text, *bindings) = (spelled, None);
        }
        let (names, text) = (self.names_of_body(routine), respelled.standard_text()?);
        let bound = in_any_style(&names, text, |it| bind_body(&respelled, it, None)).ok()?;
        Some(without_bindings(bound.routine))
    }
}

fn without_bindings(mut routine: Routine) -> Routine {
    if let Body::Standard { bindings, .. } = &mut routine.body {
        *bindings = None;
    }
    routine
}

/// Whether it may give a name to something that a body could mean, or take one away.
fn may_change_meanings(command: &Command) -> bool {
    use Command::*;
    match command {
        CreateSchema(..) | CreateExtension(..) | CreateTable(..) | CreateSequence(..) => true,
        CreateView(..)
        | CreateMaterializedView(..)
        | CreateEnum(..)
        | CreateComposite(..)
        | CreateDomain(..) => true,
        Alter(..) | Drop(..) | DropOwned(..) | Routine(..) => true,
        CreateDatabase(..) | Configure(..) | CreateIndex(..) | Comment(..) | Trigger(..) => false,
        Publish(..) | Truncate(..) | Refresh(..) | Reindex(..) | Lock(..) | CreateRole(..) => false,
        AlterRole(..) | GrantRole(..) | Grant(..) | ReassignOwned(..) => false,
        DiscardTemporary | Rule(..) | CreateEventTrigger(..) => false,
    }
}

fn cannot_keep(routine: &Routine) -> SqlError {
    let (kind, name) = (routine.kind.word(), &routine.name);
    let message = format!("this would change what the body of {kind} \"{name}\" means");
    SqlError::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
        .with_hint("Create the routine again.")
}
