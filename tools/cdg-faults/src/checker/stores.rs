//! Tracks what each store of one thread must hold, and what the cluster has acknowledged.

use std::collections::{BTreeSet, HashMap};

use serde_json::Value;

use super::graph::{Graph, WriteSet};
use super::state::{ErasedMessages, StateChecker, check_listed_texts};
use super::texts::TextChecker;
use super::{CheckResult, Promise, Summary, require};
use crate::history::{
    Access, Action, Call, Event, Outcome, ProcessId, StoreId, get_string, list_elements,
};

const TIMEOUT_ERRORS: [&str; 2] = ["sync did not finish within", "no server responded within"];
const NO_THREAD_ERROR: &str = "does not exist or has no deltas";

#[derive(Clone, Default)]
struct Store {
    /// Written to this store, or to the store that it is a copy of.
    local: WriteSet,
    /// Saved in this store or shown by it.
    saved: WriteSet,
    /// Acknowledged to anyone before a successful sync of this store began.
    synced: WriteSet,
    /// Saved in this store before a successful sync of it.
    uploaded: WriteSet,
    /// When the store was created, or when its last successful sync began. Its acknowledgements and
    /// downloads say nothing about a cluster that was restored later.
    contact_time_us: u64,
    is_damaged: bool,
}

impl Store {
    fn get_required_writes(&self) -> WriteSet {
        &self.saved | &self.synced
    }

    fn list_requirements(&self) -> [(Promise, WriteSet); 2] {
        [
            (Promise::SavedDeltasSurvive, self.saved.clone()),
            (
                Promise::AcknowledgedDeltasArrive,
                self.get_required_writes(),
            ),
        ]
    }
}

/// The heads that a process has returned since its last `get_status`.
#[derive(Default)]
struct Inventory<'a> {
    delta_count: Option<usize>,
    /// `None` until `list_branches` is called.
    unread_branches: Option<BTreeSet<&'a str>>,
    ancestors: WriteSet,
}

struct Process<'a> {
    store: StoreId,
    access: Access,
    branch: &'a str,
    inventory: Inventory<'a>,
    /// The version and the erasures of the last `list_messages`.
    last_listing: Option<(&'a Value, ErasedMessages<'a>)>,
    /// A `get_state_hash` since then, and its result.
    last_hash: Option<(&'a Call, &'a Value)>,
}

#[derive(Default)]
pub(super) struct StoreChecker<'a> {
    graph: Graph<'a>,
    state: StateChecker<'a>,
    texts: TextChecker<'a>,
    stores: HashMap<StoreId, Store>,
    processes: HashMap<ProcessId, Process<'a>>,
    /// Acknowledged to the writer, or sent to another replica.
    acknowledged: WriteSet,
    backed_up: WriteSet,
    /// Written with a token that may not upload.
    unauthorized: WriteSet,
    /// What each running sync or backup must deliver, by its start time.
    required: HashMap<u64, WriteSet>,
    /// Maps a message ID to the write that redacts it.
    redactions: HashMap<&'a str, usize>,
    restore_time_us: u64,
    /// Whether the thread was written to before a restore whose backup may lack it.
    may_be_lost: bool,
    inventory_count: usize,
}

