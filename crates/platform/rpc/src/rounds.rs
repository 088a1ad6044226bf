//! The rounds in which all of a large cluster's coordinators send together.
//!
//! They go by the oracle's clock. So a data node gets every coordinator's frame at about one moment,
//! and logs them in one or two entries, where it would wake, log and sync for each.
//!
//! A round lengthens as replies slow down, which thins the packets that slowed them. Each length is
//! twice the last, so coordinators that disagree still send together.

use std::time::Duration;

use base::Instant;

/// Each length in milliseconds, and the median time for a reply below which it serves.
const LENGTHS: [(u64, u64); 3] = [(3, 2), (6, 4), (12, 24)];
const LONGEST: Duration = Duration::from_millis(24);
/// A round has at least this much for each peer, however fast the network is.
const TIME_FOR_A_PEER: Duration = Duration::from_micros(90);
/// Relays keep a coordinator's peers to about this many.
const MOST_PEERS: usize = 128;
/// How far each reading of the oracle's clock discounts the earlier ones, since clocks drift.
const DRIFT: Duration = Duration::from_micros(5);

#[derive(Clone, Copy)]
pub struct Rounds {
    /// From a frame's leaving to a reply. It is a median, so a few slow peers or locks do not count.
    reply_time: Duration,
    /// What the oracle's clock is ahead of this one by.
    lead: Duration,
}

/// A slow network is assumed, since short rounds would flood one.
impl Default for Rounds {
    fn default() -> Self {
        let (reply_time, lead) = (Duration::from_millis(8), Duration::ZERO);
        Self { reply_time, lead }
    }
}

impl Rounds {
    #[must_use]
    pub fn with_reply_time(self, sample: Duration) -> Self {
        let step = self.reply_time / 256 + Duration::from_micros(2);
        let reply_time = match sample > self.reply_time {
            true => self.reply_time + step,
            false => self.reply_time.saturating_sub(step),
        };
        Self { reply_time, ..self }
    }

    /// The reading that was least delayed is the best.
    #[must_use]
    pub fn with_reading(self, now: Instant, oracle_time: Duration) -> Self {
        let least = oracle_time.saturating_sub(now.since_start);
        let lead = (self.lead.saturating_sub(DRIFT)).clamp(least, least + LONGEST);
        Self { lead, ..self }
    }

    pub fn length(self, peers: usize) -> Duration {
        if let Some(it) = base::knobs::time(base::knobs::ROUND_US) {
            return it;
        }
        let ms = Duration::from_millis;
        let least = TIME_FOR_A_PEER * peers.min(MOST_PEERS) as u32;
        let serves = |&(length, below): &_| ms(length) >= least && self.reply_time < ms(below);
        (LENGTHS.into_iter().find(serves)).map_or(LONGEST, |(length, _)| ms(length))
    }

    /// When the next round of this length begins, for a link that last sent at `sent`. A frame that
    /// left just before a round counts as that round's.
    pub fn next_after(self, sent: Instant, length: Duration) -> Instant {
        let from = sent + length / 8;
        let past = (from.since_start + self.lead).as_nanos() % length.as_nanos();
        from + (length - Duration::from_nanos(past as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn rounds_follow_most_replies_and_not_the_slowest() {
        let after = |rounds: Rounds, usual: u32| {
            let samples = [usual, usual, usual, 900].into_iter().cycle().take(8000);
            samples.fold(rounds, |it, sample| it.with_reply_time(sample * MS))
        };
        let congested = after(Rounds::default(), 30);
        let lengths = [30, 10, 1].map(|usual| after(congested, usual).length(32));
        assert_eq!(lengths, [24 * MS, 12 * MS, 3 * MS]);
        assert_eq!(after(congested, 1).length(1000), 12 * MS);
    }

    #[test]
    fn nodes_whose_clocks_differ_send_at_the_same_moment() {
        for uptime in [5 * MS, 1234 * MS] {
            let now = Instant::default() + uptime;
            let rounds = Rounds::default().with_reading(now, 12_004 * MS);
            let rounds = rounds.with_reading(now, 11_995 * MS);
            assert_eq!(rounds.next_after(now, 12 * MS) - now, 8 * MS + DRIFT);
        }
    }
}
