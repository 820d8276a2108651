//! A merge's own writes never override a user's, and no later merge takes them for a user's.

use cdg_core::{ConflictKind, Unit, Writer};
use cdg_delta::FileMode;
use cdg_graph::ActorId;
use rand::prelude::*;

use crate::Fixture;

/// Runs `check` with many orders of actors. Its branches all start with the file `a`.
fn check_with_branches(text: &str, branches: &[&str], check: impl Fn(&mut Branches)) {
    for seed in 0..20 {
        let mut fixture = Fixture::with_text(text);
        branches
            .iter()
            .for_each(|branch| fixture.create_branch(branch));
        let rng = StdRng::seed_from_u64(seed);
        check(&mut Branches { fixture, rng });
    }
}

struct Branches {
    fixture: Fixture,
    rng: StdRng,
}

impl Branches {
    fn select(&mut self, branch: &str) -> &mut Fixture {
        self.fixture.writer = Writer::new(ActorId(self.rng.random()), "joelle", branch);
        &mut self.fixture
    }

    /// Replaces `old` by `prefix`, or keeps it after `prefix`, in each file that has it.
    fn splice_text(&mut self, branch: &str, old: &str, prefix: &str, keeps_old: bool) {
        let fixture = self.select(branch);
        for path in fixture.list_paths() {
            if let Some(offset) = fixture.read_text(&path).find(old) {
                let splices = [(
                    offset as u64,
                    if keeps_old { 0 } else { old.len() as u64 },
                    prefix,
                )];
                (fixture.write(|writes| writes.edit_file(&path, &splices, Unit::Scalar))).unwrap();
            }
        }
    }

    fn insert_before(&mut self, branch: &str, anchor: &str, text: &str) {
        self.splice_text(branch, anchor, text, true);
    }

    fn delete_text(&mut self, branch: &str, text: &str) {
        self.splice_text(branch, text, "", false);
    }

    fn replace_file(&mut self, branch: &str) {
        let fixture = self.select(branch);
        let text = fixture.read_text("a");
        fixture.write(|writes| writes.remove_file("a")).unwrap();
        (fixture.write(|writes| writes.create_file("a", &text, FileMode::Regular))).unwrap();
    }

    fn resolve_all(&mut self, branch: &str) {
        let fixture = self.select(branch);
        for path in fixture.list_paths() {
            fixture
                .write(|writes| writes.resolve_conflicts(&path))
                .unwrap();
        }
    }

    /// Returns the kinds of the conflicts that `target` then lists.
    fn merge_into(&mut self, target: &str, source: &str) -> Vec<ConflictKind> {
        self.select(target).merge_into(target, source);
        let conflicts = self.fixture.list_conflicts().into_iter();
        conflicts.map(|conflict| conflict.kind).collect()
    }

    fn read_all(&mut self, branch: &str) -> String {
        let fixture = self.select(branch);
        fixture
            .list_paths()
            .iter()
            .map(|path| fixture.read_text(path))
            .collect()
    }
}

#[test]
fn a_line_stays_if_one_merge_moved_it_to_a_file_that_another_removed() {
    let text = String::from_iter(('a'..='l').map(|name| format!("step_{name}\n")));
    check_with_branches(&text, &["fix", "feature", "rewrite"], |branches| {
        branches.replace_file("rewrite");
        branches.insert_before("fix", "step_b", "check_access\n");
        branches.insert_before("main", "step_f", "from_main\n");
        branches.insert_before("rewrite", "step_j", "from_rewrite\n");
        branches.insert_before("feature", "step_j", "from_feature\n");
        branches.merge_into("rewrite", "fix");
        branches.merge_into("feature", "rewrite");
        branches.delete_text("feature", "from_feature\n");
        branches.resolve_all("feature");
        branches.merge_into("feature", "main");
        branches.resolve_all("feature");
        branches.merge_into("main", "rewrite");
        branches.merge_into("main", "feature");
        assert!(branches.read_all("main").contains("check_access\n"));
    });
}

#[test]
fn a_second_merge_deletes_a_line_that_the_first_reordered() {
    check_with_branches("# header\nrun\n", &["fork"], |branches| {
        branches.insert_before("main", "run", "import sys\n");
        branches.insert_before("fork", "run", "import sys\n");
        branches.insert_before("fork", "import sys", "breakpoint\n");
        branches.merge_into("main", "fork");
        branches.resolve_all("main");
        branches.delete_text("fork", "breakpoint\n");
        branches.merge_into("main", "fork");
        assert_eq!(branches.read_all("main"), "# header\nimport sys\nrun\n");
    });
}

#[test]
fn deleting_different_copies_of_a_line_conflicts_only_if_a_merge_doubled_it() {
    for is_doubled_by_merge in [false, true] {
        check_with_branches("start\nfirst\nsecond\nend\n", &["fork"], |branches| {
            branches.insert_before("main", "first", "lock\n");
            branches.insert_before(
                if is_doubled_by_merge { "fork" } else { "main" },
                "end",
                "lock\n",
            );
            branches.merge_into("main", "fork");
            branches.merge_into("fork", "main");
            branches.delete_text("main", "lock\n");
            let fixture = branches.select("fork");
            let offset = fixture.read_text("a").rfind("lock").unwrap();
            fixture.edit_head((offset as u64, 5, ""));
            assert_eq!(
                branches.merge_into("main", "fork").is_empty(),
                !is_doubled_by_merge
            );
        });
    }
}

