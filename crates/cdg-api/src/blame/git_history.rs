//! Follows characters through git's history to the threads that wrote them.
//!
//! `git blame` names the commit that last changed a line, and the project index names the threads
//! that fit that commit. A character that the commit did not change continues in its parent.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cdg_delta::Certainty;
use cdg_index::{
    Alignment, Answer, CharacterLink, CommitFile, Coverage, FileRecord, ImportedCharacter,
    LineLinks, Query, ShorteningLink, VersionCommits, compute_fingerprint, deduplicate_links,
};
use cdg_server::admin::AdminClient;
use cdg_worktree::diff::{Replacement, diff_lines, diff_text};

pub(super) const SUBMODULE_MODE: &str = "160000";
/// With more ranges of lines than this, the whole file is blamed.
const MAX_RANGE_COUNT: usize = 256;
/// The largest value of git's `--max-age`.
const MAX_TIME_S: u64 = i32::MAX as u64;
/// How long before the project's first thread a commit is still examined, because its date may be wrong.
const DATE_TOLERANCE_S: u64 = 30 * 24 * 3600;
/// By how much the clocks of a thread and of a later commit may differ.
const CLOCK_TOLERANCE_S: u64 = 24 * 3600;

fn compute_start_time_s(project_start_ms: u64) -> u64 {
    (project_start_ms / 1000).saturating_sub(DATE_TOLERANCE_S)
}

#[derive(Clone)]
pub struct GitCheckout {
    pub root: PathBuf,
}

impl GitCheckout {
    pub fn find(directory: &Path) -> Result<Self> {
        let (root, _) = cdg_worktree::find_checkout(directory)?;
        Ok(Self { root })
    }

