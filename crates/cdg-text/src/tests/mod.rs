//! Compares the weave with the model on random histories. Test builds have tiny pieces, stretches,
//! nodes and blocks, so every boundary is crossed often.

mod model;
mod selections;
mod snapshots;

use std::collections::BTreeSet;

use cdg_delta::SpliceWriter;
use cdg_graph::{ActorId, DeltaId, Graph};
use rand::prelude::*;

use self::model::Model;
use self::snapshots::decode_blocks;
use crate::{MergedWeave, Span, SpliceRun};

struct History {
    rng: StdRng,
    graph: Graph,
    model: Model,
    base_text: &'static str,
    runs: Vec<SpliceRun>,
    ids: Vec<DeltaId>,
}

fn list_origins(span: Span) -> impl Iterator<Item = Option<DeltaId>> {
    (0..span.length).map(move |index| {
        span.origin
            .map(|origin| origin.advance_by(index * u32::from(span.is_typed)))
    })
}

impl History {
    fn generate(seed: u64, run_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let base_text = *["", "base téxt of a file"].choose(&mut rng).unwrap();
        let actor_count = *[2, 6, 100].choose(&mut rng).unwrap();
        let parent_window = *[3, 30, 1000].choose(&mut rng).unwrap();
        let mut history = Self {
            rng,
            graph: Graph::default(),
            model: Model::new(base_text),
            base_text,
            runs: Vec::new(),
            ids: Vec::new(),
        };
        (0..run_count).for_each(|_| history.add_run(actor_count, parent_window));
        history
    }

    fn choose_tips(&mut self, end: usize, window: usize) -> Vec<DeltaId> {
        let count = *[0, 1, 1, 1, 2, 2, 3].choose(&mut self.rng).unwrap();
        self.ids[end.saturating_sub(window)..end]
            .choose_multiple(&mut self.rng, count)
            .copied()
            .collect()
    }

    fn add_run(&mut self, actor_count: u64, parent_window: usize) {
        let actor = ActorId(2 * self.rng.random_range(0..actor_count));
        let parents = self.choose_tips(self.ids.len(), parent_window);
        self.add_actor_run(actor, parents, true);
    }

    /// Adds `run_count` runs by two actors, each of which sees the other's edits after a delay.
    fn add_live_pair(&mut self, run_count: usize) {
        let mut parents = self.graph.get_frontier().to_vec();
        let mut run_ends = [Vec::new(), Vec::new()];
        for _ in 0..run_count {
            let side = self.rng.random_range(0..2);
            let delay = self.rng.random_range(0..4);
            parents.retain(|_| run_ends[side].is_empty() && run_ends[1 - side].is_empty());
            parents.extend(run_ends[1 - side].iter().nth_back(delay));
            let has_invalid_edits = self.rng.random_bool(0.1);
            self.add_actor_run(
                ActorId(1001 + side as u64),
                parents.clone(),
                has_invalid_edits,
            );
            let cut_count = usize::from(self.rng.random_bool(0.1));
            run_ends[side].extend(self.ids.iter().copied().nth_back(cut_count));
        }
    }

    fn add_actor_run(
        &mut self,
        actor: ActorId,
        mut parents: Vec<DeltaId>,
        has_invalid_edits: bool,
    ) {
        let id = DeltaId::new(actor, self.graph.get_actor_length(actor));
        parents.extend(
            id.sequence
                .checked_sub(1)
                .map(|sequence| DeltaId::new(actor, sequence)),
        );
        let mut version = self.model.get_version(&parents);
        let mut writer = SpliceWriter::default();
        let rng = &mut self.rng;
        for _ in 0..rng.random_range(1..4) {
            let length = self.model.list_visible(&version).len();
            let mut offset = *[
                0,
                length,
                rng.random_range(0..=length),
                rng.random_range(0..length + 3),
            ]
            .choose(rng)
            .unwrap();
            let (delete_count, text, step) = match rng.random_range(0..8) {
                0 | 1 => (0, *["a", "b", "é", "😀"].choose(rng).unwrap(), 1),
                2 => (0, "z", 0),
                3 => (1, "", -1),
                4 => (1, "", 0),
                _ => (
                    rng.random_range(0..3) * 4,
                    *["", "pq", "0123456→8"].choose(rng).unwrap(),
                    3,
                ),
            };
            for _ in 0..*[1, 1, 2, 7].choose(rng).unwrap() {
                let mut delete_count = delete_count;
                if !has_invalid_edits {
                    let length = self.model.list_visible(&version).len();
                    offset = offset.min(length);
                    delete_count = (length - offset).min(delete_count);
                }
                let delta = id.advance_by(writer.get_count());
                writer.push(offset as u32, delete_count as u32, text);
                self.model
                    .apply_splice(&mut version, delta, offset, delete_count, text);
                self.ids.push(delta);
                offset = offset.saturating_add_signed(step);
            }
        }
        self.graph
            .add_run(id, writer.get_count(), &parents)
            .unwrap();
        self.runs.push(SpliceRun {
            id,
            count: writer.get_count(),
            body: writer.finish(),
        });
    }

    /// Sometimes replaces `weave` by its snapshot, so that each read is tested as the first one.
    fn reload_randomly(&mut self, weave: &mut MergedWeave) {
        if self.rng.random_bool(0.2) {
            *weave = decode_blocks(weave.encode_snapshot().unwrap()).unwrap();
        }
    }

