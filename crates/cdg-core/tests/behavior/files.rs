use cdg_core::{ErrorKind, MAIN_BRANCH, Result, Unit};
use cdg_delta::FileMode;
use cdg_graph::{ActorId, DeltaId};

use crate::{Fixture, TestTransaction};

const UNKNOWN_ID: DeltaId = DeltaId::new(ActorId(99), 0);

#[test]
fn refused_writes_change_nothing() {
    type Write = fn(&mut TestTransaction<'_>) -> Result<()>;
    let cases: [(ErrorKind, Write); 12] = [
        (ErrorKind::OutOfRange, |writes| {
            writes
                .edit_file("a", &[(0, 0, "x"), (5, 0, "y")], Unit::Scalar)
                .map(drop)
        }),
        (ErrorKind::OutOfRange, |writes| {
            writes
                .edit_file("a", &[(1, u64::MAX, "")], Unit::Scalar)
                .map(drop)
        }),
        (ErrorKind::OutOfRange, |writes| {
            writes.edit_file("a", &[(2, 0, "x")], Unit::Utf16).map(drop)
        }),
        (ErrorKind::OutOfRange, |writes| {
            writes.add_comment("a", 0, 3, "note", Unit::Utf8).map(drop)
        }),
        (ErrorKind::NotFound, |writes| writes.remove_file("missing")),
        (ErrorKind::NotFound, |writes| {
            writes.set_cause(Some(UNKNOWN_ID), false)
        }),
        (ErrorKind::NotFound, |writes| {
            writes.merge_branch("missing").map(drop)
        }),
        (ErrorKind::AlreadyExists, |writes| {
            writes.create_file("a", "", FileMode::Regular)
        }),
        (ErrorKind::AlreadyExists, |writes| {
            writes.create_file("a/b", "", FileMode::Regular)
        }),
        (ErrorKind::AlreadyExists, |writes| {
            writes.rename_file("a", "directory")
        }),
        (ErrorKind::InvalidArgument, |writes| {
            writes.rename_file("a", "../b")
        }),
        (ErrorKind::LimitExceeded, |writes| {
            writes.create_file("b", &"x".repeat(65 << 20), FileMode::Regular)
        }),
    ];
    let mut fixture = Fixture::with_text("a😀b");
    fixture
        .write(|writes| writes.create_file("directory/b", "", FileMode::Regular))
        .unwrap();
    let head = fixture.get_head();
    for (expected_kind, write) in cases {
        let error = fixture.write(write).unwrap_err();
        assert_eq!(error.get_kind(), expected_kind, "{error}");
        assert_eq!(fixture.get_head(), head, "{error}");
        assert_eq!(fixture.list_paths(), ["a", "directory/b"]);
    }
    assert_eq!(
        fixture
            .document
            .list_files(&[UNKNOWN_ID])
            .unwrap_err()
            .get_kind(),
        ErrorKind::NotFound
    );
}

#[test]
fn unsaved_transaction_has_no_effect_and_its_ids_are_not_reused() {
    let mut fixture = Fixture::with_text("text");
    let mut transaction = fixture
        .document
        .begin_transaction(&mut fixture.writer, None, 0)
        .unwrap();
    transaction.rename_file("a", "b").unwrap();
    let unsaved = transaction.finish();
    assert_eq!(fixture.list_paths(), ["a"]);
    assert_ne!(
        fixture.edit_head((0, 0, "x")).actor,
        unsaved.version[0].actor
    );
}

#[test]
fn writes_see_earlier_writes_of_their_transaction() {
    let mut fixture = Fixture::with_text("é😀");
    let length = fixture.write(|writes| {
        writes.rename_file("a", "a/b")?;
        writes.edit_file("a/b", &[(2, 0, "😀"), (0, 2, "ab")], Unit::Utf8)?;
        writes.edit_file("a/b", &[(4, 0, "c")], Unit::Utf16)
    });
    assert_eq!(length.unwrap(), 7);
    assert_eq!(fixture.read_text("a/b"), "ab😀c😀");
}

#[test]
fn blame_is_clipped_and_uses_the_requested_unit() {
    let mut fixture = Fixture::with_text("😀😀");
    let message = fixture.edit_head((1, 0, "éé"));
    let head = fixture.get_head();
    let spans = fixture
        .document
        .blame_file(&head, "a", 6, Some(6), Unit::Utf8)
        .unwrap();
    let ranges: Vec<_> = spans
        .iter()
        .map(|span| (span.offset, span.length, span.message == message))
        .collect();
    assert_eq!(ranges, [(6, 2, true), (8, 4, false)]);
    let changes = fixture
        .document
        .list_changes(&head, message, Unit::Utf16)
        .unwrap();
    assert_eq!(
        (changes.len(), changes[0].offset, changes[0].length),
        (1, 2, 2)
    );
    assert_eq!(
        fixture
            .document
            .blame_file(&head, "a", 5, None, Unit::Scalar)
            .unwrap_err()
            .get_kind(),
        ErrorKind::OutOfRange
    );
}

#[test]
fn concurrent_import_of_one_commit_keeps_renames_and_removals() {
    let mut fixture = Fixture::new();
    let files = [("a", "one"), ("b", "two")];
    let first_import = fixture.import_files(&files);
    fixture
        .write(|writes| writes.rename_file("a", "c").and(writes.remove_file("b")))
        .unwrap();
    let second_import = fixture.import_files(&files);
    fixture.edit_at(&[second_import], (3, 0, "!"));
    assert_eq!(fixture.list_paths(), ["c"]);
    assert_eq!(fixture.read_text("c"), "one!");
    let head = fixture.get_head();
    assert_eq!(
        fixture
            .document
            .blame_file(&head, "c", 0, None, Unit::Scalar)
            .unwrap()[0]
            .delta,
        first_import.min(second_import)
    );
    assert_eq!(
        fixture
            .document
            .list_conflicts(&head, None, None, Unit::Scalar)
            .unwrap(),
        []
    );
}

#[test]
fn fork_and_merge_markers_do_not_change_the_state() {
    let mut fixture = Fixture::with_text("text");
    fixture.create_branch("subagent");
    fixture.edit_head((0, 0, "new "));
    let fork_head = fixture.get_head();
    fixture.writer.set_branch(MAIN_BRANCH);
    assert_eq!(fixture.read_text("a"), "text");
    assert_eq!(
        fixture
            .write_at(&fork_head, |_| Ok(()))
            .unwrap_err()
            .get_kind(),
        ErrorKind::InvalidArgument
    );
    assert!(
        fixture
            .write(|writes| writes.merge_branch("subagent"))
            .unwrap()
    );
    assert!(
        !fixture
            .write(|writes| writes.merge_branch("subagent"))
            .unwrap()
    );
    let head = fixture.get_head();
    assert_eq!(
        fixture.document.compute_state_hash(&head).unwrap(),
        fixture.document.compute_state_hash(&fork_head).unwrap()
    );
}

#[test]
fn state_hash_covers_provenance() {
    let mut fixture = Fixture::with_text("text");
    let old_head = fixture.get_head();
    fixture
        .write(|writes| writes.edit_file("a", &[(0, 1, "t")], Unit::Scalar))
        .unwrap();
    let head = fixture.get_head();
    assert_ne!(
        fixture.document.compute_state_hash(&head).unwrap(),
        fixture.document.compute_state_hash(&old_head).unwrap()
    );
}

#[test]
fn comment_follows_its_text() {
    let mut fixture = Fixture::with_text("let x = 1;");
    fixture
        .write(|writes| writes.add_comment("a", 4, 5, "why?", Unit::Scalar))
        .unwrap();
    for (splice, expected_range) in [
        ((4, 0, "mut "), (8, 5)),
        ((13, 0, "0"), (8, 5)),
        ((9, 0, "y"), (8, 6)),
        ((8, 6, ""), (8, 0)),
    ] {
        fixture.edit_head(splice);
        let head = fixture.get_head();
        let comment = fixture
            .document
            .list_comments(&head, Some("a"), Unit::Scalar)
            .unwrap()
            .remove(0);
        assert_eq!(
            (comment.offset, comment.length),
            expected_range,
            "after {splice:?}"
        );
    }
}

#[test]
fn unit_offsets_of_a_large_file_follow_concurrent_edits_and_past_versions() {
    let mut fixture = Fixture::with_text(&"a😀".repeat(5_000));
    let base = fixture.get_head();
    for index in 0..50 {
        let splices = [(index * 300 + 1, 2, "é")];
        let result = fixture.write_at(&base, |writes| writes.edit_file("a", &splices, Unit::Utf16));
        assert_eq!(result.unwrap(), 14_999);
        let refused_splices = [(0, 0, "😀"), (1, 0, "x")];
        fixture
            .write(|writes| writes.edit_file("a", &refused_splices, Unit::Utf16))
            .unwrap_err();

        let head = fixture.get_head();
        let spans = fixture
            .document
            .blame_file(&head, "a", index * 299 + 1, None, Unit::Utf16);
        let lengths: Vec<_> = spans.unwrap().iter().map(|span| span.length).collect();
        assert_eq!(lengths, [1, 14_997 - index * 300]);
    }
}
