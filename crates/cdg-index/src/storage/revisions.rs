//! Reads the revisions of the committed records, without their documents.

use cdg_host::ThreadRevision;
use cdg_wire::{ShardId, ThreadName};
use tantivy::columnar::Column;
use tantivy::postings::TermInfo;
use tantivy::schema::IndexRecordOption;
use tantivy::{DocId, DocSet, Searcher, SegmentReader, TERMINATED};

use super::{KEYS, Key, REVISION_FIELD_NAMES};
use crate::Result;

/// Returns the key that only the record of `thread` itself has. Those of a shard sort like its catalog.
pub(super) fn format_catalog_key(shard: ShardId, thread: &str) -> String {
    Key::Catalog.format_value(format_args!("{shard:08x}{thread}"))
}

pub(crate) struct RevisionReader {
    searcher: Searcher,
    /// For each segment, once it has had a match.
    columns: Vec<Option<[Column<u64>; 2]>>,
}

fn find_live_document(segment: &SegmentReader, term: &TermInfo) -> Result<Option<DocId>> {
    let index = segment.inverted_index(KEYS)?;
    let mut postings = index.read_postings_from_terminfo(term, IndexRecordOption::Basic)?;
    while postings.doc() != TERMINATED && segment.is_deleted(postings.doc()) {
        postings.advance();
    }
    Ok(Some(postings.doc()).filter(|&document| document != TERMINATED))
}

impl RevisionReader {
    pub(super) fn new(searcher: Searcher) -> Self {
        let columns = vec![None; searcher.segment_readers().len()];
        Self { searcher, columns }
    }

    pub fn find_revision(
        &mut self,
        shard: ShardId,
        thread: &ThreadName,
    ) -> Result<Option<ThreadRevision>> {
        let key = format_catalog_key(shard, thread.as_str());
        for (segment, columns) in self
            .searcher
            .segment_readers()
            .iter()
            .zip(&mut self.columns)
        {
            if let Some(term) = segment.inverted_index(KEYS)?.terms().get(&key)?
                && let Some(document) = find_live_document(segment, &term)?
            {
                let [end, redaction] = match columns {
                    Some(columns) => columns,
                    None => {
                        let [end, redaction] =
                            REVISION_FIELD_NAMES.map(|name| segment.fast_fields().u64(name));
                        columns.insert([end?, redaction?])
                    }
                };
                return Ok(Some(ThreadRevision {
                    end_offset: end.first(document).unwrap_or(0),
                    redaction_offset: redaction.first(document),
                    is_deleted: false,
                }));
            }
        }
        Ok(None)
    }

    /// Lists the threads of `shard` whose names are in `start..end`.
    pub fn list_threads(
        &self,
        shard: ShardId,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> Result<Vec<ThreadName>> {
        let (prefix, mut threads) = (format_catalog_key(shard, "").into_bytes(), Vec::new());
        // No UTF-8 string contains the byte 0xFF.
        let [start, end] = [start, end.unwrap_or(&[u8::MAX])].map(|name| [&prefix, name].concat());
        for segment in self.searcher.segment_readers() {
            let index = segment.inverted_index(KEYS)?;
            let mut terms = index.terms().range().ge(&start).lt(&end).into_stream()?;
            while let Some((key, term)) = terms.next() {
                if find_live_document(segment, term)?.is_some() {
                    threads.push(String::from_utf8_lossy(&key[prefix.len()..]).parse()?);
                }
            }
        }
        Ok(threads)
    }
}
