//! Finds a core that nobody is using.

use std::fs;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use rustix::thread::CpuSet;

/// The kernel counts idle time in hundredths of a second, so two looks are at least this far apart.
const MIN_SPAN: Duration = Duration::from_millis(45);
/// Two that are further apart than this say nothing of the present.
const MAX_SPAN: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(10);

/// One for the process, so that its threads share the looks, and choose different cores.
static SURVEY: Mutex<Survey> = Mutex::new(Survey {
    last_look: None,
    idle: Vec::new(),
});

struct Survey {
    /// When that was, and how long each core had been idle by then.
    last_look: Option<(Instant, Vec<(usize, u32)>)>,
    /// The cores that were mostly idle between the last two looks, and have not been taken since.
    idle: Vec<usize>,
}

/// One of the `allowed` cores that has lately been idle. It is drawn by lot, since other processes may be choosing too.
pub fn take(allowed: &CpuSet, now: Instant) -> Option<usize> {
    let mut survey = SURVEY.lock().unwrap_or_else(PoisonError::into_inner);
    if (survey.last_look.as_ref()).is_none_or(|(then, _)| now - *then >= MIN_SPAN) {
        survey.look(&fs::read_to_string("/proc/stat").unwrap_or_default(), now);
    }
    survey.idle.retain(|&it| it < CpuSet::MAX_CPU && allowed.is_set(it));
    let place = (getrandom::u32().ok()? as usize).checked_rem(survey.idle.len())?;
    Some(survey.idle.swap_remove(place))
}

impl Survey {
    fn look(&mut self, table: &str, now: Instant) {
        let ticks = Vec::from_iter(table.lines().filter_map(idle_ticks));
        self.idle.clear();
        if let Some((then, before)) = self.last_look.take().filter(|it| now - it.0 <= MAX_SPAN) {
            let is_idle = |((core, before), (same, after)): &(&(usize, u32), &(usize, u32))| {
                core == same && TICK * after.wrapping_sub(*before) >= (now - then) * 3 / 4
            };
            (self.idle).extend(before.iter().zip(&ticks).filter(is_idle).map(|it| it.0.0));
        }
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
