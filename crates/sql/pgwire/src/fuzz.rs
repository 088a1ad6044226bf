//! The fuzzer's ways into the client protocol. Each takes any bytes, and must not panic.

pub use changefeed::fuzz as replication;
use types::SqlError;

pub use crate::authentication::fuzz as scram;
pub use crate::copy::fuzz::rows as copy;
pub use crate::startup::fuzz as startup;
use crate::wire::{Frame, Framer, Request};

/// Cuts a client's stream into requests. Where its packets end must make no difference.
pub fn requests(input: &[u8]) {
    assert_eq!(frames(input, usize::MAX), frames(input, 3));
}

type Decoded = Result<(u8, usize), SqlError>;

/// The tag and the length of each frame that holds a request, or else what is wrong with it.
fn frames(input: &[u8], piece_bytes: usize) -> Vec<Decoded> {
    let decode = |frame: Frame| Request::decode(&frame).map(|_| (frame.tag, frame.body.len()));
    let (mut framer, mut frames) = (Framer::default(), Vec::new());
    for piece in input.chunks(piece_bytes) {
        framer.push(piece);
        while let Some(batch) = framer.take_batch().transpose() {
            match batch {
                Ok(batch) => frames.extend(batch.map(decode)),
                Err(error) => {
                    frames.push(Err(error));
                    return frames;
                }
            }
        }
    }
    frames
}
