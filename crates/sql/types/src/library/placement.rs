//! Where a row is: its `ctid`, and its hash partition.
//!
//! A dump puts each row straight into its partition, so the hash must be PostgreSQL's own. That is
//! Bob Jenkins' lookup3, with a seed and a result of 64 bits.

use super::{Answer, Arguments, Library};
use crate::{
    AggregateFunction, Expr, Function, Inquiry, Operation, Service, SqlError, SqlState, Type,
    Value, key,
};

const PARTITION_SEED: u64 = 0x7a5b_2236_7996_dcfd;

pub(super) fn define(library: &mut Library) {
    library.lenient("_partition_remainder(int8, any...) -> int8", |a| {
        let modulus = (!a[0].is_null()).then(|| a.integer(0)).transpose()?;
        modulus.map(|it| remainder(&a[1..], it)).transpose()
    });
    library.service(
        "pg_get_partkeydef(oid) -> text",
        Service::Catalog(Inquiry::PartitionKey),
    );
    library.service(
        "pg_get_partition_constraintdef(oid) -> text",
        Service::Catalog(Inquiry::PartitionConstraint),
    );
    library.function("_row_id(any...) -> tid", row_id);
    library.lenient("_row_version(tid, any...) -> tid", row_version);
    library.aggregate("min(tid) -> tid", AggregateFunction::Min);
    library.aggregate("max(tid) -> tid", AggregateFunction::Max);
}

/// A row's key as one number. A hash would fit PostgreSQL's six bytes, but could name two rows.
fn row_id(a: &Arguments<'_>) -> Answer<String> {
    Ok(format!(
        "({},1)",
        num_bigint::BigUint::from_bytes_be(&key::columns(a.iter()))
    ))
}

/// A [`row_id`] whose second number is a hash of the row's values, so that an update changes it.
fn row_version(a: &Arguments<'_>) -> Answer<Value> {
    let Some((key, _)) = a[0].as_text().and_then(|it| it.split_once(',')) else {
        return Ok(Value::Null);
    };
    let hash = xxhash_rust::xxh3::xxh3_64(&crate::row::encode(&a[1..]));
    Ok(format!("{key},{hash})").into())
}

/// Which of `modulus` hash partitions takes these keys.
pub fn remainder(keys: &[Value], modulus: i64) -> Answer<i64> {
    let mut all = 0_u64;
    for key in keys.iter().filter(|it| !it.is_null()) {
        let parts = [hash_of(key)?, 0x49a0_f4dd_15e5_a8e3, all << 54, all >> 7];
        all ^= parts.into_iter().fold(0, u64::wrapping_add);
    }
    all.checked_rem(modulus.cast_unsigned())
        .map(u64::cast_signed)
        .ok_or_else(|| SqlError::new(SqlState::DIVISION_BY_ZERO, "division by zero"))
}

fn hash_of(key: &Value) -> Answer<u64> {
    // An integer hashes alike in every width.
    let of_integer = |it: i64| lookup3(&((it ^ it >> 32 ^ it >> 63) as u32).to_le_bytes());
    Ok(match key {
        Value::Integer(integer) => of_integer(*integer),
        Value::Boolean(truth) => of_integer((*truth).into()),
        Value::Date(date) => of_integer(date.0.into()),
        Value::Timestamp(time) | Value::TimestampTz(time) => of_integer(time.0),
        Value::Text(text) => lookup3(text.as_bytes()),
        Value::Padded(text) => lookup3(text.trimmed().as_bytes()),
        Value::Bytes(bytes) => lookup3(bytes),
        Value::Uuid(bytes) => lookup3(bytes),
        _ => {
            let message = "partitions by the hash of this type are not supported";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
    })
}

fn lookup3(bytes: &[u8]) -> u64 {
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    let add = |state: &mut [u32; 3], block: &[u8]| {
        let words = block.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it));
        state
            .iter_mut()
            .zip(words)
            .for_each(|(it, word)| *it = it.wrapping_add(word));
    };
    let (seed, (blocks, rest)) = (
        PARTITION_SEED.rotate_left(32).to_le_bytes(),
        bytes.as_chunks::<12>(),
    );
    for block in [&seed[..]]
        .into_iter()
        .chain(blocks.iter().map(|it| &it[..]))
    {
        add(&mut state, block);
        for (step, turn) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
            let [own, next, last] = [0, 1, 2].map(|it| (step + it) % 3);
            state[own] = state[own].wrapping_sub(state[last]) ^ state[last].rotate_left(turn);
            state[last] = state[last].wrapping_add(state[next]);
        }
    }
    // The lowest byte of the last word is left empty.
    let mut tail = [0; 12];
    (rest.iter().enumerate()).for_each(|(at, byte)| tail[at + usize::from(at >= 8)] = *byte);
    add(&mut state, &tail);
    for (step, turn) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, last) = ((step + 2) % 3, state[(step + 1) % 3]);
        state[own] = (state[own] ^ last).wrapping_sub(last.rotate_left(turn));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

impl Type {
    /// Whether a table can be partitioned by the hash of its values.
    pub fn has_partition_hash(self) -> bool {
        use Type::{Boolean, Bpchar, Bytea, Date, Text, Timestamp, TimestampTz, Uuid, Varchar};
        self.is_integer()
            || matches!(
                self,
                Boolean | Date | Timestamp | TimestampTz | Text | Varchar | Bpchar | Bytea | Uuid
            )
    }
}

impl Expr {
    /// See [`remainder`].
    pub fn partition_remainder(keys: &[Self], modulus: i64) -> Self {
        let operation =
            Operation::Function(Function::named("_partition_remainder")[0], Type::BigInt);
        Self::Apply(
            operation,
            [&[Self::Constant(modulus.into())], keys].concat(),
        )
    }

    /// The `ctid` of the row that has this [`row_id`](Self::row_id), while it has these values.
    pub fn row_version(row_id: Self, values: impl Iterator<Item = Self>) -> Self {
        Self::Apply(
            Operation::Function(Function::named("_row_version")[0], Type::Tid),
            [row_id].into_iter().chain(values).collect(),
        )
    }

    /// The `ctid` of the row that has this key, whatever its other values.
    pub fn row_id(key: Vec<Self>) -> Self {
        Self::Apply(
            Operation::Function(Function::named("_row_id")[0], Type::Tid),
            key,
        )
    }
}
