//! The variables that SET and SHOW know.

use types::{SqlError, SqlState};

use super::rule::{Rule, Variable};

const fn variable(name: &'static str, default: &'static str, rule: Rule) -> Variable {
    Variable {
        name,
        default,
        rule,
    }
}

pub const SERVER_VERSION: Variable = variable("server_version", "", Rule::Fact);
pub const MAX_CONNECTIONS: Variable = variable("max_connections", "", Rule::Fact);
pub const LC_COLLATE: Variable = variable("lc_collate", "C", Rule::Fact);
pub const LC_CTYPE: Variable = variable("lc_ctype", "C", Rule::Fact);
pub const USER: Variable = variable("session_authorization", "", Rule::User);
pub const ROLE: Variable = variable("role", "none", Rule::User);
pub const IS_SUPERUSER: Variable = variable("is_superuser", "off", Rule::Fact);
pub const SEARCH_PATH: Variable = variable("search_path", "\"$user\", public", Rule::Names);
pub const WAL_SENDER_TIMEOUT: Variable = variable("wal_sender_timeout", "1min", Rule::Span);
// The next four bound how long a client waits, or keeps its locks or its connection idle. The gain
// was not measured. They are off, as in PostgreSQL, because any bound would fail some honest slow
// client. Set them where a late answer is worse than an error, or where clients may hang in a
// transaction. See journal/overload.md and journal/definitions.md.
pub const STATEMENT_TIMEOUT: Variable = variable("statement_timeout", "0", Rule::Span);
pub const CHECK_FUNCTION_BODIES: Variable = variable("check_function_bodies", "on", Rule::Boolean);
pub const LOCK_TIMEOUT: Variable = variable("lock_timeout", "0", Rule::Span);
pub const IDLE_SESSION_TIMEOUT: Variable = variable("idle_session_timeout", "0", Rule::Span);
pub const IDLE_IN_TRANSACTION_TIMEOUT: Variable =
    variable("idle_in_transaction_session_timeout", "0", Rule::Span);
// It logs each statement that takes this long, and so finds slow ones after the event. It is off, as
// in PostgreSQL, because only the application knows what is slow. Set it wherever somebody reads the
// log. See journal/statistics.md.
pub const SLOW_STATEMENT: Variable =
    variable(catalog::Setting::SLOW_STATEMENT, "-1", Rule::SpanOrNever);
// These two log who has sent which statements. They are off, as in PostgreSQL, because each line is a
// write to the log. Turn them on for people's roles, and for definitions. See journal/go-live.md.
pub const LOG_STATEMENT: Variable = variable(
    catalog::Setting::LOG_STATEMENT,
    "none",
    Rule::OneOf(&["none", "ddl", "mod", "all"]),
);
pub const AUDITED_KINDS: Variable =
    variable(catalog::Setting::AUDITED_KINDS, "none", Rule::AuditedKinds);
// It adds literals and parameters to the audit log, and literals to the slow log. It is off because those
// may be card numbers. Turn it on where the log is guarded as the rows are. See journal/go-live.md.
pub const LOG_LITERALS: Variable = variable(catalog::Setting::LOG_LITERALS, "off", Rule::Boolean);
// This and its default refuse a write that was sent by mistake. They are off, as in PostgreSQL,
// because most clients write. Turn them on for audits and reports. The gain was not measured, and
// no journal entry covers it.
/// Belongs to the transaction block, so it is kept apart from the others.
pub const READ_ONLY: Variable = variable("transaction_read_only", "off", Rule::Boolean);
pub const DEFAULT_READ_ONLY: Variable =
    variable("default_transaction_read_only", "off", Rule::Boolean);
// This and its default gain nothing, so there is no reason to turn them on, and no figure or
// journal entry. They are off because they are in PostgreSQL.
/// Also belongs to the block. It changes nothing, since a transaction that only reads never fails.
pub const DEFERRABLE: Variable = variable("transaction_deferrable", "off", Rule::Boolean);
pub const DEFAULT_DEFERRABLE: Variable =
    variable("default_transaction_deferrable", "off", Rule::Boolean);
/// Also belongs to the block.
pub const ISOLATION: Variable =
    variable("transaction_isolation", "repeatable read", Rule::Isolation);
pub const DEFAULT_ISOLATION: Variable = variable(
    "default_transaction_isolation",
    "repeatable read",
    Rule::Isolation,
);
pub const REPLICATION_ROLE: Variable = variable(
    catalog::Setting::REPLICATION_ROLE,
    "origin",
    Rule::OneOf(&["origin", "replica", "local"]),
);
pub const ENCODING: Variable = variable("client_encoding", "UTF8", Rule::Encoding);
pub const DATE_STYLE: Variable = variable("DateStyle", "ISO, MDY", Rule::DateStyle);
pub const TIME_ZONE: Variable = variable("TimeZone", "UTC", Rule::Zone);
pub const INTERVAL_STYLE: Variable = variable(
    "IntervalStyle",
    "postgres",
    Rule::Only(&["postgres", "iso_8601"]),
);
pub const LEAST_SEVERITY: Variable = variable("client_min_messages", "notice", SEVERITIES);

