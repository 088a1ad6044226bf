//! The six comparisons, for every type that has an order.
//!
//! The types that are not listed are compared as the one that they convert to: a varchar as text,
//! a regclass as an OID.

use super::Library;
use crate::{Comparison, Operation};

const ORDERED: &str = "bool int2 int4 int8 numeric float4 float8 text bpchar name char oid oidvector \
    bytea uuid inet pg_lsn xid8 date time timestamp timestamptz interval jsonb bit varbit tid record anyarray anyenum";

pub(super) fn define(library: &mut Library) {
    for comparison in Comparison::ALL {
        let (symbol, compare) = (comparison.symbol(), move |_| Operation::Compare(comparison));
        library.operation(&format!("{symbol}(T, T) -> bool for {ORDERED}"), compare);
        library.operation(&format!("{symbol}(float4, float8) -> bool"), compare);
        library.operation(&format!("{symbol}(float8, float4) -> bool"), compare);
    }
    library.lenient("num_nulls(any...) -> int4", |a| {
        Ok(a.iter().filter(|it| it.is_null()).count() as i64)
    });
    library.lenient("num_nonnulls(any...) -> int4", |a| {
        Ok(a.iter().filter(|it| !it.is_null()).count() as i64)
    });
}
