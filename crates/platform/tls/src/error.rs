//! Why credentials cannot be used. No message here ever holds a secret.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error("{0} is a secret, but other users can read it\nhint: run: chmod 600 {0}")]
    Exposed(PathBuf),
    #[error("{path} does not hold {expected}")]
    Malformed {
        path: PathBuf,
        expected: &'static str,
    },
    #[error("the certificate in {path} cannot be used: {reason}")]
    Unfit { path: PathBuf, reason: String },
    #[error(
        "{0} holds no credentials for a cluster\n\
         hint: give --credentials the folder that `ledgerline init` made, or for a local cluster \
         use --dir or `ledgerline local env`. A cluster without security needs --insecure"
    )]
    NoCredentials(PathBuf),
    #[error("the join token is malformed\nhint: copy all of what `ledgerline token` prints")]
    MalformedToken,
    #[error("the join token has expired\nhint: make another: ledgerline token")]
    ExpiredToken,
    #[error("to verify the server, name its authority's certificate in PGSSLROOTCERT")]
    NoRoots,
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
}

impl Error {
    /// For `map_err`: names the file that an error is about.
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::File {
            path: path.to_owned(),
            error,
        }
    }

    pub(crate) fn malformed(path: &Path, expected: &'static str) -> Self {
        let path = path.to_owned();
        Self::Malformed { path, expected }
    }
}
