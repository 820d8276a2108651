//! Continues imported text on a node, which has no git history.
//!
//! Only earlier threads of the same project that had exactly the imported file count. No commit
//! confirms such a thread, so its cause is never exact.

use std::cmp::Reverse;
use std::ops::Range;

use cdg_client::Document;
use cdg_core::Unit;
use cdg_delta::Certainty;
use cdg_graph::DeltaId;
use cdg_index::{CharacterLink, CommitFile, FileRecord};
use cdg_protocol::ThreadName;

use crate::{GitTextLinks, IndexResult, ProjectIndex};

/// Of the imported text in `range`, it considers that from the first imported line.
pub(crate) fn link_imported_text(
    index: &(impl ProjectIndex + ?Sized),
    document: &mut Document,
    version: &[DeltaId],
    path: &str,
    range: Range<u64>,
) -> IndexResult<GitTextLinks> {
    let imports = document.list_imports(version)?;
    let length = Some(range.end - range.start);
    let mut spans = document.list_characters(version, path, range.start, length)?;
    spans.retain(|span| {
        imports
            .iter()
            .any(|(delta, _)| *delta == span.character.delta)
    });
    let Some(first) = spans.first().map(|span| span.character) else {
        return Ok(GitTextLinks::default());
    };
    let file = document.map_file(version, path, |reader| Ok(reader.get_entry().file))?;
    let mut positions = document.locate_characters(&[first.delta], file, &[first], Unit::Scalar)?;
    let Some(position) = positions.pop().flatten() else {
        return Ok(GitTextLinks::default());
    };
    let text = document.read_file(&[first.delta], &position.path)?;
    let prefix = String::from_iter(text.chars().take(position.offset as usize));
    let line_index = prefix.matches('\n').count();
    let first_column = prefix
        .chars()
        .rev()
        .take_while(|&other| other != '\n')
        .count();
    let commit_file = CommitFile {
        path: &position.path,
        text: &text,
        added_lines: [line_index].into(),
        time_s: document.get_run_header(first.delta)?.time_ms / 1000,
        later_text: &text,
    };
    let thread: ThreadName = document.get_source().get_thread().parse()?;
    let mut answer = index.run_query(&commit_file.create_query(thread.get_project()))?;
    answer.files.retain(|record| {
        *record.thread != *thread.as_str()
            && *record.path == *commit_file.path
            && record.has_content(&text)
    });
    let columns = link_line(&commit_file, &answer.files, line_index);
    let characters = spans.iter().flat_map(|span| {
        let column = first_column + (span.character.offset - first.offset) as usize;
        (span.offset..span.offset + span.length).zip(columns.iter().skip(column))
    });
    let newest = characters
        .min_by_key(|(_, links)| Reverse(links.first().map(|link| (link.time_ms, link.depth))));
    let (offset, links) = newest
        .map(|(offset, links)| (offset, links.clone()))
        .unwrap_or_default();
    Ok(GitTextLinks {
        offset,
        links,
        coverage: answer.coverage,
    })
}

/// Returns the links of each character. There are none if one of the `records` has the character
/// from git: the threads that wrote it may only have repeated a commit.
fn link_line(
    file: &CommitFile<'_>,
    records: &[FileRecord],
    line_index: usize,
) -> Vec<Vec<CharacterLink>> {
    let link_records =
        |records: &[FileRecord]| file.align_files(records.to_vec()).link_line(line_index);
    let mut columns = link_records(records);
    for own_columns in records.chunks(1).map(link_records) {
        for (links, own_links) in columns.iter_mut().zip(own_columns) {
            if own_links.is_empty() {
                links.clear();
            }
        }
    }
    for link in columns.iter_mut().flatten() {
        link.cause.certainty = link.cause.certainty.max(Certainty::Inferred);
    }
    columns
}
