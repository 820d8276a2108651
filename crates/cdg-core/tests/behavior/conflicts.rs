use bytes::Bytes;
use cdg_core::{Conflict, ConflictKind, Document, ErrorKind, MemorySource, Unit};
use cdg_delta::{FileMode, Role};
use rand::prelude::{Rng, SeedableRng, StdRng};

use crate::Fixture;

fn list_conflicts(fixture: &mut Fixture) -> Vec<Conflict> {
    let head = fixture.get_head();
    fixture
        .document
        .list_conflicts(&head, None, None, Unit::Scalar)
        .unwrap()
}

fn list_kinds(fixture: &mut Fixture) -> Vec<ConflictKind> {
    list_conflicts(fixture)
        .iter()
        .map(|conflict| conflict.kind)
        .collect()
}

fn list_ranges(fixture: &mut Fixture) -> Vec<(u64, u64)> {
    list_conflicts(fixture)
        .iter()
        .filter_map(|conflict| conflict.offset.zip(conflict.length))
        .collect()
}

type Splices<'a> = &'a [(u64, u64, &'a str)];

/// Applies `source` to a fork of `base` and `target` to `main`, and merges the fork.
fn merge_edits(base: &str, target: Splices<'_>, source: Splices<'_>) -> (Fixture, Vec<Conflict>) {
    let mut fixture = Fixture::with_text(base);
    fixture.create_branch("subagent");
    for (branch, splices) in [("subagent", source), ("main", target)] {
        fixture.writer.set_branch(branch);
        for &splice in splices {
            fixture.edit_head(splice);
        }
    }
    let conflicts = merge_subagent(&mut fixture);
    assert_eq!(conflicts, list_conflicts(&mut fixture));
    (fixture, conflicts)
}

fn merge_subagent(fixture: &mut Fixture) -> Vec<Conflict> {
    let result = fixture.write(|writes| {
        writes.merge_branch("subagent")?;
        writes.list_merge_conflicts(None, Unit::Scalar)
    });
    result.unwrap()
}

#[test]
fn overlap_covers_its_line_until_an_edit_touches_it() {
    let mut fixture = Fixture::with_text("n=1\nm=1");
    let base = fixture.get_head();
    let mut messages = [
        fixture.edit_at(&base, (2, 1, "2")),
        fixture.edit_at(&base, (2, 1, "3")),
    ];
    messages.sort();
    assert_eq!(list_conflicts(&mut fixture)[0].messages, messages);
    assert_eq!(list_ranges(&mut fixture), [(0, 5)]);
    fixture.edit_head((7, 1, "5"));
    assert_eq!(list_ranges(&mut fixture), [(0, 5)]);
    fixture.edit_head((2, 1, ""));
    assert_eq!(list_ranges(&mut fixture), []);
}

#[test]
fn many_nested_replacements_are_one_conflict_until_an_edit_touches_all() {
    let mut fixture = Fixture::with_text(&"x\n".repeat(100));
    let base = fixture.get_head();
    let mut messages: Vec<_> = (0..40)
        .map(|index| fixture.edit_at(&base, (20 + 2 * index, 160 - 4 * index, "y\n")))
        .collect();
    messages.sort();
    fixture.edit_head((0, 1, "z"));
    assert_eq!(list_ranges(&mut fixture), [(20, 80)]);
    assert_eq!(list_conflicts(&mut fixture)[0].messages, messages);
    fixture.edit_head((98, 1, "z"));
    assert_eq!(list_ranges(&mut fixture), []);
}

#[test]
fn insertion_survives_a_concurrent_deletion_around_it() {
    for offset in [1, 2, 4] {
        let mut fixture = Fixture::with_text("abcde");
        let base = fixture.get_head();
        fixture.edit_at(&base, (1, 3, ""));
        fixture.edit_at(&base, (offset, 0, "x"));
        assert_eq!(fixture.read_text("a"), "axe");
    }
}

#[test]
fn unchecked_edits_conflict_on_the_same_or_adjacent_lines() {
    for (first, second, expected_ranges) in [
        ((0, 1, "X"), (1, 1, "Y"), vec![(0, 3)]),
        ((0, 1, "X"), (3, 1, "Y"), vec![(0, 6)]),
        ((0, 1, "X"), (6, 1, "Y"), vec![]),
        ((3, 0, "X\n"), (3, 0, "Y\n"), vec![(3, 4)]),
        ((3, 0, "X\n"), (6, 0, "Y\n"), vec![]),
        ((3, 3, ""), (4, 0, "XY"), vec![(3, 5)]),
        ((3, 3, ""), (3, 3, ""), vec![]),
        ((3, 3, ""), (3, 6, ""), vec![(3, 0)]),
    ] {
        let mut fixture = Fixture::with_text("ab\ncd\nef\n");
        let base = fixture.get_head();
        fixture.edit_at(&base, first);
        fixture.edit_at(&base, second);
        assert_eq!(
            list_ranges(&mut fixture),
            expected_ranges,
            "{first:?} {second:?}"
        );
    }
}

#[test]
fn keystrokes_on_one_line_conflict_unless_they_are_seconds_apart() {
    for (time_ms, expected_count) in [(3000, 0), (60_000, 1)] {
        let mut fixture = Fixture::with_text("ab\n");
        let base = fixture.get_head();
        fixture.edit_head((0, 0, "x"));
        let mut writes = fixture
            .document
            .begin_transaction(&mut fixture.writer, Some(&base), time_ms)
            .unwrap();
        writes.edit_file("a", &[(2, 0, "y")], Unit::Scalar).unwrap();
        let commit = writes.finish();
        fixture.document.add_commit(&commit).unwrap();
        assert_eq!(list_conflicts(&mut fixture).len(), expected_count);
    }
}

#[test]
fn conflicts_need_no_transcript() {
    for (text, time_ms, expected_count) in [("yy", 0, 1), ("y", 3000, 0), ("y", 60_000, 1)] {
        let mut fixture = Fixture::with_text("ab\n");
        let base = fixture.get_head();
        fixture.edit_head((0, 0, "x"));
        let mut writes = (fixture.document)
            .begin_transaction(&mut fixture.writer, Some(&base), time_ms)
            .unwrap();
        writes
            .append_message(Role::User, &"long prompt ".repeat(200), None, None)
            .unwrap();
        writes
            .edit_file("a", &[(2, 0, text)], Unit::Scalar)
            .unwrap();
        let commit = writes.finish();
        fixture.document.add_commit(&commit).unwrap();
        let mut ready = Document::new(MemorySource::default(), Default::default());
        for chunk in fixture.document.get_source().list_chunks() {
            ready.add_chunk(chunk.split_transcript().0).unwrap();
        }
        let conflicts = ready.list_conflicts(&fixture.get_head(), None, None, Unit::Scalar);
        assert_eq!(conflicts.unwrap().len(), expected_count);
        let error = ready
            .list_messages(&commit.version, None, None)
            .unwrap_err();
        assert_eq!(error.get_kind(), ErrorKind::Unavailable);
    }
}

#[test]
fn merge_keeps_one_copy_of_only_the_equal_lines_that_both_insertions_began_with() {
    let cases: [(Splices<'_>, Splices<'_>, usize); 3] = [
        (
            &[(2, 0, "same\n"), (7, 0, "x\n")],
            &[(2, 0, "same\n"), (2, 0, "y\n")],
            1,
        ),
        (
            &[(2, 0, "x\n"), (4, 0, "same\n")],
            &[(2, 0, "y\n"), (4, 0, "same\n")],
            2,
        ),
        (&[(0, 2, "same\n")], &[(2, 2, "same\n")], 2),
    ];
    for (target, source, expected_count) in cases {
        let (mut fixture, conflicts) = merge_edits("a\nb\n", target, source);
        assert_eq!(
            fixture.read_text("a").matches("same").count(),
            expected_count
        );
        assert_eq!(conflicts.len(), 1);
    }
}

#[test]
fn merge_keeps_one_copy_of_equal_changes() {
    let cases: [(&str, Splices<'_>, Splices<'_>, &str); 4] = [
        ("f(é)\n", &[(3, 0, ", 80")], &[(3, 0, ", 80")], "f(é, 80)\n"),
        ("n=1\n", &[(2, 1, "2")], &[(0, 4, "n=2\n")], "n=2\n"),
        (
            "a\n}\n",
            &[(2, 0, "}\nb\n")],
            &[(4, 0, "b\n}\n")],
            "a\n}\nb\n}\n",
        ),
        (
            "a\nb\nc\n",
            &[(0, 1, "x"), (4, 1, "y")],
            &[(0, 1, "x")],
            "x\nb\ny\n",
        ),
    ];
    for (base, first, second, expected) in cases {
        for (target, source) in [(first, second), (second, first)] {
            let (mut fixture, conflicts) = merge_edits(base, target, source);
            assert_eq!((&*fixture.read_text("a"), conflicts), (expected, vec![]));
        }
    }
}

#[test]
fn merge_keeps_one_copy_of_an_insertion_that_is_longer_than_its_context() {
    for line_length in [5, 300] {
        let format_line = |number| format!("{number:0line_length$}\n");
        let [base, insertion] =
            [0..5000, 5000..9000].map(|numbers| String::from_iter(numbers.map(format_line)));
        let offset = base.len() / 2;
        let splices = [(offset as u64, 0, &*insertion)];
        let (mut fixture, conflicts) = merge_edits(&base, &splices, &splices);
        assert!(fixture.read_text("a") == [&base[..offset], &insertion, &base[offset..]].concat());
        assert_eq!(conflicts, []);
    }
}

#[test]
fn pages_of_a_long_file_equal_the_whole_list() {
    use rand::prelude::*;
    for seed in 0..20 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut draw_splice = |_| {
            (
                random.random_range(0..1000),
                random.random_range(0..12),
                *["", "xy", "x\ny\n"].choose(&mut random).unwrap(),
            )
        };
        let base: String = (1000..1400).map(|number| format!("{number}\n")).collect();
        let [target, source, unchecked] =
            [20, 20, 40].map(|count| Vec::from_iter((0..count).map(&mut draw_splice)));
        let (mut fixture, _) = merge_edits(&base, &target, &source);
        let merged = fixture.get_head();
        for splice in unchecked {
            fixture.edit_at(&merged, splice);
        }
        let (head, expected) = (fixture.get_head(), list_conflicts(&mut fixture));
        assert!(expected.len() > 5);
        for limit in 1..=expected.len() {
            let page = fixture
                .document
                .list_conflicts(&head, None, Some(limit), Unit::Scalar);
            assert_eq!(page.unwrap(), expected[..limit], "seed {seed}");
        }
    }
}

#[test]
fn conflict_far_from_a_duplicate_has_its_offset_in_the_result() {
    let base: String = (1000..2000).map(|number| format!("{number}\n")).collect();
    let (mut fixture, _) = merge_edits(
        &base,
        &[(4000, 1, "x"), (500, 0, "é")],
        &[(4003, 1, "y"), (500, 0, "é")],
    );
    assert_eq!(
        fixture.read_text("a"),
        base.replace("1100", "é1100").replace("1800", "x80y")
    );
    assert_eq!(list_ranges(&mut fixture), [(4001, 5)]);
}

#[test]
fn merge_keeps_one_of_two_new_files_only_if_they_are_equal() {
    for (text, expected_count) in [("same", 0), ("different", 1)] {
        let mut fixture = Fixture::with_text("");
        fixture.create_branch("subagent");
        for (branch, text) in [("subagent", text), ("main", "same")] {
            fixture.writer.set_branch(branch);
            fixture
                .write(|writes| writes.create_file("b", text, FileMode::Regular))
                .unwrap();
        }
        assert_eq!(merge_subagent(&mut fixture).len(), expected_count);
        assert_eq!(list_kinds(&mut fixture).len(), expected_count);
        assert_eq!(fixture.list_paths().len(), 2 + expected_count);
    }
}

#[test]
fn concurrent_deletions_of_duplicates_keep_one_copy() {
    let mut fixture = Fixture::with_text("a\n");
    let base = fixture.get_head();
    let tips = [(); 3].map(|()| fixture.edit_at(&base, (2, 0, "b\n")).advance_by(1));
    for (local, received) in [(0, 1), (1, 0), (1, 2), (2, 0)] {
        let result = fixture.write_at(&[tips[local], tips[received]], |writes| {
            writes.reconcile_changes(&[tips[local]])
        });
        assert!(result.unwrap());
    }
    assert_eq!(fixture.read_text("a"), "a\nb\n");
    assert_eq!(list_ranges(&mut fixture), []);
    let tip = fixture.get_head()[0];
    assert!(
        !fixture
            .write(|writes| writes.reconcile_changes(&[tip]))
            .unwrap()
    );
}

#[test]
fn conflict_has_its_base_and_sides_and_can_be_shown_as_markers() {
    let (mut fixture, conflicts) = merge_edits(
        "a\n\n2.4.0\n",
        &[(3, 3, "3.0"), (1, 0, "b")],
        &[(7, 1, "1"), (1, 0, "b")],
    );
    let head = fixture.get_head();
    let mut detail = fixture
        .document
        .describe_conflict(&head, &conflicts[0], Unit::Scalar)
        .unwrap();
    assert_eq!(
        (
            detail.line,
            detail.base.as_deref(),
            detail.merged.as_deref()
        ),
        (Some(3), Some("2.4.0\n"), Some("3.0.1\n"))
    );
    detail.sides.sort_by_key(|side| side.branch.clone());
    let sides = detail
        .sides
        .iter()
        .map(|side| (&*side.branch, side.line, side.text.as_deref()));
    assert_eq!(
        Vec::from_iter(sides),
        [
            ("main", Some(3), Some("3.0.0\n")),
            ("subagent", Some(3), Some("2.4.1\n"))
        ]
    );

    let marked = fixture
        .document
        .format_conflict_markers(&head, "a")
        .unwrap();
    let lines = Vec::from_iter(marked.text.split_inclusive('\n'));
    assert_eq!((lines.len(), lines[4]), (7, "=======\n"));
    assert_eq!(
        marked.remove_markers(&format!("x\n{}", marked.text)),
        "x\nab\n\n3.0.1\n"
    );
    assert_eq!(
        marked.remove_markers(&lines[..5].concat()),
        format!("ab\n\n{}", lines[3])
    );
    assert!(marked.has_markers(&marked.text) && !marked.has_markers("ab\n\n3.0.0\n"));
}

#[test]
fn stored_overlaps_follow_edits_and_are_listed_in_pages() {
    let mut fixture = Fixture::with_text("a\n\nb\n\nc\n");
    let base = fixture.get_head();
    for splice in [0, 3, 6]
        .map(|offset| [(offset, 1, "x"), (offset, 1, "y")])
        .concat()
    {
        fixture.edit_at(&base, splice);
    }
    let options = cdg_core::Options {
        snapshot_interval: 1,
        ..Default::default()
    };
    for expected_ranges in [vec![(0, 3), (4, 3), (8, 3)], vec![(5, 3), (9, 3)]] {
        for _ in 0..2 {
            fixture.document =
                cdg_core::Document::open(fixture.document.get_source().clone(), options).unwrap();
            assert_eq!(list_ranges(&mut fixture), expected_ranges);
        }
        let head = fixture.get_head();
        let page = fixture
            .document
            .list_conflict_page(&head, None, 1, Some(1), Unit::Scalar);
        assert_eq!(page.unwrap(), list_conflicts(&mut fixture)[1..2]);
        fixture.edit_head((0, 0, "z"));
    }
}

#[test]
fn concurrent_edit_keeps_a_removed_file() {
    let mut fixture = Fixture::with_text("text");
    let base = fixture.get_head();
    fixture.write(|writes| writes.remove_file("a")).unwrap();
    fixture.edit_at(&base, (4, 0, "!"));
    assert_eq!(fixture.read_text("a"), "text!");
    assert_eq!(list_kinds(&mut fixture), [ConflictKind::EditRemove]);
    fixture.edit_head((0, 0, "kept "));
    assert_eq!(list_kinds(&mut fixture), []);
}

#[test]
fn resolution_clears_rename_and_binary_conflicts() {
    let mut fixture = Fixture::with_text("text");
    let base = fixture.get_head();
    for path in ["b", "c"] {
        fixture
            .write_at(&base, |writes| {
                writes
                    .rename_file("a", path)
                    .and(writes.set_blob(path, Some(Bytes::from(path))))
            })
            .unwrap();
    }
    assert_eq!(
        list_kinds(&mut fixture),
        [ConflictKind::Rename, ConflictKind::Binary]
    );
    let (path, head) = (fixture.list_paths().remove(0), fixture.get_head());
    let changed_paths = fixture.document.list_changed_paths(&head, None).unwrap();
    assert_eq!(
        Vec::from_iter(
            changed_paths
                .into_values()
                .flat_map(|paths| paths.into_keys())
        ),
        [path.as_str().into()]
    );
    fixture
        .write(|writes| writes.resolve_conflicts(&path))
        .unwrap();
    assert_eq!(list_kinds(&mut fixture), []);
}

#[test]
fn directory_keeps_a_colliding_path() {
    let mut fixture = Fixture::with_text("file");
    fixture
        .write_at(&[], |writes| {
            writes.create_file("a/b", "", FileMode::Regular)
        })
        .unwrap();
    let suffixed_path = fixture.list_paths().remove(1);
    assert!(suffixed_path.starts_with("a~"));
    assert_eq!(fixture.read_text(&suffixed_path), "file");
    assert_eq!(list_kinds(&mut fixture), [ConflictKind::PathCollision]);
    fixture.write(|writes| writes.remove_file("a/b")).unwrap();
    assert_eq!(fixture.list_paths(), ["a"]);
    assert_eq!(list_kinds(&mut fixture), []);
}

#[test]
fn merge_lists_only_the_conflicts_that_it_adds() {
    let mut fixture = Fixture::with_text("n=1\n\nm=1");
    let base = fixture.get_head();
    fixture.edit_at(&base, (7, 1, "4"));
    fixture.edit_at(&base, (7, 1, "5"));
    fixture.create_branch("subagent");
    fixture.edit_head((2, 1, "2"));
    let source = fixture.get_head();
    fixture.writer.set_branch("main");
    fixture.edit_head((2, 1, "3"));
    let target = fixture.get_head();
    let added_conflicts = fixture
        .document
        .list_merge_conflicts(&target, &source, Some(100), Unit::Scalar)
        .unwrap();
    assert_eq!(list_ranges(&mut fixture), [(5, 4)]);
    fixture
        .write(|writes| writes.merge_branch("subagent"))
        .unwrap();
    assert_eq!(list_ranges(&mut fixture), [(0, 5), (6, 4)]);
    assert_eq!(list_conflicts(&mut fixture)[..1], added_conflicts);
}

fn edit_randomly(fixture: &mut Fixture, rng: &mut StdRng, count: usize, max_delete_count: u64) {
    for _ in 0..count {
        let length = fixture.read_text("a").len() as u64;
        let offset = rng.random_range(0..=length);
        fixture.edit_head((
            offset,
            rng.random_range(0..=max_delete_count.min(length - offset)),
            "text\n",
        ));
    }
}

#[test]
fn merge_finds_the_same_overlaps_as_a_full_scan() {
    let mut conflict_count = 0;
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::with_text("");
        edit_randomly(&mut fixture, rng, 600, 1);
        fixture.create_branch("subagent");
        let [source, target] = ["subagent", "main"].map(|branch| {
            let max_delete_count = 1 << rng.random_range(0..10);
            fixture.writer.set_branch(branch);
            edit_randomly(&mut fixture, rng, 8, max_delete_count);
            fixture.get_head()
        });
        let conflicts = fixture
            .document
            .list_merge_conflicts(&target, &source, None, Unit::Scalar)
            .unwrap();
        fixture
            .write(|writes| writes.merge_branch("subagent"))
            .unwrap();
        assert_eq!(conflicts, list_conflicts(&mut fixture), "seed {seed}");
        conflict_count += conflicts.len();
    }
    assert!(conflict_count > 50);
}

