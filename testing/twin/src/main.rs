//! The command that compares a running Ledgerline with a running PostgreSQL 15.

use std::cell::RefCell;
use std::process::ExitCode;

use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use twin::{Evaluations, History, Pair, Round, Tally};

/// Put random queries to Ledgerline and to PostgreSQL 15, and compare their answers
///
/// Each round makes a schema of its own in both databases, and drops it at its end. PostgreSQL's
/// database must have the C collation.
#[derive(Parser)]
#[command(args_override_self = true)]
struct Args {
    /// Where Ledgerline is, such as postgresql://postgres@127.0.0.1:5433/postgres
    #[arg(long)]
    ledgerline: String,
    /// Where PostgreSQL is
    #[arg(long)]
    postgres: String,
    /// In place of queries, draw definitions and writes, for a plain table and a partitioned one
    #[arg(long)]
    writes: bool,
    /// In place of queries, draw statements that count their calls or choose among tied rows
    #[arg(long, conflicts_with = "writes")]
    once: bool,
    /// Go on until at least this many queries have been judged
    #[arg(long, default_value_t = 2_000)]
    queries: usize,
    /// That of the first round; the others count up from it. By default, a fresh one
    #[arg(long)]
    seed: Option<u64>,
    /// How many rounds to run at once
    #[arg(long, default_value_t = 4)]
    jobs: usize,
    /// How many differences to show, the shortest queries first
    #[arg(long, default_value_t = 10)]
    show: usize,
    // It yields a script with which to study a difference by hand. It is off because nothing is
    // then compared. Turn it on with the seed of a round that failed. The gain was not measured.
    // See journal/queries.md.
    /// Run nothing, but print the first round as a script for psql
    #[arg(long)]
    print: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let first = args.seed.unwrap_or_else(|| fastrand::u64(..1 << 40));
    if args.print {
        match args.writes {
            true => print!("{}", History::draw(first)),
            false if args.once => print!("{}", Evaluations::draw(first)),
            false => print!("{}", Round::draw(first)),
        }
        return Ok(ExitCode::SUCCESS);
    }
    let mut tally = compare(&args, first).await?;
    tally.differences.sort_by_key(|it| it.query.len());
    for difference in tally.differences.iter().take(args.show) {
        println!("{difference}");
    }
    println!("{} rounds from seed {first}: {tally}", tally.rounds);
    Ok(match tally.differences.is_empty() {
        true => ExitCode::SUCCESS,
        false => ExitCode::FAILURE,
    })
}

async fn compare(args: &Args, first: u64) -> anyhow::Result<Tally> {
    let (tally, progress) = (
        RefCell::new(Tally::default()),
        ProgressBar::new(args.queries as u64),
    );
    let seeds = (first..).take_while(|_| tally.borrow().judged() < args.queries);
    let play = async |seed| {
        let pair = Pair::connect(&args.ledgerline, &args.postgres).await?;
        let outcome = match args.writes {
            true => pair.play_history(&History::draw(seed)).await?,
            false if args.once => pair.play_evaluations(&Evaluations::draw(seed)).await?,
            false => pair.play(&Round::draw(seed)).await?,
        };
        progress.inc(outcome.judged() as u64);
        tally.borrow_mut().add(outcome);
        anyhow::Ok(())
    };
    let rounds = stream::iter(seeds).map(play).buffer_unordered(args.jobs);
    rounds.try_collect::<()>().await?;
    progress.finish_and_clear();
    Ok(tally.into_inner())
}
