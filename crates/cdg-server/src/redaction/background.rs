//! Keeps the threads of the shards that this node leads free of fingerprinted texts.
//!
//! A new leader starts [a pass](super::sweep) over each project that has fingerprints, which resumes an
//! interrupted search. A change of them starts one over that project only. Afterwards it queues each thread that changes.
//!
//! Threads with objects have their own worker, so that no other waits for the bucket.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_host::FingerprintSet;
use cdg_node::ThreadChanges;
use cdg_wire::{ShardId, ThreadName, get_thread_shard};
use parking_lot::Mutex;

use super::scanner::{ScanContext, Scanner, get_unix_ms};
use super::searches::Searches;
use super::sweep::Passes;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Lets a client restart its search on a new leader, because only that reports the matches.
const LISTING_DELAY: Duration = Duration::from_secs(2);
/// A thread is not scanned again for this multiple of the time that its last scan took.
const COOLDOWN_FACTOR: u32 = 10;
const MAX_COOLDOWN: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// While the node is busy, each scan is followed by a pause of this multiple of its time.
const BUSY_PAUSE_FACTOR: u32 = 4;
const MAX_BUSY_PAUSE: Duration = Duration::from_secs(10);
/// No pass reads a further page while this many threads wait for the worker of archived threads.
const MAX_ARCHIVED_THREAD_COUNT: usize = 4096;
const WORKER_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// Decides which thread to scan next. It does no I/O.
#[derive(Default)]
struct Schedule {
    shard_count: u32,
    /// The shards that this node leads, and whose passes have started.
    listed_shards: BTreeSet<ShardId>,
    projects: BTreeMap<String, ProjectQueue>,
    /// The projects whose fingerprints have changed since the start of their passes.
    changed_projects: BTreeSet<String>,
    /// The time before which each recently scanned thread is not due.
    cooldowns: HashMap<ThreadName, Instant>,
    /// Projects take turns.
    last_project: String,
}

struct ProjectQueue {
    /// No thread is due before this time.
    start_time: Instant,
    /// One page of a pass, by their creation times.
    listed_threads: BinaryHeap<(u64, ThreadName)>,
    /// The changed threads, each with the time at which it is due. Further changes do not delay it.
    changed_threads: HashMap<ThreadName, Instant>,
    /// The two kinds of thread take turns.
    was_last_changed: bool,
}

impl ProjectQueue {
    fn take_thread(&mut self, now: Instant) -> Option<ThreadName> {
        if now < self.start_time {
            return None;
        }
        let earliest = self.changed_threads.iter().min_by_key(|(_, time)| **time);
        let has_turn =
            !std::mem::take(&mut self.was_last_changed) || self.listed_threads.is_empty();
        match earliest.filter(|(_, time)| has_turn && **time <= now) {
            Some((thread, _)) => {
                self.was_last_changed = true;
                Some(self.changed_threads.remove_entry(&thread.clone())?.0)
            }
            None => Some(self.listed_threads.pop()?.1),
        }
    }
}

impl Schedule {
    fn is_listed(&self, thread: &ThreadName) -> bool {
        (self.listed_shards).contains(&get_thread_shard(thread, self.shard_count))
    }

    fn add_project(&mut self, project: &str, now: Instant) {
        let queue = (self.projects.entry(project.to_owned())).or_insert_with(|| ProjectQueue {
            start_time: now,
            listed_threads: BinaryHeap::new(),
            changed_threads: HashMap::new(),
            was_last_changed: false,
        });
        queue.start_time = now + LISTING_DELAY;
    }

    fn add_page(&mut self, project: &str, threads: Vec<(u64, ThreadName)>) {
        if let Some(queue) = self.projects.get_mut(project) {
            queue.listed_threads.extend(threads);
        }
    }

    fn needs_page(&self, project: &str, now: Instant) -> bool {
        (self.projects.get(project))
            .is_some_and(|queue| queue.start_time <= now && queue.listed_threads.is_empty())
    }

    fn add_change(&mut self, thread: ThreadName, time: Instant) {
        if self.is_listed(&thread)
            && let Some(queue) = self.projects.get_mut(thread.get_project())
        {
            let due_time = self
                .cooldowns
                .get(&thread)
                .map_or(time, |end| time.max(*end));
            queue.changed_threads.entry(thread).or_insert(due_time);
        }
    }

