//! Join tokens: what a new machine is given, so that it and the cluster can recognise each other.

use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use serde::{Deserialize, Serialize};

use crate::authority::{Subject, new_key};
use crate::certificate::Claims;
use crate::config::{Configs, Identity};
use crate::{Authority, Credentials, Error, Kind};

/// How long a token lasts, unless its maker says otherwise.
pub const TOKEN_LIFETIME: Duration = Duration::from_hours(24);
/// Lets people, and scanners for leaked secrets, see what this is.
pub(crate) const PREFIX: &str = "ledgerline-join-1.";
/// The name in a plain token that was made after its cluster was founded.
pub(crate) const LATECOMER: &str = "ledgerline-latecomer";

/// A certificate that expires, with its key. It pins the authority by holding its certificate.
#[derive(Serialize, Deserialize)]
pub struct Token {
    root: Vec<u8>,
    certificate: Vec<u8>,
    key: Vec<u8>,
}

impl Token {
    pub(crate) fn issue(
        authority: &Authority,
        kind: Kind,
        name: &str,
        lifetime: Duration,
    ) -> Result<Self, Error> {
        let key = new_key()?;
        let subject = Subject {
            kind,
            name,
            hosts: &[],
            lifetime,
        };
        let root = CertificateDer::from_pem_slice(authority.certificate().as_bytes());
        Ok(Self {
            root: root.expect("an authority has a certificate").to_vec(),
            certificate: authority.issue(&subject, &key)?.der().to_vec(),
            key: key.serialize_der(),
        })
    }

    pub fn parse(text: &str) -> Result<Self, Error> {
        let decode = || {
            let encoded = text.trim().strip_prefix(PREFIX)?;
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?;
            let token: Self = postcard::from_bytes(&bytes).ok()?;
            Claims::of(&token.certificate).and(Some(token))
        };
        decode().ok_or(Error::MalformedToken)
    }

    /// The secret itself, as one word.
    pub fn expose(&self) -> String {
        let bytes = postcard::to_stdvec(self).expect("byte strings can be encoded");
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    pub fn has_expired(&self) -> bool {
        Claims::of(&self.certificate).is_none_or(|claims| claims.has_expired())
    }

    pub(crate) fn root(&self) -> CertificateDer<'static> {
        self.root.clone().into()
    }

    /// What its holder shows, and whom it then believes.
    pub fn credentials(&self) -> Result<Credentials, Error> {
        let chain = vec![self.certificate.clone().into()];
        let key = PrivatePkcs8KeyDer::from(self.key.clone()).into();
        let identity = Identity::new(chain, key).map_err(|_| Error::MalformedToken)?;
        let configs = Configs::new(&[self.root()], &identity, Default::default())?;
        Ok(Credentials::fixed(configs))
    }
}
