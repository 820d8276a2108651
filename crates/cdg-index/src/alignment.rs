//! Decides which thread wrote each character that a commit adds to a file.
//!
//! The *weight* of a line is the number of its characters other than whitespace. A thread's version
//! of the file is a candidate if the commit adds a line that the thread wrote. A candidate loses to one
//! that clearly fits better. If those that remain disagree, all are reported. None is reported unless
//! the commit has most of the weight that one of them wrote. A line that a reviewer has *revised* in place
//! gets no link, but counts as committed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_delta::Certainty;
use imara_diff::{Algorithm, Diff, InternedInput};
use rustc_hash::FxHashSet;

use crate::record::{
    Insertion, LineRecord, MAX_QUERY_LINE_COUNT, MIN_RUN_WEIGHT, compute_fingerprint,
    compute_weight, hash_content,
};
use crate::{
    CharacterLink, FileRecord, IMPORT_AUTHOR, ImportedCharacter, Query, deduplicate_links,
};

/// The most lines of either file between two equal lines of one run.
const MAX_GAP_LINE_COUNT: usize = 3;
/// Bounds the time of [`extend_run`] in a repetitive file.
const MAX_EXTENSION_LINE_COUNT: usize = 16;

/// A file as a commit leaves it.
pub struct CommitFile<'a> {
    pub path: &'a str,
    pub text: &'a str,
    /// The indexes of the lines that the commit adds or changes.
    pub added_lines: BTreeSet<usize>,
    /// The committer's Unix time in seconds.
    pub time_s: u64,
    /// The file at a later commit. A thread's work may be spread over the commits up to that one.
    pub later_text: &'a str,
    /// The fingerprints of lines that earlier commits had. A thread's version may still have them.
    pub earlier_fingerprints: Vec<u64>,
}

/// The edits that may have changed a line. A list is empty if that change is older than the commit, or
/// was not recorded.
#[derive(Default)]
pub struct LineLinks {
    /// One list for each character.
    pub columns: Vec<Vec<CharacterLink>>,
    /// The edits that deleted text from the line, and did not change it afterwards.
    pub deletion: Vec<CharacterLink>,
    /// The index of the character at which `deletion` is shown.
    pub deletion_column: usize,
    /// Every edit that deleted text from the line, including those that precede the commit's parent.
    pub shortenings: Vec<ShorteningLink>,
}

#[derive(Clone, Debug)]
pub struct ShorteningLink {
    /// Its certainty is `unknown` if another thread fits as well.
    pub link: CharacterLink,
    /// The [`compute_fingerprint`] of each text that the line has had since. A file with one of those
    /// lines already has the deletion.
    pub result_fingerprints: Vec<u64>,
}

impl LineLinks {
    pub fn is_empty(&self) -> bool {
        self.deletion.is_empty() && self.columns.iter().all(Vec::is_empty)
    }
}

/// An index of a line of the commit's file, and a position in the lines of a record.
type LinePair = (usize, usize);

struct Candidate {
    file: Arc<FileRecord>,
    is_exact: bool,
    is_recorded: bool,
    /// Maps the index of an added line to the index of its record in `file`.
    matches: BTreeMap<usize, usize>,
    /// The weight of the lines that the thread wrote before the commit, and that the commit adds.
    committed_weight: usize,
    /// The weight of the lines that the thread wrote before the commit, and that git never got.
    missing_weight: usize,
    /// The part of `missing_weight` that is in revised lines.
    revised_weight: usize,
}

pub struct Alignment<'a> {
    lines: Vec<&'a str>,
    time_s: u64,
    candidates: Vec<Candidate>,
    /// For each candidate, the indexes of those that clearly fit better.
    better_candidates: Vec<Vec<usize>>,
    /// For each candidate, the indexes of other threads' attempts at the same change that fit as well.
    tied_candidates: Vec<Vec<usize>>,
}

impl<'a> CommitFile<'a> {
    /// Searches for the longest added lines.
    pub fn create_query(&self, project: &str) -> Query {
        let mut fingerprints = self.list_fingerprints(&self.added_lines);
        fingerprints.truncate(MAX_QUERY_LINE_COUNT);
        self.create_line_query(project, fingerprints)
    }