    fn take_thread(
        &mut self,
        paused_projects: &BTreeSet<String>,
        now: Instant,
    ) -> Option<ThreadName> {
        let mut queues = Vec::from_iter(&mut self.projects);
        queues.retain(|(project, _)| !paused_projects.contains(*project));
        let index = queues.partition_point(|(project, _)| **project <= self.last_project);
        queues.rotate_left(index);
        let thread = (queues.into_iter()).find_map(|(_, queue)| queue.take_thread(now))?;
        thread.get_project().clone_into(&mut self.last_project);
        Some(thread)
    }

    fn record_scan(&mut self, thread: ThreadName, duration: Duration, now: Instant) {
        self.cooldowns.retain(|_, end| *end > now);
        (self.cooldowns).insert(thread, now + MAX_COOLDOWN.min(duration * COOLDOWN_FACTOR));
    }
}

#[derive(Default)]
pub(super) struct BackgroundScan {
    schedule: Mutex<Schedule>,
    /// The due threads that have objects, oldest first.
    archived_threads: Mutex<VecDeque<ThreadName>>,
    node_idle_time: Mutex<Option<Instant>>,
}

impl BackgroundScan {
    pub fn handle_changes(&self, changes: &ThreadChanges, node_idle_time: Instant) {
        *self.node_idle_time.lock() = Some(node_idle_time);
        let (mut schedule, now) = (self.schedule.lock(), Instant::now());
        (schedule.listed_shards).retain(|shard| !changes.replaced_shards.contains(shard));
        (schedule.changed_projects).extend(changes.fingerprint_projects.iter().cloned());
        if !schedule.projects.is_empty() {
            let threads = changes.threads.keys().filter_map(|name| name.parse().ok());
            threads.for_each(|thread| schedule.add_change(thread, now));
        }
    }