    pub fn run_git(&self, arguments: &[&str]) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.read_git_output(arguments)?).into_owned())
    }

    pub(super) fn read_git_output(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let mut command = Command::new("git");
        command.args(["--literal-pathspecs", "-c", "core.quotePath=false"]);
        let output = command
            .current_dir(&self.root)
            .args(arguments)
            .output()
            .context("cannot run git")?;
        ensure!(
            output.status.success(),
            "`git {}` failed: {}",
            arguments[0],
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(output.stdout)
    }

    /// Returns the innermost checked-out submodule that has `file`, or else this checkout, and the file there.
    pub(super) fn enter_submodules(self, file: GitFile) -> Result<(Self, GitFile)> {
        let mut splits = (file.path.match_indices('/'))
            .map(|(index, _)| (&file.path[..index], &file.path[index + 1..]));
        let is_checkout = |directory: &str| self.root.join(directory).join(".git").exists();
        let Some((directory, path)) = splits.find(|(directory, _)| is_checkout(directory)) else {
            return Ok((self, file));
        };
        let entry = match &file.commit {
            Some(commit) => self.run_git(&["ls-tree", commit, "--", directory])?,
            None => self.run_git(&["ls-files", "--stage", "--", directory])?,
        };
        if !entry.starts_with(SUBMODULE_MODE) {
            return Ok((self, file));
        }
        let file = GitFile {
            commit: (file.commit.as_ref()).and(entry.split_whitespace().nth(2).map(str::to_owned)),
            path: path.to_owned(),
        };
        let root = self.root.join(directory);
        Self { root }.enter_submodules(file)
    }

    pub fn read_file(&self, file: &GitFile) -> Result<String> {
        match &file.commit {
            Some(commit) => self.run_git(&[
                "cat-file",
                "blob",
                "--end-of-options",
                &format!("{commit}:{}", file.path),
            ]),
            None => std::fs::read_to_string(self.root.join(&file.path))
                .with_context(|| format!("cannot read {:?} as text", file.path)),
        }
    }

    /// Reads `file` and its `parent` concurrently, because starting git takes most of the time.
    pub fn read_versions(&self, file: &GitFile, parent: Option<&GitFile>) -> Result<[String; 2]> {
        std::thread::scope(|scope| {
            let old_text =
                scope.spawn(|| parent.map_or(Ok(String::new()), |parent| self.read_file(parent)));
            Ok([
                self.read_file(file)?,
                old_text.join().expect("the read does not panic")?,
            ])
        })
    }

    /// Lists the fingerprints of the lines that commits since `time_s` have added to `file`, or removed.
    fn list_changed_lines(&self, file: &GitFile, time_s: u64) -> Result<Vec<u64>> {
        let patches = self.run_git(&[
            "log",
            "--follow",
            "--format=",
            "--unified=0",
            "--no-color",
            "--no-ext-diff",
            "--no-textconv",
            "--no-show-signature",
            &format!("--max-age={}", time_s.min(MAX_TIME_S)),
            file.commit.as_deref().unwrap_or("HEAD"),
            "--",
            &file.path,
        ])?;
        let lines = patches
            .lines()
            .filter_map(|line| line.strip_prefix(['+', '-']));
        Ok(lines.map(compute_fingerprint).collect())
    }

    /// Returns whether one of `commits` is `ancestor`, or descends from it. Unknown commits do not.
    fn has_descendant(&self, ancestor: &str, commits: &[Arc<str>]) -> Result<bool> {
        let mut arguments = vec![
            "rev-list",
            "--ignore-missing",
            "--max-count=1",
            ancestor,
            "--not",
        ];
        let is_object_id = |commit: &&str| commit.bytes().all(|byte| byte.is_ascii_hexdigit());
        arguments.extend(commits.iter().map(|commit| &**commit).filter(is_object_id));
        arguments.push("--");
        Ok(self.run_git(&arguments)?.is_empty())
    }

    pub fn resolve_commit(&self, revision: &str) -> Result<String> {
        let commit = self.run_git(&[
            "rev-parse",
            "--verify",
            "--end-of-options",
            &format!("{revision}^{{commit}}"),
        ]);
        Ok(commit
            .with_context(|| format!("unknown git revision {revision:?}"))?
            .trim()
            .to_owned())
    }
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct GitFile {
    /// `None` for the file on disk.
    pub commit: Option<String>,
    pub path: String,
}

/// The indexes of a line, and of a Unicode scalar value in it.
pub type Position = (usize, usize);

#[derive(Clone, Default)]
pub struct Finding {
    /// The commit that added the character, or a later one that changed its line.
    pub commit: Option<String>,
    /// Higher for a later commit.
    pub commit_rank: usize,
    /// Empty if the character was not recorded. With several, all fit equally well.
    pub links: Vec<CharacterLink>,
    /// The latest deletion of a part of the character's line, with its commit.
    pub line_deletion: Option<Box<Finding>>,
    /// In a `line_deletion`: whether the deleted text was at this character.
    pub is_adjacent: bool,
    /// The deletions from the character's line, by the commit in which they were found. One character
    /// of a line has those of a commit.
    pub shortenings: Vec<(Option<String>, ShorteningLink)>,
}

impl Finding {
    /// Lists the links of the character and of its line's deletions. One of several is `unknown`.
    pub fn list_certain_links(&self) -> impl Iterator<Item = (&CharacterLink, Certainty)> {
        let findings = [self].into_iter().chain(self.line_deletion.as_deref());
        let links = findings.flat_map(|finding| {
            finding.links.iter().map(|link| match finding.links.len() {
                1 => (link, link.cause.certainty),
                _ => (link, Certainty::Unknown),
            })
        });
        let shortenings = self.shortenings.iter().map(|(_, found)| &found.link);
        links.chain(shortenings.map(|link| (link, link.cause.certainty)))
    }

    pub fn list_links(&self) -> impl Iterator<Item = &CharacterLink> {
        let deletion_links = self
            .line_deletion
            .iter()
            .flat_map(|deletion| &deletion.links);
        self.links.iter().chain(deletion_links)
    }
}

/// The index's records for one version of a file.
#[derive(Default)]
struct Records {
    files: Vec<FileRecord>,
    commits: Vec<VersionCommits>,
}

impl Records {
    fn find_commits(&self, file: &FileRecord) -> Option<&VersionCommits> {
        self.commits.iter().find(|commits| commits.describes(file))
    }

    /// `file` is that of `commit`.
    fn align_files<'a>(&self, file: &CommitFile<'a>, commit: &str) -> Alignment<'a> {
        let is_recorded = |file: &FileRecord| {
            self.find_commits(file)
                .is_some_and(|commits| commits.is_recorded(commit))
        };
        file.align_files(self.files.clone(), is_recorded)
    }
}

