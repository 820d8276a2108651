//! The manifest: the root of a data directory, replaced atomically.
//!
//! ```text
//! manifest  = "cdg-node" version:u8 log_salt:u64 first_log_number:varint checkpoint:bytes
//!             generation:varint next_segment_number:varint list(list(segment)) list(tombstone)
//!             list(sealed) scrub_number:varint file_list? crc:u32
//! file_list = number:varint length:varint record_count:varint crc:u32 list(layer_id:varint)
//! segment   = number:varint generation:varint first:key last:key root:location start:key
//! sealed    = id:varint segment garbage_bytes:varint
//! tombstone = start:key end:key generation:varint
//! key       = shard:varint bytes
//! bytes     = length:varint byte*
//! list(x)   = count:varint x*
//! ```
//!
//! With a [`file_list`](crate::file_list), which needs version 4, the lists of segments and sealed files are empty.
//!
//! `version` also covers the log and segment formats. Every version must end with the checksum,
//! which distinguishes a newer format from a damaged version byte.
//!
//! Version 1 lacks `start`, the sealed files and `scrub_number`. Its log and segments are valid in
//! later versions, so its migration replaces only the manifest. Versions 3 and 4 have the layout of
//! version 2. They keep out the releases that cannot decode the newer records and values: see
//! [`crate::Storage::raise_format_version`].

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, append_checksum, verify_checksum, write_varint};

use crate::error::{self, StorageError};
use crate::fields::{
    read_counter, read_format1_segment, read_key, read_sealed_file, read_segment, write_file,
    write_key,
};
use crate::file::{Directory, FileName};
use crate::file_list::FileList;
use crate::segment::Segment;
use crate::store::{
    FileMap, FileMetadata, FileRole, FrozenMemtable, LayoutMetadata, RangeTombstone, StoredFile,
};

const MAGIC: [u8; 8] = *b"cdg-node";
/// The version of a new directory, and of one that an earlier release has written.
pub(crate) const BASE_FORMAT_VERSION: u8 = 3;
pub(crate) const LATEST_FORMAT_VERSION: u8 = 4;
pub(crate) const FILE_LIST_VERSION: u8 = 4;
const MAX_LIST_LENGTH: usize = 1 << 24;
/// Without this room, the fields after a large checkpoint would double the buffer.
const RESERVED_LAYOUT_BYTES: usize = 1 << 20;

pub(crate) struct Manifest {
    pub version: u8,
    pub log_salt: u64,
    pub checkpoint: Checkpoint,
    pub layout: LayoutMetadata,
    pub file_list: Option<FileList>,
}

#[derive(Clone)]
pub(crate) struct Checkpoint {
    /// The caller's state, in parts that are concatenated. Empty before the first checkpoint.
    pub parts: Vec<Bytes>,
    /// The log file that starts with the first record after the checkpoint.
    pub first_log_number: u64,
}

/// Replaces the manifest, then removes the files that only older manifests referred to.
pub(crate) struct ManifestJob {
    /// Its file list is that of the previous manifest, until the job has written the changes.
    pub manifest: Manifest,
    pub files: FileMap,
    pub changed_numbers: Vec<u64>,
    /// Whether the job still has to write the file list. It may run again after a write error.
    pub is_list_outdated: bool,
    /// Set if this is the first manifest that holds its checkpoint.
    pub checkpoint_id: Option<u64>,
    pub obsolete_files: Vec<FileName>,
    /// Whether an obsolete log file becomes the spare file.
    pub keeps_spare_log: bool,
    /// Freeing a memtable, or closing a removed file, takes too long for the node thread.
    pub flushed_memtable: Option<Arc<FrozenMemtable>>,
    pub obsolete_segments: Vec<Arc<Segment>>,
}

impl ManifestJob {
    pub fn run(&mut self, directory: &Directory) -> error::Result<()> {
        self.flushed_memtable = None;
        if self.is_list_outdated {
            self.changed_numbers.sort_unstable();
            self.changed_numbers.dedup();
            let previous = self.manifest.file_list;
            let list = FileList::write(directory, previous, &self.files, &self.changed_numbers)?;
            let replaced = previous.filter(|previous| previous.number != list.number);
            self.obsolete_files
                .extend(replaced.map(FileList::get_file_name));
            (self.manifest.file_list, self.is_list_outdated) = (Some(list), false);
        }
        self.manifest.write_to(directory, &self.files)?;
        for name in &self.obsolete_files {
            let is_spare = self.keeps_spare_log && matches!(name, FileName::Log(_));
            if !is_spare || directory.rename_file(name, &FileName::SpareLog).is_err() {
                directory.remove_file(name)?;
            }
        }
        drop(mem::take(&mut self.files));
        self.obsolete_segments
            .drain(..)
            .for_each(Segment::free_blocks);
        Ok(())
    }
}

impl Manifest {
    /// Also returns the files, and whether the stored version is below the base version.
    pub fn read_from(directory: &Directory) -> error::Result<(Self, Vec<FileMetadata>, bool)> {
        let bytes = directory.open_file(FileName::Manifest)?.read_all()?;
        let (manifest, mut files) = Self::decode(&bytes)
            .map_err(|error| StorageError::from_decode(FileName::Manifest, error))?;
        if let Some(list) = manifest.file_list {
            files = list.read_files(directory)?;
        }
        let is_outdated = bytes[MAGIC.len()] != manifest.version;
        Ok((manifest, files, is_outdated))
    }

