//! The extensions, which are all built in. `CREATE EXTENSION` only makes their names visible.

mod citext;
mod pgcrypto;
pub(crate) mod trigrams;
mod unaccent;
mod uuid_ossp;

use super::Library;

pub(super) fn define(library: &mut Library) {
    library.extension("citext", citext::define);
    library.extension("pg_trgm", trigrams::define);
    library.extension("pgcrypto", pgcrypto::define);
    library.extension("unaccent", unaccent::define);
    library.extension("uuid-ossp", uuid_ossp::define);
}

impl crate::Expr {
    /// The extension whose function it calls at its root, if any.
    pub fn extension(&self) -> Option<&'static str> {
        use crate::Operation::{Function, Service};
        match self {
            Self::Apply(Function(function, _), _) => function.declaration().extension,
            Self::Apply(Service(crate::Service::RandomBytes), operands) if operands.len() == 1 => {
                Some("pgcrypto")
            }
            Self::Apply(Service(crate::Service::RandomUuid), operands) if !operands.is_empty() => {
                Some("uuid-ossp")
            }
            _ => None,
        }
    }
}

/// An operand of so many bytes that nobody can foretell. Its null tells it from a call of pgcrypto's function.
fn random_bytes(count: i64) -> crate::Expr {
    let operands = [count.into(), crate::Value::Null]
        .map(crate::Expr::Constant)
        .into();
    crate::Expr::Apply(
        crate::Operation::Service(crate::Service::RandomBytes),
        operands,
    )
}
