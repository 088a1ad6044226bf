//! All that a transaction relies on in the catalog, and the one check that it still holds.
//!
//! PostgreSQL locks whatever a statement uses. Here a transaction only records it, which costs no
//! message. The record serves twice:
//! - **Safety.** A transaction that writes, locks rows or defines commits only if [`Draft::check`]
//!   passes under the catalog of that moment. That function takes [`Premises`] apart with no `..`,
//!   so a new kind of premise does not compile until it is checked.
//! - **Courtesy.** A change that would fail the transaction finds it by this record, and waits
//!   (`local_locks`).
//!
//! Premises are about committed catalogs. What the transaction has changed itself it has locked, so
//! that stays as it was in them.

mod local_locks;
mod preparations;
mod statement;
mod warrant;

use std::rc::Rc;

use base::{Timestamp, TxnId};
use binder::definition::{Claim, Hold};
use catalog::{Catalog, Depth, Meaning, Oid, Permit, Sequence, Terms, Version};
use failure::Failure;
use imbl::{OrdMap, Vector};
use planner::Plan;
use smallvec::SmallVec;

use super::Draft;
use super::basis::Basis;
use local_locks::Holder;
use warrant::Warrant;

pub use local_locks::{Intent, Sessions, inquiry};
pub use preparations::Preparations;

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct Premises {
    /// Every object that its statements were bound by, as it was at its first use.
    used: OrdMap<Oid, Used>,
    /// The weight of the definitions that those keep whole.
    used_bytes: usize,
    /// Whether any of its statements calls a routine that is not volatile. That plans its queries only
    /// as it runs, but in its caller's catalog, and so may come to read any table as it was there.
    pub(super) may_read_any_table: bool,
    /// The tables that it may have written, each with the oldest version that it planned for.
    written: SmallVec<[(Oid, Version); 4]>,
    /// The sequences that it has drawn from, each as it was committed when it gave the numbers.
    drawn: SmallVec<[Rc<Sequence>; 1]>,
    /// Those of its statements that write or lock, since it last changed the catalog.
    permits: SmallVec<[Rc<Terms>; 4]>,
    statement: statement::StatementRights,
    /// One for each of its definitions that a revocation could yet undo.
    warrants: Vector<Warrant>,
    /// The database of its session, once it has defined anything. That may be in another's catalog.
    connected_to: Option<Oid>,
    preparations: Preparations,
    /// Who relies on all this, once that is known.
    holder: Option<Holder>,
}

#[derive(Clone)]
struct Used {
    /// `None` if it is the transaction's own new object.
    meaning: Option<Rc<Meaning>>,
    /// When the readers' gate was put up that stood in front of it then, if one did.
    met_gate: Option<Timestamp>,
}

impl Used {
    fn depth(&self) -> Depth {
        (self.meaning.as_ref()).map_or(Depth::Definition, |it| it.depth())
    }
}

/// What a transaction is about to do when it is checked.
#[derive(Clone, Copy)]
pub enum Occasion {
    /// To go on under a later catalog. It may yet wait for changes that are under way.
    Advance,
    Commit(TxnId),
}

impl Draft {
    /// Fails unless all that the transaction has done may stand on top of `committed`.
    pub fn check(&self, committed: &Rc<Catalog>, occasion: Occasion) -> Result<(), Failure> {
        let Premises {
            used,
            written,
            drawn,
            permits,
            warrants,
            connected_to,
            // Each is checked when its statement is run, for one that is never run is no premise.
            preparations: _,
            // It joins `permits` at the statement's first write.
            statement: _,
            // This matters only where the snapshot moves under a plan.
            may_read_any_table: _,
            used_bytes: _,
            holder: _,
        } = &self.premises;
        let outcome = &self.over(committed);
        if let Occasion::Commit(txn) = occasion
            && let Some(oid) = self.first_behind_a_closed_gate(committed, txn)
            && !base::planted!("commit-past-a-closed-gate")
        {
            base::rare!("sql: a writer finds a gate closed at its commit");
            return Err(Failure::redefined(committed.object(oid).as_ref()));
        }
        if let Some(database) = *connected_to {
            super::stored::check_database(committed, database)?;
        }
        check_drawn(drawn, committed)?;
        check_written(written.iter(), outcome)?;
        check_permits(permits, outcome)?;
        if !base::planted!("commit-whatever-was-read") {
            (used.iter())
                .try_for_each(|(oid, it)| check_meaning(*oid, it.meaning.as_deref(), committed))?;
        }
        match occasion {
            // To judge them all again at each definition would take quadratic time.
            Occasion::Advance => Ok(()),
            Occasion::Commit(_) => {
                (warrants.iter()).try_for_each(|it| it.check(committed, outcome))
            }
        }
    }

