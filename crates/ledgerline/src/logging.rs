//! A node's log, which goes to its standard error.

use std::io;

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
#[group(id = "logging")]
pub struct Args {
    /// How much to log: error, warn, info, debug or trace
    #[arg(
        long,
        value_name = "LEVEL",
        env = "LEDGERLINE_LOG",
        default_value = "info"
    )]
    log_level: LevelFilter,
    /// Log lines for people, or one JSON object on each
    #[arg(
        long,
        value_name = "FORMAT",
        env = "LEDGERLINE_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Args {
    pub fn start(&self) {
        // The log's engine warns of "corruption" at the unwritten end of its file on every restart.
        let engine_level = match self.log_level {
            LevelFilter::INFO | LevelFilter::WARN => LevelFilter::ERROR,
            level => level,
        };
        let filter = Targets::new()
            .with_default(self.log_level)
            // A session's settings say which statements are audited, whatever the level.
            .with_target("statement", LevelFilter::INFO)
            .with_target("raft_engine", engine_level);
        let registry = tracing_subscriber::registry()
            .with(filter.with_target("tokio_postgres", LevelFilter::WARN));
        let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr);
        // With a full disk, complaining that the log cannot be written would itself fail, and panic.
        let lines = lines.log_internal_errors(false);
        match self.log_format {
            Format::Text => registry.with(lines).init(),
            Format::Json => {
                registry.with(lines.json().flatten_event(true)).init();
                host::process::log_last_words();
            }
        }
    }
}
