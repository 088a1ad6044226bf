//! Envelope encryption of a backup, as a [`Repository`] on top of another.
//!
//! ```text
//! the operator's key --encrypts--> the file `key`, which holds the backup's own random data key
//! the data key       --encrypts--> the manifest and every chunk
//!
//! an encrypted file's payload     salt | AES-256-GCM of the plain file | tag
//! ```
//!
//! So changing the operator's key rewrites one small file. Each file is encrypted under a key of its own,
//! which HKDF-SHA256 derives from a random salt. No key is used twice, so the nonce can be constant. The
//! file's name is authenticated, so one file cannot stand in for another.
//!
//! The usual checksum covers the encrypted bytes. That tells a damaged file from a wrong key.

use std::io;
use std::str::FromStr;

use async_trait::async_trait;
use base::Host;
use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Salt};

use crate::format::{self, ENCRYPTED_FORMAT, MANIFEST};
use crate::{Damage, Error, Repository};

/// The file that holds the data key.
const DATA_KEY: &str = "key";
const KEY_BYTES: usize = 32;
const SALT_BYTES: usize = 32;

/// An operator's key, or a backup's data key. It has no `Debug`, so it cannot reach a log.
#[derive(Clone, Copy)]
pub struct SecretKey([u8; KEY_BYTES]);

/// The backup in `store`, as it is before encryption.
pub struct Encrypted<'a> {
    host: Host,
    store: &'a dyn Repository,
    data_key: SecretKey,
}

impl FromStr for SecretKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let mut key = [0; KEY_BYTES];
        hex::decode_to_slice(text.trim(), &mut key).or(Err(Error::MalformedKey))?;
        Ok(Self(key))
    }
}

impl SecretKey {
    fn cipher_for(self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let secret = Salt::new(HKDF_SHA256, salt).extract(&self.0);
        let derived = secret.expand(&[b"ledgerline backup file"], &AES_256_GCM);
        let key = UnboundKey::from(derived.expect("one key is within HKDF's limit"));
        (
            LessSafeKey::new(key),
            Nonce::assume_unique_for_key([0; NONCE_LEN]),
        )
    }

    fn encrypt(self, name: &str, salt: [u8; SALT_BYTES], plain: &[u8]) -> Bytes {
        let ((cipher, nonce), mut payload) = (self.cipher_for(&salt), [&salt, plain].concat());
        let tag =
            cipher.seal_in_place_separate_tag(nonce, Aad::from(name), &mut payload[SALT_BYTES..]);
        payload.extend(
            tag.expect("a file is far below GCM's limit of 64 GiB")
                .as_ref(),
        );
        format::wrap_as(ENCRYPTED_FORMAT, name, &payload)
    }

    fn decrypt(self, name: &str, file: &[u8]) -> Result<Bytes, Damage> {
        let payload = format::unwrap_as(ENCRYPTED_FORMAT, name, file)?;
        let (salt, encrypted) = payload
            .split_at_checked(SALT_BYTES)
            .ok_or(Damage::Malformed)?;
        let ((cipher, nonce), mut plain) = (self.cipher_for(salt), encrypted.to_vec());
        let opened = cipher.open_in_place(nonce, Aad::from(name), &mut plain);
        let length = opened.or(Err(Damage::Forged))?.len();
        plain.truncate(length);
        Ok(plain.into())
    }

    /// The data key in `file`, if this is the operator's key that encrypts it.
    fn data_key_in(self, file: &[u8]) -> Result<Self, Error> {
        match self
            .decrypt(DATA_KEY, file)
            .map(|plain| plain[..].try_into())
        {
            Ok(Ok(key)) => Ok(Self(key)),
            Ok(Err(_)) => Err(Damage::Malformed.in_file(DATA_KEY)),
            Err(Damage::Forged) => Err(Error::WrongKey),
            Err(damage) => Err(damage.in_file(DATA_KEY)),
        }
    }
}

impl<'a> Encrypted<'a> {
    /// Opens a backup that has been begun.
    pub async fn open(
        host: &Host,
        store: &'a dyn Repository,
        key: SecretKey,
    ) -> Result<Self, Error> {
        let file = read_data_key(store).await?.ok_or(Error::NoBackup)?;
        let (host, data_key) = (host.clone(), key.data_key_in(&file)?);
        Ok(Self {
            host,
            store,
            data_key,
        })
    }

