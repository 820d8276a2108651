//! A slow, direct implementation of `docs/reference/data-model.md`: explicit ancestor sets, one tree node for
//! each character, and a replay from nothing for each version.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use cdg_core::{Comment, Message};
use cdg_delta::{
    BlobId, FileId, FileMode, ManifestEntry, Operation, Run, RunHeader, decode_manifest_part,
};
use cdg_graph::{DeltaId, Frontier};
use cdg_model::{Character, FugueTree};

pub struct Delta {
    pub id: DeltaId,
    pub header: RunHeader,
    /// Includes `id`.
    ancestors: BTreeSet<DeltaId>,
    depth: u64,
    offset: usize,
    pub delete_count: usize,
    pub text: Vec<char>,
    /// The offset of `text` in the text of the run.
    text_offset: u32,
}

#[derive(Default)]
pub struct Model {
    pub deltas: BTreeMap<DeltaId, Delta>,
    pub blobs: HashMap<BlobId, Bytes>,
    redacted_blobs: BTreeSet<BlobId>,
    redacted_blob_ranges: Vec<cdg_delta::BlobRange>,
}

pub struct File {
    pub id: FileId,
    pub is_removed: bool,
    pub claimed_path: String,
    pub path_write: DeltaId,
    pub mode: FileMode,
    pub blob: Option<BlobId>,
    pub import: Option<DeltaId>,
    /// In text order, with tombstones.
    pub characters: Vec<Character>,
}

/// The deltas of one version, by depth and ID.
pub struct Version<'a> {
    pub model: &'a Model,
    pub deltas: Vec<&'a Delta>,
}

impl Model {
    pub fn add_run(&mut self, run: &Run) {
        let mut splices: Vec<_> = run
            .body
            .list_splices()
            .map(|splice| (splice.offset, splice.delete_count, splice.text))
            .collect();
        if splices.is_empty() {
            splices.push((0, 0, run.body.get_text()));
        }
        let (mut id, mut parents, mut text_offset) = (run.header.id, run.header.parents.clone(), 0);
        for (offset, delete_count, text) in splices {
            let mut ancestors = self.list_ancestors(&parents);
            assert!(
                id.sequence == 0 || ancestors.contains(&DeltaId::new(id.actor, id.sequence - 1)),
                "{id} breaks its actor's chain"
            );
            ancestors.insert(id);
            let delta = Delta {
                id,
                header: run.header.clone(),
                ancestors,
                depth: parents
                    .iter()
                    .map(|parent| self.deltas[parent].depth + 1)
                    .max()
                    .unwrap_or(0),
                offset: offset as usize,
                delete_count: delete_count as usize,
                text: text.chars().collect(),
                text_offset,
            };
            text_offset += delta.text.len() as u32;
            assert!(
                self.deltas.insert(id, delta).is_none(),
                "{id} was issued twice"
            );
            (parents, id) = (id.into(), id.advance_by(1));
        }
        if let Operation::Redact {
            ranges,
            blobs,
            blob_ranges,
        } = &run.header.operation
        {
            self.redacted_blobs.extend(blobs);
            self.redacted_blob_ranges.extend(blob_ranges);
            let ranges = Vec::from_iter(ranges.iter().map(|range| {
                let target = &self.deltas[&range.delta];
                cdg_delta::TextRange {
                    delta: target.header.id,
                    offset: target.text_offset + range.offset,
                    ..*range
                }
            }));
            for delta in self.deltas.values_mut() {
                for (character, offset) in delta.text.iter_mut().zip(delta.text_offset..) {
                    if ranges.iter().any(|range| {
                        range.delta == delta.header.id
                            && (range.offset..range.offset + range.length).contains(&offset)
                    }) {
                        *character = '*';
                    }
                }
            }
        }
    }

    fn list_ancestors(&self, version: &[DeltaId]) -> BTreeSet<DeltaId> {
        version
            .iter()
            .flat_map(|id| &self.deltas[id].ancestors)
            .copied()
            .collect()
    }

    pub fn is_ancestor(&self, ancestor: DeltaId, descendant: DeltaId) -> bool {
        self.deltas[&descendant].ancestors.contains(&ancestor)
    }

    pub fn get_order_key(&self, id: DeltaId) -> (u64, DeltaId) {
        (self.deltas[&id].depth, id)
    }

