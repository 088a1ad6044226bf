//! How a node comes by its certificate, and renews it.
//!
//! There is one exchange, an [`Application`] answered by a grant, over mutual TLS:
//!
//! ```text
//! applicant shows      it applies to                  and is granted
//! a token              an oracle                      a certificate
//! an oracle's token    an oracle                      a certificate, and the authority
//! any token from       `ledgerline init`, which       a certificate, and the authority,
//! before the founding  calls the founding oracles     once all of those have answered
//! its certificate      an oracle                      a fresh one, for the same key and names
//! ```
//!
//! A node keeps its key when it renews, so renewal replaces one file, and a crash cannot leave a
//! certificate beside the wrong key.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::Duration;

use futures_util::FutureExt;
use rcgen::{KeyPair, PublicKeyData, SubjectPublicKeyInfo};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::authority::{Subject, new_key};
use crate::certificate::Claims;
use crate::{
    Authority, Caller, Credentials, Error, Kind, NODE_LIFETIME, OperatorFolder, Stream, Token,
    files,
};

/// A node as its certificate will describe it, and the folder in which it will keep that.
#[derive(Clone)]
pub struct Applicant {
    pub folder: PathBuf,
    pub name: String,
    /// The names and addresses by which SQL clients may reach it.
    pub hosts: Vec<String>,
    /// For an oracle, the addresses of the oracles that it was told to join.
    pub as_oracle: Option<Vec<String>>,
}

/// What state an [`Applicant`]'s certificate is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Missing,
    Expired,
    /// It is half spent, or is from an authority that is being replaced.
    Due,
    Sound,
    /// An operator's own authority issued it, and so must renew it.
    Foreign,
}

#[derive(Serialize, Deserialize)]
pub struct Application {
    name: String,
    hosts: Vec<String>,
    public_key: Vec<u8>,
    /// Asks for the authority too.
    as_oracle: Option<Vec<String>>,
}

#[derive(Serialize, Deserialize)]
struct Grant {
    certificate: String,
    roots: String,
    verifier: Option<String>,
    authority: Option<String>,
}

/// A grant, or the reason for refusing one.
type Verdict = Result<Grant, String>;

/// A founding oracle's word that its grant is on its disk.
#[derive(Serialize, Deserialize)]
struct Kept;

