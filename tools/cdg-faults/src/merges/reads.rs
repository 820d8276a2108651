//! Compares a replica's reads and notifications with the model.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use serde::Deserialize;
use serde_json::{Value, json};

use super::model::{Clock, DeltaId, Node};
use super::splices::{Unit, choose_item, choose_range};
use super::{MergeRun, PATHS};
use crate::history::list_elements;

/// One file at one version, with the redactions that one replica holds.
pub struct View {
    pub file: usize,
    pub version: Value,
    pub clock: Clock,
    pub nodes: Vec<usize>,
    pub text: Vec<char>,
}

pub struct Comment {
    pub id: DeltaId,
    pub file: usize,
    /// The first and the last node.
    pub anchors: [usize; 2],
    /// The version and the length of the commented text.
    pub clock: Clock,
    pub length: usize,
}

impl MergeRun<'_> {
    pub(super) fn create_view(&self, file: usize, version: &Value, head: &Value) -> Result<View> {
        let (clock, head) = (self.graph.get_clock(version)?, self.graph.get_clock(head)?);
        let nodes = self.files[file].list_visible_nodes(&clock);
        let get_character = |&index: &usize| self.files[file].nodes[index].get_character(&head);
        Ok(View {
            file,
            version: version.clone(),
            clock,
            text: nodes.iter().map(get_character).collect(),
            nodes,
        })
    }

    /// Checks one random kind of read. Each kind leaves the replica's caches in another state.
    pub(super) fn check_read(&mut self, replica: usize, view: &View) -> Result<()> {
        let (path, unit) = (PATHS[view.file], choose_item(&mut self.random, &Unit::ALL));
        let text = json!(String::from_iter(&view.text));
        let mut params = json!({"path": path, "unit": unit});
        let (method, field, expected) = match self.random.random_range(0..12) {
            0..3 => {
                params = json!({"path": path});
                ("read_file", "text", text)
            }
            3 => {
                params = json!({});
                ("read_files", "files", text)
            }
            4 => ("stat_file", "length", json!(unit.measure_text(&view.text))),
            5 => ("list_comments", "comments", self.list_comments(view, unit)),
            6 if !view.nodes.is_empty() => {
                let node = choose_item(&mut self.random, &view.nodes);
                let message = self.files[view.file].nodes[node].message;
                params = json!({"message": message.to_string(), "unit": unit});
                let changes = self.list_changes(view, unit, message);
                ("list_changes", "spans", changes)
            }
            _ => {
                let max_count = choose_item(&mut self.random, &[2, 100, usize::MAX]);
                let range = choose_range(&mut self.random, view.text.len(), max_count);
                params["offset"] = json!(unit.measure_text(&view.text[..range.start]));
                params["length"] = json!(unit.measure_text(&view.text[range.clone()]));
                ("blame_file", "spans", self.blame_range(view, unit, range))
            }
        };
        params["version"] = view.version.clone();
        let mut actual = self.replicas[replica].call(method, params.clone())?[field].take();
        match (method, &mut actual) {
            ("read_files", files) => actual = files[path].take(),
            ("list_changes", Value::Array(spans)) => spans.retain(|span| span["path"] == path),
            ("list_comments", Value::Array(comments)) => {
                comments.sort_by_key(|comment| comment["comment"].to_string());
                for comment in comments {
                    *comment = json!([comment["comment"], comment["offset"], comment["length"]]);
                }
            }
            _ => {}
        }
        self.summary.add_count(method, 1);
        self.compare_answer(replica, &format!("{method} {params}"), &actual, &expected)
    }

    pub(super) fn compare_answer(
        &self,
        replica: usize,
        request: &str,
        actual: &Value,
        expected: &Value,
    ) -> Result<()> {
        if actual != expected {
            for (name, value) in [("actual.json", actual), ("expected.json", expected)] {
                std::fs::write(self.options.directory.join(name), format!("{value:#}"))?;
            }
        }
        ensure!(
            actual == expected,
            "replica {replica} answered {request} with actual.json instead of expected.json"
        );
        Ok(())
    }

    /// Returns the offset, length and first node of each maximal span with one key in `range`.
    fn list_spans(
        &self,
        view: &View,
        unit: Unit,
        range: Range<usize>,
        get_key: fn(&Node) -> DeltaId,
    ) -> Vec<(usize, usize, &Node)> {
        let nodes = &self.files[view.file].nodes;
        let (mut start, mut offset) = (range.start, unit.measure_text(&view.text[..range.start]));
        let create_span = |indexes: &[usize]| {
            let length = unit.measure_text(&view.text[start..][..indexes.len()]);
            (start, offset) = (start + indexes.len(), offset + length);
            (offset - length, length, &nodes[indexes[0]])
        };
        view.nodes[range]
            .chunk_by(|&left, &right| get_key(&nodes[left]) == get_key(&nodes[right]))
            .map(create_span)
            .collect()
    }

    fn blame_range(&self, view: &View, unit: Unit, range: Range<usize>) -> Value {
        let spans = self.list_spans(view, unit, range, |node| node.insertion);
        Value::from_iter(spans.into_iter().map(|(offset, length, node)| {
            let [delta, message] = [node.insertion, node.message].map(|id| id.to_string());
            json!({"offset": offset, "length": length, "delta": delta, "message": message, "certainty": "exact"})
        }))
    }

    fn list_changes(&self, view: &View, unit: Unit, message: DeltaId) -> Value {
        let mut spans = self.list_spans(view, unit, 0..view.text.len(), |node| node.message);
        spans.retain(|(_, _, node)| node.message == message);
        let path = PATHS[view.file];
        spans
            .into_iter()
            .map(|(offset, length, _)| json!({"path": path, "offset": offset, "length": length}))
            .collect()
    }

    /// Returns the ID, offset and length of each comment, by ID.
    fn list_comments(&self, view: &View, unit: Unit) -> Value {
        let file = &self.files[view.file];
        let (mut ranges, mut offset) = (vec![0..0; file.nodes.len()], 0);
        for index in file.list_nodes(&view.clock) {
            let start = offset;
            offset += usize::from(!file.nodes[index].is_deleted(&view.clock));
            ranges[index] = start..offset;
        }
        let mut comments = Vec::from_iter(&self.comments);
        comments.retain(|comment| comment.file == view.file && view.clock.includes(comment.id));
        comments.sort_by_key(|comment| comment.id);
        Value::from_iter(comments.into_iter().map(|comment| {
            let [first, last] = comment.anchors.map(|index| &ranges[index]);
            let (range, mut counts) = (first.start..last.end, [0; 2]);
            let is_kept = |index: usize| {
                comment
                    .clock
                    .includes(file.nodes[view.nodes[index]].insertion)
            };
            for index in range
                .clone()
                .filter(|&index| view.text[index].is_alphanumeric())
            {
                counts[usize::from(is_kept(index))] += 1;
            }
            let ([new_count, kept_count], kept_length) =
                (counts, range.filter(|&index| is_kept(index)).count());
            let is_replaced = kept_length < comment.length
                && new_count > kept_count
                && 4 * kept_count < comment.length;
            let end = if kept_length == 0 || is_replaced {
                first.start
            } else {
                last.end
            };
            let [offset, length] = [0..first.start, first.start..end]
                .map(|range| unit.measure_text(&view.text[range]));
            json!([comment.id.to_string(), offset, length])
        }))
    }

    /// Checks that the splices of each received notification lead from one version to the next.
    pub(super) fn check_notifications(&mut self, replica: usize) -> Result<()> {
        while let Ok(notification) = self.replicas[replica].wait_for_notification(Duration::ZERO) {
            let params = &notification["params"];
            let (previous, version) = (&params["previous_version"], &params["version"]);
            for (file, path) in PATHS.into_iter().enumerate() {
                let mut text = self.create_view(file, previous, version)?.text;
                let changes = list_elements(&params["files"]).iter();
                for change in changes.filter(|change| change["path"] == path) {
                    for (offset, delete_count, inserted) in
                        Vec::<(usize, usize, String)>::deserialize(&change["splices"])?
                    {
                        let deleted = offset..offset + delete_count;
                        ensure!(deleted.end <= text.len(), "{change} is out of range");
                        text.splice(deleted, inserted.chars());
                    }
                }
                let [actual, expected] = [text, self.create_view(file, version, version)?.text]
                    .map(|text| json!(String::from_iter(text)));
                let request = format!("subscribe from {previous} to {version}");
                self.compare_answer(replica, &request, &actual, &expected)?;
            }
            self.summary.add_count("version_changed", 1);
        }
        Ok(())
    }
}
