//! Random local writes through the real document API.

use bytes::Bytes;
use cdg_core::{Commit, Document, MAIN_BRANCH, MemorySource, Redaction, Transaction, Unit, Writer};
use cdg_delta::{FileMode, Role};
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::model::{Origin, ThreadModel};
use crate::Violation;

/// Larger than the tiny download window, so that flow control takes effect.
const MAX_LARGE_MESSAGE_BYTES: usize = 6000;
/// Few, so that replicas create the same path concurrently.
const PATH_COUNT: u32 = 4;
/// Wall-clock time does not affect merging.
const TIME_MS: u64 = 0;

/// Makes one random write, and records its expected effect in `model`.
pub(super) fn create_random_commit(
    random: &mut StdRng,
    model: &mut ThreadModel,
    document: &mut Document<MemorySource>,
    writer: &mut Writer,
) -> Result<Commit, Violation> {
    let branch = writer.get_branch().clone();
    let head = document.get_head(&branch)?;
    if random.random_ratio(1, 12) {
        if &*branch == MAIN_BRANCH {
            writer.set_branch(&Alphanumeric.sample_string(random, 8));
            return Ok(document.begin_fork(writer, &head, None, TIME_MS)?.finish());
        }
        writer.set_branch(MAIN_BRANCH);
        let mut transaction = document.begin_transaction(writer, None, TIME_MS)?;
        transaction.merge_branch(&branch)?;
        return Ok(transaction.finish());
    }
    if random.random_ratio(1, 20) {
        let messages = document.list_message_ids(&head)?;
        // The latest messages are often not uploaded yet.
        let candidates = messages.iter().rev().take(1 << random.random_range(1..8));
        if let Some(&message) = candidates.choose(random)
            && let redaction = document.locate_message(message)
            && !matches!(redaction, Err(cdg_core::Error::MissingTranscript(_)))
        {
            let redaction = redaction?;
            let mut transaction = document.begin_transaction(writer, None, TIME_MS)?;
            model
                .redactions
                .push((message, transaction.redact(redaction)?[0]));
            return Ok(transaction.finish());
        }
    }
    let mut text_files = document.list_files(&head)?;
    if random.random_ratio(1, 60)
        && let Some(blob) = text_files
            .iter()
            .filter_map(|file| file.blob)
            .choose(random)
    {
        let mut transaction = document.begin_transaction(writer, None, TIME_MS)?;
        transaction.redact(Redaction {
            blobs: vec![blob],
            ..Redaction::default()
        })?;
        model.redacted_blobs.insert(blob);
        return Ok(transaction.finish());
    }

    text_files.retain(|file| file.blob.is_none());
    let existing_path = text_files.choose(random).map(|file| &*file.path);
    if let Some(path) = existing_path.filter(|_| random.random_ratio(2, 3)) {
        let text = document.read_file(&head, path)?;
        return create_edit(
            random,
            model,
            document.begin_transaction(writer, None, TIME_MS)?,
            path,
            &text,
        );
    }
    create_file_or_message(random, document, writer, existing_path)
}

/// Renames the text file at `existing_path`, creates a file, or appends a message.
fn create_file_or_message(
    random: &mut StdRng,
    document: &mut Document<MemorySource>,
    writer: &mut Writer,
    existing_path: Option<&str>,
) -> Result<Commit, Violation> {
    let head = document.get_head(writer.get_branch())?;
    let path = format!("file{}", random.random_range(0..PATH_COUNT));
    let is_path_free = document.find_file(&head, &path)?.is_none();
    let mut transaction = document.begin_transaction(writer, None, TIME_MS)?;
    match (random.random_range(0..4), existing_path) {
        (0, Some(existing_path)) if is_path_free => {
            transaction.rename_file(existing_path, &path)?
        }
        (1, Some(_)) => {
            let content = Bytes::copy_from_slice(&random.random::<[u8; 32]>());
            let path = Alphanumeric.sample_string(random, 12);
            transaction.create_binary_file(&path, content, FileMode::Regular)?;
        }
        (2, _) | (_, None) if is_path_free => {
            transaction.create_file(&path, "", FileMode::Regular)?
        }
        _ => {
            let max_bytes = if random.random() {
                MAX_LARGE_MESSAGE_BYTES
            } else {
                40
            };
            let byte_count = random.random_range(1..=max_bytes);
            transaction.append_message(
                Role::Tool,
                &Alphanumeric.sample_string(random, byte_count),
                None,
                None,
            )?;
        }
    }
    Ok(transaction.finish())
}

/// Writes a message and the splices that it causes in the file at `path`, whose content is `text`.
fn create_edit(
    random: &mut StdRng,
    model: &mut ThreadModel,
    mut transaction: Transaction<'_, MemorySource>,
    path: &str,
    text: &str,
) -> Result<Commit, Violation> {
    let message = transaction.append_message(Role::Assistant, "edit", None, None)?;
    transaction.set_cause(Some(message), false)?;
    let mut characters: Vec<char> = text.chars().collect();
    let (mut splices, mut deleted_texts) = (Vec::new(), Vec::new());
    for _ in 0..random.random_range(1..=4) {
        let offset = random.random_range(0..=characters.len());
        let delete_count = random.random_range(0..=2).min(characters.len() - offset);
        let inserted =
            model.create_unique_text(random.random_range(u32::from(delete_count == 0)..=4));
        deleted_texts.push(String::from_iter(
            characters.splice(offset..offset + delete_count, inserted.chars()),
        ));
        splices.push((offset as u64, delete_count as u64, inserted));
    }
    transaction.edit_file(path, &splices, Unit::Scalar)?;
    let commit = transaction.finish();
    let first_delta = commit
        .runs
        .last()
        .expect("the splices are the last run")
        .header
        .id;
    for (index, ((_, _, inserted), deleted)) in (0..).zip(splices.iter().zip(&deleted_texts)) {
        let delta = first_delta.advance_by(index);
        model.insertions.extend(
            inserted
                .chars()
                .map(|character| (character, Origin { delta, message })),
        );
        model
            .deletions
            .extend(deleted.chars().map(|character| (character, delta)));
    }
    Ok(commit)
}
