//! Has a client prove who it is, by its role's password or by a certificate, as the [`Rules`] ask.
//!
//! A role that does not exist, has no password or has an expired one goes through the same exchange
//! as any other, and gets the same error as a wrong password. Only the log tells them apart.

mod rules;
mod scram;
mod throttle;

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use base::LocalFuture;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use engine::Verifier;
use types::time::Timestamp;
use types::{SqlError, SqlState};

pub use self::rules::Rules;
use self::rules::{Applicant, ClientCertificate, Method};
use self::scram::Greeting;
use self::throttle::Throttle;
use crate::error::Error;
use crate::service::Service;
use crate::socket::{Input, Output};
use crate::wire::{Fields, Framer, violation};

/// Once this role has a password of its own, the first password is good for no role.
const OPERATOR: &str = "ledgerline";
/// The length of the salts that PostgreSQL and its clients choose.
const SALT_BYTES: usize = 16;

/// What all of a coordinator's threads share in order to check passwords.
pub struct Authenticator {
    /// Stands for the password that a built-in superuser lacks, until `ledgerline` is given one.
    first_verifier: Option<Verifier>,
    /// From this the salts of unknown roles are made.
    decoy_key: Vec<u8>,
    throttle: Mutex<Throttle>,
    rules: Mutex<Arc<Rules>>,
}

/// A client whose connection is encrypted, and who has yet to log in.
pub struct Caller {
    pub authenticator: Arc<Authenticator>,
    pub address: SocketAddr,
    /// Those with whom it shares the blame for wrong passwords.
    pub source: IpAddr,
    /// The `tls-server-end-point` of the certificate that it was shown.
    pub end_point: Option<Arc<[u8]>>,
    /// The common name in its own certificate, if it has shown one from a trusted authority.
    pub certified_name: Option<String>,
    /// Resolves when it may stay no longer. It is dropped once the client has logged in.
    pub eviction: LocalFuture<'static, ()>,
    /// Called when it has proved who it is.
    pub on_proof: Box<dyn Fn()>,
}

/// What a proof is checked against, and why it must fail if it must.
struct Expectation {
    verifier: Verifier,
    objection: Option<&'static str>,
}

impl Authenticator {
    /// `decoy_key` is a random secret: a salt that followed from a password would let anyone test
    /// guesses at that. It should be the same at every coordinator and after a restart, or a
    /// changing salt would give away that a role does not exist.
    pub fn new(first_verifier: Option<&str>, decoy_key: &[u8]) -> Self {
        Self {
            first_verifier: first_verifier.and_then(Verifier::parse),
            decoy_key: decoy_key.to_vec(),
            throttle: Mutex::default(),
            rules: Mutex::default(),
        }
    }

    /// Judges later logins by `rules`. Those who have logged in stay.
    pub fn set_rules(&self, rules: Rules) {
        *self.rules.lock().unwrap_or_else(PoisonError::into_inner) = Arc::new(rules);
    }

    async fn expect(&self, service: &Service, name: &str) -> Result<Expectation, SqlError> {
        let role = service.engine.role_named(name).await?;
        let mut verifier = role.as_ref().and_then(|role| role.password.clone());
        if role.as_ref().is_some_and(|it| it.has_first_password) {
            let superuser = service.engine.role_named(OPERATOR).await?;
            let is_first_in_force = superuser.is_some_and(|it| it.has_first_password);
            verifier = self.first_verifier.clone().filter(|_| is_first_in_force);
        }
        let now = Timestamp::from_unix(service.host.wall_clock());
        let objection = match role {
            None => Some("there is no such role"),
            Some(_) if verifier.is_none() => Some("the role has no password"),
            Some(role) if role.valid_until.is_some_and(|end| now > end) => {
                Some("the role's password has expired")
            }
            Some(_) => None,
        };
        let decoy = Verifier {
            iterations: Verifier::ITERATIONS,
            salt: scram::sign(&self.decoy_key, name)[..SALT_BYTES].to_vec(),
            stored_key: [0; 32],
            server_key: [0; 32],
        };
        Ok(Expectation {
            verifier: verifier.unwrap_or(decoy),
            objection,
        })
    }

    /// Counts an attempt, and returns how long its verdict must wait.
    fn count(
        &self,
        source: IpAddr,
        name: &str,
        has_passed: bool,
        now: Duration,
    ) -> Result<Duration, SqlError> {
        let mut throttle = self.throttle.lock().unwrap_or_else(PoisonError::into_inner);
        if throttle.is_swamped(source, name, now) {
            let message = "too many logins from this address are failing";
            let error = SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message);
            return Err(error.with_hint("The password was not judged. Try again later."));
        }
        let delay;
        if has_passed {
            delay = throttle.delay(source, name, now);
            throttle.note_success(source, name, now);
        } else {
            delay = throttle.delay_of_failure(source, name, now);
            throttle.note_failure(source, name, now);
        }
        Ok(delay)
    }
}

