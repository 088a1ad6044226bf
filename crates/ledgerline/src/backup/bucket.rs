//! A backup's files under a prefix in an S3-compatible store.

use std::cell::Cell;
use std::error::Error as _;
use std::time::{Duration, Instant};
use std::{io, iter};

use anyhow::ensure;
use async_trait::async_trait;
use backup::Repository;
use bytes::Bytes;
use futures_lite::StreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    RetryError, UpdateVersion,
};

/// How long a store may go on refusing one request. Its signature lasts five minutes.
const MAX_REFUSING: Duration = Duration::from_secs(180);
const MAX_PAUSE: Duration = Duration::from_secs(3);
/// How long a request may show no progress, refusals and all, before it is begun again.
const FIRST_PATIENCE: Duration = Duration::from_secs(200);
const MAX_PATIENCE: Duration = Duration::from_secs(3600);

pub struct Bucket {
    store: PrefixStore<AmazonS3>,
    /// An upload shows no progress until it ends. So this doubles whenever it runs out, until it suits the line.
    patience: Cell<Duration>,
}

impl Bucket {
    pub async fn open(name: &str, prefix: &Path) -> anyhow::Result<Self> {
        let builder = from_environment()?.with_bucket_name(name);
        let store = |it: AmazonS3Builder| it.build().map(|it| PrefixStore::new(it, prefix.clone()));
        // A store that has never been reached is more likely misnamed than down, so it is not waited for.
        if let Err(error) = store(builder.clone())?.get(&backup::MANIFEST.into()).await
            && fault_of_the_line(&error) == Some(HttpErrorKind::Connect)
        {
            return Err(io::Error::from(error).into());
        }
        let retry = RetryConfig {
            backoff: BackoffConfig {
                max_backoff: MAX_PAUSE,
                ..BackoffConfig::default()
            },
            max_retries: usize::MAX,
            retry_timeout: MAX_REFUSING,
        };
        let timeout = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
        let builder = builder.with_config(timeout, format!("{}s", MAX_PATIENCE.as_secs()));
        Ok(Self {
            store: store(builder.with_retry(retry))?,
            patience: FIRST_PATIENCE.into(),
        })
    }

    /// Repeats a request that runs out of the time which it is given, or that fails in a way that
    /// [may pass](is_transient).
    async fn persist<T>(
        &self,
        request: impl AsyncFn(Duration) -> Result<Result<T, Error>, tokio::time::error::Elapsed>,
    ) -> Result<T, Error> {
        let mut first_failure = None;
        loop {
            let patience = self.patience.get();
            match request(patience).await {
                Ok(Err(error))
                    if is_transient(&error)
                        && first_failure.get_or_insert_with(Instant::now).elapsed()
                            < MAX_REFUSING =>
                {
                    tokio::time::sleep(MAX_PAUSE / 10).await;
                }
                Ok(outcome) => return outcome,
                Err(_) => self.patience.update(|it| it.max(2 * patience)),
            }
        }
    }

    async fn fetch(&self, name: &str) -> io::Result<Option<(Bytes, UpdateVersion)>> {
        let fetch = async |patience| {
            let found = match tokio::time::timeout(patience, self.store.get(&name.into())).await? {
                Ok(found) => found,
                Err(Error::NotFound { .. }) => return Ok(Ok(None)),
                Err(error) => return Ok(Err(error)),
            };
            let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
            let (mut pieces, mut contents) = (found.into_stream(), Vec::new());
            while let Some(piece) = tokio::time::timeout(patience, pieces.next()).await? {
                match piece {
                    Ok(piece) => contents.extend_from_slice(&piece),
                    Err(error) => return Ok(Err(error)),
                }
            }
            Ok(Ok(Some((
                contents.into(),
                UpdateVersion { e_tag, version },
            ))))
        };
        Ok(self.persist(fetch).await?)
    }

    async fn upload(&self, name: &str, contents: &Bytes, mode: PutMode) -> Result<(), Error> {
        let path = name.into();
        let upload = async |patience| {
            let put = self
                .store
                .put_opts(&path, contents.clone().into(), mode.clone().into());
            tokio::time::timeout(patience, put).await
        };
        self.persist(upload).await.map(drop)
    }
}

#[async_trait(?Send)]
impl Repository for Bucket {
    async fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        Ok(self.fetch(name).await?.map(|it| it.0))
    }

    async fn put(&self, name: &str, contents: Bytes) -> io::Result<()> {
        Ok(self.upload(name, &contents, PutMode::Overwrite).await?)
    }

    async fn replace(&self, name: &str, old: Option<Bytes>, new: Bytes) -> io::Result<bool> {
        let (found, version) = self.fetch(name).await?.unzip();
        if found != old {
            return Ok(false);
        }
        match self
            .upload(name, &new, version.map_or(PutMode::Create, PutMode::Update))
            .await
        {
            Ok(()) => Ok(true),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(false),
            // The operator has set AWS_CONDITIONAL_PUT=disabled, for a store that refuses conditions.
            Err(Error::NotImplemented { .. }) => self.put(name, new).await.map(|()| true),
            Err(error) => Err(error.into()),
        }
    }
}

/// Whether a request may succeed next time, though `object_store` has not repeated it. That repeats no
/// conditional put whose connection broke, and ours may safely meet its own first attempt. Nor does it
/// repeat a request with status 400, which S3 gives to an upload that has stalled.
fn is_transient(error: &Error) -> bool {
    let body = cause::<RetryError>(error).and_then(RetryError::body);
    fault_of_the_line(error).is_some()
        || body.is_some_and(|body| body.contains("<Code>RequestTimeout</Code>"))
}

fn fault_of_the_line(error: &Error) -> Option<HttpErrorKind> {
    cause::<HttpError>(error).map(HttpError::kind)
}

fn cause<T: std::error::Error + 'static>(error: &Error) -> Option<&T> {
    iter::successors(error.source(), |it| (*it).source()).find_map(|it| it.downcast_ref())
}

/// Without keys, `object_store` would ask whatever answers at the machine's metadata address.
fn from_environment() -> anyhow::Result<AmazonS3Builder> {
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
