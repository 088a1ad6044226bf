//! Judges the certificates of SQL clients, so that nobody is admitted whom PostgreSQL would refuse.
//!
//! PostgreSQL leaves this to OpenSSL. webpki, which checks signatures and constraints here, differs from
//! that in three ways, and each would admit more clients:
//!
//! | webpki | OpenSSL, and so this module |
//! |---|---|
//! | trusts whatever it is given as an anchor, and reads neither its dates nor its uses | trusts only self-signed certificates, and checks them like the rest of the chain |
//! | searches for any sound chain | builds one chain, from the file's certificates before the client's. Where it has a choice, every chain must be sound here |
//! | reads the first revocation list that has the issuer's name | needs a current list from the key that issued each certificate of the chain |
//!
//! So this module builds the chains, and gives webpki one at a time.

mod revocation;
mod usage;

use std::path::Path;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};
use x509_parser::prelude::{
    AuthorityKeyIdentifier, FromDer, GeneralName, ParsedExtension, X509Certificate, X509Extension,
    X509Name,
};

use self::revocation::Revocations;
use crate::config::{PROVIDER, caller_verifier, root_store};
use crate::{Error, files};

/// How many certificates may be tried as issuers for one client, which bounds the work that it can cause.
const MAX_ISSUERS_TRIED: usize = 32;

/// The OID of each kind of key, and those of the signatures that it can make.
const SIGNATURES_BY_KEY: [(&str, &[&str]); 5] = [
    // RSA, with MD5, SHA-1, PSS or SHA-2.
    (
        "1.2.840.113549.1.1.1",
        &[
            "1.2.840.113549.1.1.4",
            "1.2.840.113549.1.1.5",
            "1.3.14.3.2.29",
            "1.2.840.113549.1.1.10",
            "1.2.840.113549.1.1.11",
            "1.2.840.113549.1.1.12",
            "1.2.840.113549.1.1.13",
            "1.2.840.113549.1.1.14",
        ],
    ),
    // RSA for PSS alone.
    ("1.2.840.113549.1.1.10", &["1.2.840.113549.1.1.10"]),
    // ECDSA, with SHA-1 or SHA-2.
    (
        "1.2.840.10045.2.1",
        &[
            "1.2.840.10045.4.1",
            "1.2.840.10045.4.3.1",
            "1.2.840.10045.4.3.2",
            "1.2.840.10045.4.3.3",
            "1.2.840.10045.4.3.4",
        ],
    ),
    // Ed25519 and Ed448.
    ("1.3.101.112", &["1.3.101.112"]),
    ("1.3.101.113", &["1.3.101.113"]),
];

/// The default trusts no authority, and so refuses every certificate.
#[derive(Debug, Default)]
pub(crate) struct SqlVerifier {
    authorities: Vec<CertificateDer<'static>>,
    /// The authorities' names, by which a client chooses its certificate.
    hints: Vec<DistinguishedName>,
    /// `None` if there is no file of them, so that revocation is not checked.
    revocations: Option<Revocations>,
}

/// The search through one client's chains.
struct Search<'a> {
    authorities: &'a [X509Certificate<'a>],
    /// What the client has sent beside its own certificate.
    sent: &'a [X509Certificate<'a>],
    revocations: Option<&'a Revocations>,
    now: UnixTime,
    issuers_tried: usize,
}

impl SqlVerifier {
    /// `None` if `folder` names no authorities for SQL clients.
    pub fn read(folder: &Path) -> Result<Option<Self>, Error> {
        let path = folder.join(files::CLIENT_ROOTS);
        let Some(authorities) = files::if_present(files::read_certificates(&path))? else {
            return Ok(None);
        };
        let parsed =
            parse_all(&authorities).map_err(|_| Error::malformed(&path, "certificates"))?;
        if !parsed.iter().any(is_self_signed) {
            let reason = "the file holds no self-signed certificate".to_owned();
            let remedy = "add the root authority's certificate, at which each chain must end";
            return Err(Error::unfit(&path, reason, remedy));
        }
        let subjects = parsed.iter().map(|it| it.subject().as_raw().to_vec());
        Ok(Some(Self {
            hints: subjects.map(DistinguishedName::from).collect(),
            revocations: Revocations::read(folder)?,
            authorities,
        }))
    }
}

impl<'a> Search<'a> {
    /// Fails unless `chain`, which starts at the client's certificate, can be completed, and is sound however that is done.
    fn complete(&mut self, chain: &[&'a X509Certificate<'a>]) -> Result<(), rustls::Error> {
        let last = *chain.last().expect("a chain has the client's certificate");
        let is_trusted = self.authorities.contains(last);
        if may_have_issued(last, last) {
            return match is_trusted && is_self_signed(last) {
                true => self.check(chain),
                false => Err(CertificateError::UnknownIssuer.into()),
            };
        }
        let issuers_among = |all: &'a [X509Certificate<'a>]| {
            Vec::from_iter(all.iter().filter(|issuer| may_have_issued(issuer, last)))
        };
        let mut issuers = issuers_among(self.authorities);
        if issuers.is_empty() && !is_trusted {
            issuers = issuers_among(self.sent);
        }
        if issuers.is_empty() {
            return Err(CertificateError::UnknownIssuer.into());
        }
        // An authority that has been extended may still be listed with its old dates too.
        issuers.retain(|issuer| is_current(issuer, self.now));
        if issuers.is_empty() {
            return Err(CertificateError::Expired.into());
        }
        for issuer in issuers {
            self.issuers_tried += 1;
            if self.issuers_tried > MAX_ISSUERS_TRIED {
                return Err(CertificateError::UnknownIssuer.into());
            }
            self.complete(&[chain, &[issuer]].concat())?;
        }
        Ok(())
    }

    /// Checks a chain that ends at a trusted, self-signed certificate.
    fn check(&self, chain: &[&X509Certificate]) -> Result<(), rustls::Error> {
        let encoded = Vec::from_iter(chain.iter().map(|it| CertificateDer::from(it.as_raw())));
        let root = encoded[chain.len() - 1].clone().into_owned();
        let intermediates = encoded.get(1..chain.len() - 1).unwrap_or_default();
        let verifier = caller_verifier(root_store(&[root])?)?;
        verifier.verify_client_cert(&encoded[0], intermediates, self.now)?;
        // webpki may have found a shorter way, so each link is checked here.
        for (certificate, issuer) in chain.iter().zip(&chain[1..]) {
            let key = Some(issuer.public_key());
            (certificate.verify_signature(key)).map_err(|_| CertificateError::BadSignature)?;
        }
        if let Some(revocations) = self.revocations {
            // The root is its own issuer.
            let issuers = chain.iter().skip(1).chain(chain.last());
            for (certificate, issuer) in chain.iter().zip(issuers) {
                revocations.check(certificate, issuer, unix_seconds(self.now))?;
            }
        }
        Ok(usage::check(chain)?)
    }
}