/// Fails unless the rules let `caller` log in to `database` as `role`, and it shows what they ask for.
pub async fn authenticate(
    service: &Service,
    caller: &Caller,
    (role, database): (&str, &str),
    input: &mut Input,
    output: &mut Output,
) -> Result<(), Error> {
    let rules = (caller.authenticator.rules.lock())
        .unwrap_or_else(PoisonError::into_inner)
        .clone();
    let groups = &match rules.name_groups() {
        true => service.engine.groups_of(role).await?,
        false => Vec::new(),
    };
    let address = caller.address.ip();
    let client =
        || format!("host \"{address}\", user \"{role}\", database \"{database}\", SSL encryption");
    match rules.method_for(Applicant {
        address,
        database,
        role,
        groups,
    }) {
        None => return Err(refusal(format!("no pg_hba.conf entry for {}", client()))),
        Some(Method::Reject) => {
            return Err(refusal(format!(
                "pg_hba.conf rejects connection for {}",
                client()
            )));
        }
        Some(Method::Certificate) => check_certificate(caller, role, ClientCertificate::OfTheRole)?,
        Some(Method::Password(certificate)) => {
            check_certificate(caller, role, certificate)?;
            check_password(service, caller, role, input, output).await?;
        }
    }
    (caller.on_proof)();
    Ok(())
}

fn check_certificate(caller: &Caller, role: &str, wanted: ClientCertificate) -> Result<(), Error> {
    match (wanted, &caller.certified_name) {
        (ClientCertificate::Optional, _) => Ok(()),
        (_, None) => Err(refusal(
            "connection requires a valid client certificate".to_owned(),
        )),
        (ClientCertificate::OfTheRole, Some(name)) if name != role => Err(refusal(format!(
            "certificate authentication failed for user \"{role}\""
        ))),
        (_, Some(_)) => Ok(()),
    }
}

fn refusal(message: String) -> Error {
    SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message).into()
}

/// Runs SCRAM's exchange. If it succeeds, the server's signature is among the replies yet to be sent.
async fn check_password(
    service: &Service,
    caller: &Caller,
    name: &str,
    input: &mut Input,
    output: &mut Output,
) -> Result<(), Error> {
    let (host, end_point) = (&service.host, caller.end_point.as_deref());
    output.replies.offer_sasl(scram::mechanisms(end_point));
    output.flush().await?;
    let message = input.read_password_message().await?;
    let greeting = decode_greeting(Fields(&message), end_point)?;

    let expected = caller.authenticator.expect(service, name).await?;
    let nonce = [(); 3].map(|()| host.random().to_le_bytes());
    let nonce = BASE64_STANDARD.encode(nonce.as_flattened());
    let challenge = greeting.challenge(&nonce, &expected.verifier);
    output.replies.continue_sasl(&challenge.text);
    output.flush().await?;

    let signature = challenge.check(&input.read_password_message().await?, &expected.verifier)?;
    let verdict = match expected.objection {
        Some(objection) => Err(objection),
        None => signature.ok_or("the password is wrong"),
    };
    let delay =
        (caller.authenticator).count(caller.source, name, verdict.is_ok(), host.wall_clock());
    if delay.is_err() {
        // Whoever tries again at once would otherwise take every place that comes free.
        host.sleep(throttle::MAX_DELAY).await;
    }
    let delay = delay?;
    if let Err(reason) = verdict {
        let (from, certificate) = (caller.address, caller.certified_name.as_deref());
        tracing::warn!(target: "audit", role = ?name, %from, certificate, reason, "refused a login");
    }
    if !delay.is_zero() {
        host.sleep(delay).await;
    }
    let message = || format!("password authentication failed for user \"{name}\"");
    let signature = verdict.map_err(|_| SqlError::new(SqlState::INVALID_PASSWORD, message()))?;
    output.replies.finish_sasl(&signature);
    Ok(())
}

/// Reads a SASLInitialResponse: a mechanism, a length, and the first message of SCRAM.
fn decode_greeting<'a>(
    mut fields: Fields<'a>,
    end_point: Option<&[u8]>,
) -> Result<Greeting<'a>, SqlError> {
    let mechanism = fields.string()?;
    if usize::try_from(fields.int32()?) != Ok(fields.0.len()) {
        return Err(violation("invalid length of SASL response"));
    }
    Greeting::decode(mechanism, fields.0, end_point)
}

/// The fuzzer's way in: takes any bytes as a client's two messages. They cannot hold a proof, since
/// nobody knows the key.
pub fn fuzz(input: &[u8]) {
    let verifier = Verifier {
        iterations: Verifier::ITERATIONS,
        salt: vec![0; SALT_BYTES],
        stored_key: [0; 32],
        server_key: [0; 32],
    };
    for end_point in [None, Some(&b"ours"[..])] {
        let mut framer = Framer::default();
        framer.push(input);
        let mut message = || framer.take_password_message().ok().flatten();
        if let Some(first) = message()
            && let Ok(greeting) = decode_greeting(Fields(&first), end_point)
        {
            let challenge = greeting.challenge("own", &verifier);
            let verdict = challenge.check(&message().unwrap_or_default(), &verifier);
            assert!(!matches!(verdict, Ok(Some(_))), "a proof was forged");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_right_password_does_not_queue_behind_wrong_ones() {
        let authenticator = Authenticator::new(None, b"key");
        let (source, now) = (IpAddr::from([10, 0, 0, 1]), Duration::from_hours(1));
        let attempt = |has_passed| authenticator.count(source, "teller", has_passed, now);
        let longest = (0..400).map(|_| attempt(false).unwrap()).max().unwrap();
        assert!(longest > 5 * throttle::MAX_DELAY);
        assert_eq!(attempt(true).unwrap(), throttle::MAX_DELAY);
        let judged = (0..400).filter(|_| attempt(false).is_ok()).count();
        assert!(judged < 60 && attempt(true).is_err());
    }
}
