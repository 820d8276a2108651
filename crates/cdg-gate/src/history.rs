//! A file's base text with its tombstones, and the provenance of each part.

use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// The directory's own change, or part of the version from which the directory started.
    Local,
    /// A change that cdg wrote over the directory's files.
    Received,
}

/// Adjacent characters of one insertion, with one deletion status.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub text: String,
    pub insertion: Provenance,
    /// `None` for visible text. `Received` if any of its deletions is received.
    pub deletion: Option<Provenance>,
}

impl Segment {
    pub fn from_local_text(text: impl Into<String>) -> Self {
        Self {
            text: text.into(),
            insertion: Provenance::Local,
            deletion: None,
        }
    }

    pub(crate) fn is_visible(&self) -> bool {
        self.deletion.is_none()
    }

    pub(crate) fn is_received_insertion(&self) -> bool {
        self.insertion == Provenance::Received
    }

    pub(crate) fn is_received_deletion(&self) -> bool {
        self.deletion == Some(Provenance::Received)
    }
}

/// Returns whether a received change has inserted or deleted any of `segments`.
pub fn has_received_change(segments: &[Segment]) -> bool {
    (segments.iter())
        .any(|segment| segment.is_received_insertion() || segment.is_received_deletion())
}

/// A segment with its byte range in the base text. The range of a tombstone is empty.
pub(crate) type LocatedSegment<'a> = (Range<usize>, &'a Segment);

pub(crate) struct History<'a> {
    pub base: String,
    pub segments: Vec<LocatedSegment<'a>>,
}

impl<'a> History<'a> {
    pub fn new(segments: &'a [Segment]) -> Self {
        let mut base = String::new();
        let locate_segment = |segment: &'a Segment| {
            let start = base.len();
            if segment.is_visible() {
                base.push_str(&segment.text);
            }
            (start..base.len(), segment)
        };
        let segments = segments.iter().filter(|segment| !segment.text.is_empty());
        let segments = segments.map(locate_segment).collect();
        Self { base, segments }
    }

    /// Returns the segments that overlap `range` or touch one of its ends.
    pub fn get_segments(&self, range: &Range<usize>) -> &[LocatedSegment<'a>] {
        let start = (self.segments).partition_point(|(other, _)| other.end < range.start);
        let end = (self.segments).partition_point(|(other, _)| other.start <= range.end);
        &self.segments[start..end]
    }
}
