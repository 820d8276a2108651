//! Joining, slicing and comparing runs. None of them changes a field of any delta.

use std::ops::Range;

use cdg_graph::DeltaId;

use crate::binary::{write_bytes, write_varint};
use crate::body::{Columns, TextWriter};
use crate::header_codec::HeaderEncoder;
use crate::limits::MAX_JOINED_RUN_BYTES;
use crate::times::{decode_times, encode_times};
use crate::{Operation, Run, RunBody, RunHeader, Splice, SpliceWriter};

/// The fields in which the deltas of one run differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeltaContent<'a> {
    /// For an operation other than a splice, only the text is set.
    pub splice: Splice<'a>,
    pub time_ms: u64,
}

impl RunHeader {
    /// Returns whether the deltas of `self` and `next` can form one run.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        use Operation::{ExtendMessage, Splices};
        let has_equal_target = match (&self.operation, &next.operation) {
            (Splices { file, .. }, Splices { file: next, .. }) => file == next,
            (ExtendMessage { message, .. }, ExtendMessage { message: next, .. }) => message == next,
            _ => false,
        };
        has_equal_target
            && next.id == self.get_last_id().advance_by(1)
            && next.parents[..] == [self.get_last_id()]
            && (self.cause, self.certainty) == (next.cause, next.certainty)
            && (&self.branch, &self.author) == (&next.branch, &next.author)
            && self.attribution == next.attribution
            && self.get_origin().is_none()
    }

    /// Returns the header of the deltas with the sequence numbers `sequences`, which must be a
    /// non-empty part of the run. The time stays that of the whole run, because the body has the others.
    pub fn slice(&self, sequences: Range<u32>) -> Self {
        assert!(
            self.id.sequence <= sequences.start
                && sequences.start < sequences.end
                && sequences.end <= self.get_end_sequence(),
            "sequences {sequences:?} are outside the run {}",
            self.id
        );
        let mut header = self.clone();
        if sequences.start > self.id.sequence {
            header.id.sequence = sequences.start;
            header.parents = DeltaId::new(self.id.actor, sequences.start - 1).into();
        }
        header.operation.set_delta_count(sequences.len() as u32);
        header
    }
}

impl Run {
    /// Lists the content of each delta of a valid run.
    pub fn list_deltas(&self) -> impl Iterator<Item = DeltaContent<'_>> {
        let has_splices = matches!(self.header.operation, Operation::Splices { .. });
        let splices = has_splices.then(|| self.body.list_splices());
        let texts = (!has_splices).then(|| self.body.list_texts());
        let texts = texts.into_iter().flatten().map(|text| Splice {
            offset: 0,
            delete_count: 0,
            text,
        });
        let times = decode_times(self.header.time_ms, self.body.get_times());
        let deltas = splices.into_iter().flatten().chain(texts).zip(times);
        deltas.map(|(splice, time_ms)| DeltaContent { splice, time_ms })
    }

    /// Returns the deltas with the sequence numbers `sequences`, which must be a non-empty part of
    /// the run. A run that is stored or sent may only be cut where some run has ended, because a
    /// [`crate::TextRange`] may span the deltas of one save.
    pub fn slice(&self, sequences: Range<u32>) -> Self {
        let header = self.header.slice(sequences.clone());
        if sequences.len() == self.header.get_delta_count() as usize {
            return self.clone();
        }
        let skipped_count = (sequences.start - self.header.id.sequence) as usize;
        build_run(
            header,
            self.list_deltas().skip(skipped_count).take(sequences.len()),
        )
    }

    /// Reverses [`Self::slice`]. Returns `None` unless each of the valid `parts` continues the one
    /// before it.
    pub fn concatenate(parts: &[Self]) -> Option<Self> {
        let is_continued = |pair: &[Self]| pair[0].header.is_continued_by(&pair[1].header);
        match parts {
            [run] => Some(run.clone()),
            [first, ..] if parts.windows(2).all(is_continued) => Some(build_run(
                first.header.clone(),
                parts.iter().flat_map(Self::list_deltas),
            )),
            _ => None,
        }
    }

    /// Returns whether each delta whose ID is in both runs has equal fields in them.
    pub fn has_equal_overlap(&self, other: &Self) -> bool {
        let (first, second) = (&self.header, &other.header);
        let overlap = first.id.sequence.max(second.id.sequence)
            ..first.get_end_sequence().min(second.get_end_sequence());
        if first.id.actor != second.id.actor || overlap.is_empty() || self == other {
            return true;
        }
        let (first, second) = (self.slice(overlap.clone()), other.slice(overlap));
        first.header == second.header && first.list_deltas().eq(second.list_deltas())
    }
}

