//! `inet`.

use super::{Answer, Arguments, Library};
use crate::{Inet, SqlError, Value};

pub(super) fn define(library: &mut Library) {
    library.function("host(inet) -> text", |a| Ok(inet(a, 0)?.host()));
    library.function("abbrev(inet) -> text", |a| Ok(inet(a, 0)?.to_string()));
    library.function("masklen(inet) -> int4", |a| {
        Ok(i64::from(inet(a, 0)?.prefix_bits))
    });
    library.function("family(inet) -> int4", |a| {
        Ok(if inet(a, 0)?.address.is_ipv4() { 4 } else { 6 })
    });
    let mut compare = |symbol, holds: fn(Inet, Inet) -> bool| {
        let declaration = format!("{symbol}(inet, inet) -> bool");
        library.function(&declaration, move |a| Ok(holds(inet(a, 0)?, inet(a, 1)?)));
    };
    compare(">>=", |a, b| a.contains(b));
    compare("<<=", |a, b| b.contains(a));
    compare(">>", |a, b| a.contains(b) && !b.contains(a));
    compare("<<", |a, b| b.contains(a) && !a.contains(b));
    compare("&&", |a, b| a.contains(b) || b.contains(a));
}

fn inet(a: &Arguments<'_>, place: usize) -> Answer<Inet> {
    match a.get(place) {
        Some(Value::Inet(inet)) => Ok(*inet),
        _ => Err(SqlError::ill_typed()),
    }
}
