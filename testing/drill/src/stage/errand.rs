//! An operator's command, running in the background.

use std::fmt;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Result, ensure};

/// Dropping it ends the command.
pub struct Errand {
    words: String,
    child: Child,
    output: PathBuf,
}

impl Errand {
    /// Runs `ledgerline WORDS` on the local cluster in `folder`.
    pub fn start(words: &str, folder: &Path) -> Result<Self> {
        Self::spawn(words, None, folder, "operator.log")
    }

    /// The same, for words that end with a backup's place. It may run beside another errand.
    pub fn start_on(words: &str, backup: &Path, folder: &Path) -> Result<Self> {
        Self::spawn(words, Some(backup), folder, "backup.log")
    }

    fn spawn(words: &str, path: Option<&Path>, folder: &Path, log: &str) -> Result<Self> {
        let output = folder.join("logs").join(log);
        let file = File::create(&output)?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(words.split(' '))
            .args(path)
            .arg("--dir")
            .arg(folder);
        let child = command.stdout(file.try_clone()?).stderr(file).spawn()?;
        let words = words.to_owned();
        Ok(Self {
            words,
            child,
            output,
        })
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    pub fn has_said(&self, words: &str) -> bool {
        fs::read_to_string(&self.output).is_ok_and(|it| it.contains(words))
    }

    pub fn outcome(mut self) -> Result<()> {
        let has_succeeded = self.child.wait()?.success();
        let said = fs::read_to_string(&self.output)?;
        ensure!(has_succeeded, "{self} failed, saying: {}", said.trim());
        Ok(())
    }
}

impl fmt::Display for Errand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "`ledgerline {}`", self.words)
    }
}

impl Drop for Errand {
    fn drop(&mut self) {
        let _ended_already = self.child.kill().and_then(|()| self.child.wait());
    }
}