#[test]
fn unchecked_deletions_of_different_copies_of_a_line_are_a_conflict() {
    let text = "import os\nfirst\nsecond\nthird\nimport os\nlast\n";
    // A line is deleted with the line break after it or before it, by one splice or by keystrokes.
    let keystrokes = Vec::from_iter((29..39).rev().map(|offset| (offset, 1, "")));
    for second_deletion in [&[(29, 10, "")][..], &[(28, 10, "")], &keystrokes] {
        let mut fixture = Fixture::with_text(text);
        let base = fixture.get_head();
        (fixture.write(|writes| writes.edit_file("a", second_deletion, Unit::Scalar))).unwrap();
        fixture.edit_at(&base, (0, 10, ""));
        assert_eq!(fixture.read_text("a"), "first\nsecond\nthird\nlast\n");
        let (head, conflicts) = (fixture.get_head(), list_conflicts(&mut fixture));
        assert_eq!(conflicts.len(), 1);
        let detail = (fixture.document).describe_conflict(&head, &conflicts[0], Unit::Scalar);
        let mut texts = detail.unwrap().sides.into_iter().flat_map(|side| side.text);
        assert!(texts.any(|text| text.contains("import os")));
        fixture.edit_head((19, 0, "import os\n"));
        assert_eq!(list_conflicts(&mut fixture), []);
    }
}

