//! Large concurrent forks through `cdg rpc`, with every read compared with an independent model.
//!
//! The files of a fault run are too small for bulk merges and snapshots with many blocks.
//! Here one thread issues all requests, so the model knows each replica's exact state.

mod model;
mod reads;
mod splices;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, Endpoint, RpcProcess, run_json_command};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use self::model::{DeltaId, File, Graph};
use self::reads::{Comment, View};
use self::splices::{Unit, choose_item, choose_range, encode_splices, generate_splices};
use crate::RunOptions;
use crate::checker::Summary;
use crate::files::{flip_random_bit, remove_directory};
use crate::history::{get_string, list_elements};

const THREAD: &str = "faults/merges";
const PATHS: [&str; 2] = ["busy.txt", "other.txt"];
const REPLICA_COUNT: usize = 6;
/// Snapshots start at 1,024 deltas. Only a much larger download is prepared early.
const MAX_SPLICE_COUNTS: [usize; 6] = [200, 2000, 2000, 2000, 2000, 12_000];
const TURN_COUNT: usize = 40;

struct MergeRun<'a> {
    options: &'a RunOptions,
    endpoint: Endpoint,
    random: StdRng,
    replicas: Vec<RpcProcess>,
    graph: Graph,
    files: [File; PATHS.len()],
    comments: Vec<Comment>,
    /// Candidates for reads and writes in the past, some of them inside a write.
    past_tips: Vec<DeltaId>,
    summary: Summary,
}

/// Runs `round_count` rounds of forks, merges and reads. An error describes the first wrong answer.
pub fn check_merges(options: &RunOptions, round_count: usize) -> Result<Summary> {
    let cluster = Cluster::start(&options.binary, 1)?;
    let mut run = MergeRun {
        options,
        endpoint: cluster.get_endpoint(),
        random: StdRng::seed_from_u64(options.seed),
        replicas: Vec::new(),
        graph: Graph::default(),
        files: Default::default(),
        comments: Vec::new(),
        past_tips: Vec::new(),
        summary: Summary::default(),
    };
    (0..REPLICA_COUNT).try_for_each(|replica| run.start_replica(replica))?;
    let mut version = json!([]);
    for path in PATHS {
        let params = json!({"path": path, "text": "", "version": version});
        version = json!([run.write_deltas(0, "create_file", params)?.to_string()]);
    }
    run.past_tips.push(DeltaId::parse(&version[0])?);
    run.sync_all_replicas()?;
    (0..round_count).try_for_each(|_| run.run_round())?;
    run.compare_replicas()?;
    Ok(run.summary)
}

