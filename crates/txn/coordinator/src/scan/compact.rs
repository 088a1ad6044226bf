//! Keeps a wide row's arrays and documents encoded while the row waits to be merged.
//!
//! A merge needs a row from every shard at once, and such a value takes some thirty times more
//! memory than its encoding. Both conversions are made off the thread.

use base::effort::BUDGET;
use base::host::Pool;
use base::{Host, codec};
use bytes::Bytes;
use types::{SortKey, SqlError, Value};

/// Values that have been taken out of one row, each with its place.
pub struct Compacted(Bytes);

impl Compacted {
    /// Leaves nulls in their places. The values that `order` compares stay.
    pub async fn take_from(
        row: &mut [Value],
        order: &[SortKey],
        host: &Host,
    ) -> Result<Option<Self>, SqlError> {
        let mut taken = Vec::new();
        for (place, value) in row.iter_mut().enumerate() {
            let has_parts = matches!(value, Value::Array(_) | Value::Record(_) | Value::Jsonb(_));
            if has_parts && order.iter().all(|key| key.column != place) {
                taken.push((place, std::mem::replace(value, Value::Null)));
            }
        }
        if taken.is_empty() {
            return Ok(None);
        }
        let encode = move || Self(codec::encode(&taken).into());
        Ok(Some(host.compute_in(Pool::Moderate, BUDGET, encode).await?))
    }

    pub async fn put_back(&self, row: &mut [Value], host: &Host) -> Result<(), SqlError> {
        let bytes = self.0.clone();
        let decode = move || codec::decode::<Vec<(usize, Value)>>(&bytes);
        let taken = host.compute_in(Pool::Moderate, BUDGET, decode).await?;
        for (place, value) in taken.map_err(|it| SqlError::internal(it.to_string()))? {
            row[place] = value;
        }
        Ok(())
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}
