//! Finds how much memory this process may use.

use std::path::Path;

/// Returns the memory that the machine, the container and the resource limits allow this process.
pub fn read_available_memory_bytes() -> usize {
    find_limit_bytes(|path| std::fs::read_to_string(path).ok())
}

/// Returns the lowest of the machine's memory, the resource limits, and the limits of the process's
/// control group and its ancestors.
fn find_limit_bytes(read_file: impl Fn(&str) -> Option<String>) -> usize {
    let read_number = |path: &str, prefix: &str| -> Option<usize> {
        let text = read_file(path)?;
        let line = text.lines().find_map(|line| line.strip_prefix(prefix))?;
        line.split_whitespace().next()?.parse().ok()
    };
    let mut limits = vec![
        read_number("/proc/meminfo", "MemTotal:").map(|kibibytes| kibibytes << 10),
        read_number("/proc/self/limits", "Max data size"),
        read_number("/proc/self/limits", "Max address space"),
    ];
    for line in read_file("/proc/self/cgroup").unwrap_or_default().lines() {
        let (mount, group, file) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", group] => ("/sys/fs/cgroup", group, "memory.max"),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"),
            _ => continue,
        };
        let paths = Path::new(group).ancestors().map(|ancestor| ancestor.join(file));
        limits.extend(paths.map(|path| read_number(&format!("{mount}{}", path.display()), "")));
    }
    limits.into_iter().flatten().min().unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_lowest_limit() {
        let files = [
            ("/proc/self/cgroup", "3:memory:/old\n0::/pod/worker\n", usize::MAX),
            ("/sys/fs/cgroup/pod/worker/memory.max", "max\n", usize::MAX),
            ("/proc/meminfo", "MemTotal:  8 kB\n", 8192),
            ("/proc/self/limits", "Max data size  7000  unlimited  bytes\n", 7000),
            ("/sys/fs/cgroup/pod/memory.max", "6000\n", 6000),
            ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n", 5000),
        ];
        for (index, (_, _, expected)) in files.iter().enumerate() {
            let read_file =
                |path: &str| Some(files[..=index].iter().find(|it| it.0 == path)?.1.to_owned());
            assert_eq!(find_limit_bytes(read_file), *expected);
        }
    }
}
