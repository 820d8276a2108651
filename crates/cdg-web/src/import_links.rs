//! Continues text from git on a node, which has no git history.
//!
//! Only earlier threads of the same project that had exactly the file that git wrote count. No
//! commit confirms such a thread, so its cause is never exact.

use std::cmp::Reverse;
use std::ops::Range;

use cdg_client::Document;
use cdg_core::Unit;
use cdg_graph::DeltaId;
use cdg_index::{Answer, CharacterLink, CommitFile, Coverage, FileRecord, IMPORT_AUTHOR, Query};
use cdg_wire::ThreadName;

/// Returns the last delta of the import, pull or checkout that has `delta`.
fn find_change_end(
    document: &mut Document,
    version: &[DeltaId],
    delta: DeltaId,
) -> IndexResult<DeltaId> {
    let header = document.get_run_structure(delta)?;
    let mut end = header.get_last_id();
    // One actor writes a change, and its deltas share a cause.
    while let Ok(next) = document.get_run_structure(end.advance_by(1))
        && next.cause == header.cause
        && document.contains_version(version, &[next.get_last_id()])?
    {
        end = next.get_last_id();
    }
    Ok(end)
}

/// Of the text in `range`, it considers the first line that git's latest change has written.
pub(crate) fn link_imported_text(
    index: &(impl ProjectIndex + ?Sized),
    document: &mut Document,
    version: &[DeltaId],
    path: &str,
    range: Range<u64>,
) -> IndexResult<GitTextLinks> {
    let (length, mut spans) = (Some(range.end - range.start), Vec::new());
    for span in document.list_characters(version, path, range.start, length)? {
        let author = document.get_run_structure(span.character.delta)?.author;
        spans.extend((*author == *IMPORT_AUTHOR).then_some(span));
    }
    let get_age = |index: &usize| {
        Reverse(
            document
                .get_graph()
                .get_depth(spans[*index].character.delta),
        )
    };
    let Some(newest_index) = (0..spans.len()).min_by_key(get_age) else {
        return Ok(GitTextLinks::default());
    };
    let change = find_change_end(document, version, spans[newest_index].character.delta)?;
    let file = document.map_file(version, path, |reader| Ok(reader.get_entry().file))?;
    let characters = Vec::from_iter(spans.iter().map(|span| span.character));
    let positions = document.locate_characters(&[change], file, &characters, Unit::Scalar)?;
    let Some(position) = &positions[newest_index] else {
        return Ok(GitTextLinks::default());
    };
    let text = document.read_file(&[change], &position.path)?;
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
        time_s: document.get_run_header(change)?.time_ms / 1000,
        later_text: &text,
        earlier_fingerprints: Vec::new(),
    };
    let thread: ThreadName = document.get_source().get_thread().parse()?;
    let mut answer = index.run_query(&commit_file.create_query(thread.get_project()))?;
    answer.files.retain(|record| {
        *record.thread != *thread.as_str()
            && *record.path == *commit_file.path
            && record.has_content(&text)
    });
    let columns = link_line(&commit_file, &answer.files, line_index);
    let characters = spans.iter().zip(&positions).flat_map(|(span, other)| {
        let column = (other.as_ref()).and_then(|other| {
            (first_column + other.offset as usize).checked_sub(position.offset as usize)
        });
        (span.offset..span.offset + span.length)
            .zip(columns.iter().skip(column.unwrap_or(usize::MAX)))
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
    let link_records = |records: &[FileRecord]| {
        file.align_files(records.to_vec(), |_| false)
            .link_line(line_index)
            .columns
    };
    let mut columns = link_records(records);
    for own_columns in records.chunks(1).map(link_records) {
        for (links, own_links) in columns.iter_mut().zip(own_columns) {
            if own_links.is_empty() {
                links.clear();
            }
        }
    }
    columns
}

/// An error becomes a warning beside the origin that the thread itself knows.
pub type IndexResult<T> = Result<T, Box<dyn std::error::Error>>;

/// The edits that may have written the character at `offset`. Several `links` fit equally well.
#[derive(Default)]
pub struct GitTextLinks {
    pub offset: u64,
    pub links: Vec<CharacterLink>,
    pub coverage: Coverage,
}

pub trait ProjectIndex: Send {
    fn run_query(&self, query: &Query) -> IndexResult<Answer>;

    /// Links the newest character in `range`, which has text from git. The default needs no git history.
    fn link_git_text(
        &self,
        document: &mut Document,
        version: &[DeltaId],
        path: &str,
        range: Range<u64>,
    ) -> IndexResult<GitTextLinks> {
        link_imported_text(self, document, version, path, range)
    }
}
