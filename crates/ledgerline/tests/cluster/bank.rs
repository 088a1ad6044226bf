//! Quillpay's traffic, kept running through a story and checked at its end.

use indicatif::ProgressBar;
use workload::Target;
use workload::quillpay::{self, LoadOptions, Run, RunOptions};

use crate::fixture::{TestCluster, eventually};

const ACCOUNTS: i64 = 2_000;
const CLIENTS: u16 = 8;
/// Enough commits that every shard has all but surely taken some.
const COMMITS_PER_STRETCH: u64 = 200;

pub struct Bank {
    target: Target,
    run: Run,
}

impl Bank {
    /// Opens the accounts, and returns once transfers and audits are under way.
    pub async fn open(cluster: &TestCluster) -> Self {
        Self::open_at(cluster.target()).await
    }

    pub async fn open_at(target: Target) -> Self {
        let options = LoadOptions {
            accounts: ACCOUNTS,
            replace: false,
            period_seconds: None,
        };
        let bar = ProgressBar::hidden();
        quillpay::load(&target, &options, &bar).await.unwrap();
        let options = RunOptions {
            clients: CLIENTS,
            ..RunOptions::default()
        };
        let run = Run::start(&target, options, None).await.unwrap();
        let bank = Self { target, run };
        bank.carries_on().await;
        bank
    }

    /// Waits for more commits, and for an audit that began after this call.
    pub async fn carries_on(&self) {
        let before = self.run.progress();
        eventually("transfers commit and audits end", || {
            let now = self.run.progress();
            let commits = now.counts.commits - before.counts.commits;
            let audits = now.audits.count - before.audits.count;
            (commits >= COMMITS_PER_STRETCH && audits >= 2).then_some(())
        })
        .await;
    }

    /// Fails if any audit was torn, or any acknowledged transfer is missing.
    pub async fn close(self) {
        self.run.stop();
        let (report, record) = self.run.finish().await;
        report.check().unwrap();
        let bar = ProgressBar::hidden();
        let books = quillpay::verify(&self.target, &[record], &bar).await;
        books.unwrap().wrong_answers.expect_none().unwrap();
    }
}
