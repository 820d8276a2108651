//! Searches the stored blobs of a project, whether or not a thread names them.
//!
//! A deleted thread and an interrupted upload leave blobs that no scan of a thread reaches. A node
//! only reports the matches, because the client knows which blobs the threads' redactions have covered.

use std::sync::Arc;

use cdg_delta::encodings::BlobPatterns;
use cdg_delta::{BlobId, BlobRange, REDACTION_PLACEHOLDER, decode_manifest_part};
use cdg_host::{StoredBlob, read_next_blobs};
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

fn find_match(blob: &StoredBlob, patterns: &BlobPatterns) -> Option<BlobMatch> {
    let mut ranges = patterns.find_ranges(blob.id, &blob.content);
    // Paths cannot be erased, and a changed manifest part would lose all of its files.
    if ranges.is_empty() || (blob.is_finished && decode_manifest_part(&blob.content).is_ok()) {
        return None;
    }
    let is_truncated = blob.is_finished && ranges.len() > PAGE_RANGE_COUNT;
    ranges.truncate(PAGE_RANGE_COUNT);
    Some(BlobMatch {
        blob: blob.id,
        ranges,
        is_finished: blob.is_finished,
        is_truncated,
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
            let blobs = read_next_blobs(reader, shard, &project, after, PAGE_BYTES)?;
            let (patterns, mut page, mut range_count) =
                (BlobPatterns::new(&text), BlobPage::default(), 0);
            for blob in blobs {
                if range_count >= PAGE_RANGE_COUNT && page.last_id != Some(blob.id) {
                    break;
                }
                page.last_id = Some(blob.id);
                page.compressed_count += usize::from(BlobPatterns::is_compressed(&blob.content));
                if let Some(found) = find_match(&blob, &patterns) {
                    range_count += found.ranges.len();
                    page.matches.push(found);
                }
            }
            Ok(page)
        });
        page.await
    }
}
