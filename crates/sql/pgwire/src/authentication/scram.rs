//! The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), with channel binding (RFC 5929).
//!
//! ```text
//! client  n,,n=,r=CLIENT                      or, with binding: p=tls-server-end-point,,n=,r=CLIENT
//! server  r=CLIENT+SERVER,s=SALT,i=ITERATIONS
//! client  c=BINDING,r=CLIENT+SERVER,p=PROOF
//! server  v=SIGNATURE
//! ```
//!
//! As in PostgreSQL, the name in the first message is ignored: the startup packet has given it.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use engine::Verifier;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use types::{SqlError, SqlState};

use crate::wire::violation;

const PLAIN: &str = "SCRAM-SHA-256";
const BOUND: &str = "SCRAM-SHA-256-PLUS";

/// What a server offers, whose certificate has this `tls-server-end-point`.
pub fn mechanisms(end_point: Option<&[u8]>) -> &'static [&'static str] {
    match end_point {
        Some(_) => &[BOUND, PLAIN],
        None => &[PLAIN],
    }
}

/// The client's first message, understood.
pub struct Greeting<'a> {
    /// What the client must repeat with its proof: its header, and the channel's binding.
    binding: Vec<u8>,
    /// The message without its header.
    bare: &'a str,
    nonce: &'a str,
}

/// An exchange that awaits the client's proof.
pub struct Challenge {
    /// The server's first message.
    pub text: String,
    binding: Vec<u8>,
    nonce: String,
    /// The start of what both sides sign.
    transcript: String,
}

impl<'a> Greeting<'a> {
    pub fn decode(
        mechanism: &str,
        message: &'a [u8],
        end_point: Option<&[u8]>,
    ) -> Result<Self, SqlError> {
        let message = str::from_utf8(message).map_err(|_| malformed())?;
        let (flag, rest) = message.split_once(',').ok_or_else(malformed)?;
        let channel = match (mechanism, flag, end_point) {
            (BOUND, "p=tls-server-end-point", Some(end_point)) => end_point,
            (PLAIN, "n", _) | (PLAIN, "y", None) => &[],
            // The client can bind, and believes that we cannot: someone has edited our offer.
            (PLAIN, "y", Some(_)) => {
                return Err(refusal("SCRAM channel binding negotiation error"));
            }
            _ if mechanisms(end_point).contains(&mechanism) => return Err(malformed()),
            _ => {
                return Err(violation(
                    "client selected an invalid SASL authentication mechanism",
                ));
            }
        };
        let bare = rest.strip_prefix(',').ok_or_else(malformed)?;
        let mut attributes = bare.split(',');
        attribute(attributes.next(), "n=")?;
        let nonce = attribute(attributes.next(), "r=")?;
        if nonce.is_empty() || !nonce.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(malformed());
        }
        Ok(Self {
            binding: [flag.as_bytes(), b",,", channel].concat(),
            bare,
            nonce,
        })
    }

    pub fn challenge(self, own_nonce: &str, verifier: &Verifier) -> Challenge {
        let nonce = format!("{}{own_nonce}", self.nonce);
        let salt = BASE64_STANDARD.encode(&verifier.salt);
        let text = format!("r={nonce},s={salt},i={}", verifier.iterations);
        Challenge {
            transcript: format!("{},{text}", self.bare),
            text,
            binding: self.binding,
            nonce,
        }
    }
}

