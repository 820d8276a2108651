//! The restart marker: a file in memory that proves to the next process that the disk is current.
//!
//! No copy of the disk contains it, and a reboot removes it. It is written before anything that depends on
//! a sync leaves the node, so a disk that includes its position has all that the node has promised.
//!
//! ```text
//! marker = slot(checkpoint_number:u64 log_file_number:u64 log_offset:u64) slot(resume state)
//! slot   = length:u32 crc32:u32 content
//! ```

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use cdg_replication::get_max_resume_state_bytes;
use cdg_storage::{DiskFile, DurablePosition};

use crate::NodeConfig;

const SLOT_HEADER_BYTES: usize = 8;
const POSITION_BYTES: usize = 24;
const STATE_OFFSET: usize = SLOT_HEADER_BYTES + POSITION_BYTES;

pub(crate) struct RestartMarker {
    file: Arc<dyn DiskFile>,
    /// The resume state of the previous process.
    pub previous_state: Option<Bytes>,
    /// Whether the disk includes the position of the previous process.
    pub is_disk_current: bool,
}

impl RestartMarker {
    /// Returns `None` if `config` has no usable marker. `position` is that of the opened disk.
    pub fn open(config: &NodeConfig, position: DurablePosition) -> Option<Self> {
        let file = config.restart_marker.clone()?;
        let byte_count =
            STATE_OFFSET + SLOT_HEADER_BYTES + get_max_resume_state_bytes(&config.replication);
        let content = read_and_allocate(&*file, byte_count)
            .inspect_err(|error| tracing::warn!(%error, "cannot use the restart marker"))
            .ok()?;
        let is_disk_current =
            decode_position(&content).is_some_and(|marked| position.includes(marked));
        let previous_state = decode_slot(&content[STATE_OFFSET..]).map(Bytes::copy_from_slice);
        Some(Self {
            file,
            previous_state,
            is_disk_current,
        })
    }

    pub fn write_position(&self, position: DurablePosition) -> io::Result<()> {
        let fields = [
            position.checkpoint_number,
            position.log_file_number,
            position.log_offset,
        ];
        self.write_slot(0, fields.map(u64::to_le_bytes).as_flattened())
    }

    pub fn write_state(&self, state: &[u8]) -> io::Result<()> {
        self.write_slot(STATE_OFFSET, state)
    }

    fn write_slot(&self, offset: usize, content: &[u8]) -> io::Result<()> {
        let mut slot = Vec::with_capacity(SLOT_HEADER_BYTES + content.len());
        slot.put_u32_le(content.len() as u32);
        slot.put_u32_le(crc32fast::hash(content));
        slot.put_slice(content);
        self.file.write_at(offset as u64, &slot)
    }
}

/// Returns `byte_count` bytes of `file`, which is extended first so that no later write needs space.
fn read_and_allocate(file: &dyn DiskFile, byte_count: usize) -> io::Result<Vec<u8>> {
    let mut content = vec![0; byte_count];
    let length = file.get_length()?.min(byte_count as u64);
    let (existing, missing) = content.split_at_mut(length as usize);
    file.read_at(0, existing)?;
    file.write_at(length, missing)?;
    Ok(content)
}

/// Returns `None` if the slot was never written, or its write was interrupted.
fn decode_slot(mut bytes: &[u8]) -> Option<&[u8]> {
    let (length, checksum) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
    let content = bytes.get(..length as usize)?;
    (length > 0 && crc32fast::hash(content) == checksum).then_some(content)
}

fn decode_position(bytes: &[u8]) -> Option<DurablePosition> {
    let mut content = decode_slot(bytes).filter(|content| content.len() == POSITION_BYTES)?;
    Some(DurablePosition {
        checkpoint_number: content.get_u64_le(),
        log_file_number: content.get_u64_le(),
        log_offset: content.get_u64_le(),
    })
}