#[test]
fn unchecked_deletions_of_one_copy_of_a_line_are_no_conflict() {
    let mut fixture = Fixture::with_text("import os\nfirst\nsecond\nthird\nimport os\nlast\n");
    let base = fixture.get_head();
    fixture.edit_head((29, 10, ""));
    fixture.edit_at(&base, (29, 10, ""));
    assert_eq!(list_conflicts(&mut fixture), []);
}

#[test]
fn unchecked_deletions_of_a_line_and_of_its_extended_copy_are_a_conflict() {
    for are_copies_concurrent in [true, false] {
        let mut fixture = Fixture::with_text("first\nsecond\nthird\n");
        let base = fixture.get_head();
        fixture.edit_head((19, 0, "import os\n"));
        let version = if are_copies_concurrent {
            base
        } else {
            fixture.get_head()
        };
        fixture.edit_at(&version, (0, 0, "import os\n"));
        fixture.writer = cdg_core::Writer::new(cdg_graph::ActorId(2), "amara", "main");
        fixture.edit_head((9, 0, ", re"));
        let base = fixture.get_head();
        fixture.edit_head((33, 10, ""));
        fixture.edit_at(&base, (0, 14, ""));
        assert_eq!(fixture.read_text("a"), "first\nsecond\nthird\n");
        let conflict_count = list_conflicts(&mut fixture).len();
        assert_eq!(conflict_count, usize::from(are_copies_concurrent));
    }
}

