//! Maps the hunks between two git commits to the prompts that wrote them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use cdg_client::sync::ServerConfig;
use cdg_delta::Certainty;
use cdg_index::{Coverage, compute_fingerprint};
use cdg_server::admin::AdminClient;
use cdg_worktree::diff::{Replacement, diff_lines, diff_text};
use rayon::prelude::*;
use serde::Serialize;

use super::committed::{
    REQUEST_TIMEOUT, fetch_messages, get_message_key, list_message_chain, report_empty_project,
    select_project,
};
use super::git_history::{
    Finding, GitCheckout, GitFile, HistoryTracer, Position, SUBMODULE_MODE, list_positions,
    list_shortened_lines,
};
use super::options::BlameOptions;
use super::prompts::{PromptList, PromptView};

/// The work for a file mostly waits for git and the cluster.
const THREAD_COUNT: usize = 16;

#[derive(Serialize)]
pub struct Review {
    /// The merge base of the two revisions.
    pub base: String,
    pub head: String,
    pub files: Vec<FileReview>,
    /// In the order of their first hunks.
    pub prompts: Vec<PromptView>,
    pub coverage: Coverage,
    /// The project that was searched, and whether it has no indexed thread, as when its name is wrong.
    pub project: String,
    pub is_project_empty: bool,
}

#[derive(Serialize)]
pub struct FileReview {
    pub path: String,
    /// Set if the file was renamed.
    pub old_path: Option<String>,
    /// `added`, `modified`, `renamed`, `deleted`, `binary` or `submodule`. The last three have no hunks.
    pub status: &'static str,
    pub hunks: Vec<HunkReview>,
    /// The old and the new blob, if one of its names is not UTF-8. No thread can have such a file.
    #[serde(skip)]
    unnamed_blobs: Option<[String; 2]>,
}

#[derive(Serialize)]
pub struct HunkReview {
    /// The first line in the head, from 1. Without lines, it is the one that follows the removed ones.
    pub line: usize,
    pub line_count: usize,
    pub removed_line_count: usize,
    pub prompts: Vec<HunkPrompt>,
    /// Whether no recorded edit explains one of its changes.
    pub has_unrecorded_text: bool,
}

#[derive(Serialize)]
pub struct HunkPrompt {
    /// An index of [`Review::prompts`].
    pub index: usize,
    /// The highest of its edits in the hunk.
    pub certainty: Certainty,
}

struct TracedHunk {
    lines: Replacement,
    findings: Vec<Finding>,
    has_unrecorded_text: bool,
}

/// `range` is `BASE..HEAD`, `BASE...HEAD` or `BASE`. As in a pull request, the changes start at their merge base.
pub fn review_commits(
    checkout: &GitCheckout,
    config: &ServerConfig,
    range: &str,
    options: &BlameOptions<'_>,
) -> Result<Review> {
    let (base, head) = (range.split_once("...").or(range.split_once(".."))).unwrap_or((range, ""));
    let [base, head] = [base, head]
        .map(|name| checkout.resolve_commit(if name.is_empty() { "HEAD" } else { name }));
    let (base, head) = (base?, head?);
    let base = (checkout.run_git(&["merge-base", &base, &head]))
        .with_context(|| format!("the revisions of {range:?} have no common ancestor; a shallow clone needs `git fetch --unshallow`"))?
        .trim()
        .to_owned();
    let project = select_project(checkout, options)?;
    let open_tracer = || -> Result<_> {
        let client = AdminClient::new(config.clone(), REQUEST_TIMEOUT)?;
        Ok(HistoryTracer::new(
            checkout.clone(),
            client,
            project.clone(),
        ))
    };
    let commits = checkout.run_git(&["rev-list", &format!("{base}..{head}")])?;
    let commits = BTreeSet::from_iter(commits.lines().map(str::to_owned));
    let mut files = list_changed_files(checkout, &base, &head)?;
    let group_length = files.len().div_ceil(THREAD_COUNT).max(1);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(THREAD_COUNT)
        .build()?;
    let groups: Vec<_> = pool.install(|| {
        let trace_group = |group: &mut [FileReview]| {
            let mut tracer = open_tracer()?;
            let hunks = group
                .iter_mut()
                .map(|file| trace_file(checkout, &mut tracer, [&base, &head], &commits, file));
            Ok((
                hunks.collect::<Result<Vec<_>>>()?,
                tracer.coverage,
                tracer.is_project_empty,
            ))
        };
        files
            .par_chunks_mut(group_length)
            .map(trace_group)
            .collect::<Result<_>>()
    })?;

    let (mut tracer, mut traced_files) = (open_tracer()?, Vec::new());
    for (hunks, coverage, is_project_empty) in groups {
        traced_files.extend(hunks);
        tracer.add_coverage(&coverage);
        tracer.is_project_empty |= is_project_empty;
    }
    if tracer.is_project_empty {
        report_empty_project(&project, options.warn);
    }
    let findings = traced_files
        .iter()
        .flatten()
        .flat_map(|hunk| &hunk.findings);
    let keys = findings
        .flat_map(Finding::list_certain_links)
        .map(|(link, _)| get_message_key(link));
    let messages = fetch_messages(&mut tracer, keys.collect(), options.warn)?;
    let (mut prompts, mut missing_threads) = (PromptList::new(options.web_url), BTreeSet::new());
    for (file, hunks) in files.iter_mut().zip(traced_files) {
        for TracedHunk {
            lines,
            findings,
            mut has_unrecorded_text,
        } in hunks
        {
            let links = findings.iter().flat_map(Finding::list_certain_links);
            let causes = BTreeSet::from_iter(
                links.map(|(link, certainty)| (certainty, get_message_key(link))),
            );
            let mut certainties = BTreeMap::new();
            for (certainty, (thread, message)) in causes {
                let chain = list_message_chain(&messages, &thread, message);
                if let Some(index) = prompts.add_chain(&thread, chain.into_iter(), certainty) {
                    certainties.entry(index).or_insert(certainty);
                } else {
                    has_unrecorded_text = true;
                    missing_threads.insert(thread);
                }
            }
            file.hunks.push(HunkReview {
                line: lines.new.start + 1,
                line_count: lines.new.len(),
                removed_line_count: lines.old.len(),
                prompts: Vec::from_iter(
                    certainties
                        .into_iter()
                        .map(|(index, certainty)| HunkPrompt { index, certainty }),
                ),
                has_unrecorded_text,
            });
        }
    }
    for thread in missing_threads {
        (options.warn)(&format!(
            "the project index lacks messages of thread {thread:?}, which may be deleted or not uploaded; its changes are listed as not recorded"
        ));
    }
    Ok(Review {
        base,
        head,
        files,
        prompts: prompts.prompts,
        coverage: tracer.coverage,
        project,
        is_project_empty: tracer.is_project_empty,
    })
}

