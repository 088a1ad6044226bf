//! Decides whether this node is slow, from its own delays and those that its neighbours report.
//!
//! - Slowness is relative. If all are slow alike, as in an overload, nobody is.
//! - It must last. One stall, however long, is a single sample, and a median ignores it.
//! - It must not spread. A sick node's leads load its neighbours, so a node that has a sick
//!   neighbour needs far stronger evidence against itself.
//! - It is not soon forgotten. A node that is slow only while it leads would otherwise take its
//!   leads back and lose them for ever, so each relapse doubles the wait.
//! - In a wide cluster, where the rest hardly notice one node's leads, a mere [straggler](super::lag) is slow too.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::lag::Lag;
use crate::{Delays, Sickness};

/// A node's delays are the medians of this many samples.
const SAMPLES: usize = 5;
/// No delay below this is worth moving a lead for.
pub const MARGIN: Duration = Duration::from_millis(20);
/// A node is slow if its delay exceeds this many times its neighbours', plus the margin,
const RATIO: u32 = 3;
/// for this much longer than it does not.
const SUSTAINED: Duration = Duration::from_millis(1500);
/// The ratios of mean delays above which a node straggles: as a rule, beside a sick neighbour, and once it is slow.
const STRAGGLING: f64 = 2.0;
const STRAGGLING_BESIDE_SICK: f64 = 3.0;
const STILL_STRAGGLING: f64 = 1.5;
/// The most that one sample counts for, so that a node that was frozen is not judged on waking.
const LONGEST_STEP: Duration = Duration::from_millis(500);
/// How long a node must be as quick as the others before it may lead again: at first, and at most.
const FIRST_PROBATION: Duration = Duration::from_secs(20);
const LAST_PROBATION: Duration = Duration::from_secs(640);
/// A node that has been well for this long starts again from the first probation.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// What a node tells its neighbours of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vitals {
    pub delay: Duration,
    /// Whether it avoids leading, for this reason or any other.
    pub is_sick: bool,
}

#[derive(Default)]
pub struct Verdict {
    samples: VecDeque<Delays>,
    /// The median delay of the neighbours that are well, as last heard.
    usual: Duration,
    /// Kept only in a wide cluster.
    lag: Option<Lag>,
    /// Rises while the node is over the limit and falls while it is not, up to [`SUSTAINED`].
    suspicion: Duration,
    /// For how long the node has been quick. While it is well, for how long it has been that.
    quick_for: Duration,
    is_slow: bool,
    /// Its mean delay and its neighbours' when it last fell ill, in a wide cluster.
    means: Option<(Duration, Duration)>,
    /// The wait that its last spell of slowness earned, until that is forgiven.
    probation: Option<Duration>,
}

impl Verdict {
    pub fn set_wide(&mut self, is_wide: bool) {
        self.lag = is_wide.then(|| self.lag.take().unwrap_or_default());
    }

    /// Takes in a `sample` that comes `step` after the last.
    pub fn observe(&mut self, sample: Delays, step: Duration, neighbours: &[Vitals]) {
        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        let well = neighbours.iter().filter(|it| !it.is_sick);
        let usual = median(well.map(|it| it.delay));
        // With no neighbour that is well, there is nobody to be slower than.
        self.usual = usual.unwrap_or(self.delays().total());
        if let Some(lag) = &mut self.lag {
            lag.observe(sample.total(), usual.unwrap_or(sample.total()));
        }
        let step = step.min(LONGEST_STEP);
        match self.is_slow {
            true => self.convalesce(step),
            false => self.suspect(step, neighbours.iter().any(|it| it.is_sick)),
        }
    }

    pub fn delays(&self) -> Delays {
        let of = |part: fn(&Delays) -> Duration| median(self.samples.iter().map(part));
        Delays {
            round_trip: of(|it| it.round_trip).unwrap_or_default(),
            sync: of(|it| it.sync).unwrap_or_default(),
        }
    }

    /// The worse of its median and its latest sample.
    pub fn vitals(&self) -> Vitals {
        let latest = self.samples.back().copied().unwrap_or_default();
        Vitals {
            delay: self.delays().total().max(latest.total()),
            is_sick: self.is_slow,
        }
    }

    pub fn sickness(&self) -> Option<Sickness> {
        self.is_slow.then(|| match self.quick_for.is_zero() {
            true => self.evidence(),
            false => Sickness::Recovering,
        })
    }

    /// A straggler's medians are ordinary, so it shows the means that condemned it.
    fn evidence(&self) -> Sickness {
        let (delays @ Delays { sync, .. }, usual) = (self.delays(), self.usual);
        match self.means.filter(|(own, _)| *own > delays.total()) {
            Some((own, usual)) => {
                let round_trip = own - sync;
                Sickness::Slow(Delays { round_trip, sync }, usual)
            }
            None => Sickness::Slow(delays, usual),
        }
    }

    fn suspect(&mut self, step: Duration, has_sick_neighbour: bool) {
        let (ratio, margin, lag) = match has_sick_neighbour {
            false => (RATIO, MARGIN, STRAGGLING),
            true => (2 * RATIO, 4 * MARGIN, STRAGGLING_BESIDE_SICK),
        };
        self.suspicion = match self.exceeds(ratio, margin, lag) {
            true => self.suspicion + step,
            false => self.suspicion.saturating_sub(step),
        };
        self.quick_for += step;
        self.probation.take_if(|_| self.quick_for >= FORGIVEN_AFTER);
        if self.suspicion >= SUSTAINED {
            let doubled = self.probation.map(|last| LAST_PROBATION.min(last * 2));
            self.probation = doubled.or(Some(FIRST_PROBATION));
            self.means = self.lag.as_ref().map(Lag::means);
            self.change_to(true);
        }
    }

