//! The Fugue model with explicit ancestor sets, so that it does not depend on the graph.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::Revival;
use cdg_graph::DeltaId;
use cdg_model::{Character, FugueTree};

pub struct Model {
    pub tree: FugueTree,
    pub invalid_deltas: BTreeSet<DeltaId>,
    ancestors: BTreeMap<DeltaId, BTreeSet<DeltaId>>,
    selected_version: BTreeSet<DeltaId>,
}

impl Model {
    pub fn new(base_text: &str) -> Self {
        Self {
            tree: FugueTree::new(base_text),
            invalid_deltas: BTreeSet::new(),
            ancestors: BTreeMap::new(),
            selected_version: BTreeSet::new(),
        }
    }

    fn get_version(&self, tips: &[DeltaId]) -> BTreeSet<DeltaId> {
        tips.iter()
            .flat_map(|tip| &self.ancestors[tip])
            .copied()
            .collect()
    }

    pub fn select_version(&mut self, tips: &[DeltaId]) {
        self.selected_version = self.get_version(tips);
        self.tree
            .select_version(|id| self.selected_version.contains(&id));
    }

    pub fn apply_splice(&mut self, id: DeltaId, offset: usize, delete_count: usize, text: &str) {
        self.selected_version.insert(id);
        self.ancestors.insert(id, self.selected_version.clone());
        if !self.tree.apply_splice(id, offset, delete_count, text) {
            self.invalid_deltas.insert(id);
        }
    }

    pub fn apply_revival(&mut self, id: DeltaId, revival: Revival) {
        self.selected_version.insert(id);
        self.ancestors.insert(id, self.selected_version.clone());
        let range =
            [revival.offset, revival.skip_count, revival.length].map(|count| count as usize);
        if !(self.tree).apply_revival(id, range, |id| self.selected_version.contains(&id)) {
            self.invalid_deltas.insert(id);
        }
    }

    pub fn list_characters(&self, tips: &[DeltaId]) -> Vec<Character> {
        let version = self.get_version(tips);
        self.tree
            .list_characters(|id| version.contains(&id))
            .collect()
    }

    pub fn list_visible(&self, tips: &[DeltaId]) -> Vec<Character> {
        let version = self.get_version(tips);
        self.tree.list_visible(|id| version.contains(&id)).collect()
    }

    pub fn read_text(&self, tips: &[DeltaId]) -> String {
        self.list_visible(tips)
            .iter()
            .map(|character| character.value)
            .collect()
    }
}
