//! The causal graph of one thread, rebuilt from the requests alone.
//!
//! A node is a write: the deltas of one atomic call. A version that ends inside a write is a violation.

use std::collections::HashMap;

use fixedbitset::FixedBitSet;
use serde_json::Value;

use super::{CheckResult, Promise, require};
use crate::history::{Action, Call, Event, Outcome, get_string, list_elements, list_file_texts};

/// A set of indexes into [`Graph::writes`].
pub(super) type WriteSet = FixedBitSet;

pub(super) struct Write<'a> {
    /// The ID of the last delta.
    pub id: &'a str,
    pub call: &'a Call,
    pub branch: &'a str,
    delta_count: usize,
    /// Includes the write itself.
    pub ancestors: WriteSet,
}

impl Write<'_> {
    /// Returns the ID of the delta with `index`. An actor numbers its deltas consecutively.
    pub fn get_delta_id(&self, index: usize) -> Option<String> {
        let (actor, sequence) = self.id.split_once('-')?;
        let end_sequence = usize::from_str_radix(sequence, 16).ok()? + 1;
        Some(format!(
            "{actor}-{:08x}",
            end_sequence.checked_sub(self.delta_count)? + index
        ))
    }
}

#[derive(Default)]
pub(super) struct Graph<'a> {
    pub writes: Vec<Write<'a>>,
    indexes: HashMap<&'a str, usize>,
    /// The IDs that any read reported, which identify the writes whose responses were lost.
    character_ids: HashMap<char, &'a str>,
    message_ids: HashMap<&'a str, &'a str>,
    /// The first result of each request ID.
    pub request_results: HashMap<&'a str, &'a Value>,
}

/// Repeats each span of a `blame_file` result once for each of its characters.
pub(super) fn expand_spans(result: &Value) -> impl Iterator<Item = &Value> {
    let spans = list_elements(&result["spans"]).iter();
    spans.flat_map(|span| std::iter::repeat_n(span, span["length"].as_u64().unwrap_or(0) as usize))
}

impl<'a> Graph<'a> {
    pub fn new(events: &[&'a Event]) -> Self {
        let mut graph = Self::default();
        let mut texts = HashMap::new();
        for event in events {
            let Action::Call(Call {
                method,
                params,
                outcome: Outcome::Result(result),
                ..
            }) = &event.action
            else {
                continue;
            };
            if let Some(request_id) = params["request_id"].as_str() {
                graph.request_results.entry(request_id).or_insert(result);
            }
            for (path, text) in list_file_texts(result) {
                texts.insert((&params["version"], path), text);
            }
            for message in list_elements(&result["messages"]) {
                graph.message_ids.insert(
                    get_string(&message["text"]),
                    get_string(&message["message"]),
                );
            }
            if method == "blame_file"
                && let Some(text) = texts.get(&(&params["version"], get_string(&params["path"])))
            {
                let ids = expand_spans(result).map(|span| get_string(&span["delta"]));
                graph.character_ids.extend(text.chars().zip(ids));
            }
        }
        graph
    }

    /// Adds `call` if it is a write that took effect. Without a `version` parameter, its parents are
    /// the branch heads among the `stored` writes. A redaction has no parents.
    pub fn add_write(
        &mut self,
        call: &'a Call,
        branch: &'a str,
        stored: &WriteSet,
    ) -> CheckResult<Option<usize>> {
        let delta_count = match call.method.as_str() {
            "edit_file" => list_elements(&call.params["splices"]).len(),
            "append_message" | "create_file" | "rename_file" | "add_comment" | "create_branch"
            | "merge_branch" | "redact" => 1,
            _ => return Ok(None),
        };
        let Some(id) = self.find_write_id(call) else {
            return Ok(None);
        };
        let is_retry = call.params.get("request_id").is_some_and(|request_id| {
            (self.indexes.get(id))
                .is_some_and(|&index| self.writes[index].call.params["request_id"] == *request_id)
        });
        if is_retry {
            return Ok(None);
        }
        // A merge is the first write of its process, and has a record for each file that it checked.
        let sequence = id
            .split_once('-')
            .and_then(|(_, sequence)| usize::from_str_radix(sequence, 16).ok());
        let delta_count = sequence
            .filter(|_| call.method == "merge_branch")
            .map_or(delta_count, |sequence| sequence + 1);
        let index = self.writes.len();
        let mut ancestors = match call.params.get("version") {
            _ if call.method == "redact" => WriteSet::new(),
            Some(version) => self.get_ancestors(version)?,
            None => self.get_branch_ancestors(stored, [branch, get_string(&call.params["branch"])]),
        };
        ancestors.grow_and_insert(index);
        require!(
            CausalDelivery,
            self.indexes.insert(id, index).is_none(),
            "two writes have the ID {id}"
        );
        self.writes.push(Write {
            id,
            call,
            branch,
            delta_count,
            ancestors,
        });
        Ok(Some(index))
    }

    fn find_write_id(&self, call: &'a Call) -> Option<&'a str> {
        if let Some(result) = self
            .request_results
            .get(get_string(&call.params["request_id"]))
        {
            return Some(get_string(&result["version"][0]));
        }
        match &call.outcome {
            Outcome::Result(result) => Some(get_string(&result["version"][0])),
            Outcome::Error { .. } => None,
            Outcome::Unknown => match list_elements(&call.params["splices"]).last() {
                Some(splice) => get_string(&splice[2])
                    .chars()
                    .find_map(|character| self.character_ids.get(&character))
                    .copied(),
                None => self
                    .message_ids
                    .get(get_string(&call.params["text"]))
                    .copied(),
            },
        }
    }

    pub fn get_ancestors(&self, version: &Value) -> CheckResult<WriteSet> {
        require!(
            CausalDelivery,
            version.is_array(),
            "{version} is not a version"
        );
        let mut ancestors = WriteSet::new();
        for id in list_elements(version) {
            let index = self.indexes.get(get_string(id)).ok_or_else(|| {
                (
                    Promise::CausalDelivery,
                    format!("no write ends with the delta {id}"),
                )
            })?;
            ancestors.union_with(&self.writes[*index].ancestors);
        }
        Ok(ancestors)
    }

    /// Returns the index of the write that ends with the delta `id`.
    pub fn find_write(&self, id: &Value) -> Option<usize> {
        self.indexes.get(get_string(id)).copied()
    }

    pub fn count_deltas(&self, writes: &WriteSet) -> usize {
        writes
            .ones()
            .map(|index| self.writes[index].delta_count)
            .sum()
    }

    fn get_branch_ancestors(&self, stored: &WriteSet, branches: [&str; 2]) -> WriteSet {
        let mut ancestors = WriteSet::new();
        for write in stored.ones().map(|index| &self.writes[index]) {
            if branches.contains(&write.branch) {
                ancestors.union_with(&write.ancestors);
            }
        }
        ancestors
    }
}