    /// The same, but a place that has no backup is first given a new data key.
    pub async fn create(
        host: &Host,
        store: &'a dyn Repository,
        key: SecretKey,
    ) -> Result<Self, Error> {
        if read_data_key(store).await?.is_none() {
            let file = key.encrypt(
                DATA_KEY,
                random_bytes(host),
                &random_bytes::<KEY_BYTES>(host),
            );
            // If a rival's key gets there first, that one is used.
            store.replace(DATA_KEY, None, file).await?;
        }
        Self::open(host, store, key).await
    }

    async fn encrypt(&self, name: &str, plain: Bytes) -> Bytes {
        let (key, name, salt) = (self.data_key, name.to_owned(), random_bytes(&self.host));
        self.host
            .offload(move || key.encrypt(&name, salt, &plain))
            .await
    }

    async fn decrypt(&self, name: &str, file: Option<Bytes>) -> io::Result<Option<Bytes>> {
        let (key, name) = (self.data_key, name.to_owned());
        let decrypt = move || file.map(|it| key.decrypt(&name, &it)).transpose();
        self.host.offload(decrypt).await.map_err(io::Error::other)
    }
}

#[async_trait(?Send)]
impl Repository for Encrypted<'_> {
    async fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.decrypt(name, self.store.get(name).await?).await
    }

    async fn put(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.store
            .put(name, self.encrypt(name, contents).await)
            .await
    }

    /// Encrypting `old` again would give other bytes, so the store is asked to compare those that it holds.
    async fn replace(&self, name: &str, old: Option<Bytes>, new: Bytes) -> io::Result<bool> {
        let stored = self.store.get(name).await?;
        if self.decrypt(name, stored.clone()).await? != old {
            return Ok(false);
        }
        self.store
            .replace(name, stored, self.encrypt(name, new).await)
            .await
    }
}

/// Makes `new` the operator's key of a backup, in place of `old`. One file is replaced at one stroke, so
/// after a crash exactly one of the two keys opens the backup, and the call can be repeated.
pub async fn rekey(
    host: &Host,
    store: &dyn Repository,
    old: SecretKey,
    new: SecretKey,
) -> Result<(), Error> {
    let stored = read_data_key(store).await?.ok_or(Error::NoBackup)?;
    if new.data_key_in(&stored).is_ok() {
        return Ok(());
    }
    let file = new.encrypt(DATA_KEY, random_bytes(host), &old.data_key_in(&stored)?.0);
    // A request that is repeated may meet its own first attempt.
    let is_replaced = store.replace(DATA_KEY, Some(stored), file.clone()).await?
        || store.get(DATA_KEY).await? == Some(file);
    is_replaced.then_some(()).ok_or(Error::KeyNotReplaced)
}

/// `None` if no backup has been begun there. A plain backup is refused, or whoever can write to the store
/// could have rows of their own restored.
async fn read_data_key(store: &dyn Repository) -> Result<Option<Bytes>, Error> {
    // In this order, since the key is written first.
    let manifest = store.get(MANIFEST).await?;
    if manifest
        .as_ref()
        .is_some_and(|it| format::is_plain(MANIFEST, it))
    {
        return Err(Error::NotEncrypted);
    }
    match store.get(DATA_KEY).await? {
        None if manifest.is_some() => Err(Damage::Missing.in_file(DATA_KEY)),
        file => Ok(file),
    }
}

/// A real host's generator is a cryptographic one, seeded by the kernel.
fn random_bytes<const LENGTH: usize>(host: &Host) -> [u8; LENGTH] {
    std::array::from_fn(|_| host.random() as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_changed_cut_or_renamed_is_refused_even_with_a_new_checksum() {
        let key = SecretKey([7; KEY_BYTES]);
        let file = key.encrypt("a/0", [1; SALT_BYTES], b"some rows");
        assert_eq!(key.decrypt("a/0", &file), Ok("some rows".into()));
        assert_eq!(
            SecretKey([8; KEY_BYTES]).decrypt("a/0", &file),
            Err(Damage::Forged)
        );

        let payload = format::unwrap_as(ENCRYPTED_FORMAT, "a/0", &file).unwrap();
        let forge = |name, payload: &[u8]| {
            key.decrypt(name, &format::wrap_as(ENCRYPTED_FORMAT, name, payload))
        };
        assert_eq!(forge("a/1", payload), Err(Damage::Forged));
        for bit in 0..8 * payload.len() {
            let mut changed = payload.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(forge("a/0", &changed), Err(Damage::Forged));
            assert!(forge("a/0", &payload[..bit / 8]).is_err());
        }
        let plain = format::wrap("a/0", b"other rows");
        assert_eq!(key.decrypt("a/0", &plain), Err(Damage::Forged));
    }
}
