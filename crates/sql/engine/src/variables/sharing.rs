//! Lets the sessions of one thread that log in alike start from one set of values.
//!
//! Every statement reads its session's values. A pool's connections all have the same, and one copy stays in the
//! processor's cache where hundreds would not. A `SET` copies them, as it does those of a checkpoint.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use super::{Values, Variables};

/// How many different logins are remembered.
const MAX_REMEMBERED: usize = 16;

/// The values with which a thread's sessions have lately begun, latest first.
#[derive(Default)]
pub struct RecentLogins(RefCell<VecDeque<Weak<Values>>>);

impl Variables {
    /// Takes the initial values of another session in place of its own, if they are the same. Nothing may have been set yet.
    pub fn share_with(&mut self, logins: &RecentLogins) {
        let mut logins = logins.0.borrow_mut();
        let mut living = logins.iter().filter_map(Weak::upgrade);
        if let Some(same) = living.find(|it| it.are_same_as(&self.initial)) {
            self.initial = same;
            self.reset_all();
            self.commit();
        } else {
            logins.truncate(MAX_REMEMBERED - 1);
            logins.push_front(Rc::downgrade(&self.initial));
        }
    }
}

impl Values {
    fn are_same_as(&self, other: &Self) -> bool {
        let Self {
            texts,
            actor,
            are_superusers,
            definer,
            clauses_hash,
            search_path,
            is_isolation_named,
            always_audited,
            // These follow from the others.
            size_bytes: _,
            path_hash: _,
            slow_statement: _,
            style: _,
            style_name: _,
            encoding: _,
            timeouts: _,
            vintage: _,
            modes: _,
            audited: _,
            logs_literals: _,
            replication_role: _,
        } = self;
        (texts, always_audited) == (&other.texts, &other.always_audited)
            && (*actor, *are_superusers) == (other.actor, other.are_superusers)
            && (definer, *clauses_hash) == (&other.definer, other.clauses_hash)
            && (search_path, *is_isolation_named) == (&other.search_path, other.is_isolation_named)
    }
}
