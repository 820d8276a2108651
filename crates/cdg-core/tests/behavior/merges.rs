//! A merge deletes only what someone deleted, and each side of its conflicts has that side's text.

use cdg_core::{Conflict, ConflictKind, Unit, Writer};
use cdg_graph::ActorId;
use rand::prelude::*;

use crate::Fixture;

type Splice<'a> = (u64, u64, &'a str);

impl Fixture {
    fn with_fork(text: &str) -> Self {
        let mut fixture = Self::with_text(text);
        fixture.create_branch("fork");
        fixture
    }

    fn edit_branch(&mut self, branch: &str, splices: &[Splice<'_>]) {
        self.writer.set_branch(branch);
        for &splice in splices {
            self.edit_head(splice);
        }
    }

    pub fn merge_into(&mut self, target: &str, source: &str) -> Vec<Conflict> {
        self.writer.set_branch(target);
        let result = self.write(|writes| {
            writes.merge_branch(source)?;
            writes.list_merge_conflicts(None, Unit::Scalar)
        });
        result.unwrap()
    }

    pub fn list_conflicts(&mut self) -> Vec<Conflict> {
        let head = self.get_head();
        (self
            .document
            .list_conflicts(&head, None, None, Unit::Scalar))
        .unwrap()
    }

    /// Returns the file `a`, with each conflict replaced by the side of `branch`.
    fn read_with_side(&mut self, branch: &str) -> String {
        let (head, mut text) = (self.get_head(), self.read_text("a"));
        for conflict in self.list_conflicts().iter().rev() {
            let detail = (self.document).describe_conflict(&head, conflict, Unit::Scalar);
            let mut sides = detail.unwrap().sides.into_iter();
            let side = sides.find(|side| &*side.branch == branch).unwrap();
            let start = conflict.offset.unwrap() as usize;
            let end = start + conflict.length.unwrap() as usize;
            text.replace_range(start..end, &side.text.unwrap());
        }
        text
    }
}

#[test]
fn concurrent_merges_that_know_different_edits_keep_one_copy() {
    for seed in 0..40 {
        let mut actors = [10, 20, 30, 40];
        actors.shuffle(&mut StdRng::seed_from_u64(seed));
        let mut fixture = Fixture::with_fork("os\n\nmain\n");
        let edits = [(3, 0, "re\n"), (6, 0, "sys\n")];
        let edits = edits.map(|splice| [("main", splice), ("fork", splice)]);
        let mut main_head = fixture.get_head();
        for (index, (branch, splice)) in edits.concat().into_iter().enumerate() {
            fixture.writer = Writer::new(ActorId(actors[index] << 32), "joelle", branch);
            fixture.edit_head(splice);
            if index == 2 {
                fixture.create_branch("unmerged");
                fixture.merge_into("main", "fork");
                main_head = fixture.get_head();
            }
        }
        fixture.merge_into("fork", "unmerged");
        let union = [&main_head[..], &fixture.get_head()].concat();
        let text = fixture.document.read_file(&union, "a").unwrap();
        assert_eq!(text, "os\nre\nsys\n\nmain\n", "{actors:?}");
    }
}

#[test]
fn a_side_lacks_the_lines_that_its_branch_deleted() {
    let mut fixture = Fixture::with_fork("start\nend\n");
    fixture.edit_branch("fork", &[(6, 0, "index\ndrop\n"), (12, 5, "")]);
    fixture.edit_branch("main", &[(6, 0, "column\n")]);
    assert_eq!(fixture.merge_into("main", "fork"), fixture.list_conflicts());
    assert_eq!(fixture.read_with_side("fork"), "start\nindex\nend\n");
}

#[test]
fn keeping_a_side_of_the_only_conflict_gives_the_text_of_that_side() {
    let format_function = |name: usize| format!("fn f{name:02}() {{\n    run{name:02}();\n}}\n\n");
    let length = format_function(0).len() as u64;
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut fixture = Fixture::with_fork(&String::from_iter((0..5).map(format_function)));
        let offset = random.random_range(0..3) * length;
        let texts = [("main", 10), ("fork", 20)].map(|(branch, name)| {
            let names = name..name + random.random_range(1..3);
            let text = String::from_iter(names.map(format_function));
            fixture.edit_branch(
                branch,
                &[(offset, random.random_range(0..3) * length, &text)],
            );
            (branch, fixture.read_text("a"))
        });
        assert_eq!(fixture.merge_into("main", "fork"), fixture.list_conflicts());
        for (branch, text) in texts {
            assert_eq!(fixture.read_with_side(branch), text, "seed {seed}");
        }
    }
}

