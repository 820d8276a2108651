//! Digests of erased texts, by which working directories recognize the copies that they still hold.
//!
//! Only a repository's stores have them. Each erasure adds one file to `erased/` in the shared blob
//! store, and the last directory to be updated removes it, because a weak password could be guessed
//! from its digest. Only the digests of texts that git also holds are retained.
//! The files are a cache: a missing or damaged one only makes masking less exact.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cdg_delta::{FileId, Run, TextRange, convert_to_byte_ranges, list_redacted_parts};
use cdg_graph::DeltaId;

use super::Store;
use super::chunks::report_corrupt_chunk;
use super::digest_search::{ErasedDigest, FRAGMENT_BYTES};
use super::disk::ignore_not_found;
use super::error::{IoContext, Result};
use super::redactions::Redactions;
use crate::Replica;

const DIGEST_DIRECTORY: &str = "erased";
const MIN_TEXT_BYTES: usize = 4;
const MAX_DIGEST_COUNT: usize = 1024;
/// Erased ranges with at most this many bytes between them may be one secret, whose replacement has
/// reused those bytes.
const MAX_GAP_BYTES: usize = 8;
const RETAINED_EXTENSION: &str = "retained";
/// How often it is checked that git still holds the texts of retained digests.
const REVIEW_INTERVAL: Duration = Duration::from_secs(3600);

/// A blob, or the texts that one actor has inserted in a file, with the byte ranges to erase.
#[derive(Default)]
struct ErasedContent {
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl ErasedContent {
    fn append_run(&mut self, run: &Run, ranges: &[TextRange]) {
        let mut redacted = run.clone();
        if !redacted.redact(ranges) {
            return;
        }
        let (text, start) = (run.body.get_text(), self.bytes.len());
        let pairs = text.char_indices().zip(redacted.body.get_text().chars());
        for ((index, character), _) in pairs.filter(|((_, old), new)| old != new) {
            (self.ranges).push(start + index..start + index + character.len_utf8());
        }
        self.bytes.extend(text.as_bytes());
    }

    /// Lists the texts that span several ranges. A secret may have been written in small pieces.
    fn list_joined_texts(&mut self) -> Vec<&[u8]> {
        let mut texts = Vec::new();
        self.ranges.sort_unstable_by_key(|range| range.start);
        for max_gap_bytes in [0, MAX_GAP_BYTES] {
            self.ranges.dedup_by(|next, joined| {
                let is_near = next.start <= joined.end + max_gap_bytes;
                if is_near {
                    joined.end = joined.end.max(next.end);
                }
                is_near
            });
            texts.extend(self.ranges.iter().map(|range| &self.bytes[range.clone()]));
        }
        texts
    }
}

/// The erased characters of the splices of one file, by their deltas and their offsets in those.
#[derive(Default)]
struct ErasedPieces(BTreeMap<(DeltaId, u32), Vec<char>>);

impl ErasedPieces {
    fn append_run(&mut self, run: &Run, ranges: &[TextRange]) {
        let mut redacted = run.clone();
        if !redacted.redact(ranges) {
            return;
        }
        let (mut erased_ranges, mut characters) = (Vec::<Range<u32>>::new(), Vec::new());
        let pairs = run
            .body
            .get_text()
            .chars()
            .zip(redacted.body.get_text().chars());
        for (index, (character, _)) in (0..).zip(pairs).filter(|(_, (old, new))| old != new) {
            characters.push(character);
            match erased_ranges.last_mut() {
                Some(last) if last.end == index => last.end += 1,
                _ => erased_ranges.push(index..index + 1),
            }
        }
        let mut characters = characters.into_iter();
        for range in run.locate_text(erased_ranges) {
            let piece = characters.by_ref().take(range.length as usize).collect();
            self.0.insert((range.delta, range.offset), piece);
        }
    }

    fn read_range(&self, range: &TextRange) -> Option<&[char]> {
        let mut pieces = self.0.range((range.delta, 0)..=(range.delta, range.offset));
        let (&(_, offset), piece) = pieces.next_back()?;
        piece
            .get((range.offset - offset) as usize..)?
            .get(..range.length as usize)
    }

