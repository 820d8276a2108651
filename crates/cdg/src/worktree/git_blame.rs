//! `cdg blame` for committed text: in a git clone without a thread, and behind a thread's import.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cdg_client::Document;
use cdg_client::sync::ServerConfig;
use cdg_delta::{Certainty, Role};
use cdg_graph::DeltaId;
use cdg_index::{Answer, CharacterLink, Coverage, IMPORT_AUTHOR, Query};
use cdg_protocol::ThreadName;
use cdg_server::admin::AdminClient;
use cdg_web::{GitTextLinks, IndexResult, Link, ProjectIndex};
use cdg_worktree::{TracedSpan, Worktree, find_last_commit, find_project};
use serde_json::{Value, json};

use super::arguments::{BlameArguments, Line, Location, list_lines};
use super::git_history::{
    Finding, GitCheckout, GitFile, HistoryTracer, list_positions, map_to_old_text,
};
use super::messages::{MAX_PREVIEW_LINE_LENGTH, MessageView};
use super::output::{Printer, Style, escape_controls, format_time, truncate_text};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// In a thread, blame has an answer without the cluster.
const OPTIONAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_QUERY_MESSAGE_COUNT: usize = 64;
pub const DELETION_NOTE: &str = "The last change of this line deleted text here.";

type MessageKey = (Arc<str>, DeltaId);
pub type IndexedMessages = BTreeMap<MessageKey, MessageView>;

/// The findings for consecutive characters of a file.
struct GitBlame<'a> {
    arguments: &'a BlameArguments,
    path: &'a str,
    start_offset: u64,
    findings: Vec<Finding>,
    messages: IndexedMessages,
    coverage: Coverage,
}

pub fn run_clone_blame(
    arguments: &BlameArguments,
    checkout: GitCheckout,
    config: ServerConfig,
) -> Result<()> {
    let location = Location::parse_with(&arguments.location, |path| {
        let directory = std::path::absolute(path)?.with_file_name("");
        let absolute_path = directory
            .canonicalize()
            .unwrap_or(directory)
            .join(path.file_name().unwrap_or_default());
        let relative_path = absolute_path.strip_prefix(&checkout.root);
        Ok(relative_path
            .with_context(|| format!("{path:?} is outside the git checkout"))?
            .to_string_lossy()
            .into_owned())
    })?;
    let commit = arguments
        .revision
        .as_ref()
        .map(|revision| checkout.resolve_commit(revision));
    let file = GitFile {
        commit: commit.transpose()?,
        path: location.path.clone(),
    };
    let text = checkout.read_file(&file)?;
    let project = arguments
        .project
        .clone()
        .map_or_else(|| find_project(&checkout.root), Ok)?;
    let mut tracer = HistoryTracer::new(
        checkout,
        AdminClient::new(config, REQUEST_TIMEOUT)?,
        project,
    );
    let line = location.find_line(&text)?;
    let (offset, length) = line.map_or((0, u64::MAX), |line| location.get_range(&line));
    let is_character = location.column.is_some();
    let positions = list_positions(&text)
        .into_iter()
        .skip(offset as usize)
        .take(length as usize);
    let mut findings = tracer.trace_positions(
        file,
        &text,
        positions.map(|(position, _)| Some(position)).collect(),
    )?;
    if is_character {
        findings[0].line_deletion = None;
    }
    if tracer.is_project_empty {
        eprintln!(
            "warning: project {:?} has no indexed threads; --project names another",
            tracer.project
        );
    }
    let blame = GitBlame::load(tracer, arguments, &location.path, offset, findings)?;
    match line {
        Some(line) => blame.print_character(&line),
        None => blame.print_file(&text),
    }
}

/// The current git checkout, and the project index of the configured cluster.
pub struct CheckoutIndex {
    config: ServerConfig,
    checkout: GitCheckout,
}

impl CheckoutIndex {
    pub fn find_current() -> Option<Self> {
        Some(Self {
            config: ServerConfig::find(None).ok()??,
            checkout: GitCheckout::find_current().ok()?,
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
                    let time = finding.links.first().map(|link| (link.time_ms, link.depth));
                    let order = (
                        !character.is_whitespace(),
                        finding.commit_rank,
                        time,
                        !is_deletion,
                    );
                    (
                        Reverse(order),
                        LastFinding {
                            index,
                            finding,
                            is_deletion,
                        },
                    )
                })
        });
    let last = changes.min_by_key(|(order, _)| *order);
    last.expect("the range has a character").1
}

