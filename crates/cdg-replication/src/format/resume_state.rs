//! The part of a restart marker that belongs to this crate. See [`crate::resume`].
//!
//! ```text
//! state = version:u8 synced_incarnation last_nonce count (flag [floor:position])* [epoch*]
//! ```

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::Reader;

use super::fields::{
    DecodeResult, read_incarnation, read_option, read_position, write_incarnation, write_option,
    write_position, write_varints,
};
use crate::Config;
use crate::incarnation::Incarnation;
use crate::replica_set::LogPosition;

const VERSION: u8 = 1;
/// A flag, a floor and an epoch. The fields before the floors take less than twice this.
const MAX_GROUP_BYTES: usize = 25;

pub(crate) struct ResumeState {
    /// The oldest incarnation that a current disk can name as its own.
    pub synced_incarnation: Incarnation,
    /// The nonce of the last process. Its number is that of `synced_incarnation`.
    pub last_nonce: u64,
    /// Indexed by group; `None` if the group must recover.
    pub floors: Vec<Option<LogPosition>>,
    /// Indexed by group: the highest epoch that any process has had since the machine started.
    pub epochs: Vec<u64>,
}

/// The size limit of [`crate::Output::ResumeState`].
pub fn get_max_resume_state_bytes(config: &Config) -> usize {
    (config.shard_count as usize + 3) * MAX_GROUP_BYTES
}

impl ResumeState {
    /// The incarnation of the last process.
    pub fn get_incarnation(&self) -> Incarnation {
        Incarnation {
            nonce: self.last_nonce,
            ..self.synced_incarnation
        }
    }

    pub fn encode(&self) -> Bytes {
        let mut output = vec![VERSION];
        write_incarnation(&mut output, self.synced_incarnation);
        write_varints(&mut output, [self.last_nonce, self.floors.len() as u64]);
        for &floor in &self.floors {
            write_option(&mut output, floor, write_position);
        }
        for &epoch in &self.epochs {
            write_varints(&mut output, [epoch]);
        }
        output.into()
    }

    pub fn decode(config: &Config, bytes: &[u8]) -> DecodeResult<Self> {
        let reader = &mut Reader::new(bytes);
        reader.expect_version(VERSION)?;
        let (synced_incarnation, last_nonce) = (read_incarnation(reader)?, reader.read_varint()?);
        if reader.read_varint()? != u64::from(config.shard_count) + 1 {
            return Err(DecodeError::Invalid("group count"));
        }
        let floors = (0..=config.shard_count).map(|_| read_option(reader, read_position));
        let floors = floors.collect::<DecodeResult<_>>()?;
        let has_epochs = !reader.is_empty();
        let epochs = (0..=config.shard_count).map(|_| match has_epochs {
            true => reader.read_varint(),
            false => Ok(0),
        });
        Ok(Self {
            synced_incarnation,
            last_nonce,
            floors,
            epochs: epochs.collect::<DecodeResult<_>>()?,
        })
    }
}
