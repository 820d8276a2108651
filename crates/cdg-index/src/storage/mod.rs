//! The records in a `tantivy` index.
//!
//! Each record is one document with its `postcard` encoding, its shard, its times and its keys. A key
//! is a [`Key`] and a value.

mod revisions;
mod search;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use cdg_host::ThreadRevision;
use cdg_wire::{ShardId, ThreadName, get_thread_shard};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Serialize;
use tantivy::directory::MmapDirectory;
use tantivy::indexer::{LogMergePolicy, MergePolicy, NoMergePolicy};
use tantivy::schema::{FAST, Field, STORED, STRING, Schema};
use tantivy::{Index, IndexMeta, IndexReader, IndexWriter, ReloadPolicy, TantivyError, Term};

use self::revisions::{RevisionReader, format_catalog_key};
use crate::checkpoint::CheckpointFile;
use crate::extraction::{SearchTerms, ThreadContent};
use crate::{Error, Result};

const KEYS: Field = Field::from_field_id(0);
const RECORD: Field = Field::from_field_id(1);
const SHARD: Field = Field::from_field_id(2);
const START_TIME: Field = Field::from_field_id(3);
const END_TIME: Field = Field::from_field_id(4);
/// Only the record of a thread itself has these.
const END_OFFSET: Field = Field::from_field_id(5);
const REDACTION_OFFSET: Field = Field::from_field_id(6);
const REVISION_FIELD_NAMES: [&str; 2] = ["end_offset", "redaction_offset"];

const WRITER_MEMORY_BYTES: usize = 32 << 20;
/// Larger segments are not merged, because the memory of a merge follows its number of records.
const MAX_MERGED_RECORD_COUNT: usize = 500_000;
const MAX_CACHED_PROJECT_COUNT: usize = 4096;

#[derive(Clone, Copy)]
#[repr(u8)]
enum Key {
    Kind = b'k',
    Shard = b'h',
    Catalog = b'n',
    Thread = b't',
    Project = b'j',
    Message = b'm',
    Word = b'w',
    Author = b'a',
    ChangedPath = b'p',
    GitBranch = b'b',
    FilePath = b'f',
    ContentHash = b'c',
    Fingerprint = b'l',
}

impl Key {
    fn format_value(self, value: impl Display) -> String {
        format!("{}{value}", self as u8 as char)
    }

    fn create_term(self, value: impl Display) -> Term {
        Term::from_field_text(KEYS, &self.format_value(value))
    }
}

pub(crate) struct Storage {
    index: Index,
    reader: IndexReader,
    writer: Mutex<IndexWriter>,
    /// This file exists while segments may hold the bytes of erased records.
    erasure_marker: PathBuf,
    shard_count: u32,
    /// It changes only under the lock of `writer`.
    has_uncommitted_records: AtomicBool,
    /// The earliest start of a thread in each project that a query has named.
    project_start_times_ms: Mutex<FxHashMap<String, Option<u64>>>,
}

/// Returns whether the records of revision `stored` may hold text that the thread has lost at `current`.
pub(crate) fn is_erasure_required(
    stored: Option<ThreadRevision>,
    current: Option<ThreadRevision>,
) -> bool {
    stored.is_some_and(|stored| current.is_none_or(|current| !current.is_extension_of(stored)))
}

impl Storage {
    /// Replaces a damaged index by an empty one.
    pub fn open(directory: &Path, shard_count: u32) -> Result<Self> {
        Self::try_open(directory, shard_count).or_else(|_| {
            CheckpointFile::remove_from(directory);
            fs::remove_dir_all(directory)?;
            Self::try_open(directory, shard_count)
        })
    }

    fn try_open(directory: &Path, shard_count: u32) -> Result<Self> {
        let mut schema = Schema::builder();
        schema.add_text_field("keys", STRING);
        // The name has the version of the records' encoding. An index with another schema is rebuilt.
        schema.add_bytes_field("record_2", STORED);
        for name in ["shard", "start_time", "end_time"]
            .into_iter()
            .chain(REVISION_FIELD_NAMES)
        {
            schema.add_u64_field(name, FAST);
        }
        fs::create_dir_all(directory)?;
        let files = MmapDirectory::open(directory).map_err(TantivyError::from)?;
        if !Index::exists(&files).map_err(TantivyError::from)? {
            CheckpointFile::remove_from(directory);
        }
        let index = Index::open_or_create(files, schema.build())?;
        verify_segments(&index, &index.load_metas()?)?;
        let writer = index.writer_with_num_threads(1, WRITER_MEMORY_BYTES)?;
        // Only `compact_segments` merges, so that no other merge can copy an erased record.
        writer.set_merge_policy(Box::new(NoMergePolicy));
        Ok(Self {
            reader: index
                .reader_builder()
                .reload_policy(ReloadPolicy::Manual)
                .try_into()?,
            writer: writer.into(),
            index,
            erasure_marker: directory.join("erasure"),
            shard_count,
            has_uncommitted_records: false.into(),
            project_start_times_ms: Mutex::default(),
        })
    }

