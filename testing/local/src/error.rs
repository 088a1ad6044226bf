//! What can go wrong with a local cluster, and what to do about it.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} holds no local cluster\nhint: start one: ledgerline local start --dir {0}")]
    NoCluster(PathBuf),
    #[error(
        "{0} is not empty, and holds no local cluster\n\
         hint: give --dir a folder that is empty or does not exist yet"
    )]
    Occupied(PathBuf),
    #[error("{0}")]
    BadShape(&'static str),
    #[error("the cluster has no node named {name}\nhint: its nodes are {known}")]
    NoSuchNode { name: String, known: String },
    #[error(
        "cannot listen on port {port}: {error}\nhint: stop what uses it, or pick another --port"
    )]
    PortUnusable { port: u16, error: io::Error },
    #[error(
        "cannot find {0} free ports in a row\nhint: stop another local cluster, or use fewer nodes"
    )]
    NoFreePorts(usize),
    #[error("{name} stopped: {last_words}\nnote: its log is {log}")]
    Died {
        name: String,
        last_words: String,
        log: PathBuf,
    },
    #[error("{0} was killed, but has not ended\nhint: it may be stuck on a slow disk; try again")]
    Unkillable(String),
    #[error(
        "the nodes are running, but the cluster does not serve yet: {reason}\n\
         hint: watch it with: ledgerline status --dir {dir}"
    )]
    NotServing { reason: String, dir: PathBuf },
    #[error(transparent)]
    Credentials(#[from] tls::Error),
    #[error(transparent)]
    Init(#[from] node::InitError),
    #[error(transparent)]
    Regions(#[from] node::RegionsError),
    #[error(transparent)]
    Unavailable(#[from] node::Unavailable),
    #[error("cannot use {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error(transparent)]
    System(#[from] io::Error),
}

impl Error {
    /// For `map_err`: names the file that an error is about.
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::File {
            path: path.to_owned(),
            error,
        }
    }
}
