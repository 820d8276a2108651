//! Blame of committed text: in a git clone without a thread, and behind a thread's import.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cdg_client::Document;
use cdg_client::sync::ServerConfig;
use cdg_delta::{Certainty, Role};
use cdg_graph::DeltaId;
use cdg_index::{Answer, Cause, CharacterLink, Coverage, IMPORT_AUTHOR, Query};
use cdg_server::admin::AdminClient;
use cdg_web::{GitTextLinks, IndexResult, Link, ProjectIndex};
use cdg_wire::ThreadName;
use cdg_worktree::diff::diff_lines;
use cdg_worktree::{TracedSpan, Worktree, find_project, list_last_commits};

use super::git_history::{
    Finding, GitCheckout, GitFile, HistoryTracer, Position, list_positions, map_to_old_text,
};
use super::options::BlameOptions;
use super::prompts::{PromptList, PromptView};
use super::results::{
    Blame, CommittedCharacterBlame, CommittedFileBlame, CommittedLineBlame, CommittedSpanBlame,
    LinkView, find_prompt,
};
use crate::NoticeHandler;
use crate::locations::{Line, LineRange, Location, list_lines};
use crate::messages::MessageView;

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// In a thread, blame has an answer without the cluster.
const OPTIONAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_QUERY_MESSAGE_COUNT: usize = 64;

type MessageKey = (Arc<str>, DeltaId);
pub type IndexedMessages = BTreeMap<MessageKey, MessageView>;

/// The findings for consecutive characters of a file.
struct GitBlame<'a> {
    web_url: &'a str,
    path: &'a str,
    start_offset: u64,
    findings: Vec<Finding>,
    messages: IndexedMessages,
    coverage: Coverage,
}

pub(super) fn select_project(checkout: &GitCheckout, options: &BlameOptions<'_>) -> Result<String> {
    if options.project.is_none()
        && let Ok(layout) = cdg_worktree::Layout::discover(&checkout.root)
    {
        return Ok(layout
            .get_thread()
            .parse::<ThreadName>()?
            .get_project()
            .to_owned());
    }
    Ok(options.project.map_or_else(
        || find_project(&checkout.root),
        |project| Ok(project.to_owned()),
    )?)
}

pub(super) fn report_empty_project(project: &str, warn: NoticeHandler<'_>) {
    warn(&format!(
        "project {project:?} has no indexed threads; --project names another"
    ));
}

/// Traces the characters of `path` that `select_range` finds in its text, and returns that text too.
fn trace_in_clone<'a>(
    checkout: GitCheckout,
    config: ServerConfig,
    path: &'a str,
    options: &BlameOptions<'a>,
    select_range: impl FnOnce(&str) -> Result<(u64, u64)>,
) -> Result<(GitBlame<'a>, String)> {
    let commit = options
        .revision
        .map(|revision| checkout.resolve_commit(revision));
    let file = GitFile {
        commit: commit.transpose()?,
        path: path.to_owned(),
    };
    let project = select_project(&checkout, options)?;
    let (checkout, file) = checkout.enter_submodules(file)?;
    let text = checkout.read_file(&file)?;
    let mut tracer = HistoryTracer::new(
        checkout,
        AdminClient::new(config, REQUEST_TIMEOUT)?,
        project,
    );
    let (offset, length) = select_range(&text)?;
    let positions = (list_positions(&text).into_iter().skip(offset as usize)).take(length as usize);
    let positions = positions.map(|(position, _)| Some(position)).collect();
    let findings = tracer.trace_positions(file, &text, positions)?;
    if tracer.is_project_empty {
        report_empty_project(&tracer.project, options.warn);
    }
    Ok((
        GitBlame::load(tracer, options, path, offset, findings)?,
        text,
    ))
}

/// Traces a character, a line or a file of `checkout`, which needs no thread.
pub fn blame_in_clone(
    checkout: GitCheckout,
    config: ServerConfig,
    location: &Location,
    options: &BlameOptions<'_>,
) -> Result<Blame> {
    let (mut blame, text) = trace_in_clone(checkout, config, &location.path, options, |text| {
        Ok((location.find_line(text)?).map_or((0, u64::MAX), |line| location.get_range(&line)))
    })?;
    if location.column.is_some() {
        blame.findings[0].line_deletion = None;
    }
    Ok(match location.find_line(&text)? {
        Some(line) => Blame::CommittedCharacter(Box::new(blame.describe_character(&line))),
        None => Blame::CommittedFile(blame.describe_file(&text)),
    })
}

