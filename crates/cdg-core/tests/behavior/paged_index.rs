//! An index that exceeds its budget, whose old pages are in its checkpoint.

use bytes::Bytes;
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Options, Source, Unit, Writer};
use cdg_delta::{FileMode, Role};
use cdg_graph::ActorId;

fn compute_digest(bytes: &[u8]) -> [u8; 32] {
    blake3::hash(bytes).into()
}

#[test]
fn old_versions_keep_their_provenance_when_the_index_is_paged() {
    let options = Options {
        memory_budget_bytes: 1 << 16,
        ..Options::default()
    };
    let mut document = Document::new(MemorySource::default(), options);
    let mut writers = [1, 2, 3].map(|actor| Writer::new(ActorId(actor), "author", MAIN_BRANCH));
    let mut expected = Vec::new();
    for index in 0..3000 {
        let mut transaction = document
            .begin_transaction(&mut writers[index % 3], None, 0)
            .unwrap();
        if index == 0 {
            transaction
                .create_file("file", "", FileMode::Regular)
                .unwrap();
        }
        transaction
            .edit_file("file", &[(index as u64 / 2, 0, "x")], Unit::Scalar)
            .unwrap();
        let commit = transaction.finish();
        document.add_commit(&commit).unwrap();
        if index % 299 == 0 {
            let spans = document
                .blame_file(&commit.version, "file", 0, None, Unit::Scalar)
                .unwrap();
            assert_eq!(spans.len(), index + 1);
            expected.push((commit.version, spans));
            document.save_checkpoint(compute_digest).unwrap();
        }
    }
    let mut source = document.get_source().clone();
    let restored = Document::from_checkpoint(source.clone(), options, compute_digest).unwrap();
    for mut document in [document, restored] {
        for (version, spans) in &expected {
            assert_eq!(
                document
                    .blame_file(version, "file", 0, None, Unit::Scalar)
                    .unwrap(),
                *spans
            );
        }
    }

    let blocks = source.get_snapshot("index").unwrap();
    assert!(blocks.len() > 3, "several checkpoints added page blocks");
    for index in 0..blocks.len() {
        let mut damaged = blocks.clone();
        damaged[index] = Bytes::from_iter(blocks[index].iter().map(|byte| byte ^ 1));
        source
            .write_snapshots(vec![("index".into(), damaged.into())], 0)
            .unwrap();
        assert!(Document::from_checkpoint(source.clone(), options, compute_digest).is_none());
    }
}

/// An expected failure: see the known issues in README.md. A process keeps every block of the
/// index's checkpoint in memory.
#[test]
#[should_panic(expected = "resident bytes exceed the budget")]
fn the_index_of_live_writers_stays_within_the_memory_budget() {
    let options = Options {
        memory_budget_bytes: 1 << 16,
        ..Options::default()
    };
    let mut document = Document::new(MemorySource::default(), options);
    let mut writers = [1, 2, 3].map(|actor| Writer::new(ActorId(actor), "author", MAIN_BRANCH));
    for _ in 0..10_000 {
        let commits = writers.each_mut().map(|writer| {
            let mut transaction = document.begin_transaction(writer, None, 0).unwrap();
            transaction
                .append_message(Role::User, "text", None, None)
                .unwrap();
            transaction.finish()
        });
        for commit in commits {
            document.add_commit(&commit).unwrap();
        }
    }
    document.save_checkpoint(compute_digest).unwrap();
    let blocks = document.get_source().get_snapshot("index").unwrap();
    let byte_count: usize = blocks.iter().map(Bytes::len).sum();
    assert!(
        byte_count <= options.memory_budget_bytes,
        "{byte_count} resident bytes exceed the budget"
    );
}
