//! Keeps [polling](crate::polling) within a container's quota of processor time.
//!
//! A control group that spends its quota is frozen for the rest of the period, which is usually 100 ms.
//! No thread waits for a core before that happens, so only the group's own accounts can warn of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::capacity::{Version, group_folders};

/// Polling may bring the group's use up to this share of its quota. The rest is for bursts.
const MAX_SHARE: f64 = 0.7;
/// How long a look at the group's use stands.
const LOOK_LIFE: Duration = Duration::from_millis(50);

/// `None` if no quota is set.
static QUOTA: LazyLock<Option<Mutex<Quota>>> = LazyLock::new(|| Quota::find().map(Mutex::new));

/// Whether a thread may poll, which has `polled` for this share of its time, and could for `wanted`.
pub fn affords(polled: f64, wanted: f64) -> bool {
    QUOTA.as_ref().is_none_or(|quota| {
        let mut quota = quota.lock().unwrap_or_else(PoisonError::into_inner);
        quota.look(Instant::now());
        quota.spare.grant(polled, wanted)
    })
}

struct Quota {
    cores: f64,
    group: (Version, PathBuf),
    /// When the group's use was last read, and what it had come to.
    last_look: (Instant, Duration),
    spare: Spare,
}

/// The cores' worth of the quota that threads may yet claim for polling, until the next look.
struct Spare(f64);

impl Quota {
    /// The tightest of those that this process is under.
    fn find() -> Option<Self> {
        let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
        let groups = group_folders(&groups, "cpu").into_iter();
        let limited = groups.filter_map(|group| Some((cores_of(&group)?, group)));
        let (cores, group) = limited.min_by(|one, other| one.0.total_cmp(&other.0))?;
        Some(Self {
            cores,
            last_look: (Instant::now(), used_by(&group)),
            group,
            spare: Spare(0.0),
        })
    }

    fn look(&mut self, now: Instant) {
        let (then, used_then) = self.last_look;
        if now - then >= LOOK_LIFE {
            let used = used_by(&self.group);
            let cores = used.saturating_sub(used_then).div_duration_f64(now - then);
            (self.spare, self.last_look) = (Spare(MAX_SHARE * self.cores - cores), (now, used));
        }
    }
}

impl Spare {
    fn grant(&mut self, polled: f64, wanted: f64) -> bool {
        self.0 += polled;
        let is_granted = wanted <= self.0;
        self.0 -= if is_granted { wanted } else { 0.0 };
        is_granted
    }
}

fn read(folder: &Path, name: &str) -> Option<String> {
    fs::read_to_string(folder.join(name)).ok()
}

fn cores_of((version, folder): &(Version, PathBuf)) -> Option<f64> {
    parse_cores(&match version {
        Version::One => read(folder, "cpu.cfs_quota_us")? + &read(folder, "cpu.cfs_period_us")?,
        Version::Two => read(folder, "cpu.max")?,
    })
}

/// From a quota and its period. A group that has none says `max` or `-1`.
fn parse_cores(text: &str) -> Option<f64> {
    let mut numbers = text.split_whitespace().map(str::parse::<u32>);
    Some(f64::from(numbers.next()?.ok()?) / f64::from(numbers.next()?.ok()?))
}

/// If the group does not say, this process is taken to be all of it.
fn used_by((version, folder): &(Version, PathBuf)) -> Duration {
    let by_group = || match version {
        Version::One => (read(folder, "cpuacct.usage")?.trim().parse().ok()).map(Duration::from_nanos),
        Version::Two => {
            let text = read(folder, "cpu.stat")?;
            let micros = text.lines().find_map(|it| it.strip_prefix("usage_usec "))?;
            micros.parse().ok().map(Duration::from_micros)
        }
    };
    by_group().unwrap_or_else(|| Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_is_read_from_either_kind_of_control_group() {
        assert_eq!(parse_cores("250000 100000\n"), Some(2.5));
        assert_eq!(parse_cores("50000\n100000\n"), Some(0.5));
        for unlimited in ["max 100000\n", "-1\n100000\n", ""] {
            assert_eq!(parse_cores(unlimited), None);
        }
    }

    #[test]
    fn threads_start_polling_only_while_all_that_they_could_use_is_spare() {
        let mut spare = Spare(1.5);
        assert_eq!([(); 3].map(|()| spare.grant(0.0, 0.6)), [true, true, false]);
    }

    #[test]
    fn only_as_many_threads_stop_polling_as_bring_the_group_within_its_share() {
        let mut spare = Spare(-0.7);
        assert_eq!([(); 3].map(|()| spare.grant(0.5, 0.5)), [false, false, true]);
    }
}
