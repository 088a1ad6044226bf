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
    #[error("the certificate in {path} cannot be used: {reason}\nhint: {remedy}")]
    Unfit {
        path: PathBuf,
        reason: String,
        remedy: &'static str,
    },
    #[error(
        "{0} holds no credentials for a cluster\n\
         hint: give --credentials the folder that `ledgerline init` made, or for a local cluster \
         use --dir or `ledgerline local env`. A cluster without security needs --insecure"
    )]
    NoCredentials(PathBuf),
    #[error("every SQL client's certificate is refused, because {0}")]
    RefusingClients(Box<Self>),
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

    pub(crate) fn unfit(path: &Path, reason: String, remedy: &'static str) -> Self {
        let path = path.to_owned();
        Self::Unfit {
            path,
            reason,
            remedy,
        }
    }

    /// Says what to do about a certificate that rustls has refused.
    pub(crate) fn refused(path: &Path, error: &rustls::Error) -> Self {
        use rustls::CertificateError::{BadSignature, UnknownIssuer};
        let remedy = match error {
            rustls::Error::InconsistentKeys(_) => "put beside it the key for which it was issued",
            rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature) => {
                "add its authority's certificate to ca.crt, and any intermediate ones after its own"
            }
            _ => {
                "have it issued again as X.509 version 3, with a subjectAltName, for both server \
                 and client use, and on a key of RSA (2,048 to 4,096 bits), P-256, P-384 or Ed25519"
            }
        };
        Self::unfit(path, error.to_string(), remedy)
    }

    pub(crate) fn malformed(path: &Path, expected: &'static str) -> Self {
        let path = path.to_owned();
        Self::Malformed { path, expected }
    }
}
