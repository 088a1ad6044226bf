//! A backup's files in a folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use backup::Repository;
use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::local::LocalFileSystem;
use tokio::task::spawn_blocking;

pub struct Folder {
    path: PathBuf,
    store: LocalFileSystem,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        let store = LocalFileSystem::new_with_prefix(path)?.with_fsync(true);
        let path = path.to_owned();
        Ok(Self { path, store })
    }
}

#[async_trait(?Send)]
impl Repository for Folder {
    async fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        let file = self.path.join(name);
        spawn_blocking(move || read(&file)).await?
    }

    async fn put(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.store.put(&name.into(), contents.into()).await?;
        Ok(())
    }

    async fn replace(&self, name: &str, old: Option<Bytes>, new: Bytes) -> io::Result<bool> {
        let (folder, name) = (self.path.clone(), name.to_owned());
        let replace = move || match Replacement::stage(&folder, &name, old, &new)? {
            Some(staged) => staged.finish(),
            None => Ok(false),
        };
        spawn_blocking(replace).await?
    }
}

/// A file's next contents, which are on disk under another name.
///
/// A lock would let a writer that is frozen keep its successor out. So each writer stages its own file,
/// removes all the others', and only then compares. Of two that saw the same contents, the one that staged
/// later has removed the other's file, so at most one can rename its own.
struct Replacement<'a> {
    folder: &'a Path,
    name: &'a str,
    staged: tempfile::TempPath,
}

impl<'a> Replacement<'a> {
    /// `None` unless the file holds `old`.
    fn stage(
        folder: &'a Path,
        name: &'a str,
        old: Option<Bytes>,
        new: &[u8],
    ) -> io::Result<Option<Self>> {
        let prefix = format!("{name}#");
        let mut staged = tempfile::Builder::new()
            .prefix(&prefix)
            .rand_bytes(16)
            .tempfile_in(folder)?;
        staged.write_all(new)?;
        staged.as_file().sync_all()?;
        for entry in fs::read_dir(folder)? {
            let other = entry?.file_name();
            if other.to_string_lossy().starts_with(&prefix)
                && staged.path().file_name() != Some(&other)
            {
                if_present(fs::remove_file(folder.join(other)))?;
            }
        }
        let staged = staged.into_temp_path();
        Ok((read(&folder.join(name))? == old).then_some(Self {
            folder,
            name,
            staged,
        }))
    }

    /// Returns false if another writer has staged a file since.
    fn finish(self) -> io::Result<bool> {
        let renamed = if_present(fs::rename(&self.staged, self.folder.join(self.name)))?;
        File::open(self.folder)?.sync_all()?;
        Ok(renamed.is_some())
    }
}

fn read(file: &Path) -> io::Result<Option<Bytes>> {
    if_present(fs::read(file).map(Bytes::from))
        .map_err(|it| io::Error::new(it.kind(), format!("cannot read {}: {it}", file.display())))
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_stalls_after_comparing_undoes_nothing_of_its_successors() {
        let folder = tempfile::tempdir().unwrap();
        let stage = |old: Option<&'static str>, new: &str| {
            Replacement::stage(folder.path(), "f", old.map(Bytes::from), new.as_bytes()).unwrap()
        };
        assert!(stage(None, "first").unwrap().finish().unwrap());
        assert!(stage(None, "rival").is_none());

        let stalled = stage(Some("first"), "stale").unwrap();
        assert!(stage(Some("first"), "second").unwrap().finish().unwrap());
        assert!(!stalled.finish().unwrap());
        assert_eq!(fs::read(folder.path().join("f")).unwrap(), b"second");
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}
