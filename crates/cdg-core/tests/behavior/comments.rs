use cdg_core::{Document, Options, Unit};

use crate::Fixture;

fn list_locations(fixture: &mut Fixture) -> Vec<(u64, u64, Option<String>)> {
    let head = fixture.get_head();
    let comments = fixture
        .document
        .list_comments(&head, Some("a"), Unit::Scalar)
        .unwrap();
    comments
        .into_iter()
        .map(|comment| (comment.offset, comment.length, comment.deleted_text))
        .collect()
}

#[test]
fn comment_on_replaced_text_or_a_removed_file_keeps_its_original_text() {
    let mut fixture = Fixture::with_text("open(a);\nclose(b);\n");
    let options = Options {
        snapshot_interval: 1,
        ..Options::default()
    };
    fixture.document = Document::open(fixture.document.get_source().clone(), options).unwrap();
    let mut comments = Vec::new();
    for (offset, length) in [(0, 8), (9, 9)] {
        comments.push(
            fixture
                .write(|writes| writes.add_comment("a", offset, length, "why?", Unit::Scalar))
                .unwrap(),
        );
        assert_eq!(
            list_locations(&mut fixture).pop(),
            Some((offset, length, None))
        );
    }
    fixture.edit_head((0, 4, "unrelated"));
    fixture.edit_head((10, 1, "x"));
    fixture.edit_head((20, 1, "cd"));
    assert_eq!(
        list_locations(&mut fixture),
        [(9, 0, Some("open(a);".into())), (14, 10, None)]
    );
    fixture.write(|writes| writes.remove_file("a")).unwrap();
    assert_eq!(
        list_locations(&mut fixture),
        [
            (0, 0, Some("open(a);".into())),
            (0, 0, Some("close(b);".into()))
        ]
    );

    let head = fixture.get_head();
    let later = fixture
        .document
        .list_comments_since(&head, &comments[..1], None, Unit::Utf8)
        .unwrap();
    assert_eq!(
        Vec::from_iter(later.iter().map(|comment| comment.comment)),
        comments[1..]
    );
}
