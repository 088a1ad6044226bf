//! What a client is told of a statement before it runs.

use schema::Oid;
use value::{Expr, Modifier, Type};

use crate::scope::Typed;

/// What a statement takes and what it gives.
#[derive(Debug, PartialEq, Eq)]
pub struct Description {
    pub parameters: Vec<Type>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<ResultColumn>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: Type,
    pub modifier: Option<Modifier>,
    /// If it is simply a column of a table or a view: that relation, and the column's number.
    pub origin: Option<(Oid, i16)>,
}

impl ResultColumn {
    pub fn new(name: &str, ty: Type) -> Self {
        Self {
            name: name.to_owned(),
            ty,
            modifier: None,
            origin: None,
        }
    }

    /// As a row description gives it, where -1 is none.
    pub fn type_modifier(&self) -> i32 {
        let modifier = self.modifier.filter(|_| self.ty.scalar() != Type::Record);
        modifier.map_or(-1, Modifier::number)
    }

    /// One that holds `value`. If that is of no type yet, it is taken for text.
    pub(crate) fn of(name: &str, value: &Typed) -> Self {
        Self {
            modifier: value.modifier,
            ..Self::new(name, value.ty.unwrap_or(Type::Text))
        }
    }

    pub(crate) fn typed(&self, expr: Expr) -> Typed {
        Typed {
            modifier: self.modifier,
            ..Typed::new(expr, self.ty)
        }
    }
}
