//! `cdg-bench monitor`: what a machine's cores, network and disk do over time, read from `/proc`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::report::{get_unix_time_ms, print_json_line};
use crate::system::{TICK_MS, list_threads};

pub const READING_INTERVAL: Duration = Duration::from_millis(100);
const SECTOR_BYTES: f64 = 512.0;
/// The columns of the first line of `/proc/stat`, by the counter that each adds to.
const CPU_COLUMNS: [&str; 8] = [
    "cpu_user_ms",
    "cpu_user_ms",
    "cpu_system_ms",
    "cpu_idle_ms",
    "cpu_io_wait_ms",
    "cpu_interrupt_ms",
    "cpu_interrupt_ms",
    "cpu_stolen_ms",
];

pub type Counters = BTreeMap<String, f64>;

/// What a machine did between two Unix times.
#[derive(Serialize, Deserialize)]
pub struct Interval {
    pub start_ms: f64,
    pub end_ms: f64,
    pub counters: Counters,
    /// By `PROCESS/THREAD` name, without the numbers that end those names.
    pub thread_cpu_ms: Counters,
}

pub struct Monitor {
    time_ms: f64,
    counters: Counters,
    thread_ticks: FxHashMap<u32, u64>,
}

impl Monitor {
    pub fn start() -> Result<Self> {
        let mut monitor = Self {
            time_ms: 0.0,
            counters: Counters::new(),
            thread_ticks: FxHashMap::default(),
        };
        monitor.read_interval().map(|_| monitor)
    }

    /// Returns what happened since the previous call.
    pub fn read_interval(&mut self) -> Result<Interval> {
        let end_ms = get_unix_time_ms();
        let previous = std::mem::replace(&mut self.counters, read_counters()?);
        let counters = (self.counters.iter())
            .map(|(name, value)| (name.clone(), value - previous.get(name).unwrap_or(value)))
            .collect();
        Ok(Interval {
            start_ms: std::mem::replace(&mut self.time_ms, end_ms),
            end_ms,
            counters,
            thread_cpu_ms: self.read_thread_cpu()?,
        })
    }

    fn read_thread_cpu(&mut self) -> Result<Counters> {
        let previous = std::mem::take(&mut self.thread_ticks);
        let mut cpu_ms = Counters::new();
        let pids = (std::fs::read_dir("/proc")?.flatten())
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        for threads in pids.map(list_threads) {
            for thread in &threads {
                let ticks =
                    (thread.cpu_ticks).saturating_sub(*previous.get(&thread.id).unwrap_or(&0));
                self.thread_ticks.insert(thread.id, thread.cpu_ticks);
                if ticks > 0 {
                    let name = [&threads[0].name, &thread.name]
                        .map(|name| name.trim_end_matches(|c: char| !c.is_alphabetic()));
                    *cpu_ms.entry(name.join("/")).or_default() += ticks as f64 * TICK_MS;
                }
            }
        }
        Ok(cpu_ms)
    }
}

/// Prints one interval a line until the process is ended.
pub fn run_command() -> Result<()> {
    let mut monitor = Monitor::start()?;
    loop {
        std::thread::sleep(READING_INTERVAL);
        print_json_line(&monitor.read_interval()?)?;
    }
}

pub fn read_intervals(path: &Path) -> Result<Vec<Interval>> {
    let describe_failure = || format!("cannot read the output of `monitor` in {}", path.display());
    let text = std::fs::read_to_string(path).with_context(describe_failure)?;
    // A monitor that still runs may have written a part of its last line.
    (text
        .split_inclusive('\n')
        .filter(|line| line.ends_with('\n')))
    .map(|line| serde_json::from_str(line).with_context(describe_failure))
    .collect()
}

/// Sums what `get_counters` selects between two Unix times. An interval that they cut counts in proportion.
pub fn sum_intervals(
    intervals: &[Interval],
    (start_ms, end_ms): (f64, f64),
    get_counters: fn(&Interval) -> &Counters,
) -> Counters {
    let mut totals = Counters::new();
    for interval in intervals {
        let overlap_ms = interval.end_ms.min(end_ms) - interval.start_ms.max(start_ms);
        if overlap_ms > 0.0 {
            let share = overlap_ms / (interval.end_ms - interval.start_ms);
            for (name, value) in get_counters(interval) {
                *totals.entry(name.clone()).or_default() += value * share;
            }
        }
    }
    totals
}

/// Network and disk counters are those of the busiest device, because stacked devices repeat them.
fn read_counters() -> Result<Counters> {
    let mut counters = Counters::new();
    let cpu = read_rows("/proc/stat", 0)?;
    for (name, ticks) in CPU_COLUMNS.iter().zip(&cpu["cpu"]) {
        *counters.entry(name.to_string()).or_default() += ticks * TICK_MS;
    }
    let mut interfaces = read_rows("/proc/net/dev", 0)?;
    interfaces.remove("lo");
    let disks = read_rows("/proc/diskstats", 2)?;
    let get_maximum = |rows: &BTreeMap<String, Vec<f64>>, column: usize| {
        (rows.values().filter_map(|row| row.get(column).copied())).fold(0.0, f64::max)
    };
    let page_fault_count = read_rows("/proc/vmstat", 0)?["pgfault"][0];
    for (name, value) in [
        ("received_bytes", get_maximum(&interfaces, 0)),
        ("sent_bytes", get_maximum(&interfaces, 8)),
        ("received_packets", get_maximum(&interfaces, 1)),
        ("sent_packets", get_maximum(&interfaces, 9)),
        ("disk_written_bytes", get_maximum(&disks, 6) * SECTOR_BYTES),
        ("disk_busy_ms", get_maximum(&disks, 9)),
        ("page_fault_count", page_fault_count),
    ] {
        counters.insert(name.to_owned(), value);
    }
    Ok(counters)
}

/// Returns the numbers that follow the name in column `name_index` of each line.
fn read_rows(path: &str, name_index: usize) -> Result<BTreeMap<String, Vec<f64>>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let parse_row = |line: &str| {
        let mut fields =
            (line.split([' ', ':']).filter(|field| !field.is_empty())).skip(name_index);
        Some((
            fields.next()?.to_owned(),
            fields.flat_map(str::parse).collect(),
        ))
    };
    Ok(text.lines().filter_map(parse_row).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_interval_counts_in_proportion() {
        let intervals = [0.0, 100.0, 200.0, 300.0].map(|start_ms| Interval {
            start_ms,
            end_ms: start_ms + 100.0,
            counters: Counters::from([("sent_bytes".to_owned(), 1000.0)]),
            thread_cpu_ms: Counters::new(),
        });
        let totals = sum_intervals(&intervals, (50.0, 225.0), |interval| &interval.counters);
        assert_eq!(totals["sent_bytes"], 1750.0);
    }
}