/// Lists the prompts behind the present text of `range`, and behind the deletions from its lines.
pub fn list_prompts_in_clone(
    checkout: GitCheckout,
    config: ServerConfig,
    range: &LineRange,
    options: &BlameOptions<'_>,
) -> Result<Vec<PromptView>> {
    if checkout
        .run_git(&["rev-parse", "--is-shallow-repository"])?
        .trim()
        == "true"
    {
        (options.warn)(
            "this clone is shallow, so prompts may be missing; run `git fetch --unshallow`",
        );
    }
    let (blame, _) = trace_in_clone(checkout, config, &range.first.path, options, |text| {
        range.find_characters(text)
    })?;
    let mut prompts = PromptList::new(options.web_url);
    for (link, certainty) in blame.findings.iter().flat_map(Finding::list_certain_links) {
        prompts.add_chain(
            &link.cause.thread,
            blame.list_messages(link).into_iter(),
            certainty,
        );
    }
    Ok(prompts.into_newest_first())
}

/// A git checkout, and the project index of the configured cluster.
pub struct CheckoutIndex {
    config: ServerConfig,
    checkout: GitCheckout,
}

impl CheckoutIndex {
    pub fn find(directory: &Path) -> Option<Self> {
        Some(Self {
            config: ServerConfig::find(None).ok()??,
            checkout: GitCheckout::find(directory).ok()?,
        })
    }

    fn create_client(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(
            self.config.clone(),
            OPTIONAL_REQUEST_TIMEOUT,
        )?)
    }
}

impl ProjectIndex for CheckoutIndex {
    fn run_query(&self, query: &Query) -> IndexResult<Answer> {
        Ok(self.create_client()?.query_index(query)?)
    }

    fn link_git_text(
        &self,
        document: &mut Document,
        version: &[DeltaId],
        path: &str,
        range: Range<u64>,
    ) -> IndexResult<GitTextLinks> {
        let text = document.read_file(version, path)?;
        let project = std::env::var("CDG_PROJECT").ok();
        let mut tracer =
            ImportTracer::open(self, project.as_deref(), document, version, path, &text)?;
        let range = range.start..range.end.min(text.chars().count() as u64);
        let findings = tracer.trace_range(range.clone())?;
        let characters = text.chars().skip(range.start as usize);
        let LastFinding { index, finding, .. } = find_last_finding(&findings, characters);
        Ok(GitTextLinks {
            offset: range.start + index,
            links: finding.links.clone(),
            coverage: tracer.tracer.coverage,
        })
    }
}

struct LastFinding<'a> {
    index: u64,
    finding: &'a Finding,
    is_deletion: bool,
}

/// Returns the last change among `findings`, which belong to `characters`. Whitespace counts only if
/// there is nothing else.
fn find_last_finding(
    findings: &[Finding],
    characters: impl Iterator<Item = char>,
) -> LastFinding<'_> {
    let characters = characters.chain(std::iter::repeat('\n'));
    let changes = (0..)
        .zip(findings)
        .zip(characters)
        .flat_map(|((index, finding), character)| {
            let deletion = finding
                .line_deletion
                .as_deref()
                .map(|deletion| (deletion, true));
            [(finding, false)]
                .into_iter()
                .chain(deletion)
                .map(move |(finding, is_deletion)| {
                    let rank = (
                        !character.is_whitespace(),
                        finding.commit_rank,
                        !finding.links.is_empty(),
                    );
                    (
                        rank,
                        LastFinding {
                            index,
                            finding,
                            is_deletion,
                        },
                    )
                })
        });
    // The order is descending, because `min_by` returns the first of equal changes.
    let last = changes.min_by(|(right_rank, right), (left_rank, left)| {
        let links = left.finding.links.first().zip(right.finding.links.first());
        let [left_key, right_key] =
            [left, right].map(|change| (!change.is_deletion, change.finding.is_adjacent));
        (left_rank.cmp(right_rank))
            .then_with(|| links.map_or(Ordering::Equal, |(left, right)| left.compare_order(right)))
            .then(left_key.cmp(&right_key))
    });
    last.expect("the range has a character").1
}

