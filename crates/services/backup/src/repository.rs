//! Where a backup's files are kept.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use async_trait::async_trait;
use base::Host;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};

use crate::format::{Chunk, MANIFEST};
use crate::{Damage, Error, Manifest};

/// How many chunks are fetched and decoded ahead of the one that is wanted.
const READ_AHEAD: usize = 8;
/// How often a store may refuse to replace a manifest that has not changed. Rivals soon get out of each
/// other's way, but a store whose ETags never match refuses for ever.
const MAX_REPLACEMENTS: u32 = 9;
/// The pause doubles after each refusal, so they take 5 s in all.
const FIRST_REPLACEMENT_PAUSE: Duration = Duration::from_millis(10);

#[async_trait(?Send)]
pub trait Repository {
    /// `None` if there is no such file.
    async fn get(&self, name: &str) -> io::Result<Option<Bytes>>;
    /// Makes or replaces a file, wholly or not at all. Once this succeeds, it outlasts a power cut.
    async fn put(&self, name: &str, contents: Bytes) -> io::Result<()>;
    /// The same, but only if the file holds `old` at that instant. Returns whether it is known to have
    /// done so. Beside a rival's attempt it may do nothing, though the file stays as it was.
    async fn replace(&self, name: &str, old: Option<Bytes>, new: Bytes) -> io::Result<bool>;
}

/// An in-memory backup repository for simulated tests.
#[derive(Clone, Default)]
pub struct InMemory(RefCell<BTreeMap<String, Bytes>>);

impl InMemory {
    pub fn files(&self) -> RefMut<'_, BTreeMap<String, Bytes>> {
        self.0.borrow_mut()
    }
}

#[async_trait(?Send)]
impl Repository for InMemory {
    async fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        Ok(self.files().get(name).cloned())
    }

    async fn put(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.files().insert(name.to_owned(), contents);
        Ok(())
    }

    async fn replace(&self, name: &str, old: Option<Bytes>, new: Bytes) -> io::Result<bool> {
        let is_as_it_was = self.files().get(name) == old.as_ref();
        if is_as_it_was {
            self.files().insert(name.to_owned(), new);
        }
        Ok(is_as_it_was)
    }
}

/// Returns false if another process has written the manifest since it was `old`.
pub async fn replace_manifest(
    host: &Host,
    repository: &dyn Repository,
    old: Option<&Manifest>,
    new: &Manifest,
) -> Result<bool, Error> {
    for attempt in 0..MAX_REPLACEMENTS {
        if repository
            .replace(MANIFEST, old.map(Manifest::encode), new.encode())
            .await?
        {
            return Ok(true);
        }
        let found = read_manifest(repository).await?;
        if found.as_ref() != old {
            // A request that is repeated may meet its own first attempt.
            return Ok(found.as_ref() == Some(new));
        }
        host.sleep(FIRST_REPLACEMENT_PAUSE * (1 << attempt)).await;
    }
    Err(Error::ManifestNotReplaced)
}

/// `None` until a snapshot has been finished there.
pub async fn read_manifest(repository: &dyn Repository) -> Result<Option<Manifest>, Error> {
    let file = fetch(repository, MANIFEST).await?;
    let manifest = file.map(|it| Manifest::decode(&it)).transpose();
    manifest.map_err(|damage| damage.in_file(MANIFEST))
}

/// What `digest` makes of each of these chunks, in order. It runs on other threads.
pub fn read_chunks<T: Send + 'static>(
    host: &Host,
    repository: &dyn Repository,
    files: impl Iterator<Item = String>,
    digest: impl Fn(Chunk) -> Result<T, Damage> + Clone + Send + 'static,
) -> impl Stream<Item = Result<T, Error>> {
    let read = move |name: String| {
        let digest = digest.clone();
        async move {
            let file = fetch(repository, &name).await?;
            let file = file.ok_or_else(|| Damage::Missing.in_file(&name))?;
            let work = move || {
                Chunk::decode(&name, &file)
                    .and_then(digest)
                    .map_err(|it| it.in_file(&name))
            };
            host.offload(work).await
        }
    };
    stream::iter(files).map(read).buffered(READ_AHEAD)
}

/// An encrypted repository finds damage itself, and reports it as the cause of an I/O error.
async fn fetch(repository: &dyn Repository, name: &str) -> Result<Option<Bytes>, Error> {
    let explain = |error: io::Error| match error.downcast::<Damage>() {
        Ok(damage) => damage.in_file(name),
        Err(error) => error.into(),
    };
    repository.get(name).await.map_err(explain)
}

impl Damage {
    pub(crate) fn in_file(self, name: &str) -> Error {
        match self {
            Self::Format(_) => Error::LaterRelease,
            Self::Encrypted => Error::KeyNeeded,
            damage => Error::Damaged {
                file: name.to_owned(),
                damage,
            },
        }
    }
}
