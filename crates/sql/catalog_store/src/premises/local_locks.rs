//! Premises as locks that stay in their own thread: whom a gate's keeper waits for.
//!
//! |a transaction that has|is waited for by|
//! |---|---|
//! |written the table|whoever gates it|
//! |read the relation, and written anything|whoever gates its readers|
//! |only read it, in a block that may yet write|`LOCK`; any other only during the transaction's first moments|
//! |only read it, and cannot write|nobody|
//!
//! One that is waited for passes the keeper's open gates, and any other waits at them. Both go by
//! [`Draft::is_awaited`], so neither waits for the other by mistake.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{SharedCell, Timestamp, TxnId};
use catalog::{Catalog, Depth, Gate, Oid};
use coordinator::{CatalogEpoch, Inquiry, LocalLocks, Users};

use crate::Draft;

/// A definition waits for a transaction that has only read until that is this old. So it fails no
/// running transfer, and an idle reader cannot hold up the writers behind its gate.
const READERS_GRACE: Duration = Duration::from_millis(500);
/// A gate closes as soon as no thread has users, so few are ever open and vacated.
const MAX_VACATED: usize = 64;

/// What a transaction that has only read may go on to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    /// Nothing that its client could see fail for a later change: it is read-only, or in no block.
    None,
    MayWrite,
    /// The same at READ COMMITTED, where it must not fail for a `LOCK`, and so waits for one to read.
    MayWriteWithoutRetry,
}

#[derive(Clone, Copy)]
pub(super) struct Holder {
    txn: TxnId,
    intent: Intent,
    is_committing: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Awaited {
    No,
    Briefly,
    UntilItEnds,
}

/// The drafts of one thread's sessions.
#[derive(Default)]
pub struct Sessions {
    /// Each with its database.
    drafts: SharedCell<Vec<(Oid, Weak<RefCell<Draft>>)>>,
    /// The latest gates whose keepers have been told that this thread has no users.
    vacated: SharedCell<VecDeque<Timestamp>>,
}

impl Sessions {
    /// The draft of a new session.
    pub fn enter(&self, database: Oid) -> Rc<RefCell<Draft>> {
        let (draft, all) = (
            Rc::new(RefCell::new(Draft::new())),
            &mut *self.drafts.borrow_mut(),
        );
        if all.len() == all.capacity() {
            all.retain(|(_, it)| it.strong_count() > 0);
            all.reserve(all.len());
        }
        all.push((database, Rc::downgrade(&draft)));
        draft
    }

    /// The database and the draft of `txn`.
    pub(crate) fn draft_of(&self, txn: TxnId) -> Option<(Oid, Draft)> {
        self.drafts.borrow().iter().find_map(|(database, draft)| {
            let draft = draft.upgrade()?;
            let draft = draft.try_borrow().ok()?;
            (draft.premises.holder?.txn == txn).then(|| (*database, draft.clone()))
        })
    }

    fn has_vacated(&self, gates: Timestamp) -> bool {
        self.vacated.borrow().contains(&gates)
    }

    /// Whether `gate` is open, and its keeper is waiting for the transaction that has `draft`.
    pub(crate) fn lets_pass(&self, draft: &Draft, gate: Gate, catalog: &Catalog) -> bool {
        let alike = catalog.gates().filter(|(_, it)| *it == gate);
        let mut inquiry = inquiry(gate, catalog.database(), alike.map(|(oid, _)| oid));
        // However old it is, it becomes a writer by passing, and is then named in the next answer.
        inquiry.readers_since = inquiry.readers_since.and(Some(Timestamp::ZERO));
        !gate.is_closed && draft.is_awaited(&inquiry, self.has_vacated(gate.since)) > Awaited::No
    }
}

/// What the keeper of `gate` asks, who has put it up under each of `places`.
pub fn inquiry(gate: Gate, database: Oid, places: impl Iterator<Item = Oid>) -> Inquiry {
    let (mut written, mut read) = (Vec::new(), Vec::new());
    for place in places {
        match place.behind_readers_gate() {
            Some(relation) => read.push(relation.0),
            None => written.push(place.0),
        }
    }
    Inquiry {
        asker: gate.keeper,
        epoch: CatalogEpoch::default(),
        gates: gate.since,
        database: database.0,
        written,
        read,
        readers_since: (!gate.awaits_readers).then(|| gate.since - READERS_GRACE),
    }
}

impl LocalLocks for Sessions {
    fn are_held(&self) -> bool {
        let drafts = self.drafts.borrow();
        let mut open = drafts.iter().filter_map(|(_, it)| it.upgrade());
        open.any(|it| (it.try_borrow()).map_or(true, |it| it.premises.holder.is_some()))
    }

