//! Where the time of a storm went: its phases and their tails, what the replicas and machines did
//! until 90% of the replicas had rejoined, and what set the last machines apart.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};

use super::activity::{Activity, IN_DISK_WAIT, RUNNABLE};
use super::sample::{Sample, Samples};
use crate::monitor::{Counters, Interval, sum_intervals};
use crate::report::{Distribution, round_figure};

const LISTED_MACHINE_COUNT: usize = 4;
const LISTED_THREAD_COUNT: usize = 8;

/// The report of one `storm --range`.
#[derive(Deserialize)]
struct Machine {
    samples: Samples,
    activity: Activity,
    roofline: Value,
}

/// `nodes` is the output of `monitor` on each node's machine.
pub fn describe_time(reports: &[Value], nodes: &[Vec<Interval>]) -> Result<Value> {
    let start_ms = f64::deserialize(&reports[0]["start_at"])? * 1e3;
    let mut machines: Vec<_> =
        (reports.iter().map(Machine::deserialize)).collect::<Result<_, _>>()?;
    machines.sort_by_key(|machine| machine.get_rejoin_ms() as u64);
    let samples = machines.iter().flat_map(|machine| machine.samples.values());
    let rejoin = Distribution::from_iter(samples.map(|sample| sample.rejoin_ms));
    let window = (start_ms, start_ms + rejoin.p90);
    let intervals = Vec::from_iter(
        machines
            .iter()
            .map(|machine| &machine.activity.intervals[..]),
    );
    let describe_machine = |machine: &Machine| {
        let own_window = (start_ms, start_ms + machine.get_rejoin_ms());
        let cpu_ms = machine.samples.values().filter_map(|sample| sample.cpu_ms);
        json!({
            "first_replica": machine.samples.keys().next(),
            "rejoin_ms": machine.get_rejoin_ms().round(),
            "replica_cpu_ms": Distribution::from_iter(cpu_ms).p50,
            "probe_decode_ms": machine.roofline["decode_ms"],
            "probe_disk_ms": machine.roofline["disk_ms"],
            "replica_percent": describe_replicas(std::slice::from_ref(machine), own_window),
            "resources": describe_resources(&[&machine.activity.intervals], own_window),
        })
    };
    let last_machines = machines.iter().rev().take(LISTED_MACHINE_COUNT);
    Ok(json!({
        "until_ms": rejoin.p90,
        "replica_percent": describe_replicas(&machines, window),
        "replica_machines": describe_resources(&intervals, window),
        "nodes": Vec::from_iter(nodes.iter().map(|node| describe_resources(&[node], window))),
        "median_machine": describe_machine(&machines[machines.len() / 2]),
        "last_machines": Vec::from_iter(last_machines.map(describe_machine)),
    }))
}

impl Machine {
    fn get_rejoin_ms(&self) -> f64 {
        (self.samples.values().map(|sample| sample.rejoin_ms)).fold(0.0, f64::max)
    }
}

/// Returns the share of each activity in the replicas' samples between two Unix times.
fn describe_replicas(machines: &[Machine], (start_ms, end_ms): (f64, f64)) -> Counters {
    let mut counts = Counters::new();
    for machine in machines {
        for (sample, states) in machine.samples.values().zip(&machine.activity.states) {
            for (time_ms, state) in machine.activity.times_ms.iter().zip(states.chars()) {
                if (start_ms..end_ms).contains(time_ms) {
                    let name = classify_state(sample, time_ms - start_ms, state);
                    *counts.entry(name.to_owned()).or_default() += 1.0;
                }
            }
        }
    }
    convert_to_percent(counts)
}

fn classify_state(sample: &Sample, elapsed_ms: f64, state: char) -> &'static str {
    match state {
        _ if elapsed_ms >= sample.rejoin_ms => "rejoined",
        RUNNABLE => "runnable",
        IN_DISK_WAIT => "waiting_for_disk",
        _ if elapsed_ms < sample.acknowledged_ms => "waiting_for_acknowledgement",
        _ if elapsed_ms < sample.downloaded_ms => "waiting_for_files_parts",
        _ if elapsed_ms < sample.edited_ms => "waiting_in_read_or_edit",
        _ if elapsed_ms < sample.ready_ms => "waiting_for_message",
        _ => "waiting_for_transcripts",
    }
}

/// Returns the mean use of the machines' resources between two Unix times.
fn describe_resources(machines: &[&[Interval]], window: (f64, f64)) -> Value {
    let get_mean = |get_counters: fn(&Interval) -> &Counters| {
        let mut means = Counters::new();
        for intervals in machines {
            for (name, value) in sum_intervals(intervals, window, get_counters) {
                *means.entry(name).or_default() += value / machines.len() as f64;
            }
        }
        means
    };
    let (counters, duration_ms) = (get_mean(|interval| &interval.counters), window.1 - window.0);
    let get_rate = |name: &str, factor: f64| {
        (counters.get(name)).map(|value| (value * factor / duration_ms).round())
    };
    let cpu_ms = counters.iter().filter_map(|(name, &value)| {
        Some((
            name.strip_prefix("cpu_")?.strip_suffix("_ms")?.to_owned(),
            value,
        ))
    });
    let mut threads = Vec::from_iter(get_mean(|interval| &interval.thread_cpu_ms));
    threads.sort_by(|left, right| right.1.total_cmp(&left.1));
    let thread_cores = (threads.into_iter().take(LISTED_THREAD_COUNT))
        .map(|(name, cpu_ms)| (name, round_figure(cpu_ms / duration_ms)));
    json!({
        "cpu_percent": convert_to_percent(cpu_ms.collect()),
        "thread_cores": BTreeMap::from_iter(thread_cores),
        "sent_mb_per_s": get_rate("sent_bytes", 1e-3),
        "received_mb_per_s": get_rate("received_bytes", 1e-3),
        "sent_packets_per_s": get_rate("sent_packets", 1e3),
        "received_packets_per_s": get_rate("received_packets", 1e3),
        "disk_written_mb_per_s": get_rate("disk_written_bytes", 1e-3),
        "disk_busy_percent": get_rate("disk_busy_ms", 100.0),
        "page_faults_per_s": get_rate("page_fault_count", 1e3),
    })
}

fn convert_to_percent(mut counts: Counters) -> Counters {
    let total: f64 = counts.values().sum();
    (counts.values_mut()).for_each(|count| *count = (*count / total * 1e3).round() / 10.0);
    counts
}
