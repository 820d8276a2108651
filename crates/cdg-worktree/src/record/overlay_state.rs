//! The paths that still have an [overlay](crate::overlays).

use std::collections::BTreeSet;

use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::disk::list_ancestors;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Overlays {
    /// The git record that follows the fork marker, and names the commit.
    pub(super) start: Option<DeltaId>,
    pub(super) paths: BTreeSet<String>,
    /// Whether the next checkout writes the branch's files at `paths`.
    pub(super) is_released: bool,
}

impl Overlays {
    pub fn new(start: DeltaId, paths: BTreeSet<String>) -> Self {
        Self {
            start: Some(start),
            paths,
            is_released: false,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    pub fn get_paths(&self) -> &BTreeSet<String> {
        &self.paths
    }

    /// Lists the paths that the next checkout writes, although the branch has not changed them.
    pub fn list_released_paths(&self) -> impl Iterator<Item = &String> {
        self.paths.iter().filter(|_| self.is_released)
    }

    pub fn release(&mut self) {
        self.is_released = true;
    }

    /// Call this when the disk has the branch's file at `path`.
    pub fn remove_path(&mut self, path: &str) {
        self.paths.remove(path);
    }

    /// Lists the overlaid paths that are a directory of `path`, or in the directory `path`.
    pub(super) fn list_nested_paths(&self, path: &str) -> Vec<String> {
        let ancestors = list_ancestors(path).filter_map(|ancestor| self.paths.get(ancestor));
        // '0' is the character after '/'.
        let descendants = self.paths.range(format!("{path}/")..format!("{path}0"));
        ancestors.chain(descendants).cloned().collect()
    }
}