/// Continues the blame of a thread's file in the project index.
pub struct ImportTracer<'a> {
    tracer: HistoryTracer,
    checkout: GitCheckout,
    /// The git revisions that may have the text from git, in the order in which they are tried.
    revisions: Vec<Arc<str>>,
    path: String,
    /// All paths that the file has had in the thread.
    paths: BTreeSet<Arc<str>>,
    text: &'a str,
}

/// The version of a thread's file in one commit.
struct CommittedVersion {
    file: GitFile,
    text: String,
    /// The bytes of its lines that the thread's text has too.
    shared_size: usize,
    /// The positions in the thread's text that continue here, each with the index of its finding.
    positions: Vec<(Position, usize)>,
}

impl<'a> ImportTracer<'a> {
    /// `text` is the content of `path` in `version`. `project` defaults to that of the thread.
    fn open(
        index: &CheckoutIndex,
        project: Option<&str>,
        document: &mut Document,
        version: &[DeltaId],
        path: &str,
        text: &'a str,
    ) -> Result<Self> {
        let checkout = index.checkout.clone();
        let mut revisions = list_last_commits(document, version)?;
        revisions.push("MERGE_HEAD".into());
        let paths = BTreeSet::from_iter(document.list_file_paths(version, path)?);
        let thread: ThreadName = document.get_source().get_thread().parse()?;
        let project = project.unwrap_or(thread.get_project()).to_owned();
        Ok(Self {
            tracer: HistoryTracer::new(checkout.clone(), index.create_client()?, project),
            checkout,
            revisions,
            path: path.to_owned(),
            paths,
            text,
        })
    }

    /// Returns `None` without a cluster, and after a warning if `run` fails. Without a git checkout,
    /// the tracer only fetches messages.
    pub fn run_optional<T>(
        options: &BlameOptions<'_>,
        worktree: &mut Worktree,
        version: &[DeltaId],
        path: &str,
        text: &'a str,
        run: impl FnOnce(Self) -> Result<T>,
    ) -> Option<T> {
        let (config, root) = (
            ServerConfig::find(None).ok()??,
            worktree.get_layout().get_root(),
        );
        let checkout = GitCheckout::find(root).ok();
        let has_git = checkout.is_some();
        let checkout = checkout.unwrap_or_else(|| GitCheckout { root: root.into() });
        let index = CheckoutIndex { config, checkout };
        let tracer = Self::open(
            &index,
            options.project,
            worktree.get_document(),
            version,
            path,
            text,
        );
        let tracer = tracer.map(|mut tracer| {
            tracer.revisions.retain(|_| has_git);
            tracer
        });
        let report_error = |error: &anyhow::Error| {
            (options.warn)(&format!(
                "cannot trace the text to other threads: {error:#}"
            ));
        };
        tracer.and_then(run).inspect_err(report_error).ok()
    }

    /// Returns the file at `revision`, if git has it.
    fn read_version(&self, revision: &str) -> Option<CommittedVersion> {
        let commit = self.checkout.resolve_commit(revision).ok()?;
        let lines = HashSet::<_>::from_iter(self.text.lines());
        // The commit may have the file at an earlier path, and another file at a later one.
        let versions = self.paths.iter().filter_map(|path| {
            let file = GitFile {
                commit: Some(commit.clone()),
                path: path.to_string(),
            };
            let text = self.checkout.read_file(&file).ok()?;
            let shared_lines = text.lines().filter(|line| lines.contains(line));
            Some(CommittedVersion {
                shared_size: shared_lines.map(str::len).sum(),
                file,
                text,
                positions: Vec::new(),
            })
        });
        versions.max_by_key(|version| (version.shared_size, version.file.path == self.path))
    }

