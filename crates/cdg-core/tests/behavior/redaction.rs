use cdg_core::{Document, Error, Options, SearchGap, Unit};
use cdg_delta::{FileMode, Role};

use crate::Fixture;
use crate::provenance::copy_text;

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
fn a_write_at_a_version_needs_a_read_after_a_redaction_has_shortened_the_file() {
    for (secret, is_refused) in [("sécret", true), ("secret", false)] {
        let mut fixture = Fixture::with_text(&format!("{secret}=100;"));
        let version = fixture.get_head();
        let redaction = fixture.document.locate_text(secret).unwrap();
        fixture.write(|writes| writes.redact(redaction)).unwrap();
        assert_eq!(fixture.read_text("a"), "******=100;");
        let offset = secret.len() as u64 + 1;
        let comment = fixture.write_at(&version, |writes| {
            writes.add_comment("a", offset, 1, "note", Unit::Utf8)
        });
        let edit_file = |fixture: &mut Fixture, offset| {
            fixture.write_at(&version, |writes| {
                writes.edit_file("a", &[(offset, 1, "5")], Unit::Utf8)
            })
        };
        for error in [comment.err(), edit_file(&mut fixture, offset).err()] {
            assert_eq!(
                matches!(error, Some(Error::OffsetsChanged { .. })),
                is_refused
            );
        }
        if is_refused {
            fixture.document.read_file(&version, "a").unwrap();
            edit_file(&mut fixture, 7).unwrap();
        }
        assert_eq!(fixture.read_text("a"), "******=500;");
    }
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
    assert_eq!(fixture.read_text("imported"), "a ******");
    assert_eq!(
        fixture.document.get_message(message).unwrap().text,
        "the ******!"
    );
    assert!(fixture.document.locate_text("secret").unwrap().is_empty());
}

/// Applies `splices` to `base`, redacts `secret`, and returns the text after each splice.
fn redact_history(base: &str, splices: &[(u64, u64, &str)], secret: &str) -> Vec<String> {
    let mut fixture = Fixture::with_text(base);
    let versions = Vec::from_iter(splices.iter().map(|&splice| {
        fixture.writer.rotate_actor();
        fixture.edit_head(splice).advance_by(1)
    }));
    let redaction = fixture.document.locate_text(secret).unwrap();
    fixture.write(|writes| writes.redact(redaction)).unwrap();
    versions
        .iter()
        .map(|&id| fixture.document.read_file(&[id], "a").unwrap())
        .collect()
}

#[test]
fn search_finds_what_only_a_past_version_showed() {
    let splices = [(5, 4, "42"), (2, 5, "none")];
    assert_eq!(
        redact_history("k=sk-todo;", &splices, "sk-42"),
        ["k=*****;", "k=none;"]
    );
    assert_eq!(
        redact_history("sec-ret", &[(3, 1, ""), (1, 0, "+")], "secret"),
        ["******", "*+*****"]
    );
}

#[test]
fn search_finds_typed_prefixes_but_not_other_words_with_that_prefix() {
    let splices = [
        (2, 0, "token_abX"),
        (0, 0, "#"),
        (3, 9, "token_abcd"),
        (3, 10, "token_abcdef"),
        (3, 12, "token_abcde"),
        (3, 11, "token_abXYZ"),
    ];
    let expected = [
        "k=********X",
        "#k=********X",
        "#k=**********",
        "#k=************",
        "#k=***********",
        "#k=token_abXYZ",
    ];
    assert_eq!(
        redact_history("k= token_abc", &splices, "token_abcdef"),
        expected.map(|line| format!("{line} token_abc"))
    );
}

#[test]
fn redaction_follows_origins_in_both_directions() {
    let mut fixture = Fixture::new();
    fixture.import_files(&[("a", "abcdef ")]);
    copy_text(&mut fixture, 1, (7, 0, "bcde"));
    copy_text(&mut fixture, 3, (11, 0, "def"));
    let head = fixture.get_head();
    let redaction = fixture
        .document
        .locate_file_range(&head, "a", 8, 2)
        .unwrap();
    fixture.write(|writes| writes.redact(redaction)).unwrap();
    fixture.edit_head((0, 0, "é*"));
    assert_eq!(fixture.read_text("a"), "é*ab**ef b**e*ef");
    let head = fixture.get_head();
    assert_eq!(
        fixture.document.list_redacted_ranges(&head, "a").unwrap(),
        [5..7, 11..13, 14..15]
    );
}

