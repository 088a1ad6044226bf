//! The little that a store knows of its keys.

use std::cmp::Ordering;

use base::Timestamp;

/// Takes a key of [`Space::History`](crate::Space::History) apart, unless it is too short.
#[inline]
pub fn split_stamp(key: &[u8]) -> Option<(&[u8], Timestamp)> {
    let (row, stamp) = key.split_last_chunk()?;
    Some((row, Timestamp(u64::from_be_bytes(*stamp))))
}

/// The usual order, a word at a time: keys are too short to repay a call of `memcmp`.
#[inline]
pub fn compare(mut left: &[u8], mut right: &[u8]) -> Ordering {
    while let (Some(a), Some(b)) = (left.split_first_chunk(), right.split_first_chunk()) {
        if a.0 != b.0 {
            return u64::from_be_bytes(*a.0).cmp(&u64::from_be_bytes(*b.0));
        }
        (left, right) = (a.1, b.1);
    }
    left.iter().cmp(right)
}
