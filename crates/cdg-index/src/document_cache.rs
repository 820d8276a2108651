//! The documents of recently indexed threads, so that the next pass reads and merges only new entries.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use cdg_host::ThreadRevision;
use cdg_wire::ThreadName;

use crate::Result;
use crate::extraction::{ThreadContent, extract_thread};
use crate::source::{Document, NodeReader, create_document, extend_document};

/// For each lane.
const MAX_MEMORY_BYTES: usize = 64 << 20;
/// Bounds the fixed memory of small documents, and the time of each lookup.
const MAX_DOCUMENT_COUNT: usize = 256;
/// Bounds how long a document holds a blob that another thread has redacted.
const MAX_AGE: Duration = Duration::from_secs(3600);

struct CachedDocument<'a> {
    document: Box<Document<'a>>,
    revision: ThreadRevision,
    creation_time: Instant,
}

pub(crate) struct DocumentCache<'a> {
    node: &'a dyn NodeReader,
    /// From the most to the least recently used.
    documents: VecDeque<CachedDocument<'a>>,
}

impl<'a> DocumentCache<'a> {
    pub fn new(node: &'a dyn NodeReader) -> Self {
        let documents = VecDeque::new();
        Self { node, documents }
    }

    pub fn clear(&mut self) {
        self.documents.clear();
    }

    /// Returns the records of `thread` at `revision`, or at a later one.
    pub fn extract_thread(
        &mut self,
        thread: &ThreadName,
        revision: ThreadRevision,
    ) -> Result<ThreadContent> {
        let index = (self.documents.iter())
            .position(|cached| cached.document.get_source().thread == *thread);
        let reusable = index
            .and_then(|index| self.documents.remove(index))
            .filter(|cached| {
                revision.is_extension_of(cached.revision)
                    && cached.creation_time.elapsed() < MAX_AGE
            });
        let (mut document, creation_time) = match reusable {
            Some(cached) => (cached.document, cached.creation_time),
            None => (create_document(self.node, thread).into(), Instant::now()),
        };
        extend_document(&mut document, revision.end_offset)?;
        let content = extract_thread(&mut document)?;
        if content.has_missing_text {
            return Ok(content);
        }
        self.documents.push_front(CachedDocument {
            document,
            revision,
            creation_time,
        });
        self.documents.truncate(MAX_DOCUMENT_COUNT);
        let mut free_bytes = MAX_MEMORY_BYTES;
        self.documents.retain(|cached| {
            let remaining_bytes = free_bytes.checked_sub(cached.document.get_source().memory_bytes);
            remaining_bytes
                .inspect(|&byte_count| free_bytes = byte_count)
                .is_some()
        });
        Ok(content)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use bytes::Bytes;
    use cdg_core::{MAIN_BRANCH, MemorySource, Writer};
    use cdg_delta::{BlobId, Chunk, Role, Run};
    use cdg_graph::ActorId;
    use cdg_host::LogEntry;

    use super::*;

    /// A log whose entries each have one or more prompts. A page has one entry.
    #[derive(Default)]
    struct FakeNode {
        entries: RefCell<Vec<Vec<Run>>>,
        read_offsets: RefCell<Vec<u64>>,
    }

    impl NodeReader for FakeNode {
        fn read_log_page(&self, _: &ThreadName, offset: u64) -> Result<Vec<LogEntry>> {
            self.read_offsets.borrow_mut().push(offset);
            let entries = self.entries.borrow();
            let mut entries = entries.iter().map(|runs| {
                let last_id = runs[runs.len() - 1].header.get_last_id();
                LogEntry {
                    start_offset: runs[0].header.id.sequence.into(),
                    end_offset: u64::from(last_id.sequence) + 1,
                    uploaders: vec![(last_id, "relay".into())],
                    chunk: Chunk::encode(runs).as_bytes().clone(),
                }
            });
            Ok(Vec::from_iter(
                entries.find(|entry| entry.end_offset > offset),
            ))
        }

        fn download_blob(&self, _: &str, blob: BlobId) -> Result<Option<Bytes>> {
            panic!("no delta names blob {blob}")
        }
    }

    fn create_prompts<const N: usize>(texts: [&str; N]) -> [Run; N] {
        let mut document = cdg_core::Document::<MemorySource>::default();
        let mut writer = Writer::new(ActorId(1), "joelle", MAIN_BRANCH);
        texts.map(|text| {
            let mut transaction = document.begin_transaction(&mut writer, None, 0).unwrap();
            transaction
                .append_message(Role::User, text, None, None)
                .unwrap();
            let commit = transaction.finish();
            document.add_commit(&commit).unwrap();
            commit.runs[0].clone()
        })
    }

    fn list_prompts(
        cache: &mut DocumentCache<'_>,
        end_offset: u64,
        redaction_offset: Option<u64>,
    ) -> Vec<String> {
        let revision = ThreadRevision {
            end_offset,
            redaction_offset,
            is_deleted: false,
        };
        let content = cache.extract_thread(&"p/t".parse().unwrap(), revision);
        let messages = content.unwrap().messages.into_values();
        Vec::from_iter(messages.map(|message| {
            assert_eq!(message.relayed_by.as_deref(), Some("relay"));
            message.text
        }))
    }

    #[test]
    fn a_later_pass_reads_only_new_entries_unless_text_was_redacted() {
        let [first, second, third] = create_prompts(["first", "second", "third"]);
        let node = FakeNode::default();
        let mut cache = DocumentCache::new(&node);
        node.entries
            .replace(vec![vec![first.clone()], vec![second.clone()]]);
        assert_eq!(list_prompts(&mut cache, 2, None), ["first", "second"]);
        assert_eq!(node.read_offsets.take(), [0, 1]);

        // A join has merged the new entry with a known one.
        node.entries.replace(vec![vec![first], vec![second, third]]);
        assert_eq!(
            list_prompts(&mut cache, 3, None),
            ["first", "second", "third"]
        );
        assert_eq!(node.read_offsets.take(), [2]);

        let rewritten = ["*****", "second", "third", "fourth"];
        node.entries
            .replace(vec![create_prompts(rewritten).to_vec()]);
        assert_eq!(list_prompts(&mut cache, 4, Some(3)), rewritten);
        assert_eq!(node.read_offsets.take(), [0]);
    }
}
