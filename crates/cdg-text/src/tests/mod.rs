//! Compares the weave with the model on random histories. Test builds have tiny pieces, stretches,
//! nodes and blocks, so every boundary is crossed often.

mod model;
mod selections;
mod snapshots;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_delta::{Revival, RunBody, SpliceWriter};
use cdg_graph::{ActorId, DeltaId, Graph};
use rand::prelude::*;

use self::model::Model;
use self::snapshots::{decode_blocks, encode_blocks};
use crate::{Span, SpliceRun, Weave};

struct History {
    rng: StdRng,
    graph: Graph,
    model: Model,
    base_text: &'static str,
    /// A revival has a run without a body.
    runs: Vec<SpliceRun>,
    revivals: BTreeMap<DeltaId, Revival>,
    revival_rate: f64,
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
        Self::generate_with_revivals(seed, run_count, 0.0)
    }

    /// `revival_rate` is the share of revivals among the runs.
    fn generate_with_revivals(seed: u64, run_count: usize, revival_rate: f64) -> Self {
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
            revivals: BTreeMap::new(),
            revival_rate,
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

    /// Adds `run_count` runs on forks of the present history, and on an upstream. The forks pull from
    /// upstream, fork again, merge each other and change their actors, each at a random rate.
    fn add_forks(&mut self, run_count: usize) {
        let [pull_rate, nesting_rate, merge_rate, rotation_rate] =
            [(); 4].map(|()| *[0.0, 0.0, 0.1, 0.4].choose(&mut self.rng).unwrap());
        let (end, mut forks) = (self.ids.len(), Vec::new());
        for _ in 0..self.rng.random_range(2..12) {
            forks.push((
                ActorId(self.rng.random()),
                self.choose_tips(end, usize::MAX),
            ));
        }
        for _ in 0..run_count {
            let [index, other] = [(); 2].map(|()| self.rng.random_range(0..forks.len()));
            let (mut actor, mut parents) = forks[index].clone();
            for (source, rate) in [(0, pull_rate), (other, merge_rate)] {
                parents.extend(
                    forks[source]
                        .1
                        .iter()
                        .filter(|_| self.rng.random_bool(rate)),
                );
            }
            if self.rng.random_bool(rotation_rate) {
                actor = ActorId(self.rng.random());
            }
            let has_invalid_edits = self.rng.random_bool(0.1);
            self.add_actor_run(actor, parents, has_invalid_edits);
            forks[index] = (actor, Vec::from_iter(self.ids.last().copied()));
            if self.rng.random_bool(nesting_rate) {
                forks.push((
                    ActorId(self.rng.random()),
                    self.choose_tips(self.ids.len(), 8),
                ));
            }
        }
    }

    /// Adds `runs` to `weave`, and sometimes composes them in advance.
    fn queue_runs(&mut self, weave: &mut Weave, runs: Range<usize>) {
        for run in &self.runs[runs] {
            match self.revivals.get(&run.id) {
                Some(&revival) => weave.apply_revival(&self.graph, run.id, revival).unwrap(),
                None => weave.queue_run(&self.graph, run).unwrap(),
            }
            if self.rng.random_bool(0.1) && weave.prepare_merge() {
                weave.resolve_queued_runs(&self.graph).unwrap();
            }
        }
    }

    fn add_revival(&mut self, id: DeltaId, parents: &[DeltaId], may_be_invalid: bool) {
        let (characters, rng) = (self.model.list_characters(parents), &mut self.rng);
        let gaps = characters.split(|character| character.deleters.is_empty());
        let gaps = (0..).zip(gaps.map(|gap| gap.len() as u32));
        let gaps = gaps.filter(|&(_, count)| count > 0);
        let (offset, count) = gaps.choose(rng).unwrap_or_default();
        let mut choose_excess = || u32::from(may_be_invalid && rng.random_bool(0.1));
        let (offset, count) = (offset + choose_excess(), count + choose_excess());
        let skip_count = rng.random_range(0..count.max(1)) * rng.random_range(0..2);
        let revival = Revival {
            offset,
            skip_count,
            length: (count - skip_count).min(rng.random_range(0..16)),
        };
        self.model.apply_revival(id, revival);
        self.graph.add_run(id, 1, parents).unwrap();
        self.ids.push(id);
        self.revivals.insert(id, revival);
        self.runs.push(SpliceRun {
            id,
            count: 1,
            body: RunBody::default(),
        });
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
        self.model.select_version(&parents);
        if self.revival_rate > 0.0 && self.rng.random_bool(self.revival_rate) {
            return self.add_revival(id, &parents, has_invalid_edits);
        }
        let mut writer = SpliceWriter::default();
        let rng = &mut self.rng;
        for _ in 0..rng.random_range(1..4) {
            let length = self.model.tree.get_length();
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
                    let length = self.model.tree.get_length();
                    offset = offset.min(length);
                    delete_count = (length - offset).min(delete_count);
                }
                let delta = id.advance_by(writer.get_count());
                writer.push(offset as u32, delete_count as u32, text);
                self.model.apply_splice(delta, offset, delete_count, text);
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
    fn reload_randomly(&mut self, weave: &mut Weave) {
        if self.rng.random_bool(0.2) {
            *weave = decode_blocks(encode_blocks(weave, &self.graph)).unwrap();
        }
    }

    /// Checks the reads that expand no leaf.
    fn check_visible_text(&mut self, weave: &mut Weave, tips: &[DeltaId]) {
        let clock = self.graph.get_clock(tips).unwrap();
        let (graph, model) = (&self.graph, &self.model);
        let visible = model.list_visible(tips);
        assert_eq!(
            weave.read_text(graph, clock).unwrap(),
            model.read_text(tips)
        );
        assert_eq!(
            weave.get_length(graph, clock).unwrap() as usize,
            visible.len()
        );

        let start = self.rng.random_range(0..=visible.len());
        let end = self.rng.random_range(start..=visible.len());
        let mut origins = Vec::new();
        weave
            .visit_spans(graph, clock, start as u32..end as u32, |span| {
                origins.extend(list_origins(span))
            })
            .unwrap();
        assert_eq!(
            origins,
            visible[start..end]
                .iter()
                .map(|character| character.origin)
                .collect::<Vec<_>>()
        );
    }

    fn check_version(&mut self, weave: &mut Weave, tips: &[DeltaId]) {
        self.check_visible_text(weave, tips);
        let clock = self.graph.get_clock(tips).unwrap();
        let (graph, model) = (&self.graph, &self.model);
        let mut characters = Vec::new();
        weave
            .visit_fragments(graph, clock, |fragment| {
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
                    let cancellations = fragment.cancelled_deletions.iter().flat_map(|deletion| {
                        (deletion.revivals.iter()).map(|&revival| (deletion.id, revival))
                    });
                    characters.push((
                        origin,
                        BTreeSet::from_iter(deleters),
                        BTreeSet::from_iter(cancellations),
                    ));
                }
            })
            .unwrap();
        let expected = model.list_characters(tips).into_iter();
        let expected = Vec::from_iter(expected.map(|character| {
            (
                character.origin,
                BTreeSet::from_iter(character.deleters),
                BTreeSet::from_iter(character.cancellations),
            )
        }));
        assert_eq!(characters, expected);
    }

    fn check_version_pair(&mut self, weave: &mut Weave, tips: [&[DeltaId]; 2]) {
        let [from, to] = tips.map(|tips| self.graph.get_clock(tips).unwrap());
        let mut text: Vec<_> = self.model.read_text(tips[0]).chars().collect();
        self.reload_randomly(weave);
        for change in weave.diff_versions(&self.graph, from, to).unwrap() {
            text.splice(
                change.offset as usize..(change.offset + change.delete_count) as usize,
                change.text.chars(),
            );
        }
        assert_eq!(String::from_iter(text), self.model.read_text(tips[1]));

        let mut expected = Vec::new();
        let mut offset = 0;
        let [from_visible, to_visible] = tips.map(|tips| {
            BTreeSet::from_iter(
                self.model
                    .list_visible(tips)
                    .iter()
                    .map(|character| character.number),
            )
        });
        for character in self.model.list_characters(&tips.concat()) {
            let is_visible = to_visible.contains(&character.number);
            expected.extend(
                from_visible
                    .contains(&character.number)
                    .then_some(Some((offset, is_visible))),
            );
            offset += u32::from(is_visible);
        }
        expected.push(None);
        let anchors: Vec<_> = (0..expected.len() as u32)
            .map(|offset| (from, offset))
            .collect();
        self.reload_randomly(weave);
        assert_eq!(
            weave.map_anchors(&self.graph, &anchors, to).unwrap(),
            expected
        );
    }

    /// Merges all runs in random batches, and checks random versions after each.
    fn check_merges(&mut self) {
        let (mut weave, mut run_count) = (Weave::new(self.base_text), 0);
        while run_count < self.runs.len() {
            let end = self
                .runs
                .len()
                .min(self.rng.random_range(run_count + 1..=self.runs.len() + 20));
            self.queue_runs(&mut weave, std::mem::replace(&mut run_count, end)..end);
            let delta_count: usize = self.runs[..end].iter().map(|run| run.count as usize).sum();
            assert_eq!(weave.get_delta_count(), delta_count as u64);
            self.reload_randomly(&mut weave);
            for _ in 0..3 {
                let [first, second] = [(); 2].map(|()| self.choose_tips(delta_count, usize::MAX));
                self.check_version(&mut weave, &first);
                self.check_version_pair(&mut weave, [&first, &second]);
                self.reload_randomly(&mut weave);
            }
            let last = &self.runs[end - 1];
            assert_eq!(
                weave.get_end_sequence(last.id.actor),
                last.id.sequence + last.count
            );
        }
        self.check_version(&mut weave, &self.graph.get_frontier());
        let invalid_deltas = weave.list_invalid_deltas(&self.graph).unwrap();
        assert_eq!(
            BTreeSet::from_iter(invalid_deltas),
            self.model.invalid_deltas
        );
    }
}

