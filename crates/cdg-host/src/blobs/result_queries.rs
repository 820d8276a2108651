//! Collects the [result IDs](super::results) of a blob from all shards.
//!
//! A forced recovery can lose those of one shard. So on a later timeline, a shard takes a writer's word
//! for a redacted blob only after no shard has reported a result of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::BlobId;
use cdg_wire::{BlobOperation, BlobResult};

use super::results::CollectedResults;
use super::{BlobService, Requester};
use crate::context::Context;

const MAX_CACHED_BLOB_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct ResultQueries {
    timeline: u64,
    running_ids: BTreeSet<BlobId>,
    results: Arc<CollectedResults>,
}

impl ResultQueries {
    /// Returns the results of the queries that have finished on `timeline`.
    pub fn get_results(&mut self, timeline: u64) -> Arc<CollectedResults> {
        if std::mem::replace(&mut self.timeline, timeline) != timeline {
            self.results = Arc::default();
        }
        self.results.clone()
    }

    /// After a failure of any shard, the next attempt of the upload repeats the query.
    pub fn finish_query(&mut self, query_id: BlobId, results: Vec<BlobResult>) {
        self.running_ids.remove(&query_id);
        let mut result_ids = BTreeSet::new();
        for result in results {
            let BlobResult::Redactions { redactions, .. } = result else {
                return;
            };
            result_ids.extend(redactions.iter().map(|redaction| redaction.blob));
        }
        if self.results.len() >= MAX_CACHED_BLOB_COUNT {
            self.results = Arc::default();
        }
        Arc::make_mut(&mut self.results).insert(query_id, result_ids);
    }
}

impl BlobService {
    pub(super) fn start_result_query(
        &mut self,
        context: &mut Context,
        project: Arc<str>,
        query_id: BlobId,
    ) {
        if !self.result_queries.running_ids.insert(query_id) {
            return;
        }
        let operations =
            (0..context.config.shard_count).map(|shard_key| BlobOperation::ListRedactions {
                shard_key,
                blob: Some(query_id),
                after: Default::default(),
            });
        let requester = Requester::ResultQuery(query_id);
        self.start_request(context, requester, project, operations.collect());
    }
}
