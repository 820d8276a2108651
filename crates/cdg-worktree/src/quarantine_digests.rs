//! Digests of the erased characters that quarantined files keep on disk.
//!
//! Invariant: no file change, message or import of the repository, in any thread, records 8 adjacent
//! bytes of those characters until `cdg add` has recorded them.
//!
//! Each quarantine adds one file to `REPOSITORY/quarantine/`. Overlapping fragments reveal a text to a
//! brute-force search, so `cdg restore` removes them, and keeps only the digests of whole spans.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use cdg_client::{ErasedDigest, FRAGMENT_BYTES, find_digest_matches};
use cdg_delta::REDACTION_PLACEHOLDER;
use serde::{Deserialize, Serialize};

use crate::error::{Error, IoContext, Result};
use crate::layout::Layout;
use crate::state_files::{generate_id, list_names, replace_file};

const DIRECTORY_NAME: &str = "quarantine";
const FILE_EXTENSION: &str = ".v1";
/// How long a digest outlasts its text. It equals the lifetime of the cluster's fingerprints.
const RETENTION_PERIOD: Duration = Duration::from_secs(90 * 24 * 3600);

#[derive(Serialize, Deserialize)]
struct Entry {
    digest: ErasedDigest,
    /// Whether it stays after `cdg restore`.
    is_retained: bool,
}

/// The digests of one quarantined text.
pub struct DigestFile {
    path: PathBuf,
    entries: Vec<Entry>,
}

impl DigestFile {
    /// `ranges` are the byte ranges of `text` that hold erased characters. On each line, they form one span.
    pub fn compute(layout: &Layout, text: &str, ranges: &[Range<usize>]) -> Self {
        let (mut patterns, mut start) = (BTreeSet::new(), 0);
        for line in text.split_inclusive('\n') {
            let bounds = start..start + line.trim_end_matches(['\r', '\n']).len();
            start += line.len();
            let parts = (ranges.iter())
                .map(|range| range.start.max(bounds.start)..range.end.min(bounds.end))
                .filter(|part| !part.is_empty());
            let Some(span) = parts.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else {
                continue;
            };
            if span.len() < FRAGMENT_BYTES {
                patterns.insert((&text.as_bytes()[bounds], false));
                continue;
            }
            let span = &text.as_bytes()[span];
            patterns.insert((span, true));
            patterns.extend(span.windows(FRAGMENT_BYTES).map(|window| (window, false)));
        }
        let is_ignored =
            |byte: &u8| byte.is_ascii_whitespace() || char::from(*byte) == REDACTION_PLACEHOLDER;
        patterns
            .retain(|(bytes, _)| bytes.len() >= FRAGMENT_BYTES && !bytes.iter().all(is_ignored));
        let salt = rand::random();
        let create_entry = |(bytes, is_retained)| Entry {
            digest: ErasedDigest::compute(salt, bytes),
            is_retained,
        };
        Self {
            path: get_directory(layout).join(generate_id() + FILE_EXTENSION),
            entries: patterns.into_iter().map(create_entry).collect(),
        }
    }

    /// Returns the indexes of the entries that match a part of one of `contents`.
    fn find_entries(&self, contents: &[impl AsRef<[u8]>]) -> BTreeSet<usize> {
        let digests = self.entries.iter().map(|entry| &entry.digest);
        (contents.iter())
            .flat_map(|content| find_digest_matches(digests.clone(), content.as_ref()))
            .map(|(index, _)| index)
            .collect()
    }

    fn retain_entries(&mut self, is_kept: impl Fn(usize, &Entry) -> bool) {
        let mut indexes = 0..;
        (self.entries).retain(|entry| indexes.next().is_some_and(|index| is_kept(index, entry)));
    }

    /// Removes the digests of what `content` has, because a thread records it.
    pub fn remove_matches(&mut self, content: &[u8]) {
        let matches = self.find_entries(&[content]);
        self.retain_entries(|index, _| !matches.contains(&index));
    }

    pub fn save(&self) -> Result<()> {
        if !self.entries.is_empty() {
            let bytes = postcard::to_allocvec(&self.entries).expect("digests are serializable");
            return replace_file(&self.path, &bytes);
        }
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.add_context("remove", &self.path),
        }
    }

    fn is_expired(&self) -> bool {
        let time = self
            .path
            .metadata()
            .and_then(|metadata| metadata.modified());
        time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > RETENTION_PERIOD))
    }
}

fn get_directory(layout: &Layout) -> PathBuf {
    layout.get_repository_directory().join(DIRECTORY_NAME)
}

/// The digests of all quarantined texts of a repository.
#[derive(Default)]
pub struct QuarantineDigests {
    files: Vec<DigestFile>,
    /// Fragments of redacted texts whose files may yet be quarantined.
    pending_fragments: Vec<ErasedDigest>,
    /// Fragments of redacted texts that are whole on disk, where an agent may read them.
    restored_fragments: Vec<ErasedDigest>,
    /// Whether both lack those that a recorded file has.
    is_pending_checked: bool,
    /// Redacted texts that have returned to a file.
    whole_texts: Vec<ErasedDigest>,
}