    fn users(&self, inquiry: &Inquiry) -> Users {
        let (mut users, is_vacated) = (Users::default(), self.has_vacated(inquiry.gates));
        let drafts = self.drafts.borrow();
        let here = drafts.iter().filter(|(it, _)| it.0 == inquiry.database);
        for draft in here.filter_map(|(_, it)| it.upgrade()) {
            // Its statement may have been suspended in the middle of changing it.
            let Ok(draft) = draft.try_borrow() else {
                users.has_brief = true;
                continue;
            };
            match (draft.is_awaited(inquiry, is_vacated), draft.premises.holder) {
                (Awaited::No, _) | (_, None) => {}
                (Awaited::UntilItEnds, Some(it)) if !it.is_committing => users.named.push(it.txn),
                _ => users.has_brief = true,
            }
        }
        let mut found = Users::default();
        found.add(users);
        if found.are_none() && !is_vacated {
            let mut vacated = self.vacated.borrow_mut();
            vacated.truncate(MAX_VACATED - 1);
            vacated.push_front(inquiry.gates);
        }
        found
    }
}

impl Draft {
    /// Says whose premises these are, from its first statement on.
    pub fn note_holder(&mut self, txn: TxnId, intent: Intent) {
        self.premises.holder = Some(Holder {
            txn,
            intent,
            is_committing: false,
        });
    }

    /// A copy for the commit to check. This one stays to be waited for, until it is dropped.
    pub fn for_commit(&mut self) -> Self {
        if let Some(holder) = &mut self.premises.holder {
            holder.is_committing = true;
        }
        self.clone()
    }

    pub(crate) fn waits_to_read(&self) -> bool {
        (self.premises.holder).is_some_and(|it| it.intent == Intent::MayWriteWithoutRetry)
    }

    fn is_awaited(&self, inquiry: &Inquiry, is_vacated: bool) -> Awaited {
        let premises = &self.premises;
        let Some(holder) = premises.holder.filter(|it| it.txn != inquiry.asker) else {
            return Awaited::No;
        };
        if inquiry
            .written
            .iter()
            .any(|it| premises.has_written(Oid(*it)))
        {
            return Awaited::UntilItEnds;
        }
        let is_writer = premises.has_written_any() || self.has_changes();
        let as_a_reader = match inquiry.readers_since {
            _ if is_vacated || holder.intent == Intent::None => Awaited::No,
            None => Awaited::UntilItEnds,
            Some(since) if holder.txn.start() >= since => Awaited::Briefly,
            Some(_) => Awaited::No,
        };
        let for_reading = |relation: Oid| {
            let used = premises.used.get(&relation);
            match used.filter(|it| it.depth() == Depth::Definition) {
                Some(_) if is_writer => Awaited::UntilItEnds,
                // Were those who read past the gate waited for, they could keep it open for ever.
                Some(used) if used.met_gate != Some(inquiry.gates) => as_a_reader,
                None if inquiry.readers_since.is_some()
                    && premises.preparations.have_read(relation) =>
                {
                    as_a_reader
                }
                _ => Awaited::No,
            }
        };
        let all = inquiry.read.iter().map(|it| for_reading(Oid(*it)));
        all.max().unwrap_or(Awaited::No)
    }
}
