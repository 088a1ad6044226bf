//! What a statement sees and leaves when it has waited for another transaction's locks.

mod change_order;
mod cursors;
mod databases;
mod default_level;
mod dumps;
mod extensions;
mod late_grants;
mod later_rows;
mod local_locks;
mod migrations;
mod moved_rows;
mod one_moment;
mod one_snapshot;
mod pair;
mod preparations;
mod progress;
mod queues;
mod range_locks;
mod rechecks;
mod rival_definitions;
mod sequences;
mod sorted_batches;
mod statistics;
mod table_locks;
mod torn_reads;
mod unique_keys;
