//! Blame in a working directory's thread.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::{Context, Result};
use cdg_client::{Authorship, Document, find_newest_character};
use cdg_core::{BlameSpan, Unit};
use cdg_delta::Certainty;
use cdg_graph::{DeltaId, Frontier};
use cdg_web::Link;
use cdg_worktree::{OtherThreads, PendingInputs, TracedSpan, Worktree, read_with_transcripts};

use super::committed::{ImportTracer, IndexedMessages, is_from_git, list_message_chain};
use super::options::BlameOptions;
use super::prompts::{PromptList, PromptView};
use super::results::{
    Blame, CandidateView, CauseView, CharacterBlame, FileBlame, FileSpans, LineBlame, SpanBlame,
};
use crate::locations::{LineRange, Location, list_lines};
use crate::messages::MessageView;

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
struct Threads<'a> {
    worktree: &'a mut Worktree,
    others: OtherThreads,
    /// Messages of threads that are not on this disk.
    indexed_messages: IndexedMessages,
    inputs: Arc<PendingInputs>,
}

/// Traces a character, a line or a file of `worktree`.
pub fn blame_in_thread(
    worktree: &mut Worktree,
    mut location: Location,
    options: &BlameOptions<'_>,
) -> Result<Blame> {
    let (version, text) = location.read_text(worktree, options.revision)?;
    let mut threads = Threads::open(worktree)?;
    let path = location.path.as_str();
    let Some(line) = location.find_line(&text)? else {
        return blame_file(&mut threads, &version, path, &text, options).map(Blame::File);
    };
    let (offset, length) = location.get_range(&line);
    let selection = String::from_iter(text.chars().skip(offset as usize).take(length as usize));
    let mut traced = TracedText::load(threads.worktree, &version, path, offset, Some(length))?;
    if location.column.is_none() {
        traced.load_deletions(threads.worktree, &version, path, offset, &selection)?;
    }
    let change = traced.find_last_change(threads.worktree.get_document(), offset, &selection)?;
    let LastChange { offset, span, .. } = change;
    let is_remote = threads.open_document(span.get_thread())?.is_none();
    let worktree = &mut *threads.worktree;
    let mut coverage = None;
    if is_from_git(span) {
        let blame_character =
            |tracer: ImportTracer<'_>| tracer.blame_character(options, &location, &line);
        match ImportTracer::run_optional(options, worktree, &version, path, &text, blame_character)
        {
            Some(ControlFlow::Break(blame)) => {
                return Ok(Blame::CommittedCharacter(Box::new(blame)));
            }
            Some(ControlFlow::Continue(searched)) => coverage = Some(searched),
            None => {}
        }
    } else if is_remote {
        threads.indexed_messages =
            ImportTracer::run_optional(options, worktree, &version, path, &text, |tracer| {
                tracer.fetch_messages([span], options.warn)
            })
            .unwrap_or_default();
    }
    let link = Link {
        thread: Some(&traced.thread),
        version: &version,
        path: Some(path),
        offset: Some(offset),
        is_line: change.insertion.is_none(),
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
    Ok(Blame::Character(Box::new(CharacterBlame {
        link: link.format_url(options.web_url),
        delta: change.get_delta(),
        deleted: change.insertion.is_none(),
        origin: threads.load_origin(span)?,
        inferred: span.origin.certainty == Certainty::Inferred,
        moved_by: moved_by.transpose()?,
        path: path.to_owned(),
        line: line.number,
        line_text: line.text.to_owned(),
        column: offset - line.offset + 1,
        offset,
        version,
        coverage,
    })))
}

/// Lists the prompts that wrote the text of `range`, and those that wrote or deleted earlier text there.
pub fn list_prompts_in_thread(
    worktree: &mut Worktree,
    mut range: LineRange,
    options: &BlameOptions<'_>,
) -> Result<Vec<PromptView>> {
    range.last.read_text(worktree, options.revision)?;
    let (version, text) = range.first.read_text(worktree, options.revision)?;
    let (path, (offset, length)) = (&range.first.path, range.find_characters(&text)?);
    let selection = String::from_iter(text.chars().skip(offset as usize).take(length as usize));
    let mut traced = TracedText::load(worktree, &version, path, offset, Some(length))?;
    traced.load_deletions(worktree, &version, path, offset, &selection)?;
    let mut threads = Threads::open(worktree)?;
    let complete_spans = |tracer: ImportTracer<'_>| {
        tracer.complete_spans(&mut traced.origins, &traced.thread, options.warn)
    };
    threads.indexed_messages = ImportTracer::run_optional(
        options,
        threads.worktree,
        &version,
        path,
        &text,
        complete_spans,
    )
    .unwrap_or_default();
    let mut prompts = PromptList::new(options.web_url);
    let spans = traced.origins.iter().chain(&traced.deletions);
    for span in threads.select_message_spans(spans) {
        let cause = threads.load_origin(span)?;
        if cause.add_to_prompts(&mut prompts).is_none() {
            (options.warn)(&format!(
                "message {} is in thread {:?}, which is not on this disk",
                span.origin.message, cause.thread
            ));
        }
    }
    let document = threads.worktree.get_document();
    let writers = HashSet::<_>::from_iter(traced.insertions.iter().map(|span| span.message));
    let mut earlier_edits = HashMap::new();
    for (span, deleters) in document.list_fragments(&version, path)? {
        if deleters.is_empty() || !(offset..=offset + length).contains(&span.offset) {
            continue;
        }
        let deltas = deleters.iter().chain([&span.character.delta]);
        let edits: Vec<_> = (deltas.map(|&delta| Ok((document.get_cause(delta)?.0, delta))))
            .collect::<Result<_>>()?;
        // Deleted text at an end of the range belongs to it only if its present text replaced that.
        let is_replaced = edits[..deleters.len()]
            .iter()
            .any(|(message, _)| writers.contains(message));
        if is_replaced || (offset < span.offset && span.offset < offset + length) {
            earlier_edits.extend(edits);
        }
    }
    for (message, delta) in earlier_edits {
        load_cause(document, &threads.inputs, delta, message)?.add_to_prompts(&mut prompts);
    }
    Ok(prompts.into_newest_first())
}

