//! Encodes the deep thread for Loro, through its JSON form of changes.
//!
//! Editing a Loro document at the parents of each actor would take a checkout, and hours in all.
//! A change needs only offsets and the IDs of the deleted characters, and a weave gives those.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use cdg_delta::Run;
use cdg_graph::{DeltaId, Graph};
use cdg_text::{SpliceRun, Weave};
use loro::json::{JsonChange, JsonOp, JsonOpContent, JsonSchema, TextOp};
use loro::{ContainerID, ContainerType, ExportMode, ID, LoroDoc};
use rustc_hash::FxHashMap;

use super::deep_thread::Actor;

#[derive(Default)]
struct Translator<'a> {
    graph: Graph,
    weaves: FxHashMap<&'a str, Weave>,
    /// The first character that each delta inserted.
    first_ids: FxHashMap<DeltaId, ID>,
}

impl<'a> Translator<'a> {
    /// Merges `run`, and returns the characters of the file `name` at its parents.
    fn merge_run(&mut self, name: &'a str, run: &Run) -> Option<VecDeque<ID>> {
        let (id, count) = (run.header.id, run.header.get_delta_count());
        let weave = self.weaves.entry(name).or_insert_with(|| Weave::new(""));
        let (mut ids, mut next_ids) = (VecDeque::new(), FxHashMap::default());
        weave
            .visit_fragments(&self.graph, self.graph.get_parent_clock(id)?, |fragment| {
                let (span, is_visible) = (fragment.span, fragment.deleters.is_empty());
                let origin = span.origin.expect("the weave has no base text");
                let indexes = 0..span.length * u32::from(is_visible);
                if span.is_typed {
                    ids.extend(indexes.map(|index| self.first_ids[&origin.advance_by(index)]));
                } else {
                    let next_id = next_ids
                        .entry(origin)
                        .or_insert_with(|| self.first_ids[&origin]);
                    ids.extend(indexes.map(|index| next_id.inc(index as i32)));
                    *next_id = next_id.inc(span.length as i32);
                }
            })
            .ok()?;
        weave
            .queue_run(
                &self.graph,
                &SpliceRun {
                    id,
                    count,
                    body: run.body.clone(),
                },
            )
            .ok()?;
        Some(ids)
    }

    fn translate_runs(&mut self, actor: &Actor<'a>) -> Vec<JsonOp> {
        let (mut operations, mut counter) = (Vec::new(), 0);
        for &(name, run) in &actor.runs {
            // A gap buffer: the characters from `cursor` on, then those before it.
            let (mut ids, mut cursor) = (
                self.merge_run(name, run).expect("the run is in the graph"),
                0,
            );
            let mut add_operation = |operation, length: usize| {
                let container = ContainerID::new_root(name, ContainerType::Text);
                operations.push(JsonOp {
                    content: JsonOpContent::Text(operation),
                    container,
                    counter,
                });
                counter += length as i32;
                ID::new(actor.peer_id, counter - length as i32)
            };
            for (splice, index) in run.body.list_splices().zip(0..) {
                let offset = splice.offset as usize;
                ids.rotate_left(offset.saturating_sub(cursor));
                ids.rotate_right(cursor.saturating_sub(offset));
                let deleted = Vec::from_iter(ids.drain(..splice.delete_count as usize));
                for span in deleted.chunk_by(|left, right| left.inc(1) == *right) {
                    add_operation(
                        TextOp::Delete {
                            pos: offset as i32,
                            len: span.len() as i32,
                            start_id: span[0],
                        },
                        span.len(),
                    );
                }
                let length = splice.text.chars().count();
                if length > 0 {
                    let id = add_operation(
                        TextOp::Insert {
                            pos: splice.offset,
                            text: splice.text.into(),
                        },
                        length,
                    );
                    self.first_ids.insert(run.header.id.advance_by(index), id);
                    ids.extend((0..length).map(|index| id.inc(index as i32)));
                }
                cursor = offset + length;
            }
        }
        operations
    }
}

/// Returns one update for each actor.
pub fn encode_actors<'a>(actors: &[Actor<'a>]) -> Result<Vec<Vec<u8>>> {
    let (document, mut translator, mut versions) =
        (LoroDoc::new(), Translator::default(), Vec::new());
    // A detached document adds imports to its log without merging them.
    document.detach();
    let encode_actor = |actor: &Actor<'a>| {
        let Actor {
            peer_id,
            parent_count,
            runs,
        } = actor;
        versions.push((translator.graph.get_frontier(), document.oplog_frontiers()));
        let (parents, dependencies) = &versions[*parent_count];
        let last_id = runs
            .last()
            .context("an actor has no splices")?
            .1
            .header
            .get_last_id();
        translator.graph.add_run(
            DeltaId::new(last_id.actor, 0),
            last_id.sequence + 1,
            parents,
        )?;
        let change = JsonChange {
            id: ID::new(*peer_id, 0),
            timestamp: 0,
            deps: dependencies.iter().collect(),
            lamport: 0,
            msg: None,
            ops: translator.translate_runs(actor),
        };
        let start = document.oplog_vv();
        document.import_json_updates(JsonSchema {
            schema_version: 1,
            start_version: dependencies.clone(),
            peers: None,
            changes: vec![change],
        })?;
        Ok(document.export(ExportMode::updates(&start))?)
    };
    actors.iter().map(encode_actor).collect()
}