#[test]
fn deleting_a_duplicate_clears_no_edit_remove_conflict() {
    let mut fixture = Fixture::with_fork("os\n\n\nstart\n");
    fixture.edit_branch("fork", &[(0, 0, "# MIT\n")]);
    fixture.write(|writes| writes.remove_file("a")).unwrap();
    fixture.edit_branch("main", &[(11, 0, "stop\n"), (0, 0, "# MIT\n")]);
    let conflicts = fixture.merge_into("main", "fork");
    assert_eq!(conflicts[0].kind, ConflictKind::EditRemove);
    assert_eq!(fixture.list_conflicts(), conflicts);
}

#[test]
fn concurrent_merges_do_not_clear_the_conflicts_of_each_other() {
    let mut fixture = Fixture::with_fork("a\nb\n");
    fixture.edit_branch("fork", &[(2, 0, "same\n"), (7, 0, "y\n")]);
    fixture.edit_branch("main", &[(2, 0, "same\n"), (7, 0, "x\n")]);
    fixture.create_branch("other");
    for branch in ["other", "main"] {
        assert_eq!(fixture.merge_into(branch, "fork").len(), 1);
    }
    fixture.merge_into("main", "other");
    assert_eq!(fixture.list_conflicts().len(), 1);
    assert_eq!(fixture.read_with_side("fork"), "a\nsame\ny\nb\n");
}

#[test]
fn a_mixed_line_names_its_own_edits_and_stays_a_conflict_until_it_is_edited() {
    let mut fixture = Fixture::with_fork("RATE = 7\nUNIT = EUR\n");
    let fork_message = fixture.edit_head((7, 1, "8"));
    fixture.edit_head((16, 3, "USD"));
    fixture.writer.set_branch("main");
    let mut expected = [fork_message, fixture.edit_head((7, 1, "9"))];
    expected.sort();
    let (conflicts, head) = (fixture.merge_into("main", "fork"), fixture.get_head());
    assert_eq!(conflicts, fixture.list_conflicts());
    assert_eq!(conflicts[0].messages, expected);
    let detail = (fixture.document).describe_conflict(&head, &conflicts[0], Unit::Scalar);
    let sides = detail.unwrap().sides;
    assert!(sides.iter().all(|side| expected.contains(&side.message)));
    assert_eq!(fixture.read_with_side("fork"), "RATE = 8\nUNIT = USD\n");

    fixture.edit_head((17, 3, "CHF"));
    assert_eq!(fixture.list_conflicts().len(), 1);
    fixture.edit_head((7, 1, ""));
    assert_eq!(fixture.list_conflicts(), []);
}

#[test]
fn the_removal_of_a_deduplicated_file_is_merged_or_is_a_conflict() {
    for branches in [["main", "fork"], ["fork", "main"]] {
        for is_edited in [false, true] {
            let mut fixture = Fixture::with_fork("");
            for (actor, branch) in (1..).zip(branches) {
                fixture.writer = Writer::new(ActorId(actor << 32), "joelle", branch);
                let mode = cdg_delta::FileMode::Regular;
                (fixture.write(|writes| writes.create_file("b", "debug\n", mode))).unwrap();
            }
            fixture.merge_into("main", "fork");
            if is_edited {
                (fixture.write(|writes| writes.edit_file("b", &[(0, 0, "x")], Unit::Scalar)))
                    .unwrap();
            }
            fixture.writer.set_branch("fork");
            fixture.write(|writes| writes.remove_file("b")).unwrap();
            let conflicts = fixture.merge_into("main", "fork");
            assert_eq!(conflicts.len(), usize::from(is_edited));
            assert_eq!(fixture.list_paths().len(), 1 + usize::from(is_edited));
            assert_eq!(fixture.list_conflicts(), conflicts);
            if is_edited {
                fixture
                    .write(|writes| writes.resolve_conflicts("b"))
                    .unwrap();
                assert_eq!(fixture.list_conflicts(), []);
            }
        }
    }
}

