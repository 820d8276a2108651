//! Searches the stored blobs of a project, whether or not a thread names them.
//!
//! A deleted thread and an interrupted upload leave blobs that no scan of a thread reaches. A node
//! only reports the matches, because the client knows which blobs the threads' redactions have covered.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::encodings::{
    MAX_ENCODING_FACTOR, convert_to_scalars, find_byte_ranges, has_compression_signature,
    list_encodings,
};
use cdg_delta::{BlobId, BlobRange, REDACTION_PLACEHOLDER, decode_manifest_part, join_ranges};
use cdg_host::{BlobWindow, StoredBlob, fold_next_blobs};
use cdg_wire::{AccessRole, Identity, Refusal, ShardId, ThreadName};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::scanner::ScanContext;

/// The content at which a page takes no further blob.
const PAGE_BYTES: usize = 4 << 20;
/// The number of ranges at which a page takes no further blob, and the most that it has of one blob.
const PAGE_RANGE_COUNT: usize = 8192;
const MAX_RUNNING_PAGE_COUNT: usize = 4;

#[derive(Serialize, Deserialize)]
pub(crate) struct BlobQuery {
    pub project: String,
    pub text: String,
    pub shard: ShardId,
    pub after: Option<BlobId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BlobPage {
    pub matches: Vec<BlobMatch>,
    /// The blobs whose content cannot be searched.
    pub compressed_count: usize,
    /// The `after` of the next query, or `None` if the shard has no further blob.
    pub last_id: Option<BlobId>,
}

/// The occurrences of a text in one blob.
#[derive(Serialize, Deserialize)]
pub struct BlobMatch {
    pub blob: BlobId,
    pub ranges: Vec<BlobRange>,
    /// `false` for the pieces of an unfinished upload, which can only be discarded.
    pub is_finished: bool,
    /// Whether the blob has more occurrences than `ranges`.
    pub is_truncated: bool,
}

pub(super) struct BlobSearch {
    context: Arc<ScanContext>,
    permits: Semaphore,
}

/// The result of the search in the windows of one blob so far.
#[derive(Default)]
struct WindowMatches {
    bytes: Vec<Range<usize>>,
    scalars: Vec<Range<u32>>,
    has_compression_signature: bool,
    is_binary: bool,
    is_manifest_part: bool,
}

impl WindowMatches {
    fn add_window(&mut self, window: &BlobWindow, patterns: &BTreeSet<Vec<u8>>) {
        let (content, text) = (&window.content, str::from_utf8(&window.content).ok());
        self.has_compression_signature |=
            window.byte_offset == 0 && has_compression_signature(content);
        self.is_binary |= text.is_none();
        if self.bytes.len() > PAGE_RANGE_COUNT {
            return;
        }
        let ranges = find_byte_ranges(content, patterns);
        self.is_manifest_part =
            !ranges.is_empty() && window.is_whole_blob && decode_manifest_part(content).is_ok();
        let (byte_offset, scalar_offset) = (window.byte_offset, window.scalar_offset as u32);
        (self.bytes).extend(
            (ranges.iter()).map(|range| byte_offset + range.start..byte_offset + range.end),
        );
        if let Some(text) = text {
            let scalars = convert_to_scalars(text, ranges);
            (self.scalars).extend(
                scalars.map(|range| scalar_offset + range.start..scalar_offset + range.end),
            );
        }
        join_ranges(&mut self.bytes);
        join_ranges(&mut self.scalars);
    }
}

/// In UTF-8 the ranges count scalars, so that the blob keeps its length as imported text.
fn create_match(blob: StoredBlob<WindowMatches>) -> Option<BlobMatch> {
    let found = blob.content;
    let offsets = match found.is_binary {
        true => {
            Vec::from_iter((found.bytes.iter()).map(|range| range.start as u32..range.end as u32))
        }
        false => found.scalars,
    };
    let ranges = offsets
        .iter()
        .take(PAGE_RANGE_COUNT)
        .map(|range| BlobRange {
            blob: blob.id,
            is_text: !found.is_binary,
            offset: range.start,
            length: range.len() as u32,
        });
    // Paths cannot be erased, and a changed manifest part would lose all of its files.
    (!(offsets.is_empty() || blob.is_finished && found.is_manifest_part)).then(|| BlobMatch {
        blob: blob.id,
        ranges: ranges.collect(),
        is_finished: blob.is_finished,
        is_truncated: blob.is_finished && found.bytes.len() > PAGE_RANGE_COUNT,
    })
}

impl BlobSearch {
    pub fn new(context: Arc<ScanContext>) -> Self {
        Self {
            context,
            permits: Semaphore::new(MAX_RUNNING_PAGE_COUNT),
        }
    }

    /// Needs the role `write`, because the result tells about the content of deleted threads.
    pub async fn search_page(
        &self,
        identity: &Identity,
        query: BlobQuery,
    ) -> Result<BlobPage, Refusal> {
        let BlobQuery {
            project,
            text,
            shard,
            after,
        } = query;
        if !(project.parse::<ThreadName>()).is_ok_and(|name| name.get_project() == project) {
            return Err(Refusal::Invalid(format!(
                "{project:?} is not a project name"
            )));
        }
        identity.check_role(&project, AccessRole::Write)?;
        if text.trim_matches(REDACTION_PLACEHOLDER).is_empty() {
            return Ok(BlobPage::default());
        }
        self.context.confirm_leadership(shard).await?;
        let _permit = self.permits.acquire().await;
        let page = self.context.inbox.read_shard(shard, move |reader| {
            let (patterns, overlap_bytes) =
                (list_encodings(&text), MAX_ENCODING_FACTOR * text.len());
            let add_window = |blob: &mut StoredBlob<WindowMatches>, window: &BlobWindow| {
                blob.content.add_window(window, &patterns)
            };
            let blobs = fold_next_blobs(
                reader,
                (shard, &project),
                after,
                PAGE_BYTES,
                overlap_bytes,
                add_window,
            )?;
            let (mut page, mut range_count) = (BlobPage::default(), 0);
            for blob in blobs {
                if range_count >= PAGE_RANGE_COUNT && page.last_id != Some(blob.id) {
                    break;
                }
                page.last_id = Some(blob.id);
                page.compressed_count +=
                    usize::from(blob.content.has_compression_signature && blob.content.is_binary);
                if let Some(found) = create_match(blob) {
                    range_count += found.ranges.len();
                    page.matches.push(found);
                }
            }
            Ok(page)
        });
        page.await
    }
}