fn list_changed_files(checkout: &GitCheckout, base: &str, head: &str) -> Result<Vec<FileReview>> {
    let output = checkout.read_git_output(&["diff-tree", "-r", "-z", "-M", base, head])?;
    let fields = output
        .split(|byte| *byte == 0)
        .filter(|field| !field.is_empty());
    let (mut fields, mut files) = (fields.map(String::from_utf8_lossy), Vec::new());
    while let Some(header) = fields.next() {
        let mut parse_entry = || {
            let mut has_invalid_name = false;
            let mut read_path = || {
                let path = fields.next()?;
                has_invalid_name |= matches!(path, Cow::Owned(_));
                Some(path.into_owned())
            };
            let change = header.rsplit(' ').next()?.chars().next()?;
            let old_path = if change == 'R' { read_path() } else { None };
            let status = match change {
                'D' => "deleted",
                _ if header[1..]
                    .split(' ')
                    .take(2)
                    .any(|mode| mode == SUBMODULE_MODE) =>
                {
                    "submodule"
                }
                'A' => "added",
                'R' => "renamed",
                _ => "modified",
            };
            let mut blobs = header.split(' ').skip(2).map(str::to_owned);
            Some(FileReview {
                path: read_path()?,
                old_path,
                status,
                hunks: Vec::new(),
                unnamed_blobs: has_invalid_name.then_some([blobs.next()?, blobs.next()?]),
            })
        };
        files.push(parse_entry().context("cannot parse the output of `git diff-tree`")?);
    }
    Ok(files)
}

