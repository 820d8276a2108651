//! The phases of one run: load under faults, loss of every client store, and final reads.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_testkit::{DEFAULT_TIMEOUT, ObjectStorage, search_files, wait_until};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::checker::{Summary, check_history};
use crate::deployment::Deployment;
use crate::history::{Action, Recorder, read_history};
use crate::node_faults::{FaultInjector, REPLICA_COUNT};
use crate::workload::{Secret, SecretKind, SharedRole, Workload, check_presence};

const ERASURE_TIMEOUT: Duration = Duration::from_secs(60);
/// The record of a thread grows quadratically, so a long run moves to new threads in each round.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(40);

pub struct RunOptions {
    /// The `cdg` program.
    pub binary: PathBuf,
    /// An empty directory for the history, the logs and all data.
    pub directory: PathBuf,
    /// Determines the random choices, but not the timing of the processes.
    pub seed: u64,
}

impl RunOptions {
    /// Checks the history of a run that ended with `result`. A violation takes precedence over an
    /// error of the run, which it may have caused.
    pub fn check_run(&self, result: Result<()>) -> Result<Summary> {
        let summary = check_history(&read_history(&self.get_history_path())?)?;
        result.map(|()| summary)
    }

    pub(crate) fn get_history_path(&self) -> PathBuf {
        self.directory.join("history.jsonl")
    }
}

/// Records clients of a new local cluster during `fault_count` node faults. With `storage`, the nodes archive
/// every thread at once, and their link to the bucket fails too.
///
/// An error means that a process crashed or that the cluster did not recover.
pub fn record_local_cluster(
    options: &RunOptions,
    fault_count: usize,
    shared_role: SharedRole,
    storage: Option<ObjectStorage>,
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(options.seed);
    let recorder = Recorder::create(&options.get_history_path())?;
    let node_count = random.random_range(REPLICA_COUNT..=REPLICA_COUNT + 1);
    let shard_count = 1 << random.random_range(0..6);
    let has_low_limits = random.random_bool(0.25);
    if has_low_limits {
        recorder.record_fault(format_args!("LowLimits"), "all nodes".to_owned());
    }
    let mut deployment = Deployment::start(
        &options.binary,
        &options.directory,
        node_count,
        shard_count,
        has_low_limits,
        storage,
    )?;
    deployment.recover_cluster()?;
    let endpoint = deployment.get_endpoint();
    let workload = Workload::prepare(options, &recorder, &endpoint, 0, 1, shared_role)?;
    let mut injector =
        FaultInjector::new(&mut deployment, &recorder, StdRng::from_rng(&mut random));
    workload.run_clients_during(&mut random, || {
        injector.inject_faults(fault_count, workload.get_shared_thread())
    })?;

    deployment.kill_all_nodes()?;
    deployment.recover_cluster()?;
    workload.read_from_new_replicas()?;
    search_nodes(
        &deployment,
        &recorder,
        &workload.list_acknowledged_secrets(),
    );

    if deployment.has_bucket() {
        let object_count = deployment.finish_archiving()?;
        ensure!(object_count > 0, "the cluster has archived nothing");
        // Without the caches of the nodes, this reads every object that the deletions have left.
        deployment.kill_all_nodes()?;
        deployment.recover_cluster()?;
        workload.read_from_new_replicas()?;
    }

    // Under load, checkpoints and other erasures remove text even if its own purge is skipped. So
    // these are redacted one at a time on the idle cluster. The first erasure moves the others from
    // the log to a segment. A compaction can hide one skipped purge, but not two consecutive ones.
    let mut secrets = Vec::new();
    for kind in [SecretKind::Text; 3]
        .into_iter()
        .chain([SecretKind::SharedBlob; 2])
    {
        secrets.push(Secret::upload(
            &workload,
            kind,
            DEFAULT_TIMEOUT,
            &mut random,
        )?);
    }
    check_presence(&deployment.get_cluster_directory(), &secrets)?;
    for secret in secrets {
        secret.redact_and_search()?;
        search_nodes(&deployment, &recorder, &[secret.text]);
    }
    deployment.kill_all_nodes()
}

/// Records those of `secrets` that the nodes do not erase within the timeout.
fn search_nodes(deployment: &Deployment, recorder: &Recorder, secrets: &[String]) {
    let mut stored_secrets = BTreeSet::new();
    // After a timeout, the checker reports the secrets that remain.
    let _ = wait_until("the nodes have erased all secrets", ERASURE_TIMEOUT, || {
        let directories = deployment
            .list_slots()
            .into_iter()
            .map(|slot| deployment.get_data_directory(slot));
        stored_secrets = directories
            .flat_map(|directory| search_files(&directory, secrets))
            .collect();
        stored_secrets.is_empty().then_some(())
    });
    recorder.record_instant(None, Action::SearchNodes(stored_secrets));
}

/// Records `group_count` groups of clients of a running cluster, whose faults the caller injects.
pub fn record_external_cluster(
    options: &RunOptions,
    admin_endpoint: &cdg_testkit::Endpoint,
    group_count: usize,
    duration: Duration,
) -> Result<()> {
    let recorder = Recorder::create(&options.get_history_path())?;
    let round_count = duration.div_duration_f64(MAX_ROUND_DURATION).ceil() as u32;
    let role = SharedRole::Admin;
    let workloads = (0..round_count)
        .map(|round| {
            Workload::prepare(options, &recorder, admin_endpoint, round, group_count, role)
        })
        .collect::<Result<Vec<_>>>()?;
    let mut random = StdRng::seed_from_u64(options.seed);
    for workload in &workloads {
        workload.run_clients_during(&mut random, || {
            std::thread::sleep(duration / round_count);
            Ok(())
        })?;
    }
    workloads
        .iter()
        .try_for_each(Workload::read_from_new_replicas)
}
