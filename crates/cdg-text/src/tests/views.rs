//! Compares reads through views with the model.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cdg_graph::DeltaId;
use rand::prelude::*;

use super::snapshots::{decode_blocks, encode_blocks};
use super::{History, list_origins};
use crate::{FileView, ViewEncoder, ViewVersion, Weave};

const SEED_COUNT: u64 = 600;

impl History {
    /// Returns forks without invalid splices, for most seeds.
    fn generate_forks(seed: u64) -> Self {
        let mut history = Self::generate(seed, 0);
        history.revival_rate = if seed.is_multiple_of(4) { 0.05 } else { 0.0 };
        for index in 0..40 {
            let end = history.ids.len();
            let parents = history.choose_tips(
                if seed.is_multiple_of(2) {
                    end.min(20)
                } else {
                    end
                },
                30,
            );
            let actor = cdg_graph::ActorId(history.rng.random_range(0..20));
            history.add_actor_run(actor, parents, seed.is_multiple_of(16) && index == 20);
        }
        history
    }

    fn encode_view(&mut self, tips: &[DeltaId]) -> Option<Vec<u8>> {
        let mut encoder = ViewEncoder::new(self.base_text.chars().count() as u32);
        for run in &self.runs {
            match self.revivals.get(&run.id) {
                Some(&revival) => encoder
                    .get_weave()
                    .apply_revival(&self.graph, run.id, revival),
                None => encoder.queue_run(&self.graph, run),
            }
            .unwrap();
        }
        let clock = self.graph.get_clock(tips).unwrap();
        let bytes = encoder.encode_view(&self.graph, clock).unwrap();
        // The first view may come from an open layer, and the second comes from the tree.
        encoder.get_weave().merge_runs(&self.graph).unwrap();
        assert_eq!(encoder.encode_view(&self.graph, clock).unwrap(), bytes);
        bytes
    }

    /// Returns a weave of all runs, of which a prefix comes from a snapshot.
    fn create_unmerged_weave(&mut self) -> Weave {
        let (mut weave, end) = (Weave::new(self.base_text), self.runs.len());
        let merged_count = self.rng.random_range(0..end / 2) * self.rng.random_range(0..2);
        self.queue_runs(&mut weave, 0..merged_count);
        if self.rng.random() {
            weave = decode_blocks(encode_blocks(&mut weave, &self.graph)).unwrap();
        }
        self.queue_runs(&mut weave, merged_count..end);
        weave
    }

    /// Returns the text and the origins of `tips`, and whether they came from a view.
    fn read_through_view(
        &mut self,
        weave: &mut Weave,
        tips: &[DeltaId],
    ) -> (String, Vec<Option<DeltaId>>, bool) {
        let clock = self.graph.get_clock(tips).unwrap();
        let mut reader = weave.create_view_reader(&self.graph, clock).unwrap();
        let (mut origins, mut range_origins) = (Vec::new(), Vec::new());
        let text = (reader.read_with_spans(|span| origins.extend(list_origins(span)))).unwrap();
        assert_eq!(reader.get_length().unwrap() as usize, origins.len());
        let start = self.rng.random_range(0..=origins.len());
        let end = self.rng.random_range(start..=origins.len());
        let visit = |span| range_origins.extend(list_origins(span));
        reader.visit_spans(start as u32..end as u32, visit).unwrap();
        assert_eq!(range_origins, origins[start..end]);
        (text, origins, reader.has_view())
    }

    fn list_expected_origins(&self, tips: &[DeltaId]) -> Vec<Option<DeltaId>> {
        Vec::from_iter(
            self.model
                .list_visible(tips)
                .iter()
                .map(|character| character.origin),
        )
    }

    fn check_view_read(&mut self, weave: &mut Weave, tips: &[DeltaId]) -> bool {
        let (text, origins, has_view) = self.read_through_view(weave, tips);
        assert_eq!(text, self.model.read_text(tips));
        assert_eq!(origins, self.list_expected_origins(tips));
        has_view
    }

    fn create_view(
        &mut self,
        bytes: Vec<u8>,
        tips: &[DeltaId],
    ) -> (Arc<FileView>, Arc<AtomicBool>) {
        let (clock, is_rejected) = (
            self.graph.get_clock(tips).unwrap(),
            Arc::<AtomicBool>::default(),
        );
        (
            FileView::new(bytes.into(), ViewVersion::new(clock), is_rejected.clone()).into(),
            is_rejected,
        )
    }
}

