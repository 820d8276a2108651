//! `cdg blame`: from a character, a line or a file to the messages that caused it.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::{Context, Result};
use cdg_client::sync::ServerConfig;
use cdg_client::{Authorship, Document, find_newest_character};
use cdg_core::{BlameSpan, Unit};
use cdg_delta::Certainty;
use cdg_graph::{DeltaId, Frontier};
use cdg_index::Coverage;
use cdg_web::Link;
use cdg_worktree::{OtherThreads, PendingInputs, TracedSpan, Worktree, read_with_transcripts};
use serde::Serialize;
use serde_json::json;

use super::arguments::{BlameArguments, Line, Location, list_lines};
use super::git_blame::{
    DELETION_NOTE, ImportTracer, IndexedMessages, is_from_git, list_message_chain, run_clone_blame,
};
use super::git_history::GitCheckout;
use super::messages::{MAX_PREVIEW_LINE_LENGTH, MessageView};
use super::output::{Printer, Style, escape_controls, format_time, truncate_text};

/// Why a delta was written. Only the first three fields are known if its thread is not on this disk.
#[derive(Serialize)]
struct CauseView {
    thread: Arc<str>,
    #[serde(flatten)]
    authorship: Authorship,
    certainty: Certainty,
    time: Option<u64>,
    messages: Vec<MessageView>,
    candidates: Vec<CandidateView>,
}

/// A call that may have made a change whose cause is unknown.
#[derive(Serialize)]
struct CandidateView {
    #[serde(flatten)]
    call: MessageView,
    /// The first message that led to `call`.
    prompt: Option<MessageView>,
}

#[derive(Serialize)]
struct CharacterBlame<'a> {
    /// The delta that inserted the character in this thread, or that shortened its line.
    delta: DeltaId,
    /// Whether the last change of the line only deleted text.
    deleted: bool,
    #[serde(flatten)]
    origin: CauseView,
    inferred: bool,
    /// The cause of `delta`, if that moved, restored or imported the character.
    #[serde(skip_serializing_if = "Option::is_none")]
    moved_by: Option<CauseView>,
    path: &'a str,
    line: usize,
    column: u64,
    offset: u64,
    version: &'a Frontier,
    link: String,
    /// What the project index lacked, if it was asked for text from git and knew no cause.
    #[serde(skip_serializing_if = "Option::is_none")]
    coverage: Option<Coverage>,
}

#[derive(Serialize)]
struct LineBlame<'a> {
    #[serde(flatten)]
    line: Line<'a>,
    delta: DeltaId,
    deleted: bool,
    message: DeltaId,
    certainty: Certainty,
    thread: &'a str,
}

/// A range of a file at one version.
struct TracedText {
    thread: Arc<str>,
    imports: Vec<DeltaId>,
    insertions: Vec<BlameSpan>,
    origins: Vec<TracedSpan>,
    /// One span of length 0 for each whole line whose last change only deleted text.
    deletions: Vec<TracedSpan>,
}

/// The last change of a character or a line.
struct LastChange<'a> {
    offset: u64,
    span: &'a TracedSpan,
    /// `None` if the change is a deletion.
    insertion: Option<&'a BlameSpan>,
}

impl LastChange<'_> {
    fn get_delta(&self) -> DeltaId {
        (self.insertion).map_or(self.span.origin.character.delta, |insertion| {
            insertion.delta
        })
    }
}

/// Reads the directory's thread, and the others in which text originates.
struct Threads {
    worktree: super::CommandWorktree,
    others: OtherThreads,
    /// Messages of threads that are not on this disk.
    indexed_messages: IndexedMessages,
    inputs: Arc<PendingInputs>,
}