/// Checks `CDG_SEED_COUNT` histories from the seed `CDG_SEED` on.
fn check_histories(generate: impl Fn(u64) -> History) {
    let read_setting =
        |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    for seed in (read_setting("CDG_SEED", 0)..).take(read_setting("CDG_SEED_COUNT", 250) as usize) {
        println!("seed {seed}");
        generate(seed).check_merges();
    }
}

#[test]
fn two_live_writers_match_the_model() {
    check_histories(|seed| {
        let mut history = History::generate(seed, 10);
        history.add_live_pair(50);
        history
    });
}

#[test]
fn forks_of_any_shape_match_the_model() {
    check_histories(|seed| {
        let mut history = History::generate(seed, 8);
        history.add_forks(45);
        history
    });
}

#[test]
fn random_histories_match_the_model() {
    check_histories(|seed| History::generate(seed, 40));
}

#[test]
fn histories_with_revivals_match_the_model() {
    check_histories(|seed| {
        let revival_rate = [0.03, 0.15, 0.4][seed as usize % 3];
        let mut history = History::generate_with_revivals(seed, 10, revival_rate);
        match seed / 3 % 3 {
            0 => history.add_live_pair(50),
            1 => history.add_forks(45),
            _ => (0..30).for_each(|_| history.add_run(100, 30)),
        }
        history
    });
}

