//! Who wrote a delta, and which edit first wrote a range of text. `cdg blame` and the viewer share this.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use cdg_core::{CharacterSpan, LineDeletion, Source};
use cdg_delta::{Certainty, CharacterId, FileId, Origin};
use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::{Document, Store, StoreError};

/// The author that a delta claims, and who really uploaded it.
#[derive(Clone, Debug, Serialize)]
pub struct Authorship {
    pub author: Arc<str>,
    /// The authenticated uploader, if that is someone else.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relayed_by: Option<String>,
    /// The user who uploaded the delta again after a restore of the cluster.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored_by: Option<String>,
}

impl Authorship {
    pub fn read(store: &Store, delta: DeltaId, author: Arc<str>) -> Result<Self, StoreError> {
        let uploader = store.get_uploader(delta)?;
        Ok(Self {
            relayed_by: uploader.filter(|uploader| **uploader != *author),
            restored_by: store.get_restorer(delta)?,
            author,
        })
    }

    /// As [`Self::read`], for `message` with all its chunks.
    pub fn read_message(
        document: &Document,
        message: DeltaId,
        author: Arc<str>,
    ) -> Result<Self, StoreError> {
        let store = document.get_source();
        let mut uploads = Vec::new();
        for (first_id, delta_count) in document.list_message_runs(message) {
            uploads.extend(store.list_uploads(first_id, delta_count)?);
        }
        let uploaders = uploads.iter().map(|upload| &*upload.uploader);
        let restorers = uploads
            .iter()
            .filter_map(|upload| upload.restorer.as_deref());
        Ok(Self {
            relayed_by: find_message_relayer(
                &author,
                store.get_uploader(message)?.as_deref(),
                uploaders,
            ),
            restored_by: store
                .get_restorer(message)?
                .or(restorers.min().map(str::to_owned)),
            author,
        })
    }

    /// Adds the uploaders to `value`, which names the author itself.
    pub fn annotate_value<T>(self, value: T) -> Uploaded<T> {
        Uploaded {
            value,
            relayed_by: self.relayed_by,
            restored_by: self.restored_by,
        }
    }
}

/// A value with the uploaders of its [`Authorship`].
#[derive(Serialize)]
pub struct Uploaded<T> {
    #[serde(flatten)]
    pub value: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relayed_by: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored_by: Option<String>,
}

/// Returns a user other than `author` among the `uploaders` of a message's text. One who has extended
/// the upload of `creator` comes first.
pub fn find_message_relayer<'a>(
    author: &str,
    creator: Option<&str>,
    uploaders: impl Iterator<Item = &'a str>,
) -> Option<String> {
    let relayers = uploaders.filter(|&user| user != author);
    relayers
        .min_by_key(|&user| (Some(user) == creator, user))
        .map(str::to_owned)
}

impl From<Arc<str>> for Authorship {
    fn from(author: Arc<str>) -> Self {
        Self {
            author,
            relayed_by: None,
            restored_by: None,
        }
    }
}

impl fmt::Display for Authorship {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.author)?;
        for (verb, user) in [
            ("relayed", &self.relayed_by),
            ("restored", &self.restored_by),
        ] {
            if let Some(user) = user {
                write!(formatter, " ({verb} by {user})")?;
            }
        }
        Ok(())
    }
}

/// Consecutive characters of one delta. The offset and the length count Unicode scalar values.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TracedSpan {
    pub offset: u64,
    pub length: u64,
    /// Where the characters were first written. It always names its thread.
    pub origin: Origin,
    /// For a known delta of another thread: its Unix time in seconds, and its causal depth there.
    #[serde(skip)]
    pub foreign_order: Option<(u64, u64)>,
}

impl TracedSpan {
    pub fn get_thread(&self) -> &Arc<str> {
        self.origin
            .thread
            .as_ref()
            .expect("a traced origin names its thread")
    }
}

/// A source that knows the name of its thread.
pub trait ThreadSource: Source {
    fn get_thread(&self) -> &str;
}

impl ThreadSource for Store {
    fn get_thread(&self) -> &str {
        Store::get_thread(self)
    }
}

/// Gives each span of `files` the origin that its delta stores, or else that delta.
pub fn trace_stored_origins(
    document: &mut cdg_core::Document<impl ThreadSource>,
    files: &[(FileId, &[CharacterSpan])],
) -> cdg_core::Result<Vec<TracedSpan>> {
    let thread = Arc::<str>::from(document.get_source().get_thread());
    let characters =
        (files.iter()).flat_map(|&(file, spans)| spans.iter().map(move |span| (file, span)));
    // Files share chunks, so the authors of all files are loaded in one pass.
    let authors =
        document.load_run_authors(characters.clone().map(|(_, span)| span.character.delta))?;
    let mut spans = Vec::with_capacity(files.iter().map(|(_, spans)| spans.len()).sum());
    let authors = Vec::from_iter(authors);
    let mut author_index = 0;
    for (file, span) in characters {
        let delta = span.character.delta;
        // Typed text has a span for each character, so the run is usually that of the previous span.
        if authors[author_index].0 < delta
            || (author_index > 0 && delta <= authors[author_index - 1].0)
        {
            author_index = authors.partition_point(|(last_id, _)| *last_id < delta);
        }
        let (_, author) = &authors[author_index];
        let (message, certainty, attribution) = document.get_cause(delta)?;
        let stored = attribution.and_then(|attribution| attribution.origin.clone());
        let mut origin = stored.unwrap_or_else(|| Origin {
            thread: None,
            file,
            character: CharacterId { delta, offset: 0 },
            message,
            author: match attribution.is_some() && document.has_incomplete_cause(delta) {
                true => cdg_delta::UNKNOWN_AUTHOR.into(),
                false => author.clone(),
            },
            certainty,
        });
        origin.character.offset = (origin.character.offset).saturating_add(span.character.offset);
        origin.thread.get_or_insert_with(|| thread.clone());
        spans.push(TracedSpan {
            offset: span.offset,
            length: span.length,
            origin,
            foreign_order: None,
        });
    }
    update_thread_names(document, &mut spans);
    Ok(spans)
}