#[test]
fn a_resolution_does_not_cover_a_concurrent_deletion_of_a_third_side() {
    let mut fixture = Fixture::with_text("a0\n");
    let base = fixture.get_head();
    fixture.edit_head((3, 0, "third\n"));
    let third_side = fixture.get_head();
    fixture.edit_at(&base, (0, 3, ""));
    fixture.edit_at(&base, (2, 0, "+b"));
    (fixture.write(|writes| writes.resolve_conflicts("a"))).unwrap();
    assert_eq!(fixture.read_text("a"), "+bthird\n");
    assert_eq!(list_conflicts(&mut fixture), []);
    fixture.edit_at(&third_side, (3, 6, ""));
    assert_eq!(fixture.read_text("a"), "+b");
    assert_eq!(list_conflicts(&mut fixture).len(), 1);
    (fixture.write(|writes| writes.resolve_conflicts("a"))).unwrap();
    assert_eq!(list_conflicts(&mut fixture), []);
}

#[test]
fn inserting_and_deleting_an_adjacent_line_does_not_end_a_conflict() {
    let mut fixture = Fixture::with_text("first\nlast\n");
    fixture.create_branch("subagent");
    fixture.edit_head((6, 0, "source\n"));
    fixture.writer.set_branch("main");
    fixture.edit_head((6, 0, "target\n"));
    (fixture.write(|writes| writes.merge_branch("subagent"))).unwrap();
    for splice in [(20, 0, "debug\n"), (20, 6, "")] {
        fixture.edit_head(splice);
        assert_eq!(list_conflicts(&mut fixture).len(), 1, "{splice:?}");
    }
    fixture.edit_head((13, 7, ""));
    assert_eq!(list_conflicts(&mut fixture), []);
}
