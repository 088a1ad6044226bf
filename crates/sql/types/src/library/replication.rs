//! `pg_lsn`, and the functions of replication slots and publications.

use super::{Answer, Arguments, Library};
use crate::numeric::Rounding;
use crate::{Inquiry, Lsn, Numeric, Replication, Service, SqlError, Value};

pub(super) fn define(library: &mut Library) {
    library.function("- pg_wal_lsn_diff(pg_lsn, pg_lsn) -> numeric", |a| {
        Ok(Numeric::from(number(a, 0)? - number(a, 1)?))
    });
    library.function("+(pg_lsn, numeric) -> pg_lsn", |a| {
        moved(number(a, 0)?, 1, a.numeric(1)?)
    });
    library.function("+(numeric, pg_lsn) -> pg_lsn", |a| {
        moved(number(a, 1)?, 1, a.numeric(0)?)
    });
    library.function("-(pg_lsn, numeric) -> pg_lsn", |a| {
        moved(number(a, 0)?, -1, a.numeric(1)?)
    });
    slots(library);
    library.service(
        "pg_get_publication_tables(pubname text) -> (relid oid, attrs int2vector, qual text)",
        Service::Replication(Replication::PublishedTables),
    );
    library.service(
        "pg_get_replica_identity_index(regclass) -> regclass",
        Service::Catalog(Inquiry::IdentityIndex),
    );
    library.service(
        "pg_relation_is_publishable(regclass) -> bool",
        Service::Catalog(Inquiry::IsPublishable),
    );
}

fn slots(library: &mut Library) {
    let mut service =
        |declaration: &str, it| library.service(declaration, Service::Replication(it));
    service(
        "pg_current_wal_lsn pg_current_wal_flush_lsn pg_current_wal_insert_lsn() -> pg_lsn",
        Replication::CurrentLsn,
    );
    service(
        "pg_create_logical_replication_slot(slot_name name, plugin name, temporary bool = false, \
         twophase bool = false) -> (slot_name name, lsn pg_lsn)",
        Replication::CreateSlot,
    );
    service(
        "pg_drop_replication_slot(name) -> void",
        Replication::DropSlot,
    );
    service(
        "pg_replication_slot_advance(slot_name name, upto_lsn pg_lsn) -> (slot_name name, end_lsn pg_lsn)",
        Replication::AdvanceSlot,
    );
    for (verb, consumes) in [("get", true), ("peek", false)] {
        for (kind, ty, is_binary) in [("", "text", false), ("_binary", "bytea", true)] {
            for options in ["", ", text..."] {
                let declaration = format!(
                    "pg_logical_slot_{verb}{kind}_changes(slot_name name, upto_lsn pg_lsn, \
                     upto_nchanges int4{options}) -> (lsn pg_lsn, xid int8, data {ty})"
                );
                service(
                    &declaration,
                    Replication::Changes {
                        consumes,
                        is_binary,
                    },
                );
            }
        }
    }
    // Only a standby has these.
    library.function(
        "pg_last_wal_receive_lsn pg_last_wal_replay_lsn() -> pg_lsn",
        |_| Ok(Value::Null),
    );
}

fn number(a: &Arguments<'_>, place: usize) -> Answer<i128> {
    match a.get(place) {
        Some(Value::Lsn(lsn)) => Ok(lsn.0.into()),
        _ => Err(SqlError::ill_typed()),
    }
}

fn moved(from: i128, sign: i128, by: &Numeric) -> Answer<Lsn> {
    let by = by.divide_to(&sign.into(), 0, Rounding::HalfAwayFromZero)?;
    let sum = Numeric::from(from).add(&by)?.to_string();
    sum.parse()
        .map(Lsn)
        .map_err(|_| SqlError::invalid_parameter("pg_lsn out of range"))
}