impl ClientCertVerifier for SqlVerifier {
    /// Only the rules for logins say who needs a certificate.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.hints
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let (own, sent) = (parse(own)?, parse_all(intermediates)?);
        let mut search = Search {
            authorities: &parse_all(&self.authorities)?,
            sent: &sent,
            revocations: self.revocations.as_ref(),
            now,
            issuers_tried: 0,
        };
        search.complete(&[&own])?;
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        crypto::verify_tls12_signature(message, certificate, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        crypto::verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        (PROVIDER.signature_verification_algorithms).supported_schemes()
    }
}

fn parse<'a>(encoded: &'a CertificateDer) -> Result<X509Certificate<'a>, CertificateError> {
    let parsed = X509Certificate::from_der(encoded).map(|(_, certificate)| certificate);
    parsed.map_err(|_| CertificateError::BadEncoding)
}

fn parse_all<'a>(all: &'a [CertificateDer]) -> Result<Vec<X509Certificate<'a>>, CertificateError> {
    all.iter().map(parse).collect()
}

fn unix_seconds(time: UnixTime) -> i64 {
    time.as_secs().cast_signed()
}

fn is_current(certificate: &X509Certificate, now: UnixTime) -> bool {
    let validity = certificate.validity();
    (validity.not_before.timestamp()..validity.not_after.timestamp()).contains(&unix_seconds(now))
}

/// Like OpenSSL, this does not verify the signature, since a root is trusted for being in the file. It asks only
/// that the certificate names itself as its issuer, and that a key of its kind could have signed it.
fn is_self_signed(certificate: &X509Certificate) -> bool {
    let key = certificate.public_key().algorithm.oid().to_id_string();
    let signature = certificate.signature_algorithm.oid().to_id_string();
    may_have_issued(certificate, certificate)
        && (SIGNATURES_BY_KEY.iter())
            .any(|(kind, signatures)| *kind == key && signatures.contains(&&*signature))
}

/// Whether `certificate` names `issuer` as its issuer. That says nothing of its signature.
fn may_have_issued(issuer: &X509Certificate, certificate: &X509Certificate) -> bool {
    IssuerName::of(certificate.issuer(), certificate.extensions()).fits(issuer)
}

/// All that a certificate or a revocation list says of who signed it.
#[derive(Debug)]
struct IssuerName {
    subject: String,
    key_id: Option<Vec<u8>>,
    /// The serial number of the issuer's certificate.
    serial: Option<Vec<u8>>,
    /// The name of the issuer's own issuer.
    parent: Option<String>,
}

impl IssuerName {
    fn of(subject: &X509Name, extensions: &[X509Extension]) -> Self {
        let identifier = extensions
            .iter()
            .find_map(|it| match it.parsed_extension() {
                ParsedExtension::AuthorityKeyIdentifier(identifier) => Some(identifier),
                _ => None,
            });
        let parent = |identifier: &AuthorityKeyIdentifier| {
            let mut names = identifier.authority_cert_issuer.iter().flatten();
            names.find_map(|name| match name {
                GeneralName::DirectoryName(name) => Some(canonical(name)),
                _ => None,
            })
        };
        Self {
            subject: canonical(subject),
            key_id: identifier.and_then(|it| Some(it.key_identifier.as_ref()?.0.to_vec())),
            serial: identifier.and_then(|it| Some(it.authority_cert_serial?.to_vec())),
            parent: identifier.and_then(parent),
        }
    }

    fn fits(&self, issuer: &X509Certificate) -> bool {
        let key_id = (issuer.extensions().iter()).find_map(|it| match it.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0),
            _ => None,
        });
        self.subject == canonical(issuer.subject())
            && (self.key_id.as_deref().zip(key_id)).is_none_or(|(named, own)| named == own)
            && (self.serial.as_ref()).is_none_or(|serial| serial == issuer.raw_serial())
            && (self.parent.as_ref()).is_none_or(|parent| *parent == canonical(issuer.issuer()))
    }
}

/// A name in the form in which X.509 compares names, which ignores case and extra spaces.
/// One that is not in Unicode matches only its own bytes.
fn canonical(name: &X509Name) -> String {
    let Ok(name) = name.to_string_with_registry(x509_parser::objects::oid_registry()) else {
        return format!("{:?}", name.as_raw());
    };
    let name = name.to_ascii_lowercase();
    Vec::from_iter(name.split_ascii_whitespace()).join(" ")
}
