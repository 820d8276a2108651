//! A merge that leaves out a deletion by git shows the same characters again.

use cdg_core::{Unit, Writer};
use cdg_delta::{GitRecord, Operation, Role};
use cdg_graph::{ActorId, Frontier};

use crate::Fixture;

const TEXT: &str = "first\nsé😀ond\nthird\nfourth\nfifth\n";

fn select_branch(fixture: &mut Fixture, branch: &str, actor: u64) {
    fixture.writer = Writer::new(ActorId(actor << 56), "joelle", branch);
}

/// Returns the head of `main`, which stays selected. In `fork`, git has deleted the second line.
fn create_older_fork() -> (Fixture, Frontier) {
    let mut fixture = Fixture::with_text(TEXT);
    fixture.create_branch("fork");
    select_branch(&mut fixture, "fork", 2);
    let result = fixture.write(|writes| {
        let record = GitRecord {
            commit: "older".into(),
            previous_commit: Some("newer".into()),
            git_branch: None,
        };
        let message = writes.append_message(Role::Tool, "git", None, None)?;
        writes.add_git_record(record, Some(message))?;
        writes.set_cause(Some(message), false)?;
        writes.edit_file("a", &[(6, 7, "")], Unit::Scalar)
    });
    result.unwrap();
    select_branch(&mut fixture, "main", 3);
    let head = fixture.get_head();
    (fixture, head)
}

#[test]
fn revived_text_keeps_its_characters() {
    let (mut fixture, old_head) = create_older_fork();
    let runs = fixture.write(|writes| {
        writes.merge_branch("fork")?;
        Ok(writes.get_runs().to_vec())
    });
    let operations = Vec::from_iter(runs.unwrap().into_iter().map(|run| run.header.operation));
    assert!(matches!(
        operations[..],
        [
            Operation::Merge { .. },
            Operation::Revive { .. },
            Operation::MarkConflict { .. }
        ]
    ));
    let heads = [old_head, fixture.get_head()];
    let [old, new] = heads.map(|head| {
        fixture
            .document
            .list_characters(&head, "a", 0, None)
            .unwrap()
    });
    assert_eq!(old, new);
    assert_eq!(fixture.read_text("a"), TEXT);
}

#[test]
fn concurrent_merges_revive_one_line_without_a_conflict() {
    let (mut fixture, old_head) = create_older_fork();
    for actor in [4, 5] {
        select_branch(&mut fixture, "main", actor);
        (fixture.write_at(&old_head, |writes| writes.merge_branch("fork"))).unwrap();
    }
    assert_eq!(fixture.get_head().len(), 2);
    assert_eq!(fixture.read_text("a"), TEXT);
    assert_eq!(fixture.list_conflicts(), []);
}

#[test]
fn a_concurrent_deletion_or_insertion_applies_to_the_revived_line() {
    for (splice, expected) in [
        ((6, 7, ""), "first\nthird\nfourth\nfifth\n"),
        ((8, 0, "-"), "first\nsé-😀ond\nthird\nfourth\nfifth\n"),
    ] {
        let (mut fixture, old_head) = create_older_fork();
        fixture.write(|writes| writes.merge_branch("fork")).unwrap();
        select_branch(&mut fixture, "main", 4);
        fixture.edit_at(&old_head, splice);
        assert_eq!(fixture.read_text("a"), expected);
        assert_eq!(fixture.list_conflicts(), []);
    }
}

#[test]
fn a_write_after_the_merge_in_its_transaction_counts_the_revived_bytes() {
    let (mut fixture, _) = create_older_fork();
    let result = fixture.write(|writes| {
        writes.merge_branch("fork")?;
        writes.edit_file("a", &[(TEXT.len() as u64, 0, "last\n")], Unit::Utf8)
    });
    assert_eq!(result.unwrap(), TEXT.len() as u64 + 5);
    assert_eq!(fixture.read_text("a"), format!("{TEXT}last\n"));
}

#[test]
fn a_comment_stays_on_revived_text_and_a_redaction_erases_it() {
    let (mut fixture, _) = create_older_fork();
    (fixture.write(|writes| writes.add_comment("a", 6, 6, "why", Unit::Scalar))).unwrap();
    fixture.write(|writes| writes.merge_branch("fork")).unwrap();
    fixture.edit_head((0, 0, "new\n"));
    let redaction = fixture.document.locate_text("sé😀ond").unwrap();
    fixture.write(|writes| writes.redact(redaction)).unwrap();
    assert_eq!(
        fixture.read_text("a"),
        "new\nfirst\n******\nthird\nfourth\nfifth\n"
    );
    let head = fixture.get_head();
    let comments = (fixture.document.list_comments(&head, None, Unit::Scalar)).unwrap();
    assert_eq!((comments[0].offset, comments[0].length), (10, 6));
}
