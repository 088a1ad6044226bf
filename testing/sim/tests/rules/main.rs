//! A story for each rule of the protocol, and for each trap that other databases have fallen into.
//!
//! Most are told at a small [`Bank`](stage::Bank), where the story itself can play a coordinator,
//! one message at a time. Those in `hard_cases` strike a cluster under load, and the checker judges.
//! A story that names planted bugs is told again with each of them, and must then fail.

mod additions;
mod advisory;
mod backdating;
mod backups;
mod blind;
mod cached_numbers;
mod changes;
mod commits;
mod containment;
mod crowds;
mod decisions;
mod definitions;
mod disk_room;
mod drivers;
mod dumped_expressions;
mod early;
mod escrow;
mod feeds;
mod flat;
mod fleet;
mod grey;
mod groups;
mod handovers;
mod hard_cases;
mod heavy;
mod history;
mod large_writes;
mod leases;
mod lock_order;
mod locked_rows;
mod locks;
mod lost_locks;
mod no_majority;
mod notifications;
mod oracle_log;
mod oracle_rows;
mod pages;
mod privileges;
mod proxies;
mod read_then_write;
mod reads;
mod refreshes;
mod rewinds;
mod routes;
mod savepoints;
mod sequences;
mod serializable;
mod sizes;
mod snapshots;
mod spills;
mod splits;
mod stage;
mod stale_reads;
mod stalls;
mod stamps;
mod tailored_plans;
mod temporary_files;
mod timestamps;
mod unstored;
mod watches;
mod waves;
mod writes;