/// Continues the blame of a thread's file in the project index.
pub struct ImportTracer<'a> {
    tracer: HistoryTracer,
    /// The file in the thread's last commit, if git has it.
    committed_file: Option<(GitFile, String)>,
    text: &'a str,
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
        let commit = find_last_commit(document, version)?
            .and_then(|commit| checkout.resolve_commit(&commit).ok());
        // The commit may have the file at an earlier path, and another file at a later one.
        let paths = document.list_file_paths(version, path)?;
        let lines = HashSet::<_>::from_iter(text.lines());
        let files = BTreeSet::from_iter(paths).into_iter().filter_map(|path| {
            let file = GitFile {
                commit: Some(commit.clone()?),
                path: path.to_string(),
            };
            checkout.read_file(&file).ok().map(|text| (file, text))
        });
        let committed_file = files.max_by_key(|(file, text)| {
            let shared_lines = text.lines().filter(|line| lines.contains(line));
            (shared_lines.map(str::len).sum::<usize>(), file.path == path)
        });
        let thread: ThreadName = document.get_source().get_thread().parse()?;
        let project = project.unwrap_or(thread.get_project()).to_owned();
        Ok(Self {
            tracer: HistoryTracer::new(checkout, index.create_client()?, project),
            committed_file,
            text,
        })
    }

    /// Returns `None` without a cluster or a git checkout, and after a warning if `run` fails.
    pub fn run_optional<T>(
        arguments: &BlameArguments,
        worktree: &mut Worktree,
        version: &[DeltaId],
        path: &str,
        text: &'a str,
        run: impl FnOnce(Self) -> Result<T>,
    ) -> Option<T> {
        let (index, project) = (CheckoutIndex::find_current()?, arguments.project.as_deref());
        let tracer = Self::open(
            &index,
            project,
            worktree.get_document(),
            version,
            path,
            text,
        );
        let print_warning = |error: &anyhow::Error| {
            eprintln!(
                "warning: cannot trace the text to other threads: {}",
                escape_controls(&format!("{error:#}"))
            )
        };
        tracer.and_then(run).inspect_err(print_warning).ok()
    }

    /// Returns a finding for each of the `offsets` in the thread's text.
    fn trace_offsets(&mut self, offsets: impl Iterator<Item = u64>) -> Result<Vec<Finding>> {
        let characters = list_positions(self.text);
        let positions =
            Vec::from_iter(offsets.map(|offset| characters[offset as usize].0).zip(0..));
        let Some((file, committed_text)) =
            self.committed_file.take().filter(|_| !positions.is_empty())
        else {
            return Ok(vec![Finding::default(); positions.len()]);
        };
        let mut committed_positions = vec![None; positions.len()];
        for (position, index) in map_to_old_text(&committed_text, self.text, positions) {
            committed_positions[index] = Some(position);
        }
        self.tracer.fetch_start_time()?;
        self.tracer
            .trace_positions(file, &committed_text, committed_positions)
    }

    /// As [`Self::trace_offsets`], for a character or a line. Only a line has a deletion.
    fn trace_range(&mut self, range: Range<u64>) -> Result<Vec<Finding>> {
        let mut findings = self.trace_offsets(range)?;
        if let [finding] = &mut findings[..] {
            finding.line_deletion = None;
        }
        Ok(findings)
    }

    /// If no thread is known to have written the text at `location`, prints no result, and continues
    /// with the coverage of the search.
    pub fn print_character(
        mut self,
        arguments: &BlameArguments,
        location: &Location,
        line: &Line<'_>,
    ) -> Result<ControlFlow<(), Coverage>> {
        let (offset, length) = location.get_range(line);
        let findings = self.trace_range(offset..offset + length)?;
        if findings
            .iter()
            .flat_map(Finding::list_links)
            .next()
            .is_none()
        {
            print_coverage_warning(&self.tracer.coverage);
            return Ok(ControlFlow::Continue(self.tracer.coverage));
        }
        GitBlame::load(self.tracer, arguments, &location.path, offset, findings)?
            .print_character(line)?;
        Ok(ControlFlow::Break(()))
    }

    /// Gives the `spans` from git the origins that the index knows. Returns the messages behind the
    /// spans of other threads.
    pub fn complete_spans(
        mut self,
        spans: &mut Vec<TracedSpan>,
        own_thread: &str,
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
        self.fetch_messages(remote_spans)
    }

    pub fn fetch_messages<'b>(
        mut self,
        spans: impl IntoIterator<Item = &'b TracedSpan>,
    ) -> Result<IndexedMessages> {
        let keys = spans
            .into_iter()
            .map(|span| (span.get_thread().clone(), span.origin.message));
        fetch_messages(&mut self.tracer, keys.collect())
    }
}

