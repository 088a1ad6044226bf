//! The lists of revoked certificates in `client-ca.crl`, in any order and of any age.
//!
//! A certificate is refused if any list from its issuer names it. Otherwise it needs a current list from
//! its issuer that covers it, since an old list or a missing one says nothing of later revocations.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use rustls::CertificateError;
use rustls::pki_types::CertificateRevocationListDer;
use x509_parser::oid_registry as oids;
use x509_parser::prelude::{
    CertificateRevocationList, DistributionPointName, FromDer, GeneralName, ParsedExtension,
    X509Certificate, X509Extension,
};

use super::IssuerName;
use crate::{Error, files};

#[derive(Debug)]
pub(super) struct Revocations(Vec<List>);

#[derive(Debug)]
struct List {
    encoded: CertificateRevocationListDer<'static>,
    issuer: IssuerName,
    /// From its making until its next update, in Unix seconds.
    validity: Range<i64>,
    /// The serial numbers that it revokes.
    serials: BTreeSet<Vec<u8>>,
    /// `None` if it is not known to be complete for any certificate, as a list of changes is not.
    scope: Option<Scope>,
    /// For each authority's key that has been tried, whether it signed the list, which may be long.
    signers: Mutex<BTreeMap<Vec<u8>, bool>>,
}

/// The certificates for which a list is complete.
#[derive(Debug, Default)]
struct Scope {
    omits_authorities: bool,
    omits_clients: bool,
    /// If given, it covers only the certificates that name one of these places.
    places: Option<Vec<Place>>,
}

/// A name of a distribution point.
#[derive(Debug, PartialEq)]
enum Place {
    Uri(String),
    /// A directory name, in DER.
    Directory(Vec<u8>),
}

impl Revocations {
    /// `None` if `folder` has no file of revocations.
    pub fn read(folder: &Path) -> Result<Option<Self>, Error> {
        let path = folder.join(files::CLIENT_REVOCATIONS);
        let Some(mut lists) = files::if_present(files::read_revocations(&path))? else {
            return Ok(None);
        };
        // PostgreSQL takes both kinds of item from both files.
        if files::read_certificates(&path).is_ok() {
            return Err(Error::malformed(&path, "only revocation lists"));
        }
        lists
            .extend(files::read_revocations(&folder.join(files::CLIENT_ROOTS)).unwrap_or_default());
        let lists: Option<_> = lists.into_iter().map(List::parse).collect();
        let lists = lists.ok_or_else(|| Error::malformed(&path, "revocation lists of X.509"))?;
        Ok(Some(Self(lists)))
    }

    /// Fails unless `certificate` is known not to be revoked. Its signature by `issuer` must have been verified.
    pub fn check(
        &self,
        certificate: &X509Certificate,
        issuer: &X509Certificate,
        now: i64,
    ) -> Result<(), CertificateError> {
        let named = self.0.iter().filter(|list| list.issuer.fits(issuer));
        let (own, foreign): (Vec<_>, Vec<_>) = named.partition(|list| list.is_signed_by(issuer));
        let serial = certificate.serial.to_bytes_be();
        if own.iter().any(|list| list.serials.contains(&serial)) {
            return Err(CertificateError::Revoked);
        }
        let covering = Vec::from_iter(own.iter().filter(|list| list.covers(certificate)));
        let usage = issuer.key_usage().ok().flatten();
        if covering.is_empty() || usage.is_some_and(|usage| !usage.value.crl_sign()) {
            return Err(CertificateError::UnknownRevocationStatus);
        }
        let current = covering.iter().filter(|list| list.validity.contains(&now));
        let newest = current.map(|list| list.validity.start).max();
        let newest = newest.ok_or(CertificateError::ExpiredRevocationList)?;
        // OpenSSL would choose such a list, and then refuse its signature.
        let is_rival = |list: &&List| list.validity.start >= newest && list.covers(certificate);
        match foreign.iter().any(is_rival) {
            true => Err(CertificateError::UnknownRevocationStatus),
            false => Ok(()),
        }
    }
}

