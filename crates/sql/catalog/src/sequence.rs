//! The definition of a sequence. How far it has got is data, and no part of the catalog.

use base::TableId;
use serde::{Deserialize, Serialize};
use types::Type;
use types::sequence::{Position, Progression};

use crate::{Acl, Oid, Persistence};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    /// Where its counter is. A restart gives it a new one, and so can be rolled back.
    pub id: TableId,
    /// Where it stands for as long as nothing is stored under `id`.
    pub origin: Position,
    pub ty: Type,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cache: i64,
    pub cycles: bool,
    pub owned_by: Option<Owner>,
    pub persistence: Persistence,
    pub comment: Option<String>,
}

/// The column with which a sequence is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub table: Oid,
    pub column: usize,
}

impl Sequence {
    /// Whether it has the counter and the name that it had as `earlier`.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.id == earlier.id && self.is_named_as(earlier)
    }

    pub fn is_named_as(&self, other: &Self) -> bool {
        (self.schema, &self.name) == (other.schema, &other.name)
    }

    pub fn progression(&self) -> Progression {
        Progression {
            origin: self.origin,
            increment: self.increment,
            min: self.min,
            max: self.max,
            cycles: self.cycles,
        }
    }
}

impl Sequence {
    /// Those that it has when it is read as a table.
    pub const COLUMNS: [(&str, Type); 3] = [
        ("last_value", Type::BigInt),
        ("log_cnt", Type::BigInt),
        ("is_called", Type::Boolean),
    ];
}
