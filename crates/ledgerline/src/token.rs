//! `ledgerline token`: signs a fresh join token. It needs the authority, and no running node.

use std::time::Duration;

use anyhow::bail;
use tls::Kind;

use crate::admin::Target;
use crate::output::say;
use crate::period;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    // It lets a new oracle join, which is no gain to measure. It is off because whoever holds such
    // a token can obtain the authority's key. Turn it on only to add or replace an oracle. See
    // journal/transport-security.md.
    /// Let it admit oracles too. An oracle is given the authority's key
    #[arg(long)]
    oracle: bool,
    /// How long it lasts
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = period::parse)]
    valid_for: Duration,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (_, Some(operator)) = args.target.resolve()? else {
        bail!("an insecure cluster needs no token");
    };
    let kind = match args.oracle {
        true => Kind::OracleJoiner,
        false => Kind::Joiner,
    };
    say(operator.token(kind, args.valid_for)?.expose())
}
