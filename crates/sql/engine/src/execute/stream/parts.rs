//! Gathers packed rows by their parts, and makes the hash tables that a selection's joins search.

use std::collections::VecDeque;
use std::sync::Arc;

use base::host::Pool;
use planner::{Packed, Side};
use resources::Share;
use resources::spill::{self, RunFile};
use types::packed::{HashTable, Parcel, Run};
use types::{Selection, Selector, SqlError, Value};

use super::Stream;
use super::rows_of;
use crate::Failure;
use crate::execute::evaluate::with_slots;
use crate::execute::{Context, Parameters};

/// A larger table is made on another thread.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// What keeping a run costs beyond its bytes.
const RUN_BYTES: usize = 48;
/// Stored runs are read back this much at a time.
const BLOCK_BYTES: usize = 256 << 10;

/// All the rows of one node.
pub struct Parts {
    pub each: Vec<Part>,
    /// Of the runs that are in memory.
    bytes: usize,
    pub share: Share,
    file: Option<Arc<RunFile>>,
}

#[derive(Default)]
pub struct Part {
    /// These came first.
    stored: VecDeque<spill::Run>,
    held: VecDeque<Run>,
    /// Of all that it has been given.
    pub bytes: usize,
}

impl Part {
    /// It may wait for the disk, unless the part was made with no limit on memory.
    pub fn next_run(&mut self) -> Result<Option<Run>, SqlError> {
        while let Some(stored) = self.stored.front_mut() {
            match stored.read()?.and_then(|(mut row, _)| row.pop()) {
                Some(Value::Bytes(run)) => return Ok(Some(run)),
                Some(_) => return Err(SqlError::internal("a stored run is malformed")),
                None => self.stored.pop_front(),
            };
        }
        Ok(self.held.pop_front())
    }

    pub fn into_table(mut self, keys: usize) -> Result<HashTable, SqlError> {
        let runs = std::iter::from_fn(|| self.next_run().transpose());
        HashTable::new(&runs.collect::<Result<Vec<_>, _>>()?, keys)
    }

    fn stored_in(mut self, file: &Arc<RunFile>) -> Result<Self, SqlError> {
        let entries = self
            .held
            .drain(..)
            .map(|run| Ok((vec![Value::Bytes(run)], Vec::new())));
        self.stored
            .push_back(spill::Run::write(file.clone(), entries, BLOCK_BYTES)?);
        Ok(self)
    }
}

impl Parts {
    /// Whenever they take more than `max_bytes`, they go to disk.
    pub async fn of(
        cx: &Context<'_>,
        packed: &Packed,
        parameters: &Parameters,
        max_bytes: usize,
    ) -> Result<Self, Failure> {
        let mut parts = Self {
            each: (0..packed.parts).map(|_| Part::default()).collect(),
            file: None,
            bytes: 0,
            share: Share::default(),
        };
        let mut input = Stream::open(&packed.node, parameters);
        while let Some(mut rows) = input.next(cx).await? {
            let taken = rows.len();
            if let Some(packer) = &packed.packer {
                rows =
                    rows_of(cx.select(Selector::new(packer, &[]), &rows, Selector::feed_whole)?)?;
            }
            let mut packed_rows = 0;
            for row in rows {
                let Parcel { part, run, rows } = Parcel::of(&row)?;
                (parts.bytes, packed_rows) =
                    (parts.bytes + RUN_BYTES + run.len(), packed_rows + rows);
                parts.each[part].bytes += run.len();
                parts.each[part].held.push_back(run);
            }
            cx.note_activity(packed.node.identity(), |it| {
                it.rows = it.rows + packed_rows - taken
            });
            if parts.bytes > max_bytes {
                parts.store(cx).await?;
            }
            cx.hold(&mut parts.share, parts.bytes)?;
        }
        Ok(parts)
    }

    async fn store(&mut self, cx: &Context<'_>) -> Result<(), SqlError> {
        let file = match self.file.clone() {
            Some(file) => file,
            None => self
                .file
                .insert(RunFile::create(&cx.executor.spill)?)
                .clone(),
        };
        let each = std::mem::take(&mut self.each).into_iter();
        let write = move || each.map(|it| it.stored_in(&file)).collect::<Result<_, _>>();
        self.each = cx
            .executor
            .host
            .compute_in(Pool::Costly, u64::MAX, write)
            .await??;
        self.bytes = 0;
        Ok(())
    }
}

/// The tables for those of a selection's joins whose right rows are broadcast.
#[derive(Default)]
pub struct Broadcast {
    pub bytes: usize,
    /// The most rows that the joins could make of one.
    pub most_for_a_row: usize,
    _shares: Vec<Share>,
}

impl Broadcast {
    /// Puts each table into its slot among the `parameters`.
    pub async fn of(
        cx: &Context<'_>,
        sides: &[Side],
        selection: &Selection,
        parameters: &mut Parameters,
    ) -> Result<Self, Failure> {
        let (mut bytes, mut most_for_a_row, mut shares, mut tables) =
            (0, 1_usize, Vec::new(), Vec::new());
        for side in sides {
            let (mut parts, join) = (
                Parts::of(cx, &side.rows, parameters, usize::MAX).await?,
                &selection.joins[side.join],
            );
            let (only, keys) = (parts.each.remove(0), join.key.len());
            let make = move || only.into_table(keys);
            let table = match parts.bytes {
                ..=MAX_INLINE_BYTES => make()?,
                _ => cx
                    .executor
                    .host
                    .compute_in(Pool::Costly, u64::MAX, make)
                    .await
                    .map_err(SqlError::from)??,
            };
            if join.kind.gives_pairs() {
                most_for_a_row = most_for_a_row.saturating_mul(table.most_alike.max(1));
            }
            bytes += parts.bytes;
            shares.push(parts.share);
            tables.push(table.value);
        }
        *parameters = with_slots(
            parameters,
            sides.iter().map(|it| selection.joins[it.join].slot),
            tables,
        );
        Ok(Self {
            bytes,
            most_for_a_row,
            _shares: shares,
        })
    }
}
