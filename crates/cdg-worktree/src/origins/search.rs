//! Finds the earlier lines that the lines of a new text restore or move.
//!
//! Equal text alone is no move. Text that a call states belongs to that call, unless the same scan or
//! the same prompt also removed it elsewhere. Any other match with deleted text is only `inferred`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::Certainty;
use cdg_graph::{DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::index::{FileVersion, LineEvent, VersionId};
use super::matching::{
    LineRun, Lines, align_lines, contains_index, find_moved_lines, measure_line,
};
use super::{OriginFinder, TracedSpan, slice_spans, try_extend_span};
use crate::diff::hash_line;
use crate::error::Result;

/// The letters and digits from which equal text is taken for moved text, not for a coincidence.
const MIN_MOVED_SIZE: usize = 20;
/// The same for text that no recent edit of this thread deleted.
const MIN_DISTANT_SIZE: usize = 120;
const RECENT_EDIT_MS: u64 = 3600 * 1000;
/// The most versions that are read in vain although they share less than [`MIN_MOVED_SIZE`] with the
/// open lines. A version that shares enough for a move is always read.
const MAX_WEAK_SOURCE_COUNT: usize = 32;
/// A longer change is sampled. A match extends from any one of its lines.
const MAX_QUERIED_LINE_COUNT: usize = 8192;

#[derive(Clone, Copy, PartialEq)]
pub enum LineStatus {
    /// It needs no origin, or has one.
    Settled,
    /// Git wrote it.
    CheckedOut,
    /// It changed, and no call states its text.
    Changed,
    /// A call states its text, or an earlier edit wrote it. Only a move explains it better.
    Explained,
}

pub struct Search<'a> {
    pub path: &'a str,
    /// The other paths that the file has had.
    pub earlier_paths: &'a [Arc<str>],
    /// The version and the path at which the file's inode was last recorded, if `old` is not that text.
    pub predecessor: Option<(Frontier, &'a str)>,
    pub old: &'a Lines<'a>,
    pub new: &'a Lines<'a>,
    /// One for each line of `new`.
    pub statuses: Vec<LineStatus>,
    /// The new text, by old path, of each file that changes together with this one.
    pub changed_texts: &'a FxHashMap<&'a str, &'a str>,
    pub time_ms: u64,
    /// The prompt that led to `new`, if an agent wrote it.
    pub prompt: Option<DeltaId>,
    /// Whether git or `cdg restore` wrote `new`.
    pub is_checkout: bool,
    /// Only earlier versions are sources.
    pub end: VersionId,
}

struct OriginCandidate {
    version: FileVersion,
    /// The lines of the new text that equal one of its indexed lines.
    seeds: Vec<usize>,
    /// Those of `seeds` that no later version of the file has indexed.
    latest_seeds: FxHashSet<usize>,
    /// Those of `seeds` that no other version has indexed for the same event.
    unique_seeds: FxHashSet<usize>,
}

/// Lines of a new text that another file has too.
struct CopiedLines<'a> {
    /// The text of that file.
    text: String,
    lines: Vec<CopiedLine<'a>>,
}

struct CopiedLine<'a> {
    text: &'a str,
    /// The version that inserted it into the other file.
    insertion_id: VersionId,
    /// The version that inserted it into the searched file, unless the new text does.
    paste_id: Option<VersionId>,
}

/// Lists the lines that are no move from the version `source_id`, whose text is `lines`: two other `files`
/// have them, or one has received them since the deletion or since the paste that preceded it.
fn select_common_lines<'a>(
    files: &[CopiedLines<'a>],
    (source_id, source): (VersionId, &FileVersion),
    lines: &Lines<'_>,
) -> FxHashSet<&'a str> {
    let (mut seen_lines, mut common_lines) = (FxHashSet::default(), FxHashSet::default());
    let other_files = files.iter().filter(|file| !file.is_copy_of(source, lines));
    for line in other_files.flat_map(|file| &file.lines) {
        if !seen_lines.insert(line.text) || line.insertion_id > line.paste_id.unwrap_or(source_id) {
            common_lines.insert(line.text);
        }
    }
    common_lines
}

