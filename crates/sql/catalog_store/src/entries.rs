//! Makes all the entries of a new index, sorted and packed for each shard.
//!
//! ```text
//! the shards           any threads                a thread for each shard
//! indexed values  -->  keys, dealt by shard  -->  sorted, and cut into lots
//! ```
//!
//! The statement's thread only passes bytes along, unless the index is inverted or calls a routine.
//! A table whose entries do not fit in memory is taken in several rounds. Progress can be recorded only
//! between rounds, so those of a build that has been interrupted start small, and double.

use std::sync::Arc;
use std::vec;

use base::effort::{self, Fault};
use base::host::Pool;
use base::{Host, Key, KeySpan, LocalFuture, SlotRange, TableId};
use catalog::{Index, Table};
use coordinator::{Lot, Order, Pages, Reader, Scan, pack_row, packed_rows};
use failure::Failure;
use resources::Charge;
use types::packed::{self, Packing, Parcel};
use types::{Direction, Expr, Output, Selected, Selection, SqlError, Value, row};

use super::Catalogs;
use super::backfill::Subject;

/// A writer that wants an entry may wait for this many bytes to pass through the log.
const MAX_LOT_BYTES: usize = 256 << 10;
const MAX_ROUND_BYTES: usize = 1 << 30;
/// While it is sorted an entry is there twice, with its fields in both its key and its row.
const COPIES_OF_FIELDS: usize = 4;
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// More than this is sorted among the costly jobs.
const MAX_MODERATE_BYTES: usize = 4 << 20;

/// How many times a small first round must double to become a full one.
const DOUBLINGS: u32 = 8;

/// Packed entries, for each shard.
type Dealt = Vec<Vec<u8>>;

pub struct Entries<'a> {
    catalogs: &'a Catalogs,
    subject: Subject<'a>,
    /// For other threads: the index, and its table's name.
    shared: Arc<(Index, String)>,
    shards: Arc<[SlotRange]>,
    pages: Pages,
    /// What is left of the latest page.
    rows: vec::IntoIter<Vec<Value>>,
    /// For the latest round.
    charge: Charge,
    /// The most entries in the next round.
    round_entries: usize,
    frontier: Option<Vec<u8>>,
}

/// What a round has gathered.
struct Round {
    dealing: Vec<LocalFuture<'static, Result<Result<Dealt, SqlError>, Fault>>>,
    dealt_here: Dealt,
    entries: usize,
    field_bytes: usize,
}

impl<'a> Entries<'a> {
    /// Those of the rows whose keys are not below `start`.
    pub fn new(
        catalogs: &'a Catalogs,
        subject @ (_, table, index): Subject<'a>,
        reader: &Reader,
        start: Vec<u8>,
    ) -> Self {
        let pages = reader.scan(Scan {
            span: KeySpan {
                start,
                ..KeySpan::table(table.id)
            },
            slot: None,
            selection: selection_for(table, index).into(),
            parameters: Arc::default(),
            order: Order::Any,
            direction: Direction::Ascending,
            own_writes: reader.own_writes_to(table.id),
        });
        Self {
            catalogs,
            subject,
            shared: (index.clone(), table.name.clone()).into(),
            shards: catalogs.coordinator.slots_by_shard().into(),
            pages,
            rows: vec::IntoIter::default(),
            charge: catalogs.memory.charge(),
            round_entries: max_round_entries(catalogs),
            frontier: None,
        }
    }

    pub fn start_small(&mut self) {
        self.round_entries = (self.round_entries >> DOUBLINGS).max(1);
    }

    /// A key below which every row's entries have been given, if it can tell.
    pub fn frontier(&self) -> Option<Vec<u8>> {
        self.frontier.clone()
    }

    /// The scan's own frontier holds only between pages, and a round may end within one.
    fn note_frontier(&mut self) {
        if self.rows.len() == 0 {
            self.frontier = self.pages.frontier().or(self.frontier.take());
        }
    }

    /// The next round, in waves. A wave has at most one lot for each shard. There are none at the end.
    pub async fn next(&mut self) -> Result<Vec<Vec<Lot>>, Failure> {
        let round = self.gather().await?;
        let mut by_shard = Vec::from_iter(round.dealt_here.into_iter().map(|it| vec![it]));
        for dealt in round.dealing {
            let dealt = dealt.await.map_err(SqlError::from)??;
            (by_shard.iter_mut().zip(dealt)).for_each(|(runs, run)| runs.push(run));
        }
        let filled = (by_shard.into_iter().zip(&*self.shards))
            .filter(|(runs, _)| runs.iter().any(|it| !it.is_empty()));
        let (host, index) = (&self.catalogs.host, self.subject.2.id);
        let sorts = filled.map(|(runs, slots)| {
            sort_apart(host, runs, (index, *slots), 2 * self.catalogs.batch_rows)
        });
        let mut waves = Vec::<Vec<Lot>>::new();
        for sorted in Vec::from_iter(sorts) {
            let lots = sorted.await.map_err(SqlError::from)?;
            waves.resize_with(waves.len().max(lots.len()), Vec::new);
            (waves.iter_mut().zip(lots)).for_each(|(wave, lot)| wave.push(lot));
        }
        Ok(waves)
    }