pub fn run_blame(arguments: BlameArguments) -> Result<()> {
    let worktree = super::open_worktree_for_reading(Worktree::record_changes);
    if let Err(cdg_worktree::Error::NotInitialized(_)) = worktree
        && let Ok(checkout) = GitCheckout::find_current()
        && let Some(config) = ServerConfig::find(None)?
    {
        return run_clone_blame(&arguments, checkout, config);
    }
    let mut worktree = worktree?;
    let mut location = Location::parse(&worktree, &arguments.location)?;
    let (version, text) = location.read_text(&mut worktree, arguments.revision.as_deref())?;
    let mut threads = Threads {
        inputs: worktree.list_pending_inputs()?.into(),
        indexed_messages: IndexedMessages::new(),
        others: OtherThreads::new(worktree.get_layout()),
        worktree,
    };
    let path = location.path.as_str();
    let Some(line) = location.find_line(&text)? else {
        return print_file_blame(&mut threads, &version, path, &text, &arguments);
    };
    let (offset, length) = location.get_range(&line);
    let selection = String::from_iter(text.chars().skip(offset as usize).take(length as usize));
    let mut traced = TracedText::load(&mut threads.worktree, &version, path, offset, Some(length))?;
    if location.column.is_none() {
        traced.load_deletions(&mut threads.worktree, &version, path, offset, &selection)?;
    }
    let change = traced.find_last_change(threads.worktree.get_document(), offset, &selection)?;
    let LastChange { offset, span, .. } = change;
    let is_remote = threads.open_document(span.get_thread())?.is_none();
    let worktree = &mut threads.worktree;
    let mut coverage = None;
    if is_from_git(span) {
        let print_character =
            |tracer: ImportTracer<'_>| tracer.print_character(&arguments, &location, &line);
        match ImportTracer::run_optional(
            &arguments,
            worktree,
            &version,
            path,
            &text,
            print_character,
        ) {
            Some(ControlFlow::Break(())) => return Ok(()),
            Some(ControlFlow::Continue(searched)) => coverage = Some(searched),
            None => {}
        }
    } else if is_remote {
        threads.indexed_messages =
            ImportTracer::run_optional(&arguments, worktree, &version, path, &text, |tracer| {
                tracer.fetch_messages([span])
            })
            .unwrap_or_default();
    }
    let link = Link {
        thread: Some(&traced.thread),
        version: &version,
        path: Some(path),
        offset: Some(offset),
        ..Link::default()
    };
    let move_insertion =
        (change.insertion).filter(|insertion| insertion.delta != span.origin.character.delta);
    let moved_by = move_insertion.map(|insertion| {
        load_cause(
            threads.worktree.get_document(),
            &threads.inputs,
            insertion.delta,
            insertion.message,
        )
    });
    let blame = CharacterBlame {
        link: link.format_url(&arguments.links.web_url),
        delta: change.get_delta(),
        deleted: change.insertion.is_none(),
        origin: threads.load_origin(span)?,
        inferred: span.origin.certainty == Certainty::Inferred,
        moved_by: moved_by.transpose()?,
        path,
        line: line.number,
        column: offset - line.offset + 1,
        offset,
        version: &version,
        coverage,
    };
    arguments.format.print_result(&blame, |printer| {
        print_character_blame(printer, &blame, line.text)
    })?;
    Ok(())
}

