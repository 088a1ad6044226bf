//! rustls's configurations, and the rule for who may be at each end of a connection.
//!
//! Between nodes a peer is known by its authority and its kind, not by a host name: any node may
//! speak to any other, under whatever alias `--join` uses. SQL clients do check names.

use std::sync::{Arc, LazyLock};

use rustls::NamedGroup::{X25519, secp256r1};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::{self, CryptoProvider};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    NoServerSessionStorage, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, CipherSuite, ClientConfig, DigitallySignedStruct, RootCertStore,
    ServerConfig, SignatureScheme,
};

use crate::certificate::Claims;
use crate::sql_verifier::SqlVerifier;
use crate::{Expiry, Kind, files};

/// The name of PostgreSQL's protocol in ALPN.
const SQL_PROTOCOL: &[u8] = b"postgresql";

/// ring's algorithms, with the cheapest cipher and key exchange first.
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange: see docs/operating/security.md"
    )]
    let mut provider = crypto::ring::default_provider();
    (provider.cipher_suites).sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    (provider.kx_groups).sort_by_key(|it| (it.name() != X25519, it.name() != secp256r1));
    Arc::new(provider)
});

/// Why one calls a node's internal port. It is agreed in the handshake, by ALPN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To exchange the cluster's messages.
    Link,
    /// To ask an oracle for a certificate.
    Enrol,
    /// To give a founding oracle its certificate and the authority.
    Bootstrap,
}

impl Purpose {
    pub(crate) const ALL: [Self; 3] = [Self::Link, Self::Enrol, Self::Bootstrap];

    pub(crate) fn protocol(self) -> &'static [u8] {
        match self {
            Self::Link => b"ledgerline/1",
            Self::Enrol => b"ledgerline-enrol/1",
            Self::Bootstrap => b"ledgerline-bootstrap/1",
        }
    }

    pub(crate) fn admits_caller(self, caller: Kind) -> bool {
        match self {
            Self::Link => matches!(caller, Kind::Node | Kind::Admin),
            Self::Enrol => caller != Kind::Admin,
            Self::Bootstrap => caller == Kind::Admin,
        }
    }

    pub(crate) fn admits_callee(self, callee: Kind) -> bool {
        match self {
            Self::Link | Self::Enrol => callee == Kind::Node,
            Self::Bootstrap => callee != Kind::Admin,
        }
    }
}

/// A chain of certificates, and the key of the first.
#[derive(Clone)]
pub(crate) struct Identity {
    certified: Arc<CertifiedKey>,
    pub claims: Claims,
}

impl Identity {
    pub fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, rustls::Error> {
        let certified = CertifiedKey::from_der(chain, key, &PROVIDER)?;
        let claims = Claims::of(certified.end_entity_cert()?);
        Ok(Self {
            claims: claims.ok_or(CertificateError::BadEncoding)?,
            certified: Arc::new(certified),
        })
    }

    /// Checks this as a peer that trusts `roots` would.
    pub fn verify(&self, roots: &[CertificateDer<'static>]) -> Result<(), rustls::Error> {
        let (own, intermediates) = self.certified.cert.split_at(1);
        let verifier = caller_verifier(root_store(roots)?)?;
        verifier.verify_client_cert(&own[0], intermediates, UnixTime::now())?;
        Ok(())
    }

    fn resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.certified.clone().into())
    }
}

/// How a coordinator answers a SQL client's handshake.
#[derive(Clone)]
pub struct SqlServer {
    pub(crate) config: Arc<ServerConfig>,
    /// The `tls-server-end-point` of the certificate that this shows, if it has one.
    pub end_point: Option<Arc<[u8]>>,
}

/// What an operator has added for a coordinator's SQL clients.
#[derive(Clone, Default)]
pub(crate) struct ForSql {
    /// What they are shown, if not the node's own certificate.
    pub identity: Option<Identity>,
    /// Checks their own certificates. Without it, they are asked for none.
    pub verifier: Option<Arc<SqlVerifier>>,
}

/// Every configuration that follows from one set of certificates.
#[derive(Clone)]
pub(crate) struct Configs {
    pub answering: Arc<ServerConfig>,
    /// One for each [`Purpose`].
    pub calling: [Arc<ClientConfig>; Purpose::ALL.len()],
    pub sql: SqlServer,
    /// It shows what `sql` does.
    pub https: Arc<ServerConfig>,
    pub for_sql: ForSql,
    pub expiries: Vec<Expiry>,
}