    /// Replaces the records of `thread`, if `is_current` holds, and returns that. No erasure runs between the two.
    pub fn replace_thread(
        &self,
        thread: &ThreadName,
        content: &ThreadContent,
        is_current: impl FnOnce() -> bool,
    ) -> Result<bool> {
        let writer = self.writer.lock();
        if !is_current() {
            return Ok(false);
        }
        let shard = get_thread_shard(thread, self.shard_count);
        self.has_uncommitted_records.store(true, Ordering::Relaxed);
        writer.delete_term(Key::Thread.create_term(thread));
        let add_record = |kind: &str, record: Vec<u8>, (start_ms, end_ms), keys: Vec<String>| {
            let mut document = tantivy::doc!(RECORD => record, SHARD => u64::from(shard));
            document.add_u64(START_TIME, start_ms);
            document.add_u64(END_TIME, end_ms);
            if kind == "thread" {
                let revision = content.thread.revision;
                document.add_text(KEYS, format_catalog_key(shard, thread.as_str()));
                document.add_u64(END_OFFSET, revision.end_offset);
                if let Some(offset) = revision.redaction_offset {
                    document.add_u64(REDACTION_OFFSET, offset);
                }
            }
            let common_keys = [
                Key::Shard.format_value(shard),
                Key::Kind.format_value(kind),
                Key::Thread.format_value(thread),
                Key::Project.format_value(thread.get_project()),
            ];
            for key in keys.into_iter().chain(common_keys) {
                document.add_text(KEYS, key);
            }
            writer.add_document(document)
        };
        let times = (content.thread.start_ms, content.thread.end_ms);
        add_record(
            "thread",
            encode_record(&content.thread),
            times,
            list_search_keys(&content.terms, content),
        )?;
        for (id, message) in &content.messages {
            let (kind, mut keys) = match content.prompt_terms.get(id) {
                Some(terms) => ("prompt", list_search_keys(terms, content)),
                None => ("message", Vec::new()),
            };
            keys.push(Key::Message.format_value(id));
            add_record(
                kind,
                encode_record(message),
                (message.time, message.time),
                keys,
            )?;
        }
        for file in &content.files {
            let lines = (file.fingerprints.iter()).map(|line| Key::Fingerprint.format_value(line));
            let keys = lines.chain([
                Key::FilePath.format_value(&file.path),
                Key::ContentHash.format_value(file.content_hash),
            ]);
            let times = (file.time_ms, file.time_ms);
            add_record("file", file.record.to_vec(), times, keys.collect())?;
        }
        Ok(true)
    }

    pub fn open_revisions(&self) -> RevisionReader {
        RevisionReader::new(self.reader.searcher())
    }

    /// Removes from all later answers those of `threads` whose records [require it](is_erasure_required) at
    /// their given revisions. [`Self::compact_segments`] then erases their bytes.
    pub fn erase_outdated(&self, threads: Vec<(ThreadName, Option<ThreadRevision>)>) -> Result<()> {
        if threads.is_empty() {
            return Ok(());
        }
        self.erase_terms(|reader| {
            let mut terms = Vec::new();
            for (thread, revision) in threads {
                let stored =
                    reader.find_revision(get_thread_shard(&thread, self.shard_count), &thread)?;
                terms.extend(
                    is_erasure_required(stored, revision).then(|| Key::Thread.create_term(thread)),
                );
            }
            Ok(terms)
        })
    }

    pub fn erase_shard(&self, shard: ShardId) -> Result<()> {
        self.erase_terms(|_| {
            let term = Key::Shard.create_term(shard);
            Ok(Vec::from_iter(
                (self.reader.searcher().doc_freq(&term)? > 0).then_some(term),
            ))
        })
    }

    /// `list_terms` sees all written records, and none is written until those with its terms are removed.
    fn erase_terms(
        &self,
        list_terms: impl FnOnce(&mut RevisionReader) -> Result<Vec<Term>>,
    ) -> Result<()> {
        let mut writer = self.writer.lock();
        self.commit_records(&mut writer)?;
        let terms = list_terms(&mut self.open_revisions())?;
        if terms.is_empty() {
            return Ok(());
        }
        File::create(&self.erasure_marker)?.sync_all()?;
        for term in terms {
            writer.delete_term(term);
        }
        writer.commit()?;
        Ok(self.reader.reload()?)
    }

    pub fn is_erasure_pending(&self) -> bool {
        self.erasure_marker.exists()
    }

    pub fn commit_changes(&self) -> Result<()> {
        self.commit_records(&mut self.writer.lock())
    }

    /// The lock of `writer` also orders the reloads, so that an older one never replaces a newer one.
    fn commit_records(&self, writer: &mut IndexWriter) -> Result<()> {
        if self.has_uncommitted_records.swap(false, Ordering::Relaxed) {
            writer.commit()?;
            self.reader.reload()?;
        }
        Ok(())
    }