impl TracedText {
    fn load(
        worktree: &mut Worktree,
        version: &Frontier,
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Self> {
        let document = worktree.get_document();
        Ok(Self {
            imports: document
                .list_imports(version)?
                .into_iter()
                .map(|(delta, _)| delta)
                .collect(),
            insertions: document.blame_file(version, path, offset, length, Unit::Scalar)?,
            origins: worktree.trace_text(version, path, offset, length)?,
            deletions: Vec::new(),
            thread: worktree.get_layout().get_thread().into(),
        })
    }

    /// `lines` is the text of whole lines from `offset` on.
    fn load_deletions(
        &mut self,
        worktree: &mut Worktree,
        version: &Frontier,
        path: &str,
        offset: u64,
        lines: &str,
    ) -> Result<()> {
        let layout = worktree.get_layout().clone();
        self.deletions =
            layout.trace_line_deletions(worktree.get_document(), version, path, offset, lines)?;
        Ok(())
    }

    /// `text` starts at `offset`, and is a character or a line.
    fn find_last_change(
        &self,
        document: &Document,
        offset: u64,
        text: &str,
    ) -> Result<LastChange<'_>> {
        let index = self.deletions.partition_point(|span| span.offset < offset);
        if let Some(span) = self.deletions.get(index)
            && span.offset < offset + text.chars().count() as u64
        {
            return Ok(LastChange {
                offset: span.offset,
                span,
                insertion: None,
            });
        }
        let (offset, span) =
            find_newest_character(document, &self.imports, &self.origins, offset, text)
                .with_context(|| format!("the file has no character at offset {offset}"))?;
        let index = (self.insertions).partition_point(|span| span.offset + span.length <= offset);
        Ok(LastChange {
            offset,
            span,
            insertion: Some(&self.insertions[index]),
        })
    }
}

impl Threads {
    fn open_document(&mut self, thread: &str) -> Result<Option<&mut Document>> {
        if self.worktree.get_layout().get_thread() == thread {
            return Ok(Some(self.worktree.get_document()));
        }
        Ok(self
            .others
            .open_replica(thread)?
            .map(|replica| replica.get_document()))
    }

    /// Returns one of `spans` for each message, in an order in which loading them decodes few chunks.
    fn select_message_spans<'a>(
        &mut self,
        spans: impl Iterator<Item = &'a TracedSpan>,
    ) -> Vec<&'a TracedSpan> {
        let spans: HashMap<_, _> = spans.map(|span| (span.origin.message, span)).collect();
        let mut messages = Vec::from_iter(spans.keys().copied());
        self.worktree.get_document().sort_for_reading(&mut messages);
        messages.iter().map(|message| spans[message]).collect()
    }

    fn list_indexed_messages(&self, span: &TracedSpan) -> Vec<MessageView> {
        list_message_chain(
            &self.indexed_messages,
            span.get_thread(),
            span.origin.message,
        )
        .into_iter()
        .cloned()
        .collect()
    }

    fn load_origin(&mut self, span: &TracedSpan) -> Result<CauseView> {
        let (origin, certainty) = (&span.origin, span.origin.certainty);
        let inputs = self.inputs.clone();
        Ok(match self.open_document(span.get_thread())? {
            Some(document) => CauseView {
                certainty,
                ..load_cause(document, &inputs, origin.character.delta, origin.message)?
            },
            None => CauseView {
                thread: span.get_thread().clone(),
                authorship: origin.author.clone().into(),
                certainty,
                time: None,
                messages: self.list_indexed_messages(span),
                candidates: Vec::new(),
            },
        })
    }
}

fn load_cause(
    document: &mut Document,
    inputs: &PendingInputs,
    delta: DeltaId,
    message: DeltaId,
) -> Result<CauseView> {
    let header = read_with_transcripts(document, |document| document.get_run_header(delta))?;
    let mut candidates = Vec::new();
    for candidate in document.list_candidate_causes(delta).to_vec() {
        let mut chain = MessageView::read_chain(document, inputs, candidate)?.into_iter();
        let (call, prompt) = (chain.next(), chain.next_back());
        candidates.extend(call.map(|call| CandidateView { call, prompt }));
    }
    let mut authorship = Authorship::read(document.get_source(), delta, header.author)?;
    let mut messages = MessageView::read_chain(document, inputs, message)?;
    if document.has_incomplete_cause(delta) {
        (authorship.author, messages) = (cdg_delta::UNKNOWN_AUTHOR.into(), Vec::new());
    }
    Ok(CauseView {
        thread: document.get_source().get_thread().into(),
        authorship,
        certainty: document.get_cause(delta)?.1,
        time: Some(header.time_ms),
        messages,
        candidates,
    })
}

