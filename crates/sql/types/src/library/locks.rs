//! Advisory locks, and sleep. A lock's keys are one `bigint`, or two `integer`s, which never name the same lock.

use super::Library;
use crate::{Advice, Advisory, Service, Sharing};

pub fn define(library: &mut Library) {
    let actions = [
        ("pg_advisory_lock", Advice::Lock, "void"),
        ("pg_advisory_xact_lock", Advice::LockForTransaction, "void"),
        ("pg_try_advisory_lock", Advice::Try, "bool"),
        (
            "pg_try_advisory_xact_lock",
            Advice::TryForTransaction,
            "bool",
        ),
        ("pg_advisory_unlock", Advice::Unlock, "bool"),
    ];
    for (name, advice, result) in actions {
        for (suffix, sharing) in [("", Sharing::Exclusive), ("_shared", Sharing::Shared)] {
            for key in ["int8", "int4, int4"] {
                let service = Service::Advisory(Advisory { advice, sharing });
                library.service(&format!("{name}{suffix}({key}) -> {result}"), service);
            }
        }
    }
    library.service("pg_advisory_unlock_all() -> void", Service::UnlockAll);
    library.service("pg_sleep(float8) -> void", Service::Sleep);
}
