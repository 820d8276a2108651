//! Finds the paths that cannot exist together with another.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use cdg_core::MAX_NAME_BYTES;

use crate::disk::list_ancestors;

/// A tilde and the longest file ID, which has 32 hexadecimal digits.
const MAX_SUFFIX_BYTES: usize = 33;
/// The prefix of a file name that appending a collision suffix never truncates.
const RETAINED_NAME_BYTES: usize = MAX_NAME_BYTES - MAX_SUFFIX_BYTES;

/// Values by the path of a file.
pub struct PathMap<'a, T>(BTreeMap<Cow<'a, str>, T>);

impl<'a, P: Into<Cow<'a, str>>, T> FromIterator<(P, T)> for PathMap<'a, T> {
    fn from_iter<I: IntoIterator<Item = (P, T)>>(entries: I) -> Self {
        let entries = entries.into_iter();
        Self(entries.map(|(path, value)| (path.into(), value)).collect())
    }
}

/// Returns `path` without what may be the suffix of a path collision. The result may be a truncated
/// form of the claimed path, so compare paths by [`compute_collision_key`].
pub fn remove_collision_suffix(path: &str) -> &str {
    path.rsplit_once('~').map_or(path, |(claimed, _)| claimed)
}

/// Truncates each component of `path` to [`RETAINED_NAME_BYTES`].
fn truncate_names(path: &str) -> Cow<'_, str> {
    if path.len() <= RETAINED_NAME_BYTES {
        return path.into();
    }
    let names =
        (path.split('/')).map(|name| &name[..name.floor_char_boundary(RETAINED_NAME_BYTES)]);
    Vec::from_iter(names).join("/").into()
}

/// Returns a key that equals the truncated path that the file at `path` may claim in a collision.
pub fn compute_collision_key(path: &str) -> Cow<'_, str> {
    truncate_names(remove_collision_suffix(path))
}

fn list_comparison_keys(path: &str) -> [Cow<'_, str>; 2] {
    [truncate_names(path), compute_collision_key(path)]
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
        let paths = paths.flat_map(|path| list_comparison_keys(path));
        Self(paths.map(|path| (path, ())).collect())
    }

    /// Returns whether the changes may affect a file at one of `paths`.
    pub fn affects_paths(&self, paths: &BTreeSet<String>) -> bool {
        (paths.iter().flat_map(|path| list_comparison_keys(path)))
            .any(|path| !self.0.list_conflicts(&path).is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn affects_path(changed_path: &String, held_path: &str) -> bool {
        ChangedPaths::new([changed_path].into_iter()).affects_paths(&[held_path.to_owned()].into())
    }

    #[test]
    fn a_truncated_collision_name_conflicts_with_its_claimed_path() {
        for name in ["short".to_owned(), "n".repeat(255), "é".repeat(127)] {
            let paths = ["0123456789abcdef-00000001", &"f".repeat(32)].map(|id| {
                let length = name.floor_char_boundary(MAX_NAME_BYTES - 1 - id.len());
                format!("src/{}~{id}", &name[..length])
            });
            assert_eq!(
                compute_collision_key(&paths[0]),
                compute_collision_key(&paths[1])
            );
            for path in &paths {
                for claimed_path in [format!("src/{name}"), format!("src/{name}/file")] {
                    assert!(affects_path(path, &claimed_path), "{path}");
                    assert!(affects_path(&claimed_path, path), "{path}");
                }
                assert!(!affects_path(path, &format!("src/other{name}")), "{path}");
            }
        }
    }
}
