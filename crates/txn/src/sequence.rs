//! Moves sequences, which no transaction holds up or takes back.

use base::Key;
use shard::protocol::{Advance, Motion};
use value::sequence::{Position, Progression, Run};

use crate::{Coordinator, TxnError};

/// A sequence: where its position is kept, and how that moves.
pub struct Counter {
    pub key: Key,
    pub progression: Progression,
}

impl Coordinator {
    /// At least one and at most `wanted` of its next numbers, or `None` if it has none left. They
    /// come after all that were drawn before this call, on any coordinator.
    pub async fn draw(&self, counter: Counter, wanted: u64) -> Result<Option<Run>, TxnError> {
        Ok(self.advance(counter, Motion::Draw(wanted)).await?.1)
    }

    pub async fn position_of(&self, counter: Counter) -> Result<Position, TxnError> {
        Ok(self.advance(counter, Motion::Stay).await?.0)
    }

    pub async fn set_position(&self, counter: Counter, to: Position) -> Result<(), TxnError> {
        let motion = Motion::Jump(to, self.now().await?);
        self.advance(counter, motion).await.map(drop)
    }

    async fn advance(
        &self,
        Counter { key, progression }: Counter,
        motion: Motion,
    ) -> Result<(Position, Option<Run>), TxnError> {
        let slot = key.slot();
        let verb = Advance {
            key,
            progression,
            motion,
        };
        Ok(self.0.router.call_at(slot, verb).await?)
    }
}
