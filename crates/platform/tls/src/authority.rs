//! The cluster's own certificate authority.
//!
//! Keys are ECDSA on P-256, which every driver accepts, and for which channel binding is defined.

use std::path::Path;
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData,
};
use ring::rand::{self, SystemRandom};
use time::OffsetDateTime;

use crate::certificate::{AUTHORITY_UNIT, Kind};
use crate::{Error, files};

const DAY: Duration = Duration::from_hours(24);
/// How long a node's certificate lasts, unless the oracles are told otherwise.
pub const NODE_LIFETIME: Duration = DAY.saturating_mul(90);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(20 * 365);
/// A certificate is valid from this long before it was made, for the sake of slow clocks.
const CLOCK_SKEW: Duration = DAY;
const VERIFIER_HEADING: &str = "# superuser.scram\n";

/// Whom a certificate is for.
pub(crate) struct Subject<'a> {
    pub kind: Kind,
    pub name: &'a str,
    /// The names and addresses that a SQL client may check.
    pub hosts: &'a [String],
    pub lifetime: Duration,
}

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// In PEM.
    certificate: String,
    /// That of the first password which was made with it, if its file has that.
    pub(crate) verifier: Option<String>,
}

impl Authority {
    pub fn generate() -> Result<Self, Error> {
        let key = new_key()?;
        // The name is unique, so that a bundle of two authorities is not ambiguous.
        let name = format!("Ledgerline {:016x}", u64::from_le_bytes(random()?));
        let mut params = params(AUTHORITY_UNIT, &name, &[], AUTHORITY_LIFETIME)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Self {
            certificate: params.self_signed(&key)?.pem(),
            issuer: Issuer::new(params, key),
            verifier: None,
        })
    }

    /// The authority in `folder`, if it holds one.
    pub fn load(folder: &Path) -> Result<Option<Self>, Error> {
        let path = folder.join(files::AUTHORITY);
        let malformed = || Error::malformed(&path, "an authority's certificate and key");
        let text = files::if_present(files::read_secret(&path))?;
        (text.map(|text| Self::from_pem(&text).ok_or_else(malformed))).transpose()
    }

    fn from_pem(text: &str) -> Option<Self> {
        let (text, verifier) = match text.split_once(VERIFIER_HEADING) {
            Some((text, verifier)) => (text, Some(verifier.to_owned())),
            None => (text, None),
        };
        let (certificate, key) = text.split_at(text.find("-----BEGIN PRIVATE KEY")?);
        let issuer = Issuer::from_ca_cert_pem(certificate, KeyPair::from_pem(key).ok()?).ok()?;
        let certificate = certificate.to_owned();
        Some(Self {
            issuer,
            certificate,
            verifier,
        })
    }

    /// The certificate, and then the secret key.
    pub(crate) fn to_pem(&self) -> String {
        self.certificate.clone() + &self.issuer.key().serialize_pem()
    }

    /// The same, and then a first password's `verifier`. Copying this over an oracle's authority
    /// thus replaces that password too, since the two were kept together and may have leaked together.
    pub(crate) fn to_pem_with(&self, verifier: &str) -> String {
        self.to_pem() + VERIFIER_HEADING + verifier
    }

    pub(crate) fn certificate(&self) -> &str {
        &self.certificate
    }

    pub(crate) fn issue(
        &self,
        subject: &Subject,
        key: &impl PublicKeyData,
    ) -> Result<rcgen::Certificate, Error> {
        let unit = subject.kind.unit();
        let mut params = params(unit, subject.name, subject.hosts, subject.lifetime)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        Ok(params.signed_by(key, &self.issuer)?)
    }
}

fn params(
    unit: &str,
    name: &str,
    hosts: &[String],
    lifetime: Duration,
) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    (params.distinguished_name).push(DnType::OrganizationalUnitName, unit);
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(random::<16>()?.to_vec().into());
    let now = OffsetDateTime::now_utc();
    // A certificate is renewed when half spent, and must not be born so.
    params.not_before = now - CLOCK_SKEW.min(lifetime / 2);
    params.not_after = now + lifetime.min(AUTHORITY_LIFETIME);
    Ok(params)
}

/// The curve is named, since rcgen's default is P-384, whose handshakes cost more.
pub(crate) fn new_key() -> Result<KeyPair, Error> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// Bytes from the operating system's generator, fit for a secret.
pub(crate) fn random<const N: usize>() -> Result<[u8; N], Error> {
    let mut bytes = [0; N];
    rand::SecureRandom::fill(&SystemRandom::new(), &mut bytes)
        .map_err(|_| rustls::Error::FailedToGetRandomBytes)?;
    Ok(bytes)
}
