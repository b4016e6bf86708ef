//! How much memory a guardian may use, and how it is shared out.

use std::{
    fs,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use harbormint_ordering::limits::{BLOCK_LANE_BYTES_MAX, LANE_WINDOW_BYTES_MAX};

use crate::{
    Error,
    limits::{
        LANE_WINDOWS_MEMORY_PARTS, MEMORY_DEFAULT_PERCENT, MEMORY_FIXED_BYTES, MEMORY_MB_MIN,
        MEMORY_PER_CORE_BYTES, MEMORY_REST_BYTES,
    },
};

/// A guardian's memory. With less it is slower, and never wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Memory {
    /// For the index of spent notes, which takes as much of it as makes look-ups faster.
    pub index_bytes: u64,
    /// For all else: the newest entries of the ledger, the lanes, the sessions and their queues.
    pub rest_bytes: u64,
}

impl Memory {
    /// As much as any queue or index has use for.
    pub const AMPLE: Self = Self { index_bytes: 1 << 40, rest_bytes: 1 << 40 };

    /// What `--memory-mb` stands for. Without it, that is a safe part of what this process may have.
    pub fn of(setting_mb: Option<u64>) -> Result<Self, Error> {
        let bytes = match setting_mb {
            Some(..MEMORY_MB_MIN) => {
                return Err(Error::Config(format!("`memory-mb` must be at least {MEMORY_MB_MIN}")));
            }
            Some(mb) => mb.saturating_mul(1_000_000),
            None => allowed_bytes().unwrap_or(0) / 100 * MEMORY_DEFAULT_PERCENT,
        };
        let bytes = bytes.max(MEMORY_MB_MIN * 1_000_000);
        let rest_bytes = (MEMORY_REST_BYTES + bytes / 8).min(bytes / 4 * 3);
        Ok(Self { index_bytes: bytes - rest_bytes, rest_bytes })
    }

    /// How much of it this process has yet to take.
    pub fn spare_bytes(&self) -> u64 {
        let used = field_bytes("/proc/self/status", "VmRSS:").unwrap_or(0);
        (self.index_bytes + self.rest_bytes).saturating_sub(used)
    }

    /// The bound of a queue that may have one part in `parts` of the rest, and has no use for more than `most`.
    pub fn part(&self, parts: u64, most: usize) -> usize {
        (self.rest_bytes / parts).min(most as u64) as usize
    }

    /// How many cores there is room for, and two at least.
    pub fn cores_max(&self) -> NonZeroUsize {
        let cores = self.rest_bytes.saturating_sub(MEMORY_FIXED_BYTES) / MEMORY_PER_CORE_BYTES;
        NonZeroUsize::new(cores.max(2) as usize).expect("it is not zero")
    }

    /// How far each of so many lanes may run ahead of finality. That is a whole block's worth, unless
    /// the lanes would then take more than half of the rest.
    pub fn lane_window_bytes(&self, lanes: usize) -> usize {
        let parts = LANE_WINDOWS_MEMORY_PARTS * lanes as u64;
        let least = self.part(2 * lanes as u64, BLOCK_LANE_BYTES_MAX);
        self.part(parts, LANE_WINDOW_BYTES_MAX).max(least)
    }
}

/// The machine's memory, or the limit of this process's container or systemd unit if that is less.
pub fn allowed_bytes() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = group_bytes_max(&groups, Path::new("/sys/fs/cgroup"));
    limit.into_iter().chain(field_bytes("/proc/meminfo", "MemTotal:")).min()
}

