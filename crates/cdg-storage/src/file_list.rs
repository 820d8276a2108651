//! The append-only list of a directory's files, which keeps a manifest small however many there are.
//!
//! ```text
//! list   = record*
//! record = 0 number:varint | 1 layer_id:varint segment | 2 sealed
//! ```
//!
//! A record removes the file with its number, or adds or replaces it. The manifest has the list's number,
//! length and checksum, so it commits an append, and any later bytes are unused. A list in which most records
//! are obsolete is replaced by the next one.

use std::collections::BTreeMap;

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};

use crate::error::{Result, StorageError};
use crate::fields::{read_sealed_file, read_segment, write_file};
use crate::file::{Directory, File, FileName};
use crate::store::{FileMap, FileMetadata, FileRole};

const REMOVAL_TAG: u8 = 0;
const LAYER_TAG: u8 = 1;
const SEALED_TAG: u8 = 2;
/// A list is replaced when it would have more than this many records for each file.
const MAX_RECORDS_PER_FILE: u64 = 3;

/// The committed part of a list.
#[derive(Clone, Copy, Default)]
pub(crate) struct FileList {
    pub number: u64,
    pub byte_count: u64,
    pub record_count: u64,
    pub checksum: u32,
}

impl FileList {
    pub fn get_file_name(self) -> FileName {
        FileName::FileList(self.number)
    }

    /// Makes a list of `files` durable, and returns it. `previous` lacks only the files of `changed_numbers`.
    pub fn write(
        directory: &Directory,
        previous: Option<Self>,
        files: &FileMap,
        changed_numbers: &[u64],
    ) -> Result<Self> {
        let max_record_count = MAX_RECORDS_PER_FILE * files.len() as u64;
        match previous {
            Some(list) if changed_numbers.is_empty() => Ok(list),
            Some(list) if list.record_count + changed_numbers.len() as u64 <= max_record_count => {
                let file = directory.open_file_for_write(list.get_file_name())?;
                list.append_records(&file, files, changed_numbers)
            }
            _ => {
                let list = Self {
                    number: previous.map_or(0, |list| list.number + 1),
                    ..Self::default()
                };
                let file = directory.create_file(list.get_file_name())?;
                let list =
                    list.append_records(&file, files, &Vec::from_iter(files.keys().copied()))?;
                directory.sync_names().map(|()| list)
            }
        }
    }

    fn append_records(self, file: &File, files: &FileMap, numbers: &[u64]) -> Result<Self> {
        let mut output = Vec::new();
        for number in numbers {
            let Some(file) = files.get(number) else {
                output.push(REMOVAL_TAG);
                write_varint(&mut output, *number);
                continue;
            };
            match file.role {
                FileRole::Layer { id } => {
                    output.push(LAYER_TAG);
                    write_varint(&mut output, id);
                }
                FileRole::Sealed { .. } => output.push(SEALED_TAG),
            }
            write_file(&mut output, file);
        }
        file.write_durably(self.byte_count, &output)?;
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(&output);
        Ok(Self {
            byte_count: self.byte_count + output.len() as u64,
            record_count: self.record_count + numbers.len() as u64,
            checksum: hasher.finalize(),
            ..self
        })
    }

    pub fn read_files(self, directory: &Directory) -> Result<Vec<FileMetadata>> {
        let content = directory.open_file(self.get_file_name())?.read_all()?;
        let records = content.get(..self.byte_count as usize);
        let Some(records) = records.filter(|records| crc32fast::hash(records) == self.checksum)
        else {
            let reason = format!(
                "the first {} bytes do not match the manifest's checksum",
                self.byte_count
            );
            return Err(StorageError::new_corrupt(self.get_file_name(), reason));
        };
        decode_records(records)
            .map_err(|error| StorageError::from_decode(self.get_file_name(), error))
    }
}

fn decode_records(records: &[u8]) -> std::result::Result<Vec<FileMetadata>, DecodeError> {
    let (reader, mut files) = (&mut Reader::new(records), BTreeMap::new());
    while !reader.is_empty() {
        let file = match reader.read_u8()? {
            REMOVAL_TAG => {
                files.remove(&reader.read_varint()?);
                continue;
            }
            LAYER_TAG => (
                FileRole::Layer {
                    id: reader.read_varint()?,
                },
                read_segment(reader)?,
            ),
            SEALED_TAG => read_sealed_file(reader)?,
            _ => return Err(DecodeError::Invalid("unknown record of the file list")),
        };
        files.insert(file.1.number, file);
    }
    Ok(files.into_values().collect())
}
