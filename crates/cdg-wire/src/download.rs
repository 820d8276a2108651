//! The vocabulary of downloads: four streams of items, and a client's position in them.
//!
//! ```text
//! position = varint(entry_offset) varint(transcript_offset) varint(redaction_offset)
//!            varint(restoration_hash) partial{4}
//! partial  = varint(byte_count) [id, unless byte_count is 0]
//! header   = stream fields
//! content  = 0 bytes | 1 id
//! ```

use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_graph::DeltaId;

use crate::range::{read_actor, read_ranges, write_actor, write_ranges};
use crate::{Cursor, RunSummary, Uploaders, read_shared_bytes};

pub const STREAM_COUNT: usize = 4;

/// In descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// The log's entries of redactions, ahead of any item that shows their effect.
    Redactions,
    /// The entries that the client has asked for by their deltas.
    Requested,
    /// The log in order.
    Entries,
    /// The transcript parts that [`Self::Entries`] has left out.
    Transcripts,
}

impl Stream {
    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let streams = [
            Self::Redactions,
            Self::Requested,
            Self::Entries,
            Self::Transcripts,
        ];
        let stream = streams.get(usize::from(reader.read_u8()?));
        stream
            .copied()
            .ok_or(DecodeError::Invalid("unknown stream"))
    }
}

/// How a session receives the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Delivery {
    #[default]
    Whole,
    /// Large transcripts follow the files parts of all entries.
    FilesFirst,
    /// Another process downloads for the client's store.
    Paused,
}

impl Delivery {
    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let modes = [Self::Whole, Self::FilesFirst, Self::Paused];
        let mode = modes.get(usize::from(reader.read_u8()?));
        mode.copied()
            .ok_or(DecodeError::Invalid("unknown delivery mode"))
    }
}

/// The first `byte_count` bytes of the item `id`. The ID changes with the item's bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PartialItem {
    pub id: u64,
    pub byte_count: u32,
}

impl PartialItem {
    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        write_varint(output, self.byte_count.into());
        output.extend_from_slice(&self.id.to_le_bytes());
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            byte_count: reader.read_u32()?,
            id: u64::from_le_bytes(reader.read_array()?),
        })
    }
}

/// The log offset up to which a client has each stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DownloadPosition {
    pub entry_offset: u64,
    /// At most `entry_offset`.
    pub transcript_offset: u64,
    pub redaction_offset: u64,
    /// Identifies the restorations that the client has; 0 for none.
    pub restoration_hash: u64,
    /// Indexed by [`Stream`].
    pub partial_items: [PartialItem; STREAM_COUNT],
}

impl DownloadPosition {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        for value in [
            self.entry_offset,
            self.transcript_offset,
            self.redaction_offset,
            self.restoration_hash,
        ] {
            write_varint(output, value);
        }
        for item in self.partial_items {
            match item.byte_count {
                0 => output.push(0),
                _ => item.encode(output),
            }
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let entry_offset = reader.read_varint()?;
        let mut position = Self {
            entry_offset,
            transcript_offset: reader.read_varint()?.min(entry_offset),
            redaction_offset: reader.read_varint()?,
            restoration_hash: reader.read_varint()?,
            ..Self::default()
        };
        for item in &mut position.partial_items {
            if reader.get_remaining().starts_with(&[0]) {
                reader.read_u8()?;
            } else {
                *item = PartialItem::decode(reader)?;
            }
        }
        Ok(position)
    }
}

/// The part of a download that another node serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delegation {
    /// [`Stream::Entries`] or [`Stream::Transcripts`].
    pub stream: Stream,
    pub end_offset: u64,
    /// The number of entries of redactions in the host's log. A node that knows fewer serves nothing.
    pub redaction_count: u64,
}

impl Delegation {
    pub(crate) fn encode(self, output: &mut Vec<u8>) {
        output.push(self.stream as u8);
        write_varint(output, self.end_offset);
        write_varint(output, self.redaction_count);
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            stream: Stream::decode(reader)?,
            end_offset: reader.read_varint()?,
            redaction_count: reader.read_varint()?,
        })
    }
}