    /// Assigns each of `positions` to the first revision that has its whole line, or else to the most
    /// similar one.
    fn assign_positions(&self, mut positions: Vec<(Position, usize)>) -> Vec<CommittedVersion> {
        let (lines, mut versions) = (Vec::from_iter(self.text.lines()), Vec::new());
        for revision in &self.revisions {
            if !positions.is_empty()
                && let Some(mut version) = self.read_version(revision)
            {
                let hunks = diff_lines(&Vec::from_iter(version.text.lines()), &lines);
                let changed_lines =
                    HashSet::<_>::from_iter(hunks.into_iter().flat_map(|hunk| hunk.new));
                (positions, version.positions) = (positions.into_iter())
                    .partition(|((line, _), _)| changed_lines.contains(line));
                versions.push(version);
            }
        }
        if let Some(version) =
            (versions.iter_mut()).min_by_key(|version| Reverse(version.shared_size))
        {
            version.positions.append(&mut positions);
        }
        versions.retain(|version| !version.positions.is_empty());
        versions
    }

    /// Returns a finding for each of the `offsets` in the thread's text.
    fn trace_offsets(&mut self, offsets: impl Iterator<Item = u64>) -> Result<Vec<Finding>> {
        let characters = list_positions(self.text);
        let positions =
            Vec::from_iter(offsets.map(|offset| characters[offset as usize].0).zip(0..));
        let mut findings = vec![Finding::default(); positions.len()];
        let versions = self.assign_positions(positions);
        if !versions.is_empty() {
            self.tracer.fetch_start_time()?;
        }
        for version in versions {
            let (positions, indexes): (Vec<_>, Vec<_>) =
                map_to_old_text(&version.text, self.text, version.positions)
                    .into_iter()
                    .map(|(position, index)| (Some(position), index))
                    .unzip();
            let found = (self.tracer).trace_positions(version.file, &version.text, positions)?;
            for (index, finding) in indexes.into_iter().zip(found) {
                findings[index] = finding;
            }
        }
        Ok(findings)
    }

    /// As [`Self::trace_offsets`], for a character or a line. Only a line has a deletion.
    fn trace_range(&mut self, range: Range<u64>) -> Result<Vec<Finding>> {
        let mut findings = self.trace_offsets(range)?;
        if let [finding] = &mut findings[..] {
            finding.line_deletion = None;
        }
        Ok(findings)
    }

    /// If no thread is known to have written the text at `location`, continues with the coverage
    /// of the search.
    pub fn blame_character(
        mut self,
        options: &BlameOptions<'_>,
        location: &Location,
        line: &Line<'_>,
    ) -> Result<ControlFlow<CommittedCharacterBlame, Coverage>> {
        let (offset, length) = location.get_range(line);
        let findings = self.trace_range(offset..offset + length)?;
        if findings
            .iter()
            .flat_map(Finding::list_links)
            .next()
            .is_none()
        {
            report_coverage(&self.tracer.coverage, options.warn);
            return Ok(ControlFlow::Continue(self.tracer.coverage));
        }
        let blame = GitBlame::load(self.tracer, options, &location.path, offset, findings)?;
        Ok(ControlFlow::Break(blame.describe_character(line)))
    }

    /// Gives the `spans` from git the origins that the index knows. Returns the messages behind the
    /// spans of other threads.
    pub fn complete_spans(
        mut self,
        spans: &mut Vec<TracedSpan>,
        own_thread: &str,
        warn: NoticeHandler<'_>,
    ) -> Result<IndexedMessages> {
        let list_offsets = |span: &TracedSpan| span.offset..span.offset + span.length;
        let mut findings = self
            .trace_offsets(
                spans
                    .iter()
                    .filter(|span| is_from_git(span))
                    .flat_map(list_offsets),
            )?
            .into_iter();
        for span in std::mem::take(spans) {
            if !is_from_git(&span) {
                spans.push(span);
                continue;
            }
            let links = Vec::from_iter(
                findings
                    .by_ref()
                    .take(span.length as usize)
                    .map(|mut finding| finding.links.pop().filter(|_| finding.links.is_empty())),
            );
            let (mut offset, get_delta) = (span.offset, |link: &Option<CharacterLink>| {
                link.as_ref().map(|link| link.delta)
            });
            for links in links.chunk_by(|left, right| get_delta(left) == get_delta(right)) {
                let (mut origin, length) = (span.origin.clone(), links.len() as u64);
                if let Some(CharacterLink { cause, delta, .. }) = links[0].clone() {
                    (origin.thread, origin.character.delta) = (Some(cause.thread), delta);
                    (origin.message, origin.author, origin.certainty) =
                        (cause.message, cause.author, cause.certainty);
                }
                spans.push(TracedSpan {
                    offset,
                    length,
                    origin,
                    foreign_order: links[0]
                        .as_ref()
                        .map(|link| (link.time_ms / 1000, link.depth)),
                });
                offset += length;
            }
        }
        let remote_spans = spans
            .iter()
            .filter(|span| **span.get_thread() != *own_thread);
        self.fetch_messages(remote_spans, warn)
    }

