//! A scan's selection and parameters, which may take megabytes, in their encoded form.
//!
//! They are encoded once for all shards and pages, and decoded by the thread that reads the page.
//! So the serving threads at both ends only copy them.

use base::network::MAX_FRAME_BYTES;
use base::{codec, effort};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{Selection, SqlError, Value};

use super::too_large;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PackedSelection(Bytes);

impl PackedSelection {
    /// Spends effort in proportion to their size.
    pub fn new(selection: &Selection, parameters: &[Value]) -> Result<Self, SqlError> {
        types::check_sendable(selection.size_bytes(), parameters)?;
        let bytes = codec::encode_metered(&(selection, parameters), MAX_FRAME_BYTES);
        let bytes = bytes.ok_or_else(|| too_large("a request to a shard", MAX_FRAME_BYTES))?;
        Ok(Self(bytes.into()))
    }

    pub fn unpack(&self) -> Result<(Selection, Vec<Value>), SqlError> {
        effort::spend(codec::EFFORT_FOR_A_BYTE * self.size_bytes());
        codec::decode(&self.0).map_err(|_| SqlError::internal("a scan's selection is malformed"))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}
