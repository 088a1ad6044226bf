//! Where an operator's credentials are.

use std::path::PathBuf;

use anyhow::Context;
use tls::OperatorFolder;

#[derive(clap::Args)]
pub struct FolderArgs {
    /// The folder of the cluster's credentials, which `init` makes [default: ~/.ledgerline/admin]
    #[arg(long, value_name = "FOLDER", env = "LEDGERLINE_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

impl FolderArgs {
    pub fn folder(&self) -> anyhow::Result<OperatorFolder> {
        let path = match &self.credentials {
            Some(path) => path.clone(),
            None => home("--credentials")?.join("admin"),
        };
        Ok(OperatorFolder::at(&path))
    }
}

/// Where credentials are kept for which `flag` has named no place.
pub fn home(flag: &str) -> anyhow::Result<PathBuf> {
    let lack = || format!("this user has no home to keep credentials in\nhint: give {flag}");
    Ok(std::env::home_dir().with_context(lack)?.join(".ledgerline"))
}
