//! The limits that control groups put on this process: its own group's, and those of every group above it.
//!
//! A container sees its group as the root. A unit of systemd, or a pod that shares its host's view, is several levels
//! down, and its limit may be on a slice above it. Both versions of the interface are read, since a machine may have a mix.

use std::fs;
use std::path::{Component, Path, PathBuf};
use std::sync::LazyLock;

/// The tightest of each kind, if there is any.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub memory_bytes: Option<u64>,
    /// Rounded down, since threads beyond a quota are stalled. At least 1.
    pub cores: Option<usize>,
}

impl Limits {
    /// As they were when they were first asked for.
    pub fn of_process() -> Limits {
        static LIMITS: LazyLock<Limits> = LazyLock::new(|| Limits::read(Path::new("/")));
        *LIMITS
    }

    /// `root` has the folders `proc` and `sys`.
    fn read(root: &Path) -> Limits {
        let groups = groups(root);
        // Past `memory.high` a process is slowed to a crawl, which is no better than being killed.
        let files = ["memory.max", "memory.high", "memory.limit_in_bytes"];
        let memory = groups.iter().flat_map(|group| files.map(|file| text(group, file).trim().parse().ok()));
        Limits {
            memory_bytes: memory.flatten().min(),
            cores: groups.iter().filter_map(|group| cores(group)).min(),
        }
    }
}

/// Empty if there is no such file.
fn text(folder: &Path, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(folder.join(file)).unwrap_or_default()).into()
}

/// With no quota, the first word is `max` or `-1`.
fn cores(group: &Path) -> Option<usize> {
    let words = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"].map(|file| text(group, file)).join(" ");
    let mut numbers = words.split_whitespace().map(|word| word.parse::<usize>().ok());
    Some(numbers.next()??.checked_div(numbers.next()??)?.max(1))
}

/// The folders of the process's groups and of their ancestors, in every hierarchy that is mounted.
fn groups(root: &Path) -> Vec<PathBuf> {
    let (mounts, memberships) = (text(root, "proc/self/mountinfo"), text(root, "proc/self/cgroup"));
    let mut groups = Vec::new();
    for mount in mounts.lines().filter_map(Mount::parse) {
        let top = root.join(mount.point.trim_start_matches('/'));
        let own = memberships.lines().filter_map(|line| mount.locate(line));
        groups.extend(own.flat_map(Path::ancestors).map(|group| top.join(group)));
    }
    groups
}

struct Mount<'a> {
    /// The group that is at the mount point.
    top: String,
    point: String,
    /// `None` in version 2, which has one hierarchy for all.
    controllers: Option<&'a str>,
}

impl Mount<'_> {
    fn parse(line: &str) -> Option<Mount<'_>> {
        let (mount, system) = line.split_once(" - ")?;
        let controllers = match Vec::from_iter(system.split(' '))[..] {
            ["cgroup2", ..] => None,
            ["cgroup", _, options] => Some(options),
            _ => return None,
        };
        let mut paths =
            mount.split(' ').skip(3).map(|path| path.replace("\\040", " ").replace("\\134", "\\"));
        Some(Mount { top: paths.next()?, point: paths.next()?, controllers })
    }

    /// Where the group of a line of `/proc/self/cgroup` is, if it is below this mount point.
    fn locate<'a>(&self, membership: &'a str) -> Option<&'a Path> {
        let (controllers, group) = membership.split_once(':')?.1.split_once(':')?;
        let is_of_hierarchy = match self.controllers {
            None => controllers.is_empty(),
            Some(mounted) => controllers.split(',').any(|one| mounted.split(',').any(|it| it == one)),
        };
        let below = Path::new(group).strip_prefix(&self.top).ok()?;
        (is_of_hierarchy && below.components().all(|part| part != Component::ParentDir)).then_some(below)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_2: &str =
        "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n30 22 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw\n";

    /// The files are below `/sys/fs/cgroup`.
    fn limits(mounts: &str, memberships: &str, files: &[(&str, &str)]) -> (Option<u64>, Option<usize>) {
        let root = tempfile::tempdir().unwrap();
        let files = files.iter().map(|&(path, text)| (format!("sys/fs/cgroup/{path}"), text));
        for (path, text) in
            files.chain([("proc/self/mountinfo".into(), mounts), ("proc/self/cgroup".into(), memberships)])
        {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        }
        let Limits { memory_bytes, cores } = Limits::read(root.path());
        (memory_bytes, cores)
    }

    #[test]
    fn the_tightest_limit_counts_at_whichever_level_it_is_set() {
        let levels = ["", "games.slice/", "games.slice/unzoned.service/"];
        for tightest in levels {
            let files = levels.into_iter().chain(["other.slice/"]).flat_map(|level| {
                let [memory, cpu] = match level {
                    "other.slice/" => ["1", "1 100000"],
                    _ if level == tightest => ["4000", "250000 100000"],
                    _ => ["9000", "max 100000"],
                };
                [(format!("{level}memory.max"), memory), (format!("{level}cpu.max"), cpu)]
            });
            let files = Vec::from_iter(files);
            let files = Vec::from_iter(files.iter().map(|(path, text)| (path.as_str(), *text)));
            assert_eq!(limits(VERSION_2, "0::/games.slice/unzoned.service", &files), (Some(4000), Some(2)));
        }
    }

    #[test]
    fn a_soft_limit_counts_and_a_fraction_of_a_core_is_one() {
        let files = [("memory.max", "max"), ("memory.high", "700"), ("cpu.max", "10000 100000")];
        assert_eq!(limits(VERSION_2, "0::/", &files), (Some(700), Some(1)));
    }

    #[test]
    fn in_version_1_each_controller_has_its_own_tree_which_may_be_mounted_from_its_middle() {
        let mounts = "31 25 0:27 /pods/a\\134x2db /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n\
                      32 25 0:28 / /sys/fs/cgroup/cpu,cpuacct ro master:9 - cgroup cgroup rw,cpu,cpuacct\n\
                      33 25 0:29 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw";
        let files = [
            ("memory/memory.limit_in_bytes", "5000"),
            ("memory/node/memory.limit_in_bytes", "9223372036854771712"),
            ("cpu,cpuacct/cpu.cfs_quota_us", "-1"),
            ("cpu,cpuacct/cpu.cfs_period_us", "100000"),
            ("cpu,cpuacct/x/cpu.cfs_quota_us", "150000"),
            ("cpu,cpuacct/x/cpu.cfs_period_us", "50000"),
            ("cpu,cpuacct/pods/cpu.cfs_quota_us", "1"),
            ("cpu,cpuacct/pods/cpu.cfs_period_us", "1"),
        ];
        let memberships = "5:memory:/pods/a\\x2db/node\n4:cpuset:/pods\n3:cpu,cpuacct:/x/y:z\n0::/";
        assert_eq!(limits(mounts, memberships, &files), (Some(5000), Some(3)));
    }

    #[test]
    fn a_process_with_no_group_in_sight_has_no_limits() {
        assert_eq!(limits("", "", &[]), (None, None));
        assert_eq!(limits(VERSION_2, "0::/../outside", &[("memory.max", "1")]), (None, None));
    }
}