    /// Searches for those of the lines at `line_indexes` that [`Self::create_query`] leaves out.
    pub fn create_remaining_queries(
        &self,
        project: &str,
        line_indexes: &BTreeSet<usize>,
    ) -> Vec<Query> {
        let mut queried = self.list_fingerprints(&self.added_lines);
        queried.truncate(MAX_QUERY_LINE_COUNT);
        let mut fingerprints = self.list_fingerprints(line_indexes);
        fingerprints.retain(|fingerprint| !queried.contains(fingerprint));
        (fingerprints.chunks(MAX_QUERY_LINE_COUNT))
            .map(|chunk| self.create_line_query(project, chunk.to_vec()))
            .collect()
    }

    /// Lists the distinct lines at `line_indexes` that are not blank, longest first.
    fn list_fingerprints(&self, line_indexes: &BTreeSet<usize>) -> Vec<u64> {
        let lines = self.text.split_inclusive('\n').enumerate();
        let selected = lines
            .filter(|(index, _)| line_indexes.contains(index))
            .map(|(_, line)| line.trim());
        let longest = BTreeSet::from_iter(
            selected
                .filter(|line| !line.is_empty())
                .map(|line| (Reverse(line.len()), line)),
        );
        Vec::from_iter(longest.iter().map(|(_, line)| compute_fingerprint(line)))
    }

    fn create_line_query(&self, project: &str, fingerprints: Vec<u64>) -> Query {
        Query::FindFiles {
            project: project.to_owned(),
            path: self.path.to_owned(),
            content_hash: hash_content(self.text),
            fingerprints,
            until_ms: self.time_s.saturating_mul(1000),
        }
    }