fn link_lines(
    alignment: &Alignment<'_>,
    line_indexes: &BTreeSet<usize>,
) -> BTreeMap<usize, LineLinks> {
    line_indexes
        .iter()
        .map(|&index| (index, alignment.link_line(index)))
        .collect()
}

fn has_unlinked_character(links: &LineLinks) -> bool {
    links.columns.iter().any(Vec::is_empty)
}

/// Lists the lines that `is_missing` selects by the links of their characters.
fn select_lines(
    links: &BTreeMap<usize, LineLinks>,
    is_missing: impl Fn(&LineLinks) -> bool,
) -> BTreeSet<usize> {
    links
        .iter()
        .filter(|(_, links)| is_missing(links))
        .map(|(index, _)| *index)
        .collect()
}

/// Lists the indexes of the lines of `text` from which more than whitespace was deleted.
pub fn list_shortened_lines(old_text: &str, text: &str) -> BTreeSet<usize> {
    let (mut line_indexes, mut line_index, mut offset) = (BTreeSet::new(), 0, 0);
    for Replacement { old, new } in diff_text(old_text, text) {
        line_index += text[offset..new.start].matches('\n').count();
        offset = new.start;
        let deleted = &old_text[old.clone()];
        let is_whole_lines =
            deleted.ends_with('\n') && (old.start == 0 || old_text[..old.start].ends_with('\n'));
        if !is_whole_lines && !deleted.trim().is_empty() && text[new].trim().is_empty() {
            line_indexes.insert(line_index);
        }
    }
    line_indexes
}

/// The characters that `git blame` assigns to one commit.
struct Change {
    time_s: u64,
    parent: Option<GitFile>,
    /// Each with the index of its finding.
    positions: Vec<(Position, usize)>,
}

pub struct HistoryTracer {
    checkout: GitCheckout,
    client: AdminClient,
    pub project: String,
    pub is_project_empty: bool,
    pub coverage: Coverage,
    /// Commits before this Unix time are older than every thread of the project.
    start_time_s: u64,
    /// Versions that the caller has read already. Starting git again would take most of the time.
    pub known_texts: BTreeMap<GitFile, String>,
}

impl HistoryTracer {
    pub fn new(checkout: GitCheckout, client: AdminClient, project: String) -> Self {
        Self {
            checkout,
            client,
            project,
            coverage: Coverage::default(),
            is_project_empty: false,
            start_time_s: 0,
            known_texts: BTreeMap::new(),
        }
    }

    /// Makes even the first `git blame` stop at the start of the project's first thread.
    pub fn fetch_start_time(&mut self) -> Result<()> {
        let query = Query::FindFiles {
            project: self.project.clone(),
            path: String::new(),
            content_hash: 0,
            fingerprints: Vec::new(),
            until_ms: 0,
        };
        self.start_time_s = self
            .run_query(&query)?
            .project_start_ms
            .map_or(MAX_TIME_S, compute_start_time_s);
        Ok(())
    }

    /// Returns a finding for each of the `positions` in `text`, which is the content of `file`.
    pub fn trace_positions(
        &mut self,
        file: GitFile,
        text: &str,
        positions: Vec<Option<Position>>,
    ) -> Result<Vec<Finding>> {
        self.trace_selected_positions(file, text, positions, |_, _| true)
    }