impl CopiedLines<'_> {
    /// Returns whether the file also has half of the text that stayed in `source`, whose text is
    /// `lines`. It is then a copy of that file, such as a backup, and the lines can still move elsewhere.
    fn is_copy_of(&self, source: &FileVersion, lines: &Lines<'_>) -> bool {
        let own_lines = FxHashSet::from_iter(self.text.lines().map(str::trim));
        let (mut size, mut shared_size) = (0, 0);
        for (index, line) in lines.lines.iter().enumerate() {
            if !contains_index(&source.lines, index) {
                size += measure_line(line);
                shared_size += measure_line(line) * usize::from(own_lines.contains(line.trim()));
            }
        }
        2 * shared_size >= size
    }
}

impl FileVersion {
    fn list_movable_lines(&self) -> Vec<Range<usize>> {
        let mut indexes = Vec::from_iter(self.lines.iter().flat_map(Range::clone));
        indexes.retain(|index| self.edited_lines.binary_search(index).is_err());
        let runs = indexes.chunk_by(|left, right| left + 1 == *right);
        runs.map(|run| run[0]..run[0] + run.len()).collect()
    }

    fn is_recent(&self, thread: &str, time_ms: u64) -> bool {
        *self.thread == *thread && time_ms <= self.time_ms + RECENT_EDIT_MS
    }
}