    pub fn fetch_messages<'b>(
        mut self,
        spans: impl IntoIterator<Item = &'b TracedSpan>,
        warn: NoticeHandler<'_>,
    ) -> Result<IndexedMessages> {
        let keys = spans
            .into_iter()
            .map(|span| (span.get_thread().clone(), span.origin.message));
        fetch_messages(&mut self.tracer, keys.collect(), warn)
    }
}

pub fn is_from_git(span: &TracedSpan) -> bool {
    *span.origin.author == *IMPORT_AUTHOR
}

/// Also warns if any answer to `tracer` may have been incomplete.
pub(super) fn fetch_messages(
    tracer: &mut HistoryTracer,
    keys: BTreeSet<MessageKey>,
    warn: NoticeHandler<'_>,
) -> Result<IndexedMessages> {
    let messages = query_messages(&keys, |query| tracer.run_query(query))?;
    report_coverage(&tracer.coverage, warn);
    Ok(messages)
}

/// Returns the IDs and roles of each message and its ancestors. Warns of those that the index lacks.
pub fn fetch_role_chains(
    keys: BTreeSet<MessageKey>,
    warn: NoticeHandler<'_>,
) -> BTreeMap<MessageKey, Vec<(DeltaId, Role)>> {
    let fetch = || {
        let mut client = AdminClient::new(ServerConfig::from_environment(None)?, REQUEST_TIMEOUT)?;
        query_messages(&keys, |query| Ok(client.query_index(query)?))
    };
    let (messages, reason) = match fetch() {
        Ok(messages) => (messages, "the project index lacks them".to_owned()),
        Err(error) => (IndexedMessages::new(), format!("{error:#}")),
    };
    let chains = BTreeMap::from_iter(keys.into_iter().map(|(thread, message)| {
        let chain = list_message_chain(&messages, &thread, message).into_iter();
        let roles = Vec::from_iter(chain.map(|message| (message.message, message.role)));
        ((thread, message), roles)
    }));
    let count = chains.values().filter(|chain| chain.is_empty()).count();
    if count > 0 {
        warn(&format!(
            "{count} messages of other threads have the contributor \"unknown\": {reason}"
        ));
    }
    chains
}

fn query_messages(
    keys: &BTreeSet<MessageKey>,
    mut run_query: impl FnMut(&Query) -> Result<Answer>,
) -> Result<IndexedMessages> {
    let mut messages = BTreeMap::new();
    for keys in Vec::from_iter(keys.iter().cloned()).chunks(MAX_QUERY_MESSAGE_COUNT) {
        let records = run_query(&Query::GetMessages(keys.to_vec()))?
            .messages
            .into_iter();
        messages
            .extend(records.map(|record| ((record.thread.clone(), record.message), record.into())));
    }
    Ok(messages)
}

fn report_coverage(coverage: &Coverage, warn: NoticeHandler<'_>) {
    if let Some(warning) = coverage.format_warning() {
        warn(&warning);
    }
}

/// Lists `message`, and then its parents up to the prompt.
pub fn list_message_chain<'a>(
    messages: &'a IndexedMessages,
    thread: &Arc<str>,
    message: DeltaId,
) -> Vec<&'a MessageView> {
    let find_message = |id| messages.get(&(thread.clone(), id));
    let chain = std::iter::successors(find_message(message), |message| {
        find_message(message.parent?)
    });
    chain.take(messages.len()).collect()
}

pub(super) fn get_message_key(link: &CharacterLink) -> MessageKey {
    (link.cause.thread.clone(), link.cause.message)
}