impl Applicant {
    /// Spells `hosts` as a certificate does. A loopback address brings `localhost` with it.
    pub fn hosts_of<'a>(hosts: impl IntoIterator<Item = &'a str>) -> Vec<String> {
        let spellings = |host: &str| match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => vec![address.to_string(), "localhost".into()],
            Ok(address) => vec![address.to_string()],
            Err(_) => vec![host.to_lowercase()],
        };
        let mut hosts: Vec<_> = hosts.into_iter().flat_map(spellings).collect();
        hosts.sort();
        hosts.dedup();
        hosts
    }

    pub fn standing(&self) -> Result<Standing, Error> {
        let path = self.folder.join(files::NODE.certificate);
        let Some(chain) = files::if_present(files::read_certificates(&path))? else {
            return Ok(Standing::Missing);
        };
        let claims = Claims::of(&chain[0]);
        let claims = claims.ok_or_else(|| Error::malformed(&path, "an X.509 certificate"))?;
        let roots = files::read_certificates(&self.folder.join(files::ROOTS))?;
        let is_from_first_root = Claims::of(&roots[0]).is_some_and(|it| it.name == claims.issuer);
        Ok(if !claims.is_cluster_issued {
            Standing::Foreign
        } else if claims.has_expired() {
            Standing::Expired
        } else if claims.is_half_spent() || !is_from_first_root {
            Standing::Due
        } else {
            Standing::Sound
        })
    }

    /// Whether the cluster has issued it a certificate that leaves out one of its hosts.
    pub fn lacks_a_host(&self) -> Result<bool, Error> {
        let chain = files::read_certificates(&self.folder.join(files::NODE.certificate));
        let claims = files::if_present(chain)?.and_then(|chain| Claims::of(&chain[0]));
        let lacks_one = |it: &Claims| self.hosts.iter().any(|host| !it.hosts.contains(host));
        Ok(claims.is_some_and(|it| it.is_cluster_issued && lacks_one(&it)))
    }

    /// Whether the folder belongs to a cluster other than the one that `token` is for.
    pub fn distrusts(&self, token: &Token) -> Result<bool, Error> {
        let roots = files::read_certificates(&self.folder.join(files::ROOTS));
        Ok(files::if_present(roots)?.is_some_and(|roots| !roots.contains(&token.root())))
    }

    /// Whether `token` is of this node's own cluster, from before its authority was replaced.
    pub fn has_outlived(&self, token: &Token) -> Result<bool, Error> {
        let past = files::read_certificates(&self.folder.join(files::PAST_ROOTS));
        let was_trusted = files::if_present(past)?.is_some_and(|it| it.contains(&token.root()));
        Ok(was_trusted && self.distrusts(token)?)
    }

    /// An authority is replaced by way of a renewal during which both are trusted.
    fn remember_roots(&self) -> Result<(), Error> {
        let [trusted, past] = [files::ROOTS, files::PAST_ROOTS].map(|it| self.folder.join(it));
        let roots = files::read_certificates(&trusted)?;
        let known = files::if_present(files::read_certificates(&past))?.unwrap_or_default();
        if roots.len() == 1 || roots.iter().all(|it| known.contains(it)) {
            return Ok(());
        }
        let earlier = files::if_present(files::read(&past))?.unwrap_or_default();
        files::write(&past, &format!("{earlier}\n{}", files::read(&trusted)?))
    }

    /// Applies to whoever is at the other end of `stream`, and keeps what is granted.
    pub async fn apply(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        send(stream, &self.application().map_err(io::Error::other)?).await?;
        let verdict: Verdict = receive(stream).await?;
        let grant = verdict.map_err(|why| io::Error::new(ErrorKind::PermissionDenied, why))?;
        self.keep(&grant).map_err(io::Error::other)
    }

    /// The same, to `ledgerline init`, which comes back until it hears that its grant has been kept.
    pub async fn apply_to_init(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<()> {
        self.apply(stream).await?;
        // If this is lost, the certificate itself will show it.
        drop(send(stream, &Kept).await);
        Ok(())
    }

    /// Issues its certificate here and now, from the authority in the folder `source`.
    pub fn help_itself(&self, source: &Path, lifetime: Duration) -> Result<(), Error> {
        self.keep(&grant(source, &self.application()?, lifetime)?)
    }

    pub fn has_authority(&self) -> bool {
        self.folder.join(files::AUTHORITY).exists()
    }

    /// For an oracle that has been removed. An operator's folder keeps its own.
    pub fn give_up_authority(&self) -> io::Result<()> {
        let is_an_operators = OperatorFolder::at(&self.folder).password_path().exists();
        match self.has_authority() && !is_an_operators {
            true => std::fs::remove_file(self.folder.join(files::AUTHORITY)),
            false => Ok(()),
        }
    }

    fn application(&self) -> Result<Application, Error> {
        // A founding oracle applies to `init` and to the other oracles at once, and must make one key.
        static MAKING: Mutex<()> = Mutex::new(());
        let _turn = MAKING.lock().unwrap_or_else(PoisonError::into_inner);
        let path = self.folder.join(files::NODE.key);
        let key = match files::if_present(files::read_secret(&path))? {
            Some(text) => KeyPair::from_pem(&text)?,
            None => {
                let key = new_key()?;
                files::write(&path, &key.serialize_pem())?;
                key
            }
        };
        Ok(Application {
            name: self.name.clone(),
            hosts: self.hosts.clone(),
            public_key: key.subject_public_key_info(),
            as_oracle: self.as_oracle.clone().filter(|_| !self.has_authority()),
        })
    }

    /// The certificate is written last, since it is what says that the folder is complete.
    fn keep(&self, grant: &Grant) -> Result<(), Error> {
        let write = |name, text| files::write(&self.folder.join(name), text);
        // Whom to trust is the operator's to change, once the node has enrolled.
        if !self.folder.join(files::NODE.certificate).exists() {
            write(files::ROOTS, &grant.roots)?;
        }
        self.remember_roots()?;
        if let Some(verifier) = &grant.verifier {
            write(files::VERIFIER, verifier)?;
        }
        if let Some(authority) = &grant.authority {
            write(files::AUTHORITY, authority)?;
        }
        write(files::NODE.certificate, &grant.certificate)
    }
}

