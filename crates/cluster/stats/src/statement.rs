//! What is worked out about a statement when it is parsed and planned, so that no call need do it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::RelationCounts;

/// As many as a statement keeps plans for.
const MAX_FOOTPRINTS: usize = 16;

pub struct Statement {
    /// As its client sent it, unless it is secret.
    pub(crate) written: Box<str>,
    /// All that was sent with it, for `current_query`. No other session is shown this.
    pub whole: Option<Arc<str>>,
    /// With parameters in place of its constants.
    pub(crate) general: Arc<str>,
    /// The same for all statements that differ only in constants, spacing and comments.
    fingerprint: u64,
    /// Whether its constants must not be shown, since one may be a password.
    pub(crate) is_secret: bool,
    footprints: RefCell<VecDeque<(StatementKey, Rc<Footprint>)>>,
}

/// All of a session that changes what a statement's text means.
#[derive(Clone, Copy)]
pub struct Scope {
    pub role: u32,
    pub database: u32,
    /// A hash of the search path.
    pub path: u64,
}

/// Names one row of `pg_stat_statements`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StatementKey {
    pub role: u32,
    pub database: u32,
    pub query: u64,
}

/// What a plan does to tables and indexes, by OID. Their counts follow from its statement's.
#[derive(Default, PartialEq, Eq)]
pub struct Footprint {
    /// The indexes that it looks in, and the tables that it reads whole.
    pub scanned: Vec<u32>,
    /// The table whose rows its tag counts, unless those are only returned.
    pub written: Option<(u32, WriteKind)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteKind {
    Insert,
    Update,
    Delete,
}

impl Statement {
    /// Whether it is `text`, which has no constants, but for case and a last semicolon.
    pub fn is_spelled(&self, text: &str) -> bool {
        (self.general.trim().trim_end_matches(';')).eq_ignore_ascii_case(text)
    }

    /// Its text as it was sent, or the beginning of that, unless it may hold a password.
    pub fn with_literals(&self) -> Option<&str> {
        (!self.is_secret).then_some(&self.written)
    }

    pub fn new(written: String, general: String, fingerprint: u64, is_secret: bool) -> Self {
        Self {
            written: written.into(),
            whole: None,
            general: general.into(),
            fingerprint,
            is_secret,
            footprints: RefCell::default(),
        }
    }

    pub(crate) fn key_in(
        &self,
        Scope {
            role,
            database,
            path,
        }: Scope,
    ) -> StatementKey {
        let query = self.fingerprint ^ path;
        StatementKey {
            role,
            database,
            query,
        }
    }

    pub(crate) fn footprint(&self, key: StatementKey) -> Option<Rc<Footprint>> {
        let footprints = self.footprints.borrow();
        footprints
            .iter()
            .find(|it| it.0 == key)
            .map(|it| it.1.clone())
    }

    pub(crate) fn set_footprint(&self, key: StatementKey, footprint: Rc<Footprint>) {
        let mut footprints = self.footprints.borrow_mut();
        footprints.retain(|it| it.0 != key);
        footprints.truncate(MAX_FOOTPRINTS - 1);
        footprints.push_front((key, footprint));
    }
}

impl Footprint {
    /// What so many calls, of so many rows in all, did to each relation of `database`. Rows that
    /// were only returned count for relation zero.
    pub(crate) fn effects(
        &self,
        database: u32,
        calls: u64,
        rows: u64,
    ) -> impl Iterator<Item = ((u32, u32), RelationCounts)> {
        let none = RelationCounts::default();
        let scans = self.scanned.iter().map(move |it| {
            (
                *it,
                RelationCounts {
                    scans: calls,
                    ..none
                },
            )
        });
        let rows = match self.written {
            Some((table, WriteKind::Insert)) => (
                table,
                RelationCounts {
                    inserted: rows,
                    ..none
                },
            ),
            Some((table, WriteKind::Update)) => (
                table,
                RelationCounts {
                    updated: rows,
                    ..none
                },
            ),
            Some((table, WriteKind::Delete)) => (
                table,
                RelationCounts {
                    deleted: rows,
                    ..none
                },
            ),
            None => (
                0,
                RelationCounts {
                    returned: rows,
                    ..none
                },
            ),
        };
        scans
            .chain([rows])
            .map(move |(relation, counts)| ((database, relation), counts))
    }
}
