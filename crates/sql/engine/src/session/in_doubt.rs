//! Whether a session can go on after a commit whose outcome is unknown.
//!
//! A transaction can change the session as well as the database, and both halves must share one fate. If
//! nobody knows the fate of the rows, the session can neither keep its half nor undo it, and so must end.
//!
//! The session is taken apart with no `..`, so a new field does not compile until it has been judged.

use super::{Session, State};
use crate::{Cause, Failure, SessionState};

impl Session {
    /// Whether `failure` leaves it unknown what the session is. Ask before [`fail`](Self::fail) undoes anything.
    pub fn is_left_in_doubt_by(&self, failure: &Failure) -> bool {
        failure.cause == Cause::OutcomeUnknown
            && !self.is_alike_after_commit_or_rollback()
            && !base::planted!("roll-back-a-session-in-doubt")
    }

    fn is_alike_after_commit_or_rollback(&self) -> bool {
        let Self {
            session_state,
            cursors,
            // No rollback undoes a prepared statement, and the block ends either way.
            state:
                State {
                    statements: _,
                    block: _,
                    savepoints: _,
                },
            // These end with the transaction either way.
            transaction: _,
            recovery: _,
            speculation_state: _,
            echoes: _,
            guess: _,
            batch: _,
            predecessor: _,
            first_run: _,
            // These only choose among routes.
            redraws: _,
            was_alone_in_a_wave: _,
            // These last as long as the connection.
            engine: _,
            cancel: _,
            _occupant,
        } = self;
        cursors.would_all_close_at_commit() && session_state.is_alike_after_commit_or_rollback()
    }
}

impl SessionState {
    fn is_alike_after_commit_or_rollback(&self) -> bool {
        let Self {
            variables,
            listener,
            draft,
            // This names only commits that the client was told of.
            last_commit: _,
            // A slot's position is stored, and moves with the rows. Its lease ends either way.
            replication: _,
            // No rollback undoes these.
            temporary_owners: _,
            sequences: _,
            locks: _,
            locks_charge: _,
            unsolicited: _,
            notices: _,
            // These end with the transaction either way.
            draws: _,
            blind_draws: _,
            deferred: _,
            watches: _,
            calls: _,
            effects: _,
            // An entry lives as long as its cursor.
            declared: _,
            // These are set afresh for each block, transaction or statement.
            block_time: _,
            statement_time: _,
            clearance: _,
            is_in_block: _,
            began_read_only: _,
            arrival: _,
            stores_in_use: _,
            has_read_clock: _,
            replanning: _,
            shield: _,
            // These are fixed at login.
            login: _,
            database: _,
            database_oid: _,
            generation: _,
            connection_id: _,
            placement: _,
            activity: _,
        } = self;
        variables.has_no_lasting_change()
            && listener.has_no_staged_change()
            && draft.borrow().has_committed_temporaries_only()
    }
}
