//! Records the text that an untracked file had before an agent, git or `cdg add` admitted it to the
//! thread, and the changes that git had hidden in a tracked file. No tool call caused that text, and no restore removes it.

use std::collections::HashSet;

use cdg_client::Document;
use cdg_core::HistoryFilter;
use cdg_delta::{FileId, Operation};
use cdg_graph::{DeltaId, Frontier};

use super::{Cause, DiskChanges, Origin, Recorder, read_content};
use crate::attribution::Attribution;
use crate::capture::hidden_edits::rebuild_text;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;

const UNTRACKED_AUTHOR: &str = "untracked";

/// A file with its path, and its content before and after its admission.
type AdmittedFile = (FileId, String, Option<FileContent>, FileContent);

impl Recorder<'_> {
    /// Records those files of `changes` that predate the thread or were hidden, without the edits that calls state.
    pub(super) fn record_untracked_files(
        &mut self,
        changes: &[FileChange],
        attribution: &Attribution,
        time_ms: u64,
    ) -> Result<()> {
        let (admitted_paths, mut creations) = (self.capture.list_admitted_paths()?, Vec::new());
        let revealed_files = self.capture.list_revealed_files()?;
        for FileChange { path, content } in changes {
            let is_admitted = admitted_paths.contains(path)
                && (self.replica.get_document())
                    .find_file(&self.state.get_shown_version(path), path)?
                    .is_none();
            if let Some(mut content) = content
                .clone()
                .filter(|_| is_admitted || revealed_files.contains_key(path))
            {
                let earlier_text = match (content.as_text(), revealed_files.get(path)) {
                    (Some(text), Some(Some(hashes))) => {
                        let base = &self.state.get_shown_version(path);
                        let recorded = read_content(self.replica.get_document(), base, path)?;
                        let recorded = recorded.as_ref().and_then(FileContent::as_text);
                        Some(rebuild_text(hashes, [text, recorded.unwrap_or_default()]))
                    }
                    (text, _) => text.and_then(|text| attribution.reverse_edits(path, text)),
                };
                if let Some(text) = earlier_text {
                    content.bytes = text.into();
                }
                creations.push(FileChange {
                    path: path.clone(),
                    content: Some(content),
                });
            }
        }
        if creations.is_empty() {
            return Ok(());
        }
        let paths = Vec::from_iter(creations.iter().map(|change| change.path.clone()));
        let text = format!(
            "Changed on disk in the working directory of {}, in an untracked file that predates the thread, or while git hid the file.",
            self.author
        );
        let external_id = format!("untracked:{}", self.get_source_name());
        let attribution =
            Attribution::from_cause(Cause::create_unknown(UNTRACKED_AUTHOR, &text, &external_id));
        self.record_changes(
            creations,
            &Origin::Disk(&DiskChanges::new(&attribution)),
            time_ms,
        )?;
        self.replica.get_store().flush()?;
        self.capture.remove_revealed_files(&paths)?;
        self.capture.remove_admitted_paths(&paths)
    }
}

/// Lists the files that predate the thread or had hidden changes, and that `version` has admitted since `start`,
/// oldest first.
pub fn read_untracked_content(
    document: &mut Document,
    start: &Frontier,
    version: &Frontier,
) -> Result<Vec<AdmittedFile>> {
    let (mut files, mut seen_files) = (Vec::new(), HashSet::new());
    for message in document.list_message_ids(version)? {
        if *document.get_run_structure(message)?.author != *UNTRACKED_AUTHOR {
            continue;
        }
        for delta in document.list_history(version, HistoryFilter::Cause(message))? {
            let header = document.get_run_structure(delta)?;
            let file = match &header.operation {
                Operation::CreateFile { .. } => Some(FileId::Created(header.id)),
                operation => operation.get_file(),
            };
            if let Some(file) = file
                && !document.contains_version(start, &[delta])?
                && seen_files.insert(file)
            {
                files.extend(read_first_content(document, version, file, header.id)?);
            }
        }
    }
    Ok(files)
}

fn read_first_content(
    document: &mut Document,
    version: &Frontier,
    file: FileId,
    first: DeltaId,
) -> Result<Option<AdmittedFile>> {
    let (deltas, mut last) = (
        document.list_history(version, HistoryFilter::File(file))?,
        first,
    );
    for delta in deltas {
        if !document.contains_version(&[delta], &[first])? {
            continue;
        }
        if *document.get_run_structure(delta)?.author != *UNTRACKED_AUTHOR {
            break;
        }
        last = delta;
    }
    let entries = document.list_files(&[last])?;
    let Some(entry) = entries.iter().find(|entry| entry.file == file) else {
        return Ok(None);
    };
    let content = read_content(document, &[last], &entry.path)?;
    let parents = document.get_run_structure(first)?.parents;
    let previous = read_content(document, &parents, &entry.path)?;
    Ok(content.map(|content| (file, entry.path.to_string(), previous, content)))
}
