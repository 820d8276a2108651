//! `cdg-bench everyday`: what one engineer or subagent waits for, measured through `cdg rpc`
//! processes on the deep thread.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cdg_client::Replica;
use cdg_core::{MAIN_BRANCH, Unit};
use cdg_delta::{Chunk, Operation, Run};
use cdg_graph::{ActorId, Frontier};
use cdg_testkit::{Cluster, RpcProcess, wait_until};
use serde_json::{Value, json};

use crate::report::{Distribution, measure_time, print_report};
use crate::system::{get_peak_memory_mib, get_process_cpu_ms};
use crate::target::{
    AUTHOR, STEP_TIMEOUT, Target, TargetArguments, create_thread_name, save_chunks, save_snapshots,
    start_driver,
};
use crate::workload::deep_thread::{DeepThread, create_length_reader};
use crate::workload::{ActorLog, Generator, SizeArguments, Totals};

/// A relayed live session moves to its host within this time. That handshake is not a keystroke.
const RELOCATION_TIME: std::time::Duration = std::time::Duration::from_millis(500);
const MERGE_BACK_DELTA_COUNT: u32 = 2_000;
const LIVE_FILE_PATH: &str = "notes.md";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    size: SizeArguments,
    #[command(flatten)]
    target: TargetArguments,
    /// Subagents to time; also a tenth as many from an empty store, and five times as many keystrokes
    #[arg(long, default_value = "100")]
    samples: NonZeroUsize,
    /// Crashes and silent failures of the host, each, on a local cluster
    #[arg(long, default_value_t = 5)]
    failovers: usize,
}

/// An uploaded thread, and a store that holds it.
struct SeededThread<'a> {
    target: &'a Target,
    program: PathBuf,
    name: String,
}

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let generator = Generator::new(arguments.size.into())?;
    let mut history = DeepThread::generate(&generator)?;
    let target = arguments.target.start_target()?;
    let (thread, totals) = SeededThread::upload(&target, arguments, &history.runs)?;
    let (short_thread, _) = SeededThread::upload(&target, arguments, &generator.base_runs)?;
    let sample_count = arguments.samples.get();
    let head = history.get_head();
    let measure_join =
        |params| thread.measure_start(&head, sample_count.div_ceil(10), Some(&params));
    let mut report = json!({
        "workload": arguments.size,
        "corpus": generator.corpus.source,
        "totals": totals,
        "actor_count": history.tips.len(),
        "handshake": thread.measure_handshake()?,
        "handshake_with_one_actor": short_thread.measure_handshake()?,
        "start_from_empty_store_ms": measure_join(json!({}))?,
        "start_from_empty_store_without_snapshots_ms": measure_join(json!({ "wait_for_snapshots": false }))?,
        "start_as_new_process_ms": thread.measure_start(&head, sample_count, None)?,
        "subagent": thread.measure_subagents(&generator, &mut history, sample_count)?,
        "save_to_peer_ms": thread.measure_keystrokes(5 * sample_count)?,
        "save_to_peer_with_one_actor_ms": short_thread.measure_keystrokes(5 * sample_count)?,
        "keystroke_bytes": thread.measure_keystroke_bytes(sample_count)?,
        "keystroke_bytes_with_one_actor": short_thread.measure_keystroke_bytes(sample_count)?,
    });
    if let Some(cluster) = target
        .cluster
        .as_ref()
        .filter(|cluster| cluster.get_node_count() >= 3)
    {
        report["failover"] = thread.measure_failover(cluster, arguments.failovers)?;
    }
    print_report("everyday", report)
}

fn get_number(result: &Value, field: &str) -> Result<f64> {
    result[field]
        .as_f64()
        .with_context(|| format!("{result} has no number {field:?}"))
}

fn call_sync(process: &mut RpcProcess) -> Result<Value> {
    Ok(process.call("sync", json!({}))?)
}

fn type_character(process: &mut RpcProcess, offset: usize) -> Result<Value> {
    Ok(process.call(
        "edit_file",
        json!({ "path": LIVE_FILE_PATH, "splices": [[offset, 0, "x"]] }),
    )?)
}

fn verify_equal_state(first: &mut RpcProcess, second: &mut RpcProcess) -> Result<()> {
    call_sync(first)?;
    call_sync(second)?;
    let (first, second) = (
        first.call("get_state_hash", json!({}))?,
        second.call("get_state_hash", json!({}))?,
    );
    ensure!(
        first == second,
        "two synced replicas differ: {first} and {second}"
    );
    Ok(())
}

