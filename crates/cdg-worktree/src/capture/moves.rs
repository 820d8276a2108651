//! Proves which files have moved between two scans, by the identities in the file index.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::Capture;
use super::disk_state::DiskState;
use super::index_editor::IndexEditor;
use crate::disk::content::FileChange;
use crate::disk::handle::FileIdentity;
use crate::disk::index::{DirectoryRecord, IndexEntry};
use crate::disk::scan::Scope;
use crate::disk::{join_path, split_path};
use crate::error::Result;
use crate::git::Conversion;
use crate::renames::ProvenMoves;

/// Hard links give one identity several paths.
type PathsByIdentity = HashMap<FileIdentity, Vec<String>>;

/// Adds the files that `record` of `directory` has, and `other` lacks at the same name.
fn add_distinct_files(
    paths: &mut PathsByIdentity,
    directory: &str,
    [record, other]: [&DirectoryRecord; 2],
) {
    for (name, entry) in &record.files {
        if let Some(identity) = entry.identity
            && other.files.get(name).and_then(|entry| entry.identity) != Some(identity)
        {
            (paths.entry(identity).or_default()).push(join_path(directory, name));
        }
    }
}

impl Capture {
    /// Also adds to the changes of `state` each file that has replaced an equal one which has moved.
    /// The file index must still be that of the previous scan.
    pub(super) fn find_proven_moves(&self, state: &mut DiskState) -> Result<ProvenMoves> {
        if state.changes.len() < 2 && state.created_paths.is_empty() {
            return Ok(ProvenMoves::new());
        }
        let (mut old_paths, mut new_paths) = (PathsByIdentity::new(), PathsByIdentity::new());
        let mut old_index = IndexEditor::new(&self.database);
        for (directory, new) in &state.records {
            let old = old_index.get_directory(directory)?;
            add_distinct_files(&mut old_paths, directory, [old, new]);
            add_distinct_files(&mut new_paths, directory, [new, old]);
        }
        let moves = BTreeMap::from_iter(new_paths.iter().filter_map(|(identity, paths)| {
            match (&paths[..], &old_paths.get(identity)?[..]) {
                ([to], [from]) => Some((to.clone(), from.clone())),
                _ => None,
            }
        }));
        let changed_paths = BTreeSet::from_iter(state.changes.iter().map(|change| &change.path));
        let exchanged_paths = (moves.values())
            .filter(|path| moves.contains_key(*path) && !changed_paths.contains(path));
        let mut files = self.read_unchanged_files(exchanged_paths, &mut old_index)?;
        if !files.is_empty() {
            state.changes.append(&mut files);
            (state.changes).sort_by(|left, right| left.path.cmp(&right.path));
        }
        Ok(ProvenMoves {
            old_paths: moves,
            ..ProvenMoves::new()
        })
    }

    /// Sets [`ProvenMoves::duplicated_paths`] and [`ProvenMoves::sole_originals`]. It reads the whole file index, which must still be
    /// that of the previous scan, only if no inode explains both a removal and a creation of `state`.
    pub(super) fn find_duplicated_paths(
        &self,
        state: &DiskState,
        moves: &mut ProvenMoves,
    ) -> Result<()> {
        let moved_paths = BTreeSet::from_iter(moves.old_paths.iter().flat_map(<[_; 2]>::from));
        let changes = (state.changes.iter()).filter(|change| !moved_paths.contains(&change.path));
        let mut removals = (changes.clone().filter(|change| change.content.is_none())).peekable();
        let mut creations =
            (changes.filter(|change| state.created_paths.contains(&change.path))).peekable();
        if removals.peek().and(creations.peek()).is_none() {
            return Ok(());
        }
        let mut paths_by_blob = HashMap::<_, Vec<_>>::new();
        for FileChange { path, content } in removals.chain(creations) {
            let blob = content
                .as_ref()
                .map(|content| IndexEntry::new(content).blob);
            if let Some(blob) = blob.or(state.old_blobs.get(path).copied()) {
                paths_by_blob.entry(blob).or_default().push(path.clone());
            }
        }
        // Any other file may be the original of a copy, also if it has been edited or moved since.
        let removals = state
            .changes
            .iter()
            .filter(|change| change.content.is_none());
        let removed_paths = BTreeSet::from_iter(
            removals
                .map(|change| &change.path)
                .filter(|path| !moved_paths.contains(path)),
        );
        let mut originals_by_blob = HashMap::<_, Vec<_>>::new();
        for (directory, bytes) in self.database.read_directories(&Scope::All)? {
            for (name, entry) in DirectoryRecord::decode(&bytes)?.files {
                if paths_by_blob.contains_key(&entry.blob)
                    && let path = join_path(&directory, &name)
                    && !removed_paths.contains(&path)
                {
                    originals_by_blob.entry(entry.blob).or_default().push(path);
                }
            }
        }
        for (blob, originals) in originals_by_blob {
            let paths = paths_by_blob.remove(&blob).unwrap_or_default();
            if let ([path], [original]) = (&paths[..], &originals[..]) {
                moves.sole_originals.insert(path.clone(), original.clone());
            }
            moves.duplicated_paths.extend(paths);
        }
        Ok(())
    }

    /// Reads those of `paths` that still have their content in `index`. The next scan finds the others.
    fn read_unchanged_files<'p>(
        &self,
        paths: impl Iterator<Item = &'p String>,
        index: &mut IndexEditor<'_>,
    ) -> Result<Vec<FileChange>> {
        let root = self.open_root()?;
        let mut files = Vec::from_iter(paths.filter_map(|path| {
            let (directory, metadata) = root.find_file(path)?;
            Some((
                path,
                directory.read_file(split_path(path).1, &metadata).ok()?,
            ))
        }));
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let contents = (files.iter_mut()).map(|(path, content)| (path.as_str(), content));
        self.convert_files(&self.get_settings()?, Conversion::Clean, contents.collect())?;
        let mut changes = Vec::new();
        for (path, mut content) in files {
            if let Some(entry) = index.get_entry(path)?
                && entry.blob == IndexEntry::new(&content).blob
            {
                content.mode = entry.mode;
                changes.push(FileChange {
                    path: path.clone(),
                    content: Some(content),
                });
            }
        }
        Ok(changes)
    }
}