    /// Checks the reads that need no tree.
    fn check_visible_text(&mut self, weave: &mut MergedWeave, tips: &[DeltaId]) {
        let (clock, version) = (
            self.graph.get_clock(tips).unwrap(),
            self.model.get_version(tips),
        );
        let (graph, model) = (&self.graph, &self.model);
        let visible = model.list_visible(&version);
        assert_eq!(weave.read_text(graph, clock), model.read_text(&version));
        assert_eq!(weave.get_length(graph, clock) as usize, visible.len());

        let start = self.rng.random_range(0..=visible.len());
        let end = self.rng.random_range(start..=visible.len());
        let mut origins = Vec::new();
        weave.visit_spans(graph, clock, start as u32..end as u32, |span| {
            origins.extend(list_origins(span))
        });
        assert_eq!(
            origins,
            visible[start..end]
                .iter()
                .map(|&index| model.characters[index].origin)
                .collect::<Vec<_>>()
        );
    }

    fn check_version(&mut self, weave: &mut MergedWeave, tips: &[DeltaId]) {
        self.check_visible_text(weave, tips);
        let clock = self.graph.get_clock(tips).unwrap();
        let (graph, model) = (&self.graph, &self.model);
        let version = model.get_version(tips);
        let mut characters = Vec::new();
        weave.visit_fragments(graph, clock, |fragment| {
            for (origin, index) in list_origins(fragment.span).zip(0..) {
                let deleters = fragment.deleters.iter();
                let deleters = deleters.map(|deleter| {
                    DeltaId::new(
                        deleter.id.actor,
                        deleter
                            .id
                            .sequence
                            .wrapping_add_signed(deleter.step * index),
                    )
                });
                characters.push((origin, deleters.collect::<BTreeSet<_>>()));
            }
        });
        let inserted = model
            .list_all()
            .into_iter()
            .skip(1)
            .filter(|&index| model.is_inserted(&version, index));
        let expected: Vec<_> = inserted
            .map(|index| {
                (
                    model.characters[index].origin,
                    &model.characters[index].deleters & &version,
                )
            })
            .collect();
        assert_eq!(characters, expected);
    }

    fn check_version_pair(&mut self, weave: &mut MergedWeave, tips: [&[DeltaId]; 2]) {
        let [from, to] = tips.map(|tips| self.graph.get_clock(tips).unwrap());
        let [from_version, to_version] = tips.map(|tips| self.model.get_version(tips));
        let mut text: Vec<_> = self.model.read_text(&from_version).chars().collect();
        self.reload_randomly(weave);
        for change in weave.diff_versions(&self.graph, from, to) {
            text.splice(
                change.offset as usize..(change.offset + change.delete_count) as usize,
                change.text.chars(),
            );
        }
        assert_eq!(String::from_iter(text), self.model.read_text(&to_version));

        let mut expected = Vec::new();
        let mut offset = 0;
        for index in self.model.list_all() {
            let is_visible = self.model.is_visible(&to_version, index);
            expected.extend(
                self.model
                    .is_visible(&from_version, index)
                    .then_some(Some((offset, is_visible))),
            );
            offset += u32::from(is_visible);
        }
        expected.push(None);
        let anchors: Vec<_> = (0..expected.len() as u32)
            .map(|offset| (from, offset))
            .collect();
        self.reload_randomly(weave);
        assert_eq!(weave.map_anchors(&self.graph, &anchors, to), expected);
    }
}

#[test]
fn two_live_writers_match_the_model() {
    for seed in 0..600 {
        println!("seed {seed}");
        let mut history = History::generate(seed, 10);
        history.add_live_pair(60);
        let mut weave = MergedWeave::new(history.base_text);
        for runs in history.runs.chunks(history.rng.random_range(5..80)) {
            weave.merge_runs(&history.graph, runs);
        }
        history.check_version(&mut weave, &history.graph.get_frontier());
        let tips = history.choose_tips(history.ids.len(), usize::MAX);
        history.check_version(&mut weave, &tips);
        let invalid_deltas = weave.list_invalid_deltas().iter().copied();
        assert_eq!(
            BTreeSet::from_iter(invalid_deltas),
            history.model.invalid_deltas
        );
    }
}

#[test]
fn random_histories_match_the_model() {
    for seed in 0..400 {
        println!("seed {seed}");
        let mut history = History::generate(seed, 40);
        let mut weave = MergedWeave::new(history.base_text);
        let (mut run_count, mut delta_count) = (0, 0);
        while run_count < history.runs.len() {
            let end = history.rng.random_range(run_count + 1..=history.runs.len());
            delta_count += history.runs[run_count..end]
                .iter()
                .map(|run| run.count as usize)
                .sum::<usize>();
            weave.merge_runs(
                &history.graph,
                &history.runs[run_count.saturating_sub(2)..end],
            );
            run_count = end;
            assert_eq!(weave.get_delta_count(), delta_count as u64);
            history.reload_randomly(&mut weave);
            for _ in 0..4 {
                let [first, second] =
                    [(); 2].map(|()| history.choose_tips(delta_count, usize::MAX));
                history.check_version(&mut weave, &first);
                history.check_version_pair(&mut weave, [&first, &second]);
                history.reload_randomly(&mut weave);
            }
        }
        history.check_version(&mut weave, &history.graph.get_frontier());
        assert_eq!(
            BTreeSet::from_iter(weave.list_invalid_deltas().iter().copied()),
            history.model.invalid_deltas
        );
    }
}