    /// `is_recorded` tells whether the thread of a file has recorded the commit.
    pub fn align_files(
        &self,
        files: Vec<FileRecord>,
        is_recorded: impl Fn(&FileRecord) -> bool,
    ) -> Alignment<'a> {
        let lines = Vec::from_iter(self.text.split_inclusive('\n'));
        let fingerprints = Vec::from_iter(lines.iter().copied().map(compute_fingerprint));
        let mut committed = FxHashSet::from_iter(
            self.later_text
                .lines()
                .map(compute_fingerprint)
                .chain(fingerprints.clone())
                .chain(self.earlier_fingerprints.iter().copied()),
        );
        add_imported_lines(&files, &mut committed);
        let mut candidates = Vec::from_iter(files.into_iter().filter_map(|file| {
            self.match_file(is_recorded(&file), file, &fingerprints, &committed)
        }));
        let mut is_superseded = Vec::from_iter(candidates.iter().map(|candidate| {
            candidates
                .iter()
                .any(|other| other.supersedes(candidate, self.time_s))
        }))
        .into_iter();
        candidates.retain(|_| is_superseded.next() == Some(false));
        let list_better = |candidate| {
            (0..candidates.len())
                .filter(|&index| candidates[index].fits_better(candidate))
                .collect()
        };
        let list_tied = |candidate| {
            (0..candidates.len())
                .filter(|&index| candidates[index].is_tied_with(candidate, self.time_s))
                .collect()
        };
        Alignment {
            lines,
            time_s: self.time_s,
            better_candidates: candidates.iter().map(list_better).collect(),
            tied_candidates: candidates.iter().map(list_tied).collect(),
            candidates,
        }
    }

    fn match_file(
        &self,
        is_recorded: bool,
        file: FileRecord,
        fingerprints: &[u64],
        committed: &FxHashSet<u64>,
    ) -> Option<Candidate> {
        let is_exact = file.content_hash == hash_content(self.text);
        let (mut matches, revised_positions) = match is_exact {
            true => (
                file.lines.iter().map(|line| line.index).zip(0..).collect(),
                Vec::new(),
            ),
            false => self.match_lines(&file.lines, fingerprints),
        };
        let revised_lines = revised_positions
            .iter()
            .map(|&position| &file.lines[position]);
        let revised_weight = revised_lines
            .filter(|line| !committed.contains(&line.fingerprint))
            .map(LineRecord::get_weight)
            .sum();
        matches.retain(|index, _| self.added_lines.contains(index));
        let missing = file
            .lines
            .iter()
            .filter(|line| is_written(line, self.time_s) && !committed.contains(&line.fingerprint));
        let missing_weight = missing.map(LineRecord::get_weight).sum();
        let committed_weight = matches
            .values()
            .map(|&position| &file.lines[position])
            .filter(|line| is_written(line, self.time_s))
            .map(LineRecord::get_weight)
            .sum();
        (is_exact || committed_weight > 0).then(|| Candidate {
            file: file.into(),
            is_exact,
            is_recorded,
            matches,
            committed_weight,
            missing_weight,
            revised_weight,
        })
    }

    /// Returns whether the thread of `file` wrote exactly the lines that the commit adds.
    pub fn is_same_change(&self, file: &FileRecord) -> bool {
        let fingerprints = self.text.split_inclusive('\n').map(compute_fingerprint);
        self.has_added_lines(&file.lines, &Vec::from_iter(fingerprints))
    }

    fn has_added_lines(&self, records: &[LineRecord], fingerprints: &[u64]) -> bool {
        let written = records.iter().filter(|line| is_written(line, self.time_s));
        (written.map(|line| Some(&line.fingerprint))).eq(self
            .added_lines
            .iter()
            .map(|&index| fingerprints.get(index)))
    }

    /// Lists the unmatched lines that the commit has revised in place: each is beside one of the ascending
    /// `pairs` in both files, both have added it, and their weights differ by at most a quarter.
    fn list_revised_lines(&self, records: &[LineRecord], pairs: &[LinePair]) -> BTreeSet<LinePair> {
        let lines = Vec::from_iter(self.text.split_inclusive('\n'));
        let mut used_indexes = FxHashSet::from_iter(pairs.iter().map(|pair| pair.0));
        let mut used_positions = FxHashSet::from_iter(pairs.iter().map(|pair| pair.1));
        let neighbors = pairs.iter().flat_map(|&(index, position)| {
            [-1, 1].into_iter().filter_map(move |step| {
                let next = (
                    index.checked_add_signed(step)?,
                    position.checked_add_signed(step)?,
                );
                (records.get(next.1)?.index.abs_diff(records[position].index) == 1).then_some(next)
            })
        });
        let is_revised = |&(index, position): &LinePair| {
            let old_weight = records[position].get_weight();
            let has_similar_weight =
                |line: &&str| 4 * compute_weight(line.chars()).abs_diff(old_weight) <= old_weight;
            self.added_lines.contains(&index)
                && is_written(&records[position], self.time_s)
                && !used_positions.contains(&position)
                && lines.get(index).is_some_and(has_similar_weight)
                && used_indexes.insert(index)
                && used_positions.insert(position)
        };
        neighbors.filter(is_revised).collect()
    }

    /// Returns the equal lines, and the positions of the revised ones.
    fn match_lines(
        &self,
        records: &[LineRecord],
        fingerprints: &[u64],
    ) -> (BTreeMap<usize, usize>, Vec<usize>) {
        // Like the records, the commit's side has only changed lines and their neighbors.
        let is_near_change = |index: &usize| {
            self.added_lines
                .range(index.saturating_sub(2)..=index + 2)
                .next()
                .is_some()
        };
        let indexes = Vec::from_iter((0..fingerprints.len()).filter(is_near_change));
        let mut input = InternedInput::default();
        input.update_before(records.iter().map(|line| line.fingerprint));
        input.update_after(indexes.iter().map(|&index| fingerprints[index]));
        let diff = Diff::compute(Algorithm::Myers, &input);
        let kept_lines = indexes
            .iter()
            .zip(0..)
            .filter(|(_, position)| !diff.is_added(*position))
            .map(|(index, _)| *index);
        let pairs = Vec::from_iter(
            kept_lines.zip((0..records.len()).filter(|&index| !diff.is_removed(index as u32))),
        );
        let is_same_change = self.has_added_lines(records, fingerprints);
        let revised_pairs = self.list_revised_lines(records, &pairs);
        let pairs = Vec::from_iter(BTreeSet::from_iter(
            pairs.iter().chain(&revised_pairs).copied(),
        ));
        // A reviewer may have inserted, deleted or replaced lines inside a block that both have added.
        let runs = pairs.chunk_by(|left, right| {
            let skipped = records.get(left.1 + 1..right.1);
            (left.0 + 1..right.0).all(|index| self.added_lines.contains(&index))
                && skipped.is_some_and(|skipped| {
                    records[left.1].index + skipped.len() + 1 == records[right.1].index
                        && skipped.len().max(right.0 - left.0 - 1) <= MAX_GAP_LINE_COUNT
                        && skipped.iter().all(|line| is_written(line, self.time_s))
                })
        });
        let is_equal = |pair: &&LinePair| !revised_pairs.contains(pair);
        let is_reliable = |run: &[LinePair]| {
            let get_weight = |pair: &LinePair| records[pair.1].get_weight();
            let evidence = [
                is_same_change,
                run.iter().filter(is_equal).map(get_weight).sum::<usize>() >= MIN_RUN_WEIGHT,
                run.iter().filter(|pair| get_weight(pair) > 0).count() > 1,
            ];
            evidence.into_iter().filter(|holds| *holds).count() >= 2
        };
        let (mut matches, mut extended_pairs) = (BTreeMap::new(), Vec::new());
        let mut revised_positions = Vec::new();
        for run in runs {
            let extended_run = extend_run(run, records, fingerprints);
            if is_reliable(&extended_run) {
                matches.extend(run.iter().filter(is_equal).copied());
                revised_positions
                    .extend(run.iter().filter(|pair| !is_equal(pair)).map(|pair| pair.1));
                extended_pairs.extend(extended_run.iter().filter(is_equal));
            }
        }
        let mut matched_positions = FxHashSet::from_iter(matches.values().copied());
        for (index, position) in extended_pairs {
            if !matches.contains_key(&index) && matched_positions.insert(position) {
                matches.insert(index, position);
            }
        }
        (matches, revised_positions)
    }
}

