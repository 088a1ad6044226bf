//! Reads the file that `--hba-file` names, and takes up any change to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use pgwire::{Authenticator, Rules};

const RELOAD_PAUSE: Duration = Duration::from_secs(1);

/// Fails unless the file is fit now. If it later becomes unfit, the last rules stay.
pub fn follow(path: PathBuf, authenticator: Arc<Authenticator>) -> anyhow::Result<()> {
    let mut taken = read(&path);
    authenticator.set_rules(parse(&path, &taken)?);
    let mut previous = taken.clone();
    let watch = move || {
        loop {
            std::thread::sleep(RELOAD_PAUSE);
            let contents = read(&path);
            // An editor may be half way through writing it, so it must read the same twice.
            if std::mem::replace(&mut previous, contents.clone()) != contents || contents == taken {
                continue;
            }
            taken = contents;
            match parse(&path, &taken).map(|rules| authenticator.set_rules(rules)) {
                Ok(()) => tracing::info!(target: "audit", "took up the changed rules for logins"),
                Err(error) => {
                    tracing::warn!(target: "audit", "keeping the old rules for logins: {error}")
                }
            }
        }
    };
    std::thread::Builder::new()
        .name("hba-file".into())
        .spawn(watch)?;
    Ok(())
}

fn read(path: &Path) -> Result<String, String> {
    fs::read_to_string(path).map_err(|error| error.to_string())
}

fn parse(path: &Path, contents: &Result<String, String>) -> anyhow::Result<Rules> {
    let rules = contents.clone().and_then(|text| text.parse());
    rules.map_err(|problem| anyhow!("cannot use {}: {problem}", path.display()))
}
