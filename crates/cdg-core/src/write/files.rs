//! The file writes of a [`Transaction`].
//!
//! Later writes see earlier ones through overrides in the document's tree, which the next read
//! discards, and through each edited file's pending splices.

use bytes::Bytes;
use cdg_delta::limits::{MAX_BLOB_BYTES, MAX_RUN_BYTES, check_limit};
use cdg_delta::{
    BlobId, FileId, FileMode, ManifestEntry, Operation, Origin, RunBody, SpliceWriter,
    encode_manifest, validate_path,
};
use cdg_graph::DeltaId;

use super::transaction::{PendingText, TreeStatus};
use crate::tree::{FileState, Tree};
use crate::unit::OffsetMap;
use crate::{ConflictKind, Document, Error, FileEntry, Result, Source, Transaction, Unit};

/// The greatest length, in Unicode scalar values, to which an edit may grow a text file.
pub const MAX_FILE_LENGTH: usize = 1 << 28;

fn check_path(path: &str) -> Result<()> {
    validate_path(path).map_err(|error| Error::InvalidWrite(error.into()))
}

fn create_blob(content: Bytes) -> Result<(BlobId, Bytes)> {
    check_limit("blob size in bytes", content.len(), MAX_BLOB_BYTES)
        .map_err(Error::InvalidWrite)?;
    Ok((BlobId::compute(&content), content))
}

/// Checks `splices` against `offsets`, applies them to it, and encodes them in scalars. Returns the
/// delta count and the body of each run. There are several only near [`MAX_RUN_BYTES`].
fn encode_splices<T: AsRef<str>>(
    offsets: &mut OffsetMap,
    splices: &[(u64, u64, T)],
) -> Result<Vec<(u32, RunBody)>> {
    // It leaves room for the offsets and lengths that a `SpliceWriter` has not counted yet.
    const MAX_BODY_BYTES: usize = MAX_RUN_BYTES - 64;
    let text_bytes = splices.iter().map(|splice| splice.2.as_ref().len()).sum();
    check_limit("edit size in bytes", text_bytes, MAX_RUN_BYTES).map_err(Error::InvalidWrite)?;
    let max_length = MAX_FILE_LENGTH.max(offsets.get_scalar_count() as usize);
    let (mut writer, mut writers) = (SpliceWriter::default(), Vec::new());
    for (offset, delete_count, text) in splices {
        let range = offsets.convert_to_scalars(*offset, *delete_count)?;
        offsets.apply_splice(range.clone(), text.as_ref());
        check_limit(
            "file length",
            offsets.get_scalar_count() as usize,
            max_length,
        )
        .map_err(Error::InvalidWrite)?;
        let text = text.as_ref();
        if writer.get_byte_count() + text.len() > MAX_BODY_BYTES {
            writers.push(std::mem::take(&mut writer));
        }
        let (text, suffix) = text.split_at(text.floor_char_boundary(MAX_BODY_BYTES));
        writer.push(range.start, range.end - range.start, text);
        if !suffix.is_empty() {
            writers.push(std::mem::take(&mut writer));
            writer.push(range.start + text.chars().count() as u32, 0, suffix);
        }
    }
    let writers = writers
        .into_iter()
        .chain([writer])
        .filter(|writer| writer.get_count() > 0);
    Ok(writers
        .map(|writer| (writer.get_count(), writer.finish()))
        .collect())
}

