//! Samples what one machine and its replica processes do during a storm.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::monitor::{Interval, Monitor, READING_INTERVAL};
use crate::report::get_unix_time_ms;
use crate::system::list_threads;

/// With a few replicas for each core, sampling takes about 1% of the machine.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(25);

pub const RUNNABLE: char = 'R';
pub const IN_DISK_WAIT: char = 'D';
pub const SLEEPING: char = 'S';

#[derive(Default, Serialize, Deserialize)]
pub struct Activity {
    /// The Unix time of each sample.
    pub times_ms: Vec<f64>,
    /// For each replica, one character for each sample: the first of [`RUNNABLE`], [`IN_DISK_WAIT`]
    /// and [`SLEEPING`] that any of its threads was.
    pub states: Vec<String>,
    pub intervals: Vec<Interval>,
}

pub struct Sampler {
    stop_sender: mpsc::Sender<()>,
    thread: JoinHandle<Result<Activity>>,
}

impl Sampler {
    pub fn start(pids: Vec<u32>) -> Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let mut monitor = Monitor::start()?;
        let thread = std::thread::spawn(move || {
            let mut activity = Activity::default();
            activity.states.resize(pids.len(), String::new());
            let mut reading_time = Instant::now();
            while stop_receiver.recv_timeout(SAMPLING_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                activity.times_ms.push(get_unix_time_ms());
                for (states, &pid) in activity.states.iter_mut().zip(&pids) {
                    states.push(get_process_state(pid));
                }
                if reading_time.elapsed() >= READING_INTERVAL {
                    reading_time = Instant::now();
                    activity.intervals.push(monitor.read_interval()?);
                }
            }
            activity.intervals.push(monitor.read_interval()?);
            Ok(activity)
        });
        Ok(Self {
            stop_sender,
            thread,
        })
    }

    pub fn finish(self) -> Result<Activity> {
        drop(self.stop_sender);
        self.thread.join().expect("sampling does not panic")
    }
}

fn get_process_state(pid: u32) -> char {
    let threads = list_threads(pid);
    let has_state = |state: &char| threads.iter().any(|thread| thread.state == *state);
    ([RUNNABLE, IN_DISK_WAIT].into_iter().find(has_state)).unwrap_or(SLEEPING)
}