impl QuarantineDigests {
    pub fn load(layout: &Layout) -> Result<Self> {
        let (directory, mut digests) = (get_directory(layout), Self::default());
        for name in list_names(&directory)? {
            if !name.ends_with(FILE_EXTENSION) {
                continue;
            }
            let path = directory.join(name);
            let bytes = match fs::read(&path) {
                // Another directory has just released it.
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result.add_context("read", &path)?,
            };
            let entries = postcard::from_bytes(&bytes)
                .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
                .add_context("decode", &path)?;
            digests.files.push(DigestFile { path, entries });
        }
        Ok(digests)
    }

    pub fn add_pending_fragments(&mut self, fragments: impl IntoIterator<Item = ErasedDigest>) {
        self.pending_fragments.extend(fragments);
    }

    pub fn add_restored_fragments(&mut self, fragments: Vec<ErasedDigest>) {
        self.restored_fragments.extend(fragments);
    }

    pub fn add_whole_texts(&mut self, texts: Vec<ErasedDigest>) {
        self.whole_texts.extend(texts);
    }

    /// Removes the pending fragments that `content` has, because a thread records it.
    pub fn remove_pending_matches(&mut self, content: &[u8]) {
        for fragments in [&mut self.pending_fragments, &mut self.restored_fragments] {
            if fragments.is_empty() {
                continue;
            }
            let matches = find_digest_matches(&*fragments, content).into_iter();
            for index in BTreeSet::from_iter(matches.map(|(index, _)| index))
                .into_iter()
                .rev()
            {
                fragments.swap_remove(index);
            }
        }
    }

    pub fn mark_pending_checked(&mut self) {
        self.is_pending_checked = true;
    }

    /// Lists the quarantined byte ranges of `content`. They may overlap.
    pub fn find_ranges(&self, content: &[u8]) -> Vec<Range<usize>> {
        let entries = self.files.iter().flat_map(|file| &file.entries);
        let digests = entries.map(|entry| &entry.digest);
        let digests = digests
            .chain(&self.pending_fragments)
            .chain(&self.whole_texts);
        let matches = find_digest_matches(digests, content);
        matches.into_iter().map(|(_, range)| range).collect()
    }

    /// Fails with [`Error::UncheckedFragments`] if the result may depend on that check, which is too
    /// slow to precede every message. `is_typed` says that a person wrote `text`.
    pub fn mask_text<'a>(&self, text: &'a str, is_typed: bool) -> Result<Cow<'a, str>> {
        let restored = self.restored_fragments.iter().filter(|_| !is_typed);
        let matches = find_digest_matches(restored.chain(&self.pending_fragments), text.as_bytes());
        if !self.is_pending_checked && !matches.is_empty() {
            return Err(Error::UncheckedFragments);
        }
        let mut ranges = self.find_ranges(text.as_bytes());
        ranges.extend(matches.into_iter().map(|(_, range)| range));
        Ok(match &ranges[..] {
            [] => text.into(),
            ranges => mask_byte_ranges(text, ranges).into(),
        })
    }

    /// Removes the digests of what `content` has, after `cdg add` has recorded it.
    pub fn release_content(self, content: &[u8]) -> Result<()> {
        self.update_files(|file| file.remove_matches(content))
    }

    /// Removes the fragments of `discarded_contents`, except those that `kept_contents` have too.
    pub fn remove_fragments(
        self,
        discarded_contents: &[impl AsRef<[u8]>],
        kept_contents: &[impl AsRef<[u8]>],
    ) -> Result<()> {
        self.update_files(|file| {
            let matches =
                &file.find_entries(discarded_contents) - &file.find_entries(kept_contents);
            file.retain_entries(|index, entry| entry.is_retained || !matches.contains(&index));
        })
    }

    pub fn has_expired_files(&self) -> bool {
        self.files.iter().any(DigestFile::is_expired)
    }

    /// Removes the digests that are older than [`RETENTION_PERIOD`], and renews those of `kept_contents`.
    pub fn remove_expired_digests(self, kept_contents: &[impl AsRef<[u8]>]) -> Result<()> {
        for mut file in self.files.into_iter().filter(DigestFile::is_expired) {
            let matches = file.find_entries(kept_contents);
            file.retain_entries(|index, _| matches.contains(&index));
            file.save()?;
        }
        Ok(())
    }

    /// `update` only removes entries, so a concurrent update that is overwritten leaves more text protected.
    fn update_files(self, update: impl Fn(&mut DigestFile)) -> Result<()> {
        for mut file in self.files {
            let entry_count = file.entries.len();
            update(&mut file);
            if file.entries.len() != entry_count {
                file.save()?;
            }
        }
        Ok(())
    }
}

/// Replaces each character of `text` that overlaps one of the byte `ranges` by a placeholder.
pub fn mask_byte_ranges(text: &str, ranges: &[Range<usize>]) -> String {
    let mut is_masked = vec![false; text.len()];
    for range in ranges {
        is_masked[text.floor_char_boundary(range.start)..range.end].fill(true);
    }
    let mask_character = |(offset, character): (usize, char)| match is_masked[offset] {
        true => REDACTION_PLACEHOLDER,
        false => character,
    };
    text.char_indices().map(mask_character).collect()
}