    pub fn list_maximal(&self, ids: &[DeltaId]) -> Frontier {
        let is_maximal = |&id: &DeltaId| {
            ids.iter()
                .all(|&other| other == id || !self.is_ancestor(id, other))
        };
        ids.iter().copied().filter(is_maximal).collect()
    }

    pub fn get_head(&self, branch: &str) -> Frontier {
        let deltas = self
            .deltas
            .values()
            .filter(|delta| *delta.header.branch == *branch);
        self.list_maximal(&deltas.map(|delta| delta.id).collect::<Vec<_>>())
    }

    pub fn open_version(&self, version: &[DeltaId]) -> Version<'_> {
        let mut deltas: Vec<_> = self
            .list_ancestors(version)
            .iter()
            .map(|id| &self.deltas[id])
            .collect();
        deltas.sort_by_key(|delta| (delta.depth, delta.id));
        Version {
            model: self,
            deltas,
        }
    }
}

impl Delta {
    fn has_inserted(&self, character: &Character) -> bool {
        character
            .origin
            .is_none_or(|origin| self.ancestors.contains(&origin))
    }

    pub fn has_visible(&self, character: &Character) -> bool {
        character.is_visible_in(|id| self.ancestors.contains(&id))
    }
}

impl File {
    /// Returns the current bounds of a range at the parents of `delta`.
    pub fn map_range(&self, delta: &Delta, offset: u32, length: u32) -> (u64, u64) {
        let old_text: Vec<_> = self
            .characters
            .iter()
            .filter(|character| delta.has_visible(character))
            .collect();
        let get_start = |anchor: &Character| {
            let before = self
                .characters
                .iter()
                .take_while(|other| other.number != anchor.number);
            before
                .filter(|character| character.deleters.is_empty())
                .count() as u64
        };
        let get_end =
            |anchor: &Character| get_start(anchor) + u64::from(anchor.deleters.is_empty());
        match old_text
            .get(..(offset + length) as usize)
            .and_then(<[_]>::last)
        {
            None => (0, 0),
            Some(last) if length == 0 => (get_end(last), get_end(last)),
            Some(last) => (get_start(old_text[offset as usize]), get_end(last)),
        }
    }

    pub fn list_visible(&self) -> impl Iterator<Item = &Character> {
        self.characters
            .iter()
            .filter(|character| character.deleters.is_empty())
    }
}

pub fn get_written_path(operation: &Operation) -> Option<Arc<str>> {
    match operation {
        Operation::CreateFile { path, .. } | Operation::RenameFile { path, .. } => {
            Some(path.clone())
        }
        _ => None,
    }
}

pub fn get_written_mode(operation: &Operation) -> Option<FileMode> {
    match operation {
        Operation::CreateFile { mode, .. } | Operation::SetMode { mode, .. } => Some(*mode),
        _ => None,
    }
}

pub fn get_written_blob(operation: &Operation) -> Option<Option<BlobId>> {
    match operation {
        Operation::CreateFile { blob, .. } | Operation::SetBlob { blob, .. } => Some(*blob),
        _ => None,
    }
}

pub fn is_splice(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::Splices { .. } | Operation::Revive { .. }
    )
}

pub fn is_removal(operation: &Operation) -> bool {
    matches!(operation, Operation::RemoveFile { .. })
}

pub fn is_change(operation: &Operation) -> bool {
    !matches!(
        operation,
        Operation::RemoveFile { .. }
            | Operation::Comment { .. }
            | Operation::Resolve { .. }
            | Operation::MarkConflict { .. }
    )
}