    /// As [`Self::trace_positions`], but stops at a commit for which `is_selected(index, commit)` is false.
    /// It must then be false for that commit's ancestors too.
    pub fn trace_selected_positions(
        &mut self,
        file: GitFile,
        text: &str,
        positions: Vec<Option<Position>>,
        is_selected: impl Fn(usize, &str) -> bool,
    ) -> Result<Vec<Finding>> {
        let mut findings = vec![Finding::default(); positions.len()];
        // Latest commit first, so that each commit is examined once.
        let mut queue = BTreeMap::new();
        self.blame_positions(
            &file,
            (0..)
                .zip(positions)
                .filter_map(|(index, position)| Some((position?, index)))
                .collect(),
            &mut queue,
        )?;
        let mut commit_rank = usize::MAX;
        while let Some(((_, file), mut change)) = queue.pop_last() {
            let commit = file.commit.as_deref().unwrap_or_default();
            change
                .positions
                .retain(|(_, index)| is_selected(*index, commit));
            if change.positions.is_empty() {
                continue;
            }
            commit_rank -= 1;
            for (_, index) in &change.positions {
                let finding = &mut findings[*index];
                // Before the start time, `git blame` names only the commit at which it has stopped.
                if finding.commit.is_none() || change.time_s >= self.start_time_s {
                    finding.commit.clone_from(&file.commit);
                }
                finding.commit_rank = commit_rank;
            }
            let mut unchanged = self.examine_change(&file, &change, text, &mut findings)?;
            if let Some(parent) = &change.parent {
                let commit = parent.commit.as_deref().unwrap_or_default();
                unchanged.retain(|(_, index)| is_selected(*index, commit));
                self.blame_positions(parent, unchanged, &mut queue)?;
            }
        }
        // A shard that did not answer may have a thread that fits better.
        if !self.coverage.missing_shards.is_empty() {
            let links = findings.iter_mut().flat_map(|finding| {
                let deletions = finding.line_deletion.iter_mut();
                (finding.links.iter_mut())
                    .chain(deletions.flat_map(|deletion| &mut deletion.links))
                    .chain(
                        finding
                            .shortenings
                            .iter_mut()
                            .map(|(_, found)| &mut found.link),
                    )
            });
            for link in links.filter(|link| link.cause.certainty == Certainty::Inferred) {
                link.cause.certainty = Certainty::Unknown;
            }
        }
        Ok(findings)
    }

    fn blame_positions(
        &self,
        file: &GitFile,
        positions: Vec<(Position, usize)>,
        queue: &mut BTreeMap<(u64, GitFile), Change>,
    ) -> Result<()> {
        let mut lines = BTreeMap::<usize, Vec<_>>::new();
        for ((line, column), index) in positions {
            lines.entry(line + 1).or_default().push((column, index));
        }
        let numbers = Vec::from_iter(lines.keys().copied());
        let ranges = numbers.chunk_by(|left, right| left + 1 == *right);
        let mut options =
            Vec::from_iter(ranges.map(|range| format!("-L{},+{}", range[0], range.len())));
        match options.len() {
            0 => return Ok(()),
            1..=MAX_RANGE_COUNT => {}
            _ => options.clear(),
        }
        options.extend((self.start_time_s > 0).then(|| format!("--max-age={}", self.start_time_s)));
        options.extend(
            file.commit
                .iter()
                .cloned()
                .chain(["--".into(), file.path.clone()]),
        );
        let command = [
            "blame",
            "--line-porcelain",
            "--no-textconv",
            "--ignore-revs-file=",
        ]
        .into_iter();
        let output = self.checkout.run_git(&Vec::from_iter(
            command.chain(options.iter().map(String::as_str)),
        ));
        if output.is_err()
            && file.commit.is_none()
            && self
                .checkout
                .run_git(&["ls-files", "--", &file.path])?
                .is_empty()
        {
            return Ok(());
        }
        let output = output?;
        for entry in Vec::from_iter(output.lines()).split_inclusive(|line| line.starts_with('\t')) {
            let (file, change, [old_number, number]) =
                parse_blame_entry(entry).context("cannot parse the output of `git blame`")?;
            let positions = lines.remove(&number).into_iter().flatten();
            let positions =
                Vec::from_iter(positions.map(|(column, index)| ((old_number - 1, column), index)));
            if !positions.is_empty() {
                queue
                    .entry((change.time_s, file))
                    .or_insert(change)
                    .positions
                    .extend(positions);
            }
        }
        Ok(())
    }