impl<'a> GitBlame<'a> {
    fn load(
        mut tracer: HistoryTracer,
        options: &BlameOptions<'a>,
        path: &'a str,
        start_offset: u64,
        findings: Vec<Finding>,
    ) -> Result<Self> {
        let links = findings.iter().flat_map(Finding::list_certain_links);
        let keys = BTreeSet::from_iter(links.map(|(link, _)| get_message_key(link)));
        let messages = fetch_messages(&mut tracer, keys, options.warn)?;
        Ok(Self {
            web_url: options.web_url,
            path,
            start_offset,
            findings,
            messages,
            coverage: tracer.coverage,
        })
    }

    fn list_messages(&self, link: &CharacterLink) -> Vec<&MessageView> {
        list_message_chain(&self.messages, &link.cause.thread, link.cause.message)
    }

    /// Returns the last change of the traced characters of `line`, and its offset.
    fn find_last_change(&self, line: &Line<'_>) -> (u64, LastFinding<'_>) {
        let start = line.offset.max(self.start_offset);
        let findings = &self.findings[(start - self.start_offset) as usize..];
        let count = findings
            .len()
            .min((line.offset + line.length - start) as usize);
        let characters = line.text.chars().skip((start - line.offset) as usize);
        let last = find_last_finding(&findings[..count], characters);
        (start + last.index, last)
    }

    fn format_url(&self, link: &CharacterLink, is_deletion: bool) -> String {
        let file = &link.file;
        let link = Link {
            thread: Some(&file.thread),
            version: &file.version,
            path: Some(&file.path),
            offset: Some(link.offset),
            is_line: is_deletion,
            ..Link::default()
        };
        link.format_url(self.web_url)
    }

    fn describe_link(&self, link: &CharacterLink, is_deletion: bool) -> LinkView {
        LinkView {
            cause: link.cause.clone(),
            delta: link.delta,
            time: link.time_ms,
            messages: self.list_messages(link).into_iter().cloned().collect(),
            link: self.format_url(link, is_deletion),
        }
    }

    fn describe_character(self, line: &Line<'_>) -> CommittedCharacterBlame {
        let (offset, last) = self.find_last_change(line);
        let mut candidates = Vec::from_iter(
            last.finding
                .links
                .iter()
                .map(|link| self.describe_link(link, last.is_deletion)),
        );
        let link = (candidates.len() == 1).then(|| candidates.remove(0));
        CommittedCharacterBlame {
            recorded: !last.finding.links.is_empty(),
            deleted: last.is_deletion,
            inferred: link
                .as_ref()
                .is_some_and(|link| link.cause.certainty == Certainty::Inferred),
            link,
            candidates,
            path: self.path.to_owned(),
            line: line.number,
            line_text: line.text.to_owned(),
            column: offset - line.offset + 1,
            offset,
            commit: last.finding.commit.clone(),
            coverage: self.coverage,
        }
    }

    fn describe_file(self, text: &str) -> CommittedFileBlame {
        fn list_causes(finding: &Finding) -> impl Iterator<Item = &Cause> {
            finding.links.iter().map(|link| &link.cause)
        }
        let (mut spans, mut offset) = (Vec::new(), 0);
        for findings in self
            .findings
            .chunk_by(|left, right| list_causes(left).eq(list_causes(right)))
        {
            spans.push(CommittedSpanBlame {
                causes: list_causes(&findings[0]).cloned().collect(),
                offset,
                length: findings.len(),
            });
            offset += findings.len();
        }
        let (mut lines, mut prompts) = (Vec::new(), BTreeMap::new());
        for line in list_lines(text) {
            let (_, last) = self.find_last_change(&line);
            for link in &last.finding.links {
                if let Some(prompt) = find_prompt(self.list_messages(link).into_iter()) {
                    prompts
                        .entry(get_message_key(link))
                        .or_insert_with(|| prompt.clone());
                }
            }
            lines.push(CommittedLineBlame {
                causes: list_causes(last.finding).cloned().collect(),
                deleted: last.is_deletion,
                line: line.number,
                text: line.text.to_owned(),
                commit: last.finding.commit.clone(),
            });
        }
        CommittedFileBlame {
            path: self.path.to_owned(),
            lines,
            spans,
            messages: self.messages.into_values().collect(),
            ancestors: Vec::new(),
            coverage: self.coverage,
            prompts,
        }
    }
}