/// Returns a fixture for each order of IDs, in which `main` and `fork` have both run `write`.
fn create_equal_branches(write: impl Fn(&mut Fixture)) -> [Fixture; 2] {
    [["main", "fork"], ["fork", "main"]].map(|branches| {
        let mut fixture = Fixture::with_fork("os\nLIMIT = 1\n\nmain\n");
        for (actor, branch) in (1..).zip(branches) {
            fixture.writer = Writer::new(ActorId(actor << 32), "joelle", branch);
            write(&mut fixture);
        }
        fixture.writer.set_branch("main");
        fixture
    })
}

fn create_second_file(fixture: &mut Fixture) {
    let mode = cdg_delta::FileMode::Regular;
    (fixture.write(|writes| writes.create_file("b", "os\nimport re\n", mode))).unwrap();
}

#[test]
fn a_file_stays_if_each_side_removed_the_copy_that_the_other_shows() {
    for mut fixture in create_equal_branches(create_second_file) {
        fixture.create_branch("integration");
        fixture.merge_into("integration", "fork");
        fixture.writer.set_branch("main");
        fixture.write(|writes| writes.remove_file("b")).unwrap();
        fixture.merge_into("main", "fork");
        assert_eq!(fixture.merge_into("main", "integration"), []);
        assert_eq!(fixture.list_paths(), ["a", "b"]);
        assert_eq!(fixture.list_conflicts(), []);
    }
}

#[test]
fn a_later_edit_of_a_duplicate_applies_to_the_copy_that_stayed() {
    let write = |fixture: &mut Fixture| {
        fixture.edit_head((3, 0, "import re\n"));
        create_second_file(fixture);
    };
    for mut fixture in create_equal_branches(write) {
        fixture.merge_into("main", "fork");
        fixture.writer.set_branch("fork");
        let expected = ["a", "b"].map(|path| {
            (fixture.write(|writes| writes.edit_file(path, &[(12, 0, "gex")], Unit::Scalar)))
                .unwrap();
            fixture.read_text(path)
        });
        assert_eq!(fixture.merge_into("main", "fork"), []);
        assert_eq!(["a", "b"].map(|path| fixture.read_text(path)), expected);
        assert_eq!(fixture.list_conflicts(), []);
    }
}

#[test]
fn an_insertion_beside_a_merged_equal_replacement_is_no_conflict() {
    for mut fixture in
        create_equal_branches(|fixture| _ = fixture.edit_head((3, 10, "LIMIT = 2\n")))
    {
        fixture.merge_into("main", "fork");
        fixture.edit_branch("fork", &[(13, 0, "RETRIES = 3\n")]);
        assert_eq!(fixture.merge_into("main", "fork"), []);
        assert_eq!(fixture.list_conflicts(), []);
    }
}

