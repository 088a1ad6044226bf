//! TLS for Ledgerline's own SQL clients, set up as libpq's `sslmode` and `sslrootcert` would have it.

use std::io;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::certificate::Claims;
use crate::config::{AnyHost, PROVIDER, root_store};
use crate::session::Session;
use crate::{Error, Stream, files};

/// libpq's modes, from the weakest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SslMode {
    Disable,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

impl FromStr for SslMode {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(match text {
            "disable" => Self::Disable,
            "allow" | "prefer" => Self::Prefer,
            "require" => Self::Require,
            "verify-ca" => Self::VerifyCa,
            "verify-full" => Self::VerifyFull,
            _ => return Err("expected disable, prefer, require, verify-ca or verify-full"),
        })
    }
}

#[derive(Clone)]
pub struct SqlClient {
    pub mode: SslMode,
    pub config: Arc<ClientConfig>,
}

impl SqlClient {
    /// As in libpq, `roots` are checked whenever they are given.
    pub fn new(mode: SslMode, roots: Option<&Path>) -> Result<Self, Error> {
        let roots = roots.filter(|_| mode != SslMode::Disable);
        let roots = roots.map(files::read_certificates).transpose()?;
        let roots = roots.as_deref().map(root_store).transpose()?;
        let builder = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()?;
        let builder = match (mode, roots) {
            (SslMode::VerifyCa | SslMode::VerifyFull, None) => return Err(Error::NoRoots),
            (SslMode::VerifyFull, Some(roots)) => builder.with_root_certificates(roots),
            (_, roots) => {
                let verifier = Arc::new(AnyHost(roots));
                (builder.dangerous()).with_custom_certificate_verifier(verifier)
            }
        };
        let mut config = builder.with_no_client_auth();
        config.resumption = Resumption::disabled();
        let config = Arc::new(config);
        Ok(Self { mode, config })
    }

    /// Shakes hands with the server `host`, which has agreed to.
    pub async fn call<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        host: &str,
    ) -> io::Result<Stream<S>> {
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let session = Session::client(self.config.clone(), name.map_err(io::Error::other)?)?;
        Stream::handshake(socket, session).await
    }
}

/// The `tls-server-end-point` of the server's certificate, to which SCRAM binds its proof.
pub fn end_point<S>(stream: &Stream<S>) -> Option<Vec<u8>> {
    Claims::of(stream.peer_certificate()?)?.end_point
}