impl Challenge {
    /// Returns the server's last message, or `None` if the password is wrong.
    pub fn check(&self, message: &[u8], verifier: &Verifier) -> Result<Option<String>, SqlError> {
        let message = str::from_utf8(message).map_err(|_| malformed())?;
        let (signed, proof) = message.rsplit_once(",p=").ok_or_else(malformed)?;
        let mut attributes = signed.split(',');
        if attribute(attributes.next(), "c=")? != BASE64_STANDARD.encode(&self.binding) {
            return Err(refusal("SCRAM channel binding check failed"));
        }
        if attribute(attributes.next(), "r=")? != self.nonce {
            return Err(violation("invalid SCRAM response").with_detail("Nonce does not match."));
        }
        let proof = BASE64_STANDARD.decode(proof).ok();
        let proof: [u8; 32] = (proof.and_then(|it| it.try_into().ok())).ok_or_else(malformed)?;

        let transcript = format!("{},{signed}", self.transcript);
        let mask = sign(&verifier.stored_key, &transcript);
        let client_key: [u8; 32] = std::array::from_fn(|at| proof[at] ^ mask[at]);
        let is_right = Sha256::digest(client_key).ct_eq(&verifier.stored_key);
        let signature = BASE64_STANDARD.encode(sign(&verifier.server_key, &transcript));
        Ok(bool::from(is_right).then(|| format!("v={signature}")))
    }
}

pub fn sign(key: &[u8], message: &str) -> [u8; 32] {
    let mac = Hmac::<Sha256>::new_from_slice(key).expect("a key may be of any length");
    mac.chain_update(message).finalize().into_bytes().into()
}

fn attribute<'a>(text: Option<&'a str>, name: &str) -> Result<&'a str, SqlError> {
    (text.and_then(|text| text.strip_prefix(name))).ok_or_else(malformed)
}

fn malformed() -> SqlError {
    violation("malformed SCRAM message")
}

fn refusal(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The example of RFC 7677.
    const FIRST: &str = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
    const OWN_NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    const LAST: &str = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
        p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

    fn verifier(password: &str) -> Verifier {
        let salt = BASE64_STANDARD.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap();
        Verifier::derive(password, &salt)
    }

    fn challenge(own_nonce: &str) -> Challenge {
        let greeting = Greeting::decode(PLAIN, FIRST.as_bytes(), None).unwrap();
        greeting.challenge(own_nonce, &verifier("pencil"))
    }

    #[test]
    fn the_standards_example_passes_for_its_own_password_alone() {
        let check = |password| challenge(OWN_NONCE).check(LAST.as_bytes(), &verifier(password));
        let signature = "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=";
        assert_eq!(check("pencil").unwrap().as_deref(), Some(signature));
        assert_eq!(check("pen").unwrap(), None);
    }

    #[test]
    fn a_proof_cannot_be_replayed() {
        let replayed = challenge("fresh").check(LAST.as_bytes(), &verifier("pencil"));
        assert!(replayed.is_err());
    }

    #[test]
    fn a_proof_that_is_bound_to_another_certificate_is_refused() {
        let first = b"p=tls-server-end-point,,n=,r=abc";
        let (greeting, verifier) = (Greeting::decode(BOUND, first, Some(b"ours")), verifier(""));
        let challenge = greeting.unwrap().challenge("def", &verifier);
        let check = |end_point: &str| {
            let binding = BASE64_STANDARD.encode(format!("p=tls-server-end-point,,{end_point}"));
            let last = format!("c={binding},r=abcdef,p={}", BASE64_STANDARD.encode([0; 32]));
            challenge.check(last.as_bytes(), &verifier)
        };
        assert!(check("ours").is_ok() && check("an interceptor's").is_err());
    }

    #[test]
    fn binding_cannot_be_stripped_from_the_offer() {
        for (mechanism, first) in [(PLAIN, "y,,n=,r=a"), (BOUND, "n,,n=,r=a")] {
            assert!(Greeting::decode(mechanism, first.as_bytes(), Some(b"ours")).is_err());
        }
    }

    proptest! {
        #[test]
        fn no_message_causes_a_panic_or_passes_for_a_proof(text in "([nypcr]=?|,|biws|.){0,12}") {
            let nobody = Verifier { iterations: 1, salt: vec![], stored_key: [0; 32], server_key: [0; 32] };
            drop(Greeting::decode(PLAIN, text.as_bytes(), None));
            let challenge = Greeting::decode(PLAIN, FIRST.as_bytes(), None).unwrap().challenge("", &nobody);
            prop_assert!(!matches!(challenge.check(text.as_bytes(), &nobody), Ok(Some(_))));
        }
    }
}