/// Returns a suffix, which is empty for an exact cause.
pub fn format_certainty(certainty: Certainty) -> String {
    describe_certainty(certainty)
        .map_or_else(String::new, |certainty| format!(" ({certainty} cause)"))
}

fn describe_certainty(certainty: Certainty) -> Option<&'static str> {
    match certainty {
        Certainty::Exact => None,
        Certainty::Inferred => Some("inferred"),
        Certainty::Unknown => Some("unknown"),
    }
}

fn print_character_blame(
    printer: &mut Printer,
    blame: &CharacterBlame<'_>,
    line: &str,
) -> io::Result<()> {
    printer.print_styled(
        Style::Bold,
        format!("{}:{}:{}", blame.path, blame.line, blame.column),
    )?;
    let index = blame.column as usize - 1;
    let skipped_count = index.saturating_sub(MAX_PREVIEW_LINE_LENGTH / 2);
    let excerpt: String = line
        .chars()
        .skip(skipped_count)
        .take(MAX_PREVIEW_LINE_LENGTH)
        .collect();
    let prefix: String = excerpt.chars().take(index - skipped_count).collect();
    let prefix_width =
        unicode_width::UnicodeWidthStr::width(&*escape_controls(&prefix.replace('\t', "    ")));
    printer.print_line(format!("    {}", excerpt.replace('\t', "    ")))?;
    printer.print_styled(Style::Cyan, format!("    {:prefix_width$}^", ""))?;
    if blame.deleted {
        printer.print_line(DELETION_NOTE)?;
    }
    printer.print_line(format!("Delta:  {}", blame.delta))?;
    let origin = &blame.origin;
    printer.print_line(format!("Thread: {}", origin.thread))?;
    printer.print_line(format!("Author: {}", origin.authorship))?;
    if let Some(time) = origin.time {
        printer.print_line(format!("Date:   {}", format_time(time)))?;
    }
    if let Some(certainty) = describe_certainty(origin.certainty) {
        printer.print_line(format!("Cause:  {certainty}"))?;
    }
    printer.print_line(format!("Link:   {}", blame.link))?;
    if origin.messages.is_empty() && origin.candidates.is_empty() {
        printer.print_line(
            "The messages are in that thread, which is not on this disk (use `cdg clone`).",
        )?;
    }
    for message in &origin.messages {
        printer.print_line("")?;
        message.print_block(printer, false)?;
    }
    let moves = blame
        .moved_by
        .as_ref()
        .map_or(&[][..], |cause| &cause.messages);
    let candidates = (origin.candidates.iter())
        .flat_map(|candidate| [&candidate.call].into_iter().chain(&candidate.prompt));
    for (title, messages) in [
        ("Candidates:", Vec::from_iter(candidates)),
        ("Moved or restored by:", Vec::from_iter(moves)),
    ] {
        if !messages.is_empty() {
            printer.print_line("")?;
            printer.print_styled(Style::Bold, title)?;
        }
        for message in messages {
            printer.print_line(format!("    {}", message.format_summary()))?;
        }
    }
    Ok(())
}