fn trace_file(
    checkout: &GitCheckout,
    tracer: &mut HistoryTracer,
    [base, head]: [&str; 2],
    commits: &BTreeSet<String>,
    review: &mut FileReview,
) -> Result<Vec<TracedHunk>> {
    if matches!(review.status, "deleted" | "submodule") {
        return Ok(Vec::new());
    }
    let create_file = |commit: &str, path: &String| GitFile {
        commit: Some(commit.to_owned()),
        path: path.clone(),
    };
    let file = create_file(head, &review.path);
    let old_file = (review.status != "added")
        .then(|| create_file(base, review.old_path.as_ref().unwrap_or(&review.path)));
    let read_blob = |blob: &str| checkout.run_git(&["cat-file", "blob", blob]);
    let [text, old_text] = match &review.unnamed_blobs {
        Some([_, blob]) if old_file.is_none() => [read_blob(blob)?, String::new()],
        Some([old_blob, blob]) => [read_blob(blob)?, read_blob(old_blob)?],
        None => checkout.read_versions(&file, old_file.as_ref())?,
    };
    if text.contains('\0') {
        review.status = "binary";
        return Ok(Vec::new());
    }
    let (replacements, shortened_lines) = (
        diff_text(&old_text, &text),
        list_shortened_lines(&old_text, &text),
    );
    let is_inserted = |offset: usize| {
        let index = replacements.partition_point(|change| change.new.end <= offset);
        (replacements.get(index)).is_some_and(|change| change.new.start <= offset)
    };
    let [old_lines, lines] =
        [&old_text, &text].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let (hunks, characters) = (diff_lines(&old_lines, &lines), list_positions(&text));
    let select_lines = |positions: &[(Position, usize)], hunk: &Replacement| {
        let [start, end] = [hunk.new.start, hunk.new.end]
            .map(|index| positions.partition_point(|&((line, _), _)| line < index));
        start..end
    };
    let mut positions = Vec::new();
    for hunk in &hunks {
        let (characters, start) = (
            characters[select_lines(&characters, hunk)].iter(),
            positions.len(),
        );
        // The first character of a shortened line stands for its deletion.
        positions.extend(characters.clone().filter(|&&((line, column), offset)| {
            (is_inserted(offset) && !text[offset..].starts_with(char::is_whitespace))
                || (column == 0 && shortened_lines.contains(&line))
        }));
        // Whitespace counts only in a hunk that changes nothing else, such as an indentation.
        if positions.len() == start {
            positions.extend(characters.filter(|&&(_, offset)| is_inserted(offset)));
        }
    }
    // The other characters of a hunk lead to the earlier commits that have shortened their lines.
    let mut kept_positions = Vec::new();
    for hunk in &hunks {
        let characters = characters[select_lines(&characters, hunk)].iter();
        kept_positions.extend(characters.filter(|&&(_, offset)| {
            !is_inserted(offset) && !text[offset..].starts_with(char::is_whitespace)
        }));
    }
    let all_positions = || positions.iter().chain(&kept_positions);
    // Before the base, only inserted text can have a prompt that counts: it may have been moved.
    let may_be_moved = |index: usize| {
        positions
            .get(index)
            .is_some_and(|&(_, offset)| is_inserted(offset))
    };
    let old_version = old_file.map(|file| (file, old_text.clone()));
    tracer.known_texts = [(file.clone(), text.clone())]
        .into_iter()
        .chain(old_version)
        .collect();
    let mut findings = tracer.trace_selected_positions(
        file,
        &text,
        all_positions()
            .map(|&(position, _)| review.unnamed_blobs.is_none().then_some(position))
            .collect(),
        |index, commit| may_be_moved(index) || commits.contains(commit),
    )?;
    let base_fingerprints = Vec::from_iter(old_lines.iter().copied().map(compute_fingerprint));
    let changed_lines = hunks
        .iter()
        .flat_map(|hunk| &base_fingerprints[hunk.old.clone()]);
    let changed_lines = BTreeSet::from_iter(changed_lines);
    let base_lines = BTreeSet::from_iter(&base_fingerprints);
    let is_in_base = Vec::from_iter(
        lines
            .iter()
            .map(|line| base_lines.contains(&compute_fingerprint(line))),
    );
    let is_in_range =
        |commit: &Option<String>| commit.as_ref().is_some_and(|id| commits.contains(id));
    let mut explained_deletions = BTreeSet::new();
    for (finding, &((line, _), offset)) in findings.iter_mut().zip(all_positions()) {
        if !is_inserted(offset) {
            finding.links.clear();
        }
        // A deletion precedes the base if its commit does, or if the base already has its result.
        let is_shortened = shortened_lines.contains(&line);
        finding.line_deletion.take_if(|deletion| {
            !is_in_range(&deletion.commit) || (!is_shortened && is_in_base[line])
        });
        let source_lines = if is_shortened {
            &changed_lines
        } else {
            &base_lines
        };
        finding.shortenings.retain(|(commit, found)| {
            let mut results = found.result_fingerprints.iter();
            is_in_range(commit) && !results.any(|result| source_lines.contains(result))
        });
        explained_deletions.extend(
            finding
                .shortenings
                .iter()
                .map(|(commit, _)| (line, commit.clone())),
        );
    }
    let is_unrecorded = |(finding, &((line, _), offset)): (&Finding, &(Position, usize))| {
        let is_explained =
            |deletion: &Finding| explained_deletions.contains(&(line, deletion.commit.clone()));
        finding.list_links().next().is_none()
            && (is_inserted(offset) || !finding.line_deletion.as_deref().is_some_and(is_explained))
    };
    let (findings, kept_findings) = findings.split_at(positions.len());
    Ok(Vec::from_iter(hunks.iter().map(|hunk| {
        let range = select_lines(&positions, hunk);
        let (findings, positions) = (&findings[range.clone()], &positions[range]);
        TracedHunk {
            lines: hunk.clone(),
            findings: [
                findings,
                &kept_findings[select_lines(&kept_positions, hunk)],
            ]
            .concat(),
            has_unrecorded_text: findings.iter().zip(positions).any(is_unrecorded),
        }
    })))
}
