//! The edits of a branch that nobody reads are not merged.

use cdg_core::{HeadViewBuilder, Options};

use super::*;

/// Returns a fixture on the branch `side`, and the version from which that forked.
fn create_side_branch() -> (Fixture, Frontier) {
    let mut fixture = Fixture::with_text("text");
    fixture.edit_head((0, 0, "main "));
    let base = fixture.get_head();
    fixture.create_branch("side");
    (fixture, base)
}

#[test]
fn a_file_that_is_read_on_one_branch_is_not_prepared_for_another() {
    let (mut fixture, base) = create_side_branch();
    fixture.edit_head((0, 0, "side "));
    // This source lacks the later chunks, so preparing their runs would fail.
    let source = fixture.document.get_source().clone();
    let mut document = Document::new(source.clone(), Options::default());
    for chunk in source.list_chunks() {
        document.ingest_chunk(chunk).unwrap();
    }
    assert_eq!(document.read_file(&base, "a").unwrap(), "main text");
    for _ in 0..100 {
        fixture.edit_head((0, 0, "x"));
    }
    for chunk in fixture.document.get_source().list_chunks() {
        document
            .ingest_series(&chunk.decode_series().unwrap())
            .unwrap();
    }
    while document.prepare_merges().unwrap() {}
    *document.get_source_mut() = fixture.document.get_source().clone();
    let text = document.read_file(&fixture.get_head(), "a");
    assert_eq!(text.unwrap(), fixture.read_text("a"));
}

#[test]
fn a_merger_builds_the_view_of_another_branch_on_request() {
    let (mut fixture, base) = create_side_branch();
    fixture.edit_head((2, 5, "side"));
    let (source, head) = (fixture.document.get_source().clone(), fixture.get_head());
    let mut builder = HeadViewBuilder::with_min_splice_count(source.clone(), 1);
    builder.add_chunks(source.list_chunks()).unwrap();
    let mut key = builder.create_key((0, 0)).unwrap();
    for (version, expected) in [
        (&base, "main text"),
        (&head, "masidext"),
        (&base, "main text"),
    ] {
        key.version = version.clone();
        let mut source = source.clone();
        source.head_view = builder.build_view(&key).unwrap().map(Into::into);
        let mut document = Document::new(source.clone(), Options::default());
        for chunk in source.list_chunks() {
            document.ingest_chunk(chunk).unwrap();
        }
        assert_eq!(document.read_file(version, "a").unwrap(), expected);
        document.confirm_head_view().unwrap();
        let status = document.get_head_view_status();
        assert_eq!((status.used_file_count, status.has_mismatch), (1, false));
    }
}