    /// Returns the earliest start of a thread of `project`, or an earlier time.
    pub fn find_project_start_ms(&self, project: &str) -> Result<Option<u64>> {
        let mut times_ms = self.project_start_times_ms.lock();
        if !times_ms.contains_key(project) {
            if times_ms.len() >= MAX_CACHED_PROJECT_COUNT {
                times_ms.clear();
            }
            times_ms.insert(project.to_owned(), self.search_project_start_ms(project)?);
        }
        Ok(times_ms[project])
    }

    /// Call it after the commit of a thread of `project`.
    pub fn record_start_time(&self, project: &str, start_ms: u64) {
        if let Some(time_ms) = self.project_start_times_ms.lock().get_mut(project) {
            *time_ms = Some(start_ms.min(time_ms.unwrap_or(u64::MAX)));
        }
    }

    /// Reads every file, and fails if one is damaged. Queries check no checksum. Returns their size.
    pub fn verify_files(&self) -> Result<u64> {
        let writer = self.writer.lock();
        let metadata = self.index.load_metas()?;
        drop(writer);
        verify_segments(&self.index, &metadata)?;
        Ok(self.reader.searcher().space_usage()?.total().get_bytes())
    }

    /// Merges small segments, and rewrites those that hold erased records. Calls must not overlap.
    pub fn compact_segments(&self) -> Result<()> {
        let mut policy = LogMergePolicy::default();
        policy.set_max_docs_before_merge(MAX_MERGED_RECORD_COUNT);
        policy.set_del_docs_ratio_before_merge(0.5);
        loop {
            let writer = self.writer.lock();
            self.reader.reload()?;
            writer.garbage_collect_files().wait()?;
            let segments = self.index.searchable_segment_metas()?;
            let mut candidate = policy
                .compute_merge_candidates(&segments)
                .pop()
                .map(|candidate| candidate.0);
            if self.is_erasure_pending() {
                match segments.iter().find(|segment| segment.has_deletes()) {
                    Some(segment) => candidate = Some(vec![segment.id()]),
                    None => fs::remove_file(&self.erasure_marker)?,
                }
            }
            let Some(candidate) = candidate else {
                return Ok(());
            };
            // A merge would give damaged records a valid checksum.
            let mut inputs = self.index.load_metas()?;
            (inputs.segments).retain(|segment| candidate.contains(&segment.id()));
            drop(writer);
            verify_segments(&self.index, &inputs)?;
            let mut writer = self.writer.lock();
            let merge = writer.merge(&candidate);
            drop((writer, inputs));
            if let Err(error) = merge.wait() {
                // Any commit drops the segments whose records are all deleted, which cancels their merge.
                let _writer = self.writer.lock();
                let ids = self.index.searchable_segment_ids()?;
                if candidate.iter().all(|id| ids.contains(id)) {
                    return Err(error.into());
                }
            }
        }
    }
}

/// While `metadata` exists, no garbage collection deletes the files of its segments.
fn verify_segments(index: &Index, metadata: &IndexMeta) -> Result<()> {
    let directory = index.directory();
    let paths = metadata.list_segment_files();
    for path in paths.intersection(&directory.list_managed_files()) {
        if !(directory.validate_checksum(path)).map_err(TantivyError::from)? {
            return Err(Error::Checksum);
        }
    }
    Ok(())
}

fn encode_record(record: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(record).expect("records are serializable")
}

fn list_search_keys(terms: &SearchTerms, content: &ThreadContent) -> Vec<String> {
    let paths = BTreeSet::from_iter(
        terms
            .paths
            .iter()
            .flat_map(|path| Path::new(&**path).ancestors()),
    );
    (terms.words.iter().map(|word| Key::Word.format_value(word)))
        .chain(
            terms
                .authors
                .iter()
                .map(|author| Key::Author.format_value(author)),
        )
        .chain(
            paths
                .iter()
                .map(|path| Key::ChangedPath.format_value(path.display())),
        )
        .chain(
            content
                .git_branches
                .iter()
                .map(|branch| Key::GitBranch.format_value(branch)),
        )
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compaction_survives_the_removal_of_a_segment_that_it_merges() {
        const THREAD_COUNT: u64 = 8;
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path(), 1).unwrap();
        // Each commit adds a segment, and removes the thread's previous one.
        let write_thread = |index: u64, word_count: usize| {
            let mut content = ThreadContent::default();
            content.terms.words = (0..word_count).map(|n| format!("{n}-{index}")).collect();
            let thread = format!("p/{index}").parse().unwrap();
            assert!(storage.replace_thread(&thread, &content, || true).unwrap());
            storage.commit_changes().unwrap();
        };
        (0..THREAD_COUNT).for_each(|index| write_thread(index, 20_000));
        let count_files = || fs::read_dir(directory.path()).unwrap().count();
        let file_count = count_files();
        std::thread::scope(|scope| {
            let compaction = scope.spawn(|| storage.compact_segments());
            // A merge first creates its output files. A lock file may add one more.
            while count_files() <= file_count + 2 && !compaction.is_finished() {
                std::thread::yield_now();
            }
            write_thread(0, 1);
            compaction.join().unwrap().unwrap();
        });
        assert_eq!(storage.reader.searcher().num_docs(), THREAD_COUNT);
    }
}