/// Adds to `committed` each line that a thread has imported and changed into a committed one.
fn add_imported_lines(files: &[FileRecord], committed: &mut FxHashSet<u64>) {
    let mut count = 0;
    while std::mem::replace(&mut count, committed.len()) < committed.len() {
        for file in files {
            for line in &file.lines {
                if committed.contains(&line.fingerprint) {
                    let spans = file.list_imported_spans(line.index).iter();
                    let spans = spans.filter(|span| span.weight > 0);
                    committed.extend(spans.map(|span| span.source.fingerprint));
                }
            }
        }
    }
}

/// Adds the equal lines around `run`, which a diff may have paired with their duplicates elsewhere.
/// Each pair has an index in `fingerprints` and one in `records`.
fn extend_run(
    run: &[(usize, usize)],
    records: &[LineRecord],
    fingerprints: &[u64],
) -> Vec<(usize, usize)> {
    let list_neighbors = |start: (usize, usize), step: isize| {
        let find_next = move |&(index, position): &(usize, usize)| {
            let next = (
                index.checked_add_signed(step)?,
                position.checked_add_signed(step)?,
            );
            let record = records.get(next.1)?;
            (record.fingerprint == *fingerprints.get(next.0)?
                && record.index.abs_diff(records[position].index) == 1)
                .then_some(next)
        };
        std::iter::successors(find_next(&start), find_next).take(MAX_EXTENSION_LINE_COUNT)
    };
    let neighbors = list_neighbors(run[0], -1).chain(list_neighbors(run[run.len() - 1], 1));
    run.iter().copied().chain(neighbors).collect()
}

fn is_written(line: &LineRecord, until_s: u64) -> bool {
    line.list_insertions()
        .any(|insertion| insertion.time_s <= until_s)
}

impl Candidate {
    fn get_line(&self, index: usize) -> Option<&LineRecord> {
        Some(&self.file.lines[*self.matches.get(&index)?])
    }

    fn sum_weights(&self, is_selected: impl Fn(usize, &LineRecord) -> bool) -> usize {
        let lines = self
            .matches
            .iter()
            .map(|(&index, &position)| (index, &self.file.lines[position]));
        lines
            .filter(|(index, line)| is_selected(*index, line))
            .map(|(_, line)| line.get_weight())
            .sum()
    }

    /// A candidate for which this is false still competes, because its commit may be partial.
    fn is_mostly_committed(&self) -> bool {
        self.is_exact
            || self.committed_weight + self.revised_weight
                >= 2 * (self.missing_weight - self.revised_weight)
    }

