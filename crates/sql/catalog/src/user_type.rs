//! The types that users make: enums, composite types and domains.

use serde::{Deserialize, Serialize};
use types::{Expr, Modifier, Type};

use crate::{Acl, Column, Constraint, Oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UserType {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub owner: Oid,
    /// `None` until a GRANT or a REVOKE names it.
    pub acl: Option<Acl>,
    /// An enum's, in their order.
    pub labels: Vec<Label>,
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "Form::is_enum")]
    pub form: Form,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Form {
    #[default]
    Enum,
    /// With its attributes, dropped ones too.
    Composite(Vec<Column>),
    Domain(Domain),
}

/// A base type, and the constraints on its values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    pub ty: Type,
    /// It may name another domain.
    pub modifier: Option<Modifier>,
    pub is_not_null: bool,
    pub default: Option<Expr>,
    /// Each is a `CHECK` of a [subject](types::Operation::Subject).
    pub constraints: Vec<Constraint>,
}

impl Form {
    pub fn is_enum(&self) -> bool {
        matches!(self, Self::Enum)
    }
}

impl Domain {
    /// Its default and its conditions.
    pub fn expressions(&self) -> impl Iterator<Item = &Expr> {
        self.default
            .iter()
            .chain(self.constraints.iter().filter_map(Constraint::condition))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub oid: Oid,
    pub name: String,
    /// Its place in the order, which never changes. Ranks are far apart, to leave room between.
    pub rank: i64,
}

impl UserType {
    pub fn domain(&self) -> Option<&Domain> {
        match &self.form {
            Form::Domain(domain) => Some(domain),
            _ => None,
        }
    }

    pub fn attributes(&self) -> Option<&[Column]> {
        match &self.form {
            Form::Composite(attributes) => Some(attributes),
            _ => None,
        }
    }

    pub fn label_named(&self, name: &str) -> Option<&Label> {
        self.labels.iter().find(|label| label.name == name)
    }

    pub fn label_ranked(&self, rank: i64) -> Option<&Label> {
        self.labels.iter().find(|label| label.rank == rank)
    }
}
