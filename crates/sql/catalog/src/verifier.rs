//! What is kept of a password: a SCRAM-SHA-256 verifier (RFC 5802 and 7677), in PostgreSQL's format.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Enough to check a client's proof that it knows a password, but not to make such a proof.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl Verifier {
    /// How often a password that is given in plain text is hashed. This is PostgreSQL's count.
    pub const ITERATIONS: u32 = 4096;

    /// The most that a verifier which is given ready-made may have. Whoever names its role is sent
    /// the salt, and each iteration is paid for in telling whether the password is empty.
    pub const MAX_SALT_BYTES: usize = 256;
    pub const MAX_ITERATIONS: u32 = 1_000_000;

    /// Preparing a password cannot pause, and takes time for each of its characters.
    pub const MAX_PASSWORD_BYTES: usize = 16 << 10;

    /// The verifier of `password`. Working it out takes a few milliseconds.
    pub fn derive(password: &str, salt: &[u8]) -> Self {
        Self::derive_with(password, salt, Self::ITERATIONS)
    }

    /// Whether this accepts the empty password. It takes as long as a client's login does.
    pub fn is_of_empty_password(&self) -> bool {
        Self::derive_with("", &self.salt, self.iterations).stored_key == self.stored_key
    }

    fn derive_with(password: &str, salt: &[u8], iterations: u32) -> Self {
        // As in PostgreSQL and its clients, a password that SASLprep refuses is used as it is.
        let password = crate::saslprep::prepared(password).unwrap_or_else(|| password.to_owned());
        let salted: [u8; 32] =
            pbkdf2::pbkdf2_hmac_array::<Sha256, 32>(password.as_bytes(), salt, iterations);
        let sign = |message: &[u8]| {
            let mac = Hmac::<Sha256>::new_from_slice(&salted).expect("a key may be of any length");
            mac.chain_update(message).finalize().into_bytes()
        };
        Self {
            iterations,
            salt: salt.to_vec(),
            stored_key: Sha256::digest(sign(b"Client Key")).into(),
            server_key: sign(b"Server Key").into(),
        }
    }

    /// Reads `SCRAM-SHA-256$iterations:salt$stored key:server key`.
    pub fn parse(text: &str) -> Option<Self> {
        let (hashing, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let (iterations, salt) = hashing.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        let key = |text| STANDARD.decode(text).ok()?.try_into().ok();
        Some(Self {
            iterations: iterations.parse().ok().filter(|count| *count > 0)?,
            salt: STANDARD.decode(salt).ok()?,
            stored_key: key(stored_key)?,
            server_key: key(server_key)?,
        })
    }

    /// The text that [`parse`](Self::parse) reads. It must reach no log.
    pub fn reveal(&self) -> String {
        let [salt, stored_key, server_key] =
            [&self.salt[..], &self.stored_key, &self.server_key].map(|it| STANDARD.encode(it));
        let iterations = self.iterations;
        format!("SCRAM-SHA-256${iterations}:{salt}${stored_key}:{server_key}")
    }
}

/// A verifier allows guesses to be tested offline, so it is never printed by accident.
impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For the password `pencil`, with the salt of the example in RFC 7677.
    const PENCIL: &str = "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$\
        WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU=";

    #[test]
    fn a_password_has_the_verifier_that_the_standard_gives_it() {
        let verifier = Verifier::parse(PENCIL).unwrap();
        assert_eq!(Verifier::derive("pencil", &verifier.salt).reveal(), PENCIL);
        assert_ne!(Verifier::derive("Pencil", &verifier.salt), verifier);
    }

    #[test]
    fn a_text_with_a_short_key_is_no_verifier() {
        assert_eq!(Verifier::parse(&PENCIL.replace("WG5d", "")), None);
    }
}
