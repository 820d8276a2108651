//! Finds what a shard that a forced recovery has displaced holds beyond the surviving history.

use std::collections::BTreeSet;

use bytes::Bytes;
use cdg_delta::binary::Reader;
use cdg_delta::{Chunk, DecodeError};
use cdg_wire::{BlobRedaction, DeltaRange, ShardId, ThreadName, UploaderRecord};

use crate::audit::{self, AuditAction, AuditEvent};
use crate::blobs::is_blob_erasure_key;
use crate::catalog::{ThreadStatus, read_status};
use crate::deletion::read_first_actors;
use crate::loading::read_records;
use crate::local_log::read_end_offset;
use crate::log_reader::LogReader;
use crate::migration::has_format_1_entries;
use crate::store::{ReadError, ShardReader};

/// What the surviving history lacks of one thread.
pub enum ThreadDifference {
    None,
    Deletion,
    /// It may lack deltas. With `is_absent`, it lacks the whole thread.
    Deltas {
        is_absent: bool,
    },
}

/// The two histories of one shard.
pub struct ShardHistories<'a> {
    pub shard: ShardId,
    pub displaced: &'a mut dyn ShardReader,
    pub surviving: &'a mut dyn ShardReader,
}

/// An entry of a displaced log, with the redactions of that log applied.
pub struct DisplacedEntry {
    pub chunk: Chunk,
    pub uploaders: Vec<(DeltaRange, UploaderRecord)>,
}

fn scan_prefix(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    prefix: &[u8],
    visit: &mut dyn FnMut(&[u8], Bytes),
) -> Result<(), ReadError> {
    let mut end = prefix.to_vec();
    *end.last_mut().expect("prefixes are not empty") += 1;
    reader.scan(shard, prefix, &end, &mut |key, value| {
        visit(key, value);
        true
    })
}

impl ShardHistories<'_> {
    /// Lists the threads of the displaced catalog. It omits those that retention has deleted, because
    /// the surviving history may have later activity, and applies its own policies.
    pub fn list_threads(&mut self) -> Result<Vec<ThreadName>, ReadError> {
        let (mut expired_names, mut names) = (BTreeSet::new(), Vec::new());
        scan_prefix(
            self.displaced,
            self.shard,
            audit::KEY_PREFIX,
            &mut |_, value| {
                let event =
                    AuditEvent::decode(&value).filter(|event| event.action == AuditAction::Expire);
                expired_names.extend(event.and_then(|event| event.thread));
            },
        )?;
        scan_prefix(self.displaced, self.shard, b"n", &mut |key, _| {
            names.push(String::from_utf8_lossy(&key[1..]).into_owned());
        })?;
        let names = names.iter().filter(|name| !expired_names.contains(*name));
        let error = DecodeError::Invalid("invalid thread name");
        names
            .map(|name| name.parse().map_err(|_| error.clone().into()))
            .collect()
    }

    pub fn compare_thread(&mut self, thread: &ThreadName) -> Result<ThreadDifference, ReadError> {
        let shard = self.shard;
        let is_deleted = read_status(self.displaced, shard, thread)? == ThreadStatus::Deleted;
        let is_absent = match read_status(self.surviving, shard, thread)? {
            ThreadStatus::Deleted => return Ok(ThreadDifference::None),
            status => status == ThreadStatus::Absent,
        };
        let end_offset = read_end_offset(self.displaced, shard, thread)?;
        let displaced = &mut LogReader::new(self.displaced, shard, thread);
        let surviving = &mut LogReader::new(self.surviving, shard, thread);
        if is_deleted {
            // Each history may have created a thread of this name.
            let (deleted_actors, actors) =
                (read_first_actors(displaced)?, read_first_actors(surviving)?);
            let is_same = is_absent || actors.iter().any(|actor| deleted_actors.contains(actor));
            return Ok(if is_same {
                ThreadDifference::Deletion
            } else {
                ThreadDifference::None
            });
        }
        // A thread is migrated before its first write, so one in format 1 precedes both histories.
        if end_offset == 0 || has_format_1_entries(displaced)? {
            return Ok(ThreadDifference::None);
        }
        let end = displaced.read_entry(end_offset - 1)?.end;
        // After an error, the upload decides.
        Ok(match surviving.contains_cursor(end) {
            Ok(true) => ThreadDifference::None,
            _ => ThreadDifference::Deltas { is_absent },
        })
    }

    /// Passes the displaced entries of `thread` to `visit` in log order. It reads only the chunks of those
    /// whose ranges `is_needed` accepts.
    pub fn visit_entries<E: From<ReadError>>(
        &mut self,
        thread: &ThreadName,
        mut is_needed: impl FnMut(&[DeltaRange]) -> Result<bool, E>,
        mut visit: impl FnMut(DisplacedEntry) -> Result<(), E>,
    ) -> Result<(), E> {
        const PAGE_BYTES: usize = 1 << 20;
        let mut log = LogReader::new(self.displaced, self.shard, thread);
        log.redactions = read_records(&mut log)?.redactions;
        let mut offset = 0;
        while let entries = log.read_entries(offset, PAGE_BYTES)?
            && let Some(last) = entries.last()
        {
            offset = last.end.offset;
            for entry in &entries {
                if is_needed(&entry.ranges)? {
                    visit(DisplacedEntry {
                        chunk: log.read_chunk(entry)?,
                        uploaders: entry.uploaders.list_records(&entry.ranges),
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Lists the projects that have blobs in the displaced shard, each with its redactions of blobs.
    pub fn list_blob_projects(&mut self) -> Result<Vec<(String, Vec<BlobRedaction>)>, ReadError> {
        let (mut projects, mut result) = (Vec::<(String, Vec<_>)>::new(), Ok(()));
        scan_prefix(self.displaced, self.shard, b"B", &mut |key, value| {
            let name = key[1..].split(|&byte| byte == 0).next().unwrap_or_default();
            if projects
                .last()
                .is_none_or(|(last, _)| last.as_bytes() != name)
            {
                projects.push((String::from_utf8_lossy(name).into_owned(), Vec::new()));
            }
            if let Some((_, redactions)) = projects.last_mut().filter(|_| is_blob_erasure_key(key))
            {
                match BlobRedaction::decode(&mut Reader::new(&value)) {
                    Ok(redaction) => redactions.push(redaction),
                    Err(error) => result = Err(error),
                }
            }
        })?;
        Ok(result.map(|()| projects)?)
    }

    /// Lists the entries with `prefix` whose keys only the displaced shard has.
    pub fn list_missing_entries(
        &mut self,
        prefix: &[u8],
    ) -> Result<Vec<(Vec<u8>, Bytes)>, ReadError> {
        let (mut keys, mut entries) = (BTreeSet::new(), Vec::new());
        scan_prefix(self.surviving, self.shard, prefix, &mut |key, _| {
            keys.insert(key.to_vec());
        })?;
        scan_prefix(self.displaced, self.shard, prefix, &mut |key, value| {
            entries.extend((!keys.contains(key)).then(|| (key.to_vec(), value)));
        })?;
        Ok(entries)
    }
}