    pub async fn scan_forever(self: Arc<Self>, context: Arc<ScanContext>, searches: Arc<Searches>) {
        self.schedule.lock().shard_count = context.config.shard_count;
        tokio::spawn(self.clone().scan_archived_threads(context.clone()));
        let mut scanner = Scanner::new(context.clone());
        let mut passes = Passes::default();
        let [mut listing_time, mut scan_time] = [Instant::now(); 2];
        loop {
            if listing_time.elapsed() >= POLL_INTERVAL {
                self.list_new_shards(&context, &mut passes).await;
                listing_time = Instant::now();
            }
            let paused_projects = searches.list_active_projects();
            let is_ready = |project: &str| {
                !paused_projects.contains(project)
                    && self.archived_threads.lock().len() < MAX_ARCHIVED_THREAD_COUNT
                    && self.schedule.lock().needs_page(project, Instant::now())
            };
            let page = passes.run_step(&context, is_ready).await;
            let has_read_page = page.is_some();
            if let Some((project, threads)) = page {
                self.schedule.lock().add_page(&project, threads);
            }
            let next = (self.schedule.lock()).take_thread(&paused_projects, Instant::now());
            if let Some(thread) = next {
                if !context.is_archived(thread.clone()).await {
                    self.scan_thread(&mut scanner, thread).await;
                    scan_time = Instant::now();
                } else if !self.archived_threads.lock().contains(&thread) {
                    self.archived_threads.lock().push_back(thread);
                }
                continue;
            }
            if has_read_page {
                continue;
            }
            if scan_time.elapsed() > WORKER_IDLE_TIMEOUT {
                scanner.stop_worker();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn scan_archived_threads(self: Arc<Self>, context: Arc<ScanContext>) {
        let (mut scanner, mut scan_time) = (Scanner::new(context), Instant::now());
        loop {
            let next = self.archived_threads.lock().pop_front();
            if let Some(thread) = next {
                self.scan_thread(&mut scanner, thread).await;
                scan_time = Instant::now();
                continue;
            }
            if scan_time.elapsed() > WORKER_IDLE_TIMEOUT {
                scanner.stop_worker();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn scan_thread(&self, scanner: &mut Scanner, thread: ThreadName) {
        if !self.schedule.lock().is_listed(&thread) {
            return tokio::task::yield_now().await;
        }
        let start_time = Instant::now();
        let result = scanner.scan_thread(&thread, None).await;
        let (duration, now) = (start_time.elapsed(), Instant::now());
        {
            let mut schedule = self.schedule.lock();
            let queue = schedule.projects.get_mut(thread.get_project());
            let has_changed =
                queue.is_some_and(|queue| queue.changed_threads.remove(&thread).is_some());
            schedule.record_scan(thread.clone(), duration, now);
            if let Err(error) = result {
                tracing::warn!(%thread, %error, "failed to scan a thread for redacted text");
                schedule.add_change(thread, now + RETRY_DELAY);
            } else if has_changed {
                schedule.add_change(thread, now);
            }
        }
        if *self.node_idle_time.lock() > Some(now) {
            tokio::time::sleep(MAX_BUSY_PAUSE.min(duration * BUSY_PAUSE_FACTOR)).await;
        }
    }

    async fn list_new_shards(&self, context: &ScanContext, passes: &mut Passes) {
        let (shards, node_id) = (0..context.config.shard_count, context.config.node_id);
        let led_shards = context.inbox.call_node(move |node| {
            BTreeSet::from_iter(shards.filter(|&shard| node.get_leader(shard) == Some(node_id)))
        });
        let led_shards = led_shards.await.unwrap_or_default();
        let listed_shards =
            std::mem::replace(&mut self.schedule.lock().listed_shards, led_shards.clone());
        passes.retain_shards(&led_shards);
        let changed_projects = std::mem::take(&mut self.schedule.lock().changed_projects);
        let mut ended_projects = changed_projects.clone();
        for shard in led_shards {
            let is_new = !listed_shards.contains(&shard);
            if !is_new && changed_projects.is_empty() {
                continue;
            }
            let projects = context.inbox.read_shard(shard, move |reader| {
                FingerprintSet::list_projects(reader, shard, get_unix_ms())
            });
            let (projects, mut schedule) = (projects.await, self.schedule.lock());
            let Ok(mut projects) = projects else {
                schedule.listed_shards.remove(&shard);
                continue;
            };
            projects.retain(|project| is_new || changed_projects.contains(project));
            for project in projects {
                // From here on changes are queued, so none falls between them and the pass.
                if is_new || !schedule.projects.contains_key(&project) {
                    schedule.add_project(&project, Instant::now());
                }
                passes.start_pass(&project, shard);
                ended_projects.remove(&project);
            }
        }
        (self.schedule.lock().projects).retain(|project, _| !ended_projects.contains(project));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_schedule(now: Instant) -> Schedule {
        let mut schedule = Schedule {
            shard_count: 1,
            listed_shards: [0].into(),
            ..Schedule::default()
        };
        for (time_ms, name) in [(2, "a/2"), (3, "a/3"), (1, "a/1"), (1, "b/1")] {
            schedule.add_project(&name[..1], now);
            schedule.add_page(&name[..1], vec![(time_ms, name.parse().unwrap())]);
        }
        schedule
    }

    fn take_threads(schedule: &mut Schedule, paused_project: &str, now: Instant) -> Vec<String> {
        let paused_projects = [paused_project.to_owned()].into();
        std::iter::from_fn(|| Some(schedule.take_thread(&paused_projects, now)?.to_string()))
            .collect()
    }

    #[test]
    fn newest_threads_come_first_and_alternate_with_changes_and_other_projects() {
        let now = Instant::now();
        let mut schedule = create_schedule(now);
        for (index, name) in (0..).zip(["a/x", "a/y", "unfingerprinted/z"]) {
            schedule.add_change(name.parse().unwrap(), now + Duration::from_millis(index));
        }
        assert!(take_threads(&mut schedule, "", now).is_empty());
        assert_eq!(
            take_threads(&mut schedule, "", now + LISTING_DELAY),
            ["a/x", "b/1", "a/3", "a/y", "a/2", "a/1"]
        );
    }

    #[test]
    fn a_thread_that_never_stops_changing_is_due_after_its_cooldown() {
        let (now, second) = (Instant::now(), Duration::from_secs(1));
        let (mut schedule, thread) = (create_schedule(now), "b/1".parse::<ThreadName>().unwrap());
        assert_eq!(
            take_threads(&mut schedule, "a", now + LISTING_DELAY),
            ["b/1"]
        );
        schedule.record_scan(thread.clone(), second, now);
        for index in 0..=COOLDOWN_FACTOR {
            schedule.add_change(thread.clone(), now + second * index);
            let due_threads = take_threads(&mut schedule, "a", now + second * index);
            assert_eq!(due_threads.len(), usize::from(index == COOLDOWN_FACTOR));
        }
    }
}
