//! Carries the exchanges of [`tls::enrolment`] over TCP: a node's first certificate, and each next.

use std::collections::VecDeque;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use base::Address;
use tls::enrolment::{self, Applicant, Standing};
use tls::{Credentials, Kind, OperatorFolder, Purpose};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::{Door, handshakes, secure, sockets};

/// How long one exchange may take.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The same, at the second try. An oracle whose port is flooded answers its callers in order.
const QUEUEING_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause before the oracles are asked again, and between looks at a node's files.
pub const PAUSE: Duration = Duration::from_millis(500);
/// The pause after a renewal has failed. A certificate that is due has half its life left.
const RENEWAL_PAUSE: Duration = Duration::from_secs(5);

/// Obtains a certificate with a token's credentials, for as long as that takes. It asks the
/// `oracles`. An oracle also waits at `listen`, in case it is one of those that `init` founds.
pub async fn enrol(
    applicant: &Applicant,
    token: &Credentials,
    oracles: &[Address],
    listen: &Address,
) -> io::Result<()> {
    let (own, token_again) = (applicant.clone(), token.clone());
    let greet = move |socket, _| meet_init(socket, own.clone(), token_again.clone());
    let mut door = Door::open(listen, secure::GRACE, greet)?;
    let keep_applying = async {
        let mut last_reason = String::new();
        while let Err(reason) = apply(applicant, token, oracles).await {
            if reason != last_reason {
                tracing::info!("waiting for a certificate: {reason}");
            }
            last_reason = reason;
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        () = keep_applying => {}
        _ = door.next() => {}
    }
    door.close().await;
    Ok(())
}

async fn meet_init(
    socket: TcpStream,
    applicant: Applicant,
    token: Credentials,
) -> io::Result<Option<()>> {
    let (mut stream, caller) = token.answer(socket).await?;
    if caller.purpose != Purpose::Bootstrap || applicant.as_oracle.is_none() {
        return Ok(None);
    }
    applicant.apply_to_init(&mut stream).await.map(Some)
}

/// Asks each oracle in turn, and then more patiently those that were slow. Fails with what each has said.
async fn apply(
    applicant: &Applicant,
    credentials: &Credentials,
    oracles: &[Address],
) -> Result<(), String> {
    let mut reasons = Vec::new();
    let mut tries = VecDeque::from_iter(oracles.iter().map(|it| (it, TIMEOUT)));
    while let Some((oracle, time_limit)) = tries.pop_front() {
        let (applicant, credentials, at) = (applicant.clone(), credentials.clone(), oracle.clone());
        let exchange = async move {
            let socket = sockets::dial(&at).await?;
            let (mut stream, _) = credentials.call(socket, Purpose::Enrol).await?;
            applicant.apply(&mut stream).await
        };
        match handshakes::call(async move { timeout(time_limit, exchange).await? }).await {
            Ok(()) => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::TimedOut && time_limit == TIMEOUT => {
                tries.push_back((oracle, QUEUEING_TIMEOUT));
            }
            Err(error) => reasons.push(format!("{oracle}: {error}")),
        }
    }
    Err(reasons.join("; "))
}

/// The tokens for which a founding oracle is given the authority.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Honoured {
    OraclesTokens,
    AllTokens,
}

impl Honoured {
    pub fn includes(self, shown: Kind) -> bool {
        shown == Kind::OracleJoiner || (shown == Kind::Joiner && self == Self::AllTokens)
    }
}

/// Gives a founding oracle its certificate and the authority, if it is waiting with a token that is
/// `honoured`. Returns what it has shown, and the oracles that it names if that is a token.
pub async fn bootstrap(
    oracle: &Address,
    operator: &OperatorFolder,
    credentials: &Credentials,
    honoured: Honoured,
) -> io::Result<(Kind, Vec<Address>)> {
    let exchange = async {
        let socket = sockets::dial(oracle).await?;
        let (mut stream, shown) = credentials.call(socket, Purpose::Bootstrap).await?;
        if shown == Kind::Node {
            return Ok((shown, Vec::new()));
        }
        let operator = honoured.includes(shown).then_some(operator);
        let named = enrolment::bootstrap(&mut stream, operator).await?;
        Ok((shown, named.iter().map(|it| it.as_str().into()).collect()))
    };
    timeout(TIMEOUT, exchange).await?
}

/// Renews the node's certificate whenever it is due, and takes up its files whenever they change.
pub async fn keep_fresh(
    mut applicant: Applicant,
    credentials: Credentials,
    oracles: impl Fn() -> Vec<Address>,
) {
    // An oracle that lacks the authority would be refused it, and its certificate with it.
    applicant.as_oracle = None;
    let reloading = handshakes::call(reload_on_change(applicant.clone(), credentials.clone()));
    let renewing = async {
        loop {
            let (node, own, oracles) = (applicant.clone(), credentials.clone(), oracles());
            let renewal = async move { renew_if_due(&node, &own, &oracles).await };
            if let Err(error) = handshakes::call(renewal).await {
                tracing::warn!("cannot renew this node's certificate: {error}");
                sleep(RENEWAL_PAUSE).await;
            }
            sleep(PAUSE).await;
        }
    };
    let _never = tokio::join!(reloading, renewing);
}

async fn renew_if_due(
    applicant: &Applicant,
    credentials: &Credentials,
    oracles: &[Address],
) -> io::Result<()> {
    let standing = applicant.standing().map_err(io::Error::other)?;
    if !matches!(standing, Standing::Due | Standing::Expired) {
        return Ok(());
    }
    if applicant.has_authority() {
        let issued = applicant.help_itself(&applicant.folder, credentials.issued_lifetime());
        issued.map_err(io::Error::other)?;
    } else {
        (apply(applicant, credentials, oracles).await).map_err(io::Error::other)?;
    }
    match applicant.standing().map_err(io::Error::other)? {
        Standing::Sound => tracing::info!("renewed this node's certificate"),
        _ => {
            let hint = "the new one is due too: check the clocks, and the order of ca.crt";
            return Err(io::Error::other(hint));
        }
    }
    Ok(())
}

/// Files that are refused are tried again, since a certificate may only have come before its time.
async fn reload_on_change(applicant: Applicant, credentials: Credentials) -> io::Result<()> {
    let (mut taken, mut refused) = (None, None);
    loop {
        let now = Some(modification_times(&applicant.folder));
        if now != taken {
            match credentials.reload() {
                Ok(()) => {
                    if taken.is_some() || refused.is_some() {
                        tracing::info!("took up the changed certificates");
                    }
                    taken = now;
                }
                Err(_) if now == refused => {}
                Err(error) => {
                    let error = error.to_string().replace('\n', "; ");
                    tracing::warn!("keeping the old certificates: {error}");
                    refused = now;
                }
            }
        }
        sleep(PAUSE).await;
    }
}

/// These follow symbolic links, which is how Kubernetes replaces a secret.
fn modification_times(folder: &Path) -> Vec<Option<(SystemTime, i64)>> {
    let times = |name| {
        let metadata = folder.join(name).metadata().ok()?;
        Some((metadata.modified().ok()?, metadata.ctime_nsec()))
    };
    tls::files::OF_A_NODE.map(times).to_vec()
}
