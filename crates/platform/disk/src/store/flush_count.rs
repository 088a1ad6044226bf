//! Notices a flush that RocksDB has forgotten, wholly or in part.
//!
//! RocksDB takes damage near the end of its list of files for a write that a crash has torn, and drops
//! all that follows in silence. A flush is one record there for each family, so the store could open with
//! a flush's rows but not its old versions. So each flush stores its number in the family that is taken in
//! last, and then in a file of our own. The first may be ahead of the second, but never behind it.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};

use base::codec;
use storage::DiskError;

use super::database::Database;
use super::key::Family;
use crate::failure::failure;

/// In [`Family::Manifest`].
pub const KEY: &[u8] = b"flushes";
const FILE: &str = "FLUSHED";

/// How many flushes RocksDB has taken in whole.
pub fn stored(database: &Database) -> Result<u64, DiskError> {
    let found = database
        .rocks
        .get_cf(database.family(Family::Manifest), KEY);
    Ok(database
        .checked(found)?
        .map_or(Ok(0), |it| codec::decode(&it))?)
}

/// Fails if RocksDB lacks a flush that was [noted](note).
pub fn check(database: &Database) -> Result<(), DiskError> {
    let file = match fs::read(database.path().join(FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => read.map_err(|error| failure(database.path(), error))?,
    };
    // A crash may have torn it, which says nothing against the store.
    let noted = file.first_chunk().map(|it| u64::from_le_bytes(*it));
    let (noted, stored) = (noted.filter(|it| contents(*it) == file), stored(database)?);
    match noted.filter(|it| *it > stored) {
        Some(noted) => Err(failure(
            database.path(),
            format!("Corruption: its list of files has only {stored} of {noted} flushes"),
        )),
        None => Ok(()),
    }
}

pub fn note(database: &Database, count: u64) -> io::Result<()> {
    let path = database.path().join(FILE);
    let mut file = OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?;
    file.write_all(&contents(count))?;
    file.sync_data()
}

fn contents(count: u64) -> Vec<u8> {
    let count = count.to_le_bytes();
    [&count[..], &crc32fast::hash(&count).to_le_bytes()].concat()
}