impl List {
    fn parse(encoded: CertificateRevocationListDer<'static>) -> Option<Self> {
        let (_, list) = CertificateRevocationList::from_der(&encoded).ok()?;
        let end = list.next_update().map_or(i64::MAX, |time| time.timestamp());
        let entries = || list.iter_revoked_certificates();
        let has_critical_entry = entries()
            .flat_map(|it| it.extensions())
            .any(|it| it.critical);
        Some(Self {
            issuer: IssuerName::of(list.issuer(), list.extensions()),
            validity: list.last_update().timestamp()..end,
            serials: entries().map(|it| it.serial().to_bytes_be()).collect(),
            scope: Scope::of(list.extensions()).filter(|_| !has_critical_entry),
            signers: Mutex::default(),
            encoded,
        })
    }

    fn is_signed_by(&self, issuer: &X509Certificate) -> bool {
        let key = issuer.public_key();
        let verify = || {
            let list = CertificateRevocationList::from_der(&self.encoded);
            list.is_ok_and(|(_, list)| list.verify_signature(key).is_ok())
        };
        let mut signers = self.signers.lock().unwrap_or_else(PoisonError::into_inner);
        *signers.entry(key.raw.to_vec()).or_insert_with(verify)
    }

    fn covers(&self, certificate: &X509Certificate) -> bool {
        let (Some(scope), Some(named)) = (&self.scope, places_named_by(certificate)) else {
            return false;
        };
        let is_omitted = match certificate.is_ca() {
            true => scope.omits_authorities,
            false => scope.omits_clients,
        };
        !is_omitted
            && (scope.places.as_ref()).is_none_or(|own| own.iter().any(|it| named.contains(it)))
    }
}

impl Scope {
    fn of(extensions: &[X509Extension]) -> Option<Self> {
        let mut scope = Self::default();
        for extension in extensions {
            match extension.parsed_extension() {
                ParsedExtension::IssuingDistributionPoint(point)
                    if point.only_some_reasons.is_none()
                        && !point.indirect_crl
                        && !point.only_contains_attribute_certs =>
                {
                    scope = Self {
                        omits_authorities: point.only_contains_user_certs,
                        omits_clients: point.only_contains_ca_certs,
                        places: point.distribution_point.as_ref().map(names_of),
                    };
                }
                ParsedExtension::AuthorityKeyIdentifier(_) => {}
                ParsedExtension::IssuingDistributionPoint(_)
                | ParsedExtension::ParseError { .. } => {
                    return None;
                }
                _ if extension.oid == oids::OID_X509_EXT_DELTA_CRL_INDICATOR => return None,
                _ if extension.critical => return None,
                _ => {}
            }
        }
        Some(scope)
    }
}

/// Where `certificate` says that its lists are. `None` if they are split by reason, or come from another issuer.
fn places_named_by(certificate: &X509Certificate) -> Option<Vec<Place>> {
    let is_issuer = |name: &GeneralName| matches!(name, GeneralName::DirectoryName(name) if name.as_raw() == certificate.issuer().as_raw());
    let mut places = Vec::new();
    for extension in certificate.extensions() {
        if let ParsedExtension::CRLDistributionPoints(points) = extension.parsed_extension() {
            for point in points.iter() {
                let is_indirect =
                    (point.crl_issuer.as_ref()).is_some_and(|names| !names.iter().any(is_issuer));
                if point.reasons.is_some() || is_indirect {
                    return None;
                }
                places.extend(point.distribution_point.iter().flat_map(names_of));
            }
        }
    }
    Some(places)
}

fn names_of(place: &DistributionPointName) -> Vec<Place> {
    let DistributionPointName::FullName(names) = place else {
        return Vec::new();
    };
    let places = names.iter().filter_map(|name| match name {
        GeneralName::URI(uri) => Some(Place::Uri((*uri).to_owned())),
        GeneralName::DirectoryName(name) => Some(Place::Directory(name.as_raw().to_vec())),
        _ => None,
    });
    places.collect()
}