    /// Lists the texts that several pieces form in `file`, in whichever order they were written.
    fn list_joined_texts(
        &self,
        replica: &mut Replica,
        file: FileId,
    ) -> cdg_core::Result<Vec<String>> {
        let ranges = Vec::from_iter(self.0.iter().map(|(&(delta, offset), piece)| TextRange {
            delta,
            offset,
            length: piece.len() as u32,
        }));
        let groups = replica.get_document().list_adjacent_ranges(file, &ranges)?;
        let read_group = |group: &Vec<TextRange>| {
            let pieces =
                Option::<Vec<_>>::from_iter(group.iter().map(|range| self.read_range(range)))?;
            Some(String::from_iter(pieces.concat()))
        };
        Ok(groups
            .iter()
            .filter(|group| group.len() > 1)
            .filter_map(read_group)
            .collect())
    }
}

fn write_digests(directory: &Path, extension: &str, digests: &[ErasedDigest]) -> Result<()> {
    if digests.is_empty() {
        return Ok(());
    }
    let path = directory.join(format!("{:016x}", rand::random::<u64>()));
    let path = path.with_extension(extension);
    let bytes = postcard::to_allocvec(digests).expect("digests are serializable");
    (fs::create_dir_all(directory).and_then(|()| fs::write(&path, bytes)))
        .add_context("write", &path)
}

/// The digests that a repository had at one time.
#[derive(Default)]
pub struct ErasedDigests {
    pub digests: Vec<ErasedDigest>,
    paths: Vec<PathBuf>,
}

impl ErasedDigests {
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty()
    }

    /// Lists the erased texts of at least `min_bytes` in `text`.
    pub fn find_texts<'a>(&self, min_bytes: usize, text: &'a str) -> impl Iterator<Item = &'a str> {
        (self.digests.iter())
            .filter(move |digest| digest.byte_count >= min_bytes)
            .flat_map(|digest| digest.find_matches(text.as_bytes()))
            // An erased prefix of one key is also the start of other keys.
            .filter(|range| {
                !text
                    .get(range.end..)
                    .unwrap_or_default()
                    .starts_with(char::is_alphanumeric)
            })
            .filter_map(|range| text.get(range))
    }

    /// Returns the digests of each [`FRAGMENT_BYTES`] adjacent bytes of the erased texts.
    pub fn into_fragments(self) -> Vec<ErasedDigest> {
        let parts = self.digests.into_iter().flat_map(|digest| digest.parts);
        parts
            .filter(|part| part.byte_count == FRAGMENT_BYTES)
            .collect()
    }

    /// Returns whether some digest is new, or was last retained over `REVIEW_INTERVAL` ago.
    pub fn needs_review(&self) -> bool {
        self.paths.iter().any(|path| {
            let time = path.metadata().and_then(|metadata| metadata.modified());
            let age = time.ok().and_then(|time| time.elapsed().ok());
            path.extension().is_none() || age.is_none_or(|age| age > REVIEW_INTERVAL)
        })
    }

    /// Removes all digests but those of the texts that `contents` hold, and all fragments.
    pub fn retain_matches(mut self, contents: &[impl AsRef<[u8]>]) -> Result<()> {
        self.digests.retain(|digest| {
            (contents.iter()).any(|content| digest.find_matches(content.as_ref()).next().is_some())
        });
        for digest in &mut self.digests {
            (digest.parts).retain(|part| part.byte_count != FRAGMENT_BYTES);
        }
        if let Some(directory) = self.paths.first().and_then(|path| path.parent()) {
            write_digests(directory, RETAINED_EXTENSION, &self.digests)?;
        }
        for path in &self.paths {
            ignore_not_found(fs::remove_file(path)).add_context("remove", path)?;
        }
        Ok(())
    }
}

impl Store {
    fn get_digest_directory(&self) -> Option<PathBuf> {
        let own = self.get_thread().is_empty().then_some(self);
        let blob_store = self.shared.blob_store.as_ref().or(own)?;
        Some(blob_store.get_directory().join(DIGEST_DIRECTORY))
    }