/// Returns the external ID of the message whose text is the new name of the thread `old_name`.
pub fn format_rename_id(old_name: &str) -> String {
    format!("renamed-thread:{old_name}")
}

/// Replaces the old names of renamed threads in `spans`, which were traced in `document`.
fn update_thread_names(
    document: &mut cdg_core::Document<impl ThreadSource>,
    spans: &mut [TracedSpan],
) {
    let own_name = Arc::<str>::from(document.get_source().get_thread());
    let mut names = BTreeMap::new();
    for span in (spans.iter_mut()).filter(|span| *span.get_thread() != own_name) {
        let name = names
            .entry(span.get_thread().clone())
            .or_insert_with_key(|old_name| {
                // Without the transcripts, the origin keeps its stored name.
                let message = document
                    .find_message_by_external_id(&format_rename_id(old_name), None)
                    .ok()
                    .flatten();
                let message = message.and_then(|message| document.get_message(message).ok());
                message.map_or(old_name.clone(), |message| message.text.into())
            });
        span.origin.thread = Some(name.clone());
    }
}

/// Returns a span of length 0 for each of [`cdg_core::Document::list_line_deletions`]. Its origin is
/// the deletion.
pub fn trace_line_deletions(
    document: &mut cdg_core::Document<impl ThreadSource>,
    version: &[DeltaId],
    path: &str,
    offset: u64,
    length: Option<u64>,
) -> cdg_core::Result<Vec<TracedSpan>> {
    let deletions = document.list_line_deletions(version, path, offset, length)?;
    trace_deletions(document, &deletions)
}

/// Returns a span of length 0 for each of `deletions`.
pub fn trace_deletions(
    document: &mut cdg_core::Document<impl ThreadSource>,
    deletions: &[LineDeletion],
) -> cdg_core::Result<Vec<TracedSpan>> {
    let thread = Arc::<str>::from(document.get_source().get_thread());
    let authors = document.load_run_authors(deletions.iter().map(|deletion| deletion.delta))?;
    let trace_deletion = |&LineDeletion {
                              file,
                              offset,
                              delta,
                              is_inferred,
                          }| {
        let (_, author) = authors.range(delta..).next().expect("the run was loaded");
        let (message, certainty, _) = document.get_cause(delta)?;
        let origin = Origin {
            thread: Some(thread.clone()),
            file,
            character: CharacterId { delta, offset: 0 },
            message,
            author: author.clone(),
            certainty: match is_inferred {
                true => certainty.max(Certainty::Inferred),
                false => certainty,
            },
        };
        Ok(TracedSpan {
            offset,
            length: 0,
            origin,
            foreign_order: None,
        })
    };
    deletions.iter().map(trace_deletion).collect()
}

/// Returns the offset and the span of the character of `text` that was written last. Whitespace counts
/// only if `text` has nothing else. `text` starts at `offset`, `spans` are ascending, and `imports` are
/// those of the version that was traced.
pub fn find_newest_character<'a>(
    document: &Document,
    imports: &[DeltaId],
    spans: &'a [TracedSpan],
    offset: u64,
    text: &str,
) -> Option<(u64, &'a TracedSpan)> {
    let mut spans = &spans[spans.partition_point(|span| span.offset + span.length <= offset)..];
    let (is_blank, mut candidates) = (text.trim().is_empty(), Vec::new());
    let characters = (offset..).zip(text.chars());
    let mut previous_end = 0;
    for (offset, _) in characters.filter(|(_, character)| is_blank || !character.is_whitespace()) {
        if offset >= previous_end {
            let index = spans
                .iter()
                .position(|span| offset < span.offset + span.length)?;
            spans = &spans[index..];
            previous_end = spans[0].offset + spans[0].length;
            candidates.push((offset, &spans[0]));
        }
    }
    // Another thread's edit is newer than the rest of the import, and older than this thread's edits.
    candidates.into_iter().max_by_key(|(_, span)| {
        let delta = span.origin.character.delta;
        let is_local = **span.get_thread() == *document.get_source().get_thread();
        let depth = is_local.then(|| document.get_graph().get_depth(delta));
        (!imports.contains(&delta), depth, span.foreign_order, delta)
    })
}
