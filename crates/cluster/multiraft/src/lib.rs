//! Many Raft groups on one log, and the rule by which a restarted replica comes back.
//!
//! A thread starts one [`Replicas`] and opens each of its groups with a [`StateMachine`]. The replica
//! that is elected hands its machine a [`Leadership`], through which commands are proposed. One
//! task drives all the groups in turns, so that they share each fsync, store batch and frame. A node's
//! threads share its log and its [`Commons`].
//!
//! # Invariants
//!
//! - No vote, acknowledgement or report leaves a replica before what it speaks of is synced.
//! - Any start may be from an old or empty disk. So a replica takes no part until every other
//!   voter of the configuration in the best log has told it how far the log had got, and
//!   then votes as if it had all that.
//! - A group moves to a later [`ReplicaSet`] one voter at a time, and a voter leaves only for a
//!   learner that holds the data. A leader never removes itself. A silent voter is demoted, which
//!   never lets fewer disks commit. With no leader, it counts again only once that is registered outside
//!   the group, or on an operator's word.
//! - Once a replica has heard of a peer's new boot, nothing from an earlier one counts.
//! - The store holds a prefix of the committed commands and says which, or says that it is half
//!   installed. It may also show later commands, which are applied again. The log is cut only up to
//!   what the store has saved and flushed.
//! - A snapshot counts only if it matches its sender's count and hash.
//! - Clocks decide only how soon things happen, and which member had best lead.
//! - Only an operator's [`ForcedRecovery`] breaks these rules, and no older copy can then be added to.
//!
//! This crate must not know what a command means, nor how groups are placed.

mod agenda;
mod commons;
mod configuration;
mod context;
mod courier;
mod discard;
mod driver;
pub mod fuzz;
mod group;
mod health;
mod leadership;
mod log;
mod log_room;
mod message;
mod peer;
mod permits;
mod read_back;
mod register;
mod replicas;
mod spec;
mod status;
mod throttle;
mod unopened;

pub use commons::Commons;
pub use configuration::Site;
pub use context::Settings;
pub use discard::{erase, groups_on_disk};
pub use group::{
    ForcedRecovery, LeadershipClaim, LeadershipConfirmation, Remnant, TERMS_LEAPT, Witness,
    clear_contents,
};
pub use health::{Neighbours, Pulse, Verdict, Vitals};
pub use leadership::{Appended, Deposed, Leadership};
pub use message::Position;
pub use register::{Candidacy, Errand, Errands};
pub use replicas::Replicas;
pub use spec::{Founding, GroupSpec, Member, ReplicaSet, StateMachine};
pub use status::{Delays, ReplicaStatus, Role, Sickness, VouchError, Wait};
pub use unopened::{entries_that_follow_the_store, read_commands, visit_unsaved_entries};
