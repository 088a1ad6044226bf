//! Moves sequences, which no transaction holds up or takes back.

use base::Timestamp;
use oracle::Stamp;
use protocol::{Advance, Advanced, Jump, Motion, Receipt, Retrace};
use types::sequence::Position;

use crate::{Coordinator, Counter, TxnError};

impl Coordinator {
    pub async fn position_of(&self, counter: Counter) -> Result<Position, TxnError> {
        Ok(self
            .advance(&counter, Motion::LockIncarnation, None)
            .await?
            .position)
    }

    /// Shows `visit` its jumps between two moments. Returns a position that it reached from the second
    /// by draws alone.
    pub async fn retrace(
        &self,
        counter: &Counter,
        [mut after, through]: [Timestamp; 2],
        mut visit: impl FnMut(Jump),
    ) -> Result<Position, TxnError> {
        loop {
            let Counter { key, progression } = counter.clone();
            let verb = Retrace {
                key,
                progression,
                after,
            };
            let page = self.0.router.call_at(counter.key.slot(), verb).await?;
            for jump in page.jumps {
                if jump.at > through {
                    return Ok(jump.from);
                }
                after = jump.at;
                visit(jump);
            }
            if let Some(position) = page.position {
                return Ok(position);
            }
        }
    }

    /// The lowest number that it has given under cluster version 7, if the oracle has that on record.
    pub async fn lowest_given(&self, counter: &Counter) -> Result<Option<i64>, TxnError> {
        let draw = self.0.oracle.latest_draw(&counter.key, None).await?;
        let row = draw.and_then(|it| types::sequence::CounterRow::decode(&it.row).ok());
        Ok(row.and_then(|it| it.given).map(|[lowest, _]| lowest))
    }

    /// Whether the oracle has any draw or jump of it on record.
    pub async fn has_been_used(&self, counter: &Counter) -> Result<bool, TxnError> {
        Ok(self
            .0
            .oracle
            .latest_draw(&counter.key, None)
            .await?
            .is_some())
    }

    pub async fn set_position(&self, counter: Counter, to: Position) -> Result<(), TxnError> {
        let now = self.0.oracle.now().await?;
        let motion = Motion::Jump(to, now.timestamp);
        self.advance(&counter, motion, None).await?;
        // One that is too old is taken for a late copy, and moves nothing.
        self.0.check_generation(now.generation)
    }

    /// Takes it back over numbers that nobody has been shown, unless another has seen it since.
    pub async fn give_back(&self, counter: &Counter, receipt: Receipt) -> Result<(), TxnError> {
        let (motion, recent) = (Motion::GiveBack(receipt), Some(Timestamp::ZERO));
        self.advance(counter, motion, recent).await.map(drop)
    }

    /// Its next numbers, as many as `wanted` if no limit comes first. They come after all that were
    /// drawn before this call, on any coordinator.
    pub(crate) async fn draw_at_once(
        &self,
        counter: &Counter,
        wanted: u64,
        recent: Option<Stamp>,
    ) -> Result<Advanced, TxnError> {
        if let Some(recent) = recent
            && let Some(drawn) = self.draw_on_a_lease(counter, wanted, recent).await?
        {
            return Ok(drawn);
        }
        self.advance(counter, Motion::Draw(wanted), None).await
    }

    /// Draws in one round trip. `None` if the leader that answered may have been deposed.
    async fn draw_on_a_lease(
        &self,
        counter: &Counter,
        wanted: u64,
        recent: Stamp,
    ) -> Result<Option<Advanced>, TxnError> {
        let now = self.0.oracle.now();
        let drawn = (self.advance(counter, Motion::Draw(wanted), Some(recent.timestamp))).await?;
        let is_covered = now.await.is_ok_and(|now| {
            now.timestamp <= drawn.lease && !self.0.oracle.is_superseded(recent.generation)
        });
        if is_covered || base::planted!("trust-a-draw-past-the-lease") {
            return Ok(Some(drawn));
        }
        // A lease may lapse under a sound leader, and to draw again would then leave a gap.
        base::rare!("txn: a draw is confirmed after its lease");
        // After a recovery, a term may have had another leader.
        let motion = match self.0.oracle.is_superseded(recent.generation) {
            false => Motion::AskAfter(drawn.leader),
            true => Motion::LockIncarnation,
        };
        let later = self.advance(counter, motion, None).await?;
        Ok((later.leader == drawn.leader).then_some(drawn))
    }

    async fn advance(
        &self,
        Counter { key, progression }: &Counter,
        motion: Motion,
        recent: Option<Timestamp>,
    ) -> Result<Advanced, TxnError> {
        let verb = Advance {
            key: key.clone(),
            progression: *progression,
            motion,
            recent,
        };
        Ok(self.0.router.call_at(key.slot(), verb).await?)
    }
}
