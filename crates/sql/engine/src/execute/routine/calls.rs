//! What a session keeps of the routines that it is running: their depth, and their cursors.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use base::TableId;
use catalog::{
    Actor, Catalog, Computed, Extent, Need, Needs, Oid, Permit, Privileges, RoutineKind,
    TriggerTiming, Use,
};
use planner::PlanContext;
use resources::{Budget, HeldBytes, Share};
use types::{SqlError, SqlState};

use super::client_cursors::{ClientCursor, ClientCursors, Reversal};
use super::open_cursor::{Cursor, Place, Remainder};
use crate::execute::firing::Firing;
use crate::execute::{Executor, Run, SavepointNumber};

/// Routines and triggers inside one another. PostgreSQL's default stack has room for about as many.
const MAX_DEPTH: usize = 1000;
const MAX_CURSORS: usize = 1000;

#[derive(Default)]
pub struct Calls {
    /// The events whose triggers are running.
    pub(crate) occasions: crate::execute::define::Occasions,
    /// The definitions that are waiting for routines.
    pub(crate) definitions: crate::execute::define::Definitions,
    stack: RefCell<Vec<Call>>,
    /// Whether the client's statement is a transaction by itself, which a procedure may then end.
    is_alone: Cell<bool>,
    /// Whether a procedure has begun the transaction, and it has touched no data yet.
    is_transaction_new: Cell<bool>,
    /// Whether the transaction is at READ COMMITTED only because a procedure has begun it.
    is_level_lowered: Cell<bool>,
    /// The owner of the table for which they are [`confined`](super::confined), if they are.
    confined_by: Cell<Option<Oid>>,

    /// The index whose reach they must stay within.
    index: Cell<Option<Oid>>,
    cursors: RefCell<BTreeMap<Rc<str>, Rc<RefCell<Cursor>>>>,
    unnamed_cursors: Cell<u64>,
    pub client_cursors: ClientCursors,
    pub(super) loops: super::loop_rows::Loops,
    /// How many explicit locks the session has been given or refused.
    explicit_locks: Cell<u64>,
    /// What all the rows that they hold take together.
    held_bytes: HeldBytes,
}

/// What a retry puts back.
pub struct SavedCalls {
    cursors: Vec<SavedCursor>,
    unnamed_cursors: u64,
}

struct SavedCursor {
    name: Rc<str>,
    cursor: Rc<RefCell<Cursor>>,
    place: Place,
}

impl SavedCalls {
    pub fn can_be_restored(&self) -> bool {
        (self.cursors.iter()).all(|it| it.cursor.borrow().can_go_back_to(&it.place))
    }
}

struct Call {
    caller: Option<Rc<PlanContext>>,
    /// If it is a trigger's, the table that is being written.
    table: Option<TableId>,
    /// Whether its caller has written all of its rows, as it has before an AFTER trigger or a foreign key's action.
    follows_writes: bool,
    /// Who has called which routine, if that took `EXECUTE`.
    executed: Option<(Actor, Oid)>,
    /// Its routine's owner, if that is `SECURITY DEFINER`.
    definer: Option<Oid>,
}

/// Lasts as long as a call.
pub struct Frame<'a>(&'a Calls);

impl Frame<'_> {
    pub(super) fn note_execution(&self, actor: Actor, routine: &catalog::Routine) {
        let mut stack = self.0.stack.borrow_mut();
        let call = stack.last_mut().expect("it is on the stack");
        call.executed = Some((actor, routine.oid));
        call.definer = routine.traits.is_security_definer.then_some(routine.owner);
    }
}

impl Drop for Frame<'_> {
    fn drop(&mut self) {
        self.0.stack.borrow_mut().pop();
    }
}

impl Calls {
    pub fn begin_statement(&self, is_alone: bool) {
        self.is_alone.set(is_alone);
        self.is_transaction_new.set(false);
        self.is_level_lowered.set(false);
    }

    pub fn is_transaction_new(&self) -> bool {
        self.is_transaction_new.get()
    }

    pub fn is_level_lowered(&self) -> bool {
        self.is_level_lowered.get()
    }

    pub(super) fn set_level_lowered(&self, is_lowered: bool) {
        self.is_level_lowered.set(is_lowered);
    }

    pub fn count_explicit_lock(&self) {
        self.explicit_locks.update(|count| count + 1);
    }

    pub fn explicit_locks(&self) -> u64 {
        self.explicit_locks.get()
    }

    pub fn save(&self) -> SavedCalls {
        let save = |(name, cursor): (&Rc<str>, &Rc<RefCell<Cursor>>)| SavedCursor {
            name: name.clone(),
            cursor: cursor.clone(),
            place: cursor.borrow_mut().place(),
        };
        SavedCalls {
            cursors: self.cursors.borrow().iter().map(save).collect(),
            unnamed_cursors: self.unnamed_cursors.get(),
        }
    }

