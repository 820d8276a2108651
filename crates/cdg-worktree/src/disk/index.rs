//! The file index: what each file contained when it was last spooled or checked out.
//!
//! Invariant: a file whose content matches its entry is in the spool or the store, so it may be
//! overwritten. A file of the thread that has no entry is not on this disk (sparse checkout, case
//! collision), and its absence is never recorded as a removal.
//!
//! There is one record for each directory, so a hook decodes and writes only what it needs:
//!
//! ```text
//! record = fingerprint:u64le  count file*  count subdirectory:str*  count ignore_text:str*  flags:u8  [identity:u64le]
//! file   = name:str  fingerprint:u64le  blob:[u8; 32]  mode:varint  flags:u8  [disk_digest:u64le]  [identity:u64le]
//! ```

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_delta::{BlobId, DecodeError, FileMode};

use super::content::{FileContent, decode_mode, encode_mode};
use super::handle::{DirectoryIdentity, FileIdentity, Fingerprint};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IndexEntry {
    pub fingerprint: Fingerprint,
    /// The hash of the content as the thread stores it, after git's conversions.
    pub blob: BlobId,
    pub mode: FileMode,
    /// A hash of the mode and the bytes as they are on disk.
    pub disk_digest: u64,
    /// Recorded even if an ignore rule matches: git tracks the file, or `cdg add` named it.
    pub is_forced: bool,
    /// `None` until a scan or a checkout has seen the file.
    pub identity: Option<FileIdentity>,
}

const FORCED_FLAG: u8 = 1;
/// The form on disk is unknown, so the file must be read again.
const STALE_FLAG: u8 = 2;
/// The form on disk differs from the stored one, and its digest follows.
const CONVERTED_FLAG: u8 = 4;
/// The file's identity follows. Releases up to 0.3.1 stored none.
const IDENTITY_FLAG: u8 = 8;

/// The flags of a directory. Its identity follows the first.
const DIRECTORY_IDENTITY_FLAG: u8 = 1;
const MOUNT_POINT_FLAG: u8 = 2;
const NESTED_CHECKOUT_FLAG: u8 = 4;

impl IndexEntry {
    /// Matches no file, so the next scan reports the file as changed.
    pub const UNREAD: Self = Self {
        fingerprint: Fingerprint(0),
        blob: BlobId([0; 32]),
        mode: FileMode::Regular,
        disk_digest: 0,
        is_forced: false,
        identity: None,
    };

    pub fn new(content: &FileContent) -> Self {
        Self::from_blob(BlobId::compute(&content.bytes), content.mode)
    }

    /// Returns the entry of a file that is on disk as it is stored.
    pub fn from_blob(blob: BlobId, mode: FileMode) -> Self {
        Self {
            blob,
            mode,
            disk_digest: u64::from_le_bytes(std::array::from_fn(|index| blob.0[index]))
                ^ u64::from(encode_mode(mode)),
            ..Self::UNREAD
        }
    }

    /// Returns `false` for the entry that only makes a scan read a new file.
    pub fn is_read(&self) -> bool {
        (self.blob, self.disk_digest) != (Self::UNREAD.blob, Self::UNREAD.disk_digest)
    }

    pub fn has_same_content(&self, other: &IndexEntry) -> bool {
        (self.blob, self.mode) == (other.blob, other.mode)
    }

