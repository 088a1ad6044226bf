//! Where a sequence's counter goes on after a forced recovery.
//!
//! No number is given until a row that covers it is logged at the shard and at the oracle. A row says the
//! lowest and highest number that its counter has given, whether a draw, a `setval` or a wrap led there.
//! So a counter that is first opened after a loss passes what either witness has of its sequence:
//!
//! | what was lost | what it passes |
//! |---|---|
//! | commits, by a rollback | the shard's [extents](super::extents) |
//! | the end of the shard's log, or a definition | the oracle's rows of it, and of the counters that replaced it |
//! | the end of the oracle's log too | Nothing may be left, so it *leaps*, once for each loss that its row does not count |

use base::{Key, Timestamp};
use oracle::Draw;
use types::SqlError;
use types::sequence::{CounterRow, Progression};

use super::extents::pass_extents;
use crate::leader::Leader;
use crate::mvcc::versions::Version;

/// A counter's row, and the time of its last jump.
#[derive(Clone, Copy)]
pub struct Counter {
    pub row: CounterRow,
    pub jumped: Timestamp,
}

impl Counter {
    /// One with no row stands at its origin, and has yet to leap for every loss.
    pub fn of(stored: Option<&Version>, progression: Progression) -> Result<Self, SqlError> {
        let row = stored.and_then(|it| it.row.as_deref());
        Ok(Self {
            row: row.map_or(Ok(CounterRow::at(progression.origin)), CounterRow::decode)?,
            jumped: stored.map_or(Timestamp::ZERO, |it| it.committed),
        })
    }
}

impl Leader {
    /// How many recoveries may have lost draws of this shard's counters.
    fn leaps(&self) -> u32 {
        let incarnation = self.node.bulletin.incarnation();
        (self.forced_recoveries).saturating_add(incarnation.map_or(0, |it| it.unwitnessed_losses()))
    }

    /// The end of the last recovery that may have lost a definition, and rolled nothing back.
    fn written_off(&self) -> Timestamp {
        let incarnation = self.node.bulletin.incarnation();
        incarnation.map_or(Timestamp::ZERO, |it| it.written_off)
    }

    /// What the oracle has of a sequence's counters, unless the one at `key` has been opened since the last loss.
    pub async fn recorded_draws(
        &self,
        key: &Key,
        progression: Progression,
    ) -> Result<Vec<(Key, Draw)>, SqlError> {
        if self.sequences.borrow().contains_key(key) || base::planted!("leap-from-a-stale-row") {
            return Ok(Vec::new());
        }
        if !self.may_have_missed_draws(Counter::of(self.latest_stored(key).as_ref(), progression)?)
        {
            return Ok(Vec::new());
        }
        let oracle = &self.node.oracle;
        loop {
            if let Ok(recorded) = oracle.draws_of_sequence(key).await {
                return Ok(recorded);
            }
        }
    }

    fn may_have_missed_draws(&self, counter: Counter) -> bool {
        counter.row.leaps < self.leaps() || counter.jumped < self.written_off()
    }

    /// Moves a `stored` counter past every number that its sequence may have given before a recovery.
    pub fn resume_counter(
        &self,
        (key, progression): (&Key, Progression),
        stored: Counter,
        mut recorded: Vec<(Key, Draw)>,
    ) -> Result<Counter, SqlError> {
        // Another request may have opened and closed it while the oracle was asked.
        if !self.may_have_missed_draws(stored) {
            recorded.clear();
        }
        let (mut position, mut given, mut jumped) =
            (stored.row.position, stored.row.reach(), stored.jumped);
        let (bulletin, leaps) = (&self.node.bulletin, self.leaps());
        let gap = bulletin
            .incarnation()
            .and_then(|it| it.gap_ahead_of(jumped));
        let rolled_back = gap.and_then(|_| {
            let passed = pass_extents(self.versions(), (key, progression), jumped, &mut position);
            self.node.host.or_halt(passed)
        });
        position = (stored.row.leaps..leaps).fold(position, |it, _| progression.leap(it));
        if let Some((_, own)) = recorded
            .iter()
            .find(|(of, it)| of == key && it.jumped >= jumped)
        {
            base::rare!("shard: a sequence goes on from what the oracle has");
            let row = CounterRow::decode(&own.row)?;
            let theirs = match stored.row.leaps < leaps {
                true => progression.leap(row.position),
                false => position,
            };
            position = match (own.jumped > jumped, bulletin.is_discarded(own.jumped)) {
                (true, false) => theirs,
                (true, true) => progression.pass(progression.further(position, theirs), row.given),
                (false, _) => progression.further(position, theirs),
            };
            (given, jumped) = (row.widen(given), own.jumped);
        }
        for (_, successor) in recorded.iter().filter(|(_, it)| it.jumped > jumped) {
            let row = CounterRow::decode(&successor.row)?;
            // Before cluster version 7 a replacement began with no jump, so such a row may be a predecessor's.
            if row.given.is_some() && !base::planted!("miss-a-lost-successor") {
                position = progression.pass(position, row.reach());
            }
        }
        Ok(Counter {
            row: CounterRow {
                position,
                leaps,
                given,
            },
            jumped: (jumped.max(self.written_off())).max(rolled_back.unwrap_or_default()),
        })
    }
}
