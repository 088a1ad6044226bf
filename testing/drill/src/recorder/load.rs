//! How much Quillpay traffic a drill sends, and of what kind.

use anyhow::Context;
use clap::value_parser;
use indicatif::HumanCount;
use workload::Target;
use workload::quillpay::{self, LoadOptions, Mix, Run, RunOptions, Skew};

const PEAK_SECONDS: u32 = 4;
pub const SURGE_CLIENTS: u16 = 2000;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Load")]
pub struct Load {
    /// How many accounts to open
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(i64).range(2..=1_000_000_000))]
    accounts: i64,
    /// hot (1% of accounts take 30%), zipf (exponent 0.99), zipf:EXPONENT, or merchant
    #[arg(long, default_value = "hot")]
    skew: Skew,
    /// Connections that send transfers: half in the styles of one round trip, half in the others
    #[arg(long, default_value_t = 128, value_parser = value_parser!(u16).range(2..))]
    clients: u16,
    /// Start this many transfers a second [default: half of the peak, which is measured first]
    #[arg(long, value_parser = value_parser!(u64).range(2..=10_000_000))]
    rate: Option<u64>,
    /// Let each client send as fast as it is answered
    #[arg(long, conflicts_with = "rate")]
    closed_loop: bool,
    /// First drop the tables of an earlier Quillpay load, with all their rows
    #[arg(long)]
    replace: bool,
}

/// Transfers a second.
#[derive(Clone, Copy, Debug)]
pub enum Pace {
    Fixed(u64),
    HalfOf { peak: u64 },
    ClosedLoop,
}

impl Load {
    pub(super) async fn open_accounts(&self, target: &Target) -> anyhow::Result<()> {
        let options = LoadOptions {
            accounts: self.accounts,
            replace: self.replace,
            period_seconds: None,
        };
        quillpay::load(target, &options, &quillpay::progress_bar("Loading")).await
    }

    pub(super) async fn pace(&self, target: &Target) -> anyhow::Result<Pace> {
        match self.rate {
            Some(rate) => return Ok(Pace::Fixed(rate)),
            None if self.closed_loop => return Ok(Pace::ClosedLoop),
            None => eprintln!("Measuring the peak..."),
        }
        let mut runs = Vec::new();
        for mut options in self.runs(Pace::ClosedLoop) {
            options.seconds = Some(PEAK_SECONDS);
            runs.push(Run::start(target, options, None).await?);
        }
        let mut peak = 0;
        for run in runs {
            let (report, _) = run.finish().await;
            report.check().context("measuring the peak")?;
            peak += report.commits_per_second as u64;
        }
        Ok(Pace::HalfOf { peak })
    }

    pub(super) fn runs(&self, pace: Pace) -> [RunOptions; 2] {
        let rate = match pace {
            Pace::Fixed(rate) => Some(rate),
            Pace::HalfOf { peak } => Some(peak / 2),
            Pace::ClosedLoop => None,
        };
        [Mix::WHOLE, Mix::CONVERSATIONAL].map(|style| RunOptions {
            style,
            clients: self.clients / 2,
            rate: rate.map(|rate| (rate / 2).max(1)),
            skew: self.skew,
            ..RunOptions::default()
        })
    }

    pub(super) fn surge(&self) -> RunOptions {
        RunOptions {
            clients: SURGE_CLIENTS,
            skew: self.skew,
            ..RunOptions::default()
        }
    }

    pub(super) fn describe(&self, pace: Pace) -> String {
        let pace = match pace {
            Pace::Fixed(rate) => format!("{} transfers/s", HumanCount(rate)),
            Pace::HalfOf { peak } => format!("half of a peak of {} transfers/s", HumanCount(peak)),
            Pace::ClosedLoop => "a closed loop".into(),
        };
        let skew = match self.skew {
            Skew::Hot => "1% of them taking 30%".into(),
            Skew::Zipf { exponent } => format!("Zipf {exponent}"),
            Skew::Merchant => "all paying one".into(),
        };
        let (clients, accounts) = (self.clients, HumanCount(self.accounts as u64));
        format!("{pace} from {clients} clients, on {accounts} accounts, {skew}")
    }
}
