//! Finds the writes of others since an edit, by their deltas. A write and its revert cancel out.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use cdg_client::Document;
use cdg_core::{FileWrite, TextFragment, WriteKind};
use cdg_delta::{FileId, Role};
use cdg_graph::DeltaId;

use super::tracked_text::TrackedText;
use super::{FileEdit, REVERT_TEXT_PREFIX, read_file};
use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;

/// What others have written to a file since an edit, and no revert has undone. Creating or removing
/// the file also writes its path, mode and blob.
#[derive(Clone, Default)]
pub struct LaterWrites {
    pub has_existence: bool,
    pub has_path: bool,
    pub has_mode: bool,
    pub has_blob: bool,
    /// Whether a rename, a mode or a blob has been written, other than by a creation or removal.
    pub has_attribute: bool,
    /// The trimmed lines that have been inserted and deleted again.
    pub redeleted_lines: BTreeSet<String>,
    /// The text before the edit with the splices that are concurrent with it, if there are any.
    pub concurrent_text: Option<TrackedText>,
}

struct MessageFacts {
    /// The message and its ancestors.
    chain: Vec<DeltaId>,
    /// The message that it has undone, if it is a revert.
    reverted: Option<DeltaId>,
    is_git: bool,
}

/// Reads the writes of one version of a thread.
pub struct WriteReader<'a> {
    pub document: &'a mut Document,
    version: &'a [DeltaId],
    /// The message that is being reverted.
    message: DeltaId,
    /// Whether the edits reach the files through a commit, so that git's writes are their own.
    pub is_carried_by_git: bool,
    messages: HashMap<DeltaId, MessageFacts>,
    logs: WriteLogs,
}

/// By the last delta and the file of an edit, all writes to that file.
pub type WriteLogs = HashMap<(DeltaId, FileId), Vec<FileWrite>>;

/// Reads the writes in `version` to the files of `edits`.
pub fn read_write_logs<'a>(
    document: &mut Document,
    version: &[DeltaId],
    edits: impl Iterator<Item = &'a FileEdit>,
) -> Result<WriteLogs> {
    let edits = edits.map(|edit| (edit, Vec::from_iter(edit.list_paths().map(String::as_str))));
    let edits = Vec::from_iter(edits);
    let files = edits.iter().map(|(edit, paths)| (edit.file, &paths[..]));
    let logs = document.list_write_logs(version, files)?;
    let keys = edits.iter().map(|(edit, _)| (edit.last_delta, edit.file));
    Ok(keys.zip(logs).collect())
}

