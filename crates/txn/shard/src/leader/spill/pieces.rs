//! Sends a very wide command through the log in pieces, so that other commands go between them.
//!
//! The pieces change nothing. Replicas only gather them in memory, and the command takes effect where
//! a short last entry joins them, just as if it had been logged there whole. A replica puts off
//! its saves while it holds pieces. Only for a snapshot, which cannot wait, are they saved with the rest.
//!
//! A wide command has its node's [lane](protocol::BulkLane) to itself, so the pieces of two never mingle.

use std::mem;

use base::codec;
use multiraft::{Deposed, Leadership};
use protocol::Room;

use crate::leader::Leader;
use crate::machine::Command;

/// A command goes whole unless it is larger than this many ordinary spills.
const MAX_SPILLS_WHOLE: usize = 6;

/// What is left to propose of a command. If it is dropped instead, replicas forget its pieces.
pub struct Remainder {
    command: Vec<u8>,
    pieces_in: Option<Leadership>,
}

impl Remainder {
    pub fn into_command(mut self) -> Vec<u8> {
        self.pieces_in = None;
        mem::take(&mut self.command)
    }
}

impl Drop for Remainder {
    fn drop(&mut self) {
        if let Some(leadership) = &self.pieces_in {
            base::rare!("shard: a wide command is given up among its pieces");
            drop(leadership.propose(codec::encode(&Command::ForgetPieces)));
        }
    }
}

impl Leader {
    pub(super) fn goes_in_pieces(&self, room: &Room, bytes: usize) -> bool {
        room.is_whole_lane()
            && bytes > MAX_SPILLS_WHOLE * self.node.settings.spill_bytes
            && !base::planted!("log-a-wide-command-whole")
    }

    /// Logs a very wide command's pieces, each once the last is applied. The remainder must be
    /// proposed or dropped before `room` is.
    pub(super) async fn send_ahead(
        &self,
        command: Vec<u8>,
        room: &Room,
    ) -> Result<Remainder, Deposed> {
        let bytes = command.len();
        if !self.goes_in_pieces(room, bytes) {
            let pieces_in = None;
            return Ok(Remainder { command, pieces_in });
        }
        let limits = self.node.host.limits();
        assert!(bytes <= limits.command_bytes(), "a command is too long");
        let remainder = Remainder {
            command: codec::encode(&Command::JoinPieces { bytes }),
            pieces_in: Some(self.leadership.clone()),
        };
        for piece in command.chunks(limits.row_bytes() / 16) {
            let head = codec::encode(&Command::Piece);
            self.leadership.propose([&head, piece].concat()).await?;
        }
        Ok(remainder)
    }
}