    /// Fills in `findings`, and returns the positions in the parent of the characters that are older.
    fn examine_change(
        &mut self,
        file: &GitFile,
        change: &Change,
        later_text: &str,
        findings: &mut [Finding],
    ) -> Result<Vec<(Position, usize)>> {
        if change.time_s < self.start_time_s {
            return Ok(Vec::new());
        }
        let find_text = |file: &GitFile| self.known_texts.get(file).cloned();
        let [text, old_text] = match (
            find_text(file),
            change
                .parent
                .as_ref()
                .map_or(Some(String::new()), find_text),
        ) {
            (Some(text), Some(old_text)) => [text, old_text],
            _ => self.checkout.read_versions(file, change.parent.as_ref())?,
        };
        let [old_lines, lines] =
            [&old_text, &text].map(|text| Vec::from_iter(text.split_inclusive('\n')));
        let blamed_lines = BTreeSet::from_iter(change.positions.iter().map(|((line, _), _)| *line));
        let added_lines = diff_lines(&old_lines, &lines)
            .into_iter()
            .flat_map(|hunk| hunk.new)
            .chain(blamed_lines.clone())
            .collect();
        let mut commit_file = CommitFile {
            path: &file.path,
            text: &text,
            added_lines,
            time_s: change.time_s,
            later_text,
            earlier_fingerprints: Vec::new(),
        };
        let mut records = Records::default();
        if file.commit.is_some() {
            let answer = self.run_query(&commit_file.create_query(&self.project))?;
            if answer.coverage.missing_shards.is_empty() {
                self.start_time_s = answer
                    .project_start_ms
                    .map_or(change.time_s, compute_start_time_s);
            }
            self.is_project_empty =
                answer.project_start_ms.is_none() && answer.coverage.format_warning().is_none();
            self.add_records(file, &mut records, answer);
        }
        let commit = file.commit.as_deref().unwrap_or_default();
        let mut alignment = records.align_files(&commit_file, commit);
        let mut links = link_lines(&alignment, &blamed_lines);
        if file.commit.is_some() && !self.is_project_empty {
            // In a squash, the longest lines may all be from other threads.
            let unlinked_lines = select_lines(&links, has_unlinked_character);
            let record_count = records.files.len();
            for query in commit_file.create_remaining_queries(&self.project, &unlinked_lines) {
                let answer = self.run_query(&query)?;
                self.add_records(file, &mut records, answer);
            }
            if records.files.len() > record_count {
                alignment = records.align_files(&commit_file, commit);
                links = link_lines(&alignment, &blamed_lines);
            }
            // A thread's other lines may have been committed before, and changed since.
            let unlinked_lines = select_lines(&links, LineLinks::is_empty);
            if let Some(parent) = &change.parent
                && let Some(start_s) = alignment.find_uncommitted_start_s(&unlinked_lines)
            {
                let start_s = start_s.saturating_sub(CLOCK_TOLERANCE_S);
                commit_file.earlier_fingerprints =
                    self.checkout.list_changed_lines(parent, start_s)?;
                alignment = records.align_files(&commit_file, commit);
                links.extend(link_lines(&alignment, &unlinked_lines));
            }
            self.link_imported_characters(&alignment, &old_lines, change.time_s, &mut links)?;
            let unlinked_lines = select_lines(&links, LineLinks::is_empty);
            if !unlinked_lines.is_empty() {
                links.extend(self.link_without_date(file, commit_file, &unlinked_lines)?);
            }
        }
        let (shortened_lines, mut unlinked) = (list_shortened_lines(&old_text, &text), Vec::new());
        for &((line, column), index) in &change.positions {
            let LineLinks {
                columns,
                deletion,
                deletion_column,
                shortenings,
            } = links.get_mut(&line).expect("each blamed line is linked");
            let finding = &mut findings[index];
            finding.shortenings.extend(
                shortenings
                    .drain(..)
                    .map(|found| (file.commit.clone(), found)),
            );
            // Git's diff lacks the deletion if one commit has both the line and the edit that shortened it.
            let is_shortened = shortened_lines.contains(&line) || !deletion.is_empty();
            if finding.line_deletion.is_none() && is_shortened {
                finding.line_deletion = Some(Box::new(Finding {
                    commit: file.commit.clone(),
                    commit_rank: finding.commit_rank,
                    links: deletion.clone(),
                    is_adjacent: column == *deletion_column,
                    ..Finding::default()
                }));
            }
            // A checkout may have added a carriage return to the line.
            let column = column.min(columns.len().saturating_sub(1));
            finding.links = columns.get(column).cloned().unwrap_or_default();
            unlinked.extend(finding.links.is_empty().then_some(((line, column), index)));
        }
        Ok(map_to_old_text(&old_text, &text, unlinked))
    }