pub fn is_from_git(span: &TracedSpan) -> bool {
    *span.origin.author == *IMPORT_AUTHOR
}

/// Also prints a warning if any answer to `tracer` may have been incomplete.
fn fetch_messages(
    tracer: &mut HistoryTracer,
    keys: BTreeSet<MessageKey>,
) -> Result<IndexedMessages> {
    let messages = query_messages(&keys, |query| tracer.run_query(query))?;
    print_coverage_warning(&tracer.coverage);
    Ok(messages)
}

/// Returns the IDs and roles of each message and its ancestors. Warns of those that the index lacks.
pub fn fetch_role_chains(keys: BTreeSet<MessageKey>) -> BTreeMap<MessageKey, Vec<(DeltaId, Role)>> {
    let fetch = || {
        let mut client = AdminClient::new(ServerConfig::from_environment(None)?, REQUEST_TIMEOUT)?;
        query_messages(&keys, |query| Ok(client.query_index(query)?))
    };
    let (messages, reason) = match fetch() {
        Ok(messages) => (messages, "the project index lacks them".to_owned()),
        Err(error) => (
            IndexedMessages::new(),
            escape_controls(&format!("{error:#}")).into_owned(),
        ),
    };
    let chains = BTreeMap::from_iter(keys.into_iter().map(|(thread, message)| {
        let chain = list_message_chain(&messages, &thread, message).into_iter();
        let roles = Vec::from_iter(chain.map(|message| (message.message, message.role)));
        ((thread, message), roles)
    }));
    let count = chains.values().filter(|chain| chain.is_empty()).count();
    if count > 0 {
        eprintln!(
            "warning: {count} messages of other threads have the contributor \"unknown\": {reason}"
        );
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

fn print_coverage_warning(coverage: &Coverage) {
    if let Some(warning) = coverage.format_warning() {
        eprintln!("warning: {warning}");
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

fn get_message_key(link: &CharacterLink) -> MessageKey {
    (link.cause.thread.clone(), link.cause.message)
}

impl<'a> GitBlame<'a> {
    fn load(
        mut tracer: HistoryTracer,
        arguments: &'a BlameArguments,
        path: &'a str,
        start_offset: u64,
        findings: Vec<Finding>,
    ) -> Result<Self> {
        let keys = BTreeSet::from_iter(
            findings
                .iter()
                .flat_map(Finding::list_links)
                .map(get_message_key),
        );
        let messages = fetch_messages(&mut tracer, keys)?;
        Ok(Self {
            arguments,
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

    fn format_url(&self, link: &CharacterLink) -> String {
        let file = &link.file;
        let link = Link {
            thread: Some(&file.thread),
            version: &file.version,
            path: Some(&file.path),
            offset: Some(link.offset),
            ..Link::default()
        };
        link.format_url(&self.arguments.links.web_url)
    }

    fn format_summary(&self, link: &CharacterLink) -> String {
        let messages = self.list_messages(link);
        let prompt = messages
            .iter()
            .find(|message| message.role == Role::User)
            .or(messages.last());
        format!(
            "{} {}",
            link.cause.thread,
            prompt
                .map(|message| message.format_summary())
                .unwrap_or_default()
        )
    }

    fn describe_link(&self, link: &CharacterLink) -> Value {
        let mut value = json!(link.cause);
        (value["delta"], value["time"]) = (json!(link.delta), json!(link.time_ms));
        (value["messages"], value["link"]) = (
            json!(self.list_messages(link)),
            json!(self.format_url(link)),
        );
        value
    }

    fn print_character(&self, line: &Line<'_>) -> Result<()> {
        let (
            offset,
            LastFinding {
                finding,
                is_deletion,
                ..
            },
        ) = self.find_last_change(line);
        let (link, candidates) = match &finding.links[..] {
            [link] => (Some(link), &[][..]),
            links => (None, links),
        };
        let column = offset - line.offset + 1;
        let mut value = json!({
            "delta": null, "thread": null, "author": null, "certainty": Certainty::Unknown, "messages": [],
            "recorded": !finding.links.is_empty(), "deleted": is_deletion,
            "inferred": link.is_some_and(|link| link.cause.certainty == Certainty::Inferred),
            "candidates": Vec::from_iter(candidates.iter().map(|link| self.describe_link(link))),
            "path": self.path, "line": line.number, "column": column, "offset": offset,
            "commit": finding.commit, "coverage": self.coverage,
        });
        if let Some(Value::Object(fields)) = link.map(|link| self.describe_link(link)) {
            fields
                .into_iter()
                .for_each(|(name, field)| value[name] = field);
        }
        self.arguments.format.print_result(&value, |printer| {
            printer.print_styled(
                Style::Bold,
                format!("{}:{}:{column}", self.path, line.number),
            )?;
            printer.print_line(format!(
                "    {}",
                truncate_text(line.text, MAX_PREVIEW_LINE_LENGTH)
            ))?;
            if is_deletion {
                printer.print_line(DELETION_NOTE)?;
            }
            printer.print_line(format!(
                "Commit: {}",
                finding.commit.as_deref().unwrap_or("not committed")
            ))?;
            if let Some(link) = link {
                return self.print_link(printer, link);
            }
            printer.print_line(match candidates {
                [] => "Cause:  not recorded",
                _ => "Cause:  unknown; these candidates fit equally well:",
            })?;
            candidates.iter().try_for_each(|link| {
                printer.print_line(format!("    {}", self.format_summary(link)))?;
                printer.print_line(format!("        {}", self.format_url(link)))
            })
        })
    }

    fn print_link(&self, printer: &mut Printer, link: &CharacterLink) -> io::Result<()> {
        printer.print_line(format!("Delta:  {}", link.delta))?;
        printer.print_line(format!("Thread: {}", link.cause.thread))?;
        printer.print_line(format!("Author: {}", link.cause.get_authorship()))?;
        printer.print_line(format!("Date:   {}", format_time(link.time_ms)))?;
        printer.print_line(format!(
            "Cause:  {}",
            format!("{:?}", link.cause.certainty).to_lowercase()
        ))?;
        printer.print_line(format!("Link:   {}", self.format_url(link)))?;
        self.list_messages(link)
            .into_iter()
            .try_for_each(|message| {
                printer.print_line("")?;
                message.print_block(printer, false)
            })
    }

    fn print_file(&self, text: &str) -> Result<()> {
        let describe_finding = |finding: &Finding| match &finding.links[..] {
            [link] => json!(link.cause),
            links => {
                json!({"message": null, "certainty": Certainty::Unknown, "candidates": Vec::from_iter(links.iter().map(|link| &link.cause))})
            }
        };
        let (mut spans, mut offset) = (Vec::new(), 0);
        for findings in self.findings.chunk_by(|left, right| {
            left.links
                .iter()
                .map(|link| &link.cause)
                .eq(right.links.iter().map(|link| &link.cause))
        }) {
            let mut span = describe_finding(&findings[0]);
            (span["offset"], span["length"]) = (json!(offset), json!(findings.len()));
            offset += findings.len();
            spans.push(span);
        }
        let (mut lines, mut rows, mut summaries) = (Vec::new(), Vec::new(), BTreeMap::new());
        for line in list_lines(text) {
            let (
                _,
                LastFinding {
                    finding,
                    is_deletion,
                    ..
                },
            ) = self.find_last_change(&line);
            let mut value = describe_finding(finding);
            value["deleted"] = json!(is_deletion);
            (value["line"], value["text"], value["commit"]) =
                (json!(line.number), json!(line.text), json!(finding.commit));
            lines.push(value);
            let numbers = String::from_iter(finding.links.iter().map(|link| {
                let number = summaries.len() + 1;
                format!(
                    "[{}] ",
                    summaries.entry(self.format_summary(link)).or_insert(number)
                )
            }));
            let note = match &finding.links[..] {
                [] => "not recorded".to_owned(),
                [link] => format!("{:?}", link.cause.certainty).to_lowercase(),
                _ => "candidates".to_owned(),
            };
            rows.push(format!(
                "{:20} {:4}) {}",
                numbers + &note,
                line.number,
                line.text
            ));
        }
        let messages = Vec::from_iter(self.messages.values());
        let value = json!({"path": self.path, "lines": lines, "spans": spans, "messages": messages, "ancestors": [], "coverage": self.coverage});
        self.arguments.format.print_result(&value, |printer| {
            rows.iter().try_for_each(|row| printer.print_line(row))?;
            printer.print_line("")?;
            let summaries =
                BTreeMap::from_iter(summaries.iter().map(|(summary, number)| (number, summary)));
            summaries.iter().try_for_each(|(number, summary)| {
                printer.print_styled(Style::Yellow, format!("[{number}] {summary}"))
            })
        })
    }
}
