//! How much of its machine this process may use. A container's limits count.

use std::path::{Path, PathBuf};
use std::{fs, thread};

pub fn processors() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

pub fn memory_bytes() -> usize {
    let system = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    // A group with no limit says "max", or has no such file.
    let limit = |path| fs::read_to_string(path).ok()?.trim().parse().ok();
    let limits = limit_files(&groups).into_iter().filter_map(limit);
    limits.fold(
        system.totalram as usize * system.mem_unit as usize,
        usize::min,
    )
}

/// Where the limits would be of these control groups, and of all above them.
fn limit_files(groups: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for line in groups.lines() {
        let (root, group, name) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            ["0", "", group] => ("/sys/fs/cgroup", group, "memory.max"),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"),
            _ => continue,
        };
        let above = Path::new(group.trim_start_matches('/')).ancestors();
        files.extend(above.map(|group| Path::new(root).join(group).join(name)));
    }
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_are_sought_in_either_kind_of_control_group_and_in_its_parents() {
        let expected = [
            "/sys/fs/cgroup/memory/a/memory.limit_in_bytes",
            "/sys/fs/cgroup/memory/memory.limit_in_bytes",
            "/sys/fs/cgroup/b/c/memory.max",
            "/sys/fs/cgroup/b/memory.max",
            "/sys/fs/cgroup/memory.max",
        ];
        let files = limit_files("5:cpu:/x\n4:memory:/a\n0::/b/c\n");
        assert_eq!(files, expected.map(PathBuf::from));
    }
}
