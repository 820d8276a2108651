//! The host's view of replicated storage: each shard is an ordered map from keys to values.
//!
//! ```text
//! batch     = version purge count operation*
//! operation = 0 bytes(key) bytes(value) | 1 bytes(key) | 2 bytes(start) bytes(end)
//! ```

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_wire::{Refusal, ShardId};

use crate::archive::ObjectPointer;

const FORMAT_VERSION: u8 = 1;
/// A failed read is repaired from peers, which takes longer than an election.
const READ_ERROR_RETRY_DELAY_MS: u32 = 250;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOperation {
    Put {
        key: Bytes,
        value: Bytes,
    },
    Delete {
        key: Bytes,
    },
    /// Deletes the keys in `start..end`.
    DeleteRange {
        start: Bytes,
        end: Bytes,
    },
}

/// Operations on one shard, applied atomically and in order. None depends on existing values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteBatch {
    pub operations: Vec<WriteOperation>,
    /// Whether overwritten and deleted values must also be erased from the disk.
    pub purge: bool,
}

impl WriteOperation {
    pub fn get_fields(&self) -> (u8, &Bytes, Option<&Bytes>) {
        match self {
            Self::Put { key, value } => (0, key, Some(value)),
            Self::Delete { key } => (1, key, None),
            Self::DeleteRange { start, end } => (2, start, Some(end)),
        }
    }
}

impl WriteBatch {
    pub fn put(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.operations.push(WriteOperation::Put {
            key: key.into(),
            value: value.into(),
        });
    }

    pub fn delete(&mut self, key: impl Into<Bytes>) {
        self.operations
            .push(WriteOperation::Delete { key: key.into() });
    }

    pub fn delete_range(&mut self, start: impl Into<Bytes>, end: impl Into<Bytes>) {
        self.operations.push(WriteOperation::DeleteRange {
            start: start.into(),
            end: end.into(),
        });
    }

    /// Returns the total size of the keys and values.
    pub fn get_byte_count(&self) -> usize {
        let fields = self.operations.iter().map(WriteOperation::get_fields);
        fields
            .map(|(_, key, operand)| key.len() + operand.map_or(0, Bytes::len))
            .sum()
    }

    pub fn encode(&self) -> Bytes {
        let mut output =
            Vec::with_capacity(self.get_byte_count() + 8 * (self.operations.len() + 1));
        output.extend([FORMAT_VERSION, self.purge.into()]);
        write_varint(&mut output, self.operations.len() as u64);
        for (tag, key, operand) in self.operations.iter().map(WriteOperation::get_fields) {
            output.push(tag);
            write_bytes(&mut output, key);
            if let Some(operand) = operand {
                write_bytes(&mut output, operand);
            }
        }
        output.into()
    }

    /// Decodes `payload`. The keys and values share its memory.
    pub fn decode(payload: &Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(payload);
        reader.expect_version(FORMAT_VERSION)?;
        let purge = reader.read_u8()? != 0;
        let operations = reader.read_list("operation count", usize::MAX, |reader| {
            let tag = reader.read_u8()?;
            let mut read_field = || reader.read_bytes().map(|field| payload.slice_ref(field));
            let key = read_field()?;
            match tag {
                0 => Ok(WriteOperation::Put {
                    key,
                    value: read_field()?,
                }),
                1 => Ok(WriteOperation::Delete { key }),
                2 => Ok(WriteOperation::DeleteRange {
                    start: key,
                    end: read_field()?,
                }),
                _ => Err(DecodeError::Invalid("unknown write operation")),
            }
        })?;
        reader.expect_end().map(|()| Self { operations, purge })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read the shard: {0}")]
pub struct ReadError(pub String);

impl From<ReadError> for Refusal {
    fn from(error: ReadError) -> Self {
        Self::Retry {
            delay_ms: READ_ERROR_RETRY_DELAY_MS,
            reason: error.to_string(),
        }
    }
}

impl From<DecodeError> for ReadError {
    fn from(error: DecodeError) -> Self {
        Self(format!("invalid stored value: {error}"))
    }
}

/// Reads the applied state of a shard, inside a job.
pub trait ShardReader {
    fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError>;

    /// Visits the keys in `start..end` in ascending order, until `visit` returns false.
    fn scan(
        &mut self,
        shard: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError>;

    /// Reads the bytes `range` of an object's plaintext. It may block for seconds.
    fn read_object(
        &mut self,
        _shard: ShardId,
        _pointer: &ObjectPointer,
        _range: Range<usize>,
    ) -> Result<Bytes, ReadError> {
        Err(ReadError("the chunk is in object storage".into()))
    }
}

/// Shards in memory: the reference behaviour of a [`ShardReader`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryShards(BTreeMap<ShardId, BTreeMap<Bytes, Bytes>>);

impl MemoryShards {
    /// Returns the total size of the keys and values.
    pub fn get_byte_count(&self) -> usize {
        let entries = self.0.values().flatten();
        entries.map(|(key, value)| key.len() + value.len()).sum()
    }

    pub fn apply(&mut self, shard: ShardId, batch: &WriteBatch) {
        let map = self.0.entry(shard).or_default();
        for operation in &batch.operations {
            match operation {
                WriteOperation::Put { key, value } => drop(map.insert(key.clone(), value.clone())),
                WriteOperation::Delete { key } => drop(map.remove(key)),
                WriteOperation::DeleteRange { start, end } => {
                    map.retain(|key, _| key < start || key >= end)
                }
            }
        }
    }
}

impl ShardReader for MemoryShards {
    fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        ShardReader::get(&mut &*self, shard, key)
    }

    fn scan(
        &mut self,
        shard: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError> {
        ShardReader::scan(&mut &*self, shard, start, end, visit)
    }
}

impl ShardReader for &MemoryShards {
    fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(self.0.get(&shard).and_then(|map| map.get(key).cloned()))
    }

    fn scan(
        &mut self,
        shard: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError> {
        if let Some(map) = self.0.get(&shard) {
            map.range::<[u8], _>((Bound::Included(start), Bound::Unbounded))
                .all(|(key, value)| **key < *end && visit(key, value.clone()));
        }
        Ok(())
    }
}