    /// Lines that neither candidate has do not count, because a third thread may have written them.
    /// If `other` wrote more of the commit, its uncommitted lines cannot make it lose.
    fn fits_better(&self, other: &Self) -> bool {
        let compute_error = |own: &Self, other: &Self| {
            own.missing_weight + other.sum_weights(|index, _| own.get_line(index).is_none())
        };
        !other.is_exact
            && (self.is_exact
                || self.committed_weight >= other.committed_weight
                    && 2 * compute_error(self, other) < compute_error(other, self))
    }

    /// Returns whether `other` is a worse attempt at the same change, which explains none of it.
    fn supersedes(&self, other: &Self, time_s: u64) -> bool {
        self.fits_better(other) && self.repeats_change(other, time_s)
    }

    fn is_tied_with(&self, other: &Self, time_s: u64) -> bool {
        self.file.thread != other.file.thread
            && self.repeats_change(other, time_s)
            && !other.fits_better(self)
    }

    /// Returns whether this candidate also wrote most of the committed weight of `other`.
    fn repeats_change(&self, other: &Self, time_s: u64) -> bool {
        let is_shared = |index, line: &LineRecord| {
            is_written(line, time_s)
                && self.get_line(index).is_some_and(|own| {
                    // A line that this thread imported with the other's text, and then changed, is not shared.
                    let get_written_weight = |line: &LineRecord| {
                        line.segments
                            .iter()
                            .filter(|segment| segment.insertion.is_some())
                            .map(|segment| segment.weight)
                            .sum::<usize>()
                    };
                    2 * get_written_weight(own) > get_written_weight(line)
                })
        };
        2 * other.sum_weights(is_shared) > other.sum_weights(|_, line| is_written(line, time_s))
    }
}