impl CauseView {
    /// Returns `None` if no message of the cause is known.
    fn add_to_prompts(&self, prompts: &mut PromptList<'_>) -> Option<usize> {
        let candidates = self.candidates.iter().map(|candidate| {
            let chain = [&candidate.call].into_iter().chain(&candidate.prompt);
            prompts.add_chain(&self.thread, chain, Certainty::Unknown)
        });
        let last_candidate = candidates.fold(None, Option::or);
        (prompts.add_chain(&self.thread, self.messages.iter(), self.certainty)).or(last_candidate)
    }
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

impl<'worktree> Threads<'worktree> {
    fn open(worktree: &'worktree mut Worktree) -> Result<Self> {
        Ok(Self {
            inputs: worktree.list_pending_inputs()?.into(),
            indexed_messages: IndexedMessages::new(),
            others: OtherThreads::new(worktree.get_layout()),
            worktree,
        })
    }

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

fn blame_file(
    threads: &mut Threads<'_>,
    version: &Frontier,
    path: &str,
    text: &str,
    options: &BlameOptions<'_>,
) -> Result<FileBlame> {
    let mut traced = TracedText::load(threads.worktree, version, path, 0, None)?;
    traced.load_deletions(threads.worktree, version, path, 0, text)?;
    let complete_spans = |tracer: ImportTracer<'_>| {
        tracer.complete_spans(&mut traced.origins, &traced.thread, options.warn)
    };
    threads.indexed_messages = ImportTracer::run_optional(
        options,
        threads.worktree,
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
            line: line.number,
            offset: line.offset,
            length: line.length,
            text: line.text.to_owned(),
            delta: change.get_delta(),
            deleted: change.insertion.is_none(),
            message: span.origin.message,
            certainty: span.origin.certainty,
            thread: span.get_thread().clone(),
        });
    }
    let (mut spans, mut causes) = (None, BTreeMap::new());
    if options.has_spans {
        spans = Some(describe_spans(threads, &traced, &numbers)?);
    } else {
        for span in threads.select_message_spans(numbered_spans.into_iter()) {
            causes.insert(span.origin.message, threads.load_origin(span)?);
        }
    }
    Ok(FileBlame {
        path: path.to_owned(),
        version: version.clone(),
        lines,
        spans,
        causes,
    })
}

/// Returns `spans`, the `messages` that have `numbers`, and as `ancestors` all others behind `spans`.
fn describe_spans(
    threads: &mut Threads<'_>,
    traced: &TracedText,
    numbers: &HashMap<DeltaId, usize>,
) -> Result<FileSpans> {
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
        descriptions.push(SpanBlame {
            offset: *offset,
            length: *length,
            thread: origin.thread.clone(),
            message: origin.message,
            certainty: origin.certainty,
        });
    }
    let mut views = Vec::from_iter(views.into_values());
    views.sort_by_key(|view| (numbers.get(&view.message), view.message));
    let messages =
        views.split_off(views.partition_point(|view| !numbers.contains_key(&view.message)));
    Ok(FileSpans {
        spans: descriptions,
        messages,
        ancestors: views,
    })
}
