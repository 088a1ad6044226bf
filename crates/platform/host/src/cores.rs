//! Keeps a node's threads off a core that is busy with a device's interrupts.
//!
//! A disk with one queue interrupts one core, and the scheduler draws whichever threads that wakes
//! to the same core. A busy thread runs at half speed there, never sleeps, and so is never moved.

use rustix::thread::{sched_getaffinity, sched_setaffinity};

/// With fewer cores than this, none can be spared.
const MIN_CORES: u32 = 8;

/// Applies to this thread, and to those that it starts. If anything is amiss, it does nothing.
pub fn avoid_interrupted_core() {
    let table = std::fs::read_to_string("/proc/interrupts").unwrap_or_default();
    if let Some(core) = most_interrupted(&table)
        && let Ok(mut allowed) = sched_getaffinity(None)
        && allowed.count() >= MIN_CORES
    {
        allowed.unset(core);
        if let Err(error) = sched_setaffinity(None, &allowed) {
            tracing::debug!("cannot keep off core {core}: {error}");
        }
    }
}

/// The core that has taken more of the devices' interrupts than all the others together.
fn most_interrupted(table: &str) -> Option<usize> {
    let mut lines = table.lines();
    let cores: Vec<_> = lines.next()?.split_whitespace().collect();
    let mut totals = vec![0; cores.len()];
    // The lines of devices are numbered, and those of timers and the like are named.
    for line in lines.filter(|line| line.trim_start().starts_with(|c: char| c.is_ascii_digit())) {
        for (total, count) in totals.iter_mut().zip(line.split_whitespace().skip(1)) {
            *total += count.parse::<u64>().ok()?;
        }
    }
    let half = totals.iter().sum::<u64>() / 2;
    let busiest = totals.iter().position(|total| *total > half)?;
    let core = cores[busiest].strip_prefix("CPU")?.parse().ok();
    core.filter(|core| *core < rustix::thread::CpuSet::MAX_CPU)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_that_takes_most_of_the_devices_interrupts_is_avoided() {
        let table = |disk: &str| {
            format!(
                "  CPU0 CPU1 CPU3\n 36: {disk} MSI disk\n 38: 9 9 0 MSI net\nLOC: 900 0 0 timer"
            )
        };
        assert_eq!(most_interrupted(&table("0 0 70")), Some(3));
        assert_eq!(most_interrupted(&table("20 20 30")), None);
        assert_eq!(most_interrupted(""), None);
    }
}
