//! A pass over a thread that exceeds the chunk cache reads each chunk a bounded number of times.

use cdg_core::{Options, Source, SourceError};
use cdg_delta::{BlobId, Chunk};
use cdg_text::BlockSource;

use super::*;

const FILE_COUNT: usize = 64;
const FORK_COUNT: usize = 40;

struct CountingSource {
    source: MemorySource,
    read_count: usize,
}

impl Source for CountingSource {
    fn read_chunk(&mut self, delta: DeltaId, needs_transcript: bool) -> Result<Chunk, SourceError> {
        self.read_count += 1;
        self.source.read_chunk(delta, needs_transcript)
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        self.source.read_blob(blob)
    }

    fn is_head_view_expected(&self) -> bool {
        true
    }

    fn open_snapshot(&mut self, name: &str) -> Option<Box<dyn BlockSource>> {
        self.source.open_snapshot(name)
    }

    fn write_snapshots(
        &mut self,
        snapshots: Vec<(String, cdg_text::Snapshot)>,
        redaction_count: usize,
    ) -> Result<(), SourceError> {
        self.source.write_snapshots(snapshots, redaction_count)
    }
}

/// Returns concurrent forks of one chunk each, with a message and an edit for every file.
fn create_forks() -> Fixture {
    let mut fixture = Fixture::new();
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| index.to_string()));
    let result = fixture.write(|transaction| {
        paths.iter().try_for_each(|path| {
            transaction
                .create_file(path, "base", FileMode::Regular)
                .map(drop)
        })
    });
    result.unwrap();
    let base = fixture.get_head();
    for fork in 0..FORK_COUNT {
        let result = fixture.write_at(&base, |transaction| {
            paths.iter().try_for_each(|path| {
                let message = transaction.append_message(Role::Tool, path, None, None)?;
                transaction.set_cause(Some(message), false)?;
                transaction
                    .edit_file(path, &[(1, 1, fork.to_string().as_str())], Unit::Scalar)
                    .map(drop)
            })
        });
        result.unwrap();
    }
    fixture
}

/// Runs `read` with a cache for few chunks. Returns its result and the mean number of reads of a chunk.
fn count_passes<T>(
    fixture: &Fixture,
    read: impl FnOnce(&mut Document<CountingSource>) -> Result<T>,
) -> (T, usize) {
    let options = Options {
        memory_budget_bytes: 4 << 20,
        snapshot_interval: 1,
        ..Options::default()
    };
    let source = fixture.document.get_source();
    let mut document = Document::new(
        CountingSource {
            source: source.clone(),
            read_count: 0,
        },
        options,
    );
    for chunk in source.list_chunks() {
        document.ingest_chunk(chunk).unwrap();
    }
    let result = read(&mut document).unwrap();
    (
        result,
        document
            .get_source()
            .read_count
            .div_ceil(source.list_chunks().len()),
    )
}

#[test]
fn reading_all_files_decodes_each_chunk_once() {
    let mut fixture = create_forks();
    let head = fixture.get_head();
    let (texts, pass_count) = count_passes(&fixture, |document| {
        document.map_files(&head, |reader| reader.read_text())
    });
    assert_eq!(pass_count, 1);
    assert_eq!(texts, vec![fixture.read_text("0"); FILE_COUNT]);
}

#[test]
fn updating_snapshots_takes_one_pass_for_files_and_one_for_external_ids() {
    let result = count_passes(&create_forks(), |document| {
        document.update_snapshots(|| true)
    });
    assert_eq!(result, (true, 2));
}

#[test]
fn the_state_hash_reads_the_transcript_in_one_pass() {
    let mut fixture = create_forks();
    let head = fixture.get_head();
    let (hash, pass_count) = count_passes(&fixture, |document| {
        document.update_snapshots(|| true)?;
        document.get_source_mut().read_count = 0;
        document.compute_state_hash(&head)
    });
    assert!(pass_count <= 2, "{pass_count} passes");
    assert_eq!(hash, fixture.document.compute_state_hash(&head).unwrap());
}

#[test]
fn preparing_a_download_of_most_files_leaves_no_chunk_for_the_read() {
    let (mut fixture, mut expected) = (Fixture::new(), Vec::new());
    for indexes in [0..500, 500..2000] {
        let paths = Vec::from_iter(indexes.map(|index| format!("{index:04}")));
        let result = fixture.write(|transaction| {
            (paths.iter()).try_for_each(|path| {
                (transaction.create_file(path, path, FileMode::Regular)).map(drop)
            })
        });
        result.unwrap();
        expected.extend(paths);
    }
    let (head, source) = (fixture.get_head(), fixture.document.get_source());
    let create_source = |source| CountingSource {
        source,
        read_count: 0,
    };
    let mut earlier = Document::new(source.clone(), Options::default());
    earlier.ingest_chunk(&source.list_chunks()[0]).unwrap();
    earlier.save_checkpoint(|_| [0; 32]).unwrap();
    let stored = create_source(earlier.get_source().clone());
    let mut document = Document::from_checkpoint(stored, Options::default(), |_| [0; 32]).unwrap();
    for chunk in &source.list_chunks()[1..] {
        document.ingest_chunk(chunk).unwrap();
    }
    while document.prepare_merges().unwrap() {}
    document.get_source_mut().read_count = 0;
    let texts = document.map_files(&head, |reader| reader.read_text());
    assert!(texts.unwrap() == expected);
    assert_eq!(document.get_source().read_count, 0);
}

#[test]
fn reading_more_small_files_than_fit_in_memory_decodes_each_chunk_once() {
    const NEW_FILE_COUNT: usize = 30;
    let mut fixture = Fixture::new();
    let mut expected = vec![String::new()];
    let result = fixture.write(|transaction| transaction.create_file("all", "", FileMode::Regular));
    result.unwrap();
    for round in 0..FORK_COUNT {
        let paths = Vec::from_iter((0..NEW_FILE_COUNT).map(|index| format!("new/{round}/{index}")));
        let result = fixture.write(|transaction| {
            transaction.edit_file("all", &[(0, 0, "x")], Unit::Scalar)?;
            (paths.iter()).try_for_each(|path| {
                let text = path.repeat(100);
                (transaction.create_file(path, &text, FileMode::Regular)).map(drop)
            })
        });
        result.unwrap();
        expected[0].push('x');
        expected.extend(paths.iter().map(|path| path.repeat(100)));
    }
    let head = fixture.get_head();
    let (mut texts, pass_count) = count_passes(&fixture, |document| {
        let texts = document.map_files(&head, |reader| reader.read_text());
        while document.prepare_merges()? {}
        texts
    });
    assert_eq!(pass_count, 1);
    texts.sort();
    expected.sort();
    assert!(texts == expected);
}
