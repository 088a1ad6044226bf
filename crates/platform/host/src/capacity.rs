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
    let file = |(version, folder): (Version, PathBuf)| match version {
        Version::One => folder.join("memory.limit_in_bytes"),
        Version::Two => folder.join("memory.max"),
    };
    Vec::from_iter(group_folders(groups, "memory").into_iter().map(file))
}

/// Linux has two kinds of control group, whose files differ.
#[derive(Clone, Copy)]
pub(crate) enum Version {
    One,
    Two,
}

/// The folders in which `controller` may limit these control groups, and all above them.
pub(crate) fn group_folders(groups: &str, controller: &str) -> Vec<(Version, PathBuf)> {
    let (mounts, mut folders) = (Path::new("/sys/fs/cgroup"), Vec::new());
    for line in groups.lines() {
        let (version, root, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            ["0", "", group] => (Version::Two, mounts.to_owned(), group),
            [_, names, group] if names.split(',').any(|it| it == controller) => {
                (Version::One, mounts.join(controller), group)
            }
            _ => continue,
        };
        let above = Path::new(group.trim_start_matches('/')).ancestors();
        folders.extend(above.map(|group| (version, root.join(group))));
    }
    folders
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
