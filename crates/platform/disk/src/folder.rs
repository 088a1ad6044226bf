//! Claiming a node's folder: that it is Ledgerline's, in a known format, and not in use.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base::{ClusterVersion, VersionRange};
use parking_lot::Mutex;
use storage::{DiskError, FormatMark};

use crate::failure::failure;

/// Followed by a cluster version, and a newline.
const FORMAT_PREFIX: &str = "ledgerline folder, format ";
/// Folders from this on are opened in place. One that is older than any version of this build is marked
/// anew as it is [opened](crate::open), which keeps earlier releases away.
const EARLIEST_FORMAT: ClusterVersion = ClusterVersion(2);
const FORMAT_FILE: &str = "FORMAT";
const FORMAT_DRAFT_FILE: &str = "FORMAT.draft";
/// Locked by the process that uses the folder, and holds its pid.
const LOCK_FILE: &str = "LOCK";
/// Where a node keeps its certificates, unless it is told otherwise. An operator may put them there.
pub const CERTIFICATES: &str = "certs";
/// What a folder may hold and still count as empty.
const HARMLESS_FILES: [&str; 4] = [LOCK_FILE, FORMAT_DRAFT_FILE, CERTIFICATES, "lost+found"];

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error(
        "{path} is locked: it is in use by pid {pid}\n\
         hint: stop that process, or give this node a folder of its own with --dir"
    )]
    InUse { path: PathBuf, pid: String },
    #[error(
        "{0} is not empty, and is not the folder of a Ledgerline node\n\
         hint: give --dir a folder that is empty or does not exist yet"
    )]
    Foreign(PathBuf),
    #[error(
        "{path} is marked {found:?}, which this version cannot read; it has been left as it was\n\
         hint: keep the folder, and run the version that wrote it. To change versions, dump each \
         database from that version with pg_dump, and restore it into a new cluster"
    )]
    Format { path: PathBuf, found: String },
    #[error("cannot use {path}: {error}\nhint: give --dir a folder that this user can write to")]
    Unusable { path: PathBuf, error: io::Error },
}

/// A node's folder, which no other process can claim while this value lives.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    pub(crate) mark: Arc<Mark>,
    _lock: File,
}

/// A folder's [`FORMAT_FILE`].
#[derive(Debug)]
pub(crate) struct Mark {
    folder: PathBuf,
    format: Mutex<ClusterVersion>,
}

impl FormatMark for Mark {
    fn get(&self) -> ClusterVersion {
        *self.format.lock()
    }

    fn raise(&self, version: ClusterVersion) -> Result<(), DiskError> {
        let mut format = self.format.lock();
        if *format < version {
            write_format(&self.folder, version)
                .map_err(|error| failure(&self.folder.join(FORMAT_FILE), error))?;
            *format = version;
        }
        Ok(())
    }
}

impl Folder {
    /// Creates the folder if need be. Leaves one that it refuses untouched.
    pub fn claim(path: &Path) -> Result<Self, FolderError> {
        Self::claim_for(VersionRange::THIS_BUILD, path)
    }

    fn claim_for(build: VersionRange, path: &Path) -> Result<Self, FolderError> {
        let unusable = |error| FolderError::Unusable {
            path: path.to_owned(),
            error,
        };
        fs::create_dir_all(path).map_err(unusable)?;
        let text = read_format(path).map_err(unusable)?;
        let mut known = (EARLIEST_FORMAT.0..=build.newest.0).map(ClusterVersion);
        let format = known.find(|it| Some(format_text(*it)) == text);
        match text {
            Some(found) if format.is_none() => {
                let (path, found) = (path.to_owned(), found.trim().to_owned());
                return Err(FolderError::Format { path, found });
            }
            None if !is_empty(path).map_err(unusable)? => {
                return Err(FolderError::Foreign(path.to_owned()));
            }
            _ => {}
        }
        let Some(lock) = lock(path).map_err(unusable)? else {
            let pid = fs::read_to_string(path.join(LOCK_FILE)).map_err(unusable)?;
            let (path, pid) = (path.to_owned(), pid.trim().to_owned());
            return Err(FolderError::InUse { path, pid });
        };
        if format.is_none() {
            write_format(path, build.oldest).map_err(unusable)?;
        }
        Ok(Self {
            path: path.to_owned(),
            mark: Arc::new(Mark {
                folder: path.to_owned(),
                format: format.unwrap_or(build.oldest).into(),
            }),
            _lock: lock,
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes the names of whatever has been created in the folder durable.
    pub(crate) fn sync(&self) -> Result<(), DiskError> {
        sync(&self.path).map_err(|error| failure(&self.path.join(FORMAT_FILE), error))
    }
}

/// Syncs a file, or a folder's list of names.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn read_format(path: &Path) -> io::Result<Option<String>> {
    match fs::read(path.join(FORMAT_FILE)) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

fn format_text(format: ClusterVersion) -> String {
    format!("{FORMAT_PREFIX}{format}\n")
}

fn write_format(path: &Path, format: ClusterVersion) -> io::Result<()> {
    let draft = path.join(FORMAT_DRAFT_FILE);
    fs::write(&draft, format_text(format))?;
    sync(&draft)?;
    fs::rename(draft, path.join(FORMAT_FILE))?;
    sync(path)?;
    match sync(&path.join("..")) {
        // A parent that we may not even read is not one in which we just created the folder.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        result => result,
    }
}

fn is_empty(path: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(path)? {
        let name = entry?.file_name();
        if !HARMLESS_FILES.iter().any(|harmless| name == *harmless) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Takes the folder's lock, unless another holds it. The kernel frees it when its holder dies.
fn lock(path: &Path) -> io::Result<Option<File>> {
    let mut options = File::options();
    let mut file = options
        .append(true)
        .create(true)
        .open(path.join(LOCK_FILE))?;
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Ok(None),
        Err(TryLockError::Error(error)) => return Err(error),
    }
    file.set_len(0)?;
    writeln!(file, "{}", std::process::id())?;
    Ok(Some(file))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_release_can_take_a_folder_back_until_its_mark_is_raised() {
        let (folder, last, next) = (
            tempfile::TempDir::new().unwrap(),
            VersionRange::new(6, 6),
            VersionRange::new(6, 7),
        );
        let claim = |build| Folder::claim_for(build, folder.path());
        for build in [next, last, next, last] {
            assert_eq!(claim(build).unwrap().mark.get(), last.newest);
        }
        for version in [next.newest, next.oldest] {
            claim(next).unwrap().mark.raise(version).unwrap();
            assert!(matches!(claim(last), Err(FolderError::Format { .. })));
        }
    }
}
