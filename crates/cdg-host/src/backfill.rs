//! The job of a transcript backfill: which of the offered text is accepted, and the entries that result.
//!
//! An entry may join the deltas of several writers, and no replica needs to hold all of them. So a
//! backfill that covers only some deltas divides the entry into parts with and without their text.

use cdg_delta::{Chunk, DecodeError, Run};
use cdg_wire::slicing::{align_runs, divide_chunk};
use cdg_wire::{AccessRole, DeltaRange, Identity, Refusal, RunSummary, UploaderRecord, Uploaders};

use crate::entry::Entry;
use crate::keys::ThreadKey;
use crate::log_reader::{LogReader, select_ranges};
use crate::rewrite::LogWriter;
use crate::rewrite::{write_entry_records, write_new_entry};
use crate::store::WriteBatch;

/// Fills `entry`, which lacks its transcript, from the `offered` runs. Returns the entries that
/// replace it, or none if it is unchanged.
pub fn backfill_entry(
    log: &mut LogReader<'_>,
    writer: &mut LogWriter,
    entry: Entry,
    mut offered: Vec<Run>,
    identity: &Identity,
) -> Result<Vec<Entry>, Refusal> {
    let files = log.read_chunk(&entry)?;
    let aligned = align_runs(&files, offered.clone());
    let is_whole = aligned.is_ok();
    offered = aligned.unwrap_or(offered);
    // The digest covers the text with the redactions that its first receiver had seen.
    let mut is_verified = is_whole && files.fill_transcript(&offered).is_ok();
    log.redact_runs(&mut offered)?;
    is_verified |= is_whole && files.fill_transcript(&offered).is_ok();

    let mut records = entry.uploaders.list_records(&entry.ranges);
    if !is_verified {
        // A chunk that was sliced has no digest, and is restored like any lost delta: by any writer.
        if files.get_transcript_digest() != Some(Chunk::UNKNOWN_TRANSCRIPT_DIGEST) {
            if is_whole && !has_redacted_message(log, &offered)? {
                return Ok(Vec::new());
            }
            if !identity.has_role(log.name.get_project(), AccessRole::Admin) {
                retain_own_runs(&mut offered, &records, &identity.user);
            }
        }
        for (_, record) in &mut records {
            record.restored_by = Some(identity.user.clone());
        }
    }
    let Ok(chunks) = divide_chunk(&files, offered) else {
        return Ok(Vec::new());
    };
    if !chunks.iter().any(Chunk::has_transcript) {
        return Ok(Vec::new());
    }
    let parts = create_entries(&entry, &chunks, records)?;
    let mut batch = WriteBatch::default();
    for kind in ThreadKey::ENTRY_RECORDS {
        batch.delete(kind.build(&log.name, entry.start.offset));
    }
    let last_index = parts.len() - 1;
    for mut part in parts[..last_index].iter().cloned() {
        writer.write_pieces(&mut part, &mut batch);
        write_new_entry(&mut batch, &log.name, &part);
    }
    write_entry_records(&mut batch, &log.name, &parts[last_index]);
    let replaced = Entry {
        chunk: entry.chunk,
        ..parts[last_index].clone()
    };
    writer.replace_chunk(log, replaced, &chunks[last_index], batch)?;
    Ok(parts)
}

fn has_message_text(run: &Run) -> bool {
    run.header.operation.has_message_text()
}

fn has_redacted_message(log: &mut LogReader<'_>, runs: &[Run]) -> Result<bool, Refusal> {
    let ranges = log.read_all_redacted_ranges()?;
    Ok((runs.iter()).any(|run| has_message_text(run) && !select_ranges(&ranges, run).is_empty()))
}

/// Returns whether `records` name `user` as the uploader of all of `run`.
pub(crate) fn is_uploader(run: &Run, records: &[(DeltaRange, UploaderRecord)], user: &str) -> bool {
    records.iter().any(|(range, record)| {
        *record.user == *user
            && range.contains(run.header.id)
            && range.contains(run.header.get_last_id())
    })
}

/// Keeps the `runs` that `user` wrote or uploaded, which includes those of the user's agents. Keeps
/// all of them if that covers every message, because the other runs add only their times.
fn retain_own_runs(runs: &mut Vec<Run>, records: &[(DeltaRange, UploaderRecord)], user: &str) {
    let is_own = |run: &Run| *run.header.author == *user || is_uploader(run, records, user);
    let mut messages = runs.iter().filter(|run| has_message_text(run)).peekable();
    if !(messages.peek().is_some() && messages.all(is_own)) {
        runs.retain(is_own);
    }
}

/// Returns an entry for each of the `chunks` of `entry`. Those with text get `filled_records`.
fn create_entries(
    entry: &Entry,
    chunks: &[Chunk],
    filled_records: Vec<(DeltaRange, UploaderRecord)>,
) -> Result<Vec<Entry>, DecodeError> {
    let mut start = entry.start;
    let create_entry = |chunk: &Chunk| {
        let ranges = RunSummary::from_chunk(chunk)?.ranges;
        let records = match chunk.has_transcript() {
            true => filled_records.clone(),
            false => entry.uploaders.list_records(&entry.ranges),
        };
        let end = start.add_ranges(ranges.iter().copied());
        Ok(Entry {
            start: std::mem::replace(&mut start, end),
            end,
            end_position: entry.end_position,
            uploaders: Uploaders::from_records(&ranges, records, &UploaderRecord::new("".into())),
            ranges,
            chunk: chunk.into(),
        })
    };
    chunks.iter().map(create_entry).collect()
}