    pub fn write_to(&self, directory: &Directory, files: &FileMap) -> error::Result<()> {
        let file = directory.create_file(FileName::TemporaryManifest)?;
        file.write_durably(0, &self.encode(files))?;
        directory.rename_file(&FileName::TemporaryManifest, &FileName::Manifest)?;
        directory.sync_names()
    }

    fn encode(&self, files: &FileMap) -> Vec<u8> {
        let (files, layer_ids) = match self.file_list {
            Some(_) => (Vec::new(), &[][..]),
            None => (Vec::from_iter(files.values()), &self.layout.layer_ids[..]),
        };
        let write_files = |output: &mut Vec<u8>, files: Vec<&&StoredFile>| {
            write_varint(output, files.len() as u64);
            files.iter().for_each(|file| write_file(output, file));
        };
        let checkpoint_bytes: usize = self.checkpoint.parts.iter().map(Bytes::len).sum();
        let mut bytes = Vec::with_capacity(checkpoint_bytes + RESERVED_LAYOUT_BYTES);
        bytes.extend_from_slice(&MAGIC);
        let output = &mut bytes;
        output.push(self.version);
        output.extend_from_slice(&self.log_salt.to_le_bytes());
        write_varint(output, self.checkpoint.first_log_number);
        write_varint(output, checkpoint_bytes as u64);
        for part in &self.checkpoint.parts {
            output.extend_from_slice(part);
        }
        write_varint(output, self.layout.generation);
        write_varint(output, self.layout.next_segment_number);
        write_varint(output, layer_ids.len() as u64);
        for &id in layer_ids {
            let mut layer = Vec::from_iter(
                files
                    .iter()
                    .filter(|file| file.role == FileRole::Layer { id }),
            );
            layer.sort_unstable_by_key(|file| &file.segment.metadata.last_key);
            write_files(output, layer);
        }
        write_varint(output, self.layout.tombstones.len() as u64);
        for tombstone in &self.layout.tombstones {
            write_key(output, &tombstone.start);
            write_key(output, &tombstone.end);
            write_varint(output, tombstone.generation);
        }
        let is_sealed = |file: &&&StoredFile| matches!(file.role, FileRole::Sealed { .. });
        write_files(output, files.iter().filter(is_sealed).collect());
        write_varint(output, self.layout.scrub_number);
        if let Some(list) = self.file_list {
            for value in [list.number, list.byte_count, list.record_count] {
                write_varint(output, value);
            }
            output.extend_from_slice(&list.checksum.to_le_bytes());
            write_varint(output, self.layout.layer_ids.len() as u64);
            (self.layout.layer_ids.iter()).for_each(|&id| write_varint(output, id));
        }
        append_checksum(output, 0);
        bytes
    }

    fn decode(bytes: &[u8]) -> Result<(Self, Vec<FileMetadata>), DecodeError> {
        let mut reader = Reader::new(verify_checksum(bytes)?);
        if reader.read_array()? != MAGIC {
            return Err(DecodeError::Invalid("manifest magic number"));
        }
        let version = reader.read_u8()?;
        if !(1..=LATEST_FORMAT_VERSION).contains(&version) {
            return Err(DecodeError::UnsupportedVersion(version));
        }
        let is_format1 = version == 1;
        let read_segment = if is_format1 {
            read_format1_segment
        } else {
            read_segment
        };
        let log_salt = u64::from_le_bytes(reader.read_array()?);
        let checkpoint = Checkpoint {
            first_log_number: read_counter(&mut reader)?,
            parts: vec![Bytes::copy_from_slice(reader.read_bytes()?)],
        };
        let (generation, next_segment_number) =
            (read_counter(&mut reader)?, read_counter(&mut reader)?);
        let layers: Vec<Vec<_>> = reader.read_list("layer count", MAX_LIST_LENGTH, |reader| {
            reader.read_list("segment count", MAX_LIST_LENGTH, read_segment)
        })?;
        let mut layout = LayoutMetadata {
            generation,
            next_segment_number,
            layer_ids: (0..layers.len() as u64).collect(),
            tombstones: reader.read_list("tombstone count", MAX_LIST_LENGTH, read_tombstone)?,
            scrub_number: 0,
        };
        let (mut files, mut file_list) = (Vec::new(), None);
        if !is_format1 {
            files = reader.read_list("sealed file count", MAX_LIST_LENGTH, read_sealed_file)?;
            layout.scrub_number = reader.read_varint()?;
        }
        for (id, layer) in (0..).zip(layers) {
            files.extend(
                layer
                    .into_iter()
                    .map(|segment| (FileRole::Layer { id }, segment)),
            );
        }
        if version >= FILE_LIST_VERSION && !reader.is_empty() {
            file_list = Some(FileList {
                number: read_counter(&mut reader)?,
                byte_count: read_counter(&mut reader)?,
                record_count: read_counter(&mut reader)?,
                checksum: u32::from_le_bytes(reader.read_array()?),
            });
            layout.layer_ids = reader.read_list("layer count", MAX_LIST_LENGTH, read_counter)?;
        }
        reader.expect_end()?;
        let version = version.max(BASE_FORMAT_VERSION);
        Ok((
            Self {
                version,
                log_salt,
                checkpoint,
                layout,
                file_list,
            },
            files,
        ))
    }
}

fn read_tombstone(reader: &mut Reader<'_>) -> Result<RangeTombstone, DecodeError> {
    Ok(RangeTombstone {
        start: read_key(reader)?,
        end: read_key(reader)?,
        generation: reader.read_varint()?,
        is_due: true,
        is_swept: false,
    })
}