#[test]
fn search_erases_only_a_range_of_other_encodings_and_names_what_it_cannot() {
    let files: [(&str, &[u8], &[u8]); 4] = [
        ("latin1", b"\xe9 cl\xe9!", b"\xe9 ***!"),
        ("utf16", b"\xff\xfec\0l\0\xe9\0!\0", b"\xff\xfe*\0*\0*\0!\0"),
        ("archive", b"\x1f\x8b", b"\x1f\x8b"),
        ("clé", b"\xff", b"\xff"),
    ];
    let mut fixture = Fixture::new();
    for (path, content, _) in files {
        fixture
            .write(|writes| writes.create_binary_file(path, content.into(), FileMode::Regular))
            .unwrap();
    }
    let found = fixture.document.search_text("clé").unwrap();
    assert_eq!(found.paths, ["latin1".into(), "utf16".into()].into());
    assert_eq!(
        found.gaps,
        [
            SearchGap::CompressedFile("archive".into()),
            SearchGap::Name("clé".into())
        ]
        .into()
    );
    fixture
        .write(|writes| writes.redact(found.redaction))
        .unwrap();
    let head = fixture.get_head();
    for (path, _, expected) in files {
        assert_eq!(
            fixture.document.read_file_bytes(&head, path).unwrap(),
            expected
        );
    }
}

#[test]
fn redaction_has_any_number_of_ranges() {
    let mut fixture = Fixture::with_text("");
    let splices = [(0, 0, "ab ".repeat(300_000))];
    fixture
        .write(|writes| writes.edit_file("a", &splices, Unit::Scalar))
        .unwrap();
    let redaction = fixture.document.locate_text("ab").unwrap();
    fixture.write(|writes| writes.redact(redaction)).unwrap();
    assert!(fixture.read_text("a") == "** ".repeat(300_000));
}

#[test]
fn search_covers_every_file_at_any_memory_budget() {
    let (mut fixture, paths) = (Fixture::new(), (0..40).map(|index| index.to_string()));
    for path in paths.clone() {
        fixture
            .write(|writes| writes.create_file(&path, "(sec)", FileMode::Regular))
            .unwrap();
    }
    for path in paths.clone().rev() {
        fixture
            .write(|writes| writes.edit_file(&path, &[(4, 0, "ret")], Unit::Scalar))
            .unwrap();
    }
    let redaction = fixture.document.locate_text("secret").unwrap();
    for memory_budget_bytes in [0, 1 << 12, 1 << 15] {
        let options = Options {
            memory_budget_bytes,
            ..Options::default()
        };
        let mut document = Document::open(fixture.document.get_source().clone(), options).unwrap();
        assert_eq!(
            document.locate_text("secret").unwrap().ranges,
            redaction.ranges
        );
    }
    fixture.write(|writes| writes.redact(redaction)).unwrap();
    for path in paths {
        assert_eq!(fixture.read_text(&path), "(******)");
    }
}

#[test]
fn search_keeps_the_imported_template_of_a_secret_and_reports_a_doubtful_one() {
    for password in ["q7vk2xw9zj4h", "v2"] {
        let mut fixture = Fixture::new();
        fixture.import_files(&[("a", "postgres://app:CHANGEME@db/app")]);
        fixture.edit_head((15, 8, ""));
        fixture.edit_head((15, 0, password));
        let secret = fixture.read_text("a");
        let found = fixture.document.search_text(&secret).unwrap();
        assert_eq!(found.redaction.blob_ranges, []);
        assert_eq!(found.gaps.len(), 1);
        fixture
            .write(|writes| writes.redact(found.redaction))
            .unwrap();
        assert_eq!(
            fixture.read_text("a"),
            secret.replace(password, &"*".repeat(password.len()))
        );
    }
}

#[test]
fn search_finds_text_whose_chunks_are_adjacent_only_on_a_fork() {
    for is_merged in [false, true] {
        let mut fixture = Fixture::new();
        let append = |writes: &mut crate::TestTransaction| {
            writes.append_message(Role::Assistant, "Voilà the sec", None, None)
        };
        let message = fixture.write(append).unwrap();
        fixture.writer = cdg_core::Writer::new(cdg_graph::ActorId(2), "ann", "main");
        fixture.create_branch("fork");
        for (branch, text) in [("main", " [interrupted]"), ("fork", "r"), ("fork", "et!")] {
            fixture.writer.set_branch(branch);
            fixture
                .write(|writes| writes.extend_message(message, text))
                .unwrap();
        }
        let version = fixture.get_head();
        if is_merged {
            fixture.write(|writes| writes.merge_branch("main")).unwrap();
        }
        let (bounds, mut is_visited) = (
            cdg_core::TextBounds {
                max_scalar_count: 6,
                is_ascii: true,
            },
            false,
        );
        let mut visit =
            |text: &[u8]| is_visited |= String::from_utf8_lossy(text).contains("secret");
        (fixture
            .document
            .visit_searchable_texts(bounds, &Default::default(), &mut visit))
        .unwrap();
        assert!(is_visited);
        let redaction = fixture.document.locate_text("secret").unwrap();
        assert_eq!(redaction.ranges.len(), 3);
        fixture.write(|writes| writes.redact(redaction)).unwrap();
        let redacted = fixture.document.get_message_at(&version, message).unwrap();
        assert_eq!(redacted.text, "Voilà the ******!");
    }
}
