//! Reads runs and blobs from the source, with redactions applied.

use bytes::Bytes;
use cdg_delta::{BlobId, RunBody, RunHeader};
use cdg_graph::DeltaId;
use cdg_text::SpliceRun;

use super::chunks::{Bodies, Request, SectionCache};
use crate::index::{Index, RunRecord};
use crate::{Error, Options, Result, Source};

/// Headers are read again only for logs and comments, so they get a small share of the budget.
const HEADER_BUDGET_DIVISOR: usize = 16;

pub(crate) struct Loader<S> {
    pub source: S,
    headers: SectionCache<Vec<RunHeader>>,
    bodies: SectionCache<Bodies>,
}

fn list_requests(runs: &[RunRecord]) -> Vec<Request<usize>> {
    let create_request = |(key, run): (usize, &RunRecord)| Request {
        position: run.position,
        count: 1,
        key,
    };
    runs.iter().enumerate().map(create_request).collect()
}

#[inline]
fn apply_redactions(index: &Index, run: DeltaId, mut body: RunBody) -> RunBody {
    if let Some(ranges) = index.redactions.ranges.get(&run) {
        body.redact(run, ranges);
    }
    body
}

impl<S: Source> Loader<S> {
    pub fn new(source: S, options: Options) -> Self {
        let header_bytes = options.chunk_cache_bytes / HEADER_BUDGET_DIVISOR;
        Self {
            source,
            headers: SectionCache::new(header_bytes, options.is_parallel),
            bodies: SectionCache::new(
                options.chunk_cache_bytes - header_bytes,
                options.is_parallel,
            ),
        }
    }

    pub fn cache_bodies(&mut self, position: u64, bodies: Vec<RunBody>) {
        self.bodies.insert_section(position, Bodies(bodies));
    }

    pub fn clear_bodies(&mut self) {
        self.bodies.clear();
    }

    pub fn load_headers(&mut self, runs: &[RunRecord]) -> Result<Vec<RunHeader>> {
        let mut headers = vec![None; runs.len()];
        self.headers.visit_parts(
            &mut self.source,
            list_requests(runs),
            |run_index, _, header| headers[run_index] = Some(header),
        )?;
        Ok(headers.into_iter().flatten().collect())
    }

    pub fn load_bodies(&mut self, index: &Index, runs: &[RunRecord]) -> Result<Vec<RunBody>> {
        let mut bodies = vec![RunBody::default(); runs.len()];
        self.bodies.visit_parts(
            &mut self.source,
            list_requests(runs),
            |run_index, _, body| {
                bodies[run_index] = apply_redactions(index, runs[run_index].get_id(), body);
            },
        )?;
        Ok(bodies)
    }

    /// Loads the runs in each file's list of series. Files share chunks, so they load together.
    pub fn load_splice_runs(
        &mut self,
        index: &Index,
        files: Vec<Vec<RunRecord>>,
    ) -> Result<Vec<Vec<SpliceRun>>> {
        let mut requests = Vec::<Request<_>>::new();
        let mut runs_by_file = Vec::with_capacity(files.len());
        for (series, file_index) in files.into_iter().zip(0u32..) {
            let mut runs = Vec::with_capacity(series.len());
            for series in &series {
                let count = (series.get_end_position() - series.position) as u32;
                match requests.last_mut() {
                    Some(last)
                        if !runs.is_empty()
                            && last.position + u64::from(last.count) == series.position =>
                    {
                        last.count += count
                    }
                    _ => requests.push(Request {
                        position: series.position,
                        count,
                        key: (file_index, runs.len() as u32),
                    }),
                }
                runs.extend(series.list_runs().map(|run| SpliceRun {
                    id: run.get_id(),
                    count: run.delta_count,
                    body: RunBody::default(),
                }));
            }
            runs_by_file.push(runs);
        }
        self.bodies.visit_parts(
            &mut self.source,
            requests,
            |(file_index, first_run), run_index, body| {
                let run = &mut runs_by_file[file_index as usize][(first_run + run_index) as usize];
                run.body = apply_redactions(index, run.id, body);
            },
        )?;
        Ok(runs_by_file)
    }

    /// Returns the content of `blob`, or `None` if it is redacted.
    pub fn read_blob(&mut self, index: &Index, blob: BlobId) -> Result<Option<Bytes>> {
        if index.redactions.blobs.contains(&blob) {
            return Ok(None);
        }
        match self.source.read_blob(blob)? {
            None if !self.source.is_blob_erased(blob)? => Err(Error::MissingBlob(blob)),
            content => Ok(content),
        }
    }
}