#[test]
fn a_comment_on_a_duplicate_covers_the_copy_that_stayed() {
    let write = |fixture: &mut Fixture| {
        fixture.edit_head((3, 0, "import re\n"));
        create_second_file(fixture);
        for path in ["a", "b"] {
            (fixture.write(|writes| writes.add_comment(path, 10, 2, "slow", Unit::Scalar)))
                .unwrap();
        }
    };
    for mut fixture in create_equal_branches(write) {
        fixture.merge_into("main", "fork");
        for (splice, expected) in [((3, 0, "# "), (12, 2, false)), ((3, 12, ""), (3, 0, true))] {
            for path in ["a", "b"] {
                (fixture.write(|writes| writes.edit_file(path, &[splice], Unit::Scalar))).unwrap();
                let head = fixture.get_head();
                let comments = fixture
                    .document
                    .list_comments(&head, Some(path), Unit::Scalar);
                let ranges = (comments.unwrap().into_iter()).map(|comment| {
                    (
                        comment.offset,
                        comment.length,
                        comment.deleted_text.is_some(),
                    )
                });
                assert_eq!(Vec::from_iter(ranges), [expected; 2], "{path}");
            }
        }
    }
}

#[test]
fn the_sides_of_a_conflict_have_the_later_edits_of_its_lines() {
    let mut fixture = Fixture::with_fork("start\nend\n");
    fixture.edit_branch("main", &[(6, 0, "own\n")]);
    fixture.edit_branch("fork", &[(6, 0, "one\ntwo\nthree\nfour\nfive\nsix\n")]);
    fixture.merge_into("main", "fork");
    fixture.edit_branch("fork", &[(14, 6, "corrected\n"), (29, 0, "new\n")]);
    let expected = fixture.read_text("a");
    fixture.merge_into("main", "fork");
    assert_eq!(fixture.read_with_side("fork"), expected);
    assert_eq!(fixture.read_with_side("main"), "start\nown\nend\n");

    // Each side keeps its own values in a mixed line that has a correction.
    for (splice, expected) in [
        ((6, 1, "b"), ["b=7,2", "b=1,8"]),
        ((11, 0, " #"), ["a=7,2 #", "a=1,8 #"]),
        ((10, 1, "9"), ["a=7,2", "a=1,9"]),
    ] {
        let mut fixture = Fixture::with_fork("1.2.3\na=1,2\nend\n");
        fixture.edit_branch("main", &[(8, 1, "7"), (0, 1, "4")]);
        fixture.edit_branch("fork", &[(10, 1, "8"), (4, 1, "5")]);
        fixture.merge_into("main", "fork");
        fixture.edit_branch("main", &[splice]);
        let texts = ["main", "fork"].map(|branch| fixture.read_with_side(branch));
        assert_eq!(
            texts.each_ref().map(|text| text.lines().nth(1).unwrap()),
            expected
        );
    }

    // An edit after the merge leaves the conflict, because the first line is still mixed.
    for (splice, line) in [((8, 3, "64"), "a=64\n"), ((6, 6, ""), "")] {
        let mut fixture = Fixture::with_fork("1.2.3\na=old\nend\n");
        fixture.edit_branch("main", &[(0, 1, "4")]);
        fixture.edit_branch("fork", &[(8, 3, "new"), (4, 1, "5")]);
        fixture.merge_into("main", "fork");
        fixture.edit_branch("main", &[splice]);
        assert_eq!(
            fixture.read_with_side("fork"),
            format!("1.2.5\n{line}end\n")
        );
        assert_eq!(
            fixture.read_with_side("main"),
            format!("4.2.3\n{line}end\n")
        );
    }
}

fn list_commented_texts(fixture: &mut Fixture, path: &str) -> Vec<String> {
    let (head, text) = (fixture.get_head(), fixture.read_text(path));
    let comments = fixture
        .document
        .list_comments(&head, Some(path), Unit::Scalar);
    let comments = comments.unwrap().into_iter();
    comments
        .map(|comment| text[comment.offset as usize..][..comment.length as usize].to_owned())
        .collect()
}

