//! `ledgerline demo`, as somebody at a terminal would meet it.

use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};

use tempfile::TempDir;
use tokio::sync::SemaphorePermit;

use crate::fixture::{BINARY, room};

/// A command that runs a cluster in the foreground.
pub struct Running {
    process: Child,
    output: Lines<BufReader<ChildStdout>>,
    temporary: TempDir,
    _room: Option<SemaphorePermit<'static>>,
}

impl Running {
    pub async fn start(words: &str) -> Self {
        Self::start_in(Some(room().await), words)
    }

    pub fn start_in(room: Option<SemaphorePermit<'static>>, words: &str) -> Self {
        let temporary = TempDir::new().unwrap();
        let mut command = Command::new(BINARY);
        command.args(words.split(' '));
        command.env("TMPDIR", temporary.path());
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(process.stdout.take().unwrap()).lines();
        Self {
            process,
            output,
            temporary,
            _room: room,
        }
    }

    #[track_caller]
    pub fn expect_line(&mut self, text: &str) -> String {
        let mut lines = self.output.by_ref().map(Result::unwrap);
        let found = lines.find(|line| line.contains(text));
        found.unwrap_or_else(|| panic!("it ended without saying {text:?}"))
    }

    pub fn signal(&self, signal: &str) {
        let kill = format!("kill -{signal} {}", self.process.id());
        let status = Command::new("sh").args(["-c", &kill]).status();
        assert!(status.unwrap().success());
    }

    pub fn wait(&mut self) -> ExitStatus {
        self.process.wait().unwrap()
    }

    pub fn expect_clean_end(mut self) {
        self.expect_line("The cluster is stopped");
        assert!(self.wait().success());
        let folder = self.temporary.path();
        assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
        for process in fs::read_dir("/proc").unwrap().flatten() {
            let command = fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
            assert!(!command.contains(folder.to_str().unwrap()), "{command}");
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if self.process.try_wait().is_ok_and(|status| status.is_none()) {
            self.signal("TERM");
            self.wait();
        }
    }
}

#[tokio::test]
async fn a_timed_demo_verifies_its_transfers_and_leaves_nothing_behind() {
    let mut demo = Running::start("demo --seconds 2").await;
    demo.expect_line("&& psql");
    demo.expect_line("commits/s");
    demo.expect_line("found unaltered");
    demo.expect_clean_end();
}

#[tokio::test]
async fn ctrl_c_while_the_cluster_starts_leaves_nothing_behind() {
    let mut demo = Running::start("demo").await;
    demo.expect_line("Starting");
    demo.signal("INT");
    demo.expect_clean_end();
}

#[tokio::test]
async fn termination_once_the_accounts_are_loaded_leaves_nothing_behind() {
    let mut demo = Running::start("demo").await;
    let psql = demo.expect_line("&& psql") + " -X -c 'SELECT * FROM accounts LIMIT 1'";
    let mut joining = Command::new("sh");
    joining.args(["-c", &psql]).env_remove("PGDATABASE");
    assert!(joining.output().unwrap().status.success(), "{psql}");
    demo.expect_line("sending transfers");
    demo.signal("TERM");
    demo.expect_clean_end();
}
