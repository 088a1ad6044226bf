//! What can happen to the folder of a node that is stopped.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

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

/// Flips one bit in the largest file whose name contains the first of `marks` that any name does.
pub fn flip_bit(folder: &Path, marks: &[&str], random: &mut fastrand::Rng) -> io::Result<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if let Some(rank) = marks.iter().position(|mark| name.contains(mark)) {
            files.push((
                std::cmp::Reverse(rank),
                entry.metadata()?.len(),
                entry.path(),
            ));
        }
    }
    let nothing = || io::Error::other(format!("{} holds no data", folder.display()));
    let (.., path) = files.into_iter().max().ok_or_else(nothing)?;
    let bytes = fs::read(&path)?;
    // Room that was reserved and never written is not worth damaging.
    let last = bytes
        .iter()
        .rposition(|&byte| byte != 0)
        .ok_or_else(nothing)?;
    let offset = random.usize(..=last);
    let flipped = bytes[offset] ^ (1 << random.u8(..8));
    let file = fs::File::options().write(true).open(&path)?;
    file.write_all_at(&[flipped], offset as u64)?;
    Ok(path)
}
