//! Replays the splices of a file on a plain text, to show every version of it to a search.
//!
//! A text can only appear where a splice or a merge changes something, so only the surroundings of
//! each change need a search. The versions are those before and after each splice, each fork and
//! merge, and the branch heads.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::SpliceRun;
use rustc_hash::{FxHashMap, FxHashSet};

use super::SearchGap;
use crate::tree::FileState;
use crate::{Document, Error, Result, Source};

/// Files share chunks, so up to this many are loaded together.
const MAX_GROUP_FILE_COUNT: usize = 1024;
/// The splices of a group may use this fraction of the memory budget.
const GROUP_BUDGET_DIVISOR: usize = 4;
const MAX_UNDO_SPLICE_COUNT: usize = 1 << 16;
/// The size of a loaded run without its edits and its text.
const RUN_OVERHEAD_BYTES: usize = 256;

pub(super) struct EditedFile<'a> {
    pub state: &'a FileState,
    /// Its runs by their first IDs, or none if they exceed the budget.
    runs: FxHashMap<DeltaId, SpliceRun>,
    byte_count: usize,
}

impl<'a> From<&'a FileState> for EditedFile<'a> {
    fn from(state: &'a FileState) -> Self {
        Self {
            state,
            runs: FxHashMap::default(),
            byte_count: 0,
        }
    }
}

pub(super) trait ChangeObserver {
    /// Called when `inserted` has replaced `deleted`.
    fn shift_offsets(&mut self, _deleted: &Range<usize>, _inserted: &Range<usize>) {}

    /// `text` is that of the version `get_clock()`, and is new in `changed`.
    fn scan_range(
        &mut self,
        text: &TextBuffer,
        changed: Range<usize>,
        get_clock: impl Fn() -> Clock,
    );

    /// Called instead for the splice `delta` if its offset is out of range.
    fn scan_unapplied_text(&mut self, delta: DeltaId, text: &str);
}

/// A gap buffer: the text after the gap, followed by the `gap_offset` characters before it.
pub(super) struct TextBuffer {
    characters: VecDeque<char>,
    gap_offset: usize,
}

impl TextBuffer {
    pub fn get_character(&self, offset: usize) -> Option<char> {
        let length = self.characters.len();
        let index = offset
            .checked_sub(self.gap_offset)
            .unwrap_or(length - self.gap_offset + offset);
        (offset < length).then(|| self.characters[index])
    }

    /// Returns the range of `text` in the result.
    fn replace_range(&mut self, range: Range<usize>, text: &str) -> Range<usize> {
        match range.start.checked_sub(self.gap_offset) {
            Some(distance) => self.characters.rotate_left(distance),
            None => self.characters.rotate_right(self.gap_offset - range.start),
        }
        self.characters.drain(..range.len());
        let length = self.characters.len();
        self.characters.extend(text.chars());
        self.gap_offset = range.start + self.characters.len() - length;
        range.start..self.gap_offset
    }

    /// Returns the range of `text` in the result, or `None` if the splice is out of range.
    fn apply_splice(
        &mut self,
        offset: u32,
        delete_count: u32,
        text: &str,
        observer: &mut impl ChangeObserver,
    ) -> Option<Range<usize>> {
        let deleted = offset as usize..offset as usize + delete_count as usize;
        let inserted = (deleted.end <= self.characters.len())
            .then(|| self.replace_range(deleted.clone(), text))?;
        observer.shift_offsets(&deleted, &inserted);
        Some(inserted)
    }
}

/// The inverses of the splices since the last diff. Returning to the parent of a fork this way takes
/// no longer than its replay, but a diff reads the deletions of all concurrent forks.
#[derive(Default)]
struct UndoLog {
    /// Each delta, the range of its text, and the text that it deleted.
    splices: Vec<(DeltaId, Range<usize>, String)>,
}

impl UndoLog {
    /// Undoes the last splices that `clock` lacks. Returns the version of `text` if that has changed.
    /// `observer` has already scanned those versions.
    fn undo_splices(
        &mut self,
        graph: &Graph,
        clock: Clock,
        text: &mut TextBuffer,
        observer: &mut impl ChangeObserver,
    ) -> Option<Clock> {
        let mut last_clock = None;
        while let Some((delta, range, deleted)) =
            (self.splices).pop_if(|(delta, ..)| !graph.includes(clock, *delta))
        {
            let changed = text.replace_range(range.clone(), &deleted);
            observer.shift_offsets(&range, &changed);
            last_clock = graph.get_parent_clock(delta);
        }
        last_clock
    }
}

