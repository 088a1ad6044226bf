//! Portals: prepared statements that have been given their parameters, and cursors.

use std::rc::Rc;

use base::HashMap;
use bytes::Bytes;
use engine::ast::{CursorStatement, Statement};
use engine::{CommandTag, Cursor, Described, ResultColumn, SavepointNumber};
use types::{SqlError, SqlState, Value};

use super::decode::BoundStatement;
use crate::wire::Formats;

/// The most named portals that a transaction may have open. One more is refused with 54000.
const MAX_NAMED: usize = 1_000;
/// About the most that a connection's portals may hold, in names, parameters and unfetched rows.
const MAX_HELD_BYTES: usize = 128 << 20;

#[derive(Clone)]
pub struct Portal {
    pub formats: Formats,
    pub stage: Stage,
    pub opened_after: SavepointNumber,
}

#[derive(Clone)]
pub enum Stage {
    Ready(BoundStatement),
    /// A query whose rows are read from the shards as they are fetched.
    Open(Rc<Cursor>),
    /// The statement has run to its end. These rows, already encoded, have yet to be fetched.
    Ran {
        statement: Rc<Described>,
        rows: Bytes,
        tag: CommandTag,
    },
}

impl Portal {
    fn is_held(&self) -> bool {
        matches!(&self.stage, Stage::Open(cursor) if cursor.has_outlasted_transaction())
    }

    fn is_closed(&self) -> bool {
        matches!(&self.stage, Stage::Open(cursor) if cursor.is_closed())
    }

    fn cursor(&self) -> Option<&Cursor> {
        match &self.stage {
            Stage::Open(cursor) => Some(cursor),
            Stage::Ready(_) | Stage::Ran { .. } => None,
        }
    }

    fn size_bytes(&self) -> usize {
        match &self.stage {
            Stage::Ready(bound) => bound.parameters.iter().map(Value::size_bytes).sum(),
            // The engine counts the rows that a cursor holds.
            Stage::Open(cursor) => cursor.parameter_bytes,
            Stage::Ran { rows, .. } => rows.len(),
        }
    }
}

/// Copied on write, so that noting a transaction's start costs nothing.
#[derive(Clone, Default)]
pub struct Portals {
    unnamed: Option<Portal>,
    named: Rc<HashMap<Rc<str>, Portal>>,
    named_bytes: usize,
}

impl Portals {
    pub fn open(&mut self, name: &str, portal: Portal) -> Result<(), SqlError> {
        if name.is_empty() {
            self.unnamed = Some(portal);
            return Ok(());
        }
        if self.named.get(name).is_some_and(|it| !it.is_closed()) {
            let message = format!("cursor \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message));
        }
        if self.named.len() >= MAX_NAMED || self.room_bytes() == 0 {
            let message = "this transaction has too many open portals";
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Close those that are no longer needed."));
        }
        self.edit_named(|named| drop(named.insert(name.into(), portal)));
        Ok(())
    }

    pub fn add_to_footprint(&self, footprint: &mut base::prefetch::Footprint) {
        footprint.add_shared(&self.named);
    }

    pub fn get(&self, name: &str) -> Result<&Portal, SqlError> {
        self.find(name, "portal")
    }

    /// The same, for a name that SQL gave.
    pub fn cursor(&self, name: &str) -> Result<&Portal, SqlError> {
        self.find(name, "cursor")
    }

    /// The columns of a statement's rows. Those of a FETCH are its cursor's, if that exists by now.
    pub fn columns_of<'a>(&'a self, statement: &'a Described) -> Option<&'a [ResultColumn]> {
        let statement = match statement.prepared.as_ref().map(|it| it.statement()) {
            Some(Statement::Cursor(CursorStatement::Fetch(name, _))) => {
                match &self.named.get(name.as_str())?.stage {
                    Stage::Open(cursor) => return Some(&cursor.columns),
                    Stage::Ready(BoundStatement {
                        statement: source, ..
                    })
                    | Stage::Ran {
                        statement: source, ..
                    } => source,
                }
            }
            Some(Statement::CopyOut(_)) => return None,
            _ => statement,
        };
        statement.description.columns.as_deref()
    }

    pub fn columns_in<'a>(&'a self, portal: &'a Portal) -> Option<&'a [ResultColumn]> {
        match &portal.stage {
            Stage::Open(cursor) => Some(&cursor.columns),
            Stage::Ready(BoundStatement { statement, .. }) | Stage::Ran { statement, .. } => {
                self.columns_of(statement)
            }
        }
    }

    fn find(&self, name: &str, noun: &str) -> Result<&Portal, SqlError> {
        let portal = match name {
            "" => self.unnamed.as_ref(),
            _ => self.named.get(name).filter(|it| !it.is_closed()),
        };
        portal.ok_or_else(|| {
            let message = format!("{noun} \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_CURSOR_NAME, message)
        })
    }

    /// Moves a portal on, unless its own statement has closed it by ending the transaction.
    pub fn advance(&mut self, name: &str, stage: Stage) {
        let advance = |portal: Option<&mut Portal>| {
            if let Some(portal) = portal {
                portal.stage = stage;
            }
        };
        match name {
            "" => advance(self.unnamed.as_mut()),
            _ => self.edit_named(|named| advance(named.get_mut(name))),
        }
    }

    /// How much more may be held under names.
    pub fn room_bytes(&self) -> usize {
        MAX_HELD_BYTES.saturating_sub(self.named_bytes)
    }

    pub fn held_bytes(&self) -> usize {
        self.named_bytes + self.unnamed.as_ref().map_or(0, Portal::size_bytes)
    }

    /// Changes the named portals, and keeps count of their size.
    fn edit_named(&mut self, edit: impl FnOnce(&mut HashMap<Rc<str>, Portal>)) {
        edit(Rc::make_mut(&mut self.named));
        let sizes = (self.named.iter()).map(|(name, portal)| {
            let is_open = matches!(portal.stage, Stage::Open(_));
            name.len() + portal.size_bytes() + usize::from(is_open) * Cursor::UNCOUNTED_BYTES
        });
        self.named_bytes = sizes.sum();
    }

    pub fn close(&mut self, name: &str) {
        match name {
            "" => self.unnamed = None,
            _ => self.edit_named(|named| dismiss(named.remove(name).iter())),
        }
    }

    /// For the copy that a retry goes back to: opens the cursors that have been closed since it was made.
    pub fn recall_cursors(&self) {
        (self.named.values().filter_map(Portal::cursor)).for_each(Cursor::recall);
    }

    pub fn close_since(&mut self, savepoint: SavepointNumber) {
        self.unnamed.take_if(|it| it.opened_after >= savepoint);
        self.edit_named(|named| named.retain(|_, it| it.opened_after < savepoint));
    }

    pub fn close_all(&mut self) {
        dismiss(self.named.values());
        *self = Self::default();
    }

    pub fn close_all_but_held(&mut self) {
        self.unnamed = None;
        if !self.named.values().all(Portal::is_held) {
            self.edit_named(|named| named.retain(|_, portal| portal.is_held()));
        }
    }
}

/// To drop these portals is not enough to close their cursors, since a copy may be kept for a retry.
fn dismiss<'p>(portals: impl Iterator<Item = &'p Portal>) {
    portals.filter_map(Portal::cursor).for_each(Cursor::dismiss);
}
