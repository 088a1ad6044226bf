//! `pgcrypto`: digests, keyed digests, password hashes and random bytes.

use base64::Engine;
use base64::engine::{GeneralPurpose, general_purpose::NO_PAD};
use hmac::{EagerHash, Hmac, KeyInit, Mac};
use sha2::Digest;

use crate::library::{Answer, Arguments, Library};
use crate::{Service, SqlError};

/// A salt's 22 characters hold four bits more than its 16 bytes.
const SALT_ENCODING: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::BCRYPT,
    NO_PAD.with_decode_allow_trailing_bits(true),
);
const DEFAULT_COST: i64 = 6;
/// One of bcrypt's rounds takes about 60 microseconds.
const EFFORT_FOR_A_ROUND: usize = 60_000;

pub(super) fn define(library: &mut Library) {
    library.function("digest(T, text) -> bytea for text bytea", |a| {
        hash(a.text(1)?, octets(a, 0)?, None)
    });
    library.function("hmac(T, T, text) -> bytea for text bytea", |a| {
        hash(a.text(2)?, octets(a, 0)?, Some(octets(a, 1)?))
    });
    library.service("gen_random_bytes(int4) -> bytea", Service::RandomBytes);
    library.function("crypt(text, text) -> text", |a| {
        crypt(a.text(0)?, a.text(1)?)
    });
    library.implying(vec![super::random_bytes(16)], |library| {
        library.function("gen_salt(text) -> text", |a| {
            salt(a.text(0)?, 0, a.bytes(1)?)
        });
        library.function("gen_salt(text, int4) -> text", |a| {
            salt(a.text(0)?, a.integer(1)?, a.bytes(2)?)
        });
    });
}

fn octets<'a>(a: &Arguments<'a>, place: usize) -> Answer<&'a [u8]> {
    a.bytes(place).or_else(|_| a.text(place).map(str::as_bytes))
}

fn hash(algorithm: &str, data: &[u8], key: Option<&[u8]>) -> Answer<Vec<u8>> {
    fn by<D: EagerHash>(data: &[u8], key: Option<&[u8]>) -> Vec<u8> {
        let Some(key) = key else {
            return <D as Digest>::digest(data).to_vec();
        };
        let mac = Hmac::<D>::new_from_slice(key).expect("a key may have any length");
        mac.chain_update(data).finalize().into_bytes().to_vec()
    }
    let hash = match &*algorithm.to_ascii_lowercase().replace("sha-", "sha") {
        "md5" => by::<md5::Md5>,
        "sha1" => by::<sha1::Sha1>,
        "sha224" => by::<sha2::Sha224>,
        "sha256" => by::<sha2::Sha256>,
        "sha384" => by::<sha2::Sha384>,
        "sha512" => by::<sha2::Sha512>,
        other
            if ["sha3-", "sha512-", "blake2", "ripemd", "sm3"]
                .iter()
                .any(|it| other.starts_with(it)) =>
        {
            return Err(SqlError::unsupported(format!(
                "the hash algorithm \"{algorithm}\""
            )));
        }
        _ => {
            return Err(SqlError::invalid_parameter(format!(
                "Cannot use \"{algorithm}\": No such hash algorithm"
            )));
        }
    };
    Ok(hash(data, key))
}

fn only_blowfish() -> SqlError {
    SqlError::unsupported("a password hash other than Blowfish").with_hint("Use gen_salt('bf').")
}

fn salt(algorithm: &str, cost: i64, random: &[u8]) -> Answer<String> {
    let cost = if cost == 0 { DEFAULT_COST } else { cost };
    match (&*algorithm.to_ascii_lowercase(), cost) {
        ("bf", 4..=31) => Ok(format!("$2a${cost:02}${}", SALT_ENCODING.encode(random))),
        ("bf", _) => Err(SqlError::invalid_parameter(
            "gen_salt: Incorrect number of rounds",
        )),
        ("md5" | "des" | "xdes", _) => Err(only_blowfish()),
        _ => Err(SqlError::invalid_parameter(
            "gen_salt: Unknown salt algorithm",
        )),
    }
}

/// `setting` is a salt, or an earlier hash, which begins with its salt.
fn crypt(password: &str, setting: &str) -> Answer<String> {
    let setting = setting.strip_prefix("$2a$").ok_or_else(only_blowfish)?;
    let hash = || {
        let (cost, rest) = setting.split_once('$').filter(|it| it.0.len() == 2)?;
        let cost = cost.parse().ok().filter(|it| (4..=31).contains(it))?;
        let salt = SALT_ENCODING
            .decode(rest.get(..22)?)
            .ok()?
            .try_into()
            .ok()?;
        base::effort::spend(EFFORT_FOR_A_ROUND << cost);
        Some(
            bcrypt::hash_with_salt(password, cost, salt)
                .ok()?
                .format_for_version(bcrypt::Version::TwoA),
        )
    };
    hash().ok_or_else(|| SqlError::invalid_parameter("invalid salt"))
}