impl Alignment<'_> {
    pub fn link_line(&self, line_index: usize) -> LineLinks {
        let line = self.lines.get(line_index).copied().unwrap_or_default();
        let mut claims = vec![BTreeMap::new(); line.chars().count()];
        let (mut deletion_claims, mut deletion_columns) = (BTreeMap::new(), Vec::new());
        for (index, candidate) in self.candidates.iter().enumerate() {
            let Some(record) = candidate.get_line(line_index) else {
                continue;
            };
            // If the whitespace differs, only the other characters correspond.
            let has_same_spacing = record.spacing_hash == hash_content(line) as u32;
            let mut columns = line
                .chars()
                .enumerate()
                .filter(|(_, character)| has_same_spacing || !character.is_whitespace())
                .peekable();
            let mut offset = record.offset;
            for segment in &record.segments {
                let count = if has_same_spacing {
                    segment.length
                } else {
                    segment.weight
                };
                for ((column, _), offset) in columns.by_ref().take(count).zip(offset..) {
                    claims[column].extend(
                        self.create_link(candidate, segment.insertion, offset)
                            .map(|link| (index, link)),
                    );
                }
                if segment.length == 0 {
                    let link = self.create_link(candidate, segment.insertion, offset);
                    deletion_columns
                        .extend(columns.peek().map(|(column, _)| (&candidate.file, *column)));
                    deletion_claims.extend(link.map(|link| (index, link)));
                }
                offset += segment.length as u64;
            }
        }
        let columns = Vec::from_iter(
            claims
                .iter()
                .map(|claims| self.select_links(line_index, claims)),
        );
        let deletion = self.select_links(line_index, &deletion_claims);
        deletion_columns
            .retain(|(file, _)| deletion.iter().any(|link| Arc::ptr_eq(&link.file, file)));
        LineLinks {
            shortenings: self.link_shortenings(line_index, columns.iter().chain([&deletion])),
            columns,
            deletion,
            deletion_column: deletion_columns.first().map_or(0, |(_, column)| *column),
        }
    }

    /// Returns when the first line was written by a thread that has one of the lines at `line_indexes`,
    /// and of whose lines too few are known to be committed.
    pub fn find_uncommitted_start_s(&self, line_indexes: &BTreeSet<usize>) -> Option<u64> {
        let candidates = self.candidates.iter().filter(|candidate| {
            !candidate.is_mostly_committed()
                && (candidate.matches.keys()).any(|index| line_indexes.contains(index))
        });
        let lines = candidates.flat_map(|candidate| &candidate.file.lines);
        (lines.flat_map(LineRecord::list_insertions))
            .map(|insertion| insertion.time_s)
            .min()
    }

    /// Lists, for each character of the line, where git wrote it into the threads that fit best.
    pub fn list_imported_characters(&self, line_index: usize) -> Vec<Vec<ImportedCharacter>> {
        let has_line = |index: &usize| self.candidates[*index].get_line(line_index).is_some();
        let sources = Vec::from_iter(
            (self.candidates.iter().zip(&self.better_candidates))
                .filter(|(candidate, better)| {
                    candidate.is_mostly_committed() && !better.iter().any(has_line)
                })
                .filter_map(|(candidate, _)| {
                    Some((&candidate.file, candidate.get_line(line_index)?))
                }),
        );
        let (line, mut position) = (self.lines.get(line_index).copied().unwrap_or_default(), 0);
        let list_sources = |character: char| {
            let is_whitespace = character.is_whitespace();
            let found = Vec::from_iter(sources.iter().filter_map(|(file, record)| {
                ImportedCharacter::find(file, record.index, position, is_whitespace)
            }));
            position += usize::from(!is_whitespace);
            found
        };
        line.chars().map(list_sources).collect()
    }

    /// Lists the shortenings of the line in the versions to which `links` lead.
    fn link_shortenings<'a>(
        &self,
        line_index: usize,
        links: impl Iterator<Item = &'a Vec<CharacterLink>> + Clone,
    ) -> Vec<ShorteningLink> {
        let mut shortenings = Vec::new();
        for candidate in &self.candidates {
            let is_own = |link: &CharacterLink| Arc::ptr_eq(&link.file, &candidate.file);
            let own_links = links.clone().filter(|links| links.iter().any(is_own));
            let (Some(record), Some(link_count)) = (
                candidate.get_line(line_index),
                own_links.map(Vec::len).min(),
            ) else {
                continue;
            };
            let all = &candidate.file.shortenings;
            let later = &all[all.partition_point(|found| found.line_index < record.index)..];
            for found in later
                .iter()
                .take_while(|found| found.line_index == record.index)
            {
                let Some(mut link) =
                    self.create_link(candidate, Some(found.deletion), record.offset)
                else {
                    continue;
                };
                if link_count > 1 {
                    link.cause.certainty = Certainty::Unknown;
                }
                shortenings.push(ShorteningLink {
                    link,
                    result_fingerprints: found.result_fingerprints.clone(),
                });
            }
        }
        shortenings
    }

    fn create_link(
        &self,
        candidate: &Candidate,
        insertion: Option<Insertion>,
        offset: u64,
    ) -> Option<CharacterLink> {
        let insertion = insertion.filter(|insertion| insertion.time_s <= self.time_s)?;
        let mut cause = candidate.file.causes.get(insertion.cause_index)?.clone();
        // Equal content may have been typed again. Only the thread's record of the commit rules that out.
        if !(candidate.is_exact && candidate.is_recorded) {
            cause.certainty = cause.certainty.max(Certainty::Inferred);
        }
        Some(CharacterLink {
            file: candidate.file.clone(),
            offset,
            delta: insertion.delta,
            depth: insertion.depth,
            time_ms: insertion.time_s * 1000,
            imports: Vec::new(),
            cause,
        })
    }

    fn select_links(
        &self,
        line_index: usize,
        claims: &BTreeMap<usize, CharacterLink>,
    ) -> Vec<CharacterLink> {
        let is_best = |index: usize| {
            !self.better_candidates[index]
                .iter()
                .any(|better| claims.contains_key(better))
        };
        // If a tied candidate has the character from git, it may be older than the commit.
        let is_disputed = |index: usize| {
            self.tied_candidates[index].iter().any(|tied| {
                !claims.contains_key(tied) && self.candidates[*tied].get_line(line_index).is_some()
            })
        };
        let best_claims = claims.iter().filter(|(index, _)| is_best(**index));
        if !best_claims
            .clone()
            .any(|(&index, _)| self.candidates[index].is_mostly_committed() && !is_disputed(index))
        {
            return Vec::new();
        }
        let mut links = Vec::from_iter(best_claims.map(|(_, link)| link.clone()));
        deduplicate_links(&mut links);
        if links
            .iter()
            .any(|link| *link.cause.author == *IMPORT_AUTHOR)
        {
            links.clear();
        }
        links
    }
}