#[test]
fn reads_through_views_match_the_model() {
    let (mut view_read_count, mut edited_read_count, mut layer_read_count) = (0, 0, 0);
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut history = History::generate_forks(seed);
        let mut tips = match seed % 3 {
            0 => history.choose_tips(history.ids.len(), 30),
            _ => history.graph.get_frontier().to_vec(),
        };
        let Some(bytes) = history.encode_view(&tips) else {
            assert!(!history.model.invalid_deltas.is_empty());
            continue;
        };
        let (view, is_rejected) = history.create_view(bytes, &tips);
        let mut weave = history.create_unmerged_weave();
        if seed % 5 < 2 {
            weave.prepare_view();
        }
        weave.attach_view(Some(&view));
        let has_view = history.check_view_read(&mut weave, &tips);
        view_read_count += u64::from(has_view);
        layer_read_count += u64::from(has_view && weave.layer.is_some());
        for _ in 0..4 {
            if history.rng.random_bool(0.2) {
                tips = history.choose_tips(history.ids.len(), 30);
            }
            let actor = cdg_graph::ActorId(history.rng.random_range(18..24));
            let (start, has_invalid_edits) = (history.runs.len(), history.rng.random_bool(0.1));
            history.add_actor_run(actor, tips.clone(), has_invalid_edits);
            history.queue_runs(&mut weave, start..start + 1);
            tips = Vec::from_iter(history.ids.last().copied());
            if history.rng.random_bool(0.2) {
                tips = history.graph.get_frontier().to_vec();
            }
            edited_read_count += u64::from(history.check_view_read(&mut weave, &tips));
        }
        weave.merge_runs(&history.graph).unwrap();
        assert!(!view.needs_comparison() && !is_rejected.load(Ordering::Relaxed));
        history.check_version(&mut weave, &tips);
    }
    assert!(view_read_count > SEED_COUNT / 2, "{view_read_count}");
    assert!(edited_read_count > SEED_COUNT / 2, "{edited_read_count}");
    assert!(layer_read_count > SEED_COUNT / 20, "{layer_read_count}");
}

#[test]
fn an_altered_view_never_repeats_a_character_and_is_rejected_unless_it_is_right() {
    let mut wrong_read_count = 0;
    for seed in 0..4 * SEED_COUNT {
        println!("seed {seed}");
        let mut history = History::generate_forks(seed);
        let tips = history.graph.get_frontier().to_vec();
        let other_tips = history.choose_tips(history.ids.len(), 30);
        let Some(mut bytes) = history.encode_view(if seed % 3 == 0 { &other_tips } else { &tips })
        else {
            continue;
        };
        if seed % 3 != 0 {
            *bytes.choose_mut(&mut history.rng).unwrap() ^= 1 << history.rng.random_range(0..8);
        }
        let (view, is_rejected) = history.create_view(bytes, &tips);
        let mut weave = history.create_unmerged_weave();
        weave.attach_view(Some(&view));
        let (text, origins, _) = history.read_through_view(&mut weave, &tips);
        assert!(origins.len() <= weave.get_character_count() as usize);
        let is_wrong = text != history.model.read_text(&tips)
            || origins != history.list_expected_origins(&tips);
        wrong_read_count += u64::from(is_wrong);
        if seed % 2 == 0 {
            // The weave that has used the view was evicted.
            weave = history.create_unmerged_weave();
        }
        if view.needs_comparison() {
            weave.compare_view(&history.graph, &view).unwrap();
        }
        assert!(!is_wrong || is_rejected.load(Ordering::Relaxed));
        history.check_view_read(&mut weave, &tips);
    }
    assert!(wrong_read_count > SEED_COUNT / 10, "{wrong_read_count}");
}

#[test]
fn views_of_open_layers_match_the_model() {
    let mut layer_view_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut history = History::generate_forks(seed);
        if !history.revivals.is_empty() || !history.model.invalid_deltas.is_empty() {
            continue;
        }
        let mut encoder = ViewEncoder::new(history.base_text.chars().count() as u32);
        for (index, run) in history.runs.iter().enumerate() {
            encoder.queue_run(&history.graph, run).unwrap();
            if index as u64 == seed % 20 {
                encoder.get_weave().merge_runs(&history.graph).unwrap();
            }
        }
        let tips = history.graph.get_frontier().to_vec();
        let clock = history.graph.get_clock(&tips).unwrap();
        let bytes = encoder.encode_view(&history.graph, clock).unwrap().unwrap();
        layer_view_count += u64::from(encoder.get_weave().layer.is_some());
        let (view, is_rejected) = history.create_view(bytes, &tips);
        let mut weave = history.create_unmerged_weave();
        weave.attach_view(Some(&view));
        history.check_view_read(&mut weave, &tips);
        weave.compare_view(&history.graph, &view).unwrap();
        assert!(!is_rejected.load(Ordering::Relaxed));
    }
    assert!(layer_view_count > SEED_COUNT / 20, "{layer_view_count}");
}
