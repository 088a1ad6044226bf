//! `ledgerline upgrade`.

use node::Finalized;

use crate::admin::Target;
use crate::output::say;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have the cluster use what the new release adds. No node can go back to the old one afterwards
    ///
    /// Every node must be up, and run the new release. If this is interrupted, run it again.
    Finalize(Target),
}

pub fn run(Command::Finalize(target): Command) -> anyhow::Result<()> {
    say(
        match target.ask(async |admin| Ok(admin.finalize().await?))? {
            Finalized::Raised(version) => format!(
                "the cluster is now at version {version}\n\
                 hint: if it ever ran 0.4.0, search the coordinators' logs for \"generated column\""
            ),
            Finalized::Already(version) => format!(
                "the cluster is at version {version}, and no node that is up supports a later one"
            ),
        },
    )
}
