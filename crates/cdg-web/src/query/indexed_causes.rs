//! The causes that only the project index knows: behind text from git, or in a thread that is not served.

use std::ops::Range;
use std::time::{Duration, Instant};

use cdg_delta::Origin;
use cdg_graph::DeltaId;
use cdg_index::{Cause, IMPORT_AUTHOR, MessageRecord, Query};
use serde_json::{Value, json};

use super::messages::{MAX_SUMMARY_LENGTH, shorten_chain};
use super::{QueryReader, truncate_text};
use crate::{IndexResult, ProjectIndex};

/// After a failure, clicks do not wait for the index for this long.
const INDEX_RETRY_DELAY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct IndexedCauses {
    /// Set if the index has determined the newest character of the range.
    pub offset: Option<u64>,
    pub causes: Vec<Value>,
    pub warning: Option<String>,
}

impl QueryReader<'_> {
    /// `origin` is that of the newest character in `range`, as far as the thread knows.
    pub(super) fn find_indexed_causes(
        &mut self,
        version: &[DeltaId],
        path: &str,
        range: Range<u64>,
        origin: &Origin,
    ) -> IndexedCauses {
        if *origin.author == *IMPORT_AUTHOR {
            return self.use_index(|reader, index| {
                let found = index.link_git_text(reader.document, version, path, range)?;
                let edits =
                    (found.links.iter()).map(|link| (&link.cause, link.delta, Some(link.time_ms)));
                let described = describe_edits(index, &Vec::from_iter(edits))?;
                Ok(IndexedCauses {
                    offset: (!found.links.is_empty()).then_some(found.offset),
                    causes: described.causes,
                    warning: found.coverage.format_warning().or(described.warning),
                })
            });
        }
        let has_thread = self.sources.has_thread.as_ref();
        let is_absent = |thread: &str| has_thread.is_some_and(|has_thread| !has_thread(thread));
        let Some(thread) = origin.thread.clone().filter(|thread| is_absent(thread)) else {
            return IndexedCauses::default();
        };
        let cause = Cause {
            thread,
            message: origin.message,
            author: origin.author.clone(),
            relayed_by: None,
            certainty: origin.certainty,
        };
        self.use_index(|_, index| describe_edits(index, &[(&cause, origin.character.delta, None)]))
    }

    fn use_index(
        &mut self,
        run: impl FnOnce(&mut Self, &dyn ProjectIndex) -> IndexResult<IndexedCauses>,
    ) -> IndexedCauses {
        let Some(index) = self.sources.index.as_deref() else {
            return IndexedCauses::default();
        };
        (self.cache.index_failure).take_if(|(time, _)| time.elapsed() >= INDEX_RETRY_DELAY);
        if self.cache.index_failure.is_none() {
            let error = match run(self, index) {
                Ok(causes) => return causes,
                Err(error) => error,
            };
            if let Some(cdg_core::Error::MissingTranscript(delta)) = error.downcast_ref() {
                self.missing_transcripts.push(*delta);
            } else {
                let warning = format!("cannot trace the text to other threads: {error}");
                self.cache.index_failure = Some((Instant::now(), warning));
            }
        }
        IndexedCauses {
            warning: self.cache.index_failure.clone().map(|(_, warning)| warning),
            ..IndexedCauses::default()
        }
    }
}

/// Each of the `edits` is a cause, a delta and its time.
fn describe_edits(
    index: &dyn ProjectIndex,
    edits: &[(&Cause, DeltaId, Option<u64>)],
) -> IndexResult<IndexedCauses> {
    if edits.is_empty() {
        return Ok(IndexedCauses::default());
    }
    let keys = edits
        .iter()
        .map(|(cause, ..)| (cause.thread.clone(), cause.message));
    let answer = index.run_query(&Query::GetMessages(keys.collect()))?;
    let causes = edits.iter().map(|(cause, delta, time)| {
        json!({
            "thread": cause.thread,
            "delta": delta,
            "time": time,
            "authorship": cause.get_authorship(),
            "certainty": cause.certainty,
            "candidates": [],
            "chain": describe_chain(&answer.messages, cause),
        })
    });
    Ok(IndexedCauses {
        offset: None,
        causes: causes.collect(),
        warning: answer.coverage.format_warning(),
    })
}

fn describe_chain(records: &[MessageRecord], cause: &Cause) -> Value {
    let find_record = |id| {
        records
            .iter()
            .find(|record| record.thread == cause.thread && record.message == id)
    };
    let chain = std::iter::successors(find_record(cause.message), |record| {
        find_record(record.parent?)
    });
    let mut chain = Vec::from_iter(chain.take(records.len()));
    let omitted_count = shorten_chain(&mut chain);
    let messages = chain.iter().map(|record| {
        json!({
            "message": record.message,
            "role": record.role,
            "parent": record.parent,
            "authorship": record.get_authorship(),
            "time": record.time,
            "text": truncate_text(&record.text, MAX_SUMMARY_LENGTH),
        })
    });
    json!({ "messages": Vec::from_iter(messages), "omitted_count": omitted_count })
}