#[test]
fn a_comment_follows_its_copy_through_edits_renames_and_further_merges() {
    for seed in 0..12 {
        let (mut actors, branches) = ([1, 2, 3], ["main", "fork", "third"]);
        actors.shuffle(&mut StdRng::seed_from_u64(seed));
        let mut fixture = Fixture::with_fork("os\n\nmain\n");
        fixture.create_branch("third");
        for (actor, branch) in actors.into_iter().zip(branches) {
            fixture.writer = Writer::new(ActorId(actor << 32), "joelle", branch);
            fixture.edit_head((3, 0, "import re\n"));
            create_second_file(&mut fixture);
            for path in ["a", "b"] {
                (fixture.write(|writes| {
                    writes.add_comment(path, 10, 2, "slow", Unit::Scalar)?;
                    writes.edit_file(path, &[(12, 0, "  # cache")], Unit::Scalar)
                }))
                .unwrap();
            }
        }
        fixture.merge_into("main", "fork");
        fixture.merge_into("main", "third");
        (fixture.write(|writes| writes.rename_file("b", "c"))).unwrap();
        for path in ["a", "c"] {
            assert_eq!(
                list_commented_texts(&mut fixture, path),
                ["re"; 3],
                "{path}, seed {seed}"
            );
        }
    }
}

#[test]
fn a_second_merge_leaves_the_conflicts_of_the_file_tree() {
    for mut fixture in create_equal_branches(|fixture| _ = fixture.edit_head((0, 0, "re\n"))) {
        fixture.write(|writes| writes.remove_file("a")).unwrap();
        for mode in [
            cdg_delta::FileMode::Regular,
            cdg_delta::FileMode::Executable,
        ] {
            fixture.merge_into("main", "fork");
            fixture.edit_branch("fork", &[(22, 0, "exit\n")]);
            if mode == cdg_delta::FileMode::Executable {
                fixture.write(|writes| writes.set_mode("a", mode)).unwrap();
            }
            fixture.merge_into("main", "fork");
            let kinds = fixture
                .list_conflicts()
                .into_iter()
                .map(|conflict| conflict.kind);
            assert_eq!(Vec::from_iter(kinds), [ConflictKind::EditRemove]);
        }
        fixture.edit_head((0, 0, "kept\n"));
        assert_eq!(fixture.list_conflicts(), []);
    }
}

#[test]
fn typed_text_that_a_merge_deleted_as_a_duplicate_is_no_live_typing() {
    let type_line = |fixture: &mut Fixture| {
        let splices = [(3, 0, "a"), (4, 0, "b"), (5, 0, "\n")];
        (fixture.write(|writes| writes.edit_file("a", &splices, Unit::Scalar))).unwrap();
    };
    for mut fixture in create_equal_branches(type_line) {
        fixture.edit_head((3, 0, "\n"));
        let expected_count = fixture.merge_into("main", "fork").len();
        assert_eq!(fixture.list_conflicts().len(), expected_count);
    }
}

#[test]
fn each_file_of_a_collision_has_only_the_text_of_its_side() {
    for mut fixture in create_equal_branches(create_second_file) {
        fixture.writer.set_branch("fork");
        fixture.create_branch("second");
        fixture.merge_into("main", "fork");
        (fixture.write(|writes| writes.edit_file("b", &[(0, 0, "own\n")], Unit::Scalar))).unwrap();
        for branch in ["fork", "second"] {
            fixture.writer = Writer::new(ActorId((branch.len() as u64) << 32), "joelle", branch);
            let line = format!("{branch}\n");
            (fixture.write(|writes| writes.edit_file("b", &[(13, 0, &*line)], Unit::Scalar)))
                .unwrap();
            fixture.merge_into("main", branch);
        }
        let text = String::from_iter(
            fixture
                .list_paths()
                .iter()
                .map(|path| fixture.read_text(path)),
        );
        assert_eq!(
            ["fork", "second"].map(|line| text.matches(line).count()),
            [1, 1]
        );
        assert_ne!(fixture.list_conflicts(), []);
    }
}