/// Answers, as a node, the application of `caller`.
pub async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    caller: Caller,
    own: &Credentials,
) -> io::Result<()> {
    let mut application: Application = receive(stream).await?;
    let (caller, shown) = (caller.kind, caller.claims);
    let is_barred = shown.key_id().is_some_and(|key| own.is_barred(key));
    // A node's key must not make its holder another node, or another host to SQL clients.
    let is_renewal = caller == Kind::Node;
    if is_renewal {
        (application.name, application.hosts) = (shown.name, shown.hosts);
    }
    let verdict = match own.folder() {
        Some(folder) if !folder.join(files::AUTHORITY).exists() => {
            Err("this node does not hold the cluster's authority".into())
        }
        None => Err("this node has yet to enrol itself".into()),
        Some(_) if application.as_oracle.is_some() && caller != Kind::OracleJoiner => {
            Err("this token does not admit an oracle; use `ledgerline token --oracle`".into())
        }
        Some(_) if is_barred => Err("this key's node has been removed from the cluster".into()),
        Some(_) if is_renewal && application.public_key != shown.public_key => {
            Err("a certificate for another key needs a token".into())
        }
        Some(folder) => {
            grant(folder, &application, own.issued_lifetime()).map_err(|it| it.to_string())
        }
    };
    let name = &application.name;
    match &verdict {
        Ok(_) => tracing::info!(?name, ?caller, "issued a certificate"),
        Err(reason) => tracing::warn!(?name, ?caller, reason, "refused a certificate"),
    }
    send(stream, &verdict).await
}

/// Answers, as `ledgerline init`, a founding oracle. Returns the oracles that it was told to join.
/// Without an `operator` it is granted nothing, and goes on waiting.
pub async fn bootstrap(
    stream: &mut Stream<impl AsyncRead + AsyncWrite + Unpin>,
    operator: Option<&OperatorFolder>,
) -> io::Result<Vec<String>> {
    // The operator's folder may be a copy from before the founding, and the true oracles down.
    if stream.has_latecomer() {
        let why = "its token was made after the cluster was already founded";
        return Err(io::Error::new(ErrorKind::PermissionDenied, why));
    }
    let application: Application = receive(stream).await?;
    if let Some(operator) = operator {
        let grant = grant(operator.path(), &application, NODE_LIFETIME);
        send(stream, &Verdict::Ok(grant.map_err(io::Error::other)?)).await?;
        let unconfirmed = |_| io::Error::other("it has not kept its certificate, and logs why");
        receive::<Kept>(stream).await.map_err(unconfirmed)?;
    }
    Ok(application.as_oracle.unwrap_or_default())
}

fn grant(source: &Path, application: &Application, lifetime: Duration) -> Result<Grant, Error> {
    let authority = Authority::load(source)?;
    let authority = authority.ok_or_else(|| Error::NoCredentials(source.to_owned()))?;
    let beside = files::if_present(files::read_secret(&source.join(files::VERIFIER)))?;
    // An operator may have chosen another password since the authority was made.
    let is_an_operators = OperatorFolder::at(source).password_path().exists();
    Ok(Grant {
        certificate: certify(&authority, application, lifetime)?,
        roots: files::read(&source.join(files::ROOTS))?,
        verifier: (authority.verifier.clone().filter(|_| !is_an_operators)).or(beside),
        authority: application.as_oracle.as_ref().map(|_| authority.to_pem()),
    })
}

/// The certificate that `application` asks for, in PEM.
fn certify(
    authority: &Authority,
    application: &Application,
    lifetime: Duration,
) -> Result<String, Error> {
    let subject = Subject {
        kind: Kind::Node,
        name: &application.name,
        hosts: &application.hosts,
        lifetime,
    };
    let key = SubjectPublicKeyInfo::from_der(&application.public_key)?;
    Ok(authority.issue(&subject, &key)?.pem())
}

/// A message follows its length, which has 16 bits, and so bounds what a peer can make us hold.
async fn send(stream: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let length = u16::try_from(bytes.len()).map_err(io::Error::other)?;
    let framed = [&length.to_be_bytes(), &bytes[..]].concat();
    stream.write_all(&framed).await?;
    stream.flush().await
}

async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut bytes = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

/// The fuzzer's way in: takes any bytes as a verdict, and as an application, which it tries to grant.
pub fn fuzz(input: &[u8]) {
    static AUTHORITY: LazyLock<Authority> =
        LazyLock::new(|| Authority::generate().expect("there is randomness for a key"));
    drop(receive::<Verdict>(&mut &*input).now_or_never());
    if let Some(Ok(application)) = receive(&mut &*input).now_or_never() {
        drop(certify(&AUTHORITY, &application, NODE_LIFETIME));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    #[test]
    fn two_first_applications_at_once_are_for_one_key() {
        for _ in 0..20 {
            let folder = tempfile::tempdir().unwrap();
            let applicant = Applicant {
                folder: folder.path().into(),
                name: "oracle-1".into(),
                hosts: Vec::new(),
                as_oracle: Some(Vec::new()),
            };
            let start = Barrier::new(2);
            let apply = || {
                start.wait();
                applicant.application().unwrap().public_key
            };
            thread::scope(|scope| {
                let other = scope.spawn(apply);
                assert_eq!(apply(), other.join().unwrap());
            });
        }
    }
}
