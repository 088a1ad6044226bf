//! A hostile client, and a bystander who must not notice it.
//!
//! The attack is a series of numbered *episodes*. Each is one script (`hostile/scripts`), whose holes
//! are filled with boundary values and with calls of whatever the server's own catalogs list. An
//! episode depends only on the seed, its number and those catalogs, and leaves nothing behind, so
//! it can be replayed alone.
//!
//! Any statement may fail. It is a [`Finding`] if one fails with an internal error, outlasts its
//! timeout or loses its connection, or if a bystander fails or waits long.

mod attacker;
mod binary;
mod boundaries;
mod bystander;
mod catalog;
mod fixtures;
mod generator;
mod report;
mod request;
mod script;
mod template;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::anyhow;
use tokio::runtime::Builder;
use tokio::task::JoinSet;

use self::attacker::Attacker;
use self::catalog::Catalog;
use self::report::Board;
pub use self::report::{Finding, Kind, Report};
use crate::Target;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Attack")]
pub struct Options {
    /// How many statements to send. A pipeline or a batch counts as one
    #[arg(long, default_value_t = 1_000_000)]
    pub statements: u64,
    /// How many hostile connections to keep busy
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub connections: u16,
    /// Their statement_timeout. Scripts that build something huge get ten times as long
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    pub timeout_ms: u32,
    /// How long past its timeout a statement may go unanswered
    #[arg(long, default_value_t = 5000)]
    pub grace_ms: u32,
    /// The longest that a bystander's transfer or read may take
    #[arg(long, default_value_t = 250)]
    pub max_wait_ms: u32,
    /// Use only the scripts whose names contain this
    #[arg(long, value_name = "TEXT", default_value = "")]
    pub scripts: String,
    /// Leave out the scripts with these names
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub skip: Vec<String>,
    /// Run only these episodes, one at a time, and show each statement and its outcome
    #[arg(long, value_name = "EPISODES", value_delimiter = ',')]
    pub replay: Vec<u64>,
}

/// Attacks `target` until the statements have been sent, or `should_stop` says so. It blocks, and
/// tells of each finding on standard error as it is made.
pub fn run(
    target: &Target,
    options: &Options,
    seed: u64,
    mut should_stop: impl FnMut() -> bool,
) -> anyhow::Result<Report> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(options.connections.into())
        .enable_all()
        .build()?;
    let scripts = Arc::new(script::named(&options.scripts, &options.skip)?);
    let catalog = Arc::new(runtime.block_on(fixtures::create(target))?);
    let board = Arc::new(Board::new(options, &catalog));
    let mut attackers = JoinSet::new();
    let connections = match options.replay.is_empty() {
        true => options.connections.into(),
        false => 1,
    };
    for number in 0..connections {
        let attacker = Attacker {
            number,
            seed,
            target: target.clone(),
            options: options.clone(),
            scripts: scripts.clone(),
            catalog: Arc::<Catalog>::clone(&catalog),
            board: board.clone(),
        };
        attackers.spawn_on(attacker.run(), runtime.handle());
    }
    thread::scope(|scope| {
        // On a thread of their own, the bystanders never wait for a statement to be generated.
        let bystanders = scope.spawn(|| bystander::run(target, options, &board));
        let mut panic = None;
        while !attackers.is_empty() {
            thread::sleep(Duration::from_millis(100));
            while let Some(ended) = attackers.try_join_next() {
                panic = panic.or(ended.err());
            }
            board.show_progress();
            if should_stop() {
                attackers.abort_all();
                attackers.detach_all();
            }
        }
        board.close();
        bystanders.join().expect("no bystander panics")?;
        panic.map_or(Ok(()), |it| Err(anyhow!("an attacker failed: {it}")))
    })?;
    Ok(board.report(&catalog))
}