    /// The limit is lower than the one for falling ill, so that a node near either stays as it is.
    fn convalesce(&mut self, step: Duration) {
        self.quick_for = match self.exceeds(RATIO - 1, MARGIN / 2, STILL_STRAGGLING) {
            false => self.quick_for + step,
            true => self.quick_for.saturating_sub(step * RATIO),
        };
        if Some(self.quick_for) >= self.probation {
            self.change_to(false);
        }
    }

    fn exceeds(&self, ratio: u32, margin: Duration, lag: f64) -> bool {
        self.delays().total() > self.usual.saturating_mul(ratio).saturating_add(margin)
            || self.lag.as_ref().is_some_and(|it| it.exceeds(lag))
    }

    fn change_to(&mut self, is_slow: bool) {
        self.is_slow = is_slow;
        (self.suspicion, self.quick_for) = Default::default();
    }
}

/// Of an even number, the lower of the middle two.
fn median(delays: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut delays: Vec<_> = delays.collect();
    delays.sort_unstable();
    delays.get(delays.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    fn well(ms: u64) -> Vitals {
        let (delay, is_sick) = (Duration::from_millis(ms), false);
        Vitals { delay, is_sick }
    }

    fn slow(ms: u64) -> Vitals {
        let is_sick = true;
        Vitals {
            is_sick,
            ..well(ms)
        }
    }

    fn sample(ms: u64) -> Delays {
        let (round_trip, sync) = (Duration::from_millis(ms), Duration::ZERO);
        Delays { round_trip, sync }
    }

    /// After how many whole seconds of such samples the verdict changes, if within a quarter of an hour.
    fn changes_after(verdict: &mut Verdict, ms: u64, neighbours: &[Vitals]) -> Option<u32> {
        let was_slow = verdict.is_slow;
        let step = (1..9000).find(|_| {
            verdict.observe(sample(ms), STEP, neighbours);
            verdict.is_slow != was_slow
        });
        step.map(|steps| steps / 10)
    }

    fn is_ever_slow(ms: u64, neighbours: &[Vitals]) -> bool {
        changes_after(&mut Verdict::default(), ms, neighbours).is_some()
    }

    #[test]
    fn a_node_is_slow_only_beside_neighbours_that_are_much_quicker() {
        assert!(is_ever_slow(150, &[well(10), well(15)]));
        assert!(!is_ever_slow(15, &[well(1), well(1)]));
        assert!(!is_ever_slow(500, &[well(300), well(400)]));
        assert!(!is_ever_slow(150, &[well(1), well(100), well(120)]));
        assert!(!is_ever_slow(150, &[]));
    }

    #[test]
    fn a_node_that_took_a_slow_neighbours_leads_does_not_readily_pass_them_on() {
        assert!(is_ever_slow(70, &[well(10), well(10)]));
        assert!(!is_ever_slow(70, &[well(10), slow(10)]));
        assert!(is_ever_slow(150, &[well(10), slow(150)]));
    }

    #[test]
    fn stalls_that_pass_count_for_nothing_however_long() {
        let mut verdict = Verdict::default();
        for ms in [1, 1, 1, 5000, 5000].repeat(100) {
            verdict.observe(sample(ms), STEP + sample(ms).total(), &[well(1)]);
            assert_eq!(verdict.sickness(), None);
        }
    }

    #[test]
    fn only_a_wide_cluster_minds_a_straggler_and_none_minds_a_rare_stall() {
        let is_ever_slow = |is_wide, pattern: &[u64], usual| {
            let mut verdict = Verdict::default();
            verdict.set_wide(is_wide);
            pattern.repeat(50).into_iter().any(|ms| {
                verdict.observe(sample(ms), STEP, &[well(usual)]);
                verdict.is_slow
            })
        };
        let (straggler, mut stalled) = ([4, 4, 4, 30, 30], [4; 50]);
        stalled[..2].fill(5000);
        assert!(is_ever_slow(true, &straggler, 4));
        assert!(!is_ever_slow(false, &straggler, 4));
        assert!(!is_ever_slow(true, &straggler, 12));
        assert!(!is_ever_slow(true, &stalled, 4));
    }

    #[test]
    fn a_straggler_shows_delays_that_are_worse_than_its_neighbours() {
        let mut verdict = Verdict::default();
        verdict.set_wide(true);
        for ms in [4, 4, 4, 30, 30].repeat(50) {
            verdict.observe(sample(ms), STEP, &[well(4)]);
        }
        let Some(Sickness::Slow(delays, usual)) = verdict.sickness() else {
            panic!("it is not slow");
        };
        assert!(delays.total() > 2 * usual, "{delays:?} beside {usual:?}");
    }

    #[test]
    fn each_relapse_doubles_the_probation_until_a_long_spell_of_health() {
        let (mut verdict, neighbours) = (Verdict::default(), [well(1), well(1)]);
        let relapse = |verdict: &mut Verdict| {
            assert_eq!(changes_after(verdict, 150, &neighbours), Some(1));
            changes_after(verdict, 1, &neighbours).unwrap()
        };
        assert_eq!(
            [(); 7].map(|()| relapse(&mut verdict)),
            [20, 40, 80, 160, 320, 640, 640]
        );
        assert_eq!(changes_after(&mut verdict, 1, &neighbours), None);
        assert_eq!(relapse(&mut verdict), 20);
    }

    #[test]
    fn a_node_between_the_two_limits_stays_as_it_is() {
        let (mut verdict, neighbours) = (Verdict::default(), [well(5), well(5)]);
        assert_eq!(changes_after(&mut verdict, 30, &neighbours), None);
        changes_after(&mut verdict, 150, &neighbours).unwrap();
        assert_eq!(changes_after(&mut verdict, 30, &neighbours), None);
    }
}