    pub fn matches_disk_content(&self, content: &FileContent) -> bool {
        self.disk_digest == Self::new(content).disk_digest
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct DirectoryRecord {
    /// While it matches, the directory has the same names and need not be listed.
    pub fingerprint: Fingerprint,
    pub files: BTreeMap<String, IndexEntry>,
    pub subdirectories: BTreeSet<String>,
    /// The retained versions of the directory's `.gitignore`; the last is the current one.
    pub ignore_texts: Vec<String>,
    /// As of the last listing. `None` accepts any directory.
    pub identity: Option<DirectoryIdentity>,
    /// Whether it was in a submodule or another checkout then, so that no new file was added.
    pub is_nested_checkout: bool,
}

impl DirectoryRecord {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = self.fingerprint.0.to_le_bytes().to_vec();
        write_varint(&mut output, self.files.len() as u64);
        for (name, entry) in &self.files {
            write_bytes(&mut output, name.as_bytes());
            output.extend(entry.fingerprint.0.to_le_bytes());
            output.extend(entry.blob.0);
            write_varint(&mut output, encode_mode(entry.mode).into());
            let flags = if entry.is_forced { FORCED_FLAG } else { 0 }
                | entry.identity.map_or(0, |_| IDENTITY_FLAG);
            if entry.disk_digest == IndexEntry::from_blob(entry.blob, entry.mode).disk_digest {
                output.push(flags);
            } else {
                output.push(flags | CONVERTED_FLAG);
                output.extend(entry.disk_digest.to_le_bytes());
            }
            if let Some(identity) = entry.identity {
                output.extend(identity.0.to_le_bytes());
            }
        }
        write_strings(&mut output, self.subdirectories.iter());
        write_strings(&mut output, self.ignore_texts.iter());
        let flags = [
            (self.identity.is_some(), DIRECTORY_IDENTITY_FLAG),
            (
                self.identity
                    .is_some_and(|identity| identity.is_mount_point),
                MOUNT_POINT_FLAG,
            ),
            (self.is_nested_checkout, NESTED_CHECKOUT_FLAG),
        ];
        output.push(
            flags
                .iter()
                .filter(|(is_set, _)| *is_set)
                .map(|(_, flag)| flag)
                .sum(),
        );
        if let Some(identity) = self.identity {
            output.extend(identity.hash.to_le_bytes());
        }
        output
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let mut record = Self {
            fingerprint: read_fingerprint(&mut reader)?,
            files: read_list(&mut reader, read_file)?,
            subdirectories: read_list(&mut reader, read_string)?,
            ignore_texts: read_list(&mut reader, read_string)?,
            ..Self::default()
        };
        let flags = reader.read_u8()?;
        record.is_nested_checkout = flags & NESTED_CHECKOUT_FLAG != 0;
        if flags & DIRECTORY_IDENTITY_FLAG != 0 {
            record.identity = Some(DirectoryIdentity {
                hash: u64::from_le_bytes(reader.read_array()?),
                is_mount_point: flags & MOUNT_POINT_FLAG != 0,
            });
        }
        reader.expect_end()?;
        Ok(record)
    }
}

fn write_strings<'a>(output: &mut Vec<u8>, strings: impl ExactSizeIterator<Item = &'a String>) {
    write_varint(output, strings.len() as u64);
    strings.for_each(|string| write_bytes(output, string.as_bytes()));
}

fn read_list<T, C: FromIterator<T>>(
    reader: &mut Reader<'_>,
    read_item: fn(&mut Reader<'_>) -> Result<T, DecodeError>,
) -> Result<C, DecodeError> {
    (0..reader.read_count()?)
        .map(|_| read_item(reader))
        .collect()
}

fn read_string(reader: &mut Reader<'_>) -> Result<String, DecodeError> {
    Ok(reader.read_str()?.to_owned())
}

fn read_fingerprint(reader: &mut Reader<'_>) -> Result<Fingerprint, DecodeError> {
    Ok(Fingerprint(u64::from_le_bytes(reader.read_array()?)))
}

fn read_file(reader: &mut Reader<'_>) -> Result<(String, IndexEntry), DecodeError> {
    let name = read_string(reader)?;
    let fingerprint = read_fingerprint(reader)?;
    let blob = BlobId(reader.read_array()?);
    let mode = decode_mode(reader.read_u32()?).ok_or(DecodeError::Invalid("file mode"))?;
    let flags = reader.read_u8()?;
    let mut entry = IndexEntry::from_blob(blob, mode);
    entry.is_forced = flags & FORCED_FLAG != 0;
    if flags & STALE_FLAG == 0 {
        entry.fingerprint = fingerprint;
    }
    if flags & CONVERTED_FLAG != 0 {
        entry.disk_digest = u64::from_le_bytes(reader.read_array()?);
    }
    if flags & IDENTITY_FLAG != 0 {
        entry.identity = Some(FileIdentity(u64::from_le_bytes(reader.read_array()?)));
    }
    Ok((name, entry))
}