    /// Gives the blob store in `target` the digests of the one in `source`. Neither may be open.
    pub fn copy_erased_digests(source: &Path, target: &Path) -> Result<()> {
        let [source, target] = [source, target].map(|path| path.join(DIGEST_DIRECTORY));
        let copy_files = || {
            if !source.try_exists()? {
                return Ok(());
            }
            // Its parent is not created again, since that may be a revoked pending directory.
            fs::create_dir(&target)?;
            for entry in fs::read_dir(&source)? {
                let name = entry?.file_name();
                fs::copy(source.join(&name), target.join(&name))?;
                fs::File::open(target.join(name))?.sync_all()?;
            }
            (target.ancestors().take(2)).try_for_each(|path| fs::File::open(path)?.sync_all())
        };
        copy_files().add_context("copy", &source)
    }

    pub fn read_erased_digests(&self) -> ErasedDigests {
        let entries = self
            .get_digest_directory()
            .into_iter()
            .flat_map(fs::read_dir);
        let paths = Vec::from_iter(entries.flatten().flatten().map(|entry| entry.path()));
        let files = paths.iter().flat_map(fs::read);
        let lists = files.flat_map(|bytes| postcard::from_bytes::<Vec<ErasedDigest>>(&bytes));
        ErasedDigests {
            digests: lists.flatten().collect(),
            paths,
        }
    }

    /// Saves digests of the targets of `redactions` that the store's files still hold.
    pub(super) fn save_erased_digests(&self, redactions: &Redactions) -> Result<()> {
        let Some(directory) = self.get_digest_directory() else {
            return Ok(());
        };
        let (salt, mut digests) = (rand::random(), BTreeSet::new());
        let mut add_text = |text: &[u8]| {
            let is_erased = text.iter().all(|byte| b"*\0".contains(byte));
            if text.len() >= MIN_TEXT_BYTES && !is_erased && digests.len() < MAX_DIGEST_COUNT {
                digests.insert(ErasedDigest::compute_with_samples(salt, text));
            }
        };
        let mut files = self.shared.log.retry_read(|| {
            let entries = self.lock_state()?.chunks.clone();
            let mut insertions = BTreeMap::<_, ErasedContent>::new();
            let mut files = BTreeMap::<_, ErasedPieces>::new();
            for entry in entries {
                let ranges = (redactions.unapplied_ranges).find_ranges(entry.list_all_ranges());
                if ranges.is_empty() {
                    continue;
                }
                let chunk = entry.read_chunk(&self.shared.files, !entry.is_pending())?;
                let runs = match chunk.has_transcript() {
                    true => chunk.decode_runs(),
                    false => chunk.decode_file_runs(),
                };
                for run in runs.map_err(|error| report_corrupt_chunk(&entry, error))? {
                    (run.list_redacted_texts(&ranges).iter())
                        .for_each(|text| add_text(text.as_bytes()));
                    if let Some(file) = run.header.operation.get_file() {
                        let content = insertions.entry((run.header.id.actor, file)).or_default();
                        content.append_run(&run, &ranges);
                        files.entry(file).or_default().append_run(&run, &ranges);
                    }
                }
            }
            (insertions.values_mut())
                .flat_map(ErasedContent::list_joined_texts)
                .for_each(&mut add_text);
            Ok(files)
        })?;
        files.retain(|_, pieces| pieces.0.len() > 1);
        let list_joined_texts = || -> std::result::Result<_, crate::Error> {
            let (mut replica, mut texts) = (Replica::from_store(self.clone(), "")?, Vec::new());
            for (&file, pieces) in &files {
                texts.append(&mut pieces.list_joined_texts(&mut replica, file)?);
            }
            Ok(texts)
        };
        match (!files.is_empty()).then(list_joined_texts) {
            Some(Ok(texts)) => texts.iter().for_each(|text| add_text(text.as_bytes())),
            Some(Err(error)) => {
                tracing::debug!(%error, "failed to join the pieces of redacted text")
            }
            None => {}
        }
        for (id, ranges) in
            (redactions.blob_ranges.iter()).filter(|_| redactions.has_unapplied_blobs)
        {
            let content = self.read_item(&id.0)?.unwrap_or_default();
            list_redacted_parts(&content, ranges)
                .into_iter()
                .for_each(&mut add_text);
            let mut content = ErasedContent {
                ranges: convert_to_byte_ranges(&content, ranges),
                bytes: content.into(),
            };
            content
                .list_joined_texts()
                .into_iter()
                .for_each(&mut add_text);
        }
        write_digests(&directory, "", &Vec::from_iter(digests))
    }
}