impl<'a> WriteReader<'a> {
    /// It can read the later writes of `edits` only.
    pub fn load<'e>(
        document: &'a mut Document,
        version: &'a [DeltaId],
        message: DeltaId,
        edits: impl Iterator<Item = &'e FileEdit>,
    ) -> Result<Self> {
        Ok(Self {
            logs: read_write_logs(document, version, edits)?,
            document,
            version,
            message,
            is_carried_by_git: true,
            messages: HashMap::new(),
        })
    }

    fn get_facts(&mut self, write: &FileWrite) -> Result<&MessageFacts> {
        let (cause, ..) = self.document.get_cause(write.first)?;
        if !self.messages.contains_key(&cause) {
            let chain = self.document.list_message_chain(cause)?;
            let message = chain.iter().find(|message| message.message == cause);
            let text = (message.filter(|message| message.role == Role::System))
                .and_then(|message| message.text.strip_prefix(REVERT_TEXT_PREFIX));
            let facts = MessageFacts {
                reverted: text.and_then(|text| text.split(' ').next()?.parse().ok()),
                chain: chain.iter().map(|message| message.message).collect(),
                is_git: *self.document.get_run_structure(write.first)?.author == *IMPORT_AUTHOR,
            };
            self.messages.insert(cause, facts);
        }
        Ok(&self.messages[&cause])
    }

    /// Lists the writes to the file of `edit` that are not its ancestors, oldest first.
    fn list_writes(&self, edit: &FileEdit) -> Vec<FileWrite> {
        let mut writes = self.logs[&(edit.last_delta, edit.file)].clone();
        let graph = self.document.get_graph();
        if graph.contains(edit.last_delta) {
            writes.retain(|write| {
                write.last != edit.last_delta && !graph.is_ancestor(write.last, edit.last_delta)
            });
        }
        writes
    }

    /// Selects the `writes` of `kinds` that are neither the reverted message's nor part of a write and its revert.
    fn select_foreign_writes(
        &mut self,
        writes: &[FileWrite],
        kinds: &[WriteKind],
    ) -> Result<Vec<FileWrite>> {
        let (message, is_carried_by_git) = (self.message, self.is_carried_by_git);
        let mut foreign_writes = Vec::new();
        // By reverted message, the writes of the reverts for which no undone write is found yet.
        let mut reverts = HashMap::<DeltaId, Vec<FileWrite>>::new();
        let mut undone_messages = HashSet::new();
        for write in writes
            .iter()
            .rev()
            .filter(|write| kinds.contains(&write.kind))
        {
            let facts = self.get_facts(write)?;
            let is_own = match facts.is_git {
                true => is_carried_by_git,
                false => facts.chain.contains(&message),
            };
            let reverted = facts.chain.iter().find(|id| reverts.contains_key(id));
            match (reverted.filter(|_| !facts.is_git), facts.reverted) {
                _ if is_own => {}
                (Some(reverted), _) => drop(undone_messages.insert(*reverted)),
                (None, Some(reverted)) => reverts.entry(reverted).or_default().push(*write),
                (None, None) => foreign_writes.push(*write),
            }
        }
        reverts.retain(|reverted, _| !undone_messages.contains(reverted));
        foreign_writes.extend(reverts.into_values().flatten());
        Ok(foreign_writes)
    }

    /// Adds the writes since `edit` to `later`.
    pub fn add_later_writes(&mut self, edit: &FileEdit, later: &mut LaterWrites) -> Result<()> {
        let writes = self.list_writes(edit);
        for (kind, flag) in [
            (WriteKind::Existence, &mut later.has_existence),
            (WriteKind::Path, &mut later.has_path),
            (WriteKind::Mode, &mut later.has_mode),
            (WriteKind::Blob, &mut later.has_blob),
        ] {
            let foreign = self.select_foreign_writes(&writes, &[kind, WriteKind::Existence])?;
            *flag |= !foreign.is_empty();
            later.has_attribute |= foreign
                .iter()
                .any(|write| write.kind != WriteKind::Existence);
        }
        if edit.has_pure_deletion() {
            self.add_redeleted_lines(&writes, &mut later.redeleted_lines)?;
        }
        Ok(())
    }

    /// Reads [`LaterWrites::concurrent_text`] of `edit`.
    pub fn read_concurrent_text(&mut self, edit: &FileEdit) -> Result<Option<TrackedText>> {
        let (writes, mut version) = (self.list_writes(edit), edit.from.to_vec());
        for write in self.select_foreign_writes(&writes, &[WriteKind::Splices])? {
            if !self.get_facts(&write)?.is_git
                && !(self.document.get_graph()).is_ancestor(edit.last_delta, write.last)
            {
                version.push(write.last);
            }
        }
        if version.len() == edit.from.len() {
            return Ok(None);
        }
        let version = self.document.get_graph().reduce_frontier(&version);
        let entry = self.document.find_entry(&version, edit.file)?;
        Ok(read_file(self.document, &version, entry.as_ref())?.and_then(|file| file.text))
    }

    /// A deletion leaves no character whose ID would show that the text has been deleted again. The
    /// tombstones show it, unless git both restored and deleted the text, as a stash does.
    fn add_redeleted_lines(
        &mut self,
        writes: &[FileWrite],
        lines: &mut BTreeSet<String>,
    ) -> Result<()> {
        let mut foreign_writes = Vec::new();
        for write in self.select_foreign_writes(writes, &[WriteKind::Splices])? {
            foreign_writes.extend((!self.get_facts(&write)?.is_git).then_some(write));
        }
        for file in BTreeSet::from_iter(foreign_writes.iter().map(|write| write.file)) {
            let mut version = self.version.to_vec();
            if self.document.find_entry(&version, file)?.is_none() {
                let is_splice =
                    |write: &&FileWrite| (write.file, write.kind) == (file, WriteKind::Splices);
                version = Vec::from_iter(writes.iter().rfind(is_splice).map(|write| write.last));
            }
            let entry = self.document.find_entry(&version, file)?;
            let Some(entry) = entry.filter(|entry| entry.blob.is_none()) else {
                continue;
            };
            let mut list_tombstones = |writes: &[FileWrite]| -> Result<Vec<TextFragment>> {
                let runs =
                    BTreeMap::from_iter(writes.iter().map(|write| (write.first, write.last)));
                let is_selected = |delta| {
                    (runs.range(..=delta).next_back()).is_some_and(|(_, last)| delta <= *last)
                };
                let mut fragments =
                    (self.document).list_text_fragments(&version, &entry.path, is_selected)?;
                fragments.retain(|fragment| fragment.has_selected_deletion.is_some());
                Ok(fragments)
            };
            let (later, foreign) = (list_tombstones(writes)?, list_tombstones(&foreign_writes)?);
            let mut is_later = (later.iter()).flat_map(|fragment| {
                fragment
                    .text
                    .chars()
                    .map(|_| fragment.has_selected_insertion)
            });
            let mut text = String::new();
            for fragment in foreign {
                let is_foreign =
                    fragment.has_selected_insertion || fragment.has_selected_deletion == Some(true);
                let start = text.len();
                text.extend(fragment.text.chars().map(|character| {
                    match is_later.next() == Some(true) && is_foreign {
                        true => character,
                        false => '\n',
                    }
                }));
                // The tombstones of two writes within one line can be adjacent.
                lines.extend(text[start..].lines().map(|line| line.trim().to_owned()));
            }
            lines.extend(text.lines().map(|line| line.trim().to_owned()));
        }
        Ok(())
    }
}