const SEVERITIES: Rule = Rule::OneOf(&[
    "debug5", "debug4", "debug3", "debug2", "debug1", "log", "info", "notice", "warning", "error",
]);
const LOCALES: Rule = Rule::Only(&["C", "POSIX", "C.UTF-8", "C.utf8"]);

/// Those that a client is told of when it connects, and whenever they change.
pub static REPORTED: &[Variable] = &[
    variable("application_name", "", Rule::Label),
    ENCODING,
    DATE_STYLE,
    DEFAULT_READ_ONLY,
    variable("in_hot_standby", "off", Rule::Fact),
    variable("integer_datetimes", "on", Rule::Fact),
    INTERVAL_STYLE,
    TIME_ZONE,
    IS_SUPERUSER,
    variable("server_encoding", "UTF8", Rule::Fact),
    SERVER_VERSION,
    USER,
    variable("standard_conforming_strings", "on", Rule::Fixed),
];

// Those that are off here, and `in_hot_standby` and `is_superuser` above, are no switches, but for
// the timeouts and `transaction_read_only`: a client cannot turn them on.
static UNREPORTED: &[Variable] = &[
    variable("array_nulls", "on", Rule::Fixed),
    variable("bytea_output", "hex", Rule::Only(&["hex"])),
    LEAST_SEVERITY,
    variable("data_directory_mode", "0700", Rule::Fact),
    variable("default_table_access_method", "heap", Rule::Only(&["heap"])),
    variable("default_tablespace", "", Rule::Only(&["", "pg_default"])),
    DEFAULT_ISOLATION,
    variable("default_with_oids", "off", Rule::Fixed),
    // Any of these asks for the shortest digits that read back exactly.
    variable("extra_float_digits", "1", Rule::Only(&["1", "2", "3"])),
    IDLE_IN_TRANSACTION_TIMEOUT,
    IDLE_SESSION_TIMEOUT,
    LC_COLLATE,
    LC_CTYPE,
    variable("lc_messages", "C", LOCALES),
    variable("lc_monetary", "C", LOCALES),
    variable("lc_numeric", "C", LOCALES),
    variable("lc_time", "C", LOCALES),
    LOCK_TIMEOUT,
    SLOW_STATEMENT,
    LOG_STATEMENT,
    AUDITED_KINDS,
    LOG_LITERALS,
    MAX_CONNECTIONS,
    variable("max_identifier_length", "63", Rule::Fact),
    variable("max_index_keys", "32", Rule::Fact),
    variable("max_prepared_transactions", "0", Rule::Fact),
    variable("max_replication_slots", "64", Rule::Fact),
    variable("max_wal_senders", "64", Rule::Fact),
    variable("quote_all_identifiers", "off", Rule::Fixed),
    variable(
        "password_encryption",
        "scram-sha-256",
        Rule::Only(&["scram-sha-256"]),
    ),
    ROLE,
    SEARCH_PATH,
    variable("server_version_num", "150000", Rule::Fact),
    REPLICATION_ROLE,
    variable("ssl", "off", Rule::Fact),
    STATEMENT_TIMEOUT,
    variable("synchronous_commit", "on", Rule::Durability),
    ISOLATION,
    READ_ONLY,
    variable("track_activities", "on", Rule::Fixed),
    variable("track_counts", "on", Rule::Fixed),
    variable("transform_null_equals", "off", Rule::Fixed),
    variable("wal_level", "logical", Rule::Fact),
    WAL_SENDER_TIMEOUT,
];

/// These govern only what Ledgerline does not have, so every value is honoured. Dumps set them.
static MOOT: &[Variable] = &[
    CHECK_FUNCTION_BODIES,
    DEFAULT_DEFERRABLE,
    variable("escape_string_warning", "on", Rule::Boolean),
    variable("row_security", "on", Rule::Boolean),
    variable("synchronize_seqscans", "on", Rule::Boolean),
    DEFERRABLE,
    variable("xmlbinary", "base64", Rule::OneOf(&["base64", "hex"])),
    variable(
        "xmloption",
        "content",
        Rule::OneOf(&["content", "document"]),
    ),
];

