//! Reads runs and blobs from the source, with redactions applied, and caches decoded chunks.

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, DecodeError, RunBody, RunHeader};

use super::lru::LruMap;
use super::map_items;
use crate::index::{Index, RunRecord};
use crate::{Error, Options, Result, Source};

/// Headers are read again only for logs and comments, so they get a small share of the budget.
const HEADER_BUDGET_DIVISOR: usize = 16;
/// Below this many compressed bytes, decoding takes less time than waking other threads.
const MIN_PARALLEL_BYTES: usize = 256 << 10;

/// A part of a run that decodes separately.
trait RunPart: Clone + Send + Sized {
    fn decode_all(chunk: &Chunk) -> Result<Vec<Self>, DecodeError>;
    fn get_heap_bytes(&self) -> usize;
}

impl RunPart for RunHeader {
    fn decode_all(chunk: &Chunk) -> Result<Vec<Self>, DecodeError> {
        chunk.decode_headers()
    }

    fn get_heap_bytes(&self) -> usize {
        size_of_val(&*self.parents)
    }
}

impl RunPart for RunBody {
    fn decode_all(chunk: &Chunk) -> Result<Vec<Self>, DecodeError> {
        let bodies = chunk.decode_bodies()?;
        Ok((0..)
            .map_while(|run_index| bodies.get_body(run_index))
            .collect())
    }

    fn get_heap_bytes(&self) -> usize {
        self.get_byte_count()
    }
}

/// One part of each run of recently used chunks, keyed by the position of a chunk's first run.
struct PartCache<T> {
    chunks: LruMap<u64, Vec<T>>,
    max_bytes: usize,
    is_parallel: bool,
}

impl<T: RunPart> PartCache<T> {
    fn new(max_bytes: usize, is_parallel: bool) -> Self {
        Self {
            chunks: LruMap::default(),
            max_bytes,
            is_parallel,
        }
    }

    fn insert_chunk(&mut self, position: u64, parts: Vec<T>) {
        // The source may have joined smaller chunks that are still cached.
        self.chunks
            .remove_range(position..position + parts.len() as u64);
        let byte_count = size_of_val(&*parts) + parts.iter().map(T::get_heap_bytes).sum::<usize>();
        self.chunks.insert(position, parts, byte_count);
        self.chunks.evict_to(self.max_bytes);
    }

    /// Returns the part of each of `runs`. No chunk is decoded twice, whatever the budget.
    fn load_parts(&mut self, source: &mut impl Source, runs: &[RunRecord]) -> Result<Vec<T>> {
        let mut parts = Vec::with_capacity(runs.len());
        let mut misses = Vec::new();
        for &RunRecord { position, .. } in runs {
            let chunk = self.chunks.find_floor(position);
            let part = chunk.and_then(|(start, parts)| parts.get((position - start) as usize));
            if part.is_none() {
                misses.push((position, parts.len()));
            }
            parts.push(part.cloned());
        }
        misses.sort_unstable();

        // A chunk's start is known before it is decoded and its end is not, so read backward.
        let mut requests = Vec::new();
        let mut remaining = &misses[..];
        while let Some(&(position, _)) = remaining.last() {
            let (start, chunk) = source.read_chunk(position)?;
            assert!(
                start <= position,
                "the source returned a chunk after position {position}"
            );
            let chunk_misses;
            (remaining, chunk_misses) =
                remaining.split_at(remaining.partition_point(|(position, _)| *position < start));
            requests.push((start, chunk, chunk_misses));
        }
        let byte_count: usize = requests
            .iter()
            .map(|(_, chunk, _)| chunk.as_bytes().len())
            .sum();
        let is_parallel = self.is_parallel && byte_count >= MIN_PARALLEL_BYTES;
        let decoded = map_items(requests, is_parallel, |(start, chunk, misses)| {
            (start, T::decode_all(&chunk), misses)
        });
        for (start, chunk_parts, chunk_misses) in decoded.into_iter().rev() {
            let chunk_parts = chunk_parts.map_err(|cause| Error::CorruptChunk {
                position: start,
                cause,
            })?;
            for &(position, part_index) in chunk_misses {
                parts[part_index] = chunk_parts.get((position - start) as usize).cloned();
            }
            self.insert_chunk(start, chunk_parts);
        }
        let require_part = |(part, run): (Option<T>, &RunRecord)| {
            part.ok_or_else(|| Error::CorruptChunk {
                position: run.position,
                cause: DecodeError::Truncated,
            })
        };
        parts.into_iter().zip(runs).map(require_part).collect()
    }
}

pub(crate) struct Loader<S> {
    pub source: S,
    headers: PartCache<RunHeader>,
    bodies: PartCache<RunBody>,
}

impl<S: Source> Loader<S> {
    pub fn new(source: S, options: Options) -> Self {
        let header_bytes = options.chunk_cache_bytes / HEADER_BUDGET_DIVISOR;
        Self {
            source,
            headers: PartCache::new(header_bytes, options.is_parallel),
            bodies: PartCache::new(
                options.chunk_cache_bytes - header_bytes,
                options.is_parallel,
            ),
        }
    }

    pub fn cache_bodies(&mut self, position: u64, bodies: Vec<RunBody>) {
        self.bodies.insert_chunk(position, bodies);
    }

    pub fn clear_bodies(&mut self) {
        self.bodies.chunks = LruMap::default();
    }

    pub fn load_headers(&mut self, runs: &[RunRecord]) -> Result<Vec<RunHeader>> {
        self.headers.load_parts(&mut self.source, runs)
    }

    pub fn load_bodies(&mut self, index: &Index, runs: &[RunRecord]) -> Result<Vec<RunBody>> {
        let mut bodies = self.bodies.load_parts(&mut self.source, runs)?;
        for (body, run) in bodies.iter_mut().zip(runs) {
            if let Some(ranges) = index.redactions.ranges.get(&run.get_id()) {
                body.redact(ranges.clone());
            }
        }
        Ok(bodies)
    }

    /// Returns the content of `blob`, or `None` if it is redacted.
    pub fn read_blob(&mut self, index: &Index, blob: BlobId) -> Result<Option<Bytes>> {
        if index.redactions.blobs.contains(&blob) {
            return Ok(None);
        }
        self.source
            .read_blob(blob)?
            .ok_or(Error::MissingBlob(blob))
            .map(Some)
    }
}
