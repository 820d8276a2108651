//! Turns a thread into records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_client::{
    TracedSpan, find_message_relayer, trace_deletions, trace_line_deletions, trace_stored_origins,
};
use cdg_core::{HistoryFilter, Message, Source};
use cdg_delta::{Certainty, FileId, Operation, Role, RunHeader};
use cdg_graph::{ActorId, DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::delta_times::DeltaTimes;
use crate::import_sources::ImportSources;
use crate::record::{
    Insertion, LineRecord, Segment, Shortening, compute_fingerprint, compute_weight, hash_content,
};
use crate::source::Document;
use crate::words::list_words;
use crate::{Cause, FileRecord, MessageRecord, Result, ThreadRecord, VersionCommits};

/// The author of text that came from git.
pub const IMPORT_AUTHOR: &str = "git";
const CONTEXT_LINE_COUNT: usize = 2;
const MAX_VERSIONS_PER_FILE: usize = 64;
const MAX_COMMITS_PER_VERSION: usize = 32;
const MAX_MESSAGE_BYTES: usize = 16 << 10;
const MAX_TITLE_LENGTH: usize = 80;

/// The values by which a search finds a thread or a prompt.
#[derive(Default)]
pub(crate) struct SearchTerms {
    pub words: BTreeSet<String>,
    pub authors: BTreeSet<Arc<str>>,
    pub paths: BTreeSet<Arc<str>>,
}

#[derive(Default)]
pub(crate) struct ThreadContent {
    pub thread: ThreadRecord,
    pub terms: SearchTerms,
    pub git_branches: BTreeSet<Arc<str>>,
    /// The prompts, the causes of splices, and the ancestors of both.
    pub messages: BTreeMap<DeltaId, MessageRecord>,
    pub prompt_terms: BTreeMap<DeltaId, SearchTerms>,
    pub files: Vec<EncodedFile>,
    /// Whether the cluster lacks the text of a message, as after a restore.
    pub has_missing_text: bool,
}

/// A [`FileRecord`] as it is stored. All versions of a large thread would otherwise take gigabytes.
pub(crate) struct EncodedFile {
    pub record: Box<[u8]>,
    pub path: Arc<str>,
    pub content_hash: u64,
    /// Those of the lines that the thread has written, without duplicates.
    pub fingerprints: Box<[u64]>,
    /// The time of the earliest commit that it can explain.
    pub time_ms: u64,
}

impl EncodedFile {
    fn new(file: &FileRecord, commits: &VersionCommits, time_ms: u64) -> Self {
        let lines = (file.lines.iter()).filter(|line| line.list_insertions().next().is_some());
        let fingerprints = BTreeSet::from_iter(lines.map(|line| line.fingerprint));
        let record =
            postcard::to_allocvec(&(file, commits, &file.shortenings, &file.imported_spans));
        Self {
            record: record.expect("records are serializable").into(),
            path: file.path.clone(),
            content_hash: file.content_hash,
            fingerprints: fingerprints.into_iter().collect(),
            time_ms,
        }
    }
}

/// The changes of files on one branch since its last checkpoint.
struct BranchChanges {
    base: Frontier,
    last_deltas: BTreeMap<ActorId, DeltaId>,
    /// [`Extractor::checkout_times_s`] as of each file's last change on this branch.
    checkout_times_s: FxHashMap<FileId, u64>,
}

/// A version of a file that may have been committed.
struct FileVersion {
    version: Frontier,
    path: Arc<str>,
    checkout_time_s: u64,
    /// The number of earlier records of commits.
    commit_count: usize,
}

/// The fingerprints that the lines of each deletion have had in the versions of a file so far.
type ResultFingerprints = FxHashMap<DeltaId, BTreeSet<u64>>;

struct Extractor<'a, 'node> {
    document: &'a mut Document<'node>,
    thread: Arc<str>,
    content: ThreadContent,
    versions: BTreeMap<FileId, Vec<FileVersion>>,
    /// When git last wrote each file. A later version explains no older commit: it may have pulled
    /// that commit over a similar change of its own.
    checkout_times_s: FxHashMap<FileId, u64>,
    paths: FxHashMap<FileId, BTreeSet<Arc<str>>>,
    /// The causes of each file's changes, except those by git.
    causes: FxHashMap<FileId, FxHashSet<DeltaId>>,
    /// The imports and the changes by git, each with its commit, parents first.
    checkouts: Vec<(DeltaId, Arc<str>)>,
    /// The same for the records of commits.
    commits: Vec<(DeltaId, Arc<str>)>,
    times: DeltaTimes,
}

pub(crate) fn extract_thread(document: &mut Document<'_>) -> Result<ThreadContent> {
    let mut extractor = Extractor {
        thread: document.get_source().thread.as_str().into(),
        document,
        content: ThreadContent::default(),
        versions: BTreeMap::new(),
        checkout_times_s: FxHashMap::default(),
        paths: FxHashMap::default(),
        causes: FxHashMap::default(),
        checkouts: Vec::new(),
        commits: Vec::new(),
        times: DeltaTimes::default(),
    };
    extractor.read_history()?;
    for (file, causes) in std::mem::take(&mut extractor.causes) {
        extractor.add_file(file, causes)?;
    }
    let mut content = extractor.content;
    let prompts = content
        .messages
        .values()
        .filter(|message| message.role == Role::User);
    if let Some(prompt) = prompts.min_by_key(|prompt| prompt.time) {
        let words = Vec::from_iter(prompt.text.split_whitespace()).join(" ");
        content.thread.title = words.chars().take(MAX_TITLE_LENGTH).collect();
    }
    content.thread.name = extractor.thread.to_string();
    Ok(content)
}

/// Lists the last delta of every run on any branch, parents first.
pub(crate) fn list_runs(document: &mut cdg_core::Document<impl Source>) -> Result<Vec<DeltaId>> {
    let mut tips = Vec::new();
    for branch in document.list_branches() {
        tips.extend(document.get_head(&branch)?.iter());
    }
    Ok(document.list_history(&Frontier::from_iter(tips), HistoryFilter::All)?)
}

impl Extractor<'_, '_> {
    /// A branch has a checkpoint before each prompt, each call that may commit and each change by
    /// git, and at its end.
    fn read_history(&mut self) -> Result<()> {
        let mut branches = BTreeMap::<Arc<str>, BranchChanges>::new();
        self.content.thread.start_ms = u64::MAX;
        for delta in list_runs(self.document)? {
            let header = self.load_header(delta)?;
            if header.is_redaction() {
                continue;
            }
            let thread = &mut self.content.thread;
            thread.start_ms = thread.start_ms.min(header.time_ms);
            thread.end_ms = thread.end_ms.max(header.time_ms);
            self.content.terms.authors.insert(header.author.clone());
            let (mut is_checkpoint, mut changed_file) = (false, None);
            match &header.operation {
                Operation::Message {
                    role: Role::User, ..
                } => {
                    self.add_message_chain(header.id)?;
                    is_checkpoint = true;
                }
                Operation::Message {
                    role: Role::Tool, ..
                } => {
                    let text = self.load_message(header.id)?.text;
                    is_checkpoint = text.contains("git ") && text.contains(" commit");
                }
                Operation::Git(record) => {
                    self.content.git_branches.extend(record.git_branch.clone());
                    if !header.is_commit_record() {
                        self.checkouts.push((delta, record.commit.clone()));
                    }
                    is_checkpoint = true;
                }
                Operation::Import { commit, .. } => {
                    self.checkouts.push((delta, commit.clone()));
                    is_checkpoint = true;
                }
                Operation::CreateFile { .. } => changed_file = Some(FileId::Created(header.id)),
                Operation::Comment { .. } => {}
                operation => changed_file = operation.get_file(),
            }
            if matches!(header.operation, Operation::Splices { .. }) {
                // Its chunk is decoded now, while the spans of a file name runs in any order.
                self.load_time_s(delta)?;
            }
            let branch = &header.branch;
            if is_checkpoint && let Some(changes) = branches.remove(branch) {
                self.add_checkpoint(changes)?;
            }
            if let Operation::Git(record) = &header.operation
                && header.is_commit_record()
            {
                self.commits.push((delta, record.commit.clone()));
            }
            if changed_file.is_some() || matches!(header.operation, Operation::Merge { .. }) {
                let changes = branches
                    .entry(branch.clone())
                    .or_insert_with(|| BranchChanges {
                        base: header.parents.clone(),
                        last_deltas: BTreeMap::new(),
                        checkout_times_s: FxHashMap::default(),
                    });
                changes.last_deltas.insert(delta.actor, delta);
                if let Some(file) = changed_file {
                    changes
                        .checkout_times_s
                        .insert(file, self.update_checkout_time(file, &header));
                }
            }
            if let Some(file) = changed_file.filter(|_| *header.author != *IMPORT_AUTHOR) {
                self.causes
                    .entry(file)
                    .or_default()
                    .insert(self.document.get_cause(delta)?.0);
            }
        }
        branches
            .into_values()
            .try_for_each(|changes| self.add_checkpoint(changes))
    }

    fn update_checkout_time(&mut self, file: FileId, change: &RunHeader) -> u64 {
        let (time_s, change_time_s) = (
            self.checkout_times_s.entry(file).or_default(),
            change.time_ms / 1000,
        );
        // A commit of the same second precedes the checkout, unless a known edit follows in that second.
        if *change.author == *IMPORT_AUTHOR {
            *time_s = change_time_s + 1;
        } else if change.certainty != Certainty::Unknown {
            *time_s = change_time_s.min(*time_s);
        }
        *time_s
    }

    fn add_checkpoint(&mut self, changes: BranchChanges) -> Result<()> {
        let mut deltas = Vec::from_iter(changes.last_deltas.into_values());
        deltas.sort_by_key(|delta| self.document.get_graph().get_depth(*delta));
        let mut version = Frontier::from_iter(deltas.pop());
        for delta in deltas.into_iter().rev() {
            if !self.document.contains_version(&version, &[delta])? {
                version = version.iter().copied().chain([delta]).collect();
            }
        }
        for diff in self.document.list_changed_files(&changes.base, &version)? {
            for entry in diff.old.iter().chain(&diff.new) {
                self.paths
                    .entry(entry.file)
                    .or_default()
                    .insert(entry.path.clone());
            }
            if let Some(entry) = diff.new.filter(|entry| entry.blob.is_none()) {
                let time_s = changes
                    .checkout_times_s
                    .get(&entry.file)
                    .or(self.checkout_times_s.get(&entry.file));
                self.versions
                    .entry(entry.file)
                    .or_default()
                    .push(FileVersion {
                        version: version.clone(),
                        path: entry.path,
                        checkout_time_s: time_s.copied().unwrap_or(0),
                        commit_count: self.commits.len(),
                    });
            }
        }
        Ok(())
    }

    /// Returns the message `id`, with no text if that is lost.
    fn load_message(&mut self, id: DeltaId) -> Result<Message> {
        match self.document.get_message(id) {
            Err(cdg_core::Error::MissingTranscript(_)) => self.content.has_missing_text = true,
            result => return Ok(result?),
        }
        let header = self.load_header(id)?;
        Ok(Message {
            message: id,
            role: match header.operation {
                Operation::Message { role, .. } => role,
                _ => Role::System,
            },
            text: String::new(),
            parent: self.document.get_message_parent(id)?,
            author: header.author,
            time: header.time_ms,
        })
    }

    /// Times are stored with the text. If that is lost, the header has the latest known time.
    fn load_header(&mut self, delta: DeltaId) -> Result<RunHeader> {
        match self.document.get_run_header(delta) {
            Err(cdg_core::Error::MissingTranscript(_)) => self.content.has_missing_text = true,
            result => return Ok(result?),
        }
        Ok(RunHeader {
            time_ms: self.content.thread.end_ms,
            ..self.document.get_run_structure(delta)?
        })
    }

    fn load_time_s(&mut self, delta: DeltaId) -> Result<u64> {
        if self.times.find_time_s(delta).is_none()
            && matches!(
                self.document.get_run_structure(delta)?.operation,
                Operation::Splices { .. }
            )
        {
            match self.document.get_run(delta) {
                Err(cdg_core::Error::MissingTranscript(_)) => {}
                run => self.times.add_run(&run?),
            }
        }
        match self.times.find_time_s(delta) {
            Some(time_s) => Ok(time_s),
            None => Ok(self.load_header(delta)?.time_ms / 1000),
        }
    }

    /// Adds `message` and its ancestors.
    fn add_message_chain(&mut self, message: DeltaId) -> Result<()> {
        let mut next = Some(message);
        while let Some(id) = next.filter(|id| !self.content.messages.contains_key(id)) {
            let message = self.load_message(id)?;
            next = message.parent;
            self.add_message(id, message)?;
        }
        Ok(())
    }

    fn add_message(&mut self, id: DeltaId, message: Message) -> Result<()> {
        let Message {
            role,
            text,
            parent,
            author,
            time,
            ..
        } = message;
        let source = self.document.get_source();
        let uploaders = (self.document.list_message_runs(id))
            .flat_map(|(first_id, delta_count)| source.list_uploaders(first_id, delta_count));
        let relayed_by = find_message_relayer(
            &author,
            source.get_relayer(id, &author).as_deref(),
            uploaders,
        );
        if role == Role::User {
            let terms = SearchTerms {
                words: list_words(&text),
                authors: relayed_by
                    .as_deref()
                    .map(Arc::from)
                    .into_iter()
                    .chain([author.clone()])
                    .collect(),
                paths: BTreeSet::new(),
            };
            self.content.terms.words.extend(terms.words.iter().cloned());
            self.content
                .terms
                .authors
                .extend(terms.authors.iter().cloned());
            self.content.prompt_terms.insert(id, terms);
        }
        let record = MessageRecord {
            thread: self.thread.clone(),
            message: id,
            role,
            truncated: text.len() > MAX_MESSAGE_BYTES,
            text: text[..text.floor_char_boundary(MAX_MESSAGE_BYTES)].to_owned(),
            parent,
            author,
            relayed_by,
            time,
        };
        self.content.messages.insert(id, record);
        Ok(())
    }

    fn add_file(&mut self, file: FileId, causes: FxHashSet<DeltaId>) -> Result<()> {
        let paths = self.paths.remove(&file).unwrap_or_default();
        let mut visited_messages = FxHashSet::default();
        for cause in causes {
            self.add_message_chain(cause)?;
            let mut next = Some(cause);
            while let Some(id) = next.filter(|&id| visited_messages.insert(id)) {
                if let Some(terms) = self.content.prompt_terms.get_mut(&id) {
                    terms.paths.extend(paths.iter().cloned());
                }
                next = self.content.messages[&id].parent;
            }
        }
        self.content.terms.paths.extend(paths);
        let versions = self.versions.remove(&file).unwrap_or_default();
        let step = versions.len().div_ceil(MAX_VERSIONS_PER_FILE).max(1);
        let (mut known_deltas, mut time_s) = (FxHashSet::default(), None);
        let (mut results, mut sources) = (ResultFingerprints::default(), ImportSources::default());
        for (index, version) in versions.iter().enumerate() {
            let is_stored = (versions.len() - 1 - index).is_multiple_of(step);
            // A committed version can be the base of a review, which needs its results.
            if !is_stored && versions[index + 1].commit_count == version.commit_count {
                continue;
            }
            let record = self.read_file(file, version, &mut results, &mut sources)?;
            if !is_stored {
                continue;
            }
            let insertions = record.lines.iter().flat_map(LineRecord::list_insertions);
            let new_insertions =
                insertions.filter(|insertion| known_deltas.insert(insertion.delta));
            time_s = new_insertions
                .map(|insertion| insertion.time_s)
                .min()
                .or(time_s);
            if let Some(time_s) = time_s.filter(|_| !record.lines.is_empty()) {
                let commits = self.list_version_commits(&record.version);
                let time_ms = time_s.max(version.checkout_time_s).saturating_mul(1000);
                self.content
                    .files
                    .push(EncodedFile::new(&record, &commits, time_ms));
            }
        }
        Ok(())
    }

    fn list_version_commits(&self, version: &[DeltaId]) -> VersionCommits {
        let graph = self.document.get_graph();
        let checkouts = (self.checkouts.iter().rev())
            .filter(|(checkout, _)| version.iter().any(|&tip| graph.is_ancestor(*checkout, tip)));
        let checkouts = checkouts
            .take(MAX_COMMITS_PER_VERSION)
            .chain(self.checkouts.first());
        let commits = (self.commits.iter())
            .filter(|(record, _)| version.iter().all(|&tip| graph.is_ancestor(tip, *record)));
        VersionCommits {
            thread: self.thread.clone(),
            version: version.to_vec(),
            checked_out: checkouts.map(|(_, commit)| commit.clone()).collect(),
            recorded: (commits.take(MAX_COMMITS_PER_VERSION))
                .map(|(_, commit)| commit.clone())
                .collect(),
        }
    }

    fn read_file(
        &mut self,
        file: FileId,
        version: &FileVersion,
        results: &mut ResultFingerprints,
        sources: &mut ImportSources,
    ) -> Result<FileRecord> {
        let (version, path) = (version.version.clone(), version.path.clone());
        let text = self.document.read_file(&version, &path)?;
        let characters = self.document.list_characters(&version, &path, 0, None)?;
        let (mut cause_indexes, mut spans) = (FxHashMap::default(), Vec::new());
        let mut traced = trace_stored_origins(self.document, &[(file, &characters)])?;
        for (span, own) in traced.iter().zip(&characters) {
            spans.push((
                span.length as usize,
                self.read_insertion(span, own.character.delta, &mut cause_indexes)?,
            ));
        }
        let mut deletions = Vec::new();
        for span in trace_line_deletions(self.document, &version, &path, 0, None)? {
            let deletion =
                self.read_insertion(&span, span.origin.character.delta, &mut cause_indexes)?;
            deletions.push((span.offset, deletion));
        }
        let lines = build_lines(&text, spans, deletions);
        traced.retain(|span| {
            *span.origin.author == *IMPORT_AUTHOR && *span.get_thread() == self.thread
        });
        let imported_spans = sources.list_spans(self.document, &version, &text, &lines, &traced)?;
        let found = self.document.list_line_shortenings(&version, &path)?;
        let (mut shortenings, mut listed_causes) = (Vec::new(), FxHashSet::default());
        for span in trace_deletions(self.document, &found)? {
            let delta = span.origin.character.delta;
            let earlier_lines = &lines[..lines.partition_point(|line| line.offset <= span.offset)];
            if let Some(line) = earlier_lines
                .last()
                .filter(|line| span.offset < line.get_end_offset())
                && let Some(deletion) = self.read_insertion(&span, delta, &mut cause_indexes)?
                && listed_causes.insert((line.index, deletion.cause_index))
            {
                let fingerprints = results.entry(delta).or_default();
                fingerprints.insert(line.fingerprint);
                shortenings.push(Shortening {
                    line_index: line.index,
                    deletion,
                    result_fingerprints: fingerprints.iter().copied().collect(),
                });
            }
        }
        let mut causes = Vec::from_iter(cause_indexes);
        causes.sort_by_key(|(_, index)| *index);
        Ok(FileRecord {
            thread: self.thread.clone(),
            path,
            version: version.to_vec(),
            content_hash: hash_content(&text),
            lines,
            shortenings,
            imported_spans,
            causes: causes.into_iter().map(|(cause, _)| cause).collect(),
        })
    }

    fn read_insertion(
        &mut self,
        span: &TracedSpan,
        own_delta: DeltaId,
        cause_indexes: &mut FxHashMap<Cause, usize>,
    ) -> Result<Option<Insertion>> {
        let (origin, mut delta) = (&span.origin, span.origin.character.delta);
        let mut cause = Cause {
            thread: span.get_thread().clone(),
            message: origin.message,
            author: origin.author.clone(),
            relayed_by: None,
            certainty: origin.certainty,
        };
        // Imported text that the thread has moved is kept, so that no other thread is credited with it.
        if *origin.author == *IMPORT_AUTHOR {
            let author = self.document.get_run_structure(own_delta)?.author;
            if *author == *IMPORT_AUTHOR {
                return Ok(None);
            }
            // An earlier thread has removed this text, and the edit that restores it is its only recorded cause.
            if cause.thread != self.thread {
                (cause.message, cause.certainty, _) = self.document.get_cause(own_delta)?;
                (cause.thread, cause.author, delta) = (self.thread.clone(), author, own_delta);
            }
        }
        // Only the delta that names an origin in another thread has a known time and uploader.
        let known_delta = if cause.thread == self.thread {
            delta
        } else {
            own_delta
        };
        cause.relayed_by = self
            .document
            .get_source()
            .get_relayer(known_delta, &cause.author);
        let next_index = cause_indexes.len();
        Ok(Some(Insertion {
            cause_index: *cause_indexes.entry(cause).or_insert(next_index),
            delta,
            depth: self
                .document
                .get_graph()
                .get_depth(known_delta)
                .map_or(0, u64::from),
            time_s: self.load_time_s(known_delta)?,
        }))
    }
}

/// `spans` have lengths in Unicode scalar values, and cover `text`. `deletions` have ascending offsets.
fn build_lines(
    text: &str,
    spans: Vec<(usize, Option<Insertion>)>,
    deletions: Vec<(u64, Option<Insertion>)>,
) -> Vec<LineRecord> {
    let mut deletions = deletions.into_iter().peekable();
    let (mut spans, mut lines, mut offset) = (spans.into_iter().peekable(), Vec::new(), 0);
    for (index, line) in text.split_inclusive('\n').enumerate() {
        let (mut characters, mut segments) = (line.chars(), Vec::new());
        let line_length = line.chars().count();
        let (mut position, end) = (offset, offset + line_length as u64);
        let mut deletion = deletions.next_if(|(start, _)| *start < end);
        while position < end
            && let Some((span_length, insertion)) = spans.peek_mut()
        {
            let next = deletion.take_if(|(start, _)| *start <= position);
            segments.extend(next.map(|(_, insertion)| Segment {
                length: 0,
                weight: 0,
                insertion,
            }));
            let segment_end = deletion.map_or(end, |(start, _)| start);
            let length = (*span_length).min((segment_end - position) as usize);
            let weight = compute_weight(characters.by_ref().take(length));
            segments.push(Segment {
                length,
                weight,
                insertion: *insertion,
            });
            position += length as u64;
            *span_length -= length;
            spans.next_if(|(length, _)| *length == 0);
        }
        lines.push(LineRecord {
            index,
            offset,
            fingerprint: compute_fingerprint(line),
            spacing_hash: hash_content(line) as u32,
            segments,
        });
        offset += line_length as u64;
    }
    let is_written = Vec::from_iter(
        lines
            .iter()
            .map(|line| line.list_insertions().next().is_some()),
    );
    lines.retain(|line| {
        let end = is_written.len().min(line.index + CONTEXT_LINE_COUNT + 1);
        is_written[line.index.saturating_sub(CONTEXT_LINE_COUNT)..end].contains(&true)
    });
    lines
}