    pub fn restore(&self, saved: &SavedCalls) {
        let Self {
            // An event ends with the definition that fires it.
            occasions: _,
            // Each ends with its own run.
            definitions: _,
            cursors,
            unnamed_cursors,
            // A statement has its own place in their log. A transaction's end closes them.
            client_cursors: _,
            // A run's frames and rows take their shares of these with them.
            stack: _,
            loops: _,
            held_bytes: _,
            // It is only ever compared across one call.
            explicit_locks: _,
            // These change only between statements.
            is_alone: _,
            is_transaction_new: _,
            is_level_lowered: _,
            confined_by: _,

            index: _,
        } = self;
        let reopen = |it: &SavedCursor| {
            it.cursor.borrow_mut().go_back_to(&it.place);
            (it.name.clone(), it.cursor.clone())
        };
        cursors.replace(saved.cursors.iter().map(reopen).collect());
        unnamed_cursors.set(saved.unnamed_cursors);
    }

    /// Returns what it was before.
    pub(super) fn set_transaction_new(&self, is_new: bool) -> bool {
        self.is_transaction_new.replace(is_new)
    }

    pub(super) fn confine(&self, computed: Computed<'_>) {
        self.index.set(computed.index.map(|it| it.oid));
        self.confined_by.set(Some(computed.owner));
    }

    pub(super) fn index(&self) -> Option<Oid> {
        self.index.get()
    }

    pub fn are_confined(&self) -> bool {
        self.confined_by.get().is_some()
    }

    /// How many of the session's running loops have more rows to fetch.
    pub fn open_loops(&self) -> usize {
        self.loops.open().len()
    }

    /// In place of whoever would have invoked a confined routine: the owner of the innermost `SECURITY DEFINER`
    /// routine, or else of the table.
    pub fn confined_invoker(&self) -> Option<Oid> {
        let definer = self.stack.borrow().iter().rev().find_map(|it| it.definer);
        definer.or(self.confined_by.get())
    }

    pub fn is_at_top(&self) -> bool {
        self.stack.borrow().is_empty()
    }

    pub(super) fn is_at_top_and_alone(&self) -> bool {
        self.is_alone.get() && self.stack.borrow().is_empty()
    }

