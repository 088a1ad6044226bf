//! Why `ledgerline recover` stops, in the words that an operator reads.

use base::ShardId;

use crate::admin::VouchError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoverError {
    #[error(transparent)]
    Vouch(#[from] VouchError),
    #[error("every group has a leader, so there is nothing to recover")]
    NothingLost,
    #[error(
        "no group is down to its last copy\n\
         hint: {0}"
    )]
    NotNeeded(String),
    #[error("that was not confirmed, and has not been done")]
    Declined,
    #[error(
        "the copy of shard {0} that is left dates from before a split gave it its rows\n\
         hint: only the folders of the nodes that were given up have them all; keep those"
    )]
    Unborn(ShardId),
    #[error(
        "the last copy of shard {0} dates from before a split, and to go on it would have to drop the \
         only rows of shard {1} that any running node has\n\
         hint: start the nodes of shard {1}, on empty folders if their disks are lost, and run this again. \
         If they are running, put back every data node's folder from the same moment"
    )]
    Unclaimed(ShardId, ShardId),
    #[error(
        "to recover shard {0} now might lose rows that a running node has\n\
         hint: {1}"
    )]
    OldCopies(ShardId, String),
    #[error(
        "the last copy of the cluster map may have missed a move or a split, and no node that would \
         know of it answers\n\
         hint: start {0}. If the disks of all of them are lost, start one on an empty folder"
    )]
    Unwitnessed(String),
    #[error(
        "this recovery must evict every data node that does not answer, and a shard would be left with no replica\n\
         hint: start {0}. If the disks of all of them are lost, start one on an empty data directory"
    )]
    WouldEvictAShard(String),
    #[error(
        "{0} may have commits that the oracles have lost, and runs an earlier release than this command\n\
         hint: start it with this release, and run this again"
    )]
    OldRelease(String),
    #[error(
        "shard {0} has split, and no node that is running has a cluster map that says so\n\
         hint: its child's rows are in the folders of the data nodes that are down; keep those"
    )]
    Uncharted(ShardId),
    #[error(
        "shard {0} has split or moved in a history that the oracles have lost, and they have since given \
         one of its nodes' names or addresses to another node, or one of its ids to another shard\n\
         hint: keep every folder. If a new node has such a name or address, `ledgerline node remove` it, and run \
         this again. Otherwise restore a backup"
    )]
    MapsConflict(ShardId),
    #[error(
        "a last copy is behind, and the cluster cannot go back to its time, since {0}\n\
         hint: the cluster stays stopped. Start any node that is missing and run this again, or restore a \
         backup. `--keep-later` goes on with what is left, and may leave transactions in part"
    )]
    NoMoment(&'static str),
    #[error(
        "some shards have commits that the oracles have lost, and the two histories parted too long ago to \
         go back\n\
         hint: restore a backup. `--keep-later` goes on with both \
         histories, and leaves transactions in part"
    )]
    NoSharedMoment,
    #[error(
        "cannot write down what would be discarded: {0}\n\
         hint: nothing has been discarded, and the cluster stays stopped. Run this again, with \
         `--discarded` naming a file that does not exist yet"
    )]
    Unwritten(String),
}
