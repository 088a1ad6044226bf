//! What one process shows to others, and whom it believes. A node's and a command's can change while it runs.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::mem;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use time::OffsetDateTime;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::certificate::Claims;
use crate::config::{Configs, ForSql, Identity};
use crate::expiry::moment;
use crate::files::{self, Pair};
use crate::session::Session;
use crate::sql_verifier::SqlVerifier;
use crate::{Error, Expiry, Kind, NODE_LIFETIME, Purpose, SqlServer, Stream};

/// How long a command goes by what it has read from the operator's folder.
const COMMAND_REFRESH: Duration = Duration::from_secs(1);

type MakeConfigs = Box<dyn Fn() -> Result<Configs, Error> + Send>;

/// A handle that all of a process's threads share.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    /// Where a node keeps its certificates.
    folder: Option<PathBuf>,
    /// How long the certificates last that this node issues, if it holds the authority.
    issued_lifetime: Duration,
    configs: Mutex<Arc<Configs>>,
    /// How a command makes its `configs` anew, and when it last tried.
    renewal: Mutex<Option<(MakeConfigs, Instant)>>,
    last_failure: Mutex<Option<String>>,
    /// The keys of removed nodes, and the version of that list, once it is known.
    barred: Mutex<Option<(u64, BTreeSet<u128>)>>,
}

/// A caller that has shown a certificate which allows its purpose.
pub struct Caller {
    pub purpose: Purpose,
    pub kind: Kind,
    pub(crate) claims: Claims,
}

impl Credentials {
    /// A node's, from the files in `folder`.
    pub fn of_node(folder: &Path, issued_lifetime: Duration) -> Result<Self, Error> {
        let configs = load(
            folder,
            files::NODE,
            Kind::Node,
            ForSql {
                identity: read_identity_for_sql(folder)?,
                verifier: SqlVerifier::read(folder)?.map(Arc::new),
            },
        )?;
        Ok(Self::new(Some(folder.to_owned()), issued_lifetime, configs))
    }

    pub(crate) fn fixed(configs: Configs) -> Self {
        Self::new(None, NODE_LIFETIME, configs)
    }

    /// A command's. It may outlive both its certificate and the authority, so new connections `make` them anew.
    pub(crate) fn renewed_by(make: MakeConfigs) -> Result<Self, Error> {
        let credentials = Self::fixed(make()?);
        *lock(&credentials.0.renewal) = Some((make, Instant::now()));
        Ok(credentials)
    }

    /// If the files are unfit, the old configuration stays.
    fn renew_if_due(&self) {
        if let Some((make, tried)) = &mut *lock(&self.0.renewal)
            && tried.elapsed() >= COMMAND_REFRESH
        {
            if let Ok(configs) = make() {
                *lock(&self.0.configs) = Arc::new(configs);
            }
            *tried = Instant::now();
        }
    }

    fn new(folder: Option<PathBuf>, issued_lifetime: Duration, configs: Configs) -> Self {
        Self(Arc::new(Shared {
            folder,
            issued_lifetime,
            configs: Mutex::new(Arc::new(configs)),
            renewal: Mutex::default(),
            last_failure: Mutex::default(),
            barred: Mutex::default(),
        }))
    }

    /// Reads a node's files again, for new connections. If its own certificates are unfit, the old ones stay.
    /// If the files for SQL clients' certificates are, all of those are refused: any may have been revoked.
    pub fn reload(&self) -> Result<(), Error> {
        let Some(folder) = &self.0.folder else {
            return Ok(());
        };
        let (verifier, verifier_outcome) = match SqlVerifier::read(folder) {
            Ok(verifier) => (verifier, Ok(())),
            Err(error) => (
                Some(SqlVerifier::default()),
                Err(Error::RefusingClients(error.into())),
            ),
        };
        // A revocation holds even if the node's own certificate is unfit.
        let mut for_sql = {
            let mut configs = lock(&self.0.configs);
            *configs = Arc::new(configs.with_verifier(verifier.map(Arc::new))?);
            configs.for_sql.clone()
        };
        // An unfit certificate for SQL clients must not keep the node's own from being renewed.
        let outcome = read_identity_for_sql(folder).map(|it| for_sql.identity = it);
        let configs = load(folder, files::NODE, Kind::Node, for_sql)?;
        *lock(&self.0.configs) = Arc::new(configs);
        verifier_outcome.and(outcome)
    }

    /// Those of the certificates that are in use.
    pub fn expiries(&self) -> Vec<Expiry> {
        lock(&self.0.configs).expiries.clone()
    }

    pub fn folder(&self) -> Option<&Path> {
        self.0.folder.as_deref()
    }

    pub fn issued_lifetime(&self) -> Duration {
        self.0.issued_lifetime
    }

    pub fn sql_server(&self) -> SqlServer {
        lock(&self.0.configs).sql.clone()
    }

    /// Replaces the list of keys that are no longer believed, unless this `version` of it is older.
    pub fn bar(&self, version: u64, keys: BTreeSet<u128>) {
        let mut barred = lock(&self.0.barred);
        if barred.as_ref().is_none_or(|(known, _)| *known <= version) {
            *barred = Some((version, keys));
        }
    }

    pub fn knows_barred_keys(&self) -> bool {
        lock(&self.0.barred).is_some()
    }

    pub fn is_barred(&self, key: u128) -> bool {
        let barred = lock(&self.0.barred);
        barred.as_ref().is_some_and(|(_, keys)| keys.contains(&key))
    }