impl<'a> StoreChecker<'a> {
    pub fn new(events: &[&'a Event]) -> Self {
        Self {
            graph: Graph::new(events),
            ..Self::default()
        }
    }

    pub fn start_event(&mut self, event: &'a Event) -> CheckResult {
        self.record_delivery(event);
        match &event.action {
            // Another replica can receive a write before its call returns.
            Action::Call(call) if call.method != "sync" => self.add_write(call)?,
            Action::Call(_) | Action::BackUp => {
                self.required
                    .insert(event.start_us, self.acknowledged.clone());
                self.texts.start_interval(event.start_us);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn end_event(&mut self, event: &'a Event) -> CheckResult {
        self.record_delivery(event);
        let required = self.required.remove(&event.start_us).unwrap_or_default();
        match &event.action {
            &Action::StartProcess {
                process,
                store,
                access,
                shared_writer,
            } => {
                self.stores.entry(store).or_insert_with(|| Store {
                    contact_time_us: event.start_us,
                    ..Store::default()
                });
                self.texts.open_store(store, shared_writer);
                let inventory = Inventory::default();
                self.processes.insert(
                    process,
                    Process {
                        store,
                        access,
                        branch: "main",
                        inventory,
                        last_listing: None,
                        last_hash: None,
                    },
                );
            }
            Action::CopyStore {
                source,
                destination,
            } => {
                self.stores
                    .insert(*destination, self.stores[source].clone());
                self.texts.copy_store(*source, *destination);
            }
            Action::DestroyStore(store) => self.texts.destroy_store(*store),
            Action::DamageStore(store) => self.record_damage(*store),
            Action::BackUp => {
                self.backed_up = required;
                self.texts.complete_backup(event.start_us);
            }
            Action::Restore => {
                self.restore_time_us = event.end_us;
                self.may_be_lost |= !self.graph.writes.is_empty() && self.backed_up.is_clear();
                self.texts.restore_backup(self.graph.writes.len());
                self.acknowledged = self.backed_up.clone();
                self.required
                    .values_mut()
                    .for_each(|writes| writes.intersect_with(&self.backed_up));
            }
            Action::FailSyncCommand(error) => {
                let is_timeout = TIMEOUT_ERRORS.iter().any(|text| error.contains(text));
                let is_lost_thread = self.may_be_lost && error.contains(NO_THREAD_ERROR);
                require!(Availability, is_timeout || is_lost_thread, "{error}");
            }
            Action::SearchNodes(texts) => {
                require!(Erasure, texts.is_empty(), "the nodes still store {texts:?}")
            }
            Action::SearchReplicas(texts) if event.start_us > self.restore_time_us => {
                require!(Erasure, texts.is_empty(), "replicas still store {texts:?}")
            }
            Action::Call(call) => match &call.outcome {
                Outcome::Result(_) if call.method == "sync" => {
                    self.complete_sync(call, event.start_us, &required)?
                }
                Outcome::Result(result) => self.check_result(call, result)?,
                Outcome::Error { kind, message } => self.check_error(call, kind, message)?,
                Outcome::Unknown => {}
            },
            _ => {}
        }
        Ok(())
    }

    pub fn finish_history(&self, summary: &mut Summary) -> CheckResult {
        summary.add_count(
            "acknowledged_deltas",
            self.graph.count_deltas(&self.acknowledged),
        );
        summary.add_count("exact_delta_counts", self.inventory_count);
        summary.add_count("comparisons_between_stores", self.state.comparison_count);
        self.state.check_character_order()
    }

    fn record_delivery(&mut self, event: &Event) {
        if let Action::Call(call) = &event.action {
            self.texts
                .record_delivery(self.processes[&call.process].store, call);
        }
    }

    fn may_lack_text(&self, call: &Call, writes: impl IntoIterator<Item = usize>) -> bool {
        self.texts
            .may_lack_text(self.processes[&call.process].store, writes.into_iter())
    }

    /// A store does not fsync a download until the next save or sync. Damage to that part of its log
    /// cannot be told from a torn write, so the store may drop it and download it again.
    fn record_damage(&mut self, store: StoreId) {
        let store = self.stores.entry(store).or_default();
        store.is_damaged = true;
        let local = &store.saved & &store.local;
        store.saved.clear();
        for index in local.ones() {
            store.saved.union_with(&self.graph.writes[index].ancestors);
        }
    }

    fn add_write(&mut self, call: &'a Call) -> CheckResult {
        let Process {
            mut branch,
            access,
            store,
            ..
        } = self.processes[&call.process];
        if call.method == "create_branch" {
            branch = get_string(&call.params["branch"]);
        }
        let Some(index) = self
            .graph
            .add_write(call, branch, &self.stores[&store].saved)?
        else {
            return Ok(());
        };
        self.get_process(call).branch = branch;
        self.get_store(call).local.grow_and_insert(index);
        self.texts.add_write(store, index);
        if access != Access::Write {
            self.unauthorized.grow_and_insert(index);
        }
        match call.method.as_str() {
            "edit_file" => self.state.add_edit(&self.graph, index)?,
            "redact" => drop(
                self.redactions
                    .insert(get_string(&call.params["message"]), index),
            ),
            _ => {}
        }
        Ok(())
    }

    fn complete_sync(&mut self, call: &Call, start_us: u64, required: &WriteSet) -> CheckResult {
        require!(
            Authorization,
            self.get_process(call).access != Access::Revoked,
            "a sync with a revoked token succeeded"
        );
        let Process { store, access, .. } = self.processes[&call.process];
        let has_uploaded = access == Access::Write && !self.stores[&store].is_damaged;
        self.texts
            .complete_sync(store, call, start_us, has_uploaded);
        let store = self.get_store(call);
        store.uploaded = store.saved.clone();
        store.synced.union_with(required);
        store.contact_time_us = start_us;
        // No call overlaps a sync of the same store, so the store held all of these before it.
        let writes = store.get_required_writes();
        self.acknowledge_writes(call, &writes)
    }

    fn acknowledge_writes(&mut self, call: &Call, writes: &WriteSet) -> CheckResult {
        require!(
            Authorization,
            writes.is_disjoint(&self.unauthorized),
            "the cluster accepted an upload without the write role"
        );
        if self.get_store(call).contact_time_us > self.restore_time_us {
            self.acknowledged.union_with(writes);
        }
        Ok(())
    }

    fn check_error(&mut self, call: &Call, kind: &str, message: &str) -> CheckResult {
        let message_index = self.graph.find_write(&call.params["message"]);
        let is_expected = match kind {
            "corrupt" => self.get_store(call).is_damaged,
            // A process exits with this status if it cannot open its store. A panic has another one.
            "process_failure" => {
                self.get_store(call).is_damaged && message.ends_with("exit status: 1")
            }
            "unavailable" => match call.method.as_str() {
                "list_messages" | "get_state_hash" => {
                    let ancestors = self.graph.get_ancestors(&call.params["version"])?;
                    self.may_lack_text(call, ancestors.ones())
                }
                "get_message" => self.may_lack_text(call, message_index),
                method => method == "sync",
            },
            "unauthorized" => {
                call.method == "sync" && self.get_process(call).access != Access::Write
            }
            "not_found" if call.method == "get_message" => {
                let stored = self.get_store(call).get_required_writes();
                message_index.is_none_or(|index| !stored.contains(index))
            }
            "not_found" if call.params["version"].is_array() => {
                let ancestors = self.graph.get_ancestors(&call.params["version"])?;
                let requirements = self.get_store(call).list_requirements();
                match requirements
                    .iter()
                    .find(|(_, writes)| ancestors.is_subset(writes))
                {
                    Some((promise, _)) => {
                        return Err((*promise, format!("{} failed: {message}", call.method)));
                    }
                    None => true,
                }
            }
            _ => false,
        };
        require!(
            Availability,
            is_expected,
            "{} failed with {kind}: {message}",
            call.method
        );
        Ok(())
    }

    fn check_result(&mut self, call: &'a Call, result: &'a Value) -> CheckResult {
        let request_id = get_string(&call.params["request_id"]);
        if let Some(&expected) = self.graph.request_results.get(request_id) {
            require!(
                CausalDelivery,
                result == expected,
                "request {request_id} returned {expected} and then {result}"
            );
        }
        if call.method == "verify" {
            let is_valid = result["has_state_mismatch"] == false
                && list_elements(&result["invalid_deltas"]).is_empty();
            require!(Convergence, is_valid, "cdg verify reported {result}");
            return self.check_delta_count(call, result).map(drop);
        }
        if call.method == "get_message" {
            let write = WriteSet::from_iter(self.graph.find_write(&call.params["message"]));
            let messages = std::slice::from_ref(result);
            let erased = check_listed_texts(&self.graph, &write, messages, "message")?;
            return self.check_erasures(call, messages, &erased);
        }
        let Some(version) = result.get("version").or(call.params.get("version")) else {
            if call.method == "list_branches" {
                let branches = list_elements(&result["branches"])
                    .iter()
                    .map(get_string)
                    .collect();
                self.get_process(call).inventory.unread_branches = Some(branches);
            }
            return Ok(());
        };
        // A download can arrive between the counts and the version of one status.
        if call.method == "get_status" {
            self.check_counts(call, result)?;
        }
        let ancestors = self.graph.get_ancestors(version)?;
        self.record_stored_writes(call, &ancestors)?;
        let mut erased = ErasedMessages::new();
        match call.method.as_str() {
            "get_status" => return self.check_head(call, &ancestors),
            "switch_branch" => {
                self.get_process(call).branch = get_string(&call.params["branch"]);
                return self.check_head(call, &ancestors);
            }
            "read_files" => self.state.check_files(&call.params, result, &ancestors)?,
            "blame_file" => self.state.check_blame(&call.params, result)?,
            "list_messages" => {
                let messages = list_elements(&result["messages"]);
                erased = check_listed_texts(&self.graph, &ancestors, messages, "message")?;
                self.check_erasures(call, messages, &erased)?;
                self.compare_last_hash(call, &erased)?;
                self.compare_uploaders(call, result)?;
            }
            "list_comments" => {
                self.compare_uploaders(call, result)?;
                let erased = check_listed_texts(
                    &self.graph,
                    &ancestors,
                    list_elements(&result["comments"]),
                    "comment",
                )?;
                require!(
                    CompleteState,
                    erased.is_empty(),
                    "the comments {erased:?} are erased without a redaction"
                );
            }
            "list_conflicts" => {}
            "get_state_hash" => {
                self.get_process(call).last_hash = Some((call, result));
                return Ok(());
            }
            _ => return Ok(()),
        }
        self.state
            .compare_answer(call, result, self.processes[&call.process].store, erased)
    }

    /// Nothing is sent before it commits, so a download counts as an acknowledgement.
    fn record_stored_writes(&mut self, call: &Call, writes: &WriteSet) -> CheckResult {
        let store = self.get_store(call);
        store.saved.union_with(writes);
        let mut downloaded = writes.clone();
        downloaded.difference_with(&store.local);
        let may_download = self.get_process(call).access != Access::Revoked;
        require!(
            Authorization,
            may_download || downloaded.is_clear(),
            "a revoked token downloaded deltas"
        );
        self.acknowledge_writes(call, &downloaded)
    }

    fn check_head(&mut self, call: &Call, ancestors: &WriteSet) -> CheckResult {
        let Process {
            branch, inventory, ..
        } = self.get_process(call);
        let branch = *branch;
        inventory.ancestors.union_with(ancestors);
        if let Some(branches) = &mut inventory.unread_branches {
            branches.remove(branch);
        }
        for (promise, writes) in self.get_store(call).list_requirements() {
            let mut missing = writes
                .difference(ancestors)
                .map(|index| &self.graph.writes[index]);
            if let Some(write) = missing.find(|write| write.branch == branch) {
                return Err((promise, format!("the head of {branch} lacks {}", write.id)));
            }
        }
        Ok(())
    }

    fn check_delta_count(&mut self, call: &Call, result: &Value) -> CheckResult<usize> {
        let delta_count = result["delta_count"].as_u64().unwrap_or(0) as usize;
        for (promise, writes) in self.get_store(call).list_requirements() {
            let min_count = self.graph.count_deltas(&writes);
            if delta_count < min_count {
                return Err((
                    promise,
                    format!("delta_count is {delta_count}, expected at least {min_count}"),
                ));
            }
        }
        Ok(delta_count)
    }

    fn check_counts(&mut self, call: &Call, result: &Value) -> CheckResult {
        let delta_count = self.check_delta_count(call, result)?;
        require!(
            Convergence,
            result["hash_mismatch_count"] == 0,
            "the host reported a state hash mismatch"
        );
        let pending_bytes = result["pending_transcript_bytes"].as_u64().unwrap_or(0);
        require!(
            AcknowledgedDeltasArrive,
            pending_bytes == 0 || self.may_lack_text(call, 0..self.graph.writes.len()),
            "{pending_bytes} bytes of text are pending after a complete sync"
        );
        let next_inventory = Inventory {
            delta_count: Some(delta_count),
            ..Inventory::default()
        };
        let inventory = std::mem::replace(&mut self.get_process(call).inventory, next_inventory);
        if inventory.delta_count == Some(delta_count)
            && inventory
                .unread_branches
                .is_some_and(|branches| branches.is_empty())
        {
            let expected = self.graph.count_deltas(&inventory.ancestors);
            require!(
                CausalDelivery,
                delta_count == expected,
                "delta_count is {delta_count}, but the heads have {expected} ancestors"
            );
            for (promise, writes) in self.get_store(call).list_requirements() {
                if let Some(index) = writes.difference(&inventory.ancestors).next() {
                    return Err((
                        promise,
                        format!("no branch has {}", self.graph.writes[index].id),
                    ));
                }
            }
            self.inventory_count += 1;
        }
        if result["unacknowledged_count"] == 0 {
            let writes = self.get_store(call).saved.clone();
            self.acknowledge_writes(call, &writes)?;
        }
        Ok(())
    }

    fn check_erasures(
        &mut self,
        call: &Call,
        messages: &[Value],
        erased: &ErasedMessages,
    ) -> CheckResult {
        let stored = self.get_store(call).get_required_writes();
        for id in messages
            .iter()
            .map(|message| get_string(&message["message"]))
        {
            match (self.redactions.get(id).copied(), erased.contains(id)) {
                (None, is_erased) => require!(
                    CompleteState,
                    !is_erased,
                    "message {id} is erased without a redaction"
                ),
                (Some(redaction), false) => require!(
                    Erasure,
                    !stored.contains(redaction),
                    "the redacted message {id} has its text"
                ),
                // Placeholders never arrive before their redaction.
                (Some(redaction), true) if !stored.contains(redaction) => {
                    self.record_stored_writes(call, &WriteSet::from_iter([redaction]))?
                }
                (Some(_), true) => {}
            }
        }
        Ok(())
    }

    fn compare_uploaders(&mut self, call: &Call, result: &'a Value) -> CheckResult {
        let store_id = self.processes[&call.process].store;
        let store = &self.stores[&store_id];
        let unsynced = store.local.difference(&store.uploaded);
        let unsynced_ids = BTreeSet::from_iter(unsynced.map(|index| self.graph.writes[index].id));
        for (list_field, id_field) in [("messages", "message"), ("comments", "comment")] {
            for item in list_elements(&result[list_field]) {
                let id = get_string(&item[id_field]);
                if let Some(index) = self.graph.find_write(&item[id_field]) {
                    self.texts
                        .compare_restorer(store_id, index, id, &item["restored_by"])?;
                }
                if !unsynced_ids.contains(id) {
                    self.state.compare_uploader(id, &item["relayed_by"])?;
                }
            }
        }
        Ok(())
    }

    /// A hash is comparable if the listings before and after it show the same erasures.
    fn compare_last_hash(&mut self, call: &'a Call, erased: &ErasedMessages<'a>) -> CheckResult {
        let listing = (&call.params["version"], erased.clone());
        let process = self.get_process(call);
        let is_stable = process.last_listing.replace(listing.clone()) == Some(listing);
        match (process.last_hash.take(), process.store) {
            (Some((hash_call, result)), store) if is_stable && hash_call.params == call.params => {
                self.state
                    .compare_answer(hash_call, result, store, erased.clone())
            }
            _ => Ok(()),
        }
    }

    fn get_process(&mut self, call: &Call) -> &mut Process<'a> {
        self.processes
            .get_mut(&call.process)
            .expect("the start of a process precedes its calls")
    }

    fn get_store(&mut self, call: &Call) -> &mut Store {
        self.stores
            .entry(self.processes[&call.process].store)
            .or_default()
    }
}