impl Version<'_> {
    pub fn list_file_deltas(
        &self,
        file: FileId,
        is_match: impl Fn(&Operation) -> bool,
    ) -> Vec<DeltaId> {
        let is_on_file = |delta: &Delta| {
            delta
                .header
                .operation
                .get_file()
                .unwrap_or(FileId::Created(delta.id))
                == file
        };
        self.deltas
            .iter()
            .filter(|delta| is_on_file(delta) && is_match(&delta.header.operation))
            .map(|delta| delta.id)
            .collect()
    }

    /// Lists the causally maximal writes of a register, by ID.
    pub fn list_writes<T>(
        &self,
        file: FileId,
        get_value: fn(&Operation) -> Option<T>,
    ) -> Vec<(DeltaId, T)> {
        let writes = self
            .model
            .list_maximal(&self.list_file_deltas(file, |operation| get_value(operation).is_some()));
        writes
            .iter()
            .map(|id| {
                (
                    *id,
                    get_value(&self.model.deltas[id].header.operation).unwrap(),
                )
            })
            .collect()
    }

    fn build_file(&self, id: FileId, imported: Option<(DeltaId, ManifestEntry)>) -> File {
        let removals = self.list_file_deltas(id, is_removal);
        let is_covered = |&change: &DeltaId| {
            removals
                .iter()
                .any(|&removal| self.model.is_ancestor(change, removal))
        };
        let is_removed =
            !removals.is_empty() && self.list_file_deltas(id, is_change).iter().all(is_covered);
        let mut path = self.list_writes(id, get_written_path).pop();
        let mut mode = self.list_writes(id, get_written_mode).pop();
        let mut blob = self.list_writes(id, get_written_blob).pop();
        let mut tree = FugueTree::new("");
        if let Some((import, entry)) = imported.clone() {
            path.get_or_insert((import, entry.path));
            mode.get_or_insert((import, entry.mode));
            blob.get_or_insert((import, entry.scalar_count.is_none().then_some(entry.blob)));
            if entry.scalar_count.is_some() {
                let mut text: Vec<_> = str::from_utf8(&self.model.blobs[&entry.blob])
                    .unwrap()
                    .chars()
                    .collect();
                if self.model.redacted_blobs.contains(&entry.blob) {
                    text.fill('*');
                }
                for range in self
                    .model
                    .redacted_blob_ranges
                    .iter()
                    .filter(|range| range.blob == entry.blob)
                {
                    text[range.offset as usize..][..range.length as usize].fill('*');
                }
                tree = FugueTree::new(&String::from_iter(text));
            }
        }
        for splice in self.list_file_deltas(id, is_splice) {
            let delta = &self.model.deltas[&splice];
            if let Operation::Revive { revival, .. } = delta.header.operation {
                let range = [revival.offset, revival.skip_count, revival.length];
                let includes = |id| delta.ancestors.contains(&id);
                tree.apply_revival(splice, range.map(|count| count as usize), includes);
                continue;
            }
            tree.select_version(|id| delta.ancestors.contains(&id));
            tree.apply_splice(
                splice,
                delta.offset,
                delta.delete_count,
                &String::from_iter(&delta.text),
            );
        }
        let (path_write, path) = path.unwrap();
        File {
            id,
            is_removed,
            claimed_path: path.to_string(),
            path_write,
            mode: mode.unwrap().1,
            blob: blob.unwrap().1,
            import: imported.map(|(import, _)| import),
            characters: tree.list_characters(|_| true).collect(),
        }
    }

    /// Lists the files, removed ones included.
    pub fn list_all_files(&self) -> Vec<File> {
        let mut origins = BTreeMap::new();
        for id in BTreeSet::from_iter(self.deltas.iter().map(|delta| delta.id)) {
            match &self.model.deltas[&id].header.operation {
                Operation::CreateFile { .. } => drop(origins.insert(FileId::Created(id), None)),
                Operation::Import { manifest, .. } => {
                    for entry in manifest
                        .iter()
                        .flat_map(|part| decode_manifest_part(&self.model.blobs[part]).unwrap())
                    {
                        origins
                            .entry(FileId::derive(&entry.path, entry.blob))
                            .or_insert(Some((id, entry)));
                    }
                }
                _ => {}
            }
        }
        origins
            .into_iter()
            .map(|(id, imported)| self.build_file(id, imported))
            .collect()
    }

    /// Returns the visible files by path.
    pub fn list_files(&self) -> BTreeMap<String, File> {
        let mut files = self.list_all_files();
        files.retain(|file| !file.is_removed);
        let claims: Vec<_> = files.iter().map(|file| file.claimed_path.clone()).collect();
        let is_directory = |path: &str| {
            claims
                .iter()
                .any(|claim| claim.starts_with(&format!("{path}/")))
        };
        let mut files_by_path = BTreeMap::new();
        for file in files {
            let mut path = file.claimed_path.clone();
            if is_directory(&path) || files_by_path.contains_key(&path) {
                while is_directory(&path) || claims.contains(&path) {
                    path = format!("{path}~{}", file.id);
                }
            }
            assert!(files_by_path.insert(path, file).is_none());
        }
        files_by_path
    }

    fn get_external_id(&self, id: DeltaId) -> Option<&Arc<str>> {
        match &self.model.deltas[&id].header.operation {
            Operation::Message { external_id, .. } => external_id.as_ref(),
            _ => None,
        }
    }

    /// Returns the message that caused `id`.
    pub fn get_cause(&self, id: DeltaId) -> DeltaId {
        let cause = self.model.deltas[&id].header.cause;
        match self.model.deltas[&cause].header.operation {
            Operation::Message { .. } | Operation::Redact { .. } => cause,
            Operation::Git(_) if cause == id => cause,
            _ => self.get_cause(cause),
        }
    }

    pub fn list_messages(&self) -> Vec<Message> {
        let mut messages = Vec::new();
        for delta in &self.deltas {
            let Operation::Message { role, .. } = delta.header.operation else {
                continue;
            };
            let chunks = self.deltas.iter().filter(|chunk| {
                matches!(chunk.header.operation, Operation::ExtendMessage { message, .. } if message == delta.id)
            });
            messages.push(Message {
                message: delta.id,
                role,
                text: delta
                    .text
                    .iter()
                    .chain(chunks.flat_map(|chunk| &chunk.text))
                    .collect(),
                parent: (delta.header.cause != delta.id).then(|| self.get_cause(delta.id)),
                author: delta.header.author.clone(),
                time: delta.header.time_ms,
            });
        }
        let is_hidden = |message: &Message| {
            let external_id = self.get_external_id(message.message);
            messages.iter().any(|other| {
                external_id.is_some()
                    && self.get_external_id(other.message) == external_id
                    && other.text.starts_with(&message.text)
                    && (other.text != message.text || other.message < message.message)
            })
        };
        messages
            .iter()
            .filter(|message| !is_hidden(message))
            .cloned()
            .collect()
    }

    pub fn list_comments(&self, files: &BTreeMap<String, File>) -> Vec<Comment> {
        let (mut comments, all_files) = (Vec::new(), self.list_all_files());
        for delta in &self.deltas {
            let Operation::Comment {
                file: id,
                offset,
                length,
            } = delta.header.operation
            else {
                continue;
            };
            let Some(file) = all_files.iter().find(|file| file.id == id) else {
                continue;
            };
            let file_copy = (file.is_removed)
                .then(|| self.find_file_copy(file, delta, offset, length))
                .flatten();
            let shown_id = file_copy.map_or(id, |(id, _)| id);
            let path = (files.iter().find(|(_, file)| file.id == shown_id))
                .map_or(&file.claimed_path, |(path, _)| path);
            let is_hidden = file.is_removed || file.blob.is_some();
            let (start, end) = if is_hidden {
                (0, 0)
            } else {
                file.map_range(delta, offset, length)
            };
            let covered = file.list_visible().take(end as usize).skip(start as usize);
            let (kept, new): (Vec<_>, Vec<_>) =
                covered.partition(|character| delta.has_inserted(character));
            let [kept_count, new_count] = [&kept, &new].map(|part| {
                part.iter()
                    .filter(|character| character.value.is_alphanumeric())
                    .count()
            });
            let is_deleted = is_hidden
                || (length > 0 && kept.is_empty())
                || (kept.len() < length as usize
                    && new_count > kept_count
                    && 4 * kept_count < length as usize);
            let copy = (!is_hidden && length > 0)
                .then(|| self.find_comment_copy(file, delta, offset, length));
            let (start, end, is_deleted) = match (copy.flatten())
                .filter(|copy| is_deleted || (copy.0 <= start && copy.1 >= end))
            {
                Some((start, end)) => (start, end, start == end),
                None => (start, end, is_deleted),
            };
            // An empty range follows the copy of the character before it.
            let anchor = offset.checked_sub(1).filter(|_| length == 0 && !is_hidden);
            let anchor_copy =
                anchor.and_then(|anchor| self.find_comment_copy(file, delta, anchor, 1));
            let (start, end) = anchor_copy.map_or((start, end), |(_, end)| (end, end));
            let (start, end, is_deleted) = file_copy
                .map_or((start, end, is_deleted), |(_, (start, end))| {
                    (start, end, false)
                });
            let old_text = file
                .characters
                .iter()
                .filter(|character| delta.has_visible(character))
                .map(|character| character.value);
            let deleted_text = is_deleted.then(|| {
                old_text
                    .skip(offset as usize)
                    .take(length as usize)
                    .collect()
            });
            let end = if is_deleted { start } else { end };
            comments.push(Comment {
                deleted_text,
                comment: delta.id,
                path: path.as_str().into(),
                offset: start,
                length: end - start,
                text: delta.text.iter().collect(),
                author: delta.header.author.clone(),
            });
        }
        comments
    }
}
