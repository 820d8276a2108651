//! Decoded chunks, found by run position.

use cdg_delta::{Chunk, DecodeError, RunBody, RunHeader};

use super::lru::LruMap;
use super::map_items;
use crate::{Error, Result, Source};

/// Chunks are decoded in groups of about this many compressed bytes, which bounds the memory of a
/// large read.
const GROUP_BYTES: usize = 4 << 20;
/// Below this many compressed bytes, decoding takes less time than waking other threads.
const MIN_PARALLEL_BYTES: usize = 256 << 10;

/// The headers or the bodies of a chunk, which decode separately.
pub(super) trait Section: Send + Sized {
    type Part;

    fn decode(chunk: &Chunk) -> Result<Self, DecodeError>;
    fn get_run_count(&self) -> usize;
    fn get_part(&self, run_index: usize) -> Option<Self::Part>;
    fn get_byte_count(&self) -> usize;
    /// Makes `part` independent of the memory of its section.
    fn detach_part(_part: &mut Self::Part) {}
}

impl Section for Vec<RunHeader> {
    type Part = RunHeader;

    fn decode(chunk: &Chunk) -> Result<Self, DecodeError> {
        chunk.decode_headers()
    }

    fn get_run_count(&self) -> usize {
        self.len()
    }

    fn get_part(&self, run_index: usize) -> Option<RunHeader> {
        self.get(run_index).cloned()
    }

    fn get_byte_count(&self) -> usize {
        self.iter()
            .map(|header| size_of_val(header) + size_of_val(&*header.parents))
            .sum()
    }
}

pub(super) struct Bodies(pub Vec<RunBody>);

impl Section for Bodies {
    type Part = RunBody;

    fn decode(chunk: &Chunk) -> Result<Self, DecodeError> {
        let runs = chunk.decode_runs()?;
        Ok(Self(runs.into_iter().map(|run| run.body).collect()))
    }

    fn get_run_count(&self) -> usize {
        self.0.len()
    }

    #[inline]
    fn get_part(&self, run_index: usize) -> Option<RunBody> {
        self.0.get(run_index).cloned()
    }

    fn get_byte_count(&self) -> usize {
        self.0
            .iter()
            .map(|body| size_of_val(body) + body.get_byte_count())
            .sum()
    }

    fn detach_part(body: &mut RunBody) {
        body.detach();
    }
}

/// One section of each recently used chunk, keyed by the position of the chunk's first run.
pub(super) struct SectionCache<T> {
    sections: LruMap<u64, T>,
    max_bytes: usize,
    is_parallel: bool,
}

/// Asks for the parts of `count` consecutive runs.
#[derive(Clone, Copy)]
pub(super) struct Request<K> {
    pub position: u64,
    pub count: u32,
    pub key: K,
}

/// Sorted requests, of which only the positions before `end` are left to answer.
#[derive(Clone, Copy)]
struct Requests<'a, K> {
    requests: &'a [Request<K>],
    end: u64,
}

impl<K: Copy> Requests<'_, K> {
    fn get_last_position(&self) -> Option<u64> {
        let last = self.requests.last()?;
        Some(self.end.min(last.position + u64::from(last.count)) - 1)
    }

    /// Removes and returns the positions from `start` on.
    fn split_off(&mut self, start: u64) -> Self {
        let Self { requests, end } = *self;
        let is_before = |request: &Request<K>| request.position + u64::from(request.count) <= start;
        self.requests = &requests[..requests.partition_point(|request| request.position < start)];
        self.end = start;
        Self {
            requests: &requests[requests.partition_point(is_before)..],
            end,
        }
    }

    /// Answers the positions from `start`, that of `section`, on.
    fn visit_section<T: Section>(
        self,
        section: &T,
        start: u64,
        mut visit: impl FnMut(K, u32, T::Part),
    ) -> Result<()> {
        for request in self.requests {
            let end = self.end.min(request.position + u64::from(request.count));
            for position in request.position.max(start)..end {
                let Some(part) = section.get_part((position - start) as usize) else {
                    return Err(Error::CorruptChunk {
                        position,
                        cause: DecodeError::Truncated,
                    });
                };
                visit(request.key, (position - request.position) as u32, part);
            }
        }
        Ok(())
    }
}

impl<T: Section> SectionCache<T> {
    pub fn new(max_bytes: usize, is_parallel: bool) -> Self {
        Self {
            sections: LruMap::default(),
            max_bytes,
            is_parallel,
        }
    }

    pub fn clear(&mut self) {
        self.sections = LruMap::default();
    }

    pub fn insert_section(&mut self, position: u64, section: T) {
        // The source may have joined smaller chunks that are still cached.
        self.sections
            .remove_range(position..position + section.get_run_count() as u64);
        let byte_count = section.get_byte_count();
        self.sections.insert(position, section, byte_count);
        self.sections.evict_to(self.max_bytes);
    }

    /// Calls `visit`, in any order, with each requested part, after its request's key and its index
    /// there. Requests are disjoint or equal in range. No chunk is decoded twice, whatever the budget.
    pub fn visit_parts<K: Copy + Sync>(
        &mut self,
        source: &mut impl Source,
        mut requests: Vec<Request<K>>,
        mut visit: impl FnMut(K, u32, T::Part),
    ) -> Result<()> {
        requests.sort_unstable_by_key(|request| request.position);
        let mut remaining = Requests {
            requests: &requests,
            end: u64::MAX,
        };
        let mut decoded_bytes = 0;
        while !remaining.requests.is_empty() {
            // A chunk's start is known before it is decoded and its end is not, so read backward.
            let (mut group, mut group_bytes) = (Vec::new(), 0);
            while group_bytes < GROUP_BYTES
                && let Some(position) = remaining.get_last_position()
            {
                if let Some((start, section)) = self.sections.find_floor(position)
                    && position - start < section.get_run_count() as u64
                {
                    remaining
                        .split_off(start)
                        .visit_section(section, start, &mut visit)?;
                } else {
                    let (start, chunk) = source.read_chunk(position)?;
                    assert!(
                        start <= position,
                        "the source returned a chunk after position {position}"
                    );
                    group_bytes += chunk.as_bytes().len();
                    group.push((start, chunk, remaining.split_off(start)));
                }
            }
            let is_parallel = self.is_parallel && group_bytes >= MIN_PARALLEL_BYTES;
            for (start, section, requests) in
                map_items(group, is_parallel, |(start, chunk, requests)| {
                    (start, T::decode(&chunk), requests)
                })
            {
                let section = section.map_err(|cause| Error::CorruptChunk {
                    position: start,
                    cause,
                })?;
                decoded_bytes += section.get_byte_count();
                requests.visit_section(&section, start, |key, index, mut part| {
                    // A short splice must not keep a whole chunk of transcript alive.
                    if decoded_bytes > self.max_bytes {
                        T::detach_part(&mut part);
                    }
                    visit(key, index, part);
                })?;
                // Beyond the budget, a section would only evict one that the earlier parts still share.
                if decoded_bytes <= self.max_bytes.max(section.get_byte_count()) {
                    self.insert_section(start, section);
                }
            }
        }
        Ok(())
    }
}
