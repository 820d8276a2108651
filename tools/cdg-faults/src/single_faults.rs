//! Holds one fault at a time until clients have made progress during it.

use std::time::Duration;

use anyhow::{Context, Result};
use cdg_testkit::{LinkState, Signal};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::RunOptions;
use crate::deployment::{COMMAND_TIMEOUT, Deployment};
use crate::history::Recorder;
use crate::node_faults::REPLICA_COUNT;
use crate::workload::{SharedRole, Workload};

const SHARD_COUNT: u32 = 8;
/// Exceeds the 10 s after which a silent voter is demoted.
const RECHECK_DELAY: Duration = Duration::from_secs(12);

/// A fault that leaves every thread available.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum SingleFault {
    KillNode,
    PauseNode,
    /// The next node is killed too, and starts again at once.
    RestartBesideDeadNode,
    /// The same without its restart marker. A cluster of three has a witness.
    RebootBesideDeadNode,
    /// Between a node and the next one, in both directions.
    CutNodeLink,
}

/// Records clients of a new local cluster while each node in turn has `fault`.
///
/// An error means that a user's command or a backup did not succeed during the fault, that a
/// process crashed, or that the cluster did not recover.
pub fn record_single_faults(options: &RunOptions, fault: SingleFault) -> Result<()> {
    let mut random = StdRng::seed_from_u64(options.seed);
    let recorder = Recorder::create(&options.get_history_path())?;
    let node_count = random.random_range(REPLICA_COUNT..=REPLICA_COUNT + 1);
    let (binary, directory) = (&options.binary, &options.directory);
    let mut deployment =
        Deployment::start(binary, directory, node_count, SHARD_COUNT, false, None)?;
    if fault == SingleFault::RebootBesideDeadNode && node_count == REPLICA_COUNT {
        deployment.add_witness(node_count)?;
    }
    deployment.recover_cluster()?;
    let endpoint = deployment.get_endpoint();
    for slot in 0..node_count {
        let (round, role) = (slot as u32, SharedRole::Write);
        let workload = Workload::prepare(options, &recorder, &endpoint, round, 1, role)?;
        let mut addresses = endpoint.addresses[..node_count].to_vec();
        if fault != SingleFault::CutNodeLink {
            addresses.remove(slot);
        }
        workload.run_clients_during(&mut StdRng::from_rng(&mut random), || {
            // A voter that is still demoted or recovering would be a second fault.
            deployment.recover_cluster()?;
            match fault {
                SingleFault::KillNode => deployment.stop_node(slot, Signal::Kill)?,
                SingleFault::RestartBesideDeadNode | SingleFault::RebootBesideDeadNode => {
                    let restarted_slot = (slot + 1) % node_count;
                    deployment.stop_node(slot, Signal::Kill)?;
                    deployment.stop_node(restarted_slot, Signal::Kill)?;
                    if fault == SingleFault::RebootBesideDeadNode {
                        deployment.power_off_node(restarted_slot)?;
                    }
                    deployment.start_node(restarted_slot)?;
                }
                SingleFault::PauseNode => deployment.signal_node(slot, Signal::Stop),
                SingleFault::CutNodeLink => {
                    let state = [LinkState::Silent, LinkState::Refusing][random.random_range(0..2)];
                    deployment.set_link(state, [slot, (slot + 1) % node_count]);
                }
            }
            recorder.record_fault(fault, format!("slot {slot}"));
            for delay in [Duration::ZERO, RECHECK_DELAY] {
                std::thread::sleep(delay);
                workload
                    .require_progress(&addresses, &mut random)
                    .and_then(|()| deployment.begin_backup(COMMAND_TIMEOUT)?.wait_for_success())
                    .with_context(|| format!("no progress during {fault:?} of slot {slot}"))?;
            }
            Ok(())
        })?;
        deployment.recover_cluster()?;
        workload.read_from_new_replicas()?;
    }
    deployment.kill_all_nodes()
}
