//! The fuzzer's way into a backup's files.

use bytes::Bytes;
use engine::Image;

use crate::format::{Chunk, MANIFEST, Manifest, wrap};

/// Takes a byte that picks a layer, and then its bytes. No fuzzer would guess a checksum, so all but
/// the outermost layer are given one.
pub fn file(input: &[u8]) {
    let chunk = match input {
        [0, file @ ..] => Chunk::decode("", file),
        [1, payload @ ..] => return drop(Manifest::decode(&wrap(MANIFEST, payload))),
        [2, payload @ ..] => Chunk::decode("", &wrap("", payload)),
        [_, plain @ ..] => Chunk::of(Bytes::copy_from_slice(plain)),
        [] => return,
    };
    let Ok(chunk) = chunk else { return };
    let mut image = Image::default();
    for entry in chunk
        .entries(|_, key| Image::includes(key.table()))
        .into_iter()
        .flatten()
    {
        image.set(entry.key, entry.row);
    }
    let positions = chunk.seal.into_iter().flat_map(|it| it.positions).collect();
    drop((image.storage(), image.start_sequences_at(&positions)));
}