impl OriginFinder<'_> {
    /// Lists the versions before `end` that have indexed any of the lines at `indexes`, which are in `path`.
    fn list_sources(
        &self,
        path: &str,
        lines: &Lines<'_>,
        indexes: impl Iterator<Item = usize>,
        end: VersionId,
    ) -> Result<BTreeMap<VersionId, OriginCandidate>> {
        let mut sources = BTreeMap::new();
        for (hash, index) in lines.sample_hashes(indexes, MAX_QUERIED_LINE_COUNT) {
            let mut is_latest = true;
            let mut events = Vec::new();
            for id in self.index.list_line_versions(hash, end)? {
                let source = self.add_source(&mut sources, id)?;
                source.seeds.push(index);
                if source.version.path == path && std::mem::take(&mut is_latest) {
                    source.latest_seeds.insert(index);
                }
                events.push((id, source.version.event));
            }
            for (id, event) in &events {
                if events.iter().filter(|other| other.1 == *event).count() == 1 {
                    self.add_source(&mut sources, *id)?
                        .unique_seeds
                        .insert(index);
                }
            }
        }
        Ok(sources)
    }

    fn add_source<'a>(
        &self,
        sources: &'a mut BTreeMap<VersionId, OriginCandidate>,
        id: VersionId,
    ) -> Result<&'a mut OriginCandidate> {
        Ok(match sources.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(OriginCandidate {
                version: self.index.read_version(id)?,
                seeds: Vec::new(),
                latest_seeds: FxHashSet::default(),
                unique_seeds: FxHashSet::default(),
            }),
        })
    }

    /// Lists the paths into which recent edits for `prompt` have inserted enough of the lines at
    /// `indexes` for a move, each with the hashes of those lines.
    pub fn list_pastes(
        &self,
        lines: &Lines<'_>,
        indexes: impl Iterator<Item = usize>,
        time_ms: u64,
        prompt: Option<DeltaId>,
    ) -> Result<Vec<(String, Vec<u64>)>> {
        let sources = self
            .list_sources("", lines, indexes, VersionId::MAX)?
            .into_values()
            .rev();
        let pastes = sources.filter_map(|OriginCandidate { version, seeds, .. }| {
            let lines = seeds.iter().map(|index| lines.lines[*index]);
            let is_paste = version.event == LineEvent::Inserted
                && version.prompt == prompt
                && version.is_recent(&self.thread, time_ms)
                && lines.clone().map(measure_line).sum::<usize>() >= MIN_MOVED_SIZE;
            is_paste.then(|| (version.path, lines.map(hash_line).collect()))
        });
        Ok(pastes.collect())
    }

    /// Returns the newest text of the file at `path`, if that is from a version between `id` and `end`.
    fn read_later_text(&mut self, id: VersionId, path: &str, end: VersionId) -> Result<String> {
        let text = match self.index.list_path_versions(path, end)?.first() {
            Some(latest_id) if *latest_id > id => {
                self.read_text(&self.index.read_version(*latest_id)?)?
            }
            _ => None,
        };
        Ok(text.unwrap_or_default())
    }

    /// Lists the other files into which a recent edit has inserted explained lines of `search.new`,
    /// and which still have them. One deletion cannot be the move of both copies.
    fn list_copied_lines<'a>(
        &mut self,
        search: &Search<'a>,
        sources: &BTreeMap<VersionId, OriginCandidate>,
    ) -> Result<Vec<CopiedLines<'a>>> {
        let deleted_seeds = FxHashSet::from_iter(
            (sources.values())
                .filter(|source| {
                    source.version.event == LineEvent::Deleted
                        && !search.is_same_file(&source.version)
                })
                .flat_map(|source| &source.seeds)
                .filter(|index| search.statuses[**index] == LineStatus::Explained),
        );
        let (mut seeds_by_path, mut paste_ids) =
            (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeMap::new());
        for (id, OriginCandidate { version, seeds, .. }) in sources {
            if version.event == LineEvent::Inserted
                && version.is_recent(&self.thread, search.time_ms)
            {
                for index in seeds.iter().filter(|index| deleted_seeds.contains(index)) {
                    match search.is_same_file(version) {
                        true => paste_ids.insert(*index, *id),
                        false => (seeds_by_path.entry(version.path.as_str()).or_default())
                            .insert(*index, *id),
                    };
                }
            }
        }
        if !seeds_by_path.is_empty() {
            let old_lines = FxHashSet::from_iter(&search.old.lines);
            paste_ids.retain(|index, _| old_lines.contains(&search.new.lines[*index]));
        }
        let mut files = Vec::new();
        for (path, seeds) in seeds_by_path {
            let text = match search.changed_texts.get(path) {
                Some(text) => (*text).to_owned(),
                None => self.read_edited_text(path, search.end)?,
            };
            let lines = FxHashSet::from_iter(text.lines().map(str::trim));
            let seed_lines = seeds.into_iter().map(|(index, insertion_id)| CopiedLine {
                text: search.new.lines[index].trim(),
                insertion_id,
                paste_id: paste_ids.get(&index).copied(),
            });
            let lines = seed_lines
                .filter(|line| lines.contains(line.text))
                .collect();
            files.push(CopiedLines { text, lines });
        }
        Ok(files)
    }

    /// Returns the newest text before `end` of the file at `path`, if an edit of this thread wrote it.
    fn read_edited_text(&mut self, path: &str, end: VersionId) -> Result<String> {
        let Some(&id) = self.index.list_path_versions(path, end)?.first() else {
            return Ok(String::new());
        };
        let version = self.index.read_version(id)?;
        if version.event != LineEvent::Inserted || version.thread != self.thread {
            return Ok(String::new());
        }
        Ok(self.read_text(&version)?.unwrap_or_default())
    }

    /// Settles the lines that the file has kept from its predecessor, and returns their spans.
    fn trace_predecessor(&mut self, search: &mut Search<'_>) -> Result<Vec<TracedSpan>> {
        let Some((version, path)) = search.predecessor.take() else {
            return Ok(Vec::new());
        };
        if (self.document.find_file(&version, path)?).is_none_or(|entry| entry.blob.is_some()) {
            return Ok(Vec::new());
        }
        let text = self.document.read_file(&version, path)?;
        let (lines, mut runs) = (Lines::new(&text), Vec::new());
        let all_lines = 0..lines.lines.len();
        // A line that `old` has too is open only for a move that explains it better.
        let blocks = search.old.diff_to(search.new).into_iter();
        let changed_lines = Vec::from_iter(blocks.map(|block| block.new));
        let is_open = |index| search.is_open(index) && contains_index(&changed_lines, index);
        for run in align_lines(
            &lines,
            std::slice::from_ref(&all_lines),
            search.new,
            is_open,
        ) {
            search.statuses[run.get_targets()].fill(LineStatus::Settled);
            runs.push((run, Certainty::Exact));
        }
        let traced = self.trace_text(&self.thread.clone(), &version, path, 0, None)?;
        Ok(search.copy_spans(&lines, &traced, &runs))
    }

    /// Returns ascending spans of `search.new`.
    pub fn find_origins(&mut self, mut search: Search<'_>) -> Result<Vec<TracedSpan>> {
        let mut spans = self.trace_predecessor(&mut search)?;
        let open_lines = (0..search.statuses.len()).filter(|index| search.is_open(*index));
        let mut sources = self.list_sources(search.path, search.new, open_lines, search.end)?;
        let copied_lines = self.list_copied_lines(&search, &sources)?;
        let equal_id = self
            .index
            .find_equal_version(search.path, search.new.text, search.end)?;
        let mut preferred_ids = Vec::from_iter(equal_id);
        if search.statuses.contains(&LineStatus::CheckedOut) {
            preferred_ids.extend(self.index.list_path_versions(search.path, search.end)?);
        }
        for id in &preferred_ids {
            self.add_source(&mut sources, *id)?;
        }
        let mut sources = Vec::from_iter(sources);
        sources.sort_by_key(|(id, source)| {
            (
                Some(*id) != equal_id,
                source.version.path != search.path,
                Reverse(*id),
            )
        });

        let mut weak_source_count = 0;
        for (id, source) in sources {
            let has_open_lines = match preferred_ids.contains(&id) {
                true => search
                    .statuses
                    .iter()
                    .any(|status| *status != LineStatus::Settled),
                false => search.may_match(&source, &self.thread),
            };
            let open_seeds = (source.seeds.iter().copied()).filter(|index| search.is_open(*index));
            let is_weak =
                !preferred_ids.contains(&id) && search.measure_lines(open_seeds) < MIN_MOVED_SIZE;
            if has_open_lines
                && (!is_weak || weak_source_count < MAX_WEAK_SOURCE_COUNT)
                && let Some(text) = self.read_text(&source.version)?
            {
                let lines = Lines::new(&text);
                let FileVersion {
                    thread,
                    version,
                    path,
                    ..
                } = &source.version;
                let latest_text = match search.changed_texts.get(path.as_str()) {
                    // Another file may have taken an earlier path of this one.
                    Some(text) if *text != search.new.text => (*text).to_owned(),
                    _ => self.read_later_text(id, path, search.end)?,
                };
                let common_lines =
                    select_common_lines(&copied_lines, (id, &source.version), &lines);
                let runs =
                    search.match_source(&source, &lines, &latest_text, &common_lines, &self.thread);
                weak_source_count += usize::from(is_weak && runs.is_empty());
                if !runs.is_empty() {
                    let traced = self.trace_text(thread, version, path, 0, None)?;
                    spans.extend(search.copy_spans(&lines, &traced, &runs));
                }
            }
        }
        spans.sort_unstable_by_key(|span| span.offset);
        Ok(spans)
    }
}

