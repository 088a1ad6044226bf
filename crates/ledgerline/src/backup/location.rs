//! A real place for a backup: a folder, or a prefix in an S3-compatible store.

use std::fmt;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use backup::Repository;
use object_store::path::Path;

use super::bucket::Bucket;
use super::folder::Folder;

#[derive(Clone)]
pub enum Location {
    Folder(PathBuf),
    S3 { bucket: String, prefix: Path },
}

impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        match text.split_once("://") {
            None if text.is_empty() => bail!("it is empty"),
            None => Ok(Self::Folder(text.into())),
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_plain = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
                ensure!(
                    !bucket.is_empty() && bucket.chars().all(is_plain),
                    "it names no valid bucket"
                );
                Ok(Self::S3 {
                    bucket: bucket.to_owned(),
                    prefix: Path::parse(prefix)?,
                })
            }
            Some(_) => bail!("it must be a folder, or s3://BUCKET/PREFIX"),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

impl Location {
    /// Makes the folder if need be, for this user alone: a backup holds every row, and the roles' verifiers.
    pub fn create(&self) -> anyhow::Result<()> {
        let Self::Folder(path) = self else {
            return Ok(());
        };
        let create = || {
            let path = std::path::absolute(path)?;
            let new = path.ancestors().take_while(|it| !it.exists()).count();
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&path)?;
            (path.ancestors().skip(1).take(new)).try_for_each(|it| File::open(it)?.sync_all())
        };
        create().with_context(|| format!("cannot create {self}"))
    }

    pub async fn open(&self) -> anyhow::Result<Box<dyn Repository>> {
        Ok(match self {
            Self::Folder(path) => {
                ensure!(path.is_dir(), "there is no folder {self}");
                Box::new(Folder::open(path)?)
            }
            Self::S3 { bucket, prefix } => Box::new(Bucket::open(bucket, prefix).await?),
        })
    }
}