#[test]
fn a_merge_keeps_the_only_changed_one_of_two_files() {
    for mut fixture in create_equal_branches(create_second_file) {
        fixture.merge_into("main", "fork");
        for (actor, line) in [(3, "merged\n"), (4, "concurrent\n")] {
            fixture.writer = Writer::new(ActorId(actor << 32), "joelle", "fork");
            (fixture.write(|writes| writes.edit_file("b", &[(0, 0, line)], Unit::Scalar))).unwrap();
            if actor == 3 {
                assert_eq!(fixture.merge_into("main", "fork"), []);
            }
        }
        let union = fixture.document.get_graph().get_frontier();
        assert_eq!(fixture.document.list_files(&union).unwrap().len(), 2);
        let text = fixture.document.read_file(&union, "b").unwrap();
        assert_eq!(text, "concurrent\nmerged\nos\nimport re\n");
    }
}

#[test]
fn a_comment_follows_a_copy_that_was_renamed_before_the_merge() {
    for mut fixture in create_equal_branches(create_second_file) {
        fixture.create_branch("third");
        fixture.writer.set_branch("main");
        (fixture.write(|writes| {
            writes.rename_file("b", "c")?;
            writes.edit_file("c", &[(13, 0, "new\n")], Unit::Scalar)
        }))
        .unwrap();
        fixture.writer.set_branch("fork");
        (fixture.write(|writes| writes.add_comment("b", 10, 2, "slow", Unit::Scalar))).unwrap();
        fixture.merge_into("third", "fork");
        fixture.merge_into("main", "third");
        let paths = fixture.list_paths();
        let texts = paths
            .iter()
            .flat_map(|path| list_commented_texts(&mut fixture, path));
        assert_eq!(Vec::from_iter(texts), ["re"]);
    }
}

#[test]
fn concurrent_merges_that_keep_different_equal_files_leave_one() {
    for branches in [["left", "right"], ["right", "left"]] {
        let mut fixture = Fixture::with_text("");
        for (actor, branch) in (1..).zip(branches) {
            fixture.writer.set_branch("main");
            fixture.create_branch(branch);
            fixture.writer = Writer::new(ActorId(actor << 32), "joelle", branch);
            create_second_file(&mut fixture);
            fixture.create_branch(&format!("old-{branch}"));
        }
        assert_eq!(fixture.merge_into("left", "old-right"), []);
        let left_head = fixture.get_head();
        assert_eq!(fixture.merge_into("right", "old-left"), []);
        let union = [&left_head[..], &fixture.get_head()].concat();
        let text = fixture.document.read_file(&union, "b").unwrap();
        assert_eq!(text, "os\nimport re\n");
        assert_eq!(fixture.merge_into("right", "left"), []);
        assert_eq!(fixture.list_paths().len(), 2);
        assert_eq!(fixture.read_text("b"), text);
    }
}

#[test]
fn the_removal_of_a_file_that_a_merge_has_kept_is_no_conflict() {
    for mut fixture in create_equal_branches(create_second_file) {
        fixture.create_branch("removal");
        fixture.merge_into("main", "fork");
        fixture.writer.set_branch("removal");
        fixture.write(|writes| writes.remove_file("b")).unwrap();
        assert_eq!(fixture.merge_into("main", "removal"), []);
        assert_eq!(fixture.list_paths().len(), 1);
    }
}

#[test]
fn the_mode_that_a_merge_has_repeated_does_not_undo_a_concurrent_one() {
    let mode = cdg_delta::FileMode::Executable;
    for mut fixture in create_equal_branches(create_second_file) {
        fixture.create_branch("chmod");
        fixture.merge_into("main", "fork");
        fixture.writer = Writer::new(ActorId(1), "joelle", "chmod");
        fixture.write(|writes| writes.set_mode("b", mode)).unwrap();
        assert_eq!(fixture.merge_into("main", "chmod"), []);
        let head = fixture.get_head();
        assert_eq!(
            fixture
                .document
                .find_file(&head, "b")
                .unwrap()
                .unwrap()
                .mode,
            mode
        );
    }
}

