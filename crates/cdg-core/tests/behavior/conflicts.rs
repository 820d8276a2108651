use bytes::Bytes;
use cdg_core::{Conflict, ConflictKind, Unit};
use cdg_delta::FileMode;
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

#[test]
fn overlap_covers_both_replacements_until_an_edit_touches_it() {
    let mut fixture = Fixture::with_text("n=1; m=1");
    let base = fixture.get_head();
    let mut messages = [
        fixture.edit_at(&base, (2, 1, "2")),
        fixture.edit_at(&base, (2, 1, "3")),
    ];
    messages.sort();
    assert_eq!(list_conflicts(&mut fixture)[0].messages, messages);
    assert_eq!(list_ranges(&mut fixture), [(2, 2)]);
    fixture.edit_head((8, 1, "5"));
    assert_eq!(list_ranges(&mut fixture), [(2, 2)]);
    fixture.edit_head((2, 1, ""));
    assert_eq!(list_ranges(&mut fixture), []);
}

#[test]
fn many_nested_replacements_are_one_conflict_until_an_edit_touches_all() {
    let mut fixture = Fixture::with_text(&"x".repeat(100));
    let base = fixture.get_head();
    let mut messages: Vec<_> = (0..40)
        .map(|index| fixture.edit_at(&base, (10 + index, 80 - 2 * index, "y")))
        .collect();
    messages.sort();
    fixture.edit_head((0, 1, "z"));
    assert_eq!(list_ranges(&mut fixture), [(10, 40)]);
    assert_eq!(list_conflicts(&mut fixture)[0].messages, messages);
    fixture.edit_head((49, 1, "z"));
    assert_eq!(list_ranges(&mut fixture), []);
}

#[test]
fn insertion_conflicts_only_inside_a_deletion() {
    for (offset, expected_ranges) in [(1, vec![]), (2, vec![(1, 1)]), (4, vec![])] {
        let mut fixture = Fixture::with_text("abcde");
        let base = fixture.get_head();
        fixture.edit_at(&base, (1, 3, ""));
        fixture.edit_at(&base, (offset, 0, "x"));
        assert_eq!(fixture.read_text("a"), "axe");
        assert_eq!(
            list_ranges(&mut fixture),
            expected_ranges,
            "offset {offset}"
        );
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
    let path = fixture.list_paths().remove(0);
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
    let mut fixture = Fixture::with_text("n=1; m=1");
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
    assert_eq!(list_ranges(&mut fixture), [(7, 2)]);
    fixture
        .write(|writes| writes.merge_branch("subagent"))
        .unwrap();
    assert_eq!(list_ranges(&mut fixture), [(2, 2), (8, 2)]);
    assert_eq!(list_conflicts(&mut fixture)[..1], added_conflicts);
}

fn edit_randomly(fixture: &mut Fixture, rng: &mut StdRng, count: usize, max_delete_count: u64) {
    for _ in 0..count {
        let length = fixture.read_text("a").len() as u64;
        let offset = rng.random_range(0..=length);
        fixture.edit_head((
            offset,
            rng.random_range(0..=max_delete_count.min(length - offset)),
            "text",
        ));
    }
}

/// A merge scans only the text around the source's edits, so this file needs many B-tree leaves.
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