    /// Why a call last failed for want of trust. Links retry in silence, and this explains them.
    pub fn last_failure(&self) -> Option<String> {
        lock(&self.0.last_failure).clone()
    }

    /// Shakes hands with a node's internal port, and returns what kind of callee answered.
    pub async fn call<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        purpose: Purpose,
    ) -> io::Result<(Stream<S>, Kind)> {
        self.renew_if_due();
        let config = lock(&self.0.configs).calling[purpose as usize].clone();
        let unchecked_name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let session = Session::client(config, unchecked_name)?;
        let called = Stream::handshake(socket, session).await.and_then(|stream| {
            match peer_kind(&stream) {
                Some(callee) if purpose.admits_callee(callee) => Ok((stream, callee)),
                Some(Kind::Joiner | Kind::OracleJoiner) => Err(io::Error::other(
                    "it has no certificate yet; a founding oracle gets one from `ledgerline init`",
                )),
                _ => Err(unfit("a node's")),
            }
        });
        if let Err(error) = &called
            && error.kind() == ErrorKind::InvalidData
        {
            let reason = Some(error.to_string());
            if mem::replace(&mut *lock(&self.0.last_failure), reason.clone()) != reason {
                tracing::warn!(%error, "a node and these credentials do not agree");
            }
        }
        called
    }

    /// Shakes hands with a browser, or another client of HTTP.
    pub async fn answer_https<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<Stream<S>> {
        let config = lock(&self.0.configs).https.clone();
        Stream::handshake(socket, Session::server(config)?).await
    }

    /// Shakes hands with a caller of the internal port.
    pub async fn answer<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(Stream<S>, Caller)> {
        let config = lock(&self.0.configs).answering.clone();
        let stream = Stream::handshake(socket, Session::server(config)?).await?;
        let is_agreed = |it: &Purpose| stream.protocol() == Some(it.protocol());
        let purpose = Purpose::ALL.into_iter().find(is_agreed);
        match (purpose, stream.peer_certificate().and_then(Claims::of)) {
            (
                Some(purpose),
                Some(
                    claims @ Claims {
                        kind: Some(kind), ..
                    },
                ),
            ) if purpose.admits_caller(kind) => Ok((
                stream,
                Caller {
                    purpose,
                    kind,
                    claims,
                },
            )),
            _ => Err(unfit("one that allows its request")),
        }
    }
}

impl<S> Stream<S> {
    /// Whether the peer has shown a token that was made after its cluster was founded.
    pub(crate) fn has_latecomer(&self) -> bool {
        let claims = self.peer_certificate().and_then(Claims::of);
        claims.is_some_and(|it| it.name == crate::token::LATECOMER)
    }

    /// The common name in the peer's certificate, if it has shown one. The handshake has verified that.
    pub fn peer_name(&self) -> Option<String> {
        Some(Claims::of(self.peer_certificate()?)?.name)
    }

    /// A hash of the peer's key, if the cluster has certified that.
    pub fn peer_key(&self) -> Option<u128> {
        Claims::of(self.peer_certificate()?)?.key_id()
    }
}

impl SqlServer {
    /// Shakes hands with a SQL client.
    pub async fn answer<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<Stream<S>> {
        Stream::handshake(socket, Session::server(self.config.clone())?).await
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

fn peer_kind<S>(stream: &Stream<S>) -> Option<Kind> {
    Claims::of(stream.peer_certificate()?)?.kind
}

fn unfit(wanted: &str) -> io::Error {
    let message = format!("the peer's certificate is not {wanted}");
    io::Error::new(ErrorKind::InvalidData, message)
}

/// Reads a folder's certificates, and refuses those that every peer would refuse.
pub(crate) fn load(
    folder: &Path,
    pair: Pair,
    kind: Kind,
    for_sql: ForSql,
) -> Result<Configs, Error> {
    let roots = files::read_certificates(&folder.join(files::ROOTS))?;
    let (own, path) = (read_identity(folder, pair)?, folder.join(pair.certificate));
    if own.claims.kind != Some(kind) {
        let reason = format!("its subject must have OU={}", kind.unit());
        return Err(Error::unfit(
            &path,
            reason,
            "have it issued again, with that unit",
        ));
    }
    own.verify(&roots)
        .map_err(|error| Error::refused(&path, &error))?;
    Ok(Configs::new(&roots, &own, for_sql)?)
}

fn read_identity_for_sql(folder: &Path) -> Result<Option<Identity>, Error> {
    let has_one = folder.join(files::SQL.certificate).exists();
    has_one
        .then(|| read_identity(folder, files::SQL))
        .transpose()
}

fn read_identity(folder: &Path, pair: Pair) -> Result<Identity, Error> {
    let path = folder.join(pair.certificate);
    let chain = files::read_certificates(&path)?;
    let key = files::read_key(&folder.join(pair.key))?;
    let identity = Identity::new(chain, key).map_err(|error| Error::refused(&path, &error))?;
    let validity = &identity.claims.validity;
    if identity.claims.has_expired() {
        let reason = format!("it expired at {}", moment(validity.end));
        return Err(Error::unfit(
            &path,
            reason,
            "put a current one in its place",
        ));
    }
    if OffsetDateTime::now_utc() < validity.start {
        let reason = format!("it is not valid until {}", moment(validity.start));
        return Err(Error::unfit(&path, reason, "check this machine's clock"));
    }
    Ok(identity)
}
