//! A real place for a backup: a folder, or a prefix in an S3-compatible store.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::{fmt, io};

use anyhow::{Context, bail, ensure};
use async_trait::async_trait;
use backup::Repository;
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};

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

    pub fn open(&self) -> anyhow::Result<Store> {
        let store = match self {
            Self::Folder(path) => {
                ensure!(path.is_dir(), "there is no folder {self}");
                Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)) as _
            }
            Self::S3 { bucket, prefix } => {
                let store = s3_from_environment()?.with_bucket_name(bucket).build();
                let store = store.with_context(|| format!("cannot open {self}"))?;
                Box::new(PrefixStore::new(store, prefix.clone())) as _
            }
        };
        Ok(Store(store))
    }
}

/// Without keys, `object_store` would ask whatever answers at the machine's metadata address.
fn s3_from_environment() -> anyhow::Result<AmazonS3Builder> {
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange: see docs/operating/security.md"
    )]
    let _installed_already = rustls::crypto::ring::default_provider().install_default();
    let builder = AmazonS3Builder::from_env();
    let keys = [
        AmazonS3ConfigKey::AccessKeyId,
        AmazonS3ConfigKey::SecretAccessKey,
    ];
    ensure!(
        keys.iter().all(|it| builder.get_config_value(it).is_some()),
        "there are no keys for S3\n\
         hint: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL"
    );
    Ok(builder)
}

pub struct Store(Box<dyn ObjectStore>);

#[async_trait(?Send)]
impl Repository for Store {
    async fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        match async { self.0.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            outcome => Ok(Some(outcome?)),
        }
    }

    async fn put(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.0.put(&name.into(), contents.into()).await?;
        Ok(())
    }
}
