//! A type made by `CREATE TYPE .. AS ENUM`.

use serde::{Deserialize, Serialize};

use crate::{Acl, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserType {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    /// In their order.
    pub labels: Vec<Label>,
    pub comment: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub oid: Oid,
    pub name: String,
    /// Its place in the order, which never changes. Ranks are far apart, to leave room between.
    pub rank: i64,
}

impl UserType {
    /// That of the type of its arrays.
    pub fn array_oid(&self) -> Oid {
        Oid(self.oid.0 + 1)
    }

    pub fn label_named(&self, name: &str) -> Option<&Label> {
        self.labels.iter().find(|label| label.name == name)
    }

    pub fn label_ranked(&self, rank: i64) -> Option<&Label> {
        self.labels.iter().find(|label| label.rank == rank)
    }
}
