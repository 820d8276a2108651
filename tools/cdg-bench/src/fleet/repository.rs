//! The one repository that every thread of the `mixed` fleet imports.

use bytes::Bytes;
use cdg_delta::{BlobId, FileMode, ManifestEntry, Operation, encode_manifest};
use rand::prelude::*;
use rustc_hash::FxHashMap;

use crate::digest::compute_hash;
use crate::workload::Corpus;

const FILE_COUNT: usize = 1_000;
const MAX_FILE_BYTES: u32 = 7_600;
/// The adjacent files in which a commit differs from the base tree.
const CHANGED_FILE_COUNT: usize = 3;

pub type Blobs = FxHashMap<BlobId, Bytes>;

pub struct Repository<'a> {
    corpus: &'a Corpus,
    entries: Vec<ManifestEntry>,
    /// The files and manifest parts of the base tree, which every replica's machine holds.
    pub base_blobs: Blobs,
}

fn add_blob(blobs: &mut Blobs, content: Bytes) -> BlobId {
    let id = BlobId::compute(&content);
    blobs.insert(id, content);
    id
}

fn create_file(corpus: &Corpus, commit: &str, index: usize, blobs: &mut Blobs) -> ManifestEntry {
    let mut random = SmallRng::seed_from_u64(compute_hash((commit, index)));
    let text = corpus.draw_text(random.random_range(0..MAX_FILE_BYTES), &mut random);
    let content = format!("// {commit} {index}\n{text}");
    ManifestEntry {
        path: format!("lib/module_{:02}/file_{index:04}.rs", index / 20).into(),
        mode: FileMode::Regular,
        scalar_count: Some(content.len() as u32),
        blob: add_blob(blobs, content.into()),
    }
}

impl<'a> Repository<'a> {
    pub fn new(corpus: &'a Corpus) -> Self {
        let mut base_blobs = Blobs::default();
        let entries = Vec::from_iter(
            (0..FILE_COUNT).map(|index| create_file(corpus, "base", index, &mut base_blobs)),
        );
        for part in encode_manifest(&entries) {
            add_blob(&mut base_blobs, part);
        }
        Self {
            corpus,
            entries,
            base_blobs,
        }
    }

    /// Returns the import of `commit`, and its blobs that the base tree lacks.
    pub fn create_import(&self, commit: &str) -> (Operation, Blobs) {
        let (mut entries, mut blobs) = (self.entries.clone(), Blobs::default());
        let start = compute_hash(commit) as usize % (FILE_COUNT - CHANGED_FILE_COUNT);
        for (index, entry) in entries
            .iter_mut()
            .enumerate()
            .skip(start)
            .take(CHANGED_FILE_COUNT)
        {
            *entry = create_file(self.corpus, commit, index, &mut blobs);
        }
        let parts = encode_manifest(&entries).into_iter();
        let manifest = parts.map(|part| add_blob(&mut blobs, part)).collect();
        blobs.retain(|id, _| !self.base_blobs.contains_key(id));
        let commit = commit.into();
        (Operation::Import { commit, manifest }, blobs)
    }
}
