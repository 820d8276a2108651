//! Keeps the rest of an imported file when a part of it is redacted.
//!
//! A blob is erased only as a whole, which turns all of its text into placeholders. So the
//! transaction that erases it also writes the unselected text again, as ordinary edits.

use std::sync::Arc;

use cdg_client::{Document, Transaction};
use cdg_core::{Result, Unit};
use cdg_delta::{BlobId, Operation, REDACTION_PLACEHOLDER, Role};
use cdg_graph::DeltaId;

pub struct RetainedFile {
    pub path: Arc<str>,
    splices: Vec<(u64, u64, String)>,
}

/// Lists the files at `head` that have text other than `selected_text` from the sorted `blobs`.
pub fn list_retained_files(
    document: &mut Document,
    head: &[DeltaId],
    blobs: &[BlobId],
    selected_text: &str,
) -> Result<Vec<RetainedFile>> {
    let mut files = Vec::new();
    if blobs.is_empty() {
        return Ok(files);
    }
    let mask = String::from_iter(selected_text.chars().map(|_| REDACTION_PLACEHOLDER));
    let entries = document.list_files(head)?.into_iter();
    for path in entries
        .filter(|entry| entry.blob.is_none())
        .map(|entry| entry.path)
    {
        let text = document.read_file(head, &path)?;
        let sources = document.locate_file_range(head, &path, 0, text.chars().count() as u64)?;
        if sources
            .blobs
            .iter()
            .any(|blob| blobs.binary_search(blob).is_ok())
        {
            let characters = Vec::from_iter(text.replace(selected_text, &mask).chars());
            let splices = list_import_splices(document, head, &path, &characters)?;
            files.extend((!splices.is_empty()).then_some(RetainedFile { path, splices }));
        }
    }
    Ok(files)
}

/// Returns the splices that replace the file's imported text by the same ranges of `characters`.
fn list_import_splices(
    document: &mut Document,
    head: &[DeltaId],
    path: &str,
    characters: &[char],
) -> Result<Vec<(u64, u64, String)>> {
    let mut splices = Vec::new();
    for span in document.blame_file(head, path, 0, None, Unit::Scalar)? {
        if !matches!(
            document.get_run_header(span.delta)?.operation,
            Operation::Import { .. }
        ) {
            continue;
        }
        let mut offset = span.offset;
        let imported = &characters[offset as usize..][..span.length as usize];
        for line in imported.split_inclusive(|&character| character == '\n') {
            if line
                .iter()
                .any(|&character| character != REDACTION_PLACEHOLDER)
            {
                // Inserting inside the old line keeps concurrent insertions between lines in order.
                // A single character has no inside, so its replacement goes before it.
                let prefix_length = u64::from(line.len() > 1);
                let suffix_length = line.len() as u64 - prefix_length;
                splices.push((
                    offset + prefix_length,
                    suffix_length,
                    String::from_iter(line),
                ));
                if prefix_length > 0 {
                    splices.push((offset, prefix_length, String::new()));
                }
            }
            offset += line.len() as u64;
        }
    }
    Ok(splices)
}

pub fn rewrite_files(transaction: &mut Transaction<'_>, files: &[RetainedFile]) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let text = "Imported text, written again because a redaction erased its blob.";
    let message = transaction.append_message(Role::System, text, None, None)?;
    transaction.set_cause(Some(message), false)?;
    for file in files {
        transaction.edit_file(&file.path, &file.splices, Unit::Scalar)?;
    }
    Ok(())
}
