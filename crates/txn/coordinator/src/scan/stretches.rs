//! Lets an aggregate over a few large shards read several stretches of each at once.
//!
//! A page must end before the next can be asked for, so a shard would keep one thread busy. So when a
//! page comes back full, a *probe* reads one row backwards, to find where the keys end. The rest of the
//! span is cut evenly up to there. That shares out serial and random keys well, and a stretch that
//! proves long is cut again once others have ended. Any cut gives the right answer.
//!
//! ```text
//! |- first page -|--- a stretch ---|--- a stretch ---|--- a stretch ---|  no keys  |
//!                                                                     ^ the probe
//! ```

use base::{Direction, KeySpan};
use types::{Aggregate, Output};

use super::fetch::{Fetches, Request};
use crate::scan_terms::Scan;

/// A scan is cut only while it has fewer pages than this on their way.
const MAX_PAGES_AT_ONCE: usize = 12;
/// How much the first page passes at each shard. A table that is no larger takes one round trip.
pub const FIRST_PAGE_BYTES: usize = 2 << 20;

pub struct Stretches {
    most_for_a_shard: usize,
    /// What waits to be cut, for each probe that is on its way. A probe's lane is its place here, plus one.
    probed: Vec<Option<Request>>,
}

impl Stretches {
    /// `None` unless every row is read, nothing depends on their order, and the shards are few.
    pub fn of(scan: &Scan, shards: usize) -> Option<Self> {
        let Output::Groups { keys, aggregates } = &scan.selection.output else {
            return None;
        };
        let most_for_a_shard = MAX_PAGES_AT_ONCE / shards;
        let suits = most_for_a_shard > 1
            && scan.slot.is_none()
            && scan.direction == Direction::Ascending
            && keys.is_empty()
            && aggregates.iter().all(Aggregate::is_compact);
        suits.then(|| Self {
            most_for_a_shard,
            probed: Vec::new(),
        })
    }

    fn room(&self, fetches: &Fetches) -> usize {
        (MAX_PAGES_AT_ONCE.saturating_sub(fetches.count())).clamp(1, self.most_for_a_shard)
    }

    /// Asks for what follows a full page, by way of a probe if there is room to cut it.
    pub fn go_on(&mut self, rest: Request, fetches: &mut Fetches) {
        let mut probes = fetches.onward(&rest);
        // A shard that has just split is read in two halves already.
        let (Some(mut probe), []) = (probes.pop(), &probes[..]) else {
            return fetches.go_on(&rest);
        };
        if self.room(fetches) == 1 {
            return fetches.go_on(&rest);
        }
        (probe.verb.direction, probe.verb.page_bytes) = (Direction::Descending, 0);
        let place = self.probed.iter().take_while(|it| it.is_some()).count();
        self.probed
            .resize_with(self.probed.len().max(place + 1), || None);
        self.probed[place] = Some(rest);
        fetches.queue(place + 1, probe);
    }

    /// Takes the answer to the probe in `lane`: what it left unread, unless it read all.
    pub fn note_probe(&mut self, lane: usize, unread: Option<&Request>, fetches: &mut Fetches) {
        let mut rest = self.probed[lane - 1].take().expect("a probe answers once");
        let cuts = unread.map(|it| cuts(&it.verb.span, self.room(fetches)));
        for key in cuts.into_iter().flatten() {
            base::rare!("txn: an aggregate's span is cut into stretches");
            let (stretch, tail) = rest.verb.span.cut_before(&key, Direction::Ascending);
            rest.verb.span = stretch;
            fetches.go_on(&rest);
            rest.verb.span = tail;
        }
        fetches.go_on(&rest);
    }
}

/// Ascending keys strictly within `span`, which cut it into at most so many even `parts`.
fn cuts(span: &KeySpan, parts: usize) -> Vec<Vec<u8>> {
    let shared = (span.start.iter().zip(&span.end)).take_while(|(a, b)| a == b);
    let prefix = &span.start[..shared.count()];
    let [from, to] = [&span.start, &span.end].map(|key| {
        let byte = |place| key.get(prefix.len() + place).copied().unwrap_or(0);
        u64::from_be_bytes(std::array::from_fn(byte))
    });
    let step = to.saturating_sub(from) / parts as u64;
    let places = (1..parts as u64).take_while(|_| step > 0);
    (places.map(|it| [prefix, &(from + it * step).to_be_bytes()].concat())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(start: &[u8], end: &[u8]) -> KeySpan {
        KeySpan {
            start: start.to_vec(),
            end: end.to_vec(),
        }
    }

    #[test]
    fn a_span_is_cut_evenly_however_long_a_prefix_its_ends_share() {
        let key = |byte: u8| [&[7; 40][..], &[byte, 0, 0, 0, 0, 0, 0, 0]].concat();
        assert_eq!(cuts(&span(&key(10), &key(90)), 4), [30, 50, 70].map(key));
    }

    #[test]
    fn cuts_ascend_strictly_within_their_span() {
        let fill = |head: &[u8], byte| [head, &[byte; 9]].concat();
        let keys = [
            vec![],
            vec![0],
            vec![1],
            vec![1, 0],
            fill(&[1], 0),
            fill(&[1], 255),
            vec![2],
            fill(&[], 255),
        ];
        for (place, start) in keys.iter().enumerate() {
            for (end, parts) in keys[place + 1..]
                .iter()
                .flat_map(|it| [(it, 1), (it, 2), (it, 12)])
            {
                let cuts = cuts(&span(start, end), parts);
                let all = [start].into_iter().chain(&cuts).chain([end]);
                assert!(
                    cuts.len() < parts && all.is_sorted_by(|a, b| a < b),
                    "{cuts:?}"
                );
            }
        }
    }
}
