//! Adds up the time for which cores are idle, for threads that would like to [poll](crate::polling).
//!
//! Threads that sleep are woken now here and now there, so half a machine may be idle though no one core is.

use std::fs;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel counts idle time in hundredths of a second, so two looks are at least this far apart.
const MIN_SPAN: Duration = Duration::from_millis(45);
/// Two that are further apart than this say nothing of the present.
const MAX_SPAN: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(10);

/// One for the process, so that its threads share the looks, and do not all count on the same core.
static SURVEY: Mutex<Survey> = Mutex::new(Survey::NONE);

struct Survey {
    /// When that was, and how long each core that the process may use had been idle by then.
    last_look: Option<(Instant, Vec<(usize, u32)>)>,
    /// How many cores' worth of time was idle between the last two looks.
    idle: usize,
    /// How many of those have been claimed since.
    claimed: usize,
}

/// For a thread that would begin to poll: whether this process's cores have lately been idle for as long as
/// one whole core, beyond those that its other threads have claimed.
pub fn claim_one() -> bool {
    let mut survey = survey();
    let is_any_left = survey.claimed < survey.idle;
    survey.claimed += usize::from(is_any_left);
    is_any_left
}

/// For a thread that polls already, and so would take no more by going on.
pub fn is_any_left() -> bool {
    survey().idle > 0
}

fn survey() -> MutexGuard<'static, Survey> {
    let mut survey = SURVEY.lock().unwrap_or_else(PoisonError::into_inner);
    let now = Instant::now();
    if (survey.last_look.as_ref()).is_none_or(|(then, _)| now - *then >= MIN_SPAN) {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let table = fs::read_to_string("/proc/stat").unwrap_or_default();
        survey.look(&table, &allowed, now);
    }
    survey
}

impl Survey {
    const NONE: Self = Self {
        last_look: None,
        idle: 0,
        claimed: 0,
    };

    fn look(&mut self, table: &str, allowed: &CpuSet, now: Instant) {
        let is_allowed = |&(core, _): &(usize, u32)| core < CpuSet::MAX_CPU && allowed.is_set(core);
        let ticks = Vec::from_iter(table.lines().filter_map(idle_ticks).filter(is_allowed));
        let last_look = self.last_look.take().filter(|it| now - it.0 <= MAX_SPAN);
        self.claimed = 0;
        self.idle = last_look.map_or(0, |(then, before)| {
            let pairs = (before.iter().zip(&ticks)).filter(|(before, after)| before.0 == after.0);
            let idle = pairs.map(|(before, after)| TICK * after.1.saturating_sub(before.1));
            // Each core's count may be a tick short.
            (idle.sum::<Duration>() + TICK).div_duration_f64(now - then) as usize
        });
        self.last_look = Some((now, ticks));
    }
}

/// A core's number and its idle time, from its line in `/proc/stat`.
fn idle_ticks(line: &str) -> Option<(usize, u32)> {
    let mut fields = line.split(' ');
    let core = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
    let mut times = fields.skip(3).map(str::parse::<u64>);
    let (idle, awaiting_disk) = (times.next()?.ok()?, times.next()?.ok()?);
    Some((core, (idle + awaiting_disk) as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_idle_time_of_allowed_cores_between_two_recent_looks_is_added_up() {
        let table = |[first, second, third]: [u32; 3]| {
            format!(
                "cpu  9 0 9 999 0\ncpu0 9 0 9 {first} 0\ncpu1 9 0 9 {second} 0\ncpu2 9 0 9 0 {third}\nintr 5"
            )
        };
        let (mut survey, mut allowed, start) = (Survey::NONE, CpuSet::new(), Instant::now());
        [1, 2].into_iter().for_each(|core| allowed.set(core));
        let mut look = |ticks, idle| {
            survey.look(&table(idle), &allowed, start + TICK * ticks);
            survey.idle
        };
        assert_eq!(look(0, [0, 0, 0]), 0);
        assert_eq!(look(5, [5, 2, 4]), 1);
        assert_eq!(look(10, [10, 7, 9]), 2);
        assert_eq!(look(15, [15, 9, 12]), 1, "two cores, each half idle");
        assert_eq!(look(20, [20, 10, 13]), 0);
        assert_eq!(look(500, [500, 497, 499]), 0);
    }
}
