//! What a shard's replicas know of carried commits, and the form in which the oracle keeps their rows.

use base::codec::{self, Malformed};
use base::{Key, SlotRange, Timestamp, TxnId};
use protocol::Effect;
use serde::{Deserialize, Serialize};

/// One transaction's changes at one shard, as the oracle's record carries them. A successor that
/// replays them looks up the versions that they replace.
#[derive(Serialize, Deserialize)]
pub struct CarriedRows<Changes = Vec<(Key, Effect)>> {
    pub txn: TxnId,
    pub changes: Changes,
}

impl CarriedRows {
    /// Those of `rows` that are in `slots`, since a parent may have carried them for both of its halves.
    /// A transaction that only locked rows carries no bytes.
    pub fn decode(rows: &[u8], slots: SlotRange) -> Result<Option<Self>, Malformed> {
        if rows.is_empty() {
            return Ok(None);
        }
        let mut rows: Self = codec::decode(rows)?;
        rows.changes.retain(|(key, _)| slots.contains(key.slot()));
        Ok((!rows.changes.is_empty()).then_some(rows))
    }
}

/// What a new leader needs, to tell which of the oracle's carried commits its log lacks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CarriedCommits {
    /// Whether a leader may have marked rows. If so, the next one must take over at the oracle.
    pub may_carry: bool,
    /// The timestamps of the carried commits whose rows are in the log, above the resolved timestamp.
    /// The oracle's budget bounds them, since it holds their rows until they are resolved.
    pub logged: Vec<Timestamp>,
    /// Whether the shard has gone on from a last copy since it last resolved a timestamp. It may then lack
    /// commits that are older than those which the oracle still holds.
    pub is_last_copy: bool,
}
