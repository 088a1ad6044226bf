//! The queue of notifications: numbered pages, and a head that says where they end. All are in one slot.
//!
//! A transaction locks the head from just before its commit, so pages are in the order of their commits.
//! It also deletes a few old ones.

use std::ops::Range;
use std::time::Duration;

use base::{Key, TableId, Timestamp, codec};
use bytes::Bytes;
use coordinator::{Aim, Change, Coordinator, Mode, Transaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::{SqlError, Value, key, row};

use crate::Failure;

/// A page is kept for at least this long, for a coordinator that is cut off.
const RETENTION: Duration = Duration::from_secs(300);
/// A page ends once it has this much.
const PAGE_BYTES: usize = 32 << 10;
/// A commit deletes at most this many pages more than it adds.
const EXTRA_DELETES: i64 = 16;
const HEAD: i64 = -1;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Notification {
    pub(super) database: u32,
    /// The process ID of the session that sent it.
    pub sender: i32,
    pub channel: String,
    pub payload: String,
}

impl Notification {
    pub(super) fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.channel.len() + self.payload.len()
    }
}

/// Says which pages exist. `first <= expired <= marked <= end`.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    /// The oldest page that has not been deleted.
    first: i64,
    /// The pages before this may be deleted.
    expired: i64,
    /// What `end` was at `marked_at`. That is the oracle's time, since coordinators' clocks need not agree.
    marked: i64,
    marked_at: Duration,
    /// The number that the next page will have.
    end: i64,
}

impl Head {
    /// Whether the pages before `marked` have been kept for long enough. A time that is far before
    /// `marked_at` counts too, since the queue may have been restored from another cluster's backup.
    fn is_due(&self, now: Duration) -> bool {
        now.abs_diff(self.marked_at) >= RETENTION
    }

    /// Returns the pages to delete, and those to write.
    fn grow(&mut self, pages: i64, now: Duration) -> (Range<i64>, Range<i64>) {
        if self.is_due(now) {
            (self.expired, self.marked, self.marked_at) = (self.marked, self.end, now);
        }
        let old = self.first..self.expired.min(self.first + pages + EXTRA_DELETES);
        let new = self.end..self.end + pages;
        (self.first, self.end) = (old.end, new.end);
        (old, new)
    }
}

/// `txn` must be about to commit, since all others that notify wait for it from here on.
pub async fn append<'a>(
    coordinator: &Coordinator,
    txn: &mut Transaction,
    notifications: impl Iterator<Item = &'a Notification>,
) -> Result<(), Failure> {
    let pages = paginate(notifications);
    let head = match base::planted!("notify-without-the-lock") {
        true => txn.get(&[key_of(HEAD)]).await?.remove(0),
        false => {
            let lock = Change::lock(Mode::Update, Aim::Key);
            txn.write(vec![(key_of(HEAD), lock)]).await?[0]
                .row()
                .cloned()
        }
    };
    let mut head = decode_head(head)?;
    let mut now = time_of(txn.snapshot());
    if head.is_due(now) {
        // The transaction may have begun long ago.
        now = time_of(coordinator.begin_beside_locks().await?.snapshot());
    }
    let (old, new) = head.grow(pages.len() as i64, now);
    let rows = (new.zip(pages).chain([(HEAD, encode(&head))]))
        .map(|(number, row)| (number, Some(row)))
        .chain(old.map(|number| (number, None)));
    let changes = rows.map(|(number, row)| (key_of(number), Change::Put(row)));
    txn.write(changes.collect()).await?;
    Ok(())
}

/// The number that the next page will have.
pub async fn end(txn: &Transaction) -> Result<i64, Failure> {
    Ok(decode_head(txn.get(&[key_of(HEAD)]).await?.remove(0))?.end)
}

/// `None` stands for a page that has been deleted.
pub async fn read(
    txn: &Transaction,
    pages: Range<i64>,
) -> Result<Vec<Option<Vec<Notification>>>, Failure> {
    let rows = txn.get(&Vec::from_iter(pages.map(key_of))).await?;
    let pages = rows.iter().map(|row| row.as_ref().map(decode).transpose());
    Ok(pages.collect::<Result<_, _>>()?)
}

fn time_of(timestamp: Timestamp) -> Duration {
    Duration::from_nanos(timestamp.0)
}

fn paginate<'a>(notifications: impl Iterator<Item = &'a Notification>) -> Vec<Bytes> {
    let (mut notifications, mut pages) = (notifications.peekable(), Vec::new());
    while notifications.peek().is_some() {
        let (mut page, mut bytes) = (Vec::new(), 0);
        while let Some(next) = notifications.next_if(|_| bytes < PAGE_BYTES) {
            bytes += next.size_bytes();
            page.push(next);
        }
        base::effort::progress(bytes);
        pages.push(encode(&page));
    }
    pages
}

fn key_of(number: i64) -> Key {
    key::encode(TableId::NOTIFICATIONS, [&Value::Integer(0), &number.into()])
}

fn encode(record: &impl Serialize) -> Bytes {
    row::encode(&[Value::from(codec::encode(record))])
}

fn decode_head(row: Option<Bytes>) -> Result<Head, SqlError> {
    row.as_ref().map_or_else(|| Ok(Head::default()), decode)
}

fn decode<T: DeserializeOwned>(row: &Bytes) -> Result<T, SqlError> {
    let record = match &row::decode(row)?[..] {
        [Value::Bytes(bytes)] => codec::decode(bytes).ok(),
        _ => None,
    };
    record.ok_or_else(|| SqlError::internal("the queue of notifications is damaged"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_kept_for_the_retention_and_the_queue_stays_level() {
        let (mut head, retention) = (Head::default(), RETENTION.as_secs() as i64);
        for second in 0..10 * retention {
            let (deleted, written) = head.grow(1, Duration::from_secs(second as u64));
            assert_eq!(written, second..second + 1);
            assert!(deleted.into_iter().all(|it| second - it > retention));
            assert!(head.end - head.first <= 2 * retention);
        }
    }
}
