//! The functions by which an operator looks at sessions and sizes, and stops what is wrong.

use super::Library;
use crate::{Service, Statistic};

pub fn define(library: &mut Library) {
    use Statistic::*;
    let all = [
        ("pg_blocking_pids(int4) -> int4[]", Blockers),
        ("pg_cancel_backend(int4) -> bool", Cancel),
        ("pg_terminate_backend(int4, int8?) -> bool", Terminate),
        (
            "pg_stat_statements_reset(oid?, oid?, int8?) -> void",
            ResetStatements,
        ),
        ("pg_stat_reset() -> void", ResetCounts),
        ("pg_relation_size(regclass, text?) -> int8", RelationSize),
        ("pg_table_size(regclass) -> int8", RelationSize),
        ("pg_indexes_size(regclass) -> int8", IndexesSize),
        ("pg_total_relation_size(regclass) -> int8", TotalSize),
        ("pg_database_size(T) -> int8 for name oid", DatabaseSize),
    ];
    for (declaration, statistic) in all {
        library.service(declaration, Service::Statistics(statistic));
    }
    // Every statement sees fresh counts.
    library.function(
        "pg_stat_clear_snapshot pg_stat_force_next_flush() -> void",
        |_| Ok(""),
    );
}
