//! INSERT ... ON CONFLICT.
//!
//! Each row tries to *claim* its key in each arbiter: the shard waits for whoever is writing that
//! key, then inserts or tells what is there. A row that wins every claim is inserted. Any other
//! gives back what it won, and does nothing, or locks and updates the row in its way. If that has
//! gone by the time it is locked, the row tries again.

use std::mem;

use base::{HashSet, Key};
use binder::Resolution;
use bytes::Bytes;
use catalog::Index;
use coordinator::{Aim, Change, Isolation, Mode, TxnError, Upserts, WriteSet, Written};
use planner::{Batch, Upsert};
use types::{SqlError, SqlState, row};

use super::after_statement::HeldChange;
use super::builder::Claim;
use super::{Admitted, Writer};
use crate::execute::Row;
use crate::{Failure, RowSink};

/// How often in a row the rows in the way may all vanish before they can be locked.
const MAX_RACES: usize = 100;
/// The rows that are proposed together must fit in a frame.
const MAX_PROPOSED_BYTES: usize = 1 << 20;

struct Proposal<'a> {
    /// Among those of its batch.
    place: usize,
    new: Admitted<'a>,
    claimed: Vec<Key>,
    obstacle: Option<Obstacle<'a>>,
}

impl<'a> Proposal<'a> {
    fn new(place: usize, new: Admitted<'a>) -> Self {
        Self {
            place,
            new,
            claimed: Vec::new(),
            obstacle: None,
        }
    }
}

struct Obstacle<'a> {
    arbiter: Option<&'a Index>,
    key: Key,
    /// What is at the key, unless this statement has put it there and holds it back.
    found: Option<Bytes>,
}

/// The rows that were written, each with the place of its proposal.
type Outcomes = Vec<(usize, Row)>;