    fn first_behind_a_closed_gate(&self, committed: &Catalog, txn: TxnId) -> Option<Oid> {
        if !committed.has_gates() {
            return None;
        }
        // A gate of its own may be left from a savepoint that was rolled back. One whose relation it
        // has locked has no keeper.
        let is_shut = |oid: Oid, gate: Oid, hold| {
            (committed.gate(gate)).is_some_and(|it| it.is_closed && it.keeper != txn)
                && !self.holds(&Claim::Object(oid), hold)
        };
        let written = self
            .premises
            .changed()
            .filter(|it| is_shut(*it, *it, Hold::Write));
        let read = self
            .premises
            .read()
            .filter(|_| !base::planted!("commit-whatever-was-read"));
        let read = read.filter(|it| is_shut(*it, it.of_readers_gate(), Hold::Rely));
        written.chain(read).next()
    }

    /// Has the commit check that a statement which writes is still allowed.
    pub fn rely_on(&mut self, permit: &Permit) {
        let permits = &mut self.premises.permits;
        if !statement::is_among(permit.terms(), permits) {
            permits.push(permit.terms().clone());
        }
    }
}

impl Premises {
    /// Records all that `plan` rests on. `basis` is given if it was bound in another catalog than that.
    pub(super) fn note(&mut self, plan: &Plan, bound: &Basis, basis: Option<&Basis>) {
        self.may_read_any_table |= plan.plan_context.reentry.lends_snapshot;
        let resolved = &plan.permit.needs().resolved;
        let named = resolved.iter().map(|(oid, it)| (*oid, it.depth()));
        let reached = plan.written.iter().map(|it| (it.oid, Depth::Definition));
        for (oid, depth) in named.chain(reached) {
            if self.used.get(&oid).is_some_and(|it| it.depth() >= depth) {
                continue;
            }
            let known = resolved
                .get(&oid)
                .filter(|it| basis.is_none() && it.depth() == depth);
            let basis = basis.unwrap_or(bound);
            let meaning = known.cloned().or_else(|| basis.meaning_of(oid, depth));
            if meaning.is_none() && depth == Depth::Name {
                continue;
            }
            if meaning.as_ref().is_some_and(|it| it.is_whole()) {
                self.used_bytes += basis.catalog.weight_of(oid);
            }
            let met_gate = bound.catalog.gate(oid.of_readers_gate()).map(|it| it.since);
            self.used.insert(oid, Used { meaning, met_gate });
        }
        for table in &plan.written {
            if !self.has_written(table.oid) {
                self.written.push((table.oid, table.version));
            }
        }
    }

    /// Records a draw from `sequence`. Only the first counts.
    pub(super) fn note_draw(&mut self, sequence: &Rc<Sequence>) {
        if !self.has_drawn_from(sequence.oid) {
            self.drawn.push(sequence.clone());
        }
    }

    /// Its writes to `table` are to a version that it has just made, and need no other's leave.
    pub(super) fn note_own_version(&mut self, table: Oid) {
        self.written.retain(|(oid, _)| *oid != table);
    }

