use cdg_core::Unit;
use cdg_delta::limits::MAX_PARENT_COUNT;
use cdg_delta::{Certainty, CharacterId, FileMode, Origin, Role, Run};
use cdg_graph::ActorId;

use crate::Fixture;

/// Applies `splice` to the file `a`, with the character at `origin_offset` as its origin.
pub fn copy_text(fixture: &mut Fixture, origin_offset: u64, splice: (u64, u64, &str)) {
    let head = fixture.get_head();
    let trace = fixture
        .document
        .trace_character(&head, "a", origin_offset)
        .unwrap();
    let origin = Origin {
        thread: None,
        file: trace.file,
        character: trace.character,
        message: trace.message,
        author: trace.author,
        certainty: Certainty::Inferred,
    };
    fixture
        .write(|writes| writes.edit_file_with_origin("a", splice, origin, Unit::Scalar))
        .unwrap();
}

#[test]
fn moved_text_has_its_own_delta_and_its_origin() {
    let mut fixture = Fixture::with_text("é;");
    let message = fixture.edit_head((1, 0, "abc"));
    copy_text(&mut fixture, 2, (5, 0, "bc"));
    fixture.edit_head((2, 2, ""));
    let (head, delta) = (fixture.get_head(), message.advance_by(1));
    let document = &mut fixture.document;
    let spans = document
        .blame_file(&head, "a", 0, None, Unit::Utf8)
        .unwrap();
    assert_eq!(
        spans[3].origin.map(|origin| (origin.delta, origin.message)),
        Some((delta, message))
    );
    assert_eq!(
        document.blame_page(&head, "a", 2, 2, Unit::Utf8).unwrap(),
        spans[1..3]
    );
    let trace = document.trace_character(&head, "a", 4).unwrap();
    let original = trace.origin.unwrap().character;
    assert_eq!(
        (trace.character.delta, original),
        (spans[3].delta, CharacterId { delta, offset: 2 })
    );

    let characters = [trace.character, original, CharacterId { delta, offset: 3 }];
    let positions = document
        .locate_characters(&head, trace.file, &characters, Unit::Utf8)
        .unwrap();
    let positions = positions
        .into_iter()
        .map(|position| position.map(|position| (position.offset, position.is_deleted)));
    assert_eq!(
        Vec::from_iter(positions),
        [Some((5, false)), Some((3, true)), None]
    );
}

#[test]
fn prompt_lists_the_deletions_renames_and_binaries_of_its_descendants() {
    let mut fixture = Fixture::with_text("text");
    let result = fixture.write(|writes| {
        let prompt = writes.append_message(Role::User, "prompt", None, None)?;
        let call = writes.append_message(Role::Tool, "call", None, None)?;
        writes.set_attributed_cause(Some(call), Certainty::Inferred, &[call])?;
        writes.edit_file("a", &[(0, 2, "")], Unit::Scalar)?;
        writes.rename_file("a", "b")?;
        writes.create_binary_file("c", vec![0xff].into(), FileMode::Regular)?;
        writes.set_message_parent(call, prompt, Certainty::Exact)?;
        writes.set_cause(None, false)?;
        // A call that is its own candidate counts as the cause once its input completes it.
        writes.extend_message(call, " input")?;
        writes.remove_file("b")?;
        Ok((prompt, call))
    });
    let ((prompt, call), head) = (result.unwrap(), fixture.get_head());
    let edits = fixture
        .document
        .list_message_edits(&head, prompt, Unit::Scalar)
        .unwrap();
    assert_eq!((edits.len(), edits[0].message), (1, call));
    let files = edits[0].files.iter().map(|diff| {
        (
            diff.old.as_ref().map(|old| &*old.path),
            diff.new.as_ref().map(|new| &*new.path),
            diff.splices.len(),
        )
    });
    assert_eq!(
        Vec::from_iter(files),
        [(Some("a"), Some("b"), 1), (None, Some("c"), 0)]
    );
    let paths = fixture
        .document
        .list_changed_paths(&head, Some(&[call]))
        .unwrap();
    assert_eq!(
        paths[&call],
        ["b", "c"]
            .map(|path| (path.into(), Certainty::Inferred))
            .into()
    );
}

#[test]
fn write_at_a_head_with_too_many_tips_merges_them_in_stages() {
    let mut fixture = Fixture::with_text("a");
    let head = fixture.get_head();
    let mut marker = fixture.document.get_run_header(head[0]).unwrap();
    (marker.operation, marker.parents, marker.id.sequence) = (cdg_delta::Operation::Fork, head, 0);
    let runs = (0..MAX_PARENT_COUNT as u64 + 2).map(|index| {
        marker.id.actor = ActorId(100 + index);
        Run::from(marker.clone())
    });
    fixture.document.add_runs(&Vec::from_iter(runs)).unwrap();
    fixture.edit_head((1, 0, "b"));
    assert_eq!(
        (fixture.get_head().len(), &*fixture.read_text("a")),
        (1, "ab")
    );
}

#[test]
fn a_character_far_into_a_file_has_its_index_in_its_splice() {
    let mut fixture = Fixture::with_text(&"x".repeat(400_000));
    fixture.edit_head((300_000, 0, "abcdef"));
    let splice = fixture.get_head()[0];
    fixture.edit_head((300_000, 1, ""));
    fixture.edit_head((300_002, 0, &"y".repeat(10_000)));
    let head = fixture.get_head();
    let spans = (fixture.document)
        .list_characters(&head, "a", 310_003, Some(2))
        .unwrap();
    let spans = spans
        .iter()
        .map(|span| (span.character.delta, span.character.offset, span.length));
    assert_eq!(Vec::from_iter(spans), [(splice, 4, 2)]);
}

#[test]
fn a_moved_line_keeps_the_deletion_that_joined_it() {
    let mut fixture = Fixture::with_text("gone\nf(a,\n  b,\n  c)\nend\n");
    let deletion = fixture.edit_head((8, 10, "")).advance_by(1);
    fixture.edit_head((0, 5, ""));
    copy_text(&mut fixture, 0, (9, 0, "f(a"));
    copy_text(&mut fixture, 3, (12, 0, ")\n"));
    copy_text(&mut fixture, 5, (14, 0, "end\n"));
    fixture.edit_head((0, 9, ""));
    let head = fixture.get_head();
    assert_eq!(
        fixture.document.read_file(&head, "a").unwrap(),
        "f(a)\nend\n"
    );
    let deletions = fixture
        .document
        .list_line_deletions(&head, "a", 0, None)
        .unwrap();
    assert_eq!(
        Vec::from_iter(deletions.iter().map(|found| (found.offset, found.delta))),
        [(3, deletion)]
    );
}

/// The search holds a window of 65,536 characters, whose ends fall inside lines and inside a deletion.
#[test]
fn every_shortened_line_of_a_large_file_is_listed() {
    let mut lines = vec!["x".repeat(996); 150];
    lines[70] = "y".repeat(200_000);
    let mut fixture = Fixture::with_text(&(lines.join("\n") + "\n"));
    let (mut offset, mut expected) = (0, Vec::new());
    for line in &lines {
        // One character is left, alternately before and after the deletion.
        let start = offset + expected.len() as u64 % 2;
        let message = fixture.edit_head((start, line.len() as u64 - 1, ""));
        expected.push((offset, message.advance_by(1)));
        offset += 2;
    }
    let head = fixture.get_head();
    let found = fixture.document.list_line_shortenings(&head, "a").unwrap();
    let found = found
        .iter()
        .map(|deletion| (deletion.offset, deletion.delta));
    assert_eq!(Vec::from_iter(found), expected);
}