    pub(super) fn enter(
        &self,
        caller: Option<&Run>,
        firing: Option<&Firing>,
    ) -> Result<Frame<'_>, SqlError> {
        base::effort::pause();
        let mut stack = self.stack.borrow_mut();
        if stack.len() >= MAX_DEPTH {
            return Err(SqlError::new(
                SqlState::STATEMENT_TOO_COMPLEX,
                "stack depth limit exceeded",
            )
            .with_detail(format!("Routines and triggers may be {MAX_DEPTH} deep.")));
        }
        stack.push(Call {
            caller: caller.map(|it| it.plan_context.clone()),
            table: firing.map(|it| it.table.id),
            follows_writes: firing.is_some_and(|it| it.definition().timing == TriggerTiming::After),
            executed: None,
            definer: None,
        });
        Ok(Frame(self))
    }

    /// For a foreign key's action on `table`. In PostgreSQL that is a trigger, so it counts as one.
    pub fn enter_action(&self, caller: &Run, table: TableId) -> Frame<'_> {
        self.stack.borrow_mut().push(Call {
            caller: Some(caller.plan_context.clone()),
            table: Some(table),
            follows_writes: true,
            executed: None,
            definer: None,
        });
        Frame(self)
    }

    /// What the calls that are under way have needed. A write inside them rests on that, even after a procedure's `COMMIT`.
    pub fn permits(&self, catalog: &Rc<Catalog>) -> Vec<Permit> {
        let mut calls = Vec::from_iter(self.stack.borrow().iter().filter_map(|it| it.executed));
        calls.sort_by_key(|(actor, routine)| (*routine, actor.current));
        calls.dedup();
        let permit = |(actor, oid)| {
            // A routine may drop itself.
            let routine = catalog.routine(oid)?;
            // A function may have been reached with no name, as through a view.
            let is_named = routine.kind == RoutineKind::Procedure;
            let lookup = is_named.then_some((routine.schema, Privileges::USAGE));
            let uses = lookup.into_iter().chain([(oid, Privileges::EXECUTE)]);
            let uses = uses.map(|(oid, privilege)| Use::Object(oid, privilege, Extent::Whole));
            let needs = Needs {
                uses: uses.map(|what| Need { via: None, what }).collect(),
                ..Needs::default()
            };
            Some(Permit::new(actor, needs, catalog.clone()))
        };
        calls.into_iter().filter_map(permit).collect()
    }

    pub fn trigger_depth(&self) -> usize {
        self.stack
            .borrow()
            .iter()
            .filter(|it| it.table.is_some())
            .count()
    }

    /// Whether a statement that is waiting for a routine writes this table.
    pub fn is_writing(&self, table: TableId) -> bool {
        let writes = |it: &Rc<PlanContext>| it.targets.contains(&table);
        (self.stack.borrow().iter())
            .any(|it| it.table == Some(table) || it.caller.as_ref().is_some_and(writes))
    }

    /// Whether a statement that is waiting for a routine may yet update or delete rows of this table.
    pub fn may_remove_rows_of(&self, table: TableId) -> bool {
        let stack = self.stack.borrow();
        let mut callers = (stack.iter().filter(|it| !it.follows_writes)).flat_map(|it| &it.caller);
        callers.any(|it| it.takes_rows && it.targets.contains(&table))
    }

    /// Whether a statement that is waiting for a routine, a loop or a cursor reads or writes this table or index.
    pub fn is_using(&self, store: TableId) -> bool {
        let uses = |it: &Rc<PlanContext>| it.stores().any(|it| it == store);
        (self.stack.borrow().iter())
            .any(|it| it.table == Some(store) || it.caller.as_ref().is_some_and(uses))
            || self.loops.any_query(uses)
            || (self.cursors.borrow().values()).any(|it| {
                it.borrow()
                    .outcome
                    .unread
                    .as_ref()
                    .is_some_and(|it| uses(it.plan_context()))
            })
    }

    pub(super) fn hold(
        &self,
        share: &mut Share,
        bytes: usize,
        executor: &Executor,
    ) -> Result<(), SqlError> {
        let (resources, held) = (&executor.spill, &self.held_bytes);
        Budget { resources, held }.hold(share, bytes)
    }

    pub(super) fn name_a_cursor(&self) -> String {
        self.unnamed_cursors.update(|it| it + 1);
        format!("<unnamed portal {}>", self.unnamed_cursors.get())
    }

    pub(super) fn open_cursor(&self, name: &str, cursor: Cursor) -> Result<(), SqlError> {
        let mut cursors = self.cursors.borrow_mut();
        if cursors.contains_key(name) {
            return Err(SqlError::new(
                SqlState::DUPLICATE_CURSOR,
                format!("cursor \"{name}\" already in use"),
            ));
        }
        if cursors.len() >= MAX_CURSORS {
            return Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "this transaction has too many open cursors",
            ));
        }
        cursors.insert(name.into(), Rc::new(cursor.into()));
        Ok(())
    }

    pub(super) fn with_cursor<T>(
        &self,
        name: &str,
        work: impl FnOnce(&mut Cursor) -> T,
    ) -> Result<T, SqlError> {
        Ok(work(&mut self.cursor(name)?.borrow_mut()))
    }

    pub(super) fn cursor(&self, name: &str) -> Result<Rc<RefCell<Cursor>>, SqlError> {
        let missing = || {
            SqlError::new(
                SqlState::INVALID_CURSOR_NAME,
                format!("cursor \"{name}\" does not exist"),
            )
        };
        self.cursors.borrow().get(name).cloned().ok_or_else(missing)
    }

    /// The client's cursor of this name, unless a routine has one.
    pub(super) fn client_cursor(&self, name: &str) -> Option<Rc<dyn ClientCursor>> {
        (self.client_cursors.find(name)).filter(|_| !self.cursors.borrow().contains_key(name))
    }

    pub(super) fn close_cursor(&self, name: &str) -> Result<(), SqlError> {
        if let Some(cursor) = self.client_cursor(name) {
            let loan = cursor.lend()?;
            cursor.close();
            self.client_cursors.note(cursor, Reversal::Close(loan));
            return Ok(());
        }
        self.with_cursor(name, |_| ())?;
        self.cursors.borrow_mut().remove(name);
        Ok(())
    }

    /// Gives a cursor over to the client: its columns, the rows that it has yet to come to, and its age.
    pub fn hand_over(
        &self,
        name: &str,
    ) -> Option<((Vec<crate::ResultColumn>, Remainder), SavepointNumber)> {
        let cursor = self.cursors.borrow_mut().remove(name)?;
        let cursor = Rc::into_inner(cursor).expect("no statement is running");
        let opened_after = cursor.borrow().opened_after;
        Some((cursor.into_inner().into_remainder()?, opened_after))
    }

    pub fn close_cursors_since(&self, savepoint: SavepointNumber) {
        self.cursors
            .borrow_mut()
            .retain(|_, it| it.borrow().opened_after < savepoint);
    }

    pub fn close_cursors(&self) {
        self.cursors.take();
    }
}