impl MergeRun<'_> {
    fn run_round(&mut self) -> Result<()> {
        if self.random.random_bool(0.25) {
            self.alternate_writers()?;
        } else {
            self.write_forks()?;
        }
        for _ in 0..self.random.random_range(0..=2) {
            self.sync_all_replicas()?;
        }
        (0..self.random.random_range(10..50)).try_for_each(|_| self.run_step())?;
        (0..REPLICA_COUNT).try_for_each(|replica| self.check_notifications(replica))
    }

    fn write_forks(&mut self) -> Result<()> {
        let max_splice_count = choose_item(&mut self.random, &MAX_SPLICE_COUNTS);
        for _ in 0..self.random.random_range(1..=2 * REPLICA_COUNT) {
            let replica = self.random.random_range(0..REPLICA_COUNT);
            let view = self.choose_view(replica)?;
            self.edit_file(replica, view, max_splice_count)?;
        }
        Ok(())
    }

    /// Two replicas take turns on one file, and often miss the other's latest edits.
    fn alternate_writers(&mut self) -> Result<()> {
        let first_replica = self.random.random_range(0..REPLICA_COUNT - 1);
        for turn in 0..TURN_COUNT {
            let replica = first_replica + turn % 2;
            if self.random.random() {
                self.sync_replica(replica)?;
            }
            let head = self.get_head(replica)?;
            self.edit_file(replica, self.create_view(0, &head, &head)?, 4)?;
            if self.random.random_bool(0.8) {
                self.sync_replica(replica)?;
            }
        }
        Ok(())
    }

    fn run_step(&mut self) -> Result<()> {
        let replica = self.random.random_range(0..REPLICA_COUNT);
        let view = self.choose_view(replica)?;
        match self.random.random_range(0..100) {
            0..20 => self.edit_file(replica, view, 4),
            20..40 => self.sync_replica(replica),
            40..45 => self.restart_replica(replica),
            45..47 => self.add_comment(replica, view),
            47..52 => {
                if self.random.random() {
                    self.check_read(replica, &view)?;
                }
                self.redact_range(replica, &view)?;
                let head = self.get_head(replica)?;
                let view = self.create_view(view.file, &view.version, &head)?;
                (0..3).try_for_each(|_| self.check_read(replica, &view))
            }
            _ => {
                let read_count = self.random.random_range(1..=3);
                (0..read_count).try_for_each(|_| self.check_read(replica, &view))
            }
        }
    }

    fn get_head(&mut self, replica: usize) -> Result<Value> {
        Ok(self.replicas[replica].call("get_status", json!({}))?["version"].take())
    }

    /// Returns a file at the replica's head, or at the union of some versions that it holds.
    fn choose_view(&mut self, replica: usize) -> Result<View> {
        let head = self.get_head(replica)?;
        let (head_clock, mut tips) = (self.graph.get_clock(&head)?, BTreeSet::new());
        let max_age = choose_item(&mut self.random, &[10, 40, usize::MAX]);
        let candidates = &self.past_tips[self.past_tips.len().saturating_sub(max_age)..];
        for _ in 0..choose_item(&mut self.random, &[0, 0, 0, 0, 1, 5]) {
            let tip = choose_item(&mut self.random, candidates);
            if head_clock.includes(tip) {
                tips.insert(tip.to_string());
            }
        }
        let file = usize::from(self.random.random_bool(0.2));
        if tips.is_empty() {
            return self.create_view(file, &head, &head);
        }
        self.create_view(file, &json!(tips), &head)
    }

    fn write_deltas(&mut self, replica: usize, method: &str, params: Value) -> Result<DeltaId> {
        let parents = params["version"].clone();
        let result = self.replicas[replica].call(method, params)?;
        self.graph.add_write(&parents, &result)
    }

    fn edit_file(&mut self, replica: usize, view: View, max_splice_count: usize) -> Result<()> {
        let params = json!({"role": "user", "text": "edit", "version": view.version});
        let message = self.write_deltas(replica, "append_message", params)?;
        let count = self.random.random_range(1..=max_splice_count);
        let splices = generate_splices(&mut self.random, view.text.len(), count);
        let unit = choose_item(&mut self.random, &Unit::ALL);
        let params = json!({
            "path": PATHS[view.file],
            "splices": encode_splices(view.text.clone(), &splices, unit),
            "unit": unit,
            "cause": message.to_string(),
            "version": [message.to_string()],
        });
        let last_id = match self.replicas[replica].call("edit_file", params.clone()) {
            Err(error)
                if error.get_rpc_kind() == Some("out_of_range")
                    && self.has_ambiguous_offsets(replica, &view, unit)? =>
            {
                let read = json!({"path": params["path"], "version": params["version"]});
                let text = self.replicas[replica].call("read_file", read)?["text"].take();
                ensure!(
                    text == String::from_iter(&view.text),
                    "the text differs from the model after: {error}"
                );
                self.summary.add_count("ambiguous_writes", 1);
                self.write_deltas(replica, "edit_file", params)?
            }
            result => self.graph.add_write(&params["version"], &result?)?,
        };
        self.files[view.file].apply_splices(&view.clock, &splices, last_id, message);
        let inner_id = last_id.rewind_by(self.random.random_range(0..count));
        self.past_tips.extend([inner_id, last_id]);
        self.summary.add_count("splices", count);
        Ok(())
    }

    /// Returns whether `view` lacks a redaction that has shortened its file in `unit`. The replica then
    /// cannot know whether a write counts the original characters or their placeholders.
    fn has_ambiguous_offsets(&mut self, replica: usize, view: &View, unit: Unit) -> Result<bool> {
        let head = self.get_head(replica)?;
        let (head, nodes) = (self.graph.get_clock(&head)?, &self.files[view.file].nodes);
        let wide_nodes = nodes
            .iter()
            .filter(|node| unit.measure_text(&[node.character]) > 1);
        let mut redactions = Vec::from_iter(wide_nodes.flat_map(|node| &node.redactions));
        redactions.retain(|&&id| head.includes(id) && !view.clock.includes(id));
        Ok(nodes.iter().any(|node| {
            view.clock.includes(node.insertion)
                && node.redactions.iter().any(|id| redactions.contains(&id))
        }))
    }

    fn add_comment(&mut self, replica: usize, view: View) -> Result<()> {
        let range = choose_range(&mut self.random, view.text.len(), 100);
        if !range.is_empty() {
            let params = json!({
                "path": PATHS[view.file],
                "offset": range.start,
                "length": range.len(),
                "text": "comment",
                "version": view.version,
            });
            let id = self.write_deltas(replica, "add_comment", params)?;
            let anchors = [view.nodes[range.start], view.nodes[range.end - 1]];
            let file = view.file;
            self.comments.push(Comment {
                id,
                file,
                anchors,
                clock: view.clock,
                length: range.len(),
            });
        }
        Ok(())
    }

    fn redact_range(&mut self, replica: usize, view: &View) -> Result<()> {
        let range = choose_range(&mut self.random, view.text.len(), 100);
        if range.is_empty() {
            return Ok(());
        }
        let tips = Vec::from_iter(list_elements(&view.version).iter().map(get_string));
        let result = run_json_command(self.create_command("redact", replica).args([
            format!("--path={}", PATHS[view.file]),
            format!("--version={}", tips.join(",")),
            format!("--offset={}", range.start),
            format!("--length={}", range.len()),
        ]))?;
        let id = self.graph.add_write(&json!([]), &result)?;
        for &index in &view.nodes[range] {
            self.files[view.file].nodes[index].redactions.push(id);
        }
        self.summary.add_count("redactions", 1);
        Ok(())
    }

    /// Continues with a new store, with old snapshots, or with new ones that may be damaged.
    fn restart_replica(&mut self, replica: usize) -> Result<()> {
        self.sync_replica(replica)?;
        let (process, store) = (self.replicas.remove(replica), self.get_store(replica));
        if self.random.random() {
            process.kill();
        } else {
            process.close()?;
        }
        match self.random.random_range(0..4) {
            0 => remove_directory(&store)?,
            1 => drop(flip_random_bit(&store.join("snapshots"), &mut self.random)),
            _ => {}
        }
        self.summary.add_count("restarts", 1);
        self.start_replica(replica)?;
        self.sync_replica(replica)
    }

    fn start_replica(&mut self, replica: usize) -> Result<()> {
        let (binary, store) = (&self.options.binary, self.get_store(replica));
        let mut process = RpcProcess::start(binary, &store, THREAD, Some(&self.endpoint))?;
        // A subscriber merges each download as it arrives.
        if self.random.random_bool(0.2) {
            process.call("subscribe", json!({}))?;
        }
        self.replicas.insert(replica, process);
        Ok(())
    }

    fn sync_replica(&mut self, replica: usize) -> Result<()> {
        let params = json!({"timeout_ms": DEFAULT_TIMEOUT.as_millis()});
        Ok(self.replicas[replica].call("sync", params).map(drop)?)
    }

    fn sync_all_replicas(&mut self) -> Result<()> {
        (0..REPLICA_COUNT).try_for_each(|replica| self.sync_replica(replica))
    }

    /// Compares what the model does not compute, and verifies each store against a replay.
    fn compare_replicas(&mut self) -> Result<()> {
        (0..2).try_for_each(|_| self.sync_all_replicas())?;
        for method in ["get_state_hash", "list_conflicts"] {
            let expected = self.replicas[0].call(method, json!({}))?;
            for replica in 1..REPLICA_COUNT {
                let actual = self.replicas[replica].call(method, json!({}))?;
                self.compare_answer(replica, method, &actual, &expected)?;
            }
        }
        for replica in 0..REPLICA_COUNT {
            let result = run_json_command(&mut self.create_command("verify", replica))?;
            ensure!(
                result["has_state_mismatch"] == false && result["invalid_deltas"] == json!([]),
                "cdg verify of replica {replica} reported {result}"
            );
        }
        Ok(())
    }

    fn get_store(&self, replica: usize) -> PathBuf {
        self.options.directory.join(format!("store-{replica}"))
    }

    fn create_command(&self, name: &str, replica: usize) -> Command {
        let mut command = Command::new(&self.options.binary);
        command
            .env_remove("CDG_SERVER")
            .args([name, "--json", "--store"])
            .arg(self.get_store(replica));
        command
    }
}
