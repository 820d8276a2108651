use bytes::Bytes;
use cdg_core::{Document, MAIN_BRANCH, Options, Source, Writer};
use cdg_graph::ActorId;

use super::Fixture;

/// Returns another process on a copy of the store of `fixture`.
fn reopen_fixture(fixture: &Fixture, actor: u64) -> Fixture {
    let options = Options {
        snapshot_interval: 1,
        ..Options::default()
    };
    Fixture {
        document: Document::open(fixture.document.get_source().clone(), options).unwrap(),
        writer: Writer::new(ActorId(actor), "joelle", MAIN_BRANCH),
    }
}

fn save_snapshot(fixture: &mut Fixture) -> (String, Vec<Bytes>) {
    let head = fixture.get_head();
    let file = fixture.document.list_files(&head).unwrap()[0]
        .file
        .to_string();
    fixture.document.update_snapshots(|| true).unwrap();
    let blocks = fixture.document.get_source().get_snapshot(&file).unwrap();
    (file, blocks)
}

#[test]
fn a_snapshot_with_as_many_unknown_deltas_as_missing_ones_is_completed() {
    let base = Fixture::with_text("text");
    let (mut first, mut second) = (reopen_fixture(&base, 2), reopen_fixture(&base, 3));
    first.edit_head((0, 0, "first "));
    second.edit_head((0, 0, "second "));
    let (name, blocks) = save_snapshot(&mut first);
    let snapshots = vec![(name, blocks.into())];
    second
        .document
        .get_source_mut()
        .write_snapshots(snapshots, 0)
        .unwrap();
    assert_eq!(reopen_fixture(&second, 4).read_text("a"), "second text");
}

#[test]
fn a_read_that_finds_a_damaged_block_is_repeated_and_the_snapshot_repaired() {
    let mut fixture = reopen_fixture(&Fixture::with_text("text"), 2);
    let head = fixture.get_head();
    let expected = fixture.document.compute_state_hash(&head).unwrap();
    let (file, blocks) = save_snapshot(&mut fixture);
    for index in 0..blocks.len() {
        let mut damaged_blocks = blocks.clone();
        damaged_blocks[index] = blocks[index].slice(1..);
        let source = fixture.document.get_source_mut();
        source
            .write_snapshots(vec![(file.clone(), damaged_blocks.into())], 0)
            .unwrap();
        assert_eq!(reopen_fixture(&fixture, 3).read_text("a"), "text");
        let mut reader = reopen_fixture(&fixture, 3);
        assert_eq!(reader.document.compute_state_hash(&head).unwrap(), expected);
        assert_eq!(save_snapshot(&mut reader).1, blocks, "block {index}");
    }
}