    async fn gather(&mut self) -> Result<Round, Failure> {
        let (catalogs, dealt_here) = (self.catalogs, vec![Vec::new(); self.shards.len()]);
        let mut round = Round {
            dealing: Vec::new(),
            dealt_here,
            entries: 0,
            field_bytes: 0,
        };
        let max_bytes = MAX_ROUND_BYTES.min(catalogs.memory.limit_bytes() / 4);
        let max_entries = self.round_entries;
        self.round_entries = max_round_entries(catalogs).min(max_entries.saturating_mul(2));
        loop {
            let Some(row) = self.rows.next() else {
                self.note_frontier();
                match self.pages.next().await? {
                    Some(Selected::Rows(rows)) => self.rows = rows.into_iter(),
                    _ => return Ok(round),
                }
                continue;
            };
            self.take(&row, &mut round)?;
            let bytes = COPIES_OF_FIELDS * round.field_bytes + ENTRY_OVERHEAD_BYTES * round.entries;
            if self.charge.try_set(bytes).is_err()
                || bytes >= max_bytes
                || round.entries >= max_entries
            {
                self.note_frontier();
                return Ok(round);
            }
        }
    }

    /// Takes one row of what the [selection](selection_for) gives.
    fn take(&self, row: &[Value], round: &mut Round) -> Result<(), SqlError> {
        let (catalog, table, index) = self.subject;
        if !suits_shards(index) {
            effort::progress(row::held_bytes(row));
            for entry in table.entries(index, row, catalog)? {
                effort::progress(ENTRY_OVERHEAD_BYTES + entry.row.len());
                deal(&entry.key, &entry.row, &self.shards, &mut round.dealt_here);
                round.entries += 1;
                round.field_bytes += entry.row.len();
            }
            return Ok(());
        }
        let (parcel, shared, shards) = (Parcel::of(row)?, self.shared.clone(), self.shards.clone());
        round.entries += parcel.rows;
        round.field_bytes += parcel.run.len();
        let deal_all = move || {
            let ((index, table_name), mut run) = (&*shared, &parcel.run[..]);
            let mut dealt = vec![Vec::new(); shards.len()];
            while let Some((_, fields)) = packed::take(&mut run) {
                let (key, _) = index.key_of(&row::decode(fields)?, table_name)?;
                deal(&key, fields, &shards, &mut dealt);
            }
            dealt.iter_mut().for_each(Vec::shrink_to_fit);
            Ok(dealt)
        };
        let dealing = self
            .catalogs
            .host
            .compute_in(Pool::Moderate, u64::MAX, deal_all);
        round.dealing.push(Box::pin(dealing));
        Ok(())
    }
}

/// A batch of batches.
fn max_round_entries(catalogs: &Catalogs) -> usize {
    catalogs.batch_rows.saturating_pow(2)
}

/// Whether a shard can work out the fields of its entries.
fn suits_shards(index: &Index) -> bool {
    !index.is_inverted() && index.expressions().all(Expr::is_pure) && index.stored_labels.is_empty()
}

/// It gives parcels of entries' fields, or else the rows, with nulls in the columns that are not needed.
fn selection_for(table: &Table, index: &Index) -> Selection {
    let indexed = index.keys.iter().map(|it| it.value.clone());
    let fields = Selection {
        padding: table.padding.clone(),
        filter: index.predicate.clone(),
        joins: Vec::new(),
        output: Output::Rows {
            columns: indexed
                .chain(table.key.iter().copied().map(Expr::Column))
                .collect(),
            order: Vec::new(),
            limit: None,
        },
        packing: Some(Packing {
            key: Vec::new(),
            parts: 1,
        }),
    };
    match suits_shards(index) {
        true => fields,
        false => Selection {
            filter: None,
            ..fields.before_joins()
        },
    }
}

fn deal(key: &Key, row: &[u8], shards: &[SlotRange], dealt: &mut Dealt) {
    let shard = shards.partition_point(|it| it.last < key.slot());
    pack_row(key.as_bytes(), row, &mut dealt[shard]);
}

/// Starts at once to sort one shard's entries, and to cut them into lots.
fn sort_apart(
    host: &Host,
    runs: Vec<Vec<u8>>,
    (table, slots): (TableId, SlotRange),
    max_rows: usize,
) -> impl Future<Output = Result<Vec<Lot>, Fault>> + use<> {
    let (bytes, max_bytes) = (
        runs.iter().map(Vec::len).sum::<usize>(),
        MAX_LOT_BYTES.min(host.limits().piece_bytes),
    );
    let pool = if bytes <= MAX_MODERATE_BYTES {
        Pool::Moderate
    } else {
        Pool::Costly
    };
    host.compute_in(pool, u64::MAX, move || {
        let each = runs.iter().flat_map(|it| packed_rows(it));
        let mut all = Vec::from_iter(each.map(|it| (abbreviated(it.key), it.whole)));
        let key = |whole| packed_rows(whole).next().map(|it| it.key);
        all.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| key(a.1).cmp(&key(b.1))));
        let (mut all, mut lots) = (all.into_iter(), Vec::new());
        while all.len() > 0 {
            let (mut rows, mut some) = (Vec::new(), all.by_ref().take(max_rows));
            while rows.len() < max_bytes
                && let Some((_, whole)) = some.next()
            {
                rows.extend_from_slice(whole);
            }
            let rows = rows.into_boxed_slice().into();
            lots.push(Lot { table, slots, rows });
        }
        lots
    })
}

/// The first bytes after the table's id, as a number. Most comparisons need no more.
fn abbreviated(key: &[u8]) -> u128 {
    let (rest, mut first) = (&key[size_of::<TableId>()..], [0; size_of::<u128>()]);
    let length = rest.len().min(first.len());
    first[..length].copy_from_slice(&rest[..length]);
    u128::from_be_bytes(first)
}
