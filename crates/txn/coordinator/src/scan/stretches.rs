//! Lets an aggregate over a few large shards read several stretches of each at once.
//!
//! A page must end before the next can be asked for, so a shard would keep one thread busy. But the keys
//! that one page spanned tell how far the next few will reach, if keys are spread evenly, as serial and
//! random ones are. The rest of the span is cut there. Any cut gives the right answer.
//!
//! ```text
//! |- page -|------ a stretch of three pages ------|------ the tail, which is cut again ------|
//! ```

use base::{Direction, KeySpan, TableId};
use types::{Aggregate, Output};

use crate::scan_terms::Scan;

const PAGES_IN_A_STRETCH: u128 = 3;
/// A scan is cut only while it has fewer pages than this on their way.
pub const MAX_PAGES_AT_ONCE: usize = 12;
const TABLE_BYTES: usize = size_of::<TableId>();

/// Whether every row is read, and nothing depends on their order.
pub fn may_cut(scan: &Scan) -> bool {
    let Output::Groups { keys, aggregates } = &scan.selection.output else {
        return false;
    };
    scan.slot.is_none()
        && scan.direction == Direction::Ascending
        && keys.is_empty()
        && aggregates.iter().all(Aggregate::is_compact)
}

/// Where to cut `rest`, which follows a page that began at `began`.
pub fn cut(began: &[u8], rest: &KeySpan) -> Option<Vec<u8>> {
    let ((table, from), (same_table, to)) = (position(began)?, position(&rest.start)?);
    let reach = to.checked_sub(from)?.checked_mul(PAGES_IN_A_STRETCH)?;
    let key = [table, &to.checked_add(reach)?.to_be_bytes()].concat();
    (table == same_table && rest.start < key && key < rest.end).then_some(key)
}

/// A key's table, and the start of the rest as a number. The start of a table is no key.
fn position(key: &[u8]) -> Option<(&[u8], u128)> {
    let (table, rest) = key.split_at_checked(TABLE_BYTES)?;
    let padded = std::array::from_fn(|place| rest.get(place).copied().unwrap_or(0));
    (!rest.is_empty()).then_some((table, u128::from_be_bytes(padded)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_lies_three_pages_ahead_and_strictly_within_the_rest() {
        let key = |id: u64| [7, id, 0].map(u64::to_be_bytes).concat();
        let cut = |began, start, end| {
            cut(
                &key(began),
                &KeySpan {
                    start: key(start),
                    end: key(end),
                },
            )
        };
        assert_eq!(cut(100, 200, 1000), Some(key(500)));
        assert_eq!(cut(100, 200, 500), None);
        assert_eq!(cut(200, 200, 1000), None);
        assert_eq!(cut(0, u64::MAX / 2, u64::MAX), None);
    }
}
