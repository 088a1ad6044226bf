//! What a chain's extensions allow, as far as OpenSSL checks that and webpki does not.

use rustls::CertificateError;
use x509_parser::oid_registry::{self as oids, Oid};
use x509_parser::prelude::{
    GeneralName, NameConstraints, ParsedExtension, X509Certificate, X509Version,
};

/// The extensions for address blocks, AS numbers and proxies. OpenSSL enforces them even if they are not critical.
const NEVER_IGNORED: [&str; 3] = [
    "1.3.6.1.5.5.7.1.7",
    "1.3.6.1.5.5.7.1.8",
    "1.3.6.1.5.5.7.1.14",
];

const SMTP_UTF8_MAILBOX: &str = "1.3.6.1.5.5.7.8.9";

/// The extensions that are enforced here or by webpki, and so may be critical.
const UNDERSTOOD: [Oid<'static>; 6] = [
    oids::OID_X509_EXT_BASIC_CONSTRAINTS,
    oids::OID_X509_EXT_KEY_USAGE,
    oids::OID_X509_EXT_EXTENDED_KEY_USAGE,
    oids::OID_X509_EXT_SUBJECT_ALT_NAME,
    oids::OID_X509_EXT_NAME_CONSTRAINTS,
    oids::OID_X509_EXT_CRL_DISTRIBUTION_POINTS,
];

/// `chain` starts at the client's certificate, and ends at the root.
pub(super) fn check(chain: &[&X509Certificate]) -> Result<(), CertificateError> {
    for (depth, certificate) in chain.iter().enumerate() {
        let extensions = certificate.extensions();
        let is_malformed = (extensions.iter()).any(|it| it.parsed_extension().error().is_some());
        if is_malformed || certificate.extensions_map().is_err() || has_nul_in_name(certificate) {
            return Err(CertificateError::BadEncoding);
        }
        for extension in extensions {
            if extension.critical && !UNDERSTOOD.contains(&extension.oid)
                || NEVER_IGNORED.contains(&&*extension.oid.to_id_string())
            {
                return Err(CertificateError::UnhandledCriticalExtension);
            }
            if !allows(extension.parsed_extension(), &chain[..depth]) {
                return Err(CertificateError::InvalidPurpose);
            }
        }
        let is_root = depth + 1 == chain.len();
        let is_authority = certificate.is_ca() || is_root && is_implied_authority(certificate);
        if depth > 0 && !is_authority {
            return Err(CertificateError::InvalidPurpose);
        }
    }
    Ok(())
}

/// Whether a root counts as an authority without basic constraints. One of version 1 can have no extensions,
/// and a later one may say so by its key usage alone.
fn is_implied_authority(root: &X509Certificate) -> bool {
    root.version() == X509Version::V1
        || matches!(root.basic_constraints(), Ok(None))
            && matches!(root.key_usage(), Ok(Some(usage)) if usage.value.key_cert_sign())
}

/// Whether `extension` lets its certificate vouch for those `beneath` it, or sign for a client if there are none.
fn allows(extension: &ParsedExtension, beneath: &[&X509Certificate]) -> bool {
    match (extension, beneath) {
        (ParsedExtension::ExtendedKeyUsage(usage), _) => usage.client_auth,
        (ParsedExtension::KeyUsage(usage), []) => usage.digital_signature(),
        (ParsedExtension::KeyUsage(usage), _) => usage.key_cert_sign(),
        (ParsedExtension::NSCertType(usage), []) => usage.ssl_client(),
        (ParsedExtension::BasicConstraints(constraints), [_, intermediates @ ..]) => {
            // An authority's certificate for its own next key does not lengthen the path.
            let others =
                (intermediates.iter()).filter(|it| it.subject().as_raw() != it.issuer().as_raw());
            (constraints.path_len_constraint).is_none_or(|most| others.count() <= most as usize)
        }
        (ParsedExtension::NameConstraints(constraints), [client, ..]) => {
            let has_address = |it: &&X509Certificate| it.subject().iter_email().next().is_some();
            let is_unchecked = beneath.iter().any(has_address)
                || names_a_host_in_its_subject(client)
                || limits_addresses(constraints)
                    && beneath.iter().copied().any(has_international_address);
            !is_unchecked
        }
        _ => true,
    }
}

fn limits_addresses(constraints: &NameConstraints) -> bool {
    let subtrees = [
        &constraints.permitted_subtrees,
        &constraints.excluded_subtrees,
    ];
    (subtrees.into_iter().flatten().flatten()).any(|it| {
        matches!(
            it.base,
            GeneralName::RFC822Name(_) | GeneralName::Invalid(..)
        )
    })
}

/// OpenSSL holds such an alternative name to the constraints on email addresses, and webpki cannot.
fn has_international_address(certificate: &X509Certificate) -> bool {
    let alternatives = certificate.subject_alternative_name().ok().flatten();
    let mut alternatives = alternatives.iter().flat_map(|it| &it.value.general_names);
    alternatives.any(|name| matches!(name, GeneralName::OtherName(oid, _) if oid.to_id_string() == SMTP_UTF8_MAILBOX))
}

/// OpenSSL holds such a common name to the constraints on host names, and webpki cannot.
fn names_a_host_in_its_subject(certificate: &X509Certificate) -> bool {
    let alternatives = certificate.subject_alternative_name().ok().flatten();
    let mut alternatives = alternatives.iter().flat_map(|it| &it.value.general_names);
    !alternatives.any(|name| matches!(name, GeneralName::DNSName(_)))
        && (certificate.subject().iter_common_name()).any(|name| name.as_slice().contains(&b'.'))
}

fn has_nul_in_name(certificate: &X509Certificate) -> bool {
    let mut names = certificate.subject().iter_common_name();
    names.any(|name| name.as_slice().contains(&0))
}
