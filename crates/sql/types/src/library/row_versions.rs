//! A row's `xmin`. No row stores its writer, so that is a hash of its values.

use super::Library;
use crate::{Comparison, Expr, Function, Operation, Type, row};

/// Those below have special meanings in PostgreSQL.
const FIRST_NORMAL_XID: u32 = 3;

pub(super) fn define(library: &mut Library) {
    library.lenient("_row_version(any...) -> xid", |a| {
        let hash = xxhash_rust::xxh3::xxh3_64(&row::encode(&a[..])) as u32;
        Ok(i64::from(hash.max(FIRST_NORMAL_XID)))
    });
    for comparison in [Comparison::Equal, Comparison::NotEqual] {
        let declaration = format!("{}(xid, xid) -> bool", comparison.symbol());
        library.operation(&declaration, move |_| Operation::Compare(comparison));
    }
}

impl Expr {
    /// The `xmin` of the row that has these values.
    pub fn row_version(values: Vec<Self>) -> Self {
        Self::Apply(
            Operation::Function(Function::named("_row_version")[0], Type::Xid),
            values,
        )
    }
}
