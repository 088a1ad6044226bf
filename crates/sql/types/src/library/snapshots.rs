//! Which transactions had ended at a snapshot, under both of PostgreSQL's sets of names.

use super::sets::singly;
use super::{Arguments, Library};
use crate::{Service, Type, XidSnapshot};

pub(super) fn define(library: &mut Library) {
    library.service(
        "pg_current_xact_id_if_assigned() -> xid8",
        Service::AssignedId(Type::Xid8),
    );
    library.service(
        "txid_current_if_assigned() -> int8",
        Service::AssignedId(Type::BigInt),
    );
    for (prefix, ty, id) in [
        ("pg", Type::Snapshot, "xid8"),
        ("txid", Type::TxidSnapshot, "int8"),
    ] {
        let (name, read) = (ty.catalog_name(), |a: &Arguments<'_>, place| {
            XidSnapshot::parse(a.text(place)?)
        });
        library.service(
            &format!("{prefix}_current_snapshot() -> {name}"),
            Service::XidSnapshot(ty),
        );
        library.function(&format!("{name}_xmin({name}) -> {id}"), move |a| {
            Ok(read(a, 0)?.xmin)
        });
        library.function(&format!("{name}_xmax({name}) -> {id}"), move |a| {
            Ok(read(a, 0)?.xmax)
        });
        library.rows(&format!("{name}_xip({name}) -> {id}"), move |a| {
            Ok(singly(read(a, 0)?.open))
        });
        library.function(
            &format!("{prefix}_visible_in_snapshot({id}, {name}) -> bool"),
            move |a| Ok(read(a, 1)?.has_ended(a.integer(0)?)),
        );
    }
}