impl<S: Source> Document<S> {
    /// Calls `visit` with each edited file, and the clocks of the heads, forks and merges. Adds the
    /// files that it cannot read to `gaps`.
    pub(super) fn visit_edited_files(
        &mut self,
        gaps: &mut BTreeSet<SearchGap>,
        mut visit: impl FnMut(&mut Self, &EditedFile<'_>, &[Clock]) -> Result<()>,
    ) -> Result<()> {
        let mut versions = Vec::new();
        for branch in self.list_branches() {
            versions.push(self.get_head(&branch)?);
        }
        versions.extend(
            self.index
                .markers
                .iter()
                .map(|&run| self.index.runs[run].get_id().into()),
        );
        let clocks = versions
            .iter()
            .map(|version| self.get_clock(version))
            .collect::<Result<Vec<_>>>()?;
        let (all_deltas, states) = self.list_edited_files(|_, _| true)?;
        let (mut remaining, mut file_count) = (&states[..], MAX_GROUP_FILE_COUNT);
        while !remaining.is_empty() {
            let files = self.load_edited_files(&remaining[..remaining.len().min(file_count)])?;
            file_count = MAX_GROUP_FILE_COUNT.min(2 * files.len());
            let group;
            (group, remaining) = remaining.split_at(files.len());
            // This only fills the cache. An error recurs in the visit of its file.
            self.map_weaves(group, &[all_deltas], |_, _, _, _| Ok(()))
                .ok();
            for file in files {
                let path = file.state.entry.path.clone();
                gaps.extend(match visit(self, &file, &clocks) {
                    Ok(()) => None,
                    Err(Error::MissingBlob(_)) => Some(SearchGap::MissingContent(path)),
                    Err(Error::HistoryTooLong { .. }) => Some(SearchGap::OversizedFile(path)),
                    Err(error) => return Err(error),
                });
            }
        }
        Ok(())
    }

    /// Loads the longest prefix of `states` that fits in the budget, and at least one file. It decodes
    /// each chunk once.
    fn load_edited_files<'a>(&mut self, states: &'a [FileState]) -> Result<Vec<EditedFile<'a>>> {
        let (index, mut records) = (&self.index, Vec::new());
        for (file_index, state) in states.iter().enumerate() {
            let record = index.files.find_record(state.entry.file);
            let runs = record.expect("the file has splices").splice_runs.iter();
            records.extend(runs.map(|&run| (run, file_index)));
        }
        records.sort_unstable();
        let (mut files, mut total_bytes) = (Vec::from_iter(states.iter().map(EditedFile::from)), 0);
        for (run, file_index) in records {
            let (mut id, end_sequence) =
                (index.runs[run].get_id(), index.runs[run].get_end_sequence());
            while id.sequence < end_sequence
                && let Some(file) = files.get_mut(file_index)
            {
                let mut run = self.loader.load_splices(index, id, end_sequence)?;
                run.body.detach();
                let byte_count = RUN_OVERHEAD_BYTES + run.body.get_byte_count();
                id = id.advance_by(run.count);
                file.runs.insert(run.id, run);
                file.byte_count += byte_count;
                total_bytes += byte_count;
                while total_bytes > self.options.memory_budget_bytes / GROUP_BUDGET_DIVISOR {
                    total_bytes -= files.pop().expect("a file has those bytes").byte_count;
                }
            }
        }
        if files.is_empty() {
            files.push(EditedFile::from(&states[0]));
        }
        Ok(files)
    }

    /// Shows `observer` the versions around each splice, and `clocks`. Returns whether a splice
    /// inserts NUL.
    pub(super) fn replay_history(
        &mut self,
        EditedFile { state, runs, .. }: &EditedFile<'_>,
        clocks: &[Clock],
        observer: &mut impl ChangeObserver,
    ) -> Result<bool> {
        let (mut clock, mut has_nul) = (Clock::default(), false);
        let base_text = self.map_weave(state, &[clock], |index, weave, _| {
            Ok(weave.read_text(&index.graph, clock)?)
        })?;
        let mut text = TextBuffer {
            characters: base_text.chars().collect(),
            gap_offset: 0,
        };
        let record = self.index.files.find_record(state.entry.file);
        let has_merges = record.expect("the file has splices").has_concurrent_splices;
        let mut undo_log = UndoLog::default();
        for (mut id, end_sequence) in self.list_splices_by_actor(state) {
            let parents = self
                .index
                .graph
                .get_parent_clock(id)
                .expect("the run was ingested");
            clock = (undo_log.undo_splices(&self.index.graph, parents, &mut text, observer))
                .unwrap_or(clock);
            let splice_count = undo_log.splices.len() + (end_sequence - id.sequence) as usize;
            let is_logged = has_merges && splice_count <= MAX_UNDO_SPLICE_COUNT;
            if self.switch_version(state, &mut text, [clock, parents], observer)? || !is_logged {
                undo_log.splices.clear();
            }
            let graph = &self.index.graph;
            let get_clock = |id| graph.get_delta_clock(id).expect("the run was ingested");
            clock = get_clock(DeltaId::new(id.actor, end_sequence - 1));
            if self.index.revivals.contains_key(&id) {
                self.switch_version(state, &mut text, [parents, clock], observer)?;
                undo_log.splices.clear();
                continue;
            }
            while id.sequence < end_sequence {
                let splices = match runs.get(&id) {
                    Some(run) => run,
                    None => &self.loader.load_splices(&self.index, id, end_sequence)?,
                };
                has_nul |= splices.body.get_text().contains('\0');
                let deltas = (0..).map(|index| id.advance_by(index));
                for (splice, delta) in splices.body.list_splices().zip(deltas) {
                    let offsets = (splice.offset as usize..).take(splice.delete_count as usize);
                    let deleted = is_logged.then(|| {
                        offsets
                            .map_while(|offset| text.get_character(offset))
                            .collect()
                    });
                    match text.apply_splice(
                        splice.offset,
                        splice.delete_count,
                        splice.text,
                        observer,
                    ) {
                        Some(changed) => {
                            undo_log
                                .splices
                                .extend(deleted.map(|deleted| (delta, changed.clone(), deleted)));
                            observer.scan_range(&text, changed, || get_clock(delta))
                        }
                        None => observer.scan_unapplied_text(delta, splice.text),
                    }
                }
                id = id.advance_by(splices.count);
            }
        }
        let mut visited_clocks = FxHashSet::default();
        for &next_clock in clocks
            .iter()
            .filter(|&&clock| has_merges && visited_clocks.insert(clock))
        {
            self.switch_version(state, &mut text, [clock, next_clock], observer)?;
            clock = next_clock;
        }
        Ok(has_nul)
    }

    /// Lists the first ID and the end sequence number of each record of splices. Keeping the records
    /// of an actor together avoids alternating between concurrent versions.
    fn list_splices_by_actor(&self, state: &FileState) -> Vec<(DeltaId, u32)> {
        let index = &self.index;
        let runs = index
            .files
            .find_record(state.entry.file)
            .into_iter()
            .flat_map(|record| record.splice_runs.iter());
        let mut runs = Vec::from_iter(
            runs.map(|&run| (index.runs[run].get_id(), index.runs[run].get_end_sequence())),
        );
        runs.sort_by_cached_key(|(id, _)| (index.graph.get_actor_number(id.actor), id.sequence));
        let mut actors = Vec::from_iter(runs.chunk_by(|left, right| left.0.actor == right.0.actor));
        index.graph.sort_for_replay(&mut actors, |runs| {
            (index.graph.get_parent_clock(runs[0].0)).expect("the run was ingested")
        });
        actors.concat()
    }

    /// Changes `text` from the first of `clocks` to the second, and shows `observer` the changes.
    /// Returns whether there are any.
    fn switch_version(
        &mut self,
        state: &FileState,
        text: &mut TextBuffer,
        clocks: [Clock; 2],
        observer: &mut impl ChangeObserver,
    ) -> Result<bool> {
        let [clock, next_clock] = clocks;
        if clock == next_clock {
            return Ok(false);
        }
        let changes = self.map_weave(state, &clocks, |index, weave, _| {
            Ok(weave.diff_versions(&index.graph, clock, next_clock)?)
        })?;
        let ranges = changes.iter().filter_map(|change| {
            text.apply_splice(change.offset, change.delete_count, &change.text, observer)
        });
        for changed in Vec::from_iter(ranges) {
            observer.scan_range(text, changed, || next_clock);
        }
        Ok(!changes.is_empty())
    }
}
