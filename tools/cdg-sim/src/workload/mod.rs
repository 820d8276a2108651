//! The clients of a simulated cluster, and the checks of what they observe.

mod audit;
mod edits;
mod model;
mod probes;
mod replica;
mod store;

use std::rc::Rc;
use std::time::Duration;

use cdg_sync::Until;
use cdg_wire::get_thread_shard;
use rand::Rng;

use self::audit::read_thread_log;
use self::model::ThreadModel;
use self::probes::Probes;
pub(crate) use self::replica::Replica;
use self::store::SharedStore;
use crate::Violation;
use crate::cluster::{Cluster, Notification, ShardContent};

/// A client's store. Its clones refer to the same one.
#[derive(Clone)]
pub(crate) struct StoreHandle {
    thread_index: usize,
    store: Rc<SharedStore>,
}

impl StoreHandle {
    pub fn create_copy(&self) -> Self {
        Self {
            thread_index: self.thread_index,
            store: Rc::new((*self.store).clone()),
        }
    }
}

pub(crate) struct Workload {
    threads: Vec<ThreadModel>,
    replicas: Vec<Replica>,
    probes: Probes,
}

impl Workload {
    pub fn new(cluster: &mut Cluster) -> Self {
        let thread_count = cluster.get_random().random_range(1..=2);
        let replica_count: usize = cluster.get_random().random_range(3..=5);
        let mut workload = Self {
            threads: Vec::new(),
            replicas: Vec::new(),
            probes: Probes::new(cluster.get_options().shard_count),
        };
        for index in 0..thread_count {
            let name = format!(
                "project{}/thread{index}",
                cluster.get_random().random::<u8>()
            );
            workload.threads.push(ThreadModel::new(
                name.parse().expect("the thread name is valid"),
            ));
        }
        for index in 0..replica_count {
            let handle = match index.checked_sub(thread_count) {
                Some(other) if cluster.get_random().random_ratio(1, 5) => workload.get_store(other),
                _ => StoreHandle {
                    thread_index: index % thread_count,
                    store: Rc::default(),
                },
            };
            workload
                .replicas
                .push(workload.open_replica(cluster, handle));
        }
        workload
    }

    pub fn get_replica_count(&self) -> usize {
        self.replicas.len()
    }

    pub fn get_acknowledged_delta_count(&self) -> u64 {
        let lengths = self
            .threads
            .iter()
            .flat_map(|thread| thread.acknowledged.values());
        lengths.copied().map(u64::from).sum()
    }

    pub fn get_confirmed_probe_count(&self) -> u64 {
        self.probes.get_confirmed_count()
    }

    pub fn get_store(&self, index: usize) -> StoreHandle {
        let replica = &self.replicas[index];
        StoreHandle {
            thread_index: replica.thread_index,
            store: replica.store.clone(),
        }
    }

    /// Kills the process of replica `index`, and starts a new one on `handle`.
    pub fn restart_replica(&mut self, cluster: &mut Cluster, index: usize, handle: StoreHandle) {
        self.replicas[index].reset_connections(cluster);
        self.replicas[index] = self.open_replica(cluster, handle);
    }

    /// Stops all nodes, and replaces their data by `shards`.
    pub fn restore_backup(
        &mut self,
        cluster: &mut Cluster,
        shards: &[ShardContent],
    ) -> Result<(), Violation> {
        let timeline = cluster.restore_backup(shards);
        self.probes.handle_restore(shards);
        for thread in &mut self.threads {
            let shard = get_thread_shard(&thread.name, cluster.get_options().shard_count);
            thread.restore_log(
                &read_thread_log(&shards[shard as usize], &thread.name),
                timeline,
            )?;
        }
        for replica in &mut self.replicas {
            replica.handle_restore(&self.threads[replica.thread_index]);
        }
        Ok(())
    }

    /// Calls `update` on replica `index`, then lets its sync client react.
    pub fn update_replica(
        &mut self,
        cluster: &mut Cluster,
        index: usize,
        update: impl FnOnce(&mut Replica, &mut Cluster),
    ) -> Result<(), Violation> {
        let _span = tracing::info_span!("replica", index, time = ?cluster.get_time()).entered();
        let replica = &mut self.replicas[index];
        update(replica, cluster);
        replica.advance_client(cluster, &mut self.threads[replica.thread_index])
    }

    pub fn run_random_action(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        let index = cluster.get_random().random_range(0..self.replicas.len());
        let replica = &mut self.replicas[index];
        let model = &mut self.threads[replica.thread_index];
        let random = cluster.get_random();
        let timeout = Duration::from_millis(random.random_range(10..10_000));
        let until = if random.random() {
            Until::Files
        } else {
            Until::Complete
        };
        match random.random_range(0..100) {
            0..22 => replica.save_random_write(cluster, model)?,
            22..32 => replica.start_sync(cluster, model, timeout, until),
            32..36 => replica.set_live(random.random_ratio(2, 3).then_some(until)),
            36..38 => replica.check_state(model)?,
            38..46 => replica.fetch_transcript(cluster, timeout),
            _ => {
                self.probes.send_probes(cluster);
                return Ok(());
            }
        }
        self.update_replica(cluster, index, |_, _| {})
    }

    /// Runs until the next event that a client observes, or until the time `deadline`.
    pub fn run_step(&mut self, cluster: &mut Cluster, deadline: Duration) -> Result<(), Violation> {
        let timers = self.replicas.iter().enumerate();
        let timer = timers
            .filter_map(|(index, replica)| Some((replica.get_deadline()?, index)))
            .min();
        // The minimum delay lets time advance even if a client keeps asking for an expired timer.
        let timer = timer.map(|(time, index)| {
            (
                time.max(cluster.get_time() + Duration::from_micros(100)),
                index,
            )
        });
        let timer = timer.filter(|&(time, _)| time <= deadline);
        match (
            cluster.poll_notification(timer.map_or(deadline, |(time, _)| time)),
            timer,
        ) {
            (Some(Notification::Response { request_id, result }), _) => {
                self.probes.handle_response(request_id, result)
            }
            (Some(Notification::Socket { connection, event }), _) => {
                let mut replicas = self.replicas.iter().enumerate();
                let owner = replicas
                    .find_map(|(index, replica)| Some((index, replica.find_socket(connection)?)));
                owner.map_or(Ok(()), |(index, socket)| {
                    self.update_replica(cluster, index, |replica, _| {
                        replica.handle_socket_event(socket, event)
                    })
                })
            }
            (None, Some((_, index))) => self.update_replica(cluster, index, |_, _| {}),
            (None, None) => Ok(()),
        }
    }

    fn open_replica(&self, cluster: &mut Cluster, handle: StoreHandle) -> Replica {
        Replica::open(
            cluster,
            handle.thread_index,
            &self.threads[handle.thread_index],
            handle.store,
        )
    }
}
