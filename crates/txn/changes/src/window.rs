//! How far each lane of a stream reads ahead.
//!
//! A stream stops whenever any lane is empty, so each must hold enough to outlast its shard's slowest answer.
//! Half of the window is divided evenly, and half by how much each shard has lately given. So a busy shard's
//! lane lasts about as long as a quiet one's.

/// The window opens as the stream is read, so that a reader who wants only a few changes fetches little.
const FIRST_BYTES: usize = 8 << 20;
/// At 150,000 transfers a second, this is over half a second of them.
const MAX_BYTES: usize = 32 << 20;
const MIN_SHARE_BYTES: usize = 16 << 10;
/// A shard's pages are smaller than this anyway.
const MAX_SHARE_BYTES: usize = 2 << 20;
/// A lane asks for a page once this part of its share is free.
const FREE_PART: usize = 4;

#[derive(Default)]
pub struct Window {
    /// What each lane has received. All are halved now and then, so that the past counts for less.
    received: Vec<usize>,
    /// Their sum.
    total_bytes: usize,
}

impl Window {
    pub fn note_page(&mut self, lane: usize, bytes: usize) {
        self.received.resize(self.received.len().max(lane + 1), 0);
        self.received[lane] += bytes;
        self.total_bytes += bytes;
        if self.total_bytes > 2 * MAX_BYTES {
            self.received.iter_mut().for_each(|it| *it /= 2);
            self.total_bytes = self.received.iter().sum();
        }
    }

    /// How much one of so many `lanes` should ask for, if anything, while it holds `held_bytes`.
    /// It asks for all that it has room for, so a shard that is slow to answer sends larger pages.
    pub fn page_bytes(&self, lane: usize, lanes: usize, held_bytes: usize) -> Option<usize> {
        let half = self.total_bytes.clamp(FIRST_BYTES, MAX_BYTES) / 2;
        let received = self.received.get(lane).copied().unwrap_or_default();
        let earned = half * received / self.total_bytes.max(half);
        let share = (half / lanes + earned).clamp(MIN_SHARE_BYTES, MAX_SHARE_BYTES);
        share
            .checked_sub(held_bytes)
            .filter(|free| *free >= share / FREE_PART)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What 150,000 transfers a second change in a millisecond.
    const BYTES_A_MILLISECOND: usize = 150 * 350;
    const SHARDS_PAGE_BYTES: usize = 512 << 10;

    /// Drains a backlog at that rate for ten seconds. Each shard has a weight, which is its part of the changes,
    /// and a round trip in milliseconds. Returns how many of the last five seconds' milliseconds found a lane
    /// empty, and the most that the lanes held.
    fn drain(shards: &[(usize, usize)]) -> (usize, usize) {
        let (mut window, count) = (Window::default(), shards.len());
        let weights: usize = shards.iter().map(|it| it.0).sum();
        let needs = Vec::from_iter(shards.iter().map(|it| BYTES_A_MILLISECOND * it.0 / weights));
        let (mut held, mut asked) = (vec![0; count], vec![None; count]);
        let (mut stalls, mut most_bytes) = (0, 0);
        for now in 0..10_000 {
            for (lane, (_, round_trip)) in shards.iter().enumerate() {
                if let Some((_, bytes)) = asked[lane].take_if(|(due, _)| *due <= now) {
                    window.note_page(lane, bytes);
                    held[lane] += bytes;
                }
                let page = window.page_bytes(lane, count, held[lane]);
                asked[lane] =
                    asked[lane].or(page.map(|it| (now + round_trip, it.min(SHARDS_PAGE_BYTES))));
            }
            most_bytes = most_bytes.max(held.iter().sum());
            match held.iter().zip(&needs).all(|(held, need)| held >= need) {
                true => held
                    .iter_mut()
                    .zip(&needs)
                    .for_each(|(held, need)| *held -= need),
                false => stalls += usize::from(now >= 5000),
            }
        }
        (stalls, most_bytes)
    }

    #[test]
    fn no_lane_runs_dry_beside_a_slow_shard_and_a_busy_one_however_many_there_are() {
        for count in [75, 300, 1000] {
            let mut shards = vec![(1, 30); count];
            (shards[0], shards[1]) = ((1, 200), (count / 10, 30));
            let (stalls, most_bytes) = drain(&shards);
            assert_eq!(stalls, 0, "with {count} shards");
            assert!(most_bytes <= MAX_BYTES + MAX_BYTES / 8, "{most_bytes}");
        }
    }
}
