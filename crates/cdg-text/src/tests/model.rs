//! A slow, obvious Fugue: an explicit tree of single characters and explicit ancestor sets.

use std::collections::{BTreeMap, BTreeSet};

use cdg_graph::DeltaId;

pub type Version = BTreeSet<DeltaId>;

#[derive(Default)]
pub struct Character {
    pub value: char,
    pub origin: Option<DeltaId>,
    pub deleters: BTreeSet<DeltaId>,
    left_children: Vec<usize>,
    right_children: Vec<usize>,
}

pub struct Model {
    /// Index 0 is the root.
    pub characters: Vec<Character>,
    pub invalid_deltas: BTreeSet<DeltaId>,
    ancestors: BTreeMap<DeltaId, Version>,
}

impl Model {
    pub fn new(base_text: &str) -> Self {
        let mut model = Self {
            characters: vec![Character::default()],
            invalid_deltas: BTreeSet::new(),
            ancestors: BTreeMap::new(),
        };
        model.insert_text(&Version::new(), 0, None, base_text);
        model
    }

    pub fn get_version(&self, tips: &[DeltaId]) -> Version {
        tips.iter()
            .flat_map(|tip| &self.ancestors[tip])
            .copied()
            .collect()
    }

    fn traverse_subtree(&self, index: usize, output: &mut Vec<usize>) {
        self.characters[index]
            .left_children
            .iter()
            .for_each(|&child| self.traverse_subtree(child, output));
        output.push(index);
        self.characters[index]
            .right_children
            .iter()
            .for_each(|&child| self.traverse_subtree(child, output));
    }

    /// Lists the root and the characters of all versions.
    pub fn list_all(&self) -> Vec<usize> {
        let mut order = Vec::new();
        self.traverse_subtree(0, &mut order);
        order
    }

    pub fn is_inserted(&self, version: &Version, index: usize) -> bool {
        self.characters[index]
            .origin
            .is_none_or(|origin| version.contains(&origin))
    }

    pub fn is_visible(&self, version: &Version, index: usize) -> bool {
        index != 0
            && self.is_inserted(version, index)
            && self.characters[index].deleters.is_disjoint(version)
    }

    pub fn list_visible(&self, version: &Version) -> Vec<usize> {
        self.list_all()
            .into_iter()
            .filter(|&index| self.is_visible(version, index))
            .collect()
    }

    pub fn read_text(&self, version: &Version) -> String {
        self.list_visible(version)
            .into_iter()
            .map(|index| self.characters[index].value)
            .collect()
    }

    /// Applies a splice at `version`, and adds it to `version`.
    pub fn apply_splice(
        &mut self,
        version: &mut Version,
        id: DeltaId,
        offset: usize,
        delete_count: usize,
        text: &str,
    ) {
        let visible = self.list_visible(version);
        version.insert(id);
        self.ancestors.insert(id, version.clone());
        let Some(deleted) = visible.get(offset..offset + delete_count) else {
            self.invalid_deltas.insert(id);
            return;
        };
        for &index in deleted {
            self.characters[index].deleters.insert(id);
        }
        self.insert_text(
            version,
            offset.checked_sub(1).map_or(0, |offset| visible[offset]),
            Some(id),
            text,
        );
    }

    fn insert_text(
        &mut self,
        version: &Version,
        mut left: usize,
        origin: Option<DeltaId>,
        text: &str,
    ) {
        for value in text.chars() {
            let has_right_child = self.characters[left]
                .right_children
                .iter()
                .any(|&child| self.is_inserted(version, child));
            let mut following = self
                .list_all()
                .into_iter()
                .skip_while(|&index| index != left)
                .skip(1);
            let next = following.find(|&index| self.is_inserted(version, index));
            self.characters.push(Character {
                value,
                origin,
                ..Character::default()
            });
            let origins: Vec<_> = self
                .characters
                .iter()
                .map(|character| character.origin)
                .collect();
            let siblings = if has_right_child {
                &mut self.characters[next.unwrap()].left_children
            } else {
                &mut self.characters[left].right_children
            };
            left = origins.len() - 1;
            siblings.push(left);
            siblings.sort_by_key(|&index| origins[index]);
        }
    }
}
