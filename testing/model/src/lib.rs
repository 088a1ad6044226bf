//! Models of the protocols, each small enough for every interleaving to be tried.
//!
//! | model | covers |
//! |---|---|
//! | [`commit`] | prepares, the oracle's log of decisions, readers, leases and watches |
//! | [`coordinator`] | the database's own commit machine, with refusals, proxies and late messages |
//! | [`carried`] | commits whose rows ride in the oracle's record, through elections, splits and lost disks |
//! | [`standby`] | a standby's direct answer to a coordinator, with elections and an old disk |
//! | [`gateway`] | threads whose calls to the oracle share batches |
//! | [`gaps`] | the timestamps that the oracle leaves below a commit, for its changes |
//! | [`calendar`] | the leads that the oracle logs, by which a timestamp's time of day is told |
//! | [`row`] | one row's additions and spills, through elections, handovers and splits |
//! | [`hot_row`] | how a row passes between writers and adders |
//! | [`index_load`] | an entry that is loaded from a snapshot with no lock, while writers change its row |
//! | [`wave`] | numbered transactions that share one turn at a row |
//! | [`stand_ins`] | locks that a failed run or a proxy holds for others, which must make no cycle |
//! | [`lost_oracle`] | how long a queue holds a row while its coordinator has no oracle |
//! | [`refresh`] | a snapshot that moves |
//! | [`stale_reads`] | the default level, for clients that take turns under a lock outside the database |
//! | [`pipeline`] | a client's transactions that commit together |
//! | [`split`] | how a row passes from one shard to another |
//! | [`merge`] | how two idle shards could become one. The database does not do this |
//! | [`members`] | the part of Raft that is ours |
//! | [`register`] | who must answer a read of the register of reinstatements |
//! | [`five_copies`] | the restart rule with two old disks at once |
//! | [`lost_promise`] | a prepare that is lost with two disks before its commit is asked for |
//! | [`recovery`] | a forced recovery from a copy that is behind |
//! | [`fence`] | a relayed request, while such a recovery raises its fence |
//! | [`fenced_folds`] | additions to one row, while such a recovery keeps its leader from finishing them |
//! | [`histories`] | a shard that outlives oracles which are put back from old disks |
//! | [`two_maps`] | a split that only such a shard's copy of the map has |
//! | [`set_aside`] | a diverged replica, which `recover` has opened or set aside, through crashes and silences |
//! | [`forwarded_join`] | whose key is recorded for a node that joins through an oracle which follows |
//! | [`upgrade`] | finalizing a rolling upgrade, while nodes go back |
//!
//! The tests search the small scenarios, and drop each rule in turn to see a promise break. The example
//! `search` runs the large ones. Only [`coordinator`] runs code of the database, so a change to any
//! other protocol must be made here too.

pub mod calendar;
pub mod carried;
pub mod commit;
pub mod coordinator;
#[cfg(test)]
mod decision_tests;
pub mod fence;
pub mod fenced_folds;
pub mod five_copies;
pub mod forwarded_join;
pub mod gaps;
pub mod gateway;
pub mod histories;
pub mod hot_row;
pub mod index_load;
pub mod lost_oracle;
pub mod lost_promise;
pub mod members;
pub mod merge;
pub mod pipeline;
pub mod recovery;
pub mod refresh;
pub mod register;
pub mod row;
pub mod search;
pub mod set_aside;
pub mod split;
pub mod stale_reads;
pub mod stand_ins;
pub mod standby;
#[cfg(test)]
mod tests;
pub mod two_maps;
pub mod upgrade;
pub mod wave;
