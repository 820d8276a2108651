//! Resource readings from the operating system. Those from `/proc` are `None` outside Linux.

use std::num::NonZero;
use std::path::Path;

/// The unit of CPU times in `/proc`.
pub const TICK_MS: f64 = 10.0;

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

pub fn get_load_average() -> Option<f64> {
    let text = std::fs::read_to_string("/proc/loadavg").ok()?;
    text.split_whitespace().next()?.parse().ok()
}

/// Returns the peak resident set size. `getrusage` would include the parent's size before `exec`.
pub fn get_peak_memory_mib(pid: u32) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    let kibibytes: f64 = value.split_whitespace().next()?.parse().ok()?;
    Some((kibibytes / 1024.0).round())
}

/// Returns the user and system CPU time of this process.
pub fn get_cpu_time_ms() -> f64 {
    read_clock_ms(libc::CLOCK_PROCESS_CPUTIME_ID)
}

/// Returns the user and system CPU time of a running process, or 0 outside Linux.
pub fn get_process_cpu_ms(_pid: u32) -> f64 {
    #[cfg(target_os = "linux")]
    {
        let mut clock = 0;
        // SAFETY: `clock` is writable for the duration of the call.
        if unsafe { libc::clock_getcpuclockid(_pid as libc::pid_t, &mut clock) } == 0 {
            return read_clock_ms(clock);
        }
    }
    0.0
}

/// Returns the resource use of the child processes that have ended.
pub fn get_child_usage() -> libc::rusage {
    // SAFETY: zeroed memory is a valid `rusage`, which is writable during the call.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage
    }
}

/// Returns the user and system CPU time of the child processes that have ended.
pub fn get_child_cpu_ms() -> f64 {
    let usage = get_child_usage();
    let times = [usage.ru_utime, usage.ru_stime].into_iter();
    (times.map(|time| time.tv_sec as f64 * 1e3 + time.tv_usec as f64 / 1e3)).sum()
}

fn read_clock_ms(clock: libc::clockid_t) -> f64 {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid, writable timespec for the duration of the call.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

pub fn get_process_cpu_seconds(pid: u32) -> Option<f64> {
    let status = read_task_status(Path::new(&format!("/proc/{pid}")))?;
    Some(status.cpu_ticks as f64 * TICK_MS / 1e3)
}

/// A process or a thread.
pub struct TaskStatus {
    pub id: u32,
    pub name: String,
    pub state: char,
    /// User and system time, in units of [`TICK_MS`].
    pub cpu_ticks: u64,
}

/// Returns the running threads of a process, with the main thread first.
pub fn list_threads(pid: u32) -> Vec<TaskStatus> {
    (std::fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten())
    .filter_map(|entry| read_task_status(&entry.ok()?.path()))
    .collect()
}

fn read_task_status(directory: &Path) -> Option<TaskStatus> {
    let text = std::fs::read_to_string(directory.join("stat")).ok()?;
    let (start, end) = text.rsplit_once(") ")?;
    let (id, name) = start.split_once(" (")?;
    // `utime` and `stime` are the 12th and 13th fields after the parenthesized name.
    let times = end.split_whitespace().skip(11).take(2);
    Some(TaskStatus {
        id: id.parse().ok()?,
        name: name.to_owned(),
        state: end.chars().next()?,
        cpu_ticks: times.flat_map(str::parse::<u64>).sum(),
    })
}

pub fn get_descriptor_count(pid: u32) -> Option<usize> {
    Some(std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count())
}

/// Raises the soft limit to the hard limit. On failure, opening a socket reports the limit later.
pub fn raise_descriptor_limit() {
    let mut limit = libc::rlimit {
        rlim_cur: 0,
        rlim_max: 0,
    };
    // SAFETY: `limit` is a valid, writable rlimit for the duration of both calls.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}