    /// Links the characters that a thread has from a commit which the history lacks, as after a squash.
    /// A character from one of the parent's `old_lines` continues there instead.
    fn link_imported_characters(
        &mut self,
        alignment: &Alignment<'_>,
        old_lines: &[&str],
        time_s: u64,
        links: &mut BTreeMap<usize, LineLinks>,
    ) -> Result<()> {
        let mut pending = Vec::new();
        for line in select_lines(links, has_unlinked_character) {
            for (column, sources) in alignment
                .list_imported_characters(line)
                .into_iter()
                .enumerate()
            {
                if links[&line].columns[column].is_empty() {
                    pending.extend(
                        sources
                            .into_iter()
                            .map(|source| ((line, column), source, Vec::new())),
                    );
                }
            }
        }
        let old_fingerprints = LazyCell::new(|| {
            BTreeSet::from_iter(old_lines.iter().copied().map(compute_fingerprint))
        });
        let mut visited = BTreeSet::new();
        while !pending.is_empty() {
            pending.retain(|(position, source, _)| {
                !old_fingerprints.contains(&source.get_fingerprint())
                    && visited.insert((*position, source.clone()))
            });
            let (sources, mut files) = (pending.iter().map(|(_, source, _)| source), Vec::new());
            for query in ImportedCharacter::create_queries(sources, &self.project, time_s) {
                files.extend(self.run_query(&query)?.files.into_iter().map(Arc::new));
            }
            for ((line, column), source, mut imports) in std::mem::take(&mut pending) {
                imports.push(source.get_import());
                let (found, earlier) = source.link_to_files(&files, time_s, &imports);
                let own = &mut links.get_mut(&line).expect("it was selected").columns[column];
                own.extend(found);
                deduplicate_links(own);
                pending.extend(
                    earlier
                        .into_iter()
                        .map(|source| ((line, column), source, imports.clone())),
                );
            }
        }
        Ok(())
    }

    /// Links lines to the threads that made exactly this change after the commit's date, which a rebase
    /// or a wrong clock can set back. Ancestry takes the date's role: such a thread never had the commit.
    fn link_without_date(
        &mut self,
        file: &GitFile,
        mut commit_file: CommitFile<'_>,
        line_indexes: &BTreeSet<usize>,
    ) -> Result<BTreeMap<usize, LineLinks>> {
        let (commit, commit_time_s) = (
            file.commit.as_deref().unwrap_or_default(),
            commit_file.time_s,
        );
        commit_file.time_s = u64::MAX;
        let mut records = Records::default();
        let answer = self.run_query(&commit_file.create_query(&self.project))?;
        self.add_records(file, &mut records, answer);
        for record in std::mem::take(&mut records.files) {
            if record.has_edit_after(commit_time_s)
                && (record.has_content(commit_file.text) || commit_file.is_same_change(&record))
                && let Some(commits) = records.find_commits(&record)
                && !self.checkout.has_descendant(commit, &commits.checked_out)?
            {
                records.files.push(record);
            }
        }
        Ok(link_lines(
            &records.align_files(&commit_file, commit),
            line_indexes,
        ))
    }

