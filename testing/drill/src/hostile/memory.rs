//! Watches that no node takes more than twice its `--memory`.

use std::collections::BTreeMap;
use std::{env, fmt, fs};

use anyhow::{Result, anyhow};
use bytesize::ByteSize;

/// What the nodes that the drill starts have, unless the environment says otherwise.
const DEFAULT: ByteSize = ByteSize::gib(1);
/// A node with less has the leeway of one with this much, since a row may be as wide on either.
const LEAST_SCALE: ByteSize = ByteSize::mib(512);

pub struct Memory {
    most: ByteSize,
    peaks: BTreeMap<String, ByteSize>,
}

impl Memory {
    pub fn from_environment() -> Result<Self> {
        let each = env::var("LEDGERLINE_MEMORY").map_or(Ok(DEFAULT), |it| it.parse());
        let each = each.map_err(|error| anyhow!("LEDGERLINE_MEMORY: {error}"))?;
        Ok(Self {
            most: each + each.max(LEAST_SCALE),
            peaks: BTreeMap::new(),
        })
    }

    /// The system keeps each process's peak, so none is missed between two looks.
    pub fn look_at(&mut self, processes: Vec<(String, u32)>) {
        for (name, pid) in processes {
            let status = fs::read_to_string(format!("/proc/{pid}/status"));
            self.note(name, &status.unwrap_or_default());
        }
    }

    fn note(&mut self, name: String, status: &str) {
        let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:"));
        if let Some(kib) = peak.and_then(|it| it.trim_end_matches("kB").trim().parse().ok()) {
            self.peaks.insert(name, ByteSize::kib(kib));
        }
    }

    pub fn breaches(&self) -> Vec<String> {
        let greedy = self.peaks.iter().filter(|(_, peak)| **peak > self.most);
        Vec::from_iter(greedy.map(|(name, peak)| format!("{name} took {peak} of memory")))
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let peaks = self.peaks.iter().map(|(name, it)| format!("{name} {it}"));
        let peaks = Vec::from_iter(peaks).join(", ");
        write!(out, "Peak memory, of at most {}: {peaks}", self.most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peak_past_the_bound_is_a_breach_even_once_its_node_has_gone() {
        let (most, peaks) = (ByteSize::gib(2), BTreeMap::new());
        let mut memory = Memory { most, peaks };
        memory.note("data-1".into(), "VmHWM:\t 2097152 kB\nVmRSS:\t 9 kB\n");
        memory.note("data-2".into(), "VmHWM:\t 3145728 kB\nVmRSS:\t 9 kB\n");
        memory.note("data-2".into(), "");
        assert_eq!(memory.breaches(), ["data-2 took 3.0 GiB of memory"]);
    }
}