impl<'a, S: RowSink> Writer<'a, '_, S> {
    pub(super) async fn upsert(&mut self, upsert: &Upsert, rows: Vec<Row>) -> Result<(), Failure> {
        self.idle_arbiters = upsert.idle_arbiters(self.parameters)?;
        let expected = self.cx.txn().await.write_set().map(WriteSet::upserts);
        if let (Some(each), Some(Upserts::Update)) = (&self.write.blind_method, expected) {
            for values in rows {
                let proposed = self.builder().admit(self.cx.services(), values)?;
                let values = proposed.home.named(proposed.row.values);
                self.mutate_for(each, &values).await?;
            }
            return Ok(());
        }
        let (mut proposals, mut bytes) = (Vec::new(), 0);
        for (place, values) in rows.into_iter().enumerate() {
            let new = match self.admit_new(values).await {
                Ok(Some(new)) => new,
                Ok(None) => continue,
                // The error of an earlier row comes before that of this one's trigger.
                Err(failure)
                    if self.is_reentrant() && failure.is_of_data() && !proposals.is_empty() =>
                {
                    return Box::pin(self.propose(upsert, proposals))
                        .await
                        .and(Err(failure));
                }
                Err(failure) => return Err(failure),
            };
            bytes += new.row.encoded.len();
            let home = new.home;
            proposals.push(Proposal::new(place, new));
            // Triggers fire in the order of the rows, whatever becomes of each.
            if self.cx.run.plan_context.reentry.may_show_order()
                && !home.table().triggers.is_empty()
                || bytes >= MAX_PROPOSED_BYTES
                || proposals.len() >= self.pace.rows
            {
                self.propose(upsert, mem::take(&mut proposals)).await?;
                bytes = 0;
            }
        }
        self.propose(upsert, proposals).await
    }

    /// RETURNING tells an inserted row from an updated one by whether its `xmax` is 0.
    fn with_xmax(&self, mut row: Row, xmax: i64) -> Row {
        row.extend(self.write.returning.as_ref().map(|_| xmax.into()));
        row
    }

    async fn propose(
        &mut self,
        upsert: &Upsert,
        mut proposals: Vec<Proposal<'a>>,
    ) -> Result<(), Failure> {
        let (mut outcomes, mut races) = (Outcomes::new(), 0);
        while let Some(first) = proposals.first() {
            if races > MAX_RACES {
                let conflict = TxnError::Conflict(first.new.row.key.clone());
                return Err(self.cx.failure_in(self.table(), conflict));
            }
            let tried = proposals.len();
            proposals = self.try_once(upsert, proposals, &mut outcomes).await?;
            races = if proposals.len() < tried {
                0
            } else {
                races + 1
            };
        }
        outcomes.sort_by_key(|(place, _)| *place);
        outcomes.into_iter().for_each(|(_, row)| self.count(row));
        self.send_effects().await
    }

    /// Returns those that must try again.
    async fn try_once(
        &mut self,
        upsert: &Upsert,
        mut proposals: Vec<Proposal<'a>>,
        outcomes: &mut Outcomes,
    ) -> Result<Vec<Proposal<'a>>, Failure> {
        let arbiters = proposals.iter().map(|it| it.new.home.arbiters.len()).max();
        for turn in 0..arbiters.unwrap_or(0) {
            self.claim(upsert, turn, &mut proposals).await?;
        }
        let found = proposals
            .iter()
            .filter_map(|it| it.obstacle.as_ref()?.found.as_ref());
        self.pace.observe(found.map(Bytes::len));
        let unsettled = self.defer_to_earlier(upsert, &mut proposals)?;
        self.give_back(&mut proposals).await?;
        let (mut winners, mut again, mut obstructed) = (Vec::new(), Vec::new(), Vec::new());
        for proposal in proposals {
            match &proposal.obstacle {
                None => winners.push(proposal),
                Some(obstacle) if unsettled.contains(&obstacle.key) => again.push(proposal),
                Some(_) => obstructed.push(proposal),
            }
        }
        if upsert.resolution.is_some() || self.write.overlap.is_written {
            for winner in &winners {
                self.cx.touch(&winner.new.row.key)?;
            }
        }
        if let Some(resolution) = &upsert.resolution {
            let met = self.lock_obstacles(obstructed, &mut again).await?;
            (self.pace).observe(met.iter().map(|(_, pair)| row::held_bytes(pair)));
            self.resolve(resolution, met, outcomes, &mut again).await?;
        }
        // These come after the updates, which may vacate keys of theirs that no arbiter judges.
        for winner in winners {
            let home = winner.new.home;
            let row = winner
                .new
                .insert(&winner.claimed, &mut self.effects.batch)?;
            let row = self.note_inserted(home, row).await?;
            outcomes.push((winner.place, self.with_xmax(row, 0)));
            if self.is_full() {
                self.send_all().await?;
            }
        }
        // Arrivals too, since the next proposals must meet them.
        self.send_all().await?;
        again.iter_mut().for_each(|it| it.obstacle = None);
        again.sort_by_key(|proposal| proposal.place);
        Ok(again)
    }

    /// Has each proposal claim its key in the arbiter at this place among its table's.
    async fn claim(
        &self,
        upsert: &Upsert,
        turn: usize,
        proposals: &mut [Proposal<'a>],
    ) -> Result<(), Failure> {
        let (mut batch, mut claimants) = (Batch::default(), Vec::new());
        let obstacle = |arbiter, key, found| Obstacle {
            arbiter,
            key,
            found,
        };
        let mut retaken = HashSet::default();
        for proposal in proposals.iter_mut().filter(|it| it.obstacle.is_none()) {
            let Some(Claim {
                arbiter,
                key,
                change,
            }) = self
                .builder()
                .claim(upsert, &self.idle_arbiters, turn, &proposal.new)?
            else {
                continue;
            };
            if arbiter.is_none() {
                // Only DO NOTHING leaves such a row unlocked. An index's entry leads to its row.
                (self.cx.run.reader.as_ref()).inspect(|it| it.ignore_found_rows_of(key.table()));
            }
            // The shard knows nothing yet of the changes that are held back.
            match self.cx.held_change_to(&key) {
                Some(HeldChange::Vacates) if retaken.insert(key.clone()) => {
                    proposal.claimed.push(key);
                }
                Some(_) => proposal.obstacle = Some(obstacle(arbiter, key, None)),
                None => {
                    batch.add(0, key.clone(), change);
                    claimants.push((proposal, arbiter, key));
                }
            }
        }
        let answers = self.cx.send(self.table(), batch).await?;
        for ((proposal, arbiter, key), answer) in claimants.into_iter().zip(answers) {
            match answer {
                Written::Existing(found) => {
                    proposal.obstacle = Some(obstacle(arbiter, key, Some(found)))
                }
                _ => proposal.claimed.push(key),
            }
        }
        Ok(())
    }

    /// Makes a winner try again if it has a key that an earlier proposal, which must itself try
    /// again, may yet want, or the primary key of a row that an earlier one is about to update. So the
    /// outcome is that of taking the rows one by one. Returns the keys at which an obstacle is no
    /// reason to give up.
    fn defer_to_earlier(
        &self,
        upsert: &Upsert,
        proposals: &mut [Proposal<'_>],
    ) -> Result<HashSet<Key>, SqlError> {
        let (mut unsettled, mut contested) = (HashSet::default(), HashSet::default());
        for proposal in proposals {
            if proposal.obstacle.is_none() {
                let mut keys = proposal.claimed.iter().chain([&proposal.new.row.key]);
                if let Some(key) = keys.find(|it| contested.contains(*it)) {
                    unsettled.insert(key.clone());
                    proposal.obstacle = Some(Obstacle {
                        arbiter: None,
                        key: key.clone(),
                        found: None,
                    });
                }
            }
            let Some(obstacle) = &proposal.obstacle else {
                continue;
            };
            unsettled.extend(proposal.claimed.iter().cloned());
            if unsettled.contains(&obstacle.key) {
                for arbiter in proposal.new.home.arbiters {
                    let claim = Upsert::claim(
                        proposal.new.home.target,
                        arbiter.as_ref(),
                        &proposal.new.row,
                    )?;
                    contested.extend(claim.map(|(key, _)| key));
                }
            } else if let (Some(_), Some(index), Some(entry)) =
                (&upsert.resolution, obstacle.arbiter, &obstacle.found)
            {
                contested.insert(proposal.new.home.table().owner_of(index, entry)?);
            }
        }
        Ok(unsettled)
    }

    /// Empties the keys that were won in vain. A statement that holds its changes back empties the
    /// others too, and keeps just their locks.
    async fn give_back(&self, proposals: &mut [Proposal<'_>]) -> Result<(), Failure> {
        let mut batch = Batch::default();
        for proposal in proposals {
            if proposal.obstacle.is_some() || self.holds_back() {
                let claimed = proposal.claimed.drain(..);
                for key in claimed.filter(|it| self.cx.held_change_to(it).is_none()) {
                    batch.add(0, key, Change::Put(None));
                }
            }
        }
        self.cx.send(self.table(), batch).await.map(drop)
    }

    /// For each proposal, the row in its way followed by its own, as the named table has them. If that
    /// row has left the key by the time it is locked, the proposal goes to `again` instead.
    async fn lock_obstacles(
        &self,
        obstructed: Vec<Proposal<'a>>,
        again: &mut Vec<Proposal<'a>>,
    ) -> Result<Outcomes, Failure> {
        let mut batch = Batch::default();
        // A row that was found after the snapshot is wanted even if another has left its key since.
        let aim = match self.cx.txn().await.isolation() {
            Isolation::ReadCommitted => Aim::NewestRow,
            Isolation::RepeatableRead | Isolation::Serializable => Aim::Row,
        };
        for proposal in &obstructed {
            let table = proposal.new.home.table();
            let obstacle = proposal.obstacle.as_ref().expect("it is obstructed");
            let found = obstacle.found.as_ref().ok_or_else(affected_twice)?;
            let owner = obstacle.arbiter.map(|index| table.owner_of(index, found));
            let owner = owner.transpose()?;
            let key = owner.as_ref().unwrap_or(&obstacle.key);
            if self.cx.has_touched(key) || self.cx.routine_has_changed(key) {
                return Err(affected_twice().into());
            }
            if let Some(owner) = owner {
                batch.add(0, owner, Change::lock(Mode::NoKeyUpdate, aim));
            }
        }
        let mut locked = self.cx.send(self.table(), batch).await?.into_iter();
        let mut met = Outcomes::new();
        for mut proposal in obstructed {
            let (home, table) = (proposal.new.home, proposal.new.home.table());
            let obstacle = proposal.obstacle.take().expect("it is obstructed");
            let row = match obstacle.arbiter {
                None => obstacle.found,
                Some(_) => locked.next().and_then(|it| it.row().cloned()),
            };
            let mut row = row.map(|row| table.decode(&row)).transpose()?;
            if let (Some(index), Some(values)) = (obstacle.arbiter, &row)
                && (table.entry(index, values, &self.cx.run.catalog)?)
                    .is_none_or(|entry| entry.key != obstacle.key)
                && !base::planted!("update-a-row-that-left-the-key")
            {
                row = None;
            }
            match row {
                Some(row) => met.push((
                    proposal.place,
                    [row, proposal.new.row.values]
                        .map(|it| home.named(it))
                        .concat(),
                )),
                None => {
                    base::rare!("sql: the row in an upsert's way goes before it is locked");
                    again.push(proposal);
                }
            }
        }
        Ok(met)
    }

    async fn resolve(
        &mut self,
        resolution: &Resolution,
        met: Outcomes,
        outcomes: &mut Outcomes,
        again: &mut Vec<Proposal<'a>>,
    ) -> Result<(), Failure> {
        let (cx, (places, pairs)): (_, (Vec<_>, Vec<_>)) = (self.cx, met.into_iter().unzip());
        // This comes first, since the statement's own condition could reveal a hidden row.
        if let Some((view, shown)) = &resolution.view
            && (cx.test(shown, &pairs, self.parameters).await?).contains(&false)
        {
            let message = format!("conflicting row is not visible through view \"{view}\"");
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
        }
        let passes = match &resolution.filter {
            Some(filter) => cx.test(filter, &pairs, self.parameters).await?,
            None => vec![true; pairs.len()],
        };
        let (mut chosen_places, mut chosen) = (Vec::new(), Vec::new());
        for ((place, mut pair), passes) in places.into_iter().zip(pairs).zip(passes) {
            let key = self.write.key_of(&pair)?;
            if cx.has_touched(&key) {
                // An earlier proposal is about to change that row, and may take it out of the way.
                let values = pair.split_off(self.table().columns.len());
                let home = self.write.home_of(&values)?;
                let values = home.stored(values).into_owned();
                let row = Box::pin(cx.admit(home.target, values, &[])).await?;
                again.push(Proposal::new(place, Admitted { home, row }));
            } else if passes {
                cx.touch(&key)?;
                chosen_places.push(place);
                chosen.push(pair);
            }
        }
        let values = (cx.evaluate(&resolution.values, &chosen, self.parameters)).await?;
        for ((place, pair), values) in chosen_places.into_iter().zip(chosen).zip(values) {
            let old = &pair[..self.table().columns.len()];
            let Some(new) = self.update(old, &resolution.columns, values).await? else {
                continue;
            };
            cx.touch(&self.write.key_of(&new)?)?;
            outcomes.push((place, self.with_xmax(new, 1)));
            if self.is_full() {
                self.send_all().await?;
            }
        }
        Ok(())
    }
}

fn affected_twice() -> SqlError {
    let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
    SqlError::new(SqlState::CARDINALITY_VIOLATION, message).with_hint(
        "Ensure that no rows proposed for insertion within the same command have duplicate \
         constrained values.",
    )
}
