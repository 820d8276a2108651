//! Recognizes the result of a three-way merge that has been committed without its second parent.
//!
//! `git commit` deletes all that `git merge --squash` or `git cherry-pick -n` leaves in the git
//! directory. The inputs are still in the history, so the merge is repeated and the blob IDs compared.

use std::collections::{BTreeSet, HashMap};

use cdg_delta::FileMode;

use super::{Repository, TreeEntry, compute_object_id};
use crate::error::Result;

/// For one result. Each attempt starts two processes.
const MAX_MERGE_COUNT: usize = 8;

/// A blob that a new commit has at `path`.
pub(super) struct CommittedBlob<'a> {
    pub path: &'a str,
    pub object: &'a str,
    /// The objects that the path may have had before that commit.
    pub own_objects: Vec<&'a str>,
    /// The old and the new object of each change of the path outside `HEAD`, newest first.
    pub unmerged_changes: &'a [[String; 2]],
}

impl CommittedBlob<'_> {
    /// Lists the base, own and other objects of the merges whose result can have the size of `object`.
    /// A merge adds the growth of both sides, unless they share a change.
    fn list_merge_inputs(&self, sizes: &HashMap<String, u64>) -> Vec<[&str; 3]> {
        let mut inputs = Vec::new();
        for (index, [_, other]) in self.unmerged_changes.iter().enumerate() {
            for [base, _] in &self.unmerged_changes[index..] {
                for own in &self.own_objects {
                    let input = [base.as_str(), own, other];
                    let objects = [base.as_str(), own, other, self.object];
                    if let [
                        Some(base_size),
                        Some(own_size),
                        Some(other_size),
                        Some(size),
                    ] = objects.map(|object| sizes.get(object))
                        && base_size + size == own_size + other_size
                        && BTreeSet::from(objects).len() == objects.len()
                        && !inputs.contains(&input)
                    {
                        inputs.push(input);
                        if inputs.len() == MAX_MERGE_COUNT {
                            return inputs;
                        }
                    }
                }
            }
        }
        inputs
    }
}

impl Repository {
    /// Returns those of `blobs` that a merge of consecutive unmerged changes into an own object gives.
    pub(super) fn select_merged_blobs<'a>(
        &self,
        blobs: Vec<CommittedBlob<'a>>,
    ) -> Result<Vec<CommittedBlob<'a>>> {
        let mut objects = BTreeSet::new();
        for blob in &blobs {
            objects.extend(blob.unmerged_changes.iter().flatten().map(String::as_str));
            objects.extend(blob.own_objects.iter().chain([&blob.object]));
        }
        let sizes = self.read_blob_sizes(&objects)?;
        let mut merged_blobs = Vec::new();
        for blob in blobs {
            for inputs in blob.list_merge_inputs(&sizes) {
                if self.is_merge_result(&blob, inputs)? {
                    merged_blobs.push(blob);
                    break;
                }
            }
        }
        Ok(merged_blobs)
    }

    /// The result omits absent objects.
    fn read_blob_sizes(&self, objects: &BTreeSet<&str>) -> Result<HashMap<String, u64>> {
        if objects.is_empty() {
            return Ok(HashMap::new());
        }
        let input = String::from_iter(objects.iter().flat_map(|object| [object, "\n"]));
        let output = self.run(&["cat-file", "--batch-check"], input.as_bytes())?;
        let parse_line = |line: &str| {
            let (object, size) = line.split_once(" blob ")?;
            Some((object.to_owned(), size.parse().ok()?))
        };
        let output = String::from_utf8_lossy(&output);
        Ok(output.lines().filter_map(parse_line).collect())
    }

    fn is_merge_result(&self, blob: &CommittedBlob<'_>, inputs: [&str; 3]) -> Result<bool> {
        let files = self.read_files(&inputs.map(|object| TreeEntry {
            path: blob.path.to_owned(),
            mode: Some(FileMode::default()),
            object: object.to_owned(),
        }))?;
        let [Some(base), Some(own), Some(other)] = &files[..] else {
            return Ok(false);
        };
        let merged = self.merge_contents(&base.bytes, &own.bytes, &other.bytes)?;
        Ok(merged.is_some_and(|bytes| compute_object_id(&bytes, blob.object.len()) == blob.object))
    }
}