/// Prints each line with the number of the message behind its last change, then the messages.
fn print_file_blame(
    threads: &mut Threads,
    version: &Frontier,
    path: &str,
    text: &str,
    arguments: &BlameArguments,
) -> Result<()> {
    let format = arguments.format;
    let mut traced = TracedText::load(&mut threads.worktree, version, path, 0, None)?;
    traced.load_deletions(&mut threads.worktree, version, path, 0, text)?;
    let complete_spans =
        |tracer: ImportTracer<'_>| tracer.complete_spans(&mut traced.origins, &traced.thread);
    threads.indexed_messages = ImportTracer::run_optional(
        arguments,
        &mut threads.worktree,
        version,
        path,
        text,
        complete_spans,
    )
    .unwrap_or_default();
    let (mut lines, mut numbered_spans, mut numbers) = (Vec::new(), Vec::new(), HashMap::new());
    for line in list_lines(text) {
        let document = threads.worktree.get_document();
        // A line break stands for an empty line.
        let selection = if line.text.is_empty() {
            "\n"
        } else {
            line.text
        };
        let change = traced.find_last_change(document, line.offset, selection)?;
        let span = change.span;
        numbers.entry(span.origin.message).or_insert_with(|| {
            numbered_spans.push(span);
            numbered_spans.len()
        });
        lines.push(LineBlame {
            line,
            delta: change.get_delta(),
            deleted: change.insertion.is_none(),
            message: span.origin.message,
            certainty: span.origin.certainty,
            thread: span.get_thread(),
        });
    }
    if format.json {
        let mut result = describe_spans(threads, &traced, &numbers)?;
        (result["path"], result["version"], result["lines"]) =
            (json!(path), json!(version), json!(lines));
        return format.print_result(&result, |_| Ok(()));
    }
    let mut causes = BTreeMap::new();
    for span in threads.select_message_spans(numbered_spans.into_iter()) {
        causes.insert(numbers[&span.origin.message], threads.load_origin(span)?);
    }
    let causes = Vec::from_iter(causes.into_values());
    let labels = Vec::from_iter(lines.iter().map(|line| {
        let number = numbers[&line.message];
        let label = format!("[{number}] {}", causes[number - 1].authorship);
        format!(
            "{}{}",
            truncate_text(&label, 40),
            format_certainty(line.certainty)
        )
    }));
    format.print_result(&(), |printer| {
        let label_width = labels
            .iter()
            .map(|label| label.chars().count())
            .max()
            .unwrap_or(0);
        let number_width = lines.len().to_string().len();
        for (LineBlame { line, .. }, label) in lines.iter().zip(&labels) {
            printer.print_line(format!(
                "{label:label_width$} {:number_width$}) {}",
                line.number, line.text
            ))?;
        }
        printer.print_line("")?;
        causes.iter().zip(1..).try_for_each(|(cause, number)| {
            let summary = cause.messages.first().map(MessageView::format_summary);
            let summary =
                summary.unwrap_or_else(|| format!("A message in thread {}", cause.thread));
            printer.print_styled(Style::Yellow, format!("[{number}] {summary}"))
        })
    })
}

/// Returns `spans`, the `messages` that have `numbers`, and as `ancestors` all others behind `spans`.
fn describe_spans(
    threads: &mut Threads,
    traced: &TracedText,
    numbers: &HashMap<DeltaId, usize>,
) -> Result<serde_json::Value> {
    let inputs = threads.inputs.clone();
    let (mut views, mut descriptions) = (HashMap::new(), Vec::new());
    for span @ TracedSpan { origin, .. } in
        threads.select_message_spans(traced.origins.iter().chain(&traced.deletions))
    {
        if !views.contains_key(&origin.message)
            && let Some(document) = threads.open_document(span.get_thread())?
        {
            let chain = MessageView::read_chain(document, &inputs, origin.message)?;
            views.extend(chain.into_iter().map(|view| (view.message, view)));
        }
        if !views.contains_key(&origin.message) {
            views.extend(
                threads
                    .list_indexed_messages(span)
                    .into_iter()
                    .map(|view| (view.message, view)),
            );
        }
    }
    for TracedSpan {
        offset,
        length,
        origin,
        ..
    } in &traced.origins
    {
        descriptions.push(json!({
            "offset": offset, "length": length,
            "thread": origin.thread, "message": origin.message, "certainty": origin.certainty,
        }));
    }
    let mut views = Vec::from_iter(views.into_values());
    views.sort_by_key(|view| (numbers.get(&view.message), view.message));
    let messages =
        views.split_off(views.partition_point(|view| !numbers.contains_key(&view.message)));
    Ok(json!({ "spans": descriptions, "messages": messages, "ancestors": views }))
}