    /// Adds the files of `answer` to `records` that are new, and may be versions of `file`.
    fn add_records(&self, file: &GitFile, records: &mut Records, answer: Answer) {
        records.commits.extend(answer.commits);
        let (records, mut found) = (&mut records.files, answer.files);
        found.retain(|new| {
            !records.iter().any(|old| {
                (&old.thread, &old.path, &old.version) == (&new.thread, &new.path, &new.version)
            })
        });
        // Another path counts only if the file may have been renamed from it.
        let paths = BTreeSet::from_iter(found.iter().map(|record| record.path.to_string()));
        for path in paths.into_iter().filter(|path| *path != file.path) {
            let other = GitFile {
                path,
                ..file.clone()
            };
            if self.checkout.read_file(&other).is_ok() {
                found.retain(|record| *record.path != *other.path);
            }
        }
        records.append(&mut found);
    }

    pub fn run_query(&mut self, query: &Query) -> Result<Answer> {
        let answer = self.client.query_index(query)?;
        self.add_coverage(&answer.coverage);
        Ok(answer)
    }

    pub fn add_coverage(&mut self, other: &Coverage) {
        let coverage = &mut self.coverage;
        coverage.missing_shards.extend(&other.missing_shards);
        coverage.pending_thread_count = coverage
            .pending_thread_count
            .max(other.pending_thread_count);
    }
}

/// Also returns the line's numbers in the blamed commit and in the given file.
fn parse_blame_entry(lines: &[&str]) -> Option<(GitFile, Change, [usize; 2])> {
    let find_field = |name: &str| lines.iter().find_map(|line| line.strip_prefix(name));
    let create_file = |(commit, path): (&str, &str)| GitFile {
        commit: commit
            .contains(|digit| digit != '0')
            .then(|| commit.to_owned()),
        // Git quotes a path with a quote, a backslash or a tab as JSON does.
        path: serde_json::from_str(path).unwrap_or_else(|_| path.to_owned()),
    };
    let mut header = lines.first()?.split(' ');
    let file = create_file((header.next()?, find_field("filename ")?));
    let change = Change {
        time_s: find_field("committer-time ")?.parse().ok()?,
        parent: find_field("previous ")
            .and_then(|field| field.split_once(' '))
            .map(create_file),
        positions: Vec::new(),
    };
    Some((
        file,
        change,
        [header.next()?.parse().ok()?, header.next()?.parse().ok()?],
    ))
}

/// Lists the position and the byte offset of each character of `text`.
pub fn list_positions(text: &str) -> Vec<(Position, usize)> {
    let mut next = (0, 0);
    let locate_character = |(offset, character)| {
        let (line, column) = next;
        next = if character == '\n' {
            (line + 1, 0)
        } else {
            (line, column + 1)
        };
        ((line, column), offset)
    };
    text.char_indices().map(locate_character).collect()
}

/// Drops the `positions` of the characters that `old_text` lacks.
pub fn map_to_old_text(
    old_text: &str,
    text: &str,
    positions: Vec<(Position, usize)>,
) -> Vec<(Position, usize)> {
    if positions.is_empty() {
        return positions;
    }
    let (replacements, old_characters, characters) = (
        diff_text(old_text, text),
        list_positions(old_text),
        list_positions(text),
    );
    let map_position = |(position, index)| {
        let offset = characters[characters
            .binary_search_by_key(&position, |character| character.0)
            .ok()?]
        .1;
        let old_offset = match replacements
            [..replacements.partition_point(|replacement| replacement.new.start <= offset)]
            .last()
        {
            Some(replacement) => replacement.old.end + offset.checked_sub(replacement.new.end)?,
            None => offset,
        };
        Some((
            old_characters[old_characters
                .binary_search_by_key(&old_offset, |character| character.1)
                .ok()?]
            .0,
            index,
        ))
    };
    positions.into_iter().filter_map(map_position).collect()
}
