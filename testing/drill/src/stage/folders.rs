//! What can happen to the folder of a node that is stopped.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

/// Which of a node's files to damage, and how much.
pub struct Damage {
    folder: &'static str,
    /// The largest file is chosen of those whose names contain the first of these that any does.
    marks: &'static [&'static str],
    bits: usize,
}

/// A node reads its whole log as it starts.
pub const TO_LOG: Damage = Damage {
    folder: "log",
    marks: &[".raftlog"],
    bits: 1,
};

/// It reads only some of its store, so one bit would seldom be met.
pub const TO_STORE: Damage = Damage {
    folder: "store",
    marks: &[".sst", "MANIFEST"],
    bits: 64,
};

pub fn empty(folder: &Path) -> io::Result<()> {
    fs::remove_dir_all(folder)?;
    fs::create_dir(folder)
}

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let to = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &to)?;
        } else {
            fs::copy(entry.path(), to)?;
        }
    }
    Ok(())
}

pub fn put_back(copy: &Path, folder: &Path) -> io::Result<()> {
    fs::remove_dir_all(folder)?;
    fs::rename(copy, folder)
}

/// Returns the damaged file.
pub fn flip_bits(
    folder: &Path,
    damage: &Damage,
    random: &mut fastrand::Rng,
) -> io::Result<PathBuf> {
    let folder = folder.join(damage.folder);
    let mut files = Vec::new();
    for entry in fs::read_dir(&folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if let Some(rank) = damage.marks.iter().position(|mark| name.contains(mark)) {
            files.push((
                std::cmp::Reverse(rank),
                entry.metadata()?.len(),
                entry.path(),
            ));
        }
    }
    let nothing = || io::Error::other(format!("{} holds no data", folder.display()));
    let (.., path) = files.into_iter().max().ok_or_else(nothing)?;
    let mut bytes = fs::read(&path)?;
    // Room that was reserved and never written is not worth damaging.
    let last = bytes
        .iter()
        .rposition(|&byte| byte != 0)
        .ok_or_else(nothing)?;
    for _ in 0..damage.bits {
        bytes[random.usize(..=last)] ^= 1 << random.u8(..8);
    }
    fs::write(&path, bytes)?;
    Ok(path)
}