impl<'a> SeededThread<'a> {
    const SEEDED_STORE: &'static str = "seeded";

    fn upload(target: &'a Target, arguments: &Arguments, runs: &[Run]) -> Result<(Self, Totals)> {
        let thread = Self {
            target,
            program: arguments.target.program.find_cdg_program()?,
            name: create_thread_name("everyday", None),
        };
        let chunks = Chunk::encode_all(runs);
        let store = save_chunks(
            &thread.get_store_path(Self::SEEDED_STORE),
            &thread.name,
            &chunks,
        )?;
        target.sync_store(&store)?;
        save_snapshots(store)?;
        let mut totals = Totals::default();
        totals.add_runs(runs);
        totals.add_chunks(&chunks);
        Ok((thread, totals))
    }

    fn get_store_path(&self, store: &str) -> PathBuf {
        self.target.scratch.join(&self.name).join(store)
    }

    fn start_process(&self, store: &str) -> Result<RpcProcess> {
        Ok(RpcProcess::start(
            &self.program,
            &self.get_store_path(store),
            &self.name,
            Some(&self.target.endpoint),
        )?)
    }

    /// Counts the bytes of a whole `sync` by a new process that has nothing to exchange.
    fn measure_handshake(&self) -> Result<Value> {
        let result = call_sync(&mut self.start_process(Self::SEEDED_STORE)?)?;
        let (secret, _) = cdg_wire::split_token(&self.target.endpoint.token);
        Ok(json!({
            "bytes_sent_without_token": get_number(&result, "bytes_sent")? - secret.len() as f64,
            "bytes_received": result["bytes_received"],
        }))
    }

    /// Times a new process until it is on its own branch. It opens the seeded store, or with
    /// `sync_params` fills an empty one.
    fn measure_start(
        &self,
        head: &Frontier,
        sample_count: usize,
        sync_params: Option<&Value>,
    ) -> Result<Distribution> {
        let measure_sample = |_| {
            let branch = format!("start-{:x}", rand::random::<u64>());
            let (_process, time_ms) = measure_time(|| {
                let mut process =
                    self.start_process(sync_params.map_or(Self::SEEDED_STORE, |_| &branch))?;
                if let Some(params) = sync_params {
                    process.call("sync", params.clone())?;
                }
                process.call(
                    "create_branch",
                    json!({ "branch": branch, "version": head }),
                )?;
                Ok(process)
            })?;
            Ok(time_ms)
        };
        (0..sample_count).map(measure_sample).collect()
    }

    /// Every subagent forks from the same version, so each merge is concurrent with the earlier ones.
    fn measure_subagents(
        &self,
        generator: &Generator,
        history: &mut DeepThread,
        sample_count: usize,
    ) -> Result<Value> {
        let mut process = self.start_process(Self::SEEDED_STORE)?;
        process.call("list_files", json!({}))?;
        call_sync(&mut process)?;
        let head = history.get_head();
        let entries = history.document.list_files(&head)?;
        let mut get_length = create_length_reader(&mut history.document, head.clone())?;
        let (mut start_times, mut merge_times, mut merge_cpu_times) =
            (Vec::new(), Vec::new(), Vec::new());
        for index in 0..sample_count {
            let branch = format!("subagent-{index}");
            let fork = json!({ "branch": branch, "version": head });
            start_times.push(measure_time(|| Ok(process.call("create_branch", fork)?))?.1);
            let mut log = ActorLog::new(ActorId(0), head.clone(), &branch);
            generator.fill_log(
                &mut generator.create_editor("subagent", index),
                &mut log,
                MERGE_BACK_DELTA_COUNT,
                &mut get_length,
            )?;
            for run in log.take_runs() {
                let Operation::Splices { file, .. } = run.header.operation else {
                    process.call(
                        "append_message",
                        json!({ "role": "user", "text": run.body.get_text() }),
                    )?;
                    continue;
                };
                let path = entries
                    .iter()
                    .find(|entry| entry.file == file)
                    .map(|entry| &entry.path);
                let splices = Vec::from_iter(
                    run.body
                        .list_splices()
                        .map(|splice| (splice.offset, splice.delete_count, splice.text)),
                );
                process.call("edit_file", json!({ "path": path, "splices": splices }))?;
            }
            let start_cpu_ms = get_process_cpu_ms(process.get_pid());
            let merge_back = || {
                process.call("switch_branch", json!({ "branch": MAIN_BRANCH }))?;
                process.call("merge_branch", json!({ "branch": branch }))?;
                call_sync(&mut process)
            };
            merge_times.push(measure_time(merge_back)?.1);
            merge_cpu_times.push(get_process_cpu_ms(process.get_pid()) - start_cpu_ms);
        }
        Ok(json!({
            "start_as_branch_ms": Distribution::from_iter(start_times),
            "merge_back_ms": Distribution::from_iter(merge_times),
            "merge_back_cpu_ms": Distribution::from_iter(merge_cpu_times),
            "peak_memory_mib": get_peak_memory_mib(process.get_pid()),
        }))
    }

