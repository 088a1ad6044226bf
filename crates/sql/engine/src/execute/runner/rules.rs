//! Every way in which the runner treats a statement by where it comes from.
//!
//! The steps never ask who has issued a statement. They read its [`Rules`], so a difference that is not
//! in this table does not exist. All else follows from its plan and its transaction.

/// Where a statement comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Issuer {
    /// A client has sent it, to be run at once or as a cursor.
    Client,
    /// It is in a procedure, a DO block, or a volatile function, as a trigger's usually is.
    VolatileRoutine,
    /// It is in a stable or an immutable function.
    StableRoutine,
    /// It is in a function that an index or a generated column calls.
    StoredExpression,
}

pub(super) struct Rules {
    /// Whether it may move the transaction's snapshot, and so be planned in a later catalog. Otherwise
    /// it sees just what the calling statement does, as a stable function's does in PostgreSQL.
    pub has_own_snapshot: bool,
    /// Whether its rows go to a client, who must never see those of a run that is undone. A routine
    /// gets all the rows of a statement at its end.
    pub streams_rows: bool,
    /// Whether it gives back the session's advisory locks that it has taken, if it fails with `40001`.
    /// That lists all of the session's locks first, which would make a routine that takes many in a
    /// loop quadratic. So the client's statement does it for every routine that it has called.
    pub gives_back_session_locks: bool,
    /// Whether it has only the rights of its function's owner, who need not be able to log in, and
    /// may read no table. It then has no migration to wait for, and no statistics to be planned by.
    pub is_confined: bool,
}

impl Issuer {
    pub(super) fn rules(self) -> Rules {
        match self {
            Self::Client => Rules {
                has_own_snapshot: true,
                streams_rows: true,
                gives_back_session_locks: true,
                is_confined: false,
            },
            Self::VolatileRoutine => Rules {
                has_own_snapshot: true,
                streams_rows: false,
                gives_back_session_locks: false,
                is_confined: false,
            },
            Self::StableRoutine => Rules {
                has_own_snapshot: false,
                streams_rows: false,
                gives_back_session_locks: false,
                is_confined: false,
            },
            Self::StoredExpression => Rules {
                has_own_snapshot: false,
                streams_rows: false,
                gives_back_session_locks: false,
                is_confined: true,
            },
        }
    }
}