// Those that are off, such as `jit`, gain nothing if they are turned on. They name what Ledgerline
// does not have, so there is no figure or journal entry.
/// Advice to PostgreSQL's planner and executor. No answer depends on it, so it is kept and not used.
static ADVICE: &[Variable] = &[
    variable("cursor_tuple_fraction", "0.1", Rule::Weight),
    variable("default_statistics_target", "100", Rule::Count),
    variable("effective_cache_size", "4GB", Rule::Size),
    variable("enable_async_append", "on", Rule::Boolean),
    variable("enable_bitmapscan", "on", Rule::Boolean),
    variable("enable_gathermerge", "on", Rule::Boolean),
    variable("enable_hashagg", "on", Rule::Boolean),
    variable("enable_hashjoin", "on", Rule::Boolean),
    variable("enable_incremental_sort", "on", Rule::Boolean),
    variable("enable_indexonlyscan", "on", Rule::Boolean),
    variable("enable_indexscan", "on", Rule::Boolean),
    variable("enable_material", "on", Rule::Boolean),
    variable("enable_memoize", "on", Rule::Boolean),
    variable("enable_mergejoin", "on", Rule::Boolean),
    variable("enable_nestloop", "on", Rule::Boolean),
    variable("enable_parallel_append", "on", Rule::Boolean),
    variable("enable_parallel_hash", "on", Rule::Boolean),
    variable("enable_partition_pruning", "on", Rule::Boolean),
    variable("enable_partitionwise_aggregate", "off", Rule::Boolean),
    variable("enable_partitionwise_join", "off", Rule::Boolean),
    variable("enable_seqscan", "on", Rule::Boolean),
    variable("enable_sort", "on", Rule::Boolean),
    variable("enable_tidscan", "on", Rule::Boolean),
    variable("from_collapse_limit", "8", Rule::Count),
    variable("geqo", "on", Rule::Boolean),
    variable("jit", "off", Rule::Boolean),
    variable("join_collapse_limit", "8", Rule::Count),
    variable("logical_decoding_work_mem", "64MB", Rule::Size),
    variable("maintenance_work_mem", "64MB", Rule::Size),
    variable("max_parallel_maintenance_workers", "2", Rule::Count),
    variable("max_parallel_workers_per_gather", "2", Rule::Count),
    variable(
        "plan_cache_mode",
        "auto",
        Rule::OneOf(&["auto", "force_generic_plan", "force_custom_plan"]),
    ),
    variable("random_page_cost", "4", Rule::Weight),
    variable("seq_page_cost", "1", Rule::Weight),
    variable("temp_buffers", "8MB", Rule::Size),
    variable("work_mem", "4MB", Rule::Size),
];

/// Tools set these so that an idle connection is not dropped. Every connection is probed anyway, by
/// `host::liveness`, so they are kept and not used.
static KEEPALIVES: &[Variable] = &[
    variable("tcp_keepalives_count", "0", Rule::Count),
    variable("tcp_keepalives_idle", "0", Rule::Seconds),
    variable("tcp_keepalives_interval", "0", Rule::Seconds),
    variable("tcp_user_timeout", "0", Rule::Span),
];

/// Parts of the names of PostgreSQL's other settings, which are missing and not misspelled.
const TUNING: &[&str] = &[
    "_timeout",
    "_directory",
    "_file",
    "vacuum",
    "track_",
    "jit_",
    "geqo_",
    "ssl_",
    "_libraries",
    "constraint_exclusion",
    "text_search",
    "enable_",
    "max_",
    "_size",
    "wal_",
    "_cost",
    "_mem",
    "_buffers",
    "parallel",
    "log_",
    "statistics",
    "debug_",
    "trace_",
    "gin_",
    "_concurrency",
    "_tablespaces",
    "_compression",
    "_abbreviations",
    "backslash_quote",
    "client_connection_check_interval",
    "archive_",
    "_standby",
    "unix_socket_",
];

/// The whole names of some more.
const OTHERS: &str = "
    allow_system_table_mods cluster_name commit_delay compute_query_id data_checksums fsync
    full_page_writes huge_pages listen_addresses lo_compat_privileges port
    recursive_worktable_factor seed stats_fetch_consistency superuser_reserved_connections";

pub fn all() -> impl Iterator<Item = &'static Variable> {
    [REPORTED, UNREPORTED, MOOT, ADVICE, KEEPALIVES]
        .into_iter()
        .flatten()
}

pub fn find(name: &str) -> Option<&'static Variable> {
    all().find(|variable| variable.name.eq_ignore_ascii_case(name))
}

/// Whether this is the name of a variable of the application's own, such as `app.tenant`.
pub fn is_custom(name: &str) -> bool {
    let is_word = |word: &str| {
        word.starts_with(|c: char| c.is_alphabetic() || c == '_')
            && word
                .chars()
                .all(|c| c.is_alphanumeric() || "_$".contains(c))
    };
    name.contains('.') && name.split('.').all(is_word) && !catalog::Setting::is_reserved(name)
}

pub fn unrecognized(name: &str) -> SqlError {
    let is_missing = TUNING.iter().any(|part| name.contains(part))
        || OTHERS.split_whitespace().any(|other| other == name);
    let error = if is_missing && !name.contains('.') {
        SqlError::unsupported(format_args!("configuration parameter \"{name}\""))
    } else {
        let message = format!("unrecognized configuration parameter \"{name}\"");
        SqlError::new(SqlState::UNDEFINED_OBJECT, message)
    };
    error.with_hint("SHOW ALL lists those that there are.")
}