#[test]
fn a_file_that_a_user_has_kept_outlasts_a_removal_that_saw_only_its_conflict() {
    check_with_branches("a\nb\nc\n", &["fork"], |branches| {
        branches.insert_before("fork", "a", "own\n");
        branches
            .select("fork")
            .write(|writes| writes.remove_file("a"))
            .unwrap();
        branches.insert_before("main", "c", "other\n");
        assert_eq!(
            branches.merge_into("fork", "main"),
            [ConflictKind::EditRemove]
        );
        branches.resolve_all("fork");
        branches
            .select("main")
            .write(|writes| writes.remove_file("a"))
            .unwrap();
        assert_eq!(
            branches.merge_into("fork", "main"),
            [ConflictKind::EditRemove]
        );
        assert!(branches.read_all("fork").contains("own\n"));
    });
}

#[test]
fn a_renamed_file_that_two_branches_removed_is_a_conflict() {
    check_with_branches("a\nb\nc\n", &["removal", "rename"], |branches| {
        branches.delete_text("main", "b\n");
        for branch in ["main", "removal"] {
            branches
                .select(branch)
                .write(|writes| writes.remove_file("a"))
                .unwrap();
        }
        branches
            .select("rename")
            .write(|writes| writes.rename_file("a", "b"))
            .unwrap();
        branches.merge_into("main", "removal");
        assert_eq!(
            branches.merge_into("main", "rename"),
            [ConflictKind::EditRemove]
        );
    });
}

#[test]
fn a_removal_is_no_conflict_with_an_equal_mode_that_is_merged() {
    check_with_branches("a\n", &["fork"], |branches| {
        for branch in ["main", "fork"] {
            (branches
                .select(branch)
                .write(|writes| writes.set_mode("a", FileMode::Executable)))
            .unwrap();
        }
        branches.merge_into("main", "fork");
        branches
            .select("fork")
            .write(|writes| writes.remove_file("a"))
            .unwrap();
        assert_eq!(branches.merge_into("main", "fork"), []);
        assert_eq!(branches.read_all("main"), "");
    });
}

#[test]
fn unchecked_writes_of_a_user_override_those_of_a_merge_or_conflict() {
    for (target, source) in [("main", "fork"), ("fork", "main")] {
        for is_removal in [false, true] {
            check_with_branches("", &["fork"], |branches| {
                for branch in [target, source] {
                    (branches
                        .select(branch)
                        .write(|writes| writes.create_file("b", "x\n", FileMode::Regular)))
                    .unwrap();
                }
                let version = branches.select(target).get_head();
                branches.merge_into(target, source);
                let fixture = branches.select(target);
                let result = fixture.write_at(&version, |writes| match is_removal {
                    true => writes.remove_file("b"),
                    false => writes.set_mode("b", FileMode::Executable),
                });
                result.unwrap();
                let head = fixture.get_head();
                let mode = fixture
                    .document
                    .find_file(&head, "b")
                    .unwrap()
                    .map(|entry| entry.mode);
                let expected = (!is_removal).then_some(FileMode::Executable);
                assert!(mode == expected || !fixture.list_conflicts().is_empty());
            });
        }
    }
}

#[test]
fn the_result_of_a_merge_has_its_own_writes_but_no_later_edit() {
    for has_equal_files in [false, true] {
        check_with_branches("a\n", &["fork"], |branches| {
            for branch in ["main", "fork"] {
                branches.insert_before(branch, "a", "same\n");
                if has_equal_files {
                    (branches
                        .select(branch)
                        .write(|writes| writes.create_file("b", "x\n", FileMode::Regular)))
                    .unwrap();
                }
            }
            branches.merge_into("main", "fork");
            let fixture = &mut branches.fixture;
            let expected = fixture.get_head();
            fixture.edit_head((0, 0, "later\n"));
            let markers =
                (fixture.document).list_history(&expected, cdg_core::HistoryFilter::ForksAndMerges);
            let marker = markers.unwrap().pop().unwrap();
            assert_eq!(
                fixture.document.find_merge_result(marker).unwrap(),
                expected
            );
        });
    }
}

#[test]
fn a_deletion_that_misses_the_copy_which_a_merge_kept_is_a_conflict() {
    check_with_branches("start\nend\n", &["fork"], |branches| {
        for branch in ["main", "fork"] {
            branches.insert_before(branch, "end", "debug\n");
        }
        let version = branches.select("main").get_head();
        branches.merge_into("main", "fork");
        let fixture = branches.select("main");
        fixture.edit_at(&version, (6, 6, ""));
        let is_deleted = fixture.read_text("a") == "start\nend\n";
        assert!(is_deleted || !fixture.list_conflicts().is_empty());
    });
}