/// Returns the run of the non-empty `deltas`, with the other fields of `header`.
fn build_run<'a>(mut header: RunHeader, deltas: impl Iterator<Item = DeltaContent<'a>>) -> Run {
    let mut times_ms = Vec::new();
    let splices = deltas.map(|delta| {
        times_ms.push(delta.time_ms);
        delta.splice
    });
    let columns = if let Operation::Splices { .. } = header.operation {
        let mut writer = SpliceWriter::default();
        splices.for_each(|splice| writer.push(splice.offset, splice.delete_count, splice.text));
        writer.finish_columns()
    } else {
        let mut writer = TextWriter::default();
        splices.for_each(|splice| writer.push(splice.text));
        writer.finish()
    };
    header.time_ms = times_ms[0];
    header.operation.set_delta_count(times_ms.len() as u32);
    let times = encode_times(&times_ms);
    Run {
        header,
        body: RunBody::from_columns(Columns { times, ..columns }),
    }
}

/// Joins each of the valid `runs` that continues the one before it, up to [`MAX_JOINED_RUN_BYTES`].
pub fn join_runs(runs: impl IntoIterator<Item = Run>) -> Vec<Run> {
    let mut runs = runs.into_iter().peekable();
    let (mut joined, mut group) = (Vec::new(), Vec::new());
    let get_weight = |run: &Run| run.body.get_byte_count() + run.header.get_delta_count() as usize;
    while let Some(first) = runs.next() {
        let mut weight = get_weight(&first);
        group.push(first);
        while let Some(next) = runs.next_if(|next| {
            weight + get_weight(next) <= MAX_JOINED_RUN_BYTES
                && group[group.len() - 1].header.is_continued_by(&next.header)
        }) {
            weight += get_weight(&next);
            group.push(next);
        }
        if group.len() > 1 {
            joined.push(build_run(
                group[0].header.clone(),
                group.iter().flat_map(Run::list_deltas),
            ));
            group.clear();
        }
        joined.append(&mut group);
    }
    joined
}

/// A BLAKE3 hash of a sequence of deltas that does not depend on how they are divided into runs.
#[derive(Clone, Default)]
pub struct DeltaHasher {
    hasher: blake3::Hasher,
    previous_header: Option<RunHeader>,
}

impl DeltaHasher {
    /// Adds every field of the deltas of the valid `run`.
    pub fn add_run(&mut self, run: &Run) {
        let mut buffer = Vec::with_capacity(run.body.get_byte_count() + 128);
        let previous_header = self.previous_header.replace(run.header.clone());
        if !previous_header.is_some_and(|previous| previous.is_continued_by(&run.header)) {
            let sequence = run.header.id.sequence;
            buffer.push(0);
            HeaderEncoder::default()
                .write_header(&mut buffer, &run.header.slice(sequence..sequence + 1));
            crate::binary::write_optional_str(&mut buffer, run.header.get_external_id());
        }
        for DeltaContent { splice, time_ms } in run.list_deltas() {
            buffer.push(1);
            for field in [time_ms, splice.offset.into(), splice.delete_count.into()] {
                write_varint(&mut buffer, field);
            }
            write_bytes(&mut buffer, splice.text.as_bytes());
            if buffer.len() >= 64 << 10 {
                self.hasher.update(&buffer);
                buffer.clear();
            }
        }
        self.hasher.update(&buffer);
    }

    pub fn finish(&self) -> [u8; 16] {
        let hash = self.hasher.finalize();
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