impl<S: Source> Transaction<'_, S> {
    pub fn create_file(&mut self, path: &str, text: &str, mode: FileMode) -> Result<()> {
        let mut offsets = OffsetMap::default();
        let splice = (!text.is_empty()).then_some((0, 0, text));
        let bodies = encode_splices(&mut offsets, splice.as_slice())?;
        let file = self.add_file(path, mode, None)?;
        self.add_splices(file, bodies, &offsets, None)
    }

    pub fn create_binary_file(&mut self, path: &str, bytes: Bytes, mode: FileMode) -> Result<()> {
        let (blob, content) = create_blob(bytes)?;
        self.add_file(path, mode, Some(blob))?;
        self.commit.blobs.push((blob, content));
        Ok(())
    }

    /// Fails unless the file has the `length` in `unit` that the caller has seen at this version. A
    /// placeholder can be narrower than the character that it replaces.
    pub fn check_file_length(&mut self, path: &str, length: u64, unit: Unit) -> Result<()> {
        let state = self.load_tree()?.get_text_file(path)?;
        if self.build_offset_map(&state, unit)?.get_unit_count() != length {
            let path = path.to_owned();
            return Err(Error::OffsetsChanged { path, unit });
        }
        self.trust_file_offsets(path)
    }

    /// Declares that the offsets of the later writes to `path` count its current placeholders.
    pub fn trust_file_offsets(&mut self, path: &str) -> Result<()> {
        let file = self.load_tree()?.get_text_file(path)?.entry.file;
        self.trusted_files.insert(file);
        Ok(())
    }

    /// Fails if offsets in `unit` are ambiguous at this version, because it lacks a redaction that may
    /// have shortened the file.
    pub fn check_file_offsets(&mut self, path: &str, unit: Unit) -> Result<()> {
        let state = self.load_tree()?.get_text_file(path)?;
        if self
            .document
            .has_shifted_offsets(&state, self.clock, unit)?
        {
            let path = path.to_owned();
            return Err(Error::OffsetsChanged { path, unit });
        }
        Ok(())
    }

    /// Returns the text file at `path`, for a write with the caller's offsets in `unit`. At an explicit
    /// version, ambiguous offsets need a read of that version or an ancestor since the last redaction.
    fn get_offset_target(&mut self, path: &str, unit: Unit) -> Result<FileState> {
        let state = self.load_tree()?.get_text_file(path)?;
        let redaction_count = self.get_redaction_count();
        if self.has_explicit_version
            && redaction_count > 0
            && !self.trusted_files.contains(&state.entry.file)
            && !(self.document.last_reads.get(path)).is_some_and(|(count, version)| {
                *count == redaction_count && self.descends_from(version)
            })
        {
            self.check_file_offsets(path, unit)?;
        }
        Ok(state)
    }

    /// See [`Document::get_redaction_count`].
    pub fn get_redaction_count(&self) -> usize {
        self.document.get_redaction_count()
    }

    /// Returns whether the parents of this transaction include `version`.
    pub fn descends_from(&self, version: &[DeltaId]) -> bool {
        (version.iter()).all(|&id| self.document.index.graph.includes(self.clock, id))
    }

    /// Applies `splices` of offset, delete count and text in order, as one delta each. Returns the
    /// new length. Offsets, counts and the length are in `unit`.
    pub fn edit_file<T: AsRef<str>>(
        &mut self,
        path: &str,
        splices: &[(u64, u64, T)],
        unit: Unit,
    ) -> Result<u64> {
        self.apply_splices(path, splices, None, unit)
    }

    /// As [`Self::edit_file`], for one `splice` whose text restores or moves the characters from
    /// `origin` on.
    pub fn edit_file_with_origin(
        &mut self,
        path: &str,
        splice: (u64, u64, &str),
        origin: Origin,
        unit: Unit,
    ) -> Result<u64> {
        self.apply_splices(path, &[splice], Some(origin), unit)
    }

    fn apply_splices<T: AsRef<str>>(
        &mut self,
        path: &str,
        splices: &[(u64, u64, T)],
        origin: Option<Origin>,
        unit: Unit,
    ) -> Result<u64> {
        let state = self.get_offset_target(path, unit)?;
        let mut offsets = self.build_offset_map(&state, unit)?;
        let bodies = encode_splices(&mut offsets, splices)?;
        self.add_splices(state.entry.file, bodies, &offsets, origin)?;
        Ok(offsets.get_unit_count())
    }

    /// Writes `revival`, whose characters are `text`.
    pub(super) fn revive_text(
        &mut self,
        path: &str,
        revival: cdg_delta::Revival,
        text: &str,
    ) -> Result<()> {
        let state = self.load_tree()?.get_text_file(path)?;
        let (file, mut offsets) = (
            state.entry.file,
            self.build_offset_map(&state, Unit::Scalar)?,
        );
        // For the offsets of later writes, it equals an insertion.
        let bodies = encode_splices(&mut offsets, &[(revival.offset.into(), 0, text)])?;
        self.add_run(Operation::Revive { file, revival }, RunBody::default())?;
        let pending = self.pending_texts.entry(file).or_default();
        (pending.bodies).extend(bodies.into_iter().map(|(_, body)| body));
        pending.scalar_count = offsets.get_scalar_count() as u32;
        Ok(())
    }

    /// Makes the file binary with the content `bytes`, or with `None` an empty text file.
    pub fn set_blob(&mut self, path: &str, bytes: Option<Bytes>) -> Result<()> {
        let mut state = self.get_claim(path)?;
        let file = state.entry.file;
        let new_blob = bytes.map(create_blob).transpose()?;
        if new_blob.is_none() {
            let mut offsets = self.build_offset_map(&state, Unit::Scalar)?;
            let old_length = offsets.get_scalar_count();
            let splice = (old_length > 0).then_some((0, old_length, ""));
            let bodies = encode_splices(&mut offsets, splice.as_slice())?;
            self.add_splices(file, bodies, &offsets, None)?;
        }
        state.entry.blob = new_blob.as_ref().map(|(blob, _)| *blob);
        self.add_run(
            Operation::SetBlob {
                file,
                blob: state.entry.blob,
            },
            RunBody::default(),
        )?;
        self.document.tree.override_state(file, Some(state));
        self.commit.blobs.extend(new_blob);
        Ok(())
    }

    pub fn set_mode(&mut self, path: &str, mode: FileMode) -> Result<()> {
        let mut state = self.get_claim(path)?;
        let file = state.entry.file;
        self.add_run(Operation::SetMode { file, mode }, RunBody::default())?;
        state.entry.mode = mode;
        self.document.tree.override_state(file, Some(state));
        Ok(())
    }

    pub fn rename_file(&mut self, path: &str, to: &str) -> Result<()> {
        check_path(to)?;
        let mut state = self.get_claim(path)?;
        let (file, tree) = (state.entry.file, &mut self.document.tree);
        if tree.paths.find_file(to).is_some() {
            return Err(Error::FileExists(to.to_owned()));
        }
        // The file does not collide with its own old path, as in a rename of `a` to `a/b`.
        tree.override_state(file, None);
        let availability = tree.check_path_is_free(to);
        tree.override_state(file, Some(state.clone()));
        availability?;
        state.entry.path = to.into();
        state.path_write = self.add_run(
            Operation::RenameFile {
                file,
                path: state.entry.path.clone(),
            },
            RunBody::default(),
        )?;
        self.document.tree.override_state(file, Some(state));
        Ok(())
    }

    pub fn remove_file(&mut self, path: &str) -> Result<()> {
        let file = self.load_tree()?.get_file(path)?.entry.file;
        self.add_run(Operation::RemoveFile { file }, RunBody::default())?;
        self.document.tree.override_state(file, None);
        Ok(())
    }

    /// Records the import of `commit`, and creates `entries`, whose blobs the caller stores. Only
    /// the first import in a version may have entries, and no file write may follow it here.
    pub fn import_tree(&mut self, commit: &str, mut entries: Vec<ManifestEntry>) -> Result<()> {
        let mut parts = Vec::new();
        if !entries.is_empty() {
            if !self.load_tree()?.list_imports().is_empty() {
                return Err(Error::RepeatedImport);
            }
            entries
                .iter()
                .try_for_each(|entry| check_path(&entry.path))?;
            entries.sort_unstable_by(|first, second| first.path.cmp(&second.path));
            if let Some(pair) = entries.windows(2).find(|pair| pair[0].path == pair[1].path) {
                return Err(Error::FileExists(pair[0].path.to_string()));
            }
            parts = encode_manifest(&entries)
                .into_iter()
                .map(create_blob)
                .collect::<Result<_>>()?;
        }
        let manifest = parts.iter().map(|(blob, _)| *blob).collect();
        self.add_run(
            Operation::Import {
                commit: commit.into(),
                manifest,
            },
            RunBody::default(),
        )?;
        if !parts.is_empty() {
            self.tree_status = TreeStatus::Outdated;
        }
        self.commit.blobs.extend(parts);
        Ok(())
    }

    /// Attaches `text` to a range of a text file, and returns the comment's ID.
    pub fn add_comment(
        &mut self,
        path: &str,
        offset: u64,
        length: u64,
        text: &str,
        unit: Unit,
    ) -> Result<DeltaId> {
        let state = self.get_offset_target(path, unit)?;
        let range = self
            .build_offset_map(&state, unit)?
            .convert_to_scalars(offset, length)?;
        let operation = Operation::Comment {
            file: state.entry.file,
            offset: range.start,
            length: range.end - range.start,
        };
        self.add_run(operation, RunBody::from_text(text))
    }

    /// Accepts the file as it is, which clears its current conflicts.
    pub fn resolve_conflicts(&mut self, path: &str) -> Result<()> {
        let tree = self.load_tree()?;
        // A collision with a directory is reported at the path that the file claims and lost.
        let file = tree
            .paths
            .find_file(path)
            .or(tree.paths.list_claimants(path).first().copied());
        let file = file.ok_or_else(|| Error::FileNotFound(path.to_owned()))?;
        let state = tree.find_claim(file).expect("the file is visible").clone();
        let [has_rename, has_edit_remove] = [ConflictKind::Rename, ConflictKind::EditRemove]
            .map(|kind| self.document.has_file_conflict(kind, &state, self.clock));
        // The accepted path is a user's write, which no concurrent write may silently replace.
        if has_rename {
            let path = state.entry.path.clone();
            self.add_run(Operation::RenameFile { file, path }, RunBody::default())?;
        }
        // Only a change keeps a removed file. Without one that follows the removal, a later removal that
        // knows only the conflicting changes would hide all that the user has accepted.
        if has_edit_remove {
            let mode = state.entry.mode;
            self.write_with_merge_actor(|writes| {
                writes.add_run(Operation::SetMode { file, mode }, RunBody::default())
            })?;
        }
        self.add_run(Operation::Resolve { file }, RunBody::default())?;
        Ok(())
    }

    /// Records that the writes `sides` of the file at `path` conflict, until that file next changes.
    pub fn mark_binary_conflict(&mut self, path: &str, sides: cdg_graph::Frontier) -> Result<()> {
        let file = self.load_tree()?.get_file(path)?.entry.file;
        let record = cdg_delta::ConflictRecord {
            sides: [Default::default(), sides],
            regions: Default::default(),
        }
        .into();
        self.add_run(Operation::MarkConflict { file, record }, RunBody::default())
            .map(drop)
    }

    fn load_tree(&mut self) -> Result<&Tree> {
        let Document {
            tree,
            index,
            loader,
            ..
        } = &mut *self.document;
        match self.tree_status {
            TreeStatus::Unloaded => tree.move_to(self.clock, index, loader)?,
            TreeStatus::Loaded => {}
            TreeStatus::Outdated => return Err(Error::WriteAfterImport),
        }
        self.tree_status = TreeStatus::Loaded;
        Ok(tree)
    }

    /// Returns the state of the file at `path`, with its claimed path.
    fn get_claim(&mut self, path: &str) -> Result<FileState> {
        let tree = self.load_tree()?;
        Ok(tree
            .find_claim(tree.get_file(path)?.entry.file)
            .expect("the file is visible")
            .clone())
    }

    fn add_file(&mut self, path: &str, mode: FileMode, blob: Option<BlobId>) -> Result<FileId> {
        check_path(path)?;
        self.load_tree()?.check_path_is_free(path)?;
        let creation = self.add_run(
            Operation::CreateFile {
                path: path.into(),
                mode,
                blob,
            },
            RunBody::default(),
        )?;
        let file = FileId::Created(creation);
        let entry = FileEntry {
            file,
            path: path.into(),
            claimed_path: None,
            mode,
            blob,
            imported_blob: None,
        };
        self.document.tree.override_state(
            file,
            Some(FileState {
                entry,
                path_write: creation,
                base: None,
                import: None,
            }),
        );
        Ok(file)
    }

    /// Adds `count` splices, after which the file has the length of `offsets`.
    fn add_splices(
        &mut self,
        file: FileId,
        bodies: Vec<(u32, RunBody)>,
        offsets: &OffsetMap,
        mut origin: Option<Origin>,
    ) -> Result<()> {
        if !bodies.is_empty() {
            let character_count = self.pending_texts.entry(file).or_default().character_count;
            let options = &self.document.options;
            options.check_history_length(
                file,
                character_count,
                bodies.iter().map(|(_, body)| body),
            )?;
        }
        for (count, body) in bodies {
            self.add_run_with_origin(
                Operation::Splices { file, count },
                body.clone(),
                origin.take(),
            )?;
            let pending = self.pending_texts.entry(file).or_default();
            pending.character_count += body.get_text().chars().count() as u32;
            pending.bodies.push(body);
            pending.scalar_count = offsets.get_scalar_count() as u32;
        }
        Ok(())
    }

    /// Returns the offsets of the file's text after this transaction's splices.
    fn build_offset_map(&mut self, state: &FileState, unit: Unit) -> Result<OffsetMap> {
        let pending = self.pending_texts.get(&state.entry.file);
        if let (Some(pending), Unit::Scalar) = (pending, unit) {
            return Ok(OffsetMap::from_scalar_count(pending.scalar_count));
        }
        let (mut offsets, character_count) =
            self.document
                .map_weave(state, &[self.clock], |index, weave, offsets| {
                    let map = offsets.get_map(weave, &index.graph, self.clock, unit)?;
                    Ok((map, weave.get_character_count()))
                })?;
        let pending = self
            .pending_texts
            .entry(state.entry.file)
            .or_insert(PendingText {
                bodies: Vec::new(),
                scalar_count: offsets.get_scalar_count() as u32,
                character_count,
            });
        for splice in pending.bodies.iter().flat_map(RunBody::list_splices) {
            offsets.apply_splice(
                splice.offset..splice.offset + splice.delete_count,
                splice.text,
            );
        }
        Ok(offsets)
    }
}
