//! Rows packed into runs of bytes by the hash of a key, and hash tables that are made of such runs.
//!
//! Whoever only passes them on decodes nothing, and a table is searched where it lies.
//!
//! ```text
//! record:  hash (4 bytes) ++ length (1 byte, or 255 and 4 more) ++ encoded row
//! table:   bucket count ++ where each bucket starts, and the last ends ++ the records, by bucket
//! ```

use std::sync::Arc;

use base::effort;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::row::{self, RowWriter};
use crate::{SqlError, Value, key};

const WORD: usize = size_of::<u32>();
const LONG: u8 = u8::MAX;
const EFFORT_FOR_A_RECORD: usize = 16;

/// Some records, end to end.
pub type Run = Arc<[u8]>;

/// Deals rows into parts, so that those with equal keys are in the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packing {
    /// Columns of the rows that are packed.
    pub key: Vec<usize>,
    pub parts: u16,
}

pub(crate) struct Packer<'a> {
    key: &'a [usize],
    /// Each with its number of records.
    parts: Vec<(Vec<u8>, i64)>,
    size_bytes: usize,
}

impl<'a> Packer<'a> {
    pub(crate) fn new(packing: &'a Packing) -> Self {
        Self {
            key: &packing.key,
            parts: vec![Default::default(); packing.parts.max(1).into()],
            size_bytes: 0,
        }
    }

    pub(crate) fn push(&mut self, values: &[Value]) {
        let hash = hash(self.key.iter().filter_map(|&it| values.get(it)));
        let mut writer = RowWriter::default();
        values.iter().for_each(|it| writer.push(it));
        let (row, part) = (
            writer.as_bytes(),
            (hash as usize * self.parts.len()) >> u32::BITS,
        );
        let (run, count) = &mut self.parts[part];
        let before = run.len();
        run.extend(hash.to_le_bytes());
        run.push(row.len().min(LONG.into()) as u8);
        if row.len() >= LONG.into() {
            run.extend((row.len() as u32).to_le_bytes());
        }
        run.extend_from_slice(row);
        *count += 1;
        self.size_bytes += run.len() - before;
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// A row for each part that has any records. [`Parcel::of`] reads it.
    pub(crate) fn finish(self) -> Vec<Vec<Value>> {
        let filled = (0..).zip(self.parts).filter(|(_, it)| it.1 > 0);
        (filled.map(|(part, (run, count))| vec![Value::Integer(part), run.into(), count.into()]))
            .collect()
    }
}

/// What one row of a selection that packs stands for.
pub struct Parcel {
    pub part: usize,
    pub run: Run,
    pub rows: usize,
}

impl Parcel {
    pub fn of(row: &[Value]) -> Result<Self, SqlError> {
        let [
            Value::Integer(part),
            Value::Bytes(run),
            Value::Integer(rows),
        ] = row
        else {
            return Err(SqlError::ill_typed());
        };
        Ok(Self {
            part: *part as usize,
            run: run.clone(),
            rows: *rows as usize,
        })
    }
}

/// Equal keys hash alike. So must they on every node of a cluster, whatever its release.
pub(crate) fn hash<'v>(key: impl IntoIterator<Item = &'v Value>) -> u32 {
    key.into_iter().fold(0, mix) as u32
}

fn mix(seed: u64, value: &Value) -> u64 {
    let of_number = |number: i64| xxh3_64_with_seed(&number.to_le_bytes(), seed);
    match value {
        Value::Integer(number) => of_number(*number),
        Value::Label(label) => of_number(label.number),
        Value::Date(date) => of_number(date.0.into()),
        Value::Timestamp(time) | Value::TimestampTz(time) => of_number(time.0),
        Value::Uuid(bytes) => xxh3_64_with_seed(bytes, seed),
        Value::Padded(text) => xxh3_64_with_seed(text.trimmed().as_bytes(), seed),
        Value::Text(text) => xxh3_64_with_seed(text.as_bytes(), seed),
        Value::Array(array) => array.elements().iter().fold(seed, mix),
        Value::Record(record) => record.values().iter().fold(seed, mix),
        _ => xxh3_64_with_seed(&key::columns([value]), seed),
    }
}

/// Takes the first record off `run`, and gives its hash and its row.
#[inline]
pub fn take<'r>(run: &mut &'r [u8]) -> Option<(u32, &'r [u8])> {
    let word = |run: &mut &[u8]| Some(u32::from_le_bytes(run.split_off(..WORD)?.try_into().ok()?));
    let hash = word(run)?;
    let length = match *run.split_off_first()? {
        LONG => word(run)? as usize,
        short => short.into(),
    };
    Some((hash, run.split_off(..length)?))
}

/// Rows that can be found by the hash of their first columns.
pub struct HashTable {
    /// What a [`Join`](crate::Join) takes as its parameter.
    pub value: Value,
    /// No key has more rows than this.
    pub most_alike: usize,
}

impl HashTable {
    /// Leaves out the rows that have a null among their first `keys` columns, since no key equals theirs.
    pub fn new(runs: &[Run], keys: usize) -> Result<Self, SqlError> {
        let (mut count, mut bytes) = (0_usize, 0);
        each_record(runs, keys, |_, record| {
            (count, bytes) = (count + 1, bytes + record.len())
        });
        let buckets = (count / 2).next_power_of_two();
        let mut end = WORD * (buckets + 2);
        if u32::try_from(end + bytes).is_err() {
            return Err(effort::Fault::OutOfMemory.into());
        }
        let (mut counts, mut places) = (vec![0_u32; buckets], vec![0; buckets + 1]);
        each_record(runs, keys, |hash, record| {
            counts[hash & (buckets - 1)] += 1;
            places[hash & (buckets - 1)] += record.len();
        });
        let mut table = Vec::with_capacity(end + bytes);
        table.extend((buckets as u32).to_le_bytes());
        for place in &mut places {
            table.extend((end as u32).to_le_bytes());
            (*place, end) = (end, end + *place);
        }
        table.resize(end, 0);
        each_record(runs, keys, |hash, record| {
            let place = &mut places[hash & (buckets - 1)];
            table[*place..][..record.len()].copy_from_slice(record);
            *place += record.len();
        });
        let most_alike = counts.into_iter().max().unwrap_or(0) as usize;
        Ok(Self {
            value: table.into(),
            most_alike,
        })
    }
}

fn each_record(runs: &[Run], keys: usize, mut visit: impl FnMut(usize, &[u8])) {
    for run in runs {
        let (mut before, mut rest) = (&run[..], &run[..]);
        while let Some((hash, row)) = take(&mut rest) {
            effort::progress(EFFORT_FOR_A_RECORD);
            if !row::fields(row)
                .take(keys)
                .any(|it| it.is_ok_and(row::Field::is_null))
            {
                visit(hash as usize, &before[..before.len() - rest.len()]);
            }
            before = rest;
        }
    }
}

/// The rows of a table whose keys have this hash.
#[inline]
pub(crate) fn search(table: &[u8], hash: u32) -> Option<impl Iterator<Item = &[u8]>> {
    let word = |place: usize| {
        Some(u32::from_le_bytes(*table.get(WORD * place..)?.first_chunk()?) as usize)
    };
    let bucket = hash as usize & word(0)?.checked_sub(1)?;
    let mut run = table.get(word(1 + bucket)?..word(2 + bucket)?)?;
    let records = std::iter::from_fn(move || take(&mut run));
    Some(records.filter(move |it| it.0 == hash).map(|it| it.1))
}
