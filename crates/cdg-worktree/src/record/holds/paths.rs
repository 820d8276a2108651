//! Finds the paths that cannot exist together with another.

use std::collections::{BTreeMap, BTreeSet};

use crate::disk::list_ancestors;

/// Values by the path of a file.
pub struct PathMap<'a, T>(BTreeMap<&'a str, T>);

impl<'a, T> FromIterator<(&'a str, T)> for PathMap<'a, T> {
    fn from_iter<I: IntoIterator<Item = (&'a str, T)>>(entries: I) -> Self {
        Self(BTreeMap::from_iter(entries))
    }
}

/// Returns `path` without what may be the suffix of a path collision.
pub fn remove_collision_suffix(path: &str) -> &str {
    path.rsplit_once('~').map_or(path, |(claimed, _)| claimed)
}

impl<T> PathMap<'_, T> {
    /// Lists the values at `path`, at the directories that contain it, and inside it.
    pub fn list_conflicts(&self, path: &str) -> Vec<&T> {
        let outer = (list_ancestors(path).chain([path])).filter_map(|path| self.0.get(path));
        // In byte order, `0` follows the slash.
        let (start, end) = (format!("{path}/"), format!("{path}0"));
        let bounds = (
            std::ops::Bound::Included(start.as_str()),
            std::ops::Bound::Excluded(end.as_str()),
        );
        let inner = self.0.range::<str, _>(bounds).map(|(_, value)| value);
        outer.chain(inner).collect()
    }
}

/// Changed paths, with those that they claim in a collision. A change there may rename the other files.
pub struct ChangedPaths<'a>(PathMap<'a, ()>);

impl<'a> ChangedPaths<'a> {
    pub fn new(paths: impl Iterator<Item = &'a String>) -> Self {
        let paths = paths.flat_map(|path| [path, remove_collision_suffix(path)]);
        Self(paths.map(|path| (path, ())).collect())
    }

    /// Returns whether the changes may affect a file at one of `paths`.
    pub fn affects_paths(&self, paths: &BTreeSet<String>) -> bool {
        (paths
            .iter()
            .flat_map(|path| [path, remove_collision_suffix(path)]))
        .any(|path| !self.0.list_conflicts(path).is_empty())
    }
}