impl Search<'_> {
    fn is_open(&self, index: usize) -> bool {
        self.statuses[index] != LineStatus::Settled
    }

    fn is_same_file(&self, source: &FileVersion) -> bool {
        source.path == self.path || self.earlier_paths.iter().any(|path| **path == source.path)
    }

    /// Returns whether the event of `source` and the new text have one scan or one prompt.
    fn is_same_task(&self, source: &FileVersion) -> bool {
        source.time_ms == self.time_ms || (self.prompt.is_some() && source.prompt == self.prompt)
    }

    fn measure_lines(&self, indexes: impl Iterator<Item = usize>) -> usize {
        indexes
            .map(|index| measure_line(self.new.lines[index]))
            .sum()
    }

    /// Returns the size from which the line at `index`, with its neighbors, is a move from `source`.
    fn get_min_moved_size(&self, source: &FileVersion, index: usize, thread: &str) -> usize {
        let is_recent = source.is_recent(thread, self.time_ms);
        let has_same_prompt = source.prompt == self.prompt && (is_recent || self.prompt.is_some());
        match (source.event, self.statuses[index]) {
            (_, LineStatus::Explained) if !has_same_prompt && !self.is_same_task(source) => {
                usize::MAX
            }
            (LineEvent::Deleted, LineStatus::Changed | LineStatus::Explained) if is_recent => {
                MIN_MOVED_SIZE
            }
            // A merge can reorder the lines that git took out of the file, and a stash can carry a move.
            (LineEvent::Shelved, LineStatus::Changed | LineStatus::CheckedOut)
                if is_recent && (self.is_same_file(source) || source.time_ms == self.time_ms) =>
            {
                MIN_MOVED_SIZE
            }
            (LineEvent::Deleted, _)
            | (LineEvent::Shelved, LineStatus::Changed | LineStatus::CheckedOut) => {
                MIN_DISTANT_SIZE
            }
            // A copy is new text.
            _ => usize::MAX,
        }
    }

    /// Spares reading most sources that cannot match.
    fn may_match(&self, source: &OriginCandidate, thread: &str) -> bool {
        let mut seeds = source
            .seeds
            .iter()
            .copied()
            .filter(|index| self.is_open(*index));
        let size = self.measure_lines(seeds.clone());
        seeds.any(|index| {
            (self.is_same_file(&source.version) && self.statuses[index] != LineStatus::Explained)
                || size >= self.get_min_moved_size(&source.version, index, thread)
        })
    }

    /// Settles and returns the lines that `source`, whose text is `lines`, explains.
    fn match_source(
        &mut self,
        source: &OriginCandidate,
        lines: &Lines<'_>,
        latest_text: &str,
        common_lines: &FxHashSet<&str>,
        thread: &str,
    ) -> Vec<(LineRun, Certainty)> {
        let mut runs = Vec::new();
        if self.is_same_file(&source.version) {
            for run in self.find_restored_lines(source, lines) {
                self.statuses[run.get_targets()].fill(LineStatus::Settled);
                runs.push(run);
            }
        }
        // A line that is back in its file has not moved.
        let latest_lines = FxHashSet::from_iter(latest_text.lines().map(str::trim));
        let movable_lines = source.version.list_movable_lines();
        for (run, unique_lines) in
            find_moved_lines(lines, &movable_lines, self.new, |index| self.is_open(index))
        {
            let moved_lines = unique_lines
                .into_iter()
                .filter(|line| !latest_lines.contains(line));
            let mut size: usize = moved_lines.clone().map(measure_line).sum();
            if size < MIN_DISTANT_SIZE && !self.is_same_file(&source.version) {
                let uncopied_lines = moved_lines.filter(|line| !common_lines.contains(line));
                size = uncopied_lines.map(measure_line).sum();
            }
            if size >= self.get_min_moved_size(&source.version, run.target, thread) {
                self.statuses[run.get_targets()].fill(LineStatus::Settled);
                runs.push(run);
            }
        }
        let is_only_match = |run: &LineRun| {
            source.unique_seeds.len() == source.seeds.len()
                || run
                    .get_targets()
                    .any(|index| source.unique_seeds.contains(&index))
        };
        let may_be_retyped = source.version.event == LineEvent::Deleted
            && !self.is_checkout
            && !self.is_same_task(&source.version);
        let get_certainty = |run| {
            if lines.text == self.new.text
                || source.version.event == LineEvent::Shelved
                || (is_only_match(run) && !may_be_retyped)
            {
                Certainty::Exact
            } else {
                Certainty::Inferred
            }
        };
        runs.iter().map(|run| (*run, get_certainty(run))).collect()
    }

    /// Lists the lines of an earlier version of this file that are back between the same neighbors.
    fn find_restored_lines(&self, source: &OriginCandidate, lines: &Lines<'_>) -> Vec<LineRun> {
        let is_equal = lines.text == self.new.text;
        if is_equal
            && self
                .statuses
                .iter()
                .all(|status| *status == LineStatus::CheckedOut)
        {
            return vec![LineRun {
                source: 0,
                target: 0,
                length: lines.lines.len(),
            }];
        }
        let list_blocks = |text: &Lines<'_>| {
            Vec::from_iter(self.old.diff_to(text).into_iter().map(|block| block.new))
        };
        let (absent_blocks, changed_blocks) = (list_blocks(lines), list_blocks(self.new));
        let is_block = |blocks: &[Range<usize>], range: Range<usize>| {
            blocks
                .binary_search_by_key(&(range.start, range.end), |block| (block.start, block.end))
                .is_ok()
        };
        let event = source.version.event;
        // Without an old text, the first source takes its place in an ordinary diff.
        let is_base = self.old.text.is_empty() && !self.statuses.contains(&LineStatus::Settled);
        let mut runs = align_lines(lines, &absent_blocks, self.new, |index| self.is_open(index));
        runs.retain(|run| {
            // Short text that an edit deleted, and that git does not write, has been typed again.
            let is_restored = run.get_targets().any(|index| match self.statuses[index] {
                LineStatus::CheckedOut => true,
                LineStatus::Changed if event == LineEvent::Shelved && is_equal => true,
                LineStatus::Changed => {
                    event != LineEvent::Deleted && source.latest_seeds.contains(&index)
                }
                LineStatus::Explained | LineStatus::Settled => false,
            });
            is_restored
                && (is_base
                    || is_block(&absent_blocks, run.get_sources())
                    || is_block(&changed_blocks, run.get_targets())
                    || self.measure_lines(run.get_targets()) >= MIN_MOVED_SIZE)
        });
        runs
    }

    /// Moves the parts of `traced`, the spans of `source`, that are in `runs` to their new offsets.
    fn copy_spans(
        &self,
        source: &Lines<'_>,
        traced: &[TracedSpan],
        runs: &[(LineRun, Certainty)],
    ) -> Vec<TracedSpan> {
        let count_scalars = |text: &str| text.chars().count() as u64;
        let list_offsets = |lines: &Lines<'_>| {
            let lengths = lines.lines.iter().map(|line| count_scalars(line));
            Vec::from_iter(lengths.scan(0, |offset, length| {
                Some(std::mem::replace(offset, *offset + length))
            }))
        };
        let (source_offsets, target_offsets) = (list_offsets(source), list_offsets(self.new));
        let mut spans = Vec::new();
        for (run, certainty) in runs {
            for (source_index, target_index) in run.get_sources().zip(run.get_targets()) {
                let is_equal = source.lines[source_index] == self.new.lines[target_index];
                let locate_content = |line: &str, offset: u64| {
                    let (rest, content) = if is_equal {
                        (line, line)
                    } else {
                        (line.trim_start(), line.trim())
                    };
                    let start = offset + count_scalars(&line[..line.len() - rest.len()]);
                    start..start + count_scalars(content)
                };
                let from = locate_content(source.lines[source_index], source_offsets[source_index]);
                let to = locate_content(self.new.lines[target_index], target_offsets[target_index]);
                spans.extend(slice_spans(traced, from, to.start).map(|mut span| {
                    span.origin.certainty = span.origin.certainty.max(*certainty);
                    span
                }));
            }
        }
        spans.dedup_by(|next, span| try_extend_span(span, next));
        spans
    }
}
