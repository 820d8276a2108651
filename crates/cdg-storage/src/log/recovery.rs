//! Reads the log at start, and distinguishes a torn tail from corruption.
//!
//! Only the last frame of the last file can be torn. An invalid frame is corruption if a valid
//! header follows it, or if the next file or the manifest proves that it was synced.

use bytes::Bytes;

use super::frame::{FrameCodec, HEADER_BYTES, decode_records};
use super::writer::LogWriter;
use crate::config::StorageConfig;
use crate::error::{Result, StorageError};
use crate::file::{Directory, File, FileName};

/// The valid frames of a file that has at least one.
struct ParsedFile {
    file: File,
    codec: FrameCodec,
    /// The record of the first frame.
    previous_end_offset: Bytes,
    records: Vec<Bytes>,
    last_frame: Bytes,
    end_offset: u64,
}

/// Returns a writer for the last file, and all records from `first_file_number` on.
pub(super) fn recover_log(
    directory: &Directory,
    config: &StorageConfig,
    salt: u64,
    first_file_number: u64,
) -> Result<(LogWriter, Vec<Bytes>)> {
    let names = directory.list_files()?;
    let file_numbers = names.iter().filter_map(|name| match name {
        FileName::Log(number) => Some(*number),
        _ => None,
    });
    let last_file_number = file_numbers.fold(first_file_number, u64::max);

    let mut records = Vec::new();
    let mut last_file: Option<ParsedFile> = None;
    for file_number in first_file_number..=last_file_number {
        let name = FileName::Log(file_number);
        let Some(mut parsed) = parse_file(directory, FrameCodec { salt, file_number })? else {
            if file_number == first_file_number || file_number < last_file_number {
                return Err(StorageError::new_corrupt(name, "invalid frame at offset 0"));
            }
            // The creation of the last file was interrupted.
            directory.remove_file(&name)?;
            break;
        };
        if let Some(previous) = last_file
            && parsed.previous_end_offset != previous.end_offset.to_le_bytes()[..]
        {
            let end_offset = previous.end_offset;
            let reason = format!("frames end at offset {end_offset}, which {name} contradicts");
            return Err(StorageError::new_corrupt(previous.file.get_name(), reason));
        }
        records.append(&mut parsed.records);
        last_file = Some(parsed);
    }
    let last_file = last_file.expect("the first file was parsed");
    Ok((resume_file(last_file, config)?, records))
}

fn parse_file(directory: &Directory, codec: FrameCodec) -> Result<Option<ParsedFile>> {
    let file = directory.open_file(FileName::Log(codec.file_number))?;
    let content = file.read_all()?;
    let mut records = Vec::new();
    let mut last_frame = 0..0;
    while let Some(payload) = codec.decode_payload(&content, last_frame.end) {
        decode_records(&payload, &mut records)
            .map_err(|error| StorageError::from_decode(file.get_name(), error))?;
        last_frame = last_frame.end..last_frame.end + HEADER_BYTES + payload.len();
    }

    let end_offset = last_frame.end;
    let is_header = |offset: &usize| codec.decode_header(&content, *offset).is_some();
    if let Some(synced_offset) = (end_offset + 1..content.len()).find(is_header) {
        let reason =
            format!("invalid frame at offset {end_offset}, before synced offset {synced_offset}");
        return Err(StorageError::new_corrupt(file.get_name(), reason));
    }
    Ok((!records.is_empty()).then(|| ParsedFile {
        file,
        codec,
        previous_end_offset: records.remove(0),
        records,
        last_frame: content.slice(last_frame),
        end_offset: end_offset as u64,
    }))
}

/// Removes the torn tail of `parsed`, and makes its frames durable.
fn resume_file(parsed: ParsedFile, config: &StorageConfig) -> Result<LogWriter> {
    let ParsedFile {
        file,
        codec,
        last_frame,
        end_offset,
        ..
    } = parsed;
    // If the previous process stopped on a failed sync, the last frame is readable from the page
    // cache but is marked clean. Only writing it again makes the sync below include it.
    file.write_at(end_offset - last_frame.len() as u64, &last_frame)?;
    file.set_length(end_offset)?;
    file.sync_data()?;
    let mut writer = LogWriter::new(file, codec, end_offset, config.log_extension_bytes)?;
    writer.write_sync_marker();
    Ok(writer)
}