/// Reads a line such as `MemTotal: 8000 kB`.
pub fn field_bytes(file: &str, field: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix(field))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// How full the fullest cgroup is that limits this process, in percent.
pub fn group_used_percent() -> Option<u64> {
    fullest_group(&fs::read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// A limit may be a whole slice's, and the kernel counts the neighbours too. Their cache of files
/// is left out, since it gives way.
fn fullest_group(groups: &str, root: &Path) -> Option<u64> {
    let percent = |(folder, limit): (PathBuf, u64)| {
        let figures = fs::read_to_string(folder.join("memory.stat")).ok()?;
        let held = figures.lines().filter_map(|line| line.split_once(' '));
        let held = held.filter(|it| ["anon", "total_rss"].contains(&it.0));
        (100 * held.filter_map(|it| it.1.parse::<u64>().ok()).sum::<u64>()).checked_div(limit)
    };
    group_limits(groups, root).into_iter().filter_map(percent).max()
}

fn group_bytes_max(groups: &str, root: &Path) -> Option<u64> {
    group_limits(groups, root).into_iter().map(|(_, limit)| limit).min()
}

/// The folders and limits of the cgroups that `groups` names, in version 1 or 2, and of their ancestors.
///
/// A container may have its own group mounted as the root, where the path that is named leads nowhere.
fn group_limits(groups: &str, root: &Path) -> Vec<(PathBuf, u64)> {
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, files) = match controllers {
            "" => (root.to_owned(), &["memory.max", "memory.high"][..]),
            _ if controllers.split(',').any(|it| it == "memory") => {
                (root.join("memory"), &["memory.limit_in_bytes"][..])
            }
            _ => return None,
        };
        Some(Path::new(group).ancestors().filter_map(move |folder| {
            let folder = root.join(folder);
            let read = |file| fs::read_to_string(folder.join(file)).ok()?.trim().parse().ok();
            let limit = files.iter().filter_map(read).min()?;
            Some((folder, limit))
        }))
    });
    limits.flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_counts_also_if_it_is_inherited_or_of_version_1() {
        let limit = |groups, files: &[(&str, &str)]| {
            let root = tempfile::tempdir().unwrap();
            for (file, text) in files {
                let path = root.path().join(file);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, format!("{text}\n")).unwrap();
            }
            group_bytes_max(groups, root.path())
        };
        let (unit, slice) = ("a.slice/b.service/memory.max", "a.slice/memory.max");
        let group = "0::/a.slice/b.service\n";
        assert_eq!(limit(group, &[(unit, "max"), (slice, "max")]), None);
        assert_eq!(limit(group, &[(unit, "700"), (slice, "900")]), Some(700));
        assert_eq!(limit(group, &[(unit, "max"), (slice, "900")]), Some(900));
        assert_eq!(limit(group, &[(unit, "700"), ("memory.high", "600")]), Some(600));
        assert_eq!(limit("0::/\n", &[("memory.max", "500")]), Some(500));
        let old = "5:cpu:/other\n4:memory:/docker/1f\n0::/\n";
        assert_eq!(limit(old, &[("memory/docker/1f/memory.limit_in_bytes", "400")]), Some(400));
        assert_eq!(limit(old, &[("memory/memory.limit_in_bytes", "300")]), Some(300));
        assert_eq!(limit(old, &[("memory/other/memory.limit_in_bytes", "200")]), None);
    }

    #[test]
    fn the_lanes_of_the_largest_federation_fit_in_the_least_setting() {
        let least = Memory::of(Some(MEMORY_MB_MIN)).unwrap();
        let lanes = harbormint_protocol::limits::GUARDIANS_MAX;
        let windows = lanes * least.lane_window_bytes(lanes);
        // Sessions and the queues that follow the setting are promised more than the other half.
        let room = least.part(2, usize::MAX);
        assert!(windows <= room, "{windows} bytes do not fit in {room}");
        assert_eq!(least.lane_window_bytes(7), BLOCK_LANE_BYTES_MAX);
    }

    /// It counts only the cheats' lanes, and what they have sent that waits to be read.
    #[test]
    fn what_cheats_can_make_a_guardian_hold_fits_in_its_setting() {
        use harbormint_ordering::{limits::LANE_HELD_WINDOWS_MAX, tariffs};
        let guardians = harbormint_protocol::limits::GUARDIANS_MAX;
        let assert_fits = |mb| {
            let memory = Memory::of(Some(mb)).unwrap();
            let window = memory.lane_window_bytes(guardians);
            let lane = LANE_HELD_WINDOWS_MAX * window.max(BLOCK_LANE_BYTES_MAX);
            let unread: usize =
                tariffs(guardians, window).iter().map(|it| it.queue_bytes_max).sum();
            let held = (guardians - 1) / 3 * (lane + unread);
            assert!(held as u64 <= memory.rest_bytes, "cheats take {held} bytes of {memory:?}");
        };
        assert_fits(2048);
        harbormint_known_bug::fails(583, "cheats take", || assert_fits(MEMORY_MB_MIN));
    }

    #[test]
    fn neighbours_in_a_slice_count_against_its_limit() {
        let root = tempfile::tempdir().unwrap();
        for (group, limit, anon) in [("a.slice", 1000, 900), ("a.slice/b.service", 500, 100)] {
            let folder = root.path().join(group);
            fs::create_dir(&folder).unwrap();
            fs::write(folder.join("memory.max"), format!("{limit}\n")).unwrap();
            fs::write(folder.join("memory.stat"), format!("anon {anon}\nfile 99\n")).unwrap();
        }
        assert_eq!(fullest_group("0::/a.slice/b.service\n", root.path()), Some(90));
    }

    #[test]
    fn only_a_small_setting_leaves_cores_unused() {
        let cores = |mb| Memory::of(Some(mb)).unwrap().cores_max().get();
        assert_eq!([MEMORY_MB_MIN, 512, 2048, 8192].map(cores), [2, 4, 29, 68]);
    }

    #[test]
    fn the_setting_is_shared_out_whole_and_one_too_small_is_refused() {
        for mb in [MEMORY_MB_MIN, 2048, 1 << 20] {
            let memory = Memory::of(Some(mb)).unwrap();
            assert_eq!(memory.index_bytes + memory.rest_bytes, mb * 1_000_000);
            assert!(memory.index_bytes >= mb * 250_000);
        }
        assert!(Memory::of(Some(2)).unwrap_err().to_string().contains("at least"));
    }
}
