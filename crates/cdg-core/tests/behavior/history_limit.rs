use cdg_core::{Document, ErrorKind, Options, Unit};
use cdg_delta::FileMode;

use crate::Fixture;

fn reopen_document(fixture: &mut Fixture, options: Options) {
    fixture.document = Document::open(fixture.document.get_source().clone(), options).unwrap();
}

#[test]
fn write_beyond_the_limit_is_refused() {
    let options = Options {
        max_history_length: 10,
        snapshot_interval: 1,
        ..Options::default()
    };
    for has_snapshot in [false, true] {
        let mut fixture = Fixture::with_text("1234");
        reopen_document(&mut fixture, options);
        fixture.document.update_snapshots(|| has_snapshot).unwrap();
        fixture.edit_head((0, 4, "éééé"));
        let result = fixture.write(|writes| {
            writes
                .edit_file("a", &[(0, 4, "éé")], Unit::Scalar)
                .unwrap();
            writes.edit_file("a", &[(0, 0, "x")], Unit::Scalar)
        });
        assert_eq!(result.unwrap_err().get_kind(), ErrorKind::LimitExceeded);
        fixture.edit_head((0, 1, ""));
        assert_eq!(fixture.read_text("a"), "é");
    }
}

#[test]
fn downloaded_history_beyond_the_limit_fails_only_reads_of_its_file() {
    let mut fixture = Fixture::with_text("text");
    fixture.edit_head((0, 4, "a longer text"));
    let options = Options {
        max_history_length: 10,
        snapshot_interval: 1,
        ..Options::default()
    };
    reopen_document(&mut fixture, options);

    let head = fixture.get_head();
    let error = fixture.document.read_file(&head, "a").unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::LimitExceeded);
    fixture
        .write(|writes| {
            writes.remove_file("a")?;
            writes.create_file("a", "new", FileMode::Regular)
        })
        .unwrap();
    assert_eq!(fixture.read_text("a"), "new");
    assert!(fixture.document.update_snapshots(|| true).unwrap());
    assert_eq!(fixture.document.list_invalid_deltas().unwrap(), []);
}