impl Configs {
    pub fn new(
        roots: &[CertificateDer<'static>],
        own: &Identity,
        for_sql: ForSql,
    ) -> Result<Self, rustls::Error> {
        let (expiries, shown) = (
            expiries(roots, own, for_sql.identity.as_ref()),
            for_sql.identity.as_ref().unwrap_or(own),
        );
        let roots = root_store(roots)?;
        let server = ServerConfig::builder_with_provider(PROVIDER.clone());
        let answering = (server.with_protocol_versions(&[&TLS13])?)
            .with_client_cert_verifier(caller_verifier(roots.clone())?)
            .with_cert_resolver(own.resolver());
        let https = public(shown.resolver(), None, b"http/1.1")?;
        let sql = public(shown.resolver(), for_sql.verifier.clone(), SQL_PROTOCOL)?;
        let mut calling = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyHost(Some(roots))))
            .with_client_cert_resolver(own.resolver());
        calling.resumption = Resumption::disabled();
        calling.enable_sni = false;
        Ok(Self {
            answering: finish(answering, &Purpose::ALL.map(Purpose::protocol)),
            calling: Purpose::ALL.map(|purpose| {
                let mut config = calling.clone();
                config.alpn_protocols = vec![purpose.protocol().to_vec()];
                Arc::new(config)
            }),
            https,
            sql: SqlServer {
                config: sql,
                end_point: shown.claims.end_point.as_deref().map(Arc::from),
            },
            for_sql,
            expiries,
        })
    }

    /// These configurations, with another judge of SQL clients' certificates.
    pub fn with_verifier(&self, verifier: Option<Arc<SqlVerifier>>) -> Result<Self, rustls::Error> {
        let mut configs = self.clone();
        let shown = self.sql.config.cert_resolver.clone();
        configs.sql.config = public(shown, verifier.clone(), SQL_PROTOCOL)?;
        configs.for_sql.verifier = verifier;
        Ok(configs)
    }
}

/// How to answer a client from outside the cluster. Without a `verifier`, it is asked for no certificate.
fn public(
    shown: Arc<dyn ResolvesServerCert>,
    verifier: Option<Arc<SqlVerifier>>,
    protocol: &[u8],
) -> Result<Arc<ServerConfig>, rustls::Error> {
    let builder = ServerConfig::builder_with_provider(PROVIDER.clone());
    let builder = builder.with_safe_default_protocol_versions()?;
    let builder = match verifier {
        Some(verifier) => builder.with_client_cert_verifier(verifier),
        None => builder.with_no_client_auth(),
    };
    Ok(finish(builder.with_cert_resolver(shown), &[protocol]))
}

/// For each file, the certificate whose end would be felt first. Of the authorities only the node's
/// own counts, which may be listed twice if it has been extended.
fn expiries(roots: &[CertificateDer], own: &Identity, for_sql: Option<&Identity>) -> Vec<Expiry> {
    let read = |all: &[CertificateDer]| Vec::from_iter(all.iter().filter_map(|it| Claims::of(it)));
    let soonest = |file, identity: &Identity| {
        let chain = read(&identity.certified.cert).into_iter();
        chain
            .map(|it| Expiry::of(file, &it))
            .min_by_key(Expiry::unix_seconds)
    };
    let chain = read(&own.certified.cert);
    let issuers =
        (read(roots).into_iter()).filter(|root| chain.iter().any(|it| it.issuer == root.name));
    let expiries = [
        soonest(files::NODE.certificate, own),
        for_sql.and_then(|it| soonest(files::SQL.certificate, it)),
        issuers
            .map(|it| Expiry::of(files::ROOTS, &it))
            .max_by_key(Expiry::unix_seconds),
    ];
    expiries.into_iter().flatten().collect()
}

fn finish(mut config: ServerConfig, protocols: &[&[u8]]) -> Arc<ServerConfig> {
    config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
    config.ignore_client_order = true;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

pub(crate) fn root_store(
    roots: &[CertificateDer<'static>],
) -> Result<Arc<RootCertStore>, rustls::Error> {
    let mut store = RootCertStore::empty();
    roots.iter().try_for_each(|root| store.add(root.clone()))?;
    Ok(Arc::new(store))
}

pub(crate) fn caller_verifier(
    roots: Arc<RootCertStore>,
) -> Result<Arc<dyn ClientCertVerifier>, rustls::Error> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, PROVIDER.clone()).build();
    verifier.map_err(|error| rustls::Error::General(error.to_string()))
}

/// Accepts a server under any name, if one of these roots vouches for it. With no roots it accepts
/// every server, as libpq's `sslmode=require` does.
#[derive(Debug)]
pub(crate) struct AnyHost(pub Option<Arc<RootCertStore>>);

impl ServerCertVerifier for AnyHost {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        _name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Some(roots) = &self.0 {
            let own = ParsedCertificate::try_from(own)?;
            let algorithms = PROVIDER.signature_verification_algorithms.all;
            verify_server_cert_signed_by_trust_anchor(&own, roots, intermediates, now, algorithms)?;
        }
        Ok(ServerCertVerified::assertion())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_key_exchange_that_is_offered_first_is_the_cheapest() {
        assert_eq!(PROVIDER.kx_groups[0].name(), X25519);
    }
}
