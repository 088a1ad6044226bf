//! What a certificate says: whose it is, for which hosts, and for how long.

use std::net::IpAddr;
use std::ops::Range;

use ring::digest::{self, SHA256, SHA384, SHA512};
use time::OffsetDateTime;
use x509_parser::oid_registry as oids;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate, X509Name};

/// The organisational unit of an authority that `ledgerline init` made.
pub(crate) const AUTHORITY_UNIT: &str = "ledgerline-authority";

/// What the holder of a certificate is to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Node,
    Admin,
    /// A machine with a token, which may become a data node or a coordinator.
    Joiner,
    /// A machine with a token that also lets it become an oracle, and so hold the authority.
    OracleJoiner,
}

impl Kind {
    pub(crate) const ALL: [Self; 4] = [Self::Node, Self::Admin, Self::Joiner, Self::OracleJoiner];

    /// The organisational unit (OU) in the subject of such a certificate.
    pub fn unit(self) -> &'static str {
        match self {
            Self::Node => "ledgerline-node",
            Self::Admin => "ledgerline-admin",
            Self::Joiner => "ledgerline-joiner",
            Self::OracleJoiner => "ledgerline-oracle-joiner",
        }
    }
}

/// What a certificate claims. It is true only once rustls has checked the signature.
#[derive(Clone)]
pub(crate) struct Claims {
    /// `None` unless it names exactly one.
    pub kind: Option<Kind>,
    /// The common names of its subject and of its issuer.
    pub name: String,
    pub issuer: String,
    pub hosts: Vec<String>,
    /// As a `SubjectPublicKeyInfo`.
    pub public_key: Vec<u8>,
    pub validity: Range<OffsetDateTime>,
    /// Whether the cluster's own authority signed it, rather than an operator's.
    pub is_cluster_issued: bool,
    /// The `tls-server-end-point` of RFC 5929, for the signatures that have one.
    pub end_point: Option<Vec<u8>>,
}

impl Claims {
    pub fn of(der: &[u8]) -> Option<Self> {
        let (_, certificate) = X509Certificate::from_der(der).ok()?;
        let (subject, validity) = (certificate.subject(), certificate.validity());
        let mut kinds = (Kind::ALL.into_iter()).filter(|kind| has_unit(subject, kind.unit()));
        let hosts = certificate.subject_alternative_name().ok()?;
        let hosts = hosts.iter().flat_map(|it| &it.value.general_names);
        Some(Self {
            kind: kinds.next().filter(|_| kinds.next().is_none()),
            name: common_name(subject),
            issuer: common_name(certificate.issuer()),
            hosts: hosts.filter_map(host).collect(),
            public_key: certificate.public_key().raw.to_vec(),
            validity: validity.not_before.to_datetime()..validity.not_after.to_datetime(),
            is_cluster_issued: has_unit(certificate.issuer(), AUTHORITY_UNIT),
            end_point: end_point_hash(&certificate)
                .map(|hash| digest::digest(hash, der).as_ref().to_vec()),
        })
    }

    /// A hash of its key, if the cluster issued it. An operator's own may be shared by many nodes.
    pub fn key_id(&self) -> Option<u128> {
        let hash = digest::digest(&SHA256, &self.public_key);
        let id = hash
            .as_ref()
            .first_chunk()
            .copied()
            .map(u128::from_be_bytes);
        id.filter(|_| self.is_cluster_issued)
    }

    pub fn has_expired(&self) -> bool {
        OffsetDateTime::now_utc() > self.validity.end
    }

    pub fn is_half_spent(&self) -> bool {
        let Range { start, end } = self.validity;
        OffsetDateTime::now_utc() > start + (end - start) / 2
    }
}

/// As in PostgreSQL, only the first counts.
fn common_name(name: &X509Name) -> String {
    let name = name
        .iter_common_name()
        .next()
        .and_then(|it| it.as_str().ok());
    name.unwrap_or_default().to_owned()
}

fn has_unit(name: &X509Name, unit: &str) -> bool {
    let mut units = name.iter_organizational_unit();
    units.any(|it| it.as_str() == Ok(unit))
}

fn host(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            let address = v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from));
            Some(address.ok()?.to_string())
        }
        _ => None,
    }
}

/// The hash with which the certificate was signed, or SHA-256 in place of SHA-1.
fn end_point_hash(certificate: &X509Certificate) -> Option<&'static digest::Algorithm> {
    let hashes = [
        (oids::OID_PKCS1_SHA1WITHRSA, &SHA256),
        (oids::OID_PKCS1_SHA256WITHRSA, &SHA256),
        (oids::OID_PKCS1_SHA384WITHRSA, &SHA384),
        (oids::OID_PKCS1_SHA512WITHRSA, &SHA512),
        (oids::OID_SIG_ECDSA_WITH_SHA256, &SHA256),
        (oids::OID_SIG_ECDSA_WITH_SHA384, &SHA384),
        (oids::OID_SIG_ECDSA_WITH_SHA512, &SHA512),
    ];
    let signature = &certificate.signature_algorithm.algorithm;
    let found = hashes.into_iter().find(|(oid, _)| oid == signature);
    found.map(|(_, hash)| hash)
}
