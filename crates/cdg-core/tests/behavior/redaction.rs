use cdg_core::{Document, Options};
use cdg_delta::Role;

use crate::Fixture;

#[test]
fn range_is_erased_from_past_versions_and_snapshots() {
    let options = Options {
        snapshot_interval: 1,
        ..Options::default()
    };
    let mut fixture = Fixture::with_text("old key=sécret;");
    fixture.document = Document::open(fixture.document.get_source().clone(), options).unwrap();
    let old_head = fixture.get_head();
    fixture.edit_head((0, 4, ""));
    let head = fixture.get_head();
    let file = fixture.document.list_files(&head).unwrap()[0].file;
    for should_continue in [false, true] {
        assert_eq!(
            fixture
                .document
                .update_snapshots(|| should_continue)
                .unwrap(),
            should_continue
        );
        let snapshot = fixture
            .document
            .get_source()
            .get_snapshot(&file.to_string());
        assert_eq!(snapshot.is_some(), should_continue);
    }
    let redaction = fixture
        .document
        .locate_file_range(&head, "a", 4, 6)
        .unwrap();
    fixture.write(|writes| writes.redact(redaction)).unwrap();
    assert_eq!(fixture.read_text("a"), "key=******;");
    let mut reopened = Document::open(fixture.document.get_source().clone(), options).unwrap();
    assert_eq!(
        reopened.read_file(&old_head, "a").unwrap(),
        "old key=******;"
    );
}

#[test]
fn search_finds_text_that_spans_runs() {
    let mut fixture = Fixture::new();
    fixture.import_files(&[("a", ""), ("imported", "a secret")]);
    for (offset, text) in [(0, "sec"), (3, "ret")] {
        fixture.edit_head((offset, 0, text));
    }
    let typed_version = fixture.get_head();
    fixture.edit_head((0, 6, "(ret)"));
    fixture.edit_head((1, 0, "sec"));
    let message = fixture
        .write(|writes| writes.append_message(Role::Tool, "the se", None, None))
        .unwrap();
    fixture
        .write(|writes| writes.extend_message(message, "cret!"))
        .unwrap();

    let redaction = fixture.document.locate_text("secret").unwrap();
    fixture.write(|writes| writes.redact(redaction)).unwrap();
    assert_eq!(
        fixture.document.read_file(&typed_version, "a").unwrap(),
        "******"
    );
    assert_eq!(fixture.read_text("a"), "(******)");
    assert_eq!(fixture.read_text("imported"), "********");
    assert_eq!(
        fixture.document.get_message(message).unwrap().text,
        "the ******!"
    );
    assert!(fixture.document.locate_text("secret").unwrap().is_empty());
}
