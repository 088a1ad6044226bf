//! `uuid-ossp`: the UUIDs of RFC 4122, from the time, from a name, or at random.

use sha2::Digest;

use crate::library::{Answer, Arguments, Library};
use crate::{Expr, Operation, Service, Value};

/// From 1582-10-15, where a UUID's clock starts, to 2000-01-01, where ours does.
const EPOCH_MICROS: i64 = 13_165_977_600_000_000;
/// The RFC's four namespaces differ in one digit.
const NAMESPACES: u128 = 0x6ba7_b810_9dad_11d1_80b4_00c0_4fd4_30c8;

pub(super) fn define(library: &mut Library) {
    library.function("uuid_nil() -> uuid", |_| Ok(Value::Uuid([0; 16])));
    for (name, digit) in [("dns", 0), ("url", 1), ("oid", 2), ("x500", 4)] {
        let uuid = (NAMESPACES | digit << 96).to_be_bytes();
        library.function(&format!("uuid_ns_{name}() -> uuid"), move |_| {
            Ok(Value::Uuid(uuid))
        });
    }
    library.function("uuid_generate_v3(uuid, text) -> uuid", |a| {
        from_name::<md5::Md5>(a, 3)
    });
    library.function("uuid_generate_v5(uuid, text) -> uuid", |a| {
        from_name::<sha1::Sha1>(a, 5)
    });
    // The idle operand tells it from `gen_random_uuid` when a default is printed.
    library.implying(vec![Expr::Constant(Value::Null)], |library| {
        library.service("uuid_generate_v4() -> uuid", Service::RandomUuid);
    });
    let clock = Expr::Apply(Operation::Service(Service::ClockTime), Vec::new());
    library.implying(vec![clock, super::random_bytes(8)], |library| {
        library.function("uuid_generate_v1 uuid_generate_v1mc() -> uuid", from_time);
    });
}

fn stamped(version: u8, source: &[u8]) -> Answer {
    let mut bytes: [u8; 16] = *source
        .first_chunk()
        .ok_or_else(crate::SqlError::ill_typed)?;
    bytes[6] = bytes[6] & 0x0f | version << 4;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    Ok(Value::Uuid(bytes))
}

fn from_name<D: Digest>(a: &Arguments<'_>, version: u8) -> Answer {
    let namespace = a.read(0, |it| match it {
        Value::Uuid(bytes) => Some(bytes),
        _ => None,
    })?;
    stamped(
        version,
        &D::new_with_prefix(namespace)
            .chain_update(a.text(1)?)
            .finalize(),
    )
}

/// The node is random, and is marked as multicast so that it is no machine's address.
fn from_time(a: &Arguments<'_>) -> Answer {
    let ticks = a
        .read(0, Value::as_timestamp)?
        .0
        .wrapping_add(EPOCH_MICROS)
        .wrapping_mul(10)
        .to_be_bytes();
    let mut bytes = [&ticks[4..], &ticks[2..4], &ticks[..2], a.bytes(1)?].concat();
    bytes.get_mut(10).into_iter().for_each(|it| *it |= 1);
    stamped(1, &bytes)
}
