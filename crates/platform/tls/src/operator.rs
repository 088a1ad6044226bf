//! The folder from which an operator administers one cluster.
//!
//! ```text
//! ca.crt            what nodes and SQL clients trust
//! authority.pem     the authority's key; or, under an operator's own, admin.crt and admin.key
//! password          the superuser's first password
//! superuser.scram   its verifier and a random key, which nodes are given with their certificates
//! founding          lets plain tokens found the cluster: for a day, and never from a copy of the folder
//! founded           says that `init` must give the authority to nobody else
//! ```

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rustls::pki_types::PrivatePkcs8KeyDer;

use crate::authority::{Subject, new_key, random};
use crate::config::{Configs, Identity};
use crate::token::LATECOMER;
use crate::{Authority, Credentials, Error, Kind, TOKEN_LIFETIME, Token, credentials, files};

const PASSWORD: &str = "password";
const PASSWORD_BYTES: usize = 18;
const DECOY_KEY_BYTES: usize = 32;
/// Exists once the cluster of this folder is known to be founded.
const FOUNDED: &str = "founded";
/// Holds the identity of the authority's file, which no copy or restore preserves.
const FOUNDING: &str = "founding";
/// A command's certificate lives in its memory alone, and is made anew for later connections.
const COMMAND_LIFETIME: Duration = Duration::from_hours(30 * 24);

#[derive(Clone)]
pub struct OperatorFolder(PathBuf);

impl OperatorFolder {
    pub fn at(path: &Path) -> Self {
        Self(path.to_owned())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn roots_path(&self) -> PathBuf {
        self.0.join(files::ROOTS)
    }

    pub fn password_path(&self) -> PathBuf {
        self.0.join(PASSWORD)
    }

    /// Makes whichever the folder lacks of an authority and a first password.
    pub fn furnish(&self) -> Result<(), Error> {
        if !self.0.join(files::VERIFIER).exists() {
            let password = match files::if_present(self.password())? {
                Some(chosen) if chosen.trim().is_empty() => {
                    return Err(Error::malformed(&self.password_path(), "a password"));
                }
                Some(chosen) => chosen,
                None => BASE64_URL_SAFE_NO_PAD.encode(random::<PASSWORD_BYTES>()?),
            };
            let verifier = postgres_protocol::password::scram_sha_256(password.as_bytes());
            files::write(&self.password_path(), &format!("{password}\n"))?;
            let decoy_key = BASE64_URL_SAFE_NO_PAD.encode(random::<DECOY_KEY_BYTES>()?);
            let lines = format!("{verifier}\n{decoy_key}\n");
            files::write(&self.0.join(files::VERIFIER), &lines)?;
        }
        if !self.roots_path().exists() {
            let authority = Authority::load(&self.0)?.map_or_else(Authority::generate, Ok)?;
            let verifier = files::read_secret(&self.0.join(files::VERIFIER))?;
            files::write(
                &self.0.join(files::AUTHORITY),
                &authority.to_pem_with(&verifier),
            )?;
            files::write(&self.roots_path(), authority.certificate())?;
        }
        Ok(())
    }

    pub fn password(&self) -> Result<String, Error> {
        let line = files::read_secret(&self.password_path())?;
        Ok(line.trim_end_matches('\n').to_owned())
    }

    /// Whether this holds the cluster's own authority, and so can admit nodes.
    pub fn has_authority(&self) -> bool {
        self.0.join(files::AUTHORITY).exists()
    }

    /// The file that exists once its cluster is known to be founded.
    pub fn founded_path(&self) -> PathBuf {
        self.0.join(FOUNDED)
    }

    /// Lets this very folder, whose authority is new, give that to oracles that show only a plain token.
    pub fn begin_founding(&self) -> Result<(), Error> {
        files::write(
            &self.0.join(FOUNDING),
            &self.new_authority().unwrap_or_default(),
        )
    }

    /// Whether `init` is still the first founding. Run from a backup it would look the same to the
    /// nodes, and would give the authority to whoever had a token and the dead oracles' addresses.
    pub fn is_founding(&self) -> bool {
        let noted = files::read(&self.0.join(FOUNDING)).ok();
        noted.is_some() && noted == self.new_authority()
    }

    /// The identity of the authority's file, unless that is older than its first token.
    fn new_authority(&self) -> Option<String> {
        let file = fs::metadata(self.0.join(files::AUTHORITY)).ok()?;
        let age = file.modified().ok()?.elapsed().unwrap_or_default();
        (age < TOKEN_LIFETIME).then(|| format!("{} {:?}\n", file.ino(), file.created().ok()))
    }

    pub fn note_founded(&self) -> Result<(), Error> {
        files::write(&self.0.join(FOUNDING), "")?;
        files::write(&self.founded_path(), "")
    }

    pub fn token(&self, kind: Kind, lifetime: Duration) -> Result<Token, Error> {
        let name = match kind == Kind::Joiner && self.founded_path().exists() {
            true => LATECOMER,
            false => kind.unit(),
        };
        Token::issue(&self.authority()?, kind, name, lifetime)
    }

    /// What a command shows to the cluster.
    pub fn credentials(&self) -> Result<Credentials, Error> {
        let folder = self.clone();
        let make = move || match folder.0.join(files::ADMIN.certificate).exists() {
            true => credentials::load(&folder.0, files::ADMIN, Kind::Admin, Default::default()),
            false => folder.certify_command(),
        };
        Credentials::renewed_by(Box::new(make))
    }

    fn certify_command(&self) -> Result<Configs, Error> {
        let key = new_key()?;
        let subject = Subject {
            kind: Kind::Admin,
            name: "operator",
            hosts: &[],
            lifetime: COMMAND_LIFETIME,
        };
        let chain = vec![self.authority()?.issue(&subject, &key)?.into()];
        let key = PrivatePkcs8KeyDer::from(key.serialize_der());
        let own = Identity::new(chain, key.into())?;
        let roots = files::read_certificates(&self.roots_path())?;
        Ok(Configs::new(&roots, &own, Default::default())?)
    }

    fn authority(&self) -> Result<Authority, Error> {
        Authority::load(&self.0)?.ok_or_else(|| Error::NoCredentials(self.0.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn founding() -> (tempfile::TempDir, OperatorFolder) {
        let folder = tempfile::tempdir().unwrap();
        let operator = OperatorFolder::at(folder.path());
        operator.furnish().unwrap();
        assert!(!operator.is_founding());
        operator.begin_founding().unwrap();
        assert!(operator.is_founding());
        (folder, operator)
    }

    #[test]
    fn a_founding_ends_once_it_is_done() {
        let (_folder, operator) = founding();
        operator.note_founded().unwrap();
        assert!(!operator.is_founding());
    }

    #[test]
    fn a_founding_ends_with_its_first_token() {
        let (folder, operator) = founding();
        let authority = fs::File::open(folder.path().join(files::AUTHORITY)).unwrap();
        let yesterday = std::time::SystemTime::now() - TOKEN_LIFETIME;
        authority.set_modified(yesterday).unwrap();
        assert!(!operator.is_founding());
    }

    #[test]
    fn an_empty_first_password_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let operator = OperatorFolder::at(folder.path());
        files::write(&operator.password_path(), "\n").unwrap();
        assert!(operator.furnish().is_err());
        assert!(!folder.path().join(files::VERIFIER).exists());
    }
}
