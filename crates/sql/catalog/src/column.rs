//! One column of a table.

use serde::{Deserialize, Serialize};
use types::{Expr, Modifier, Operation, Service, Type, Value};

use crate::{Acl, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    /// PostgreSQL's `attnum`, counted from 1. It is 0 for one that is or was hidden.
    pub number: i16,
    pub ty: Type,
    pub modifier: Option<Modifier>,
    pub presence: Presence,
    pub is_not_null: bool,
    // With 64 clients all paying one account a statement at a time, `d75fa5e` made 8,600 transfers
    // a second with this, and 320 without (journal/what-the-fixes-cost.md). It is off because applications use
    // `SET n = n + 1` as a mutex, and two adders that also lock or return the row deadlock. Turn it
    // on, with `SET (reservable = true)`, for a hot balance or counter that nobody uses as a lock.
    // See journal/early-lock-release.md.
    /// Whether running transactions may add to it side by side, and so cannot use it as a lock.
    pub is_reservable: bool,
    pub source: Source,
    /// If it is generated, the time zone in which its routines run: that of the session which defined it,
    /// or `None` for UTC. It is set from cluster version 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// If it is of a domain: the domain's default or else null, [guarded](Operation::Guarded) by its
    /// constraints. So a change to a domain is one to its tables too, and fences their writers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain_default: Option<Expr>,
    /// Its value in the rows that were stored before it was added, if there can be any.
    pub missing: Option<Value>,
    /// Unless it is its type's own. Every collation orders text by its bytes.
    pub collation: Option<String>,
    /// What has been granted on this column alone.
    pub acl: Acl,
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Visible,
    /// The key of a table with no primary key: a `uuid` that is drawn when a row is inserted.
    Hidden,
    /// New rows have a null here.
    Dropped,
}

/// Where a column's value comes from when a statement gives none. Each expression is already of the
/// column's type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Null,
    Default(Expr),
    /// The next value of this sequence.
    Identity(Identity, Oid),
    /// Computed from the row's other columns whenever it is written.
    Generated(Expr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Always,
    ByDefault,
}

impl Column {
    /// A plain one, which has yet to be numbered.
    pub fn new(name: &str, ty: Type) -> Self {
        Self {
            name: name.to_owned(),
            number: 0,
            ty,
            modifier: None,
            presence: Presence::Visible,
            is_not_null: false,
            is_reservable: false,
            zone: None,
            source: Source::Null,
            domain_default: None,
            missing: None,
            collation: None,
            acl: Acl::default(),
            comment: None,
        }
    }

    /// What a new row has here if it is given nothing. A generated column is worked out afterwards.
    pub fn default(&self) -> Expr {
        let call = |service, operands| Expr::Apply(Operation::Service(service), operands);
        match (self.presence, &self.source) {
            (Presence::Hidden, _) => call(Service::RowKey, Vec::new()),
            // It is worked out later, and only then held to its domain.
            (Presence::Visible, Source::Generated(_)) => Expr::Constant(Value::Null),
            (Presence::Visible, Source::Default(default)) => default.unmarked(),
            (Presence::Visible, Source::Identity(_, sequence)) => {
                let sequence = Expr::Constant(Value::Integer(sequence.0.into()));
                // No call in SQL has this second operand, which waives the privilege to draw.
                let is_identity = Expr::Constant(true.into());
                call(Service::NextValue, vec![sequence, is_identity]).cast(Type::BigInt, self.ty)
            }
            _ => self
                .domain_default
                .clone()
                .unwrap_or(Expr::Constant(Value::Null)),
        }
    }

    pub fn is_visible(&self) -> bool {
        self.presence == Presence::Visible
    }
}