#[test]
fn out_of_range_splices_have_one_effect_in_any_grouping() {
    for seed in 0..500 {
        let (mut rng, mut splices) = (StdRng::seed_from_u64(seed), Vec::new());
        for _ in 0..8 {
            // Typing, forward deletion, backspacing and replacement.
            let kinds = [(1, 0, "é"), (0, 1, ""), (-1, 1, ""), (0, 2, "abc")];
            let (step, delete_count, text) = *kinds.choose(&mut rng).unwrap();
            let start: u32 = rng.random_range(0..16);
            let offsets = (0..rng.random_range(1..8))
                .filter_map(|index| start.checked_add_signed(step * index));
            splices.extend(offsets.map(|offset| (offset, delete_count, text)));
        }
        let merge_runs = |run_length: usize| {
            let (mut graph, mut weave) = (Graph::default(), Weave::new("0123456789"));
            let mut id = DeltaId::new(ActorId(1), 0);
            for run in splices.chunks(run_length) {
                let (mut writer, count) = (SpliceWriter::default(), run.len() as u32);
                for &(offset, delete_count, text) in run {
                    writer.push(offset, delete_count, text);
                }
                graph.add_run(id, count, &graph.get_frontier()).unwrap();
                let body = writer.finish();
                weave
                    .queue_run(&graph, &SpliceRun { id, count, body })
                    .unwrap();
                id = id.advance_by(count);
            }
            let clock = graph.get_clock(&graph.get_frontier()).unwrap();
            (
                weave.read_text(&graph, clock).unwrap(),
                weave.list_invalid_deltas(&graph).unwrap(),
            )
        };
        let expected = merge_runs(1);
        for run_length in [2, 5, splices.len()] {
            assert_eq!(merge_runs(run_length), expected, "seed {seed}");
        }
    }
}
