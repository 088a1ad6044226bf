//! Quillpay, a payments company: accounts, transfers between them, and an auditor.
//!
//! A *posting* is a transfer, a deposit or a withdrawal: it changes balances and adds one row to
//! the *ledger*, in one transaction. [`load`] opens the accounts. A [`Run`] sends postings, reads
//! balances and audits the total, and leaves a [`Report`] of how fast it went and a [`Record`] of
//! what it was told. [`verify`] then holds every account and every record against the ledger.

mod audit;
mod bank;
mod cached_entries;
mod client;
mod follow;
mod live;
mod load;
mod outbox;
mod periods;
mod pool;
mod posting;
mod reconcile;
mod record;
mod report;
mod run;
mod schedule;
mod settlement;
mod skew;
mod statements;
mod style;
mod tally;
mod traffic;
mod transfer;
mod verify;
mod wrong;

pub use client::{Event, Operation};
pub use follow::{Followed, Follower, Headway};
pub use live::{progress_bar, show_progress};
pub use load::{LoadOptions, load};
pub use posting::Posting;
pub use reconcile::Reconciliation;
pub use record::{Outcome, Record};
pub use report::{Report, SecondReport};
pub use run::{Observer, Progress, Run, RunOptions};
pub use skew::Skew;
pub use style::{Mix, Style};
pub use tally::Counts;
pub use verify::verify;
pub use wrong::WrongAnswers;
