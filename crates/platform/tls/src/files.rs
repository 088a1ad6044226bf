//! The names of the files that hold credentials, and how they are kept private.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};

use crate::Error;

/// The certificates of the authorities that are trusted. There are two while one replaces another.
pub const ROOTS: &str = "ca.crt";
/// The authorities that a node trusted when it renewed. They are only recognised, and never believed.
pub const PAST_ROOTS: &str = "past-ca.crt";
/// The certificate and key of the cluster's own authority. Only operators and oracles have it.
pub const AUTHORITY: &str = "authority.pem";
/// What SCRAM checks the superuser's first password against. Its second line is a random key,
/// from which the salts of unknown roles are made.
pub const VERIFIER: &str = "superuser.scram";

/// The authorities whose certificates SQL clients may show. The cluster's own is not trusted for that.
pub const CLIENT_ROOTS: &str = "client-ca.crt";
/// Their lists of revoked certificates.
pub const CLIENT_REVOCATIONS: &str = "client-ca.crl";

/// A certificate's file, and its key's.
#[derive(Clone, Copy)]
pub struct Pair {
    pub certificate: &'static str,
    pub key: &'static str,
}

pub const NODE: Pair = Pair {
    certificate: "node.crt",
    key: "node.key",
};
/// What a coordinator shows to SQL clients, if not its own certificate.
pub const SQL: Pair = Pair {
    certificate: "sql.crt",
    key: "sql.key",
};
/// What an operator shows, who does not hold the authority.
pub const ADMIN: Pair = Pair {
    certificate: "admin.crt",
    key: "admin.key",
};

/// The files from which a node's connections are configured.
pub const OF_A_NODE: [&str; 7] = [
    ROOTS,
    NODE.certificate,
    NODE.key,
    SQL.certificate,
    SQL.key,
    CLIENT_ROOTS,
    CLIENT_REVOCATIONS,
];

/// Creates a folder, and any that it lacks above it, for this user alone.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Replaces a file at one stroke, durably, with one that only this user can read.
pub fn write(path: &Path, text: &str) -> Result<(), Error> {
    // A founding oracle may be granted two certificates at once, and its threads share a draft's name.
    static WRITING: Mutex<()> = Mutex::new(());
    let _turn = WRITING.lock().unwrap_or_else(PoisonError::into_inner);
    let replace = || {
        let folder = path.parent().unwrap_or(path);
        create_private_folder(folder)?;
        let draft = path.with_added_extension(format!("draft-{}", std::process::id()));
        let _there_was_none = fs::remove_file(&draft);
        let mut options = File::options();
        let mut file = (options.write(true).create_new(true).mode(0o600)).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(folder)?.sync_all()
    };
    replace().map_err(Error::at(path))
}

/// Reads a file that anyone may see.
pub(crate) fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(Error::at(path))
}

/// Reads a secret, and refuses one that every user can read. A group may share it.
pub fn read_secret(path: &Path) -> Result<String, Error> {
    let mut file = File::open(path).map_err(Error::at(path))?;
    if file.metadata().map_err(Error::at(path))?.mode() & 0o007 != 0 {
        return Err(Error::Exposed(path.to_owned()));
    }
    let mut text = String::new();
    file.read_to_string(&mut text).map_err(Error::at(path))?;
    Ok(text)
}

/// Takes a file that does not exist for `None`.
pub(crate) fn if_present<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::File { error, .. }) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// At least one certificate.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    read_pem(path, "certificates in PEM")
}

/// At least one list.
pub(crate) fn read_revocations(
    path: &Path,
) -> Result<Vec<CertificateRevocationListDer<'static>>, Error> {
    read_pem(path, "revocation lists in PEM")
}

fn read_pem<T: PemObject>(path: &Path, expected: &'static str) -> Result<Vec<T>, Error> {
    let items: Result<Vec<_>, _> = T::pem_slice_iter(read(path)?.as_bytes()).collect();
    let items = items.ok().filter(|it| !it.is_empty());
    items.ok_or_else(|| Error::malformed(path, expected))
}

pub(crate) fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>, Error> {
    PrivateKeyDer::from_pem_slice(read_secret(path)?.as_bytes())
        .map_err(|_| Error::malformed(path, "a private key in PEM"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_threads_may_replace_one_file_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join(NODE.certificate);
        std::thread::scope(|scope| {
            for text in ["one", "other"] {
                scope.spawn(move || (0..20).for_each(|_| write(path, text).unwrap()));
            }
        });
        assert!(["one", "other"].contains(&&*read(path).unwrap()));
    }
}