/// Says what an item's bytes are. With `has_more`, the stream's next item follows without a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ItemHeader {
    /// The chunk of the entry that ends at `end`.
    Redactions { end: Cursor, uploaders: Uploaders },
    /// The same. A backfill may have changed `uploaders` since the client received the files part.
    Requested { end: Cursor, uploaders: Uploaders },
    /// The chunk of the entry that ends at `end`, or its files part. It may repeat deltas that the
    /// client holds.
    Entry {
        end: Cursor,
        uploaders: Uploaders,
        /// If it is absent, the client decodes the chunk's headers.
        summary: Option<Arc<RunSummary>>,
        has_more: bool,
    },
    /// The transcript part of the entry that starts with `first_id` and ends at `end_offset`.
    Transcript {
        first_id: DeltaId,
        end_offset: u64,
        has_more: bool,
    },
}

impl ItemHeader {
    pub fn get_stream(&self) -> Stream {
        match self {
            Self::Redactions { .. } => Stream::Redactions,
            Self::Requested { .. } => Stream::Requested,
            Self::Entry { .. } => Stream::Entries,
            Self::Transcript { .. } => Stream::Transcripts,
        }
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.get_stream() as u8);
        match self {
            Self::Redactions { end, uploaders } | Self::Requested { end, uploaders } => {
                end.encode(output);
                uploaders.encode(output);
            }
            Self::Entry {
                end,
                uploaders,
                summary,
                has_more,
            } => {
                end.encode(output);
                uploaders.encode(output);
                output.push(summary.is_some().into());
                if let Some(summary) = summary {
                    write_ranges(output, &summary.ranges);
                    summary.write_dependencies(output);
                }
                output.push((*has_more).into());
            }
            Self::Transcript {
                first_id,
                end_offset,
                has_more,
            } => {
                write_actor(output, first_id.actor);
                write_varint(output, first_id.sequence.into());
                write_varint(output, *end_offset);
                output.push((*has_more).into());
            }
        }
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(match Stream::decode(reader)? {
            Stream::Redactions => Self::Redactions {
                end: Cursor::decode(reader)?,
                uploaders: Uploaders::decode(reader)?,
            },
            Stream::Requested => Self::Requested {
                end: Cursor::decode(reader)?,
                uploaders: Uploaders::decode(reader)?,
            },
            Stream::Entries => Self::Entry {
                end: Cursor::decode(reader)?,
                uploaders: Uploaders::decode(reader)?,
                summary: match reader.read_u8()? {
                    0 => None,
                    _ => {
                        let ranges = read_ranges(reader)?;
                        Some(RunSummary::read_dependencies(reader, ranges)?.into())
                    }
                },
                has_more: reader.read_u8()? != 0,
            },
            Stream::Transcripts => Self::Transcript {
                first_id: DeltaId::new(read_actor(reader)?, reader.read_u32()?),
                end_offset: reader.read_varint()?,
                has_more: reader.read_u8()? != 0,
            },
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ItemContent {
    Inline(Bytes),
    /// The stream's earlier pieces with this item ID.
    Pieces(u64),
}

impl ItemContent {
    /// Returns the payload that must follow.
    pub(crate) fn encode(&self, output: &mut Vec<u8>) -> Option<&Bytes> {
        output.push(matches!(self, Self::Pieces(_)).into());
        match self {
            Self::Inline(bytes) => return Some(bytes),
            Self::Pieces(id) => output.extend_from_slice(&id.to_le_bytes()),
        }
        None
    }

    pub(crate) fn decode(reader: &mut Reader<'_>, source: &Bytes) -> Result<Self, DecodeError> {
        Ok(match reader.read_u8()? {
            0 => Self::Inline(read_shared_bytes(reader, source)),
            _ => Self::Pieces(u64::from_le_bytes(reader.read_array()?)),
        })
    }
}