#[test]
fn restoring_the_line_that_a_side_deleted_clears_the_conflict() {
    for (line, expected_count) in [("two\n", 0), ("other\n", 1)] {
        let mut fixture = Fixture::with_fork("one\ntwo\nthree\nfour\n");
        fixture.edit_branch("fork", &[(13, 0, "!")]);
        fixture.edit_branch("main", &[(4, 4, "")]);
        assert_eq!(fixture.merge_into("main", "fork").len(), 1);
        fixture.edit_head((4, 0, line));
        assert_eq!(fixture.list_conflicts().len(), expected_count);
    }
}

#[test]
fn each_name_of_a_collision_fits_a_file_system() {
    for name in [
        "n".repeat(229),
        "n".repeat(230),
        "é".repeat(127),
        "n~".repeat(127),
    ] {
        let (mut fixture, paths) = (
            Fixture::with_fork(""),
            ["x", "y"].map(|end| format!("src/{name}{end}")),
        );
        let mut expected = vec![String::new()];
        for (branch, path) in ["main", "fork"]
            .into_iter()
            .flat_map(|branch| paths.iter().map(move |path| (branch, path)))
        {
            fixture.writer.set_branch(branch);
            let (text, mode) = (format!("{branch} {path}"), cdg_delta::FileMode::Regular);
            fixture
                .write(|writes| writes.create_file(path, &text, mode))
                .unwrap();
            expected.push(text);
        }
        assert_eq!(fixture.merge_into("main", "fork").len(), 2);
        let head = fixture.get_head();
        let mut texts = Vec::from_iter(fixture.document.list_files(&head).unwrap().iter().map(
            |entry| {
                assert!(entry.path.len() <= "src/".len() + 255, "{}", entry.path);
                let text = fixture.read_text(&entry.path);
                assert!(
                    text.is_empty()
                        || text.ends_with(&**entry.claimed_path.as_ref().unwrap_or(&entry.path))
                );
                text
            },
        ));
        texts.sort();
        expected.sort();
        assert_eq!(texts, expected);
    }
}

/// Both branches insert one line, `line_count` lines of `line_length` characters apart, and merge. Each then changes
/// another copy by `replacement`, a number of deleted characters and a text. `main` also inserts `inserted_count` lines.
fn list_conflicts_of_crossed_deletions(
    (line_count, line_length): (usize, usize),
    replacement: (u64, &str),
    inserted_count: usize,
) -> Vec<Conflict> {
    const LINE: &str = "import os\n";
    let build_lines = |numbers: std::ops::Range<usize>| {
        String::from_iter(numbers.map(|number| format!("{number:->0$}\n", line_length - 1)))
    };
    let mut fixture = Fixture::with_fork(&build_lines(0..line_count + 10));
    let [first, second] = [5, 5 + line_count].map(|line| (line * line_length) as u64);
    fixture.edit_branch("main", &[(first, 0, LINE)]);
    fixture.edit_branch("fork", &[(second, 0, LINE)]);
    assert_eq!(fixture.merge_into("main", "fork"), []);
    assert_eq!(fixture.merge_into("fork", "main"), []);
    let (delete_count, text) = replacement;
    fixture.edit_branch("fork", &[(second + LINE.len() as u64, delete_count, text)]);
    if inserted_count > 0 {
        let offset = first + (LINE.len() + 3 * line_length) as u64;
        fixture.edit_branch(
            "main",
            &[(offset, 0, &build_lines(1000..1000 + inserted_count))],
        );
    }
    fixture.edit_branch("main", &[(first, delete_count, text)]);
    fixture.merge_into("main", "fork")
}

#[test]
fn deleting_a_different_copy_of_a_line_in_each_side_is_a_conflict() {
    for distance in [(10, 10), (120, 10), (120, 100), (6, 3000)] {
        for replacement in [(10, ""), (9, ""), (9, "pass")] {
            for inserted_count in [0, 1000] {
                let conflicts =
                    list_conflicts_of_crossed_deletions(distance, replacement, inserted_count);
                assert_eq!(
                    conflicts.len(),
                    2,
                    "{distance:?} {replacement:?} {inserted_count}"
                );
            }
        }
    }
}