    /// Times each keystroke from the request until a connected peer's notification.
    fn measure_keystrokes(&self, keystroke_count: usize) -> Result<Distribution> {
        let (mut writer, mut peer) = (
            self.start_process(Self::SEEDED_STORE)?,
            self.start_process("peer")?,
        );
        writer.call("create_file", json!({ "path": LIVE_FILE_PATH, "text": "" }))?;
        verify_equal_state(&mut writer, &mut peer)?;
        writer.call("connect", json!({}))?;
        peer.call("connect", json!({}))?;
        peer.call("subscribe", json!({}))?;
        call_sync(&mut writer)?;
        call_sync(&mut peer)?;
        let measure_keystroke = |offset| {
            let ((saved, notification), time_ms) = measure_time(|| {
                Ok((
                    type_character(&mut writer, offset)?,
                    peer.wait_for_notification(STEP_TIMEOUT)?,
                ))
            })?;
            ensure!(
                notification["params"]["version"] == saved["version"],
                "the peer reported {notification} after {saved}"
            );
            Ok(time_ms)
        };
        (0..keystroke_count).map(measure_keystroke).collect()
    }

    /// Counts the bytes that a connected replica sends for each keystroke, before TLS.
    fn measure_keystroke_bytes(&self, keystroke_count: usize) -> Result<Distribution> {
        let mut replica =
            Replica::open(&self.get_store_path(Self::SEEDED_STORE), &self.name, AUTHOR)?;
        let store = replica.get_store().clone();
        let driver = start_driver(self.target.config.clone(), &store)?;
        driver.set_live(true);
        driver.sync(STEP_TIMEOUT)?;
        std::thread::sleep(RELOCATION_TIME);
        let measure_keystroke = |offset| {
            let sent_before = driver.get_status().bytes_sent;
            replica.write(|transaction| {
                transaction.edit_file(LIVE_FILE_PATH, &[(offset, 0, "y")], Unit::Scalar)
            })?;
            driver.notify_saved();
            wait_until("the keystroke is acknowledged", STEP_TIMEOUT, || {
                store
                    .get_counts()
                    .ok()
                    .filter(|counts| counts.unacknowledged_count == 0)
            })?;
            Ok((driver.get_status().bytes_sent - sent_before) as f64)
        };
        (0..keystroke_count as u64).map(measure_keystroke).collect()
    }

    /// Times from a failure of the host until a new delta is acknowledged. A paused host answers
    /// nothing and closes no connection, like one behind a silent network cut.
    fn measure_failover(&self, cluster: &Cluster, failure_count: usize) -> Result<Value> {
        let mut writer = self.start_process(Self::SEEDED_STORE)?;
        writer.call("connect", json!({}))?;
        let mut upload_keystroke =
            || type_character(&mut writer, 0).and_then(|_| call_sync(&mut writer));
        let (mut crash_times, mut pause_times) = (Vec::new(), Vec::new());
        for is_crash in [true, false].repeat(failure_count) {
            upload_keystroke()?;
            let host = cluster.find_host(&self.name)?;
            let (_, time_ms) = measure_time(|| {
                if is_crash {
                    cluster.kill_node(host)?
                } else {
                    cluster.pause_node(host)
                }
                upload_keystroke()
            })?;
            if is_crash {
                crash_times.push(time_ms);
                cluster.restart_node(host)?;
            } else {
                pause_times.push(time_ms);
                cluster.resume_node(host);
            }
            cluster.wait_until_healthy()?;
        }
        verify_equal_state(&mut writer, &mut self.start_process("peer")?)?;
        Ok(
            json!({ "after_crash_ms": Distribution::from_iter(crash_times), "after_pause_ms": Distribution::from_iter(pause_times) }),
        )
    }
}
