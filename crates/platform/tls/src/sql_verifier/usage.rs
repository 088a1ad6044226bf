//! What a chain's extensions allow, as far as OpenSSL checks that and webpki does not.

use rustls::CertificateError;
use x509_parser::oid_registry::{self as oids, Oid};
use x509_parser::prelude::{GeneralName, ParsedExtension, X509Certificate, X509Version};

/// The extensions for address blocks, AS numbers and proxies. OpenSSL enforces them even if they are not critical.
const NEVER_IGNORED: [&str; 3] = [
    "1.3.6.1.5.5.7.1.7",
    "1.3.6.1.5.5.7.1.8",
    "1.3.6.1.5.5.7.1.14",
];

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
        // A root of version 1 has no extensions by which to say that it is an authority.
        if depth > 0 && !certificate.is_ca() && certificate.version() != X509Version::V1 {
            return Err(CertificateError::InvalidPurpose);
        }
    }
    Ok(())
}

/// Whether `extension` lets its certificate vouch for those `beneath` it, or sign for a client if there are none.
fn allows(extension: &ParsedExtension, beneath: &[&X509Certificate]) -> bool {
    match (extension, beneath) {
        (ParsedExtension::ExtendedKeyUsage(usage), _) => usage.client_auth,
        (ParsedExtension::KeyUsage(usage), []) => usage.digital_signature(),
        (ParsedExtension::KeyUsage(usage), _) => usage.key_cert_sign(),
        (ParsedExtension::NSCertType(usage), []) => usage.ssl_client(),
        (ParsedExtension::BasicConstraints(constraints), [_, intermediates @ ..]) => (constraints
            .path_len_constraint)
            .is_none_or(|most| intermediates.len() <= most as usize),
        (ParsedExtension::NameConstraints(_), [client, ..]) => {
            let has_address = |it: &&X509Certificate| it.subject().iter_email().next().is_some();
            !beneath.iter().any(has_address) && !names_a_host_in_its_subject(client)
        }
        _ => true,
    }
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
