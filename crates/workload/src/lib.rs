//! Load for a database that speaks the PostgreSQL protocol, and checks of what it answers.

/// The arguments of `ledgerline workload`.
#[derive(Debug, clap::Args)]
pub struct Args {}

/// Runs `ledgerline workload`, on threads of its own. A wrong answer is an error.
pub fn main(_: Args) -> anyhow::Result<()> {
    todo!()
}