    pub(super) fn go_back_to(&mut self, saved: &Self) {
        let Self {
            written,
            permits,
            warrants,
            connected_to,
            statement,
            // What has been read cannot be unread, nor a number undrawn, nor a description untold.
            used: _,
            used_bytes: _,
            may_read_any_table: _,
            drawn: _,
            preparations: _,
            holder: _,
        } = saved;
        self.written.clone_from(written);
        self.permits.clone_from(permits);
        self.statement.clone_from(statement);
        (self.warrants, self.connected_to) = (warrants.clone(), *connected_to);
    }

    /// The objects whose definitions its statements have read.
    pub(super) fn read(&self) -> impl Iterator<Item = Oid> {
        let read = self
            .used
            .iter()
            .filter(|(_, it)| it.depth() == Depth::Definition);
        read.map(|(oid, _)| *oid)
    }

    pub(super) fn has_read(&self, oid: Oid) -> bool {
        (self.used.get(&oid)).is_some_and(|it| it.depth() == Depth::Definition)
    }

    pub(super) fn written(&self) -> impl Iterator<Item = Oid> {
        self.written.iter().map(|(oid, _)| *oid)
    }

    fn has_written(&self, table: Oid) -> bool {
        self.written().any(|it| it == table)
    }

    /// Whether any of its statements may have written or locked a row.
    pub(super) fn has_written_any(&self) -> bool {
        !self.written.is_empty()
    }

    pub(super) fn has_drawn_from(&self, sequence: Oid) -> bool {
        self.drawn.iter().any(|it| it.oid == sequence)
    }

    /// The tables that it has written, and the sequences that it has drawn from.
    pub(super) fn changed(&self) -> impl Iterator<Item = Oid> {
        self.written().chain(self.drawn.iter().map(|it| it.oid))
    }

    /// Whether it has done anything that makes its commit rest on these.
    pub(super) fn are_at_stake(&self) -> bool {
        self.changed().next().is_some() || !self.permits.is_empty() || self.connected_to.is_some()
    }

    pub(super) fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// The part of the check that a further draw needs, lest it repeat a number.
    pub(super) fn check_drawn(&self, committed: &Catalog) -> Result<(), Failure> {
        check_drawn(&self.drawn, committed)
    }

    /// The part that `plan` needs, if it is to find the transaction's own writes.
    pub(super) fn check_written_for(&self, plan: &Plan) -> Result<(), Failure> {
        let used = (self.written.iter()).filter(|(oid, _)| plan.used.contains(oid));
        check_written(used, &plan.plan_context.catalog)
    }
}

pub fn check_meaning(oid: Oid, then: Option<&Meaning>, now: &Catalog) -> Result<(), Failure> {
    if now.keeps_meaning(then, oid) {
        return Ok(());
    }
    Err(match then {
        Some(then) => Failure::redefined_as(then.kind, &then.name),
        None => Failure::redefined(now.object(oid).as_ref()),
    })
}

fn check_written<'a>(
    mut written: impl Iterator<Item = &'a (Oid, Version)>,
    catalog: &Catalog,
) -> Result<(), Failure> {
    match written.find(|(oid, version)| !catalog.table(*oid).is_some_and(|it| it.admits(*version)))
    {
        Some((oid, _)) => Err(Failure::concurrent_definition(catalog.table(*oid))),
        None => Ok(()),
    }
}

fn check_drawn(drawn: &[Rc<Sequence>], committed: &Catalog) -> Result<(), Failure> {
    let is_restarted = |then: &&Rc<Sequence>| {
        (committed.sequence(then.oid)).is_none_or(|now| !now.continues(then))
    };
    match drawn.iter().find(is_restarted) {
        Some(then) => Err(Failure::restarted_sequence(&then.name)),
        None => Ok(()),
    }
}

fn check_permits(permits: &[Rc<Terms>], catalog: &Rc<Catalog>) -> Result<(), Failure> {
    if base::planted!("commit-after-a-revocation") {
        return Ok(());
    }
    permits.iter().try_for_each(|permit| {
        permit
            .check(catalog)
            .map_err(|refusal| match permit.needs().are_current(catalog) {
                true => refusal.into(),
                false => Failure::concurrent_definition(None),
            })
    })
}
